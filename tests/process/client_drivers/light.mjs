// light.mjs CALL OPTIONS WORD...: `larkspur wallet CALL WORD... --json`, on the TypeScript client's light wallet.
// With $JUMPING_CLOCK it acts as the command line does under jumping_clock.cpp and hasty_wallet.cpp.
import { existsSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { Gateways, Key, LarkspurError, LarkspurNode, Wallet } from "larkspur-client";

const [, , call, options, ...words] = process.argv;
const [given, trueTime] = [JSON.parse(options), Date.now];
Date.now = () => trueTime() + 60_000 * given.minutes_later;
const { JUMPING_CLOCK, DIE_AT_SYNC } = process.env;
if (JUMPING_CLOCK) {
  const later = setTimeout;
  Date.now = () => 1000 * Number(readFileSync(JUMPING_CLOCK, "utf8"));
  globalThis.setTimeout = (act, ms, ...rest) => later(act, act.name === "wake" ? ms / 50 : ms, ...rest);
}
let syncs = 0;
const sync = () => ++syncs === Number(DIE_AT_SYNC) && process.kill(process.pid, "SIGKILL");
const key = new Key(given.seed);
const gateways = new Gateways(given.gateways, key, { network: "test", proxied: given.proxied });
const storage = {
  getItem: () => (existsSync(given.file) ? readFileSync(given.file, "utf8") : null),
  setItem(_, text) {
    writeFileSync(`${given.file}.new`, text);
    sync();
    renameSync(`${given.file}.new`, given.file);
    sync();
  },
};
const backend = given.api ? new LarkspurNode(given.api, JUMPING_CLOCK ? { timeoutMs: 0 } : {}) : gateways;
const wallet = new Wallet(key, backend, { network: "test", storage, maxFee: given.max_fee && BigInt(given.max_fee) });
const shown = ({ id, state, versions, final, reported_by }) => ({ id, state, versions, final, reported_by });
const calls = {
  async pay(payee, amount) {
    if (given.give_up) await wallet.giveUp(given.give_up);
    if (given.was_paid) await wallet.markPaid(given.was_paid, given.order);
    return shown(await wallet.pay({ payee, amount: BigInt(amount), order: given.order }));
  },
  unfinished: async () => (await wallet.unfinished()).map(({ order }) => order),
  async watch() {
    for await (const event of gateways.incoming(key.public)) console.log(JSON.stringify(event.payment ? shown({ ...event, id: event.payment?.id }) : event));
  },
  status: async (id) => shown(await (id ? gateways.report(id) : gateways.account(key.public))),
  bump: async (id) => shown(await wallet.bump(id)),
  cancel: async (id) => shown(await wallet.cancel(id)),
};
try {
  const answer = await calls[call](...words);
  if (process.env.DIE_AT_EXIT) process.kill(process.pid, "SIGKILL");
  console.log(JSON.stringify(answer));
} catch (error) {
  if (!(error instanceof LarkspurError) && !/no such payment|cannot read/.test(error.message)) throw error;
  console.error(`larkspur: ${error.message}`);
  process.exitCode = 1;
}
