"""Holds back what could seal a window while another partition may have readings of it. Does no I/O, reads no clock.

A *sealing row* is a watermark at a window's end, or a reading that is the allowed lateness past it. Its sender had sent
the window's readings before the row arrived. So the row is released once these other partitions have been read up to
its arrival:

- For a bound source, those of its group. Partitions in which one source has had readings form a group.
- For a source that is not bound yet, all. If its group is one partition, a stalled one is skipped after a timeout,
  unless it belongs to another shard and no owner of that shard reports.
- For a window with fewer readings than usual for its declared rate, and for a watermark from another group, all.

A source is bound once its first sealing row has been released. A row is also released once the windows that it could
seal are past their deadline. journal/kafka-binding.md has the reasons and the limits.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from ridethrough.gateway.connectors.kafka.groups import UNSEEN, PartitionGroups, bind_sources
from ridethrough.gateway.connectors.kafka.progress import PartitionProgress
from ridethrough.gateway.formats.readings import Readings, concatenate_readings
from ridethrough.model.arrays import BoolArray, FloatArray, IndexArray, IntArray
from ridethrough.model.window_schedule import WindowSchedule
from ridethrough.solver.jit import compile_inline, compile_kernel

FORWARDED = -1  # in place of the partition of a watermark that another gateway has read
_NEVER = 2**62
_MAX_STALL_S = 3.0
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
    stall_ns: int  # without progress, after which a partition counts as stalled

    @classmethod
    def from_schedule(cls, schedule: WindowSchedule, lateness_ms: float, max_lead_ns: int) -> "Timing":
        window_ns, deadline_ns = schedule.window_ms * 10**6, schedule.deadline_ms * 10**6
        stall_ns = int(min(max(schedule.slack, schedule.release_delay / 2) / 2, _MAX_STALL_S) * 1e9)
        return cls(window_ns, deadline_ns, int(lateness_ms * 10**6), max_lead_ns, stall_ns)


class Instant(NamedTuple):
    monotonic_ns: int
    fleet_ns: int


class _Tables(NamedTuple):
    groups: IndexArray  # the lowest partition of each partition's group
    partitions: IndexArray  # by source: the first one with its readings, or UNSEEN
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

    def __init__(self, progress: PartitionProgress, groups: PartitionGroups) -> None:
        self.timing = Timing(1, 0, 0, 0, 0)
        self.seen_count = 0  # of the sources whose partition is known
        self._progress, self._groups = progress, groups
        self._batches: list[Batch] = []  # in the order of arrival
        indices, flags, series = np.zeros(0, np.int32), np.zeros(0, np.bool_), np.zeros((0, 0, _COLUMN_COUNT), np.int64)
        self._tables = _Tables(indices, indices, flags, flags, np.zeros(0, np.int64), np.zeros((0, 0)), series)
        self._seen_sources = indices  # in the order in which their partitions became known

    def set_pipeline(self, timing: Timing, declared_counts: IntArray, metric_count: int) -> None:
        """The source and metric counts may only grow."""
        old, padding = self._tables, (0, len(declared_counts) - len(self._tables.partitions))
        series_padding = padding, (0, metric_count - old.series.shape[1])
        usual_counts = np.pad(old.usual_counts, series_padding, constant_values=np.nan)
        usual_counts[np.pad(old.declared_counts, padding) != declared_counts] = np.nan
        self._tables = old._replace(
            partitions=np.pad(old.partitions, padding, constant_values=UNSEEN),
            is_bound=np.pad(old.is_bound, padding),
            is_held=np.pad(old.is_held, padding),
            declared_counts=declared_counts,
            usual_counts=np.where(np.isnan(usual_counts), declared_counts[:, None], usual_counts),
            series=np.pad(old.series, (*series_padding, (0, 0))) * (timing.window_ns == self.timing.window_ns),
        )
        self.timing, self._seen_sources = timing, np.pad(self._seen_sources, padding)

    def list_awaited_partitions(self) -> set[int]:
        """Return the partitions whose progress may release a held row."""
        holding = {batch.partition for batch in self._batches}
        return set(range(len(self._groups.lowest))) - (holding if len(holding) == 1 else set()) if holding else set()

    def list_seen_sources(self, start: int) -> tuple[IndexArray, IndexArray]:
        """Return the sources that were seen after the first `start`, and a partition of each."""
        sources = self._seen_sources[start : self.seen_count]
        return sources, self._tables.partitions[sources]

    def record_sources(self, partition: int, sources: IndexArray) -> None:
        """This gateway or another one has read readings of `sources` in `partition`."""
        tables = self._groups.lowest, self._tables.partitions
        self.seen_count = bind_sources(*tables, sources, partition, self._seen_sources, self.seen_count)

    def forget_sources(self) -> None:
        """Call `restart_partitions` for every partition afterwards."""
        self._tables.partitions[:], self.seen_count = UNSEEN, 0

    def add_readings(self, partition: int, readings: Readings, arrival_ns: int) -> None:
        self._batches.append(Batch(partition, readings, False, arrival_ns))
        self.record_sources(partition, readings.sources)

    def add_watermark(self, partition: int, timestamp_ns: int, sources: IndexArray, arrival_ns: int) -> IndexArray:
        """`sources` may contain repeats and negative indices. Return those that another gateway may read."""
        is_named = np.zeros(len(self._tables.partitions), np.bool_)
        is_named[sources[sources >= 0]] = True
        named = is_named.nonzero()[0].astype(np.int32)
        if len(own := named[~self._mark_remote(named)]):
            rows = Readings(own, own, np.full(len(own), timestamp_ns), np.zeros(len(own)))
            self._batches.append(Batch(partition, rows, True, arrival_ns))
        is_foreign = np.append(self._groups.lowest != self._groups.get_group(partition), True)  # the last for UNSEEN
        return named.compress(is_foreign[self._tables.partitions[named]])

    def restart_partitions(self, is_changed: BoolArray) -> None:
        """The marked partitions are no longer read, or are read from the start of the open windows."""
        self._batches = [item for item in self._batches if item.partition < 0 or not is_changed[item.partition]]
        is_affected = np.append(is_changed, is_changed.all())[self._tables.partitions]
        self._tables.series[is_affected], self._tables.is_bound[is_affected] = 0, False

    def release_rows(self, now: Instant) -> list[Batch]:
        """Return the rows that need not wait. Pass all of the readings to the producer before any watermark."""
        if self._tables.groups is not self._groups.lowest:
            self._tables = self._tables._replace(groups=self._groups.lowest)
        released: list[Batch] = []
        has_advanced = self._examine_batches(now, released, False)
        while has_advanced:  # a source that has held rows
            self._tables.is_held[:] = False
            has_advanced = self._examine_batches(now, released, True)
        for batch in released:
            if batch.is_watermark and (is_remote := self._mark_remote(batch.rows.sources)).any():
                batch.rows = _select_rows(batch, (~is_remote).nonzero()[0])
        return released

    def _mark_remote(self, sources: IndexArray) -> BoolArray:
        """A watermark must not seal these, because this gateway may have a part of their readings."""
        return np.append(~self._groups.is_local, False).take(self._tables.partitions[sources])

    def _examine_batches(self, now: Instant, released: list[Batch], is_forced: bool) -> bool:
        timing, has_advanced, remaining = self.timing, False, []
        expired_window = (now.fleet_ns - timing.deadline_ns) // timing.window_ns
        latest_ns = now.fleet_ns + timing.max_lead_ns + _LEAD_MARGIN_NS
        proofs: dict[int, tuple[int, int, bool]] = {}
        for batch in self._batches:
            limits = *self._compute_limits(batch, now, proofs), expired_window
            if limits != batch.limits or is_forced:
                batch.limits, is_held = limits, np.empty(len(batch.rows.sources), np.bool_)
                group = self._groups.get_group(batch.partition)
                settings = timing.window_ns, timing.lateness_ns, latest_ns, group, int(batch.is_watermark)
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
        timing, proven_times, groups = self.timing, self._progress.proven_times, self._tables.groups
        if batch.partition not in proofs:
            others = np.where(np.arange(len(groups)) == batch.partition, _NEVER, proven_times)
            members = others[groups == self._groups.get_group(batch.partition)]
            all_ns = int(others.min())
            proofs[batch.partition] = int(members.min()) if len(members) else all_ns, all_ns, len(members) == 1
        group_ns, all_ns, is_alone = proofs[batch.partition]
        responsive_ns = all_ns
        stall_start_ns = now.monotonic_ns - timing.stall_ns
        if is_alone and batch.arrival_ns < stall_start_ns:
            is_responsive = self._progress.advance_times >= stall_start_ns
            is_responsive |= ~self._groups.is_local & (self._progress.report_times < stall_start_ns)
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
    progress, groups = PartitionProgress(), PartitionGroups()
    progress.extend_partitions(1)
    groups.extend_partitions(1, True)
    groups.merge_groups([0])
    binding = SourceBinding(progress, groups)
    binding.add_readings(0, concatenate_readings([]), 0)
    binding.release_rows(Instant(0, 0))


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
    window_ns, group, first = settings[0], settings[3], tables.partitions[source]
    is_foreign = first != UNSEEN and tables.groups[first] != group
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
    tables.is_bound[source] = first != UNSEEN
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
