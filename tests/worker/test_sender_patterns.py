"""A covered source has every reading that a running producer has accepted, whatever its senders' lags and losses."""

import random
from collections import Counter

import numpy as np
import pytest

from ridethrough.model.pipeline import Operator, Output
from ridethrough.transport.messages import Batch, CopyConflict
from ridethrough.worker.dataflow.copy_table import CopyTable
from tests.dataplane import WINDOW, DataPlane
from tests.pipelines import make_pipeline


class Senders:
    """Each source has its own output. Reading `i` of a window is sent at 100 * `i` + 50 ms and has the value 2**i."""

    def __init__(self, source_count=1, deadline_ms=1000, producer_count=2, rate=None, **options):
        names = [f"sub-{index}" for index in range(source_count)]
        operators = tuple(Operator(f"leaf-{name}", "aggregate", 1, sources=(name,)) for name in names)
        outputs = tuple(Output(operator.name, 1.0) for operator in operators)
        pipeline = make_pipeline(
            1, source_count, rate, deadline_ms=deadline_ms, min_completeness=0.4, operators=operators, outputs=outputs
        )
        self.plane = DataPlane(pipeline, worker_count=2, producer_count=producer_count, **options)
        subscriber, self.producers = self.plane.add_subscriber(), list(self.plane.producers)
        self.results = [subscriber.add_subscription(operator.name).results for operator in operators]
        self.plane.assign_operators([0] * source_count)
        self.accepted, self._deadline_ms = {}, deadline_ms

    def send_schedule(self, select_lags, window_count=7, on_step=lambda step: None):
        """`select_lags(source, tick)` maps each producer that gets that reading to its lag, in steps of 10 ms."""
        schedule = {}
        for source, tick in np.ndindex(len(self.results), 10 * window_count):
            for index, lag in select_lags(source, tick).items():
                schedule.setdefault(10 * tick + 5 + lag, []).append((index, source, tick))
        for step in range(100 * window_count + self._deadline_ms // 10):
            self.plane.run_at(step / 100)
            on_step(step)
            for index, source, tick in schedule.get(step, ()):
                timestamps, values = (
                    np.array([WINDOW * 10**9 + tick * 10**8 + 4 * 10**7]),
                    np.array([2.0 ** (tick % 10)]),
                )
                sealer = self.producers[index].sealer
                if sealer.add_readings(np.array([source]), timestamps, values, 0, self.plane.now.wall, True).accepted:
                    self.accepted[source, tick // 10] = self.accepted.get((source, tick // 10), 0) | 1 << tick % 10

    def get_sums(self, source=0):
        return {item.window_start_ms // 1000 - WINDOW: item.metrics["value"].sum for item in self.results[source]}

    def list_wrong_results(self):
        sums = ((source, *item) for source in range(len(self.results)) for item in self.get_sums(source).items())
        return [(source, window, total) for source, window, total in sums if total != self.accepted[source, window]]


@pytest.mark.parametrize(("deadline_ms", "lag"), [(5000, 250), (3000, 190), (5000, 400)])
def test_the_first_sealed_copy_of_a_delayed_sender_waits_for_the_second(deadline_ms, lag):
    senders = Senders(deadline_ms=deadline_ms)
    senders.send_schedule(lambda _, tick: {1: lag + 2} if tick % 10 == 4 else {0: lag, 1: lag + 2})
    assert senders.get_sums() == dict.fromkeys(range(1, 6), 1023)


@pytest.mark.parametrize("lag", [30, 40, 50, 70])
def test_a_window_includes_the_last_reading_that_only_a_lagging_redundant_producer_gets(lag):
    senders = Senders()
    senders.send_schedule(lambda _, tick: {1: lag} if tick == 39 else {0: 0, 1: lag})
    assert senders.get_sums() == dict.fromkeys(range(1, 6), 1023)


@pytest.mark.parametrize("lag", [80, 100])
def test_a_redundant_producer_that_lags_beyond_the_wait_refuses_what_the_result_lacks(lag):
    senders = Senders()
    senders.send_schedule(lambda _, tick: {1: lag} if tick == 39 else {0: 0, 1: lag})
    assert senders.get_sums() == dict.fromkeys(range(1, 6), 1023) | {3: 511}
    assert senders.list_wrong_results() == []


@pytest.mark.parametrize("lag", [85, 110])
def test_a_redundant_producer_that_cannot_finish_in_time_delays_no_result_and_causes_no_union(lag, monkeypatch):
    monkeypatch.delattr(CopyTable, "_unite_copies")
    senders = Senders()
    senders.send_schedule(lambda _, tick: {0: 0, 1: lag})
    assert senders.get_sums() == dict.fromkeys(range(1, 6), 1023)
    assert max(result.latency_ms for result in list(senders.results[0])[2:]) < 450


@pytest.mark.parametrize("missed_tick", [30, 32, 34])
def test_a_shorter_copy_that_is_no_prefix_of_the_sealed_one_is_united(missed_tick):
    senders = Senders(source_count=3)
    senders.send_schedule(lambda source, tick: {1: 85} if (source, tick) == (1, missed_tick) else {0: 0, 1: 85})
    assert [senders.get_sums(source)[3] for source in range(3)] == [1023] * 3


@pytest.mark.parametrize("lag", [50, 76, 80])
def test_a_sealed_copy_is_not_covered_while_an_unsealed_one_is_larger(lag):
    def drop_requests(message):
        return None if isinstance(message, CopyConflict) and message.window == WINDOW + 3 else message

    senders = Senders(filter_message=drop_requests)
    senders.send_schedule(lambda _, tick: {0: 0} if tick == 33 else {1: lag} if tick // 10 == 4 else {0: 0, 1: lag})
    assert senders.get_sums() == dict.fromkeys((1, 2, 4, 5), 1023)


def test_a_late_copy_does_not_time_out_a_producer_that_has_just_claimed_its_source():
    def drop_rows(message):
        is_row = isinstance(message, Batch) and message.rows and 4 < senders.plane.now.monotonic < 4.97
        return None if is_row and message.incarnation == senders.producers[1]._incarnation else message

    senders = Senders(filter_message=drop_rows)
    senders.send_schedule(
        lambda _, tick: {0: 0, 1: 0} if tick < 15 else {1: 76} if tick == 39 else {0: 76 * (tick > 29)}
    )
    assert senders.get_sums() == dict.fromkeys(range(1, 6), 1023)


def select_stopping_feed(source, tick):
    """The copies differ in window 2. Producer 1 alone gets a reading of window 3, and nothing after its middle."""
    return {0: 0} if tick == 24 or tick > 35 else {1: 0} if tick == 33 else {0: 0, 1: 0}


@pytest.mark.parametrize("move_step", range(420, 445, 5))
def test_a_draining_leaf_does_not_time_out_a_producer_that_answers_its_successor(move_step):
    senders = Senders()
    senders.send_schedule(
        select_stopping_feed, on_step=lambda step: step == move_step and senders.plane.assign_operators([1])
    )
    assert senders.get_sums()[3] == 1023


def test_a_draining_leaf_does_not_repeat_a_comparison_that_no_producer_answers(monkeypatch):
    senders, tables, compare_copies = Senders(), [], CopyTable.compare_copies

    def record_table(table, *arguments):
        tables.append(table)
        return compare_copies(table, *arguments)

    def move_leaf(step):
        if step == 430:
            senders.plane.assign_operators([1])

    monkeypatch.setattr(CopyTable, "compare_copies", record_table)
    senders.send_schedule(
        lambda _, tick: {0: 0} if tick == 24 else {0: 0, 1: 40} if tick < 42 else {0: 0}, 9, move_leaf
    )
    assert 0 < max(Counter(tables).values()) <= 4


def test_a_producer_that_has_acknowledged_the_request_for_its_readings_is_not_timed_out():
    def drop_replies(message):
        is_reply = isinstance(message, Batch) and message.window == WINDOW + 3 and message.raw is not None
        return None if is_reply and message.incarnation == senders.producers[1]._incarnation else message

    senders = Senders(filter_message=drop_replies)
    senders.send_schedule(lambda source, tick: select_stopping_feed(source, tick) if tick > 24 else {0: 0, 1: 0})
    assert senders.get_sums() == dict.fromkeys((1, 2, 4, 5), 1023)


def send_watermarks(senders, step, delays):
    """Give each producer the watermark of a window's end, its entry of `delays` steps after that end."""
    for producer, delay in zip(senders.producers, delays, strict=True):
        if step % 100 == delay:
            timestamp = (WINDOW + step // 100) * 10**9
            producer.sealer.advance_watermark(timestamp, np.zeros(1, int), senders.plane.now.wall, True)


@pytest.mark.parametrize("delays", [(1, 2, 3, 1), (3, 1, 2, 1), (20, 1, 2, 1)])
def test_a_union_of_incomplete_parts_waits_for_the_complete_one(delays):
    def select_lags(source, tick):
        return {3: 0} if tick < 25 else {0: 0} if tick < 34 or tick > 39 else {1 + tick % 2: 0}

    senders = Senders(producer_count=4, rate=10)
    senders.send_schedule(select_lags, 5, lambda step: send_watermarks(senders, step, delays))
    assert senders.get_sums()[3] == 1023


@pytest.mark.parametrize("delays", [(1, 2, 3), (2, 3, 1), (3, 1, 2)])
def test_a_third_producer_s_part_waits_with_copies_that_were_contested_at_the_previous_leaf(delays):
    def run_step(step):
        send_watermarks(senders, step, delays)
        if step == 350:
            senders.plane.assign_operators([1])

    senders = Senders(producer_count=3)
    senders.send_schedule(lambda _, tick: {0: 0} if tick == 14 else {2: 0} if tick > 57 else {0: 0, 1: 0}, 7, run_step)
    assert senders.get_sums()[5] == 1023


@pytest.mark.parametrize("deadline_ms", [1000, 3000])
@pytest.mark.parametrize("seed", range(4))
def test_random_senders_get_no_result_without_an_accepted_reading(seed, deadline_ms):
    rng, senders = random.Random(seed), Senders(12, deadline_ms)
    lags = [[rng.choice([0, 0, 3, 12, 25, 45, 60, 76]) for _ in range(2)] for _ in range(12)]
    duplicate_shares = [rng.choice([0, 0.7, 0.95, 1]) for _ in range(12)]
    move_steps = {rng.randrange(200, 600): 1, rng.randrange(600, 900): 0} if seed % 2 else {}

    def select_lags(source, tick):
        indices = [0, 1] if rng.random() < duplicate_shares[source] else [rng.randrange(2)]
        return {index: lags[source][index] for index in indices}

    def move_leaves(step):
        if step in move_steps:
            senders.plane.assign_operators([move_steps[step]] * 12)

    senders.send_schedule(select_lags, 10, move_leaves)
    assert senders.list_wrong_results() == []
    assert sum(map(len, senders.results)) >= 72
