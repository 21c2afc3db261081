// The payment that is being followed: its arrivals, played on the map and a timeline slowly enough to see.
"use strict";

class Playback {
  static SPEED = 0.25;
  static LONGEST_PLAY_MS = 3500;
  // A pool shows an entry a little after it has it, so the present is not known yet.
  static UNKNOWN_MS = 150;
  // Arrivals this long after the first are nodes catching up. They would squeeze the rest off the timeline.
  static CATCH_UP_MS = 10000;

  constructor(map) {
    this.map = map;
    this.payment = null;
    byId("replay").onclick = () => this.play();
    byId("playhead").oninput = ({ target }) => {
      this.playing = false;
      this.held = target.value !== target.max;
      this.at = Math.min(this.end, (target.value / target.max) * this.span);
      this.draw();
    };
  }

  follow(payment, title, stemless, now) {
    this.stemless = stemless;
    say(byId("followed-title"), title);
    say(byId("followed-id"), payment.id.slice(0, 8));
    byId("replay").disabled = false;
    this.at = 0;
    this.update(payment, now);
    this.play();
  }

  update(payment, now) {
    this.payment = payment;
    this.delays = delaysOf(payment);
    this.prompt = this.delays.filter((delay) => delay <= this.delays[0] + Playback.CATCH_UP_MS);
    const age = Math.max(0, now - payment.began_ms - Playback.UNKNOWN_MS);
    this.over = payment.spread || payment.refusal !== "" || age > this.delays[0] + Playback.CATCH_UP_MS;
    this.end = this.over ? (this.prompt.at(-1) ?? 0) : age;
    this.heldUp = isHeldUp(payment, this.delays[0] ?? age);
    this.span = Math.max(1, Math.ceil((this.end + 1) / 500)) * 500;
    if (!this.playing && !this.held) this.at = this.end;
    this.draw();
  }

  play() {
    const still = matchMedia("(prefers-reduced-motion: reduce)").matches;
    Object.assign(this, { at: still ? this.end : 0, held: false, playing: !still, lastFrame: performance.now() });
    cancelAnimationFrame(this.frame);
    this.advance();
  }

  advance() {
    if (this.playing) {
      const now = performance.now();
      const speed = Math.max(Playback.SPEED, this.end / Playback.LONGEST_PLAY_MS);
      this.at = Math.min(this.end, this.at + speed * (now - this.lastFrame));
      this.lastFrame = now;
      this.playing = !this.over || this.at < this.end;
      this.frame = requestAnimationFrame(() => this.advance());
    }
    this.draw();
  }

  draw() {
    const { arrivals_ms: arrivals, began_ms: began, sender, suspect, refusal } = this.payment;
    const finished = this.over && this.at >= this.end;
    const has = arrivals.map((at) => at !== null && (finished || at - began <= this.at));
    const pools = has.filter(Boolean).length;
    const nodes = poolsOf(this.map.nodes);
    const inStem = pools === 0 && refusal === "" && !this.heldUp && !this.stemless;
    this.map.light(has, sender, pools > 0 ? suspect : null);
    byId("dial").classList.toggle("stem", inStem);
    say(byId("dial-count"), inStem ? "Stem" : `${pools}`);
    const when = finished ? (this.delays.at(-1) ?? 0) : this.at;
    say(byId("dial-words"), `${inStem ? "still hidden" : `of ${nodes} have it`}\nafter ${inSeconds(when / 1000)}`);
    say(byId("story"), this.story(pools, nodes, finished));
    this.drawTimeline(nodes);
  }

  drawTimeline(nodes) {
    const x = (ms) => (100 * ms) / this.span;
    const passed = this.prompt.filter((delay) => delay <= this.at);
    const steps = passed.map((delay, index) => `H${x(delay)}V${100 - (100 * (index + 1)) / nodes}`).join("");
    const curve = passed.length === 0 ? "" : `M${x(passed[0])},100${steps}H${this.at < this.end ? x(this.at) : 100}`;
    const stem = this.heldUp || this.stemless ? 0 : x(passed[0] ?? this.at);
    byId("curve").setAttribute("d", curve);
    byId("curve-area").setAttribute("d", curve && `${curve}V100Z`);
    byId("stem-band").setAttribute("width", stem);
    byId("stem-label").hidden = stem < 14;
    if (!this.held) byId("playhead").value = 10 * x(this.at);
    byId("playhead").ariaValueText = inBrief(this.at);
    say(byId("timeline-end"), `${this.span / 1000} s`);
  }

  story(pools, nodes, finished) {
    const { sender, refusal, answered_ms: answered, began_ms: began, block } = this.payment;
    if (refusal) return `Node ${sender} refused it: ${refusal}.`;
    if (sender !== null && answered === null && pools === 0) return `Node ${sender} has not answered yet.`;
    const parts = [];
    if (answered !== null) parts.push(`Node ${sender} saved it and told the wallet in ${inBrief(answered - began)}.`);
    parts.push(this.beforeItSpread(pools));
    if (pools === 0 || (pools === 1 && this.heldUp)) return parts.join(" ");
    const late = this.delays.length - this.prompt.length;
    const reached = this.prompt.length === nodes ? `all ${nodes} honest nodes` : counted(this.prompt.length, "honest node");
    if (!finished) return `${parts.join(" ")} Now it is spreading.`;
    parts.push(this.heldUp ? `Now ${pools} have it.` : `Then it spread to ${reached} in ${inBrief(this.end - this.delays[0])}.`);
    if (late > 0 && !this.heldUp) parts.push(`${late} more caught up later.`);
    if (pools < nodes) parts.push(`${nodes - pools} still ${nodes - pools === 1 ? "lacks" : "lack"} it.`);
    if (block) parts.push(`Block ${block} confirmed it.`);
    return parts.join(" ");
  }

  beforeItSpread(pools) {
    const { sender, stranded } = this.payment;
    if (sender === null) return "A wallet outside the demo sent it, so its stem went unseen.";
    if (this.heldUp && pools > 1) return "It had to wait until there was a way out.";
    if (stranded) return "But it can reach no other node on the map. It keeps the payment on disk until one is back.";
    if (this.heldUp) return "No other node has shown it yet. The sender keeps it on disk, and keeps trying.";
    if (this.stemless) return "It told its peers at once.";
    return pools === 0 ? "Now it passes quietly from node to node, to hide where it came from."
                       : `It travelled quietly for ${inBrief(this.delays[0])}, to hide where it came from.`;
  }
}
