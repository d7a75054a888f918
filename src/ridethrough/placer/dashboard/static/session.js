// The data of one signed-in page, and the requests that keep it current.

import { PlacerLinks } from "./failover.js";
import { getSelected } from "./selection.js";
import { Series } from "./series.js";
import { getSourceFilter } from "./sources.js";

const REQUEST_TIMEOUT_MS = 3000;
const SLOW_REQUEST_TIMEOUT_MS = 600_000;
const RELOAD_INTERVAL_MS = 3000;

const formatOutputKey = ({ pipeline, output }) => `${pipeline}/${output}`;
const formatPath = (name, query = {}) => `v1/${name}?${new URLSearchParams(query)}`;

/** A response that is loaded in the background, and again when its path or the placer's version changes. */
class Resource {
  value = null;
  error = null;
  epoch = 0; // of `value`
  isCurrent = false;
  #path = null;
  #version = null;
  #nextLoadTime = 0;

  constructor(fetchJson) {
    this.fetchJson = fetchJson;
  }

  /** Returns whether it sent a request. */
  async update(path, epoch, version = epoch) {
    if (path !== this.#path) {
      Object.assign(this, { value: null, error: null, epoch: 0 });
      [this.#path, this.#version, this.#nextLoadTime] = [path, null, 0];
    }
    this.isCurrent = version === this.#version;
    if (!path || this.isCurrent || performance.now() < this.#nextLoadTime) return false;
    this.#nextLoadTime = Infinity;
    const outcome = await this.fetchJson(path, SLOW_REQUEST_TIMEOUT_MS).then(
      (value) => ({ value, epoch, error: null, isCurrent: true }),
      (error) => ({ error }),
    );
    if (path !== this.#path) return false;
    Object.assign(this, outcome);
    if (!outcome.error) this.#version = version;
    this.#nextLoadTime = performance.now() + RELOAD_INTERVAL_MS;
    return true;
  }
}

export class Session {
  overview = null;
  overviewError = null;
  pipeline = null; // the entry of `overview.pipelines` to which the following fields belong
  output = null;
  series = new Series();
  coverage = { outputs: [], epochs: [], alerts: [], alarms: [], missing: null };
  coverageError = null;
  sources = {}; // `value` or `error`, as in the next
  explanation = {};
  peerViews = []; // empty unless this placer lacks a result
  betterViews = []; // those that have repeatedly had a result that this placer lacked
  placerLinks = new PlacerLinks();

  constructor(token) {
    this.token = token;
    for (const name of ["history", "moves", "whatIf", "shortfalls", "reasons", "window"]) {
      this[name] = new Resource((...values) => this.#fetchJson(...values));
    }
  }

  async update() {
    let overview;
    try {
      overview = await this.#fetchJson("v1/overview");
    } catch (error) {
      this.overviewError = error;
      return;
    }
    this.placerLinks.recordOverview(overview);
    const pipeline = overview.pipelines.find(({ name }) => name === getSelected("pipeline")) ?? overview.pipelines[0];
    const output = pipeline?.outputs.find(({ name }) => name === getSelected("output")) ?? pipeline?.outputs[0];
    const query = { pipeline: pipeline?.name ?? "", output: output?.name ?? "" };
    const metric = getSelected("metric") ?? "";
    const key = JSON.stringify([query, metric, pipeline?.window_ms]);
    const series = key === this.series.key ? this.series : new Series(key, pipeline?.window_ms);
    const source = getSelected("source");
    const [coverage, sources, explanation] = await Promise.all([
      this.#loadCoverage({ ...query, metric }, series, overview),
      pipeline ? this.#tryFetch(formatPath("sources", { ...query, ...getSourceFilter() })) : {},
      pipeline && source ? this.#tryFetch(formatPath("explain", { ...query, source })) : {},
    ]);
    Object.assign(this, coverage, { overview, overviewError: null, pipeline, output, series, sources });
    this.explanation = { source, ...explanation };
  }

  /** Returns a promise for each resource, of whether it has changed. */
  updateResources() {
    const { epoch, placers } = this.overview;
    const version = JSON.stringify([epoch, placers.map(({ reachable }) => reachable)]);
    const whatIfQuery = getSelected("failures") === "2" ? { failures: 2, limit: 200 } : { limit: 20 };
    const selectedEpoch = getSelected("epoch");
    const endMs = this.pipeline && getSelected("window");
    const windowQuery = { pipeline: this.pipeline?.name, output: this.output?.name, end_ms: endMs };
    return [
      this.window.update(endMs && formatPath("window", windowQuery), 0),
      this.reasons.update("v1/reasons", 0),
      this.history.update("v1/history?limit=100", epoch),
      this.moves.update(selectedEpoch && formatPath("history", { epoch: selectedEpoch }), 0),
      this.whatIf.update(formatPath("what-if", whatIfQuery), epoch, version),
      this.shortfalls.update("v1/shortfall", epoch, version),
    ];
  }

  /**
   * Returns the monitored outputs, each with the best coverage that a placer has observed.
   * Without a majority, the absence of a result is unknown coverage, because this placer may be cut off.
   */
  listOutputs() {
    const best = new Map();
    for (const item of [this.coverage, ...this.peerViews].flatMap((view) => view.outputs)) {
      const key = formatOutputKey(item);
      if (!best.has(key) || (item.coverage ?? -1) > (best.get(key).coverage ?? -1)) best.set(key, { key, ...item });
    }
    const isUnknown = ({ coverage }) => coverage === 0 && !this.overview.has_majority;
    return [...best.values()].map((item) => (isUnknown(item) ? { ...item, coverage: null } : item));
  }

  /** Returns every pipeline's alarms, each from the placer that has the latest report. */
  listAlarms() {
    const getKey = ({ pipeline, definition }) => `${pipeline}/${definition.name}`;
    const latest = new Map(this.coverage.alarms.map((row) => [getKey(row), row]));
    for (const row of this.peerViews.flatMap((view) => view.alarms)) {
      if (row.report_end_ms > latest.get(getKey(row))?.report_end_ms) latest.set(getKey(row), row);
    }
    return [...latest].map(([key, row]) => ({ key, ...row }));
  }

  /** Returns the selected pipeline's alerts, with those that only other placers have seen, latest first. */
  listAlerts() {
    const merged = new Map(); // for each subject, the alerts that do not overlap
    const alerts = [...this.coverage.alerts, ...this.series.peerAlerts];
    for (const alert of alerts.sort((first, second) => first.start_ms - second.start_ms)) {
      const subject = JSON.stringify([alert.output, alert.input, alert.metric, alert.direction]);
      const last = (merged.get(subject) ?? merged.set(subject, []).get(subject)).at(-1);
      if (last?.end_ms >= alert.start_ms) {
        last.peak_score = Math.max(last.peak_score ?? Infinity, alert.peak_score ?? Infinity);
        last.is_active = alert.end_ms > last.end_ms ? alert.is_active : last.is_active || alert.is_active;
        last.end_ms = Math.max(last.end_ms, alert.end_ms);
      } else merged.get(subject).push({ ...alert });
    }
    const getScore = (alert) => Math.min(alert.peak_score ?? Infinity, Number.MAX_VALUE);
    return [...merged.values()]
      .flat()
      .sort((first, second) => second.end_ms - first.end_ms || getScore(second) - getScore(first));
  }

  /** Returns the latest on-time coverage of the selected output, or null if it is unknown. */
  getCoverage() {
    return (
      this.listOutputs().find(({ key }) => key === `${this.pipeline?.name}/${this.output?.name}`)?.coverage ?? null
    );
  }

  /** Returns why this placer cannot describe the selected output's latest result, or null. */
  findBlockingReason() {
    if (this.coverageError) return "Unknown: this placer's monitor does not answer.";
    if (this.coverage.missing || !this.pipeline) return null;
    if (this.getCoverage() > 0) return "Unknown: this placer has not received the result that another placer has.";
    return this.overview.has_majority ? null : "Unknown: this placer receives no result, and may be cut off.";
  }

  listClusters() {
    return Object.entries(this.overview.clusters).map(([name, cluster]) => ({ name, ...cluster }));
  }

  /** Returns the stored history and the epochs that the placer observed, which need no store, latest first. */
  listEpochs() {
    const entries = [...this.coverage.epochs, ...(this.history.value ?? [])].map((entry) => [entry.epoch, entry]);
    return [...new Map(entries).values()].sort((first, second) => second.epoch - first.epoch);
  }

  async fetchExport() {
    const query = { pipeline: this.pipeline.name, output: this.output.name, ...getSourceFilter() };
    return (await this.#fetch(formatPath("sources.csv", query), SLOW_REQUEST_TIMEOUT_MS)).blob();
  }

  async #loadCoverage(query, series, { placers, has_majority }) {
    const { value: coverage, error } = await this.#tryFetch(
      formatPath("coverage", { ...query, since_ms: series.localEndMs }),
    );
    if (error) {
      const alarms = this.coverage.alarms.map((row) => ({ ...row, state: "unknown", since_ms: null }));
      const unknown = { ...this.coverage, outputs: [], alerts: [], alarms, missing: null, ranking: null };
      return { coverage: unknown, coverageError: error, peerViews: [], betterViews: [] };
    }
    series.addRows(coverage);
    series.localEndMs = coverage.samples.at(-1)?.[0] ?? series.localEndMs;
    const lacking = coverage.outputs.filter((item) => !item.coverage);
    const lacksAlarm = coverage.alarms.some(({ state }) => state === "unknown");
    const needsPeers = placers.length > 1 && (lacking.length > 0 || lacksAlarm || series.hasUnconfirmedLoss());
    const path = formatPath("peers", { ...query, since_ms: series.confirmedEndMs });
    const views = Object.entries((needsPeers && (await this.#tryFetch(path)).value) || {});
    const lost = new Set(lacking.filter((item) => item.coverage === 0).map(formatOutputKey));
    const peerViews = views.map(([placer, view]) => ({
      ...view,
      placer: Number(placer),
      isBetter: view.outputs.some((item) => item.coverage && lost.has(formatOutputKey(item))),
    }));
    for (const view of peerViews) series.addRows(view);
    series.peerAlerts = peerViews.length
      ? peerViews.flatMap((view) => view.alerts)
      : series.peerAlerts.map((alert) => ({ ...alert, is_active: false }));
    if (!needsPeers || (peerViews.length && has_majority)) series.confirmSamples();
    const wasBehind = this.peerViews.some((view) => view.isBetter);
    return {
      coverage,
      coverageError: null,
      peerViews,
      betterViews: peerViews.filter((view) => wasBehind && view.isBetter),
    };
  }

  #tryFetch(path) {
    return this.#fetchJson(path).then(
      (value) => ({ value }),
      (error) => ({ error }),
    );
  }

  async #fetchJson(path, timeoutMs = REQUEST_TIMEOUT_MS) {
    return (await this.#fetch(path, timeoutMs)).json();
  }

  async #fetch(path, timeoutMs) {
    const response = await fetch(path, {
      headers: { Authorization: `Bearer ${this.token}` },
      cache: "no-store",
      signal: AbortSignal.timeout(timeoutMs),
    });
    if (response.ok) return response;
    const body = await response.json().catch(() => ({ error: `HTTP status ${response.status}` }));
    throw Object.assign(new Error(body.error), { status: response.status });
  }
}
