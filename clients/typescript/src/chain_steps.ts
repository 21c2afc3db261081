// Makes the step or the snapshot that brings a node nearer to a chain's tip. docs/chains/blocks.md has the rules.
import type { Block, ChainAccount, ChainSource, Tip } from "./chain_source.js";
import { Busy } from "./transport.js";

const NO_BLOCK: Place = { height: 0, hash: "0".repeat(64) };
const HISTORY_SECONDS = 80 * 60; // no payment lives so long, so the blocks of this time settle all that a node can hold
const BLOCK_BYTES = 200; // of JSON, at the most
const ACCOUNT_BYTES = 160;
const PIECE_BYTES = 1 << 18;

export interface Place {
  height: number;
  hash: string;
}

/** What a node has of the chain. */
export interface Head extends Place {
  version: string;
  final: number;
  needs_snapshot: boolean;
  recent: Place[];
}

export interface PlainStep {
  blocks: number;
  /** The height that it brings the node to. */
  height: number;
  text(newest: boolean): string;
}

/** The chain forked, or gave up a state, while it was being read. */
export function chainMoved(why: string): Busy {
  return new Busy(why, 100);
}

export function isSame(one: Place, other: Place): boolean {
  return one.height === other.height && one.hash.toLowerCase() === other.hash.toLowerCase();
}

function blockText({ height, hash, time, transactions = [], failed = [] }: Block): string {
  return JSON.stringify({ height, hash, time, transactions, failed });
}

/** `JSON.stringify` takes no `bigint`. */
function accountText(account: ChainAccount): string {
  let text = `{"key":${JSON.stringify(account.key)}`;
  for (const [name, value] of Object.entries(account)) {
    if (typeof value === "number" && !Number.isSafeInteger(value)) throw new RangeError(`an account's ${name} must be whole, and a bigint from 2^53 on`);
    if (name !== "key") text += `,"${name}":${typeof value === "string" ? JSON.stringify(value) : value}`;
  }
  return text + "}";
}

/** For one reading of the node's `head`, and one of the chain's `tip`, whose block is `top`. */
export class Steps {
  #shared?: Place;

  private constructor(readonly chain: ChainSource, readonly head: Head, readonly tip: Tip, readonly top: Block) {}

  static async between(chain: ChainSource, head: Head, tip: Tip, top: Block): Promise<Steps> {
    const steps = new Steps(chain, head, tip, top);
    for (const known of head.recent.filter(({ height }) => height > 0 && height <= tip.height).reverse()) {
      const block = await steps.#block(known.height);
      // A final block stands though the chain has pruned it.
      if (block ? isSame(block, known) : known.height <= head.final) {
        steps.#shared = known;
        break;
      }
    }
    return steps;
  }

  /** Nothing if the chain lacks the first block, or the accounts after the last that fits. */
  async plain(mostBytes: number, moreKeys: Set<string>): Promise<PlainStep | undefined> {
    const keep = this.#shared;
    if (!keep || (keep.height < this.top.height && !(await this.#block(keep.height + 1)))) return undefined;
    const blocks: string[] = [];
    const keys = new Set(moreKeys);
    let [last, size] = [this.top, ACCOUNT_BYTES * keys.size];
    for await (const block of this.#blocks(keep.height + 1, keep.hash)) {
      const changed = (block.changed ?? []).map((key) => key.toLowerCase()).filter((key) => !keys.has(key));
      const text = blockText(block);
      size += BLOCK_BYTES + ACCOUNT_BYTES * changed.length + text.length;
      if (blocks.length && size > mostBytes) break;
      blocks.push(text);
      last = block;
      for (const key of changed) keys.add(key);
    }
    const found = keys.size ? await this.chain.accounts(last.hash, [...keys].sort()) : [];
    if (!found && last === this.top) throw chainMoved("the chain does not give the accounts of its tip");
    if (!found) return undefined;
    const accounts: string[] = [];
    for await (const account of found) {
      accounts.push(accountText(account));
      keys.delete(account.key.toLowerCase());
    }
    for (const key of keys) throw new RangeError(`the chain gave no account for ${key}; give zeros for one that does not exist`);
    const text = (newest: boolean) => `${this.#members(keep, last, newest).slice(0, -1)},"blocks":[${blocks.join()}],"accounts":[${accounts.join()}]}`;
    return { blocks: blocks.length, height: last.height, text };
  }

  /** Each `keep` to try, with the height of the first block. The node knows the last of them. */
  async snapshotStarts(): Promise<[Place, number][]> {
    const shared = this.#shared;
    const needsHistory = this.head.needs_snapshot || !shared;
    let first = 1;
    for (let end = this.top.height + 1; first < end; ) {
      const middle = Math.floor((first + end) / 2);
      const block = await this.#block(middle);
      if (block && ((shared && middle > shared.height) || (needsHistory && block.time >= this.top.time - HISTORY_SECONDS))) end = middle;
      else first = middle + 1;
    }
    if (shared && shared.height < first) return [[shared, first]];
    // The node has older blocks than those that it lists.
    const block = first > 1 && first <= this.head.height + 1 ? await this.#block(first) : undefined;
    const older: [Place, number][] = block ? [[{ height: first - 1, hash: block.parent }, first]] : [];
    return [...older, [NO_BLOCK, first]];
  }

  /** It may take minutes, so it never claims to be the newest. */
  async *snapshot(keep: Place, first: number): AsyncGenerator<string> {
    const accounts = await this.chain.allAccounts(this.top.hash);
    if (!accounts) throw chainMoved("the chain does not give the accounts of its tip");
    yield this.#members(keep, this.top, false) + "\n";
    for await (const block of this.#blocks(first, keep.height > 0 && keep.height === first - 1 ? keep.hash : undefined)) {
      yield blockText(block) + "\n";
    }
    let [piece, count] = ["", 0];
    for await (const account of accounts) {
      piece += accountText(account) + "\n";
      count += 1;
      if (piece.length < PIECE_BYTES) continue;
      yield piece;
      piece = "";
    }
    yield `${piece}{"accounts":${count}}\n`;
  }

  async #block(height: number): Promise<Block | null | undefined> {
    return height === this.top.height ? this.top : this.chain.block(height);
  }

  async *#blocks(first: number, parent?: string): AsyncGenerator<Block> {
    for (let height = first; height <= this.top.height; height++) {
      const block = await this.#block(height);
      if (block?.height !== height || (parent && parent.toLowerCase() !== block.parent.toLowerCase())) {
        throw chainMoved(`the chain's block ${height} does not follow the one before it`);
      }
      parent = block.hash;
      yield block;
    }
  }

  #members(keep: Place, last: Block, newest: boolean): string {
    return JSON.stringify({ version: this.head.version, keep, final: this.tip.final, newest, makers: last.makers ?? null });
  }
}
