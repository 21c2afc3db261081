// A wallet's way to the network: its own `LarkspurNode`, or other people's `Gateways`.
import type { Account, Fees, Transaction } from "./answers.js";
import type { Payment } from "./payment.js";

export type State = Transaction["state"] | "unknown";

export interface Backend {
  account(key: string): Promise<Account>;
  fees(): Promise<Omit<Fees, "histogram">>;
  /** Gives its id. A retry sends the same bytes, so it can't pay twice. */
  submit(payment: Payment, options?: { replace?: boolean }): Promise<string>;
  state(id: string): Promise<State>;
}
