// How long payments took, and how many were under way.
"use strict";

const FAST_LIMIT = { value: LIMITS.reach99, label: `promised: ${LIMITS.reach99} s` };
const FAULT_NAMES = { crash: "crashed", "power-loss": "lost power", wipe: "wiped", pause: "paused", partition: "cut off" };

const faultBands = ({ scenario }) =>
  scenario.faults.toSorted((a, b) => a.from - b.from)
    .map((fault) => ({ ...fault, label: `${count(fault.nodes)} ${FAULT_NAMES[fault.kind]}` }));

// A curve stops short of the top if some payments never arrived.
const curveOf = (ladder = []) =>
  ladder.map((x, rung) => ({ x, y: rung / (ladder.length - 1) })).filter(({ x }) => x !== null);

function distributionChart(run) {
  const series = IS_SWEEP
    ? rivalsOf(run).map((rival) => ({ ...rival, data: curveOf(rival.run.distributions.reach99) }))
    : [{ label: "to 99% of nodes", tone: "accent", data: curveOf(run.distributions.reach99), fill: true },
      { label: "to every node", tone: "muted", data: curveOf(run.distributions.reach100), thin: true }];
  return lineChart({
    title: "How long payments took",
    note: `The share that had ${IS_SWEEP ? "reached 99% of nodes" : "arrived"} by each time. Left is better.`,
    series,
    x: secondsAxis("since the acknowledgement"),
    y: { ...shareAxis("of payments"), max: 1 },
    limit: FAST_LIMIT,
    limitOn: "x",
  });
}

function driftChart(run) {
  const bySecond = ({ figures }) => (figures.reach99_by_second ?? []).map(({ second, p99 }) => ({ x: second + 0.5, y: p99 }));
  const series = rivalsOf(run).map((rival) => ({ ...rival, data: bySecond(rival.run) }));
  const gaps = series.some(({ data }) => data.some(({ y }) => y === null));
  return lineChart({
    title: "Did it slow down?",
    note: `The p99 to 99% of nodes, for each second's payments.${gaps ? " A gap means never." : ""}`,
    series: series.map((one) => ({ ...one, dots: gaps })),
    x: secondsAxis("when they were acknowledged"),
    y: secondsAxis(),
    limit: FAST_LIMIT,
    bands: faultBands(run),
  });
}

function speedSection(run) {
  if (!reachedAnyone(run)) return [];
  const row = (name, key) => [name, ...["p50", "p99", "max"].map((rank) => figure(run, `${key}.${rank}`, seconds))];
  return [
    lead("Speed", whichRun(run), "Half of the payments were at 99% of nodes within ", figure(run, "reach99_seconds.p50", seconds), ".",
      run.figures.catch_up_seconds !== undefined &&
        [" After a fault, the slowest node caught up in ", figure(run, "catch_up_seconds", seconds), "."]),
    el("div.grid", distributionChart(run), driftChart(run)),
    el("div.card", table([RUNS.length > 1 ? nameOf(run) : "Time", "Median", "p99", "Slowest"], [
      row("to acknowledge", "ack_seconds"),
      row("then to 99% of nodes", "reach99_seconds"),
      row("or to every node", "reach100_seconds"),
      row("from the first try to 99%", "reach99_from_first_try"),
    ])),
  ];
}

// Without the long stretch at the end in which nothing is left.
function backlogCurve({ backlog }, which) {
  const busy = backlog.worst.findLastIndex((waiting) => waiting > 0);
  const points = backlog[which].slice(0, Math.ceil(1.05 * busy) + 2).map((y, step) => ({ x: (step + 1) * backlog.step, y }));
  return [{ x: 0, y: 0 }, ...points];
}

function backlogSection(run) {
  if (run.figures.acknowledged === 0) return [];
  const series = IS_SWEEP
    ? rivalsOf(run).map((rival) => ({ ...rival, data: backlogCurve(rival.run, "mean") }))
    : [{ label: "the average node", tone: "accent", data: backlogCurve(run, "mean"), fill: true },
      { label: "the node furthest behind", tone: "muted", data: backlogCurve(run, "worst"), thin: true }];
  const left = run.backlog.worst.at(-1);
  return [
    lead("Backlog", whichRun(run), `The node furthest behind was at worst ${plural(greatest(run.backlog.worst), "payment")} short, `,
      left === 0 ? "and in the end no node lacked any." : `and in the end one still lacked ${count(left)}.`),
    lineChart({
      title: `Payments acknowledged, but not yet at ${IS_SWEEP ? "the average" : "a"} node`,
      note: "It stays level while the network keeps up, and falls to nothing when the load stops.",
      series,
      x: { ...secondsAxis("since the load began"), bounds: "data" },
      y: { format: (payments) => count(+payments.toFixed(1)) },
      bands: faultBands(run),
    }),
  ];
}
