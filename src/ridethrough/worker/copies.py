"""Chooses the row that stands for each source of one window, among the copies that producers sent. Performs no I/O.

A copy of a source whose copies have recently differed waits until a fixed time after the window's end, so that it
cannot win by arriving first. Until that time, a copy without exactly its declared rate also waits for the source's
other recent producers. It is incomplete until they report if they probably have readings that it lacks: if it is
RESUMED or REOPENED, or if a second producer has claimed a source that had only one.
"""

import math
from typing import NamedTuple

import numpy as np
from pyroaring import BitMap

from ridethrough.model.arrays import BoolArray, IndexArray, compute_offsets
from ridethrough.model.data.result import convert_bitmap, convert_sources
from ridethrough.model.layout import Layout
from ridethrough.operators import moments
from ridethrough.operators.moments import AT_RATE, CONTESTED, HAS_RAW, INCOMPLETE, RESUMED, SPLIT, UNSEALED, SourceRows
from ridethrough.transport.batches import decode_raw_readings, unpack_rows
from ridethrough.transport.messages import Batch, CopyConflict
from ridethrough.transport.node import ProtocolError
from ridethrough.worker.copy_table import Comparison, CopyTable, SourceBatch
from ridethrough.worker.source_history import SourceHistory

LATE_WAIT_SHARE = 0.3  # of `Batch.merge_delay`, for which even a late copy waits for other producers


def decode_batch(batch: Batch, layout: Layout) -> SourceBatch:
    row_type = moments.get_row_type(len(layout.metrics), bool(layout.angle_metrics))
    try:
        rows = np.frombuffer(unpack_rows(batch.rows, row_type.itemsize) if batch.is_packed else batch.rows, row_type)
        decoded, counts = SourceBatch(batch.incarnation, rows), rows["counts"]
        min_count, flags = counts.min(initial=1), np.bitwise_or.reduce(rows["flags"])
        is_valid = min_count >= 0 and np.isfinite(rows["moments"] if min_count else rows["moments"][counts > 0]).all()
        if batch.raw is not None or flags & HAS_RAW:
            offsets = compute_offsets(counts.sum(axis=1) * (rows["flags"] & HAS_RAW > 0))
            if batch.raw is not None:
                readings, rate_counts = decode_raw_readings(batch.raw)
                decoded = SourceBatch(batch.incarnation, rows, readings, offsets[:-1], rate_counts)
                is_valid &= len(rate_counts) == len(rows) and np.isfinite(readings).all()
            is_valid &= offsets[-1] == len(decoded.readings)
    except ValueError:
        is_valid = False
    if not (is_valid and 0 <= batch.merge_delay < math.inf):
        raise ProtocolError(f"the batch for window {batch.window} has inconsistent arrays or a non-finite value")
    return decoded


class _HeldBackBatch(NamedTuple):
    """Copies that wait for other producers' reports. The times are in Unix seconds."""

    request_time: float  # at which those producers are asked for their unsealed readings
    timeout_time: float
    merge_time: float
    sources: BitMap
    batch: SourceBatch


def _mark_rows(rows: SourceRows, sources: BitMap) -> BoolArray:
    return np.isin(rows["source"], convert_bitmap(sources), assume_unique=True)


def _create_bitmap(sources: IndexArray) -> BitMap:
    return BitMap(convert_sources(sources))


class CopySelector:
    def __init__(self, layout: Layout, window: int, history: SourceHistory) -> None:
        self.selected: list[SourceBatch] = []  # one row for each source; replaced by a new list unless it only grows
        self.change_count = 0
        self.received = BitMap()  # without the sources that have only UNSEALED rows
        self.replaced = BitMap()  # the sources whose selected row has changed
        self._layout = layout
        self._window = window
        self._history = history
        self._table = CopyTable(layout)
        self._waiting: list[tuple[float, SourceBatch]] = []  # with the Unix time at which each is merged
        self._waiting_sources = BitMap()  # that have had a row in `_waiting`
        self._held_back: list[_HeldBackBatch] = []
        self._reported: dict[int, BitMap] = {}  # by producer: the sources that it has sent or released
        self._conflicts: dict[int, BitMap] = {}  # by producer: the sources to list in its next `CopyConflict`
        self._shared: dict[int, BitMap] = {}  # the same for its `shared_sources`
        self._merge_delay = 0.0
        self._merged = BitMap()
        self._selected_sources = BitMap()
        self._united = BitMap()
        self._uncompared = BitMap()  # the sources whose selected row may not reflect `_table`
        self._reply_timeouts: list[tuple[float, BitMap]] = []  # Unix times, for requests about redundant sources
        self._timed_out = BitMap()

    @property
    def next_merge_time(self) -> float:
        times = [time for time, _ in (*self._waiting, *self._reply_timeouts)]
        times += [min(item.request_time, item.timeout_time) for item in self._held_back]
        return -math.inf if self._uncompared else min(times, default=math.inf)

    def add_claims(self, producer: int, sources: BitMap) -> None:
        self._history.record_claims(producer, self._window, sources)
        for other, shared in self._history.find_awaited_sources(self._window, sources, {producer: sources}).items():
            self._shared.setdefault(other, BitMap()).update(shared)
            self._conflicts.setdefault(other, BitMap())
        if producer in self._reported:  # a lagging sender's readings can follow a release
            self._reported[producer] -= sources - self._history.get_sent_sources(producer, self._window)

    def add_batch(self, batch: SourceBatch, merge_delay: float, released: BitMap | None, wall_time: float) -> BitMap:
        """Return the sources of `batch`. Call `merge_due` before reading `selected`."""
        rows = batch.rows
        sources = _create_bitmap(rows["source"])
        if len(sources) != len(rows) or (sources and sources.max() >= self._layout.source_count):
            raise ProtocolError(f"a batch lists a source twice, or one outside 0 to {self._layout.source_count - 1}")
        is_sealed = rows["flags"] & UNSEALED == 0
        self.received |= sources if is_sealed.all() else _create_bitmap(rows["source"][is_sealed])
        self._history.record_rows(batch.producer, self._window, sources)
        reported = sources | released if released else sources
        self._reported.setdefault(batch.producer, BitMap()).update(reported)
        self._merge_delay = max(self._merge_delay, merge_delay)
        merge_time = (self._window + 1) * self._layout.window_ms / 1000 + merge_delay
        if awaited := self._find_awaited_sources(sources):
            taken_over = self._history.find_taken_over(batch.producer, self._window, awaited)
            is_resumed = (rows["flags"] & RESUMED > 0) & _mark_rows(rows, taken_over)
            is_resumed |= rows["flags"] & moments.REOPENED > 0
            if diverted := self._history.find_diverted(batch.producer, self._window, awaited):
                is_resumed |= _mark_rows(rows, diverted)
            is_awaited = _mark_rows(rows, awaited) & (rows["flags"] & (AT_RATE | INCOMPLETE) == 0)
            timeout_time = max(merge_time, self._find_timeout(wall_time, LATE_WAIT_SHARE * merge_delay))
            # Producers report their unsealed readings before `merge_time`, but a lagging sender's come later.
            request_time = (wall_time + timeout_time) / 2 if timeout_time > merge_time else math.inf
            continued = batch.take_rows((is_awaited & ~is_resumed).nonzero()[0])
            self._hold_back(continued, request_time, timeout_time, merge_time)
            resumed = batch.take_rows((is_awaited & is_resumed).nonzero()[0])
            self._hold_back(resumed, request_time, math.inf, merge_time)
            partial_rows = resumed.rows.copy()
            partial_rows["flags"] |= INCOMPLETE | moments.PARTIAL
            self._merge_batch(resumed._replace(rows=partial_rows))
            self._schedule_merge(batch.take_rows((~is_awaited).nonzero()[0]), merge_time)
        else:
            self._schedule_merge(batch, merge_time, sources)
        self._release_copies(reported)
        return sources

    def merge_due(self, wall_time: float) -> None:
        waiting, self._waiting = self._waiting, [entry for entry in self._waiting if entry[0] > wall_time]
        for time, batch in waiting:
            if time <= wall_time:
                self._merge_batch(batch)
        if expired := [item.sources for item in self._held_back if item.timeout_time <= wall_time]:
            self._expire_copies(BitMap.union(BitMap(), *expired))
        for index, item in enumerate(self._held_back):
            if item.request_time <= wall_time:
                awaited = self._history.find_awaited_sources(self._window, item.sources, self._reported)
                for producer, sources in awaited.items():
                    self._conflicts.setdefault(producer, BitMap()).update(sources)
                self._held_back[index] = item._replace(request_time=math.inf)
        while self._reply_timeouts and self._reply_timeouts[0][0] <= wall_time:
            sources = self._reply_timeouts.pop(0)[1]
            self._timed_out |= sources
            self._uncompared |= sources
        if self._uncompared:
            self._compare_copies(wall_time)

    def take_conflicts(self) -> list[tuple[int, CopyConflict]]:
        """Return the pending message for each producer."""
        conflicts = []
        while self._conflicts:
            producer, sources = self._conflicts.popitem()
            splits = self._history.list_splits(range(self._window, self._window + 1))
            parts = tuple((count, split & sources & self._united) for count, split in splits)
            split, transient = BitMap.union(BitMap(), *(part for _, part in parts)), sources - self._history.contested
            shared = self._shared.pop(producer, None)
            message = CopyConflict(self._layout.schema_digest, self._window, sources, split, transient, parts, shared)
            conflicts.append((producer, message))
        return conflicts

    def close_window(self) -> None:
        self._history.forget_differences(self._window + 1 - self._layout.conflict_window_count)

    def _find_timeout(self, wall_time: float, delay: float) -> float:
        """Return the Unix time after `delay`, or after half of the time that remains for the result."""
        return wall_time + min(delay, (self._layout.get_release_time(self._window) - wall_time) / 2)

    def _find_awaited_sources(self, sources: BitMap) -> BitMap:
        awaited = self._history.find_awaited_sources(self._window, sources, self._reported)
        return BitMap.union(BitMap(), *awaited.values())

    def _hold_back(self, batch: SourceBatch, request_time: float, timeout_time: float, merge_time: float) -> None:
        if len(batch.rows):
            sources = _create_bitmap(batch.rows["source"])
            self._held_back.append(_HeldBackBatch(request_time, timeout_time, merge_time, sources, batch))

    def _release_copies(self, reported: BitMap) -> None:
        """Merge the held back copies of the `reported` sources, unless they await a further producer."""
        entries, self._held_back = self._held_back, []
        for entry in entries:
            if not entry.sources.intersect(reported):
                self._held_back.append(entry)
                continue
            is_awaited = _mark_rows(entry.batch.rows, self._find_awaited_sources(entry.sources))
            self._hold_back(entry.batch.take_rows(is_awaited.nonzero()[0]), *entry[:3])
            self._schedule_merge(entry.batch.take_rows((~is_awaited).nonzero()[0]), entry.merge_time)

    def _expire_copies(self, sources: BitMap) -> None:
        """Merge all held back copies of `sources` that have a timeout, so that the earliest does not win."""
        if self._history.departed_leaves:  # the awaited producers now report to another worker
            candidates = convert_bitmap(sources - self._history.redundant)
            indices, leaves = self._layout.find_edges(candidates)
            departed = _create_bitmap(candidates[indices[np.isin(leaves, list(self._history.departed_leaves))]])
        else:
            departed = BitMap()
        entries, self._held_back = self._held_back, []
        for entry in entries:
            if entry.timeout_time == math.inf or not entry.sources.intersect(sources):
                self._held_back.append(entry)
                continue
            is_expired = _mark_rows(entry.batch.rows, entry.sources & sources)
            self._hold_back(entry.batch.take_rows((~is_expired).nonzero()[0]), *entry[:3])
            is_departed = _mark_rows(entry.batch.rows, entry.sources & departed)
            self._hold_back(entry.batch.take_rows(is_departed.nonzero()[0]), math.inf, math.inf, entry.merge_time)
            self._merge_batch(entry.batch.take_rows((is_expired & ~is_departed).nonzero()[0]))

    def _schedule_merge(self, batch: SourceBatch, merge_time: float, sources: BitMap | None = None) -> None:
        """Merge the rows of contested sources at `merge_time`, and the others now."""
        sources = _create_bitmap(batch.rows["source"]) if sources is None else sources
        is_waiting = batch.rows["flags"] & CONTESTED > 0
        for contested in (self._history.contested, self._waiting_sources):
            if sources.intersect(contested):
                is_waiting |= _mark_rows(batch.rows, sources & contested)
        if is_waiting.any():
            self._waiting.append((merge_time, batch.take_rows(is_waiting.nonzero()[0])))
            self._waiting_sources |= _create_bitmap(batch.rows["source"][is_waiting])
            self._merge_batch(batch.take_rows((~is_waiting).nonzero()[0]))
        else:
            self._merge_batch(batch, sources)

    def _merge_batch(self, batch: SourceBatch, sources: BitMap | None = None) -> None:
        sources = _create_bitmap(batch.rows["source"]) if sources is None else sources
        if not sources:
            return
        is_only_copy = not (
            sources.intersect(self._merged)
            or sources.intersect(self._history.contested)
            or (batch.rows["flags"] & (SPLIT | UNSEALED)).any()
        )
        self._table.add_batch(batch, is_selected=is_only_copy)
        self._merged |= sources
        if is_only_copy:
            self._select_rows([batch], sources)
        else:
            self._uncompared |= sources

    def _select_rows(self, batches: list[SourceBatch], sources: BitMap) -> None:
        if replaced := sources & self._selected_sources:
            self.replaced |= replaced
            is_kept = np.ones(self._layout.source_count, dtype=np.bool_)
            is_kept[convert_bitmap(replaced)] = False
            parts = ((part, is_kept[part.rows["source"]].nonzero()[0]) for part in self.selected)
            self.selected = [part.take_rows(indices) for part, indices in parts if len(indices)]
        self.selected += batches
        self._selected_sources |= sources
        self.change_count += bool(batches)

    def _compare_copies(self, wall_time: float) -> None:
        sources = convert_bitmap(self._uncompared)
        part_counts = np.zeros(len(sources), dtype=np.int64)
        recent_windows = range(self._window + 1 - self._layout.conflict_window_count, self._window)
        for count, split in self._history.list_splits(recent_windows):
            np.maximum.at(part_counts, sources.searchsorted(convert_bitmap(split & self._uncompared)), count)
        comparison = self._table.compare_copies(self._uncompared, part_counts, self._timed_out)
        changed = BitMap.union(BitMap(), *(_create_bitmap(batch.rows["source"]) for batch in comparison.changes))
        self._select_rows(comparison.changes, changed)
        self._history.redundant |= _create_bitmap(sources[comparison.is_redundant])
        self._uncompared = _create_bitmap(sources[comparison.is_deferred])
        if comparison.differs.any():
            self._record_differences(sources, comparison, wall_time)

    def _record_differences(self, sources: IndexArray, comparison: Comparison, wall_time: float) -> None:
        history, united = self._history, _create_bitmap(sources[comparison.is_united])
        unresolved = _create_bitmap(sources[comparison.differs]) - united
        self._united = (self._united | united) - unresolved
        history.redundant -= _create_bitmap(sources[comparison.is_united & ~comparison.is_redundant])
        transient = history.record_handover(_create_bitmap(sources[comparison.is_handover]), self._window)
        for count in np.unique(comparison.part_counts[comparison.differs]).tolist():
            differing = _create_bitmap(sources[comparison.differs & (comparison.part_counts == count)])
            history.record_difference(differing - transient, self._window, count)
        for producer, differing_sources in comparison.differing_sources.items():
            if requested := _create_bitmap(differing_sources) - self._uncompared - (transient & united):
                self._conflicts.setdefault(producer, BitMap()).update(requested)
        for _, pending in self._reply_timeouts:
            pending.difference_update(united)
        # A redundant producer that fails between its PARTIAL copy and its reply must not block a sealed copy.
        if pending := (unresolved & history.redundant) - self._timed_out - self._uncompared:
            self._reply_timeouts.append((self._find_timeout(wall_time, self._merge_delay), pending))
