"""Compares the copies of one window's sources, with array operations only. Performs no I/O.

Equal copies count once. Copies whose fingerprints differ are united from raw readings. Until then, or without raw
readings, the source is incomplete. A PARTIAL copy only adds to a sealed copy of another producer. While a producer's
copy is LAGGING, the source is incomplete, unless the wait has timed out and that copy adds no reading.
"""

from collections.abc import Iterator, Mapping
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
    expand_ranges,
    find_run_starts,
    take_ranges,
)
from ridethrough.model.compiled_graph import CompiledGraph
from ridethrough.model.data.result import convert_bitmap
from ridethrough.operators import moments
from ridethrough.operators.moments import AT_RATE, HAS_RAW, INCOMPLETE, IS_EXPECTED, PARTIAL, UNSEALED, SourceRows

MAX_COPY_COUNT = 64  # differing ones, of one source and window; with more, it is incomplete
MAX_UNION_READINGS = (
    200_000  # per call, so that the event loop runs; the other sources are incomplete until a later one
)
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

    def take_first_offsets(self, counts: IndexArray) -> FloatArray:
        """Return the offsets of the first `counts` readings of each row and metric. Every row must have HAS_RAW."""
        starts = self.reading_starts[:, None] + self.rows["counts"].cumsum(axis=1) - self.rows["counts"]
        offsets: FloatArray = self.readings[expand_ranges(starts[counts > 0], counts[counts > 0].astype(np.int64)), 1]
        return offsets

    def take_readings(self, indices: IntArray) -> moments.SourceWindows:
        rows, readings = self.rows.take(indices), self.readings
        if len(readings):
            readings = take_ranges(readings, self.reading_starts[indices], rows["counts"].sum(axis=1))
        below_rate = rows["flags"] & moments.BELOW_RATE > 0
        return moments.SourceWindows(rows["source"].copy(), rows["counts"].copy(), below_rate, readings)


class _Copies(NamedTuple):
    """Columns with an element for each copy."""

    sources: IntArray
    producers: IntArray  # indices into `CopyTable._producers`
    flags: IntArray
    fingerprints: IntArray  # 0 without readings
    reading_counts: IntArray
    batches: IntArray
    rows: IntArray
    positions: IntArray  # in the table

    def take_copies(self, indices: IntArray | BoolArray) -> "_Copies":
        return _Copies(*(column[indices] for column in self))


class Waits(NamedTuple):
    """The state of a leaf's waits for other producers. Each bitmap holds sources."""

    timed_out: BitMap  # redundant, and not united in time; the largest copy counts if it has exactly the declared rate
    acknowledged: Mapping[int, BitMap]  # by producer: it has received the request for their raw readings
    lagging: BitMap  # with a LAGGING copy; they wait at least while that copy adds readings to the sealed ones
    awaited: BitMap  # the `lagging` ones that wait in any case
    unverified: BitMap  # these also wait, if they are `lagging`, while that producer has no reading
    pending: BitMap  # with a further copy that is not in the table yet


class Comparison(NamedTuple):
    """The arrays have an element for each compared source, in ascending order."""

    changes: list[SourceBatch]  # the rows that now stand for their sources
    blocked_rows: list[SourceBatch]  # the rows that would, without a LAGGING copy
    differs: BoolArray
    is_handover: BoolArray  # only PARTIAL copies differ, which says nothing about later windows
    is_redundant: BoolArray  # several producers have mostly the same readings
    is_united: BoolArray
    is_blocked: BoolArray  # by a LAGGING copy
    is_deferred: BoolArray  # by MAX_UNION_READINGS
    part_counts: IntArray  # the producers between which it may be split, or 0
    differing_sources: dict[int, IntArray]  # by producer
    lacking_sources: dict[int, IntArray]  # by producer: those whose union exceeds its sealed copy


def _mark_run_starts(*columns: IntArray) -> BoolArray:
    is_start = np.ones(len(columns[0]), dtype=np.bool_)
    is_start[1:] = np.logical_or.reduce([column[1:] != column[:-1] for column in columns])
    return is_start


def _group_indices(keys: IntArray) -> Iterator[tuple[int, IntArray]]:
    if len(keys):
        order = keys.argsort(kind="stable")
        for indices in np.split(order, find_run_starts(keys[order])[1:]):
            yield keys.item(indices[0]), indices


def _drop_superseded(copies: _Copies) -> _Copies:
    """Keep only a producer's best PARTIAL copy of a source, and none if it has sealed that source."""
    is_partial = copies.flags & PARTIAL > 0
    if not is_partial.any():
        return copies
    ranks = 4 * copies.reading_counts + 2 * (copies.flags & HAS_RAW > 0) + (copies.flags & UNSEALED == 0)
    order = np.lexsort((-ranks, is_partial, copies.fingerprints == 0, copies.producers, copies.sources))
    is_best = _mark_run_starts(copies.sources[order], copies.producers[order])
    return copies.take_copies(order[is_best | ~is_partial[order]])


class CopyTable:
    def __init__(self, graph: CompiledGraph) -> None:
        self._graph = graph
        self._batches: list[SourceBatch] = []
        self._producers: dict[int, int] = {}  # the index of each incarnation
        self._unindexed: list[tuple[SourceBatch, bool]] = []  # the arguments of `add_batch`
        self._columns = np.zeros((len(_Copies._fields) - 1, 0), dtype=np.int64)
        self._is_selected = np.zeros(0, dtype=np.bool_)

    def add_batch(self, batch: SourceBatch, is_selected: bool) -> None:
        self._unindexed.append((batch, is_selected))

    def compare_copies(
        self, sources: BitMap, min_part_counts: IntArray, empty_counts: IntArray, waits: Waits
    ) -> Comparison:
        """Choose the rows of `sources`."""
        source_array = convert_bitmap(sources)
        copies = self._find_copies(source_array)
        previous_positions = copies.positions
        if waits.timed_out:
            copies = copies.take_copies(~self._mark_abandoned(copies, source_array, waits))
        copies = _drop_superseded(copies)
        groups = source_array.searchsorted(copies.sources)

        def count_copies(mask: BoolArray) -> IntArray:
            return np.bincount(groups[mask], minlength=len(source_array))

        is_partial = copies.flags & PARTIAL > 0
        uses_partial = count_copies(~is_partial & (copies.fingerprints != 0)) > 0
        is_used = (copies.fingerprints != 0) & (~is_partial | uses_partial[groups])
        holder_groups, holders = np.divmod(
            np.unique(groups[is_used] * len(self._producers) + copies.producers[is_used]), len(self._producers)
        )
        producer_counts = np.bincount(holder_groups, minlength=len(source_array))
        is_whole = is_used & ~is_partial
        whole_holders = np.unique(groups[is_whole] * len(self._producers) + copies.producers[is_whole])
        whole_counts = np.bincount(whole_holders // len(self._producers), minlength=len(source_array))
        has_partial, min_part_counts = count_copies(is_used & is_partial) > 0, min_part_counts.copy()
        np.maximum.at(min_part_counts, groups, moments.decode_part_counts(copies.flags))

        # Among copies of the same readings, prefer a complete one, a sealed one, one with raw readings, and the first.
        ranks = 16 * ~is_used + 8 * (copies.flags & INCOMPLETE) + 4 * is_partial + 2 * (copies.flags & HAS_RAW == 0)
        is_reported = count_copies(copies.flags & UNSEALED == 0) > 0
        fingerprints = copies.fingerprints * is_used
        order = np.lexsort((copies.positions, ranks, fingerprints, ~is_used, groups))
        is_distinct = _mark_run_starts(groups[order], fingerprints[order]) & is_used[order]
        order = order[is_distinct | _mark_run_starts(groups[order])]
        copies, groups = copies.take_copies(order), groups[order]
        first_copies = _mark_run_starts(groups).nonzero()[0]
        choices = first_copies.copy()
        distinct_counts = np.bincount(groups)
        differs, is_excessive = distinct_counts > 1, distinct_counts > MAX_COPY_COUNT

        has_raw = differs & ~is_excessive & (count_copies(copies.flags & HAS_RAW == 0) == 0)
        sizes = np.add.reduceat(copies.reading_counts, choices)
        largest_sizes = np.maximum.reduceat(copies.reading_counts, choices)
        is_largest = copies.reading_counts == largest_sizes[groups]
        is_container = is_largest & (copies.flags & PARTIAL == 0)
        # A lagging redundant producer's copy is usually a prefix of the sealed one, which is then their union.
        is_contained = has_raw & (distinct_counts == 2) & (sizes < 2 * largest_sizes) & (count_copies(is_container) > 0)
        pairs = (copies.take_copies(is_contained[groups] & mask) for mask in (~is_container, is_container))
        is_contained[is_contained] = self._mark_prefixes(*pairs)
        needs_union = has_raw & ~is_contained
        is_united = needs_union & (compute_offsets(sizes * needs_union)[:-1] < MAX_UNION_READINGS)
        is_at_rate = is_largest & (copies.flags & AT_RATE > 0)
        has_full_copy = (count_copies(is_largest) == 1) & (count_copies(is_at_rate) == 1) & ~(is_united | is_contained)
        has_full_copy &= np.isin(source_array, convert_bitmap(waits.timed_out))
        is_split, is_chosen = differs & ~has_full_copy, ~differs | has_full_copy
        choices[groups[is_at_rate]] = is_at_rate.nonzero()[0]
        is_conflicting = (
            ~(is_chosen | is_united | is_contained) | (whole_counts + empty_counts < min_part_counts) | is_excessive
        )
        is_conflicting |= np.isin(source_array, convert_bitmap(waits.pending))
        is_blocked = np.isin(source_array, convert_bitmap(waits.lagging & waits.unverified)) & (producer_counts < 2)
        is_awaited = np.isin(source_array, convert_bitmap(waits.awaited))
        is_blocked |= is_awaited
        union_sizes, changes, blocked_rows = np.zeros_like(sizes), [], []
        if is_united.any():
            union = self._unite_copies(copies.take_copies(is_united[groups]))
            # Redundant copies share most of their readings. The parts of a split source share few.
            union_sizes[is_united] = union.rows["counts"].sum(axis=1)
            added_counts = (union_sizes - largest_sizes)[is_united]
            is_split[is_united] = 2 * added_counts > (sizes - largest_sizes)[is_united]
            sealed_sizes = np.maximum.reduceat(copies.reading_counts * (copies.flags & PARTIAL == 0), first_copies)
            is_extended = (union_sizes > sealed_sizes)[is_united]
            is_extended &= np.isin(source_array[is_united], convert_bitmap(waits.lagging))
            is_blocked[is_united] = is_extended | is_awaited[is_united]
            changes.append(union.take_rows((~(is_conflicting | is_blocked)[is_united]).nonzero()[0]))
            blocked_rows.append(union.take_rows(is_blocked[is_united].nonzero()[0]))
        if is_contained.any():
            union_sizes[is_contained], is_split[is_contained] = largest_sizes[is_contained], False
            is_united, is_container = is_united | is_contained, is_container & is_contained[groups]
            changes += self._take_batches(copies.take_copies(is_container & ~(is_conflicting | is_blocked)[groups]))
            blocked_rows += self._take_batches(copies.take_copies(is_container & is_blocked[groups]))
        is_blocked &= uses_partial
        blocked_rows += self._take_batches(copies.take_copies(choices[is_blocked & ~differs]))
        is_conflicting |= is_blocked
        for batch in self._take_batches(copies.take_copies(choices[is_conflicting & is_reported])):
            batch.rows["flags"] = INCOMPLETE | moments.CONFLICTING
            changes.append(SourceBatch(0, batch.rows))
        chosen = copies.take_copies(choices[is_chosen & is_reported & ~is_united & ~is_conflicting])
        changes += self._take_batches(chosen.take_copies(~self._is_selected[chosen.positions]))
        self._is_selected[previous_positions] = False
        self._is_selected[chosen.positions] = True

        incarnations, is_asked = list(self._producers), differs[holder_groups]
        asked_sources = source_array[holder_groups[is_asked]].astype(np.int64)
        lacking = copies.take_copies((copies.reading_counts < union_sizes[groups]) & (copies.flags & PARTIAL == 0))
        return Comparison(
            [batch for batch in changes if len(batch.rows)],
            [batch for batch in blocked_rows if len(batch.rows)],
            differs,
            differs & (count_copies(copies.flags & PARTIAL == 0) == 1),
            (producer_counts > 1) & ~is_split,
            is_united,
            is_blocked,
            has_raw & ~is_united,
            producer_counts * (is_split & ~has_partial),
            {incarnations[index]: asked_sources[rows] for index, rows in _group_indices(holders[is_asked])},
            {incarnations[index]: lacking.sources[rows] for index, rows in _group_indices(lacking.producers)},
        )

    def _mark_abandoned(self, copies: _Copies, sources: IndexArray, waits: Waits) -> BoolArray:
        """Mark the PARTIAL copies whose producers have fallen silent, and that a sealed copy may contain."""
        is_abandoned: BoolArray = copies.flags & (UNSEALED | HAS_RAW) == UNSEALED
        is_abandoned |= copies.flags & (PARTIAL | HAS_RAW | moments.CONTESTED) == PARTIAL
        is_abandoned &= np.isin(copies.sources, convert_bitmap(waits.timed_out))
        groups, sealed_sizes = sources.searchsorted(copies.sources), np.zeros(len(sources), dtype=np.int64)
        np.maximum.at(sealed_sizes, groups, copies.reading_counts * (copies.flags & PARTIAL == 0))
        is_abandoned &= copies.reading_counts < sealed_sizes[groups]
        for producer, acknowledged in waits.acknowledged.items():
            is_own = copies.producers == self._producers.get(producer, -1)
            is_abandoned &= ~(is_own & np.isin(copies.sources, convert_bitmap(acknowledged)))
        return is_abandoned

    def _mark_prefixes(self, shorter: _Copies, longer: _Copies) -> BoolArray:
        """Mark the pairs in which each series of `shorter` has the first timestamps of that of `longer`."""
        is_prefix = np.zeros(len(shorter.sources), dtype=np.bool_)
        for _, pairs in _group_indices(shorter.batches * len(self._batches) + longer.batches):
            short, long = (
                self._batches[side.batches.item(pairs[0])].take_rows(side.rows[pairs]) for side in (shorter, longer)
            )
            counts = np.minimum(short.rows["counts"], long.rows["counts"])
            mismatches = (short.take_first_offsets(counts) != long.take_first_offsets(counts)).nonzero()[0]
            is_prefix[pairs] = (counts == short.rows["counts"]).all(axis=1)
            is_prefix[pairs[counts.sum(axis=1).cumsum().searchsorted(mismatches, side="right")]] = False
        return is_prefix

    def _find_copies(self, sources: IndexArray) -> _Copies:
        if self._unindexed:
            blocks, masks = [self._columns], [self._is_selected]
            for batch, is_selected in self._unindexed:
                rows, block = batch.rows, np.empty((len(self._columns), len(batch.rows)), dtype=np.int64)
                producer = self._producers.setdefault(batch.producer, len(self._producers))
                counts = rows["counts"].sum(axis=1)
                flags = np.where(counts > 0, rows["flags"], rows["flags"] & ~np.uint16(HAS_RAW))
                block[0], block[1], block[2], block[3] = rows["source"], producer, flags, rows["fingerprint"]
                block[4], block[5], block[6] = counts, len(self._batches), np.arange(len(rows))
                blocks.append(block)
                masks.append(np.full(len(rows), is_selected))
                self._batches.append(batch)
            self._columns, self._is_selected, self._unindexed = np.hstack(blocks), np.concatenate(masks), []
        positions = np.isin(self._columns[0], sources, kind="table").nonzero()[0]
        return _Copies._make([*self._columns.take(positions, axis=1), positions])

    def _take_batches(self, copies: _Copies) -> list[SourceBatch]:
        return [self._batches[index].take_rows(copies.rows[rows]) for index, rows in _group_indices(copies.batches)]

    def _unite_copies(self, copies: _Copies) -> SourceBatch:
        """Return a row with raw readings for each source of `copies`, in ascending order."""
        batches = self._take_batches(copies)
        rows = moments.concatenate_rows([batch.rows for batch in batches])
        readings = np.concatenate([batch.take_readings(np.arange(len(batch.rows))).readings for batch in batches])
        sources, first_rows, groups = np.unique(rows["source"], return_index=True, return_inverse=True)
        metric_count = rows["counts"].shape[1]
        series = (groups[:, None] * metric_count + np.arange(metric_count)).repeat(rows["counts"].ravel())
        # Complex numbers sort by both parts, and a stable sort merges sorted runs in linear time, unlike `lexsort`.
        order = (series + 1j * readings[:, 1]).argsort(kind="stable")
        order = order[_mark_run_starts(series[order], readings[order, 1])]
        counts = np.bincount(series[order], minlength=len(sources) * metric_count).reshape(-1, metric_count)
        union = moments.SourceWindows(sources, counts, np.zeros(len(sources), np.bool_), readings.take(order, axis=0))
        united, is_empty = moments.reduce_sources(union, self._graph.is_angle), counts == 0
        united["moments"][..., IS_EXPECTED][is_empty] = rows["moments"][first_rows, :, IS_EXPECTED][is_empty]
        rate_counts = np.concatenate([batch.rate_counts for batch in batches])[first_rows]
        united["flags"] = moments.compute_flags(counts, united["moments"], rate_counts) | HAS_RAW
        return SourceBatch(0, united, union.readings, compute_offsets(counts.sum(axis=1))[:-1], rate_counts)
