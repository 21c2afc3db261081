// Many keys' payments as one stream, from whichever of your nodes is well.
import type { ShopEvent, Status } from "./answers.js";
import { Refused, TimedOut } from "./errors.js";
import type { LarkspurNode, Resuming } from "./node.js";
import { sleep } from "./transport.js";

const MOST_KEYS = 10_000; // in one request
const PAGE_SIZE = 5000;
const POLL_MS = 100;
const SWITCH_MS = 500;
const LEFT_ALONE_MS = 30_000; // a node that has failed, so that it holds up few orders

/** Each event about a payment has its `payee`. */
export type WatchEvent = ShopEvent & ({ type: "start" | "gap" } | { payee: string });

export interface Page {
  events: WatchEvent[];
  /** Save it with the events' effects. It is good at each of the nodes. */
  cursor: string;
  /** Whether the node had no later event, which might take these back. */
  caughtUp: boolean;
}

export interface WatchOptions {
  /** Lists all that should be watched now. A node is given those before it is read. */
  keys: () => Iterable<string> | Promise<Iterable<string>>;
  /** After a change of nodes, this many blocks are read again; 20 by default. Choose more than your chain ever drops. */
  depth?: number;
}

/** The watch at one node, and the changes that the node is yet to take. */
class Copy {
  readonly path: string;
  readonly owed = new Map<string, boolean>();
  failedAt = -Infinity;
  #turn: Promise<unknown> = Promise.resolve();

  constructor(readonly node: LarkspurNode, name: string) {
    this.path = `/v1/watches/${encodeURIComponent(name)}`;
  }

  /** Calls take turns, so that a removal never overtakes an addition. */
  deliver(): Promise<void> {
    const done = this.#turn.then(async () => {
      const changes = [...this.owed];
      for (let start = 0; start < changes.length; start += MOST_KEYS) {
        const some = changes.slice(start, start + MOST_KEYS);
        const keys = (wanted: boolean) => some.filter(([, watched]) => watched === wanted).map(([key]) => key);
        await this.post({ add: keys(true), remove: keys(false) });
        for (const [key, watched] of some) if (this.owed.get(key) === watched) this.owed.delete(key);
      }
    });
    this.#turn = done.catch(() => undefined);
    return done;
  }

  async post(body: object): Promise<void> {
    await this.node.request("POST", `${this.path}/keys`, body, 0);
  }

  get<T>(target: string): Promise<T> {
    return this.node.request<T>("GET", target, undefined, 0);
  }
}

function checkedKeys(keys: Iterable<string>): string[] {
  return Array.from(keys, (key) => {
    if (!/^[0-9a-f]{64}$/i.test(key)) throw new RangeError("a key must be 64 hex digits");
    return key.toLowerCase();
  });
}

/** Gives those for which it did not fail, or give false. */
async function tryEach(copies: Copy[], attempt: (copy: Copy) => Promise<unknown>): Promise<Copy[]> {
  const passes = (copy: Copy) =>
    attempt(copy).catch((error: unknown) => {
      if (!(error instanceof TimedOut)) throw error;
      copy.failedAt = performance.now();
      return false;
    });
  const results = await Promise.all(copies.map(passes));
  return copies.filter((_, index) => results[index] !== false);
}

export class Watch {
  readonly #copies: Copy[];
  readonly #options: WatchOptions;
  #current: Copy;

  constructor(name: string, nodes: readonly LarkspurNode[], options: WatchOptions) {
    this.#copies = nodes.map((node) => new Copy(node, name));
    this.#options = options;
    if (!this.#copies[0]) throw new RangeError("a watch needs a node");
    this.#current = this.#copies[0];
  }

  /** The one that is being read. Ask it whether a payment is still safe. */
  get node(): LarkspurNode {
    return this.#current.node;
  }

  /** Returns once each node that is up has them on disk. Call it before a customer gets the key. */
  add(keys: Iterable<string>): Promise<void> {
    return this.#change(keys, true);
  }

  /** Their later payments are not reported. Those that have been `seen` still are. */
  remove(keys: Iterable<string>): Promise<void> {
    return this.#change(keys, false);
  }

  /** Ends the watch at every node. Stop reading first. */
  async delete(): Promise<void> {
    for (const copy of this.#copies) {
      await copy.node.request("DELETE", copy.path).catch((error: unknown) => {
        if (!(error instanceof Refused && error.code === "not-found")) throw error;
      });
    }
  }

  /** All events, for ever. It changes nodes if one fails, and some events then come again. */
  async *pages({ after = "", signal }: Resuming = {}): AsyncGenerator<Page> {
    // Every node can go on from `height`. None has been read for the blocks up to `began`.
    let [cursor = "", height = "0", began = ""] = after.split("/");
    await tryEach(this.#well(), (copy) => copy.post({})); // so that it begins early everywhere
    for (let hasKeys = false; ; ) {
      signal?.throwIfAborted();
      let status: Status, events: WatchEvent[];
      try {
        if (!hasKeys) await this.#giveKeys();
        ({ status, events, next_after: cursor } = await this.#read(cursor, height));
      } catch (why) {
        if (!(why instanceof TimedOut || (why instanceof Refused && why.code === "not-found"))) throw why;
        hasKeys = why.code === "events-pending";
        if (hasKeys) continue;
        this.#current = this.#copies.at(this.#copies.indexOf(this.#current) - 1) ?? this.#current;
        await sleep(SWITCH_MS, signal);
        continue;
      }
      const caughtUp = events.length < PAGE_SIZE;
      const gap = events[0]?.type === "gap" ? events[0] : { reason: "", height: 0 };
      hasKeys = !(hasKeys && gap.reason === "late-watch"); // its disk may be new
      began ||= String(status.chain.height);
      if (["late-watch", "late-key"].includes(gap.reason) && Number(gap.height) <= Number(began)) events.shift();
      if (caughtUp && status.watching && !status.missed_payments) {
        height = String(Math.max(0, status.chain.height - (this.#options.depth ?? 20)));
      }
      yield { events, cursor: `${cursor}/${height}/${began}`, caughtUp };
      if (!status.watching && (await this.#changeToWatching())) hasKeys = false;
      else if (caughtUp) await sleep(POLL_MS, signal);
    }
  }

  async #giveKeys(): Promise<void> {
    await this.#current.post({});
    for (const key of checkedKeys(await this.#options.keys())) this.#current.owed.set(key, true);
  }

  /** The status comes first, so the page is at least as new. */
  async #read(after: string, height: string): Promise<{ status: Status; events: WatchEvent[]; next_after: string }> {
    const copy = this.#current;
    await copy.deliver();
    const status = await copy.get<Status>("/v1/status");
    const query = new URLSearchParams({ after, from_height: height, limit: String(PAGE_SIZE) });
    return { status, ...(await copy.get<{ events: WatchEvent[]; next_after: string }>(`${copy.path}/events?${query}`)) };
  }

  #well(): Copy[] {
    return this.#copies.filter((copy) => performance.now() > copy.failedAt + LEFT_ALONE_MS);
  }

  async #changeToWatching(): Promise<boolean> {
    const others = this.#well().filter((copy) => copy !== this.#current);
    const [watching] = await tryEach(others, async (copy) => (await copy.get<Status>("/v1/status")).watching);
    this.#current = watching ?? this.#current;
    return watching !== undefined;
  }

  async #change(keys: Iterable<string>, watched: boolean): Promise<void> {
    for (const key of checkedKeys(keys)) for (const copy of this.#copies) copy.owed.set(key, watched);
    for (const copies of [this.#well(), this.#copies]) {
      if ((await tryEach(copies, (copy) => copy.deliver())).length > 0) return;
    }
    throw new TimedOut("no node has taken the keys yet");
  }
}
