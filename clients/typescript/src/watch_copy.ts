// A watch's keys at one node. They are sent in the background, so that a node which fails holds up no caller.
import type { Status } from "./answers.js";
import { Refused } from "./errors.js";
import type { LarkspurNode } from "./node.js";

const MOST_KEYS = 10_000; // in one request
const RETRY_MS = 500;
const [LOOK_MS, LEAD_MS] = [1000, 5000]; // between two looks at a spare's height, and for which it may be ahead
const STATUS_MS = 6000; // for which one counts; longer than a page may take

export function isNotFound(error: unknown): boolean {
  return error instanceof Refused && error.code === "not-found";
}

/** Wakes those who wait for some copy of a watch to change. */
export class Changes {
  readonly #waiting = new Set<() => void>();

  notify(): void {
    for (const wake of [...this.#waiting]) wake();
  }

  /** For `ms` at most. A wait `inBackground` keeps no program from ending. */
  wait(ms: number, inBackground = false): Promise<void> {
    return new Promise((resolve) => {
      const wake = () => {
        clearTimeout(timer);
        this.#waiting.delete(wake);
        resolve();
      };
      const timer = setTimeout(wake, ms);
      if (inBackground) (timer as unknown as { unref?: () => void }).unref?.();
      this.#waiting.add(wake);
    });
  }
}

export class Copy {
  readonly path: string;
  failure: Error | undefined; // until the node has taken all that it was owed
  asked = 0; // it has all that was owed at some moment once `done` reaches the `asked` of then
  done = 0;
  failedRounds = 0;
  #owed = new Map<string, boolean>();
  readonly #leaving = new Map<string, { height: number; at: number }>(); // keys, and from when each may go
  #status: { at: number; status: Status } | undefined;
  #lookedAt = -Infinity;
  #height = Infinity;
  #lead = { height: 0, at: Infinity }; // that it has risen to
  #sentAt = Infinity;
  #hasBegun = false;
  #wantsStatus = false;
  #isWorking = false;
  #stops = false;

  constructor(readonly node: LarkspurNode, name: string, readonly fresh: ReadonlySet<string>, readonly changed: Changes) {
    this.path = `/v1/watches/${encodeURIComponent(name)}`;
  }

  /** Adds or removes keys. Even none begin the watch. */
  owe(keys: readonly string[], watched: boolean): void {
    for (const key of keys) {
      this.#owed.set(key, watched);
      this.#leaving.delete(key);
    }
    this.#ask();
  }

  /** A node that lags must first see these keys' sales, or it could not tell of a fork that takes them back. */
  removeAt(times: ReadonlyMap<string, number>, height: number): void {
    for (const [key, at] of times) this.#leaving.set(key, { height, at });
    this.#ask();
  }

  /** It asks for a newer one, and does not wait for that. */
  recentStatus(): Status | undefined {
    this.#wantsStatus = true;
    this.#ask();
    return this.#status && performance.now() < this.#status.at + STATUS_MS && !this.failure ? this.#status.status : undefined;
  }

  /** Whether it rose above this height a while ago. One that only stands higher may be stuck on a lost branch. */
  outruns(height: number): boolean {
    const now = performance.now();
    if (now >= this.#lookedAt + LOOK_MS) {
      this.#lookedAt = now;
      const status = this.recentStatus();
      if (status?.watching) {
        if (status.chain.height > this.#height && this.#lead.height <= height) this.#lead = { height: status.chain.height, at: now };
        this.#height = status.chain.height;
      }
    }
    return height < this.#lead.height && this.#lead.height <= this.#height && now >= this.#lead.at + LEAD_MS;
  }

  fail(why: Error): void {
    [this.failure, this.#status] = [why, undefined];
    this.#hasBegun &&= !isNotFound(why);
    this.#ask();
  }

  /** For how many milliseconds a request has had no answer. */
  silence(): number {
    return performance.now() - this.#sentAt;
  }

  /** Drops all that is owed. On return, no request is on its way. */
  async forget(): Promise<void> {
    this.#stops = true;
    while (this.#isWorking) await this.changed.wait(RETRY_MS);
    this.#owed.clear();
    this.#leaving.clear();
    [this.done, this.failure] = [this.asked, undefined];
    this.#hasBegun = this.#stops = false;
  }

  #ask(): void {
    this.asked += 1;
    this.changed.notify();
    if (!this.#isWorking) void this.#work();
  }

  async #work(): Promise<void> {
    this.#isWorking = true;
    while (!this.#stops && (this.done < this.asked || this.#leaving.size > 0)) {
      const asked = this.asked;
      try {
        await this.#sendRound();
        [this.done, this.failure] = [asked, undefined];
      } catch (why) {
        this.failedRounds += 1;
        this.fail(why as Error); // a caller throws it, if no node does better
      }
      this.changed.notify();
      const until = performance.now() + RETRY_MS;
      while ((this.done === this.asked || this.failure) && performance.now() < until) {
        await this.changed.wait(until - performance.now(), true);
      }
    }
    this.#isWorking = false;
    this.changed.notify();
  }

  /** It begins no watch before it must, since a wiped node should get its snapshot first. */
  async #sendRound(): Promise<void> {
    if ((this.failure && this.#owed.size > 0) || !this.#hasBegun) {
      await this.#request("POST", `${this.path}/keys`, {}); // a large request would take much longer to fail
      this.#hasBegun = true;
    }
    await this.#deliver();
    if (!this.#wantsStatus && this.#leaving.size === 0 && !this.failure) return;
    this.#wantsStatus = false;
    const status = await this.#request<Status>("GET", "/v1/status");
    this.#status = { at: performance.now(), status };
    if (!status.watching || status.missed_payments) return;
    for (const [key, { height, at }] of this.#leaving) {
      if (height > status.chain.height || at > this.#status.at) continue;
      this.#leaving.delete(key);
      this.#owed.set(key, false);
    }
    await this.#deliver();
  }

  async #deliver(): Promise<void> {
    const sending = this.#owed;
    this.#owed = new Map();
    const [inTime, late]: [string[], string[]] = [[], []];
    for (const [key, watched] of sending) (watched && !this.fresh.has(key) ? late : inTime).push(key);
    try {
      for (const group of [inTime, late]) {
        for (let start = 0; start < group.length; start += MOST_KEYS) {
          const keys = group.slice(start, start + MOST_KEYS);
          const [add, remove] = [keys.filter((key) => sending.get(key)), keys.filter((key) => !sending.get(key))];
          await this.#request("POST", `${this.path}/keys`, { add, remove, fresh: add.every((key) => this.fresh.has(key)) });
          for (const key of keys) sending.delete(key);
        }
      }
    } finally {
      for (const [key, watched] of sending) if (!this.#owed.has(key)) this.#owed.set(key, watched);
    }
  }

  async #request<T>(method: string, target: string, body?: object): Promise<T> {
    this.#sentAt = performance.now();
    try {
      return await this.node.request<T>(method, target, body, 0);
    } finally {
      this.#sentAt = Infinity;
    }
  }
}
