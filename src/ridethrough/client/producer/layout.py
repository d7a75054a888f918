"""The tables in which a producer reduces its readings. Each is an int64 array, and kernels view some columns as floats.

A *series* is one source's readings of one metric, and a *cell* has its moments for one window. A series' cells form a
doubly linked list in order of time. A cell without readings shows that the window has had invalid values.
"""

import numpy as np

from ridethrough.model.arrays import BoolArray, IntArray

# The series, their histories, the sources, the cells, the arena of their segments, the queued series, the sources with
# uncollected sealed windows, the scalars, and which metrics are angles.
State = tuple[IntArray, IntArray, IntArray, IntArray, IntArray, IntArray, IntArray, IntArray, BoolArray]

NEVER = np.iinfo(np.int64).max
NO_CELL = 0  # that row of the pool stays 0

(  # of a series: the columns that each reading needs
    CURRENT_CELL,  # the one that was used last; NO_CELL only if the series has none
    OPEN_TIME,  # a copy of the source's SEALED_UNTIL, or NEVER if the pipeline does not have this series
    FIRST_TIME,  # from which it has been observed
    CALL_TIME,  # the newest timestamp, not ahead of the clock, that EVENT_TIME does not include yet
    SERIES_WIDTH,
) = range(5)
(  # of a series' history
    EARLIEST_CELL,
    LAST_TIME,  # the newest timestamp of a removed cell; this and the next four are the statistics of `jumps`
    STEADY_SINCE,
    INTERVAL_COUNT,
    MEAN_INTERVAL,
    LONGEST_INTERVAL,
    EVENT_TIME,
    IS_QUEUED,
    AHEAD_COUNT,  # of readings ahead of the clock since the series last left the queue
    AHEAD_STATE,
    FORGOTTEN_TIME,  # timestamps before it are no longer stored
    HISTORY_WIDTH,
) = range(12)
NOT_AHEAD, WAS_AHEAD, IS_AHEAD = range(3)  # only with IS_AHEAD does the clock advance the event time
(  # of a source
    SEALED_UNTIL,  # the start of the first open window
    NEXT_WINDOW,  # the first that has not been collected
    GAP_END,  # no uncollected window that starts before it is whole
    WATERMARK,
    REPLAY_END,  # a window that starts before it is whole only if its first readings are not late
    REQUIRED_COUNT,
    DECLARED_COUNT,
    SOURCE_FLAGS,
    SOURCE_WIDTH,
) = range(9)
NEEDS_RAW, HAS_REPLICAS, IS_LISTED = 1, 2, 4  # the last: among the sources with uncollected sealed windows
(  # of a cell
    START,  # of the window
    LAST,  # the newest timestamp
    STEP,  # of the latest run; 0 while the cell has fewer than two timestamps in order
    COUNT,
    SUM,
    MINIMUM,
    MAXIMUM,
    X_ORIGIN,  # the first point; differences from it are exact where readings are close, so their squares do not cancel
    X_SUM,
    SQUARES,
    RAW,  # a list: each reading's value and timestamp
    RUN_START,  # of the latest run, which is also the end of the previous one
    RUNS,  # a list: the first timestamp and the end of each earlier run, as an offset with a number of steps
    UNORDERED,  # a set of timestamps
    LONGEST_STEP,  # before the latest run; with UNORDERED, only an upper bound of those intervals
    FIRST,  # the oldest timestamp
    Y_ORIGIN,
    Y_SUM,
    EARLIER_CELL,
    LATER_CELL,  # or the next in the free list
    CELL_WIDTH,
) = range(21)
STEP_COUNT_BITS = 16  # of a word of RUNS; the other 47 hold an offset in the longest window
MAX_STEP_COUNT = (1 << STEP_COUNT_BITS) - 1
(  # the scalars
    WINDOW_NS,
    LATENESS_NS,
    FREE_CELL,
    QUEUE_LENGTH,
    SEALED_LENGTH,
    UNSEALED_COUNT,  # this and the next are added to `ProducerCounters`
    INCOMPLETE_COUNT,
    SCALAR_COUNT,
) = range(8)
BUCKET_COUNT = 4096  # `jumps` keeps two words for each after the scalars
