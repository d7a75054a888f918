"""Holds back what could seal a window while another partition may have readings of it. Does no I/O, reads no clock.

A *sealing row* is a watermark at a window's end, or a reading that is the allowed lateness past it. Its sender had sent
the window's readings before the row arrived. So the row is released once these other partitions have been read up to
its arrival:

- For a *pinned* source, none. Its group is one partition, whose sources each have a constant message key. Partitions
  in which one source has had readings form a group.
- For any other source, all, because its sender may use another partition at any time. Those of its group suffice for a
  window with as many readings as its declared rate and each earlier window.
- For a source that is not bound yet, all. If its group is one partition, a stalled one is skipped after a timeout,
  unless it belongs to another shard and no owner of that shard reports, or a rule above or below needs all.
- For a window with fewer readings than usual for its declared rate, and for a watermark from another group, all.

"All" includes the partitions that have just been added, so the brokers are asked for those too.

A source is bound once its first sealing row has been released. A row is also released once the windows that it could
seal are past their deadline. journal/kafka-binding.md has the reasons and the limits.
"""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from ridethrough.gateway.connectors.kafka.groups import UNSEEN, PartitionGroups, bind_sources
from ridethrough.gateway.connectors.kafka.keys import KeyHistory
from ridethrough.gateway.connectors.kafka.progress import NEVER, PartitionProgress
from ridethrough.gateway.formats.readings import Readings, concatenate_readings
from ridethrough.model.arrays import BoolArray, FloatArray, IndexArray, IntArray
from ridethrough.model.window_schedule import WindowSchedule
from ridethrough.solver.jit import compile_inline, compile_kernel

FORWARDED = -1  # in place of the partition of a watermark that another gateway has read
CLOCK = -2  # likewise, of the watermark that seals the sources with `hold_ms`; it waits for every partition
_MAX_STALL_S = 3.0
_LEAD_MARGIN_NS = 10**9  # the producer reads the clock later
# The usual count falls quickly and rises slowly, so it stays near the lowest count of a source with jitter.
# That of a source that is not pinned is its highest count.
_FALLING_GAIN, _RISING_GAIN = 1 / 2, 1 / 64
# The columns of a series' head, which is all that most readings touch. It may seal the windows before START_TIME. COUNT
# is that of the released readings in the window that starts then. So many later windows are counted too.
_START_TIME, _COUNT, _LATER_WINDOW_COUNT = 0, 1, 5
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
    usual_counts: FloatArray  # source by metric
    heads: IntArray  # source by metric by column
    later_counts: IntArray  # source by metric by window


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
        self.keys = KeyHistory()
        self.seen_count = 0  # of the sources whose partition is known
        self._progress, self._groups = progress, groups
        self._batches: list[Batch] = []  # in the order of arrival
        indices, flags = np.zeros(0, np.int32), np.zeros(0, np.bool_)
        series = np.zeros((0, 0, 2), np.int64), np.zeros((0, 0, _LATER_WINDOW_COUNT), np.int64)
        self._tables = _Tables(indices, indices, flags, flags, np.zeros(0, np.int64), np.zeros((0, 0)), *series)
        self._seen_sources = indices  # in the order in which their partitions became known

    def set_pipeline(self, timing: Timing, declared_counts: IntArray, metric_count: int) -> None:
        """The source and metric counts may only grow."""
        old, padding = self._tables, (0, len(declared_counts) - len(self._tables.partitions))
        series_padding = padding, (0, metric_count - old.heads.shape[1])
        is_kept = timing.window_ns == self.timing.window_ns
        usual_counts = np.pad(old.usual_counts, series_padding, constant_values=np.nan)
        usual_counts[np.pad(old.declared_counts, padding) != declared_counts] = np.nan
        self._tables = old._replace(
            partitions=np.pad(old.partitions, padding, constant_values=UNSEEN),
            is_bound=np.pad(old.is_bound, padding),
            is_held=np.pad(old.is_held, padding),
            declared_counts=declared_counts,
            usual_counts=np.where(np.isnan(usual_counts), declared_counts[:, None], usual_counts),
            heads=np.pad(old.heads, (*series_padding, (0, 0))) * is_kept,
            later_counts=np.pad(old.later_counts, (*series_padding, (0, 0))) * is_kept,
        )
        self.timing, self._seen_sources = timing, np.pad(self._seen_sources, padding)

    def list_awaited_partitions(self) -> set[int]:
        """Return the partitions whose progress may release a held row."""
        holding = {batch.partition for batch in self._batches}
        return set(range(len(self._groups.lowest))) - (holding if len(holding) == 1 else set()) if holding else set()

    def find_newest_arrival(self) -> int:
        """Return that of the held rows, or 0."""
        return self._batches[-1].arrival_ns if self._batches else 0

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

    def add_readings(self, partition: int, readings: Readings, arrival_ns: int, has_new_key: bool = False) -> None:
        """Pass the keys of the messages to `keys.record_keys` first. `has_new_key` marks the one that it selected."""
        self.keys.record_sources(partition, readings.sources, len(self._tables.partitions), has_new_key)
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
        self.keys.forget_partitions(set(is_changed.nonzero()[0].tolist()))
        is_affected = np.append(is_changed, is_changed.all())[self._tables.partitions]
        for table in (self._tables.heads, self._tables.later_counts, self._tables.is_bound):
            table[is_affected] = 0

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
                batch.limits, is_held = limits, np.zeros(len(batch.rows.sources), np.bool_)
                group = self._groups.get_group(batch.partition)
                is_pinned = proofs[batch.partition][2] and batch.partition not in self.keys.unkeyed
                flags = int(batch.is_watermark), int(is_pinned)
                settings = timing.window_ns, timing.lateness_ns, latest_ns, group, *flags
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
            others = np.where(np.arange(len(groups)) == batch.partition, NEVER, proven_times)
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
            responsive_ns = int(proven_times.min(initial=NEVER, where=is_responsive))

        def compute_limit(proven_ns: int) -> int:
            if proven_ns < batch.arrival_ns:
                return 0
            if batch.is_watermark or proven_ns == NEVER:
                return NEVER
            # A reading that is ahead of the clock may be wrong, and then says nothing about what has been sent.
            return (proven_ns + now.fleet_ns - now.monotonic_ns - timing.lateness_ns) // timing.window_ns

        all_ns = min(all_ns, self._progress.listed_time)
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
def _open_window(head: IntArray, later_counts: IntArray, window: int, window_ns: int) -> None:
    if window * window_ns > head[_START_TIME]:
        step = 1 if (window - 1) * window_ns == head[_START_TIME] else window - head[_START_TIME] // window_ns
        head[_START_TIME] = window * window_ns
        head[_COUNT] = later_counts[step - 1] if step <= _LATER_WINDOW_COUNT else 0
        for column in range(_LATER_WINDOW_COUNT):
            later_counts[column] = later_counts[column + step] if column + step < _LATER_WINDOW_COUNT else 0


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
    window_ns, group, is_pinned = settings[0], settings[3], settings[5]
    first, declared_count = tables.partitions[source], tables.declared_counts[source]
    awaited, is_sealing = _GROUP if tables.is_bound[source] else _RESPONSIVE, False
    if first != UNSEEN and (tables.groups[first] != group or not (is_pinned or declared_count)):
        awaited = _ALL
    for metric in range(first_metric, end_metric):
        head, later_counts = tables.heads[source, metric], tables.later_counts[source, metric]
        _open_window(head, later_counts, limits[-1], window_ns)
        is_sealing |= window * window_ns > head[_START_TIME]
        expected_count = max(tables.usual_counts[source, metric], 0 if is_pinned else declared_count)
        for step in range(_LATER_WINDOW_COUNT + 1):
            if head[_START_TIME] + step * window_ns >= window * window_ns:
                break
            if 0 < (later_counts[step - 1] if step else head[_COUNT]) <= expected_count - 0.5:
                awaited = _ALL
    if not is_sealing:
        return 0
    if window > limits[awaited]:
        return -1
    for metric in range(first_metric, end_metric):
        head, usual = tables.heads[source, metric], tables.usual_counts[source, metric]
        if not is_pinned:
            tables.usual_counts[source, metric] = max(usual, head[_COUNT])
        elif tables.is_bound[source] and head[_COUNT] and window * window_ns > head[_START_TIME]:
            change = min(head[_COUNT], declared_count) - usual
            tables.usual_counts[source, metric] += change * (_FALLING_GAIN if change < 0 else _RISING_GAIN)
        _open_window(head, tables.later_counts[source, metric], window, window_ns)
    tables.is_bound[source] = first != UNSEEN
    return 1


@compile_inline
def _count_open_readings(
    heads: IntArray, rows: tuple[IndexArray, IndexArray, IntArray], start: int, window_ns: int, latest_ns: int
) -> int:
    """Count the rows from `start` on while each is in its series' first open window. Return the first other row."""
    sources, metrics, timestamps = rows
    for row in range(np.uint64(start), np.uint64(len(sources))):
        if sources[row] < 0 or metrics[row] < 0 or timestamps[row] > latest_ns:
            return int(np.int64(row))
        source, metric = np.uint64(sources[row]), np.uint64(metrics[row])
        if np.uint64(timestamps[row] - heads[source, metric, _START_TIME]) >= np.uint64(window_ns):
            return int(np.int64(row))
        heads[source, metric, _COUNT] += 1
    return len(sources)


@compile_inline
def _admit_reading(
    tables: _Tables, source: int, metric: int, timestamp: int, settings: tuple[int, ...], limits: tuple[int, ...]
) -> int:
    """Count a valid reading unless it must wait. Return as `_advance_series` does."""
    (window_ns, lateness_ns), head, outcome = settings[:2], tables.heads[source, metric], 0
    if timestamp >= head[_START_TIME] + window_ns + lateness_ns:
        window = (timestamp - lateness_ns) // window_ns
        outcome = _advance_series(tables, source, metric, metric + 1, window, settings, limits)
    offset, step = timestamp - head[_START_TIME], 0
    while offset >= window_ns and step <= _LATER_WINDOW_COUNT:  # faster than a division
        offset, step = offset - window_ns, step + 1
    if outcome >= 0 and offset >= 0 and step <= _LATER_WINDOW_COUNT:
        if step:
            tables.later_counts[source, metric, step - 1] += 1
        else:
            head[_COUNT] += 1
    return outcome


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
    (window_ns, _, latest_ns, _, is_watermark, _), heads = settings, tables.heads
    held_count, has_advanced, row = 0, False, -1
    while True:
        row += 1
        if not is_watermark:
            row = _count_open_readings(heads, (sources, metrics, timestamps), row, window_ns, latest_ns)
        if row >= len(sources):
            return held_count, has_advanced
        source, metric, timestamp, outcome = sources[row], metrics[row], timestamps[row], 0
        if is_watermark:
            outcome = _advance_series(tables, source, 0, heads.shape[1], timestamp // window_ns, settings, limits)
        elif source >= 0 and metric >= 0 and 0 <= timestamp <= latest_ns:  # the producer refuses any other
            outcome = _admit_reading(tables, source, metric, timestamp, settings, limits)
        if outcome < 0:
            is_held[row], tables.is_held[source], held_count = True, True, held_count + 1
        elif outcome:
            has_advanced |= tables.is_held[source]
