// The list of substations, with its search, filter, pages and export.

import {
  createBadge,
  createButton,
  createElement,
  createNote,
  getElement,
  renderChildren,
  renderTable,
} from "./dom.js";
import { formatDateTime, formatNumber, formatPercent, formatTime } from "./format.js";
import { createDetailsButton, getSelected, renderChoice } from "./selection.js";

const PAGE_SIZE = 100;

export const STATES = {
  shed: { label: "Shed", severity: "critical", isReason: true },
  operator_failed: { label: "Operator failed", severity: "violet", isReason: true },
  cut_off: { label: "Cut off", severity: "violet", isReason: true },
  incomplete: { label: "Incomplete", severity: "warning", isReason: true },
  silent: { label: "Silent", severity: "neutral", isReason: true },
  no_result: { label: "No result", severity: "critical" },
  covered: { label: "Covered", severity: "good" },
};
const FILTERS = new Map([
  ["missing", "Missing"],
  ["all", "All"],
  ...Object.entries(STATES).map(([state, { label }]) => [state, label]),
]);

/** Unless a state is selected, a search finds any source, and otherwise the missing ones are listed. */
export function getSourceFilter() {
  const search = getSelected("search") ?? "";
  const state = FILTERS.has(getSelected("state")) ? getSelected("state") : search ? "all" : "missing";
  return { search, state, offset: Math.max(Number.parseInt(getSelected("offset")) || 0, 0), limit: PAGE_SIZE };
}

function describeEmptyList(session, { search, state }) {
  if (!session.pipeline) return "No pipeline is deployed.";
  if (session.sources.error) return `Unknown: ${session.sources.error.message}.`;
  if (!session.coverage.missing && !session.series.localEndMs) return "No result yet.";
  if (search) return state === "all" ? "No name contains this text." : "No source in this state matches.";
  return state === "missing" ? "Every source is covered." : "No source is in this state.";
}

function renderPager(offset, rowCount, count) {
  function createPageButton(target, label) {
    const isDisabled = target < 1 - PAGE_SIZE || target >= count; // The attribute `disabled` would remove the focus.
    const button = createButton("", isDisabled ? {} : { offset: Math.max(target, 0) }, label);
    button.dataset.key = label;
    button.setAttribute("aria-disabled", isDisabled);
    return button;
  }
  const range = createNote(`${formatNumber(offset + 1)}–${formatNumber(offset + rowCount)} of ${formatNumber(count)}`);
  const buttons = [
    createPageButton(offset - PAGE_SIZE, "Previous"),
    range,
    createPageButton(offset + PAGE_SIZE, "Next"),
  ];
  renderChildren("pager", count > PAGE_SIZE ? buttons : []);
}

export function renderSources(session) {
  const filter = getSourceFilter();
  const blockingReason = session.findBlockingReason();
  const { rows = [], count = 0, offset = 0 } = (!blockingReason && session.sources.value) || {};
  const columns = [
    ["Source", "text", (row) => createDetailsButton("link", "source", row.name)],
    ["State", "", (row) => createBadge(STATES[row.state].severity, STATES[row.state].label)],
    ["Since", "number", (row) => (row.is_since_exact ? "" : "≤ ") + formatDateTime(row.since_ms)],
    ["Value", "number optional", (row) => formatNumber(row.value)],
    ["Share", "number", (row) => formatPercent(row.share, rows[0].share < 0.001 ? 4 : 2)],
  ];
  const isLate = session.series.samples.at(-1)?.outcome === "late";
  const note = count ? `${formatNumber(count)}, by value${isLate ? ", in a late result" : ""}` : "";
  renderTable("sources", rows, columns, blockingReason ?? describeEmptyList(session, filter), note);
  renderChildren("state-description", [session.reasons.value?.[filter.state] ?? ""]);
  renderPager(offset, rows.length, count);
  renderChoice("state", FILTERS, filter.state);
  getElement("export").disabled = !count;
}

/** Saves every source that matches the filter, not only the visible page. */
export async function exportSources(session) {
  try {
    const href = URL.createObjectURL(await session.fetchExport());
    const time = new Date(session.overview.time_ms).toISOString().replace(/[-:]|\.\d+/g, "");
    const download = `${session.pipeline.name}-${session.output.name}-${getSourceFilter().state}-${time}.csv`;
    Object.assign(createElement("a"), { href, download }).click();
    URL.revokeObjectURL(href);
    renderChildren("export-error", []);
  } catch (error) {
    renderChildren("export-error", [`The export at ${formatTime(Date.now())} failed: ${error.message}.`]);
  }
}
