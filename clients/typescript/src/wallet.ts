// Pays each order once, through a node or through gateways, whatever they answer and whenever the program dies.
//
// docs/shops-and-wallets/orders.md has the rules, which the command line and the Python client share.
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils";
import type { Status } from "./answers.js";
import type { Backend, State } from "./backend.js";
import { InDoubt, LarkspurError, NotPaid, notSigned, Refused } from "./errors.js";
import { cancelling, demandCancelled, feeFor, sendRival, TooLate, waitForEither } from "./fees.js";
import { LedgerView, needsBump } from "./ledger_view.js";
import { LarkspurNode } from "./node.js";
import { noteFinalPayments, OrderFate, savedWinner } from "./order_fate.js";
import { haveSameTerms, type OrderRecord, type Purchase, Spend } from "./orders.js";
import { doubtsOurClock, type Key, keyBytes, type Payment, SMALLEST, thisMinute } from "./payment.js";
import { checkMayWin, isSettled, judge, send, type Sent } from "./sending.js";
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
  order: string;
}

export interface Receipt extends Payment {
  order: string;
  /** `relaying`, `seen` or `confirmed`. */
  state: State;
  /** Its id, and those of the order's other payments that a block or a fork could confirm in its place. */
  versions: string[];
  /** A block that no fork can drop has confirmed it. */
  final: boolean;
  /** The gateways on whose word it is out or confirmed. */
  reported_by: string[];
}

function unlessLarkspurs(error: unknown): undefined {
  if (!(error instanceof LarkspurError)) throw error;
}

export class Wallet {
  readonly #key: Key;
  readonly #backend: Backend;
  readonly #book: Book;
  readonly #maxFee?: bigint;

  constructor(key: Key, backend: Backend, { network, storage, maxFee }: WalletOptions) {
    this.#key = key;
    this.#backend = backend;
    this.#book = new Book(storage, key.public, network);
    this.#maxFee = maxFee;
  }

  /** Gives the payment once it is confirmed or on its way. After an error or a crash, make the same call again. */
  async pay({ payee, amount, memo = "", order: id }: Paying): Promise<Receipt> {
    if (typeof id !== "string" || id === "" || /\p{Surrogate}/u.test(id) || utf8ToBytes(id).length > LONGEST_ORDER_ID) {
      throw new RangeError(`order must be your id for this payment, a string of 1 to ${LONGEST_ORDER_ID} bytes`);
    }
    const text = typeof memo === "string" ? utf8ToBytes(memo) : Uint8Array.of(...memo);
    const terms = { payee: bytesToHex(keyBytes("payee", payee.trim())), amount: BigInt(amount), memo: text };
    return await this.#book.open(async () => {
      const order = this.#orderNamed(id, terms);
      try {
        return await this.#finish(order, this.#proven(order) ?? (await this.#carryOut(order)));
      } catch (error) {
        if (error instanceof NotPaid) await this.#unlist(order);
        else if (error instanceof LarkspurError) error.mayTravel ||= this.#book.spendsOf(order).length > 0;
        throw error;
      }
    });
  }

  /** What errors and crashes have left, each with its order's id. Give each to `pay` again. */
  unfinished(): Promise<(Payment & { order: string })[]> {
    return this.#book.open(() => this.#book.newestSpends().flatMap(({ payment, order }) => (order.finished ? [] : [{ ...payment, order: order.id }])));
  }

  /** After `BookLost`. The lost book's ids are forgotten, so use none of them again unless you know that it was not paid. */
  replaceLostBook(): Promise<void> {
    return this.#book.replaceIfLost();
  }

  /** Lets an order that is in doubt be paid anew. Ask its payee first. One that is known to be paid stays so. */
  giveUp(id: string): Promise<void> {
    return this.#book.open(async () => {
      const [named] = this.#find(id);
      if (named.givenUp) return;
      const [ledger, spends] = [await this.#ledger(), this.#book.spendsOf(named.order)];
      if ((await OrderFate.ask(ledger, named.order)).paid) return;
      // What the payee said of it says nothing of a newer attempt.
      for (const spend of spends.slice(0, spends.indexOf(named) + 1)) {
        if (!spend.givenUp && !ledger.mayGiveUp(spend)) throw new InDoubt(id, "may still be confirmed, so it can't be given up yet");
        if (!ledger.isSpent(spend)) await ledger.checkClock(spend);
        spend.givenUp = true;
      }
      named.order.finished ||= named === spends.at(-1);
      await this.#book.save();
    });
  }

  /**
   * Ends the doubt about an order whose payee has got this payment. `pay` then gives it.
   * Name the `order` if the book may lack the payment, as a restored backup lacks a later bump.
   */
  markPaid(paymentId: string, order?: string): Promise<void> {
    const book = this.#book;
    return book.open(async () => {
      const [id, orders] = [bytesToHex(keyBytes("a payment's id", paymentId.trim())), book.newestSpends().map((spend) => spend.order)];
      const meant = order === undefined ? this.#find(id)[0].order : orders.find((each) => each.id === order);
      if (!meant) throw new RangeError("the wallet has no such payment or order");
      const fate = await OrderFate.ask(await this.#ledger(), meant);
      if (fate.paid && fate.confirmed) return;
      const own = book.find(id);
      if (own?.[0].order === meant && haveSameTerms(own[1], meant.terms) && fate.mayBeForgotten(own[0])) {
        book.winners.set(own[0].nonce, { id, by: "payee", reported_by: [] });
      } else if (await fate.mayBePaidBy(id)) {
        for (const other of orders) if (other.paidBy === id) other.paidBy = undefined;
        meant.paidBy = id;
      } else {
        throw new InDoubt(id, "is not in doubt, or is known not to have paid its order");
      }
      await book.save();
    });
  }

  /** Pays the same order with the same nonce, and a higher fee. */
  bump(id: string, fee?: bigint): Promise<Receipt> {
    return this.#book.open(async () => {
      const spend = this.#replaceable(id);
      return this.#receipt(spend.order, await checkMayWin(this.#backend, await this.#replace(spend, spend.payment, fee)));
    });
  }

  /** Resolves only once the chain has confirmed the payment that takes its place. Other calls go on meanwhile. */
  async cancel(id: string, fee?: bigint): Promise<Receipt> {
    const { payment, sent, isDone } = await this.#book.open(async () => {
      const spend = this.#replaceable(id);
      const won = spend.isCancelled ? (await OrderFate.ask(await this.#ledger(), spend.order)).confirmed : undefined;
      const isDone = won?.payment.id === spend.newest.id;
      return { payment: spend.payment, sent: isDone ? won : await this.#replace(spend, cancelling(spend.payment), fee), isDone };
    });
    const won = isDone ? sent : await waitForEither(this.#backend, payment, sent.payment);
    return await this.#book.open(async () => {
      const [{ order }] = this.#find(sent.payment.id);
      if (!isDone) await this.#saveWhatIsFinal(order);
      return await this.#finish(order, demandCancelled(payment, won));
    });
  }

  #ledger(): Promise<LedgerView> {
    return LedgerView.ask(this.#backend, this.#book);
  }

  async #saveWhatIsFinal(order: OrderRecord): Promise<void> {
    await this.#ledger().then((ledger) => OrderFate.ask(ledger, order)).catch(unlessLarkspurs);
  }

  #orderNamed(id: string, terms: Purchase): OrderRecord {
    const known = this.#book.spends.find((spend) => spend.order.id === id)?.order;
    if (known && !haveSameTerms(known.terms, terms)) throw notSigned(409, "other-terms", `the order ${JSON.stringify(id)} has another payee, amount or memo`);
    if (known) return known;
    // An older release left it with no id, so this call may be its retry.
    const isLeft = (spend: Spend) => !spend.order.finished || (spend.struckOut && !spend.isOver(thisMinute()));
    const left = this.#book.spends.find((spend) => spend.order.id === spend.payment.id && haveSameTerms(spend.payment, terms) && isLeft(spend))?.order.id;
    if (left) throw new InDoubt(left, `is for an equal order that has no id of yours, and this may be its retry. First finish that order, whose id is ${left}`);
    return { id, terms, finished: false };
  }

  /** Its payment, if the user's own node has shown it in a final block. */
  #proven(order: OrderRecord): Sent | undefined {
    const book = this.#book;
    const isProven = ({ id, nonce }: Payment) => book.winners.get(nonce)?.by === "node" && book.winners.get(nonce)?.id === id;
    const won = book.spendsOf(order).flatMap((spend) => spend.payments).find((payment) => isProven(payment) && haveSameTerms(payment, order.terms));
    return won && savedWinner(book, won.nonce);
  }

  async #unlist(order: OrderRecord): Promise<void> {
    if (order.finished) return;
    order.finished = true;
    await this.#book.save();
  }

  async #finish(order: OrderRecord, sent: Sent): Promise<Receipt> {
    await this.#unlist(order);
    return this.#receipt(order, sent);
  }

  #receipt(order: OrderRecord, { payment, report: { state, final, reported_by } }: Sent): Receipt {
    const rivals = this.#book.spendsOf(order).flatMap((spend) => (final || spend.givenUp ? [] : spend.payments)).filter((each) => haveSameTerms(each, order.terms));
    return { ...payment, order: order.id, state, versions: [...new Set([payment, ...rivals].map(({ id }) => id))], final, reported_by };
  }

  async #carryOut(order: OrderRecord): Promise<Sent> {
    const spend = this.#book.spendsOf(order).at(-1);
    if (spend?.struckOut && !this.#book.holders().has(spend.nonce)) {
      spend.struckOut = false;
      await this.#book.save();
    }
    const ledger = await this.#ledger();
    if (spend && ledger.isOpen(spend) && !spend.isCancelled && !spend.givenUp) {
      await ledger.clearTheWay(spend.nonce);
      const sent = await this.#orBump(ledger, spend, ledger.sendAgain(spend));
      if (!isSettled(sent.report.state)) return spend.replacement ? await checkMayWin(this.#backend, judge(sent)) : judge(sent);
    }
    const fate = spend && (await OrderFate.ask(ledger, order));
    if (fate?.paid) return fate.paid;
    const signed = await this.#sign(ledger, order, (await fate?.demandUnpaid()) ?? []);
    return judge(await this.#orBump(ledger, signed, send(this.#backend, signed.payment, { isNew: true })));
  }

  async #sign(ledger: LedgerView, order: OrderRecord, lost: Spend[]): Promise<Spend> {
    const [book, { payee, amount, memo }, nonce] = [this.#book, order.terms, await ledger.freeNonce()];
    const doubtful = book.spendsOf(order).reverse().find((spend) => spend.nonce !== nonce && !spend.givenUp && !lost.includes(spend));
    if (doubtful) throw new InDoubt(doubtful.payment.id, "is over, and a new one would have another nonce. Ask the payee, and then call giveUp");
    await this.#checkNode();
    const quote = await this.#backend.fees();
    const fee = feeFor(quote, SMALLEST + memo.length, this.#maxFee);
    await ledger.checkFunds(nonce, amount + fee);
    for (const spend of ledger.underpriced(nonce, quote.min_fee)) {
      await this.#replace(spend, spend.payment);
      await ledger.checkFunds(nonce, amount + fee);
    }
    await ledger.clearTheWay(nonce);
    const spend = new Spend(order, this.#key.sign({ network: book.network, payee, amount, memo, nonce, fee }));
    await noteFinalPayments(ledger);
    book.winners.delete(nonce); // whatever was said, the ledger has it unspent
    for (const each of lost) each.givenUp = true;
    book.spends.push(spend);
    order.finished = false;
    await book.save();
    return spend;
  }

  /** A refused payment holds its nonce until it expires. A proxy may not pass the question on. */
  async #checkNode(): Promise<void> {
    if (!(this.#backend instanceof LarkspurNode)) return;
    const status = await this.#backend.request<Status>("GET", "/v1/status", undefined, 0).catch(unlessLarkspurs);
    if (status?.network && status.network !== this.#book.network) throw notSigned(422, "wrong-network", `the node is on the network ${status.network}`);
    if (status && doubtsOurClock(status)) throw notSigned(422, "bad-expiry", "the node's time is far from this machine's. Check the clock");
  }

  /** No refusal ends it. If the least fee has risen above it before it got out, it is bumped. */
  async #orBump(ledger: LedgerView, spend: Spend, sending: Promise<Sent>): Promise<Sent> {
    return await sending.catch(async (error: unknown) => {
      if (error instanceof Refused) ledger.checkHeight(error);
      if (!(error instanceof Refused && error.code === "fee-too-low" && needsBump(spend, (await this.#backend.fees()).min_fee))) throw error;
      return await this.#replace(spend, spend.payment);
    });
  }

  #find(id: string): [Spend, Payment] {
    const found = this.#book.find(id.trim().toLowerCase());
    if (!found) throw new RangeError("the wallet has no such payment");
    return found;
  }

  #replaceable(id: string): Spend {
    const [named] = this.#find(id);
    const spend = this.#book.holders().get(named.nonce);
    if (spend?.order !== named.order || spend.givenUp) throw new TooLate(`payment ${id} was given up, or another order has its nonce`);
    return spend;
  }

  async #replace(spend: Spend, terms: Payment, fee?: bigint): Promise<Sent> {
    const ledger = await this.#ledger();
    const save = async (replacement: Payment) => {
      await ledger.checkFunds(spend.nonce, replacement.amount + replacement.fee);
      spend.replacement = replacement;
      await this.#book.save();
    };
    await ledger.clearTheWay(spend.nonce).catch((error: unknown) => {
      // A cancellation is worth sending behind a gap, which a later order may fill.
      if (terms === spend.payment || !(error instanceof LarkspurError)) throw error;
    });
    const how = { save, saved: spend.replacement, fee, maxFee: this.#maxFee };
    return await sendRival(this.#backend, this.#key, spend.payment, terms, how, { checksFunds: false }).catch(async (error: unknown) => {
      if (error instanceof InDoubt || error instanceof TooLate) await this.#saveWhatIsFinal(spend.order);
      if (!(error instanceof Refused)) throw error;
      error.mayTravel ||= spend.replacement !== undefined;
      ledger.checkHeight(error);
      throw error;
    });
  }
}
