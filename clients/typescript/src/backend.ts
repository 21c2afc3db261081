// A wallet's way to the network: its own `LarkspurNode`, or other people's `Gateways`.
import type { Account, Fees, Transaction } from "./answers.js";
import type { Payment } from "./payment.js";

export type State = Transaction["state"] | "unknown";

/** What is said of a payment. */
export interface Report {
  state: State;
  /** No fork can change that state. */
  final: boolean;
  /** If not, the ledger that settled it may lack a fork. */
  current: boolean;
  conflicts: string[];
  /** The gateways whose word it is. Nothing proves it. */
  reported_by: string[];
}

export function reportOf(state: State, more: Partial<Report> = {}): Report {
  return { state, final: false, current: true, conflicts: [], reported_by: [], ...more };
}

export interface Backend {
  account(key: string): Promise<Account>;
  fees(): Promise<Omit<Fees, "histogram">>;
  /** Gives its id. A retry sends the same bytes, so it can't pay twice. */
  submit(payment: Payment, options?: { replace?: boolean }): Promise<string>;
  state(id: string): Promise<State>;
}
