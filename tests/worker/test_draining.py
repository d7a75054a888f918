import numpy as np
import pytest
from msgspec.structs import replace

from ridethrough.transport.feed import encode_update
from ridethrough.transport.messages import RecordFrame
from ridethrough.worker.dataflow.tables.core import MAX_DRAINING_COMMITS
from tests.dataplane import WINDOW, DataPlane
from tests.epochs import RecordingLink, replace_epoch_fields, reverse_sources
from tests.pipelines import make_pipeline


def test_a_draining_epoch_does_not_wait_for_an_update_that_lacks_its_readings():
    plane, slots = DataPlane(make_pipeline(), 3), [0, 1, 2, 2]
    plane.assign_operators(slots)
    plane.send_readings(range(4), [1.0] * 4)
    plane.run_at(0.9)
    fields = {"number": plane.record.epoch.number + 1, "operator_slots": np.array(slots, np.int32)}
    update = encode_update(replace_epoch_fields(reverse_sources(plane.state).record, **fields), None)
    for worker in plane.workers.values():
        worker.handle_message(RecordingLink(), update, plane.now)
    plane.run_at(1)
    plane.set_watermark(1)
    plane.run_at(1.01)
    assert len(plane.get_root_partial().summary.covered) == 4


def move_operators(slots, successor_slots, capacity=10**6, epoch_count=1, number_step=1):
    """Change the epoch while a window is open, and seal it. Return the plane and the first epoch's number."""
    plane = DataPlane(make_pipeline(), 3)
    plane.assign_operators(slots)
    plane.send_readings(range(4), [1.0] * 4)
    plane.run_at(0.9)
    first_number = plane.record.epoch.placement.number
    for _ in range(epoch_count):
        plane.record = replace_epoch_fields(plane.record, number=plane.record.epoch.number + number_step - 1)
        plane.assign_operators(successor_slots, capacities=np.array([capacity, 10**6, 10**6]))
    plane.run_at(1)
    plane.delivered.clear()
    plane.set_watermark(1)
    plane.run_at(1.01)
    return plane, first_number


def list_sent_partials(plane, epoch):
    """Return the window, counted from the first, and the operator of each partial of `epoch` from worker 0."""
    messages = [item for item in plane.list_delivered(RecordFrame) if (item.epoch, item.incarnation) == (epoch, 1)]
    return {(item.window - WINDOW, partial.operator) for item in messages for partial in plane.decode_partials(item)}


def run_until(plane, end_time):
    for seconds in np.arange(plane.now.monotonic + 0.05, end_time, 0.05).tolist():
        plane.run_at(seconds)


def test_a_draining_epoch_emits_after_the_current_one_and_only_its_open_windows():
    plane, epoch = move_operators([0, 0, 1, 1], [0, 0, 2, 2])
    successor = plane.record.epoch.number
    plane.send_readings(range(4), [1.0] * 4)
    run_until(plane, 1.15)
    assert [frame.epoch for frame in plane.list_delivered(RecordFrame)] == [successor, epoch]
    assert list_sent_partials(plane, successor) == {(0, 0), (0, 1)}
    plane.set_watermark(2)
    run_until(plane, 3)
    assert list_sent_partials(plane, epoch) == {(0, 0), (0, 1)} and (1, 0) in list_sent_partials(plane, successor)


@pytest.mark.parametrize("epoch_count", [MAX_DRAINING_COMMITS, MAX_DRAINING_COMMITS + 1])
def test_only_the_most_recent_epochs_drain(epoch_count):
    plane, epoch = move_operators([0, 0, 1, 1], [0, 0, 2, 2], epoch_count=epoch_count)
    run_until(plane, 2)
    assert ((0, 0) in list_sent_partials(plane, epoch)) == (epoch_count == MAX_DRAINING_COMMITS)


def test_a_gap_in_the_epoch_numbers_does_not_end_draining():
    plane, epoch = move_operators([0, 0, 1, 1], [0, 0, 2, 2], number_step=10**12)
    run_until(plane, 2)
    assert (0, 0) in list_sent_partials(plane, epoch)


def test_a_worker_is_idle_once_the_deadline_of_its_last_draining_window_has_passed():
    plane, _ = move_operators([0, 0, 1, 1], [0, 0, 2, 2])
    run_until(plane, 1.95)
    assert not plane.workers["localhost:1"].is_idle
    run_until(plane, 2.3)
    assert plane.workers["localhost:1"].is_idle


@pytest.mark.parametrize("has_capacity", [True, False])
def test_a_draining_classifier_runs_only_within_its_workers_capacity(has_capacity):
    pipeline = make_pipeline()
    *aggregates, classifier = pipeline.operators
    root = replace(classifier, name="root", inputs=("classifier",))
    plane = DataPlane(replace(pipeline, operators=(*aggregates[:2], classifier, root)), 3)
    plane.assign_operators([1, 1, 0, 0], standby_slots=None)
    plane.send_readings(range(4), [1.0] * 4)
    plane.run_at(0.9)
    epoch, capacity = plane.record.epoch.placement.number, 10**6 if has_capacity else classifier.demand - 1
    plane.assign_operators([1, 1, 2, 2], capacities=np.array([capacity, 10**6, 10**6]))
    plane.run_at(1)
    plane.set_watermark(1)
    run_until(plane, 2)
    assert any(message.epoch == epoch for message in plane._subscriber.messages) == has_capacity
