"""Encodes the positions of a request's refused readings. Under overload, every report has thousands of ranges."""

import msgspec
import numpy as np

from ridethrough.client.producer.reports import OutcomeArray
from ridethrough.gateway.formats.name_table import UNKNOWN, ByteArray
from ridethrough.model.arrays import IndexArray, IntArray
from ridethrough.solver.jit import compile_kernel

MAX_REFUSED_RANGES = 10_000
_OPEN, _CLOSE, _COMMA, _ZERO = b"[],0"


def encode_refused_ranges(sources: IndexArray, outcomes: OutcomeArray) -> msgspec.Raw:
    """Return JSON. `outcomes` is by row that is not SHED or EXPIRED, or empty if all of those were accepted."""
    padded = np.zeros(len(sources) + 1, np.uint8)
    padded[: len(outcomes)] = outcomes
    boundaries = np.empty(2 * MAX_REFUSED_RANGES, np.int64)
    boundaries = boundaries[: _find_boundaries(sources, padded, boundaries)]
    text = np.empty(len(boundaries) * (len(str(len(sources))) + 2), np.uint8)
    return msgspec.Raw(b"[%s]" % text[_write_ranges(boundaries, text) : -1].tobytes())


@compile_kernel
def _find_boundaries(sources: IndexArray, outcomes: OutcomeArray, boundaries: IntArray) -> int:
    """Write the start and the stop of each range, and return their count. No branch depends on a row."""
    count = kept_count = 0
    for row in range(len(sources)):
        is_kept = sources[row] >= UNKNOWN
        is_refused = (not is_kept) | (outcomes[np.uint64(kept_count)] > 0)
        boundaries[np.uint64(count)] = row
        count, kept_count = count + (is_refused ^ (count & 1)), kept_count + is_kept
        if count == len(boundaries):
            return len(boundaries)
    boundaries[count] = len(sources)
    return count + (count & 1)


@compile_kernel
def _write_ranges(boundaries: IntArray, text: ByteArray) -> int:
    """Write `[start,stop],` for each range, backwards from the end of `text`. Return the first position."""
    position = len(text)
    for index in range(len(boundaries) - 1, -1, -1):
        is_stop, number = index & 1, np.uint64(boundaries[index])
        position -= 1 + is_stop
        text[position], text[position + is_stop] = _CLOSE, _COMMA
        while True:
            position -= 1
            text[position], number = np.uint64(_ZERO) + number % np.uint64(10), number // np.uint64(10)
            if not number:
                break
        if not is_stop:
            position -= 1
            text[position] = _OPEN
    return position
