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
const token = process.env.LARKSPUR_TOKEN_FILE && fs.readFileSync(process.env.LARKSPUR_TOKEN_FILE, "utf8");
const node = new LarkspurNode(process.env.LARKSPUR_API, { token, timeoutMs: Infinity });

// For each payment's id, the books hold its order and its last event.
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

// This only takes notes. It never waits for a payment, so one cheat can't hold up the other customers.
async function readEvents() {
  for await (const event of node.events(payee, { after: books.cursor })) {
    if (event.type === "seen") {
      const order = new TextDecoder().decode(readPayment(event.hex).memo);
      if (prices.has(order) && BigInt(event.amount) >= prices.get(order)) books.payments[event.id] = { order };
    } else if (event.type === "gap") {
      console.error(`GAP (${event.reason}): look up the open orders on the chain`);
      const outOfDate = ["too-old", "unknown-cursor", "ledger-reset"].includes(event.reason);
      if (outOfDate) for (const payment of Object.values(books.payments)) payment.last = "gap";
    }
    const isFirst = !books.cursor; // without a cursor, nothing would show that the node has lost its disk
    books.cursor = event.cursor;
    if (event.id in books.payments) books.payments[event.id].last = event.type;
    // Anybody can flood a shop with tiny payments. Those need no save, since reading them again does no harm.
    if (isFirst || event.id in books.payments || event.type === "gap") save();
  }
}

// The last event may be old, so this asks the node again.
async function isSafe(id) {
  const now = await node.transaction(id);
  if (now?.payee) return now.state === "confirmed" || now.covered_for_ms >= 10_000;
  // The node has forgotten the payment, and only its events remain.
  return books.payments[id].last === "confirmed" && node.isUpToDate(payee, books.cursor);
}

// This goes by the books, so after a restart it takes up the payments that were waiting.
async function shipWhatIsSafe() {
  for (; ; await sleep(200)) {
    for (const [id, { order, last }] of Object.entries(books.payments)) {
      const worthAsking = ["covered", "confirmed", "gap"].includes(last) && !books.shipped.includes(order);
      if (worthAsking && (await isSafe(id))) {
        books.shipped.push(order);
        save();
        console.log(`${order}: SHIPPED for ${id}`);
      }
    }
  }
}

await Promise.all([readEvents(), shipWhatIsSafe()]);
