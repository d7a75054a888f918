"""What a classifier's worker holds for the source means of the open windows."""

import tracemalloc

import numpy as np

from ridethrough.transport.node import Instant
from tests.dataplane import make_row_frame
from tests.epochs import RecordingNetwork, make_state, replace_epoch_fields
from tests.launchers import create_dataflow
from tests.pipelines import make_inventory, make_pipeline

SOURCE_COUNT = 20_000
MEANS_BYTES = 16 * SOURCE_COUNT


def test_epochs_and_windows_leave_no_source_means_behind():
    record = make_state(make_pipeline(2, SOURCE_COUNT // 2), make_inventory(1, 1)).record
    [graph], dataflow, sizes = record.graphs.values(), create_dataflow(1, RecordingNetwork()), []
    tracemalloc.start()
    try:
        for window in range(24):
            now = Instant(window, window + 1.1)
            dataflow.activate_epoch(record := replace_epoch_fields(record, number=window + 3), 0, now)
            dataflow.tables.accept_rows(make_row_frame(graph, window, range(SOURCE_COUNT), np.ones(SOURCE_COUNT)), now)
            dataflow.advance(now)
            dataflow.expire_windows(now)
            sizes.append(tracemalloc.get_traced_memory()[0])
    finally:
        tracemalloc.stop()
    assert sizes[-1] - sizes[5] < MEANS_BYTES < sizes[5]
