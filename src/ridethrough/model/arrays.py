"""Array type aliases and helpers for compressed sparse row (CSR) layouts."""

from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

BoolArray = NDArray[np.bool_]
IntArray = NDArray[np.int64]
IndexArray = NDArray[np.signedinteger[Any]]  # 32 bits wide where it is stored or sent
FloatArray = NDArray[np.float64]

NO_INDICES = np.zeros(0, dtype=np.int64)
MIN_SLICE_LENGTH = 256  # below this mean length of a range, an index array is faster than one slice for each


def compute_offsets(lengths: ArrayLike) -> IntArray:
    """Return the `len(lengths) + 1` CSR offsets of consecutive rows with the given lengths."""
    row_lengths = np.asarray(lengths, dtype=np.int64)
    offsets = np.zeros(len(row_lengths) + 1, dtype=np.int64)
    np.cumsum(row_lengths, out=offsets[1:])
    return offsets


def extend_array(array: NDArray[Any], length: int, fill_value: ArrayLike = 0) -> NDArray[Any]:
    """Return the one-dimensional `array` with `length` elements."""
    return array if len(array) == length else np.append(array, np.full(length - len(array), fill_value, array.dtype))


def sum_by_index(indices: IntArray, rows: IntArray, count: int) -> IntArray:
    """Return the sum of the `rows` with each index below `count`. Rows with the index -1 are omitted."""
    sums = np.zeros((count + 1, *rows.shape[1:]), np.int64)
    np.add.at(sums, indices, rows)
    return sums[:-1]


def expand_ranges(starts: IntArray, lengths: IntArray) -> IntArray:
    """Return the concatenation of `arange(start, start + length)` for each pair."""
    offsets = compute_offsets(lengths)
    indices = np.arange(offsets[-1])
    indices += np.repeat(starts - offsets[:-1], lengths)
    return indices


def take_ranges(rows: FloatArray, starts: IntArray, lengths: IntArray) -> FloatArray:
    """Return the concatenation of `rows[start : start + length]` for each pair. It may be a view of `rows`."""
    offsets = compute_offsets(lengths)
    firsts = find_run_starts(starts - offsets[:-1])  # adjacent ranges become one
    if len(firsts) == 1:
        return rows[starts[0] : starts[0] + offsets[-1]]
    lengths = np.diff(offsets[firsts], append=offsets[-1])
    if not 0 < MIN_SLICE_LENGTH * len(firsts) <= offsets[-1]:
        return rows.take(expand_ranges(starts[firsts], lengths), axis=0)
    bounds = zip(starts[firsts].tolist(), lengths.tolist(), strict=True)
    return np.concatenate([rows[start : start + length] for start, length in bounds])


def find_run_starts(keys: IndexArray) -> IntArray:
    """Return the index of the first element of each run of equal `keys`."""
    is_start = np.empty(len(keys), dtype=np.bool_)
    is_start[:1] = True
    np.not_equal(keys[1:], keys[:-1], out=is_start[1:])
    return is_start.nonzero()[0]
