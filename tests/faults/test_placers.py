"""Failures of placers and of their etcd members."""

import asyncio

import psutil
import pytest

from ridethrough.model.errors import RidethroughError
from ridethrough.model.scenario import Action, Disk
from ridethrough.testbed.cluster import ClusterOptions, LocalCluster
from ridethrough.testbed.history.records import ChangeAcknowledged
from ridethrough.testbed.timeline import sleep_until
from ridethrough.testbed.workload import make_grid_workload
from tests.faults.harness import apply_action, count_moves, list_down_workers, run_scenario_file, run_script
from tests.faults.workload import make_workload
from tests.polling import wait_until

pytestmark = pytest.mark.cluster


async def test_a_partitioned_leader_with_workers_and_a_producer_counts_nothing_twice(tmp_path):
    outcome = await run_scenario_file(tmp_path, "partitioned_leader", producer_copies=2)
    assert outcome.report.faults[0].commit_seconds is not None
    assert outcome.compute_loss(5) == 0


async def test_a_paused_leader_commits_nothing_that_it_decided_earlier(tmp_path):
    outcome = await run_scenario_file(tmp_path, "paused_leader")
    (worker,) = outcome.report.steps[0].targets
    assert worker in list_down_workers(outcome.get_epoch(4))
    assert not any(worker in list_down_workers(epoch) for epoch in [outcome.get_epoch(8), *outcome.list_epochs(8)])


async def test_a_leader_crash_moves_no_operator(tmp_path):
    outcome = await run_scenario_file(tmp_path, "leader_crash")
    assert len({poll.health.leader for poll in outcome.list_polls()} - {None}) >= 2
    assert count_moves(outcome.history.epochs.values()) == 0


async def test_results_continue_without_placers_which_restart_with_no_manual_step(tmp_path):
    outcome = await run_scenario_file(tmp_path, "all_placers_crash")
    assert outcome.compute_loss(0, 19) == 0
    assert count_moves([outcome.get_epoch(0), *outcome.list_epochs(0, 20)]) == 0
    assert outcome.report.faults[-1].commit_seconds is not None


async def test_status_reports_a_missing_majority_and_the_repair_follows_its_return(tmp_path):
    async def get_status(client, run):
        await sleep_until(run.start_time + 3)
        return await client.admin.get_status()

    outcome = await run_scenario_file(tmp_path, "no_majority", probe=get_status)
    assert (outcome.probe_result.has_majority, outcome.probe_result.leader) == (False, None)
    assert outcome.compute_loss(0, 5) == 0
    assert outcome.list_epochs(2, 8) == []
    assert outcome.report.faults[-1].commit_seconds is not None


async def test_link_reports_from_an_outage_of_the_majority_quarantine_no_worker(tmp_path):
    outcome = await run_scenario_file(tmp_path, "partition_without_majority")
    assert [epoch.cause for epoch in outcome.list_epochs() if epoch.cause.startswith("evacuation")] == []
    assert list_down_workers(outcome.get_epoch(10)) == set()


async def test_restarted_placers_remove_a_dead_worker_soon_after_the_store_has_a_quorum(tmp_path):
    outcome = await run_scenario_file(tmp_path, "crash_without_placers")
    messages = [f"etcd member placer-{index}: state=voter " for index in range(5)]
    quorum_time = sorted(entry["time"] for message in messages for entry in outcome.list_log_entries(message, 2))[2]
    epoch = outcome.history.find_current_epoch(quorum_time + 2.5)
    assert outcome.report.steps[0].targets[-1] in list_down_workers(epoch)


async def test_a_change_without_a_majority_names_that_cause(tmp_path, monkeypatch):
    monkeypatch.setattr("ridethrough.client.admin.RETRY_PERIOD", 1.0)

    async def request_drain(client, run):
        await apply_action(run, Action.CRASH, "placer:0", "placer:1", "placer:2")
        with pytest.raises(RidethroughError, match="no placer majority"):
            await client.admin.drain("cluster-001")

    assert (await run_script(tmp_path, request_drain)).list_epochs() == []


async def test_the_paused_sidecars_of_a_killed_placer_exit():
    async with LocalCluster(make_workload()[1], ClusterOptions(placer_count=1)) as cluster:
        placer = psutil.Process((await cluster.get_process_status()).process_ids["placer:0"])
        sidecars = placer.children(recursive=True)
        assert sidecars
        await cluster.inject_fault(Action.PAUSE, "placer:0")
        supervisor = placer.parent()
        supervisor.suspend()  # it would kill the placer's process group, and reap the sidecars
        try:
            placer.kill()
            await wait_until(lambda: all(sidecar.status() == psutil.STATUS_ZOMBIE for sidecar in sidecars), timeout=10)
        finally:
            supervisor.resume()


async def test_a_placer_that_hears_no_worker_removes_none(tmp_path):
    outcome = await run_scenario_file(tmp_path, "placer_cut_from_workers")
    assert not any(map(list_down_workers, outcome.list_epochs()))
    assert outcome.compute_loss() == 0


async def test_no_status_shows_a_deposed_leader(tmp_path):
    async def list_leaders(client, run):
        """The other placers are the peers of the partition, so this client still reaches the deposed leader."""
        await sleep_until(run.start_time + 4)
        responsive = [health.index for health in await client.admin.get_health() if health]
        return {placer: (await client.admin.get_status(placer)).leader for placer in responsive}

    outcome = await run_scenario_file(tmp_path, "crash_and_partition", probe=list_leaders)
    crashed, isolated = (int(step.targets[0].removeprefix("placer:")) for step in outcome.report.steps)
    leaders = outcome.probe_result
    assert leaders.pop(isolated) is None
    assert len(leaders) == 3
    assert len(set(leaders.values()) - {crashed, isolated, None}) == len(set(leaders.values())) == 1


async def test_placers_with_empty_and_old_disks_keep_an_acknowledged_change(tmp_path):
    outcome = await run_scenario_file(tmp_path, "placer_disks")
    change = outcome.history.get_records(ChangeAcknowledged)[-1]
    assert outcome.list_epochs(23)[-1].inventory_digest == change.document_digest


async def test_changes_that_overlap_failures_all_take_effect(tmp_path):
    outcome = await run_scenario_file(tmp_path, "changes_during_failure", make_workload(utilization=0.6))
    epoch = outcome.list_epochs()[-1]
    expected = {change.document_digest for change in outcome.history.get_records(ChangeAcknowledged)[1:]}
    assert {epoch.inventory_digest, *(deployment.pipeline_digest for deployment in epoch.deployments)} == expected


async def test_a_full_size_solve_causes_no_election_and_no_false_detection(tmp_path):
    workload = make_grid_workload(readings_per_second=200_000, machines=1, utilization=0.97)
    outcome = await run_scenario_file(tmp_path, "full_size_solve", workload)
    crash = outcome.report.steps[2]
    leader = outcome.list_log_entries("the leader changed", -float("inf"), 0)[-1]["leader"]
    # This includes a follower's timeout, and a leader that resigns and elects itself again.
    assert outcome.list_log_entries("the leader changed", 0, crash.time - outcome.report.start_time) == []
    polls = [poll for poll in outcome.list_polls() if outcome.report.start_time <= poll.time < crash.time]
    assert {poll.health.leader for poll in polls} <= {leader, None}  # a stalled placer names no leader
    assert set().union(*map(list_down_workers, outcome.list_epochs())) == {f"worker:{crash.targets[0]}/0"}
    assert [epoch.cause for epoch in outcome.list_epochs(0, 12) if epoch.solve_seconds] == ["deploy: torvane"]
    assert "rebalance" in [epoch.cause for epoch in outcome.list_epochs(14)]
    assert outcome.compute_loss(0, 11) == outcome.compute_loss(19) == 0


async def test_a_slow_placer_does_not_succeed_a_crashed_leader(tmp_path):
    async def crash_leader(client, run):
        leader = (await client.admin.get_status()).leader
        slow_placers = [f"placer:{index}" for index in range(5) if index != leader][:2]  # a low index is preferred
        await apply_action(run, Action.SLOW, *slow_placers, delay_ms=300)
        await asyncio.sleep(3)
        await apply_action(run, Action.CRASH, f"placer:{leader}", "root:machine")
        await asyncio.sleep(5)
        await apply_action(run, Action.RESET, *slow_placers)
        return slow_placers

    outcome = await run_script(tmp_path, crash_leader)
    _, crash, reset = outcome.report.steps
    commit = outcome.list_log_entries("committed an epoch", crash.time - outcome.report.start_time)[0]
    assert commit["cause"].startswith("failure")
    assert commit["time"] < reset.time and commit["node"] not in outcome.probe_result


async def test_a_replaced_leader_counts_towards_the_majority_under_its_new_identity(tmp_path):
    async def replace_leader(client, run):
        leader = (await client.admin.get_status()).leader
        await apply_action(run, Action.CRASH, f"placer:{leader}")
        await apply_action(run, Action.RESTART, f"placer:{leader}", disk=Disk.REPLACED)
        await run.cluster.apply_placers(timeout=30)
        others = [index for index in range(5) if index != leader]
        assert [placer.index for placer in (await client.admin.get_status()).placers] == [*others, leader + 5]
        await apply_action(run, Action.CRASH, f"placer:{others[0]}", f"placer:{others[1]}", "root:machine")
        await asyncio.sleep(3)

    outcome = await run_script(tmp_path, replace_leader)
    causes = [epoch.cause.split()[1] for epoch in outcome.list_epochs() if epoch.cause.startswith("placers:")]
    assert causes == ["remove", "add"]
    assert outcome.report.faults[-1].commit_seconds is not None
