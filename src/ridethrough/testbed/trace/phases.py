"""Derives from the hosts' traces when half, 90% and all of the nodes had finished each phase. Performs no I/O.

Every time is converted to the median clock of the hosts that send rows, because that clock ends a window.
"""

import statistics
from collections import Counter
from collections.abc import Iterable, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray
from ridethrough.model.pipeline import Pipeline
from ridethrough.testbed.cpu_usage import HostUsage
from ridethrough.testbed.history.report import FaultReport, WindowPoint
from ridethrough.testbed.hosting.topology import NodeKind
from ridethrough.testbed.trace.events import (
    EPOCH,
    EVENT_WIDTH,
    FIRST_TIME,
    KIND,
    LAST_TIME,
    MESSAGE_COUNT,
    WINDOW,
    EventKind,
)
from ridethrough.testbed.trace.files import HostTrace

_LISTED_STRAGGLER_COUNT = 3


class _Limit(NamedTuple):
    """The least time of a phase. Its CPU time is that of a bare array implementation of the reference tree."""

    one_way_trips: int
    cpu_ms: float


# A window passes from a producer to a leaf, between clusters twice, and to the subscriber.
_ROWS_SENT, _ROWS_RECEIVED, _LEAVES_SENT = _Limit(0, 1), _Limit(1, 1), _Limit(1, 2)
_INNER_SENT, _DELIVERED = _Limit(3, 3), _Limit(4, 4)
# A repair needs a round trip and a margin to notice the silence, a trip to the placers, a round trip to commit, a trip
# back, and a window.
_AGREED, _COMMITTED, _ACTIVATED, _REPLAYED = _Limit(4, 0), _Limit(6, 0), _Limit(7, 0), _Limit(8, 2)
_RECOVERED = _Limit(11, 4)


class Phase(msgspec.Struct, frozen=True):
    name: str
    node_count: int
    half_ms: float
    ninety_percent_ms: float
    last_ms: float
    limit_ms: float


class FaultPhases(msgspec.Struct, frozen=True):
    time: float
    action: str
    target: str
    phases: list[Phase]  # in ms after the fault


class Straggler(msgspec.Struct, frozen=True):
    """A host or, on a single host, a worker that often ran the last worker without input from other workers."""

    name: str
    window_share: float
    input_ms: float  # the median time at which it then had its last rows
    output_ms: float
    stolen_share: float
    waiting_cores: float  # of the host's workers


class Phases(msgspec.Struct, frozen=True, kw_only=True):
    window_count: int  # before the first fault
    window: list[Phase]  # medians over those windows, in ms after their end
    latency_ms: dict[str, float]  # p50, p99 and max of those that have a result, corrected for the subscriber's clock
    frames_per_window: float
    stragglers: list[Straggler]
    faults: list[FaultPhases]
    round_trip_ms: float  # the median of the other hosts' to the last
    clock_offsets_ms: dict[str, float]  # min and max of the hosts, and the subscriber's
    usage: HostUsage | None  # sums of the hosts' cores and bytes, and medians of their shares
    max_stolen_share: float
    memory_bytes: dict[str, int]


class RepairEpoch(NamedTuple):
    number: int
    detected_ms: int | None


class _EventTable:
    """The events of all nodes, with times in Unix milliseconds of the common clock."""

    def __init__(self, traces: Sequence[HostTrace]) -> None:
        nodes = [(trace, *item) for trace in traces for item in trace.decode_events().items()]
        self.traces, self.names = [trace for trace, _, _ in nodes], [name for _, name, _ in nodes]
        self.rows = np.concatenate([np.zeros((0, EVENT_WIDTH), np.int64), *(rows for _, _, rows in nodes)])
        self.nodes = np.arange(len(nodes)).repeat([len(rows) for _, _, rows in nodes])
        offsets = np.array([_get_offset_ms(trace) for trace in self.traces])
        senders = np.unique(self.nodes[self.rows[:, KIND] == EventKind.ROWS_SENT])
        self.reference_offset_ms = float(np.median(offsets[senders])) if len(senders) else 0.0
        self._offsets = (offsets - self.reference_offset_ms)[self.nodes]

    def select_rows(self, kind: EventKind, *node_kinds: NodeKind) -> BoolArray:
        is_selected = np.array([name.partition(":")[0] in node_kinds for name in self.names], np.bool_)
        selection: BoolArray = (self.rows[:, KIND] == kind) & is_selected[self.nodes]
        return selection

    def find_last_times(self, selection: BoolArray, windows: range, window_ms: int) -> FloatArray:
        """Return the milliseconds after the window's end, by window and node. NaN stands for no event."""
        selection = selection & (self.rows[:, WINDOW] >= windows.start) & (self.rows[:, WINDOW] < windows.stop)
        rows, times = self.rows[selection], np.full((len(windows), len(self.names)), np.nan)
        delays = (rows[:, LAST_TIME] - (rows[:, WINDOW] + 1) * window_ms * 1000) / 1000 - self._offsets[selection]
        np.fmax.at(times, (rows[:, WINDOW] - windows.start, self.nodes[selection]), delays)
        return times

    def find_first_times(self, selection: BoolArray, epoch: int, start_ms: float, end_ms: float) -> FloatArray:
        """Return the milliseconds from `start_ms` to each node's first event of `epoch` or a later one."""
        delays = self.rows[:, FIRST_TIME] / 1000 - self._offsets - start_ms
        selection = selection & (self.rows[:, EPOCH] >= epoch) & (delays < end_ms - start_ms)
        times = np.full((1, len(self.names)), np.nan)
        np.fmin.at(times[0], self.nodes[selection], delays[selection])
        return times


def _get_offset_ms(trace: HostTrace) -> float:
    return trace.clock.offset * 1000 if trace.clock else 0.0


def _summarize_phases(rows: Iterable[tuple[str, FloatArray, _Limit]], round_trip_ms: float) -> list[Phase]:
    """Each array has one row for each window or fault, and one column for each node. An empty phase is omitted."""
    phases = []
    for name, all_times, limit in rows:
        counts = np.isfinite(all_times).sum(axis=1)
        if len(times := all_times[counts > 0]):
            percentiles = np.median(np.nanpercentile(times, (50, 90, 100), axis=1), axis=1).round(1).tolist()
            limit_ms = round(limit.one_way_trips * round_trip_ms / 2 + limit.cpu_ms, 1)
            phases.append(Phase(name, int(np.median(counts[counts > 0])), *percentiles, limit_ms))  # type: ignore[call-arg]
    return phases


def _find_stragglers(table: _EventTable, inputs: FloatArray, outputs: FloatArray, host_count: int) -> list[Straggler]:
    windows = np.flatnonzero(np.isfinite(outputs).any(axis=1))
    nodes = np.nanargmax(outputs[windows], axis=1) if len(windows) else windows
    names = [f"host {table.traces[node].host_index}" if host_count > 1 else table.names[node] for node in nodes]
    stragglers = []
    for name, count in Counter(names).most_common(_LISTED_STRAGGLER_COUNT):
        is_last = np.array(names) == name
        cells, usage = (windows[is_last], nodes[is_last]), table.traces[nodes[is_last][0]].usage
        times = (round(float(np.median(item[cells])), 1) for item in (inputs, outputs))
        load = (usage.stolen_share, usage.waiting_cores[NodeKind.WORKER]) if usage else (0.0, 0.0)
        stragglers.append(Straggler(name, count / len(names), next(times), next(times), *load))
    return stragglers


def _sum_by_key(mappings: Iterable[dict[str, float]]) -> dict[str, float]:
    sums: dict[str, float] = {}
    for key, value in (item for mapping in mappings for item in mapping.items()):
        sums[key] = sums.get(key, 0) + value
    return {key: round(value, 3) for key, value in sums.items()}


def merge_usages(usages: Sequence[HostUsage]) -> HostUsage | None:
    if not usages:
        return None
    return HostUsage(
        _sum_by_key(usage.cores for usage in usages),
        _sum_by_key(usage.system_cores for usage in usages),
        _sum_by_key(usage.waiting_cores for usage in usages),
        statistics.median(usage.busy_share for usage in usages),
        statistics.median(usage.stolen_share for usage in usages),
        statistics.median(usage.disk_wait_share for usage in usages),
        sum(usage.sent_bytes_per_second for usage in usages),
    )


def _list_fault_phases(
    table: _EventTable, fault: FaultReport, epoch: RepairEpoch | None, end_time: float, subscriber_offset_ms: float
) -> Iterable[tuple[str, FloatArray, _Limit]]:
    start_ms = fault.time * 1000
    if epoch is not None:
        if epoch.detected_ms is not None:
            yield "placers agree on the failure", np.array([[epoch.detected_ms - start_ms]]), _AGREED
        for name, selection, limit in (
            ("placers send the epoch", table.select_rows(EventKind.EPOCH_SENT, NodeKind.PLACER), _COMMITTED),
            ("workers have activated it", table.select_rows(EventKind.EPOCH_RECEIVED, NodeKind.WORKER), _ACTIVATED),
            ("workers send their first records", table.select_rows(EventKind.RECORDS_SENT, NodeKind.WORKER), _REPLAYED),
        ):
            yield name, table.find_first_times(selection, epoch.number, start_ms, end_time * 1000), limit
    if fault.recovery_seconds is not None:
        recovery_ms = fault.recovery_seconds * 1000 - subscriber_offset_ms
        yield "the subscriber has a full result", np.array([[recovery_ms]]), _RECOVERED


def compute_phases(
    traces: Sequence[HostTrace],
    pipeline: Pipeline,
    series: Sequence[WindowPoint],
    faults: Sequence[tuple[FaultReport, RepairEpoch | None, float]],
) -> Phases:
    """`faults` has each fault with the epoch that repaired it, and the time of the scenario's next step."""
    table, window_ms = _EventTable(traces), pipeline.window_ms
    senders = [trace for trace in traces if not trace.has_subscriber] or traces
    round_trips = [trace.clock.round_trip for trace in senders if trace.clock]
    round_trip_ms = statistics.median(round_trips or [0.0]) * 1000
    offsets = [_get_offset_ms(trace) - table.reference_offset_ms for trace in traces]
    subscriber_offset = next((item for item, trace in zip(offsets, traces, strict=True) if trace.has_subscriber), 0.0)
    first_fault_ms = min((fault.time * 1000 for fault, _, _ in faults), default=np.inf)
    points = [point for point in series if point.window_end_ms + pipeline.deadline_ms < first_fault_ms]
    first_window = points[0].window_end_ms // window_ms - 1 if points else 0
    windows = range(first_window, first_window + len(points))
    rows_sent = table.select_rows(EventKind.ROWS_SENT, NodeKind.PRODUCER, NodeKind.GATEWAY)
    records_sent = table.select_rows(EventKind.RECORDS_SENT, NodeKind.WORKER)
    rows_received = table.select_rows(EventKind.ROWS_RECEIVED, NodeKind.WORKER)
    records_received = table.select_rows(EventKind.RECORDS_RECEIVED, NodeKind.WORKER)
    sealed, inputs, outputs, inner_inputs = (
        table.find_last_times(selection, windows, window_ms)
        for selection in (rows_sent, rows_received, records_sent, records_received)
    )
    leaf_outputs = np.where(np.isnan(inner_inputs) & np.isfinite(inputs), outputs, np.nan)
    latencies = np.array([point.latency_ms for point in points if point.latency_ms is not None]) - subscriber_offset
    percentiles = np.percentile(latencies, (50, 99, 100)).round(1).tolist() if len(latencies) else []
    is_measured = (table.rows[:, WINDOW] >= windows.start) & (table.rows[:, WINDOW] < windows.stop)
    window_phases = (
        ("producers and gateways have sent their rows", sealed, _ROWS_SENT),
        ("workers have their rows", inputs, _ROWS_RECEIVED),
        ("workers with only leaves have sent", leaf_outputs, _LEAVES_SENT),
        (
            "the other workers have sent, classifiers too",
            np.where(np.isnan(inner_inputs), np.nan, outputs),
            _INNER_SENT,
        ),
        ("the subscriber has the result", latencies[:, None], _DELIVERED),
    )
    usages = [trace.usage for trace in traces if trace.usage]
    return Phases(
        window_count=len(points),
        window=_summarize_phases(window_phases, round_trip_ms),
        latency_ms=dict(zip(("p50", "p99", "max"), percentiles, strict=False)),
        frames_per_window=table.rows[is_measured & (rows_sent | records_sent), MESSAGE_COUNT].sum().item()
        / max(len(points), 1),
        stragglers=_find_stragglers(table, inputs, leaf_outputs, len(traces)),
        faults=[
            FaultPhases(
                fault.time,
                fault.action,
                fault.target,
                _summarize_phases(_list_fault_phases(table, fault, epoch, end_time, subscriber_offset), round_trip_ms),
            )
            for fault, epoch, end_time in faults
        ],
        round_trip_ms=round(round_trip_ms, 1),
        clock_offsets_ms={
            name: round(offset, 1)
            for name, offset in (("min", min(offsets)), ("max", max(offsets)), ("subscriber", subscriber_offset))
        },
        usage=merge_usages(usages),
        max_stolen_share=max((usage.stolen_share for usage in usages), default=0.0),
        memory_bytes=dict(sum((Counter(trace.memory_bytes) for trace in traces), Counter())),
    )
