// Draws one moment of a story on a canvas. It keeps no state of play, so any moment can follow any other.
"use strict";

// How long a node glows after it gets the payment, in milliseconds.
const AFTERGLOW = 70;
const MOST_FLUFF_LINES = 260;
// A node's colour and opacity.
const LOOKS = { waiting: ["faint", 0.8], glowing: ["fluff", 0.9], reached: ["fluff", 0.65], warn: ["warn", 0.55], bad: ["bad", 0.55] };

const toneOfRole = (role) => (role.includes("spy") || isExtra(role) ? "warn" : "bad");

class NetworkMap {
  constructor(canvas, story) {
    Object.assign(this, { canvas, story, pen: canvas.getContext("2d") });
    const tones = ["card", "sunken", "text", "muted", "faint", "accent", "fluff", "warn", "bad"];
    this.colours = Object.fromEntries(tones.map((tone) => [tone, colour(tone)]));
    this.font = getComputedStyle(canvas).fontFamily;
  }

  fit() {
    const { clientWidth: width, clientHeight: height } = this.canvas;
    if (width === this.width && height === this.height) return;
    Object.assign(this, { width, height }, layOut(this.story.nodes, width, height));
    const { stem, sender, guess } = this.story.payment;
    const marked = new Set([sender, guess?.accused, ...stem.map((hop) => hop.to)]);
    this.marked = [...marked].map((node) => this.points[node]).filter(Boolean);
    pushApart(this.marked, Math.min(38, width / 16));
    Object.assign(this.canvas, { width: width * devicePixelRatio, height: height * devicePixelRatio });
    this.pen.scale(devicePixelRatio, devicePixelRatio);
  }

  draw(now) {
    this.fit();
    this.pen.clearRect(0, 0, this.width, this.height);
    this.drawNodes(now);
    this.drawFluffLines(now);
    const names = this.drawRegionNames();
    this.drawStem(now);
    this.drawLabels(this.drawMarks(now), names);
  }

  fill(path, tone, opacity = 1) {
    Object.assign(this.pen, { fillStyle: this.colours[tone], globalAlpha: opacity });
    this.pen.fill(path);
  }

  stroke(path, tone, lineWidth, opacity = 1) {
    Object.assign(this.pen, { strokeStyle: this.colours[tone], lineWidth, lineCap: "round", globalAlpha: opacity });
    this.pen.stroke(path);
  }

  text(words, [x, y], tone, font) {
    Object.assign(this.pen, { fillStyle: this.colours[tone], font: `${font} ${this.font}`, globalAlpha: 1 });
    Object.assign(this.pen, { textAlign: "center", textBaseline: "middle" });
    this.pen.fillText(words, x, y + 0.5);
  }

  drawNodes(now) {
    const { nodes, payment } = this.story;
    const radius = clamp(0.32 * this.spacing, Math.min(1.3, 0.48 * this.spacing), 7);
    for (const disc of this.discs) this.fill(circle([disc.x, disc.y], disc.radius + 4), "sunken", 0.6);
    // Setting a colour is slow, so those that look alike are drawn together.
    const looks = Map.groupBy(this.points.keys(), (node) => {
      const age = now - (payment.arrived[node] ?? Infinity);
      if (nodes[node].role !== "honest") return LOOKS[toneOfRole(nodes[node].role)];
      return age < 0 ? LOOKS.waiting : age < AFTERGLOW ? LOOKS.glowing : LOOKS.reached;
    });
    const { pen } = this;
    for (const [[tone, opacity], alike] of looks) {
      Object.assign(pen, { fillStyle: this.colours[tone], globalAlpha: opacity });
      for (const node of alike) {
        pen.beginPath();
        pen.arc(...this.points[node], radius * (nodes[node].kind === "public" ? 1.3 : 1), 0, 2 * Math.PI);
        pen.fill();
      }
    }
  }

  drawFluffLines(now) {
    const { arrived, from } = this.story.payment;
    const every = Math.ceil(this.points.length / MOST_FLUFF_LINES / 4);
    const sparse = this.story.reachedBy(now) < MOST_FLUFF_LINES;
    for (let node = 0; node < this.points.length; node += sparse ? 1 : every) {
      const age = now - (arrived[node] ?? Infinity);
      if (age < 0 || age >= AFTERGLOW || !this.points[from[node]] || now >= this.story.end) continue;
      const line = arc(this.points[from[node]], this.points[node], 1).path;
      this.stroke(line, "fluff", 0.8, (sparse ? 0.7 : 0.3) * (1 - age / AFTERGLOW));
    }
  }

  drawRegionNames() {
    return this.discs.map(({ region, x, y, radius }) => {
      const name = region.split("-").filter(Boolean).map(capital).join(" ");
      const width = 6.4 * name.length;
      const place = { x: clamp(x, width / 2, this.width - width / 2), y: y + radius + 13, width };
      this.text(name, [place.x, place.y], "muted", "11px");
      return place;
    });
  }

  drawStem(now) {
    const { stem } = this.story.payment;
    for (const { left, at, from, to } of stem.filter((hop) => now > hop.left && this.points[hop.to])) {
      const { path, tip } = arc(this.points[from], this.points[to], Math.min(1, (now - left) / Math.max(1, at - left)));
      this.stroke(path, "card", 5.5, 0.85);
      this.stroke(path, "accent", 2.25);
      if (now < at) this.fill(circle(tip, 4.5), "accent");
    }
  }

  marker(node, tone, sign) {
    this.fill(circle(this.points[node], 10), "card");
    this.fill(circle(this.points[node], 8), tone);
    this.text(sign, this.points[node], "card", "700 10px");
  }

  // Returns the labels that the marks need, the most important first.
  drawMarks(now) {
    const { payment: { stem, sender, guess }, nodes } = this.story;
    const labels = [{ node: sender, tone: "text", text: "Sender" }];
    stem.forEach(({ at, to }, index) => {
      if (now < at || !this.points[to]) return;
      const { swallows, role } = nodes[to];
      this.marker(to, swallows ? "bad" : role === "spy" ? "warn" : "accent", swallows ? "✕" : `${index + 1}`);
      if (swallows) labels.push({ node: to, tone: "bad", text: role === "black-hole" ? "Black hole" : "Swallowed" });
    });
    this.marker(sender, "text", "★");

    labels.push(...this.drawFirstStart(now));
    if (guess && now >= (guess.first_sighting?.at ?? this.story.end)) {
      const onTheStem = guess.accused === sender || stem.some(({ at, to }) => to === guess.accused && at <= now);
      if (!onTheStem) this.marker(guess.accused, "warn", "?");
      const ring = circle(this.points[guess.accused], 17);
      this.stroke(ring, "card", 5);
      this.stroke(ring, "warn", 2.25);
      labels.push({ node: guess.accused, tone: "warn", text: "Spies' guess" });
    }
    return labels;
  }

  // Its ring closes as the timer runs.
  drawFirstStart(now) {
    const { firstStart, payment: { stem, arrived } } = this.story;
    if (!firstStart) return [];
    const { node, by_timer } = firstStart;
    const since = by_timer ? this.story.heldSince(node) : arrived[node];
    if (now < since) return [];
    const done = now >= arrived[node];
    const ring = circle(this.points[node], 13, done ? 1 : (now - since) / (arrived[node] - since));
    this.stroke(ring, "card", 6);
    this.stroke(ring, "fluff", 3);
    if (!by_timer || stem.length === 0) return [{ node, tone: "fluff", text: "Fluff starts" }];
    return [{ node, tone: "fluff", text: done ? "Embargo fires" : "Embargo running" }];
  }

  // Each takes the first place around its node that covers no other label, no hop and no region's name.
  drawLabels(labels, names) {
    const taken = [...names, ...this.marked.map(([x, y]) => ({ x, y, width: 18 }))];
    for (const { node, tone, text } of labels) {
      this.pen.font = `600 12px ${this.font}`;
      const width = this.pen.measureText(text).width + 16;
      const [x, y] = this.points[node];
      const places = [1, 1.8, 2.6].flatMap((far) => [[0, -1], [0, 1], [1, 0], [-1, 0]].map(([right, down]) => ({
        x: clamp(x + right * (width / 2 + 21 * far), width / 2, this.width - width / 2),
        y: clamp(y + down * 31 * far, 11, this.height - 11),
        width,
      })));
      const collide = (a, b) => Math.abs(a.x - b.x) < (a.width + b.width) / 2 && Math.abs(a.y - b.y) < 22;
      const place = places.find((one) => !taken.some((other) => collide(one, other))) ?? places[0];
      taken.push(place);
      const rim = 11 / Math.max(11, Math.hypot(place.x - x, place.y - y));
      this.stroke(new Path2D(`M${x + rim * (place.x - x)} ${y + rim * (place.y - y)}L${place.x} ${place.y}`), tone, 1.5);
      const box = new Path2D();
      box.roundRect(place.x - width / 2, place.y - 10, width, 20, 6);
      this.stroke(box, "card", 3);
      this.fill(box, tone);
      this.text(text, [place.x, place.y], "card", "600 12px");
    }
  }
}

const clamp = (value, least, most) => Math.max(least, Math.min(most, value));

function circle([x, y], radius, share = 1) {
  const path = new Path2D();
  path.arc(x, y, radius, -Math.PI / 2, (2 * share - 0.5) * Math.PI);
  return path;
}

// The first `share` of a gentle curve from one point to another, and where that part ends.
function arc(from, to, share) {
  const bend = [(from[0] + to[0]) / 2 + 0.16 * (to[1] - from[1]), (from[1] + to[1]) / 2 - 0.16 * (to[0] - from[0])];
  const along = (a, b) => [a[0] + share * (b[0] - a[0]), a[1] + share * (b[1] - a[1])];
  const tip = along(along(from, bend), along(bend, to));
  return { path: new Path2D(`M${from}Q${along(from, bend)} ${tip}`), tip };
}
