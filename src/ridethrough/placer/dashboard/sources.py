"""The state of each of an output's sources in the latest window, and since when it has been covered or missing."""

from dataclasses import dataclass, replace
from functools import cached_property
from typing import Literal

import numpy as np
from pyroaring import FrozenBitMap

from ridethrough.model.arrays import IntArray
from ridethrough.model.data.result import MISSING_REASONS, MissingReason, OutputScope, Result, convert_bitmap

SourceState = Literal[MissingReason, "no_result", "covered"]
SOURCE_STATES: tuple[SourceState, ...] = (*MISSING_REASONS, "no_result", "covered")
NO_RESULT, COVERED = range(len(MISSING_REASONS), len(SOURCE_STATES))

_NO_SOURCES = FrozenBitMap()


@dataclass(frozen=True, eq=False)
class SourceTable:
    """Immutable, so that a thread can search it. Each array has one row for each source of `scope`."""

    scope: OutputScope
    result: Result | None  # None if the window was skipped
    start_ms: int  # of the uninterrupted observation; a run that has this `since_ms` may have begun earlier
    sources: IntArray
    since_ms: IntArray

    @property
    def covered(self) -> FrozenBitMap:
        return self.result.covered if self.result else _NO_SOURCES

    @cached_property
    def states(self) -> IntArray:
        """Indices into `SOURCE_STATES`."""
        states = np.full(len(self.sources), COVERED if self.result else NO_RESULT)
        if self.result:
            missing, _, reasons = self.result.classify_missing()
            states[self.sources.searchsorted(missing)] = reasons
        return states

    def find_row(self, name: str) -> int | None:
        names = self.scope.catalog.source_names
        source = names.index(name) if name in names else None
        return self.scope.sources.rank(source) - 1 if source is not None and source in self.scope.sources else None

    def apply_window(self, window_start_ms: int, result: Result | None) -> "SourceTable":
        """Return the table of the next window."""
        if result is None or _has_same_sources(result.scope, self.scope):
            table = replace(self, result=result, scope=result.scope if result else self.scope)
            if not (changed := table.covered ^ self.covered):
                return table
            since_ms = self.since_ms.copy()
            since_ms[self.sources.searchsorted(convert_bitmap(changed))] = window_start_ms
            return replace(table, since_ms=since_ms)
        table = create_source_table(result.scope, self.start_ms, result)
        previous = dict(zip(self._list_keys(), self.since_ms.tolist(), strict=True))
        since_ms = np.array([previous.get(key, window_start_ms) for key in table._list_keys()], np.int64)
        return replace(table, since_ms=since_ms)

    def _list_keys(self) -> list[tuple[str, bool]]:
        """Return each source's name and whether it is covered, which identify its run across a pipeline update."""
        names, covered = self.scope.catalog.source_names, self.covered
        return [(names[source], source in covered) for source in self.scope.sources]


def _has_same_sources(first: OutputScope, second: OutputScope) -> bool:
    return first is second or (
        first.sources == second.sources and first.catalog.source_names == second.catalog.source_names
    )


def create_source_table(scope: OutputScope, start_ms: int, result: Result | None) -> SourceTable:
    """Return the table of the first observed window, which starts at `start_ms`."""
    sources = convert_bitmap(scope.sources)
    return SourceTable(scope, result, start_ms, sources, np.full(len(sources), start_ms))
