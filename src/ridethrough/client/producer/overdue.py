"""What a producer tells the leaves about sources that have no sealed window in time. Reads no clock."""

import numpy as np
from pyroaring import BitMap

from ridethrough.client.producer.kernels import ACCEPTED, EVENT_TIME, NEVER, LogArrays, OutcomeArray
from ridethrough.client.producer.reading_log import extend_array
from ridethrough.model.arrays import NO_INDICES, BoolArray, IndexArray, IntArray
from ridethrough.model.data.result import convert_bitmap, convert_sources
from ridethrough.operators.moments import RECENT_WINDOW_COUNT


def add_sources(table: dict[int, BitMap], sources: IndexArray, windows: IntArray) -> None:
    for window in np.unique(windows).tolist():
        table.setdefault(window, BitMap()).update(convert_sources(sources[windows == window]))


class OverdueSources:
    def __init__(self) -> None:
        self._last_windows = NO_INDICES  # by source: the latest collected window that had readings
        self._sent_windows = NO_INDICES  # the same, without those that had expired
        self._claimed_windows = NO_INDICES
        self._released_windows = NO_INDICES
        self._empty_ends = NO_INDICES  # the window after the last one that `take_empty_windows` has returned
        self._first_arrivals = NO_INDICES  # the fleet's time in nanoseconds
        self._claim_times = NO_INDICES  # the same, when the oldest unsealed window last needed a claim
        self._later_claims: dict[int, BitMap] = {}  # by window, for those that follow a source's oldest unsealed one
        self._pending_claims: dict[int, BitMap] = {}  # the same, until `take_claims`
        self._latest_claims = NO_INDICES  # by source: a window that needs no further entry there
        self.has_claims = False  # whether `take_claims` may return any
        self._requested_sources: dict[int, BitMap] = {}  # by window: those whose unsealed readings a leaf has asked for
        self._pending_requests: dict[int, BitMap] = {}  # the same, until `take_requests`
        self.awaited_sources: dict[int, BitMap] = {}  # by window: those whose last row a leaf waits for
        self._continued_sources: dict[int, BitMap] = {}  # by window: those whose sender used this producer at its start
        self._invalid_sources: dict[int, BitMap] = {}  # by window: those that had a non-finite or out-of-range value

    def set_source_count(self, source_count: int) -> None:
        self._last_windows = extend_array(self._last_windows, source_count)
        self._sent_windows = extend_array(self._sent_windows, source_count)
        self._claimed_windows = extend_array(self._claimed_windows, source_count)
        self._released_windows = extend_array(self._released_windows, source_count)
        self._empty_ends = extend_array(self._empty_ends, source_count)
        self._first_arrivals = extend_array(self._first_arrivals, source_count, NEVER)
        self._latest_claims = extend_array(self._latest_claims, source_count)
        self._claim_times = extend_array(self._claim_times, source_count)

    def record_window(self, window: int, sources: IntArray, has_expired: bool) -> None:
        self._last_windows[sources] = window
        if not has_expired:
            self._sent_windows[sources] = window

    def record_invalid_values(self, sources: IndexArray, windows: IntArray) -> None:
        add_sources(self._invalid_sources, sources, windows)

    def record_continuation(self, sources: IndexArray, windows: IntArray) -> None:
        add_sources(self._continued_sources, sources, windows)

    def discard_windows(self, first_open_window: int) -> None:
        for table in (self._continued_sources, self._requested_sources, self.awaited_sources, self._later_claims):
            for window in [window for window in table if window < first_open_window]:
                del table[window]

    def record_request(self, window: int, sources: IntArray) -> None:
        """A repeated request is ignored, because `renew_requests` follows a reading that makes the copy stale."""
        requested = self._requested_sources.setdefault(window, BitMap())
        if added := BitMap(convert_sources(sources)) - requested:
            requested.update(added)
            self._pending_requests.setdefault(window, BitMap()).update(added)

    def renew_requests(self, window: int, sources: BitMap) -> IntArray:
        """Repeat the earlier requests for `sources`, and return the sources that have had none."""
        if requested := sources & self._requested_sources.get(window, BitMap()):
            self._pending_requests.setdefault(window, BitMap()).update(requested)
        return convert_bitmap(sources - requested).astype(np.int64)

    def record_awaited(self, window: int, sources: IntArray) -> None:
        if len(sources):
            self.awaited_sources.setdefault(window, BitMap()).update(convert_sources(sources))

    def take_awaited(self) -> dict[int, IntArray]:
        """Return the awaited sources by window, without those whose latest sealed row is of that window."""
        awaited, self.awaited_sources = self.awaited_sources, {}
        arrays = {window: convert_bitmap(sources).astype(np.int64) for window, sources in awaited.items()}
        return {window: sources[self._last_windows[sources] != window] for window, sources in arrays.items()}

    def take_requests(self) -> dict[int, IntArray]:
        pending, self._pending_requests = self._pending_requests, {}
        return {window: convert_bitmap(sources).astype(np.int64) for window, sources in pending.items()}

    def record_arrival(self, sources: IntArray, log: LogArrays, now_ns: int) -> None:
        if len(unclaimed := self._find_unclaimed(sources, log)):
            np.minimum.at(self._first_arrivals, unclaimed, now_ns)
            self._claim_times[unclaimed] = now_ns
            self.has_claims = True

    def record_later_readings(
        self, sources: IndexArray, timestamps: IntArray, outcomes: OutcomeArray, changed: IntArray, log: LogArrays
    ) -> None:
        """Claim the windows after a source's oldest unsealed one, unless its last row makes its leaf wait in them."""
        last_window = int(timestamps.max(initial=0)) // log.window_ns
        if not len(changed) or self._sent_windows[changed].min() + RECENT_WINDOW_COUNT >= last_window:
            return
        if timestamps.min() >= last_window * log.window_ns:  # a lagging producer cannot afford work for each reading
            sources = changed.compress(self._latest_claims[changed] != last_window)
            windows = np.full(len(sources), last_window)
            self._latest_claims[sources] = last_window
        else:
            sources, windows = sources[outcomes == ACCEPTED], timestamps[outcomes == ACCEPTED] // log.window_ns
        is_later = windows > self._sent_windows[sources] + RECENT_WINDOW_COUNT
        is_later &= windows > log.oldest_times[sources] // log.window_ns
        claims: dict[int, BitMap] = {}
        add_sources(claims, sources[is_later], windows[is_later])
        for window, claimed in claims.items():
            if added := claimed - self._later_claims.setdefault(window, BitMap()):
                self._later_claims[window] |= added
                self._pending_claims.setdefault(window, BitMap()).update(added)
                self.has_claims = True

    def mark_new_since(self, sources: IntArray, time_ns: int) -> BoolArray:
        return self._first_arrivals[sources] > time_ns

    def mark_interrupted(self, window: int, sources: IntArray) -> BoolArray:
        return self._last_windows[sources] < window - 1

    def mark_continued(self, window: int, sources: IntArray) -> BoolArray:
        return np.isin(sources, convert_bitmap(self._continued_sources.get(window, BitMap())))

    def mark_replayed(self, sources: IntArray, log: LogArrays) -> BoolArray:
        """Mark the `sources` whose oldest reading was older than the allowed lateness when its window was claimed."""
        is_replayed: BoolArray = log.oldest_times[sources] + log.lateness_ns < self._claim_times[sources]
        return is_replayed

    def _find_unclaimed(self, sources: IntArray, log: LogArrays) -> IntArray:
        oldest_times = log.oldest_times[sources]
        windows = oldest_times // log.window_ns
        is_unexpected = (self._sent_windows[sources] < windows - 1) | (self._released_windows[sources] >= windows)
        unclaimed: IntArray = sources[
            is_unexpected & (self._claimed_windows[sources] != windows) & (oldest_times != NEVER)
        ]
        return unclaimed

    def take_claims(self, log: LogArrays) -> dict[int, IntArray]:
        """Return, by window and only once, the sources with unsealed readings that their leaves do not expect."""
        sources, self.has_claims = self._find_unclaimed(np.flatnonzero(log.oldest_times != NEVER), log), False
        claims, self._pending_claims = self._pending_claims, {}
        return self._claim_oldest_windows(sources, claims, log)

    def renew_claims(self, sources: IntArray, log: LogArrays) -> dict[int, IntArray]:
        renewed = BitMap(convert_sources(sources))
        claims = {window: claimed & renewed for window, claimed in self._later_claims.items()}
        return self._claim_oldest_windows(sources, claims, log)

    def _claim_oldest_windows(
        self, sources: IntArray, claims: dict[int, BitMap], log: LogArrays
    ) -> dict[int, IntArray]:
        """Return `claims` with the oldest unsealed window of each of `sources`."""
        windows = log.oldest_times[sources] // log.window_ns
        self._claimed_windows[sources] = windows
        add_sources(claims, sources, windows)
        return {window: convert_bitmap(claims[window]).astype(np.int64) for window in sorted(claims) if claims[window]}

    def list_released(self, window: int, log: LogArrays) -> IntArray:
        """Return the sources that had readings in a recent window, and have none since, up to the end of `window`."""
        is_recent = (self._last_windows < window) & (self._last_windows >= window - RECENT_WINDOW_COUNT)
        sources = np.flatnonzero(is_recent & (log.oldest_times >= (window + 1) * log.window_ns))
        self._released_windows[sources] = window
        return sources

    def take_empty_windows(self, sources: IntArray, starts: IntArray, ends: IntArray) -> dict[int, IntArray]:
        """Return, by window and only once, the `sources` whose range has it and whose last readings precede it."""
        starts = np.maximum.reduce([starts, self._empty_ends[sources], self._last_windows[sources] + 1])
        if not (is_new := starts < ends).any():
            return {}
        sources, starts, ends = sources[is_new], starts[is_new], ends[is_new]
        self._empty_ends[sources] = ends
        windows = range(starts.min(), ends.max())
        return {window: sources[(starts <= window) & (window < ends)] for window in windows}

    def take_incomplete(self, window: int, log: LogArrays) -> IntArray:
        """Return the sources without a sealed `window` that have had invalid values in it, or only some metrics."""
        start_ns, shape = window * log.window_ns, log.first_observed.shape
        event_times, is_expected = log.headers[:, EVENT_TIME].reshape(shape), log.is_expected.reshape(shape)
        is_incomplete = ((event_times < start_ns) & is_expected).any(axis=1)
        is_incomplete &= (event_times.max(axis=1) >= start_ns) & (log.oldest_times < start_ns + log.window_ns)
        is_incomplete[convert_bitmap(self._invalid_sources.get(window, BitMap()))] = True
        self._invalid_sources = {key: sources for key, sources in self._invalid_sources.items() if key > window}
        return np.flatnonzero(is_incomplete & (self._last_windows < window))
