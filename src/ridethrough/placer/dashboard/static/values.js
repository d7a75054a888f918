// The selected output's values over time, its ranking, and the alarms.

import { CURSOR, createAxis, getStyle, getTimeRange, listPoints, selectWindowOnClick } from "./chart.js";
import {
  createBadge,
  createElement,
  createNote,
  createNotedText,
  getElement,
  renderChildren,
  renderTable,
} from "./dom.js";
import { formatDateTime, formatNumber, formatPercent, formatTime, formatValue, sumBy } from "./format.js";
import { createDetailsButton, renderChoice } from "./selection.js";

const HEIGHT = 180;
const ALARM_SEVERITIES = { active: "critical", unknown: "warning", clear: "good" };
const FIELD_LABELS = { mean: "Mean", min: "Minimum", max: "Maximum", total: "Total" };
const ESTIMATE_LABELS = { estimate: "Estimate", low: "Low", high: "High", measured: "Measured" };
// `fields` are the line, the lower and upper edge of the band, and the dashed line.
const VIEWS = {
  estimate: { label: "Estimate", fields: ["estimate", "low", "high", "measured"], band: "95% interval" },
  mean: { label: "Mean", fields: ["mean"] },
  total: { label: "Total", fields: ["total"] },
  range: { label: "Range", fields: ["mean", "min", "max"], band: "Minimum to maximum" },
};

let chart = null;
let points = [];
let view = VIEWS.mean;
let windowMs = 0;

const getLabel = (field) => FIELD_LABELS[field] ?? ESTIMATE_LABELS[field];

/** The shade grows with the missing coverage. A window is at least one pixel wide. */
function drawLosses({ ctx: context, bbox }) {
  const losses = new Map(); // by pixel column
  for (const { endMs, coverage } of points.filter((point) => point.outcome && point.coverage < 1)) {
    const [left, right] = [endMs - windowMs, endMs].map((timeMs) => Math.round(chart.valToPos(timeMs, "x", true)));
    for (let x = Math.max(left, bbox.left); x < Math.min(Math.max(right, left + 1), bbox.left + bbox.width); x++)
      losses.set(x, Math.max(losses.get(x) ?? 0, 1 - coverage));
  }
  context.save();
  context.fillStyle = getStyle("critical");
  for (const [x, loss] of losses) {
    context.globalAlpha = 0.05 + 0.25 * loss;
    context.fillRect(x, bbox.top, 1, bbox.height);
  }
  context.restore();
}

function describeCursor({ cursor }) {
  const point = points[cursor.idx];
  const values = view.fields.map((field) => `${getLabel(field)} ${formatValue(point?.values?.[field])}`);
  const parts = point?.values ? [formatTime(point.endMs - windowMs), ...values] : [];
  getElement("value-cursor").textContent = parts.join(" · ");
}

/** Uses the fewest digits that tell the ticks apart. */
function formatTicks(_, ticks) {
  const notation = Math.max(...ticks.map(Math.abs)) >= 1e5 ? "compact" : "standard";
  for (let maximumSignificantDigits = 3; ; maximumSignificantDigits++) {
    const labels = ticks.map(new Intl.NumberFormat("en-US", { notation, maximumSignificantDigits }).format);
    if (new Set(labels).size === labels.length || maximumSignificantDigits === 9) return labels;
  }
}

/** A constant value gets a range of its own size, so that rounding errors do not fill the chart. */
function computeRange(_, lowest, highest) {
  if (lowest === null) return [0, 1];
  const margin = Math.max(0.1 * (highest - lowest), 1e-5 * Math.abs(highest)) || 1;
  return [lowest - margin, highest + margin];
}

function createChart(container) {
  const series = { paths: uPlot.paths.stepped({ align: -1 }), points: { show: false } };
  const options = {
    width: container.clientWidth,
    height: HEIGHT,
    ms: 1,
    padding: [8, 30, 0, 0],
    legend: { show: false },
    cursor: CURSOR,
    scales: { y: { range: computeRange } },
    axes: [createAxis("x"), { ...createAxis("y"), values: formatTicks }],
    series: [
      {},
      { ...series, width: 2, stroke: () => getStyle("violet") },
      { ...series, width: 0 },
      { ...series, width: 0 },
      { ...series, width: 1, dash: [4, 3], stroke: () => getStyle("neutral") },
    ],
    bands: [{ series: [3, 2], fill: () => `${getStyle("violet")}38` }],
    hooks: { drawClear: [drawLosses], setCursor: [describeCursor], ready: [selectWindowOnClick] },
  };
  return new uPlot(options, [[], [], [], [], []], container);
}

function renderLatestValue(session) {
  const sample = session.getCoverage() === null ? null : session.series.samples.at(-1);
  const [main, ...others] =
    view === VIEWS.estimate ? view.fields : new Set([view.fields[0], ...Object.keys(FIELD_LABELS)]);
  const scope =
    sample?.outcome === "on_time"
      ? `from ${formatPercent(sample.coverage)} of source value`
      : "in a late result";
  const hasNoBasis = main === "estimate" && sample?.values?.estimate === null;
  const note = hasNoBasis ? "No estimate: a missing source has never been seen" : `${getLabel(main)}, ${scope}`;
  renderChildren("latest-value", [
    createElement("h2", "", session.coverage.metric || "Value"),
    createElement("div", "latest-value", formatValue(sample?.values?.[main])),
    createElement("p", "note", sample?.values ? note : "The latest window has no result"),
    ...others.map((field) =>
      createElement(
        "div",
        "statistic",
        createNote(getLabel(field)),
        createElement("b", "", formatValue(sample?.values?.[field])),
      ),
    ),
  ]);
}

export function renderValues(session, rangeMs) {
  const { metrics = [], metric, default_metric } = session.coverage;
  getElement("values-card").hidden = !session.pipeline;
  if (!session.pipeline) return;
  const range = getTimeRange(session, rangeMs);
  windowMs = session.pipeline.window_ms;
  points = listPoints(session.series.listSamplesAfter(range.min), windowMs);
  const hasEstimate = metric === default_metric && points.some((point) => point.values?.measured !== undefined);
  const views = Object.entries(VIEWS).filter(([key]) => hasEstimate || key !== "estimate");
  view = VIEWS[renderChoice("statistic", new Map(views.map(([key, { label }]) => [key, label])))];
  renderChoice("metric", new Map(metrics.map((name) => [name, name])), metric);
  getElement("metric").hidden = metrics.length < 2;
  renderLatestValue(session);
  renderChildren("value-keys", [
    createElement("span", "key violet", getLabel(view.fields[0])),
    view.band ? createElement("span", "key band", view.band) : "",
    view.fields[3] ? createElement("span", "key dashed neutral", getLabel(view.fields[3])) : "",
    createElement("span", "key lost", "Sources missing"),
  ]);
  const container = getElement("value-chart");
  chart ??= createChart(container);
  chart.batch(() => {
    if (chart.width !== container.clientWidth) chart.setSize({ width: container.clientWidth, height: HEIGHT });
    const listValues = (index) => points.map(({ values }) => values?.[view.fields[index]] ?? null);
    chart.setData([points.map(({ endMs }) => endMs), ...[0, 1, 2, 3].map(listValues)]);
    chart.setScale("x", range);
  });
}

export function renderRanking({ coverage: { ranking }, output }) {
  const columns = [
    ["Rank", "", ([index]) => `${index + 1}`],
    ["Source", "text", ([, row]) => createDetailsButton("link", "source", row.source)],
    ["Value", "number", ([, row]) => formatValue(row.value)],
  ];
  getElement("ranking-card").hidden = !ranking;
  const note = `${output?.name}, among the covered sources of its latest result`;
  renderTable("ranking", [...(ranking ?? []).entries()], columns, "The ranking is empty.", note);
}

function describeCondition({ output, metric, statistic, below, above, for_ms = 0 }) {
  const limits = [below !== undefined && `below ${below}`, above !== undefined && `above ${above}`].filter(Boolean);
  return `${statistic} of ${metric} in ${output} ${limits.join(" or ")}${for_ms ? ` for ${formatNumber(for_ms / 1000)} s` : ""}`;
}

export function renderAlarms(session) {
  const order = Object.keys(ALARM_SEVERITIES);
  const rows = session.listAlarms().sort((first, second) => order.indexOf(first.state) - order.indexOf(second.state));
  const columns = [
    ["State", "", ({ state }) => createBadge(ALARM_SEVERITIES[state], state)],
    ["Alarm", "text", ({ key, definition }) => createNotedText(key, describeCondition(definition))],
    ["Since", "number", ({ since_ms }) => (since_ms === null ? "–" : formatDateTime(since_ms))],
  ];
  getElement("alarms-card").hidden = !rows.length;
  const counts = order.map((state) => `${formatNumber(sumBy(rows, (row) => row.state === state))} ${state}`);
  renderTable("alarms", rows, columns, "", counts.join(", "));
}
