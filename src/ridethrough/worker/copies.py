"""Chooses the row that stands for each source of one window, among the copies that producers sent. Performs no I/O.

Equal copies count once. Copies whose fingerprints differ are united from raw readings, which the worker asks for.
Until then, or without raw readings, the source is incomplete unless one copy has exactly its declared rate.

A copy of a source whose copies have recently differed waits until a fixed time after the window's end, so that it
cannot win by arriving first. Until that time, a copy without exactly its declared rate also waits for the source's
other recent producers. A RESUMED one is incomplete until they report, because they may have its first readings.
"""

import math
from typing import NamedTuple

import numpy as np
from pyroaring import BitMap

from ridethrough.model.arrays import (
    NO_INDICES,
    BoolArray,
    FloatArray,
    IndexArray,
    IntArray,
    compute_offsets,
    take_ranges,
)
from ridethrough.model.data.result import convert_bitmap, convert_sources
from ridethrough.model.layout import Layout
from ridethrough.operators import moments
from ridethrough.operators.moments import (
    AT_RATE,
    CONTESTED,
    HAS_RAW,
    INCOMPLETE,
    IS_EXPECTED,
    RESUMED,
    SPLIT,
    SourceRows,
)
from ridethrough.transport.batches import decode_raw_readings, unpack_rows
from ridethrough.transport.messages import Batch
from ridethrough.transport.node import ProtocolError
from ridethrough.worker.source_history import SourceHistory

MAX_COPY_COUNT = 64  # of one source and window; with more, it is incomplete
MAX_PARTIAL_SOURCES = 128  # per window; a restarted producer has one for every source, and more unions stall the worker
_NO_READINGS = np.zeros((0, 2))


class SourceBatch(NamedTuple):
    producer: int
    rows: SourceRows
    readings: FloatArray = _NO_READINGS  # of the rows with HAS_RAW
    reading_starts: IntArray = NO_INDICES  # this and `rate_counts` are by row, and empty without `readings`
    rate_counts: IndexArray = NO_INDICES

    def take_rows(self, indices: IntArray) -> "SourceBatch":
        if not len(self.readings):
            return SourceBatch(self.producer, self.rows.take(indices))
        starts, rate_counts = self.reading_starts[indices], self.rate_counts[indices]
        return SourceBatch(self.producer, self.rows.take(indices), self.readings, starts, rate_counts)

    def take_readings(self, indices: IntArray) -> moments.SourceWindows:
        rows, readings = self.rows.take(indices), self.readings
        if len(readings):
            readings = take_ranges(readings, self.reading_starts[indices], rows["counts"].sum(axis=1))
        below_rate = rows["flags"] & moments.BELOW_RATE > 0
        return moments.SourceWindows(rows["source"].copy(), rows["counts"].copy(), below_rate, readings)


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


class _Copy(NamedTuple):
    batch: SourceBatch
    row: int
    fingerprint: int  # 0 without readings
    flags: int

    def get_rank(self) -> tuple[bool, int]:
        """Among copies of the same readings, prefer a complete one, and then one with raw readings."""
        return not self.flags & INCOMPLETE, self.flags & HAS_RAW


class _HeldBackBatch(NamedTuple):
    """Copies that wait for other producers' reports. The times are in Unix seconds."""

    timeout_time: float
    merge_time: float
    sources: BitMap
    batch: SourceBatch


def _mark_rows(rows: SourceRows, sources: BitMap) -> BoolArray:
    return np.isin(rows["source"], convert_bitmap(sources), assume_unique=True)


class CopySelector:
    def __init__(self, layout: Layout, window: int, history: SourceHistory) -> None:
        self.selected: list[SourceBatch] = []  # one row for each source; replaced by a new list unless it only grows
        self.change_count = 0
        self.received = BitMap()
        self.replaced = BitMap()  # the sources whose selected row has changed
        self.conflicts: dict[int, tuple[BitMap, BitMap]] = {}  # to report, by producer: differing and split sources
        self._layout = layout
        self._window = window
        self._history = history
        self._waiting: list[tuple[float, SourceBatch]] = []  # with the Unix time at which each is merged
        self._held_back: list[_HeldBackBatch] = []
        self._reported: dict[int, BitMap] = {}  # by producer: the sources that it has sent or released
        self._partial_sources = BitMap()  # whose PARTIAL copies are used
        self._merged = BitMap()
        self._unindexed: list[SourceBatch] = []  # merged, but not yet in `_copies` and `_choices`
        self._copies: dict[int, list[_Copy]] = {}
        self._choices: dict[int, _Copy] = {}

    @property
    def next_merge_time(self) -> float:
        times = [time for time, _ in self._waiting] + [item.timeout_time for item in self._held_back]
        return min(times, default=math.inf)

    def add_batch(self, batch: SourceBatch, merge_delay: float, released: BitMap | None = None) -> BitMap:
        """Return the sources of `batch`."""
        rows = batch.rows
        sources = BitMap(convert_sources(rows["source"]))
        if len(sources) != len(rows) or (sources and sources.max() >= self._layout.source_count):
            raise ProtocolError(f"a batch lists a source twice, or one outside 0 to {self._layout.source_count - 1}")
        batch = self._limit_partial_copies(batch)
        self.received |= sources
        self._history.record_rows(batch.producer, self._window, sources)
        reported = sources | released if released else sources
        self._reported.setdefault(batch.producer, BitMap()).update(reported)
        merge_time = (self._window + 1) * self._layout.window_ms / 1000 + merge_delay
        if awaited := self._history.find_awaited_sources(self._window, sources, self._reported):
            taken_over = self._history.find_taken_over(batch.producer, self._window, awaited)
            is_resumed = (rows["flags"] & RESUMED > 0) & _mark_rows(rows, taken_over)
            is_awaited = _mark_rows(rows, awaited) & (rows["flags"] & (AT_RATE | INCOMPLETE) == 0)
            self._hold_back(batch.take_rows((is_awaited & ~is_resumed).nonzero()[0]), merge_time, merge_time)
            resumed = batch.take_rows((is_awaited & is_resumed).nonzero()[0])
            self._hold_back(resumed, math.inf, merge_time)
            markers = resumed.rows.copy()
            markers["flags"], markers["fingerprint"], markers["counts"] = INCOMPLETE, 0, 0
            self._merge_batch(SourceBatch(batch.producer, markers))
            self._schedule_merge(batch.take_rows((~is_awaited).nonzero()[0]), merge_time)
        else:
            self._schedule_merge(batch, merge_time, sources)
        self._release_copies(reported)
        return sources

    def _limit_partial_copies(self, batch: SourceBatch) -> SourceBatch:
        """Drop the readings of the PARTIAL rows that exceed MAX_PARTIAL_SOURCES."""
        if not (is_partial := batch.rows["flags"] & moments.PARTIAL > 0).any():
            return batch
        rows = batch.rows.copy()
        added = rows["source"][is_partial & ~_mark_rows(rows, self._partial_sources)]
        self._partial_sources.update(added[: MAX_PARTIAL_SOURCES - len(self._partial_sources)].tolist())
        dropped = (is_partial & ~_mark_rows(rows, self._partial_sources)).nonzero()[0]
        rows["flags"][dropped], rows["fingerprint"][dropped], rows["counts"][dropped] = INCOMPLETE, 0, 0
        return batch._replace(rows=rows)

    def _hold_back(self, batch: SourceBatch, timeout_time: float, merge_time: float) -> None:
        if len(batch.rows):
            sources = BitMap(convert_sources(batch.rows["source"]))
            self._held_back.append(_HeldBackBatch(timeout_time, merge_time, sources, batch))

    def _release_copies(self, reported: BitMap) -> None:
        """Merge the held back copies of the `reported` sources, unless they await a further producer."""
        entries, self._held_back = self._held_back, []
        for entry in entries:
            if not entry.sources.intersect(reported):
                self._held_back.append(entry)
                continue
            awaited = self._history.find_awaited_sources(self._window, entry.sources, self._reported)
            is_awaited = _mark_rows(entry.batch.rows, awaited)
            self._hold_back(entry.batch.take_rows(is_awaited.nonzero()[0]), entry.timeout_time, entry.merge_time)
            self._schedule_merge(entry.batch.take_rows((~is_awaited).nonzero()[0]), entry.merge_time)

    def _schedule_merge(self, batch: SourceBatch, merge_time: float, sources: BitMap | None = None) -> None:
        """Merge the contested rows at `merge_time`, and the others now."""
        sources = BitMap(convert_sources(batch.rows["source"])) if sources is None else sources
        is_waiting = batch.rows["flags"] & CONTESTED > 0
        if sources.intersect(self._history.contested):
            is_waiting |= _mark_rows(batch.rows, sources & self._history.contested)
        if is_waiting.any():
            self._waiting.append((merge_time, batch.take_rows(is_waiting.nonzero()[0])))
            self._merge_batch(batch.take_rows((~is_waiting).nonzero()[0]))
        else:
            self._merge_batch(batch, sources)

    def merge_due(self, wall_time: float) -> None:
        waiting, self._waiting = self._waiting, [entry for entry in self._waiting if entry[0] > wall_time]
        for time, batch in waiting:
            if time <= wall_time:
                self._merge_batch(batch)
        held_back, self._held_back = self._held_back, []
        for item in held_back:
            if item.timeout_time <= wall_time:
                self._merge_batch(item.batch)
            else:
                self._held_back.append(item)

    def close_window(self) -> None:
        self._history.forget_differences(self._window + 1 - self._layout.conflict_window_count)

    def _merge_batch(self, batch: SourceBatch, sources: BitMap | None = None) -> None:
        sources = BitMap(convert_sources(batch.rows["source"])) if sources is None else sources
        if sources.intersect(self._merged):
            self._merge_copies(batch)
        elif sources and not (sources.intersect(self._history.contested) or (batch.rows["flags"] & SPLIT).any()):
            self._unindexed.append(batch)
            self.selected.append(batch)
            self.change_count += 1
        elif sources:
            self._merge_copies(batch)
        self._merged |= sources

    def _merge_copies(self, batch: SourceBatch) -> None:
        while self._unindexed:
            for source, copy in _list_copies(self._unindexed.pop()):
                self._copies[source], self._choices[source] = [copy], copy
        changes: dict[int, tuple[SourceBatch, list[int]]] = {}  # by the identity of the batch
        replaced = []
        for source, copy in _list_copies(batch):
            copies, previous = self._copies.setdefault(source, []), self._choices.get(source)
            for other in copies:
                if other[2:] == copy[2:] and other.batch.producer == batch.producer:
                    break  # a repeated delivery
            else:
                copies[MAX_COPY_COUNT:] = [copy]
                if (choice := self._choose_copy(source, copies)) is not previous:
                    self._choices[source] = choice
                    changes.setdefault(id(choice.batch), (choice.batch, []))[1].append(choice.row)
                    replaced += [source] if previous else []
        if replaced:
            self.replaced.update(replaced)
            masks = [~np.isin(part.rows["source"], replaced, assume_unique=True) for part in self.selected]
            parts = zip(self.selected, masks, strict=True)
            self.selected = [part.take_rows(mask.nonzero()[0]) for part, mask in parts if mask.any()]
        self.selected += [part.take_rows(np.array(rows)) for part, rows in changes.values()]
        self.change_count += bool(changes)

    def _choose_copy(self, source: int, copies: list[_Copy]) -> _Copy:
        first, is_contested = copies[0], source in self._history.contested
        if len(copies) == 2 and first[2:] == copies[1][2:] and not (is_contested or first.flags & SPLIT):
            return first
        observed = [copy for copy in copies if not copy.flags & moments.PARTIAL]
        sealed_producers = {copy.batch.producer for copy in observed if copy.fingerprint}
        copies = [
            copy for copy in copies if not (copy.flags & moments.PARTIAL and copy.batch.producer in sealed_producers)
        ]
        if not sealed_producers or any(copy.flags & AT_RATE for copy in observed):
            copies = observed or copies[:1]  # partial copies only add to another, and one at its rate needs nothing
        is_handover = len(observed) < len(copies)  # which says nothing about later windows
        ranked = sorted(copies, key=_Copy.get_rank, reverse=True)
        distinct = list({copy.fingerprint: copy for copy in reversed(ranked) if copy.fingerprint}.values())
        producers = {copy.batch.producer for copy in copies if copy.fingerprint}
        part_count = self._history.get_part_count(
            source, range(self._window + 1 - self._layout.conflict_window_count, self._window)
        )
        part_count = max(part_count, 2 if any(copy.flags & SPLIT for copy in copies) else 0)
        choice: _Copy | None = distinct[0] if distinct else ranked[0]
        if len(distinct) > 1:
            choice, is_split = self._resolve_difference(distinct)
            is_split &= not is_handover
            self._history.record_difference(source, self._window, len(producers) if is_split else 0)
            for producer in producers:
                differing, split = self.conflicts.setdefault(producer, (BitMap(), BitMap()))
                differing.add(source)
                if is_split and choice is not None:
                    split.add(source)
        if choice is None or len(producers) < part_count or len(copies) > MAX_COPY_COUNT:
            rows = first.batch.rows.take([first.row])
            rows["flags"] = INCOMPLETE | moments.CONFLICTING
            return _Copy(SourceBatch(0, rows), 0, 0, INCOMPLETE)
        return choice

    def _resolve_difference(self, copies: list[_Copy]) -> tuple[_Copy | None, bool]:
        """Return a copy with the readings of all `copies`, if there is one, and whether the source may be split."""
        if not all(copy.flags & HAS_RAW and len(copy.batch.readings) for copy in copies):
            full = [copy for copy in copies if not copy.flags & moments.BELOW_RATE]
            return (full[0], False) if len(full) == 1 and full[0].flags & AT_RATE else (None, True)
        parts = [copy.batch.take_readings(np.array([copy.row])) for copy in copies]
        union = _unite_readings(parts)
        rows = moments.reduce_sources(union, self._layout.is_angle)
        is_empty, first_moments = union.counts[0] == 0, copies[0].batch.rows["moments"][copies[0].row]
        rows["moments"][0, is_empty, IS_EXPECTED] = first_moments[is_empty, IS_EXPECTED]
        rate_counts = copies[0].batch.rate_counts[[copies[0].row]]
        rows["flags"] = moments.compute_flags(union.counts, rows["moments"], rate_counts) | HAS_RAW
        batch = SourceBatch(0, rows, union.readings, np.zeros(1, dtype=np.int64), rate_counts)
        # Redundant copies share most of their readings. The parts of a split source share few.
        *smaller, largest = sorted(len(part.readings) for part in parts)
        return _Copy(batch, 0, 0, rows["flags"].item()), 2 * (len(union.readings) - largest) > sum(smaller)


def _list_copies(batch: SourceBatch) -> list[tuple[int, _Copy]]:
    columns = zip(*(batch.rows[name].tolist() for name in ("source", "fingerprint", "flags")), strict=True)
    return [(source, _Copy(batch, row, fingerprint, flags)) for row, (source, fingerprint, flags) in enumerate(columns)]


def _unite_readings(parts: list[moments.SourceWindows]) -> moments.SourceWindows:
    """Return each reading of one source once."""
    metric_count = parts[0].counts.shape[1]
    readings = np.concatenate([part.readings for part in parts])
    metrics = np.concatenate([np.arange(metric_count).repeat(part.counts[0]) for part in parts])
    order = np.lexsort((readings[:, 1], metrics))
    order = order[np.append(True, (np.diff(metrics[order]) != 0) | (np.diff(readings[order, 1]) != 0))]
    return parts[0]._replace(counts=np.bincount(metrics[order], minlength=metric_count)[None], readings=readings[order])
