// The replay: a choice of payments, and a player for the one chosen.
"use strict";

const SHOWPIECE_TITLES = {
  "asked-for": "The one you traced",
  swallowed: "One that is swallowed",
  typical: "A typical payment",
  named: "One the spies trace",
  slowest: "The slowest followed",
};
// Each step takes four times as long as it did, but is never too quick to read nor so slow as to bore.
const paceOf = (milliseconds) => milliseconds / clamp(4 * milliseconds, 800, 2500);
const clockText = (milliseconds) => `${(milliseconds / 1000).toFixed(2)} s`;

class Player {
  constructor(story, estimator) {
    this.story = story;
    this.clock = el("span.figure", { id: "clock" });
    this.reached = el("span.figure", { id: "reached", style: "color: var(--fluff)" });
    this.canvas = el("canvas", { role: "img", "aria-label": "The nodes by region. The steps tell what it shows." });
    this.toggle = el("button.primary", { id: "play", onclick: () => (this.playing ? this.pause() : this.play()) }, "Play");
    this.scrubber = el("input", { type: "range", min: 0, max: story.end, "aria-label": "Time" },
      { oninput: () => this.seek(this.scrubber.valueAsNumber) });
    this.rows = story.steps.map((step, index) => el("button",
      { style: `--tone: var(--${step.tone})`, tabindex: -1, onclick: () => this.seek(step.at, index) },
      el("span.muted", clockText(step.at)), el("span", step.text)));
    this.list = el("ol.steps", this.rows.map((row) => el("li", row)));
    this.element = el("div.card.theatre", { onkeydown: (event) => this.press(event) },
      el("div.map",
        el("div.row", this.clock, el("span", this.reached, el("span.small.muted", " of honest nodes have it"))),
        this.canvas, mapKey(story)),
      el("div.row.controls", this.toggle,
        el("button", { id: "back", onclick: () => this.skip(-1) }, "‹ Back"),
        el("button", { id: "next", onclick: () => this.skip(1) }, "Next ›"),
        el("div.timeline", story.phases().map((phase) => phaseBar(phase, story.end)), this.scrubber)),
      el("div.side", this.list, guessBox(story, estimator)));

    // It opens on a moment that shows the most: the whole stem, and the fluff under way.
    this.now = story.timeTo(0.5) ?? story.end;
    this.untouched = true;
    new ResizeObserver(() => this.canvas.isConnected && this.show(this.now, this.step)).observe(this.canvas);
  }

  // Several steps may share a moment, so the step can be named.
  show(now, step = this.story.steps.findLastIndex(({ at }) => at <= now)) {
    const { story } = this;
    Object.assign(this, { now, step });
    this.map ??= new NetworkMap(this.canvas, story);
    this.map.draw(now);
    this.scrubber.value = now;
    this.scrubber.ariaValueText = `${clockText(now)}: ${story.steps[step].text}`;
    this.clock.textContent = clockText(now);
    this.reached.textContent = `${Math.floor((100 * story.reachedBy(now)) / story.honest)}%`;
    this.rows.forEach((row, index) => {
      row.classList.toggle("ahead", index > step);
      row.ariaCurrent = index === step;
    });
    const { offsetTop: top, offsetHeight: height } = this.rows[step];
    this.list.scrollTop = clamp(this.list.scrollTop, top + height + 8 - this.list.clientHeight, top - 8);
  }

  seek(now, step) {
    this.pause();
    this.show(now, step);
  }

  skip(steps) {
    const between = steps < 0 && this.now > this.story.steps[this.step].at;
    const step = clamp(this.step + steps + between, 0, this.rows.length - 1);
    this.seek(this.story.steps[step].at, step);
  }

  press(event) {
    const steps = { ArrowLeft: -1, ArrowRight: 1 }[event.key];
    if (steps) this.skip(steps);
    else if (event.key === " " && event.target === this.scrubber) this.toggle.click();
    else return;
    event.preventDefault();
  }

  play() {
    if (this.untouched || this.now >= this.story.end) this.seek(0);
    this.toggle.textContent = "Pause";
    let last;
    const frame = (time) => {
      const [before, after] = [this.story.steps[this.step], this.story.steps[this.step + 1]];
      if (!after || !this.canvas.isConnected) return this.pause();
      this.show(Math.min(after.at, this.now + (time - (last ?? time)) * paceOf(after.at - before.at)));
      last = time;
      this.playing = requestAnimationFrame(frame);
    };
    this.playing = requestAnimationFrame(frame);
  }

  pause() {
    cancelAnimationFrame(this.playing);
    this.playing = this.untouched = false;
    this.toggle.textContent = "Play";
  }
}

function phaseBar({ name, tone, from, until }, end) {
  const [left, width] = [from / end, (until - from) / end];
  return el("div.phase", { style: `left: ${100 * left}%; width: ${100 * width}%; background: var(--${tone})` },
    width > 0.012 * name.length + 0.03 && el("span", name));
}

function mapKey({ nodes }) {
  const roles = [...new Set(nodes.map(({ role }) => role))].filter((role) => role !== "honest" && !isExtra(role));
  const entry = (tone, words) => el("span", el("i", { style: `background: var(--${tone})` }), words);
  return el("div.row.key", entry("faint", "not yet"), entry("fluff", "has it"),
    roles.map((role) => entry(toneOfRole(role), roleNames(role)[0])),
    el("span", "A dot is a node. Public ones are larger, and in the middle."));
}

function guessBox(story, estimator) {
  const { guess, sender } = story.payment;
  if (!guess) return null;
  const right = guess.accused === sender;
  return el("div.guess", { "data-right": right },
    el("div", el("span.muted", "The spies' guess"), el("b.warn", { id: "accused" }, story.name(guess.accused))),
    el("div", el("span.muted", "The truth"), el("b", { id: "sender" }, story.name(sender))),
    el("p", right ? el("span.badge.bad", "They are right") : el("span.badge.good", "They are wrong"),
      el("span.muted", ` Their best estimator, ${estimator}, was surer of this than of ${
        Math.floor(100 * guess.surer_than)}% of its guesses.`)));
}

function replaySection(chosen) {
  const run = [chosen, ...settingOf(chosen).runs].find(({ replay }) => replay);
  if (!run) return [];
  const { replay } = run;
  const stories = replay.payments.map((payment) => new Story(replay, payment));
  const stage = el("div");
  const choose = (index) => {
    buttons.forEach((button, place) => (button.ariaPressed = place === index));
    stage.replaceChildren(new Player(stories[index], replay.estimator).element);
  };
  const buttons = stories.map((story, index) => {
    const time = story.timeTo(0.99);
    return el("button", { "data-why": story.payment.why, onclick: () => choose(index) },
      el("b", SHOWPIECE_TITLES[story.payment.why]),
      el("span.small.muted", `No. ${story.payment.tx}: ${time === undefined ? "never at 99%" : `99% in ${clockText(time)}`}`));
  });
  choose(0);
  return [
    lead("Watch a payment",
      "It first walks a stem, one node at a time, to hide its sender. Then it is fluffed to everyone. If the stem is ",
      `swallowed, an embargo timer rescues it. These are picked from ${count(replay.followed)} that were followed in `,
      run === chosen ? "this run." : `the run with ${nameOf(run)}.`,
      run.scenario.faults.length > 0 && " Unlike the promises, these times include nodes that were down or cut off."),
    el("div.payments", buttons),
    stage,
  ];
}
