// The network, for a wallet with no node. src/cli/gateway_backend.hpp has the rules, and their reasons.
import { blake2b } from "@noble/hashes/blake2";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils";
import type { Account, Fees } from "./answers.js";
import { type Backend, type Report, reportOf, type State } from "./backend.js";
import { noteTry } from "./doubt.js";
import { LarkspurError, notSigned, Refused, TimedOut } from "./errors.js";
import { Gateway, type Page, type Quote, RateLimited, WHOLE_ID_BITS } from "./gateway.js";
import { doubtsOurClock, type Key, keyBytes, LATE_BLOCK_MINUTES, LONGEST_LIFE_MINUTES, type Payment, thisMinute } from "./payment.js";
import { sleep } from "./transport.js";

const MOST_GATEWAYS = 12;
const [TRIES, RETRY_MS] = [4, 1_000];
const [EARLIEST_CHECK_MS, LATEST_CHECK_MS, SECOND_CHECK_MS, CHECK_AFTER_RESEND_MS] = [1_500, 3_000, 1_000, 2_000];
const NOBODY = "00".repeat(32); // a key
const LEAST_ROUNDS = 4; // of checks, unless the payment is out
const PATIENT_ROUNDS = 2; // after which each round gives it to two more carriers, and not one
const ENOUGH_REFUSALS = 2;
const LONGEST_PREFIX_BITS = 20; // no pool has enough ids to cut a list of those
const STAND_IN_MS = 20_000; // after which the own gateway is tried again
const LATE_START_MS = 60_000; // a watcher's first page may take this long without a gap

/** A `gap` says that payments may have been missed. */
export type Incoming = { type: "arrived"; payment: Payment; state: State; reported_by: string[] } | { type: "gap" };

export interface Watching {
  signal?: AbortSignal;
  onRetry?: (why: Error) => void;
}

async function firstAnswer<T>(gateways: Gateway[], ask: (gateway: Gateway) => Promise<T>, { unlessLimited = false } = {}): Promise<[Gateway, T]> {
  const troubles = [];
  for (const gateway of gateways) {
    try {
      return [gateway, await ask(gateway)];
    } catch (trouble) {
      if (!(trouble instanceof LarkspurError) || (unlessLimited && trouble instanceof RateLimited)) throw trouble;
      troubles.push(trouble.message);
    }
  }
  throw new TimedOut(`no gateway can be used: ${troubles.join("; ")}`);
}

function silence(trouble: unknown): undefined {
  if (!(trouble instanceof LarkspurError)) throw trouble;
}

/** Undefined is silence. While the list is cut, it asks by a longer prefix, up to `mostBits`. */
async function listing(gateway: Gateway, id: string, bits: number, mostBits = bits): Promise<Report | undefined> {
  const narrowed = (report?: Report) => report ?? (bits < mostBits ? listing(gateway, id, bits + 1, mostBits) : undefined);
  return await gateway.listing(id, bits).then(narrowed, silence);
}

function isOut(state?: State): boolean {
  return state === "seen" || state === "confirmed";
}

function joint(state: State, reports: Report[]): Report {
  return reportOf(state, { final: state === "confirmed" && reports.every(({ final }) => final), reported_by: [...new Set(reports.flatMap((each) => each.reported_by))] });
}

function sleepUntil(moment: number, signal?: AbortSignal): Promise<void> {
  return sleep(Math.max(0, moment - performance.now()), signal);
}

/** One payment's way down the carriers. */
class Delivery {
  isTaken = false;
  wasCut = false; // a checker's list
  trouble: LarkspurError = new TimedOut("gateways have taken the payment, but it has not come out");
  readonly witnesses = new Set<string>(); // those that have listed it
  readonly #given: Gateway[] = [];
  readonly #callItReplaced = new Set<Gateway>();
  #refusals = 0;
  #denied = false; // the last check was answered, and did not list it

  constructor(readonly payment: Payment, readonly replace: boolean, readonly waiting: Gateway[]) {}

  /** Whether one more carrier has taken it. */
  async handOn(): Promise<boolean> {
    for (let carrier; this.#refusals < ENOUGH_REFUSALS && (carrier = this.waiting.shift()); ) {
      this.#given.push(carrier);
      try {
        await carrier.submit(this.payment, this.replace);
        return (this.isTaken = true);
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
    const isListed = answer !== undefined && (await this.#hear(...answer));
    this.wasCut = answer !== undefined && !answer[1];
    this.#denied = answer !== undefined && !isListed;
    return isListed;
  }

  /** An earlier call may have given it the payment, so a taker must list that too. */
  async nextCarrierAgrees(bits: number): Promise<boolean> {
    const [next] = this.waiting;
    if (!next || !(await this.#isListedBy(next, bits))) return false;
    for (const taker of this.#given) if (await this.#isListedBy(taker, WHOLE_ID_BITS)) return true;
    return false;
  }

  async takersOutvoteTheRest(least: number): Promise<boolean> {
    let votes = 0;
    for (const taker of this.#given) votes += Number(await this.#isListedBy(taker, WHOLE_ID_BITS));
    return votes >= least && votes > this.#refusals + Number(this.#denied);
  }

  async #isListedBy(gateway: Gateway, bits: number): Promise<boolean> {
    return await this.#hear(gateway, await listing(gateway, this.payment.id, bits));
  }

  /** Whether that is a yes. A second `replaced` ends the delivery. */
  async #hear(gateway: Gateway, report?: Report): Promise<boolean> {
    const state = report?.state;
    if (isOut(state)) this.witnesses.add(gateway.name);
    if (state === "replaced" && !this.#callItReplaced.has(gateway)) {
      const detail = "two gateways say that the chain has spent the payment's nonce otherwise";
      if (this.#callItReplaced.add(gateway).size > 1) throw new Refused({ status: 409, code: "conflict", detail }, true);
      for (const taker of this.#given) await this.#isListedBy(taker, WHOLE_ID_BITS);
    }
    return isOut(state);
  }
}

export class Gateways implements Backend {
  readonly #network: string;
  readonly #carriers: Gateway[];
  readonly #checkers: Gateway[];
  readonly #knownOut = new Map<string, Report>();
  readonly #quorum: number;
  #chosen?: [Gateway, Quote];
  #chosenAt = 0;

  /**
   * Each address is HOST:PORT or a URL. Their roles follow from `key`'s secret, and so are the same in every run.
   * `proxied` says that they are reached through Tor, which takes longer.
   */
  constructor(addresses: readonly string[], key: Key, { network, proxied }: { network: string; proxied?: boolean }) {
    const rank = ({ name }: Gateway) => bytesToHex(blake2b(concatBytes(hexToBytes(key.seed), utf8ToBytes(name)), { dkLen: 32 }));
    const ranked = new Map(addresses.map((address) => new Gateway(address, proxied)).map((gateway) => [rank(gateway), gateway]));
    if (ranked.size === 0) throw new RangeError("give at least one gateway");
    this.#network = network;
    const chosen = [...ranked].sort(([one], [other]) => (one < other ? -1 : 1)).slice(0, MOST_GATEWAYS).map(([, gateway]) => gateway);
    this.#quorum = Math.min(2, chosen.length);
    this.#checkers = chosen.filter((_, place) => chosen.length > 2 && (place === 1 || place === 3));
    this.#carriers = chosen.filter((gateway) => !this.#checkers.includes(gateway));
  }

  /**
   * Above the chain's least, each is the lower of two gateways'.
   * It refuses a clock by which they would refuse a payment, since that would hold its nonce until it expired.
   */
  async fees(): Promise<Omit<Fees, "histogram"> & { reported_by: string[] }> {
    const [own, fees] = await this.#choose();
    const asked = Math.max(fees.min_fee, fees.suggested) > 1 || doubtsOurClock(fees) ? [...this.#carriersAfter(own), ...this.#checkers] : [];
    const [second, other] = await this.#firstQuote(asked).catch(() => [own, fees] as const);
    if (doubtsOurClock(fees) && doubtsOurClock(other)) throw notSigned(422, "bad-expiry", "the gateways' time is far from this machine's. Check the clock");
    return { min_fee: Math.min(fees.min_fee, other.min_fee), suggested: Math.min(fees.suggested, other.suggested), reported_by: [...new Set([own.name, second.name])] };
  }

  /** On the word of the wallet's own gateway. Only while its ledger may be old is the stand-in asked. */
  async account(key: string): Promise<Account> {
    const hex = bytesToHex(keyBytes("key", key));
    const ask = () => this.#askOwn(async (own) => [own, await own.account(hex)] as const);
    let [own, account] = await ask();
    if (account.watching === false) [own, account] = await sleep(RETRY_MS).then(ask);
    if (account.watching !== false) return account;
    const other = await this.#firstQuote(this.#carriersAfter(own)).then(([standIn]) => standIn.account(hex)).catch(silence);
    return other?.watching && other.height >= account.height ? other : account;
  }

  /** Gives its id once it is out. After any error it may be on its way all the same, since a gateway may lie. */
  async submit(payment: Payment, options: { replace?: boolean } = {}): Promise<string> {
    await this.deliver(payment, options);
    return payment.id;
  }

  /** As `submit`, and says who reported it out. */
  async deliver(payment: Payment, { replace = false }: { replace?: boolean } = {}): Promise<Report> {
    noteTry(payment.id);
    const [own, fees] = await this.#own();
    const delivery = new Delivery(payment, replace, [own, ...this.#carriersAfter(own)]);
    let bits = fees.prefix_bits;
    const comesOut = async (isFirstRound: boolean) => {
      const firstWait = EARLIEST_CHECK_MS + Math.random() * (LATEST_CHECK_MS - EARLIEST_CHECK_MS);
      if (isFirstRound && (await delivery.isOutAfter(firstWait, this.#checkers, bits))) return true;
      if (isFirstRound && delivery.wasCut) bits = Math.max(bits, await this.#othersPrefixBits(own));
      const wait = isFirstRound ? SECOND_CHECK_MS : CHECK_AFTER_RESEND_MS;
      return (await delivery.isOutAfter(wait, [...this.#checkers].reverse(), bits)) || (await delivery.nextCarrierAgrees(bits));
    };
    for (let round = 0, hadCarriers = true; round < LEAST_ROUNDS || hadCarriers; round++) {
      hadCarriers = await delivery.handOn();
      if (round >= PATIENT_ROUNDS) await delivery.handOn();
      const isLastCarrier = !hadCarriers || delivery.waiting.length === 0;
      if (!delivery.isTaken) break;
      if ((await comesOut(round === 0)) || (isLastCarrier && (await delivery.takersOutvoteTheRest(this.#quorum)))) {
        const report = reportOf("seen", { reported_by: [...delivery.witnesses] });
        this.#knownOut.set(payment.id, report);
        return report;
      }
    }
    throw delivery.trouble;
  }

  /** What two gateways agree on: `unknown`, `seen`, `confirmed` or `replaced`. It throws TimedOut if too few answer. */
  async state(paymentId: string): Promise<State> {
    return (await this.report(paymentId)).state;
  }

  /** That state, and who has reported it. It is `final` only if they all say so. */
  async report(paymentId: string): Promise<Report> {
    const id = bytesToHex(keyBytes("id", paymentId));
    const report = await this.#agreedReport(id);
    if (isOut(report.state)) this.#knownOut.set(id, report);
    else this.#knownOut.delete(id);
    return report;
  }

  /** The own gateway's word, and a checker's if that is `final`. It shows them no more than paying did. */
  async glance(id: string): Promise<Report> {
    const [own] = await this.#own();
    const report = (await listing(own, id, WHOLE_ID_BITS)) ?? reportOf("unknown");
    return report.final ? ((await this.#seconded(own, id, report)) ?? { ...report, final: false }) : report;
  }

  /**
   * For ever: each payment to this key once, from the oldest in the pool.
   * Its signature is checked. `seen` is one gateway's word, and any other state two's.
   */
  async *incoming(payee: string, watching: Watching = {}): AsyncGenerator<Incoming> {
    const shown = new Map<string, number>(); // with their expiries, since a gateway that restarts lists them again
    let ahead = 0; // minutes by which this machine's clock is fast
    for await (const [own, page] of this.#pages(bytesToHex(keyBytes("payee", payee)), watching)) {
      // A replay, or this machine's clock.
      if (page.payments.some(({ payment }) => payment.expiry < thisMinute() - LATE_BLOCK_MINUTES)) {
        const minute = await this.#minute().catch(silence);
        if (minute === undefined) page.gap = true;
        else ahead = Math.max(0, thisMinute() - minute);
      }
      if (page.gap) yield { type: "gap" };
      const oldest = thisMinute() - ahead - LATE_BLOCK_MINUTES;
      for (const [id, expiry] of shown) if (expiry + LONGEST_LIFE_MINUTES < oldest) shown.delete(id);
      let isInStep = true; // or a checker that is down would hold up each of them
      for (const { payment, state } of page.payments) {
        if (shown.has(payment.id) || payment.network !== this.#network || payment.expiry < oldest) continue;
        shown.set(payment.id, payment.expiry);
        const said = reportOf(state, { reported_by: [own.name] });
        const report: Report | undefined = isInStep && state !== "seen" ? await this.#seconded(own, payment.id, said) : undefined;
        isInStep &&= state === "seen" || report !== undefined;
        yield { type: "arrived", payment, state: report?.state ?? "seen", reported_by: (report ?? said).reported_by };
      }
    }
  }

  async *#pages(payee: string, { signal, onRetry }: Watching): AsyncGenerator<readonly [Gateway, Page]> {
    const beganAt = Date.now();
    for (let [after, isFirst] = ["", true]; ; ) {
      const askedAt = performance.now();
      const answer = await this.#askOwn(async (own) => [own, await own.payments(payee, after, signal)] as const).catch((why: unknown) => {
        if (why instanceof Refused && why.code === "stale-cursor") after = "";
        else if (!(why instanceof TimedOut)) throw why;
        onRetry?.(why);
      });
      const page = answer?.[1];
      if (answer && page) {
        // A payment may come out just before it expires, so a lost cursor is a gap however soon it is noticed.
        page.gap ||= !after && (!isFirst || Date.now() >= beganAt + LATE_START_MS);
        [after, isFirst] = [page.nextAfter, false];
        yield answer;
      }
      if (!page?.more) await sleepUntil(askedAt + RETRY_MS, signal);
    }
  }

  #carriersAfter(own: Gateway): Gateway[] {
    return this.#carriers.slice(this.#carriers.indexOf(own) + 1);
  }

  /** Whether the own gateway's `seen` will do: it was so already, and that one would have heard of a block. */
  async #isNoNews(id: string): Promise<boolean> {
    if (this.#knownOut.get(id)?.state !== "seen") return false;
    const account = await this.#own().then(([own]) => own.account(NOBODY)).catch(silence);
    return account !== undefined && account.watching !== false;
  }

  /** The later of two gateways' times. Older ones name none. */
  async #minute(): Promise<number | undefined> {
    const [own, fees] = await this.#choose();
    const other = await this.#firstQuote([...this.#carriersAfter(own), ...this.#checkers]).catch(silence);
    return Math.max(fees.minute ?? 0, other?.[1].minute ?? 0) || undefined;
  }

  /** With a checker's word, if that gives it the same state under the usual prefix. */
  async #seconded(own: Gateway, id: string, report: Report): Promise<Report | undefined> {
    if (this.#quorum === 1) return report;
    const others = this.#checkers.length > 0 ? this.#checkers : this.#carriersAfter(own);
    const answer = await this.#own().then(([, fees]) => firstAnswer(others, (other) => other.listing(id, fees.prefix_bits))).catch(silence);
    return answer?.[1]?.state === report.state ? joint(report.state, [report, answer[1]]) : undefined;
  }

  #firstQuote(gateways: Gateway[], options = {}): Promise<[Gateway, Quote]> {
    const quote = async (gateway: Gateway) => {
      const fees = await gateway.fees();
      if (fees.network !== this.#network) throw new TimedOut(`${gateway.name} is not on the network ${this.#network}`);
      return fees;
    };
    return firstAnswer(gateways, quote, options);
  }

  /** A gateway that has just started names too few. A spy would name too many, so more take two gateways' word. */
  async #othersPrefixBits(own: Gateway): Promise<number> {
    const quotes = await Promise.all([this.#carriersAfter(own), this.#checkers].map((group) => this.#firstQuote(group).catch(silence)));
    return Math.min(...quotes.map((quote) => quote?.[1].prefix_bits ?? 0));
  }

  /** The wallet's own gateway, or its stand-in for a while, and its fees. */
  async #own(): Promise<[Gateway, Quote]> {
    const [chosen, isRecent] = [this.#chosen, performance.now() < this.#chosenAt + STAND_IN_MS];
    return chosen && (isRecent || chosen[0] === this.#carriers[0]) ? chosen : await this.#choose();
  }

  async #choose(): Promise<[Gateway, Quote]> {
    const chosen = await this.#firstQuote(this.#carriers.slice(0, 1), { unlessLimited: true }).catch(async (trouble: unknown) => {
      if (trouble instanceof RateLimited) throw trouble;
      await sleep(RETRY_MS); // it may have been our own line that was down
      return await this.#firstQuote(this.#carriers, { unlessLimited: true });
    });
    this.#chosenAt = performance.now();
    return (this.#chosen = chosen);
  }

  async #askOwn<T>(ask: (own: Gateway) => Promise<T>): Promise<T> {
    for (let attempt = 1; ; attempt++, await sleep(RETRY_MS)) {
      const [own] = await this.#own();
      try {
        return await ask(own);
      } catch (error) {
        if (!(error instanceof TimedOut) || error instanceof RateLimited) throw error;
        this.#chosen = undefined;
        if (attempt === TRIES) throw error;
      }
    }
  }

  async #agreedReport(id: string): Promise<Report> {
    const said: Report[] = [];
    for await (const word of this.#opinions(id)) {
      if (!word) continue;
      const isKnown = said.push(word) === 1 && word.state === "seen" && (await this.#isNoNews(id));
      const alike = said.filter(({ state }) => state === word.state);
      if (isKnown || alike.length === this.#quorum) return joint(word.state, alike);
    }
    if (said.length < this.#quorum || said.some(({ state }) => state === "replaced")) throw new TimedOut(`too few gateways answer, or agree, about payment ${id}`);
    const [known, out] = [this.#knownOut.get(id), said.filter(({ state }) => isOut(state))];
    return known || out.length > 1 ? joint("seen", known ? [known, ...out] : out) : joint("unknown", said);
  }

  /** Each gateway's word, once at most. A checker is shown a longer prefix only when nobody else is left. */
  async *#opinions(id: string): AsyncGenerator<Report | undefined> {
    const [own, first] = await this.#askOwn(async (gateway) => [gateway, await gateway.listing(id, WHOLE_ID_BITS)] as const);
    yield first;
    const [bits, cut] = [(await this.#own())[1].prefix_bits, [] as Gateway[]];
    for (const checker of this.#checkers) yield await checker.listing(id, bits).then((word) => word ?? void cut.push(checker), silence);
    for (const gateway of [...this.#carriersAfter(own), ...cut]) yield await listing(gateway, id, bits + Math.sign(cut.length), LONGEST_PREFIX_BITS);
  }
}
