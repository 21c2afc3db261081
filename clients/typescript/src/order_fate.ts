// What has become of an order that has nothing to send.
//
// It is paid only if its payment was seen to be confirmed. A spent nonce shows nothing: anything may have spent it.
import type { State } from "./backend.js";
import { InDoubt, NotPaid, TimedOut } from "./errors.js";
import type { LedgerView } from "./ledger_view.js";
import { haveSameTerms, type OrderRecord, REPLACED, type Spend, WITHDRAWN } from "./orders.js";
import type { Payment } from "./payment.js";
import { isCurrent, isFirmly, isHeld, isPlainlyConfirmed, isTrusted, judge, wasUndone } from "./sending.js";

/** A reorganisation has opened their nonces again, and anything may spend those now. */
export async function forgetUndoneOutcomes(ledger: LedgerView): Promise<void> {
  const undone = ledger.book.spends.filter((spend) => ledger.isWatching && spend.order.outcome && ledger.isOpen(spend));
  for (const { order } of undone) order.outcome = null;
  if (undone.length > 0) await ledger.book.save();
}

/** Of earlier orders that a call may name again, while nodes still know. The book's next save keeps them. */
export async function noteConfirmations(ledger: LedgerView): Promise<void> {
  if (!isCurrent(ledger.account)) return;
  for (const spend of [...ledger.book.spends].reverse()) {
    const { order } = spend;
    if (!order.id || order.outcome || spend.isCancelled || !ledger.isSpent(spend) || !ledger.isHolder(spend)) continue;
    for (const payment of spend.payments) if (!order.outcome && (await isPlainlyConfirmed(ledger.backend, payment))) ledger.book.noteWinner(order, payment);
    if (!order.outcome) return; // older ones are even less likely to be known
  }
}

export class OrderFate {
  readonly #states = new Map<string, State>();

  /** Asks about the payments of the order whose newest spend this is, and their rivals. It saves what it learns, since nodes soon forget. */
  static async ask(ledger: LedgerView, spend: Spend): Promise<OrderFate> {
    const fate = new OrderFate(ledger, spend);
    await fate.#note(await fate.#outcome());
    return fate;
  }

  private constructor(readonly ledger: LedgerView, readonly spend: Spend) {}

  get #payments(): Payment[] {
    return this.ledger.book.spendsOf(this.spend.order).reverse().flatMap((each) => each.payments);
  }

  /** It may be the cancellation. */
  get confirmed(): Payment | undefined {
    return this.#payments.find(({ id }) => id === this.spend.order.outcome);
  }

  /** The one that paid it, or undefined if it is to be signed again. */
  async payment(): Promise<Payment | undefined> {
    const { spend, ledger, confirmed } = this;
    const [first, state] = [spend.payment.id, this.#states.get(spend.newest.id)];
    if (confirmed && haveSameTerms(confirmed, spend.payment)) return confirmed;
    const isDead = !confirmed && ledger.isDead(spend);
    if (isDead) await ledger.checkClock(spend);
    if (isDead && spend.isCancelled) await this.#note(WITHDRAWN);
    if (spend.isCancelled && (confirmed || spend.givenUp || spend.order.outcome === WITHDRAWN)) {
      throw new NotPaid(`payment ${first} was cancelled. To pay after all, make a new order`);
    }
    if (isDead || spend.givenUp) return undefined;
    if (ledger.isSpent(spend) && isHeld(state) && !spend.isOver(ledger.minute)) {
      throw new TimedOut(`the nonce of payment ${first} is said to be spent, and it is not yet known on what`);
    }
    const advice = `Ask the payee, and then call ${ledger.mayBeForgotten(spend) ? "markPaid or " : ""}giveUp`;
    if (ledger.mayGiveUp(spend)) throw new InDoubt(first, `can no longer be made, and it is unknown whether it was. ${advice}`);
    if (spend.isCancelled) throw new InDoubt(first, "is being cancelled; finish that first");
    judge(spend.newest, state);
    throw new InDoubt(first, "may have been confirmed, since its nonce is said to be spent");
  }

  async #outcome(): Promise<string | null> {
    const { spend, ledger } = this;
    for (const refused of ledger.isSpent(spend) ? spend.refused : []) {
      if ((await ledger.backend.state(refused.id)) !== "confirmed") continue;
      await this.#demandRightToNote(spend.order, refused);
      spend.replacement = refused;
    }
    for (const payment of this.#payments) {
      this.#states.set(payment.id, await ledger.backend.state(payment.id));
      if (this.#states.get(payment.id) === "confirmed") return await this.#noteWinner(spend.order, payment);
    }
    const spent = ledger.book.spendsOf(spend.order).filter((each) => ledger.isSpent(each));
    for (const { order, payments } of spent.flatMap((each) => ledger.book.rivalsOf(each))) {
      for (const payment of payments) if ((await ledger.backend.state(payment.id)) === "confirmed") await this.#noteWinner(order, payment);
    }
    const noted = this.confirmed;
    // One that is replaced may have lost to another of them, which nodes have forgotten.
    const isReplaced = ({ id }: Payment) => this.#states.get(id) === "replaced";
    if (spend.payments.every(isReplaced)) return REPLACED;
    const isUndone = ledger.isWatching && !ledger.isSpent(spend); // by a reorganisation
    if (noted && (isUndone || isReplaced(noted))) return null;
    if (noted && ledger.hasChain && !ledger.isSpent(spend)) {
      throw new TimedOut(`payment ${noted.id} was confirmed, but a ledger that may be old has its nonce unspent`, "ledger-behind");
    }
    return noted && !spend.order.byWord && (await wasUndone(ledger.backend, noted)) ? null : spend.order.outcome;
  }

  /** On any branch, a live payment with no rival is at worst on its way. */
  async #demandRightToNote(order: OrderRecord, winner: Payment): Promise<void> {
    const versions = this.ledger.book.spends.filter((each) => each.nonce === winner.nonce).flatMap((each) => each.signed);
    if (versions.length <= 1 && order.outcome !== REPLACED && winner.expiry > this.ledger.minute) return;
    this.#demandCurrentLedger(!isTrusted(this.ledger.backend) || (await isFirmly(this.ledger.backend, winner, "confirmed")));
  }

  /** An old one may be on a lost branch. So it overrules no outcome, and names no winner among rivals. */
  #demandCurrentLedger(isFirm = true): void {
    if (isCurrent(this.ledger.account) && isFirm) return;
    throw new TimedOut(`a ledger that may be old can't say what has become of payment ${this.spend.payment.id}`, "ledger-behind");
  }

  async #noteWinner(order: OrderRecord, payment: Payment): Promise<string> {
    if (order.outcome !== payment.id || order.byWord) {
      await this.#demandRightToNote(order, payment);
      this.ledger.book.noteWinner(order, payment);
      await this.ledger.book.save();
    }
    return payment.id;
  }

  async #note(outcome: string | null): Promise<void> {
    if (this.spend.order.outcome === outcome) return;
    if (this.confirmed && !this.spend.order.byWord) this.#demandCurrentLedger();
    this.spend.order.outcome = outcome;
    await this.ledger.book.save();
  }
}
