"""Runs a scenario file on 5 placers with real etcd, under load, and requires a history without violations."""

import asyncio
import json
import shutil
import time
from contextlib import AsyncExitStack
from dataclasses import dataclass
from itertools import pairwise
from operator import itemgetter
from pathlib import Path

import msgspec
import psutil
from msgspec.structs import replace

import ridethrough
from ridethrough.model.documents.loading import load_scenario
from ridethrough.model.scenario import TimelineEvent
from ridethrough.testbed.cluster import ClusterOptions
from ridethrough.testbed.history.files import read_history
from ridethrough.testbed.history.index import History
from ridethrough.testbed.history.records import HealthPolled
from ridethrough.testbed.report import ScenarioReport
from ridethrough.testbed.scenario import ScenarioOptions, ScenarioRun
from ridethrough.testbed.timeline import sleep_until
from tests.faults.workload import make_workload

SCENARIO_DIRECTORY = Path(__file__).parent / "scenarios"
FINAL_WINDOW_COUNT = 2


@dataclass
class Outcome:
    """Times are seconds from the start of the scenario."""

    report: ScenarioReport
    history: History
    probe_result: object
    log_directory: Path

    def list_points(self, start_s=0, end_s=float("inf")):
        """Return the windows that end in the interval."""
        origin = self.report.start_time
        return [point for point in self.report.series if start_s < point.window_end_ms / 1000 - origin <= end_s]

    def compute_loss(self, start_s=0, end_s=float("inf")):
        points = self.list_points(start_s, end_s)
        assert points
        return sum(point.lost_coverage for point in points)

    def get_epoch(self, at_s):
        return self.history.find_current_epoch(self.report.start_time + at_s)

    def list_epochs(self, start_s=0, end_s=float("inf")):
        """Return the epochs that were committed in the interval, except the load's first claims and its release."""
        first, last = self.get_epoch(start_s).number, self.get_epoch(end_s).number
        steady_ms = range(self.report.series[0].window_end_ms, self.report.series[-1].window_end_ms)
        return [
            epoch
            for number, epoch in self.history.epochs.items()
            if first < number <= last and (epoch.created_ms in steady_ms or not epoch.cause.startswith("ownership"))
        ]

    def list_polls(self):
        return [poll for poll in self.history.get_records(HealthPolled) if poll.health]

    def list_log_entries(self, message, start_s=0, end_s=float("inf")):
        """Return the placers' log entries with `message` in the interval, oldest first."""
        lines = [line for path in self.log_directory.glob("placer-*.log") for line in path.read_text().splitlines()]
        entries = sorted((json.loads(line) for line in lines if f'"{message}"' in line), key=itemgetter("time"))
        return [entry for entry in entries if start_s <= entry["time"] - self.report.start_time < end_s]


def list_down_workers(epoch):
    return {
        f"worker:{name}/{index}"
        for cluster, name in enumerate(epoch.cluster_names)
        for index in (epoch.incarnations[epoch.get_cluster_slots(cluster)] == 0).nonzero()[0]
    }


def count_moves(epochs):
    """Return the number of changes of worker, as a multiple of the operator count."""
    return sum((before.operator_slots != after.operator_slots).mean() for before, after in pairwise(epochs))


def write_documents(directory, pipeline, inventory):
    """Write the files that scenarios name. The update reverses the source indices and changes every value."""
    sources = tuple(replace(source, value=source.value + 1) for source in reversed(pipeline.sources))
    clusters = tuple(replace(cluster, capacity=cluster.capacity + 10) for cluster in reversed(inventory.clusters))
    second_pipeline, _ = make_workload(2, source_count=20, readings_per_second=200, operator_count=10)
    documents = {
        "updated_pipeline": replace(pipeline, sources=sources, operators=pipeline.operators[::-1]),
        "updated_inventory": replace(inventory, clusters=clusters),
        "second_pipeline": replace(second_pipeline, name="second"),
    }
    for name, document in documents.items():
        (directory / f"{name}.json").write_bytes(msgspec.json.encode(document))


async def find_placer_processes(run):
    process_ids = (await run.cluster.get_process_status()).process_ids
    return {name: psutil.Process(process_id) for name, process_id in process_ids.items() if name.startswith("placer:")}


async def apply_action(run, action, *targets, **parameters):
    await run.apply_events(TimelineEvent(0, action, targets=targets, **parameters))


async def run_scenario_file(directory, name, workload=None, probe=None, **options):
    """Run `scenarios/NAME.yaml`, and `probe(client, run)` beside it."""
    workload, scenario = workload or make_workload(), load_scenario(SCENARIO_DIRECTORY / f"{name}.yaml")

    async def play_scenario(client, run):
        async with asyncio.TaskGroup() as tasks:
            probe_task = probe and tasks.create_task(asyncio.wait_for(probe(client, run), scenario.duration_s + 10))
            await run.play_scenario(scenario)
        return probe_task and probe_task.result()

    outcome = await _run_cluster(directory, workload, scenario, play_scenario, **options)
    assert len(outcome.report.steps) == len(scenario.timeline)
    assert outcome.report.window_count == scenario.duration_s * 1000 // workload[0].window_ms
    return outcome


async def run_script(directory, script, workload=None, **options):
    """Run `script(client, run)`, for faults that depend on the cluster's state and not on a time."""

    async def play_script(client, run):
        await sleep_until(run.start_time + 1)
        result = await script(client, run)
        await run.stop_load(time.time() + FINAL_WINDOW_COUNT + 1)
        return result

    return await _run_cluster(directory, workload or make_workload(), None, play_script, **options)


async def _run_cluster(directory, workload, scenario, play_faults, gateway_clusters=(), **options):
    """The logs and history stay in `directory`."""
    pipeline, inventory = workload
    write_documents(directory, pipeline, inventory)
    options = ScenarioOptions(
        cluster=ClusterOptions(placer_count=5, gateway_clusters=gateway_clusters),
        history_directory=directory / "history",
        base_directory=directory,
        **options,
    )
    async with ScenarioRun(pipeline, inventory, options, scenario) as run, AsyncExitStack() as cleanup:
        # The data directory is temporary, because etcd preallocates 128 MB for each placer.
        cleanup.callback(shutil.copytree, run.cluster.directory.logs_path, directory / "logs")
        async with ridethrough.connect(run.cluster.client_config) as client:
            probe_result = await play_faults(client, run)
        report = await run.check_history()
    print(*report.steps, *report.epochs, *report.loss_episodes, f"{report.start_time=}", sep="\n")
    assert report.violations == []
    assert [step for step in report.steps if step.error] == []
    assert all(point.coverage >= point.offered > 0 for point in report.series[-FINAL_WINDOW_COUNT:])
    history = History(read_history(run.history_directory))
    outcome = Outcome(report, history, probe_result, directory / "logs")
    # Clients refuse a second epoch with one number, so their history may not show it.
    numbers = [entry["epoch"] for entry in outcome.list_log_entries("committed an epoch", -float("inf"))]
    assert 0 < len(numbers) == len(set(numbers))
    return outcome
