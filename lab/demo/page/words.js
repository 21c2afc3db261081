// Putting figures into words, and words into the page.
"use strict";

const byId = (id) => document.getElementById(id);

// Leaves an unchanged text alone, so that a selection in it survives.
function say(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

function make(tag, className, parent) {
  return parent.appendChild(Object.assign(document.createElement(tag), { className }));
}

const inSeconds = (seconds) => `${seconds.toFixed(seconds < 10 ? 2 : 1)} s`;
const inBrief = (ms) => (ms < 1000 ? `${Math.max(1, Math.round(ms))} ms` : inSeconds(ms / 1000));
const inPercent = (share) => `${(100 * share).toFixed(share < 0.1 ? 1 : 0)}%`;
const counted = (count, noun) => `${count.toLocaleString("en")} ${noun}${count === 1 ? "" : "s"}`;

// When a payment reached each pool that has it, in milliseconds since it began, earliest first.
function delaysOf(payment) {
  const arrived = payment.arrivals_ms.filter((at) => at !== null);
  return arrived.map((at) => Math.max(0, at - payment.began_ms)).sort((a, b) => a - b);
}

// What became of a payment "with_stem" or "without_stem". An outside wallet's is sent only with it.
const journeyOf = (payment, view) => (view === "with_stem" ? payment : payment.without_stem);

// Nobody can look into a spy's pool.
const poolsOf = (nodes) => nodes.filter(({ spy }) => !spy).length;

// A stem takes a fraction of a second, and a few seconds if a node swallows it. A payment that no pool has had for
// longer, or whose sender can reach nobody, is waiting at its sender.
const LONGEST_STEM_MS = 6000;
const isHeldUp = (payment, hiddenFor) => payment.stranded || hiddenFor > LONGEST_STEM_MS;
