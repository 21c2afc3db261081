// Sends a payment that may have been sent before, and judges whether it is on its way.
import type { Account, Transaction } from "./answers.js";
import { type Backend, type Report, reportOf, type State } from "./backend.js";
import { InDoubt, LarkspurError, Refused, TimedOut } from "./errors.js";
import { Gateways } from "./gateways.js";
import { LarkspurNode } from "./node.js";
import { LATE_BLOCK_MINUTES, type Payment, thisMinute } from "./payment.js";

export interface Sent {
  payment: Payment;
  report: Report;
}

/** If not, any answer may be a lie. */
export function isTrusted(backend: Backend): boolean {
  return backend instanceof LarkspurNode;
}

/** Of its ledger. A node that is not `watching` may only lack peers. Gateways and older nodes don't say. */
export function isCurrent({ watching, current }: Account): boolean {
  return watching !== false || current === true;
}

export function isHeld(state?: State): boolean {
  return state === "relaying" || state === "seen";
}

export function isSettled(state: State): boolean {
  return state === "confirmed" || state === "replaced";
}

function nodesReport(found?: Transaction): Report {
  if (!found || found.outcome === "unknown") return reportOf("unknown");
  const { state, final = false, current = true, conflicts = [] } = found;
  return reportOf(state, { final, current, conflicts });
}

function noWord(error: unknown): Report {
  if (error instanceof LarkspurError) return reportOf("unknown");
  throw error;
}

function mayTravel(error: unknown): never {
  throw error instanceof Refused ? new Refused(error.problem, true) : error;
}

export async function lookUp(backend: Backend, id: string): Promise<Report> {
  if (backend instanceof LarkspurNode) return nodesReport(await backend.transaction(id));
  return backend instanceof Gateways ? await backend.report(id) : reportOf(await backend.state(id));
}

/** One cheap try, for which no call should wait or fail. */
export async function glance(backend: Backend, { id, expiry }: Payment): Promise<Report> {
  if (backend instanceof LarkspurNode) return await backend.request<Transaction>("GET", `/v1/transactions/${id}`, undefined, 0).then(nodesReport, noWord);
  return backend instanceof Gateways && expiry > thisMinute() ? await backend.glance(id).catch(noWord) : reportOf("unknown");
}

/** For one that has a bump or is one. A block that an old ledger lacks may have the other. */
export async function checkMayWin(backend: Backend, sent: Sent): Promise<Sent> {
  const { payment } = sent;
  const account = await backend.account(payment.payer).catch(mayTravel);
  if (isCurrent(account) && payment.nonce >= account.next_nonce) return sent;
  const report = await lookUp(backend, payment.id).catch(mayTravel);
  if (report.state === "confirmed" && (report.final || (isCurrent(account) && report.current))) return { payment, report };
  throw new TimedOut(`payment ${payment.id} is sent, but a ledger that may be old can't say which version of it the chain takes`, "ledger-behind");
}

/** With its state afterwards. Gateways are not shown one that is out already. */
export async function send(backend: Backend, payment: Payment, { replace = false, isNew = false }): Promise<Sent> {
  const before = isNew || isTrusted(backend) ? undefined : await lookUp(backend, payment.id).catch(noWord);
  if (before && (before.state === "seen" || isSettled(before.state))) return { payment, report: before };
  try {
    if (backend instanceof Gateways) return { payment, report: await backend.deliver(payment, { replace }) };
    await backend.submit(payment, { replace });
  } catch (error) {
    // It may have spent the nonce itself.
    const report = error instanceof Refused && error.code === "conflict" ? await lookUp(backend, payment.id).catch(noWord) : undefined;
    if (report && isSettled(report.state)) return { payment, report };
    throw error;
  }
  // A node repeats its 202 whatever has become of the payment.
  const report = isTrusted(backend) ? await lookUp(backend, payment.id).catch(mayTravel) : reportOf("seen");
  if (report.state === "unknown") throw new InDoubt(payment.id, "was taken, but the node can't say what has become of it");
  return { payment, report };
}

/** Gives it back if that is a success. Its nonce must be unspent. */
export function judge(sent: Sent): Sent {
  const [{ payment }, { state }] = [sent, sent.report];
  if (state === "replaced") throw new InDoubt(payment.id, "has lost its nonce to another, but a reorganisation could still confirm it");
  if (state === "expired" || (state !== "confirmed" && payment.expiry <= thisMinute())) {
    throw new InDoubt(payment.id, `has expired. A ledger that is \`watching\` can tell ${LATE_BLOCK_MINUTES} minutes later whether it was made`);
  }
  return sent;
}
