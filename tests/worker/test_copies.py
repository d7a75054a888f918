import numpy as np
import pytest
from msgspec.structs import replace

from ridethrough.operators.moments import HAS_RAW, SourceWindows, reduce_sources
from ridethrough.transport.batches import encode_raw_readings, pack_rows
from ridethrough.transport.messages import Batch, CopyConflict
from ridethrough.transport.node import ProtocolError
from ridethrough.worker.dataflow import copy_table
from ridethrough.worker.dataflow.readings import WindowReadings
from ridethrough.worker.dataflow.source_history import SourceHistory
from tests.client.producer.harness import ProducerPair
from tests.dataplane import WINDOW, DataPlane
from tests.pipelines import make_graph, make_pipeline

ALL, EVEN, ODD = range(10), range(0, 10, 2), range(1, 10, 2)


def run_window(pair, window, *shares):
    """Give each producer its share of source 0's readings, and all of source 1's. Reading `i` has the value 2**i."""
    pair.run_until(window + 0.95)
    for index, share in enumerate(shares):
        pair.add_readings(index, 0, {1000 * window + 100 * tick: 2**tick for tick in share})
        pair.add_readings(index, 1, {1000 * window + 100 * tick: 0 for tick in ALL})
    pair.seal_window(window)
    return pair.wait_for_result(window)


def assert_whole(result):
    assert (result.coverage, result.metrics["value"].count, result.metrics["value"].sum) == (1, 20, 1023)


def assert_conflicting(result):
    assert (result.missing_reasons, result.to_dict()["conflicting"]) == ({"sub-0": "incomplete"}, ["sub-0"])
    assert result.metrics["value"].count == 10


@pytest.mark.parametrize("rate", [10, None])
def test_equal_copies_count_once_without_raw_readings_and_wait_only_for_each_other(rate):
    """The copies are sealed 0 and 50 ms after the window's end. The result follows in the next step of 10 ms."""
    pair = ProducerPair(make_pipeline(1, 2, rate))
    result = run_window(pair, 0, ALL, reversed(ALL))
    assert_whole(result)
    assert result.latency_ms == pytest.approx(60, abs=0.1)
    assert not any(batch.raw for batch in pair.list_delivered(Batch))


@pytest.mark.parametrize("rate", [10, None])
def test_the_copy_of_a_single_producer_does_not_wait(rate):
    assert run_window(ProducerPair(make_pipeline(1, 2, rate)), 0, ALL).latency_ms == pytest.approx(10, abs=0.1)


@pytest.mark.parametrize("rate", [None, 10])
def test_a_split_source_is_united_also_after_its_leaf_moves(rate):
    pair = ProducerPair(make_pipeline(1, 2, rate))
    assert_whole(run_window(pair, 0, EVEN, ODD))
    assert_whole(run_window(pair, 1, ODD, EVEN))
    pair.assign_operators([1] * 3)
    for window in range(2, 15):
        assert_whole(run_window(pair, window, EVEN, ODD))


@pytest.mark.parametrize("slot", [0, 1])
def test_one_part_of_a_split_source_is_not_covered(slot):
    pair = ProducerPair(make_pipeline(1, 2))
    for window in range(2):
        run_window(pair, window, EVEN, ODD)
    pair.producers.pop()
    pair.assign_operators([slot] * 3)
    results = [run_window(pair, window, EVEN if window < 5 else ALL) for window in range(2, 13)]
    for result in results[:3]:
        assert_conflicting(result)
    assert_whole(results[-1])


def test_redundant_producers_that_each_miss_readings_lose_nothing_when_one_fails():
    pair = ProducerPair(make_pipeline(1, 2))
    assert_whole(run_window(pair, 0, ALL, range(4)))
    assert_whole(run_window(pair, 1, range(8), range(1, 10)))
    pair.producers.pop()
    assert_whole(run_window(pair, 2, ALL))


def test_without_raw_readings_differing_copies_are_incomplete():
    pair = ProducerPair(make_pipeline(1, 2))
    for producer in pair.producers:
        producer._router.record_conflict = lambda conflict, sender, now: np.zeros(0, int)
    run_window(pair, 0, EVEN, ODD)
    assert_conflicting(run_window(pair, 1, EVEN, ODD))


def test_a_conflict_withdraws_the_only_covered_source_of_an_output():
    pair = ProducerPair(make_pipeline(1, 2))
    subscription = pair.add_subscriber().add_subscription("root")
    pair.assign_operators([0] * 3)
    for index, share in enumerate((EVEN, ODD)):
        pair.producers[index]._router.record_conflict = lambda conflict, sender, now: np.zeros(0, int)
        pair.run_until(0.95 + 0.15 * index)
        pair.add_readings(index, 0, {100 * tick: 2**tick for tick in share})
        pair.set_watermark(1, [0], index)
    assert list(pair.get_root_partial().summary.covered) == [0]
    pair.run_until(2.5)
    assert not pair.get_root_partial().summary.covered and not subscription.results


def test_a_large_batch_is_packed_without_changing_its_result():
    pair, values = ProducerPair(make_pipeline(1, 200)), np.random.default_rng(0).normal(size=200)
    pair.send_readings(range(200), values)
    pair.set_watermark(1)
    statistics = pair.wait_for_result(0).metrics["value"]
    assert (statistics.count, statistics.min, statistics.sum) == (200, values.min(), pytest.approx(values.sum()))
    [batch] = [batch for batch in pair.list_delivered(Batch) if batch.rows]
    assert batch.is_packed and len(batch.rows) < 200 * 40


def test_a_restarted_producers_partial_window_does_not_displace_a_whole_copy():
    pair = ProducerPair(make_pipeline(1, 2))
    pair.run_until(0.4)
    pair.producers[0].sealer.declare_gap(int(pair.now.wall * 1e9), np.arange(2), pair.now.wall)
    assert_whole(run_window(pair, 0, range(4, 10), ALL))


def make_batch(sources=(0, 1), **columns):
    readings = np.array([[1.0, 0], [2.0, 5]])
    rows = reduce_sources(SourceWindows(np.array(sources), np.ones((2, 1), int), np.zeros(2, bool), readings))
    for name, value in ({"flags": HAS_RAW} | columns).items():
        rows[name] = value
    return Batch(1, b"", 0, 0.35, rows.tobytes(), encode_raw_readings(readings, np.ones((2, 2), int)))


@pytest.mark.parametrize(
    "batch",
    [
        *(make_batch(sources) for sources in ((0, 0), (0, 4), (0, -1))),
        *(make_batch(counts=count) for count in (-1, 2)),
        make_batch(moments=np.nan),
        replace(make_batch(), rows=make_batch().rows[:-1]),
        replace(make_batch(), is_packed=True),
        replace(make_batch(), rows=pack_rows(make_batch().rows[:-1], 1), is_packed=True),
        replace(make_batch(), rows=pack_rows(bytes(58 << 21), 1), is_packed=True),
        replace(make_batch(), merge_delay=np.nan),
        replace(make_batch(), raw=None),
        *(
            replace(make_batch(), raw=replace(make_batch().raw, **{name: bytes(8)}))
            for name in ("values", "offsets", "rate_counts")
        ),
    ],
)
def test_an_inconsistent_batch_is_refused(batch):
    graph = make_graph()
    readings = WindowReadings(graph, 0, SourceHistory())
    with pytest.raises(ProtocolError):
        readings.add_batch(batch, graph, 1)
    assert readings.batch_count == 0
    readings.add_batch(make_batch(), graph, 1)
    assert readings.copies.selected[0].take_readings(np.arange(2)).readings.tolist() == [[1, 0], [2, 5]]


def test_an_incomplete_copy_does_not_displace_a_later_whole_one():
    pair = ProducerPair(make_pipeline(1, 2, rate=10))
    for window in range(3):
        assert_whole(run_window(pair, window, range(8), ALL))


def test_the_first_copy_waits_for_a_producer_that_sent_the_previous_window():
    pair = ProducerPair(make_pipeline(1, 2))
    run_window(pair, 0, ALL, ALL)
    assert run_window(pair, 1, ALL, ALL).latency_ms < 100
    assert_whole(run_window(pair, 2, (0, 1, 2, 8, 9), ALL))


def test_a_redundant_producers_failure_delays_results_briefly_and_loses_nothing():
    pair = ProducerPair(make_pipeline(1, 2))
    run_window(pair, 0, ALL, ALL)
    pair.producers.pop()
    for window in range(1, 4):
        assert_whole(result := run_window(pair, window, ALL))
    assert result.latency_ms < 50


def send_through_gateways(select_producer, window_count, on_tick=lambda plane, tick: None):
    """Send one reading per 100 ms without a watermark of the producers' own. Return the counts by window."""
    plane = DataPlane(make_pipeline(1, 1), worker_count=2, producer_count=2)
    results, producers = plane.add_subscriber().add_subscription("root").results, list(plane.producers)
    plane.assign_operators([0] * 3)
    for step in range(100 * window_count + 90):
        plane.run_at(step / 100)
        if step % 10 == 5:
            on_tick(plane, step // 10)
            columns = np.zeros(1, int), np.array([WINDOW * 10**9 + (step - 1) * 10**7]), np.ones(1)
            producers[select_producer(step // 10)].sealer.add_readings(*columns, 0, plane.now.wall)
    return {result.window_start_ms // 1000 - WINDOW: result.metrics["value"].count for result in results}


@pytest.mark.parametrize("has_crashed", [False, True])
def test_a_sender_that_returns_to_a_producer_within_a_window_covers_it_only_with_the_other_part(has_crashed):
    def crash_producer(plane, tick):
        if has_crashed and tick == 65:
            plane.producers.pop()

    counts = send_through_gateways(lambda tick: 25 <= tick < 65, 8, crash_producer)
    assert counts == dict.fromkeys((1, 3, 4, 5, 7) if has_crashed else (1, 3, 4, 5, 6, 7), 10)


def test_a_sender_that_returns_to_a_producer_at_a_boundary_covers_the_next_window():
    assert send_through_gateways(lambda tick: 25 <= tick < 60, 7)[6] == 10


@pytest.mark.parametrize("parity", [0, 1])
def test_the_window_in_which_a_load_balancer_starts_to_split_a_source_is_whole(parity):
    counts = send_through_gateways(lambda tick: tick >= 24 and tick % 2 == parity, 5)
    assert counts == dict.fromkeys(range(1, 5), 10)


def test_a_window_includes_the_readings_that_went_to_another_producer_once():
    assert send_through_gateways(lambda tick: 23 <= tick < 26, 4) == dict.fromkeys(range(1, 4), 10)


def start_gateways():
    """Unlike in `ProducerPair`, no producer has a watermark of its own."""
    pair = ProducerPair(make_pipeline(1, 1))
    for producer in pair.producers:
        producer.sealer._has_own_watermarks[:] = False
    return pair


def forward_watermark(pair, index, seconds):
    pair.producers[index].sealer.advance_watermark((WINDOW + seconds) * 10**9, np.arange(1), pair.now.wall, True)


def test_a_half_that_is_never_sealed_in_time_is_united_in_every_window():
    pair = start_gateways()
    for index in range(16):
        pair.run_until((index + 1) / 2)
        pair.add_readings(index % 2, 0, dict.fromkeys(range(500 * index, 500 * index + 500, 100), 1))
    assert [result.metrics["value"].count for result in pair.results] == [10] * 7


def test_a_failed_redundant_producer_blocks_no_source_that_skips_windows():
    pair = start_gateways()
    for window in (0, 2):
        pair.run_until(window + 1)
        for index in range(len(pair.producers)):
            pair.add_readings(index, 0, {1000 * window + 500: 1})
            forward_watermark(pair, index, window + 1)
        assert pair.wait_for_result(window).coverage == 1
        del pair.producers[1:]


@pytest.mark.parametrize("evidence", ["watermark", "replay"])
def test_a_successor_covers_a_window_that_it_received_from_its_start(evidence):
    pair = start_gateways()
    pair.add_readings(1, 0, {500: 1})
    forward_watermark(pair, 1, 1)
    pair.run_until(1)
    pair.producers.pop()
    if evidence == "watermark":
        forward_watermark(pair, 0, 1)
    pair.run_until(2.1)
    pair.add_readings(0, 0, {1500: 1} | ({900: 1} if evidence == "replay" else {}))
    forward_watermark(pair, 0, 2)
    assert pair.wait_for_result(1).coverage == 1


def test_a_reopened_producer_that_gets_a_delayed_reading_does_not_cover_the_interrupted_window():
    def reopen_producer(plane, tick):
        if tick == 27:
            del plane.producers[0]
            delayed = np.zeros(1, int), np.array([WINDOW * 10**9 + 1_990_000_000]), np.ones(1)
            plane.producers[0].sealer.add_readings(*delayed, 0, plane.now.wall)

    assert send_through_gateways(lambda tick: tick >= 27, 4, reopen_producer).get(2, 10) == 10


def run_partial_window(first_share):
    """The second producer has only the last six readings of each of 300 sources."""
    pair = ProducerPair(make_pipeline(1, 300))
    pair.run_until(0.4)
    pair.producers[1].sealer.declare_gap(int(pair.now.wall * 1e9), np.arange(300), pair.now.wall)
    pair.run_until(0.95)
    for source in range(300):
        for index, share in enumerate((first_share, range(4, 10))):
            pair.add_readings(index, source, {100 * tick: 1 for tick in share})
    pair.seal_window(0)
    return pair.wait_for_result(0)


@pytest.fixture
def union_sizes(monkeypatch):
    """The number of readings that each call of `_unite_copies` gets."""
    sizes, unite_copies = [], copy_table.CopyTable._unite_copies

    def record_union(table, copies):
        sizes.append(int(copies.reading_counts.sum()))
        return unite_copies(table, copies)

    monkeypatch.setattr(copy_table.CopyTable, "_unite_copies", record_union)
    return sizes


@pytest.mark.parametrize("first_share", [ALL, (0, 1, 2, 3, 9)])
def test_every_source_of_a_large_split_is_united_in_bounded_steps(monkeypatch, union_sizes, first_share):
    monkeypatch.setattr(copy_table, "MAX_UNION_READINGS", 1000)
    assert run_partial_window(first_share).metrics["value"].count == 3000
    assert max(union_sizes) < 1016 and sum(union_sizes) == 300 * (len(first_share) + 6)


def test_a_restarted_producer_causes_one_union_of_each_source_in_total(union_sizes):
    pair = ProducerPair(make_pipeline(1, 300))
    pair.run_until(0.4)
    pair.producers[1].sealer.declare_gap(int(pair.now.wall * 1e9), np.arange(300), pair.now.wall)
    for tick in range(4, 60):
        pair.run_until(tick / 10 + 0.01)
        for producer, ticks in zip(pair.producers, (range(5) if tick == 4 else [tick], [tick]), strict=True):
            timestamps = np.repeat(WINDOW * 10**9 + np.array(ticks) * 10**8, 300)
            sources = np.tile(np.arange(300), len(ticks))
            producer.sealer.add_readings(sources, timestamps, np.ones(len(sources)), 0, pair.now.wall)
    assert [result.metrics["value"].count for result in pair.results] == [3000] * 5
    assert union_sizes == [300 * (10 + 6)]


def test_a_source_that_is_not_united_by_the_deadline_is_not_covered(monkeypatch):
    monkeypatch.setattr(copy_table, "MAX_UNION_READINGS", 1)
    result = run_partial_window((0, 1, 2, 3, 9))
    assert 0 < len(result.covered) < 300 and result.metrics["value"].count == 10 * len(result.covered)


def test_a_restarted_producer_causes_raw_readings_for_one_window_only():
    pair = ProducerPair(make_pipeline(1, 2))
    pair.run_until(0.4)
    pair.producers[0].sealer.declare_gap(int(pair.now.wall * 1e9), np.arange(2), pair.now.wall)
    run_window(pair, 0, range(4, 10), ALL)
    assert run_window(pair, 1, ALL, ALL).latency_ms < 100
    assert {batch.window for batch in pair.list_delivered(Batch) if batch.raw} == {WINDOW}
    assert sum(bool(conflict.sources) for conflict in pair.list_delivered(CopyConflict)) == 2


@pytest.mark.parametrize("lag_ticks", [5, 10, 15])
def test_a_lagging_redundant_producer_costs_no_coverage_and_one_union_for_each_window(union_sizes, lag_ticks):
    pair = ProducerPair(make_pipeline(1, 1000))
    for tick in range(60):
        pair.run_until(tick / 10 + 0.01)
        for producer, lag in zip(pair.producers, (0, lag_ticks), strict=True):
            timestamps = np.full(1000, WINDOW * 10**9 + (tick - lag) * 10**8)
            producer.sealer.add_readings(np.arange(1000), timestamps, np.ones(1000), 0, pair.now.wall)
    assert [result.metrics["value"].count for result in pair.results] == [10_000] * 5
    assert len(union_sizes) <= 5 and sum(union_sizes) <= 5 * 1000 * (10 + max(14 - lag_ticks, 1))


def test_a_successor_that_replays_a_window_and_closes_at_once_covers_it():
    pair = ProducerPair(make_pipeline(1, 1))
    pair.run_until(1)
    for share in (range(4), ALL):
        pair.add_readings(0, 0, {100 * tick: 1 for tick in share})
        if share is ALL:
            pair.set_watermark(1)
        pair.producers.pop(0).end_input(pair.now)
    assert pair.wait_for_result(0).metrics["value"].count == 10


@pytest.mark.parametrize("shares", [(EVEN, ODD), (EVEN, (1, 3)), ((1, 3), EVEN)])
@pytest.mark.parametrize("was_redundant", [False, True])
def test_a_split_source_that_exceeds_its_declared_rate_is_whole(was_redundant, shares):
    pair = ProducerPair(make_pipeline(1, 2, rate=5))
    if was_redundant:
        run_window(pair, 0, EVEN, EVEN)
    for window in range(was_redundant, 3):
        expected_sum = sum(2**tick for share in shares for tick in share)
        assert run_window(pair, window, *shares).metrics["value"].sum == expected_sum


@pytest.mark.parametrize("was_redundant", [False, True])
def test_without_raw_readings_only_a_redundant_source_uses_its_copy_at_the_declared_rate(was_redundant):
    pair = ProducerPair(make_pipeline(1, 2, rate=10))
    for producer in pair.producers:
        producer._router.record_conflict = lambda conflict, sender, now: np.zeros(0, int)
    run_window(pair, 0, ALL, ALL if was_redundant else ())
    (assert_whole if was_redundant else assert_conflicting)(run_window(pair, 1, ALL, range(8)))


def test_a_source_whose_copies_have_differed_waits_for_a_paused_producer():
    pair = ProducerPair(make_pipeline(1, 2))
    run_window(pair, 0, range(9), range(1, 10))
    pair.add_readings(1, 0, {1000 + 100 * tick: 2**tick for tick in range(1, 10)})
    pair.add_readings(0, 0, {1000 + 100 * tick: 2**tick for tick in range(9)})
    pair.add_readings(0, 1, {1000 + 100 * tick: 0 for tick in ALL})
    pair.run_until(2)
    paused = pair.producers.pop()
    pair.set_watermark(2)
    pair.run_until(2.6)
    pair.producers.append(paused)
    pair.set_watermark(2, producer_index=1)
    assert_whole(pair.wait_for_result(1))


def test_a_closing_producer_sends_every_open_window():
    pair = ProducerPair(make_pipeline(1, 1, deadline_ms=10_000))
    pair.add_readings(0, 0, {1000 * window + 100 * tick: 1 for window in range(4) for tick in range(1, 10)})
    pair.producers[0].end_input(pair.now)
    pair.run_until(0.01)
    del pair.producers[0]
    pair.run_until(4)
    pair.add_readings(0, 0, dict.fromkeys(range(0, 4000, 1000), 1))
    pair.set_watermark(4)
    pair.run_until(13)
    assert [result.metrics["value"].count for result in pair.results] == [10] * 4
