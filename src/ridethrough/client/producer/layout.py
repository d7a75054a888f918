"""The tables in which a producer reduces its readings. Each is an int64 array, and kernels view some columns as floats.

A *series* is one source's readings of one metric, and a *cell* has its moments for one window. A series' cells form a
doubly linked list in order of time. A cell without readings shows that the window has had invalid values.
"""

import numpy as np

from ridethrough.model.arrays import BoolArray, IntArray
from ridethrough.solver.jit import compile_inline

# The series, their histories, the sources, the cells, the arena of their timestamps, the queued series, the sources
# with uncollected sealed windows, the scalars, and which metrics are angles.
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
    SPARE_CELL,  # a removed cell with its block; reusing it keeps the memory accesses sequential
    LAST_TIME,  # the newest timestamp that is no longer stored; this and the next five are the statistics of `jumps`
    STEADY_SINCE,
    OMITTED_TIME,
    INTERVAL_COUNT,
    MEAN_INTERVAL,
    LONGEST_INTERVAL,
    EVENT_TIME,
    IS_QUEUED,
    AHEAD_COUNT,  # of readings ahead of the clock since the series last left the queue
    AHEAD_STATE,
    HISTORY_WIDTH,
) = range(13)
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
HAS_LOSSY_REPLICAS = 8  # a sender feeds each replica, so a watermark does not prove that none has lost a reading
(  # of a cell, which fills two cache lines
    START,  # of the window
    LAST,  # the newest timestamp
    COUNT,
    BLOCK,  # twice the arena index of its first timestamp, plus 1 if each value is stored too; 0 without a block
    END,  # the arena index after its last timestamp
    LIMIT,  # the arena index after the room for timestamps; the values follow
    SUM,
    MINIMUM,
    MAXIMUM,
    X_ORIGIN,  # the first point; differences from it are exact where readings are close, so their squares do not cancel
    X_SUM,
    SQUARES,
    Y_ORIGIN,
    Y_SUM,
    EARLIER_CELL,
    LATER_CELL,  # or the next in the free list
    CELL_WIDTH,
) = range(17)
(  # the scalars
    WINDOW_NS,
    LATENESS_NS,
    RETENTION_NS,  # for which a timestamp is stored at least; NEVER while the arena is small
    FREE_CELL,
    QUEUE_LENGTH,
    SEALED_LENGTH,
    UNSEALED_COUNT,  # this and the next are added to `ProducerCounters`
    INCOMPLETE_COUNT,
    SCALAR_COUNT,
) = range(9)


@compile_inline
def has_widths(state: State) -> bool:
    """Always true. A kernel that returns otherwise lets LLVM replace each multiplication by a width with a constant."""
    series, history, sources, cells = state[:4]
    has_series_widths = series.shape[1] == SERIES_WIDTH and history.shape[1] == HISTORY_WIDTH
    return bool(has_series_widths and sources.shape[1] == SOURCE_WIDTH and cells.shape[1] == CELL_WIDTH)
