// Pays each order once, through a node or through gateways, whatever they answer and whenever the program dies.
//
// docs/shops-and-wallets/orders.md has the rules, which the command line and the Python client share.
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils";
import type { Backend } from "./backend.js";
import { mayTravel } from "./doubt.js";
import { InDoubt, LarkspurError, NotPaid, notSigned, Refused } from "./errors.js";
import { cancelling, checkCancelled, feeFor, sendRival, TooLate, waitForEither } from "./fees.js";
import { LedgerView } from "./ledger_view.js";
import { forgetUndoneOutcomes, noteConfirmations, OrderFate } from "./order_fate.js";
import { haveSameTerms, type OrderRecord, type Purchase, Spend } from "./orders.js";
import { type Key, keyBytes, type Payment, SMALLEST, thisMinute } from "./payment.js";
import { checkMayWin, isSettled, judge, send } from "./sending.js";
import { Book } from "./wallet_book.js";
import type { WalletStorage } from "./wallet_storage.js";

const LONGEST_ORDER_ID = 200;

export interface WalletOptions {
  network: string;
  /** It keeps what the wallet has signed, but not the key. Outside a browser, only one process may use it. */
  storage: WalletStorage;
  /** Limits a whole fee. */
  maxFee?: bigint;
}

export interface Paying {
  payee: string;
  amount: bigint;
  memo?: string | Uint8Array;
  /** Your own id for the order, which is paid once however often the call is made. */
  order?: string;
  /** Without an id: two equal orders are meant. */
  again?: boolean;
}

export class Wallet {
  readonly #key: Key;
  readonly #backend: Backend;
  readonly #book: Book;
  readonly #maxFee?: bigint;
  readonly #listed = new Set<string | null>(); // by `unfinished`. Another tab may finish them before this one does.

  constructor(key: Key, backend: Backend, { network, storage, maxFee }: WalletOptions) {
    this.#key = key;
    this.#backend = backend;
    this.#book = new Book(storage, key.public, network);
    this.#maxFee = maxFee;
  }

  /**
   * Gives the payment once it is confirmed or on its way. After an error or a crash, make the same call again.
   * Without an `order`, it throws InDoubt while an equal order's payment is not yet confirmed, unless `again` is set.
   * It also throws that if a program died just as an equal call returned, until you have passed back what `unfinished` lists.
   */
  async pay({ payee, amount, memo = "", order: id, again = false }: Paying): Promise<Payment> {
    if (id !== undefined && (typeof id !== "string" || id === "" || utf8ToBytes(id).length > LONGEST_ORDER_ID)) {
      throw new RangeError(`order must be a string of 1 to ${LONGEST_ORDER_ID} bytes`);
    }
    const text = typeof memo === "string" ? utf8ToBytes(memo) : Uint8Array.of(...memo);
    const terms = { payee: bytesToHex(keyBytes("payee", payee.trim())), amount: BigInt(amount), memo: text };
    return await new Promise((answer, fail) => {
      const work = async () => {
        await this.#doubtRefusals(id, terms);
        const order = id ? this.#named(id, terms) : await this.#unnamed(terms, Boolean(again));
        answer(await this.#payAndFinish(order, id));
        if (order.mayBeUnheard || order.handover) await this.#book.noteHeard(order);
      };
      this.#book.open(work).catch(fail);
    });
  }

  /** What earlier calls left, each with its order's id. Give each to `pay` again. */
  unfinished(): Promise<(Payment & { order: string })[]> {
    return this.#book.open(async () => {
      await this.#book.keepUnheardIds();
      const left = this.#book.unfinished().map(({ payment, order }) => ({ ...payment, order: order.id! }));
      for (const { order } of left) this.#listed.add(order);
      return left;
    });
  }

  /** Lets an order that is in doubt be paid anew. Ask its payee first. One that is known to be paid stays so. */
  giveUp(id: string): Promise<void> {
    return this.#book.open(async () => {
      const named = this.#find(id);
      const { order, givenUp } = named;
      if (givenUp) return;
      const [ledger, spends] = [await this.#ledger(), this.#book.spendsOf(order)];
      const { confirmed } = await OrderFate.ask(ledger, spends.at(-1)!);
      if (confirmed && haveSameTerms(confirmed, order.terms)) return;
      // What the payee said of it says nothing of a newer attempt.
      for (const spend of spends.slice(0, spends.indexOf(named) + 1)) {
        if (!spend.givenUp && !ledger.mayGiveUp(spend)) throw new InDoubt(id, "may still be confirmed, so it can't be given up yet");
        if (!ledger.isSpent(spend)) await ledger.checkClock(spend);
        spend.givenUp = true;
      }
      if (named !== spends.at(-1)) return await this.#book.save();
      await this.#book.finish(order);
      this.#listed.delete(order.id);
    });
  }

  /** Ends the doubt about an order whose payee has got this payment. `pay` then gives it. */
  markPaid(id: string): Promise<void> {
    return this.#book.open(async () => {
      const named = this.#find(id);
      const { order, signed } = named;
      const [ledger, newest] = [await this.#ledger(), this.#book.spendsOf(order).at(-1)!];
      const { confirmed } = await OrderFate.ask(ledger, newest);
      const paid = confirmed ?? signed.find((payment) => payment.id === id.trim().toLowerCase())!;
      if (!haveSameTerms(paid, order.terms) || !(confirmed || (ledger.mayBeForgotten(newest) && !ledger.isBeaten(named)))) {
        throw new InDoubt(id, "is not in doubt, or is known not to have paid its order");
      }
      if (confirmed) return;
      if (!named.payments.includes(paid)) named.replacement = paid;
      this.#book.noteWinner(order, paid, { byWord: true });
      await this.#book.save();
    });
  }

  /** Pays the same order with the same nonce, and a higher fee. */
  bump(id: string, fee?: bigint): Promise<Payment> {
    return this.#book.open(async () => {
      const spend = this.#replaceable(id);
      return await checkMayWin(this.#backend, await this.#replace(spend, spend.payment, fee));
    });
  }

  /** Resolves only once the chain has confirmed the payment that takes its place. Other calls go on meanwhile. */
  async cancel(id: string, fee?: bigint): Promise<Payment> {
    const { cancellation, waiting } = await this.#book.open(async () => {
      const spend = this.#replaceable(id);
      const isDone = spend.isCancelled && (await OrderFate.ask(await this.#ledger(), spend)).confirmed === spend.newest;
      return isDone ? { cancellation: spend.newest } : { cancellation: await this.#replace(spend, cancelling(spend.payment), fee), waiting: spend.payment };
    });
    if (!waiting) return cancellation;
    const winner = await waitForEither(this.#backend, waiting, cancellation);
    await this.#book.open(() => {
      for (const { order } of this.#book.spends.filter((spend) => spend.newest.id === cancellation.id)) {
        order.outcome = null;
        if (winner) this.#book.noteWinner(order, winner);
        if (winner === cancellation) this.#listed.delete(order.id);
      }
      return this.#book.save();
    });
    checkCancelled(waiting, winner);
    return cancellation;
  }

  async #ledger(): Promise<LedgerView> {
    const ledger = await LedgerView.ask(this.#backend, this.#book);
    await forgetUndoneOutcomes(ledger);
    return ledger;
  }

  async #doubtRefusals(id: string | undefined, terms: Purchase): Promise<void> {
    const isMeant = (spend: Spend) => this.#book.isMeant(spend, id, terms);
    const refusals = this.#book.refusals.filter((each) => isMeant(each.spend) && !this.#book.successorsOf(each).some(isMeant));
    const refusal = refusals.length > 0 && (await (await this.#ledger()).findTravelled(refusals));
    if (!refusal) return;
    this.#book.readmit(refusal);
    await this.#book.save();
  }

  #named(id: string, terms: Purchase): OrderRecord {
    const order = this.#book.spends.find((spend) => spend.order.id === id)?.order;
    if (order && !haveSameTerms(order.terms, terms)) throw notSigned(409, "other-terms", `the order ${JSON.stringify(id)} has another payee, amount or memo`);
    return order ?? { terms, id, again: false, finished: false, outcome: null };
  }

  /** The order that a call without an id most likely means. */
  async #unnamed(terms: Purchase, again: boolean): Promise<OrderRecord> {
    const equal = this.#book.newestSpends().filter((spend) => haveSameTerms(spend.payment, terms));
    const unfinished = [...this.#book.unfinished(), ...equal.filter((spend) => spend.givenUp && !spend.isCancelled)];
    const left = equal.filter((spend) => unfinished.includes(spend) || this.#listed.has(spend.order.id));
    const rank = ({ order }: Spend) => 2 * Number(this.#book.isNamed(order)) + Number(order.again);
    left.sort((one, other) => rank(one) - rank(other));
    // A program that always sets `again` has no other way to say that an order is new.
    const cancelled = equal.slice(-1).filter((spend) => (!spend.order.finished || spend.order.mayBeUnheard) && !(again && spend.isOver(thisMinute())));
    const meant = [...left, ...cancelled].find(({ order }) => this.#listed.has(order.id) || (!this.#book.isNamed(order) && (order.again || !again || order.mayBeUnheard)));
    if (meant && (this.#listed.has(meant.order.id) ? this.#book.isNamed(meant.order) : meant.order.mayBeUnheard)) {
      await this.#book.keepUnheardIds();
      const why = "is for an equal order, whose caller may have had no answer. This may be its retry or not";
      throw new InDoubt(meant.payment.id, `${why}, so first finish the order ${meant.order.id}, which \`unfinished\` lists`);
    }
    if (meant) return meant.order;
    // Only `again` comes this far with one, and a program may set that in a retry.
    const other = this.#book.unfinished().find((spend) => equal.includes(spend) && !this.#book.isNamed(spend.order));
    if (other) throw new InDoubt(other.payment.id, "is for an equal order that is unfinished. Finish that without `again`");
    const live = equal.filter((spend) => !again && !spend.givenUp && !spend.isOver(thisMinute()));
    const last = live.sort((one, other) => Number(one.nonce - other.nonce)).at(-1);
    if (last && !(await this.#isConfirmed(last.order))) throw new InDoubt(last.payment.id, "is for the same order, and may yet be confirmed");
    return { terms, id: null, again, finished: false, outcome: null };
  }

  async #isConfirmed(order: OrderRecord): Promise<boolean> {
    const payments = this.#book.spendsOf(order).reverse().flatMap((spend) => spend.payments);
    for (const { id } of payments) if (id === order.outcome || (await this.#backend.state(id)) === "confirmed") return true;
    return false;
  }

  async #payAndFinish(order: OrderRecord, givenId?: string): Promise<Payment> {
    const { id } = order; // null for a new one without an id
    try {
      const ledger = await this.#ledger();
      const payment = await this.#carryOut(ledger, order);
      order.id = id;
      const newest = this.#book.spendsOf(order).at(-1)!;
      if (!order.finished || order.mayBeUnheard || newest.givenUp) {
        newest.givenUp = false; // it was paid after all
        this.#book.refusals = this.#book.refusals.filter(({ spend }) => !this.#book.isMeant(spend, givenId, order.terms));
        await noteConfirmations(ledger);
        // A page makes up its ids, and has nowhere else to keep them.
        await this.#book.finish(order, { mustHear: this.#book.isInBrowser || !this.#book.isNamed(order) });
      }
      this.#listed.delete(order.id);
      return payment;
    } catch (error) {
      if (error instanceof NotPaid) this.#listed.delete(order.id);
      else if (error instanceof LarkspurError) error.mayTravel ||= this.#book.spendsOf(order).length > 0;
      throw error;
    }
  }

  async #carryOut(ledger: LedgerView, order: OrderRecord): Promise<Payment> {
    const spend = this.#book.spendsOf(order).at(-1);
    if (spend && ledger.isOpen(spend) && !spend.isCancelled && !spend.givenUp) {
      await ledger.clearTheWay(spend.nonce);
      const [payment, state] = await ledger.sendAgain(spend);
      if (!isSettled(state)) return spend.replacement ? await checkMayWin(this.#backend, judge(payment, state)) : judge(payment, state);
    }
    const paid = spend && (await (await OrderFate.ask(ledger, spend)).payment());
    if (paid) return paid;
    const { id } = order;
    for (let nonce = await ledger.freeNonce(); ; nonce = await ledger.freeNonce(nonce + 1n)) {
      try {
        return await this.#sign(ledger, order, nonce);
      } catch (error) {
        // Without a chain, `pending_nonce` stops at the first payment that has expired.
        const isTaken = error instanceof Refused && !error.mayTravel && error.code === "conflict";
        if (ledger.hasChain || !isTaken) throw error;
        order.id = id;
      }
    }
  }

  async #sign(ledger: LedgerView, order: OrderRecord, nonce: bigint): Promise<Payment> {
    const [book, { payee, amount, memo }] = [this.#book, order.terms];
    const doubtful = book.spendsOf(order).reverse().find((spend) => spend.nonce !== nonce && !spend.givenUp);
    if (doubtful) throw new InDoubt(doubtful.payment.id, "is over, and a new one would have another nonce. Ask the payee, and then call giveUp");
    const quote = await this.#backend.fees();
    const fee = feeFor(quote, SMALLEST + memo.length, this.#maxFee);
    await ledger.checkFunds(nonce, amount + fee);
    for (const spend of ledger.underpriced(nonce, quote.min_fee)) {
      await this.#replace(spend, spend.payment);
      await ledger.checkFunds(nonce, amount + fee);
    }
    await ledger.clearTheWay(nonce);
    const payment = this.#key.sign({ network: book.network, payee, amount, memo, nonce, fee });
    book.prune(ledger.nextNonce, ledger.minute);
    Object.assign(order, { id: order.id ?? payment.id, finished: false, mayBeUnheard: false, handover: undefined, outcome: null });
    book.forgetWinner(nonce); // whatever was seen, it is said to be unspent
    book.refusals = book.refusals.filter(({ spend }) => spend.payment.id !== payment.id);
    book.spends.push(new Spend(order, payment));
    await book.save();
    const state = await send(this.#backend, payment, { isNew: true }).catch(async (error: unknown) => {
      if (error instanceof Refused && !error.mayTravel) {
        book.refuseNewest();
        await book.save();
      }
      if (error instanceof Refused) ledger.checkHeight(error);
      throw error;
    });
    return judge(payment, state);
  }

  #find(id: string): Spend {
    const found = this.#book.spends.find((spend) => spend.signed.some((payment) => payment.id === id.trim().toLowerCase()));
    if (!found) throw new RangeError("the wallet has no such payment");
    return found;
  }

  #replaceable(id: string): Spend {
    const named = this.#find(id);
    const spend = this.#book.holders().get(named.nonce);
    if (spend?.order !== named.order || spend.givenUp) throw new TooLate(`payment ${id} was given up, or another order has its nonce`);
    return spend;
  }

  async #replace(spend: Spend, terms: Payment, fee?: bigint): Promise<Payment> {
    const [ledger, saved] = [await this.#ledger(), spend.replacement];
    const save = async (replacement: Payment) => {
      await ledger.checkFunds(spend.nonce, replacement.amount + replacement.fee);
      [spend.replacement, spend.order.outcome] = [replacement, null];
      await this.#book.save();
    };
    await ledger.clearTheWay(spend.nonce).catch((error: unknown) => {
      // A cancellation is worth sending behind a gap, which a later order may fill.
      if (terms === spend.payment || !(error instanceof LarkspurError)) throw error;
    });
    const how = { save, saved, fee, maxFee: this.#maxFee };
    return await sendRival(this.#backend, this.#key, spend.payment, terms, how, { checksFunds: false }).catch(async (error: unknown) => {
      // This saves what has won.
      if (error instanceof InDoubt || error instanceof TooLate) await OrderFate.ask(ledger, spend).catch(() => undefined);
      if (error instanceof Refused && spend.replacement !== saved && !mayTravel(spend.newest.id, error.code)) {
        spend.refused = [...spend.refused.filter(({ id }) => id !== spend.newest.id), spend.newest];
        spend.replacement = saved;
        await this.#book.save();
      }
      if (error instanceof Refused) ledger.checkHeight(error);
      throw error;
    });
  }
}
