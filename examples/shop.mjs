// A shop's checkout in JavaScript. It ships each order once, however often it or its node restarts.
// Copy it into a project that has the TypeScript client installed, and run one copy at a time:
//
//     LARKSPUR_API=127.0.0.1:7401 LARKSPUR_TOKEN_FILE=api.token node shop.mjs KEY order-17=25 order-18=40
//
// A payment is for the order that its memo names. docs/shops.md explains the events.
import fs from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { LarkspurNode, readPayment } from "larkspur-client";

const [payee, ...orders] = process.argv.slice(2);
const prices = new Map(orders.map(orderAndPrice));
const token = process.env.LARKSPUR_TOKEN_FILE && (() => fs.readFileSync(process.env.LARKSPUR_TOKEN_FILE, "utf8"));
const node = new LarkspurNode(process.env.LARKSPUR_API, { token, timeoutMs: Infinity });

// For each payment's id, the books hold its order, its amount, its last event, and whether it is pledged.
const books = fs.existsSync("books.json") ? JSON.parse(fs.readFileSync("books.json", "utf8").trim()) : { payments: {}, shipped: [] };

function orderAndPrice(text) {
  const parts = /^(.*)=(\d+)$/s.exec(text); // an order's name may have "=" too
  if (!parts) throw new RangeError(`${text} is not ORDER=PRICE`);
  return [parts[1], BigInt(parts[2])];
}

function sync(path) {
  const file = fs.openSync(path);
  fs.fsyncSync(file);
  fs.closeSync(file);
}

// The cursor and the payments go to disk together, so a crash can't part them.
function save() {
  fs.writeFileSync("books.new", JSON.stringify(books));
  sync("books.new");
  fs.renameSync("books.new", "books.json");
  sync(".");
}

function note(event, payments) {
  if (event.type === "seen" && event.id in books.payments) books.payments[event.id].amount = event.amount; // older books lack it
  const order = event.type === "seen" && new TextDecoder().decode(readPayment(event.hex).memo);
  if (prices.has(order) && BigInt(event.amount) >= prices.get(order)) payments[event.id] = { order, amount: event.amount };
  if (event.id in payments) {
    const payment = payments[event.id];
    if (!["covered", "uncovered"].includes(event.type)) payment.last = event.type;
    payment.pledged = event.type === "pledged" || (payment.pledged && !["replaced", "expired", "unknown"].includes(event.type));
  }
  const outOfDate = event.type === "gap" && ["too-old", "unknown-cursor", "ledger-reset"].includes(event.reason);
  if (outOfDate) for (const payment of Object.values(payments)) payment.last = "gap";
}

// Earlier runs had other orders, and so passed over the payments for these.
async function findEarlierPayments() {
  const found = {};
  for (let page = { next_after: "" }; page.events?.length !== 0; page.events.forEach((event) => note(event, found))) {
    page = await node.request("GET", `/v1/events?payee=${payee}&after=${page.next_after}`);
  }
  books.payments = { ...found, ...books.payments };
}

// This only takes notes. It never waits for a payment, so one cheat can't hold up the other customers.
async function readEvents() {
  for await (const event of node.events(payee, { after: books.cursor })) {
    note(event, books.payments);
    if (event.type === "seen" && !(event.id in books.payments)) console.error(`${event.id} pays for no open order`);
    if (event.type === "gap") console.error(`GAP (${event.reason}): look up the open orders on the chain`);
    const isFirst = !books.cursor; // without a cursor, nothing would show that the node has lost its disk
    books.cursor = event.cursor;
    // Anybody can flood a shop with tiny payments. Those need no save, since reading them again does no harm.
    if (isFirst || event.id in books.payments || event.type === "gap") save();
  }
}

// A pledge holds however late it is read. A block may have been dropped since, so for that it asks the node.
async function isSafe(id) {
  if (books.payments[id].pledged) return true;
  if (!["confirmed", "gap"].includes(books.payments[id].last)) return false;
  const now = await node.transaction(id);
  // This also checks that the node has the chain's newest block.
  if (now?.payee) return node.waitUntilSafe(id, { payee, amount: prices.get(books.payments[id].order), timeoutMs: 0 }).catch(() => false);
  // The node has forgotten the payment, and only its events remain.
  return books.payments[id].last === "confirmed" && node.isUpToDate(payee, books.cursor);
}

// This goes by the books, so after a restart it takes up the payments that were waiting.
async function shipWhatIsSafe() {
  for (; ; await sleep(200)) {
    for (const [id, { order, amount }] of Object.entries(books.payments)) {
      const isOpen = prices.has(order) && !books.shipped.includes(order);
      const isShort = amount !== undefined && BigInt(amount) < prices.get(order); // the price has gone up since
      if (isOpen && !isShort && (await isSafe(id))) {
        books.shipped.push(order);
        save();
        console.log(`${order}: SHIPPED for ${id}`);
      }
    }
  }
}

if (books.cursor && orders.some((order) => !books.orders?.includes(order))) await findEarlierPayments();
books.orders = orders;
await Promise.all([readEvents(), shipWhatIsSafe()]);
