// A node's HTTP API, for wallets and shops.
import type { Account, Fees, PoolChange, Problem, ShopEvent, Status, Terms, Transaction } from "./answers.js";
import type { Backend, State } from "./backend.js";
import { mayTravel, NOT_KEPT, noteRefusal, noteTry } from "./doubt.js";
import { Forgotten, LarkspurError, NotPaid, Refused, TimedOut } from "./errors.js";
import type { Payment } from "./payment.js";
import { Busy, type NodeOptions, type Patience, Transport, patience, sleep } from "./transport.js";

const POLL_MS = 200;
const LATE_BLOCK_MS = 65_000; // a node's clock may be a minute fast, and a block may take 5 s to reach it
const LONGEST_LIFE_MS = 70 * 60_000; // no node takes a payment that expires later than this
const LARGEST_BATCH = 1000;
const LARGEST_LOOKUP = 10_000;

/** What a block after this `height` could confirm in this order, the best-paying first. */
export interface Best<Entry> {
  height: number;
  entries: Entry[];
}

export interface Expected {
  payee: string;
  /** At least this much. */
  amount: bigint;
  /** With this, a pledge counts only once it is that old, and the node knows of no rival. */
  coveredForMs?: number;
  /** By default it waits for ever. */
  timeoutMs?: number;
  signal?: AbortSignal;
}

export interface Resuming {
  /** The last `cursor` that was dealt with. */
  after?: string;
  signal?: AbortSignal;
}

/** Undefined if its ledger may lack a fork. Behind a balancer, only the lookup's own answer can tell. */
export function firmState(lookup?: Transaction): State | undefined {
  return lookup?.current === false ? undefined : lookup?.state;
}

function termsOf(answer?: Partial<Terms>): Terms | undefined {
  if (answer?.amount === undefined) return undefined;
  const { payer, payee, amount, fee, nonce, expiry, hex } = answer as Terms;
  return { payer, payee, amount, fee, nonce, expiry, hex };
}

function accountOf(text: string): Account {
  // As JSON numbers, these would lose digits beyond 53 bits.
  const account = JSON.parse(text.replace(/("(?:balance|next_nonce|available|pending_nonce)":)(\d+)/g, '$1"$2"'));
  for (const name of ["balance", "next_nonce", "available", "pending_nonce"]) if (name in account) account[name] = BigInt(account[name]);
  return account;
}

export class LarkspurNode implements Backend {
  readonly #http: Transport;
  #run?: string; // of the node that last told an account. An older node's is empty.

  /** `api` is HOST:PORT or a URL. */
  constructor(api = "127.0.0.1:7401", options: NodeOptions = {}) {
    this.#http = new Transport(api, options);
  }

  get address(): string {
    return this.#http.address;
  }

  async status(): Promise<Status> {
    return JSON.parse(await this.#get("/v1/status"));
  }

  async account(key: string): Promise<Account> {
    const account = accountOf(await this.#get(`/v1/accounts/${encodeURIComponent(key)}`));
    this.#run = account.run ?? "";
    return account;
  }

  async fees(): Promise<Fees> {
    return JSON.parse(await this.#get("/v1/fees"));
  }

  best(maxBytes: number): Promise<Best<{ id: string } & Terms>>;
  best(maxBytes: number, options: { idsOnly: boolean }): Promise<Best<{ id: string }>>;
  async best(maxBytes: number, { idsOnly } = { idsOnly: false }): Promise<Best<{ id: string }>> {
    return JSON.parse(await this.#get(`/v1/pool/best?max_bytes=${maxBytes}${idsOnly ? "&hex=false&terms=false" : ""}`));
  }

  /** The hex of those that are `found` in the pool, and the ids that are `missing`, each in the order given. */
  async lookup(ids: readonly string[]): Promise<{ found: string[]; missing: string[] }> {
    const all = { found: [] as string[], missing: [] as string[] };
    for (let start = 0; start < ids.length; start += LARGEST_LOOKUP) {
      const body = JSON.stringify({ ids: ids.slice(start, start + LARGEST_LOOKUP) });
      const ask = () => this.#http.text("/v1/transactions/lookup", body);
      const part: typeof all = JSON.parse(await this.#http.retry(ask, this.#http.usualPatience(body.length)));
      all.found.push(...part.found);
      all.missing.push(...part.missing);
    }
    return all;
  }

  /** Undefined if the node knows no such payment. */
  transaction(id: string): Promise<Transaction | undefined> {
    return this.#lookUp(id, this.#http.usualPatience()).then(({ payment }) => payment);
  }

  async state(id: string): Promise<State> {
    const found = await this.transaction(id);
    return !found || found.outcome === "unknown" ? "unknown" : found.state;
  }

  /** Gives its id once the node has it on disk. A retry sends the same bytes, so it can't pay twice. */
  async submit(payment: Payment, options: { replace?: boolean } = {}): Promise<string> {
    const [result] = await this.submitBatch([payment], options);
    if (typeof result !== "string") throw result;
    return result;
  }

  /** For each payment, in order: its id, or the error that `submit` would have thrown. */
  async submitBatch(payments: readonly Payment[], { replace = false } = {}): Promise<(string | LarkspurError)[]> {
    if (!payments.every((payment) => payment.hex)) throw new TypeError("not a Payment; readPayment(hex) makes one from saved hex");
    const items = payments.map((payment) => ({ payment, result: undefined as string | Refused | undefined }));
    const sendTheRest = async () => {
      let busy: Refused | undefined;
      if (payments[0]) this.#run ??= await this.#askForRun(payments[0].payer);
      for (const rest = items.filter((item) => !item.result); rest.length > 0; ) {
        const batch = rest.splice(0, LARGEST_BATCH);
        for (const [index, result] of (await this.#send(batch.map((item) => item.payment), replace, this.#run ?? "")).entries()) {
          if (result instanceof Refused && result.status >= 500) busy = result;
          else batch[index]!.result = result;
        }
      }
      if (busy) throw new Busy(busy);
    };
    const bytes = payments.reduce((sum, payment) => sum + payment.hex.length, 0);
    const failure = await this.#http.retry(sendTheRest, this.#http.usualPatience(bytes)).catch((error: unknown) => {
      if (error instanceof LarkspurError) return error;
      throw error;
    });
    return items.map(({ payment, result = failure as LarkspurError }) =>
      result instanceof Refused ? new Refused(result.problem, mayTravel(payment.id, result.code)) : result,
    );
  }

  /** Makes the node record this key's events from now on. Call it before a customer gets the key. */
  async follow(payee: string): Promise<void> {
    await this.#get(`/v1/events?${new URLSearchParams({ payee, limit: "1" })}`);
  }

  /**
   * Each event of this key's payments, once and in order, for ever, however often the node restarts.
   * Save each event's `cursor` with its effect, and give the last as `after` when your own program restarts.
   */
  events(payee: string, from: Resuming = {}): AsyncGenerator<ShopEvent> {
    return this.#stream("/v1/events", { payee }, from);
  }

  /**
   * What it takes to keep an exact copy of the pool's open payments, for ever. Start with an empty copy.
   * `added` and `reopened` put a payment in, `removed` takes it out if it is there, and `reset` empties the copy.
   */
  poolChanges(from: Resuming = {}): AsyncGenerator<PoolChange> {
    return this.#stream("/v1/pool/changes", {}, from);
  }

  async *#stream<T extends { cursor: string }>(path: string, parameters: Record<string, string>, { after, signal }: Resuming): AsyncGenerator<T> {
    for (;;) {
      const query = new URLSearchParams(after ? { ...parameters, after } : parameters);
      try {
        for await (const data of this.#http.stream(`${path}?${query}`, signal)) {
          const event: T = JSON.parse(data);
          after = event.cursor;
          yield event;
        }
      } catch (error) {
        await this.#http.pauseOrThrow(error, patience(Infinity, signal));
      }
    }
  }

  /** Whether this is the cursor of the key's newest event, and no block that the node lacks takes that back. */
  async isUpToDate(payee: string, cursor: string): Promise<boolean> {
    const query = new URLSearchParams({ payee, after: cursor, limit: "1" });
    const until = this.#http.usualPatience();
    return this.#holdsAtACurrentLedger(async () => JSON.parse(await this.#get(`/v1/events?${query}`, until)).events.length === 0, until);
  }

  /**
   * Waits until the expected payment is pledged or confirmed.
   * Throws NotPaid if it is replaced, expires unpaid, or is not the expected payment.
   * Throws Forgotten if it is too old for the node to tell.
   */
  async waitUntilSafe(id: string, expected: Expected): Promise<Transaction> {
    const until = patience(expected.timeoutMs ?? Infinity, expected.signal);
    const [payee, amount] = [expected.payee.toLowerCase(), BigInt(expected.amount)];
    let terms: Terms | undefined;
    let watchedSince = Infinity;
    const expiredBy = performance.now() + LONGEST_LIFE_MS;
    const isSurely = (state: State) => this.#holdsAtACurrentLedger(async () => firmState((await this.#lookUp(id, until)).payment) === state, until);
    for (let allFetched = false; ; await sleep(POLL_MS, until.signal)) {
      const { payment, outcome } = await this.#lookUp(id, until); // one that is on its way is not found
      if (payment?.waiting_for === "no-watch") await this.follow(payee); // a node fetches pledges only while it follows a key
      const status = payment?.state === "expired" ? JSON.parse(await this.#get("/v1/status", until)) : undefined;
      if (payment?.state === "replaced" && (await isSurely("replaced"))) throw new NotPaid(`payment ${id} is replaced`);
      // `confirmed` can follow `expired`, until the node has every block from before the expiry.
      watchedSince = status?.watching ? Math.min(watchedSince, performance.now()) : Infinity;
      if (performance.now() >= watchedSince + LATE_BLOCK_MS) throw await this.#endOfExpired(id, terms ?? termsOf(payment), until);
      // The node has no terms after the expiry, nor while it fetches a payment that it knows only from a block.
      terms ??= termsOf(payment);
      if (payment?.state === "confirmed" && !terms) {
        if (allFetched) terms = await this.#termsInEvents(payment.id, payee, until);
        else if ((allFetched = !JSON.parse(await this.#get("/v1/status", until)).missed_payments)) continue;
      }
      if (terms) {
        if (terms.payee !== payee || BigInt(terms.amount) < amount) {
          throw new NotPaid(`payment ${id} pays ${terms.amount} to ${terms.payee}`);
        }
        const isPledged = payment?.pledged && payment.state !== "replaced" && payment.state !== "expired";
        if (isPledged && (payment.covered_for_ms ?? 0) >= (expected.coveredForMs ?? 0)) return { ...terms, ...payment };
        if (payment?.state === "confirmed" && (await isSurely("confirmed"))) return { ...terms, ...payment };
      }
      const hasExpired = terms ? Date.now() >= terms.expiry * 60_000 : performance.now() >= expiredBy;
      if (outcome === "unknown") throw await this.#endOfExpired(id, undefined, until);
      if (!payment && hasExpired) throw new Forgotten(`the node has forgotten payment ${id}; go by its events`);
      const reason = payment?.waiting_for ? `; it waits for: ${payment.waiting_for}` : "";
      if (performance.now() > until.deadline) throw new TimedOut(`payment ${id} is not safe to ship yet${reason}`);
    }
  }

  /** Any GET, or a change that is safe to repeat and is answered with `204`. `timeoutMs` replaces the usual one. */
  async request<T = void>(method: string, target: string, body?: object, timeoutMs?: number): Promise<T> {
    const until = timeoutMs === undefined ? this.#http.usualPatience() : patience(timeoutMs);
    if (method === "GET") return JSON.parse(await this.#get(target, until));
    return (await this.#http.retry(() => this.#http.send(method, target, body && JSON.stringify(body)), until)) as T;
  }

  /** A node that starts before its chain's software, or from a backup, may lack a fork. */
  async #holdsAtACurrentLedger(ask: () => Promise<boolean>, until: Patience): Promise<boolean> {
    const isCurrent = async () => JSON.parse(await this.#get("/v1/status", until)).chain?.current !== false;
    return (await isCurrent()) && (await ask()) && isCurrent();
  }

  /** A node that was away for long may never hear what spent the nonce. */
  async #endOfExpired(id: string, terms: Terms | undefined, until: Patience): Promise<Error> {
    if (terms) {
      const account = accountOf(await this.#get(`/v1/accounts/${terms.payer}`, until));
      if (account.watching && account.next_nonce <= BigInt(terms.nonce)) return new NotPaid(`payment ${id} is expired`);
    }
    return new Forgotten(`payment ${id} has expired, and the node can't say whether it was paid; ask the chain`);
  }

  async #termsInEvents(id: string, payee: string, until: Patience): Promise<Terms | undefined> {
    for (let page = { events: [] as ShopEvent[], next_after: "" }; ; ) {
      page = JSON.parse(await this.#get(`/v1/events?${new URLSearchParams({ payee, after: page.next_after })}`, until));
      if (page.events.length === 0) throw new Forgotten(`payment ${id} is confirmed, but the node can't say whom it paid; ask the chain`);
      for (const event of page.events) if (event.type === "seen" && event.id === id) return termsOf(event);
    }
  }

  /** One try. For each payment: its id, or its refusal. */
  /** One try, which may fail: a proxy may pass on nothing but submissions. */
  async #askForRun(payer: string): Promise<string | undefined> {
    try {
      return accountOf(await this.#http.text(`/v1/accounts/${payer}`)).run ?? "";
    } catch (error) {
      if (error instanceof Refused && error.status !== 401) return "";
      if (error instanceof Busy) return undefined;
      throw error;
    }
  }

  /** One try, which only that `run` of a node may take. */
  async #send(payments: readonly Payment[], replace: boolean, run: string): Promise<(string | Refused)[]> {
    for (const { id } of payments) noteTry(id);
    const body = JSON.stringify({ transactions: payments.map((payment) => payment.hex) });
    const query = String(new URLSearchParams({ ...(replace && { replace: "true" }), ...(run && { run }) }));
    let text: string;
    try {
      text = await this.#http.text(`/v1/transactions/batch${query && `?${query}`}`, body);
    } catch (error) {
      if (run && error instanceof Refused && error.field === "run") {
        this.#run = error.problem.run ?? ""; // it is another node
        return await this.#send(payments, replace, "");
      }
      throw error;
    }
    const answers: ({ id: string } | Problem)[] | undefined = JSON.parse(text).results;
    if (answers?.length !== payments.length) throw new Busy("the answer is not a node's");
    return answers.map((answer, index) => {
      if ("id" in answer) return answer.id;
      const isForGood = answer.status < 500 || NOT_KEPT.includes(answer.code);
      if (isForGood && run === answer.run) noteRefusal(payments[index]!.id);
      return new Refused(answer);
    });
  }

  async #lookUp(id: string, until: Patience): Promise<{ payment?: Transaction; outcome?: "unknown" }> {
    try {
      const payment: Transaction = JSON.parse(await this.#get(`/v1/transactions/${encodeURIComponent(id)}`, until));
      return { payment, outcome: payment.outcome };
    } catch (error) {
      if (error instanceof Refused && error.code === "not-found") return { outcome: error.problem.outcome };
      throw error;
    }
  }

  #get(target: string, until = this.#http.usualPatience()): Promise<string> {
    return this.#http.retry(() => this.#http.text(target, undefined, until.signal), until);
  }
}
