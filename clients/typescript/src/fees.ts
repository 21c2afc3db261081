// What to pay, and how to hurry or cancel a payment that blocks pass over.
import type { Fees } from "./answers.js";
import type { Backend } from "./backend.js";
import { InDoubt, LarkspurError, notAffordable, TimedOut } from "./errors.js";
import { haveSameTerms } from "./orders.js";
import { type Key, LONGEST_LIFE_MINUTES, type Payment, SMALLEST, thisMinute, USUAL_LIFE_MINUTES } from "./payment.js";
import { checkMayWin, isCurrent, isSettled, judge, lookUp, send, type Sent } from "./sending.js";
import { sleep } from "./transport.js";

const USUAL_LIMIT_PER_BYTE = 256; // the most that any node demands, so a full pool alone never stops a wallet
const POLL_MS = 1000;

/** A nonce gets one replacement, since a third spend makes its payer a cheat. */
export interface Replacing {
  /** It is given the replacement before that is sent. */
  save: (replacement: Payment) => unknown;
  /** What `save` was given in an earlier call for this payment. Nothing is then signed. */
  saved?: Payment;
  /** No limit applies to it. */
  fee?: bigint;
  maxFee?: bigint;
}

/** No fee within the limit would be taken. Nothing was signed. */
export class FeeTooHigh extends LarkspurError {
  override name = "FeeTooHigh";
}

/** The chain has spent the nonce, or the payment has had its one replacement. */
export class TooLate extends LarkspurError {
  override name = "TooLate";
}

const largest = (...all: bigint[]) => all.reduce((most, each) => (each > most ? each : most));

/** The suggested fee for a payment of this size, or the limit if that is lower. A payment is 163 bytes and its memo. */
export function feeFor(fees: Omit<Fees, "histogram">, size: number, maxFee?: bigint, least = 0n): bigint {
  const limit = BigInt(maxFee ?? USUAL_LIMIT_PER_BYTE * size);
  const needed = largest(BigInt(Math.max(fees.min_fee, 1)) * BigInt(size), least);
  if (needed > limit) throw new FeeTooHigh(`this needs a fee of ${needed}, and the limit is ${limit}`);
  const wanted = largest(needed, BigInt(fees.suggested) * BigInt(size));
  return wanted < limit ? wanted : limit;
}

/** Sends the same order again, at twice the fee or the suggested one. The chain confirms one of the two. */
export async function bump(backend: Backend, key: Key, payment: Payment, how: Replacing): Promise<Payment> {
  return (await checkMayWin(backend, await sendRival(backend, key, payment, payment, how))).payment;
}

/** Spends the nonce on paying 1 to the payer itself, and resolves only once the chain has confirmed that. */
export async function cancel(
  backend: Backend, key: Key, payment: Payment, how: Replacing & { timeoutMs?: number },
): Promise<Payment & { final?: boolean; reported_by?: string[] }> {
  const { payment: cancellation } = await sendRival(backend, key, payment, cancelling(payment), how);
  const { final, reported_by } = demandCancelled(payment, await waitForEither(backend, payment, cancellation, how.timeoutMs)).report;
  return { ...cancellation, final, reported_by };
}

/** The terms of its cancellation. */
export function cancelling(payment: Payment): Payment {
  return { ...payment, payee: payment.payer, amount: 1n, memo: new Uint8Array() };
}

function nonceSpent({ id }: Payment): TooLate {
  return new TooLate(`the chain has spent the nonce of payment ${id}`);
}

export function demandCancelled(payment: Payment, winner?: Sent): Sent {
  if (!winner || winner.payment.id === payment.id) throw nonceSpent(payment);
  return winner;
}

/** The one that the chain confirms, or undefined if it spends their nonce otherwise. */
export async function waitForEither(backend: Backend, payment: Payment, cancellation: Payment, timeoutMs = 120_000): Promise<Sent | undefined> {
  const ask = async (version: Payment) => ({ payment: version, report: await lookUp(backend, version.id) });
  // An old ledger may be on a lost branch, and may have been one a moment ago.
  const holds = async ({ payment: settled, report }: Sent) => {
    if (report.final || !isCurrent(await backend.account(payment.payer))) return report.final;
    const again = await lookUp(backend, settled.id);
    return again.current && again.state === report.state;
  };
  for (const deadline = performance.now() + timeoutMs; ; await sleep(POLL_MS)) {
    try {
      const second = await ask(cancellation);
      const first = second.report.state === "confirmed" ? undefined : await ask(payment);
      const said = first?.report.state === "confirmed" ? first : second;
      if (isSettled(said.report.state) && (await holds(said))) return said.report.state === "confirmed" ? said : undefined;
    } catch (error) {
      if (!(error instanceof TimedOut)) throw error;
    }
    if (performance.now() >= deadline) throw new TimedOut(`payment ${payment.id} is not known to be cancelled, and may still be made`);
  }
}

/** Gives the payment's replacement, which has the terms of `order`, once that is confirmed or on its way. */
export async function sendRival(backend: Backend, key: Key, payment: Payment, order: Payment, how: Replacing, { checksFunds = true } = {}): Promise<Sent> {
  const { saved } = how;
  if (key.public !== payment.payer || (saved && (saved.payer !== payment.payer || saved.nonce !== payment.nonce))) {
    throw new RangeError("the key, the payment and any saved replacement must have one payer and nonce");
  }
  if (saved && !haveSameTerms(saved, order)) throw new TooLate(`payment ${payment.id} has had its one replacement, ${saved.id}`);
  const account = await backend.account(key.public);
  const isSpent = payment.nonce < account.next_nonce;
  const said = { payment: saved ?? payment, report: await lookUp(backend, (saved ?? payment).id) };
  if (saved && said.report.state === "confirmed") return said;
  if (isSettled(said.report.state) || (saved ? (await backend.state(payment.id)) === "confirmed" : isSpent)) {
    if (saved && !isCurrent(account)) throw new TimedOut(`a ledger that may be old can't say what has become of ${saved.id}`, "ledger-behind");
    throw nonceSpent(payment);
  }
  if (saved && isSpent) throw new InDoubt(saved.id, "may have been confirmed, since its nonce is said to be spent");
  if (saved) return judge(await send(backend, judge(said).payment, { replace: true }));
  const least = largest(2n * payment.fee, 1n);
  const limit = how.maxFee ?? BigInt(USUAL_LIMIT_PER_BYTE * (SMALLEST + payment.memo.length));
  const fee = BigInt(how.fee ?? feeFor(await backend.fees(), SMALLEST + order.memo.length, limit, least));
  if (fee < least) throw new RangeError(`a replacement needs twice the fee, which is ${least}`);
  // A refusal may not give the nonce its one replacement back.
  if (how.fee !== undefined) feeFor(await backend.fees(), SMALLEST + order.memo.length, fee);
  const more = order.amount + fee - payment.amount - payment.fee;
  if (checksFunds && account.watching !== undefined && more > account.available) throw notAffordable(isCurrent(account), account.height);
  const now = thisMinute(); // the payment may have been signed under a fast clock
  const expiry = Math.max(payment.expiry <= now + LONGEST_LIFE_MINUTES ? payment.expiry : 0, now + USUAL_LIFE_MINUTES);
  const rival = key.sign({ ...order, fee, expiry });
  await how.save(rival);
  return judge(await send(backend, rival, { replace: true, isNew: true }));
}
