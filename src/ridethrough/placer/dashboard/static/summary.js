// The navigation, the current coverage and the key figures.

import { createBadge, createButton, createElement, createNote, getElement, renderChildren } from "./dom.js";
import { formatCount, formatDateTime, formatNumber, formatPercent, formatTime, formatZone, sumBy } from "./format.js";
import { renderChoice } from "./selection.js";
import { STATES } from "./sources.js";

const MAX_OUTPUT_TABS = 6;

/** The thresholds are those of the coverage alerts in monitoring/alerts.yml. */
export function getCoverageSeverity(coverage) {
  if (coverage === null) return "neutral";
  if (coverage < 0.9) return "critical";
  return coverage < 0.98 ? "warning" : "good";
}

function createTab(name, changes, isSelected, coverage, alertText) {
  const tab = createButton(
    "",
    changes,
    name,
    createElement("b", getCoverageSeverity(coverage), formatPercent(coverage)),
  );
  if (alertText) tab.append(createBadge("warning", alertText));
  tab.setAttribute("aria-pressed", isSelected);
  return tab;
}

/** The first outputs and the selected one have tabs. With more, a menu lists them all. */
function renderOutputs({ pipeline, output: selected }, outputs) {
  const hasTab = ({ output }, index) => index < MAX_OUTPUT_TABS || output === selected.name;
  const tabs = outputs
    .filter(hasTab)
    .map(({ output, coverage, alert_count }) =>
      createTab(
        output,
        { output, offset: null },
        output === selected.name,
        coverage,
        alert_count && `⚠ ${alert_count}`,
      ),
    );
  const otherAlertCount = sumBy(outputs, (item, index) => (hasTab(item, index) ? 0 : item.alert_count));
  if (otherAlertCount) tabs.push(createBadge("warning", `${formatCount(otherAlertCount, "alert")} in other outputs`));
  const unmonitoredCount = pipeline ? pipeline.output_count - pipeline.outputs.length : 0;
  if (unmonitoredCount) tabs.push(createNote(`${formatCount(unmonitoredCount, "aggregate")} not monitored`));
  renderChildren("outputs", tabs);
  const getLabel = ({ output, alert_count }) =>
    alert_count ? `${output}: ${formatCount(alert_count, "alert")}` : output;
  renderChoice("output", new Map(outputs.map((item) => [item.output, getLabel(item)])));
  getElement("output").hidden = outputs.length <= MAX_OUTPUT_TABS;
}

function renderPlacers({ overview, betterViews }) {
  renderChildren("placers", [
    createElement("span", "", "Placers"),
    ...overview.placers.map(({ index, reachable }) => {
      if (!reachable) return createBadge("critical", `${index} unreachable`);
      const label = index === overview.leader ? `${index} leader` : `${index}`;
      if (index === overview.placer && betterViews.length) return createBadge("warning", `${label}, missing results`);
      return createBadge(overview.has_majority ? "good" : "warning", label);
    }),
    createElement("span", "divided", `Epoch ${overview.epoch}`),
    createElement(
      "span",
      "divided",
      `Placer ${overview.placer} at ${formatTime(overview.time_ms)} ${formatZone(overview.time_ms)}`,
    ),
  ]);
}

export function renderNavigation(session) {
  const outputs = session.listOutputs();
  const listOutputs = (name) => outputs.filter((item) => item.pipeline === name);
  const tabs = session.overview.pipelines.map(({ name }) => {
    const changes = { pipeline: name, output: null, offset: null };
    const alertCount = sumBy(listOutputs(name), (item) => item.alert_count);
    const alertText = alertCount && `⚠ ${formatCount(alertCount, "alert")}`;
    return createTab(name, changes, name === session.pipeline.name, listOutputs(name)[0]?.coverage ?? null, alertText);
  });
  renderChildren("pipelines", tabs);
  renderOutputs(session, listOutputs(session.pipeline?.name));
  renderPlacers(session);
}

function describeLatestWindow(session, coverage) {
  if (!session.pipeline) return "No pipeline is deployed";
  if (coverage) {
    const isMean = coverage < session.series.samples.at(-1)?.coverage;
    const windows = isMean ? "on average in the latest windows" : "in the latest window";
    return `of source value, ${windows}${session.findBlockingReason() ? " that another placer has" : ""}`;
  }
  if (session.findBlockingReason()) return session.findBlockingReason();
  const descriptions = {
    on_time: "of source value, in the latest window",
    late: "The latest result missed its deadline",
    skipped: "The latest window has no result",
  };
  return descriptions[session.series.samples.at(-1)?.outcome] ?? "No result yet";
}

export function renderHeadline(session) {
  const coverage = session.getCoverage();
  const totals = session.coverage.missing?.totals;
  const reasons = Object.entries(totals ? STATES : {}).filter(([, { isReason }]) => isReason);
  document.title = `${session.overviewError ? "Stale" : formatPercent(coverage)} · ridethrough`;
  renderChildren("headline", [
    createElement("h2", "", "Coverage"),
    createElement("div", `coverage-value ${getCoverageSeverity(coverage)}`, formatPercent(coverage)),
    createElement("p", "note", describeLatestWindow(session, coverage)),
    ...reasons.map(([state, { label, severity }]) => {
      const { count = 0, share = 0 } = totals.find(({ reason }) => reason === state) ?? {};
      return createButton(
        count ? "reason" : "reason absent",
        { state, offset: null },
        createElement("span", `key ${severity}`, label),
        createNote(formatNumber(count)),
        createElement("b", "", formatPercent(share)),
      );
    }),
  ]);
}

function describeLoss({ overview, series }, rangeMs) {
  if (!overview.has_majority && series.hasUnconfirmedLoss() && !series.samples.at(-1).coverage) return ["Unknown", ""];
  const samples = series.listSamplesAfter(overview.time_ms - rangeMs);
  if (!samples.length) return ["–", "No window was observed"];
  const startMs = samples[0].endMs - series.windowMs;
  const gapCount = (samples.at(-1).endMs - startMs) / series.windowMs - samples.length;
  const countOutcome = (outcome) => formatNumber(sumBy(samples, (sample) => sample.outcome === outcome));
  const windows = `${countOutcome("late")} late, ${countOutcome("skipped")} skipped of ${formatCount(samples.length, "window")}`;
  return [
    formatNumber((sumBy(samples, (sample) => 1 - sample.coverage) * series.windowMs) / 1000),
    `since ${formatDateTime(startMs)}: ${windows}${gapCount ? `; ${formatNumber(gapCount)} more were not observed` : ""}`,
  ];
}

function describeShortfall({ shortfalls, pipeline }) {
  const shortfall = Object.hasOwn(shortfalls.value ?? {}, pipeline.name) && shortfalls.value[pipeline.name];
  if (!shortfall) return ["–", shortfalls.error ? "Unavailable" : "Computing…"];
  const target = `that ${pipeline.outputs[0].name} is below ${formatNumber(100 * shortfall.target_coverage)}%`;
  const age = shortfalls.isCurrent ? "" : `, as of epoch ${shortfalls.epoch}`;
  return [
    formatPercent(shortfall.until_repair, 2),
    `${target}; ${formatPercent(shortfall.after_repair, 2)} after repair${age}`,
  ];
}

function listResultStatistics(session, rangeMs) {
  const latencyMs = session.coverageError ? null : (session.series.samples.at(-1)?.latencyMs ?? null);
  const latency = latencyMs === null ? "–" : `${formatNumber(Math.round(latencyMs))} ms`;
  return [
    ["Lost coverage-seconds", ...describeLoss(session, rangeMs)],
    ["Result latency", latency, `deadline ${formatNumber(session.pipeline.deadline_ms)} ms`],
  ];
}

function listPlacementStatistics(session) {
  const { shed_count, operator_count, expected_loss, ingestion_loss, copy_count, worst_case_coverage } = session.pipeline;
  const protection = copy_count ? `standby epoch with ${formatNumber(copy_count)} copies` : "no standby epoch";
  const worstCase = [["Worst case until repair", formatPercent(worst_case_coverage), protection]];
  const scope = ingestion_loss ? `and ${formatPercent(ingestion_loss, 2)} at the gateways` : "of the current placement";
  return [
    ["Shed operators", formatNumber(shed_count), `of ${formatNumber(operator_count)}`],
    ["Expected loss", formatPercent(expected_loss, 2), scope],
    ["Shortfall probability", ...describeShortfall(session)],
    ...(worst_case_coverage === null ? [] : worstCase),
  ];
}

function listFleetStatistics(clusters) {
  const sumField = (field) => sumBy(clusters, (cluster) => cluster[field]);
  const capacity = sumField("capacity");
  const copyLoad = sumField("standby_epoch_load");
  const workers = `${formatNumber(sumField("workers_up"))} of ${formatNumber(sumField("worker_count"))} workers`;
  const liveShare = formatPercent(capacity / (sumField("declared_capacity") || 1), 0);
  return [
    ["Clusters up", `${sumBy(clusters, (cluster) => cluster.workers_up > 0)} of ${clusters.length}`, workers],
    [
      "Live capacity used",
      formatPercent(capacity ? (sumField("load") - copyLoad) / capacity : null),
      `${liveShare} of capacity is live` + (copyLoad ? `; copies use ${formatPercent(copyLoad / capacity, 0)} more` : ""),
    ],
  ];
}

export function renderStatistics(session, rangeMs) {
  const { pipeline, overview } = session;
  const fleet = [...(pipeline ? listPlacementStatistics(session) : []), ...listFleetStatistics(session.listClusters())];
  const statistics = [
    ...(pipeline ? listResultStatistics(session, rangeMs) : []),
    ...(overview.is_membership_current ? fleet : fleet.map(([label]) => [label, "Unknown", ""])),
  ];
  const createFigure = ([label, value, note]) =>
    createElement(
      "div",
      "",
      createElement("h3", "", label),
      createElement("b", "", value),
      createElement("p", "note", note),
    );
  renderChildren("statistics", statistics.map(createFigure));
}
