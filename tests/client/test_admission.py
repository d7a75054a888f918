import numpy as np
import pytest

from ridethrough.client.admission import INITIAL_LIMIT_BYTES, OVERLOAD_PERIOD, AdmissionControl
from ridethrough.model.summary import Annotation
from ridethrough.transport.messages import MIN_ACKNOWLEDGED_BYTES, Batch, BatchAcknowledgement, Stage
from tests.dataplane import WINDOW, DataPlane
from tests.pipelines import make_pipeline

ADDRESS = "localhost:0"
SOURCE_COUNT = 100  # their value rises with their index
READINGS_PER_SOURCE = 12_500  # 100 KB


def drop_acknowledgements(message):
    return None if type(message) is BatchAcknowledgement else message


def seal_window(has_prefix=False, **options):
    """Return a data plane whose producer has just sealed 10 MB for the worker at ADDRESS."""
    plane = DataPlane(make_pipeline(1, SOURCE_COUNT), 3, **options)
    plane.assign_operators([0, 2, 2])
    plane.set_watermark(0)
    plane.run_at(0.1)
    sources = np.arange(SOURCE_COUNT).repeat(READINGS_PER_SOURCE - 1)
    if not has_prefix:
        plane.run_at(0.95)
    plane.send_readings(sources, sources)
    plane.run_at(0.96)
    plane.send_readings(range(SOURCE_COUNT), range(SOURCE_COUNT))
    plane.set_watermark(1)
    plane.run_at(1.0)
    return plane


def list_covered_sources(plane):
    summary = plane.get_root_partial().summary
    covered = list(summary.covered)
    assert summary.moments[0][:2] == (len(covered) * READINGS_PER_SOURCE, sum(covered) * READINGS_PER_SOURCE)
    return covered


@pytest.mark.parametrize("has_prefix", [False, True])
def test_a_prompt_worker_receives_a_window_above_the_initial_limit_at_once(has_prefix):
    plane = seal_window(has_prefix)
    assert list_covered_sources(plane) == list(range(SOURCE_COUNT))
    assert not plane.producers[0].has_unsent_windows


@pytest.mark.parametrize("has_prefix", [False, True])
def test_a_slow_worker_receives_the_most_valuable_sources_and_the_others_are_incomplete(has_prefix):
    plane = seal_window(has_prefix, filter_message=drop_acknowledgements)
    for step in range(1, 90):
        assert plane.producers[0].has_unsent_windows or step > 70
        if step == 50:
            plane.producers[0]._router.admission.record_acknowledgement(ADDRESS, WINDOW, plane.now.monotonic)
        plane.run_at(1 + step / 100)
    dropped_count = SOURCE_COUNT - len(covered := list_covered_sources(plane))
    assert 0 < dropped_count < 79 and covered == list(range(dropped_count, SOURCE_COUNT))
    annotations = np.array(plane.get_root_partial().summary.annotations)
    assert (annotations - Annotation.INCOMPLETE * SOURCE_COUNT).tolist() == list(range(dropped_count))
    assert not plane.producers[0].has_unsent_windows


def test_a_replay_is_limited_too():
    plane = seal_window(filter_message=drop_acknowledgements)
    plane.delivered.clear()
    plane.assign_operators([1, 2, 2])
    plane.run_at(1.1)
    byte_count = sum(len(batch.readings) for batch in plane.list_delivered(Batch))
    assert 0 <= byte_count - INITIAL_LIMIT_BYTES < 8 * READINGS_PER_SOURCE


@pytest.mark.parametrize("repair_time", [1.3, 1.8], ids=["deferred", "dropped"])
def test_the_sources_withheld_from_a_failed_worker_are_replayed_to_its_successor(repair_time):
    plane = seal_window(filter_message=drop_acknowledgements)
    plane.run_at(repair_time)
    plane._filter_message = lambda message: message
    plane.assign_operators([1, 2, 2])
    plane.run_at(repair_time)
    assert plane.get_root_partial().stage == Stage.COMPLETE
    assert list_covered_sources(plane) == list(range(SOURCE_COUNT))


def send_batches(round_trips, is_polling=True):
    """Send one batch of the available size after another. Return the `AdmissionControl` and the end time."""
    admission, now = AdmissionControl(), 0.0
    for round_trip in round_trips:
        admission.record_batch(ADDRESS, 0, admission.compute_available_bytes(ADDRESS, now), 1.0, now)
        end_time = now + round_trip
        while is_polling and now < end_time:
            now = admission.advance(now)
        now = end_time
        admission.record_acknowledgement(ADDRESS, 0, now)
    return admission, now


@pytest.mark.parametrize(
    ("round_trips", "is_polling", "factor"),
    [([0.001, 0.06, 0.06], True, 0.5), ([0.06, 0.06, 0.06], True, 8), ([0.001, 0.06, 0.06], False, 8)],
    ids=["queueing at the worker", "wide-area link", "stalled producer"],
)
def test_only_queueing_lowers_the_limit(round_trips, is_polling, factor):
    admission, now = send_batches(round_trips, is_polling)
    assert admission.compute_available_bytes(ADDRESS, now) == factor * INITIAL_LIMIT_BYTES
    assert admission.compute_available_bytes(ADDRESS, now + 1) == min(factor, 1) * INITIAL_LIMIT_BYTES


def test_a_new_link_starts_with_the_lowest_limit_during_an_overload():
    admission, now = send_batches([0.001, 0.2])
    assert admission.compute_available_bytes("localhost:1", now) == MIN_ACKNOWLEDGED_BYTES
    assert admission.compute_available_bytes("localhost:2", now + OVERLOAD_PERIOD) == INITIAL_LIMIT_BYTES


def test_a_lost_acknowledgement_blocks_a_link_only_until_its_timeout():
    admission = AdmissionControl()
    admission.record_batch(ADDRESS, 0, INITIAL_LIMIT_BYTES, 1.0, 0.0)
    assert [admission.compute_available_bytes(ADDRESS, now) for now in (0.9, 1.0)] == [0, INITIAL_LIMIT_BYTES / 2]
