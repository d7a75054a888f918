import math

import numpy as np
import pytest

from ridethrough.client.admission import LIMIT_DURATION, AdmissionControl
from ridethrough.model.summary import Annotation
from ridethrough.transport.messages import MIN_ACKNOWLEDGED_BYTES, Batch, BatchAcknowledgement, PrefixBatch, Stage
from tests.dataplane import WINDOW, DataPlane
from tests.pipelines import make_pipeline

ADDRESS = "localhost:0"
SOURCE_COUNT = 100  # their value rises with their index
READINGS_PER_SOURCE = 12_500  # 100 KB


def drop_acknowledgements(message):
    return None if type(message) is BatchAcknowledgement else message


def send_unlimited_batch(admission, window, now):
    assert admission.compute_available_bytes(ADDRESS, now) == math.inf
    admission.record_batch(ADDRESS, window, 1 << 20, 1000, now)


def seal_window(has_prefix=False, is_limited=True, **options):
    """Return a data plane whose producer has just sealed 10 MB for the worker at ADDRESS."""
    plane = DataPlane(make_pipeline(1, SOURCE_COUNT), 3, **options)
    plane.assign_operators([0, 2, 2])
    plane.set_watermark(0)
    if is_limited:  # by the timeout of an earlier window
        send_unlimited_batch(plane.producers[0]._router.admission, WINDOW - 1, -0.41)
    plane.run_at(0.1)
    plane.producers[0]._router.admission.record_acknowledgement(ADDRESS, BatchAcknowledgement(WINDOW - 1), 0.1)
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
def test_a_window_waits_for_no_acknowledgement_until_one_has_timed_out(has_prefix):
    plane = seal_window(has_prefix, is_limited=False, filter_message=drop_acknowledgements)
    assert list_covered_sources(plane) == list(range(SOURCE_COUNT))


@pytest.mark.parametrize("has_prefix", [False, True])
def test_a_limited_worker_that_has_recovered_receives_the_whole_window(has_prefix):
    plane = seal_window(has_prefix)
    assert list_covered_sources(plane) == list(range(SOURCE_COUNT))
    assert not plane.producers[0].has_unsent_windows


@pytest.mark.parametrize("has_prefix", [False, True])
def test_a_slow_worker_receives_the_most_valuable_sources_and_the_others_are_incomplete(has_prefix):
    plane = seal_window(has_prefix, filter_message=drop_acknowledgements)
    for step in range(1, 90):
        assert plane.producers[0].has_unsent_windows or step > 70
        if step == 30:
            plane.producers[0]._router.admission.record_acknowledgement(ADDRESS, BatchAcknowledgement(WINDOW, 0.1), 1.3)
        plane.run_at(1 + step / 100)
    dropped_count = SOURCE_COUNT - len(covered := list_covered_sources(plane))
    assert 0 < dropped_count < 90 and covered == list(range(dropped_count, SOURCE_COUNT))
    annotations = np.array(plane.get_root_partial().summary.annotations)
    assert (annotations - Annotation.INCOMPLETE * SOURCE_COUNT).tolist() == list(range(dropped_count))
    assert not plane.producers[0].has_unsent_windows


def test_a_limit_ends_only_after_the_last_dropped_source():
    plane = seal_window(filter_message=drop_acknowledgements)
    plane.run_at(1.75)
    admission = plane.producers[0]._router.admission
    assert admission.compute_available_bytes(ADDRESS, 1.7 + LIMIT_DURATION) < math.inf
    assert admission.compute_available_bytes(ADDRESS, 1.8 + LIMIT_DURATION) == math.inf


def test_a_replay_to_an_added_worker_is_limited_during_an_overload():
    plane = seal_window(filter_message=drop_acknowledgements)
    plane.run_at(1.75)
    plane.producers[0]._router.admission.record_acknowledgement(ADDRESS, BatchAcknowledgement(WINDOW, 0.1), 1.75)
    plane.delivered.clear()
    plane.assign_operators([1, 2, 2])
    plane.run_at(1.76)
    byte_count = sum(len(batch.readings) for batch in plane.list_delivered(Batch))
    assert 0 <= byte_count - MIN_ACKNOWLEDGED_BYTES < 8 * READINGS_PER_SOURCE


def test_an_acknowledgement_reports_the_timer_delay_of_its_worker():
    plane = seal_window(has_prefix=True, is_limited=False)  # no timer runs between 0.1 and 0.96 s
    plane.run_at(1.5)
    plane.producers[0]._router.links.send(ADDRESS, plane.list_delivered(PrefixBatch)[0])
    plane.run_at(1.5)
    assert plane.list_delivered(BatchAcknowledgement)[-1].timer_delay > 0.2


@pytest.mark.parametrize("repair_time", [1.3, 1.8], ids=["deferred", "dropped"])
def test_the_sources_withheld_from_a_failed_worker_are_replayed_to_its_successor(repair_time):
    plane = seal_window(filter_message=drop_acknowledgements)
    plane.run_at(repair_time)
    plane._filter_message = lambda message: message
    plane.assign_operators([1, 2, 2])
    plane.run_at(repair_time)
    assert plane.get_root_partial().stage == Stage.COMPLETE
    assert list_covered_sources(plane) == list(range(SOURCE_COUNT))


def expire_batch(notice_time=0.5):
    admission = AdmissionControl()
    send_unlimited_batch(admission, 0, 0.0)
    assert admission.advance(0.0) == 0.5
    admission.advance(notice_time)
    return admission


@pytest.mark.parametrize(
    ("round_trips", "timer_delay", "expected_bytes"),
    [([0.02, 0.02], 0.05, MIN_ACKNOWLEDGED_BYTES), ([0.001, 0.06, 0.2], 0.001, 8 << 20), ([0.3], 0.001, 9 << 17)],
    ids=["late worker", "varying round trip", "saturated link"],
)
def test_the_limit_follows_the_worker_and_not_the_round_trip(round_trips, timer_delay, expected_bytes):
    admission, now = expire_batch(), 0.5
    admission.record_acknowledgement(ADDRESS, BatchAcknowledgement(0), now)
    for round_trip in round_trips:
        admission.record_batch(ADDRESS, 1, admission.compute_available_bytes(ADDRESS, now), 1000, now)
        now += round_trip
        admission.record_acknowledgement(ADDRESS, BatchAcknowledgement(1, timer_delay), now)
    available = [admission.compute_available_bytes(ADDRESS, now + delay) for delay in (0, 1, LIMIT_DURATION)]
    assert available == [expected_bytes, expected_bytes, math.inf]


def test_a_stall_of_the_producer_limits_nothing():
    assert expire_batch(notice_time=0.9).compute_available_bytes(ADDRESS, 0.9) == math.inf


def test_a_batch_that_timed_out_blocks_its_link_until_it_is_acknowledged_or_lost():
    acknowledged, lost = expire_batch(), expire_batch()
    assert lost.compute_available_bytes(ADDRESS, 0.5) == 0
    acknowledged.record_acknowledgement(ADDRESS, BatchAcknowledgement(0), 0.6)
    lost.advance(2.0)
    assert [item.compute_available_bytes(ADDRESS, 2.0) for item in (acknowledged, lost)] == [1 << 20, 400_000]
