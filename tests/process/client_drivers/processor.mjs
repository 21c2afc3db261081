// As examples/processor.py, with the installed TypeScript client. It ships only on `confirmed`.
import fs from "node:fs";
import { createServer } from "node:http";
import { parseArgs } from "node:util";
import { Key, LarkspurNode, Watch } from "larkspur-client";

const PRICE = 25n;
const { values, positionals } = parseArgs({ options: { listen: { type: "string" }, books: { type: "string" } }, allowPositionals: true });
const books = fs.existsSync(values.books) ? JSON.parse(fs.readFileSync(values.books, "utf8")) : { open: {}, payments: {} };
const watch = new Watch("orders", positionals.map((api) => new LarkspurNode(api)), { keys: () => Object.keys(books.open) });

function save() {
  fs.writeFileSync(`${values.books}.new`, JSON.stringify(books));
  fs.renameSync(`${values.books}.new`, values.books);
}

const [host, port] = values.listen.split(":");
createServer((request, response) => {
  const key = Key.generate().public;
  books.open[key] = request.url.slice(1);
  save();
  watch.add([key], { fresh: true }).then(() => response.end(key), (why) => response.writeHead(503).end(why.message));
}).listen(port, host);

for await (const page of watch.pages({ after: books.cursor })) {
  if (page.startsOver) books.payments = {};
  for (const event of page.events) {
    if (event.type === "gap") console.log(`GAP (${event.reason})`);
    if (event.type === "seen" && BigInt(event.amount) >= PRICE) books.payments[event.id] = { key: event.payee };
    if (event.id in books.payments) books.payments[event.id].last = event.type;
  }
  const shipped = new Map();
  for (const [id, { key, last }] of Object.entries(books.payments)) {
    if (!page.caughtUp || last !== "confirmed" || !(key in books.open)) continue;
    shipped.set(key, `${books.open[key]}: SHIPPED for ${id}`);
    delete books.open[key];
  }
  books.cursor = page.cursor;
  save();
  for (const line of shipped.values()) console.log(line);
  await watch.remove(shipped.keys()).catch(() => {});
}
