"""Decides which readings a producer accepts and when a source's window is sealed. Reads no clock.

A source-window is sealed once the event time of each of its metrics has passed its end plus the allowed lateness, or
the watermark has reached its end. It is incomplete if a metric was first observed after its start, if the source had a
gap since then, or if it lacks readings that were refused before it was sealed. The clock only refuses readings and
discards expired windows.

A leaf may unite an unsealed window with another producer's copy. Once it has been sent a final copy, which is one that
it asked for and that is not LAGGING, further readings are late. After any other report that is not LAGGING, a further
reading causes a new copy.
"""

import copy
from typing import NamedTuple

import numpy as np

from ridethrough.client.producer import kernels
from ridethrough.client.producer.kernels import NEVER, OutcomeArray
from ridethrough.client.producer.overdue import OverdueSources
from ridethrough.client.producer.reading_log import ReadingLog, ReducedWindow, extend_array
from ridethrough.client.producer.refusals import RefusalTable
from ridethrough.client.producer.reports import ProducerCounters, SendReport, describe_timestamp_unit
from ridethrough.client.producer.snapshots import SnapshotTracker
from ridethrough.model.arrays import (
    NO_INDICES,
    BoolArray,
    FloatArray,
    IndexArray,
    IntArray,
    compute_offsets,
    take_ranges,
)
from ridethrough.model.compiled_graph import MAX_LEAD_MS, Catalog, CompiledGraph
from ridethrough.model.errors import InvalidInputError, RidethroughError
from ridethrough.model.pipeline import MAX_BUFFERED_READINGS, MAX_WINDOW_READINGS
from ridethrough.operators.moments import (
    COMPLETENESS_FLAGS,
    CONTESTED,
    HAS_RAW,
    INCOMPLETE,
    IS_EXPECTED,
    LAGGING,
    MOMENT_COUNT,
    PARTIAL,
    REOPENED,
    RESUMED,
    UNSEALED,
    SourceRows,
    compute_flags,
    create_rows,
)

_SAMPLING_PERIOD = 4  # in windows; each comparison costs the other producer's raw readings
_OUTCOME_NAMES = {
    kernels.ACCEPTED: "accepted",
    kernels.LATE: "late",
    kernels.FUTURE: "future",
    kernels.NON_FINITE: "non_finite",
    kernels.OUT_OF_RANGE: "out_of_range",
    kernels.DUPLICATE: "duplicate",
    kernels.UNKNOWN: "unknown",
    kernels.REMOVED: "removed",
}


class SealedWindow(NamedTuple):
    window: int
    rows: SourceRows  # with the producer's own source indices
    readings: FloatArray  # of the rows with HAS_RAW
    reading_starts: IntArray
    is_snapshot: bool = False  # an additional copy, whose delivery no caller is promised
    is_handover: bool = False  # a snapshot that workers store and replay after the producer has closed

    def reorder_metrics(self, order: IntArray) -> "SealedWindow":
        """`order` has the previous index of each metric."""
        rows, raw_counts = self.rows.copy(), self.rows["counts"] * (self.rows["flags"] & HAS_RAW > 0)[:, None]
        rows["counts"], rows["moments"] = self.rows["counts"][:, order], self.rows["moments"][:, order]
        if not raw_counts.any():
            return self._replace(rows=rows)
        starts = (self.reading_starts[:, None] + raw_counts.cumsum(axis=1) - raw_counts)[:, order].ravel()
        lengths = raw_counts[:, order].ravel()
        readings = take_ranges(self.readings, starts[lengths > 0], lengths[lengths > 0])
        return self._replace(rows=rows, readings=readings, reading_starts=compute_offsets(raw_counts.sum(axis=1))[:-1])

    def update_flags(self, catalog: Catalog, pipeline_indices: IntArray) -> None:
        """Judge the rows' completeness by another pipeline version with the same metrics."""
        rows, sources = self.rows, pipeline_indices[self.rows["source"]]
        is_judged = (sources >= 0) & rows["counts"].any(axis=1)
        is_judged &= rows["flags"] & PARTIAL == 0
        is_absent = rows["counts"] == 0
        is_expected = _mark_expected_metrics(catalog, sources, rows["counts"].shape[1])
        rows["moments"][..., IS_EXPECTED][is_absent] = is_expected[is_absent]
        flags = compute_flags(rows["counts"], rows["moments"], catalog.get_rate_counts(sources))
        rows["flags"] = np.where(is_judged, rows["flags"] & ~np.uint16(COMPLETENESS_FLAGS) | flags, rows["flags"])


def _mark_expected_metrics(catalog: Catalog, sources: IntArray, metric_count: int) -> BoolArray:
    """Return a row for each of `sources`, which are indices into `catalog`, or -1."""
    is_expected = (sources >= 0)[:, None].repeat(metric_count, axis=1)
    if catalog.has_metrics is not None:
        is_expected &= catalog.has_metrics.reshape(-1, metric_count)[sources]
    return is_expected


class WindowSealer:
    """Source indices are the producer's own. `set_sources` must be called before any reading is added."""

    def __init__(
        self, graph: CompiledGraph, allowed_lateness_ms: int, max_lead_ms: int, counters: ProducerCounters
    ) -> None:
        self.graph = graph
        self._window_ns = graph.window_ms * 1_000_000
        self._lead_ns = int(max_lead_ms * 1_000_000)
        self._counters = counters
        self._log = ReadingLog(graph.is_angle, self._window_ns, min(int(allowed_lateness_ms * 1_000_000), NEVER // 4))
        self._refusals = RefusalTable(self._window_ns, len(graph.metrics))
        self._overdue = OverdueSources()
        self._snapshots = SnapshotTracker(self._window_ns)
        self._has_own_watermarks = np.zeros(0, dtype=np.bool_)
        self._first_watermarks = NO_INDICES  # by source, in nanoseconds, without forwarded ones
        self._buffered_count = 0
        self._collected: list[SealedWindow] = []  # before the caller asked for them
        self._is_removed = np.zeros(0, dtype=np.bool_)
        self._rate_counts = np.zeros((0, 2), dtype=np.int64)
        self._gap_ends = NO_INDICES  # by source, in nanoseconds: no window that starts earlier is whole

    def set_sources(self, graph: CompiledGraph, catalog: Catalog, pipeline_indices: IntArray, wall_time: float) -> None:
        """Adopt a pipeline version. `pipeline_indices` maps to its sources, with -1 for one that it has removed."""
        if graph.deadline_ms > self.graph.deadline_ms:  # readings of the expired windows have been refused
            self._log.seal_until(np.arange(len(self._gap_ends)), self._find_expiry(wall_time))
        if self._log.has_sealed_windows:
            self._collected = self.collect_sealed(wall_time)
            for sealed in self._collected:
                sealed.update_flags(catalog, pipeline_indices)
        was_expected = self._log.arrays.is_expected.reshape(-1, len(graph.metrics))
        self.graph, self._is_removed = graph, pipeline_indices < 0
        source_count = len(pipeline_indices)
        is_expected = _mark_expected_metrics(catalog, pipeline_indices, len(graph.metrics))
        needs_raw = graph.mark_sources(graph.needs_raw_readings)[pipeline_indices]
        self._log.set_sources(is_expected, needs_raw, graph.deadline_ms * 1_000_000)
        self._rate_counts = catalog.get_rate_counts(pipeline_indices)
        self._gap_ends = extend_array(self._gap_ends, source_count)
        restored = np.flatnonzero((is_expected[: len(was_expected)] & ~was_expected).any(axis=1))
        np.maximum.at(self._gap_ends, restored, int(wall_time * 1e9))
        self._overdue.set_source_count(source_count)
        self._snapshots.set_source_count(source_count)
        self._has_own_watermarks = extend_array(self._has_own_watermarks, source_count)
        self._first_watermarks = extend_array(self._first_watermarks, source_count, NEVER)

    def reorder_metrics(self, order: IntArray) -> None:
        """`order` has the previous index of each metric. Call this between `collect_sealed` and `set_sources`."""
        self._log.reorder_metrics(order)
        self._refusals.reorder_metrics(order)

    @property
    def has_claims(self) -> bool:
        return self._overdue.has_claims

    @property
    def has_awaited_sources(self) -> bool:
        return bool(self._overdue.awaited_sources)

    @property
    def has_stale_sources(self) -> bool:
        return self._snapshots.has_stale_sources

    @property
    def has_sealed_windows(self) -> bool:
        return self._log.has_sealed_windows or bool(self._collected)

    @property
    def clock_seal_time(self) -> float:
        """The Unix time from which `advance_clock` may seal a window without any further reading."""
        return self._log.clock_seal_time / 1e9

    def list_observed_sources(self) -> IntArray:
        return np.flatnonzero((self._log.arrays.first_observed != NEVER).any(axis=1))

    def find_first_windows(self) -> IntArray:
        """Return, by source, the first window that was observed from its start."""
        return -(-self._log.find_observation_starts(np.arange(len(self._gap_ends))) // self._window_ns)

    def find_input_ends(self) -> IntArray:
        """Return, by source, the time before which a sealer that replaces this one would lack readings."""
        return np.maximum(self._log.find_newest_times(np.arange(len(self._gap_ends))) + 1, self._gap_ends)

    def inherit_readings(self, previous: "WindowSealer") -> None:
        """Take the unsealed readings of the metrics that remain, which another producer's copies may lack.

        `previous` has the same `window_ms`. Call this before `set_sources`, and `inherit_windows` after it.
        """
        added = [metric for metric in self.graph.metrics if metric not in previous.graph.metrics]
        metrics, self._log = [*previous.graph.metrics, *added], copy.copy(previous._log)
        self._log.extend_metrics(len(added))
        self._log.reorder_metrics(np.array([metrics.index(metric) for metric in self.graph.metrics]))
        self._log.arrays = self._log.arrays._replace(is_angle=self.graph.is_angle)
        self._buffered_count = previous._buffered_count

    def inherit_windows(self, previous: "WindowSealer") -> None:
        """Keep closed what `previous` has sealed, and cover no window of which it had readings."""
        self.invalidate_windows(previous.find_input_ends())
        closed_until = np.maximum(previous._log.arrays.sealed_until, previous._log.arrays.final_until)
        self._log.seal_until(np.arange(len(previous._gap_ends)), closed_until)

    def count_buffered_readings(self) -> int:
        headers = self._log.arrays.headers
        return int((headers[:, kernels.END] - headers[:, kernels.HEAD] + headers[:, kernels.FOLDED_COUNT]).sum())

    def add_readings(
        self,
        sources: IndexArray,
        timestamps: IntArray,
        values: FloatArray,
        metrics: IndexArray | int,
        wall_time: float,
        is_forwarded: bool = False,
    ) -> SendReport:
        """Accept the valid readings. Lateness is judged against the state before this call."""
        lengths = [len(sources), len(timestamps), len(values), *np.shape(metrics)]
        if min(lengths) != max(lengths):
            raise InvalidInputError(f"the columns must have equal lengths, got {', '.join(map(str, lengths))}")
        if self._buffered_count + len(sources) > MAX_BUFFERED_READINGS:
            self._check_buffer_limit(len(sources))
        now_ns, earliest = int(wall_time * 1e9), self._find_expiry(wall_time)
        # An adapter declares its input's gaps, so its late readings are observations, as far back as a replay starts.
        observable = earliest - (self._lead_ns + self._window_ns if is_forwarded else 0)
        time_limits = observable, earliest, now_ns, now_ns + self._lead_ns
        outcomes, changed = self._log.insert_readings(sources, metrics, timestamps, values, time_limits)
        self._overdue.record_arrival(changed, self._log.arrays, now_ns)
        self._overdue.record_later_readings(sources, timestamps, outcomes, changed, self._log.arrays)
        self._snapshots.record_readings(sources, timestamps, outcomes)
        self._buffered_count += len(sources)
        if not np.count_nonzero(outcomes):
            self._counters.accepted += len(sources)
            return SendReport(len(sources), 0, 0, 0, NO_INDICES)
        self._mark_removed(outcomes, sources, np.minimum(timestamps, time_limits[3]))
        series = sources.astype(np.int64) * len(self.graph.metrics) + metrics
        self._record_refusals(outcomes, series, timestamps, earliest, now_ns)
        late = (outcomes == kernels.LATE).nonzero()[0]
        recent = late[timestamps[late] >= earliest - self._window_ns]
        self._overdue.record_continuation(sources[recent], timestamps[recent] // self._window_ns + 1)
        totals = np.bincount(outcomes, minlength=len(_OUTCOME_NAMES)).tolist()
        counts = {name: totals[outcome] for outcome, name in _OUTCOME_NAMES.items()}
        for name, count in counts.items():
            setattr(self._counters, name, getattr(self._counters, name) + count)
        hint = describe_timestamp_unit(int(timestamps[late].min()), now_ns) if len(late) else ""
        return SendReport(**counts, refused=outcomes.nonzero()[0], hint=hint)

    def advance_watermark(
        self, timestamps: IntArray | int, sources: IndexArray, wall_time: float, is_forwarded: bool = False
    ) -> None:
        """`is_forwarded` means that the watermark's sender may have given earlier readings to another producer."""
        for timestamp_ns in (int(np.min(timestamps)), int(np.max(timestamps))) if np.size(timestamps) else ():
            lead_ns = timestamp_ns - int(wall_time * 1e9)
            if hint := describe_timestamp_unit(timestamp_ns, int(wall_time * 1e9)):
                raise InvalidInputError(f"the watermark's {hint}")
            if lead_ns > self._lead_ns + self._window_ns or timestamp_ns < 0:
                raise InvalidInputError(
                    f"timestamp_ns {timestamp_ns} is {lead_ns / 1e9:.1f} s from the fleet's time; a watermark may "
                    f"lead it by max_lead_ms plus one window ({(self._lead_ns + self._window_ns) / 1e9:g} s)"
                )
        self._has_own_watermarks[sources] |= not is_forwarded
        if not is_forwarded:
            np.minimum.at(self._first_watermarks, sources, timestamps)
        next_windows = np.broadcast_to(-(-timestamps // self._window_ns), len(sources))
        start_times, lateness_ns = next_windows * self._window_ns, self._log.arrays.lateness_ns
        is_prompt = (start_times + lateness_ns >= int(wall_time * 1e9)) & (start_times - lateness_ns <= timestamps)
        self._overdue.record_continuation(sources[is_prompt], next_windows[is_prompt])
        self._log.record_observation(sources, timestamps)
        self._log.seal_until(sources, timestamps)

    def declare_gap(self, until_ns: IntArray | int, sources: IndexArray, wall_time: float) -> None:
        """Readings of `sources` before `until_ns` may be missing, so no earlier unsealed window is whole."""
        if self._log.has_sealed_windows:  # those were whole
            self._collected = self.collect_sealed(wall_time)
        np.maximum.at(self._gap_ends, sources, until_ns)

    def invalidate_windows(self, until_ns: IntArray) -> None:
        """No uncollected window that starts before `until_ns`, by source, is whole."""
        np.maximum.at(self._gap_ends, np.arange(len(until_ns)), until_ns)

    def advance_clock(self, wall_time: float) -> None:
        self._log.advance_clock(int(wall_time * 1e9))

    def end_input(self, wall_time: float) -> None:
        """No further reading can refute a series' newest timestamp."""
        self._log.confirm_jumps(int(wall_time * 1e9))

    def discard_expired(self, wall_time: float) -> None:
        """Close the windows that are past their deadline. `collect_sealed` then drops them."""
        earliest = self._find_expiry(wall_time)
        self._log.seal_until((self._log.arrays.oldest_times < earliest).nonzero()[0], earliest)
        self._overdue.discard_windows(earliest // self._window_ns)
        self._snapshots.discard_windows(earliest // self._window_ns)
        self._refusals.discard_windows(earliest // self._window_ns)

    def collect_claims(self) -> dict[int, IntArray]:
        """Return the sources for `Batch.claimed`, by window."""
        return self._overdue.take_claims(self._log.arrays)

    def renew_claims(self, sources: IntArray) -> dict[int, IntArray]:
        """Like `collect_claims`, for all of `sources` that have unsealed readings."""
        return self._overdue.renew_claims(sources[self._log.arrays.oldest_times[sources] != NEVER], self._log.arrays)

    def record_request(self, window: int, sources: IntArray) -> None:
        """A leaf has asked for the readings of `sources`, which `copy_requested_readings` returns if unsealed."""
        self._overdue.record_request(window, sources)

    def record_awaited(self, window: int, sources: IntArray) -> None:
        """A leaf waits for the last rows of `sources`, which `copy_awaited_readings` returns if unsealed."""
        self._overdue.record_awaited(window, sources)

    def record_combined(self, window: int, sources: IntArray) -> None:
        """A leaf can cover `sources` with another producer's sealed copy and a PARTIAL one from this producer."""
        self._snapshots.record_combined(window, sources)

    def describe_stale_readings(self, wall_time: float) -> list[SealedWindow]:
        """Return UNSEALED rows that replace stale reports. Call `copy_requested_readings` afterwards."""
        copies = []
        for window, sources in self._snapshots.take_stale().items():
            copies += self._copy_window(window, self._overdue.renew_requests(window, sources), UNSEALED, wall_time)
        return copies

    def copy_requested_readings(self, wall_time: float) -> list[SealedWindow]:
        requests = self._overdue.take_requests().items()
        return [item for window, sources in requests for item in self._copy_window(window, sources, HAS_RAW, wall_time)]

    def copy_awaited_readings(self, wall_time: float) -> list[SealedWindow]:
        """Return a row for each awaited source that no longer lags. The others' first readings count as requested."""
        copies = []
        for window, sources in self._overdue.take_awaited().items():
            is_lagging = self._log.mark_lagging(sources, (window + 1) * self._window_ns, int(wall_time * 1e9))
            copies += self._copy_window(window, sources[~is_lagging], HAS_RAW, wall_time, has_empty_rows=True)
            self._overdue.record_awaited(window, lagging := sources[is_lagging])
            self.record_request(window, lagging[self._log.find_newest_times(lagging) >= window * self._window_ns])
        return copies

    def select_overdue_sources(self, window: int, sources: IntArray) -> IntArray:
        """Return the `sources` whose sender, at its latest lag, reaches the end of `window` after a leaf's wait.

        Those without a reading of it are sampled in turn, because only readings show whether they are still redundant.
        """
        sources = sources[self._log.mark_overdue(sources)]
        has_readings = self._log.find_newest_times(sources) >= window * self._window_ns
        return sources.compress(has_readings | (sources % _SAMPLING_PERIOD != window % _SAMPLING_PERIOD))

    def copy_final_readings(self, window: int, sources: IntArray, wall_time: float) -> list[SealedWindow]:
        """Return the last rows of those of `sources` that have not sealed `window`, even if they are lagging."""
        sources = sources[self._log.arrays.sealed_until[sources] < (window + 1) * self._window_ns]
        return self._copy_window(window, sources, HAS_RAW, wall_time, has_empty_rows=True, is_final=True)

    def describe_unsealed_readings(self, window: int, wall_time: float) -> list[SealedWindow]:
        """Return UNSEALED rows, without raw readings, of the sources that have not sealed `window` and may never."""
        sources, end_ns = np.arange(len(self._gap_ends)), (window + 1) * self._window_ns
        # A source that will never seal in time shows only by its first readings whether it is redundant.
        sampled = sources[window % _SAMPLING_PERIOD :: _SAMPLING_PERIOD]
        never_sealed = sampled[self._log.mark_lagging(sampled, end_ns, end_ns + self._log.arrays.deadline_ns)]
        self._overdue.record_awaited(
            window, never_sealed[self._log.find_newest_times(never_sealed) < end_ns - self._window_ns]
        )
        return self._copy_window(window, sources, UNSEALED, wall_time)

    def copy_unsealed_readings(self, wall_time: float) -> list[SealedWindow]:
        """Return UNSEALED rows, with raw readings, of each open window."""
        buffered, copies = np.flatnonzero(self._log.arrays.oldest_times != NEVER), []
        for window, sources, reduced in self._log.peek_windows(buffered, self.graph.find_first_open_window(wall_time)):
            rows = self._create_partial_rows(sources, reduced, UNSEALED | HAS_RAW)
            starts = compute_offsets(reduced.raw_counts)[:-1]
            copies.append(SealedWindow(window, rows, reduced.readings, starts, is_snapshot=True, is_handover=True))
        return copies

    def _create_partial_rows(self, sources: IntArray, reduced: ReducedWindow, flags: int) -> SourceRows:
        rows = self._create_rows(sources, reduced, totals := reduced.counts.sum(axis=1))
        rows["flags"] = INCOMPLETE | PARTIAL | np.where(totals, flags & (rows["flags"] | UNSEALED), UNSEALED)
        return rows

    def _copy_window(
        self,
        window: int,
        sources: IntArray,
        flags: int,
        wall_time: float,
        has_empty_rows: bool = False,
        is_final: bool = False,
    ) -> list[SealedWindow]:
        """Return at most one snapshot, whose PARTIAL rows also have `flags`.

        A source without readings gets an UNSEALED row if it is LAGGING at `wall_time`, or with `has_empty_rows`.
        """
        end_ns = (window + 1) * self._window_ns
        is_lagging = self._log.mark_lagging(sources, end_ns, int(wall_time * 1e9))
        if is_final:
            is_lagging &= ~self._snapshots.mark_combined(window, sources)
        if end_ns <= wall_time * 1e9:
            self._snapshots.record_report(window, sources[~is_lagging])
        is_copied = (self._log.arrays.oldest_times[sources] < end_ns) | is_lagging | has_empty_rows
        if not len(sources := sources[is_copied]):
            return []
        reduced, is_lagging = self._log.peek_window(sources, window * self._window_ns), is_lagging[is_copied]
        rows = self._create_partial_rows(sources, reduced, flags)
        rows["flags"][is_lagging] |= LAGGING
        is_sent = reduced.counts.any(axis=1) | is_lagging | has_empty_rows
        self._snapshots.record_rows(window, sources[is_sent], is_lagging[is_sent])
        if flags & HAS_RAW and end_ns <= wall_time * 1e9:
            final_sources = sources[is_sent & ~is_lagging & self._snapshots.mark_combined(window, sources)]
            np.maximum.at(self._log.arrays.final_until, final_sources, end_ns)
        readings = reduced.readings if flags & HAS_RAW else np.zeros((0, 2))
        starts = compute_offsets(reduced.raw_counts)[:-1][is_sent]
        return [SealedWindow(window, rows[is_sent], readings, starts, is_snapshot=True)] if is_sent.any() else []

    def collect_overdue(self, window: int) -> tuple[SealedWindow, IntArray]:
        """Return `incomplete` rows for sources that send but cannot seal `window`, and those for `Batch.released`."""
        sources = self._overdue.take_incomplete(window, self._log.arrays)
        counts = np.zeros((len(sources), len(self.graph.metrics)), dtype=np.int64)
        rows = create_rows(sources, counts, np.zeros((*counts.shape, MOMENT_COUNT)), self.graph.is_angle)
        rows["flags"] = INCOMPLETE
        incomplete = SealedWindow(window, rows, np.zeros((0, 2)), np.zeros(len(rows), dtype=np.int64))
        return incomplete, self._overdue.list_released(window, self._log.arrays)

    def collect_empty_parts(self, sources: IntArray, first_window: int, end_windows: IntArray) -> dict[int, IntArray]:
        """Return, by window, the `sources` that are sealed and whole without a reading. Follows `collect_sealed`.

        Each source's windows range from `first_window` to its entry in `end_windows`.
        """
        if not len(sources):
            return {}
        whole_times = np.maximum(self._log.find_observation_starts(sources), self._gap_ends[sources])
        starts = np.maximum(-(-whole_times // self._window_ns), first_window)
        ends = np.minimum(self._log.arrays.sealed_until[sources] // self._window_ns, end_windows)
        empty = self._overdue.take_empty_windows(sources, starts, ends).items()
        return {window: listed[~self._refusals.mark_refused(window, listed)] for window, listed in empty}

    def collect_sealed(self, wall_time: float) -> list[SealedWindow]:
        """Remove and return the newly sealed source-windows that are not past their deadline."""
        self._log.has_sealed_windows, arrays = False, self._log.arrays
        collected, self._collected = self._collected, []
        sources = (arrays.oldest_times < arrays.sealed_until).nonzero()[0]
        while len(sources):
            next_times = arrays.oldest_times[sources]
            is_pending = next_times < arrays.sealed_until[sources]
            if len(sources := sources[is_pending]):
                windows = next_times[is_pending] // self._window_ns
                sealed = self._remove_window(int(windows.min()), sources[windows == windows.min()], wall_time)
                collected += [sealed] if len(sealed.rows) else []
        return collected

    def _find_expiry(self, wall_time: float) -> int:
        """Return the start of the first window that is not past its deadline, in nanoseconds."""
        return self.graph.find_first_open_window(wall_time) * self._window_ns

    def _remove_window(self, window: int, sources: IntArray, wall_time: float) -> SealedWindow:
        start_ns = window * self._window_ns
        earliest = self._find_expiry(wall_time)
        is_truncated = self._refusals.mark_truncated(window, sources, self._log.has_readings, int(wall_time * 1e9))
        is_resumed = self._mark_resumed(window, sources)
        is_reopened = self._overdue.mark_new_since(sources, start_ns) & (self._first_watermarks[sources] > start_ns)
        if is_reopened.any():
            is_reopened &= self._log.mark_late_starts(sources, start_ns)
        reduced = self._log.remove_window(sources, start_ns)
        observed_times = self._log.find_observation_starts(sources)
        totals = reduced.counts.sum(axis=1)
        is_whole = (np.maximum(observed_times, self._gap_ends[sources]) <= start_ns) & (start_ns >= earliest)
        is_whole &= ~is_truncated
        rows = self._create_rows(sources, reduced, totals)
        rows["flags"][is_resumed] |= RESUMED
        rows["flags"][is_reopened & (~is_resumed | self._has_own_watermarks[sources])] |= REOPENED
        self._overdue.record_window(window, sources[totals > 0], has_expired=start_ns < earliest)
        self._overdue.record_arrival(sources, self._log.arrays, int(wall_time * 1e9))
        is_sent = (totals > 0) & (start_ns >= earliest)
        self._counters.unsealed += int(totals[~is_whole].sum())
        self._counters.incomplete_source_windows += int(
            np.count_nonzero(rows["flags"][is_sent & is_whole] & INCOMPLETE)
        )
        # Another producer's copy may lack these readings. CONTESTED without HAS_RAW says that they have been reduced.
        if len(partial := (~is_whole | (reduced.counts.max(axis=1) > MAX_WINDOW_READINGS)).nonzero()[0]):
            rows["flags"][partial] = (
                INCOMPLETE | PARTIAL | np.where(rows["flags"][partial] & HAS_RAW, HAS_RAW, CONTESTED)
            )
            rows["counts"][partial] = np.minimum(reduced.counts[partial], MAX_WINDOW_READINGS)
        starts = compute_offsets(reduced.raw_counts)[:-1]
        return SealedWindow(window, rows if is_sent.all() else rows[is_sent], reduced.readings, starts[is_sent])

    def _mark_resumed(self, window: int, sources: IntArray) -> BoolArray:
        """Mark the `sources` whose first readings of `window` may have gone to another producer.

        An application's own watermark refutes that only if the first reading is not late, and either the watermark
        came at the window's start or that reading is replayed.
        """
        start_ns, arrays = window * self._window_ns, self._log.arrays
        is_new = self._overdue.mark_interrupted(window, sources) & (arrays.oldest_times[sources] > start_ns)
        if not is_new.any():
            return is_new
        is_resumed = is_new & ~self._overdue.mark_continued(window, sources)
        if len(indices := (is_new & self._has_own_watermarks[sources]).nonzero()[0]):
            is_resumed[indices] &= ~self._overdue.mark_replayed(sources[indices], arrays)
            is_resumed[indices] |= self._log.mark_late_starts(sources[indices], start_ns)
        return is_resumed

    def _create_rows(self, sources: IntArray, reduced: ReducedWindow, totals: IntArray) -> SourceRows:
        rows = create_rows(sources, reduced.counts, reduced.moments, self.graph.is_angle)
        flags = compute_flags(reduced.counts, reduced.moments, self._rate_counts[sources])
        rows["flags"], rows["fingerprint"] = flags | HAS_RAW * (reduced.raw_counts == totals), reduced.fingerprints
        return rows

    def _check_buffer_limit(self, added_count: int) -> None:
        """`_buffered_count` is an upper bound, which this replaces with the exact count."""
        headers = self._log.arrays.headers
        self._buffered_count = int((headers[:, kernels.END] - headers[:, kernels.HEAD]).sum())
        if self._buffered_count + added_count > MAX_BUFFERED_READINGS:
            raise RidethroughError(
                f"{self._buffered_count} unsealed readings plus {added_count} exceed the limit of "
                f"{MAX_BUFFERED_READINGS}"
            )

    def _record_refusals(
        self, outcomes: OutcomeArray, series: IntArray, timestamps: IntArray, earliest: int, now_ns: int
    ) -> None:
        """Record the refusals that affect an open window, and replace each FOLDED outcome with LATE."""
        sources, is_folded = series // len(self.graph.metrics), outcomes == kernels.FOLDED
        is_open = (timestamps >= earliest) & (timestamps <= now_ns + MAX_LEAD_MS * 10**6 + self._window_ns)
        is_invalid = is_open & ((outcomes == kernels.NON_FINITE) | (outcomes == kernels.OUT_OF_RANGE))
        self._overdue.record_invalid_values(sources[is_invalid], timestamps[is_invalid] // self._window_ns)
        self._refusals.record_permanent(sources[is_open & is_folded], timestamps[is_open & is_folded])
        rows = (is_open & (outcomes == kernels.FUTURE)).nonzero()[0]
        outcomes[is_folded] = kernels.LATE
        if len(rows) and self._refusals.is_full:
            np.maximum.at(self._gap_ends, sources[rows], timestamps[rows] + 1)
        elif len(rows):
            is_distant = timestamps[rows] - self._log.find_newest_times(sources[rows]) > self._lead_ns
            self._refusals.record_readings(series[rows], timestamps[rows], is_distant)

    def _mark_removed(self, outcomes: OutcomeArray, sources: IndexArray, timestamps: IntArray) -> None:
        """A removed source may return, and then has a gap where its readings were refused."""
        rows = ((outcomes == kernels.UNKNOWN) & (sources >= 0) & (sources < len(self._is_removed))).nonzero()[0]
        rows = rows[self._is_removed[sources[rows]]]
        outcomes[rows] = kernels.REMOVED
        np.maximum.at(self._gap_ends, sources[rows], timestamps[rows] + 1)
