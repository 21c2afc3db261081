// A wallet's orders, as its storage keeps them for ever. The Python client has the same format.
//
// A book has a check of all that it says, since an order whose id had changed would be paid again.
// Older clients refuse it by its `format`, and so don't erase what they can't read.
import { sha256 } from "@noble/hashes/sha2";
import { bytesToHex, utf8ToBytes } from "@noble/hashes/utils";
import { BookLost } from "./errors.js";
import { type OldBook, readOldBook } from "./old_books.js";
import { type OrderRecord, type Records, Spend, type Winner } from "./orders.js";
import { isSigned, LATE_BLOCK_MINUTES, LONGEST_LIFE_MINUTES, type Payment, readPayment, thisMinute } from "./payment.js";
import { durable, inTurn, type WalletStorage } from "./wallet_storage.js";

const FORMAT = 3;

interface Contents {
  signed: { order: string; finished: boolean; payment: string; replacement: string | null; given_up: boolean; struck_out: boolean; paid_by: string | null }[];
  winners: (Winner & { nonce: string })[];
}

type Saved = Contents & { format: number; check: string };

/** It does not depend on how the JSON is laid out. */
function checkOf({ signed, winners }: Contents): string {
  const rows = [
    ...signed.map((each) => [each.order, each.finished, each.payment, each.replacement, each.given_up, each.struck_out, each.paid_by]),
    ...winners.map((each) => [each.nonce, each.id, each.by, each.reported_by]),
  ];
  return bytesToHex(sha256(utf8ToBytes(JSON.stringify(rows))));
}

function textOf(contents: Contents): string {
  return JSON.stringify({ format: FORMAT, ...contents, check: checkOf(contents) });
}

function read(saved: Saved): Records {
  if (saved.format !== FORMAT) throw new RangeError(`its format is ${JSON.stringify(saved.format)}, not ${FORMAT}. A newer client may have written it`);
  if (saved.check !== checkOf(saved)) throw new RangeError("its ids or payments have changed, as when a tool saves text in another Unicode form");
  const orders = new Map<string, OrderRecord>();
  const spends = saved.signed.map(({ order: id, finished, ...each }) => {
    const payment = readPayment(each.payment);
    const order = orders.get(id) ?? { id, terms: payment, finished, paidBy: each.paid_by ?? undefined };
    orders.set(id, order);
    return new Spend(order, payment, each.replacement === null ? undefined : readPayment(each.replacement), each.given_up, each.struck_out);
  });
  return { spends, winners: new Map(saved.winners.map(({ nonce, ...winner }) => [BigInt(nonce), winner])) };
}

export class Book implements Records {
  spends: Spend[] = [];
  winners = new Map<bigint, Winner>();
  readonly #storage: WalletStorage;
  readonly #name: string;
  #stored: string | null = null;

  constructor(storage: WalletStorage, readonly payer: string, readonly network: string) {
    this.#storage = durable(storage);
    this.#name = `larkspur-${network}-${payer}`;
  }

  /** Waits for its turn, and reads the storage afresh. */
  open<T>(work: () => T | Promise<T>): Promise<T> {
    return inTurn(this.#name, async () => {
      await this.#load();
      return await work();
    });
  }

  /** Does nothing unless it is lost. A nonce of the lost one must not be signed again while its payment lives. */
  async replaceIfLost(): Promise<void> {
    await inTurn(this.#name, async () => {
      try {
        await this.#storage.getItem(this.#name);
      } catch (lost) {
        if (!(lost instanceof BookLost)) throw lost;
        const left = lost.lastMinute + LONGEST_LIFE_MINUTES + LATE_BLOCK_MINUTES - thisMinute();
        if (left > 0) throw new BookLost(`${lost.message}. A new one can begin in ${left} minutes, once all that it signed has expired`, lost.lastMinute);
        await this.#storage.setItem(this.#name, textOf({ signed: [], winners: [] }));
      }
    });
  }

  spendsOf(order: OrderRecord): Spend[] {
    return this.spends.filter((spend) => spend.order === order);
  }

  spendsWith(nonce: bigint): Spend[] {
    return this.spends.filter((spend) => spend.nonce === nonce);
  }

  find(id: string): [Spend, Payment] | undefined {
    for (const spend of [...this.spends].reverse()) {
      for (const payment of spend.payments) if (payment.id === id) return [spend, payment];
    }
    return undefined;
  }

  /** That of each order, the oldest order first. */
  newestSpends(): Spend[] {
    return [...new Map(this.spends.map((spend) => [spend.order, spend])).values()];
  }

  /** Each nonce belongs to the spend that was signed last. */
  holders(): Map<bigint, Spend> {
    return new Map(this.spends.filter((spend) => !spend.struckOut).map((spend) => [spend.nonce, spend]));
  }

  async save(): Promise<void> {
    if ((await this.#storage.getItem(this.#name)) !== this.#stored) {
      throw new RangeError(`another process has changed ${this.#name} during this call. Only one at a time may use it`);
    }
    const signed = this.spends.map(({ order: { id, finished, paidBy }, payment, replacement, givenUp, struckOut }) => {
      return { order: id, finished, payment: payment.hex, replacement: replacement?.hex ?? null, given_up: givenUp, struck_out: struckOut, paid_by: paidBy ?? null };
    });
    const text = textOf({ signed, winners: [...this.winners].map(([nonce, winner]) => ({ nonce: String(nonce), ...winner })) });
    await this.#storage.setItem(this.#name, text);
    this.#stored = text;
  }

  /** It stops at whatever it does not understand, since a payment that it overlooked might be made twice. */
  async #load(): Promise<void> {
    this.#stored = await this.#storage.getItem(this.#name);
    try {
      const saved = this.#stored === null ? { spends: [] } : (JSON.parse(this.#stored.replace(/^\uFEFF/, "")) as Saved | OldBook);
      const isOld = !("format" in saved) || saved.format === 2;
      ({ spends: this.spends, winners: this.winners } = isOld ? readOldBook(saved as OldBook) : read(saved as Saved));
      const isSound = (spend: Spend) => {
        const isUnchecked = isOld && !(spend.order.finished && spend.isOver(thisMinute()));
        return spend.payments.every((each) => each.payer === this.payer && each.network === this.network && (!isUnchecked || isSigned(each)));
      };
      if (!this.spends.every((spend) => spend.struckOut || isSound(spend))) throw new RangeError("it has a payment of another key or network, or one that was changed");
    } catch (cause) {
      throw new RangeError(`cannot read ${this.#name}: ${String(cause)}. Without it the wallet could pay twice, so undo the change`, { cause });
    }
  }
}
