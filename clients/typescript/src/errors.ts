// What can go wrong in a call to a node.
import type { Problem } from "./answers.js";

export class LarkspurError extends Error {
  /** Whether the payment may be on its way all the same. If so, send only the same bytes again. */
  mayTravel = false;
}

/** The node said no. `code` is for programs, and `field` names what is wrong, if one thing is. */
export class Refused extends LarkspurError {
  override name = "Refused";
  readonly status: number;
  readonly code: string;
  readonly field?: string;
  readonly minFee?: number;

  constructor(readonly problem: Problem, mayTravel = false) {
    super(`${problem.code}: ${problem.detail}`);
    ({ status: this.status, code: this.code, field: this.field, min_fee: this.minFee } = problem);
    this.mayTravel = mayTravel;
  }
}

/** The time ran out with no answer either way. `code` says why the node was last busy, such as `proxy-down`. */
export class TimedOut extends LarkspurError {
  override name = "TimedOut";
  override mayTravel = true;

  constructor(message: string, readonly code?: string) {
    super(message);
  }
}

/** The payment was replaced, has expired unpaid, or is not the one that the shop expects. */
export class NotPaid extends LarkspurError {
  override name = "NotPaid";
}

/** The payment is past its expiry, and the node can no longer say enough about it. It may have been paid. */
export class Forgotten extends LarkspurError {
  override name = "Forgotten";
}

/** A wallet has signed nothing, since the earlier payment `id` may pay the same order. */
export class InDoubt extends LarkspurError {
  override name = "InDoubt";
  override mayTravel = true;

  constructor(readonly id: string, why: string) {
    super(`payment ${id} ${why}`);
  }
}

/** A wallet's book is gone, so it can't tell which orders it has paid. It has signed nothing since `lastMinute`. */
export class BookLost extends LarkspurError {
  override name = "BookLost";

  constructor(message: string, readonly lastMinute: number) {
    super(message);
  }
}

/** A wallet's own refusal. */
export function notSigned(status: number, code: string, detail: string): Refused {
  return new Refused({ status, code, detail: `${detail}; nothing was signed` });
}

export function notAffordable(isCurrent: boolean, height: number): Refused {
  if (isCurrent) return notSigned(422, "unfunded", `the balance at height ${height} does not cover this payment and the others that are open`);
  return notSigned(503, "ledger-behind", "the balance does not cover this payment, but the ledger may be old");
}
