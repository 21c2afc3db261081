// What to pay, and how to hurry or cancel a payment that blocks pass over.
import type { Fees } from "./answers.js";
import type { Backend } from "./backend.js";
import { LarkspurError, TimedOut } from "./errors.js";
import { type Key, type Payment, SMALLEST, USUAL_LIFE_MINUTES } from "./payment.js";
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
export function bump(backend: Backend, key: Key, payment: Payment, how: Replacing): Promise<Payment> {
  return replace(backend, key, payment, payment, how);
}

/** Spends the nonce on paying 1 to the payer itself, and resolves only once the chain has confirmed that. */
export async function cancel(backend: Backend, key: Key, payment: Payment, how: Replacing & { timeoutMs?: number }): Promise<Payment> {
  const order = { ...payment, payee: key.public, amount: 1n, memo: new Uint8Array() };
  const cancellation = await replace(backend, key, payment, order, how);
  for (const deadline = performance.now() + (how.timeoutMs ?? 120_000); ; await sleep(POLL_MS)) {
    const state = await backend.state(cancellation.id);
    if (state === "confirmed") return cancellation;
    if (state === "replaced" || (await backend.state(payment.id)) === "confirmed") {
      throw new TooLate(`the chain has spent the nonce of payment ${payment.id}`);
    }
    if (performance.now() >= deadline) throw new TimedOut(`payment ${payment.id} is not cancelled yet, and may still be made`);
  }
}

async function replace(backend: Backend, key: Key, payment: Payment, order: Payment, how: Replacing): Promise<Payment> {
  let { saved } = how;
  if (key.public !== payment.payer || (saved && (saved.payer !== payment.payer || saved.nonce !== payment.nonce))) {
    throw new RangeError("the key, the payment and any saved replacement must have one payer and nonce");
  }
  if (saved && (saved.payee !== order.payee || saved.amount !== order.amount || saved.memo.join() !== order.memo.join())) {
    throw new TooLate(`payment ${payment.id} has had its one replacement, ${saved.id}`);
  }
  if (saved && (await backend.state(saved.id)) === "confirmed") return saved;
  const state = await backend.state(payment.id);
  if (state === "confirmed" || (state === "replaced" && !saved)) throw new TooLate(`the chain has spent the nonce of payment ${payment.id}`);
  if (!saved) {
    const least = largest(2n * payment.fee, 1n);
    const limit = how.maxFee ?? BigInt(USUAL_LIMIT_PER_BYTE * (SMALLEST + payment.memo.length));
    const fee = how.fee ?? feeFor(await backend.fees(), SMALLEST + order.memo.length, limit, least);
    if (fee < least) throw new RangeError(`a replacement needs twice the fee, which is ${least}`);
    saved = key.sign({ ...order, fee, expiry: Math.max(payment.expiry, Math.floor(Date.now() / 60_000) + USUAL_LIFE_MINUTES) });
    await how.save(saved);
  }
  await backend.submit(saved, { replace: true });
  return saved;
}
