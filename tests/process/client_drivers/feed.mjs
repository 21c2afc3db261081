// feed.mjs API DATA CHAIN_FILE CALL runs a `Feeder` on the chain in that file, which forking_chain.py describes.
import { readFileSync } from "node:fs";
import { Feeder } from "larkspur-client";

const [api, data, file, call] = process.argv.slice(2);
const given = JSON.parse(readFileSync(0, "utf8"));
const read = () => JSON.parse(readFileSync(file, "utf8"));
const hex = (number, digits) => number.toString(16).padStart(digits, "0");
const account = (key, [balance, nonce] = [0, 0]) => ({ key, balance: BigInt(balance), next_nonce: Number(nonce) });
const say = (line) => console.log(JSON.stringify(line));

async function* everyAccount({ fillers, breaks }, state) {
  for (let number = 0; number < fillers; number++) yield account(hex(number, 64), [number, 0]);
  if (breaks) throw new Error("the chain's database went away");
  for (const key of Object.keys(state).sort()) yield account(key, state[key]);
}

const chain = {
  tip: () => read().tip,
  async block(height) {
    const block = read().blocks[height];
    const first = block?.transactions[0];
    for (let it = 0; it < (block?.bulk ?? 0); it++) block.transactions.push(first.slice(0, 10) + hex(height, 32) + hex(it, 32) + first.slice(74));
    return block;
  },
  accounts(blockHash, keys) {
    const state = read().states[blockHash];
    return state && keys.map((key) => account(key, state[key]));
  },
  allAccounts(blockHash) {
    const whole = read();
    return whole.states[blockHash] && everyAccount(whole, whole.states[blockHash]);
  },
};

const token = () => readFileSync(`${data}/chain.token`, "utf8");
const feeder = new Feeder(chain, api, { token, timeoutMs: 1000 * (given.timeout ?? 30), onRetry: (why) => say({ retry: why.message }) });
try {
  if (call === "run") await feeder.run({ onError: (error) => say({ error: error.message }) });
  say(await (call === "feed" ? feeder.feed() : feeder.draft(given.parent, given.time, given.max_bytes)));
} catch (error) {
  say({ error: error.message });
}
