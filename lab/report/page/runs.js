// The runs that html_report.cpp built into the page. A run's `figures` are what --json writes for it.
"use strict";

const { limits: LIMITS, runs: RUNS } = JSON.parse(document.getElementById("data").textContent);

// A run's `sweep` reads "KEY=VALUE", or "KEY=VALUE; KEY=VALUE" if --sweep was given twice.
const sweptKeys = (sweep) => sweep?.split("; ").map((part) => part.split("=")[0]).join(", ");
const sweptValues = (sweep) => sweep?.split("; ").map((part) => part.slice(part.indexOf("=") + 1)).join(", ");

// One for each value of --sweep, with a run for each seed. Without a sweep there is one.
const SERIES_COLOURS = ["accent", "warn", "fluff", "series-3", "series-4", "muted"];
const SETTINGS = [...new Set(RUNS.map((run) => run.figures.sweep))].map((sweep, index) => ({
  name: sweptValues(sweep),
  tone: SERIES_COLOURS[index % SERIES_COLOURS.length],
  runs: RUNS.filter((run) => run.figures.sweep === sweep),
}));
const SWEPT_KEY = sweptKeys(RUNS[0].figures.sweep);
const IS_SWEEP = SETTINGS.length > 1;

const settingOf = (run) => SETTINGS.find((setting) => setting.runs.includes(run));
const privacyJudged = (runs) => runs.every((run) => run.privacy_judged);
const breaches = (run) => sum(Object.values(run.figures.violations));

function nameOf(run) {
  const { name } = settingOf(run);
  const setting = IS_SWEEP && (Number.isNaN(Number(name)) ? name : `${SWEPT_KEY} = ${name}`);
  return [setting, `seed ${run.figures.seed}`].filter(Boolean).join(", ");
}

// Starts a sentence that is about one run of several.
const whichRun = (run) => RUNS.length > 1 && el("b", `${nameOf(run)}: `);

// Undefined if the run has no such figure.
const valueAt = (run, path) => path.split(".").reduce((part, key) => part?.[key], run.figures);

function figure(run, path, format) {
  const value = valueAt(run, path);
  return value === undefined ? "–" : el("span", { "data-figure": path }, format(value));
}

// The runs that a chart draws when `chosen` is on show: each setting's with the same seed.
function rivalsOf(chosen) {
  const place = settingOf(chosen).runs.indexOf(chosen);
  return SETTINGS.map(({ name, tone, runs }) => ({ run: runs[place], label: name, tone }));
}
