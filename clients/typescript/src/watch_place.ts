// How far a watch has been read, in terms that hold at each of its nodes. It makes no request.
import type { Status, WatchEvent } from "./answers.js";
import { Sales } from "./watch_sales.js";

/** As a node gives it. */
export type NodePage = { events: WatchEvent[]; next_after: string; run: string; height: number; hash?: string } & (Standing | { caught_up: false });
type Standing = { caught_up: true; watching: boolean; complete_through: number };
type ReadPage = NodePage & { startsOver: boolean };

export interface Progress {
  readonly address: string; // of the node
  height: number; // it can tell nothing new of the blocks up to here
  due: number | undefined; // it must be read up to this block, since another node had a gap
  readonly gaps: Set<string>; // its own, for which the others are being read
}

export class Place {
  cursor: string; // at the node that gave the last page
  readonly nodes: Progress[];
  readonly sales: Sales;
  // The newest word that was read: its node, and that node's newest block. A fork may have dropped a higher.
  source: string;
  tip: number;
  #hash: string;
  highest: number;
  #began: string; // no node has been read for the blocks up to here

  /** Older releases wrote only the first parts of the text. */
  constructor(text: string, addresses: readonly string[], readonly depth: number) {
    const [cursor = "", height, began = "", due, highest, tip, block = "", ...source] = text.split("/");
    const [hash = "", marks] = block.split("~");
    this.sales = new Sales(marks);
    this.nodes = addresses.map((address) => ({ address, height: Number(height || 0), due: due ? Number(due) : undefined, gaps: new Set() }));
    this.cursor = cursor;
    this.source = source.join("/");
    this.tip = Number(tip || height || 0);
    this.#hash = hash;
    this.highest = Number(highest || this.tip - 1);
    this.#began = began;
  }

  get lowest(): number {
    return Math.min(...this.nodes.map((node) => node.height));
  }

  toString(): string {
    const block = `${this.#hash}~${this.sales.marks()}`.replace(/~$/, "");
    const dues = this.nodes.flatMap((node) => node.due ?? []);
    const due = dues.length > 0 ? Math.max(...dues) : "";
    return [this.cursor, this.lowest, this.#began, due, this.highest, this.tip, block, this.source].join("/");
  }

  /** Whether it is worth reading. Only a page can show that it is current. */
  mayBeCurrent(node: Progress, status: Status | undefined, height: number): boolean {
    return status?.watching === true && (node.address === this.source || status.chain.height >= height);
  }

  /** Moves past a node's page. Gives the events that are news, and whether the reader has caught up. */
  take(node: Progress, page: ReadPage, keysWereFresh: boolean): { events: WatchEvent[]; caughtUp: boolean } {
    this.cursor = page.next_after;
    const began = Number((this.#began ||= String(page.height)));
    // A key that reached only this node late was at the node from which its height came.
    const known = new Map([["late-watch", began], ["late-key", Math.max(began, keysWereFresh ? node.height : 0)]]);
    const events = page.events.filter((event) => event.type !== "gap" || (event.height ?? 0) > (known.get(event.reason) ?? -1));
    this.#noteGaps(node, events, page.height);
    const caughtUp = this.#takeWord(node, page) && page.caught_up && page.watching;
    if (caughtUp) this.#noteRead(node, page);
    return { events, caughtUp };
  }

  /** What was read above the nodes' newest block came from no chain, so all that they have is read again. */
  goBackTo(tip: number): void {
    [this.cursor, this.#began] = ["", String(Math.min(Number(this.#began || tip), tip))];
    [this.source, this.tip, this.#hash, this.highest] = ["", tip, "", tip - 1];
    for (const node of this.nodes) [node.height, node.due] = [node.height < tip ? node.height : 0, undefined];
  }

  /** False if it may lack a fork that was read. A node is `watching` for a while after its blocks have stopped. */
  #takeWord(node: Progress, page: ReadPage): boolean {
    if (page.startsOver && node.address === this.source) this.source = ""; // its disk may be an older one
    const block = page.hash ?? "";
    const hasSameTip = page.height === this.tip && block === this.#hash;
    if (!(node.address === this.source || hasSameTip || page.height > this.highest)) return false;
    [this.source, this.tip, this.#hash] = [node.address, page.height, block];
    this.highest = Math.max(page.height, this.highest);
    return true;
  }

  /** The other nodes may know what this one missed. */
  #noteGaps(node: Progress, events: WatchEvent[], tip: number): void {
    for (const event of events) {
      if (event.type !== "gap") continue;
      const height = event.height ?? tip;
      const name = [height, event.reason, event.seq].join();
      if (node.gaps.has(name)) continue;
      node.gaps.add(name);
      for (const other of this.nodes) if (other !== node) other.due = Math.max(other.due ?? 0, height);
    }
  }

  #noteRead(node: Progress, page: NodePage & Standing): void {
    this.highest = Math.min(this.highest, this.tip + this.depth);
    if (page.complete_through >= (node.due ?? 0)) node.due = undefined;
    const served = this.nodes.filter((each) => each.due === undefined);
    for (const each of served) {
      each.height = Math.max(0, Math.min(Math.max(each.height, page.complete_through), this.tip - this.depth));
      if (served.length === this.nodes.length) each.gaps.clear();
    }
  }
}
