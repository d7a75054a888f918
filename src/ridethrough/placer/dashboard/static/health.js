// The tables of operators that are not ready, of machine resources, of gateways, and of conditions in the fleet.

import {
  createBadge,
  createElement,
  createNotedText,
  createTable,
  getElement,
  renderChildren,
  renderTable,
} from "./dom.js";
import { formatCount, formatDateTime, formatNumber, formatPercent, groupBy, sumBy } from "./format.js";

const GATEWAY_SEVERITIES = { up: "good", draining: "neutral", down: "critical" };
const PHASE_SEVERITIES = { failing: "critical", starting: "warning", recovered: "neutral" };

export function renderGateways({ overview }) {
  const rows = Object.entries(overview.gateways).map(([name, status]) => ({ name, ...status }));
  const createState = ({ state }) =>
    overview.has_majority ? createBadge(GATEWAY_SEVERITIES[state], state) : "Unknown";
  const columns = [
    ["Gateway", "text", (row) => createNotedText(row.name, [row.cluster, ...row.problems].filter(Boolean).join("; "))],
    ["State", "", createState],
    ["First owner of", "number", (row) => formatNumber(row.first_source_count)],
    ["Second owner of", "number", (row) => formatNumber(row.second_source_count)],
  ];
  if (rows.some((row) => row.shard_count)) {
    columns.push(
      ["Connector shards", "number", (row) => formatNumber(row.shard_count)],
      ["Load", "number", (row) => formatPercent(row.load / row.capacity, 0)],
    );
  }
  getElement("gateways-card").hidden = !rows.length;
  renderTable("gateways", rows, columns, "", "Sources of the HTTP shards");
}

export function renderOperators({ overview, betterViews }) {
  const createPhase = ({ phase }) => createBadge(PHASE_SEVERITIES[phase], phase);
  function createDescription({ pipeline, operator, role, worker, restart_count, error, count, time_ms }) {
    const errors = count ? `, ${formatCount(count, "error")}, the latest at ${formatDateTime(time_ms)}` : "";
    const restarts = restart_count ? `, ${formatCount(restart_count, "restart")}` : "";
    const name = createNotedText(`${pipeline}/${operator}`, `${role} on ${worker}${restarts}${errors}`);
    return createElement("div", "", name, error ? createElement("p", "", createElement("code", "", error)) : "");
  }
  const columns = [
    ["Phase", "", createPhase],
    ["Operator and error", "text", createDescription],
  ];
  const sumField = (field) => sumBy(overview.pipelines, (pipeline) => pipeline[field]);
  const note = `${formatCount(sumField("standby_count"), "standby")}, ${formatNumber(sumField("warm_standby_count"))} warm`;
  const isKnown = overview.is_membership_current && !betterViews.length;
  const emptyText = isKnown ? "No operator is starting or failing." : "Unknown: workers may not reach this placer.";
  const rows = [...overview.unready_operators, ...overview.past_errors.map((row) => ({ ...row, phase: "recovered" }))];
  renderTable("operators", rows, columns, emptyText, overview.is_membership_current ? note : "");
}

export function renderResources(session) {
  const { measured_demands, is_membership_current, epoch } = session.overview;
  const loads = session.listClusters().flatMap((cluster) => Object.entries(cluster.resources));
  const totals = groupBy(loads, ([name]) => [name]);
  const formatTotal = ([, items], field) => formatNumber(sumBy(items, ([, item]) => item[field]));
  const totalColumns = [
    ["Whole fleet", "text", ([name]) => name],
    ["Declared", "number", (row) => formatTotal(row, "declared_load")],
    ["Reserved", "number", (row) => formatTotal(row, "load")],
    ["Live capacity", "number", (row) => formatTotal(row, "capacity")],
  ];
  function createMeasured({ declared, measured, counted }) {
    const text = measured < 1 ? measured.toPrecision(2) : formatNumber(measured);
    return counted !== null && measured > declared ? createBadge("warning", text) : text;
  }
  const demandColumns = [
    ["Operator", "text", (row) => createNotedText(`${row.pipeline}/${row.operator}`, row.resource)],
    ["Declared", "number", (row) => (row.declared ? formatNumber(row.declared) : "–")],
    ["Measured", "number", createMeasured],
  ];
  const tables = [
    ...(totals.length ? [createTable(totals, totalColumns)] : []),
    ...(measured_demands.length ? [createTable(measured_demands, demandColumns)] : []),
  ];
  renderChildren("resources-note", [is_membership_current ? "Largest excess first" : `Unknown. As of epoch ${epoch}:`]);
  renderChildren("resources", tables.length ? tables : [createElement("p", "empty", "No operator's use is measured.")]);
}

/** Returns `[severity, label, subject, note]` for each. */
export function listConditions({ liveness, drained }) {
  return [
    ...liveness.withheld.map((reason) => ["critical", "Waiting", reason, ""]),
    ...liveness.evacuations.map(({ target, cause, start_ms }) => [
      "warning",
      "Evacuated",
      target,
      `${cause}, since ${formatDateTime(start_ms)}`,
    ]),
    ...liveness.detours.map(({ sender, receiver, link_count }) => [
      "warning",
      "Detoured",
      `${sender} to ${receiver}`,
      formatCount(link_count, "link"),
    ]),
    ...Object.entries(liveness.refused_workers).map((entry) => ["warning", "Not admitted", ...entry]),
    ...Object.entries(liveness.clock_errors).map(([host, error]) => [
      "warning",
      "Wrong clock",
      host,
      `${formatNumber(error)} s from fleet time`,
    ]),
    ...drained.map((target) => ["neutral", "Drained", target, ""]),
  ];
}

export function renderConditions({ overview }) {
  const columns = [
    ["Condition", "", ([severity, label]) => createBadge(severity, label)],
    ["Where", "text", ([, , subject, note]) => createNotedText(subject, note)],
  ];
  const emptyText = overview.has_majority
    ? "No evacuation, detour, drain or wrong clock."
    : "Unknown without a placer majority.";
  renderTable("conditions", listConditions(overview), columns, emptyText);
}
