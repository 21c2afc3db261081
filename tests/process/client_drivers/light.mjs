// light.mjs CALL OPTIONS WORD...: `larkspur wallet CALL WORD... --json`, on the TypeScript client's light wallet.
import { existsSync, readFileSync, writeFileSync } from "node:fs";
import { Gateways, Key, LarkspurError, LarkspurNode, Wallet } from "larkspur-client";

const [, , call, options, ...words] = process.argv;
const [given, trueTime] = [JSON.parse(options), Date.now];
Date.now = () => trueTime() + 60_000 * given.minutes_later;
const key = new Key(given.seed);
const gateways = new Gateways(given.gateways, key, { network: "test" });
const storage = {
  getItem: () => (existsSync(given.file) ? readFileSync(given.file, "utf8") : null),
  setItem: (_, text) => writeFileSync(given.file, text),
};
const backend = given.api ? new LarkspurNode(given.api) : gateways;
const wallet = new Wallet(key, backend, { network: "test", storage, maxFee: given.max_fee && BigInt(given.max_fee) });
const calls = {
  async pay(payee, amount) {
    if (given.give_up) await wallet.giveUp(given.give_up);
    return { id: (await wallet.pay({ payee, amount: BigInt(amount), again: given.again })).id };
  },
  async watch() {
    for await (const event of gateways.incoming(key.public)) console.log(JSON.stringify({ id: event.payment.id }));
  },
  status: async (id) => ({ state: await gateways.state(id) }),
  bump: async (id) => ({ id: (await wallet.bump(id)).id }),
  cancel: async (id) => ({ id: (await wallet.cancel(id)).id }),
};
try {
  console.log(JSON.stringify(await calls[call](...words)));
} catch (error) {
  if (!(error instanceof LarkspurError)) throw error;
  console.error(`larkspur: ${error.message}`);
  process.exitCode = 1;
}
