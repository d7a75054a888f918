"""Filters, ranks and exports the rows of a `SourceTable`."""

import csv
import io
import re
from datetime import UTC, datetime
from functools import cache, lru_cache
from typing import Annotated, Literal

import msgspec
import numpy as np

from ridethrough.model.arrays import BoolArray, IntArray
from ridethrough.model.compiled_graph import Catalog
from ridethrough.model.fields import MAX_NAME_LENGTH
from ridethrough.placer.dashboard.sources import COVERED, SOURCE_STATES, SourceState, SourceTable

MAX_PAGE_SIZE = 1000

# What a spreadsheet would turn into a formula, a truth value, a number or a date.
_CONVERTIBLE_NAME = re.compile(
    r"\W.*|true|false|(?=.*\d)(?:[\d.-]|(?<=\d)(?:e|t|[ap]m?)|jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?"
    r"|july?|aug(?:ust)?|sep(?:t|tember)?|oct(?:ober)?|nov(?:ember)?|dec(?:ember)?)+",
    re.IGNORECASE,
)


class SourceQuery(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    pipeline: str
    output: str = ""  # by default the first
    search: Annotated[str, msgspec.Meta(max_length=MAX_NAME_LENGTH)] = ""  # a part of the name, in any case
    state: Literal[SourceState, "missing", "all"] = "missing"
    offset: Annotated[int, msgspec.Meta(ge=0)] = 0
    limit: Annotated[int, msgspec.Meta(ge=1, le=MAX_PAGE_SIZE)] = 100


class SourceRow(msgspec.Struct, frozen=True, gc=False):
    name: str
    state: SourceState
    value: float
    share: float  # of the output's source value
    since_ms: int  # as in `Explanation`
    is_since_exact: bool


class SourcePage(msgspec.Struct, frozen=True):
    count: int  # of the matching sources
    offset: int  # that of the last page, if the requested one is beyond it
    rows: list[SourceRow]


@lru_cache(maxsize=8)
def _match_names(catalog: Catalog, search: str) -> BoolArray:
    return np.array([search in name.lower() for name in catalog.source_names])


@lru_cache(maxsize=8)
def _rank_rows(table: SourceTable, state: str, search: str) -> IntArray:
    """Return the matching rows: the missing sources first, and each group by descending value."""
    is_match: BoolArray = np.ones(len(table.sources), np.bool_)
    if state != "all":
        is_match = table.states != COVERED if state == "missing" else table.states == SOURCE_STATES.index(state)
    if search:
        is_match &= _match_names(table.scope.catalog, search)[table.sources]
    rows = np.flatnonzero(is_match)
    return rows[np.lexsort((-table.scope.catalog.source_values[table.sources[rows]], table.states[rows] == COVERED))]


def _select_rows(table: SourceTable, query: SourceQuery) -> IntArray:
    return _rank_rows(table, query.state, query.search.strip().lower())


def _build_rows(table: SourceTable, rows: IntArray) -> list[SourceRow]:
    catalog, sources = table.scope.catalog, table.sources[rows]
    total_value = float(table.scope.total_value) or 1.0
    columns = (sources, table.states[rows], catalog.source_values[sources], table.since_ms[rows])
    return [
        SourceRow(
            catalog.source_names[source],
            SOURCE_STATES[state],
            value,
            value / total_value,
            since,
            since > table.start_ms,
        )
        for source, state, value, since in zip(*(column.tolist() for column in columns), strict=True)
    ]


def search_sources(table: SourceTable, query: SourceQuery) -> SourcePage:
    rows = _select_rows(table, query)
    offset = query.offset if query.offset < len(rows) else max(len(rows) - 1, 0) // query.limit * query.limit
    return SourcePage(len(rows), offset, _build_rows(table, rows[offset : offset + query.limit]))


def quote_name(name: str) -> str:
    """Prefix an apostrophe if a spreadsheet would not keep `name` as text. No name begins with one."""
    return f"'{name}" if _CONVERTIBLE_NAME.fullmatch(name) else name


def export_sources(table: SourceTable, query: SourceQuery) -> str:
    """Return every matching source as CSV, whatever `query.offset` and `query.limit`."""
    format_time = cache(lambda unix_ms: datetime.fromtimestamp(unix_ms / 1000, UTC).isoformat(timespec="milliseconds"))
    writer = csv.writer(text := io.StringIO())
    writer.writerow(("source", "state", "value", "share", "since", "is_since_exact"))
    for row in _build_rows(table, _select_rows(table, query)):
        since = format_time(row.since_ms), str(row.is_since_exact).lower()
        writer.writerow((quote_name(row.name), row.state, row.value, row.share, *since))
    return text.getvalue()
