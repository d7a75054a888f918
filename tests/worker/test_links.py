"""The bound on a worker's outgoing data links. journal/descriptors.md derives it."""

import numpy as np
import pytest

from benchmarks.faults.required_links import add_forwarder_links, list_epoch_links
from ridethrough.model.epoch import UNASSIGNED
from ridethrough.model.graph import build_graph
from ridethrough.transport.delivery.forwarders import FORWARDER_COUNT, PREPARED_ROUTE_COUNT
from ridethrough.worker.dataflow.tables.core import MAX_DRAINING_COMMITS
from tests.dataplane import DataPlane
from tests.pipelines import make_pipeline

WORKER_COUNT = 30
STEP_SECONDS = 0.125


def run_epoch(plane, seconds, slots, **fields):
    """Return the slots to which worker 0 is connected after `seconds`."""
    plane.assign_operators(slots, relay_slots=np.zeros(0, np.int32), standby_slots=None, **fields)
    for _ in range(round(seconds / STEP_SECONDS)):
        plane.run_at(plane.now.monotonic + STEP_SECONDS)
    return plane.list_connected_slots(plane.workers["localhost:0"])


def list_expected_slots(plane, *destinations):
    links = add_forwarder_links(plane.record.epoch, {(0, destination) for destination in destinations})
    return sorted(peer for slot, peer in links if slot == 0)


def test_an_idle_worker_keeps_only_the_links_of_the_current_fallback():
    plane = DataPlane(make_pipeline(), WORKER_COUNT)
    for slot in range(2, 10):
        fallback_slots = np.array([0, UNASSIGNED, slot, slot], np.int32)
        connected_slots = run_epoch(plane, 2, [1, 1, 1, 1], fallback_slots=fallback_slots)
        assert connected_slots == sorted({slot, *list_expected_slots(plane)})


def test_frequent_epochs_leave_only_the_links_of_the_draining_ones():
    plane = DataPlane(make_pipeline(), WORKER_COUNT)
    link_counts = [len(run_epoch(plane, 0.25, [0, 0, slot, slot])) for slot in range(1, WORKER_COUNT)]
    destination_count = 1 + MAX_DRAINING_COMMITS + 2  # two more epochs fit in one activation period
    assert max(link_counts) <= destination_count * (1 + PREPARED_ROUTE_COUNT) + FORWARDER_COUNT
    assert run_epoch(plane, 3, [0, 0, 1, 1]) == list_expected_slots(plane, 1)


@pytest.mark.parametrize("seed", range(5))
def test_the_workers_hold_exactly_the_links_that_a_stable_epoch_requires(seed):
    pipeline, generator = make_pipeline(40), np.random.default_rng(seed)
    plane, operator_count = DataPlane(pipeline, WORKER_COUNT), len(pipeline.operators)
    for seconds in [*generator.choice([0.125, 0.5, 1], 10).tolist(), 6]:
        slots, fallback_slots = generator.integers(UNASSIGNED, WORKER_COUNT, (2, operator_count), np.int32)
        run_epoch(plane, seconds, slots, fallback_slots=fallback_slots)
    workers = enumerate(plane.workers.values())
    links = [(slot, peer) for slot, worker in workers for peer in plane.list_connected_slots(worker)]
    assert links and links == sorted(list_epoch_links(plane.record.epoch, build_graph(pipeline)))
