"""Failures of single workers, of their clocks and of their CPUs."""

import asyncio
import os
import sys

import pytest

from ridethrough.model.scenario import Action, TimelineEvent
from ridethrough.testbed.history.assignments import list_operator_workers
from ridethrough.testbed.timeline import sleep_until
from tests.faults.harness import apply_action, list_down_workers, run_scenario_file, run_script
from tests.faults.workload import make_workload

pytestmark = pytest.mark.cluster

BUSY_LOOP = "import sys, time\nwhile time.time() < float(sys.argv[1]): pass"


def has_operators(epoch, target):
    return target.removeprefix("worker:") in list_operator_workers(epoch)


async def test_one_failed_machine_is_replaced(tmp_path):
    outcome = await run_scenario_file(tmp_path, "one_machine")
    assert outcome.report.faults[0].commit_seconds is not None
    assert not any(has_operators(outcome.list_epochs()[-1], step.targets[0]) for step in outcome.report.steps[2:])


async def test_failed_relays_are_not_a_failed_cluster(tmp_path):
    outcome = await run_scenario_file(
        tmp_path, "all_relays", make_workload(cluster_count=5, machines=5, utilization=0.6)
    )
    relays = {target for step in outcome.report.steps for target in step.targets}
    assert 4 <= len(relays) <= 6
    assert set().union(*map(list_down_workers, outcome.list_epochs())) == relays


@pytest.mark.parametrize("scenario_name", ["slow_worker", "data_links_cut"])
async def test_a_running_worker_that_does_no_work_loses_its_operators(tmp_path, scenario_name):
    outcome = await run_scenario_file(tmp_path, scenario_name)
    assert not has_operators(outcome.get_epoch(11), outcome.report.steps[0].targets[0])
    assert outcome.compute_loss(11) == 0


async def test_a_gradually_slow_domain_loses_its_operators_and_returns(tmp_path):
    async def slow_root_domain(client, run):
        """The domain is resolved once, because `root:power` would name a second domain after the root has moved."""
        (step,) = await run.apply_events(TimelineEvent(0, Action.SLOW, "root:power", delay_ms=20))
        for at_s, delay_ms in ((2, 40), (3, 120), (3.5, 250)):
            await sleep_until(run.start_time + at_s)
            await apply_action(run, Action.SLOW, *step.targets, delay_ms=delay_ms)
        await sleep_until(run.start_time + 14)
        await apply_action(run, Action.RESET, "worker:all", "placer:all")
        await sleep_until(run.start_time + 25)

    outcome = await run_script(tmp_path, slow_root_domain)
    removed, (pipeline, _) = list_down_workers(outcome.get_epoch(13)), make_workload()
    root_index = [operator.name for operator in pipeline.operators].index(pipeline.outputs[0].operator)
    assert len(removed) == 4 and f"worker:{list_operator_workers(outcome.get_epoch(1))[root_index]}" in removed
    assert outcome.compute_loss(10) == 0 and len(outcome.list_epochs(1)) <= 6
    assert not list_down_workers(outcome.list_epochs()[-1])


async def test_clock_jumps_change_no_result_and_prevent_no_repair(tmp_path):
    async def check_status(client, run):
        await sleep_until(run.start_time + 6)
        errors = (await client.admin.get_status()).liveness.clock_errors
        assert errors and all(abs(error) == pytest.approx(3600, abs=1) for error in errors.values())

    outcome = await run_scenario_file(tmp_path, "clock_jumps", probe=check_status)
    assert outcome.compute_loss(0, 11) == 0
    assert [fault.action for fault in outcome.report.faults if fault.commit_seconds] == ["pause", "crash"]


async def test_false_detections_on_saturated_cpus_do_not_cascade(tmp_path):
    async def saturate_cpu(client, run):
        await sleep_until(run.start_time + 2)
        process_ids = (await run.cluster.get_process_status()).process_ids
        cpus = os.sched_getaffinity(process_ids["worker:cluster-000/0"])
        arguments = sys.executable, "-c", BUSY_LOOP, str(run.start_time + 13)
        processes = [await asyncio.create_subprocess_exec(*arguments) for _ in range(4)]
        for process in processes:
            os.sched_setaffinity(process.pid, cpus)
        await asyncio.gather(*(process.wait() for process in processes))

    outcome = await run_scenario_file(tmp_path, "saturated_cpus", probe=saturate_cpu)
    assert all((epoch.operator_slots >= 0).all() for epoch in outcome.list_epochs())
    assert outcome.compute_loss(15) == 0
