// The shop's till: the newest sale step by step, and the few before it in a line each.
"use strict";

const WAITING_FOR = {
  "no-makers": "The chain names no makers, so the shop waits for a block.",
  "no-watch": "The shop's node is only starting to listen.",
  ledger: "The shop's node has had no block lately, so it can't tell who the makers are.",
  rival: "The shop's node has heard of another spend of the same money.",
  expiry: "The payment expires too soon to be pledged.",
  "absent-maker": "A maker is silent. The chain will drop it, and the others will then pledge.",
  "earlier-payment": "An earlier payment of this customer must be pledged first.",
  makers: "The shop waits for every maker to sign.",
};

function outcomeOf(sale) {
  const { purchase, rival } = sale;
  if (sale.shipped_ms !== null) {
    if (rival.block) return ["Shipped, and never paid", "bad"];
    return [purchase.block ? "Shipped and paid" : "Shipped", "good"];
  }
  if (rival.block) return ["Not shipped", "good"];
  return purchase.refusal ? ["Refused", ""] : ["Waiting", ""];
}

function trickOf({ trick, purchase, rival, shipped_ms: shipped }) {
  if (trick === "none" || rival.sent_ms === null) return "";
  const tried = trick === "race"
    ? `The customer also paid the same money to itself, through node ${rival.node}.`
    : "With the goods in hand, the customer sent a cancellation at twice the fee.";
  if (rival.refusal) return `${tried} The node refused that (${rival.refusal}).`;
  if (rival.block) return `${tried} Block ${rival.block} took that one${shipped === null ? ", and the shop kept its goods" : ""}.`;
  return purchase.block ? `${tried} No maker's block took that one.` : tried;
}

function storyOf(sale) {
  const { purchase, rival } = sale;
  const after = (at) => inSeconds((at - purchase.sent_ms) / 1000);
  let shop = "The payment is on its way to the shop.";
  if (sale.pledged_ms !== null) shop = `Every maker signed, and the shop shipped after ${after(sale.shipped_ms)}.`;
  else if (sale.shipped_ms !== null) shop = `There was no pledge, so the shop shipped on the block, after ${after(sale.shipped_ms)}.`;
  else if (rival.block) shop = "The makers did not all sign, so the shop did not ship.";
  else if (purchase.refusal) shop = `Node ${purchase.node} did not take the payment (${purchase.refusal}).`;
  else if (sale.seen_ms !== null) shop = WAITING_FOR[sale.waiting_for] ?? WAITING_FOR.makers;
  return [shop, trickOf(sale)].join(" ").trim();
}

class Till {
  static TRICKS = { none: "Honest", race: "Raced", cancel: "Cancelled", scan: "Scanned" };

  constructor({ makers }, order) {
    const step = (name, id) => {
      const item = Object.assign(make("li", "", byId("till-steps")), { id });
      say(make("strong", "", item), name);
      make("span", "small muted", item);
      return item;
    };
    this.seen = step("Seen", "till-seen");
    this.makers = makers.map(({ node }) => step(`Maker ${node}`, `maker-${node}`));
    this.shipped = step("Shipped", "till-shipped");
    this.paid = step("Paid", "till-paid");
    for (const button of document.querySelectorAll("#till button")) button.onclick = () => order(`/till/${button.value}`);
  }

  showRequest(request) {
    const shown = `'${request}'`; // as a shell needs it
    if (byId("till-request").textContent === shown) return;
    const [smallestThatFits, pixelsPerModule] = [0, 3];
    const code = qrcode(smallestThatFits, "L");
    code.addData(request);
    code.make();
    byId("till-code").src = code.createDataURL(pixelsPerModule);
    say(byId("till-request"), shown);
  }

  show({ node, request, makers, sales }) {
    this.showRequest(request);
    const sale = sales.at(-1);
    const mark = (item, done, words) => {
      item.classList.toggle("done", done);
      say(item.lastChild, words);
    };
    const timed = (item, at = null) => mark(item, at !== null, at === null ? "" : inSeconds((at - sale.purchase.sent_ms) / 1000));
    say(byId("till-node"), `at node ${node}`);
    timed(this.seen, sale?.seen_ms);
    makers.forEach(({ node: maker, listed }, place) => {
      const signed = Boolean(sale?.signers.includes(maker));
      mark(this.makers[place], signed, signed ? "signed" : listed ? "" : "dropped");
    });
    timed(this.shipped, sale?.shipped_ms);
    mark(this.paid, Boolean(sale?.purchase.block), sale?.purchase.block ? `block ${sale.purchase.block}` : "");
    if (!sale) return;
    say(byId("till-story"), storyOf(sale));
    const rows = byId("till-sales");
    while (rows.children.length < sales.length) make("li", "badge", rows);
    sales.slice().reverse().forEach((each, place) => {
      const [words, mood] = outcomeOf(each);
      rows.children[place].className = `badge ${mood}`;
      say(rows.children[place], `${Till.TRICKS[each.trick]}: ${words.toLowerCase()}`);
    });
  }
}
