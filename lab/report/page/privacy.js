// How well the spies did. docs/interfaces.md defines the figures.
"use strict";

const PROMISED_FIGURES = {
  hit_rate: "hit rate",
  hit_rate_home: "hit rate, home",
  hit_rate_public: "hit rate, public",
  precision: "precision",
  precision_home: "precision, home",
  precision_public: "precision, public",
};
const PRIVACY_FIGURES = {
  ...PROMISED_FIGURES,
  surest_5: "surest 5%",
  senders_unmasked: "keys unmasked",
  hit_rate_proxied: "hit rate, through Tor",
};
const PRIVACY_LIMIT = { value: LIMITS.privacy, label: `promised: under ${wholePercent(LIMITS.privacy)}` };

const measured = (run, figures) => Object.keys(figures).filter((name) => name in run.figures.privacy.best);

function confidenceChart(run) {
  const curve = ({ figures }, estimator) => {
    const { share_guessed: shares = [], right } = figures.privacy?.curves[estimator] ?? {};
    return shares.map((x, place) => ({ x, y: right[place] }));
  };
  return lineChart({
    title: "If they keep only their surest guesses",
    note: "How often those are right. Lower is more private.",
    series: IS_SWEEP
      ? rivalsOf(run).map((rival) => ({ ...rival, data: curve(rival.run, "best"), dots: true }))
      : [{ label: "the best of all", tone: "accent", data: curve(run, "best"), dots: true },
        { label: "blaming the first node seen", tone: "muted", data: curve(run, "first-spy"), thin: true }],
    x: { ...shareAxis("of guesses kept"), max: 1 },
    y: { ...shareAxis("right"), max: 1 },
  });
}

function bySenderChart(run) {
  const names = measured(run, PROMISED_FIGURES);
  return barChart({
    title: "If they guess for every payment",
    note: "Hit rate: payments whose sender is named. Precision: how much of a sender's blame is deserved.",
    rows: names.map((name) => PROMISED_FIGURES[name]),
    series: rivalsOf(run).map((rival) => ({ ...rival, data: names.map((name) => rival.run.figures.privacy?.best[name]) })),
    limit: run.privacy_judged && PRIVACY_LIMIT,
  });
}

function privacySection(run) {
  const { privacy } = run.figures;
  if (privacy?.best.hit_rate === undefined) return [];
  const names = measured(run, PRIVACY_FIGURES);
  const estimators = Object.keys(privacy.estimators);
  return [
    lead("Privacy", whichRun(run),
      `The spies pooled what they saw and tried ${estimators.length} ways of naming each payment's sender. `,
      "At best they were right for ", el("b", figure(run, "privacy.best.hit_rate", percent)), " of payments, and for ",
      figure(run, "privacy.best.surest_5", percent), " of the 5% that they were surest of."),
    el("div.grid", confidenceChart(run), bySenderChart(run)),
    el("details.card", el("summary", "Every estimator"),
      el("p.small.muted", "Surest 5%: the hit rate on the guesses that it is surest of. ",
        "Keys unmasked: those that paid five times or more, and were tied to the right node."),
      table(["Estimator", ...names.map((name) => PRIVACY_FIGURES[name])], estimators.map((estimator) =>
        [estimator, ...names.map((name) => figure(run, `privacy.estimators.${estimator}.${name}`, percent))]))),
  ];
}
