// The judge's results in words. Nothing is judged here: `whole` and `last_minute` are its result JSON.
"use strict";

// For each promise, the kinds of violation that break it, and what can be said while it is kept. A time that the
// judge gives as null is one that is still running.
const PROMISES = [
  {
    name: "Durable",
    brokenBy: ["lost"],
    kept: ({ catch_up_seconds: seconds }) => {
      if (seconds === undefined) return "No acknowledged payment was lost.";
      return `None lost. ${seconds === null ? "A node is catching up." : `Slowest catch-up: ${inSeconds(seconds)}.`}`;
    },
  },
  { name: "Fast", brokenBy: ["late"], kept: () => "At 99% of connected nodes within 10 s." },
  { name: "Clean", brokenBy: ["duplicate", "invalid"], kept: () => "No pool got a payment twice." },
  { name: "Explicit", brokenBy: ["unanswered", "refused_needlessly"], kept: () => "Every wallet was answered within 1 s." },
  { name: "Private", unjudged: "Too few senders here. The simulator judges it." },
];

class Verdicts {
  static BUSY_SHARE = 0.9;

  constructor() {
    this.rows = PROMISES.map((promise) => {
      const row = make("li", "", byId("verdicts"));
      row.id = promise.name.toLowerCase();
      make("strong", "", row).textContent = promise.name;
      return { promise, words: make("span", "small muted", row), badge: make("span", "badge", row) };
    });
  }

  show({ whole, last_minute: recent, nodes, machine_busy: busy }) {
    say(byId("judged"), `${counted(whole.submitted, "payment")}, ${whole.excused.toLocaleString("en")} still have time`);
    for (const { promise, words, badge } of this.rows) {
      const [tone, verdict, detail] = Verdicts.of(promise, whole);
      badge.className = `badge ${tone}`;
      say(badge, verdict);
      say(words, detail);
    }
    Verdicts.showReach(recent.reach99_seconds, recent.acknowledged > 0 && nodes.some(({ side }) => side !== 0));
    say(byId("overhead"), recent.overhead?.home === undefined ? "–" : inPercent(recent.overhead.home));
    byId("machine-busy").hidden = busy < Verdicts.BUSY_SHARE;
  }

  static of(promise, result) {
    if (promise.unjudged) return ["muted", "Not judged", promise.unjudged];
    const broken = promise.brokenBy.reduce((sum, kind) => sum + result.violations[kind], 0);
    if (broken === 0) return result.submitted ? ["good", "Kept", promise.kept(result)] : ["muted", "Waiting", "Nothing to judge yet."];
    const example = result.violation_examples.find(({ kind }) => promise.brokenBy.includes(kind));
    return ["bad", "Broken", `${counted(broken, "time")}. For example at node ${example.node}: ${example.detail}.`];
  }

  static showReach(reach, suspended) {
    const time = (seconds) => (seconds === null ? "on its way" : inSeconds(seconds));
    say(byId("reach"), reach ? time(reach.p50) : "–");
    const none = suspended ? "Payments within 10 s of a cut are timed once it heals." : "Nothing to time in the last minute.";
    say(byId("reach-words"), reach ? `The last minute's median. The slowest: ${time(reach.max)}.` : none);
  }
}
