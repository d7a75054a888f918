// The clusters, in one row for each domain of the selected kind, and grouped within a row by a second kind.

import { createBadge, createElement, createNote, getElement, renderChildren } from "./dom.js";
import { formatPercent, groupBy, sumBy } from "./format.js";
import { createDetailsButton, renderChoice } from "./selection.js";

const MAX_STRETCHED_CLUSTERS = 25;
const MAX_LABELED_CLUSTERS = 100;
const STATE_SEVERITIES = {
  up: "accent",
  degraded: "warning",
  drained: "neutral",
  probation: "violet",
  down: "critical",
  unknown: "neutral",
};

function createTile(cluster, hostsOutput, isLabeled) {
  const share = cluster.capacity ? (cluster.load - cluster.standby_epoch_load) / cluster.capacity : 0;
  const tile = createDetailsButton(
    `tile ${cluster.state} ${STATE_SEVERITIES[cluster.state]}`,
    "cluster",
    cluster.name,
    "",
  );
  tile.style.setProperty("--load", `${100 * share}%`);
  tile.title = `${cluster.name}: ${cluster.state}`;
  if (isLabeled) {
    const workers = cluster.state === "degraded" ? ` · ${cluster.workers_up}/${cluster.worker_count} up` : "";
    const detail = cluster.capacity ? formatPercent(share, 0) + workers : cluster.state;
    tile.append(createElement("span", "", cluster.name), createElement("b", "", detail));
  } else if (cluster.state === "down") {
    tile.append("×");
  }
  if (!isLabeled) tile.setAttribute("aria-label", tile.title);
  if (hostsOutput) tile.append(createElement("i", "", "◆"));
  return tile;
}

function createRowHeading(name, clusters) {
  const downCount = sumBy(clusters, (cluster) => !cluster.workers_up);
  const load = sumBy(clusters, (cluster) => cluster.load - cluster.standby_epoch_load) / (sumBy(clusters, (cluster) => cluster.capacity) || 1);
  let status = createNote(`${formatPercent(load, 0)} load`);
  if (downCount) status = createBadge("critical", `${downCount} of ${clusters.length} down`);
  if (clusters[0].state === "unknown") status = createNote("unknown");
  return createElement("div", "domain-heading", createElement("h3", "", name), status);
}

export function renderClusters(session) {
  const domainKinds = new Map(Object.entries(session.overview.domain_kinds));
  const kinds = [...new Set(domainKinds.values())].sort((first, second) => (second === "power") - (first === "power"));
  const rowKind = renderChoice("grouping", new Map(kinds.map((kind) => [kind, `By ${kind}`])));
  getElement("grouping").hidden = kinds.length < 2;
  const groupKind = kinds.find((kind) => kind !== rowKind);
  const unknown = session.overview.is_membership_current ? {} : { state: "unknown", capacity: 0 };
  const clusters = session.listClusters().map((cluster) => ({ ...cluster, ...unknown }));
  const outputCluster = session.output?.cluster;
  const isLabeled = clusters.length <= MAX_LABELED_CLUSTERS;

  const groupByKind = (members, kind) =>
    groupBy(members, (cluster) => {
      const domains = cluster.domains.filter((domain) => domainKinds.get(domain) === kind);
      return domains.length ? domains : [""];
    });

  function createGroup([name, members]) {
    const tiles = members.map((cluster) => createTile(cluster, cluster.name === outputCluster, isLabeled));
    const group = createElement("div", "", createElement("h4", "", name), createElement("div", "tiles", ...tiles));
    group.style.flexGrow = isLabeled && clusters.length > MAX_STRETCHED_CLUSTERS ? 0 : tiles.length;
    return group;
  }

  function createRow([name, members]) {
    const groups = createElement("div", "groups", ...groupByKind(members, groupKind).map(createGroup));
    return createElement("div", "domain", createRowHeading(name || "No domain", members), groups);
  }

  getElement("clusters").classList.toggle("compact", !isLabeled);
  renderChildren("clusters", groupByKind(clusters, rowKind).map(createRow));
}
