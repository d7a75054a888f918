"""The evidence rule of placer/epochs/evidence.py. DISK_SCHEDULES=FIRST:END selects the seeds."""

import os

import pytest

from ridethrough.placer.epochs.evidence import Evidence, StoreEvidence
from ridethrough.testbed.history.report import Promise
from tests.simulation import workload
from tests.simulation.generations import SupervisedCluster, get_number, hide_change_from_relays, inject_disk_faults
from tests.simulation.monitor import Monitor
from tests.simulation.runner import run_schedule
from tests.simulation.schedule import Schedule

SEEDS = range(*map(int, os.environ.get("DISK_SCHEDULES", "0:12").split(":")))


class LineageMonitor(Monitor):
    """Requires that each epoch descends from every acknowledged one. Other epochs may be lost."""

    def __init__(self, scheduler):
        super().__init__(scheduler)
        self._acknowledged_digests = set()

    def observe_swap(self, values):
        self.head, self.is_restored = self.head and self.epochs[next(iter(self.epochs))], False
        super().observe_swap(values)
        self._check_lineage()

    def observe_acknowledgement(self, cause, report, document):
        self.trace_event(f"{cause} was acknowledged as epoch {report.epoch}")
        self._acknowledged_digests.add([key for key, epoch in self.epochs.items() if epoch.number == report.epoch][-1])
        self._check_lineage()

    def _check_lineage(self):
        missing, digest = set(self._acknowledged_digests), next(reversed(self.epochs))
        while digest in self.epochs:
            missing.discard(digest)
            digest = self.epochs[digest].previous_digest
        if missing:
            numbers = sorted(self.epochs[digest].number for digest in missing)
            self.report_violation(Promise.EPOCH_DURABILITY, f"epoch {self.head.number} lacks epochs {numbers}")


def run_disk_faults(seed):
    sizes = ((1, 1, 1), (2, 1, 1), (1, 1, 1, 1), (3, 2, 1, 1, 1))[seed % 4]
    schedule = Schedule(seed, placer_count=5 if seed % 3 == 0 else 3, cluster_sizes=sizes, utilization=0.3)
    return run_schedule(schedule, inject_disk_faults, SupervisedCluster, LineageMonitor)


def list_violations(outcome):
    """The history checker assumes one chain of epochs, so only the monitor's findings count."""
    return [line for line in outcome.trace if "VIOLATION" in line]


@pytest.mark.parametrize("seed", SEEDS)
def test_no_acknowledged_change_is_lost_while_any_disk_has_it(seed):
    outcome = run_disk_faults(seed)
    assert list_violations(outcome) == [], "\n".join(line for line in outcome.trace if "coverage" not in line)


def test_schedules_find_a_lost_change_if_placers_await_no_evidence(monkeypatch):
    monkeypatch.setattr(StoreEvidence, "_find_evidence", lambda *_: Evidence.DISKS)
    assert any("lacks epochs" in line for seed in range(60) for line in list_violations(run_disk_faults(seed)))


@pytest.mark.parametrize("awaits_relays", [True, False])
def test_change_that_no_relay_holds_is_lost_only_if_it_is_acknowledged_without_them(monkeypatch, awaits_relays):
    if not awaits_relays:
        monkeypatch.setattr(StoreEvidence, "_describe_missing_relays", lambda *_: None)
    outcome = run_schedule(Schedule(1, utilization=0.3), hide_change_from_relays, SupervisedCluster, LineageMonitor)
    violations = list_violations(outcome)
    assert violations == [] if awaits_relays else any("lacks epochs" in line for line in violations)


def test_disks_that_are_heard_one_after_another_are_evidence():
    def restart_in_turn(cluster):
        network, run_for, placers = cluster.network, cluster.scheduler.run_for, cluster.placers
        cluster.is_new, number = False, cluster.monitor.head.number
        for host in (*placers, *cluster.workers):
            network.crash_process(host, False)
        for host in (*placers[:4], *cluster.workers):
            network.start_process(host)
        run_for(10.0)
        network.crash_process(placers[3], False)
        run_for(1.0)
        assert cluster.monitor.head.number == number
        network.start_process(placers[4])
        run_for(3.0)
        assert cluster.monitor.head.number > number
        network.start_process(placers[3])

    outcome = run_schedule(Schedule(1, placer_count=5), restart_in_turn, SupervisedCluster, LineageMonitor)
    assert list_violations(outcome) == []


@pytest.mark.parametrize("listener_count", range(4))
def test_relays_show_that_an_epoch_on_one_absent_disk_was_not_acknowledged(listener_count):
    """`listener_count` of the three remaining placers hear of that epoch."""

    def lose_only_copy(cluster):
        cluster.wait_for_claims()
        network, run_for, (leader,) = cluster.network, cluster.scheduler.run_for, cluster.list_leaders()
        others, number = [host for host in cluster.placers if host is not leader], cluster.monitor.head.number
        run_for(1.0)
        cluster.is_new, cluster.save_probability = False, 0.0
        network.crash_process(cluster.workers[0], False)
        while cluster.monitor.head.number == number:
            run_for(1e-5)
        cluster.disks[leader] = dict(cluster.generation.values)
        for host in cluster.placers:
            network.crash_process(host, True)
        for host in (*others[1:], leader):
            network.start_process(host)
        leader.process.node.publish_record = lambda _: None  # its heartbeats arrive, but the epoch does not
        for host in others[1 + listener_count :]:
            host.process.node.election.set_members(tuple(cluster.placers.index(item) for item in others))
        run_for(2.0)
        cluster.generation.values.update(cluster.disks[others[1]])
        run_for(1.0)
        if listener_count == 3:
            assert {host.process.node.controller.highest_seen_epoch for host in others[1:]} == {number + 1}
        network.crash_process(leader, True)
        cluster.save_probability = 1.0
        run_for(9.0)
        assert cluster.monitor.head.number > number + 1
        for host in (leader, others[0], cluster.workers[0]):
            network.start_process(host)

    outcome = run_schedule(Schedule(1, placer_count=5), lose_only_copy, SupervisedCluster, LineageMonitor)
    assert list_violations(outcome) == []


def test_a_placer_that_restarts_with_its_hosts_worker_leaves_enough_relays():
    def restart_host(cluster):
        async def stop_placer():
            await placer.process.node.prepare_shutdown()
            scheduler.call_later(0, network.crash_process, placer, False)
            scheduler.call_later(0.5, network.start_process, placer)

        network, scheduler, (absent, placer, _) = cluster.network, cluster.scheduler, cluster.placers
        cluster.is_new = False
        for host in (absent, cluster.workers[0]):
            network.crash_process(host, False)
        scheduler.run_for(3.0)
        network.crash_process(cluster.workers[1], False)
        scheduler.call_later(1.0, network.start_process, cluster.workers[1])
        scheduler.call_later(0.1, placer.process.start_task, stop_placer())
        scheduler.run_for(15.0)
        assert placer.process.node.can_commit
        for host in (absent, cluster.workers[0]):
            network.start_process(host)

    schedule = Schedule(1, placer_count=3, cluster_sizes=(1, 1, 1, 1), utilization=0.3)
    assert list_violations(run_schedule(schedule, restart_host, SupervisedCluster, LineageMonitor)) == []


def test_a_leader_writes_back_an_epoch_that_no_disk_holds():
    def lose_every_copy(cluster):
        network, run_for, (leader,) = cluster.network, cluster.scheduler.run_for, cluster.list_leaders()
        run_for(1.0)
        cluster.is_new, cluster.save_probability = False, 0.0
        cluster.administrator.deploy_pipeline(workload.build_second_pipeline(cluster.schedule), leader)
        run_for(1.0)
        number = cluster.monitor.head.number
        for host in [host for host in cluster.placers if host not in cluster.list_leaders()]:
            network.crash_process(host, False)
            network.start_process(host)
        run_for(0.5)
        cluster.save_probability = 1.0
        run_for(6.0)
        assert all(get_number(disk) > number for disk in cluster.disks.values())
        assert cluster.monitor.head.find_deployment(workload.SECOND_PIPELINE)

    outcome = run_schedule(Schedule(1, rebalance_delay=600.0), lose_every_copy, SupervisedCluster, LineageMonitor)
    assert list_violations(outcome) == []
