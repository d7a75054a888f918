"""A rebalance whose links open in a preparation epoch. Every move counts as a large one here."""

import numpy as np
import pytest

from ridethrough.model.epoch import CauseKind
from ridethrough.placer.epochs import planned
from tests.simulation.link_faults import measure_lost_coverage
from tests.simulation.test_regressions import run_script

FIELDS = {"cluster_sizes": (3, 3, 3, 3), "window_ms": 100, "deadline_ms": 250, "latency": 0.01, "quantum": 0.002}


@pytest.fixture(autouse=True)
def prepare_every_rebalance(monkeypatch):
    monkeypatch.setattr(planned, "MAX_UNPREPARED_MOVES", 0)


def wait_for_preparation(cluster):
    cluster.network.crash_process(cluster.workers[-1], loses_power=False)
    cluster.network.start_process(cluster.workers[-1])
    deadline = cluster.scheduler.time + 20
    while cluster.monitor.head.next_slots is None:
        assert cluster.scheduler.time < deadline
        cluster.scheduler.run_for(0.05)
    return cluster.monitor.head


def list_later_epochs(cluster, epoch):
    return [item for item in cluster.monitor.epochs.values() if item.number > epoch.number]


@pytest.mark.parametrize("seed", range(2))
def test_a_rebalance_makes_the_announced_moves_after_their_links_are_open(seed):
    def rebalance_operators(cluster):
        preparation = wait_for_preparation(cluster)
        assert measure_lost_coverage(cluster, 2.1) == 0 and not list_later_epochs(cluster, preparation)
        assert measure_lost_coverage(cluster, 3.0) == 0
        rebalance = list_later_epochs(cluster, preparation)[0]
        assert rebalance.cause_kind is CauseKind.REBALANCE and rebalance.next_slots is None
        assert np.array_equal(rebalance.operator_slots, preparation.apply_moves(preparation.next_slots))

    run_script(rebalance_operators, seed, **FIELDS)


def test_a_rebalance_is_abandoned_if_one_of_its_destinations_fails():
    def crash_destination(cluster):
        preparation = wait_for_preparation(cluster)
        address = preparation.get_address(preparation.next_slots.max())
        [host] = [host for host in cluster.workers if host.address == address]
        cluster.network.crash_process(host, loses_power=False)
        cluster.scheduler.run_for(4.0)
        repair, *others = list_later_epochs(cluster, preparation)
        assert repair.cause_kind is CauseKind.FAILURE and repair.next_slots is None
        assert CauseKind.REBALANCE not in [epoch.cause_kind for epoch in others]
        cluster.network.start_process(host)

    run_script(crash_destination, **FIELDS)
