// A wallet's records: its orders, and what it has signed for each.
import { bytesToHex } from "@noble/hashes/utils";
import { LATE_BLOCK_MINUTES, type Payment } from "./payment.js";

export type Purchase = Pick<Payment, "payee" | "amount" | "memo">;
export const [REPLACED, WITHDRAWN] = ["replaced", "withdrawn"];

export function haveSameTerms(one: Purchase, other: Purchase): boolean {
  return one.payee === other.payee && one.amount === other.amount && bytesToHex(one.memo) === bytesToHex(other.memo);
}

export interface OrderRecord {
  readonly terms: Purchase;
  /** Its caller's, or else its first payment's. Null once it is finished, if nobody can have heard it. */
  id: string | null;
  /** A call with `again` made it, so such a call may be its retry. */
  readonly again: boolean;
  /** A call has come to the point of returning it. */
  finished: boolean;
  /** It is finished, but its program may have died before it heard so. */
  mayBeUnheard?: boolean;
  /** The name under which handover.ts can tell. */
  handover?: string;
  /** The id that the chain was last seen to confirm, or REPLACED, or WITHDRAWN if its cancellation expired too. */
  outcome: string | null;
  /** The id in `outcome` is only the payee's word. */
  byWord?: boolean;
}

/** One use of a nonce. */
export class Spend {
  constructor(
    readonly order: OrderRecord,
    readonly payment: Payment,
    /** Its bump, or what cancels it. */
    public replacement?: Payment,
    public givenUp = false,
    /** Replacements that a node has refused. As with a `Refusal`, one may be confirmed all the same. */
    public refused: Payment[] = [],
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

  /** Those, and the refused ones. */
  get signed(): Payment[] {
    return [...this.payments, ...this.refused];
  }

  /** Whether one of its payments is noted as confirmed. */
  get hasWon(): boolean {
    return this.payments.some(({ id }) => id === this.order.outcome);
  }

  /** Whether a cancellation was signed. */
  get isCancelled(): boolean {
    return this.replacement !== undefined && !haveSameTerms(this.replacement, this.payment);
  }

  /** Those that the wallet may send again. */
  get wanted(): Payment[] {
    return this.isCancelled ? [this.newest] : this.givenUp ? [] : this.payments;
  }

  get expiry(): number {
    return Math.max(this.payment.expiry, this.newest.expiry);
  }

  get cost(): bigint {
    return this.payments.map(({ amount, fee }) => amount + fee).reduce((most, each) => (each > most ? each : most));
  }

  /** Whether no block can confirm it any more. */
  isOver(minute: number): boolean {
    return this.expiry + LATE_BLOCK_MINUTES <= minute;
  }
}

/** A payment that a node has refused for good. Its nonce is free, but a proxy may have tried another node first. */
export interface Refusal {
  spend: Spend;
  /** How many spends had used that nonce before it. */
  place: number;
}
