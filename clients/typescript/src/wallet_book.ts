// A wallet's orders, as its storage has them.
//
// An order that has an id is kept for ever. Format 1 had only `spends`. Later ones lack that member, so that its clients refuse them,
// and don't erase what they can't read.
import { Handovers, nodeProcess } from "./handover.js";
import { haveSameTerms, type OrderRecord, type Purchase, type Refusal, Spend, WITHDRAWN } from "./orders.js";
import { isSigned, type Payment, readPayment, thisMinute } from "./payment.js";
import { sleep } from "./transport.js";
import { durable, inTurn, type WalletStorage } from "./wallet_storage.js";

const FORMAT = 2;
const RECORD_MINUTES = 70; // for which a node may still know a payment that is over
const HEARD = "-heard"; // after the book's name

interface OldSpend {
  payment: string;
  replacement: string | null;
  finished: boolean;
}

interface SavedSpend extends OldSpend {
  order: string | null;
  again: boolean;
  outcome: string | null;
  given_up: boolean;
  may_be_unheard?: boolean;
  handover?: string;
  by_word?: boolean;
  refused?: string[];
}

interface SavedRefusal extends Pick<SavedSpend, "order" | "again" | "payment"> {
  place: number;
}

type Saved = ({ spends: OldSpend[] } | { format: unknown; signed: SavedSpend[] }) & { refused?: SavedRefusal[] };

function fromFormat1(saved: OldSpend[]): SavedSpend[] {
  const unfinished = saved.filter((each) => !each.finished).map((each) => readPayment(each.payment));
  return saved.map((each) => {
    const payment = readPayment(each.payment);
    const first = unfinished.find((other) => !each.finished && haveSameTerms(other, payment)) ?? payment;
    return { ...each, order: first.id, again: true, outcome: null, given_up: false };
  });
}

function read(saved: Saved): Spend[] {
  if ("format" in saved && saved.format !== FORMAT) throw new RangeError("a newer client has written it");
  const orders = new Map<string | null, OrderRecord>();
  return ("format" in saved ? saved.signed : fromFormat1(saved.spends)).map((each) => {
    const { order: id, again, finished, outcome, given_up: givenUp } = each;
    if (([id, again, finished, outcome, givenUp] as unknown[]).includes(undefined)) throw new RangeError("a member is missing");
    const payment = readPayment(each.payment);
    const order = orders.get(id) ?? { terms: payment, id, again, finished, outcome, mayBeUnheard: each.may_be_unheard, handover: each.handover, byWord: each.by_word };
    if (id !== null) orders.set(id, order);
    return new Spend(order, payment, each.replacement === null ? undefined : readPayment(each.replacement), givenUp, each.refused?.map((hex) => readPayment(hex)));
  });
}

function readRefusal({ order: id, again, payment: hex, place }: SavedRefusal): Refusal {
  const payment = readPayment(hex);
  return { spend: new Spend({ terms: payment, id, again, finished: false, outcome: null }, payment), place };
}

export class Book {
  /** In the order of their signing. */
  spends: Spend[] = [];
  refusals: Refusal[] = [];
  readonly isInBrowser: boolean;
  readonly #storage: WalletStorage;
  readonly #name: string;
  #stored: string | null = null;
  #savesAtOnce = false;
  #lastHeard?: string;
  #handovers?: Handovers;
  #savedHandovers: string[] = [];
  #checked = new Set<string>();

  constructor(storage: WalletStorage, readonly payer: string, readonly network: string) {
    this.#storage = durable(storage);
    this.isInBrowser = this.#storage !== storage;
    this.#name = `larkspur-${network}-${payer}`;
  }

  /** Waits for its turn, and reads the storage afresh. */
  open<T>(work: () => T | Promise<T>): Promise<T> {
    return inTurn(this.#name, async () => {
      await this.#load();
      if (!this.isInBrowser) this.#handovers ??= await Handovers.find();
      this.#savedHandovers = this.#handoverNames();
      await this.#judgeUnheard();
      return await work();
    });
  }

  spendsOf(order: OrderRecord): Spend[] {
    return this.spends.filter((spend) => spend.order === order);
  }

  /** Whether its id is its caller's. */
  isNamed(order: OrderRecord): boolean {
    return order.id !== null && this.spendsOf(order).every(({ payment }) => payment.id !== order.id);
  }

  /** That of each order, the oldest order first. */
  newestSpends(): Spend[] {
    return [...new Map(this.spends.map((spend) => [spend.order, spend])).values()];
  }

  /** Each nonce belongs to the spend that was signed last. */
  holders(): Map<bigint, Spend> {
    return new Map(this.spends.map((spend) => [spend.nonce, spend]));
  }

  /** Other orders' uses of its nonce. */
  rivalsOf({ nonce, order }: Spend): Spend[] {
    return this.spends.filter((other) => other.nonce === nonce && other.order !== order);
  }

  forgetWinner(nonce: bigint): void {
    for (const spend of this.spends) if (spend.nonce === nonce && spend.hasWon) spend.order.outcome = null;
  }

  /** A nonce has only one. The next save keeps it. */
  noteWinner(order: OrderRecord, { id, nonce }: Payment, { byWord = false } = {}): void {
    this.forgetWinner(nonce);
    Object.assign(order, { outcome: id, byWord });
  }

  /** The newest of each order that is not cancelled, and whose caller may have had no answer. */
  unfinished(): Spend[] {
    const isWithdrawn = ({ isCancelled, newest, order }: Spend) => isCancelled && (order.outcome === newest.id || order.outcome === WITHDRAWN);
    return this.newestSpends().filter((spend) => (!spend.order.finished || spend.order.mayBeUnheard) && !isWithdrawn(spend));
  }

  refuseNewest(): void {
    const spend = this.spends.pop()!;
    this.refusals.push({ spend, place: this.spends.filter(({ nonce }) => nonce === spend.nonce).length });
  }

  /** Those that have taken its nonce since. */
  successorsOf({ spend, place }: Refusal): Spend[] {
    return this.spends.filter(({ nonce }) => nonce === spend.nonce).slice(place);
  }

  /** Whether a call with this id, or none, may be for its order. */
  isMeant(spend: Spend, id: string | undefined, terms: Purchase): boolean {
    if (id) return spend.order.id === id;
    return haveSameTerms(spend.payment, terms) && [spend, ...this.spends].some(({ payment }) => payment.id === spend.order.id);
  }

  /** As if it had had no answer. The next save keeps it. */
  readmit(refusal: Refusal): void {
    const [{ spend }, [later]] = [refusal, this.successorsOf(refusal)];
    const { order } = this.spends.find((other) => other.order.id === spend.order.id) ?? spend;
    this.spends.splice(later ? this.spends.indexOf(later) : this.spends.length, 0, new Spend(order, spend.payment));
    this.refusals = this.refusals.filter((other) => other !== refusal);
  }

  /** Before a caller is told one. It must name its order even after the doubt has lapsed. */
  async keepUnheardIds(): Promise<void> {
    if (this.spends.some((spend) => spend.order.mayBeUnheard)) await this.save();
  }

  /** An asynchronous storage that ignores names has no safe place for that note. */
  async #canNoteHeard(): Promise<boolean> {
    if (this.#savesAtOnce || (await this.#storage.getItem(this.#name + HEARD)) !== this.#stored) return true;
    await this.save(); // a call that resumes an order may not have saved yet, and so can't tell
    return this.#savesAtOnce;
  }

  /** Forgets the orders that no call can name, and that say nothing of a nonce which still matters. */
  prune(nextNonce: bigint, minute: number): void {
    const holders = this.holders();
    const kept = new Set(this.spends.filter((spend) => holders.get(spend.nonce) !== spend).map((spend) => spend.nonce));
    kept.add(this.spends.reduce((highest, { nonce }) => (nonce > highest ? nonce : highest), 0n));
    this.refusals = this.refusals.filter((refusal) => !refusal.spend.isOver(minute - RECORD_MINUTES) || this.successorsOf(refusal).length === 0);
    for (const { spend } of this.refusals) kept.add(spend.nonce);
    this.spends = this.spends.filter((spend) => spend.order.id !== null || spend.nonce >= nextNonce || kept.has(spend.nonce) || !spend.isOver(minute));
  }

  async save(): Promise<void> {
    if ((await this.#storage.getItem(this.#name)) !== this.#stored) {
      throw new RangeError(`another process has changed ${this.#name} during this call. Only one at a time may use it`);
    }
    const text = this.#text();
    const saving = this.#storage.setItem(this.#name, text);
    this.#savesAtOnce = !(saving instanceof Promise);
    await saving;
    this.#stored = text;
    const names = this.#handoverNames();
    for (const name of this.#savedHandovers) if (!names.includes(name)) this.#handovers?.end(name);
    this.#savedHandovers = names;
  }

  /** An error invites a retry, so there is none once the next call would find the order finished. */
  async finish(order: OrderRecord, { mustHear = false } = {}): Promise<void> {
    const mayBeUnheard = mustHear && (this.isInBrowser || (await this.#canNoteHeard()));
    const handover = mustHear ? await this.#handovers?.begin() : undefined;
    Object.assign(order, { finished: true, mayBeUnheard, handover });
    await this.save().catch(async (error: unknown) => {
      if ((await this.#storage.getItem(this.#name)) !== this.#text()) throw error;
    });
  }

  /**
   * No write can be atomic with an answer, so this one follows it: a timer fires only once whoever awaited the answer has run.
   * Call it within the turn. Others then find an order unheard only if its program has died, or this write has failed.
   */
  async noteHeard(order: OrderRecord): Promise<void> {
    const { payment } = this.spendsOf(order).at(-1)!;
    const [{ handover }, process] = [order, nodeProcess()];
    [order.mayBeUnheard, order.handover, this.#lastHeard] = [false, undefined, payment.id];
    const noteAtExit = (status: number) => {
      if (status !== 0) return;
      if (handover) this.#handovers?.noteHeard(handover);
      try {
        // Any other write would be cut short.
        if (this.#savesAtOnce && this.#storage.getItem(this.#name) === this.#stored) void this.#storage.setItem(this.#name, this.#text());
      } catch {
        // The wallet will ask.
      }
    };
    process?.on?.("exit", noteAtExit);
    await sleep(0);
    process?.off?.("exit", noteAtExit);
    if (handover) this.#handovers?.noteHeard(handover);
    if (this.#savesAtOnce || this.isInBrowser) return await this.save();
    // No caller awaits this write, so an exit may tear it. It must not reach the book, even in a storage that ignores names.
    if ((await this.#storage.getItem(this.#name + HEARD)) !== this.#stored) await this.#storage.setItem(this.#name + HEARD, payment.id);
  }

  /** A program that closes its storage at once notes nothing there. So if only the storage can tell, the doubt ends with the expiry. */
  async #judgeUnheard(): Promise<void> {
    for (const { order, payment } of this.newestSpends().filter(({ order }) => order.mayBeUnheard || order.handover)) {
      const state = order.handover && this.#handovers?.state(order.handover);
      const hasLapsed = !state && (!order.mayBeUnheard || (!this.isInBrowser && payment.expiry <= thisMinute()));
      const isHeard = state === "heard" || payment.id === this.#lastHeard || (await this.#storage.getItem(this.#name + HEARD)) === payment.id;
      Object.assign(order, hasLapsed || isHeard ? { mayBeUnheard: false, handover: undefined } : { mayBeUnheard: true, id: order.id ?? payment.id });
    }
  }

  #handoverNames(): string[] {
    return this.spends.flatMap(({ order }) => order.handover ?? []);
  }

  #text(): string {
    const signed = this.spends.map(({ order: { id, again, finished, outcome, mayBeUnheard, handover, byWord }, payment, replacement, givenUp, refused }): SavedSpend => {
      const marks = { may_be_unheard: mayBeUnheard || undefined, handover, by_word: byWord || undefined, ...(refused.length > 0 && { refused: refused.map(({ hex }) => hex) }) };
      return { order: id, again, finished, outcome, payment: payment.hex, replacement: replacement?.hex ?? null, given_up: givenUp, ...marks };
    });
    const refused = this.refusals.map(({ spend: { order, payment }, place }): SavedRefusal => ({ order: order.id, again: order.again, payment: payment.hex, place }));
    return JSON.stringify({ format: FORMAT, signed, ...(refused.length > 0 && { refused }) });
  }

  /** It stops at whatever it does not understand, since a payment that it overlooked might be made twice. */
  async #load(): Promise<void> {
    this.#stored = await this.#storage.getItem(this.#name);
    try {
      const saved: Saved = this.#stored === null ? { spends: [] } : (JSON.parse(this.#stored) as Saved);
      [this.spends, this.refusals] = [read(saved), (saved.refused ?? []).map(readRefusal)];
      const current = this.spends.filter((spend) => !spend.order.finished || !spend.isOver(thisMinute())).flatMap((spend) => spend.payments);
      const areOwn = this.spends.every((spend) => spend.payments.every(({ payer, network }) => payer === this.payer && network === this.network));
      if (!areOwn || !current.every((payment) => this.#checked.has(payment.id) || isSigned(payment))) {
        throw new RangeError("it has a payment of another key or network, or one that was changed");
      }
      this.#checked = new Set(current.map(({ id }) => id));
    } catch (cause) {
      throw new RangeError(`cannot read ${this.#name}: ${String(cause)}. Without it the wallet could pay twice, so mend it`, { cause });
    }
  }
}
