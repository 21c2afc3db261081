// What has become of an order's payments.
//
// Whatever was signed may be confirmed, until a final block gives its nonce to another. No refusal and no spent nonce shows anything.
// Nodes soon forget, so a confirmation is saved, but only once it is final.
import type { Transaction } from "./answers.js";
import { type Report, reportOf } from "./backend.js";
import { InDoubt, NotPaid, TimedOut } from "./errors.js";
import type { LedgerView } from "./ledger_view.js";
import { LarkspurNode } from "./node.js";
import { haveSameTerms, type OrderRecord, type Spend, type Winner } from "./orders.js";
import { type Payment, readPayment } from "./payment.js";
import { glance, isCurrent, isHeld, isTrusted, judge, lookUp, type Sent } from "./sending.js";
import type { Book } from "./wallet_book.js";

function winnerOf({ backend }: LedgerView, { payment, report }: Sent): Winner {
  return { id: payment.id, by: isTrusted(backend) ? "node" : "report", reported_by: report.reported_by };
}

function oldLedger(id: string): TimedOut {
  return new TimedOut(`a ledger that may be old can't say what has become of payment ${id}`, "ledger-behind");
}

/** Of earlier orders, while nodes still know. The book's next save keeps them. */
export async function noteFinalPayments(ledger: LedgerView): Promise<void> {
  const asked = new Map<Spend, Sent | undefined>();
  const confirmed = async (spend: Spend) => {
    for (const payment of asked.has(spend) ? [] : spend.payments) {
      const report = await glance(ledger.backend, payment);
      if (asked.set(spend, report.state === "confirmed" ? { payment, report } : undefined).get(spend)) break;
    }
    return asked.get(spend);
  };
  const { winners } = ledger.book;
  const spent = [...ledger.book.holders().values()].filter((spend) => ledger.isSpent(spend) && !winners.has(spend.nonce));
  spent.sort((one, other) => Number(one.nonce - other.nonce));
  // The oldest are forgotten, the next are final, and the newest are not yet.
  let [low, high] = [0, spent.length];
  while (low < high) {
    const middle = (low + high) >> 1;
    [low, high] = (await confirmed(spent[middle]!))?.report.final === false ? [low, middle] : [middle + 1, high];
  }
  for (const spend of spent.slice(0, low).reverse()) {
    const found = await confirmed(spend);
    if (!found?.report.final) return;
    winners.set(spend.nonce, winnerOf(ledger, found));
  }
}

export function savedWinner(book: Book, nonce: bigint): Sent | undefined {
  const winner = book.winners.get(nonce);
  const payment = winner && book.spendsWith(nonce).flatMap((spend) => spend.payments).find(({ id }) => id === winner.id);
  return payment && { payment, report: reportOf("confirmed", { final: winner.by === "node" || winner.reported_by.length > 0, reported_by: winner.reported_by }) };
}

export class OrderFate {
  readonly #reports = new Map<string, Report>();
  readonly #winners = new Map<bigint, Sent | undefined>();
  readonly #spends: Spend[];
  #paidByWord?: Sent;

  /** Asks about its payments and their rivals, and saves what is final. */
  static async ask(ledger: LedgerView, order: OrderRecord): Promise<OrderFate> {
    const fate = new OrderFate(ledger, order);
    for (const nonce of new Set(fate.#spends.map((spend) => spend.nonce))) fate.#winners.set(nonce, await fate.#askAbout(nonce));
    if (order.paidBy && !fate.confirmed) fate.#paidByWord = await fate.#askAboutWord(order.paidBy);
    return fate;
  }

  private constructor(readonly ledger: LedgerView, readonly order: OrderRecord) {
    this.#spends = ledger.book.spendsOf(order);
  }

  get paid(): Sent | undefined {
    return this.#paidByWord ?? this.#won.find(({ payment }) => haveSameTerms(payment, this.order.terms));
  }

  /** It may be the cancellation. */
  get confirmed(): Sent | undefined {
    return this.#won[0] && (this.paid ?? this.#won[0]);
  }

  /** For one that the book lacks: whether the order's nonce is gone, and nothing speaks against that payment. */
  async mayBePaidBy(id: string): Promise<boolean> {
    const [{ ledger }, { backend, book }, spend] = [this, this.ledger, this.#spends.at(-1)!];
    if (this.confirmed || !ledger.mayGiveUp(spend) || ledger.isDead(spend) || book.find(id)) return false;
    const hex = backend instanceof LarkspurNode ? (await backend.transaction(id))?.hex : undefined;
    const shown = hex === undefined ? undefined : readPayment(hex);
    if (shown && (shown.payer !== book.payer || !haveSameTerms(shown, this.order.terms))) return false;
    return !ledger.hasChain || ["confirmed", "unknown"].includes((await lookUp(backend, id)).state);
  }

  /** Whether it has ended, and nothing shows that a block did not take it. The payee's word shows nothing. */
  mayBeForgotten(spend: Spend): boolean {
    const [{ ledger }, newest] = [this, this.#spends.at(-1)!];
    const isBeaten = this.#winners.get(spend.nonce) && ledger.book.winners.get(spend.nonce)?.by !== "payee";
    return ledger.mayGiveUp(newest) && !isBeaten && !ledger.isDead(newest) && !this.#isReplaced(spend);
  }

  /**
   * Resolves only if the order is to be signed again, with the spends that have lost.
   * They are given up only as the new one is saved. A backup from between the two would pay the order again.
   */
  async demandUnpaid(): Promise<Spend[]> {
    const [{ ledger, confirmed }, spend] = [this, this.#spends.at(-1)!];
    const first = spend.payment.id;
    if (confirmed && !confirmed.report.final && !ledger.book.winners.has(spend.nonce)) {
      throw new InDoubt(first, "was cancelled, but by a block that is not final. A fork could still confirm it");
    }
    const isDead = !confirmed && ledger.isDead(spend);
    if (isDead) await ledger.checkClock(spend);
    const lost: Spend[] = [];
    for (const each of this.#spends) if (!each.givenUp && !confirmed && ((isDead && each.isCancelled) || (await this.#hasLost(each)))) lost.push(each);
    if (spend.isCancelled && lost.includes(spend)) {
      spend.givenUp = true;
      await ledger.book.save();
    }
    if (confirmed || (spend.isCancelled && spend.givenUp)) throw new NotPaid(`payment ${first} was cancelled. To pay after all, make a new order`);
    if (isDead || spend.givenUp || lost.includes(spend)) return lost;
    const report = this.#reports.get(spend.newest.id) ?? reportOf("replaced");
    if (ledger.isSpent(spend) && isHeld(report.state) && !spend.isOver(ledger.minute)) {
      throw new TimedOut(`the nonce of payment ${first} is said to be spent, and it is not yet known on what`);
    }
    if (ledger.mayGiveUp(spend)) {
      const why = this.mayBeForgotten(spend)
        ? "can no longer be made, and it is unknown whether it was"
        : "has lost its nonce, but a fork may undo that, or a payment that this book lacks may have paid";
      throw new InDoubt(first, `${why}. Ask the payee, and then call markPaid with the payee's id, or giveUp`);
    }
    if (spend.isCancelled) throw new InDoubt(first, "is being cancelled; finish that first");
    judge({ payment: spend.newest, report });
    throw new InDoubt(first, "may be confirmed, though another payment is said to have its nonce");
  }

  get #won(): Sent[] {
    const own = new Set(this.#spends.flatMap((spend) => spend.payments).map(({ id }) => id));
    return [...this.#winners.values()].flatMap((each) => (each && own.has(each.payment.id) ? [each] : []));
  }

  async #askAbout(nonce: bigint): Promise<Sent | undefined> {
    const [{ ledger }, { book }] = [this, this.ledger];
    const [saved, isSpent] = [book.winners.get(nonce), nonce < ledger.nextNonce];
    if (saved?.by === "node") return savedWinner(book, nonce);
    for (const payment of book.spendsWith(nonce).reverse().flatMap((spend) => (isSpent || spend.order === this.order ? spend.payments : []))) {
      const report = this.#reports.get(payment.id) ?? (await lookUp(ledger.backend, payment.id));
      this.#reports.set(payment.id, report);
      if (report.state !== "confirmed") continue;
      if (!report.final && !(isCurrent(ledger.account) && report.current)) throw oldLedger(payment.id);
      if (report.final || (saved && saved.id !== payment.id)) await this.#note(nonce, report.final ? winnerOf(ledger, { payment, report }) : undefined);
      return { payment, report };
    }
    if (!saved || ((isSpent || !ledger.hasChain) && this.#reports.get(saved.id)?.state !== "replaced")) return savedWinner(book, nonce);
    if (!ledger.isWatching) throw oldLedger(saved.id);
    await this.#note(nonce, undefined);
    return undefined;
  }

  async #askAboutWord(id: string): Promise<Sent | undefined> {
    if (await this.mayBePaidBy(id)) return { payment: { ...this.#spends.at(-1)!.payment, id, hex: "", fee: 0n, nonce: 0n, expiry: 0 }, report: reportOf("confirmed") };
    if (!this.ledger.isWatching) throw oldLedger(id);
    this.order.paidBy = undefined;
    await this.ledger.book.save();
    return undefined;
  }

  /** What is only a word ends once a ledger shows otherwise. */
  async #note(nonce: bigint, final?: Winner): Promise<void> {
    const { book } = this.ledger;
    if (JSON.stringify(final) === JSON.stringify(book.winners.get(nonce))) return;
    if (final) book.winners.set(nonce, final);
    else book.winners.delete(nonce);
    await book.save();
  }

  #versions(nonce: bigint): Payment[] {
    return this.#spends.flatMap((spend) => (spend.nonce === nonce ? spend.payments : []));
  }

  /** One alone may have lost to another of them, which nodes have forgotten. */
  #isReplaced({ nonce }: Spend): boolean {
    return this.#versions(nonce).every(({ id }) => this.#reports.get(id)?.state === "replaced");
  }

  /** Whether the payment that has it is in the book. If not, a copy or a newer book has paid since. */
  async #knows(nonce: bigint): Promise<boolean> {
    const { backend, book } = this.ledger;
    if (book.winners.has(nonce)) return true;
    for (const payment of book.spendsWith(nonce).flatMap((spend) => spend.payments)) {
      const { state } = await glance(backend, payment);
      if (isHeld(state) || state === "confirmed") return true;
    }
    return false;
  }

  /** Whether the user's own node has shown that a final block gave its nonce to another order. */
  async #hasLost(spend: Spend): Promise<boolean> {
    const { backend, book } = this.ledger;
    if (!(backend instanceof LarkspurNode)) return false;
    for (const later of this.ledger.noncesAbove(spend.nonce)) if (!(await this.#knows(later))) return false; // it may have paid this order
    if (book.winners.get(spend.nonce)?.by === "node") return true;
    if (!this.#isReplaced(spend)) return false;
    const reports = this.#versions(spend.nonce).map(({ id }) => this.#reports.get(id)!);
    for (const rival of new Set(reports.every(({ final }) => final) ? reports.flatMap(({ conflicts }) => conflicts) : [])) {
      if (!this.#reports.has(rival) && isOtherOrder(await backend.transaction(rival), spend.payment)) return true;
    }
    return false;
  }
}

/** A copy of the wallet may have bumped or cancelled the same one. */
function isOtherOrder(rival: Transaction | undefined, ours: Payment): boolean {
  if (rival?.state !== "confirmed" || rival.payee === undefined) return false;
  return ![`${ours.payee} ${ours.amount}`, `${ours.payer} 1`].includes(`${rival.payee} ${rival.amount}`);
}
