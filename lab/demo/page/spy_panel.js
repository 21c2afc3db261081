// The spies' guess for the payment that is being followed, and their score, with the stem and without it.
"use strict";

class SpyPanel {
  constructor() {
    this.columns = ["with_stem", "without_stem"].map((view) => {
      const [suspect, badge, bar, score] = ["suspect", "badge", "bar", "score small muted"].map((name) => make("span", name, byId(view)));
      return { view, suspect, badge, bar, score };
    });
  }

  show(spies, payment) {
    for (const { view, suspect, badge, bar, score } of this.columns) {
      const journey = payment && journeyOf(payment, view);
      const guessed = (journey?.suspect ?? null) !== null;
      const caught = guessed && journey.suspect === journey.sender;
      say(suspect, guessed ? `Node ${journey.suspect}` : "No guess");
      say(badge, guessed ? (caught ? "The sender" : "Not the sender") : "");
      badge.className = `badge ${caught ? "bad" : "good"}`;
      const { right, guesses } = spies[view];
      bar.style.setProperty("--share", inPercent(right / Math.max(1, guesses)));
      say(score, guesses ? `Right on ${right} of ${guesses}` : "No score yet");
    }
  }
}
