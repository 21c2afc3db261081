// light.mjs CALL OPTIONS WORD...: `larkspur wallet CALL WORD... --json`, on the TypeScript client's light wallet.
// With $JUMPING_CLOCK it acts as the command line does under jumping_clock.cpp and hasty_wallet.cpp.
import { existsSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { readFile, writeFile } from "node:fs/promises";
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
let [syncs, hasAnswer] = [0, false];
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
if (given.is_async) {
  const at = (name) => (name.endsWith(key.public) || /nameless/.test(given.is_async) ? given.file : `${given.file}.${name}`);
  if (given.is_async !== "nameless writes") storage.getItem = (name) => readFile(at(name), "utf8").catch(() => null);
  storage.setItem = (name, text) => writeFile(at(name), hasAnswer && given.is_async === "torn" ? "" : text);
}
const backend = given.api ? new LarkspurNode(given.api, JUMPING_CLOCK ? { timeoutMs: 0 } : {}) : gateways;
const wallet = new Wallet(key, backend, { network: "test", storage, maxFee: given.max_fee && BigInt(given.max_fee) });
const calls = {
  async pay(payee, amount) {
    if (given.give_up) await wallet.giveUp(given.give_up);
    if (given.was_paid) await wallet.markPaid(given.was_paid);
    return { id: (await wallet.pay({ payee, amount: BigInt(amount), again: given.again, order: given.order })).id };
  },
  async pay_and(end, payee, amount) {
    console.log(JSON.stringify(await calls.pay(payee, amount)));
    given.again = true;
    if (end === "pay") await calls.pay(payee, amount);
    if (end === "abruptly") storage.setItem = null; // as if it were closed
    if (end === "linger") await new Promise(() => setInterval(() => {}, 1000));
    process.exit(0);
  },
  // Two programs list what is unfinished, and then each finishes it without its id.
  async start_twice() {
    const both = [wallet, new Wallet(key, backend, { network: "test", storage })];
    const lists = await Promise.all(both.map((each) => each.unfinished()));
    const paid = both.flatMap((each, place) => lists[place].map(({ payee, amount, memo }) => each.pay({ payee, amount, memo, again: given.again })));
    return (await Promise.all(paid)).map(({ id }) => id);
  },
  unfinished: async () => (await wallet.unfinished()).map(({ order }) => order),
  async watch() {
    for await (const event of gateways.incoming(key.public)) console.log(JSON.stringify(event.payment ? { id: event.payment.id, state: event.state } : event));
  },
  status: async (id) => ({ state: await gateways.state(id) }),
  bump: async (id) => ({ id: (await wallet.bump(id)).id }),
  cancel: async (id) => ({ id: (await wallet.cancel(id)).id }),
};
try {
  console.log(JSON.stringify(await calls[call](...words)));
  hasAnswer = true;
} catch (error) {
  if (!(error instanceof LarkspurError) && !error.message.includes("no such payment")) throw error;
  console.error(`larkspur: ${error.message}`);
  process.exitCode = 1;
}
