"""Chooses the row that stands for each source of one window, among the copies that producers sent. Performs no I/O.

A copy of a source whose copies have recently differed waits until a fixed time after the window's end, so that it
cannot win by arriving first. Until that time, every copy also waits for the source's other recent producers, because a
declared rate is no upper limit. It is incomplete until they report if they probably have readings that it lacks: if it
is RESUMED or REOPENED, if a second producer has claimed a source that had only one, or if the source was split in the
previous window.

No source is covered while one of its copies waits. It also waits for the last row of a producer whose copy is LAGGING.
If the source is redundant, that producer is finally told to hand its readings over, and to refuse further ones. A
timeout discards a copy only if its producer has not acknowledged the request.
"""

import math
from typing import NamedTuple

import numpy as np
from pyroaring import BitMap

from ridethrough.model.arrays import BoolArray, IndexArray, IntArray, compute_offsets
from ridethrough.model.compiled_graph import CompiledGraph
from ridethrough.model.data.result import convert_bitmap, convert_sources
from ridethrough.operators import moments
from ridethrough.operators.moments import (
    CONTESTED,
    HAS_RAW,
    INCOMPLETE,
    LAGGING,
    PARTIAL,
    RESUMED,
    SPLIT,
    UNSEALED,
    SourceRows,
)
from ridethrough.transport.batches import decode_raw_readings, unpack_rows
from ridethrough.transport.messages import Batch, CopyConflict, PeerSources
from ridethrough.transport.node import ProtocolError
from ridethrough.worker.dataflow.copy_table import Comparison, CopyTable, SourceBatch, Waits
from ridethrough.worker.dataflow.peers import PeerReport, PeerReporter
from ridethrough.worker.dataflow.predictions import Prediction, RowPredictor, mark_predicted_operators
from ridethrough.worker.dataflow.source_history import SourceHistory

CONTESTED_WAIT_FACTOR = 2  # times `Batch.merge_delay`, until which a contested copy waits for a silent producer
LATE_WAIT_SHARE = 0.3  # of `Batch.merge_delay`, for which even a late copy waits for other producers
MIN_WAIT_SHARE = 0.15  # the same for any wait, so that a healthy producer can answer even if the result is then late


def decode_batch(batch: Batch, graph: CompiledGraph) -> SourceBatch:
    row_type = moments.get_row_type(len(graph.metrics), bool(graph.angle_metrics))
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
    sources: BitMap
    batch: SourceBatch


class _LagWait(NamedTuple):
    """Sources that a LAGGING row blocks. The times are in Unix seconds."""

    request_time: float  # at which the redundant ones are listed in `CopyConflict.final_sources`
    timeout_time: float
    sources: BitMap


def _mark_rows(rows: SourceRows, sources: BitMap) -> BoolArray:
    return np.isin(rows["source"], convert_bitmap(sources), assume_unique=True)


def _create_bitmap(sources: IndexArray) -> BitMap:
    return BitMap(convert_sources(sources))


def _unite_sources(by_producer: dict[int, BitMap]) -> BitMap:
    return BitMap.union(BitMap(), *by_producer.values())


class CopySelector:
    def __init__(self, graph: CompiledGraph, window: int, history: SourceHistory) -> None:
        self.selected: list[SourceBatch] = []  # one row for each source; replaced by a new list unless it only grows
        self.change_count = 0
        self.received = BitMap()  # without the sources that have only UNSEALED rows
        self.replaced = BitMap()  # the sources whose selected row has changed
        self._graph = graph
        self._window = window
        self._history = history
        self._table = CopyTable(graph)
        self._predictor = RowPredictor(history)
        self._waiting: list[SourceBatch] = []
        self._merge_time = 0.0  # the Unix time at which all of `_waiting` is merged, so that no copy is first
        self._waiting_sources = BitMap()  # that have had a row in `_waiting`
        self._held_back: list[_HeldBackBatch] = []
        self._reviews: list[tuple[float, BitMap]] = []  # Unix times, for sources that are held back without a timeout
        self._reviewed = BitMap()
        self._resumed: dict[int, BitMap] = {}  # by producer: those whose copy depends on every awaited producer
        self._claimants: dict[int, BitMap] = {}  # by producer: those whose copies depend on it, because of its claim
        self._long_waits = BitMap()  # those whose ordinary timeout is that of a contested source
        self._reported: dict[int, BitMap] = {}  # by producer: the sources that it has sent or released
        self._conflicts: dict[int, BitMap] = {}  # by producer: the sources to list in its next `CopyConflict`
        self._shared: dict[int, BitMap] = {}  # the same for its `shared_sources`
        self._peer_reporter = PeerReporter(window, history)
        self._peers: dict[int, BitMap] = {}  # by producer: the sources that it had at a previous worker
        self._required_peers: dict[int, BitMap] = {}  # the same for those that are incomplete without its report
        self._empty_parts: dict[int, BitMap] = {}  # by producer; see `Batch.empty_parts`
        self._merge_delay = self._min_merge_time = 0.0
        self._merged = BitMap()
        self._pending = BitMap()  # the merged sources that are not covered because a further copy waits
        self._abandoned = BitMap()  # whose copies are held back for good, because their leaf has moved away
        self._selected_sources = BitMap()
        self._united = BitMap()
        self._unresolved = BitMap()  # whose copies differ, and are not united
        self._uncompared = BitMap()  # the sources whose selected row may not reflect `_table`
        self._reply_timeouts: list[tuple[float, BitMap]] = []  # Unix times, for requests about redundant sources
        self._timed_out = BitMap()
        self._acknowledged: dict[int, BitMap] = {}  # by producer: the `CopyConflict.sources` that it has received
        self._acknowledged_final: dict[int, BitMap] = {}  # the same for `final_sources`
        self._lagging: dict[int, BitMap] = {}  # by producer: the sources that have had a LAGGING row, or are overdue
        self._finished: dict[int, BitMap] = {}  # the same for other rows, which are valid in any order of arrival
        self._awaited: dict[int, BitMap] = {}  # by producer: the `awaited_sources` of its next `CopyConflict`
        self._overdue = BitMap()  # divided in the previous window, and without a producer's report in time
        self._final: dict[int, BitMap] = {}  # by producer: the `final_sources` of its next `CopyConflict`
        self._blocked = BitMap()  # by a LAGGING row
        self._lag_waits: list[_LagWait] = []
        self._lag_timed_out = BitMap()
        self._lag_timeout_time = graph.get_wait_limit(window)

    @property
    def next_merge_time(self) -> float:
        times = [time for time, _ in self._reply_timeouts + self._reviews] + (
            [self._merge_time] if self._waiting else []
        )
        times += [min(item.request_time, item.timeout_time) for item in self._held_back]
        times += [min(item[:2]) for item in self._lag_waits if item.sources.intersect(self._blocked)]
        return -math.inf if self._uncompared else min(times, default=math.inf)

    @property
    def prediction_time(self) -> float:
        """The Unix time from which `predict_rows` applies, because the ordinary wait for other producers has ended."""
        if not (self._held_back or self._blocked):
            return math.inf
        return (self._window + 1) * self._graph.window_ms / 1000 + self._merge_delay

    def predict_rows(self) -> Prediction:
        entries = [entry for entry in self._held_back if entry.timeout_time < math.inf]
        silent = BitMap.union(BitMap(), *(entry.sources for entry in entries))
        silent -= self._history.find_divided(range(self._window - 1, self._window))
        return self._predictor.predict_rows([entry.batch for entry in entries], silent, self._blocked)

    def add_claims(self, producer: int, sources: BitMap) -> None:
        self._history.record_claims(producer, self._window, sources)
        self._peer_reporter.record_readings(producer, sources)
        for other, shared in self._history.find_awaited_sources(self._window, sources, {producer: sources}).items():
            self._shared.setdefault(other, BitMap()).update(shared)
            self._conflicts.setdefault(other, BitMap())
        if producer in self._reported:  # a lagging sender's readings can follow a release
            self._reported[producer] -= sources - self._history.get_sent_sources(producer, self._window)

    def add_peers(self, producer: int, peers: PeerSources, required_peers: PeerSources) -> None:
        """Call this before `add_batch` with the same batch."""
        if peers:  # the producer drops its lists of moved sources, also if this worker still has them
            self._history.forget_peers(producer)
        for table, entries in ((self._peers, peers + required_peers), (self._required_peers, required_peers)):
            for peer, sources in entries:
                table.setdefault(peer, BitMap()).update(sources)

    def record_acknowledgement(self, producer: int, conflict: CopyConflict) -> None:
        """`producer` is running, so no timeout may discard the rows that it still owes."""
        self._acknowledged.setdefault(producer, BitMap()).update(conflict.sources)
        if conflict.final_sources:
            self._acknowledged_final.setdefault(producer, BitMap()).update(conflict.final_sources)

    def add_empty_parts(self, producer: int, sources: BitMap) -> None:
        self._empty_parts.setdefault(producer, BitMap()).update(sources)
        self._uncompared |= sources & self._merged

    def delay_merge(self, sources: BitMap, merge_delay: float, wall_time: float) -> None:
        """Let the rows of `sources` wait for producers that began to receive them while their leaf was down."""
        self._waiting_sources |= sources
        self._min_merge_time = self._min_merge_time or self._find_timeout(wall_time, merge_delay)

    def add_batch(self, batch: SourceBatch, merge_delay: float, released: BitMap | None, wall_time: float) -> BitMap:
        """Return the sources of `batch`. Call `merge_due` before reading `selected`."""
        rows = batch.rows
        sources = _create_bitmap(rows["source"])
        if len(sources) != len(rows) or (sources and sources.max() >= self._graph.source_count):
            raise ProtocolError(f"a batch lists a source twice, or one outside 0 to {self._graph.source_count - 1}")
        is_sealed = rows["flags"] & UNSEALED == 0
        self.received |= sources if is_sealed.all() else _create_bitmap(rows["source"][is_sealed])
        is_empty_reply = (rows["flags"] & (UNSEALED | LAGGING) == UNSEALED) & (rows["fingerprint"] == 0)
        sent = _create_bitmap(rows["source"][~is_empty_reply]) if is_empty_reply.any() else sources
        self._history.record_rows(batch.producer, self._window, sent)
        if (rows["flags"] & (UNSEALED | HAS_RAW) == UNSEALED | HAS_RAW).any():
            self._history.record_close(batch.producer, self._window)
        self._record_lag(batch, sources)
        has_readings = rows["fingerprint"] != 0
        held = sources if has_readings.all() else _create_bitmap(rows["source"][has_readings])
        self._peer_reporter.record_readings(batch.producer, held)
        reported = sources
        if not has_readings.all():  # such a row only explains a missing source, and its producer may have readings
            reported = _create_bitmap(
                rows["source"][has_readings | (rows["flags"] & (INCOMPLETE | PARTIAL) != INCOMPLETE)]
            )
        reported = reported | released if released else reported
        self._reported.setdefault(batch.producer, BitMap()).update(reported)
        self._merge_delay = max(self._merge_delay, merge_delay)
        end_time = (self._window + 1) * self._graph.window_ms / 1000
        merge_time = self._merge_time = max(self._merge_time, end_time + merge_delay, self._min_merge_time)
        if awaited := self._find_awaited_sources(sources):
            # The awaited copies must wait with these, even if their producers do not know of the conflict.
            self._waiting_sources |= _create_bitmap(rows["source"][rows["flags"] & CONTESTED > 0])
            taken_over = self._history.find_taken_over(batch.producer, self._window, awaited)
            taken_over |= self._find_recently_divided()
            is_resumed = (rows["flags"] & RESUMED > 0) & _mark_rows(rows, taken_over & awaited)
            is_resumed |= rows["flags"] & moments.REOPENED > 0
            self._resumed.setdefault(batch.producer, BitMap()).update(_create_bitmap(rows["source"][is_resumed]))
            for claimant, diverted in self._history.find_diverted(batch.producer, self._window, awaited).items():
                self._claimants.setdefault(claimant, BitMap()).update(diverted)
                is_resumed |= _mark_rows(rows, diverted)
            if required := _unite_sources(self._find_unreported(self._required_peers, awaited)):
                is_resumed |= _mark_rows(rows, required)
            # Incomplete copies wait too, because their union can be complete.
            is_awaited = _mark_rows(rows, awaited) & (rows["flags"] & PARTIAL == 0)
            is_awaited &= has_readings | (rows["flags"] & INCOMPLETE == 0)
            # After a move, the other producers may get the epoch much later.
            wait_share = 1 if self._find_unreported(self._peers, awaited) else LATE_WAIT_SHARE
            timeout_time = max(merge_time, self._find_timeout(wall_time, wait_share * merge_delay))
            # Producers report their unsealed readings before `merge_time`, but a lagging sender's come later.
            request_time = (wall_time + timeout_time) / 2 if timeout_time > merge_time else math.inf
            is_contested = (rows["flags"] & CONTESTED > 0) | _mark_rows(rows, self._history.contested & awaited)
            if is_contested.any():
                is_contested &= _mark_rows(rows, self._find_open_sources(awaited))
                is_contested &= ~_mark_rows(rows, self._history.find_reliable(batch.producer, awaited))
            contested_time = self._find_contested_time(merge_delay)
            for is_included, time in ((~is_contested, timeout_time), (is_contested, max(timeout_time, contested_time))):
                continued = batch.take_rows((is_awaited & ~is_resumed & is_included).nonzero()[0])
                self._hold_back(continued, request_time, time)
            resumed = batch.take_rows((is_awaited & is_resumed).nonzero()[0])
            self._hold_back(resumed, request_time, math.inf)
            if len(resumed.rows):
                self._long_waits |= _create_bitmap(rows["source"][is_awaited & is_resumed & is_contested])
                self._reviews.append((timeout_time, _create_bitmap(resumed.rows["source"])))
            partial_rows = resumed.rows.copy()
            partial_rows["flags"] |= INCOMPLETE | PARTIAL
            self._merge_batch(resumed._replace(rows=partial_rows))
            self._schedule_merge(batch.take_rows((~is_awaited).nonzero()[0]))
        else:
            self._schedule_merge(batch, sources)
        self._release_copies(reported)
        if reviewed := reported & self._reviewed:
            self._reviews.append((wall_time, reviewed))
        return sources

    def merge_due(self, wall_time: float) -> None:
        if due := [sources for time, sources in self._reviews if time <= wall_time]:
            self._reviews = [entry for entry in self._reviews if entry[0] > wall_time]
            self._review_copies(BitMap.union(BitMap(), *due), wall_time)
        self._extend_timeouts(wall_time)
        if expired := [item.sources for item in self._held_back if item.timeout_time <= wall_time]:
            self._expire_copies(BitMap.union(BitMap(), *expired))
        if self._merge_time <= wall_time:
            waiting, self._waiting = self._waiting, []
            for batch in waiting:
                self._merge_batch(batch)
        for index, item in enumerate(self._held_back):
            if item.request_time <= wall_time:
                for producer, sources in self._find_awaited_producers(item.sources).items():
                    self._conflicts.setdefault(producer, BitMap()).update(sources)
                self._held_back[index] = item._replace(request_time=math.inf)
        while self._reply_timeouts and self._reply_timeouts[0][0] <= wall_time:
            sources = self._reply_timeouts.pop(0)[1]
            sources -= self._find_departed(sources)
            self._timed_out |= sources
            self._uncompared |= sources
        self._advance_lag_waits(wall_time)
        pending = self._find_pending_sources() & self._merged
        self._uncompared |= (pending - self._pending - (self._unresolved - self._timed_out)) | (self._pending - pending)
        self._pending = pending
        if self._uncompared:
            self._compare_copies(wall_time)

    def take_conflicts(self) -> list[tuple[int, CopyConflict]]:
        """Return the pending message for each producer."""
        conflicts = [
            (producer, CopyConflict(self._graph.schema_digest, window, BitMap(), BitMap(), required_peers=required))
            for producer, window, required in self._peer_reporter.list_later_requirements()
        ]
        reports = dict(self._peer_reporter.take_reports(self._reported))
        for producer in reports:
            self._conflicts.setdefault(producer, BitMap())
        while self._conflicts:
            producer, sources = self._conflicts.popitem()
            splits = self._history.list_splits(range(self._window, self._window + 1))
            parts = tuple((count, split & sources & self._united) for count, split in splits)
            split, transient = BitMap.union(BitMap(), *(part for _, part in parts)), sources - self._history.contested
            shared, awaited = self._shared.pop(producer, None), self._awaited.pop(producer, None)
            message = CopyConflict(
                *(self._graph.schema_digest, self._window, sources, split, transient, parts, shared, awaited),
                final_sources=self._final.pop(producer, None),
                redundant_sources=awaited and awaited & self._history.redundant,
                **reports.get(producer, PeerReport())._asdict(),
            )
            conflicts.append((producer, message))
        return conflicts

    def close_window(self) -> None:
        self._predictor.record_outcome(self.selected)
        self._history.forget_differences(self._window + 1 - self._graph.conflict_window_count)

    def _find_timeout(self, wall_time: float, delay: float) -> float:
        """Return the Unix time after `delay`, or after half of the time that remains, but at least MIN_WAIT_SHARE."""
        remaining = self._graph.get_release_time(self._window) - wall_time
        return wall_time + min(delay, max(remaining / 2, MIN_WAIT_SHARE * self._merge_delay))

    def _find_contested_time(self, merge_delay: float) -> float:
        end_time = (self._window + 1) * self._graph.window_ms / 1000
        return min(end_time + CONTESTED_WAIT_FACTOR * merge_delay, self._lag_timeout_time)

    def _find_pending_sources(self) -> BitMap:
        """Return the sources with a row that is not in `_table`. One that has no timeout is there as PARTIAL."""
        held_back = (entry.sources for entry in self._held_back if entry.timeout_time < math.inf)
        waiting = (_create_bitmap(batch.rows["source"]) for batch in self._waiting)
        return BitMap.union(self._abandoned, BitMap(), *held_back, *waiting)

    def _find_departed(self, sources: BitMap) -> BitMap:
        """Return the `sources` whose producers now report to another worker, so that no wait for them times out."""
        if not self._history.departed_leaves:
            return BitMap()
        candidates = convert_bitmap(sources)
        indices, leaves = self._graph.find_edges(candidates)
        return _create_bitmap(candidates[indices[np.isin(leaves, list(self._history.departed_leaves))]])

    def _find_lagging(self, sources: BitMap) -> dict[int, BitMap]:
        """Return, by producer, the `sources` of which it has not sent its last row."""
        return {
            producer: (flagged & sources) - self._finished.get(producer, BitMap())
            for producer, flagged in self._lagging.items()
            if not self._history.is_closed(producer)
        }

    def _start_lag_wait(self, sources: BitMap, wall_time: float) -> None:
        request_time = self._find_timeout(wall_time, LATE_WAIT_SHARE * self._merge_delay)
        request_time = max(request_time, self._find_contested_time(self._merge_delay))
        timeout_time = max(self._lag_timeout_time, request_time + MIN_WAIT_SHARE * self._merge_delay)
        self._lag_waits.append(_LagWait(request_time, timeout_time, sources))

    def _advance_lag_waits(self, wall_time: float) -> None:
        entries, self._lag_waits = self._lag_waits, []
        for entry in entries:
            if entry.request_time <= wall_time:
                lagging = self._find_lagging(entry.sources & self._blocked & self._history.redundant)
                for producer, sources in lagging.items():
                    if sources:
                        self._final.setdefault(producer, BitMap()).update(sources)
                        self._conflicts.setdefault(producer, BitMap())
                # This worker may have stalled past both times.
                timeout_time = max(entry.timeout_time, wall_time + MIN_WAIT_SHARE * self._merge_delay)
                self._lag_waits.append(_LagWait(math.inf, timeout_time, entry.sources))
            elif entry.timeout_time <= wall_time:
                self._lag_timed_out |= entry.sources - self._find_departed(entry.sources)
                for producer, sources in self._find_lagging(entry.sources).items():
                    self._lag_timed_out -= sources & self._acknowledged_final.get(producer, BitMap())
                self._uncompared |= entry.sources & self._blocked
            else:
                self._lag_waits.append(entry)

    def _find_recently_divided(self, requires_union: bool = False) -> BitMap:
        return self._history.find_divided(
            range(self._window - moments.RECENT_WINDOW_COUNT, self._window), requires_union
        )

    def _find_unreported(self, table: dict[int, BitMap], sources: BitMap) -> dict[int, BitMap]:
        shares = ((peer, (shared & sources) - self._reported.get(peer, BitMap())) for peer, shared in table.items())
        return {peer: share for peer, share in shares if share}

    def _find_awaited_producers(self, sources: BitMap) -> dict[int, BitMap]:
        awaited = self._history.find_awaited_sources(self._window, sources, self._reported)
        for peer, share in self._find_unreported(self._peers, sources).items():
            awaited.setdefault(peer, BitMap()).update(share)
        return awaited

    def _find_awaited_sources(self, sources: BitMap) -> BitMap:
        return _unite_sources(self._find_awaited_producers(sources))

    def _find_open_sources(self, sources: BitMap) -> BitMap:
        """Return the `sources` that await a producer that may still have readings to send."""
        awaited = self._find_awaited_producers(sources)
        return _unite_sources({key: share for key, share in awaited.items() if not self._history.has_ended(key)})

    def _review_copies(self, sources: BitMap, wall_time: float) -> None:
        """Give the copies of `sources` their ordinary timeout once the producers that they depend on have reported."""
        required = self._find_unreported(self._required_peers, sources)
        for peer, share in required.items():  # it may have released them at the previous worker
            self._request_last_rows(peer, share - self._reviewed)
        self._reviewed |= sources
        claimants = self._find_unreported(self._claimants, sources)
        dependent = _unite_sources({key: share for key, share in claimants.items() if not self._history.has_ended(key)})
        independent, open_sources = sources - dependent - _unite_sources(required), self._find_open_sources(sources)
        long_timeout_time = max(wall_time, self._find_contested_time(self._merge_delay))
        entries, self._held_back = self._held_back, []
        for entry in entries:
            timed = (entry.sources & independent) - (self._resumed.get(entry.batch.producer, BitMap()) & open_sources)
            if entry.timeout_time < math.inf or not timed:
                self._held_back.append(entry)
                continue
            long = timed & self._long_waits & open_sources
            for share, time in (
                (entry.sources - timed, math.inf),
                (timed - long, wall_time),
                (long, long_timeout_time),
            ):
                indices = _mark_rows(entry.batch.rows, share).nonzero()[0]
                self._hold_back(entry.batch.take_rows(indices), entry.request_time, time)

    def _record_lag(self, batch: SourceBatch, sources: BitMap) -> None:
        flags, rows = batch.rows["flags"], batch.rows
        if (flags & INCOMPLETE).any():
            is_lagging = flags & (PARTIAL | LAGGING) == PARTIAL | LAGGING
            self._lagging.setdefault(batch.producer, BitMap()).update(_create_bitmap(rows["source"][is_lagging]))
            # A row without readings that only explains a missing source can precede further readings.
            sources = _create_bitmap(rows["source"][~is_lagging & ((flags & PARTIAL > 0) | (rows["fingerprint"] != 0))])
        self._finished.setdefault(batch.producer, BitMap()).update(sources)

    def _request_last_rows(self, producer: int, sources: BitMap) -> None:
        if sources:
            self._awaited.setdefault(producer, BitMap()).update(sources)
            self._conflicts.setdefault(producer, BitMap())

    def _hold_back(self, batch: SourceBatch, request_time: float, timeout_time: float) -> None:
        if len(batch.rows):
            sources = _create_bitmap(batch.rows["source"])
            self._held_back.append(_HeldBackBatch(request_time, timeout_time, sources, batch))

    def _release_copies(self, reported: BitMap) -> None:
        """Merge the held back copies of the `reported` sources, unless they await a further producer."""
        entries, self._held_back = self._held_back, []
        for entry in entries:
            if not entry.sources.intersect(reported):
                self._held_back.append(entry)
                continue
            is_awaited = _mark_rows(entry.batch.rows, self._find_awaited_sources(entry.sources))
            self._hold_back(entry.batch.take_rows(is_awaited.nonzero()[0]), *entry[:2])
            self._schedule_merge(released := entry.batch.take_rows((~is_awaited).nonzero()[0]))
            self._abandoned -= _create_bitmap(released.rows["source"]) if self._abandoned else BitMap()

    def _extend_timeouts(self, wall_time: float) -> None:
        """A late copy's wait is short, so it ends only for a producer that has been silent for `_merge_delay`."""
        entries, self._held_back, history = self._held_back, [], self._history
        for entry in entries:
            running, timeout_time = BitMap(), wall_time
            is_due = self._merge_time < entry.timeout_time <= wall_time
            for producer, sources in self._find_awaited_producers(entry.sources).items() if is_due else ():
                silence_time = history.batch_times.get(producer, -math.inf) + self._merge_delay
                if silence_time > wall_time and not history.is_closed(producer):
                    self._request_last_rows(producer, sources)
                    running, timeout_time = running | sources, max(timeout_time, silence_time)
            if not running:
                self._held_back.append(entry)
                continue
            is_running = _mark_rows(entry.batch.rows, running)
            self._hold_back(entry.batch.take_rows(is_running.nonzero()[0]), math.inf, timeout_time)
            self._hold_back(entry.batch.take_rows((~is_running).nonzero()[0]), *entry[:2])

    def _expire_copies(self, sources: BitMap) -> None:
        """Merge all held back copies of `sources` that have a timeout, so that the earliest does not win."""
        departed = self._find_departed(sources)
        self._abandoned |= departed
        divided = sources & self._history.find_divided(range(self._window - 1, self._window))
        for producer, awaited in self._history.find_awaited_sources(self._window, divided, self._reported).items():
            self._lagging.setdefault(producer, BitMap()).update(awaited)
            self._overdue |= awaited
        entries, self._held_back = self._held_back, []
        for entry in entries:
            if entry.timeout_time == math.inf or not entry.sources.intersect(sources):
                self._held_back.append(entry)
                continue
            is_expired = _mark_rows(entry.batch.rows, entry.sources & sources)
            self._hold_back(entry.batch.take_rows((~is_expired).nonzero()[0]), *entry[:2])
            is_departed = _mark_rows(entry.batch.rows, entry.sources & departed)
            self._hold_back(entry.batch.take_rows(is_departed.nonzero()[0]), math.inf, math.inf)
            self._schedule_merge(entry.batch.take_rows((is_expired & ~is_departed).nonzero()[0]))

    def _schedule_merge(self, batch: SourceBatch, sources: BitMap | None = None) -> None:
        """Merge the rows of contested sources at `_merge_time`, and the others now."""
        sources = _create_bitmap(batch.rows["source"]) if sources is None else sources
        is_waiting = batch.rows["flags"] & CONTESTED > 0
        for contested in (self._history.contested, self._waiting_sources):
            if sources.intersect(contested):
                is_waiting |= _mark_rows(batch.rows, sources & contested)
        if is_waiting.any():
            self._waiting.append(batch.take_rows(is_waiting.nonzero()[0]))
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
            or sources.intersect(self._overdue)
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
            is_kept = np.ones(self._graph.source_count, dtype=np.bool_)
            is_kept[convert_bitmap(replaced)] = False
            parts = ((part, is_kept[part.rows["source"]].nonzero()[0]) for part in self.selected)
            self.selected = [part.take_rows(indices) for part, indices in parts if len(indices)]
        self.selected += batches
        self._selected_sources |= sources
        self.change_count += bool(batches)

    def _count_empty_parts(self, sources: IndexArray, recent_windows: range) -> IntArray:
        """Count each source's recent parts that are empty, or none while another recent part has not reported."""
        counts = np.zeros(len(sources), dtype=np.int64)
        parts = self._history.find_parts(recent_windows) if self._empty_parts else {}
        empty = {producer: held & self._empty_parts.get(producer, BitMap()) for producer, held in parts.items()}
        unreported = (
            held - empty[producer] - self._finished.get(producer, BitMap()) for producer, held in parts.items()
        )
        excluded = BitMap.union(BitMap(), *unreported)
        for held in empty.values():
            counts += np.isin(sources, convert_bitmap(held - excluded))
        return counts

    def _compare_copies(self, wall_time: float) -> None:
        sources = convert_bitmap(self._uncompared)
        part_counts = np.zeros(len(sources), dtype=np.int64)
        recent_windows = range(self._window + 1 - self._graph.conflict_window_count, self._window)
        for count, split in self._history.list_splits(recent_windows):
            np.maximum.at(part_counts, sources.searchsorted(convert_bitmap(split & self._uncompared)), count)
        empty_counts = self._count_empty_parts(sources, recent_windows)
        lagging = self._find_lagging(self._uncompared)
        all_lagging = _unite_sources(lagging)
        unverified = self._overdue | self._find_recently_divided(requires_union=True)
        awaited = all_lagging - self._lag_timed_out
        waits = Waits(self._timed_out, self._acknowledged, all_lagging, awaited, unverified, self._pending)
        comparison = self._table.compare_copies(self._uncompared, part_counts, empty_counts, waits)
        if comparison.blocked_rows and mark_predicted_operators(self._graph).any():
            self._predictor.record_blocked(comparison.blocked_rows)
        blocked = _create_bitmap(sources[comparison.is_blocked])
        if added := blocked - self._blocked:
            self._start_lag_wait(added, wall_time)
            for producer, producer_sources in lagging.items():
                self._request_last_rows(producer, producer_sources & added)
        self._blocked = (self._blocked - self._uncompared) | blocked
        changed = BitMap.union(BitMap(), *(_create_bitmap(batch.rows["source"]) for batch in comparison.changes))
        self._select_rows(comparison.changes, changed)
        self._history.redundant |= _create_bitmap(sources[comparison.is_redundant])
        self._unresolved -= self._uncompared
        self._uncompared = _create_bitmap(sources[comparison.is_deferred])
        if comparison.differs.any():
            self._record_differences(sources, comparison, wall_time)

    def _record_differences(self, sources: IndexArray, comparison: Comparison, wall_time: float) -> None:
        history, united = self._history, _create_bitmap(sources[comparison.is_united])
        unresolved = _create_bitmap(sources[comparison.differs]) - united
        self._united = (self._united | united) - unresolved
        self._unresolved |= unresolved
        history.redundant -= _create_bitmap(sources[comparison.is_united & ~comparison.is_redundant])
        history.record_divided(
            _create_bitmap(sources[comparison.differs & ~comparison.is_redundant]), self._window, united
        )
        transient = history.record_handover(_create_bitmap(sources[comparison.is_handover]), self._window)
        for count in np.unique(comparison.part_counts[comparison.differs]).tolist():
            differing = _create_bitmap(sources[comparison.differs & (comparison.part_counts == count)])
            history.record_difference(differing - transient, self._window, count)
        split = _create_bitmap(sources[comparison.part_counts > 0])
        for producer, differing_sources in comparison.differing_sources.items():
            history.record_parts(producer, self._window, _create_bitmap(differing_sources) & split)
            if requested := _create_bitmap(differing_sources) - self._uncompared - (transient & united):
                self._conflicts.setdefault(producer, BitMap()).update(requested)
        for producer, lacking_sources in comparison.lacking_sources.items():
            self._peer_reporter.record_lacking(producer, lacking := _create_bitmap(lacking_sources))
            history.record_lacking(producer, self._window, lacking)
        for _, pending in self._reply_timeouts:
            pending.difference_update(united)
        # A redundant producer that fails between its PARTIAL copy and its reply must not block a sealed copy.
        if pending := (unresolved & history.redundant) - self._timed_out - self._uncompared:
            self._reply_timeouts.append((self._find_timeout(wall_time, self._merge_delay), pending))
