"""A leaf's new worker waits for the other producers that its previous worker knew."""

import numpy as np
import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from ridethrough.operators.moments import CONTESTED, HAS_RAW
from ridethrough.transport.messages import CopyConflict
from ridethrough.worker.dataflow.copies import CopySelector, decode_batch
from ridethrough.worker.dataflow.source_history import SourceHistory
from tests.client.producer.harness import ProducerPair
from tests.dataplane import WINDOW
from tests.pipelines import make_graph, make_pipeline
from tests.worker.test_copies import ALL, assert_whole, make_batch, run_window, start_gateways


def start_redundant_pair():
    pair = ProducerPair(make_pipeline(1, 2))
    for window in range(2):
        run_window(pair, window, ALL, ALL)
    return pair


def crash_first_worker(pair):
    address = next(iter(pair.workers))
    for network in pair._networks.values():
        for link in (link for link, target in network.links.items() if target == address):
            link.close()
    del pair.workers[address]


def seal_without_worker(pair, shares):
    """Seal window 2 after the crash of the worker in slot 0, and wait beyond the time at which copies are merged."""
    pair.run_until(2.96)
    crash_first_worker(pair)
    for index, share in enumerate(shares):
        pair.add_readings(index, 0, {2000 + 100 * tick: 2**tick for tick in share})
        pair.add_readings(index, 1, {2000 + 100 * tick: 0 for tick in ALL})
    pair.seal_window(2)
    pair.run_until(3.4)


@pytest.mark.parametrize("delay", [0.02, 0.2])
def test_a_late_replay_waits_for_the_producer_that_gets_the_epoch_later(delay):
    pair = start_redundant_pair()
    seal_without_worker(pair, (range(9), range(1, 10)))
    delayed = pair.producers.pop()
    pair.assign_operators([1] * 3)
    pair.run_until(3.4 + delay)
    pair.producers.append(delayed)
    pair.assign_operators([1] * 3)
    assert_whole(pair.wait_for_result(2))


def test_a_late_replay_counts_without_a_redundant_producer_that_has_crashed():
    pair = start_redundant_pair()
    seal_without_worker(pair, (ALL, ALL))
    pair.producers.pop()
    pair.assign_operators([1] * 3)
    assert_whole(pair.wait_for_result(2))


@pytest.mark.parametrize("change", ["move", "reorder"])
def test_a_part_that_a_closed_producer_gave_to_the_previous_worker_is_not_omitted(change):
    pipeline = make_pipeline(1, 2)
    pair = ProducerPair(pipeline)
    run_window(pair, 0, ALL)
    pair.add_readings(0, 0, {1000 + 100 * tick: 2**tick for tick in range(3)})
    pair.producers[0].end_input(pair.now)
    pair.run_until(1.96)
    del pair.producers[0]
    pair.add_readings(0, 0, {1000 + 100 * tick: 2**tick for tick in range(3, 10)})
    pair.add_readings(0, 1, {1500: 0})
    pair.run_until(1.99)
    if change == "move":
        pair.assign_operators([1] * 3)
    else:
        pair.update_pipeline(replace(pipeline, sources=pipeline.sources[::-1]))
    pair.seal_window(1)
    result = pair.wait_for_result(1)
    assert result.metrics["value"].sum == (0 if "sub-0" in result.missing else 1023)


@pytest.mark.parametrize("crash_tick", [41, 49])
def test_a_sender_that_moves_around_the_crash_of_its_leaf_keeps_both_parts(crash_tick):
    """The sender moves in window 4. Producer 1 seals that window, and gets the epoch 100 ms before producer 0."""
    pair = start_gateways()
    producers = list(pair.producers)
    for tick in range(56):
        pair.run_until(tick / 10 + 0.05)
        if tick == crash_tick:
            crash_first_worker(pair)
        if tick in (54, 55):
            pair.producers = producers[55 - tick :]
            pair.assign_operators([1] * 3)
        timestamps, values = np.array([WINDOW * 10**9 + tick * 10**8]), np.array([2.0 ** (tick % 10)])
        producers[tick >= 43].sealer.add_readings(np.zeros(1, int), timestamps, values, 0, pair.now.wall, True)
    assert pair.wait_for_result(4).metrics["value"].sum == 1023


def test_a_draining_leaf_does_not_time_out_a_redundant_producer_that_reports_to_the_new_worker():
    pair = start_redundant_pair()
    pair.run_until(2.96)
    for index, share in enumerate((range(9), range(1, 10))):
        pair.add_readings(index, 0, {2000 + 100 * tick: 2**tick for tick in share})
        pair.add_readings(index, 1, {2000 + 100 * tick: 0 for tick in ALL})
    pair.run_until(3)
    pair.set_watermark(3, producer_index=0)
    pair.run_until(3.05)
    producers, pair.producers = pair.producers, []
    pair.assign_operators([1] * 3)
    pair.run_until(3.6)
    pair.producers = producers
    pair.assign_operators([1] * 3)
    pair.set_watermark(3, producer_index=1)
    assert_whole(pair.wait_for_result(2))


def test_unchanged_peers_are_reported_once():
    pair = start_redundant_pair()
    pair.delivered.clear()
    for window in range(2, 15):
        assert_whole(run_window(pair, window, ALL, ALL))
    assert not pair.list_delivered(CopyConflict)


def test_a_source_that_delays_the_merge_separates_no_copies_of_another():
    graph = make_graph()
    copies, end_time = CopySelector(graph, WINDOW, SourceHistory()), WINDOW + 1
    for producer in range(2):
        batch = decode_batch(make_batch(flags=HAS_RAW | CONTESTED, fingerprint=producer + 1), graph)
        if producer:
            copies.delay_merge(BitMap([1]), 0.35, end_time + 0.2)
        copies.add_batch(batch._replace(producer=producer), 0.35, None, end_time + 0.2)
    copies.merge_due(end_time + 0.4)
    assert not copies.selected and copies.next_merge_time == pytest.approx(end_time + 0.55, abs=1e-3)
