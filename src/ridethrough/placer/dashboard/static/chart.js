// The coverage of each window over time, with a marker for each epoch.

import { getElement } from "./dom.js";
import { formatPercent, formatTime } from "./format.js";
import { NO_DETAILS, updateSelection } from "./selection.js";

const HEIGHT = 216;
const MIN_RANGE_MS = 30_000;
const LABEL_HEIGHT = 17;
const MAX_LABEL_LENGTH = 44;
const CURSOR_DISTANCE = 6; // pixels within which the cursor selects an epoch, and a click a dip
const AXIS_MINIMUMS = [95, 90, 80, 60, 40];
const UNMARKED_CAUSES = ["adjustment", "preparation"]; // They change only standbys and reservations.

export const CURSOR = { y: false, drag: { x: false }, points: { show: false }, sync: { key: "windows" } };

let chart = null;
let visibleSamples = []; // one for each point of the chart
let windowMs = 0;
let epochs = [];

export const getStyle = (name) => getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);
const isFault = (entry) => entry.detected_ms !== null;
const getEpochTime = (entry) => entry.detected_ms ?? entry.committed_ms;

/** A label shrinks to the epoch number, or is omitted, where it would overlap another. Faults take precedence. */
function drawEpochMarkers({ ctx: context, bbox }) {
  const scale = devicePixelRatio;
  const labelTop = bbox.top - (LABEL_HEIGHT + 5) * scale;
  const occupied = [];
  context.save();
  Object.assign(context, {
    font: `600 ${11 * scale}px ${getStyle("font")}`,
    textAlign: "left",
    textBaseline: "middle",
  });
  for (const entry of [...epochs].sort((first, second) => isFault(second) - isFault(first))) {
    const x = Math.round(chart.valToPos(getEpochTime(entry), "x", true));
    if (x < bbox.left || x > bbox.left + bbox.width) continue;
    context.fillStyle = getStyle(isFault(entry) ? "critical" : "neutral");
    context.fillRect(x, bbox.top - 6 * scale, scale, bbox.height + 6 * scale);
    const [kind] = entry.cause.split(":");
    for (const text of [`${entry.epoch} ${entry.cause}`, `${entry.epoch} ${kind}`, `${entry.epoch}`]) {
      const width = context.measureText(text).width + 10 * scale;
      const left = Math.min(x, bbox.left + bbox.width - width);
      if (text.length > MAX_LABEL_LENGTH || occupied.some(([start, end]) => left < end && left + width > start))
        continue;
      occupied.push([left - 2 * scale, left + width + 2 * scale]);
      context.fillRect(left, labelTop, width, LABEL_HEIGHT * scale);
      context.fillStyle = getStyle("surface");
      context.fillText(text, left + 5 * scale, labelTop + ((LABEL_HEIGHT + 1) * scale) / 2);
      break;
    }
  }
  context.restore();
}

function describeCursor({ cursor }) {
  const sample = visibleSamples[cursor.idx];
  const isNear = (entry) => Math.abs(chart.valToPos(getEpochTime(entry), "x") - cursor.left) < CURSOR_DISTANCE;
  const entry = cursor.left >= 0 && epochs.find(isNear);
  const parts = entry ? [`Epoch ${entry.epoch}, ${entry.cause}`] : [];
  if (sample?.outcome) {
    parts.push(
      formatTime(sample.endMs - windowMs),
      sample.outcome === "on_time" ? formatPercent(sample.coverage, 2) : sample.outcome,
    );
    if (sample.latencyMs !== null) parts.push(`${Math.round(sample.latencyMs)} ms`);
  }
  getElement("cursor").textContent = parts.join(" · ");
}

function selectWindow(sample) {
  if (sample?.outcome) updateSelection({ ...NO_DETAILS, window: sample.endMs });
}

/** A click selects the lowest coverage near it, because a window may be narrower than a pixel. */
export function selectWindowOnClick(plot) {
  plot.over.addEventListener("click", ({ offsetX }) => {
    const [startMs, timeMs, endMs] = [-1, 0, 1].map((side) => plot.posToVal(offsetX + side * CURSOR_DISTANCE, "x"));
    const getDistance = (sample) => Math.abs(sample.endMs - windowMs / 2 - timeMs);
    const near = visibleSamples.filter(
      (item) => item.outcome && item.endMs >= startMs && item.endMs - windowMs <= endMs,
    );
    selectWindow(
      near.sort((first, second) => first.coverage - second.coverage || getDistance(first) - getDistance(second))[0],
    );
  });
}

/** The arrow keys move the cursor by one window, and Enter selects it. */
function moveCursor(event) {
  if (event.key === "Enter") {
    event.preventDefault(); // The dialog's first button would receive the key.
    selectWindow(visibleSamples[chart.cursor.idx]);
  }
  const step = { ArrowLeft: -1, ArrowRight: 1 }[event.key];
  if (!step || !visibleSamples.length) return;
  event.preventDefault();
  const index = Math.min(Math.max((chart.cursor.idx ?? visibleSamples.length) + step, 0), visibleSamples.length - 1);
  chart.setCursor({ left: chart.valToPos(visibleSamples[index].endMs, "x"), top: 0 });
}

/** The charts have axes of equal sizes, so that their windows line up. */
export function createAxis(name) {
  const axis = {
    stroke: () => getStyle("neutral"),
    font: `11px ${getStyle("font")}`,
    grid: { stroke: () => getStyle("border"), width: 1 },
    ticks: { show: false },
  };
  return name === "y"
    ? { ...axis, size: 62 }
    : { ...axis, size: 26, space: 90, values: (_, times) => times.map(formatTime) };
}

function createChart(container) {
  container.addEventListener("keydown", moveCursor);
  const series = { paths: uPlot.paths.stepped({ align: -1 }), points: { show: false } };
  const options = {
    width: container.clientWidth,
    height: HEIGHT,
    ms: 1,
    padding: [LABEL_HEIGHT + 9, 30, 0, 0],
    legend: { show: false },
    cursor: CURSOR,
    scales: { y: { range: (_, lowest) => [AXIS_MINIMUMS.find((value) => value < (lowest ?? 0) - 2) ?? 0, 100] } },
    axes: [createAxis("x"), { ...createAxis("y"), values: (_, values) => values.map((value) => `${value}%`) }],
    series: [
      {},
      { ...series, width: 0 },
      { ...series, width: 2, stroke: () => getStyle("accent"), fill: () => `${getStyle("accent")}1f` },
    ],
    bands: [{ series: [1, 2], fill: () => `${getStyle("critical")}38` }],
    hooks: { draw: [drawEpochMarkers], setCursor: [describeCursor], ready: [selectWindowOnClick] },
  };
  return new uPlot(options, [[], [], []], container);
}

/** Starts each run of consecutive windows with a point at its start. Windows that were not observed form a gap. */
export function listPoints(samples, windowMs) {
  return samples.flatMap((sample, index) => {
    const startMs = sample.endMs - windowMs;
    const start = { endMs: startMs, coverage: sample.coverage, values: sample.values };
    const previous = samples[index - 1];
    if (previous?.endMs === startMs) return previous.values || !sample.values ? [sample] : [start, sample];
    return [{ endMs: startMs - 1, coverage: null }, start, sample];
  });
}

export function getTimeRange(session, rangeMs) {
  const nowMs = session.overview.time_ms;
  const observedMs = nowMs - (session.series.samples[0]?.endMs ?? nowMs);
  return { min: nowMs - Math.min(rangeMs, Math.max(observedMs, MIN_RANGE_MS)), max: nowMs };
}

export function renderChart(session, rangeMs) {
  const container = getElement("chart");
  const range = getTimeRange(session, rangeMs);
  epochs = session.listEpochs().filter(({ cause }) => !UNMARKED_CAUSES.includes(cause));
  windowMs = session.pipeline?.window_ms;
  visibleSamples = listPoints(session.series.listSamplesAfter(range.min), windowMs);
  chart ??= createChart(container);
  chart.batch(() => {
    if (chart.width !== container.clientWidth) chart.setSize({ width: container.clientWidth, height: HEIGHT });
    chart.setData([
      visibleSamples.map(({ endMs }) => endMs),
      visibleSamples.map(({ coverage }) => (coverage === null ? null : 100)),
      visibleSamples.map(({ coverage }) => (coverage === null ? null : 100 * coverage)),
    ]);
    chart.setScale("x", range);
  });
}
