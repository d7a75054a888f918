"""Calls each of the producer's kernels once, so that no later call blocks the event loop."""

from functools import cache

import numpy as np

from ridethrough.client.producer import cells, collection, kernel_inputs, layout, routing, sealing, timestamps
from ridethrough.client.producer.sealed_rows import NO_RAW
from ridethrough.client.producer.tables import ReadingTables


@cache
def warm_up() -> None:
    """Compile every kernel, or load it from the cache."""
    tables, empty, no_rows = ReadingTables(np.zeros(1, np.bool_), 1), np.zeros(0, np.int64), np.zeros((0, 7), np.int64)
    integers, floats = empty.copy(), np.zeros(0)
    integers.flags.writeable = floats.flags.writeable = False
    state = tables.state
    cells.insert_readings(state, (integers, integers, integers, floats), (0, 0, 0, 0), np.zeros(0, np.uint8), 0)
    kernel_inputs.has_only_value(np.zeros(0, np.int32), integers, 0)
    sealing.apply_times(state, integers, integers, 0)
    sealing.advance_event_times(state, empty, 0)
    sealing.seal_expired(state, 0)
    sealing.report_unsealed(state, np.zeros(0, np.bool_), 0, empty)
    collection.collect_window(state, empty, 0, no_rows, empty, NO_RAW)
    collection.discard_series(state, empty)
    timestamps.find_newest_times(state, integers, empty)
    cells.merge_readings(state, empty, empty, np.zeros(0), 0)
    routing.route_rows((empty, no_rows), (no_rows, empty, NO_RAW), 1, no_rows, empty)
    tables.extend_sources(1)
    timestamps.has_timestamps(tables.state, 0, np.full(1, layout.NEVER))
