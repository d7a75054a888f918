import numpy as np
import pytest
from msgspec.structs import replace

from ridethrough.client.producer import outbox, router
from ridethrough.model.pipeline import Operator, Output
from ridethrough.operators import table_format as wire
from ridethrough.transport.messages import Acknowledgement, RowFrame
from ridethrough.transport.node import Instant
from tests.client.producer.harness import ProducerPair
from tests.dataplane import WINDOW
from tests.pipelines import make_pipeline


def add_leaf(pipeline, kind):
    """Add a last operator that reads sources 1 to 3 again."""
    leaf = Operator("extra", kind, 10, sources=("sub-1", "sub-2", "sub-3"))
    return replace(pipeline, operators=(*pipeline.operators, leaf), outputs=(*pipeline.outputs, Output("extra")))


def list_sources(frame):
    return (np.frombuffer(frame.rows, int)[::7] & wire.INDEX_MASK).tolist()


def send_window(pair, window, sources=range(4), producer_index=0):
    pair.run_until(window + 0.95)
    for source in sources:
        pair.add_readings(producer_index, source, {1000 * window + 700: 0, 1000 * window + 20: 2**source})


@pytest.mark.parametrize("slot", [0, 1])
@pytest.mark.parametrize(("output", "expected"), [("root", (8, 15)), ("extra", (6, 14))])
def test_a_source_feeds_each_of_its_leaves_and_reaches_each_worker_once(output, expected, slot):
    pair = ProducerPair(add_leaf(make_pipeline(), "aggregate"), output)
    pair.assign_operators([0, 0, 0, 0, slot])
    send_window(pair, 0)
    pair.seal_window(0)
    result = pair.wait_for_result(0)
    assert (result.coverage, result.metrics["value"].count, result.metrics["value"].sum) == (1, *expected)
    assert sum(len(list_sources(frame)) for frame in pair.list_delivered(RowFrame)) == 4 + 3 * slot


def list_frames_for_raw_leaf(is_acknowledged=True):
    def filter_message(message):
        if isinstance(message, RowFrame):
            frames.append(message)
        is_dropped = isinstance(message, RowFrame) or (isinstance(message, Acknowledgement) and not is_acknowledged)
        return None if is_dropped else message

    frames = []
    pair = ProducerPair(add_leaf(make_pipeline(), "custom"), filter_message=filter_message)
    pair.assign_operators([0, 0, 0, 0, 1])
    send_window(pair, 0)
    pair.seal_window(0)
    return [frame for frame in frames if frame.rows]


def test_only_a_user_defined_leaf_gets_raw_readings_in_time_order():
    reduced, raw = list_frames_for_raw_leaf()
    assert (list_sources(reduced), reduced.raw) == ([0, 1, 2, 3], b"")
    assert np.frombuffer(raw.raw).tolist() == [word for value in (2, 4, 8) for word in (value, 20e6, 0, 700e6)]


@pytest.mark.parametrize(("is_acknowledged", "expected"), [(True, [[3], [2], [1]]), (False, [[3]])])
def test_raw_readings_above_the_unacknowledged_limit_follow_in_order_of_value(monkeypatch, is_acknowledged, expected):
    monkeypatch.setattr(outbox, "MAX_UNACKNOWLEDGED_BYTES", 1)
    monkeypatch.setattr(router, "TARGET_FRAME_BYTES", 1)
    assert [list_sources(frame) for frame in list_frames_for_raw_leaf(is_acknowledged) if frame.raw] == expected


def test_the_sources_of_an_unreachable_producer_are_cut_off_and_not_silent():
    pair = ProducerPair(make_pipeline())
    send_window(pair, 0, [0, 1])
    send_window(pair, 0, [2, 3], producer_index=1)
    pair.seal_window(0)
    for window, expected in ((1, "silent"), (2, "cut_off")):
        send_window(pair, window, [0])
        pair.seal_window(window)
        assert pair.wait_for_result(window).missing_reasons == {"sub-1": "silent", "sub-2": expected, "sub-3": expected}
        del pair.producers[1:]


def test_a_stalled_sender_loses_only_the_windows_that_are_past_their_deadline():
    pair = ProducerPair(make_pipeline(1, 1, rate=10))
    pair.run_until(0.5)
    pair.add_readings(0, 0, dict.fromkeys(range(0, 500, 100), 1))
    pair.run_until(4.5)
    assert pair.add_readings(0, 0, dict.fromkeys(range(500, 4500, 100), 1)).late == 25
    assert pair.wait_for_result(3).metrics["value"].count == 10
    assert (len(pair.results), pair.producers[0].counters.unsealed) == (1, 5)


def test_a_producer_recovers_after_its_time_was_an_hour_ahead():
    pair = ProducerPair(make_pipeline())
    pair.now = Instant(0.11, WINDOW + 3600.11)
    pair.set_watermark(3600)
    pair.producers[0].advance(pair.now)
    send_window(pair, 1)
    pair.set_watermark(1)
    pair.seal_window(1)
    assert pair.wait_for_result(1).coverage == 1


def test_an_epoch_that_moves_no_leaf_leaves_old_windows_acknowledged():
    pair = ProducerPair(make_pipeline(1, 1, deadline_ms=90_000))
    pair.add_readings(0, 0, {0: 1})
    pair.seal_window(0)
    pair.run_until(15)
    pair.assign_operators([0] * 3)
    assert pair.producers[0].check_delivery(pair.now).list_undelivered() == []
    pair.assign_operators([1] * 3)
    assert pair.producers[0].check_delivery(pair.now).list_undelivered() == [(WINDOW, 1)]


def test_a_row_waits_for_the_grant_and_flush_waits_for_it():
    pair = ProducerPair(make_pipeline(1, 1))
    pair.placer.is_running = False
    pair.add_readings(0, 0, {0: 1})
    pair.seal_window(0)
    pair.run_until(1.5)
    check = pair.producers[0].check_delivery(pair.now)
    assert check.list_undelivered() == [(WINDOW, 1)] and not any(frame.rows for frame in pair.list_delivered(RowFrame))
    pair.placer.is_running = True
    assert pair.wait_for_result(0).coverage == 1 and check.list_undelivered() == []


def test_a_row_waits_until_its_source_s_release_limit_has_reached_the_window_s_end():
    pair = ProducerPair(make_pipeline(1, 2))
    send_window(pair, 0, [0, 1])
    for seconds, limit_ms, expected in ((1.1, 0, [0]), (1.2, 999, [0]), (1.3, 1000, [0, 1])):
        pair.producers[0].set_release_limits(np.array([1]), WINDOW * 10**9 + limit_ms * 10**6)
        pair.set_watermark(1)
        pair.run_until(seconds)
        assert list(pair.get_root_partial().summary.covered) == expected


@pytest.mark.parametrize(("has_gap", "latency_ms"), [(True, 450), (False, 900)])
def test_an_unsealed_source_delays_its_result_until_the_release_only_if_it_can_still_be_covered(has_gap, latency_ms):
    pair = ProducerPair(make_pipeline(1, 2))
    send_window(pair, 0, [0, 1])
    if has_gap:
        pair.producers[0].record_gap(WINDOW * 10**9 + 1, np.array([1]), pair.now)
    pair.run_until(1)
    pair.set_watermark(1, [0])
    result = pair.wait_for_result(0)
    assert result.missing_reasons == {"sub-1": "incomplete"} and result.latency_ms == pytest.approx(latency_ms, abs=11)


def test_a_stalled_producer_sends_nothing_for_the_windows_that_are_due():
    pair = ProducerPair(make_pipeline(1, 2, window_ms=100, deadline_ms=250))
    pair.add_readings(0, 0, {0: 1})
    pair.run_until(0.3)
    pair.now, pair.delivered = Instant(5.01, WINDOW + 5.01), []
    assert pair.add_readings(0, 0, dict.fromkeys(range(300, 5000, 10), 1)).late == 440
    pair.set_watermark(5)
    pair.run_at(5.01)
    assert sorted(frame.window - 10 * WINDOW for frame in pair.list_delivered(RowFrame)) == [47, 48, 49]


@pytest.mark.parametrize(("deadline_ms", "lateness_ms"), [(1000, 100), (250, 56), (100, 22)])
def test_the_default_allowed_lateness_follows_the_deadline(deadline_ms, lateness_ms):
    pair = ProducerPair(make_pipeline(1, 1, window_ms=100, deadline_ms=deadline_ms))
    pair.run_until(0.1 + lateness_ms // 10 / 100 + 0.01)
    pair.add_readings(0, 0, {0: 1, 99 + lateness_ms: 1})
    assert pair.add_readings(0, 0, {50: 1, 100 + lateness_ms: 1}).accepted == 2
    assert pair.add_readings(0, 0, {60: 1}).late == 1


def test_a_producer_reports_nothing_while_its_pipeline_is_undeployed():
    pair = ProducerPair(make_pipeline(1, 1))
    send_window(pair, 0, [0])
    pair.run_until(2)
    assert pair.list_delivered(RowFrame)
    pair.publish_epoch(deployments=(), ownerships=(), operator_slots=np.zeros(0, np.int32))
    pair.delivered.clear()
    pair.run_until(5)
    assert not pair.list_delivered(RowFrame)
