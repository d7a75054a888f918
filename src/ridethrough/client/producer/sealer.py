"""Decides which readings a producer accepts and when a source's window is sealed. Reads no clock.

A source-window is sealed once the event time of each of its metrics has passed its end plus the allowed lateness, or
the watermark has reached its end. It is incomplete if a metric was first observed after its start, if the source had a
gap since then, or if it lacks readings that were refused before it was sealed. Unless a watermark has reached its end,
it is also incomplete if a jump (see `kernels`) omits its last readings, or any readings that a replica may have. The
clock only refuses readings and discards expired windows.
"""

import copy
from typing import NamedTuple

import numpy as np

from ridethrough.client.producer import kernels
from ridethrough.client.producer.kernels import NEVER
from ridethrough.client.producer.reading_log import ReadingLog, ReducedWindow, extend_array
from ridethrough.client.producer.refusals import RefusalTable
from ridethrough.client.producer.reports import (
    Outcome,
    OutcomeArray,
    ProducerCounters,
    SendReport,
    count_outcomes,
    create_report,
    describe_timestamp_unit,
)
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
    HAS_RAW,
    INCOMPLETE,
    IS_EXPECTED,
    PARTIAL,
    SourceRows,
    compute_flags,
    create_rows,
)


class SealedWindow(NamedTuple):
    window: int
    rows: SourceRows  # with the producer's own source indices
    readings: FloatArray  # of the rows with HAS_RAW
    reading_starts: IntArray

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
        self._watermarks = NO_INDICES  # by source, in nanoseconds
        self._replay_ends = NO_INDICES  # the same, from `require_replay`
        self._has_replicas = np.zeros(0, dtype=np.bool_)
        self._reported_ends = NO_INDICES  # by source: the window after the last that was collected, empty or not
        self._empty_sources: dict[int, list[IntArray]] = {}  # by window, until `take_empty_sources`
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
        self._log.set_sources(is_expected, needs_raw)
        self._rate_counts = catalog.get_rate_counts(pipeline_indices)
        self._gap_ends = extend_array(self._gap_ends, source_count)
        restored = np.flatnonzero((is_expected[: len(was_expected)] & ~was_expected).any(axis=1))
        np.maximum.at(self._gap_ends, restored, int(wall_time * 1e9))
        self._watermarks = extend_array(self._watermarks, source_count)
        self._replay_ends = extend_array(self._replay_ends, source_count)
        self._has_replicas = extend_array(self._has_replicas, source_count)
        self._reported_ends = extend_array(self._reported_ends, source_count)

    def reorder_metrics(self, order: IntArray) -> None:
        """`order` has the previous index of each metric. Call this between `collect_sealed` and `set_sources`."""
        self._log.reorder_metrics(order)
        self._refusals.reorder_metrics(order)

    @property
    def has_sealed_windows(self) -> bool:
        return self._log.has_sealed_windows or bool(self._collected or self._empty_sources)

    @property
    def clock_seal_time(self) -> float:
        """The Unix time from which `advance_clock` may seal a window without any further reading."""
        return self._log.clock_seal_time / 1e9

    @property
    def sealed_until(self) -> IntArray:
        """By source, the start of the first open window. Callers must not modify it, nor `gap_ends`."""
        return self._log.arrays.sealed_until

    @property
    def gap_ends(self) -> IntArray:
        return self._gap_ends

    def find_observation_starts(self, sources: IndexArray) -> IntArray:
        return self._log.find_observation_starts(sources)

    def list_observed_sources(self) -> IntArray:
        return np.flatnonzero((self._log.arrays.first_observed != NEVER).any(axis=1))

    def find_fence_times(self, sources: IndexArray) -> tuple[IntArray, IntArray]:
        """Return `Fence.closed_ns` and `Fence.start_ns` for each of `sources`."""
        return self._log.arrays.sealed_until[sources], self._log.find_newest_times(sources) + 1

    def find_input_ends(self) -> IntArray:
        """Return, by source, the time before which a sealer that replaces this one would lack readings."""
        return np.maximum(self._log.find_newest_times(np.arange(len(self._gap_ends))) + 1, self._gap_ends)

    def inherit_readings(self, previous: "WindowSealer") -> None:
        """Take the unsealed readings of the metrics that remain, so that a repeated one is still a duplicate.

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
        self._log.seal_until(np.arange(len(previous._gap_ends)), previous._log.arrays.sealed_until)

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
        is_refused: BoolArray | None = None,
    ) -> SendReport:
        """Accept the valid readings, except those marked in `is_refused`. Lateness is judged as of before this call."""
        lengths = [len(sources), len(timestamps), len(values), *np.shape(metrics)]
        if min(lengths) != max(lengths):
            raise InvalidInputError(f"the columns must have equal lengths, got {', '.join(map(str, lengths))}")
        if self._buffered_count + len(sources) > MAX_BUFFERED_READINGS:
            self._check_buffer_limit(len(sources))
        now_ns, earliest = int(wall_time * 1e9), self._find_expiry(wall_time)
        # An adapter declares its input's gaps, so its late readings are observations, as far back as a replay starts.
        observable = earliest - (self._lead_ns + self._window_ns if is_forwarded else 0)
        time_limits = observable, earliest, now_ns, now_ns + self._lead_ns
        permitted = sources if is_refused is None else np.where(is_refused, -1, sources)  # the log ignores that index
        outcomes = self._log.insert_readings(permitted, metrics, timestamps, values, time_limits)
        self._buffered_count += len(sources)
        if not np.count_nonzero(outcomes):
            self._counters.accepted += len(sources)
            return SendReport(len(sources), 0, 0, 0, NO_INDICES)
        self._mark_removed(outcomes, sources, np.minimum(timestamps, time_limits[3]))
        if is_refused is not None:
            outcomes[is_refused] = Outcome.NOT_OWNER
        series = sources.astype(np.int64) * len(self.graph.metrics) + metrics
        self._record_refusals(outcomes, series, timestamps, earliest, now_ns)
        late = (outcomes == kernels.LATE).nonzero()[0]
        for name, count in count_outcomes(outcomes).items():
            setattr(self._counters, name, getattr(self._counters, name) + count)
        hint = describe_timestamp_unit(int(timestamps[late].min()), now_ns) if len(late) else ""
        return create_report(outcomes, hint)

    def advance_watermark(self, timestamps: IntArray | int, sources: IndexArray, wall_time: float) -> None:
        for timestamp_ns in (int(np.min(timestamps)), int(np.max(timestamps))) if np.size(timestamps) else ():
            lead_ns = timestamp_ns - int(wall_time * 1e9)
            if hint := describe_timestamp_unit(timestamp_ns, int(wall_time * 1e9)):
                raise InvalidInputError(f"the watermark's {hint}")
            if timestamp_ns > self.find_watermark_limit(wall_time) or timestamp_ns < 0:
                raise InvalidInputError(
                    f"timestamp_ns {timestamp_ns} is {lead_ns / 1e9:.1f} s from the fleet's time; a watermark may "
                    f"lead it by max_lead_ms plus one window ({(self._lead_ns + self._window_ns) / 1e9:g} s)"
                )
        np.maximum.at(self._watermarks, sources, timestamps)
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

    def apply_fence(self, sources: IndexArray, closed_ns: int, start_ns: int) -> None:
        """Close the windows of `sources` before `closed_ns`. No uncollected one before either time is whole."""
        np.maximum.at(self._gap_ends, sources, max(closed_ns, start_ns))
        self._log.seal_until(sources, closed_ns + self._window_ns - 1)

    def record_observation(self, sources: IndexArray, timestamps: IntArray) -> None:
        """A predecessor, whose readings this sealer gets, has observed `sources` since `timestamps`."""
        self._log.record_observation(sources, timestamps)

    def seal_until(self, sources: IndexArray, timestamps: IntArray) -> None:
        """Seal what that predecessor has sealed. Unlike a watermark, this says nothing about a jump."""
        self._log.seal_until(sources, timestamps)

    def find_watermark_limit(self, wall_time: float) -> int:
        return int(wall_time * 1e9) + self._lead_ns + self._window_ns

    def set_replicated_sources(self, sources: IndexArray) -> None:
        """Exactly `sources` have several owners."""
        self._has_replicas[:] = False
        self._has_replicas[sources] = True

    def require_replay(self, sources: IndexArray, wall_time: float) -> None:
        """A former owner that has not answered may have readings of the windows of `sources` that have begun.

        A watermark or a delayed reading does not show that the sender repeats those, so such a window is whole only
        if its first readings are not late.
        """
        self._replay_ends[sources] = int(wall_time * 1e9)

    def restart_observation(self, sources: IndexArray) -> None:
        """Cover no uncollected window of `sources` that has a reading, and observe them anew."""
        np.maximum.at(self._gap_ends, sources, self._log.find_newest_times(sources) + 1)
        self._log.arrays.first_observed[sources] = NEVER

    def advance_clock(self, wall_time: float) -> None:
        self._log.advance_clock(int(wall_time * 1e9))

    def discard_expired(self, wall_time: float) -> None:
        """Close the windows that are past their deadline. `collect_sealed` then drops them."""
        earliest = self._find_expiry(wall_time)
        self._log.seal_until((self._log.arrays.oldest_times < earliest).nonzero()[0], earliest)
        self._refusals.discard_windows(earliest // self._window_ns)

    def list_incomplete_sources(self, window: int) -> IntArray:
        """Return the sources that have had invalid values in `window`, or cannot seal it with only some metrics."""
        log, start_ns = self._log.arrays, window * self._window_ns
        event_times = log.headers[:, kernels.EVENT_TIME].reshape(log.first_observed.shape)
        is_incomplete = ((event_times < start_ns) & log.is_expected.reshape(event_times.shape)).any(axis=1)
        is_incomplete &= (event_times.max(axis=1) >= start_ns) & (log.oldest_times < start_ns + self._window_ns)
        is_incomplete[self._refusals.list_invalid_sources(window)] = True
        return np.flatnonzero(is_incomplete & (self._reported_ends <= window))

    def collect_sealed(self, wall_time: float) -> list[SealedWindow]:
        """Remove and return the newly sealed source-windows that have readings and are not past their deadline."""
        self._log.has_sealed_windows, arrays = False, self._log.arrays
        collected, self._collected = self._collected, []
        sources = (arrays.oldest_times < arrays.sealed_until).nonzero()[0]
        while len(sources):
            next_times = arrays.oldest_times[sources]
            is_pending = next_times < arrays.sealed_until[sources]
            if len(sources := sources[is_pending]):
                windows = next_times[is_pending] // self._window_ns
                window, oldest = int(windows.min()), sources[windows == windows.min()]
                self._record_empty_windows(oldest, np.full(len(oldest), window), wall_time)
                self._reported_ends[oldest] = window + 1
                sealed = self._remove_window(window, oldest, wall_time)
                collected += [sealed] if len(sealed.rows) else []
        sources = (self._reported_ends * self._window_ns < arrays.sealed_until).nonzero()[0]
        self._record_empty_windows(sources, arrays.sealed_until[sources] // self._window_ns, wall_time)
        return collected

    def take_empty_sources(self) -> list[tuple[int, IntArray, IntArray]]:
        """Return each window that `collect_sealed` has found empty, with its sources and those with invalid values."""
        empty, self._empty_sources = self._empty_sources, {}
        arrays = {window: np.concatenate(parts) for window, parts in empty.items()}
        return [
            (window, sources, np.intersect1d(sources, self._refusals.list_invalid_sources(window)))
            for window, sources in arrays.items()
        ]

    def _record_empty_windows(self, sources: IntArray, end_windows: IntArray, wall_time: float) -> None:
        """Each of `sources` has no reading from its last collected window until its entry in `end_windows`."""
        is_skipped = self._reported_ends[sources] < end_windows
        if len(sources := sources[is_skipped]):
            ends, observed = end_windows[is_skipped], self._log.find_observation_starts(sources) // self._window_ns
            starts = np.maximum(self._reported_ends[sources], observed)
            self._reported_ends[sources] = ends
            for window in range(max(starts.min(), self.graph.find_first_open_window(wall_time)), ends.max()):
                if len(empty := sources[(starts <= window) & (window < ends)]):
                    self._empty_sources.setdefault(window, []).append(empty)

    def _find_expiry(self, wall_time: float) -> int:
        """Return the start of the first window that is not past its deadline, in nanoseconds."""
        return self.graph.find_first_open_window(wall_time) * self._window_ns

    def _remove_window(self, window: int, sources: IntArray, wall_time: float) -> SealedWindow:
        start_ns = window * self._window_ns
        earliest = self._find_expiry(wall_time)
        is_truncated = self._refusals.mark_truncated(window, sources, self._log.has_readings, int(wall_time * 1e9))
        if (needs_replay := self._replay_ends[sources] > start_ns).any():
            is_truncated |= needs_replay & self._log.mark_late_starts(sources, start_ns)
        reduced = self._log.remove_window(sources, start_ns)
        observed_times = self._log.find_observation_starts(sources)
        totals = reduced.counts.sum(axis=1)
        is_whole = (np.maximum(observed_times, self._gap_ends[sources]) <= start_ns) & (start_ns >= earliest)
        has_jump = reduced.has_jump[:, 0] | (reduced.has_jump[:, 1] & self._has_replicas[sources])
        is_whole &= ~is_truncated & ~(has_jump & (self._watermarks[sources] < start_ns + self._window_ns))
        rows = self._create_rows(sources, reduced, totals)
        is_sent = (totals > 0) & (start_ns >= earliest)
        self._counters.unsealed += int(totals[~is_whole].sum())
        self._counters.incomplete_source_windows += int(
            np.count_nonzero(rows["flags"][is_sent & is_whole] & INCOMPLETE)
        )
        if len(partial := (~is_whole | (reduced.counts.max(axis=1) > MAX_WINDOW_READINGS)).nonzero()[0]):
            rows["flags"][partial] = INCOMPLETE | PARTIAL
            rows["counts"][partial] = np.minimum(reduced.counts[partial], MAX_WINDOW_READINGS)
        starts = compute_offsets(reduced.raw_counts)[:-1]
        return SealedWindow(window, rows if is_sent.all() else rows[is_sent], reduced.readings, starts[is_sent])

    def _create_rows(self, sources: IntArray, reduced: ReducedWindow, totals: IntArray) -> SourceRows:
        rows = create_rows(sources, reduced.counts, reduced.moments, self.graph.is_angle)
        flags = compute_flags(reduced.counts, reduced.moments, self._rate_counts[sources])
        rows["flags"] = flags | HAS_RAW * (reduced.raw_counts == totals)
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
        self._refusals.record_invalid_values(sources[is_invalid], timestamps[is_invalid])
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
