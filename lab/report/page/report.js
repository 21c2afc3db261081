// The page: its heading, and every section drawn for the run on show.
"use strict";

function headline() {
  const broken = RUNS.filter(breaches);
  if (broken.length === 0 && privacyJudged(RUNS)) return el("span.good", "no promise was broken");
  if (broken.length === 0) return el("span.muted", "no promise was broken, but privacy was not judged");
  if (RUNS.length > 1) return el("span.bad", `${broken.length} of ${RUNS.length} runs broke a promise`);
  const names = PROMISES.filter((promise) => verdictOn(promise, RUNS[0]) === "broken").map(({ name }) => name);
  return el("span.bad", names.length > 1 ? `${names.length} promises were broken` : "a promise was broken");
}

function heading(run) {
  const { figures, scenario } = run;
  const adversaries = Object.entries(scenario.adversaries).map(([role, nodes]) => plural(nodes, ...roleNames(role)));
  const faults = faultBands(run).map(({ label, from, until }) =>
    `${label} from ${+from.toFixed(1)} to ${+until.toFixed(1)} s`);
  return [
    el("p.brand", `Larkspur lab · ${figures.testnet ? "real processes" : "simulation"} · ${
      RUNS.length > 1 ? `${RUNS.length} runs` : nameOf(run)}`),
    el("h1", `${figures.scenario}: `, headline()),
    el("p.muted",
      `${plural(figures.nodes, "node")}, ${count(scenario.public)} public and ${count(scenario.home)} at home, `,
      `were given ${plural(figures.submitted, "payment")} to relay. `,
      adversaries.length > 0 && `Against them: ${listed(adversaries)}. `,
      faults.length > 0 && `Faults: ${faults.length > 4 ? `${faults.length} in all` : listed(faults)}.`),
  ];
}

function graphTable(run) {
  const row = (name, when) => [name,
    figure(run, `discovery.${when}.outbound`, (links) => links.toFixed(2)),
    figure(run, `discovery.${when}.hostile_share`, percent),
    figure(run, `discovery.${when}.eclipsed`, count)];
  return el("div.card.stack",
    el("h3", "Nodes found their own peers, in ", figure(run, "discovery.formed_seconds", seconds)),
    table(["When", "Outbound links a node", "To adversaries", "Nodes eclipsed"],
      [row("at the start", "at_start"), row("at the end", "at_end")]));
}

function setupSection(run) {
  const { replay, cost, testnet, discovery, version, commit } = run.figures;
  return [
    lead("Run it again", `Larkspur ${version}, commit ${commit}, made ${plural(cost.deliveries, "delivery", "deliveries")} in ${cost.wall_seconds.toFixed(1)} s, `,
      `with ${cost.cpu_seconds.toFixed(0)} CPU seconds. `,
      testnet ? "Real processes never repeat exactly." : "The same command and commit give the same figures."),
    el("div.card.stack",
      el("pre", replay),
      !testnet && SWEPT_KEY !== "protocol.design" && el("p.small.muted", "For the baselines side by side, add ",
        el("code", "--sweep protocol.design=default,textbook,diffusion")),
      el("details", el("summary", "The whole scenario"), el("pre", run.scenario.toml)),
      el("details", el("summary", "Every figure, as --json writes them"), el("pre", JSON.stringify(run.figures, null, 2)))),
    discovery && graphTable(run),
  ];
}

const SECTIONS = {
  heading,
  comparison: (run) => comparisonSection(run, showRun),
  promises: promisesSection,
  replay: replaySection,
  speed: speedSection,
  backlog: backlogSection,
  overhead: overheadSection,
  privacy: privacySection,
  setup: setupSection,
};

let runOnShow;

function showRun(run) {
  runOnShow = run;
  const focused = document.activeElement?.id;
  for (const chart of Object.values(Chart.instances)) chart.destroy();
  for (const [id, draw] of Object.entries(SECTIONS)) {
    document.getElementById(id).replaceChildren(...draw(run).filter(Boolean));
  }
  if (focused) document.getElementById(focused)?.focus({ preventScroll: true });
}

document.title = `${RUNS[0].figures.scenario}: Larkspur lab report`;
showRun(SETTINGS[0].runs.find(breaches) ?? RUNS[0]);
matchMedia("(prefers-color-scheme: dark)").onchange = () => showRun(runOnShow);
