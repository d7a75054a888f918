"""Measures the LCS of planned changes with five placers at 2,000,000 readings/s. Every result is checked.

Run it as `python -m benchmarks.main_job.maintenance [CASE]...`. It exits with 1 if any case loses coverage.
"""

import argparse
import asyncio
import math
import random
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

import msgspec
from msgspec.structs import replace

import ridethrough
from benchmarks.main_job import trials
from ridethrough.model.documents.writing import write_document
from ridethrough.model.scenario import Action, Disk, TimelineEvent
from ridethrough.testbed.cluster import ClusterOptions
from ridethrough.testbed.history.files import read_history
from ridethrough.testbed.history.index import History
from ridethrough.testbed.hosting.topology import NodeKind
from ridethrough.testbed.load.profile import LoadProfile
from ridethrough.testbed.scenario import ScenarioOptions, ScenarioRun

CHANGED_SOURCE_SHARE = 0.01


@dataclass(frozen=True)
class CaseOutcome:
    name: str
    duration_seconds: float
    epoch_count: int
    lost_coverage_seconds: float
    # Of added sources, in windows that began before the update returned. Producers refuse an undeployed source.
    undeployed_coverage_seconds: float
    max_latency_ms: float


def remove_sources(pipeline, names):
    operators = tuple(
        replace(operator, sources=tuple(name for name in operator.sources if name not in names))
        if operator.sources
        else operator
        for operator in pipeline.operators
    )
    sources = tuple(source for source in pipeline.sources if source.name not in names)
    return replace(pipeline, sources=sources, operators=operators)


class Maintenance:
    """Planned changes to a running scenario. Each case ends with the original pipeline and inventory."""

    def __init__(self, run, pipeline, inventory, seed, settle_seconds):
        self._run, self._pipeline, self._inventory = run, pipeline, inventory
        self._random, self._settle_seconds = random.Random(seed), settle_seconds
        self._additions = []  # when an update returned, its pipeline, and the names of the sources that it added

    async def drain_targets(self):
        for target in ("root:machine", "leaves:cluster", "root:power"):
            for action in (Action.DRAIN, Action.UNDRAIN):
                await self._apply_change(action, target=target)

    async def apply_inventories(self):
        """Remove the root's cluster, which renumbers the others, and then add it again."""
        async with ridethrough.connect(self._run.cluster.client_config) as client:
            assignments = (await client.admin.get_status()).pipelines[self._pipeline.name].assignments
        root_cluster = assignments[self._pipeline.outputs[0].operator]
        clusters = tuple(cluster for cluster in reversed(self._inventory.clusters) if cluster.name != root_cluster)
        for inventory in (replace(self._inventory, clusters=clusters), self._inventory):
            await self._apply_document(Action.APPLY_INVENTORY, inventory)

    async def update_values(self):
        """Shuffle the sources' values, which changes the best placement."""
        sources = self._pipeline.sources
        donors = self._random.sample(sources, len(sources))
        sources = tuple(replace(source, value=donor.value) for source, donor in zip(sources, donors, strict=True))
        for pipeline in (replace(self._pipeline, sources=sources), self._pipeline):
            await self._apply_document(Action.DEPLOY, pipeline)

    async def update_sources(self):
        """Remove some sources; add them and remove others; add those. The load includes all of them throughout."""
        removable = [name for operator in self._pipeline.operators for name in (operator.sources or ())[1:]]
        count = math.ceil(CHANGED_SOURCE_SHARE * len(self._pipeline.sources))
        names, absent = self._random.sample(removable, 2 * count), set()
        for removed in (set(names[:count]), set(names[count:]), set()):
            pipeline = remove_sources(self._pipeline, removed)
            step = await self._apply_document(Action.DEPLOY, pipeline)
            self._additions.append((step.time + step.duration_seconds, pipeline, absent))
            absent = removed

    async def restart_placers(self):
        for node in self._run.cluster.topology.list_nodes(NodeKind.PLACER):
            await self._restart_nodes((node.name,))

    async def replace_placers(self):
        """Replace each placer in turn by one with a new identity and an empty disk."""
        for node in self._run.cluster.topology.list_nodes(NodeKind.PLACER):
            await self._apply_event(Action.CRASH, target=node.name, phase=self._random.random())
            await self._apply_event(Action.RESTART, target=node.name, disk=Disk.REPLACED)
            await self._run.cluster.apply_placers(timeout=60)

    async def restart_workers(self):
        """Restart every worker, in as many batches as there are clusters. A batch spans several clusters."""
        nodes = sorted(self._run.cluster.topology.list_nodes(NodeKind.WORKER), key=lambda node: node.index)
        batch_size = len(nodes) // len(self._inventory.clusters)
        for start in range(0, len(nodes), batch_size):
            await self._restart_nodes(tuple(node.name for node in nodes[start : start + batch_size]))

    def measure_undeployed_coverage(self):
        """Return, by window end, the share of uncovered sources that an update added after that window's start."""
        history, shares = History(read_history(self._run.history_directory)), {}
        for added_time, pipeline, names in self._additions:
            for result in history.results:
                if result.output == pipeline.outputs[0].operator and result.window_start_ms / 1000 < added_time:
                    is_recent = result.window_end_ms + 2 * pipeline.deadline_ms > added_time * 1000
                    if is_recent and history.list_versions(result)[0].pipeline == pipeline:
                        missing = (item for index, item in enumerate(pipeline.sources) if index not in result.covered)
                        value = sum(source.value for source in missing if source.name in names)
                        shares[result.window_end_ms] = value / sum(source.value for source in pipeline.sources)
        return shares

    def measure_case(self, name, report, undeployed_shares, start_time, end_time):
        window_seconds, deadline_ms = self._pipeline.window_ms / 1000, self._pipeline.deadline_ms
        points = [item for item in report.series if start_time < (item.window_end_ms + deadline_ms) / 1000 <= end_time]
        lost_seconds = undeployed_seconds = 0.0
        for point in points:
            undeployed = min(point.lost_coverage, undeployed_shares.get(point.window_end_ms, 0.0))
            undeployed_seconds += undeployed * window_seconds
            lost_seconds += round(point.lost_coverage - undeployed, 9) * window_seconds
        epoch_count = sum(start_time < epoch.observed_ms / 1000 <= end_time for epoch in report.epochs)
        max_latency_ms = max(math.inf if point.latency_ms is None else point.latency_ms for point in points)
        return CaseOutcome(name, end_time - start_time, epoch_count, lost_seconds, undeployed_seconds, max_latency_ms)

    async def _restart_nodes(self, names):
        await self._apply_event(Action.STOP, targets=names, phase=self._random.random())
        async with asyncio.timeout(60):
            while (await self._run.cluster.get_process_status()).process_ids.keys() & names:
                await asyncio.sleep(0.05)
        await self._apply_event(Action.RESTART, targets=names)
        await trials.wait_until_restored(self._run)

    async def _apply_document(self, action, document):
        path = self._run.cluster.directory.path / "change.json"
        write_document(document, path)
        return await self._apply_change(action, file=str(path))

    async def _apply_change(self, action, **fields):
        step = await self._apply_event(action, phase=self._random.random(), **fields)
        await asyncio.sleep(self._settle_seconds)
        return step

    async def _apply_event(self, action, **fields):
        (step,) = await self._run.apply_events(TimelineEvent(0, action, **fields))
        if step.error:
            raise RuntimeError(f"{action} {step.targets} failed: {step.error}")
        return step


CASES = {
    "drain": Maintenance.drain_targets,
    "inventory": Maintenance.apply_inventories,
    "update-values": Maintenance.update_values,
    "update-sources": Maintenance.update_sources,
    "restart-placers": Maintenance.restart_placers,
    "replace-placers": Maintenance.replace_placers,
    "restart-workers": Maintenance.restart_workers,
}


async def run_cases(workload, options, names, warm_up_seconds=trials.WARM_UP_SECONDS, settle_seconds=2.0):
    """Return the checked report and one `CaseOutcome` per case."""
    pipeline, intervals = workload[0], []
    async with ScenarioRun(*workload, options) as run:
        maintenance = Maintenance(run, *workload, options.load.seed, settle_seconds)
        await asyncio.sleep(run.start_time + warm_up_seconds - time.time())
        for name in names:
            start_time = time.time()
            await CASES[name](maintenance)
            await trials.wait_until_restored(run)
            await asyncio.sleep((pipeline.window_ms + pipeline.deadline_ms) / 1000)
            intervals.append((name, start_time, time.time()))
        report = await run.check_history()
        shares = maintenance.measure_undeployed_coverage()
    return report, [maintenance.measure_case(name, report, shares, *interval) for name, *interval in intervals]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=list(CASES), help=f"default: {' '.join(CASES)}")
    trials.add_workload_options(parser)
    parser.add_argument("--workers-per-cluster", type=int, default=20)
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--data-directory", type=Path, help="keep the logs here")
    parser.add_argument("--output", type=Path, help="write every report as JSON")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.cases) - CASES.keys():
        parser.error(f"unknown cases: {', '.join(unknown_names)}")
    runs = []
    for seed in arguments.seeds:
        with tempfile.TemporaryDirectory() as directory:
            workload = trials.write_workload(Path(directory), seed, arguments.generator)
        cluster = ClusterOptions(placer_count=5, workers_per_cluster=arguments.workers_per_cluster, tls=arguments.tls)
        data_directory = arguments.data_directory and arguments.data_directory / f"seed-{seed}"
        options = ScenarioOptions(cluster=cluster, load=LoadProfile(seed=seed), data_directory=data_directory)
        report, outcomes = asyncio.run(run_cases(workload, options, arguments.cases))
        print(f"seed {seed}: {trials.format_report(report)}")
        for outcome in outcomes:
            print(
                f"  {outcome.name}: LCS {outcome.lost_coverage_seconds:.4f} "
                f"(and {outcome.undeployed_coverage_seconds:.4f} of sources not yet deployed), "
                f"worst latency {outcome.max_latency_ms:.0f} ms, "
                f"{outcome.epoch_count} epochs in {outcome.duration_seconds:.0f} s",
                flush=True,
            )
        runs.append({"seed": seed, "report": report, "outcomes": outcomes})
    if arguments.output:
        arguments.output.write_bytes(msgspec.json.encode(runs))
    return any(run["report"].violations or any(item.lost_coverage_seconds for item in run["outcomes"]) for run in runs)


if __name__ == "__main__":
    sys.exit(main())
