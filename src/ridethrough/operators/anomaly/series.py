"""The state of each *series*: one metric of one source of one input.

Every array has the metric and the row as its last two axes. The rows are ordered by input, so that sums by input read
contiguous memory, and a few metrics at a time fit in the CPU's cache.
"""

import copy
from typing import Any, BinaryIO, NamedTuple

import numpy as np
from numpy.typing import NDArray

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray, find_run_starts

STEP, RAMP, LEVEL = range(3)
FIT_WINDOWS = 10  # the most to which a series' first model is fitted
RETENTION_WINDOWS = 3600  # for which an absent source's variances are kept
SOURCE_BITS = 32  # of a row's key, below the input index
MAX_FLOAT32_CHANGE = 1e14  # sums of the products of larger ones could overflow
_TRANSPOSED_VALUE_COUNT = 16_384  # at a time

Array = NDArray[Any]


def stack_by_residual(step: float, ramp: float, level: float) -> FloatArray:
    return np.array([step, ramp, level])[:, None, None]


class Series(NamedTuple):
    value: FloatArray  # of the last learned window
    age: Array  # windows since then
    window_count: Array  # learned since the warm-up began
    sample_count: Array  # of the variances
    change_count: Array
    min_change: Array
    trend: Array
    residuals: Array  # the parts of RAMP and LEVEL that the next window inherits
    variances: Array  # of each residual
    covariances: Array  # of each residual with its sum over the input
    warmup_changes: Array

    def select_metrics(self, metrics: slice) -> "Series":
        return Series(*(column[..., metrics, :] for column in self))


def _create_series(metric_count: int, row_count: int, dtype: np.dtype[Any]) -> Series:
    shape = metric_count, row_count
    return Series(
        *(np.zeros(shape, item) for item in (np.float64, np.int16, np.int32, np.int16, np.int8)),
        *(np.zeros((*axes, *shape), dtype) for axes in ((), (), (2,), (3,), (3,), (FIT_WINDOWS - 1,))),
    )


class Selection(NamedTuple):
    """Some series, as indices into arrays by row and into arrays by input."""

    rows: tuple[IntArray, IntArray]
    inputs: tuple[IntArray, IntArray]


class InputGroups:
    """Converts between arrays by row and arrays by input. The latter have only the inputs in `indices`."""

    def __init__(self, row_inputs: IntArray) -> None:
        self._starts = find_run_starts(row_inputs)
        self.indices = row_inputs[self._starts]
        self.row_counts = np.diff(self._starts, append=len(row_inputs))
        self._row_groups = self.expand_inputs(np.arange(len(self.indices)))

    def sum_rows(self, values: Array) -> FloatArray:
        values = values.astype(np.float32) if values.dtype == np.bool_ else values
        return np.add.reduceat(values, self._starts, axis=-1).astype(np.float64)

    def expand_inputs(self, values: Array) -> Array:
        return values.repeat(self.row_counts, axis=-1)

    def select_series(self, is_selected: BoolArray) -> Selection:
        metrics, rows = np.divmod(np.flatnonzero(is_selected), is_selected.shape[1])
        return Selection((metrics, rows), (metrics, self._row_groups[rows]))


class _Arrangement(NamedTuple):
    """Where the rows of one window belong. Consecutive windows usually have the same keys."""

    keys: IntArray
    unknown: IntArray  # the indices of the keys without a row
    positions: IntArray | None  # by row: its index in `keys`. None if the keys are exactly those of the rows.
    absent_rows: IntArray


class SeriesTable:
    keys: IntArray  # ascending
    series: Series
    _arrangement: _Arrangement  # of the last keys

    def __init__(self, metric_count: int) -> None:
        self._metric_count = metric_count
        self._set_rows(np.zeros(0, np.int64), _create_series(metric_count, 0, np.dtype(np.float32)))

    def arrange_means(self, keys: IntArray, means: FloatArray) -> tuple[FloatArray, IntArray]:
        """Return `means` by metric and row, with NaN for absent rows, and the indices of the `keys` without a row."""
        _, unknown, positions, absent_rows = self._arrange_keys(keys)
        values, step = np.empty(self.series.value.shape), _TRANSPOSED_VALUE_COUNT // self._metric_count + 1
        for start in range(0, len(self.keys) if len(keys) else 0, step):
            rows = slice(start, start + step)
            values[:, rows] = (means[rows] if positions is None else means.take(positions[rows], axis=0)).T
        values[:, absent_rows] = np.nan
        return values, unknown

    def prepare_rows(self, keys: IntArray, means: FloatArray) -> bool:
        """Give each of `keys` a row, precise enough for the changes of `means`. Return whether the table changed."""
        series = self.series
        magnitude = max(np.fmax.reduce(means, None, initial=0), -np.fmin.reduce(means, None, initial=0))
        if 2 * magnitude > MAX_FLOAT32_CHANGE and series.trend.dtype == np.float32:
            self.series = Series(*(item.astype(float) if item.dtype == np.float32 else item for item in series))
        if len(keys := keys[self._arrange_keys(keys).unknown]):
            old_keys = np.where(self.series.age.min(axis=0) < RETENTION_WINDOWS, self.keys, -1)
            columns = zip(
                self.series, _create_series(self._metric_count, len(keys), self.series.trend.dtype), strict=True
            )
            self._set_rows(np.concatenate([old_keys, keys]), Series(*(np.concatenate(pair, -1) for pair in columns)))
        return self.series is not series

    def copy_rows(self) -> "SeriesTable":
        table = copy.copy(self)
        table.series = Series(*(column.copy() for column in self.series))
        return table

    def write_state(self, file: BinaryIO) -> None:
        *columns, changes = self.series
        for column in (self.keys, changes[:, _mark_warming_up(self.series)], *columns):
            np.save(file, column, allow_pickle=False)

    def read_state(self, file: BinaryIO, input_map: IntArray, source_map: IntArray, metric_map: IntArray) -> None:
        """Replace the state. Each map gives the new index of an index in `file`, or -1 if it has none."""
        keys, changes, *columns = (np.load(file, allow_pickle=False) for _ in range(len(Series._fields) + 1))
        series = Series._make([*columns, np.zeros((len(changes), *columns[0].shape), changes.dtype)])
        series.warmup_changes[:, _mark_warming_up(series)] = changes
        if metric_map.tolist() != list(range(self._metric_count)):
            stored, series = series, _create_series(self._metric_count, len(keys), changes.dtype)
            for old, new in zip(stored, series, strict=True):
                new[..., metric_map[metric_map >= 0], :] = old[..., metric_map >= 0, :]
        inputs, sources = np.divmod(keys, 1 << SOURCE_BITS)
        self._set_rows(input_map[inputs] << SOURCE_BITS | source_map[sources], series)

    def _arrange_keys(self, keys: IntArray) -> _Arrangement:
        if not np.array_equal(keys, self._arrangement.keys):
            rows, positions = self.keys.searchsorted(keys), np.full(len(self.keys), -1)
            is_known = np.append(self.keys, -1)[rows] == keys
            positions[rows[is_known]] = np.flatnonzero(is_known)
            unknown, absent_rows = np.flatnonzero(~is_known), np.flatnonzero(positions < 0)
            self._arrangement = _Arrangement(
                keys, unknown, None if np.array_equal(keys, self.keys) else positions, absent_rows
            )
        return self._arrangement

    def _set_rows(self, keys: IntArray, series: Series) -> None:
        """A negative key removes its row."""
        order = keys.argsort()[int((keys < 0).sum()) :]
        is_ordered = np.array_equal(order, np.arange(len(keys)))
        self.keys = keys[order]
        self.series = series if is_ordered else Series(*(column.take(order, axis=-1) for column in series))
        self.groups = InputGroups(self.keys >> SOURCE_BITS)
        self._arrangement = _Arrangement(self.keys, order[:0], None, order[:0])


def _mark_warming_up(series: Series) -> BoolArray:
    return (series.window_count > 0) & (series.window_count < FIT_WINDOWS)
