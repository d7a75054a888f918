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
AT_RATE = 4  # has exactly the readings of its declared rate
COMPLETENESS_FLAGS = INCOMPLETE | BELOW_RATE | AT_RATE  # those of `compute_flags`
REOPENED = 8  # its producer got the source after the window's start, and the first readings seem to be missing
HAS_RAW = 16  # its raw readings accompany it
CONTESTED = 32  # producers' copies of this source have recently differed
SPLIT = 64  # and each held only a part of its readings
CONFLICTING = 128  # set by a leaf, with INCOMPLETE, if it could not unite the copies
RESUMED = 256  # its producer had no reading of the source in the previous window
PARTIAL = 512  # with INCOMPLETE: its producer observed only a part of the window
UNSEALED = 1024  # with PARTIAL: no leaf has asked for this copy, and its producer may get further readings
LAGGING = REOPENED  # that bit's meaning with PARTIAL: its sender has not yet reached the window's end
_PART_COUNT_SHIFT = 11  # with SPLIT, the remaining bits hold the number of parts minus 2
MAX_PART_COUNT = 33
SPLIT_FLAGS = SPLIT | (MAX_PART_COUNT - 2) << _PART_COUNT_SHIFT
RECENT_WINDOW_COUNT = 2  # after a producer's last row of a source, for which a leaf assumes that it has readings

SourceRows = NDArray[np.void]  # of `get_row_type`


class SourceWindows(NamedTuple):
    """The raw readings of several sources for one window."""

    sources: IndexArray
    counts: IndexArray  # source by metric
    below_rate: BoolArray
    readings: FloatArray  # rows of a value and its offset in the window in nanoseconds; by source, metric and time


@cache
def get_row_type(metric_count: int, has_angles: bool) -> np.dtype[np.void]:
    """`fingerprint` is the sum of a hash of each reading's metric and timestamp."""
    moments = ("moments", "<f8", (metric_count, Y_SUM + has_angles))
    return np.dtype(
        [("source", "<i4"), ("flags", "<u2"), ("fingerprint", "<i8"), ("counts", "<i4", (metric_count,)), moments]
    )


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
    flags: IntArray = (
        INCOMPLETE * ((counts < required) & is_expected).any(axis=1)
        | BELOW_RATE * ((counts < declared) & is_expected).any(axis=1)
        | AT_RATE * ((counts == declared) & ~is_empty | ~is_expected).all(axis=1)
    )
    return flags


def encode_part_counts(part_counts: IntArray) -> IntArray:
    """Return the flags of sources that are split between that many producers."""
    return np.where(part_counts > 1, SPLIT | (np.minimum(part_counts, MAX_PART_COUNT) - 2) << _PART_COUNT_SHIFT, 0)


def decode_part_counts(flags: IntArray) -> IntArray:
    return np.where(flags & SPLIT, 2 + (flags >> _PART_COUNT_SHIFT), 0)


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
    """Reduce raw readings without Numba, which workers do not load. The rows have no fingerprint."""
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
