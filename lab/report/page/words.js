// How figures are written, and the elements that hold them.
"use strict";

// A time of null is infinite, as in the JSON.
function seconds(time) {
  if (time === null) return "never";
  return time < 0.1 ? `${+(time * 1000).toFixed(1)} ms` : `${time.toFixed(2)} s`;
}
const percent = (share) => `${(100 * share).toFixed(1)}%`;
const wholePercent = (share) => `${+(100 * share).toFixed(1)}%`;
const count = (number) => number.toLocaleString("en-US");
const plural = (number, one, many = `${one}s`) => `${count(number)} ${number === 1 ? one : many}`;
const listed = (items) => new Intl.ListFormat("en-GB").format(items);
const capital = (text) => text[0].toUpperCase() + text.slice(1);
const sum = (numbers) => numbers.reduce((total, number) => total + number, 0);
const greatest = (numbers) => numbers.reduce((most, number) => Math.max(most, number), -Infinity);

const ROLE_NAMES = {
  spy: ["spy", "spies"],
  "dropping-spy": ["spy that drops stems", "spies that drop stems"],
  supernode: ["supernode that listens to every node"],
  censor: ["censor that dials every public node"],
  searcher: ["hostile client that runs a random program"],
  "black-hole": ["black hole"],
};
// These are machines outside the network, with no place on the map.
const isExtra = (role) => ["supernode", "censor", "searcher"].includes(role);
const roleNames = (role) => ROLE_NAMES[role] ?? [role];

// The present value of a colour of base.css, for drawing on a canvas.
const colour = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`).trim();

// el("p.small.muted", {title: "..."}, "text", child). What is false or missing is left out.
function el(tagAndClasses, ...content) {
  const [tag, ...classes] = tagAndClasses.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes);
  for (const item of content.flat(Infinity)) {
    if (typeof item === "string" && tag !== "pre") {
      element.append(item.replace(/(\d) (m?s)\b/g, "$1\u00a0$2")); // so that a time stays on one line
    } else if (typeof item === "string" || item instanceof Node) {
      element.append(item);
    } else if (item) {
      for (const [name, value] of Object.entries(item)) {
        if (name.startsWith("on")) element[name] = value;
        else element.setAttribute(name, value);
      }
    }
  }
  return element;
}

const lead = (title, ...text) => el("div.lead", el("h2", title), el("p", text));

// Each row starts with its heading.
function table(columns, rows) {
  return el("div.scroll", { tabindex: 0 },
    el("table",
      el("thead", el("tr", columns.map((name) => el("th", { scope: "col" }, name)))),
      el("tbody", rows.map(([name, ...cells]) =>
        el("tr", el("th", { scope: "row" }, name), cells.map((cell) => el("td", cell)))))));
}
