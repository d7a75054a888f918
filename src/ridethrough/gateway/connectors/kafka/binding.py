"""Holds back what could seal a window while another partition may have readings of it. Does no I/O, reads no clock.

A *sealing row* is a watermark at a window's end, or a reading that is the allowed lateness past it. Its sender had sent
the window's readings before the row arrived. So the row is released once these other partitions have been read up to
its arrival:

- For a bound source, those of its group. Partitions in which one source has had readings form a group.
- For a source that is not bound yet, all. If its group is one partition, a stalled one is skipped after a timeout.
- For a window with fewer readings than usual for its declared rate, and for a watermark from another group, all.

A source is bound once its first sealing row has been released. A row is also released once the windows that it could
seal are past their deadline. journal/kafka-binding.md has the reasons and the limits.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from ridethrough.gateway.connectors.kafka.progress import PartitionProgress
from ridethrough.gateway.formats.readings import Readings, concatenate_readings
from ridethrough.model.arrays import BoolArray, FloatArray, IndexArray, IntArray
from ridethrough.solver.jit import compile_inline, compile_kernel

_UNSEEN, _NEVER = -1, 2**62
_STALL_SHARE, _MAX_STALL_NS = 0.5, 3 * 10**9  # the share is of the deadline
_LEAD_MARGIN_NS = 10**9  # the producer reads the clock later
# The usual count falls quickly and rises slowly, so it stays near the lowest count of a source with jitter.
_FALLING_GAIN, _RISING_GAIN = 1 / 2, 1 / 64
# The columns of a series' state. It may seal the windows before OPEN_WINDOW, which starts at START_TIME. The counts are
# of the released readings of that window and the next ones.
_OPEN_WINDOW, _START_TIME, _FIRST_COUNT, _COLUMN_COUNT = 0, 1, 2, 8
_GROUP, _RESPONSIVE, _ALL = range(3)  # the sets of partitions for which a row can wait, each within the next


class Timing(NamedTuple):
    window_ns: int
    deadline_ns: int
    lateness_ns: int
    max_lead_ns: int


class Instant(NamedTuple):
    monotonic_ns: int
    fleet_ns: int


class _Tables(NamedTuple):
    groups: IndexArray  # the lowest partition of each partition's group
    partitions: IndexArray  # by source: the first one with its readings, or _UNSEEN
    is_bound: BoolArray  # by source
    is_held: BoolArray  # by source; it remains set until all batches are examined again
    declared_counts: IntArray  # by source: readings per metric and window, or 0
    usual_counts: FloatArray  # source by metric; at most the declared count
    series: IntArray  # source by metric by column


@dataclass
class Batch:
    """Rows of one partition. A watermark's have only sources and timestamps."""

    partition: int
    rows: Readings
    is_watermark: bool
    arrival_ns: int  # monotonic
    limits: tuple[int, ...] = ()  # with which its rows were last examined


def _select_rows(batch: Batch, rows: IntArray, unknown_names: tuple[str, ...] = ()) -> Readings:
    sources, metrics, timestamps, values, _ = batch.rows
    return Readings(sources.take(rows), metrics.take(rows), timestamps.take(rows), values.take(rows), unknown_names)


class SourceBinding:
    """Call `set_pipeline` first."""

    def __init__(self, progress: PartitionProgress) -> None:
        self._progress = progress
        self._timing = Timing(1, 0, 0, 0)
        self._batches: list[Batch] = []  # in the order of arrival
        indices, flags, series = np.zeros(0, np.int32), np.zeros(0, np.bool_), np.zeros((0, 0, _COLUMN_COUNT), np.int64)
        self._tables = _Tables(indices, indices, flags, flags, np.zeros(0, np.int64), np.zeros((0, 0)), series)

    def set_pipeline(self, timing: Timing, declared_counts: IntArray, metric_count: int) -> None:
        """The source and metric counts may only grow."""
        old, padding = self._tables, (0, len(declared_counts) - len(self._tables.partitions))
        series_padding = padding, (0, metric_count - old.series.shape[1])
        usual_counts = np.pad(old.usual_counts, series_padding, constant_values=np.nan)
        usual_counts[np.pad(old.declared_counts, padding) != declared_counts] = np.nan
        self._tables = old._replace(
            partitions=np.pad(old.partitions, padding, constant_values=_UNSEEN),
            is_bound=np.pad(old.is_bound, padding),
            is_held=np.pad(old.is_held, padding),
            declared_counts=declared_counts,
            usual_counts=np.where(np.isnan(usual_counts), declared_counts[:, None], usual_counts),
            series=np.pad(old.series, (*series_padding, (0, 0))) * (timing.window_ns == self._timing.window_ns),
        )
        self._timing = timing

    def get_group(self, partition: int) -> int:
        """Return the lowest partition of the group of `partition`."""
        return int(self._tables.groups[partition]) if partition < len(self._tables.groups) else partition

    def list_awaited_partitions(self) -> set[int]:
        """Return the partitions whose progress may release a held row."""
        holding = {batch.partition for batch in self._batches}
        return set(range(len(self._tables.groups))) - (holding if len(holding) == 1 else set()) if holding else set()

    def add_readings(self, partition: int, readings: Readings, arrival_ns: int) -> bool:
        """Return whether groups have been merged."""
        self._extend_groups()
        self._batches.append(Batch(partition, readings, False, arrival_ns))
        return bool(_bind_sources(self._tables.groups, self._tables.partitions, readings.sources, partition))

    def add_watermark(self, partition: int, timestamp_ns: int, sources: IndexArray, arrival_ns: int) -> None:
        """`sources` may contain repeats and negative indices."""
        is_named = np.zeros(len(self._tables.partitions), np.bool_)
        is_named[sources[sources >= 0]] = True
        named = is_named.nonzero()[0].astype(np.int32)
        rows = Readings(named, named, np.full(len(named), timestamp_ns), np.zeros(len(named)))
        self._batches.append(Batch(partition, rows, True, arrival_ns))

    def release_rows(self, now: Instant) -> list[Batch]:
        """Return the rows that need not wait. Pass all of the readings to the producer before any watermark."""
        self._extend_groups()
        released: list[Batch] = []
        has_advanced = self._examine_batches(now, released, False)
        while has_advanced:  # a source that has held rows
            self._tables.is_held[:] = False
            has_advanced = self._examine_batches(now, released, True)
        return released

    def _extend_groups(self) -> None:
        if len(groups := self._tables.groups) < (count := len(self._progress.proven_times)):
            self._tables = self._tables._replace(
                groups=np.append(groups, np.arange(len(groups), count, dtype=np.int32))
            )

    def _examine_batches(self, now: Instant, released: list[Batch], is_forced: bool) -> bool:
        timing, has_advanced, remaining = self._timing, False, []
        expired_window = (now.fleet_ns - timing.deadline_ns) // timing.window_ns
        latest_ns = now.fleet_ns + timing.max_lead_ns + _LEAD_MARGIN_NS
        proofs: dict[int, tuple[int, int, bool]] = {}
        for batch in self._batches:
            limits = *self._compute_limits(batch, now, proofs), expired_window
            if limits != batch.limits or is_forced:
                batch.limits, is_held = limits, np.empty(len(batch.rows.sources), np.bool_)
                settings = timing.window_ns, timing.lateness_ns, latest_ns, batch.partition, int(batch.is_watermark)
                held_count, is_advanced = _hold_rows(
                    self._tables, *_convert_columns(batch.rows), settings, limits, is_held
                )
                has_advanced |= is_advanced
                if not held_count:
                    released.append(batch)
                    continue
                if held_count < len(is_held):
                    rows = _select_rows(batch, (~is_held).nonzero()[0], batch.rows.unknown_names)
                    released.append(Batch(batch.partition, rows, batch.is_watermark, batch.arrival_ns))
                    batch.rows = _select_rows(batch, is_held.nonzero()[0])
            remaining.append(batch)
        self._batches = remaining
        return has_advanced

    def _compute_limits(self, batch: Batch, now: Instant, proofs: dict[int, tuple[int, int, bool]]) -> list[int]:
        """Return, for _GROUP, _RESPONSIVE and _ALL, the window before which the rows of `batch` may seal.

        `proofs` caches, by partition, the proven time of the other partitions of its group and of all others.
        """
        timing, proven_times, groups = self._timing, self._progress.proven_times, self._tables.groups
        if batch.partition not in proofs:
            others = np.where(np.arange(len(groups)) == batch.partition, _NEVER, proven_times)
            members = others[groups == groups[batch.partition]]
            proofs[batch.partition] = int(members.min()), int(others.min()), len(members) == 1
        group_ns, all_ns, is_alone = proofs[batch.partition]
        responsive_ns = all_ns
        stall_start_ns = now.monotonic_ns - min(int(_STALL_SHARE * timing.deadline_ns), _MAX_STALL_NS)
        if is_alone and batch.arrival_ns < stall_start_ns:
            is_responsive = self._progress.advance_times >= stall_start_ns
            is_responsive[batch.partition] = False
            responsive_ns = int(proven_times.min(initial=_NEVER, where=is_responsive))

        def compute_limit(proven_ns: int) -> int:
            if proven_ns < batch.arrival_ns:
                return 0
            if batch.is_watermark or proven_ns == _NEVER:
                return _NEVER
            # A reading that is ahead of the clock may be wrong, and then says nothing about what has been sent.
            return (proven_ns + now.fleet_ns - now.monotonic_ns - timing.lateness_ns) // timing.window_ns

        return [compute_limit(proven_ns) for proven_ns in (group_ns, responsive_ns, all_ns)]


def _convert_columns(readings: Readings) -> tuple[IndexArray, IndexArray, IntArray]:
    """An Arrow column is read-only, for which Numba would compile the kernel again."""
    timestamps = readings.timestamps.view()
    timestamps.flags.writeable = False
    return readings.sources, readings.metrics, timestamps


def load_kernels() -> None:
    progress = PartitionProgress()
    progress.extend_partitions(1)
    binding = SourceBinding(progress)
    binding.add_readings(0, concatenate_readings([]), 0)
    binding.release_rows(Instant(0, 0))


@compile_kernel
def _bind_sources(groups: IndexArray, partitions: IndexArray, sources: IndexArray, partition: int) -> bool:
    has_merged = False
    for source in sources:
        first = partition if source < 0 else partitions[np.uint64(source)]
        if first == partition:
            continue
        if first == _UNSEEN:
            partitions[source] = partition
        elif groups[first] != groups[partition]:
            lower, higher = min(groups[first], groups[partition]), max(groups[first], groups[partition])
            for index in range(len(groups)):
                groups[index] = lower if groups[index] == higher else groups[index]
            has_merged = True
    return has_merged


@compile_inline
def _open_window(state: IntArray, window: int, window_ns: int) -> None:
    step = window - state[_OPEN_WINDOW]
    if step > 0:
        for column in range(_FIRST_COUNT, _COLUMN_COUNT):
            state[column] = state[column + step] if column + step < _COLUMN_COUNT else 0
        state[_OPEN_WINDOW], state[_START_TIME] = window, window * window_ns


@compile_inline
def _advance_series(
    tables: _Tables,
    source: int,
    first_metric: int,
    end_metric: int,
    window: int,
    settings: tuple[int, ...],
    limits: tuple[int, ...],
) -> int:
    """Let a range of the metrics of `source` seal the windows before `window`. Return 1, 0 if they could, or -1."""
    window_ns, partition, first = settings[0], settings[3], tables.partitions[source]
    is_foreign = first != _UNSEEN and tables.groups[first] != tables.groups[partition]
    awaited, is_sealing = _ALL if is_foreign else _GROUP if tables.is_bound[source] else _RESPONSIVE, False
    for metric in range(first_metric, end_metric):
        state = tables.series[source, metric]
        _open_window(state, limits[-1], window_ns)
        is_sealing |= window > state[_OPEN_WINDOW]
        for column in range(_FIRST_COUNT, min(_FIRST_COUNT + window - state[_OPEN_WINDOW], _COLUMN_COUNT)):
            if 0 < state[column] <= tables.usual_counts[source, metric] - 0.5:
                awaited = _ALL
    if not is_sealing:
        return 0
    if window > limits[awaited]:
        return -1
    for metric in range(first_metric, end_metric):
        state, usual = tables.series[source, metric], tables.usual_counts[source, metric]
        if tables.is_bound[source] and state[_FIRST_COUNT] and window > state[_OPEN_WINDOW]:
            change = min(state[_FIRST_COUNT], tables.declared_counts[source]) - usual
            tables.usual_counts[source, metric] += change * (_FALLING_GAIN if change < 0 else _RISING_GAIN)
        _open_window(state, window, window_ns)
    tables.is_bound[source] = first != _UNSEEN
    return 1


@compile_kernel
def _hold_rows(
    tables: _Tables,
    sources: IndexArray,
    metrics: IndexArray,
    timestamps: IntArray,
    settings: tuple[int, ...],
    limits: tuple[int, ...],
    is_held: BoolArray,
) -> tuple[int, bool]:
    """Mark the rows that must wait. Return their count, and whether a source with held rows has advanced."""
    (window_ns, lateness_ns, latest_ns, _, is_watermark), series = settings, tables.series
    held_count, has_advanced = 0, False
    for row in range(len(sources)):
        source, metric, timestamp, outcome = sources[row], metrics[row], timestamps[row], 0
        if is_watermark:
            outcome = _advance_series(tables, source, 0, series.shape[1], timestamp // window_ns, settings, limits)
        elif source >= 0 and metric >= 0 and 0 <= timestamp <= latest_ns:  # the producer refuses any other
            if timestamp >= series[np.uint64(source), np.uint64(metric), _START_TIME] + window_ns + lateness_ns:
                window = (timestamp - lateness_ns) // window_ns
                outcome = _advance_series(tables, source, metric, metric + 1, window, settings, limits)
            offset, column = timestamp - series[np.uint64(source), np.uint64(metric), _START_TIME], _FIRST_COUNT
            while offset >= window_ns and column < _COLUMN_COUNT:  # faster than a division
                offset, column = offset - window_ns, column + 1
            if outcome >= 0 and offset >= 0 and column < _COLUMN_COUNT:
                series[np.uint64(source), np.uint64(metric), np.uint64(column)] += 1
        is_held[row] = outcome < 0
        if outcome < 0:
            tables.is_held[source], held_count = True, held_count + 1
        elif outcome:
            has_advanced |= tables.is_held[source]
    return held_count, has_advanced
