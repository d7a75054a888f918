"""The array data plane's wire formats. Each is a sequence of little-endian 8-byte words.

A *row* is one complete source-window: a word of the source and its flags, then the ROW_ moments of each metric. With
ROW_HELD, the ROW_SUM of a metric without readings is its held value, or NaN. That adds only to a record's TOTAL.

An *entry* is one word that gives a run of consecutive indices a kind. Owners report by entries the sources for which
they have no row.

A *record* is the partial of one group of aggregates: the RECORD_ header, the moments of each metric in the order of
`summary.Moments`, entries, and source means. It covers every source upstream of the group in its epoch, except those
that its entries exclude. So a record without exceptions has a fixed width, whatever the number of sources.

Each reading is a point: (value - minimum, 0), or (cosine, sine) for an angle. X_SUM and Y_SUM add the points, and
SQUARES adds their squared distances from their mean. Differences from the minimum are exact where readings are close,
so the variance of 1e9 +/- 1e-6 stays accurate through any number of merges. The moments are float64, the counts too,
and all other words are int64.
"""

import numpy as np

from ridethrough.model.arrays import IntArray

WORD_BYTES = 8
INDEX_BITS = 32
INDEX_MASK = (1 << INDEX_BITS) - 1

ROW_BELOW_RATE, ROW_HAS_RAW, ROW_HELD = 1 << INDEX_BITS, 2 << INDEX_BITS, 4 << INDEX_BITS
ROW_FLAGS = ROW_BELOW_RATE | ROW_HAS_RAW | ROW_HELD
ROW_COUNT, ROW_SUM, ROW_MINIMUM, ROW_MAXIMUM, ROW_SQUARES, ROW_X_SUM, ROW_Y_SUM = range(7)  # the last only with angles

RECORD_OPERATOR, RECORD_SEQUENCE, RECORD_STAGE, RECORD_ENTRY_COUNT, RECORD_MEAN_COUNT, RECORD_HEADER_WIDTH = range(6)
COUNT, SUM, MINIMUM, MAXIMUM, SQUARES, TOTAL, X_SUM, Y_SUM, MOMENT_WIDTH = range(9)
MAX_COUNT = 2.0**53
MAX_MOMENT = 1e250  # above the squares of any readings that a producer accepts, and far from an overflow

# The kinds of an entry. Its indices are sources, except that ABSENT names a group from which no record has arrived.
# A source is COVERED by default. Up to INCOMPLETE, a higher kind replaces a lower one.
UNREPORTED, SILENT, INCOMPLETE, COVERED, BELOW_RATE, HELD, ABSENT, KIND_COUNT = range(8)
UNSEALED = 8  # added to the SILENT or INCOMPLETE of an owner that may still send a row
KIND_SHIFT, LENGTH_MASK = 56, (1 << 24) - 1  # the length follows the first index; it holds MAX_SOURCE_COUNT


def compute_row_width(metric_count: int, has_angles: bool) -> int:
    return 1 + metric_count * (ROW_Y_SUM + has_angles)


def split_entries(entries: IntArray) -> tuple[IntArray, IntArray, IntArray]:
    """Return the kind, the first index and the length of each entry."""
    return entries >> np.int64(KIND_SHIFT), entries & INDEX_MASK, entries >> np.int64(INDEX_BITS) & LENGTH_MASK
