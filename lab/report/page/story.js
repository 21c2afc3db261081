// A payment's journey, from replay_json.cpp, told as steps: {at, tone, text}. Times are in milliseconds.
"use strict";

// A longer gap between two hops is a wait for a timer.
const LONGEST_QUEUEING = 300;

class Story {
  constructor(replay, payment) {
    this.payment = payment;
    this.nodes = replay.nodes.map((sort) => replay.sorts[sort]);
    const honest = payment.arrived.filter((_, node) => this.nodes[node].role === "honest");
    this.honest = honest.length;
    this.arrivals = honest.filter((at) => at !== null).sort((a, b) => a - b);
    // Real nodes don't say where a fluff starts.
    this.seesStem = payment.stem.length + payment.starts.length > 0;
    this.firstStart = payment.starts.toSorted((a, b) => payment.arrived[a.node] - payment.arrived[b.node])[0];
    this.steps = [this.opening(), ...this.stemSteps(), ...this.fluffStarts(), ...this.echoes(), ...this.sighting(),
      ...this.spread()].sort((a, b) => a.at - b.at);
    this.end = Math.max(1, this.steps.at(-1).at);
  }

  name(node) {
    const { kind, role } = this.nodes[node];
    if (isExtra(role)) return `the ${role}`;
    return `${role === "honest" ? `${kind} node` : role.replace("dropping-", "").replace("-", " ")} ${node}`;
  }

  reachedBy(at) { return this.arrivals.findLastIndex((arrival) => arrival <= at) + 1; }
  // When this share of the honest nodes had it. Undefined if they never did.
  timeTo(share) { return this.arrivals[Math.ceil(share * this.honest) - 1]; }
  // When a node first had the stem, and so started its timer.
  heldSince(node) { return node === this.payment.sender ? 0 : this.payment.stem.find((hop) => hop.to === node)?.at; }

  opening() {
    let stem = this.payment.stem.length > 0 ? " The stem begins." : "";
    if (!this.seesStem) stem = " Real nodes give away no stem, so it can't be shown.";
    return { at: 0, tone: "accent", text: `The sender, ${this.name(this.payment.sender)}, saves it and tells the wallet.${stem}` };
  }

  stemSteps() {
    const { stem, sender } = this.payment;
    return stem.map(({ at, from, to }, index) => {
      const again = from === sender && index > 0 && stem[index - 1].to !== sender;
      const hop = `Hop ${index + 1}: ${again ? "the sender stops waiting, and tries " : ""}${this.name(to)}`;
      if (this.nodes[to].swallows) return { at, tone: "bad", text: `${hop}, which swallows it.` };
      if (this.nodes[to].role === "spy") return { at, tone: "warn", text: `${hop}, which notes who passed it on.` };
      return { at, tone: "accent", text: `${hop}.` };
    });
  }

  fluffStarts() {
    const { starts, arrived, sender, stem } = this.payment;
    return starts.map(({ node, by_timer }) => {
      const at = arrived[node];
      if (!by_timer) return { at, tone: "fluff", text: `The stem ends, and ${this.name(node)} starts the fluff.` };
      if (node === sender && stem.length === 0) return { at, tone: "fluff", text: "The sender starts the fluff itself." };
      const where = node === sender ? "the sender" : this.name(node);
      if (node !== this.firstStart.node) return { at, tone: "fluff", text: `The embargo also fires at ${where}.` };
      const waited = seconds((at - this.heldSince(node)) / 1000);
      return { at, tone: "fluff", text: `The embargo fires at ${where}: after ${waited} without seeing the fluff, it starts one.` };
    });
  }

  // Once a node that echoes has swallowed the stem, adversaries hand it to whoever passed it there, before they have had
  // it as fluff themselves.
  echoes() {
    const { from, arrived, stem } = this.payment;
    const targets = stem.filter((hop) => this.nodes[hop.to].echoes).map((hop) => hop.from);
    return from.flatMap((peer, node) => {
      if (!targets.includes(node) || peer < 0 || this.nodes[peer].role === "honest") return [];
      if ((arrived[peer] ?? Infinity) <= arrived[node]) return [];
      const text = `${capital(this.name(peer))} shows it to ${this.name(node)} as if it were fluff, to stop its timer.`;
      return [{ at: arrived[node], tone: "bad", text }];
    });
  }

  sighting() {
    const seen = this.payment.guess?.first_sighting;
    if (!seen || (seen.phase === "stem" && this.seesStem)) return [];
    const text = `The spies first see it: ${this.name(seen.from)} shows it to ${this.name(seen.spy)}.`;
    return [{ at: seen.at, tone: "warn", text }];
  }

  spread() {
    const { arrivals, honest, payment } = this;
    const steps = [
      !this.seesStem && { at: arrivals[0], text: "It is in a first pool: the fluff has begun." },
      { at: this.timeTo(0.5), text: "Half of the honest nodes have it." },
      honest >= 100 && { at: this.timeTo(0.99), text: "99% have it." },
      { at: this.timeTo(1), text: `All ${count(honest)} have it.` },
    ].filter((step) => step.at !== undefined).map((step) => ({ tone: "fluff", ...step }));
    if (arrivals.length === honest) return steps;
    const last = greatest([0, ...arrivals, ...payment.stem.map((hop) => hop.at)]);
    const text = `It gets no further: ${plural(honest - arrivals.length, "honest node")} never had it by the end of the run.`;
    return [...steps, { at: last, tone: "bad", text }];
  }

  // The spans of the timeline: {name, tone, from, until}.
  phases() {
    const { stem, arrived } = this.payment;
    const fluff = arrived[this.firstStart?.node] ?? this.arrivals[0] ?? this.end;
    const phases = [];
    const extend = (name, tone, until) => {
      const last = phases.at(-1);
      if (last?.name === name) last.until = Math.max(last.until, until);
      else if (until > (last?.until ?? 0)) phases.push({ name, tone, from: last?.until ?? 0, until });
    };
    const pause = (until) => until - (phases.at(-1)?.until ?? 0) > LONGEST_QUEUEING && extend("embargo", "faint", until);
    for (const hop of stem.filter(({ at }) => at <= fluff)) {
      pause(hop.left);
      extend("stem", "accent", hop.at);
    }
    if (stem.length > 0 && this.firstStart?.by_timer) extend("embargo", "faint", fluff);
    extend("stem", "accent", fluff);
    extend("fluff", "fluff", this.end);
    return phases;
  }
}
