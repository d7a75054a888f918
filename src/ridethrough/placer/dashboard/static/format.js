// Formatting of numbers, times and lists, and their aggregation.

const NUMBER_FORMAT = new Intl.NumberFormat("en-US", { maximumFractionDigits: 2 });
const VALUE_FORMAT = new Intl.NumberFormat("en-US", { maximumSignificantDigits: 6 });
const TIME_FORMAT = new Intl.DateTimeFormat("en-GB", { timeStyle: "medium" });
const DATE_FORMAT = new Intl.DateTimeFormat("en-GB", { month: "short", day: "numeric" });
const ZONE_FORMAT = new Intl.DateTimeFormat("en-GB", { timeZoneName: "short" });

export const formatNumber = (value) => NUMBER_FORMAT.format(value);
export const formatCount = (count, noun) => `${formatNumber(count)} ${noun}${count === 1 ? "" : "s"}`;
export const formatTime = (timeMs) => TIME_FORMAT.format(timeMs);
export const formatZone = (timeMs) =>
  ZONE_FORMAT.formatToParts(timeMs).find(({ type }) => type === "timeZoneName").value;

/** Includes the date unless it is today's. */
export function formatDateTime(timeMs) {
  const date = DATE_FORMAT.format(timeMs);
  return date === DATE_FORMAT.format() ? formatTime(timeMs) : `${date} ${formatTime(timeMs)}`;
}

/** A run of windows that is not exact began before the placer's observation. */
export const formatSince = ({ since_ms, is_since_exact }) =>
  formatDateTime(since_ms) + (is_since_exact ? "" : " or earlier");

/** Never rounds a partial share to 0% or 100%. */
export function formatPercent(share, digits = 1) {
  if (share === null) return "–";
  const step = 10 ** -digits;
  const percent = Number((100 * share).toFixed(9));
  if (percent > 0 && percent < step) return `<${step.toFixed(digits)}%`;
  if (percent === 0 || percent === 100) return `${percent}%`;
  return `${Math.min(percent, 100 - step).toFixed(digits)}%`;
}

/** A measured value, of any magnitude. */
export function formatValue(value) {
  if (value === null || value === undefined) return "–";
  const magnitude = Math.abs(value);
  return magnitude >= 1e10 || (magnitude && magnitude < 1e-4) ? value.toExponential(4) : VALUE_FORMAT.format(value);
}

export function formatList(names, limit = 5) {
  return names.slice(0, limit).join(", ") + (names.length > limit ? ` and ${names.length - limit} more` : "");
}

export const sumBy = (items, getValue) => items.reduce((sum, item, index) => sum + getValue(item, index), 0);

export function groupBy(items, getKeys) {
  const groups = new Map();
  for (const item of items) {
    for (const key of getKeys(item)) {
      if (!groups.has(key)) groups.set(key, []);
      groups.get(key).push(item);
    }
  }
  return [...groups].sort(([first], [second]) => first.localeCompare(second, "en", { numeric: true }));
}
