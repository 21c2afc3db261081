// A wallet in a web page, with no node. docs/shops-and-wallets/light-wallets.md says how to run it.
// It keeps its key in the browser's storage, unencrypted, so use it only on a test network.
import { BookLost, Gateways, InDoubt, Key, LarkspurError, readRequest, Wallet } from "larkspur-client";
import { durableSettings, keepFirst, notedOrders, noteOrder, quickSettings } from "./settings.js";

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
  for (const task of [showBalance(), watch(), finishEarlierPayments()]) task.catch(explain);
}

async function showBalance() {
  const { balance, reported_by } = await gateways.account(key.public);
  [find("#balance").textContent, find("#reporter").textContent] = [balance.toLocaleString("en"), `as reported by ${reported_by.join(" and ")}`];
}

async function watch() {
  for await (const event of gateways.incoming(key.public)) {
    if (event.type === "gap") say("Some payments may be missing from the list. They count in the balance.");
    else follow({ ...event.payment, reported_by: event.reported_by });
  }
}

// One at a time, since gateways limit how much each address may ask.
function reportOn(id) {
  return (lastQuestion = lastQuestion.then(() => gateways.report(id)).catch(() => ({ state: "unknown" })));
}

// Lists a payment, and asks less and less often until two gateways agree on how it ended. Nothing proves that, so it names them.
async function follow({ id, payer, payee, amount, memo, expiry, reported_by }) {
  if (document.getElementById(id)) return;
  const [row, what, source, state] = ["li", "span", "i", "small"].map((tag) => document.createElement(tag));
  const terms = payer === key.public ? `−${amount} to ${payee.slice(0, 8)}` : `+${amount} from ${payer.slice(0, 8)}`;
  [row.id, what.textContent, state.textContent] = [id, `${terms} ${new TextDecoder().decode(memo)}`, "not confirmed"];
  source.textContent = `reported by ${reported_by.join(" and ")}`;
  what.append(source);
  row.append(what, state);
  find("#payments").prepend(row);
  for (let pauseMs = 1000; Date.now() < expiry * 60_000; pauseMs = Math.min(1.5 * pauseMs, 60_000)) {
    const end = await reportOn(id);
    if (end.state === "confirmed" || end.state === "replaced") {
      [state.textContent, source.textContent] = [end.state, `reported by ${end.reported_by.join(" and ")}`];
      return showBalance().catch((error) => say(error.message));
    }
    await new Promise((wake) => setTimeout(wake, pauseMs));
  }
}

// The wallet also lists those of older pages, which noted none.
async function leftOrders() {
  return [...new Map([...(await wallet.unfinished()), ...(await notedOrders())].map((left) => [left.order, left])).values()];
}

// Whoever enters an order again that has had no good answer means the same order, and is told so.
async function earlierIdOf(entered) {
  return unanswered.get(termsOf(entered)) ?? (await leftOrders()).find((left) => termsOf(left) === termsOf(entered))?.order;
}

async function pay({ payee, amount, memo, order: known }) {
  find("#pay button").disabled = true;
  say("Sending…");
  const terms = { payee, amount, memo };
  try {
    const earlier = known ? undefined : await earlierIdOf(terms);
    unanswered.set(termsOf(terms), (terms.order = known ?? earlier ?? crypto.randomUUID()));
    await noteOrder(terms, true);
    follow(await wallet.pay(terms));
    find("#pay").reset();
    say(earlier ? "Sent, once: this was taken for your earlier try. To pay a second time, enter it again." : "Sent. Gateways report it out on the network.");
    await forget(terms);
  } catch (error) {
    await explain(error);
    if (error instanceof LarkspurError && !error.mayTravel) await forget(terms);
    if (error instanceof InDoubt) await askWhatThePayeeSays(error, terms);
  }
  find("#pay button").disabled = false;
}

async function forget(terms) {
  unanswered.delete(termsOf(terms));
  await noteOrder(terms, false);
}

async function explain(error) {
  if (!(error instanceof BookLost)) return say(error.mayTravel ? `${error.message}. It may still be paid, so don't pay in any other way. Reload to finish it.` : error.message);
  // The new book would pay these again.
  unanswered.clear();
  for (const left of await notedOrders()) await forget(left);
  const advice = "A new one has begun, and nothing was paid just now. Ask your payees before you enter an earlier payment again.";
  await wallet.replaceLostBook().then(() => say(`${error.message}. ${advice}`), ({ message }) => say(message));
}

async function askWhatThePayeeSays({ id, message }, left) {
  say(message);
  try {
    if (confirm(`${message}. Give it up?`)) return await wallet.giveUp(id).then(() => forget(left));
    if (!confirm("Has the payee got it?")) return;
    await wallet.markPaid(id);
    await pay(left);
  } catch (error) {
    say(error.message);
  }
}

async function finishEarlierPayments() {
  for (const left of await leftOrders()) await pay(left);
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
find("#pay [name=payee]").addEventListener("change", ({ target: { value, form } }) => {
  if (!value.includes(":")) return;
  try {
    const { payee, amount = "", memo } = readRequest(value);
    const words = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(memo);
    if (/[\r\n]/.test(words)) throw new RangeError("this form can't hold a memo of several lines");
    [form.payee.value, form.amount.value, form.memo.value] = [payee, amount, words];
  } catch (error) {
    say(error.message);
  }
});
if (quickSettings()) {
  show(quickSettings());
  keepFirst().catch((error) => say(error.message));
} else {
  find("#setup").hidden = false;
  if (await durableSettings()) say("This browser has a wallet already, which the form will open.");
}
