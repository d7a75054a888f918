// The dialog that describes one source, cluster, epoch or window.

import { createBadge, createElement, createTable, getElement, renderChildren } from "./dom.js";
import { formatCount, formatDateTime, formatNumber, formatPercent, formatSince, formatZone, sumBy } from "./format.js";
import { createDetailsButton, getSelected } from "./selection.js";
import { STATES } from "./sources.js";

const MAX_LISTED_MOVES = 500;

const createParagraph = (...children) => createElement("p", "", ...children);
const formatInstant = (timeMs) =>
  `${formatDateTime(timeMs)}.${String(timeMs % 1000).padStart(3, "0")} ${formatZone(timeMs)}`;

/** Omits each of the `[term, value]` pairs whose value is null or empty. */
function createFacts(facts) {
  const createPair = ([term, value]) => [createElement("dt", "", term), createElement("dd", "", value)];
  return createElement("dl", "", ...facts.filter(([, value]) => value).flatMap(createPair));
}

function describePaths({ epoch, paths, has_more_paths }) {
  const createCluster = ({ cluster }) =>
    cluster ? createDetailsButton("link", "cluster", cluster) : createBadge("critical", "Shed");
  const columns = [
    ["Operator", "text", (step) => step.operator],
    ["Cluster", "text", createCluster],
    ["Worker", "text", (step) => step.worker ?? "–"],
    ["Standby", "text", (step) => step.standby ?? "–"],
  ];
  return [
    ...paths.flatMap((path, index) => [
      createElement("h3", "", `Path ${paths.length > 1 ? `${index + 1} ` : ""}in epoch ${epoch}, leaf first`),
      createTable(path, columns),
    ]),
    has_more_paths ? createParagraph(`Only the first ${paths.length} paths are listed.`) : "",
  ];
}

function describeSource(session, name) {
  const { source, value: explanation, error } = session.explanation;
  if (!session.pipeline) return [createParagraph("No pipeline is deployed.")];
  if (source !== name) return [createParagraph("Loading…")];
  if (error) return [createParagraph(`${error.message}.`)];
  const blockingReason = session.findBlockingReason();
  if (blockingReason) return [createParagraph(blockingReason), ...describePaths(explanation)];
  const { covered, reason, since_ms, window_start_ms } = explanation;
  const [state, operator] = (reason ?? "covered").split(":");
  const verdict = covered ? "Covered" : "Not covered";
  const label = covered || !STATES[state] ? "" : `: ${STATES[state].label.toLowerCase()}`;
  const description = session.reasons.value?.[state] ?? "";
  const window = window_start_ms && formatInstant(window_start_ms) + (explanation.on_time ? "" : ", late");
  return [
    createElement(
      "div",
      `banner ${STATES[state]?.severity ?? "neutral"}`,
      createElement("strong", "", verdict + label),
      createElement(
        "span",
        "",
        explanation.below_rate ? "It sent fewer readings than its declared rate." : description,
      ),
    ),
    createFacts([
      [
        covered ? "Covered since" : "Missing since",
        since_ms && `${formatSince(explanation)} (${formatZone(since_ms)})`,
      ],
      ["Failed operator", operator],
      ["Latest window", window],
      ["Output", `${explanation.pipeline}/${explanation.output}`],
      ["Value", formatNumber(explanation.value)],
    ]),
    ...describePaths(explanation),
  ];
}

function describeCluster(session, name) {
  const { epoch, is_membership_current } = session.overview;
  const cluster = session.listClusters().find((item) => item.name === name);
  if (!cluster) return [createParagraph("The inventory has no such cluster.")];
  const formatLoad = ({ load, capacity }) =>
    `${formatNumber(load)} of ${formatNumber(capacity)}${capacity ? ` (${formatPercent(load / capacity, 0)})` : ""}`;
  return [
    createFacts([
      ["State", is_membership_current ? cluster.state : `Unknown. Everything here is as of epoch ${epoch}.`],
      ["Workers up", `${cluster.workers_up} of ${cluster.worker_count}`],
      ["Load", formatLoad(cluster)],
      ...Object.entries(cluster.resources).map(([resource, item]) => [
        resource,
        `${formatLoad(item)}; the primaries declare ${formatNumber(item.declared_load)}`,
      ]),
      ["Domains", cluster.domains.join(", ")],
      ["Runs the output", session.output?.cluster === name && session.output.name],
    ]),
  ];
}

function describeMoves({ moved_count, moved, epoch }) {
  const rows = Object.entries(moved ?? {});
  const columns = [
    ["Operator", "text", ([operator]) => operator],
    ["From", "text", ([, [previous]]) => previous],
    ["To", "text", ([, [, worker]]) => worker ?? createBadge("critical", "Shed")],
  ];
  if (!rows.length) return moved_count ? [createParagraph("The history does not list this epoch's moves.")] : [];
  const hint = `These are the first ${MAX_LISTED_MOVES}. For more, run: ridethrough history --epoch ${epoch}`;
  return [
    createTable(rows.slice(0, MAX_LISTED_MOVES), columns),
    rows.length > MAX_LISTED_MOVES ? createParagraph(hint) : "",
  ];
}

function describeEpoch(session, number) {
  const stored = session.moves.value?.find(({ epoch }) => epoch === Number(number));
  const entry = stored ?? session.listEpochs().find(({ epoch }) => epoch === Number(number));
  const progress = createParagraph(session.moves.error ? `Unavailable: ${session.moves.error.message}.` : "Loading…");
  if (!entry) return [progress];
  const { detected_ms, committed_ms, moved_count, moved_within_cluster_count } = entry;
  const delay = detected_ms ? `, ${formatNumber(committed_ms - detected_ms)} ms after the detection` : "";
  return [
    createFacts([
      ["Cause", entry.cause],
      ["Requested by", entry.changes?.map(({ token_name, address }) => `${token_name} at ${address}`).join(", ")],
      ["Detected", detected_ms && formatInstant(detected_ms)],
      ["Committed", formatInstant(committed_ms) + delay],
      [
        "Moved",
        stored && `${formatNumber(moved_count)}, of which ${formatNumber(moved_within_cluster_count)} within a cluster`,
      ],
      ["Shed in total", formatNumber(entry.shed_count)],
    ]),
    ...(stored ? describeMoves(stored) : [progress]),
  ];
}

function describeWindow({ window: { value, error }, pipeline, output }, endMs) {
  if (!pipeline) return [createParagraph("No pipeline is deployed.")];
  if (!value) return [createParagraph(error ? `Unavailable: ${error.message}.` : "Loading…")];
  if (!value.sample) return [createParagraph("This placer has no record of the window. Another placer may have.")];
  const {
    sample: [, outcome, coverage, latencyMs],
    missing,
  } = value;
  const missingCount = sumBy(missing?.totals ?? [], ({ count }) => count);
  const facts = createFacts([
    ["Output", `${pipeline.name}/${output.name}`],
    ["Start", formatInstant(endMs - pipeline.window_ms)],
    [
      "Result",
      outcome === "skipped"
        ? "None reached this placer"
        : `${outcome.replace("_", " ")}, after ${formatNumber(latencyMs)} ms`,
    ],
    ["On-time coverage", formatPercent(coverage, 2)],
    ...(missing?.totals ?? []).map(({ reason, count, share }) => [
      STATES[reason].label,
      `${formatNumber(count)} of ${formatCount(missing.source_count, "source")}, ${formatPercent(share, 2)} of value`,
    ]),
  ]);
  if (!missing) {
    const note = coverage === 1 ? "Every source was covered." : "Its missing sources are no longer retained.";
    return [facts, outcome === "on_time" ? createParagraph(note) : ""];
  }
  const columns = [
    ["Missing source", "text", ({ name }) => createDetailsButton("link", "source", name)],
    ["Reason", "", ({ reason }) => createBadge(STATES[reason].severity, STATES[reason].label)],
    ["Share", "number", ({ share }) => formatPercent(share, missing.sources[0].share < 0.001 ? 4 : 2)],
  ];
  const hint = `These are the ${missing.sources.length} of most value. A gateway's archive has all.`;
  return [
    facts,
    createTable(missing.sources, columns),
    missingCount > missing.sources.length ? createParagraph(hint) : "",
  ];
}

const KINDS = [
  ["source", "Substation", describeSource],
  ["cluster", "Cluster", describeCluster],
  ["epoch", "Epoch", describeEpoch],
  ["window", "Window", describeWindow],
];

export function renderDetails(session) {
  const dialog = getElement("details");
  const [parameter, title, describeItem] = KINDS.find(([name]) => getSelected(name)) ?? [];
  if (!parameter) {
    dialog.close();
    return;
  }
  const warning = `The placer does not answer. This shows ${formatDateTime(session.overview.time_ms)}.`;
  renderChildren("details-title", [parameter === "window" ? title : `${title} ${getSelected(parameter)}`]);
  renderChildren("details-body", [
    session.overviewError ? createElement("div", "banner blocking", createElement("span", "", warning)) : "",
    ...describeItem(session, getSelected(parameter)),
  ]);
  if (!dialog.open) dialog.showModal();
}
