// A payment's bytes, and the key that signs them. Keys and ids are hex, as in the node's API.
import { ed25519 } from "@noble/curves/ed25519";
import { blake2b } from "@noble/hashes/blake2";
import { bytesToHex, concatBytes, hexToBytes, randomBytes, utf8ToBytes } from "@noble/hashes/utils";
import { noteSigned } from "./doubt.js";

const AT = { network: 1, payer: 5, payee: 37, amount: 69, fee: 77, nonce: 85, expiry: 93, memoSize: 97, memo: 99 };
const SIGNATURE_SIZE = 64;
export const SMALLEST = AT.memo + SIGNATURE_SIZE;
export const LARGEST = 1024;
export const [SHORTEST_LIFE_MINUTES, USUAL_LIFE_MINUTES, LONGEST_LIFE_MINUTES] = [5, 20, 60];
/** A block that confirmed a payment at the last moment may take this long to reach a node. */
export const LATE_BLOCK_MINUTES = 5;

export function thisMinute(): number {
  return Math.floor(Date.now() / 60_000);
}

/** Whether a node whose answer has this `minute` would refuse a payment that is signed now. */
export function doubtsOurClock({ minute = thisMinute() }: { minute?: number }): boolean {
  const life = thisMinute() + USUAL_LIFE_MINUTES - minute;
  return life < SHORTEST_LIFE_MINUTES || life > LONGEST_LIFE_MINUTES;
}

export interface Payment {
  /** All of it. Save this before you submit it. */
  readonly hex: string;
  readonly id: string;
  readonly network: string;
  readonly payer: string;
  readonly payee: string;
  readonly amount: bigint;
  readonly fee: bigint;
  readonly nonce: bigint;
  /** In minutes since the Unix epoch. */
  readonly expiry: number;
  readonly memo: Uint8Array;
}

export interface Order {
  network: string;
  payee: string;
  amount: bigint;
  nonce: bigint;
  memo?: string | Uint8Array;
  /** Used unless there is a `fee`. It counts as at least 1. */
  feePerByte?: number;
  fee?: bigint;
  /** In minutes since the Unix epoch; by default 20 minutes from now. */
  expiry?: number;
}

/** Reads a saved payment, or an event's `hex`. It does not check the signature; the node does. */
export function readPayment(hex: string): Payment {
  const raw = hexToBytes(hex);
  const view = new DataView(raw.buffer);
  if (raw.length < SMALLEST || raw[0] !== 1 || raw.length !== SMALLEST + view.getUint16(AT.memoSize, true)) {
    throw new RangeError("not a payment");
  }
  return {
    hex: bytesToHex(raw),
    id: bytesToHex(blake2b(raw, { dkLen: 32 })),
    network: new TextDecoder().decode(raw.subarray(AT.network, AT.payer)),
    payer: bytesToHex(raw.subarray(AT.payer, AT.payee)),
    payee: bytesToHex(raw.subarray(AT.payee, AT.amount)),
    amount: view.getBigUint64(AT.amount, true),
    fee: view.getBigUint64(AT.fee, true),
    nonce: view.getBigUint64(AT.nonce, true),
    expiry: view.getUint32(AT.expiry, true),
    memo: raw.slice(AT.memo, -SIGNATURE_SIZE),
  };
}

/** Whether the signature is its payer's. */
export function isSigned({ hex, payer }: Payment): boolean {
  const raw = hexToBytes(hex);
  return ed25519.verify(raw.subarray(-SIGNATURE_SIZE), raw.subarray(0, -SIGNATURE_SIZE), payer, { zip215: false });
}

function demand(holds: boolean, rule: string): void {
  if (!holds) throw new RangeError(rule);
}

export function keyBytes(name: string, hex: string): Uint8Array {
  demand(/^[0-9a-f]{64}$/i.test(hex), `${name} must be 64 hex digits`);
  return hexToBytes(hex);
}

export class Key {
  readonly public: string;
  readonly #seed: Uint8Array;

  /** `seed` is the secret: 32 bytes, in hex. */
  constructor(seed: string) {
    this.#seed = keyBytes("seed", seed.trim());
    this.public = bytesToHex(ed25519.getPublicKey(this.#seed));
  }

  static generate(): Key {
    return new Key(bytesToHex(randomBytes(32)));
  }

  get seed(): string {
    return bytesToHex(this.#seed);
  }

  sign(order: Order): Payment {
    const [amount, nonce] = [BigInt(order.amount), BigInt(order.nonce)];
    const [network, payee] = [utf8ToBytes(order.network), keyBytes("payee", order.payee)];
    const memo = typeof order.memo === "string" ? utf8ToBytes(order.memo) : (order.memo ?? new Uint8Array());
    const fee = BigInt(order.fee ?? (SMALLEST + memo.length) * Math.max(1, order.feePerByte ?? 1));
    const expiry = order.expiry ?? thisMinute() + USUAL_LIFE_MINUTES;
    // A DataView would silently wrap a number that is out of range.
    demand(network.length === 4, "network must be 4 letters");
    demand(amount > 0n && amount < 2n ** 64n, "amount must be above 0, and fit in 64 bits");
    demand(fee >= 0n && fee + amount < 2n ** 64n, "fee plus amount must fit in 64 bits");
    demand(nonce >= 0n && nonce < 2n ** 64n, "nonce must fit in 64 bits");
    demand(expiry >= 0 && expiry < 2 ** 32, "expiry must be in minutes since the Unix epoch");
    demand(SMALLEST + memo.length <= LARGEST, `memo must be at most ${LARGEST - SMALLEST} bytes`);

    const numbers = new Uint8Array(AT.memo - AT.amount);
    const body = concatBytes(Uint8Array.of(1), network, hexToBytes(this.public), payee, numbers, memo);
    const view = new DataView(body.buffer);
    view.setBigUint64(AT.amount, amount, true);
    view.setBigUint64(AT.fee, fee, true);
    view.setBigUint64(AT.nonce, nonce, true);
    view.setUint32(AT.expiry, expiry, true);
    view.setUint16(AT.memoSize, memo.length, true);
    const payment = readPayment(bytesToHex(concatBytes(body, ed25519.sign(body, this.#seed))));
    noteSigned(payment.id);
    return payment;
  }
}
