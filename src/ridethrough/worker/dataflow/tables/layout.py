"""The columns of a compiled table, and the layout of one window's state.

A table has a *node* for each of the worker's groups, a *record* for each group that it computes or receives, an *edge*
from each source to each of its local nodes, and a *route* from a record to each of its destinations. Variable-length
lists are ranges of `links`. A window's state is one int64 array, and each `_OFFSET` is an index into it.
"""

(
    NODE_RECORD,
    NODE_STATE_OFFSET,
    NODE_NEEDS_RAW,
    NODE_FLUSH_CLASS,  # an index into `Table.flush_classes`
    NODE_EDGE_START,
    NODE_INPUT_START,  # of records; also the end of its edges
    NODE_INPUT_STOP,
    NODE_WIDTH,
) = range(8)
(
    OPERATOR,  # `Instances.offset` plus the group's index; the records ascend by it
    GROUP,  # its index in its pipeline
    SENDER,  # the only incarnation that may send it; 0 for a local group
    STATE_OFFSET,
    DATA_OFFSET,  # of the latest record, as it is sent
    CAPACITY,  # the most entries, and the most source means if it has them
    HAS_MEANS,
    SOURCE_COUNT,  # of its pipeline, like the next
    OPERATOR_COUNT,
    CONSUMER_START,  # of nodes
    CONSUMER_STOP,
    RECORD_WIDTH,
) = range(12)
EDGE_SOURCE, EDGE_NODE, EDGE_MEANS_OFFSET, EDGE_WIDTH = range(4)  # a pipeline's edges ascend by source
ROUTE_DESTINATION, ROUTE_RECORD, ROUTE_HAS_MEANS, ROUTE_WIDTH = range(4)  # the routes ascend by destination

# A node's state. It counts the edges and inputs that have not reported, that may still change, and the edges that are
# not plainly COVERED. The merged moments of its edges follow.
UNREPORTED_COUNT, OPEN_COUNT, EXCEPTION_COUNT, CHANGE, NODE_MOMENTS = range(5)
UNCHANGED, CHANGED, READY = range(3)  # a CHANGED node waits for a flush
SEQUENCE, STAGE, IS_UNSENT, RECORD_STATE_WIDTH = range(4)  # a record's state

# The state starts with one word for each edge: a bit for each owner that has sealed it, then these fields.
OWNER_BITS = 31
OWNER_MASK = (1 << OWNER_BITS) - 1
IS_FINAL = 1 << OWNER_BITS
IS_FENCED = 1 << 2 * OWNER_BITS  # not in the state, but in an owner's mask
EDGE_KIND_SHIFT, EDGE_KIND_MASK = 32, 15
EDGE_FRAME_SHIFT = 36  # the number of the frame whose row counts; that row's index then replaces the owners' bits
