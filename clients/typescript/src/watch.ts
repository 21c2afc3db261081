// Many keys' payments as one stream, from whichever of your nodes is well.
import type { ShopEvent, Status } from "./answers.js";
import { Refused, TimedOut } from "./errors.js";
import type { LarkspurNode, Resuming } from "./node.js";
import { sleep } from "./transport.js";

const MOST_KEYS = 10_000; // in one request
const PAGE_SIZE = 5000;
const POLL_MS = 100;
const SWITCH_MS = 500;
const LEFT_ALONE = 6; // a node that has failed, for this many times as long as that took; so it holds up few orders
const CATCH_UP_MS = 30_000; // so long it keeps its keys, to see the sales that it missed, which a fork may take back
const RETURN_MS = 5000; // to a node for the sake of a gap, which may come with every block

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
  readonly gaps = new Set<string>(); // its own, for which the others are being read
  failedAt = -Infinity;
  leftUntil = -Infinity;
  readAt = -Infinity;
  height = 0; // it can tell nothing new of the blocks up to here
  due: number | undefined; // it must be read up to this block, since another node had a gap
  #turn: Promise<unknown> = Promise.resolve();

  constructor(readonly node: LarkspurNode, name: string, readonly fresh: ReadonlySet<string>) {
    this.path = `/v1/watches/${encodeURIComponent(name)}`;
  }

  /** Calls take turns, so that a removal never overtakes an addition. */
  deliver(): Promise<void> {
    const done = this.#turn.then(async () => {
      const removes = performance.now() > this.failedAt + CATCH_UP_MS;
      const changes = [...this.owed].filter(([, watched]) => watched || removes);
      for (let start = 0; start < changes.length; start += MOST_KEYS) {
        const some = changes.slice(start, start + MOST_KEYS);
        const keys = (wanted: boolean) => some.filter(([, watched]) => watched === wanted).map(([key]) => key);
        const add = keys(true);
        await this.post({ add, remove: keys(false), fresh: add.every((key) => this.fresh.has(key)) });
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
  const began = performance.now();
  const passes = (copy: Copy) =>
    attempt(copy).catch((error: unknown) => {
      if (!(error instanceof TimedOut)) throw error;
      copy.failedAt = performance.now();
      copy.leftUntil = began + Math.max(SWITCH_MS, LEFT_ALONE * (copy.failedAt - began));
      return false;
    });
  const results = await Promise.all(copies.map(passes));
  return copies.filter((_, index) => results[index] !== false);
}

export class Watch {
  readonly #copies: Copy[];
  readonly #options: WatchOptions;
  readonly #fresh = new Set<string>(); // until their `add` returns
  #current: Copy;
  #heightsFrom: Copy | undefined;

  constructor(name: string, nodes: readonly LarkspurNode[], options: WatchOptions) {
    this.#copies = nodes.map((node) => new Copy(node, name, this.#fresh));
    this.#options = options;
    if (!this.#copies[0]) throw new RangeError("a watch needs a node");
    this.#current = this.#copies[0];
  }

  /** The one that is being read. Ask it whether a payment is still safe. */
  get node(): LarkspurNode {
    return this.#current.node;
  }

  /**
   * Returns once each node that is up has them on disk. Call it before a customer gets the key.
   * `fresh` promises that you have done so. They then cause no `late-key` gap at those nodes.
   */
  async add(keys: Iterable<string>, { fresh = false } = {}): Promise<void> {
    const added = checkedKeys(keys);
    if (fresh) for (const key of added) this.#fresh.add(key);
    try {
      await this.#change(added, true);
    } finally {
      for (const key of added) this.#fresh.delete(key);
    }
  }

  /** Their later payments are not reported. Those that have been `seen` still are. */
  async remove(keys: Iterable<string>): Promise<void> {
    await this.#change(checkedKeys(keys), false);
  }

  /** Ends the watch at every node. Stop reading first. */
  async delete(): Promise<void> {
    for (const copy of this.#copies) {
      await copy.node.request("DELETE", copy.path).catch((error: unknown) => {
        if (!(error instanceof Refused && error.code === "not-found")) throw error;
      });
    }
  }

  /** All events, for ever. It changes nodes if one fails or has a gap, and some events then come again. */
  async *pages({ after = "", signal }: Resuming = {}): AsyncGenerator<Page> {
    // Every node can go on from `height`. None has been read for the blocks up to `began`.
    const [, height = "0", , due] = after.split("/");
    let [cursor = "", , began = ""] = after.split("/");
    for (const copy of this.#copies) [copy.height, copy.due] = [Number(height), due ? Number(due) : undefined];
    await tryEach(this.#well(), (copy) => copy.post({})); // so that it begins early everywhere
    for (let hasKeys = false, hasPlace = false; ; ) {
      signal?.throwIfAborted();
      let status: Status, events: WatchEvent[], next: string;
      try {
        hasPlace &&= hasKeys;
        if (!hasKeys) await this.#giveKeys();
        ({ status, events, next_after: next } = await this.#read(cursor, !hasPlace));
      } catch (why) {
        if (!(why instanceof TimedOut || (why instanceof Refused && why.code === "not-found"))) throw why;
        hasKeys = why.code === "events-pending";
        if (hasKeys) continue;
        this.#current = this.#copies.at(this.#copies.indexOf(this.#current) - 1) ?? this.#current;
        await sleep(SWITCH_MS, signal);
        continue;
      }
      const gap = events[0]?.type === "gap" ? events[0] : { reason: "", height: 0 };
      hasKeys = hasPlace = gap.reason !== "unknown-cursor"; // or its disk has changed between two pages
      if (!hasKeys) continue;
      cursor = next;
      const caughtUp = events.length < PAGE_SIZE;
      began ||= String(status.chain.height);
      if (["late-watch", "late-key"].includes(gap.reason) && Number(gap.height) <= Number(began)) events.shift();
      this.#noteGaps(events, status.chain.height);
      if (caughtUp && status.watching && !status.missed_payments) this.#noteReadTo(status.chain.height);
      const lowest = Math.min(...this.#copies.map((copy) => copy.height));
      const dues = this.#copies.flatMap((copy) => copy.due ?? []);
      yield { events, cursor: [cursor, lowest, began, dues.length > 0 ? Math.max(...dues) : ""].join("/"), caughtUp };
      if (await this.#changeToWatching(this.#betterCopies(Boolean(status.watching), caughtUp))) hasKeys = false;
      else if (caughtUp) await sleep(POLL_MS, signal);
    }
  }

  /** The other nodes may know what this one missed. */
  #noteGaps(events: WatchEvent[], tip: number): void {
    for (const event of events) {
      if (event.type !== "gap") continue;
      const height = event.height ?? tip;
      const name = [height, event.reason, event.seq].join();
      if (this.#current.gaps.has(name)) continue;
      this.#current.gaps.add(name);
      for (const copy of this.#copies.filter((each) => each !== this.#current)) {
        copy.due = Math.max(copy.due ?? 0, height);
        // Its status may have been ahead of this gap.
        if (this.#heightsFrom === this.#current) copy.height = Math.min(copy.height, Math.max(0, height - 1));
      }
    }
    this.#current.readAt = performance.now();
  }

  #noteReadTo(tip: number): void {
    if (tip >= (this.#current.due ?? 0)) this.#current.due = undefined;
    this.#heightsFrom = this.#current;
    const served = this.#copies.filter((copy) => copy.due === undefined);
    for (const copy of served) {
      copy.height = Math.max(0, tip - (this.#options.depth ?? 20));
      if (served.length === this.#copies.length) copy.gaps.clear();
    }
  }

  #betterCopies(watching: boolean, caughtUp: boolean): Copy[] {
    const others = this.#well().filter((copy) => copy !== this.#current);
    if (!watching) return others;
    if (!caughtUp || this.#current.due !== undefined) return [];
    return others.filter((copy) => copy.due !== undefined && copy.readAt < performance.now() - RETURN_MS);
  }

  async #giveKeys(): Promise<void> {
    await this.#current.post({});
    for (const key of checkedKeys(await this.#options.keys())) this.#current.owed.set(key, true);
  }

  /** The status comes first, so the page is at least as new. */
  async #read(after: string, isFirst: boolean): Promise<{ status: Status; events: WatchEvent[]; next_after: string }> {
    const copy = this.#current;
    await copy.deliver();
    const status = await copy.get<Status>("/v1/status");
    const query = new URLSearchParams({ after, limit: String(PAGE_SIZE) });
    if (isFirst) query.set("from_height", String(copy.height));
    return { status, ...(await copy.get<{ events: WatchEvent[]; next_after: string }>(`${copy.path}/events?${query}`)) };
  }

  #well(): Copy[] {
    return this.#copies.filter((copy) => performance.now() > copy.leftUntil);
  }

  async #changeToWatching(others: Copy[]): Promise<boolean> {
    const [watching] = await tryEach(others, async (copy) => (await copy.get<Status>("/v1/status")).watching);
    this.#current = watching ?? this.#current;
    return watching !== undefined;
  }

  async #change(keys: string[], watched: boolean): Promise<void> {
    for (const key of keys) for (const copy of this.#copies) copy.owed.set(key, watched);
    for (const copies of [this.#well(), this.#copies]) {
      if ((await tryEach(copies, (copy) => copy.deliver())).length > 0) return;
    }
    throw new TimedOut("no node has taken the keys yet");
  }
}
