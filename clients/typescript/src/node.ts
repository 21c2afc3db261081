// A node's HTTP API, for wallets and shops.
import type { Account, Problem, ShopEvent, Status, Transaction } from "./answers.js";
import { LarkspurError, NotPaid, Refused, TimedOut } from "./errors.js";
import type { Payment } from "./payment.js";
import { Busy, type NodeOptions, type Patience, Transport, patience, sleep } from "./transport.js";

const POLL_MS = 200;
const LARGEST_BATCH = 1000;

export interface Expected {
  payee: string;
  /** At least this much. */
  amount: bigint;
  /** How long to listen for a double spend; 10,000 by default. */
  coveredForMs?: number;
  /** By default it waits for ever. */
  timeoutMs?: number;
  signal?: AbortSignal;
}

export class LarkspurNode {
  readonly #http: Transport;

  /** `api` is HOST:PORT or a URL. */
  constructor(api = "127.0.0.1:7401", options: NodeOptions = {}) {
    this.#http = new Transport(api, options);
  }

  async status(): Promise<Status> {
    return JSON.parse(await this.#get("/v1/status"));
  }

  async account(key: string): Promise<Account> {
    // As JSON numbers, these two would lose digits beyond 53 bits.
    const text = await this.#get(`/v1/accounts/${encodeURIComponent(key)}`);
    const account = JSON.parse(text.replace(/("(?:balance|next_nonce)":)(\d+)/g, '$1"$2"'));
    return { ...account, balance: BigInt(account.balance), next_nonce: BigInt(account.next_nonce) };
  }

  /** Undefined if the node knows no such payment. */
  transaction(id: string): Promise<Transaction | undefined> {
    return this.#transaction(id, this.#http.usualPatience());
  }

  /** Gives its id once the node has it on disk. A retry sends the same bytes, so it can't pay twice. */
  async submit(payment: Payment): Promise<string> {
    const [result] = await this.submitBatch([payment]);
    if (typeof result !== "string") throw result;
    return result;
  }

  /** For each payment, in order: its id, or the error that `submit` would have thrown. */
  async submitBatch(payments: readonly Payment[]): Promise<(string | LarkspurError)[]> {
    if (!payments.every((payment) => payment.hex)) throw new TypeError("not a Payment; readPayment(hex) makes one from saved hex");
    const items = payments.map(({ hex }) => ({ hex, tries: 0, result: undefined as string | Refused | undefined }));
    const sendTheRest = async () => {
      for (const rest = items.filter((item) => !item.result); rest.length > 0; ) {
        const batch = rest.splice(0, LARGEST_BATCH);
        for (const item of batch) item.tries++;
        const body = JSON.stringify({ transactions: batch.map((item) => item.hex) });
        const answers: ({ id: string } | Problem)[] = JSON.parse(await this.#http.text("/v1/transactions/batch", body)).results;
        let busy: Refused | undefined;
        for (const [index, item] of batch.entries()) {
          const answer = answers[index]!;
          const result = "id" in answer ? answer.id : new Refused(answer, item.tries > 1);
          if (result instanceof Refused && result.status === 503) busy = result;
          else item.result = result;
        }
        if (busy) throw new Busy(busy);
      }
    };
    const failure = await this.#http.retry(sendTheRest, this.#http.usualPatience()).catch((error: unknown) => {
      if (error instanceof LarkspurError) return error;
      throw error;
    });
    return items.map((item) => item.result ?? (failure as LarkspurError));
  }

  /** Makes the node record this key's events from now on. Call it before a customer gets the key. */
  async follow(payee: string): Promise<void> {
    await this.#get(`/v1/events?${new URLSearchParams({ payee, limit: "1" })}`);
  }

  /**
   * Each event of this key's payments, once and in order, for ever, however often the node restarts.
   * Save each event's `cursor` with its effect, and give the last as `after` when your own program restarts.
   */
  async *events(payee: string, { after, signal }: { after?: string; signal?: AbortSignal } = {}): AsyncGenerator<ShopEvent> {
    for (;;) {
      const query = new URLSearchParams(after ? { payee, after } : { payee });
      try {
        for await (const data of this.#http.stream(`/v1/events?${query}`, signal)) {
          const event: ShopEvent = JSON.parse(data);
          after = event.cursor;
          yield event;
        }
      } catch (error) {
        await this.#http.pauseOrThrow(error, patience(Infinity, signal));
      }
    }
  }

  /** Whether this is the cursor of the key's newest event, so that no later one takes back what it said. */
  async isUpToDate(payee: string, cursor: string): Promise<boolean> {
    const query = new URLSearchParams({ payee, after: cursor, limit: "1" });
    return JSON.parse(await this.#get(`/v1/events?${query}`)).events.length === 0;
  }

  /**
   * Waits until the expected payment is confirmed, or has been covered for long enough.
   * Throws NotPaid if it is replaced, expires, or is not the expected payment.
   */
  async waitUntilSafe(id: string, expected: Expected): Promise<Transaction> {
    const until = patience(expected.timeoutMs ?? Infinity, expected.signal);
    const [payee, amount] = [expected.payee.toLowerCase(), BigInt(expected.amount)];
    const longEnough = Math.max(1, expected.coveredForMs ?? 10_000); // 0 also means that it is not covered at all
    for (; ; await sleep(POLL_MS, until.signal)) {
      const payment = await this.#transaction(id, until); // one that is on its way is unknown
      if (payment?.state === "replaced" || payment?.state === "expired") {
        throw new NotPaid(`payment ${id} is ${payment.state}`);
      }
      if (payment?.amount !== undefined) {
        if (payment.payee !== payee || BigInt(payment.amount) < amount) {
          throw new NotPaid(`payment ${id} pays ${payment.amount} to ${payment.payee}`);
        }
        if (payment.state === "confirmed" || (payment.covered_for_ms ?? 0) >= longEnough) return payment;
      }
      if (performance.now() > until.deadline) throw new TimedOut(`payment ${id} is not safe to ship yet`);
    }
  }

  async #transaction(id: string, until: Patience): Promise<Transaction | undefined> {
    try {
      return JSON.parse(await this.#get(`/v1/transactions/${encodeURIComponent(id)}`, until));
    } catch (error) {
      if (error instanceof Refused && error.code === "not-found") return undefined;
      throw error;
    }
  }

  #get(target: string, until = this.#http.usualPatience()): Promise<string> {
    return this.#http.retry(() => this.#http.text(target, undefined, until.signal), until);
  }
}
