"""Decides which readings a producer accepts and when a source's window is sealed. Reads no clock.

A source-window is sealed once every metric's event time has passed its end plus the allowed lateness, or the watermark
has reached its end. It is discarded if the source was first observed after the window's start. The wall clock only
refuses readings and discards windows that are past their deadline; it never seals.
"""

from dataclasses import dataclass

import numpy as np

from ridethrough.client.buffer import WindowBuffer, sort_stably
from ridethrough.client.segments import Prefix, SealedWindow, build_segment, join_segments
from ridethrough.model.arrays import NO_INDICES, BoolArray, FloatArray, IntArray, find_run_starts
from ridethrough.model.errors import InvalidInputError, RidethroughError
from ridethrough.model.layout import Layout

MAX_BUFFERED_READINGS = 200_000_000
_NEVER = np.iinfo(np.int64).max


@dataclass(frozen=True)
class SendReport:
    """The outcome of one `send` call."""

    accepted: int
    late: int  # the window was already sealed or past its deadline
    future: int
    non_finite: int
    refused: IntArray  # indices into the call's arrays
    removed: int = 0  # a pipeline update has removed the source


@dataclass
class ProducerCounters:
    """Totals since the producer was opened."""

    accepted: int = 0
    late: int = 0
    future: int = 0
    non_finite: int = 0
    removed: int = 0
    unsealed: int = 0  # accepted readings whose window was observed only in part, or not sealed by its deadline
    incomplete_source_windows: int = 0


class WindowSealer:
    def __init__(
        self,
        layout: Layout,
        allowed_lateness_ms: int,
        max_lead_ms: int,
        counters: ProducerCounters,
        replaced: "WindowSealer | None" = None,
    ) -> None:
        self.layout = layout
        self._window_ns = layout.window_ms * 1_000_000
        self._lateness_ns = allowed_lateness_ms * 1_000_000
        self._lead_ns = max_lead_ms * 1_000_000
        self._counters = counters
        self._is_removed: BoolArray | None = None
        self._buffers: dict[int, WindowBuffer] = {}
        self._prefixes: dict[int, Prefix] = {}  # of windows in `_buffers`
        self._first_observed = NO_INDICES  # Unix nanoseconds, by source
        self._event_times = np.zeros((len(layout.metrics), 0), dtype=np.int64)
        self._sealed_until = NO_INDICES  # the start of each source's first open window
        self._max_sealed_until = 0
        self._sealing_range: tuple[int, int] | None = None  # the windows in which some source became sealed
        # The readings that `replaced` accepted are gone, so no window up to its latest one can be sealed as whole.
        self._lost_until: int = max(replaced._event_times.max(), replaced._lost_until) if replaced else -1

    def update_sources(self, is_removed: BoolArray) -> None:
        """Extend the source list to `len(is_removed)`, and refuse further readings of the removed sources."""
        if self._is_removed is not None:  # readings were refused, so a source that returns has a gap in its window
            self._first_observed[self._is_removed] = _NEVER
        self._is_removed = is_removed if is_removed.any() else None
        extra = len(is_removed) - len(self._sealed_until)
        self._first_observed = np.pad(self._first_observed, (0, extra), constant_values=_NEVER)
        self._event_times = np.pad(self._event_times, ((0, 0), (0, extra)))
        self._sealed_until = np.pad(self._sealed_until, (0, extra))

    @property
    def has_sealed_windows(self) -> bool:
        return self._sealing_range is not None

    def list_observed_sources(self) -> IntArray:
        return np.flatnonzero(self._first_observed != _NEVER)

    def add_readings(
        self, sources: IntArray, timestamps: IntArray, values: FloatArray, metric: int, wall_time: float
    ) -> SendReport:
        """Accept the valid readings. Lateness is judged against the state before this call."""
        buffered_count = sum(map(self._count_unsealed, self._buffers))
        if buffered_count + len(sources) > MAX_BUFFERED_READINGS:
            raise RidethroughError(
                f"{buffered_count} unsealed readings plus {len(sources)} exceed the limit of {MAX_BUFFERED_READINGS}"
            )
        earliest = int(timestamps.min()) if len(timestamps) else 0
        report, is_valid = self._check_readings(sources, timestamps, values, earliest, wall_time)
        if is_valid is not None:
            sources, timestamps, values = sources[is_valid], timestamps[is_valid], values[is_valid]
        self._counters.accepted += report.accepted
        self._counters.late += report.late
        self._counters.future += report.future
        self._counters.non_finite += report.non_finite
        self._counters.removed += report.removed
        if not len(sources):
            return report
        if is_valid is not None:  # the earliest reading may have been refused
            earliest = int(timestamps.min())
        starts = find_run_starts(sources)
        if len(starts) > len(self._sealed_until):  # sources are interleaved
            order = sort_stably(sources, len(self._sealed_until))
            sources, timestamps, values = sources[order], timestamps[order], values[order]
            starts = find_run_starts(sources)
        run_sources = sources[starts]
        latest = np.maximum.reduceat(timestamps, starts)
        first_window, last_window = earliest // self._window_ns, int(latest.max()) // self._window_ns
        if first_window == last_window:
            self._buffer_readings(first_window, sources, timestamps, values, metric)
        else:
            offsets = timestamps // self._window_ns - first_window
            order = sort_stably(offsets, last_window - first_window + 1)
            for rows in np.split(order, find_run_starts(offsets[order])[1:]):
                window = first_window + int(offsets[rows[0]])
                self._buffer_readings(window, sources[rows], timestamps[rows], values[rows], metric)
        if earliest < self._first_observed[run_sources].max():
            np.minimum.at(self._first_observed, run_sources, np.minimum.reduceat(timestamps, starts))
        np.maximum.at(self._event_times[metric], run_sources, latest)
        self._seal_until(run_sources, self._event_times[:, run_sources].min(axis=0) - self._lateness_ns)
        return report

    def advance_watermark(self, timestamp_ns: int, sources: IntArray, wall_time: float) -> None:
        lead_ns = timestamp_ns - int(wall_time * 1e9)
        if lead_ns > self._lead_ns + self._window_ns or timestamp_ns < 0:
            raise InvalidInputError(
                f"timestamp_ns {timestamp_ns} is {lead_ns / 1e9:.1f} s from this machine's clock; a watermark may "
                f"lead it by max_lead_ms plus one window ({(self._lead_ns + self._window_ns) / 1e9:g} s)"
            )
        self._first_observed[sources] = np.minimum(self._first_observed[sources], timestamp_ns)
        self._seal_until(sources, np.full(len(sources), timestamp_ns))

    def split_prefix(self, window: int, ranks: IntArray) -> Prefix | None:
        """Sort the readings of `window` so far into its prefix. Return None if it has none, or already has a prefix."""
        if window not in self._buffers or window in self._prefixes:
            return None
        metric_count = len(self._event_times)
        runs = self._buffers[window].remove_sources(np.ones(len(ranks), dtype=np.bool_), ranks, metric_count)
        segment = build_segment(runs, metric_count)
        self._prefixes[window] = Prefix(window, segment)
        return self._prefixes[window]

    def collect_sealed(self, ranks: IntArray) -> list[SealedWindow]:
        """Remove and return the newly sealed source-windows, in the order of their prefix or else of `ranks`."""
        if self._sealing_range is None:
            return []
        (start, stop), self._sealing_range = self._sealing_range, None
        windows = sorted(window for window in self._buffers if start <= window < stop)
        return [sealed for window in windows if len((sealed := self._remove_sealed(window, ranks)).sources)]

    def discard_expired(self, wall_time: float) -> None:
        first_open = self.layout.find_first_open_window(wall_time)
        for window in [window for window in self._buffers if window < first_open]:
            self._remove_window(window)
            # If the clock steps back, the remainder of a discarded window must not be accepted and sealed as whole.
            np.maximum(self._sealed_until, (window + 1) * self._window_ns, out=self._sealed_until)
            self._max_sealed_until = max(self._max_sealed_until, (window + 1) * self._window_ns)

    def _count_unsealed(self, window: int) -> int:
        prefix = self._prefixes.get(window)
        return self._buffers[window].reading_count + (prefix.unsealed_reading_count if prefix else 0)

    def _remove_window(self, window: int) -> None:
        self._counters.unsealed += self._count_unsealed(window)
        del self._buffers[window]
        self._prefixes.pop(window, None)

    def _remove_sealed(self, window: int, ranks: IntArray) -> SealedWindow:
        metric_count, start_ns = len(self._event_times), window * self._window_ns

        def select_observed(sources: IntArray, lengths: IntArray) -> IntArray:
            is_observed = (self._first_observed[sources] <= start_ns) & (start_ns > self._lost_until)
            self._counters.unsealed += int(lengths[~is_observed].sum())
            return is_observed.nonzero()[0]

        is_sealed, prefix = self._sealed_until > start_ns, self._prefixes.get(window)
        runs = self._buffers[window].remove_sources(is_sealed, None if prefix else ranks, metric_count)
        observed = select_observed(runs.sources, runs.lengths)
        suffix = build_segment(runs if len(observed) == len(runs.sources) else runs.take_runs(observed), metric_count)
        sealed = SealedWindow(window, suffix.counts, suffix)
        if prefix:
            rows, lengths = prefix.remove_sources(is_sealed)
            rows = rows[select_observed(prefix.segment.sources[rows], lengths)]
            sealed = join_segments(prefix, rows, suffix, len(is_sealed))
        if not self._count_unsealed(window):
            self._remove_window(window)
        return sealed

    def _check_readings(
        self, sources: IntArray, timestamps: IntArray, values: FloatArray, min_timestamp: int, wall_time: float
    ) -> tuple[SendReport, BoolArray | None]:
        """Return the report, and the mask of valid readings unless all are valid."""
        earliest = self.layout.find_first_open_window(wall_time) * self._window_ns
        latest = int(wall_time * 1e9) + self._lead_ns
        is_finite = np.isfinite(values)
        is_current = max(earliest, self._max_sealed_until) <= min_timestamp
        if is_current and timestamps.max(initial=0) <= latest and self._is_removed is None and is_finite.all():
            return SendReport(len(sources), 0, 0, 0, NO_INDICES), None
        is_future = timestamps > latest
        is_late = (timestamps < earliest) | (timestamps < self._sealed_until.take(sources))
        is_valid = is_finite & ~(is_future | is_late)
        if self._is_removed is not None:
            is_valid &= ~self._is_removed[sources]
        if is_valid.all():
            return SendReport(len(sources), 0, 0, 0, NO_INDICES), None
        refused = (~is_valid).nonzero()[0]
        non_finite, future = int((~is_finite).sum()), int((is_future & is_finite).sum())
        late = int((is_late & is_finite & ~is_future).sum())
        removed = len(refused) - non_finite - future - late
        return SendReport(len(sources) - len(refused), late, future, non_finite, refused, removed), is_valid

    def _buffer_readings(
        self, window: int, sources: IntArray, timestamps: IntArray, values: FloatArray, metric: int
    ) -> None:
        readings = np.empty((len(values), self.layout.column_count))
        readings[:, 0] = values
        if self.layout.column_count > 1:
            readings[:, 1] = timestamps - window * self._window_ns
        if window not in self._buffers:
            self._buffers[window] = WindowBuffer()
        self._buffers[window].append_readings(sources, metric, readings)

    def _seal_until(self, sources: IntArray, timestamps: IntArray) -> None:
        boundaries = timestamps // self._window_ns * self._window_ns
        previous = self._sealed_until[sources]
        has_advanced = boundaries > previous
        if has_advanced.any():
            self._sealed_until[sources] = np.maximum(boundaries, previous)
            last_boundary, (start, stop) = int(boundaries.max()), self._sealing_range or (_NEVER, 0)
            self._max_sealed_until = max(self._max_sealed_until, last_boundary)
            self._sealing_range = (
                min(start, int(previous[has_advanced].min()) // self._window_ns),
                max(stop, last_boundary // self._window_ns),
            )
