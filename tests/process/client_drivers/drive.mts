// drive.mjs API CALL < ARGUMENTS: makes one call with the installed TypeScript client. test_clients.py says what it prints.
import { Key, LarkspurError, LarkspurNode, Refused, TimedOut, bump, cancel, feeFor, readPayment } from "larkspur-client";

declare const process: { argv: string[]; stdin: AsyncIterable<unknown> };

const say = (value: unknown) => console.log(JSON.stringify(value));

function described(result: unknown): unknown {
  if (!(result instanceof Error)) return result;
  const code = result instanceof Refused || result instanceof TimedOut ? (result.code ?? null) : null;
  const field = result instanceof Refused ? (result.field ?? null) : null;
  return { error: result.name, code, field, may_travel: result instanceof LarkspurError && result.mayTravel };
}

let input = "";
for await (const piece of process.stdin) input += piece;
const [, , api, call] = process.argv;
const given = JSON.parse(input);
if (given.deaf_fetch) {
  const [usual, kept] = [fetch, [] as Promise<Response>[]]; // or collecting an answer would close it
  globalThis.fetch = (url, request) => kept[kept.push(usual(url, { ...request, signal: null })) - 1];
}
const node = new LarkspurNode(api, {
  token: given.token,
  timeoutMs: (given.retry_for ?? 60) * 1000,
  onRetry: (why) => say({ retry: why.message }),
});
const maxFee = given.max_fee ? BigInt(given.max_fee) : undefined;
const replacing = (by: typeof cancel) => async () => {
  const how = { saved: given.saved && readPayment(given.saved), maxFee, timeoutMs: given.timeout && given.timeout * 1000 };
  return (await by(node, new Key(given.seed), readPayment(given.payment), { ...how, save: ({ hex }) => say({ saved: hex }) })).id;
};
const calls: Record<string, () => Promise<unknown>> = {
  async sign() {
    const memo = Uint8Array.from(given.memo.match(/../g) ?? [], (digits: string) => parseInt(digits, 16));
    const numbers = { amount: BigInt(given.amount), fee: BigInt(given.fee), nonce: BigInt(given.nonce) };
    const { hex, id } = new Key(given.seed).sign({ ...given, ...numbers, memo });
    return { hex, id };
  },
  balance: async () => String((await node.account(given.key)).balance),
  submit: () => node.submit(readPayment(given.payment)),
  batch: async () => (await node.submitBatch(given.payments.map(readPayment))).map(described),
  async sign_and_submit() {
    const payment = new Key(given.order.seed).sign({ network: "test", amount: 1n, nonce: 0n, payee: given.order.payee });
    const results = [];
    while (results.length < given.times) results.push(described((await node.submitBatch([payment]))[0]));
    return results;
  },
  fee: async () => Number(feeFor(await node.fees(), given.size, maxFee)),
  bump: replacing(bump),
  cancel: replacing(cancel),
  best: () => node.best(given.max_bytes, { idsOnly: true }),
  lookup: () => node.lookup(given.ids),
  async events() {
    for await (const event of node.events(given.payee, { after: given.after })) say(event);
  },
  async changes() {
    for await (const change of node.poolChanges()) say(change);
  },
  up_to_date: () => node.isUpToDate(given.payee, given.cursor),
  wait: () =>
    node.waitUntilSafe(given.payment, {
      payee: given.payee,
      amount: BigInt(given.amount),
      coveredForMs: given.covered_for_ms,
      timeoutMs: given.timeout && given.timeout * 1000,
    }),
};
say(await calls[call]().catch(described));
