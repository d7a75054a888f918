"""Answers incident queries from the archive. A window with no result, or a late one, counts as coverage 0."""

import re
from bisect import bisect_right
from collections.abc import Iterable, Iterator
from itertools import chain, groupby
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from ridethrough.gateway.sinks.archive import (
    MAX_TIME_MS,
    EncodedResult,
    ResultQuery,
    find_previous_window,
    read_descriptions,
    read_pages,
)
from ridethrough.model.documents.messages import quote_value, suggest_name
from ridethrough.model.errors import InvalidInputError

# The archive does not know the deadline, so the newest windows count as missing only after this long.
ONGOING_GAP_DELAY_MS = 10_000
_UNIT_MS = {"s": 1000, "m": 60_000, "h": 3_600_000}


class ReportOptions(NamedTuple):
    coverage_below: float | None = None
    source: str | None = None
    interval_ms: int | None = None


class Entry(NamedTuple):
    """One result, one run of windows without a result, or one interval."""

    start_ms: int
    end_ms: int
    coverage: float  # on time; of the selected source, if there is one
    data: bytes  # JSON
    is_gap: bool = False


class _Timeliness(msgspec.Struct):
    on_time: bool = True


class _SourceLists(_Timeliness):
    missing: dict[str, str] = {}
    held: list[str] = []


class _Values(_Timeliness):
    metrics: dict[str, dict[str, Any]] = {}


def parse_interval(text: str | None) -> int | None:
    if text is None:
        return None
    if not (match := re.fullmatch(r"([1-9][0-9]{0,5})([smh])", text)):
        raise InvalidInputError(f"interval is {quote_value(text)}; expected a duration such as 1m, 15m or 1h")
    return int(match[1]) * _UNIT_MS[match[2]]


class ArchiveReport:
    def __init__(self, directory: Path | str, query: ResultQuery, options: ReportOptions, now_ms: int) -> None:
        """Raise InvalidInputError if `options.source` was never a source of the output."""
        self._directory, self._query, self._options, self._now_ms = directory, query, options, now_ms
        descriptions = read_descriptions(directory, query)
        self._angle_metrics = {name for entry in descriptions.values() for name in entry.angle_metrics}
        self._description_times = list(descriptions)
        self._has_source = [options.source in entry.sources for entry in descriptions.values()]
        if options.source is not None and descriptions and not any(self._has_source):
            undescribed = query._replace(until_ms=self._description_times[0])
            if next(read_pages(directory, undescribed), None) is None:
                names = descriptions[self._description_times[-1]].sources
                remedy = suggest_name(options.source, names, "name a source upstream of it")
                raise InvalidInputError(f"output {query.output} has no source {quote_value(options.source)}; {remedy}")

    def is_selected(self, entry: Entry) -> bool:
        return self._options.coverage_below is None or entry.coverage < self._options.coverage_below

    def generate_entries(self) -> Iterator[Entry]:
        """Yield entries that cover the query's interval in order. The caller applies `is_selected`."""
        if (interval_ms := self._options.interval_ms) is None:
            return self._generate_windows()
        parts = (part for entry in self._generate_windows() for part in _split_entry(entry, interval_ms))
        return (self._roll_up(group) for _, group in groupby(parts, lambda part: part.start_ms // interval_ms))

    def generate_lines(self) -> Iterator[bytes]:
        """Yield a JSON line for each entry; an empty one if it is not selected. Without options, gaps are omitted."""
        has_options = self._options != ReportOptions()
        for entry in self.generate_entries():
            yield entry.data + b"\n" if self.is_selected(entry) and (has_options or not entry.is_gap) else b""

    def _generate_windows(self) -> Iterator[Entry]:
        query = self._query
        window_ms = self._find_window_ms()
        cursor_ms = query.since_ms // window_ms * window_ms
        for result in chain.from_iterable(read_pages(self._directory, query)):
            if 0 < cursor_ms < result.window_start_ms:
                yield self._create_gap(cursor_ms, result.window_start_ms)
            yield self._create_entry(result)
            cursor_ms, window_ms = result.window_end_ms, result.window_end_ms - result.window_start_ms
        end_ms = min(-(-query.until_ms // window_ms), self._now_ms // window_ms) * window_ms
        is_overdue = query.until_ms <= self._now_ms or cursor_ms + window_ms + ONGOING_GAP_DELAY_MS < self._now_ms
        if 0 < cursor_ms < end_ms and is_overdue:
            yield self._create_gap(cursor_ms, end_ms)

    def _find_window_ms(self) -> int:
        if window := find_previous_window(self._directory, self._query):
            return window[1] - window[0]
        page = next(read_pages(self._directory, self._query._replace(until_ms=MAX_TIME_MS)), None)
        return page[0].window_end_ms - page[0].window_start_ms if page else 1

    def _encode_fields(self, start_ms: int, end_ms: int, **fields: object) -> bytes:
        header = {"pipeline": self._query.pipeline, "output": self._query.output}
        if self._options.source is not None:
            header["source"] = self._options.source
        return msgspec.json.encode({**header, "window_start_ms": start_ms, "window_end_ms": end_ms, **fields})

    def _create_gap(self, start_ms: int, end_ms: int) -> Entry:
        data = self._encode_fields(start_ms, end_ms, coverage=0.0, on_time=False, gap=True)
        return Entry(start_ms, end_ms, 0.0, data, is_gap=True)

    def _create_entry(self, result: EncodedResult) -> Entry:
        window, source = (result.window_start_ms, result.window_end_ms), self._options.source
        if source is None:
            is_on_time = msgspec.json.decode(result.data, type=_Timeliness).on_time
            return Entry(*window, result.coverage * is_on_time, result.data)
        lists = msgspec.json.decode(result.data, type=_SourceLists)
        state = lists.missing.get(source, "held" if source in lists.held else "covered")
        position = bisect_right(self._description_times, result.window_start_ms)
        if state == "covered" and not (position and self._has_source[position - 1]):
            state = "not_deployed" if position else "not_missing"
        coverage = float(state in ("covered", "held", "not_missing"))
        data = self._encode_fields(*window, coverage=coverage, on_time=lists.on_time, state=state)
        return Entry(*window, coverage * lists.on_time, data)

    def _roll_up(self, entries: Iterable[Entry]) -> Entry:
        start_ms, end_ms, lost_ms, min_coverage, gap_ms, late_count = MAX_TIME_MS, 0, 0.0, 1.0, 0, 0
        statistics: dict[str, list[dict[str, Any]]] = {}
        for entry in entries:
            start_ms, end_ms = min(start_ms, entry.start_ms), entry.end_ms
            lost_ms += (1 - entry.coverage) * (entry.end_ms - entry.start_ms)
            min_coverage = min(min_coverage, entry.coverage)
            if entry.is_gap:
                gap_ms += entry.end_ms - entry.start_ms
                continue
            values = msgspec.json.decode(entry.data, type=_Values)
            late_count += not values.on_time
            for name, window_statistics in values.metrics.items():
                if name not in self._angle_metrics:
                    statistics.setdefault(name, []).append(window_statistics)
        coverage = 1 - lost_ms / (end_ms - start_ms)
        data = self._encode_fields(
            start_ms,
            end_ms,
            coverage=coverage,
            min_coverage=min_coverage,
            late_count=late_count,
            gap_ms=gap_ms,
            metrics={name: _merge_statistics(windows) for name, windows in statistics.items()},
        )
        return Entry(start_ms, end_ms, coverage, data)


def _split_entry(entry: Entry, interval_ms: int) -> Iterator[Entry]:
    """Divide a gap at the interval boundaries. A result's values cannot be divided."""
    if not entry.is_gap and interval_ms % (window_ms := entry.end_ms - entry.start_ms):
        raise InvalidInputError(f"interval is {interval_ms} ms; expected a multiple of the window, {window_ms} ms")
    for start_ms in range(entry.start_ms // interval_ms * interval_ms, entry.end_ms, interval_ms):
        yield entry._replace(start_ms=max(start_ms, entry.start_ms), end_ms=min(start_ms + interval_ms, entry.end_ms))


def _merge_statistics(windows: list[dict[str, Any]]) -> dict[str, Any]:
    def list_values(name: str) -> list[Any]:
        return [window[name] for window in windows if window[name] is not None]

    count, value_sum, totals = sum(list_values("count")), sum(list_values("sum")), list_values("total")
    return {
        "count": count,
        "sum": value_sum,
        "min": min(list_values("min"), default=None),
        "max": max(list_values("max"), default=None),
        "mean": value_sum / count if count else None,
        "total": sum(totals) / len(totals) if totals else None,
    }
