// The tables of epochs, what-if rows and classifier alerts.

import { createBadge, createNotedText, renderTable } from "./dom.js";
import { formatCount, formatDateTime, formatNumber, formatPercent, sumBy } from "./format.js";
import { createDetailsButton, renderChoice } from "./selection.js";

const MIN_NOTED_STARTUP_LOSS = 0.01; // coverage-seconds
const MIN_NOTED_SHARE = 1e-9; // above rounding errors
const FAILURE_COUNTS = new Map([
  ["1", "One failure"],
  ["2", "Two domains"],
]);

export function renderHistory(session) {
  function createCause(entry) {
    const [kind, ...targets] = entry.cause.split(": ");
    const severity = entry.detected_ms !== null ? "critical" : ["join", "gateway joined"].includes(kind) ? "good" : "neutral";
    return createNotedText(createBadge(severity, kind), targets.join(": "));
  }
  const columns = [
    ["Epoch", "", (entry) => createDetailsButton("link", "epoch", entry.epoch)],
    ["Committed", "", (entry) => formatDateTime(entry.committed_ms)],
    ["Cause", "text clamped", createCause],
    ["Moved", "number", (entry) => (entry.moved_count === undefined ? "–" : formatNumber(entry.moved_count))],
    ["Shed", "number", (entry) => formatNumber(entry.shed_count)],
  ];
  const note = session.history.error ? "Store unavailable; may be incomplete" : "";
  renderTable("history", session.listEpochs(), columns, "No epochs.", note);
}

export function renderWhatIf({ whatIf, overview }) {
  function createFailure({ name, gateway_share, startup_seconds, startup_coverage_seconds }) {
    const startup = `start-up of ${formatNumber(startup_seconds)} s costs ${formatNumber(startup_coverage_seconds)} coverage-seconds`;
    const notes = [
      gateway_share && `takes the gateways of ${formatPercent(gateway_share, 0)} of sources`,
      startup_coverage_seconds >= MIN_NOTED_STARTUP_LOSS && startup,
    ];
    return createNotedText(name.replace("+", " + "), notes.filter(Boolean).join("; "));
  }
  function createRemainingLoss(row) {
    if (row.loses_placer_majority) return createBadge("critical", "No majority");
    return row.shed_operator_count || row.shed_share > MIN_NOTED_SHARE ? createBadge("warning", formatPercent(row.shed_share)) : "0%";
  }
  const columns = [
    ["Failure", "text", createFailure],
    ["Probability", "number", (row) => formatPercent(row.failure_probability, row.kind === "pair" ? 4 : 2)],
    ["Until repair", "number", (row) => formatPercent(row.cut_share)],
    ["After repair", "number", createRemainingLoss],
  ];
  let rows = (whatIf.value ?? []).filter((row) => row.operator_count || row.gateway_share || row.loses_placer_majority);
  if (renderChoice("failures", FAILURE_COUNTS) === "2") {
    rows = rows.filter(({ kind }) => kind === "pair").sort((first, second) => second.shed_share - first.shed_share);
  }
  const progress = whatIf.error ? `Unavailable: ${whatIf.error.message}` : "Computing…";
  const age = whatIf.value && !whatIf.isCurrent ? `, as of epoch ${whatIf.epoch}. ${progress}` : "";
  const note = `Additional loss, as a share of all output value${age}`;
  if (!overview.is_membership_current) renderTable("what-if", [], [], "Unknown, because cluster health is.");
  else
    renderTable("what-if", rows, columns, whatIf.isCurrent ? "No such failure affects an operator." : progress, note);
}

function describeNoAlerts({ coverage, coverageError, pipeline }) {
  if (coverageError) return "Unknown: this placer's monitor does not answer.";
  if (!pipeline) return "No pipeline is deployed.";
  const classifiers = new Set(pipeline.outputs.filter((output) => output.is_classifier).map(({ name }) => name));
  if (!classifiers.size) return `No output of ${pipeline.name} is a classifier.`;
  const reporting = coverage.outputs.filter((item) => item.pipeline === pipeline.name && item.coverage);
  const unknownCount = classifiers.size - sumBy(reporting, ({ output }) => classifiers.has(output));
  const unknown = unknownCount ? ` It has no current result from ${formatCount(unknownCount, "classifier")}.` : "";
  return `This placer has seen no anomaly in ${pipeline.name}.${unknown}`;
}

export function renderAlerts(session) {
  function createScore(row) {
    const score = row.peak_score === null || row.peak_score > 999 ? ">999" : row.peak_score.toFixed(1);
    return createBadge(row.is_active ? "warning" : "neutral", `${row.direction === "above" ? "▲" : "▼"} ${score} σ`);
  }
  const columns = [
    ["Start", "", (row) => formatDateTime(row.start_ms)],
    ["Input", "text", (row) => createNotedText(row.input, `${row.metric}, ${row.output}`)],
    ["Peak", "number", createScore],
    [
      "Duration",
      "number",
      (row) => (row.is_active ? "active" : `${formatNumber((row.end_ms - row.start_ms) / 1000)} s`),
    ],
  ];
  const outputs = session.listOutputs();
  const activeCount = sumBy(outputs, (item) => (item.pipeline === session.pipeline?.name ? item.alert_count : 0));
  const otherCount = sumBy(outputs, (item) => item.alert_count) - activeCount;
  const note = `${formatNumber(activeCount)} active${otherCount ? `, and ${formatNumber(otherCount)} in other pipelines` : ""}`;
  renderTable("alerts", session.listAlerts(), columns, describeNoAlerts(session), outputs.length ? note : "");
}
