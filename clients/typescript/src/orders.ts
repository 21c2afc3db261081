// A wallet's records: its orders, what it has signed for each, and which payment has won a nonce.
import { bytesToHex } from "@noble/hashes/utils";
import { LATE_BLOCK_MINUTES, type Payment } from "./payment.js";

export type Purchase = Pick<Payment, "payee" | "amount" | "memo">;

export function haveSameTerms(one: Purchase, other: Purchase): boolean {
  return one.payee === other.payee && one.amount === other.amount && bytesToHex(one.memo) === bytesToHex(other.memo);
}

export interface OrderRecord {
  readonly id: string;
  readonly terms: Purchase;
  /** A call has come to the point of returning it. That decides only whether `unfinished` lists it. */
  finished: boolean;
  /** The id that its payee has got, if the book lacks that payment. A copy signed it, or a newer book. */
  paidBy?: string;
}

/** An order's use of a nonce. */
export class Spend {
  constructor(
    readonly order: OrderRecord,
    readonly payment: Payment,
    /** Its bump, or what cancels it. */
    public replacement?: Payment,
    /** A final block has given its nonce to another, or its owner has given it up. Its order may have a new nonce. */
    public givenUp = false,
    /** An older release took a refusal for its end, and freed its nonce. It may be confirmed all the same. */
    public struckOut = false,
  ) {}

  get nonce(): bigint {
    return this.payment.nonce;
  }

  get newest(): Payment {
    return this.replacement ?? this.payment;
  }

  /** The newest first. */
  get payments(): Payment[] {
    return this.replacement ? [this.replacement, this.payment] : [this.payment];
  }

  /** Whether a cancellation was signed. */
  get isCancelled(): boolean {
    return this.replacement !== undefined && !haveSameTerms(this.replacement, this.payment);
  }

  /** Those that the wallet may send again. */
  get wanted(): Payment[] {
    return this.givenUp ? [] : this.isCancelled ? [this.newest] : this.payments;
  }

  get expiry(): number {
    return Math.max(this.payment.expiry, this.newest.expiry);
  }

  get cost(): bigint {
    return this.payments.map(({ amount, fee }) => amount + fee).reduce((most, each) => (each > most ? each : most));
  }

  /** Whether no new block can confirm it any more. */
  isOver(minute: number): boolean {
    return this.expiry + LATE_BLOCK_MINUTES <= minute;
  }
}

/** The payment that has a nonce for good. */
export interface Winner {
  id: string;
  /** Only the user's own node gives proof. A report is of gateways, or of an older release that knew no `final`. */
  by: "node" | "report" | "payee";
  reported_by: string[];
}

export interface Records {
  /** In the order of their signing. */
  spends: Spend[];
  /** By nonce. */
  winners: Map<bigint, Winner>;
}
