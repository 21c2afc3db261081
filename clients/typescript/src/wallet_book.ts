// What a wallet has signed, and the storage that keeps it.
import { bytesToHex } from "@noble/hashes/utils";
import { isSigned, LATE_BLOCK_MINUTES, type Payment, readPayment } from "./payment.js";

/** A browser's `localStorage` is one. What `setItem` has saved must outlast a crash. */
export interface WalletStorage {
  getItem(name: string): string | null | Promise<string | null>;
  setItem(name: string, text: string): void | Promise<void>;
}

export type Purchase = Pick<Payment, "payee" | "amount" | "memo">;

export function orderOf({ payee, amount, memo }: Purchase): string {
  return `${payee} ${amount} ${bytesToHex(memo)}`;
}

export function thisMinute(): number {
  return Math.floor(Date.now() / 60_000);
}

/** One use of a nonce. */
export class Spend {
  constructor(
    readonly payment: Payment,
    /** Its bump, or what cancels it. */
    public replacement?: Payment,
    /** The caller has been told how it ended. */
    public finished = false,
  ) {}

  get newest(): Payment {
    return this.replacement ?? this.payment;
  }

  get expiry(): number {
    return Math.max(this.payment.expiry, this.newest.expiry);
  }

  /** The newest first. */
  get payments(): Payment[] {
    return this.replacement ? [this.replacement, this.payment] : [this.payment];
  }

  /** Whether no block can confirm it any more. */
  isOver(minute: number): boolean {
    return this.expiry + LATE_BLOCK_MINUTES <= minute;
  }
}

interface SavedSpend {
  payment: string;
  replacement: string | null;
  finished: unknown;
}

const turns = new Map<string, Promise<unknown>>();

export class Book {
  spends: Spend[] = [];
  readonly #name: string;
  #checked = new Set<string>();

  constructor(readonly storage: WalletStorage, readonly payer: string, readonly network: string) {
    this.#name = `larkspur-${network}-${payer}`;
  }

  /** Waits for its turn, among a browser's tabs too, and reads the storage afresh. */
  open<T>(work: () => T | Promise<T>): Promise<T> {
    const run = async () => {
      await this.#load();
      return await work();
    };
    const { locks } = (globalThis as { navigator?: Partial<Navigator> }).navigator ?? {};
    const result = (turns.get(this.#name) ?? Promise.resolve()).then(async () => (locks ? await locks.request(this.#name, run) : await run()));
    turns.set(this.#name, result.catch(() => undefined));
    return result;
  }

  spendsFor(order: Purchase): Spend[] {
    return this.spends.filter((spend) => orderOf(spend.payment) === orderOf(order));
  }

  async save(): Promise<void> {
    const spends = this.spends.map(({ payment, replacement, finished }) => ({ payment: payment.hex, replacement: replacement?.hex ?? null, finished }));
    await this.storage.setItem(this.#name, JSON.stringify({ spends }));
  }

  /** It stops at whatever it does not understand, since a payment that it overlooked might be made twice. */
  async #load(): Promise<void> {
    const own = (hex: string) => {
      const payment = readPayment(hex);
      if (payment.payer === this.payer && payment.network === this.network && (this.#checked.has(payment.id) || isSigned(payment))) return payment;
      throw new RangeError("it has a payment of another key or network, or one that was changed");
    };
    const text = await this.storage.getItem(this.#name);
    try {
      const saved = text === null ? [] : (JSON.parse(text) as { spends: SavedSpend[] }).spends;
      this.spends = saved.map((each) => new Spend(own(each.payment), each.replacement === null ? undefined : own(each.replacement), each.finished === true));
    } catch (cause) {
      throw new RangeError(`cannot read ${this.#name}: ${String(cause)}. Without it the wallet could pay twice, so mend it`, { cause });
    }
    this.#checked = new Set(this.spends.flatMap((spend) => spend.payments.map(({ id }) => id)));
  }
}
