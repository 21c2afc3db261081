// A wallet's book beside one answer about its account: which nonces are free, and the gate before each signature.
import type { Account } from "./answers.js";
import type { Backend } from "./backend.js";
import { InDoubt, LarkspurError, notAffordable, notSigned, Refused } from "./errors.js";
import type { Spend } from "./orders.js";
import { LATE_BLOCK_MINUTES, thisMinute } from "./payment.js";
import { isCurrent, isHeld, isTrusted, send, type Sent } from "./sending.js";
import { sleep } from "./transport.js";
import type { Book } from "./wallet_book.js";

const BLOCK_LAG_SECONDS = 5; // that a block may take to reach a node which is `watching`

/** Older nodes don't say. */
function pendingNonceOf({ next_nonce: next, pending_nonce: pending = next }: Account): bigint {
  return pending > next ? pending : next;
}

/** Whether it never got out, and no pool takes it any more. */
export function needsBump({ order, payment, replacement }: Spend, minFee: number): boolean {
  return !order.finished && !replacement && payment.fee < (minFee * payment.hex.length) / 2;
}

export class LedgerView {
  readonly nextNonce: bigint;
  /** A ledger that is catching up may not have come to the block that spent a nonce. */
  readonly isWatching: boolean;
  readonly hasChain: boolean;
  readonly #holders: Map<bigint, Spend>;
  #funds: Account; // the latest answer

  static async ask(backend: Backend, book: Book): Promise<LedgerView> {
    return new LedgerView(backend, book, thisMinute(), await backend.account(book.payer));
  }

  /** `minute` is from before anybody was asked. */
  private constructor(readonly backend: Backend, readonly book: Book, readonly minute: number, readonly account: Account) {
    this.nextNonce = account.next_nonce;
    this.isWatching = account.watching === true;
    this.hasChain = account.watching !== undefined;
    this.#holders = book.holders();
    this.#funds = account;
  }

  isHolder(spend: Spend): boolean {
    return this.#holders.get(spend.nonce) === spend;
  }

  isSpent(spend: Spend): boolean {
    return spend.nonce < this.nextNonce;
  }

  /** Whether the next block could confirm it. */
  isOpen(spend: Spend): boolean {
    return this.isHolder(spend) && !this.isSpent(spend) && spend.expiry > this.minute;
  }

  /** Whether the chain shows that it expired unpaid. */
  isDead(spend: Spend): boolean {
    return this.isWatching && !this.isSpent(spend) && spend.isOver(this.minute);
  }

  /** Through gateways, only the wallet's own clock can end a payment. */
  mayGiveUp(spend: Spend): boolean {
    if (this.hasChain && !this.isSpent(spend)) return this.isDead(spend);
    return isTrusted(this.backend) ? this.isSpent(spend) || spend.expiry <= this.minute : spend.isOver(this.minute);
  }

  async checkClock(dead: Spend): Promise<void> {
    for (const { id } of dead.payments) {
      const state = await this.backend.state(id);
      if (isHeld(state) || state === "confirmed") throw new InDoubt(id, `has expired by this machine's clock, but is ${state}. Check the clocks`);
    }
  }

  /** Those that are in use. */
  *noncesAbove(nonce: bigint): Iterable<bigint> {
    while (++nonce < pendingNonceOf(this.account)) yield nonce;
  }

  /** The lowest, since a chain takes them in order. A stale ledger may only extend the book's highest. */
  async freeNonce(): Promise<bigint> {
    let nonce = pendingNonceOf(this.account);
    if (this.hasChain && !this.isWatching) return [...this.#holders.keys()].reduce((free, used) => (used < free ? free : used + 1n), nonce);
    for (let holder; (holder = this.#holders.get(nonce)) && !this.isDead(holder); ) nonce++;
    for (const spend of this.#holders.values()) if (spend.nonce <= nonce && this.isDead(spend)) await this.checkClock(spend);
    return nonce;
  }

  /**
   * A refused payment holds its nonce until it expires. So none is signed that would be refused.
   * The caller may have seen the money come in a block that is still on its way here, so it waits for that.
   */
  async checkFunds(nonce: bigint, cost: bigint): Promise<void> {
    for (let waited = 0; this.hasChain && !this.#covers(nonce, cost); waited++) {
      if (waited === BLOCK_LAG_SECONDS || !isCurrent(this.#funds)) throw notAffordable(isCurrent(this.#funds), this.#funds.height);
      await sleep(1000);
      this.#funds = await this.backend.account(this.book.payer);
    }
  }

  /** An `unfunded` says nothing from a ledger below the one that showed the money, as behind a proxy. */
  checkHeight({ code, problem, mayTravel }: Refused): void {
    if (code !== "unfunded" || (problem.height ?? Infinity) >= this.#funds.height) return;
    throw new Refused({ status: 503, code: "ledger-behind", detail: "the node's ledger may be old" }, mayTravel);
  }

  /** Those in the way of this nonce that need a bump. */
  underpriced(nonce: bigint, minFee: number): Spend[] {
    return [...this.#holders.values()]
      .filter((spend) => this.hasChain && pendingNonceOf(this.account) <= spend.nonce && spend.nonce < nonce)
      .filter((spend) => this.isOpen(spend) && needsBump(spend, minFee))
      .sort((one, other) => Number(one.nonce - other.nonce));
  }

  /** Sees that a payment is out for each unspent nonce below this one. Without them no block could take it. */
  async clearTheWay(nonce: bigint): Promise<void> {
    if (!this.hasChain) return;
    const pending = pendingNonceOf(this.account);
    const unfinished = [...this.#holders.values()].filter((spend) => !spend.order.finished && this.isOpen(spend)).map((spend) => spend.nonce);
    // `pending_nonce` may be one gateway's word.
    for (const earlier of unfinished.sort((one, other) => Number(one - other))) if (earlier < nonce && earlier < pending) await this.#fill(earlier);
    for (let earlier = pending; earlier < nonce; earlier++) await this.#fill(earlier);
  }

  /** The newest of its payments that is taken. */
  async sendAgain(spend: Spend): Promise<Sent> {
    let first: LarkspurError | undefined;
    for (const payment of spend.wanted.filter(({ expiry }) => expiry > this.minute)) {
      try {
        return await send(this.backend, payment, { replace: payment === spend.replacement });
      } catch (trouble) {
        if (!(trouble instanceof LarkspurError)) throw trouble;
        first ??= trouble;
      }
    }
    throw first!;
  }

  #covers(nonce: bigint, cost: bigint): boolean {
    const { balance, available = balance, next_nonce: next } = this.#funds;
    const open = [...this.#holders.values()].filter((spend) => this.isOpen(spend) && spend.nonce >= next);
    const more = cost - (open.find((spend) => spend.nonce === nonce)?.cost ?? 0n);
    return more <= 0n ? cost <= balance : more <= available && open.reduce((sum, spend) => sum + spend.cost, more) <= balance;
  }

  async #fill(nonce: bigint): Promise<void> {
    const spend = this.#holders.get(nonce);
    if (!spend || !this.isOpen(spend) || spend.wanted.length === 0) throw this.#gapAt(nonce);
    const sent = await this.sendAgain(spend).catch(async (error: unknown) => {
      // Somebody else's payment may fill the gap.
      const isConflict = error instanceof Refused && error.code === "conflict";
      if (!isConflict || pendingNonceOf(await this.backend.account(this.book.payer)) <= nonce) throw error;
    });
    // This machine's clock may be slow.
    if (sent && ["expired", "unknown"].includes(sent.report.state) && nonce >= pendingNonceOf(this.account)) throw this.#gapAt(nonce);
  }

  #gapAt(nonce: bigint): Refused {
    if (!this.isWatching) return notSigned(503, "ledger-behind", `the ledger may be old, and has no payment with nonce ${nonce}`);
    const advice = `Its order, or a new one, can take it ${LATE_BLOCK_MINUTES} minutes after the expiry`;
    return notSigned(422, "nonce-held", `no live payment has the earlier nonce ${nonce}. ${advice}`);
  }
}
