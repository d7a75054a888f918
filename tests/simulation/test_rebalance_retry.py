import pytest

from ridethrough.model.epoch import CauseKind
from ridethrough.placer.epochs import state
from ridethrough.placer.epochs.controller import Controller
from ridethrough.store.base import StoreUnavailableError
from tests.simulation.test_regressions import run_script


def test_a_rebalance_whose_commit_fails_is_repeated(monkeypatch):
    commit_planned, attempts = Controller.commit_planned, []

    async def fail_first_rebalance(controller, base, proposal, *arguments):
        if proposal._change.cause is CauseKind.REBALANCE:
            attempts.append(base.epoch.number)
            if len(attempts) == 1:
                raise StoreUnavailableError("the disk is full")
        return await commit_planned(controller, base, proposal, *arguments)

    def restart_worker(cluster):
        monkeypatch.setattr(Controller, "commit_planned", fail_first_rebalance)
        cluster.network.crash_process(cluster.workers[0], loses_power=False)
        cluster.network.start_process(cluster.workers[0])
        cluster.scheduler.run_for(20.0)
        assert any(epoch.cause_kind is CauseKind.REBALANCE for epoch in cluster.monitor.epochs.values())
        assert attempts[0] == attempts[1]

    run_script(restart_worker, placer_count=1, cluster_sizes=(1, 1, 1, 1), utilization=1.0)


@pytest.mark.parametrize(("move_limit", "is_continued"), [(0, True), (100, False)])
def test_a_rebalance_that_reaches_its_move_limit_is_continued(monkeypatch, move_limit, is_continued):
    def restart_worker(cluster):
        with monkeypatch.context() as patch:
            patch.setattr(state, "MAX_MOVES_OF_LAST_REBALANCE", move_limit)
            cluster.network.crash_process(cluster.workers[0], loses_power=False)
            cluster.network.start_process(cluster.workers[0])
            cluster.scheduler.run_for(8.0)
        count = sum(epoch.cause_kind is CauseKind.REBALANCE for epoch in cluster.monitor.epochs.values())
        assert count > 1 if is_continued else count == 1

    run_script(restart_worker, placer_count=1, cluster_sizes=(1, 1, 1, 1), utilization=1.0, rebalance_delay=1.0)
