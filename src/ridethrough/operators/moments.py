"""A source-window reduced to one row of moments: the unit that producers send and leaves merge.

Each reading is a point: (value - minimum, 0), or (cosine, sine) for an angle. X_SUM and Y_SUM add the points, and
SQUARES adds their squared distances from their mean. Differences from the minimum are exact where readings are close,
so the variance of 1e9 +/- 1e-6 stays accurate through any number of merges.
"""

from collections.abc import Sequence
from functools import cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from ridethrough.model.arrays import BoolArray, FloatArray, IndexArray, IntArray

MOMENT_COUNT = 6
SUM, MINIMUM, MAXIMUM, SQUARES, X_SUM, Y_SUM = range(MOMENT_COUNT)  # rows have Y_SUM only if a metric is an angle
IS_EXPECTED = SQUARES  # of a metric without readings: 1 if the source has that metric, and otherwise 0

INCOMPLETE = 1
BELOW_RATE = 2
COMPLETENESS_FLAGS = INCOMPLETE | BELOW_RATE  # those of `compute_flags`
HAS_RAW = 4  # its raw readings accompany it
PARTIAL = 8  # with INCOMPLETE: it may lack readings, so no declared rate makes it complete

SourceRows = NDArray[np.void]  # of `get_row_type`


class SourceWindows(NamedTuple):
    """The raw readings of several sources for one window."""

    sources: IndexArray
    counts: IndexArray  # source by metric
    below_rate: BoolArray
    readings: FloatArray  # rows of a value and its offset in the window in nanoseconds; by source, metric and time


@cache
def get_row_type(metric_count: int, has_angles: bool) -> np.dtype[np.void]:
    moments = ("moments", "<f8", (metric_count, Y_SUM + has_angles))
    return np.dtype([("source", "<i4"), ("flags", "<u2"), ("counts", "<i4", (metric_count,)), moments])


def create_rows(sources: IndexArray, counts: IndexArray, moments: FloatArray, is_angle: BoolArray) -> SourceRows:
    rows = np.zeros(len(sources), get_row_type(len(is_angle), bool(is_angle.any())))
    rows["source"], rows["counts"], rows["moments"] = sources, counts, moments[..., : rows["moments"].shape[-1]]
    return rows


def concatenate_rows(parts: Sequence[SourceRows]) -> SourceRows:
    """`np.concatenate` takes 10 microseconds for each structured array."""
    return parts[0] if len(parts) == 1 else np.frombuffer(b"".join([part.tobytes() for part in parts]), parts[0].dtype)


def compute_flags(counts: IndexArray, moments: FloatArray, rate_counts: IndexArray) -> IntArray:
    """Return each source's completeness flags. `rate_counts` has its required and its declared count for a metric."""
    required, declared, is_empty = rate_counts[:, :1], rate_counts[:, 1:], counts == 0
    is_expected = ~is_empty | (moments[..., IS_EXPECTED] > 0)
    flags: IntArray = INCOMPLETE * ((counts < required) & is_expected).any(axis=1) | BELOW_RATE * (
        (counts < declared) & is_expected
    ).any(axis=1)
    return flags


def merge_runs(
    counts: IntArray, table: FloatArray, starts: IntArray, is_angle: BoolArray
) -> tuple[IntArray, FloatArray]:
    """Return the counts and the table of each run of rows. A table is moment by row by metric."""
    lengths, totals = np.concatenate([starts[1:], [len(counts)]]) - starts, np.add.reduceat(counts, starts)
    merged = np.add.reduceat(table, starts, axis=1)
    np.minimum.reduceat(table[MINIMUM], starts, out=merged[MINIMUM])
    np.maximum.reduceat(table[MAXIMUM], starts, out=merged[MAXIMUM])
    shifts = np.zeros(counts.shape)
    np.subtract(table[MINIMUM], merged[MINIMUM].repeat(lengths, axis=0), out=shifts, where=(counts > 0) & ~is_angle)
    merged[X_SUM] += np.add.reduceat(counts * shifts, starts)
    deviations = table[X_SUM:] / np.maximum(counts, 1)
    deviations[0] += shifts
    deviations -= (merged[X_SUM:] / np.maximum(totals, 1)).repeat(lengths, axis=1)
    merged[SQUARES] += np.add.reduceat(counts * (deviations * deviations).sum(axis=0), starts)
    return totals, merged


def reduce_sources(windows: SourceWindows, is_angle: BoolArray | None = None) -> SourceRows:
    """Reduce raw readings without Numba, which workers do not load."""
    is_angle = np.zeros(windows.counts.shape[1], dtype=np.bool_) if is_angle is None else is_angle
    values, counts = windows.readings[:, :1], windows.counts.ravel().astype(np.int64)
    is_angle_reading = np.tile(is_angle, len(windows.sources)).repeat(counts)[:, None]
    table = np.zeros((MOMENT_COUNT, *values.shape))
    table[:SQUARES] = values
    np.cos(values, out=table[X_SUM], where=is_angle_reading)
    np.sin(values, out=table[Y_SUM], where=is_angle_reading)
    starts = (counts.cumsum() - counts)[counts > 0]
    moments = np.tile([0, np.inf, -np.inf, 0, 0, 0], (len(counts), 1))
    moments[counts > 0] = merge_runs(np.ones(values.shape, dtype=np.int64), table, starts, is_angle_reading)[1][
        ..., 0
    ].T
    rows = create_rows(windows.sources, windows.counts, moments.reshape(*windows.counts.shape, -1), is_angle)
    rows["flags"] = BELOW_RATE * windows.below_rate
    return rows
