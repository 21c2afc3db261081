// A request for payment, as a till shows it: `larkspur:KEY?amount=25&memo=order-17`.
import { concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils";
import { LARGEST, SMALLEST } from "./payment.js";

export interface PaymentRequest {
  readonly payee: string;
  /** Without one, the payer chooses. */
  readonly amount?: bigint;
  readonly memo: Uint8Array;
}

function checked(payee: string, amount: bigint | undefined, memo: Uint8Array): PaymentRequest {
  if (!/^[0-9a-f]{64}$/i.test(payee)) throw new RangeError("a request's key must be 64 hex digits");
  if (amount !== undefined && !(typeof amount === "bigint" && amount > 0n && amount < 2n ** 64n)) {
    throw new RangeError("a request's amount must be a whole number above 0, and fit in 64 bits");
  }
  if (SMALLEST + memo.length > LARGEST) throw new RangeError(`a request's memo must be at most ${LARGEST - SMALLEST} bytes`);
  return { payee: payee.toLowerCase(), ...(amount !== undefined && { amount }), memo };
}

// A memo need not be UTF-8, so `encodeURIComponent` and `URLSearchParams` can't do these two.
function encoded(byte: number): string {
  const letter = String.fromCharCode(byte);
  return /[\w.~-]/.test(letter) ? letter : `%${byte.toString(16).toUpperCase().padStart(2, "0")}`;
}

function decoded(value: string): Uint8Array {
  const pieces = value.replaceAll("+", " ").split(/%(..)/);
  return concatBytes(...pieces.map((piece, place) => (place % 2 ? hexToBytes(piece) : utf8ToBytes(piece))));
}

export function writeRequest(given: { payee: string; amount?: bigint; memo?: string | Uint8Array }): string {
  const bytes = typeof given.memo === "string" ? utf8ToBytes(given.memo) : (given.memo ?? new Uint8Array());
  const { payee, amount, memo } = checked(given.payee, given.amount, bytes);
  const fields = [amount && `amount=${amount}`, memo.length && `memo=${Array.from(memo, encoded).join("")}`].filter(Boolean);
  return `larkspur:${payee}${fields.length ? "?" : ""}${fields.join("&")}`;
}

/** It refuses whatever it would have to pass over, since a payment with part of its memo pays for nothing. */
export function readRequest(text: string): PaymentRequest {
  const [whole, payee = "", query = ""] = /^larkspur:([^?]*)\??(.*)$/is.exec(text.replace(/^[ \t\r\n]+|(?<![ \t\r\n])[ \t\r\n]+$/g, "")) ?? [];
  if (!whole) throw new RangeError("a request must begin with larkspur:");
  if (/[^ -~\u0080-\uffff]|#|%(?![0-9a-f]{2})/i.test(whole)) throw new RangeError("a request must have any #, % or control character percent-encoded");
  const fields = new Map<string, Uint8Array>();
  for (const field of query.split("&").filter(Boolean)) {
    const [, name, value = ""] = /^(amount|memo)=(.*)$/s.exec(field) ?? [];
    if (!name || fields.has(name)) throw new RangeError("a request's only fields are amount= and memo=, each at most once");
    fields.set(name, decoded(value));
  }
  const amount = fields.get("amount");
  const digits = /^0*(\d{1,20})$/.exec(new TextDecoder("utf-8", { ignoreBOM: true }).decode(amount))?.[1] ?? "0";
  return checked(payee, amount && BigInt(digits), fields.get("memo") ?? new Uint8Array());
}
