// Chart.js, in the page's colours. A series is {label, tone, data} and perhaps {thin, fill, dots}.
"use strict";

// Draws `limit`, a {value, label} on the axis of the values, and `bands`, spans of x with labels.
const marksPlugin = ({ limit, axis, bands = [] }) => ({
  id: "marks",
  beforeDatasetsDraw({ ctx, chartArea: area, scales }) {
    ctx.save();
    ctx.font = `11px ${Chart.defaults.font.family}`;
    bands.forEach((band, index) => {
      const [left, right] = [band.from, band.until].map((x) => Math.min(area.right, scales.x.getPixelForValue(x)));
      ctx.fillStyle = `${colour("muted")}${bands.length > 4 ? "0a" : "1a"}`;
      ctx.fillRect(left, area.top, right - left, area.height);
      ctx.fillStyle = colour("muted");
      if (bands.length <= 4 && right > left) ctx.fillText(band.label, left + 4, area.top + 13 * (index + 1));
    });
    if (limit && limit.value <= scales[axis].max) {
      const at = scales[axis].getPixelForValue(limit.value);
      ctx.strokeStyle = ctx.fillStyle = colour("bad");
      ctx.setLineDash([4, 4]);
      ctx.stroke(new Path2D(axis === "x" ? `M${at} ${area.top}V${area.bottom}` : `M${area.left} ${at}H${area.right}`));
      ctx.textAlign = "right";
      ctx.fillText(limit.label, axis === "x" ? at : area.right, (axis === "x" ? area.top : at) - 4);
    }
    ctx.restore();
  },
});

const barLabelsPlugin = (format) => ({
  id: "barLabels",
  afterDatasetsDraw(chart) {
    chart.ctx.font = `11px ${Chart.defaults.font.family}`;
    chart.ctx.fillStyle = colour("text");
    for (const { index, data: bars } of chart.getSortedVisibleDatasetMetas()) {
      bars.forEach((bar, row) => {
        const value = chart.data.datasets[index].data[row];
        if (value !== undefined) chart.ctx.fillText(format(value), Math.max(bar.x, bar.base) + 5, bar.y + 4);
      });
    }
  },
});

function valueAxis({ title, format, ...range }) {
  return {
    type: "linear",
    beginAtZero: true,
    title: { display: Boolean(title), text: title },
    ticks: { callback: (value) => format(value), maxTicksLimit: 7, maxRotation: 0, includeBounds: false },
    grid: { drawBorder: false, tickColor: "transparent" },
    ...range,
  };
}

function chartCard({ title, note, height, right = 0 }, config, tooltip) {
  Chart.defaults.color = colour("muted");
  Chart.defaults.borderColor = `${colour("line")}99`;
  Chart.defaults.font.family = getComputedStyle(document.body).fontFamily;
  Object.assign(config.options, { animation: false, maintainAspectRatio: false, layout: { padding: { top: 16, right } } });
  config.options.plugins = { legend: { display: false }, tooltip: { callbacks: tooltip } };
  const { datasets } = config.data;
  const canvas = el("canvas", { role: "img", "aria-label": `Chart: ${title}` });
  // A chart takes its size from the page, so it waits until it is there.
  queueMicrotask(() => new Chart(canvas, config));
  return el("figure.card",
    el("figcaption", el("h3", title), el("p.small.muted", note), datasets.length > 1 && el("div.row.key", datasets.map(
      ({ label, borderColor }) => el("span", el("i", { style: `background: ${borderColor}` }), label)))),
    el("div.chart", height && { style: `min-height: ${height}px` }, canvas));
}

// `x` and `y` are {title, format}, and any of Chart.js's options for a scale.
function lineChart({ series, x, y, limit, limitOn = "y", bands, ...card }) {
  const datasets = series.map(({ label, tone, data, thin, fill, dots }) => ({
    label,
    data,
    fill,
    borderColor: colour(tone),
    backgroundColor: colour(tone) + (fill ? "22" : ""),
    borderWidth: thin ? 1.5 : 2.25,
    borderJoinStyle: "round",
    pointRadius: dots || data.length === 1 ? 3 : 0,
    clip: dots ? 6 : 2,
  }));
  const options = { scales: { x: valueAxis(x), y: valueAxis(y) }, interaction: { mode: "nearest", intersect: false } };
  const plugins = [marksPlugin({ limit, axis: limitOn, bands })];
  return chartCard(card, { type: "line", data: { datasets }, options, plugins }, {
    title: ([{ parsed }]) => x.format(parsed.x),
    label: ({ dataset, parsed }) => [dataset.label, y.format(parsed.y)].filter(Boolean).join(": "),
  });
}

// Bars that lie on their side, one of each series in each row. The values are shares.
function barChart({ rows, series, limit, ...card }) {
  const datasets = series.map(({ label, tone, data }) =>
    ({ label, data, backgroundColor: colour(tone), borderColor: colour(tone), borderRadius: 3, maxBarThickness: 18 }));
  const values = series.flatMap(({ data }) => data.map((value) => value ?? 0));
  const most = greatest([limit?.value ?? 0, ...values]), least = Math.min(0, ...values);
  const scales = { x: valueAxis({ format: wholePercent, min: 1.05 * least, max: 1.05 * most }), y: { grid: { display: false } } };
  const config = {
    type: "bar",
    data: { labels: rows, datasets },
    options: { indexAxis: "y", scales },
    plugins: [marksPlugin({ limit, axis: "x" }), barLabelsPlugin(percent)],
  };
  const height = Math.max(260, 70 + rows.length * (16 * series.length + 10));
  return chartCard({ height, right: 40, ...card }, config, { label: ({ parsed }) => percent(parsed.x) });
}

const secondsAxis = (title) => ({ title, format: (time) => `${+time.toFixed(2)} s` });
const shareAxis = (title) => ({ title, format: wholePercent });
