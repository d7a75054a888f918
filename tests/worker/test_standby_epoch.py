"""Both epochs of a commit, through the cores of a producer, the workers and a subscriber."""

import numpy as np
import pytest

from ridethrough.model.pipeline import Output
from ridethrough.transport.messages import RecordFrame, RowFrame
from tests.dataplane import WINDOW, DataPlane
from tests.pipelines import make_pipeline

# Of `leaf-0`, `leaf-1` and `root`. The sources of the leaves have the values 1 + 2 and 3 + 4.
PRIMARY, SECONDARY = [0, 1, 2], [0, 3, 4]
BATCHING_DELAY = 0.015625  # above the producer's


def start_plane(slots=PRIMARY, secondary_slots=SECONDARY):
    plane = DataPlane(make_pipeline(operators=make_pipeline().operators[:3], outputs=(Output("root"),)), 6)
    subscription = plane.add_subscriber().add_subscription("root")
    commit_epochs(plane, slots, secondary_slots)
    return plane, subscription


def commit_epochs(plane, slots, secondary_slots):
    plane.assign_operators(slots, secondary_slots=np.array(secondary_slots, np.int32))
    plane.run_at(plane.now.monotonic)


def seal_window(plane, index):
    plane.run_at(max(index, plane.now.monotonic))
    plane.send_readings(range(4), [1.0, 2.0, 4.0, 8.0])
    plane.run_at(index + 1)
    plane.set_watermark(index + 1)
    plane.run_at(index + 1 + BATCHING_DELAY)


def run_until_release(plane, index):
    for step in range(1, 19):
        plane.run_at(index + 1 + step * 0.05)


def describe_results(subscription):
    return [(item.commit_epoch - item.epoch, item.coverage, item.metrics["value"].sum) for item in subscription.results]


def test_a_shared_leaf_gets_its_rows_once_and_its_record_serves_both_roots():
    plane, subscription = start_plane()
    seal_window(plane, 0)
    assert len([frame for frame in plane.list_delivered(RowFrame) if frame.rows]) == 3
    shared_sender = plane.record.epoch.incarnations[0]
    first, second = (frame for frame in plane.list_delivered(RecordFrame) if frame.incarnation == shared_sender)
    assert first is not second and first.records == second.records
    assert describe_results(subscription) == [(0, 1, 15)]


@pytest.mark.parametrize(("failed_slots", "expected"), [([2], (1, 1, 15)), ([1], (1, 1, 15)), ([3, 4], (0, 1, 15))])
def test_the_first_complete_result_is_delivered_at_once(failed_slots, expected):
    plane, subscription = start_plane()
    for slot in failed_slots:
        plane.disconnect_worker(slot)
    seal_window(plane, 0)
    assert describe_results(subscription) == [expected]
    [result], epoch = subscription.results, plane.record.epoch
    assert (result.to_dict()["commit_epoch"], result.cluster) == (epoch.number, "c4" if expected[0] else "c2")


@pytest.mark.parametrize(
    ("failed_slots", "expected"), [([0, 1], (1, 0.7, 12)), ([0, 3], (0, 0.7, 12)), ([1, 3], (0, 0.3, 3))]
)
def test_without_a_complete_result_the_better_one_is_delivered_on_time(failed_slots, expected):
    plane, subscription = start_plane()
    for slot in failed_slots:
        plane.disconnect_worker(slot)
    seal_window(plane, 0)
    assert not subscription.results
    run_until_release(plane, 0)
    assert describe_results(subscription) == [expected] and subscription.results[0].on_time
    assert set(subscription.results[0].missing_reasons.values()) == {"cut_off"}


def test_epochs_that_each_lack_a_leaf_are_not_combined():
    plane, subscription = start_plane([0, 1, 2], [5, 3, 4])
    for slot in (1, 5):
        plane.disconnect_worker(slot)
    seal_window(plane, 0)
    run_until_release(plane, 0)
    assert describe_results(subscription) == [(1, 0.7, 12)]


def test_one_worker_publishes_both_epochs_results_in_one_frame():
    plane, subscription = start_plane([0, 1, 2], [0, 3, 2])
    plane.disconnect_worker(1)
    seal_window(plane, 0)
    assert describe_results(subscription) == [(1, 1, 15)]
    plane, subscription = start_plane([0, 1, 2], [0, 3, 2])
    seal_window(plane, 0)
    assert [len(plane.decode_partials(frame)) for frame in plane.list_delivered(RecordFrame)][-1] == 2
    assert describe_results(subscription) == [(0, 1, 15)]


@pytest.mark.parametrize("commit_time", [0.5, 1.0])
def test_a_repair_from_the_standby_epoch_loses_and_delays_no_window(commit_time):
    plane, subscription = start_plane()
    for slot in (1, 2):
        plane.disconnect_worker(slot)
    plane.send_readings(range(4), [1.0, 2.0, 4.0, 8.0])
    plane.run_at(commit_time)
    commit_epochs(plane, SECONDARY, [0, 5, 5])
    plane.run_at(1)
    plane.set_watermark(1)
    plane.run_at(1 + BATCHING_DELAY)
    for index in (1, 2):
        seal_window(plane, index)
    results = list(subscription.results)
    assert [(item.window_start_ms // 1000 - WINDOW, item.coverage, item.latency_ms) for item in results] == [
        (index, 1, 1000 * BATCHING_DELAY) for index in range(3)
    ]
    commit_numbers = [item.commit_epoch for item in results]
    assert commit_numbers == sorted(commit_numbers) and commit_numbers[-1] == plane.record.epoch.number
