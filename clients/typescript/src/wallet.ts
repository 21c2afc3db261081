// Pays each order once, through a node or through gateways, whatever they answer and whenever the program dies.
//
// An *order* is a payee, an amount and a memo. Its payment is saved before it is sent, and is *unfinished* until a call has returned
// it. While it is, the order is signed again only with the same nonce, so no chain can confirm it twice. Only the wallet's own
// clock says that a payment is over.
import { utf8ToBytes } from "@noble/hashes/utils";
import type { Backend } from "./backend.js";
import { mayTravel } from "./doubt.js";
import { InDoubt, LarkspurError, Refused } from "./errors.js";
import { bump, cancel, feeFor } from "./fees.js";
import { type Key, type Payment, SMALLEST } from "./payment.js";
import { Book, orderOf, type Purchase, Spend, thisMinute, type WalletStorage } from "./wallet_book.js";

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
  /** Two payments for the same order are meant. */
  again?: boolean;
}

function notSigned(code: string, detail: string): Refused {
  return new Refused({ status: 422, code, detail: `${detail}; nothing was signed` });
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

  /**
   * Gives the payment once it is on its way. After an error or a crash, make the same call again.
   * It throws InDoubt if the same order was paid before and is not yet confirmed, unless `again` is set.
   */
  pay({ payee, amount, memo = "", again = false }: Paying): Promise<Payment> {
    return this.#book.open(async () => {
      const order = { payee: payee.toLowerCase(), amount: BigInt(amount), memo: typeof memo === "string" ? utf8ToBytes(memo) : memo };
      const same = this.#book.spendsFor(order);
      const attempts = same.filter((spend) => !spend.finished);
      for (const spend of attempts.length > 0 || again ? [] : same) {
        if (spend.isOver(thisMinute()) || (await this.#confirmed(spend.payments))) continue;
        throw new InDoubt(spend.payment.id, "is for the same order, and may yet be confirmed");
      }
      try {
        const payment = (await this.#resume(order, attempts)) ?? (await this.#payAnew(order, attempts));
        await this.#finish(order);
        return payment;
      } catch (error) {
        if (error instanceof LarkspurError) error.mayTravel ||= attempts.length > 0;
        throw error;
      }
    });
  }

  /** What earlier calls left. Give each to `pay` again. */
  unfinished(): Promise<Payment[]> {
    return this.#book.open(() => {
      const left = this.#book.spends.filter((spend) => !spend.finished);
      return [...new Map(left.map(({ payment }) => [orderOf(payment), payment])).values()];
    });
  }

  /** Lets an order that is in doubt be paid anew. Ask its payee first. */
  giveUp(id: string): Promise<void> {
    return this.#book.open(async () => {
      const { payment } = this.#find(id);
      if (!this.#book.spendsFor(payment).every((spend) => spend.isOver(thisMinute()))) {
        throw new InDoubt(id, "may still be confirmed, so it can't be given up yet");
      }
      await this.#finish(payment);
    });
  }

  /** Pays the same order with the same nonce, and a higher fee. */
  bump(id: string, fee?: bigint): Promise<Payment> {
    return this.#book.open(() => this.#replace(id, bump, fee));
  }

  /** Resolves only once the chain has confirmed the payment that takes its place. */
  cancel(id: string, fee?: bigint): Promise<Payment> {
    return this.#book.open(() => this.#replace(id, cancel, fee));
  }

  #find(id: string): Spend {
    const found = this.#book.spends.find((spend) => spend.payments.some((payment) => payment.id === id.toLowerCase()));
    if (!found) throw new RangeError("the wallet has no such payment");
    return found;
  }

  #finish(order: Purchase): Promise<void> {
    for (const spend of this.#book.spendsFor(order)) spend.finished = true;
    return this.#book.save();
  }

  async #replace(id: string, how: typeof bump, fee?: bigint): Promise<Payment> {
    const spend = this.#find(id);
    const saved = spend.replacement;
    const save = (replacement?: Payment) => {
      spend.replacement = replacement;
      return this.#book.save();
    };
    const replacement = await how(this.#backend, this.#key, spend.payment, { save, saved, fee, maxFee: this.#maxFee }).catch(async (error: unknown) => {
      if (error instanceof Refused && !mayTravel(spend.newest.id, error.code)) await save(saved);
      throw error;
    });
    await this.#finish(spend.payment);
    return replacement;
  }

  async #confirmed(payments: Payment[]): Promise<Payment | undefined> {
    for (const payment of payments) if ((await this.#backend.state(payment.id)) === "confirmed") return payment;
    return undefined;
  }

  async #resume(order: Purchase, attempts: Spend[]): Promise<Payment | undefined> {
    const paysIt = (payment: Payment) => orderOf(payment) === orderOf(order);
    const confirmed = await this.#confirmed(attempts.flatMap((spend) => spend.payments.filter(paysIt)));
    const spend = attempts.at(-1);
    if (confirmed || !spend || spend.isOver(thisMinute())) return confirmed;
    if (!paysIt(spend.newest)) throw new InDoubt(spend.payment.id, "is being cancelled; finish that first");
    await this.#sendAgain(spend);
    return spend.newest;
  }

  async #sendAgain(spend: Spend): Promise<void> {
    const state = await this.#backend.state(spend.newest.id);
    if (state === "replaced") throw new InDoubt(spend.payment.id, "has lost its nonce to another, but a reorganisation could still confirm it");
    if (state !== "seen" && state !== "confirmed") await this.#backend.submit(spend.newest, { replace: spend.replacement !== undefined });
  }

  async #payAnew(order: Purchase, attempts: Spend[]): Promise<Payment> {
    const book = this.#book;
    const fee = feeFor(await this.#backend.fees(), SMALLEST + order.memo.length, this.#maxFee);
    const [minute, account] = [thisMinute(), await this.#backend.account(this.#key.public)];
    // A ledger that is catching up may not have come to the block that spent a nonce.
    const isLive = (spend: Spend) => !(account.watching && spend.isOver(minute));
    book.spends = book.spends.filter((spend) => isLive(spend) || !spend.finished);
    const holders = new Map(book.spends.filter(isLive).map((spend) => [spend.payment.nonce, spend]));
    const earlier: Spend[] = [];
    let nonce = account.next_nonce;
    for (let holder; (holder = holders.get(nonce)); nonce++) earlier.push(holder);
    const doubtful = attempts.find((spend) => spend.payment.nonce !== nonce);
    if (doubtful) throw new InDoubt(doubtful.payment.id, "is over, and may have been confirmed. Ask the payee, and then call giveUp");
    // With a chain, which takes nonces in order.
    if (account.watching !== undefined) await this.#clearTheWay(earlier, account.balance - order.amount - fee);
    const spend = new Spend(this.#key.sign({ ...order, network: book.network, nonce, fee }));
    book.spends.push(spend);
    await book.save();
    await this.#backend.submit(spend.payment).catch(async (error: unknown) => {
      if (error instanceof Refused && !error.mayTravel) {
        book.spends.pop();
        await book.save();
      }
      throw error;
    });
    return spend.payment;
  }

  /** A payment that gateways refuse holds its nonce until it expires. So none is signed that they would. */
  async #clearTheWay(earlier: Spend[], spare: bigint): Promise<void> {
    if (earlier.reduce((sum, { newest }) => sum + newest.amount + newest.fee, 0n) > spare) {
      throw notSigned("unfunded", "the balance does not cover this payment and those before it");
    }
    for (const spend of earlier) {
      if (spend.expiry <= thisMinute()) throw notSigned("nonce-held", `payment ${spend.payment.id} has expired, and its nonce is not free yet`);
      if (!spend.finished) await this.#sendAgain(spend);
    }
  }
}
