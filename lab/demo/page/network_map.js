// The nodes as buttons on two rings, public inside and home outside, over the links between them.
"use strict";

class NetworkMap {
  // Lengths are in hundredths of the map's width.
  static RADIUS = { public: 24, home: 43 };
  static SPLIT_GAP = 2.5;
  static ARROWS = { ArrowRight: 1, ArrowDown: 1, ArrowLeft: -1, ArrowUp: -1 };

  constructor(nodes, onClick) {
    this.nodes = nodes;
    this.pointed = null;
    this.buttons = nodes.map((node, index) => this.addButton(index, onClick));
    this.links = nodes.flatMap((node, from) => node.dials.map((to) => {
      const line = document.createElementNS("http://www.w3.org/2000/svg", "line");
      return { from, to, line: byId("links").appendChild(line) };
    }));
    const room = (kind) => (2 * Math.PI * NetworkMap.RADIUS[kind]) / this.ofKind(kind).length;
    byId("map").style.setProperty("--size", `min(${0.82 * Math.min(room("public"), room("home"), 10)}cqw, 34px)`);
  }

  // The map is one stop for the Tab key, and the arrows move within it.
  addButton(index, onClick) {
    const button = make("button", `node ${this.nodes[index].kind}${this.nodes[index].spy ? " spy" : ""}`, byId("map"));
    button.classList.toggle("maker", this.nodes[index].maker);
    Object.assign(button, { id: `node-${index}`, textContent: index, tabIndex: index === 0 ? 0 : -1 });
    button.onclick = () => onClick(index);
    button.onpointerenter = () => this.point(index);
    button.onpointerleave = button.onblur = () => this.point(null);
    button.onfocus = () => {
      for (const other of this.buttons) other.tabIndex = other === button ? 0 : -1;
      this.point(index);
    };
    button.onkeydown = (event) => {
      if (!(event.key in NetworkMap.ARROWS)) return;
      event.preventDefault();
      this.buttons.at((index + NetworkMap.ARROWS[event.key]) % this.buttons.length).focus();
    };
    return button;
  }

  ofKind(kind) {
    return [...this.nodes.keys()].filter((index) => this.nodes[index].kind === kind);
  }

  // A split parts the first half of each ring from the second, which is the right side from the left.
  layOut(split) {
    const places = [];
    for (const [kind, radius] of Object.entries(NetworkMap.RADIUS)) {
      this.ofKind(kind).forEach((index, rank, ring) => {
        const angle = (2 * Math.PI * (rank + 0.5)) / ring.length;
        const shift = split ? NetworkMap.SPLIT_GAP * (2 * rank < ring.length ? 1 : -1) : 0;
        places[index] = { x: 50 + shift + radius * Math.sin(angle), y: 50 - radius * Math.cos(angle) };
        Object.assign(this.buttons[index].style, { left: `${places[index].x}%`, top: `${places[index].y}%` });
      });
    }
    for (const { from, to, line } of this.links) {
      const ends = { x1: places[from].x, y1: places[from].y, x2: places[to].x, y2: places[to].y };
      for (const [name, value] of Object.entries(ends)) line.setAttribute(name, value);
    }
  }

  show({ nodes, split }) {
    this.nodes = nodes;
    if (split !== this.split) this.layOut((this.split = split));
    nodes.forEach((node, index) => {
      const button = this.buttons[index];
      for (const condition of ["running", "killed", "paused", "cut off", "starting"]) {
        button.classList.toggle(condition.replace(" ", "-"), node.condition === condition);
      }
      if (button.dataset.behind !== `${node.behind}`) button.dataset.behind = node.behind;
      if (button.ariaLabel !== this.describe(index)) button.ariaLabel = this.describe(index);
    });
    for (const { from, to, line } of this.links) {
      const carries = [from, to].every((end) => nodes[end].condition === "running" && nodes[end].side === nodes[from].side);
      line.classList.toggle("broken", !carries);
    }
    this.caption();
  }

  // `has` says for each node whether its pool has the payment that is being followed.
  light(has, sender, suspect) {
    this.buttons.forEach((button, index) => {
      button.classList.toggle("has", has[index]);
      button.classList.toggle("sender", index === sender);
      button.classList.toggle("suspect", index === suspect);
    });
    for (const { from, to, line } of this.links) line.classList.toggle("has", has[from] && has[to]);
  }

  point(index) {
    this.pointed = index;
    for (const { from, to, line } of this.links) line.classList.toggle("pointed", from === index || to === index);
    this.caption();
  }

  describe(index) {
    const { kind, condition, behind, spy, maker } = this.nodes[index];
    const lacks = behind > 0 ? `, and ${counted(behind, "payment")} behind` : "";
    return `${kind === "home" ? "Home" : "Public"} node ${index}${spy ? ", a spy," : maker ? ", a maker of blocks," : ""} is ${condition}${lacks}.`;
  }

  caption() {
    const node = this.nodes[this.pointed];
    let words = "Public nodes accept connections. Home nodes only make them.";
    if (node) {
      const running = node.spy ? "It relays like any node, and reports what it hears." : `Its API is ${node.api}`;
      words = `${this.describe(this.pointed)} ${node.condition === "running" ? running : "Click to bring it back."}`;
    } else if (this.nodes.some(({ condition }) => condition !== "running")) {
      words = "Click a node again to bring it back, and watch it catch up.";
    }
    say(byId("about-node"), words);
  }
}
