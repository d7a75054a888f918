// States in words what is wrong and what to do, most severe first. A banner is `[severity, title, detail, placers]`.

import { createElement, renderChildren } from "./dom.js";
import { formatCount, formatDateTime, formatList, formatNumber, formatPercent, sumBy } from "./format.js";
import { listConditions } from "./health.js";
import { STATES } from "./sources.js";
import { getCoverageSeverity } from "./summary.js";

const SEVERITIES = ["blocking", "critical", "warning", "neutral", "good"];
const MAX_COVERAGE_BANNERS = 3;
const RECENT_ERROR_MS = 30_000; // for which an operator that has recovered keeps a banner

const describeNames = (severity, title, names, detail) =>
  names.length ? [[severity, `${title}: ${formatList(names, 3)}`, detail]] : [];

function describeConnection({ overview, overviewError, coverageError, betterViews }) {
  if (overviewError) {
    const cause = overviewError.status
      ? `The placer reports: ${overviewError.message}.`
      : "The placer does not answer.";
    if (!overview) return [["blocking", "No data", cause]];
    return [["blocking", "Stale data", `${cause} This page shows ${formatDateTime(overview.time_ms)}.`]];
  }
  const banners = [];
  if (!overview.has_majority) {
    const reachable = `${sumBy(overview.placers, (placer) => placer.reachable)} of ${overview.placers.length}`;
    const effect = `Epoch ${overview.epoch} keeps running, but it repairs no failure, and cluster health is unknown.`;
    banners.push(["blocking", "No placer majority", `This placer reaches ${reachable} placers. ${effect}`]);
  }
  if (coverageError) banners.push(["blocking", "Coverage is unknown", "This placer's monitor does not answer."]);
  if (betterViews.length) {
    const detail = "Other placers receive them, and the coverage shown is theirs.";
    banners.push(["blocking", "This placer is missing results", detail, betterViews.map(({ placer }) => placer)]);
  }
  return banners;
}

function describeFleet(session) {
  const { has_majority, is_membership_current, liveness, outage, pipelines } = session.overview;
  if (!is_membership_current) {
    const reason = liveness.withheld.join("; ") || "a repair is in progress";
    return has_majority ? [["critical", "Workers have failed", `Cluster health is unknown while ${reason}.`]] : [];
  }
  const clusters = session.listClusters();
  const downCount = sumBy(clusters, (cluster) => !cluster.workers_up);
  const partial = clusters.filter((cluster) => cluster.workers_up && cluster.workers_up < cluster.worker_count);
  const shedCount = sumBy(pipelines, (pipeline) => pipeline.shed_count);
  if (!downCount && !partial.length && !shedCount) return [];
  const facts = [];
  if (downCount) facts.push(`${downCount} of ${formatCount(clusters.length, "cluster")} down.`);
  if (partial.length) {
    const workerCount = sumBy(partial, (cluster) => cluster.worker_count - cluster.workers_up);
    facts.push(`${formatCount(workerCount, "worker")} down in ${formatList(partial.map((cluster) => cluster.name))}.`);
  }
  facts.push(shedCount ? `${formatCount(shedCount, "operator")} shed.` : "Every operator is placed.");
  const evacuated = liveness.evacuations.map(({ target, cause }) => `${target} (${cause})`);
  if (evacuated.length) facts.push(`Evacuated: ${formatList(evacuated)}.`);
  const fault = session.listEpochs().find((entry) => entry.detected_ms !== null);
  if (fault) facts.push(`Latest fault at ${formatDateTime(fault.detected_ms)} (epoch ${fault.epoch}).`);
  const title = downCount ? `Outage: ${formatList(outage)}` : "Reduced capacity";
  return [[shedCount ? "critical" : "warning", title, facts.join(" ")]];
}

function describeProtection({ overview }) {
  const names = overview.pipelines.flatMap(({ name, is_unprotected }) => (is_unprotected ? [name] : []));
  const detail = "One failure can cut most of the output until its repair. A standby epoch needs spare capacity in two domains.";
  return overview.is_membership_current ? describeNames("warning", "Unprotected", names, detail) : [];
}

function describeOperators({ overview }) {
  const listNames = (rows) => [...new Set(rows.map(({ pipeline, operator }) => `${pipeline}/${operator}`))];
  const failing = listNames(overview.unready_operators.filter(({ phase }) => phase === "failing"));
  const recent = listNames(overview.past_errors.filter(({ time_ms }) => time_ms > overview.time_ms - RECENT_ERROR_MS));
  const detail = "Their errors are under Operators.";
  return [
    ...describeNames("critical", "Failing", failing, detail),
    ...describeNames(
      "warning",
      "Recently failed",
      recent.filter((name) => !failing.includes(name)),
      detail,
    ),
  ];
}

function describeFindings(session) {
  const listAlarms = (state) => session.listAlarms().flatMap((row) => (row.state === state ? [row.key] : []));
  const alerting = session.listOutputs().flatMap(({ key, alert_count }) => (alert_count ? [key] : []));
  return [
    ...describeNames("critical", "Alarm", listAlarms("active"), "See Alarms."),
    ...describeNames(
      "warning",
      "Alarm unknown",
      listAlarms("unknown"),
      "Results are missing, too partial, or too few so far.",
    ),
    ...describeNames("warning", "Anomaly", alerting, "See Classifier alerts."),
  ];
}

/** Without a majority, `describeConnection` says more. */
function describeMembers({ overview: { has_majority, placers, gateways } }) {
  if (!has_majority) return [];
  const unreachable = placers.flatMap(({ index, reachable }) => (reachable ? [] : [index]));
  const spareCount = placers.length - unreachable.length - Math.floor(placers.length / 2) - 1;
  const reserve = spareCount
    ? `The majority survives ${formatCount(spareCount, "more failure")}.`
    : "One more failure stops repairs.";
  const down = Object.keys(gateways).filter((name) => gateways[name].state === "down");
  return [
    ...describeNames("warning", "Placer unreachable", unreachable, reserve),
    ...describeNames("warning", "Gateway down", down, "See Gateways."),
  ];
}

function describeConditions({ overview }) {
  const conditions = listConditions(overview).filter(([, label]) => !["Evacuated", "Drained"].includes(label));
  const labels = new Set(conditions.map(([, label]) => label.toLowerCase()));
  return labels.size
    ? [["warning", "Links or hosts need attention", `See Links and hosts: ${[...labels].join(", ")}.`]]
    : [];
}

/** With `missing`, many missing sources count as a loss even if their value is small. */
function describeLoss({ key, coverage }, missing) {
  const missingCount = sumBy(missing?.totals ?? [], ({ count }) => count);
  const severity = getCoverageSeverity(Math.min(coverage, missing ? 1 - missingCount / missing.source_count : 1));
  if (severity === "good") return [];
  const reasons = missing?.totals.map(
    ({ reason, count }) => `${formatNumber(count)} ${STATES[reason].label.toLowerCase()}`,
  );
  const detail = missing ? `Of ${formatCount(missing.source_count, "substation")}: ${reasons.join(", ")}.` : "";
  return [[severity, `${formatPercent(1 - coverage)} of the value of ${key} is missing`, detail]];
}

/** Reports every output without a result, and a loss in the selected output or in a pipeline's first. */
function describeOutputs(session) {
  const outputs = session.listOutputs();
  const selectedKey = `${session.pipeline?.name}/${session.output?.name}`;
  const mainKeys = new Set(session.overview.pipelines.map(({ name, outputs }) => `${name}/${outputs[0].name}`));
  const banners = outputs
    .filter(({ key, coverage }) => (key === selectedKey || mainKeys.has(key)) && coverage)
    .sort((first, second) => first.coverage - second.coverage)
    .flatMap((output) => describeLoss(output, output.key === selectedKey ? session.coverage.missing : null))
    .slice(0, MAX_COVERAGE_BANNERS);
  const names = outputs.filter(({ coverage }) => coverage === 0).map(({ key }) => key);
  if (names.length) {
    const remedy =
      "Check the producers, and `systemctl status ridethrough-gateway`. Only on a test cluster, run `ridethrough loadgen pipeline.yaml`.";
    banners.unshift(["critical", "No on-time result", `In the latest window of ${formatList(names)}. ${remedy}`]);
  }
  return banners;
}

/** Text between backticks is a command. */
const createDetail = (text) =>
  createElement(
    "span",
    "",
    ...text.split("`").map((part, index) => (index % 2 ? createElement("code", "", part) : part)),
  );

export function renderBanners(session) {
  const banners = describeConnection(session);
  if (session.overview && !session.overviewError) {
    banners.push(
      ...describeFleet(session),
      ...describeOperators(session),
      ...describeOutputs(session),
      ...describeConditions(session),
    );
    if (!session.pipeline) {
      banners.push([
        "neutral",
        "No pipeline is deployed",
        "Run `ridethrough deploy pipeline.yaml` with the admin's client file.",
      ]);
    }
    if (!banners.length) {
      // Another output may have sources that its pipeline's first one lacks.
      const losses = session.listOutputs().flatMap((output) => (output.coverage ? describeLoss(output, null) : []));
      banners.push(...losses.slice(0, MAX_COVERAGE_BANNERS));
    }
    banners.push(...describeFindings(session), ...describeMembers(session), ...describeProtection(session));
    if (!banners.length) banners.push(["good", "Every worker is up", "Every operator is placed."]);
  }
  banners.sort(([first], [second]) => SEVERITIES.indexOf(first) - SEVERITIES.indexOf(second));
  const elements = banners.map(([severity, title, detail, placers]) => {
    const links = severity === "blocking" ? session.placerLinks.createLinks(session.token, placers) : [];
    return createElement(
      "div",
      `banner ${severity}`,
      createElement("strong", "", title),
      createDetail(detail),
      ...links,
    );
  });
  renderChildren("banners", elements);
}
