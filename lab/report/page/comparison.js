// A sweep side by side: a row for each value, or for each seed if only the seed varies.
"use strict";

const COMPARED = [
  ["To 99% of nodes, p99", "reach99_seconds.p99", seconds],
  ["The slowest", "reach99_seconds.max", seconds],
  ["Overhead at home", "overhead.home", percent],
  ["At home, on the wire", "overhead.home_wire", percent],
  ["Overhead in all", "overhead.network", percent],
  ["Senders named", "privacy.best.hit_rate", percent],
];

// The least, the mean and the greatest, with null for never. Undefined if no run has the figure.
function rangeOf(runs, path) {
  const values = runs.map((run) => valueAt(run, path)).filter((value) => value !== undefined);
  if (values.length === 0) return undefined;
  const numbers = values.map((value) => value ?? Infinity);
  const [least, mean, most] = [Math.min(...numbers), sum(numbers) / numbers.length, Math.max(...numbers)]
    .map((number) => (number === Infinity ? null : number));
  return { least, mean, most };
}

function comparedCell(row, rows, [, path, format]) {
  const range = rangeOf(row.runs, path);
  if (!range) return "–";
  const longest = greatest(rows.map((other) => rangeOf(other.runs, path)?.mean ?? 0));
  const length = range.mean === null ? 1 : Math.max(0, range.mean / longest);
  return [
    el("b", { "data-compared": path }, format(range.mean)),
    el("div.bar", { style: `width: ${100 * length}%; background: var(--${range.mean === null ? "bad" : row.tone})` }),
    format(range.least) !== format(range.most) && el("div.small.muted", `${format(range.least)} to ${format(range.most)}`),
  ];
}

function verdictsCell(runs) {
  const broken = PROMISES.filter((promise) => runs.some((run) => verdictOn(promise, run) === "broken"));
  if (broken.length > 0) return el("div.row", broken.map((promise) => badge("broken", promise.name)));
  if (runs.some(breaches)) return badge("broken");
  return privacyJudged(runs) ? badge("kept", "none broken") : badge("not judged", "none broken; privacy not judged");
}

// Along the first swept key whose values are numbers, with a line for each combination of the others.
function curves(columns) {
  const parts = (setting) => setting.runs[0].figures.sweep.split("; ").map((part) => part.split(/=(.*)/s));
  const along = !IS_SWEEP ? -1 : parts(SETTINGS[0]).findIndex((_, place) => {
    const values = new Set(SETTINGS.map((setting) => Number(parts(setting)[place][1])));
    return values.size > 1 && !values.has(NaN);
  });
  if (along < 0) return [];
  const [key] = parts(SETTINGS[0])[along];
  const lineOf = (setting) => parts(setting).filter((_, place) => place !== along).map((part) => part.join(" = ")).join(", ");
  const points = (label, path) => SETTINGS.filter((setting) => lineOf(setting) === label)
    .map((setting) => ({ x: Number(parts(setting)[along][1]), y: rangeOf(setting.runs, path)?.mean }))
    .sort((a, b) => a.x - b.x);
  return columns.map(([title, path, format]) => lineChart({
    title,
    note: `As ${key} changes.`,
    series: [...new Set(SETTINGS.map(lineOf))].map((label, index) =>
      ({ label, tone: SERIES_COLOURS[index % SERIES_COLOURS.length], dots: true, data: points(label, path) })),
    x: { title: key, format: (value) => `${+value.toPrecision(6)}` },
    y: { format },
  }));
}

function comparisonSection(chosen, choose) {
  if (RUNS.length === 1) return [];
  const { runs: seeds, tone } = settingOf(chosen);
  const rows = IS_SWEEP ? SETTINGS : RUNS.map((run) => ({ name: nameOf(run), tone, runs: [run] }));
  const columns = COMPARED.filter(([, path]) => rangeOf(RUNS, path));
  const picker = (row, index) => el("button",
    { id: `row-${index}`, "aria-pressed": row.runs.includes(chosen) },
    { onclick: () => choose(row.runs[seeds.indexOf(chosen)] ?? row.runs[0]) },
    el("span.swatch", { style: `background: var(--${row.tone})` }), row.name);
  const charts = curves(columns);
  const manySeeds = IS_SWEEP && seeds.length > 1;
  return [
    lead("Side by side", "Shorter bars are better. ", manySeeds && `Each is the mean of ${seeds.length} seeds. `,
      "Choose a row to see its run below."),
    el("div.card.stack",
      table([IS_SWEEP ? SWEPT_KEY : "Run", "Promises", ...columns.map(([name]) => name)],
        rows.map((row, index) =>
          [picker(row, index), verdictsCell(row.runs), ...columns.map((column) => comparedCell(row, rows, column))])),
      manySeeds && el("label.row", "Seed on show",
        el("select", { id: "seed", onchange: ({ target }) => choose(seeds[target.selectedIndex]) },
          seeds.map((run) => el("option", run === chosen && { selected: "" },
            `${run.figures.seed}${breaches(run) > 0 ? " (broken)" : ""}`))))),
    charts.length > 0 && el("div.grid", charts),
  ];
}
