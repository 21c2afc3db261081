// A verdict for each promise of docs/interfaces.md. The judge's counts decide it, and nothing here.
"use strict";

const violationCount = (run, kinds) => sum(kinds.map((kind) => run.figures.violations[kind]));
const reachedAnyone = (run) => run.figures.reach99_seconds !== undefined;

// `show` gives the large figure and the words under it.
const PROMISES = [
  {
    name: "Durable",
    kinds: ["lost"],
    judged: (run) => (run.figures.payments ?? run.figures.acknowledged) > run.figures.excused,
    show: (run) => [
      [figure(run, "violations.lost", count), " lost"],
      ["of ", figure(run, "acknowledged", count), ` acknowledged. Each is due at every node within ${LIMITS.reach100} s`,
        run.figures.excused > 0 && `; ${count(run.figures.excused)} had no deadline`, "."],
    ],
  },
  {
    name: "Fast",
    kinds: ["late"],
    judged: reachedAnyone,
    show: (run) => [
      figure(run, "reach99_seconds.p99", seconds),
      ["to 99% of nodes, at p99. The slowest: ", figure(run, "reach99_seconds.max", seconds), ". ",
        run.figures.violations.late > 0
          ? [figure(run, "violations.late", count), ` took over ${LIMITS.reach99} s.`]
          : `The limit is ${LIMITS.reach99} s.`],
    ],
  },
  {
    name: "Clean",
    kinds: ["invalid", "duplicate"],
    judged: (run) => run.figures.submitted > 0,
    show: (run) => [
      [figure(run, "violations.invalid", count), " invalid"],
      ["and ", figure(run, "violations.duplicate", count), " duplicates were let in or passed on."],
    ],
  },
  {
    name: "Explicit",
    kinds: ["unanswered", "refused_needlessly"],
    judged: (run) => run.figures.submitted > 0,
    show: (run) => [
      `${count(sum(Object.values(run.figures.refused)))} refused`,
      ["Wallets are told yes or no: ", figure(run, "violations.refused_needlessly", count), " were refused needlessly, and ",
        figure(run, "violations.unanswered", count), ` waited over ${LIMITS.answer} s.`],
    ],
  },
  {
    name: "Private",
    kinds: ["private"],
    judged: (run) => run.privacy_judged,
    show: (run) => [figure(run, "privacy.best.hit_rate", percent), privacyInWords(run)],
  },
];

function privacyInWords(run) {
  if (!run.figures.privacy) return "No spies were listening.";
  const highest = greatest(Object.keys(PROMISED_FIGURES).map((name) => run.figures.privacy.best[name] ?? 0));
  return "of payments had their sender named. " + (run.privacy_judged
    ? `The worst measure is ${percent(highest)}, and the limit ${wholePercent(LIMITS.privacy)}.`
    : `A verdict needs ${count(LIMITS.senders)} evenly busy senders, and at most ${wholePercent(LIMITS.spies)} spies.`);
}

function verdictOn(promise, run) {
  if (violationCount(run, promise.kinds) > 0) return "broken";
  return promise.judged(run) ? "kept" : "not judged";
}

const VERDICT_TONES = { kept: "good", broken: "bad", "not judged": "muted" };
const VERDICT_SIGNS = { kept: "✓ ", broken: "✕ ", "not judged": "" };
const badge = (verdict, text = verdict) => el(`span.badge.${VERDICT_TONES[verdict]}`, VERDICT_SIGNS[verdict] + text);

function promiseCard(promise, run) {
  const verdict = verdictOn(promise, run);
  const [headline, words] = promise.show(run);
  return el("div.card.promise", { "data-promise": promise.name, "data-verdict": verdict },
    el("div.row", el("h3", promise.name), badge(verdict)),
    el("p.figure", headline),
    el("p.small.muted", words));
}

function breachesCard({ figures }) {
  const counts = Object.entries(figures.violations).filter(([, times]) => times > 0);
  const example = ({ tx, node, detail }) => el("li.small",
    [tx !== undefined && `Payment ${tx}`, node !== undefined && `node ${node}`, detail].filter(Boolean).join(", "));
  return el("div.card.stack.breaches",
    el("h3", "What went wrong"),
    counts.map(([kind, times]) => el("details",
      el("summary", el("b.bad", `${count(times)} ${kind.replace("_", " ")}`), el("span.muted", ": the first few")),
      el("ul", figures.violation_examples.filter((one) => one.kind === kind).map(example)))),
    !figures.testnet && el("p.small.muted", "To replay one of them below, run again with --trace and its number."));
}

// No excuse of the judge's applies to these.
function plainCard(run) {
  const stoodIn = run.figures.by_block_only_share > LIMITS.by_block_only;
  return el(`p.card.small.${stoodIn ? "bad" : "muted"}`,
    "With no excuses, ", figure(run, "unexcused.over_10s", count), " payments took over 10 s to some running node, and ",
    figure(run, "unexcused.over_30s", count), " over 30 s. Wallets had ", figure(run, "refused_share", percent),
    " refused, and skipped ", figure(run, "skipped_share", percent), " of their turns. Only a block made ",
    figure(run, "by_block_only", count), " deliveries.", stoodIn && " Blocks stood in for the relay, so the run has failed.");
}

function promisesSection(run) {
  return [
    RUNS.length > 1 && el("h2", `The run on show: ${nameOf(run)}`),
    el("div.grid", PROMISES.map((promise) => promiseCard(promise, run))),
    plainCard(run),
    run.figures.testnet?.overloaded &&
      el("p.card.warn", "The machine was overloaded, so these times are worse than the nodes' own."),
    breaches(run) > 0 && breachesCard(run),
  ];
}
