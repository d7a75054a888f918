import os
import subprocess
import sys
from collections import Counter

import pytest

from tests.simulation.faults import FaultInjector
from tests.simulation.runner import run_schedule
from tests.simulation.schedule import FAULT_WEIGHTS, Fault, Schedule, draw_schedule
from tests.simulation.store import COMMIT_STEPS


def check_schedule(schedule, script=None):
    outcome = run_schedule(schedule, script)
    assert not outcome.violations, "\n".join([str(schedule), *outcome.trace])
    assert outcome.counts["results"]
    return outcome


def test_random_schedules_violate_no_promise():
    counts = sum((check_schedule(draw_schedule(seed)).counts for seed in range(80)), Counter())
    assert counts.keys() >= {*FAULT_WEIGHTS, "restore_backup", "unknown_commit_outcomes", "commit_conflicts"}


@pytest.mark.parametrize("step", COMMIT_STEPS)
def test_two_of_five_placers_crash_during_a_commit(step):
    for seed in range(2):
        outcome = check_schedule(Schedule(seed, (Fault("interrupt_commit", 0.2, 0.5, step),), placer_count=5))
        assert outcome.counts[f"interrupted at {step}"] == 1


@pytest.mark.parametrize("action", ["kill_hosts", "cut_power", "pause_hosts", "isolate_hosts"])
def test_domain_outage_longer_than_the_commit_limit_is_repaired(action):
    check_schedule(Schedule(0, (Fault(action, 0.5, 11.0, "domain"),), idle_duration=8.0))


@pytest.mark.parametrize(
    "action",
    ["kill_hosts", "cut_power", "pause_hosts", "isolate_hosts", "stop_worker", "drain_target", "change_inventory"],
)
def test_one_fault_loses_no_coverage(action):
    for seed in range(3):
        faults = (Fault(action, 2 + seed / 3, 2.0, "domain"),)
        schedule = Schedule(seed, faults, cluster_sizes=(1, 1, 1), window_ms=1000, deadline_ms=1000)
        counts = check_schedule(schedule).counts
        assert counts["epochs"] >= 5 and not counts["incomplete_windows"]


def test_a_restore_reuses_no_number_of_an_epoch_that_only_the_store_held():
    def restore_during_commit(cluster):
        injector = FaultInjector(cluster)
        restore = Fault("restore_backup", 0.0, 0.5, "placers")
        cluster.store.step_triggers["swap_applied"] = lambda host: injector.schedule_fault(restore)
        injector.schedule_fault(Fault("drain_target", 0.0, 0.1))
        cluster.scheduler.run_for(12.0)
        assert injector.counts["restores_from_file"] == 1

    trace = check_schedule(Schedule(0, ()), restore_during_commit).trace
    numbers = [line.split()[2] for line in trace if " has slots " in line]
    assert len(numbers) == len(set(numbers))


def test_last_epoch_keeps_producing_without_placers():
    def crash_placers(cluster):
        cluster.scheduler.run_for(1.5)
        for host in cluster.placers:
            cluster.network.crash_process(host, loses_power=True)
        subscriber = cluster.subscribers[0].process.node
        for _ in range(20):
            previous = subscriber.last_result
            cluster.scheduler.run_for(1.5 * cluster.schedule.window_ms / 1000)
            result = subscriber.last_result
            assert result is not previous and (result.coverage, result.skipped_windows) == (1, 0)
        for host in cluster.placers:
            cluster.network.start_process(host)

    check_schedule(Schedule(0), crash_placers)


def test_seed_replays_exactly_in_another_process(pytestconfig):
    digests = [run_schedule(draw_schedule(seed)).digest for seed in range(6)]
    program = (
        "from tests.simulation.runner import run_schedule\n"
        "from tests.simulation.schedule import draw_schedule\n"
        "for seed in reversed(range(6)): print(run_schedule(draw_schedule(seed)).digest)"
    )
    environment = os.environ | {"PYTHONHASHSEED": "4711"}
    output = subprocess.check_output([sys.executable, "-c", program], cwd=pytestconfig.rootpath, env=environment)
    assert output.decode().split() == digests[::-1]
    assert len(set(digests)) == len(digests)
