// HTTP to a node. Every request is safe to repeat, so each is retried while the node is down or busy.
import { checkedToken, checkedUrl } from "./access.js";
import { Refused, TimedOut } from "./errors.js";
import { causeOf, fetchAbortably, unlessAborted } from "./fetching.js";

const ANSWER_MS = 5_000;
const UPLOAD_MS = 60_000; // the most that the node allows a batch
const SLOW_BYTES_PER_MS = 4;
const STREAM_MS = 30_000; // a quiet stream has a comment every 10 s
const SAVE_MS = 600_000; // for which a node may be silent while it saves a step
const RETRY_MS = 1_000;

export interface NodeOptions {
  /** The API's bearer token. A function is asked for it again after a 401, since a wiped node makes a new one. */
  token?: string | (() => string);
  /** For how long a request is retried; 30,000 by default. It may be Infinity. */
  timeoutMs?: number;
  onRetry?: (why: Error) => void;
}

/** When to stop trying. */
export interface Patience {
  deadline: number;
  signal?: AbortSignal;
}

/** A failure that will pass. */
export class Busy extends Error {
  readonly code?: string;

  constructor(why: string | Refused, readonly pauseMs = RETRY_MS) {
    super(typeof why === "string" ? why : why.message);
    if (why instanceof Refused) this.code = why.code;
  }
}

function uploadMs(bytes: number): number {
  return Math.min(UPLOAD_MS, bytes / SLOW_BYTES_PER_MS);
}

export function patience(timeoutMs: number, signal?: AbortSignal): Patience {
  return { deadline: performance.now() + timeoutMs, signal };
}

export async function sleep(ms: number, signal?: AbortSignal): Promise<void> {
  signal?.throwIfAborted();
  await new Promise<void>((resolve) => {
    const wake = () => {
      clearTimeout(timer);
      signal?.removeEventListener("abort", wake);
      resolve();
    };
    const timer = setTimeout(wake, ms);
    signal?.addEventListener("abort", wake);
  });
  signal?.throwIfAborted();
}

/** Behind a proxy, an answer may end with its connection. Then only this shows that it was cut short. */
function documentIn(text: string, ...members: string[]) {
  try {
    const document = JSON.parse(text);
    if (document && typeof document === "object" && members.every((member) => member in document)) return document;
  } catch {}
  throw new Busy("the answer was cut short, or is not a node's");
}

async function refusal(response: Response, token: string): Promise<Error> {
  const { status, headers } = response;
  const page = await response.text();
  const text = token ? page.split(token).join("(the token)") : page; // a proxy's page may quote the request
  const fromNode = headers.get("Content-Type")?.includes("application/problem+json"); // and not from a proxy
  const fromProxy = { status, code: `http-${status}`, detail: text.slice(0, 200) };
  const refused = new Refused(fromNode ? documentIn(text, "status", "code", "detail") : fromProxy);
  if (status < 500 && status !== 408 && status !== 429) return refused;
  return new Busy(refused, Number(headers.get("Retry-After")) * 1000 || RETRY_MS);
}

export class Transport {
  readonly #url: URL;
  readonly #readToken: () => string;
  #token: string;
  readonly #options: NodeOptions;

  constructor(api: string, options: NodeOptions) {
    this.#url = checkedUrl(api);
    this.#readToken = () => checkedToken(typeof options.token === "function" ? options.token() : options.token);
    this.#token = this.#readToken();
    this.#options = options;
  }

  get address(): string {
    return this.#url.host + this.#url.pathname.replace(/\/$/, "");
  }

  /** It grows with the `bytes` to send, or one try on a dead connection would use it up. */
  usualPatience(bytes = 0): Patience {
    return patience((this.#options.timeoutMs ?? 30_000) + uploadMs(bytes));
  }

  /** One attempt at a GET, or at a POST if there is a JSON `body`. It gives a whole JSON document. */
  async text(target: string, body?: string, signal?: AbortSignal): Promise<string> {
    const post = { method: "POST", body, headers: { "Content-Type": "application/json" } };
    const waitMs = ANSWER_MS + uploadMs(body?.length ?? 0);
    let text = "";
    for await (const piece of this.#pieces(target, body === undefined ? {} : post, waitMs, signal)) text += piece;
    documentIn(text);
    return text;
  }

  /** One attempt at a request whose answer has no body. */
  async send(method: string, target: string, body?: string): Promise<void> {
    const request = { method, body, headers: { "Content-Type": "application/json" } };
    for await (const _ of this.#pieces(target, request, ANSWER_MS + uploadMs(body?.length ?? 0))) throw new Busy("the answer is not a node's");
  }

  /** One attempt at a request whose body may be a stream of any length. It gives a whole JSON document, or the stream's own error. */
  async upload(method: string, target: string, body: string | AsyncGenerator<string>, signal?: AbortSignal): Promise<string> {
    const failures: unknown[] = [];
    let [text, progressAt] = ["", performance.now()];
    const streamOf = (pieces: AsyncGenerator<string>) => new ReadableStream({
      async pull(controller) {
        const piece = await pieces.next().catch((error) => Promise.reject((failures[0] = error)));
        progressAt = performance.now();
        if (piece.done) controller.close();
        else controller.enqueue(new TextEncoder().encode(piece.value));
      },
    });
    // To follow a redirection, `fetch` would keep a copy of the whole stream.
    const request = typeof body === "string"
      ? { method, body, headers: { "Content-Type": "application/json" } }
      : { method, body: streamOf(body), headers: { "Content-Type": "application/x-ndjson" }, duplex: "half", redirect: "error" as const, window: null };
    try {
      for await (const piece of this.#pieces(target, request, SAVE_MS, signal, () => progressAt)) text += piece;
    } catch (error) {
      throw failures.length ? failures[0] : error;
    } finally {
      if (typeof body !== "string") body.return(undefined).catch(() => {});
    }
    documentIn(text, "version");
    return text;
  }

  /** The data of each server-sent event on one connection. It always ends by throwing. */
  async *stream(target: string, signal?: AbortSignal): AsyncGenerator<string> {
    let unfinished = "";
    for await (const piece of this.#pieces(target, { headers: { Accept: "text/event-stream" } }, STREAM_MS, signal)) {
      const lines = (unfinished + piece).split("\n");
      unfinished = lines.pop() ?? "";
      yield* lines.filter((line) => line.startsWith("data:")).map((line) => line.slice(5));
    }
    throw new Busy("the stream ended");
  }

  async retry<T>(attempt: () => Promise<T>, patience: Patience): Promise<T> {
    for (;;) {
      try {
        return await attempt();
      } catch (error) {
        await this.pauseOrThrow(error, patience);
      }
    }
  }

  async pauseOrThrow(error: unknown, { deadline, signal }: Patience): Promise<void> {
    signal?.throwIfAborted();
    if (!(error instanceof Busy)) throw error;
    if (performance.now() + error.pauseMs > deadline) {
      throw new TimedOut(`gave up on the node at ${this.#url.host}: ${error.message}`, error.code);
    }
    this.#options.onRetry?.(error);
    await sleep(error.pauseMs, signal);
  }

  /** The body of a 200, as it comes. The node may be silent for `silenceMs` at a time, from when it last read of the request. */
  async *#pieces(target: string, request: RequestInit, silenceMs: number, signal?: AbortSignal, readAt = () => -Infinity): AsyncGenerator<string> {
    const headers = new Headers(request.headers);
    const connection = new AbortController();
    const hangUp = () => connection.abort();
    // Not every `fetch` notices an abort.
    const inTime = <T>(step: Promise<T>) => {
      const unlessItReads = () => {
        const leftMs = readAt() + silenceMs - performance.now();
        if (leftMs > 0) timer = setTimeout(unlessItReads, leftMs);
        else hangUp();
      };
      let timer = setTimeout(unlessItReads, silenceMs);
      return unlessAborted(step, connection.signal).finally(() => clearTimeout(timer));
    };
    let answer: Promise<Response> | undefined;
    let reader: ReadableStreamDefaultReader<Uint8Array> | undefined;
    signal?.throwIfAborted();
    signal?.addEventListener("abort", hangUp);
    try {
      const token = this.#token;
      if (token) headers.set("Authorization", `Bearer ${token}`);
      answer = fetchAbortably(this.#url.href.replace(/\/$/, "") + target, { ...request, headers }, connection.signal);
      const response = await inTime(answer);
      if (response.status === 204) return;
      if (response.status === 401 && (this.#token = this.#readToken() || token) !== token) throw new Busy("the node has a new token");
      if (response.status !== 200 || !response.body) throw await inTime(refusal(response, token));
      reader = response.body.getReader();
      const decoder = new TextDecoder();
      for (let piece; !(piece = await inTime(reader.read())).done; ) yield decoder.decode(piece.value, { stream: true });
    } catch (error) {
      if (error instanceof Refused || error instanceof Busy) throw error;
      throw new Busy(`no answer (${causeOf(error)})`);
    } finally {
      signal?.removeEventListener("abort", hangUp);
      hangUp();
      (reader?.cancel() ?? answer?.then((late) => late.body?.cancel()))?.catch(() => {});
    }
  }
}
