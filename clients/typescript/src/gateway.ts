// A stranger's gateway. Each request is of bounded time and size, and its answer's form is checked.
import { hexToBytes } from "@noble/hashes/utils";
import { checkedUrl } from "./access.js";
import type { Account } from "./answers.js";
import { type Report, reportOf, type State } from "./backend.js";
import { Refused, TimedOut } from "./errors.js";
import { causeOf, fetchAbortably, unlessAborted } from "./fetching.js";
import { isSigned, type Payment, readPayment } from "./payment.js";
import { sleep } from "./transport.js";

const [ANSWER_MS, PROXIED_MS] = [3_000, 20_000];
const BUSY_MS = 10_000; // for which a request waits out `429`
const LONG_POLL_SECONDS = 55; // nginx waits for 60
const LARGEST_ANSWER = 1 << 20;
const MOST_PREFIX_BITS = 12; // right for 60,000 payments a second
export const WHOLE_ID_BITS = 256;
const LISTED_IDS = 300; // at least 10 s of them
const PAYEE_DIGITS = 16; // as good as all 64, and each poll is shorter
// A gateway learns nothing of the page, and can't send its requests elsewhere.
const GUARDED: RequestInit = { credentials: "omit", referrerPolicy: "no-referrer", redirect: "error" };

/** The gateway is up, but keeps saying that this address asks too much. */
export class RateLimited extends TimedOut {}

export interface Quote {
  min_fee: number;
  suggested: number;
  prefix_bits: number;
  network: unknown;
  /** Older gateways don't say. */
  minute?: number;
}

export interface Page {
  /** Those that are forged, or to somebody else, are left out. */
  payments: { payment: Payment; state: State }[];
  nextAfter: string;
  more: boolean;
  gap: boolean;
}

interface Answer {
  status: number;
  text: string;
  retryAfter: number;
}

type Document = Record<string, unknown>;

function numberIn(document: Document, member: string): bigint {
  const digits = document[member];
  if (typeof digits !== "string" || !/^\d+$/.test(digits) || BigInt(digits) >= 2n ** 64n) throw new RangeError("not a number");
  return BigInt(digits);
}

function stateOf({ state }: Document): State {
  return state === "confirmed" || state === "replaced" ? state : "seen";
}

function printable(words: unknown): string {
  return (words as string).slice(0, 200).replace(/[^ !#-~]/g, "?");
}

function soundPayments(entry: Document, payee: string): Page["payments"] {
  try {
    const payment = readPayment(entry.hex as string);
    return payment.payee === payee && isSigned(payment) ? [{ payment, state: stateOf(entry) }] : [];
  } catch {
    return [];
  }
}

export class Gateway {
  readonly name: string;
  readonly #base: string;
  readonly #answerMs: number;

  constructor(address: string, proxied = false) {
    this.#answerMs = proxied ? PROXIED_MS : ANSWER_MS;
    const url = checkedUrl(address);
    this.#base = url.href.replace(/\/$/, "");
    this.name = url.host + url.pathname.replace(/\/$/, "");
  }

  fees(): Promise<Quote> {
    return this.#ask("/v1/fees", (answer) => ({
      min_fee: Number(numberIn(answer, "min_fee")),
      suggested: Number(numberIn(answer, "suggested")),
      prefix_bits: Math.min(Number(numberIn(answer, "prefix_bits")), MOST_PREFIX_BITS),
      network: answer.network,
      ...("minute" in answer && { minute: Number(numberIn(answer, "minute")) }),
    }));
  }

  account(key: string): Promise<Account> {
    return this.#ask(`/v1/accounts/${key}`, (answer) => ({
      key,
      balance: numberIn(answer, "balance"),
      next_nonce: numberIn(answer, "next_nonce"),
      pending_nonce: numberIn(answer, "pending_nonce"),
      available: numberIn(answer, "available"),
      height: Number(numberIn(answer, "height")),
      reported_by: [this.name],
      ...("watching" in answer && { watching: answer.watching === true }),
    }));
  }

  async submit(payment: Payment, replace: boolean): Promise<void> {
    const post = { method: "POST", body: new Uint8Array(hexToBytes(payment.hex)), headers: { "Content-Type": "application/octet-stream" } };
    await this.#ask(`/v1/transactions${replace ? "?replace=true" : ""}`, (answer) => printable(answer.id), post);
  }

  /** Its state, asked by that much of its id. Undefined if it is not listed, but older ids were left out. */
  listing(id: string, bits: number): Promise<Report | undefined> {
    const hidden = BigInt(WHOLE_ID_BITS - bits);
    const prefix = ((BigInt(`0x${id}`) >> hidden) << hidden).toString(16).padStart(64, "0").slice(0, Math.ceil(bits / 4));
    return this.#ask(`/v1/ids?prefix=${prefix}&bits=${bits}&limit=${LISTED_IDS}`, (answer) => {
      const entry = (answer.ids as Document[]).find((each) => each.id === id);
      const final = entry?.state === "confirmed" && entry.final === true;
      return !entry && answer.more ? undefined : reportOf(entry ? stateOf(entry) : "unknown", { final, reported_by: [this.name] });
    });
  }

  /** With a cursor, it waits for news. */
  payments(payee: string, after: string, signal?: AbortSignal): Promise<Page> {
    const query = new URLSearchParams({ payee_prefix: payee.slice(0, PAYEE_DIGITS), ...(after && { after, wait: `${LONG_POLL_SECONDS}` }) });
    const read = (answer: Document): Page => {
      const entries = answer.entries as Document[];
      const payments = entries.flatMap((entry) => soundPayments(entry, payee));
      return { payments, nextAfter: printable(answer.next_after), more: answer.more === true && entries.length > 0, gap: "gap" in answer };
    };
    // A first page is answered at once, but may be as long in coming down a thin line.
    return this.#ask(`/v1/payments?${query.toString()}`, read, { signal }, LONG_POLL_SECONDS * 1000);
  }

  async #ask<T>(target: string, read: (answer: Document) => T, request: RequestInit = {}, waitMs = 0): Promise<T> {
    const { status, text } = await this.#exchangeWhenFree(target, request, waitMs);
    let code: string, detail: string;
    try {
      // As JSON numbers, these would lose digits beyond 53 bits.
      const answer = JSON.parse(text.replace(/([{,]\s*"\w+":\s*)(\d+)(?=\s*[,}])/g, '$1"$2"')) as Document;
      if (status < 300) return read(answer);
      [code, detail] = [printable(answer.code), `the gateway ${this.name} says "${printable(answer.detail)}"`];
    } catch {
      throw new TimedOut(`${this.name} answered, but not as a gateway does`);
    }
    if (status >= 500 || status === 408 || status === 429) throw new TimedOut(detail, code);
    throw new Refused({ status, code, detail }, request.body !== undefined);
  }

  async #exchangeWhenFree(target: string, request: RequestInit, waitMs: number): Promise<Answer> {
    for (let waitedMs = 0; ; ) {
      const answer = await this.#exchange(target, request, waitMs);
      if (answer.status !== 429) return answer;
      const pauseMs = 1000 * (Math.max(1, answer.retryAfter || 0) + Math.random() / 2);
      if ((waitedMs += pauseMs) > BUSY_MS) throw new RateLimited(`the gateway ${this.name} says that this address asks too much`, "rate-limited");
      await sleep(pauseMs, request.signal ?? undefined);
    }
  }

  async #exchange(target: string, request: RequestInit, waitMs: number): Promise<Answer> {
    request.signal?.throwIfAborted();
    const connection = new AbortController();
    const { signal } = connection;
    const hangUp = () => connection.abort();
    const timer = setTimeout(hangUp, this.#answerMs + waitMs);
    request.signal?.addEventListener("abort", hangUp);
    let reader: ReadableStreamDefaultReader<Uint8Array> | undefined;
    let text = "";
    try {
      const response = await unlessAborted(fetchAbortably(this.#base + target, { ...request, ...GUARDED }, signal), signal);
      reader = response.body?.getReader();
      const decoder = new TextDecoder();
      for (let piece; reader && text.length < LARGEST_ANSWER && !(piece = await unlessAborted(reader.read(), signal)).done; ) {
        text += decoder.decode(piece.value, { stream: true });
      }
      return { status: response.status, text, retryAfter: Number(response.headers.get("Retry-After")) };
    } catch (error) {
      request.signal?.throwIfAborted();
      // The newest ids come first. So a list that breaks off, as on a thin line, counts as one that was cut.
      if (target.startsWith("/v1/ids") && text.includes("}")) return { status: 200, text: `${text.slice(0, text.lastIndexOf("}"))}}],"more":true}`, retryAfter: 0 };
      throw new TimedOut(`no answer from the gateway ${this.name} (${printable(causeOf(error))})`);
    } finally {
      clearTimeout(timer);
      request.signal?.removeEventListener("abort", hangUp);
      reader?.cancel().catch(() => undefined);
    }
  }
}
