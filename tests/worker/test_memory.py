"""A classifier's worker holds each window's source means once."""

import contextlib
import tracemalloc

import numpy as np
from pyroaring import BitMap

from ridethrough.model.data.summary import Summary
from ridethrough.transport.messages import Partial, Partials, Stage
from ridethrough.transport.node import Instant
from tests.epochs import RecordingNetwork, make_state, replace_epoch_fields
from tests.launchers import create_dataflow

SOURCE_COUNT = 20_000
MEANS_BYTES = 16 * SOURCE_COUNT


def make_summary(mean):
    rows = np.column_stack([np.arange(SOURCE_COUNT), np.full(SOURCE_COUNT, float(mean))])
    return Summary(BitMap(range(SOURCE_COUNT)), BitMap(), (), rows.tobytes())


@contextlib.contextmanager
def assert_retained_bytes_below(limit):
    tracemalloc.start()
    try:
        yield
        assert tracemalloc.get_traced_memory()[0] < limit
    finally:
        tracemalloc.stop()


def test_concurrent_epochs_share_equal_source_means():
    record, dataflow, now = make_state().record, create_dataflow(1, RecordingNetwork()), Instant(0, 1.1)
    with assert_retained_bytes_below(1.5 * MEANS_BYTES):
        for number in (3, 4, 5):
            record = replace_epoch_fields(record, number=number, operator_slots=np.array([1, 1, 0, 0], np.int32))
            dataflow.activate_epoch(record, 0, now)
            header = (2, number, record.digest, "grid", 0)
            dataflow.accept_partials(Partials(*header, [Partial(0, 1, Stage.COMPLETE, make_summary(1))]), now)
