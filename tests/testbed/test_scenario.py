import asyncio
import os
import signal

import msgspec
import pytest

from ridethrough import connect
from ridethrough.model.scenario import Action, Direction, Disk, Scenario, TimelineEvent, Traffic
from ridethrough.placer.config import PlacerSettings
from ridethrough.testbed.cluster import ClusterOptions
from ridethrough.testbed.history.files import read_history
from ridethrough.testbed.history.outages import OutageTimeline
from ridethrough.testbed.history.records import FaultApplied
from ridethrough.testbed.scenario import ScenarioOptions, ScenarioRun, run_scenario
from tests.testbed.helpers import make_small_workload, write_documents

pytestmark = pytest.mark.cluster


async def test_results_stay_exact_while_the_roots_power_domain_is_crashed_paused_and_partitioned():
    options = ScenarioOptions(cluster=ClusterOptions(placer_count=5))
    faults = {Action.CRASH: Action.RESTART, Action.PAUSE: Action.RESUME, Action.PARTITION: Action.HEAL}
    pipeline, inventory = make_small_workload()
    async with ScenarioRun(pipeline, inventory, options) as run, connect(run.cluster.client_config) as client:
        for fault, reversal in faults.items():
            [step] = await run.apply_events(TimelineEvent(2, fault, "root:power", phase=0.95))
            [cluster_index] = inventory.find_clusters(*step.targets)
            failed_cluster = inventory.clusters[cluster_index].name
            async with asyncio.timeout(15):
                async for result in client.subscribe(pipeline.name, "root"):
                    if result.coverage == 1 and result.window_start_ms / 1000 > step.time:
                        break
            status = await client.admin.get_status()
            assert result.cluster != failed_cluster
            assert (status.clusters[failed_cluster].state, status.clusters[failed_cluster].load) == ("down", 0)
            assert all(cluster.load <= cluster.capacity for cluster in status.clusters.values())
            await run.apply_events(TimelineEvent(0, reversal, "root:power"))
            await run.cluster.wait_until_ready(60)
        report = await run.check_history()
    assert report.violations == []
    assert [fault.action for fault in report.faults] == list(faults)
    assert all(fault.commit_seconds < 10 and fault.recovery_seconds < 10 for fault in report.faults)
    assert 0 < report.max_commit_seconds < 10
    assert report.readings_per_second >= 9_000


async def test_history_shows_which_partial_partitions_leave_a_placer_majority(tmp_path):
    timeline = (
        TimelineEvent(0.5, Action.PARTITION, "placer:0", traffic=Traffic.HEARTBEATS),
        TimelineEvent(1.0, Action.PARTITION, "placer:1", traffic=Traffic.DATA),
        TimelineEvent(1.5, Action.PARTITION, "placer:2", direction=Direction.INBOUND),
        TimelineEvent(2.0, Action.HEAL, "placer:0"),
    )
    options = ScenarioOptions(cluster=ClusterOptions(placer_count=3), history_directory=tmp_path)
    await run_scenario(*make_small_workload(), Scenario(duration_s=3, timeline=timeline), options)
    faults = [record for record in read_history(tmp_path) if isinstance(record, FaultApplied)]
    outages = OutageTimeline(faults, [], placer_count=3, worker_count=10)
    assert [outages.is_repairable(fault.time, fault.time) for fault in faults] == [True, True, False, True]


async def test_loss_is_reported_when_repair_is_off():
    scenario = Scenario(duration_s=4, timeline=(TimelineEvent(1.5, Action.CRASH, "root:cluster"),))
    options = ScenarioOptions(cluster=ClusterOptions(settings=PlacerSettings(repair=False)))
    report = await run_scenario(*make_small_workload(), scenario, options)
    assert report.window_count == 4
    assert [point.coverage for point in report.series[1:]] == [0, 0, 0]
    assert report.lost_coverage_seconds >= 3
    assert report.output_lost_coverage_seconds["root"] == pytest.approx(report.lost_coverage_seconds)
    assert report.output_lost_coverage_seconds.keys() == report.output_coverages.keys()
    assert report.cores["worker"] > 0 and report.cores["placer"] > 0 and report.cores["gateway"] == 0
    assert [episode.min_coverage for episode in report.loss_episodes] == [0]


async def test_admin_steps_commit_epochs_and_a_redundant_producer_fails_with_its_cluster(tmp_path):
    pipeline, inventory = make_small_workload()
    clusters = [msgspec.structs.replace(cluster, capacity=cluster.capacity * 2) for cluster in inventory.clusters]
    write_documents(
        tmp_path,
        update=msgspec.structs.replace(pipeline, weight=2.0),
        larger=msgspec.structs.replace(inventory, clusters=tuple(clusters)),
    )
    timeline = (
        TimelineEvent(0, Action.APPLY_INVENTORY, file="larger.json"),
        TimelineEvent(0, Action.DRAIN, "leaves:machine"),
        TimelineEvent(1, Action.DEPLOY, file="update.json"),
        TimelineEvent(1, Action.UNDRAIN, "leaves:machine"),
        TimelineEvent(2, Action.CRASH, "cluster-004"),
    )
    cluster_options = ClusterOptions(producer_clusters=("cluster-003", "cluster-004"), tls=True)
    options = ScenarioOptions(cluster=cluster_options, producer_copies=2, base_directory=tmp_path)
    async with ScenarioRun(pipeline, inventory, options) as run:
        await run.apply_events(*timeline)
        await asyncio.sleep(3)
        process_names = (await run.cluster.get_process_status()).process_ids.keys()
        report = await run.check_history()
    assert process_names & {"producer:0", "producer:1"} == {"producer:0"}
    assert report.violations == []
    assert [step.error for step in report.steps] == [None] * 5
    assert report.steps[1].targets == report.steps[3].targets != ["leaves:machine"]
    assert report.epoch_count >= 5
    assert report.series[-1].coverage == 1


async def test_unexplained_exit_and_failed_injection_are_violations():
    async with ScenarioRun(*make_small_workload()) as run:
        os.kill((await run.cluster.get_process_status()).process_ids["worker:cluster-002/1"], signal.SIGKILL)
        await run.apply_events(
            TimelineEvent(2, Action.CRASH, "placer:0"), TimelineEvent(2, Action.RESTART, "placer:0", disk=Disk.OLD)
        )
        messages = [violation.message for violation in (await run.check_history()).violations]
    assert any("worker:cluster-002/1 exited with status -9" in message for message in messages)
    assert any("placer:0 has no old disk" in message for message in messages)
