"""Owns the arrays of `layout`, and grows them when a kernel asks for room."""

import numpy as np

from ridethrough.client.producer import cells, collection, layout, timestamps
from ridethrough.client.producer.layout import NEVER, State
from ridethrough.client.producer.reports import Outcome, OutcomeArray
from ridethrough.model.arrays import BoolArray, IntArray, extend_array, find_run_starts
from ridethrough.model.errors import RidethroughError
from ridethrough.model.pipeline import MAX_BUFFERED_READINGS
from ridethrough.operators import table_format as wire

MAX_STORED_WORDS = 2 * MAX_BUFFERED_READINGS
MIN_FORGETTING_WORDS = 1 << 24  # a smaller arena keeps every timestamp until its window is sealed
MIN_POOL_SIZE = 64
CACHE_LINE_WORDS = 8


def _extend_rows(table: IntArray, row_count: int) -> IntArray:
    """Return a copy with further rows of zeros, aligned to a cache line."""
    words = np.zeros(row_count * table.shape[1] + CACHE_LINE_WORDS, np.int64)
    start = -(words.ctypes.data // wire.WORD_BYTES) % CACHE_LINE_WORDS
    extended = words[start : start + row_count * table.shape[1]].reshape(row_count, table.shape[1])
    extended[: len(table)] = table
    return extended


class ReadingTables:
    def __init__(self, is_angle: BoolArray, window_ns: int) -> None:
        self.series = np.zeros((0, layout.SERIES_WIDTH), np.int64)
        self.history = np.zeros((0, layout.HISTORY_WIDTH), np.int64)
        self.sources = np.zeros((0, layout.SOURCE_WIDTH), np.int64)
        self.cells = np.zeros((1, layout.CELL_WIDTH), np.int64)
        self.queue, self.sealed = np.zeros(0, np.int64), np.zeros(0, np.int64)
        self.scalars = np.zeros(layout.SCALAR_COUNT, np.int64)
        self.scalars[layout.WINDOW_NS] = window_ns
        self._arena = np.zeros(timestamps.HEADER_WIDTH, np.int64)
        self._arena[timestamps.ARENA_END] = timestamps.HEADER_WIDTH
        self._is_angle = np.array(is_angle)
        self.retention_ns = 0  # for which a large arena keeps a timestamp

    @property
    def state(self) -> State:
        tables = self.series, self.history, self.sources, self.cells, self._arena
        return *tables, self.queue, self.sealed, self.scalars, self._is_angle

    @property
    def stored_word_count(self) -> int:
        """The capacity of all cells for timestamps and values."""
        return int(self._arena.item(timestamps.USED_WORD_COUNT))

    def view_by_source(self, table: IntArray, column: int) -> IntArray:
        """Return a column of `series` or `history` as a writable array of source by metric."""
        return table.reshape(len(self.sources), len(self._is_angle), table.shape[1])[..., column]

    def extend_sources(self, source_count: int) -> None:
        if source_count > len(self.sources):
            series_count, previous_count = source_count * len(self._is_angle), len(self.series)
            self.series, self.history = (_extend_rows(table, series_count) for table in (self.series, self.history))
            self.series[previous_count:, layout.FIRST_TIME] = NEVER
            self.sources, self.sealed = (
                _extend_rows(self.sources, source_count),
                extend_array(self.sealed, source_count),
            )
            self.queue = np.zeros(series_count, np.int64)

    def select_metrics(self, order: IntArray, is_angle: BoolArray) -> IntArray:
        """`order` has the previous index of each metric, or -1. Return the new index of each series, or -1."""
        previous = np.arange(len(self.sources))[:, None] * len(self._is_angle) + order
        previous, indices = np.where(order < 0, -1, previous).ravel(), np.full(len(self.series), -1)
        indices[previous[previous >= 0]] = (previous >= 0).nonzero()[0]
        collection.discard_series(self.state, np.flatnonzero(indices < 0))
        self.series, self.history = (
            _extend_rows(item[previous], len(previous)) for item in (self.series, self.history)
        )
        self.series[previous < 0] = self.history[previous < 0] = 0
        self.series[previous < 0, layout.FIRST_TIME] = NEVER
        self.queue, self._is_angle = np.zeros(len(previous), np.int64), np.array(is_angle)
        return indices

    def insert_readings(self, readings: cells.Readings, time_limits: tuple[int, int, int, int]) -> OutcomeArray | None:
        """See `cells.insert_readings`. Return None if all readings are accepted."""
        row_count, row, word_count = len(readings[0]), 0, self.stored_word_count
        if word_count + row_count > MAX_STORED_WORDS:
            raise RidethroughError(
                f"{word_count} stored timestamps and values plus {row_count} readings exceed the limit of "
                f"{MAX_STORED_WORDS}"
            )
        self.scalars[layout.RETENTION_NS] = self.retention_ns if word_count > MIN_FORGETTING_WORDS else NEVER
        outcomes = np.zeros(row_count, np.uint8)
        while row < row_count:
            row, needed_word_count = cells.insert_readings(self.state, readings, time_limits, outcomes, row)
            if needed_word_count:
                self._grow_arena(needed_word_count)
            elif row < row_count:
                self._grow_cells()
        if not np.count_nonzero(outcomes):
            return None
        if len(deferred := np.flatnonzero(outcomes == cells.DEFERRED)):
            self._merge_readings(readings, deferred, outcomes)
        return outcomes if np.count_nonzero(outcomes) else None

    def _merge_readings(self, readings: cells.Readings, rows: IntArray, outcomes: OutcomeArray) -> None:
        sources, metrics, times, values = readings
        indices = sources[rows] * len(self._is_angle) + metrics.take(rows, mode="clip")
        offsets = times[rows] - times[rows].min()
        if (span := int(offsets.max()) + 1) * len(self.series) > NEVER:
            offsets, span = np.unique(offsets, return_inverse=True)[1], len(offsets)
        keys = indices * span + offsets
        order = keys.argsort()  # several times faster than a stable sort
        firsts = np.minimum.reduceat(order, find_run_starts(keys[order]))
        outcomes[rows], outcomes[rows[firsts]] = Outcome.DUPLICATE, Outcome.ACCEPTED
        columns, position = (indices[firsts], times[rows[firsts]], values[rows[firsts]]), 0
        while position < len(columns[0]):
            position, needed_word_count = cells.merge_readings(self.state, *columns, position)
            if needed_word_count:
                self._grow_arena(needed_word_count)

    def _grow_cells(self) -> None:
        size = self.scalars[layout.FREE_CELL] = len(self.cells)
        self.cells = _extend_rows(self.cells, size + max(size // 2, MIN_POOL_SIZE))
        self.cells[size:-1, layout.LATER_CELL] = np.arange(size + 1, len(self.cells))

    def _grow_arena(self, word_count: int) -> None:
        size = len(self._arena) + max(len(self._arena) // 2, word_count)
        self._arena = _extend_rows(self._arena[:, None], size).reshape(-1)
