from ridethrough.model.epoch import CauseKind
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
