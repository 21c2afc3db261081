// The sales that a watch's reader has heard of, and that may still change. It makes no request.
//
// A node follows a sale after its key is removed, but another node may never have had that key. So after a change of nodes each such sale
// must be told again, or the node is given its key. A cursor has room only for the first digits of a few keys. After a restart those can
// show that nothing is missing. If they can't, the reader gets a gap.
import type { WatchEvent } from "./answers.js";

const [MARK_DIGITS, MOST_MARKS, TOO_MANY] = [8, 32, "many"];
const UNCHECKED = "_"; // before them, if the cursor's node may lack some
const AWAITED_MS = 75 * 60_000; // by then any payment has expired

const markOf = (key: string) => key.slice(0, MARK_DIGITS);

export class Sales {
  readonly inherited: Set<string>; // the cursor's marks, until they are accounted for
  hasStartedOver: boolean;
  isForgotten: boolean; // what the node told before the reader restarted
  readonly awaited = new Map<string, number>(); // keys whose sales this node has yet to tell, each with the end of its wait
  unchecked = new Set<string>(); // those of them that may have been removed
  readonly removed = new Set<string>(); // those that were
  readonly #heights = new Map<string, Map<string, number>>(); // by key and id. An open sale's is infinite.
  #buried = 0;

  constructor(marks = "") {
    this.hasStartedOver = marks.startsWith(UNCHECKED);
    this.isForgotten = marks !== "";
    this.inherited = new Set(marks.replace(UNCHECKED, "").match(new RegExp(`.{1,${MARK_DIGITS}}`, "g")));
  }

  get payees(): Iterable<string> {
    return this.#heights.keys();
  }

  marks(): string {
    return (this.hasStartedOver && this.inherited.size + this.unchecked.size > 0 ? UNCHECKED : "") + this.#marks();
  }

  #marks(): string {
    if (this.#heights.size + this.awaited.size > MOST_MARKS || this.inherited.has(TOO_MANY)) return TOO_MANY;
    const marks = new Set([...this.inherited, ...this.#heights.keys(), ...this.awaited.keys()].map(markOf));
    return marks.size <= MOST_MARKS ? [...marks].sort().join("") : TOO_MANY;
  }

  /** The node will tell what is open, or was settled above this height. */
  startOver(height: number): void {
    this.bury(height);
    this.isForgotten = false;
    for (const key of this.#heights.keys()) this.awaited.set(key, performance.now() + AWAITED_MS);
    this.#heights.clear();
    this.removed.clear();
    [this.unchecked, this.hasStartedOver] = [new Set(this.awaited.keys()), true];
  }

  /** Gives the removed keys that the node needs no longer. */
  take(events: readonly WatchEvent[]): string[] {
    const needless = [];
    for (const event of events) {
      if (!("payee" in event && "id" in event)) continue;
      const key = event.payee;
      const heights = this.#heights.get(key) ?? new Map<string, number>();
      if (event.type === "confirmed") heights.set(event.id, event.height);
      if (event.type === "seen" || event.type === "unsettled") heights.set(event.id, Infinity);
      if (["replaced", "expired", "unknown"].includes(event.type)) heights.delete(event.id);
      if (heights.size > 0) this.#heights.set(key, heights);
      else this.#heights.delete(key);
      if (this.hasStartedOver) this.inherited.delete(markOf(key)); // so this node tells all of the key's sales
      this.awaited.delete(key);
      this.unchecked.delete(key);
      if (this.removed.delete(key)) needless.push(key);
    }
    return needless;
  }

  noteRecalled(): void {
    this.isForgotten = false;
    if (!this.hasStartedOver) this.inherited.clear();
  }

  /** No fork reaches the blocks up to here. */
  bury(height: number): void {
    if (height === this.#buried) return;
    this.#buried = height;
    for (const [key, sales] of this.#heights) {
      for (const [id, settled] of sales) if (settled <= height) sales.delete(id);
      if (sales.size === 0) this.#heights.delete(key);
    }
    for (const [key, end] of this.awaited) if (end <= performance.now()) this.awaited.delete(key);
  }

  /** Once the node has told all. Gives the removed keys that it must get, and whether it may lack others. */
  check(keys: readonly string[]): { lacking: Map<string, number>; mayLackMore: boolean } {
    for (const key of keys) {
      this.inherited.delete(markOf(key));
      this.unchecked.delete(key);
    }
    const [lacking, mayLackMore] = [new Map([...this.awaited].filter(([key]) => this.unchecked.has(key))), this.inherited.size > 0];
    for (const key of lacking.keys()) this.removed.add(key);
    this.inherited.clear();
    this.unchecked.clear();
    return { lacking, mayLackMore };
  }
}
