"""A classifier's worker holds each baseline, and each window's source means, once."""

import contextlib
import tracemalloc

import numpy as np
from pyroaring import BitMap

from ridethrough.model.summary import Summary
from ridethrough.transport.messages import Partial, Partials, Stage
from ridethrough.transport.node import Instant
from ridethrough.worker.baselines import BaselineStore
from ridethrough.worker.dataflow import Dataflow
from tests.epochs import RecordingNetwork, make_state, make_view, replace_epoch_fields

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
    record, dataflow, now = make_state().record, Dataflow(1, RecordingNetwork()), Instant(0, 1.1)
    with assert_retained_bytes_below(1.5 * MEANS_BYTES):
        for number in (3, 4, 5):
            record = replace_epoch_fields(record, number=number, operator_slots=np.array([1, 1, 0, 0], np.int32))
            dataflow.activate_epoch(record, 0, now)
            header = (2, number, record.digest, "grid", 0)
            dataflow.accept_partials(Partials(*header, [Partial(0, 1, Stage.COMPLETE, make_summary(1))]), now)


def test_a_worker_keeps_no_copy_of_its_own_checkpoint_and_still_transfers_it():
    view, store = make_view(make_state()), BaselineStore()
    spec = view.layout.specs[view.layout.outputs["classifier"]]
    store.get_classifier(view.layout, spec.name).learn_window(spec, {0: make_summary(1)}, 0)
    with assert_retained_bytes_below(0.5 * MEANS_BYTES):
        store.create_checkpoint(view.layout, spec.name, 999)
    store.schedule_transfers(view.record, 999, 0)
    [(_, checkpoint)] = store.collect_transfers(0)
    assert checkpoint == store.create_checkpoint(view.layout, spec.name, 999)


def test_a_classifier_retains_no_superseded_source_means():
    layout = make_view(make_state()).layout
    spec = layout.specs[layout.outputs["classifier"]]
    classifier = BaselineStore().get_classifier(layout, spec.name)
    classifier.learn_window(spec, {0: make_summary(1)}, 0)
    with assert_retained_bytes_below(0.5 * MEANS_BYTES):
        for mean in range(5):
            classifier.classify_window(spec, {0: make_summary(mean)}, keep_source_means=False)
