// The network, for a wallet with no node. src/cli/gateway_backend.hpp has the rules, and their reasons.
import { blake2b } from "@noble/hashes/blake2";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils";
import type { Account, Fees } from "./answers.js";
import type { Backend, State } from "./backend.js";
import { noteTry } from "./doubt.js";
import { LarkspurError, Refused, TimedOut } from "./errors.js";
import { Gateway, type Page, type Quote, WHOLE_ID_BITS } from "./gateway.js";
import { type Key, keyBytes, LATE_BLOCK_MINUTES, type Payment } from "./payment.js";
import { sleep } from "./transport.js";

const MOST_GATEWAYS = 6;
const [TRIES, RETRY_MS] = [4, 1_000];
const [EARLIEST_CHECK_MS, LATEST_CHECK_MS, SECOND_CHECK_MS, CHECK_AFTER_RESEND_MS] = [1_500, 3_000, 1_000, 2_000];
const DELIVERY_ROUNDS = 4;
const ENOUGH_REFUSALS = 2;
const MOST_EXTRA_BITS = 9;
const SHORTEST_LIFE_MS = 300_000; // so a watcher that was away for less has missed nothing

/** A `gap` says that payments may have been missed. */
export type Incoming = { type: "arrived"; payment: Payment; state: State } | { type: "gap" };

export interface Watching {
  signal?: AbortSignal;
  onRetry?: (why: Error) => void;
}

async function firstAnswer<T>(gateways: Gateway[], ask: (gateway: Gateway) => Promise<T>): Promise<[Gateway, T]> {
  const troubles = [];
  for (const gateway of gateways) {
    try {
      return [gateway, await ask(gateway)];
    } catch (trouble) {
      if (!(trouble instanceof LarkspurError)) throw trouble;
      troubles.push(trouble.message);
    }
  }
  throw new TimedOut(`no gateway can be used: ${troubles.join("; ")}`);
}

function listing(gateways: Gateway[], id: string, bits: number): Promise<State | undefined> {
  return firstAnswer(gateways, (gateway) => gateway.listing(id, bits)).then(([, state]) => state, () => "unknown");
}

function isListed(state: State = "unknown"): boolean {
  return state !== "unknown";
}

function sleepUntil(moment: number, signal?: AbortSignal): Promise<void> {
  return sleep(Math.max(0, moment - performance.now()), signal);
}

/** One payment's way down the carriers. */
class Delivery {
  readonly takers: Gateway[] = [];
  trouble: LarkspurError = new TimedOut("gateways have taken the payment, but it has not come out");
  #refusals = 0;
  #denied = false; // the last check was answered, and did not list it

  constructor(readonly payment: Payment, readonly replace: boolean, readonly waiting: Gateway[]) {}

  /** Whether one more carrier has taken it. */
  async handOn(): Promise<boolean> {
    for (let carrier; this.#refusals < ENOUGH_REFUSALS && (carrier = this.waiting.shift()); ) {
      try {
        await carrier.submit(this.payment, this.replace);
        this.takers.push(carrier);
        return true;
      } catch (trouble) {
        if (!(trouble instanceof LarkspurError)) throw trouble;
        if (trouble instanceof Refused) this.#refusals++;
        if (trouble instanceof Refused || this.#refusals === 0) this.trouble = trouble;
      }
    }
    return false;
  }

  async isOutAfter(ms: number, checkers: Gateway[], bits: number): Promise<boolean> {
    await sleep(ms);
    const answer = await firstAnswer(checkers, (checker) => checker.listing(this.payment.id, bits)).catch(() => undefined);
    const isOut = isListed(answer?.[1]);
    this.#denied = answer !== undefined && !isOut;
    return isOut;
  }

  async takersOutvoteTheRest(): Promise<boolean> {
    const states = await Promise.all(this.takers.map((taker) => listing([taker], this.payment.id, WHOLE_ID_BITS)));
    return states.filter(isListed).length > this.#refusals + Number(this.#denied);
  }
}

export class Gateways implements Backend {
  readonly #network: string;
  readonly #carriers: Gateway[];
  readonly #checkers: Gateway[];
  readonly #knownOut = new Set<string>();
  #chosen?: [Gateway, Quote];

  /** Each address is HOST:PORT or a URL. Their roles follow from `key`'s secret, and so are the same in every run. */
  constructor(addresses: readonly string[], key: Key, { network }: { network: string }) {
    const rank = ({ name }: Gateway) => bytesToHex(blake2b(concatBytes(hexToBytes(key.seed), utf8ToBytes(name)), { dkLen: 32 }));
    const ranked = new Map(addresses.map((address) => new Gateway(address)).map((gateway) => [rank(gateway), gateway]));
    if (ranked.size === 0) throw new RangeError("give at least one gateway");
    this.#network = network;
    const chosen = [...ranked].sort(([one], [other]) => (one < other ? -1 : 1)).slice(0, MOST_GATEWAYS).map(([, gateway]) => gateway);
    this.#checkers = chosen.filter((_, place) => chosen.length > 2 && (place === 1 || place === 3));
    this.#carriers = chosen.filter((gateway) => !this.#checkers.includes(gateway));
  }

  /** Above the chain's least, each is the lower of two gateways'. */
  async fees(): Promise<Omit<Fees, "histogram">> {
    const [own, fees] = await this.#choose();
    const asked = Math.max(fees.min_fee, fees.suggested) > 1 ? [...this.#carriersAfter(own), ...this.#checkers] : [];
    const other = await this.#firstQuote(asked).then(([, quote]) => quote, () => fees);
    return { min_fee: Math.min(fees.min_fee, other.min_fee), suggested: Math.min(fees.suggested, other.suggested) };
  }

  /** On the word of the wallet's own gateway, which is the only one that is asked. */
  async account(key: string): Promise<Account> {
    const hex = bytesToHex(keyBytes("key", key));
    return await this.#askOwn((own) => own.account(hex));
  }

  /** Gives its id once it is out. After any error it may be on its way all the same, since a gateway may lie. */
  async submit(payment: Payment, { replace = false }: { replace?: boolean } = {}): Promise<string> {
    noteTry(payment.id);
    const [own, fees] = this.#chosen ?? (await this.#choose());
    const delivery = new Delivery(payment, replace, [own, ...this.#carriersAfter(own)]);
    const comesOut = async (isFirstRound: boolean) => {
      const checkers = this.#checkersOr(delivery.waiting);
      const firstWait = EARLIEST_CHECK_MS + Math.random() * (LATEST_CHECK_MS - EARLIEST_CHECK_MS);
      if (isFirstRound && (await delivery.isOutAfter(firstWait, checkers, fees.prefix_bits))) return true;
      const wait = isFirstRound ? SECOND_CHECK_MS : CHECK_AFTER_RESEND_MS;
      if (await delivery.isOutAfter(wait, [...checkers].reverse(), fees.prefix_bits)) return true;
      return isListed(await listing(delivery.waiting.slice(0, 1), payment.id, fees.prefix_bits));
    };
    for (let round = 0; round < DELIVERY_ROUNDS; round++) {
      const isLastCarrier = !(await delivery.handOn()) || delivery.waiting.length === 0;
      if (delivery.takers.length === 0) break;
      if ((await comesOut(round === 0)) || (isLastCarrier && (await delivery.takersOutvoteTheRest()))) {
        this.#knownOut.add(payment.id);
        return payment.id;
      }
    }
    throw delivery.trouble;
  }

  /** `confirmed` or `replaced` if two gateways say so. Otherwise `seen` if it is out, or else `unknown`. */
  async state(paymentId: string): Promise<State> {
    const id = bytesToHex(keyBytes("id", paymentId));
    const [own, state = "unknown"] = await this.#askOwn(async (gateway) => [gateway, await gateway.listing(id, WHOLE_ID_BITS)] as const);
    if (this.#carriers.length === 1 || (state === "seen" && this.#knownOut.has(id))) return state;
    const other = await this.#secondOpinion(own, id);
    if (other !== "unknown") this.#knownOut.add(id);
    return other === state ? state : this.#knownOut.has(id) ? "seen" : "unknown";
  }

  /**
   * For ever: each payment to this key once, from the oldest in the pool.
   * Its signature is checked, and the rest is one gateway's word.
   */
  async *incoming(payee: string, watching: Watching = {}): AsyncGenerator<Incoming> {
    const shown = new Map<string, number>(); // with their expiries, since a gateway that restarts lists them again
    for await (const page of this.#pages(bytesToHex(keyBytes("payee", payee)), watching)) {
      if (page.gap) yield { type: "gap" };
      const oldest = Math.floor(Date.now() / 60_000) - LATE_BLOCK_MINUTES;
      for (const [id, expiry] of shown) if (expiry < oldest) shown.delete(id);
      for (const { payment, state } of page.payments) {
        if (shown.has(payment.id) || payment.network !== this.#network || payment.expiry < oldest) continue;
        shown.set(payment.id, payment.expiry);
        yield { type: "arrived", payment, state };
      }
    }
  }

  async *#pages(payee: string, { signal, onRetry }: Watching): AsyncGenerator<Page> {
    for (let [after, heardAt] = ["", Date.now()]; ; ) {
      const askedAt = performance.now();
      const page = await this.#askOwn((own) => own.payments(payee, after, signal)).catch((why: unknown) => {
        if (why instanceof Refused && why.code === "stale-cursor") after = "";
        else if (!(why instanceof TimedOut)) throw why;
        onRetry?.(why);
      });
      if (page) {
        page.gap ||= !after && Date.now() >= heardAt + SHORTEST_LIFE_MS;
        [after, heardAt] = [page.nextAfter, Date.now()];
        yield page;
      }
      if (!page?.more) await sleepUntil(askedAt + RETRY_MS, signal);
    }
  }

  #carriersAfter(own: Gateway): Gateway[] {
    return this.#carriers.slice(this.#carriers.indexOf(own) + 1);
  }

  #checkersOr(unused: Gateway[]): Gateway[] {
    return this.#checkers.length > 0 ? this.#checkers : unused;
  }

  #firstQuote(gateways: Gateway[]): Promise<[Gateway, Quote]> {
    return firstAnswer(gateways, async (gateway) => {
      const fees = await gateway.fees();
      if (fees.network !== this.#network) throw new TimedOut(`${gateway.name} is not on the network ${this.#network}`);
      return fees;
    });
  }

  /** The wallet's own gateway, and its fees. */
  async #choose(): Promise<[Gateway, Quote]> {
    let chosen = await this.#firstQuote(this.#carriers).catch(() => undefined);
    if (!chosen || chosen[0] !== this.#carriers[0]) {
      await sleep(RETRY_MS); // it may have been our own line that was down
      chosen = await this.#firstQuote(this.#carriers);
    }
    return (this.#chosen = chosen);
  }

  async #askOwn<T>(ask: (own: Gateway) => Promise<T>): Promise<T> {
    for (let attempt = 1; ; attempt++, await sleep(RETRY_MS)) {
      const [own] = this.#chosen ?? (await this.#choose());
      try {
        return await ask(own);
      } catch (error) {
        if (error instanceof TimedOut) this.#chosen = undefined;
        if (!(error instanceof TimedOut) || attempt === TRIES) throw error;
      }
    }
  }

  async #secondOpinion(own: Gateway, id: string): Promise<State> {
    const [bits, others] = [(this.#chosen ?? (await this.#choose()))[1].prefix_bits, this.#carriersAfter(own)];
    let state = await listing(this.#checkersOr(others), id, bits);
    for (let extra = 1; !state && extra <= MOST_EXTRA_BITS; extra++) state = await listing([...others, ...this.#checkers], id, bits + extra);
    return state ?? "unknown";
  }
}
