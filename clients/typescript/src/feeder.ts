// Keeps one node's ledger equal to a chain's. It remembers nothing, so it and the node may stop at any moment.
import type { Terms } from "./answers.js";
import type { Block, ChainSource, Tip } from "./chain_source.js";
import { chainMoved, type Head, isSame, Steps } from "./chain_steps.js";
import { Refused } from "./errors.js";
import type { Best } from "./node.js";
import { Busy, type NodeOptions, sleep, Transport } from "./transport.js";

const POLL_MS = 100;
const HEARTBEAT_MS = 2_000;
const RETRY_MS = 1_000;
const FRESH_MS = 2_000; // a node must have each block within 5 s, so an older reading of the tip may not be the newest
const USUAL_STEP_BYTES = 32 << 20;
const LARGEST_STEP_BYTES = 256 << 20;

export interface Running {
  signal?: AbortSignal;
  /** By default each failure goes to the console. */
  onError?: (error: unknown) => void;
}

export interface Draft extends Best<Terms & { id: string }> {
  complete: boolean;
}

function log(error: unknown): void {
  console.warn("could not feed the node, and will try again:", error);
}

function isSameTip(one: Tip, other: Tip): boolean {
  return isSame(one, other) && one.final === other.final && one.newest === other.newest;
}

export class Feeder {
  readonly #chain: ChainSource;
  readonly #http: Transport;
  #feeding: Promise<unknown> = Promise.resolve();
  #top?: Block | null; // so that a heartbeat reads no block

  /**
   * `token` is the node's `chain.token`. A wiped node makes a new one, so give a function that reads the file.
   * A node should have one feeder at a time.
   */
  constructor(chain: ChainSource, api: string, options: NodeOptions & Required<Pick<NodeOptions, "token">>) {
    this.#chain = chain;
    this.#http = new Transport(api, options);
  }

  /** Brings the node to the chain's tip, and gives its `height`, `hash` and `final`. Calls take turns. */
  feed(signal?: AbortSignal): Promise<Head> {
    const turn = this.#feeding.then(async () => {
      for (;;) {
        const head = await this.#http.retry(() => this.#advance(signal), { ...this.#http.usualPatience(), signal });
        if (head) return head;
      }
    });
    this.#feeding = turn.catch(() => {});
    return turn;
  }

  /** Feeds each new tip, and heartbeats, until it is aborted. It outlasts every failure of the node or the chain. */
  async run({ signal, onError = log }: Running = {}): Promise<void> {
    for (let fed: Tip | undefined, due = 0; !signal?.aborted; ) {
      let pauseMs = POLL_MS;
      try {
        const tip = { ...(await this.#chain.tip()) };
        if (!fed || !isSameTip(tip, fed) || performance.now() >= due) {
          await this.feed(signal);
          [fed, due] = [tip, performance.now() + HEARTBEAT_MS];
        }
      } catch (error) {
        if (!signal?.aborted) onError(error);
        pauseMs = RETRY_MS;
      }
      await sleep(pauseMs, signal).catch(() => {});
    }
  }

  /**
   * At a maker's node, the `entries` for a block on `parent` with this `time`. It feeds the node first.
   * Make the block only if `complete` is true, and put all of them in it, in this order.
   */
  async draft(parent: string, time: number, maxBytes: number): Promise<Draft> {
    await this.feed();
    const body = JSON.stringify({ parent, time, max_bytes: maxBytes });
    return JSON.parse(await this.#http.retry(() => this.#http.text("/v1/chain/draft", body), this.#http.usualPatience()));
  }

  /** One step or snapshot. Gives the node's head if that is the last. */
  async #advance(signal?: AbortSignal): Promise<Head | undefined> {
    const head: Head = JSON.parse(await this.#http.text("/v1/chain", undefined, signal));
    const [tip, readAt] = [{ ...(await this.#chain.tip()) }, performance.now()];
    const isFresh = async () => performance.now() < readAt + FRESH_MS || isSameTip(await this.#chain.tip(), tip);
    // A chain that is catching up has not dropped the blocks that it lacks.
    if (tip.height === 0 || (tip.height < head.height && tip.newest === false)) return head;
    const steps = await Steps.between(this.#chain, head, tip, await this.#blockAt(tip));
    const after = head.needs_snapshot ? undefined : await this.#postStep(steps, isFresh, signal);
    if (after) return isSame(after, tip) && (await isFresh()) ? after : undefined;
    await this.#putSnapshot(steps, signal);
    return undefined;
  }

  async #blockAt(tip: Tip): Promise<Block> {
    if (!this.#top || !isSame(this.#top, tip)) this.#top = await this.#chain.block(tip.height);
    if (!this.#top || !isSame(this.#top, tip)) throw chainMoved("the chain's block at the height of its tip is not that tip");
    return this.#top;
  }

  /** Nothing if only a snapshot will do. */
  async #postStep(steps: Steps, isFresh: () => Promise<boolean>, signal?: AbortSignal): Promise<Head | undefined> {
    const keys = new Set<string>();
    let sizes = [USUAL_STEP_BYTES, LARGEST_STEP_BYTES]; // a chain may have the accounts of its tip alone
    while (sizes[0] !== undefined) {
      const step = await steps.plain(sizes[0], keys);
      if (!step) {
        sizes.shift();
        continue;
      }
      const body = step.text(steps.tip.newest !== false && step.height === steps.tip.height && (await isFresh()));
      try {
        return body.length <= LARGEST_STEP_BYTES ? await this.#send("POST", "/v1/chain", body, signal) : undefined;
      } catch (error) {
        if (!(error instanceof Refused)) throw error;
        const missing = (error.problem as { keys?: string[] }).keys ?? [];
        if (missing.some((key) => !keys.has(key))) for (const key of missing) keys.add(key);
        else if (error.status === 413 && step.blocks > 1) sizes = [Math.min(sizes[0], body.length) / 2]; // from a proxy
        else if (error.status === 413 || ["needs-snapshot", "unknown-parent"].includes(error.code)) return undefined;
        else throw error;
      }
    }
    return undefined;
  }

  async #putSnapshot(steps: Steps, signal?: AbortSignal): Promise<void> {
    const starts = await steps.snapshotStarts();
    for (const start of starts) {
      try {
        await this.#send("PUT", "/v1/chain/snapshot", steps.snapshot(...start), signal);
        return;
      } catch (error) {
        if (!(error instanceof Refused) || error.code !== "unknown-parent" || start === starts.at(-1)) throw error;
      }
    }
  }

  /** One try. A step is never sent twice, since the chain may have moved on. */
  async #send(method: string, target: string, body: string | AsyncGenerator<string>, signal?: AbortSignal): Promise<Head> {
    try {
      return JSON.parse(await this.#http.upload(method, target, body, signal));
    } catch (error) {
      throw error instanceof Refused && error.code === "stale-version" ? new Busy(error, POLL_MS) : error;
    }
  }
}
