// Where each node is drawn. A region is a disc whose area shows its share of the nodes, roughly where it is on
// Earth. Its public nodes are in the middle and its home nodes around them, set like a sunflower's seeds.
"use strict";

// For a wide map, and for a tall one. They are spread apart until no two discs touch.
const REGION_PLACES = {
  europe: [[0, 0], [0.2, 0.42]],
  "america-east": [[-1.33, 0.05], [-0.13, -0.88]],
  "america-west": [[-2.03, -0.6], [-0.8, -0.2]],
  "east-asia": [[1.05, -0.45], [0.77, -0.62]],
  oceania: [[1.2, 0.62], [-0.75, 0.95]],
  "south-asia": [[0.95, 0.18], [-0.77, 0.45]],
  africa: [[-0.62, 0.72], [0.95, 1.1]],
  "south-america": [[-2.0, 0.6], [-0.88, -0.95]],
};
const GOLDEN_ANGLE = Math.PI * (3 - Math.sqrt(5));
const LABEL_ROOM = 20;

function placeDiscs(nodes, tall) {
  const members = new Map();
  nodes.forEach(({ region, role }, node) => {
    if (!members.has(region) && !isExtra(role)) members.set(region, []);
    if (!isExtra(role)) members.get(region).push(node);
  });
  const discs = [...members].map(([region, inside], index) => {
    const [x, y] = REGION_PLACES[region]?.[Number(tall)] ?? [index, 1.5];
    return { region, inside, x, y, radius: Math.sqrt(inside.length / nodes.length) };
  });
  const crowding = (a, b) => (a === b ? 1 : (a.radius + b.radius + 0.06) / Math.hypot(a.x - b.x, a.y - b.y));
  const spread = greatest(discs.flatMap((a) => discs.map((b) => crowding(a, b))));
  return discs.map((disc) => ({ ...disc, x: disc.x * spread, y: disc.y * spread }));
}

// A place within a disc means nothing, so nodes that will be marked may move until their marks don't overlap.
function pushApart(points, distance) {
  for (let round = 0; round < 30; ++round) {
    for (const a of points) {
      for (const b of points) {
        const [right, down] = [a[0] - b[0], a[1] - b[1]];
        const shortfall = a === b ? 0 : Math.max(0, distance / Math.hypot(right, down) - 1);
        a[0] += 0.3 * shortfall * right;
        a[1] += 0.3 * shortfall * down;
      }
    }
  }
}

// In pixels: the discs, a point for each node on the map, and the distance between neighbours.
function layOut(nodes, width, height) {
  const discs = placeDiscs(nodes, height > width);
  const extent = (axis) =>
    [-greatest(discs.map((disc) => disc.radius - disc[axis])), greatest(discs.map((disc) => disc.radius + disc[axis]))];
  const [[left, right], [top, bottom]] = [extent("x"), extent("y")];
  const scale = Math.min((width - 24) / (right - left), (height - 2 * LABEL_ROOM) / (bottom - top));
  const points = [];
  for (const disc of discs) {
    disc.x = width / 2 + scale * (disc.x - (left + right) / 2);
    disc.y = height / 2 - LABEL_ROOM / 3 + scale * (disc.y - (top + bottom) / 2);
    disc.radius *= scale;
    // Public nodes have the lowest numbers.
    disc.inside.forEach((node, place) => {
      const distance = disc.radius * Math.sqrt(place / (disc.inside.length + 0.5));
      points[node] = [disc.x + distance * Math.cos(place * GOLDEN_ANGLE), disc.y + distance * Math.sin(place * GOLDEN_ANGLE)];
    });
  }
  return { discs, points, spacing: scale * Math.sqrt(Math.PI / nodes.length) };
}
