// Many keys' payments as one stream, from whichever of your nodes is well.
import type { WatchEvent } from "./answers.js";
import { LarkspurError, Refused, TimedOut } from "./errors.js";
import type { LarkspurNode, Resuming } from "./node.js";
import { sleep } from "./transport.js";
import { Changes, Copy, isNotFound } from "./watch_copy.js";
import { type NodePage, Place, type Progress } from "./watch_place.js";

export type { WatchEvent };

const PAGE_SIZE = 5000;
const POLL_MS = 100;
const CHANGE_MS = 2000; // of a node's silence, after which a change that another has taken goes on without it
const READ_MS = 5000; // likewise for the reader
const SPREAD_MS = 15_000; // a payment may take 10 s to reach a node's peers, and a watching node may lag by 5 more
const LAG_MS = 5000; // that a block may take to reach a node
const RETURN_MS = 5000; // to a node that was left, since the reason for that may come with every block
const REPLAY_MS = 65_000; // that restored nodes may be `watching` while they get old blocks

export interface Page {
  events: WatchEvent[];
  /** Save it with the events' effects. It is good at each of the nodes. */
  cursor: string;
  /** The node had no later event, was watching, and was behind no node that has been read. Ship on `confirmed` only then. `pledged` counts on any page. */
  caughtUp: boolean;
  /** The node or its disk has changed. Ship on no earlier `confirmed`: all that still holds is told again. */
  startsOver: boolean;
}

export interface WatchOptions {
  /** Lists all that should be watched now. A node is given those before it is read. */
  keys: () => Iterable<string> | Promise<Iterable<string>>;
  /** After a change of nodes, this many blocks are read again; 20 by default. Choose more than your chain ever drops. */
  depth?: number;
}

function checkedKeys(keys: Iterable<string>): string[] {
  return Array.from(keys, (key) => {
    if (!/^[0-9a-f]{64}$/i.test(key)) throw new RangeError("a key must be 64 hex digits");
    return key.toLowerCase();
  });
}

export class Watch {
  readonly #changed = new Changes();
  readonly #fresh = new Set<string>(); // until their `add` returns
  readonly #copies: Copy[];
  readonly #options: WatchOptions;
  readonly #runs = new Map<Copy, string>(); // in which each node was given all keys
  readonly #readAt = new Map<Copy, number>();
  readonly #spreadBy = new Map<string, number>(); // when each key's last sale will have reached every node
  #current: Copy;
  #place: Place;
  #tips = { older: 0, newer: 0, at: -Infinity }; // at which the reader was caught up
  #allBelowSince = Infinity;
  #theirTip = Infinity;
  #theirNewBlocks = 0;
  #strays = new Set<string>(); // keys that an earlier reader may have been removing
  #lateAdds = 0; // of keys that somebody may have paid before any node had them

  constructor(name: string, nodes: readonly LarkspurNode[], options: WatchOptions) {
    this.#copies = nodes.map((node) => new Copy(node, name, this.#fresh, this.#changed));
    this.#options = options;
    if (!this.#copies[0]) throw new RangeError("a watch needs a node");
    this.#current = this.#copies[0];
    this.#place = this.#placeAt("");
  }

  /** The one that is being read. Ask it what a held sale waits for. */
  get node(): LarkspurNode {
    return this.#current.node;
  }

  /** The nodes that the watch is doing without, by their addresses. */
  get failures(): Map<string, Error> {
    return new Map(this.#copies.flatMap((copy) => (copy.failure ? [[copy.node.address, copy.failure]] : [])));
  }

  /**
   * Returns once each node that is well has them on disk. Call it before a customer gets the key.
   * `fresh` promises that you have done so. They then cause no `late-key` gap at those nodes.
   */
  async add(keys: Iterable<string>, { fresh = false } = {}): Promise<void> {
    const added = checkedKeys(keys);
    if (added.length === 0) return;
    if (fresh) for (const key of added) this.#fresh.add(key);
    else this.#lateAdds += 1;
    for (const key of added) for (const gone of [this.#place.sales.unchecked, this.#place.sales.removed, this.#strays]) gone.delete(key);
    try {
      for (const copy of this.#copies) copy.owe(added, true);
      await this.#waitForChange();
    } finally {
      for (const key of added) this.#fresh.delete(key);
    }
  }

  /** Their later payments are not reported. Those that have been `seen` still are. */
  async remove(keys: Iterable<string>): Promise<void> {
    const removed = checkedKeys(keys);
    if (removed.length === 0) return;
    const times = new Map(removed.map((key) => [key, this.#spreadBy.get(key) ?? -Infinity]));
    for (const key of removed) this.#spreadBy.delete(key);
    const { sales, tip } = this.#place;
    const awaited = new Map(removed.filter((key) => sales.awaited.has(key)).map((key) => [key, sales.awaited.get(key)!]));
    for (const key of awaited.keys()) sales.removed.add(key);
    this.#current.owe(removed.filter((key) => !awaited.has(key)), false);
    if (awaited.size > 0) this.#current.removeAt(awaited, 0);
    for (const copy of this.#copies) if (copy !== this.#current) copy.removeAt(times, tip);
    await this.#waitForChange();
  }

  /** Ends the watch at every node. Stop reading first. */
  async delete(): Promise<void> {
    const failures: unknown[] = [];
    for (const copy of this.#copies) {
      await copy.forget();
      await copy.node.request("DELETE", copy.path).catch((why: unknown) => isNotFound(why) || failures.push(why));
    }
    if (failures.length > 0) throw failures[0];
  }

  /** All events, for ever. It changes nodes if one fails, lags or has a gap, and some events then come again. */
  async *pages({ after = "", signal }: Resuming = {}): AsyncGenerator<Page> {
    const place = (this.#place = this.#placeAt(after));
    this.#runs.clear();
    this.#tips = { older: place.tip, newer: place.tip, at: -Infinity };
    for (const copy of this.#copies) {
      copy.owe([], true); // so that it begins early everywhere
      if (copy.node.address === place.source) this.#current = copy;
    }
    let gaps: WatchEvent[] = [];
    for (let last = this.#current, lateAddsRead = -1; ; ) {
      const [copy, lateAdds] = [this.#current, this.#lateAdds];
      const page = await this.#read(signal);
      if (!page) {
        this.#chooseNode(false);
        await sleep(POLL_MS, signal);
        continue;
      }
      if (copy !== last) this.#runs.delete(last);
      this.#readAt.set((last = copy), performance.now());
      if (page.startsOver) place.sales.startOver(this.#progress(copy).height);
      this.#noteSales(page);
      const { events, caughtUp } = place.take(this.#progress(copy), page, lateAddsRead === this.#lateAdds);
      if (caughtUp) lateAddsRead = lateAdds;
      for (const event of events) if (event.type === "seen") this.#spreadBy.set(event.payee, performance.now() + SPREAD_MS);
      place.sales.bury(place.lowest);
      yield { events: [...gaps, ...events], cursor: String(place), caughtUp, startsOver: page.startsOver };
      gaps = caughtUp ? await this.#findLostSales() : [];
      if (page.events.length === PAGE_SIZE) continue;
      this.#chooseNode(caughtUp);
      await sleep(POLL_MS, signal);
    }
  }

  #placeAt(text: string): Place {
    return new Place(text, this.#copies.map((copy) => copy.node.address), this.#options.depth ?? 20);
  }

  #progress(copy: Copy): Progress {
    return this.#place.nodes[this.#copies.indexOf(copy)]!;
  }

  #noteSales(page: NodePage): void {
    const needless = this.#place.sales.take(page.events);
    if (needless.length > 0) this.#current.owe(needless, false);
  }

  /** Gives the node the removed keys whose sales it has not told. The result is a gap if they are not all known. */
  async #findLostSales(): Promise<WatchEvent[]> {
    const { sales, tip, cursor } = this.#place;
    if (sales.isForgotten) await this.#recallSales();
    if (sales.isForgotten || sales.inherited.size + sales.unchecked.size === 0) return [];
    const { lacking, mayLackMore } = sales.check(checkedKeys(await this.#options.keys()));
    if (lacking.size > 0) {
      this.#lateAdds += 1;
      this.#current.owe([...lacking.keys()], true);
      this.#current.removeAt(lacking, 0);
    }
    return mayLackMore ? [{ type: "gap", reason: "late-key", height: tip, cursor }] : [];
  }

  /** From the node that told them before the reader restarted. */
  async #recallSales(): Promise<void> {
    for (let from = `from_height=${this.#place.lowest}`; ; ) {
      const page = await this.#ask(this.#current, `${from}&limit=${PAGE_SIZE}`);
      if (!page || page.run !== this.#runs.get(this.#current)) return;
      this.#noteSales(page);
      if (page.caught_up) this.#place.sales.noteRecalled();
      if (page.caught_up) return await this.#finishRemovals();
      if (page.events.length === 0) return;
      from = `after=${encodeURIComponent(page.next_after)}`;
    }
  }

  /** The spares keep a key for a while after its sale, and the last reader may have ended meanwhile. */
  async #finishRemovals(): Promise<void> {
    this.#strays = new Set(this.#place.sales.payees);
    for (const key of checkedKeys(await this.#options.keys())) this.#strays.delete(key);
    const times = new Map([...this.#strays].map((key) => [key, performance.now() + SPREAD_MS]));
    for (const copy of this.#copies) if (copy !== this.#current) copy.removeAt(times, this.#place.tip);
  }

  /** A page counts only if its node has had all keys since it last started, perhaps from a backup. */
  async #read(signal?: AbortSignal): Promise<(NodePage & { startsOver: boolean }) | undefined> {
    const copy = this.#current;
    for (let startsOver = !this.#place.cursor; await this.#hasTakenKeys(copy, signal); ) {
      const from = startsOver ? `from_height=${this.#progress(copy).height}` : `after=${encodeURIComponent(this.#place.cursor)}`;
      const page = await this.#ask(copy, `${from}&limit=${this.#runs.has(copy) ? PAGE_SIZE : 1}`);
      if (!page) break;
      const [first] = page.events;
      if (first?.type === "gap" && first.reason === "unknown-cursor") startsOver = true;
      else if (page.run === this.#runs.get(copy)) return { ...page, startsOver };
      if (page.run === this.#runs.get(copy)) continue;
      copy.owe(checkedKeys(await this.#options.keys()), true);
      this.#runs.set(copy, page.run);
    }
    return undefined;
  }

  async #ask(copy: Copy, query: string): Promise<NodePage | undefined> {
    try {
      const page = await copy.node.request<NodePage>("GET", `${copy.path}/events?${query}`, undefined, 0);
      if ("caught_up" in page) return page;
      copy.fail(new LarkspurError(`the node at ${copy.node.address} is older than this client; upgrade it`));
    } catch (why) {
      if (!(why instanceof Refused || why instanceof TimedOut)) throw why;
      if (why.code !== "events-pending") copy.fail(why);
    }
    return undefined;
  }

  async #hasTakenKeys(copy: Copy, signal?: AbortSignal): Promise<boolean> {
    for (const asked = copy.asked; ; await this.#changed.wait(POLL_MS)) {
      signal?.throwIfAborted();
      if (copy.done >= asked || copy.failure) return !copy.failure;
      if (copy.silence() > READ_MS && this.#othersThatAreWell().length > 0) {
        copy.fail(new TimedOut(`the node at ${copy.node.address} is silent`));
      }
    }
  }

  #othersThatAreWell(): Copy[] {
    return this.#copies.filter((copy) => copy !== this.#current && !copy.failure);
  }

  /** It goes by what the nodes have said already, and waits for none. */
  #chooseNode(isCurrent: boolean): void {
    this.#throwIfAllRefuse();
    this.#dropAHeightThatNoNodeHas(isCurrent);
    const readAt = (copy: Copy) => this.#readAt.get(copy) ?? -RETURN_MS;
    const isDue = (copy: Copy) => this.#progress(copy).due !== undefined;
    const others = this.#othersThatAreWell().sort((one, another) => readAt(one) - readAt(another));
    const [{ tip }, now] = [this.#place, performance.now()];
    if (isCurrent && now > this.#tips.at + LAG_MS) this.#tips = { older: this.#tips.newer, newer: tip, at: now };
    const height = Math.min(this.#tips.older, tip); // a spare that gets each block later never has the newest
    const [better] = others
      .filter((copy) => readAt(copy) < performance.now() - RETURN_MS && (!isCurrent || (isDue(copy) && !isDue(this.#current)) || copy.outruns(this.#place.highest)))
      .filter((copy) => this.#place.mayBeCurrent(this.#progress(copy), copy.recentStatus(), height));
    const choice = better ?? (this.#current.failure && others[0]);
    if (choice) this.#readAt.set((this.#current = choice), performance.now());
  }

  /** Nodes and chain may have been restored on a lost branch. But none of those has over `depth` blocks. */
  #dropAHeightThatNoNodeHas(isCurrent: boolean): void {
    const [{ highest, depth }, now] = [this.#place, performance.now()];
    const statuses = isCurrent ? [undefined] : this.#copies.map((copy) => copy.recentStatus());
    const tip = Math.max(...statuses.map((status) => (status?.watching ? status.chain.height : highest)));
    if (tip < this.#theirTip || tip >= highest - depth) [this.#allBelowSince, this.#theirNewBlocks] = [now, 0];
    else if (tip > this.#theirTip) this.#theirNewBlocks += 1; // a leap may land on a lost branch, so it counts as one
    this.#theirTip = tip;
    if (now > this.#allBelowSince + REPLAY_MS && this.#theirNewBlocks > depth) this.#place.goBackTo(tip);
  }

  async #waitForChange(): Promise<void> {
    const began = this.#copies.map((copy) => ({ copy, asked: copy.asked, failed: copy.failedRounds }));
    for (; ; await this.#changed.wait(POLL_MS)) {
      const lacking = began.filter(({ copy, asked }) => copy.done < asked);
      if (lacking.length < began.length) {
        if (lacking.every(({ copy }) => copy.failure || copy.silence() > CHANGE_MS)) return;
      } else if (began.every(({ copy, failed }) => copy.failedRounds > failed)) {
        this.#throwIfAllRefuse();
        throw new TimedOut("no node has taken the keys yet");
      }
    }
  }

  #throwIfAllRefuse(): void {
    const refuses = ({ failure }: Copy) => failure && !(failure instanceof TimedOut) && !isNotFound(failure);
    if (this.#copies.every(refuses)) throw this.#copies[0]!.failure;
  }
}
