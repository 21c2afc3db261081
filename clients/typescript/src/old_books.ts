// The books of earlier releases. An order that had no id gets that of its first payment.
import { haveSameTerms, type OrderRecord, type Records, Spend, type Winner } from "./orders.js";
import { type Payment, readPayment } from "./payment.js";

interface Format1 {
  payment: string;
  replacement: string | null;
  finished: boolean;
}

interface Format2 extends Format1 {
  order: string | null;
  outcome: string | null;
  given_up: boolean;
  /** These two say that its program may have died before it had the answer. */
  may_be_unheard?: boolean;
  handover?: string;
  by_word?: boolean;
  refused?: string[];
}

export type OldBook = ({ spends: Format1[] } | { format: 2; signed: Format2[] }) & { refused?: Pick<Format2, "order" | "payment">[] };

/** Its unfinished payments with equal terms are attempts at one order. */
function fromFormat1(saved: Format1[]): Format2[] {
  const unfinished = saved.filter((each) => !each.finished).map((each) => readPayment(each.payment));
  return saved.map((each) => {
    const first = unfinished.find((other) => !each.finished && haveSameTerms(other, readPayment(each.payment)));
    return { ...each, order: first?.id ?? null, outcome: null, given_up: false };
  });
}

export function readOldBook(saved: OldBook): Records {
  const [orders, winners] = [new Map<string, OrderRecord>(), new Map<bigint, Winner>()];
  const [spends, struckOut] = [[] as Spend[], [] as Spend[]];
  const orderOf = (name: string | null, payment: Payment) => {
    const id = name ?? payment.id;
    return orders.get(id) ?? orders.set(id, { id, terms: payment, finished: true }).get(id)!;
  };
  for (const each of "format" in saved ? saved.signed : fromFormat1(saved.spends)) {
    if (([each.order, each.finished, each.outcome, each.given_up] as unknown[]).includes(undefined)) throw new RangeError("a member is missing");
    const [payment, isWithdrawn] = [readPayment(each.payment), each.outcome === "withdrawn"];
    const order = orderOf(each.order, payment);
    const spend = new Spend(order, payment, each.replacement === null ? undefined : readPayment(each.replacement), each.given_up || isWithdrawn);
    order.finished = (each.finished && !each.may_be_unheard && !each.handover) || isWithdrawn || (spend.isCancelled && each.outcome === spend.newest.id);
    spends.push(spend);
    for (const hex of each.refused ?? []) struckOut.push(new Spend(order, payment, readPayment(hex), spend.givenUp, true));
    const won = spend.payments.find(({ id }) => id === each.outcome);
    if (won) winners.set(won.nonce, { id: won.id, by: each.by_word ? "payee" : "report", reported_by: [] });
  }
  const signedAgain = new Set(orders.values());
  for (const each of saved.refused ?? []) {
    const payment = readPayment(each.payment);
    const order = orderOf(each.order, payment);
    struckOut.push(new Spend(order, payment, undefined, signedAgain.has(order), true));
  }
  return { spends: [...struckOut, ...spends], winners };
}
