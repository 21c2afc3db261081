// What is sent beyond one copy of each payment, by kind of message.
"use strict";

const MESSAGE_NAMES = {
  bodies: "more bodies",
  offer: "offers",
  request: "requests",
  stem: "stems",
  tally: "tallies",
  subscribe: "subscriptions",
  link: "link upkeep",
};
const LEAST_SHOWN = 0.0005;

// The one copy that a node needs is no overhead, so these add up to the figure.
function overheadByMessage(run, where) {
  const shares = run.figures.overhead?.[`${where}_by_message`];
  return shares && { ...shares, bodies: (shares.bodies ?? 0) - 1 };
}

function overheadChart(run, where, title, note) {
  if (!overheadByMessage(run, where)) return null;
  const rivals = rivalsOf(run).map((rival) => ({ ...rival, shares: overheadByMessage(rival.run, where) ?? {} }));
  const most = (kind) => greatest(rivals.map(({ shares }) => Math.abs(shares[kind] ?? 0)));
  const kinds = [...new Set(rivals.flatMap(({ shares }) => Object.keys(shares)))]
    .filter((kind) => most(kind) >= LEAST_SHOWN).sort((a, b) => most(b) - most(a));
  return barChart({
    title,
    note,
    rows: kinds.map((kind) => MESSAGE_NAMES[kind] ?? kind),
    series: rivals.map((rival) => ({ ...rival, data: kinds.map((kind) => rival.shares[kind] ?? 0) })),
  });
}

function overheadSection(run) {
  const { overhead } = run.figures;
  if (!overhead) return [];
  return [
    lead("Overhead", whichRun(run), "Beyond one copy of each payment, ",
      overhead.home !== undefined && ["a home node moved ", el("b", figure(run, "overhead.home", percent)), " more bytes, and "],
      "all honest nodes together sent ", el("b", figure(run, "overhead.network", percent)), " more. ",
      overhead.network_received !== undefined && ["That leaves out what adversaries sent them. Counting that too, they received ",
        el("b", figure(run, "overhead.network_received", percent)), " more. "],
      overhead.home_wire !== undefined && ["With packet headers and acknowledgements, a home node moved about ",
        el("b", figure(run, "overhead.home_wire", percent)), " more. "],
      overhead.home < 0 && "A negative figure means fewer bytes than the payments have. ",
      overhead.network_by_message
        ? "“More bodies” are second copies, framing, and at home the payments that it sends, less what the compact encoding saves."
        : "Real links are encrypted, so the kinds of message can't be told apart."),
    overhead.network_by_message && el("div.grid",
      overheadChart(run, "home", "At a home node", "Bytes sent and received, over the bytes of the payments."),
      overheadChart(run, "network", "In the whole network", "Bytes sent, over the bytes of the payments delivered.")),
  ];
}
