// Sends a payment that may have been sent before, and judges whether it is on its way.
import type { Account, Transaction } from "./answers.js";
import type { Backend, State } from "./backend.js";
import { InDoubt, LarkspurError, Refused, TimedOut } from "./errors.js";
import { Gateways } from "./gateways.js";
import { firmState, LarkspurNode } from "./node.js";
import { LATE_BLOCK_MINUTES, type Payment, thisMinute } from "./payment.js";

/** If not, any answer may be a lie, and whatever was submitted may come out at any time until it expires. */
export function isTrusted(backend: Backend): boolean {
  return backend instanceof LarkspurNode;
}

/** Of its ledger. A node that is not `watching` may only lack peers. Gateways and older nodes don't say. */
export function isCurrent({ watching, current }: Account): boolean {
  return watching !== false || current === true;
}

/** Asks again, for a node may say in that same answer that its ledger is old. */
export async function isFirmly(backend: Backend, { id }: Payment, state: State): Promise<boolean> {
  return (backend instanceof LarkspurNode ? firmState(await backend.transaction(id)) : await backend.state(id)) === state;
}

/** Gives one that is sent, and has a bump or is one. A block that an old ledger lacks may have the other. */
export async function checkMayWin(backend: Backend, payment: Payment): Promise<Payment> {
  try {
    const account = await backend.account(payment.payer);
    if (isCurrent(account) && (payment.nonce >= account.next_nonce || (await isFirmly(backend, payment, "confirmed")))) return payment;
  } catch (error) {
    throw error instanceof Refused ? new Refused(error.problem, true) : error;
  }
  throw new TimedOut(`payment ${payment.id} is sent, but a ledger that may be old can't say which version of it the chain takes`, "ledger-behind");
}

export function isHeld(state?: State): boolean {
  return state === "relaying" || state === "seen";
}

export function isSettled(state: State): boolean {
  return state === "confirmed" || state === "replaced";
}

function stateIfAny(backend: Backend, payment: Payment): Promise<State> {
  return backend.state(payment.id).catch((error: unknown) => {
    if (error instanceof LarkspurError) return "unknown";
    throw error;
  });
}

/** One cheap try, for which no call should wait or fail. */
export async function isPlainlyConfirmed(backend: Backend, { id, expiry }: Payment): Promise<boolean> {
  try {
    if (backend instanceof LarkspurNode) return firmState(await backend.request<Transaction>("GET", `/v1/transactions/${id}`, undefined, 0)) === "confirmed";
    if (backend instanceof Gateways) return expiry > thisMinute() && (await backend.isPlainlyConfirmed(id));
    return (await backend.state(id)) === "confirmed";
  } catch (error) {
    if (error instanceof LarkspurError) return false;
    throw error;
  }
}

/** Whether a fork took its confirmation back. Nodes know that long after they have forgotten the payment. */
export async function wasUndone(backend: Backend, payment: Payment): Promise<boolean> {
  try {
    if (backend instanceof LarkspurNode) return (await backend.request<{ undone?: boolean }>("GET", `/v1/accounts/${payment.payer}?payment=${payment.id}`)).undone === true;
    return backend instanceof Gateways && (await backend.wasUndone(payment));
  } catch (error) {
    if (error instanceof Refused && error.status === 400) return false; // it is older
    throw error;
  }
}

/** Gives its state afterwards. Gateways are not shown one that is out already. */
export async function send(backend: Backend, payment: Payment, { replace = false, isNew = false }): Promise<State> {
  const before = isNew || isTrusted(backend) ? "unknown" : await stateIfAny(backend, payment);
  if (before === "seen" || isSettled(before)) return before;
  try {
    await backend.submit(payment, { replace });
  } catch (error) {
    const mayHaveSpentItsNonce = error instanceof Refused && error.mayTravel && error.code === "conflict";
    const state = mayHaveSpentItsNonce ? await stateIfAny(backend, payment) : "unknown";
    if (isSettled(state)) return state;
    throw error;
  }
  if (!isTrusted(backend)) return "seen";
  // A node repeats its 202 whatever has become of the payment.
  const state = await backend.state(payment.id).catch((error: unknown) => {
    throw error instanceof Refused ? new Refused(error.problem, true) : error;
  });
  if (state === "unknown") throw new InDoubt(payment.id, "was taken, but the node can't say what has become of it");
  return state;
}

/** Gives a payment that `send` has left in this state, if that is a success. Its nonce must be unspent. */
export function judge(payment: Payment, state?: State): Payment {
  if (state === "replaced") throw new InDoubt(payment.id, "has lost its nonce to another, but a reorganisation could still confirm it");
  if (state === "expired" || (state !== "confirmed" && payment.expiry <= thisMinute())) {
    throw new InDoubt(payment.id, `has expired. A ledger that is \`watching\` can tell ${LATE_BLOCK_MINUTES} minutes later whether it was made`);
  }
  return payment;
}
