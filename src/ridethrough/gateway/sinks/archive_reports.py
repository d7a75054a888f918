"""Answers incident queries from the archive. A window with no result, or a late one, counts as coverage 0."""

from collections.abc import Iterator
from itertools import chain
from pathlib import Path
from typing import NamedTuple

import msgspec

from ridethrough.gateway.sinks.archive import (
    MAX_TIME_MS,
    EncodedResult,
    PipelineTiming,
    ResultQuery,
    find_previous_window,
    find_timing,
    read_pages,
)

_ASSUMED_DEADLINE_MS = 10_000  # for a result that was archived before 0.2.2


class Entry(NamedTuple):
    """One result, or one run of windows without a result."""

    start_ms: int
    end_ms: int
    coverage: float  # on time
    data: bytes  # JSON
    is_gap: bool = False


class _Timeliness(msgspec.Struct):
    on_time: bool = True
    deadline_ms: int = _ASSUMED_DEADLINE_MS


class ArchiveReport:
    def __init__(
        self,
        directory: Path | str,
        query: ResultQuery,
        coverage_below: float | None,
        now_ms: int,
        timing: PipelineTiming | None = None,
    ) -> None:
        """`timing` is the pipeline's current one. It defaults to the stored one."""
        self._timing = timing
        self._directory, self._query, self._coverage_below, self._now_ms = directory, query, coverage_below, now_ms

    def is_selected(self, entry: Entry) -> bool:
        return self._coverage_below is None or entry.coverage < self._coverage_below

    def generate_lines(self) -> Iterator[bytes]:
        """Yield a JSON line for each entry; an empty one if it is not selected. Gaps need `coverage_below`."""
        has_gaps = self._coverage_below is not None
        for entry in self.generate_entries():
            yield entry.data + b"\n" if self.is_selected(entry) and (has_gaps or not entry.is_gap) else b""

    def generate_entries(self) -> Iterator[Entry]:
        """Yield entries that cover the query's interval in order. The caller applies `is_selected`."""
        query = self._query
        window_ms, due_ms = self._find_window_ms(), self._find_due_time_ms()  # before further results can arrive
        cursor_ms = query.since_ms // window_ms * window_ms
        for result in chain.from_iterable(read_pages(self._directory, query)):
            if 0 < cursor_ms < result.window_start_ms:
                yield self._create_gap(cursor_ms, result.window_start_ms)
            yield self._create_entry(result)
            cursor_ms, window_ms = result.window_end_ms, result.window_end_ms - result.window_start_ms
        end_ms = min(-(-query.until_ms // window_ms), due_ms // window_ms) * window_ms
        if 0 < cursor_ms < end_ms:
            yield self._create_gap(cursor_ms, end_ms)

    def _find_due_time_ms(self) -> int:
        """Return the time up to which no further result is expected. Results are archived in window order."""
        start_ms, end_ms = find_previous_window(self._directory, self._query._replace(since_ms=MAX_TIME_MS)) or (0, 0)
        if end_ms < self._query.until_ms:
            for page in read_pages(self._directory, self._query._replace(since_ms=start_ms, until_ms=end_ms)):
                # The stored deadline can be obsolete, because a release before 0.2.3 does not update it.
                min_ms = 0 if self._timing else msgspec.json.decode(page[-1].data, type=_Timeliness).deadline_ms
                window_ms, deadline_ms = self._timing or find_timing(self._directory, self._query.pipeline) or (1, 0)
                return max(end_ms, (self._now_ms - max(deadline_ms, min_ms)) // window_ms * window_ms)
        return end_ms

    def _find_window_ms(self) -> int:
        if window := find_previous_window(self._directory, self._query):
            return window[1] - window[0]
        page = next(read_pages(self._directory, self._query._replace(until_ms=MAX_TIME_MS)), None)
        return page[0].window_end_ms - page[0].window_start_ms if page else 1

    def _create_gap(self, start_ms: int, end_ms: int) -> Entry:
        header = {"pipeline": self._query.pipeline, "output": self._query.output}
        fields = {"window_start_ms": start_ms, "window_end_ms": end_ms, "coverage": 0.0, "on_time": False, "gap": True}
        return Entry(start_ms, end_ms, 0.0, msgspec.json.encode(header | fields), is_gap=True)

    def _create_entry(self, result: EncodedResult) -> Entry:
        is_on_time = msgspec.json.decode(result.data, type=_Timeliness).on_time
        return Entry(result.window_start_ms, result.window_end_ms, result.coverage * is_on_time, result.data)
