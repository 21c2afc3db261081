// A wallet in a web page, with no node. docs/shops-and-wallets/light-wallets.md says how to run it.
// It keeps its key in the browser's storage, unencrypted, so use it only on a test network.
import { Gateways, InDoubt, Key, NotPaid, Wallet } from "larkspur-client";
import { durableSettings, keepFirst, quickSettings } from "./settings.js";

const network = "test";
const find = (selector) => document.querySelector(selector);
const say = (words) => (find("#notice").textContent = words);
const termsOf = ({ payee, amount, memo }) => `${payee.toLowerCase()} ${amount} ${memo.join()}`;
const unanswered = new Map(); // the ids of the orders that this page has yet to call sent, by their terms
let key, gateways, wallet;
let lastQuestion = Promise.resolve();

async function open(offered) {
  void new Gateways(offered.gateways, new Key(offered.seed), { network }); // which refuse what is mistyped
  const settings = await keepFirst(offered);
  show(settings);
  if (settings.seed !== offered.seed) say("This browser had a wallet already, so that one is open.");
}

function show(settings) {
  key = new Key(settings.seed);
  gateways = new Gateways(settings.gateways, key, { network });
  wallet = new Wallet(key, gateways, { network, storage: localStorage });
  find("#key").textContent = key.public;
  [find("#setup").hidden, find("main").hidden] = [true, false];
  say("");
  for (const task of [showBalance(), watch(), finishEarlierPayments()]) task.catch((error) => say(error.message));
}

async function showBalance() {
  find("#balance").textContent = (await gateways.account(key.public)).balance.toLocaleString("en");
}

async function watch() {
  for await (const event of gateways.incoming(key.public)) {
    if (event.type === "gap") say("Some payments may be missing from the list. They count in the balance.");
    else follow(event.payment);
  }
}

// One at a time, since gateways limit how much each address may ask.
function stateOf(id) {
  return (lastQuestion = lastQuestion.then(() => gateways.state(id)).catch(() => "unknown"));
}

// Lists a payment, and asks less and less often until two gateways agree on how it ended.
async function follow({ id, payer, payee, amount, memo, expiry }) {
  if (document.getElementById(id)) return;
  const [row, what, state] = ["li", "span", "small"].map((tag) => document.createElement(tag));
  const terms = payer === key.public ? `−${amount} to ${payee.slice(0, 8)}` : `+${amount} from ${payer.slice(0, 8)}`;
  [row.id, what.textContent, state.textContent] = [id, `${terms} ${new TextDecoder().decode(memo)}`, "not confirmed"];
  row.append(what, state);
  find("#payments").prepend(row);
  for (let pauseMs = 1000; Date.now() < expiry * 60_000; pauseMs = Math.min(1.5 * pauseMs, 60_000)) {
    const end = await stateOf(id);
    if (end === "confirmed" || end === "replaced") {
      state.textContent = end;
      return showBalance().catch((error) => say(error.message));
    }
    await new Promise((wake) => setTimeout(wake, pauseMs));
  }
}

// Whoever enters an order again that has had no good answer means the same order.
async function idFor(entered) {
  const left = (await wallet.unfinished()).find((payment) => termsOf(payment) === termsOf(entered));
  return unanswered.get(termsOf(entered)) ?? left?.order ?? crypto.randomUUID();
}

async function pay(terms) {
  find("#pay button").disabled = true;
  say("Sending…");
  try {
    const order = terms.order ?? (await idFor(terms));
    const isRetry = !terms.order && unanswered.has(termsOf(terms));
    unanswered.set(termsOf(terms), order);
    follow(await wallet.pay({ ...terms, order }));
    unanswered.delete(termsOf(terms));
    find("#pay").reset();
    say(isRetry ? "Sent, once: this was taken for your earlier try. To pay a second time, enter it again." : "Sent. It is out on the network.");
  } catch (error) {
    say(error.mayTravel ? `${error.message}. It may still be paid, so don't pay in any other way. Reload to finish it.` : error.message);
    if (error instanceof NotPaid) unanswered.delete(termsOf(terms));
    if (error instanceof InDoubt) await askWhatThePayeeSays(error);
  }
  find("#pay button").disabled = false;
}

async function askWhatThePayeeSays({ id, message }) {
  say(message);
  const left = (await wallet.unfinished()).find((payment) => payment.id === id);
  if (!left) return;
  try {
    if (confirm(`${message}. Give it up?`)) return await wallet.giveUp(id);
    if (!confirm("Has the payee got it?")) return;
    await wallet.markPaid(id);
    await pay(left);
  } catch (error) {
    say(error.message);
  }
}

async function finishEarlierPayments() {
  for (const payment of await wallet.unfinished()) await pay(payment);
}

function onSubmit(selector, take) {
  find(selector).addEventListener("submit", async (event) => {
    event.preventDefault();
    try {
      await take(Object.fromEntries(new FormData(event.target)));
    } catch (error) {
      say(error.message);
    }
  });
}

onSubmit("#setup", (form) => open({ gateways: form.gateways.trim().split(/[\s,]+/), seed: form.seed || Key.generate().seed }));
onSubmit("#pay", (form) => pay({ payee: form.payee.trim(), amount: BigInt(form.amount), memo: new TextEncoder().encode(form.memo) }));
if (quickSettings()) {
  show(quickSettings());
  keepFirst().catch((error) => say(error.message));
} else {
  find("#setup").hidden = false;
  if (await durableSettings()) say("This browser has a wallet already, which the form will open.");
}
