"""Reads outages from a CSV log, or from the epoch history that `ridethrough history --json` prints."""

import math
import time
from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path
from typing import Annotated, NamedTuple

import msgspec

from ridethrough.importers.conventions import DateOrder
from ridethrough.importers.table import Table, normalize_header, read_table
from ridethrough.importers.timestamps import parse_timestamps
from ridethrough.model.documents.loading import load_document
from ridethrough.model.documents.messages import prefix_errors, quote_value, suggest_name
from ridethrough.model.epoch import CauseKind
from ridethrough.model.inventory import Inventory

_HEADERS = {
    "target": ("target", "cluster", "name"),
    "start": ("start", "start_date", "start_time", "started", "started_at"),
    "end": ("end", "end_date", "end_time", "ended", "ended_at"),
}


class Outage(NamedTuple):
    target: str  # a cluster or a domain
    start: float  # Unix seconds; -inf if the outage began before the log
    end: float  # inf if the outage outlasts the log


@dataclass(frozen=True)
class OutageLog:
    outages: list[Outage]
    first_timestamp: float | None  # None if the log is empty
    last_timestamp: float | None
    ignored_targets: list[str]  # names in the history that the inventory no longer has
    ignored_headers: list[str] = field(default_factory=list)
    unobserved: list[Outage] = field(
        default_factory=list
    )  # neither uptime nor a failure: not added, drained, stopped gracefully or unlogged


class _HistoryEntry(msgspec.Struct):
    epoch: int
    committed_ms: Annotated[float, msgspec.Meta(ge=0, le=1e14)]
    down_clusters: frozenset[str]
    drained_clusters: frozenset[str] = frozenset()
    added_clusters: frozenset[str] = frozenset()
    digest: str = ""
    previous_digest: str = ""
    cause: str = ""

    def follows_gap(self, previous: "_HistoryEntry") -> bool:
        """Return whether epochs after `previous` may be unlogged. A restore names the backup as its predecessor."""
        is_successor = self.previous_digest == previous.digest and self.cause != CauseKind.RESTORE
        return self.epoch > previous.epoch + 1 and not is_successor


def read_outage_csv(
    path: Path,
    inventory: Inventory,
    column_overrides: Mapping[str, str] | None = None,
    date_order: DateOrder | None = None,
) -> OutageLog:
    """Read a table with the columns target, start and end. An empty or future end means that it continues."""
    now = time.time()
    with prefix_errors(path):
        table = _read_outage_table(path, column_overrides or {})
        targets = _read_targets(table, inventory)
        starts, ends = parse_timestamps(table, ("start", "end"), date_order)
        outages = []
        for row_index, (target, start, end) in enumerate(zip(targets, starts, ends, strict=True)):
            if start is None:
                table.reject_cell("start", row_index, "is empty; give the time at which the outage began")
            if end is not None and end < start:
                cause = f"is before start {quote_value(table.columns['start'][row_index])}; correct one of the two"
                table.reject_cell("end", row_index, cause)
            outages.append(Outage(target, start, math.inf if end is None or start <= now < end else end))
        _check_open_outages(table, outages, now)
    timestamps = [timestamp for timestamp in (*starts, *ends) if timestamp is not None and timestamp <= now]
    return OutageLog(outages, min(timestamps, default=None), max(timestamps, default=None), [], table.ignored_headers)


def read_epoch_history(path: Path, inventory: Inventory) -> OutageLog:
    """Read an outage for each run of consecutive epochs that list a cluster in `down_clusters`."""
    entries = sorted(load_document(path, list[_HistoryEntry]), key=lambda entry: entry.epoch)
    if not entries:
        return OutageLog([], None, None, [])
    outages = []
    starts = dict.fromkeys(entries[0].down_clusters, -math.inf)
    planned: set[tuple[str, float]] = set()
    added_times: dict[str, float] = {}
    timestamp = 0.0
    for entry in entries:
        timestamp = max(timestamp, entry.committed_ms / 1000)  # the clocks of successive leaders may disagree
        outages += [Outage(name, starts.pop(name), timestamp) for name in starts.keys() - entry.down_clusters]
        is_graceful = entry.cause.partition(":")[0] == CauseKind.LEAVE
        stopped = entry.down_clusters if is_graceful else entry.drained_clusters
        planned |= {(name, timestamp) for name in stopped - starts.keys()}
        starts = dict.fromkeys(entry.down_clusters, timestamp) | starts
        added_times = dict.fromkeys(entry.added_clusters, timestamp) | added_times
    outages += [Outage(name, start, math.inf) for name, start in starts.items()]
    unobserved = [outage for outage in outages if outage[:2] in planned]
    unobserved += [Outage(name, -math.inf, added_time) for name, added_time in added_times.items()]
    cluster_names = {cluster.name for cluster in inventory.clusters}
    for domain in inventory.failure_domains:
        times = (added_times.get(item.name, -math.inf) for item in inventory.clusters if domain.name in item.domains)
        unobserved.append(Outage(domain.name, -math.inf, min(times, default=-math.inf)))
    names = [*cluster_names, *(domain.name for domain in inventory.failure_domains)]
    unobserved += [Outage(name, -math.inf, entries[0].committed_ms / 1000) for name in names]
    for before, after in pairwise(entries):
        if after.follows_gap(before):
            unobserved += [Outage(name, before.committed_ms / 1000, after.committed_ms / 1000) for name in names]
    return OutageLog(
        outages=sorted(outage for outage in outages if outage.target in cluster_names and outage[:2] not in planned),
        first_timestamp=entries[0].committed_ms / 1000,
        last_timestamp=timestamp,
        ignored_targets=sorted({outage.target for outage in outages} - cluster_names),
        unobserved=unobserved,
    )


def _read_outage_table(path: Path, overrides: Mapping[str, str]) -> Table:
    """Read the table. A column such as `Start Date` is joined with `Start Time`, if there is one."""
    table = read_table(path, _HEADERS, list(_HEADERS), overrides)
    ignored = set(map(normalize_header, table.ignored_headers))
    for role in ("start", "end"):
        date_header = normalize_header(table.headers[role])
        time_header = date_header.replace("date", "time") if "date" in date_header else f"{date_header}_time"
        dates = table.columns[role]
        if time_header in ignored and not any(":" in date for date in dates):
            times = read_table(path, _HEADERS, list(_HEADERS), {**overrides, role: time_header}).columns[role]
            table.columns[role] = [
                f"{date} {time.removeprefix(date)}".strip() for date, time in zip(dates, times, strict=True)
            ]
    return table


def _read_targets(table: Table, inventory: Inventory) -> list[str]:
    """Return each row's inventory name. A cell may differ from it in letter case and punctuation, if unambiguous."""
    names = [cluster.name for cluster in inventory.clusters] + [domain.name for domain in inventory.failure_domains]
    names_by_key = defaultdict(list)
    for name in names:
        names_by_key[normalize_header(name)].append(name)
    cells = table.require_cells("target", "name the cluster or domain that was down")
    targets = {}
    for cell in dict.fromkeys(cells):
        matches = names_by_key[normalize_header(cell)]
        if not matches:
            remedy = suggest_name(cell, names, "add it to the inventory or remove the row")
            table.reject_cell("target", cells.index(cell), f"is not a cluster or domain of the inventory; {remedy}")
        if len(matches) > 1 and cell not in matches:
            cause = f"matches {' and '.join(map(quote_value, matches))}; write one of them exactly"
            table.reject_cell("target", cells.index(cell), cause)
        targets[cell] = cell if cell in matches else matches[0]
    return [targets[cell] for cell in cells]


def _check_open_outages(table: Table, outages: list[Outage], now: float) -> None:
    """Reject an omitted end, which would otherwise absorb every later outage of its target."""
    last_starts = {outage.target: outage.start for outage in sorted(outages) if outage.start <= now}
    for row_index, outage in enumerate(outages):
        if outage.end == math.inf and outage.start < last_starts[outage.target]:
            table.reject_cell("target", row_index, "has no end here but has a later outage; fill in the end")
