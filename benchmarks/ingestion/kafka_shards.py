"""Measures lost coverage-seconds (LCS) when power domains fail together with the gateways that read a Kafka topic.

A real broker, outside every domain, carries the main job's readings as Arrow. Each power domain has one gateway. Each
trial fails the root's domain, with `--second-domain` also the next root's 10 s later, and then reverses the faults.
A partition cuts a gateway off from the cluster and the other gateways, but not from the broker.
Every result is checked.

    python -m benchmarks.ingestion.kafka_shards [--workload fast] [--utilization 0.5 --second-domain]
"""

import argparse
import asyncio
import itertools
import json
import sys
from pathlib import Path

from benchmarks.main_job.workloads import WORKLOADS, keep_aggregates
from ridethrough.deployment.placer_selection import select_disjoint_clusters
from ridethrough.model.scenario import REVERSALS, Action, TimelineEvent
from ridethrough.testbed.cluster import ClusterOptions
from ridethrough.testbed.scenario import ScenarioOptions, ScenarioRun
from tests.gateway.connectors.kafka.brokers import KafkaCluster

TOPIC = "readings"
SECOND_FAULT_DELAY_S = 10


async def run_trial(run, arguments, action, phase):
    delays = [0, SECOND_FAULT_DELAY_S][: 1 + arguments.second_domain]
    events = (TimelineEvent(1 + delay, action, arguments.target, phase=phase) for delay in delays)
    steps = await run.apply_events(*events)
    targets = tuple(target for step in steps for target in step.targets)
    await run.apply_events(TimelineEvent(arguments.outage, REVERSALS[action], targets=targets))
    await asyncio.sleep(arguments.recovery)


def summarize_steps(report, pipeline):
    """Attribute each window's loss to the last step before its deadline."""
    rows, times = [], [0, *(step.time for step in report.steps), float("inf")]
    for step, (start, end) in zip([None, *report.steps], itertools.pairwise(times), strict=True):
        points = [item for item in report.series if start <= (item.window_end_ms + pipeline.deadline_ms) / 1000 < end]
        rows.append(
            {
                "step": f"{step.action} {' '.join(step.targets)}" if step else "no fault",
                "windows": len(points),
                "lcs": round(sum(point.lost_coverage for point in points) * pipeline.window_ms / 1000, 4),
                "max_latency_ms": round(max((point.latency_ms or 0 for point in points), default=0)),
            }
        )
    return rows


async def run_benchmark(arguments, broker):
    pipeline, inventory = WORKLOADS[arguments.workload](arguments.seed, utilization=arguments.utilization)
    pipeline = keep_aggregates(pipeline) if arguments.aggregates_only else pipeline
    cluster = ClusterOptions(
        placer_count=arguments.placers,
        workers_per_cluster=arguments.workers_per_cluster,
        gateway_clusters=tuple(select_disjoint_clusters(inventory, arguments.gateways)),
    )
    options = ScenarioOptions(
        cluster=cluster, ingest="kafka", kafka_topic=f"{broker}/{TOPIC}", data_directory=arguments.data_dir
    )
    async with ScenarioRun(pipeline, inventory, options) as run:
        await asyncio.sleep(arguments.duration)
        for phase, action in itertools.product(arguments.phases, arguments.faults):
            await run_trial(run, arguments, action, phase)
        report = await run.check_history()
    for row in summarize_steps(report, pipeline):
        print(json.dumps(row))
    fields = "readings_per_second", "lost_coverage_seconds", "result_count", "epoch_count", "latency_ms", "cores"
    violations = [violation.message for violation in report.violations]
    print(json.dumps({name: getattr(report, name) for name in fields} | {"violations": violations[:5]}))
    return bool(violations)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--workload", choices=WORKLOADS, default="reference")
    parser.add_argument("--aggregates-only", action="store_true", help="omit the classifiers")
    parser.add_argument("--utilization", type=float, default=0.7)
    parser.add_argument("--gateways", type=int, default=5)
    parser.add_argument("--partitions", type=int, default=12)
    parser.add_argument("--placers", type=int, default=5)
    parser.add_argument("--workers-per-cluster", type=int, default=1)
    faults = Action.CRASH, Action.PAUSE, Action.PARTITION
    parser.add_argument("--faults", type=Action, nargs="*", default=faults, choices=faults, metavar="ACTION")
    parser.add_argument("--phases", type=float, nargs="+", default=[0.95], help="of a window; each fault has each")
    parser.add_argument("--target", default="root:power", help="such as gateway:0, to fail no worker")
    parser.add_argument("--second-domain", action="store_true")
    parser.add_argument("--duration", type=float, default=8, help="seconds before the first fault")
    parser.add_argument("--outage", type=float, default=6, help="seconds from a trial's last fault to its reversal")
    parser.add_argument("--recovery", type=float, default=20, help="seconds after a reversal")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--data-dir", type=Path, help="keeps the logs")
    arguments = parser.parse_args()
    with KafkaCluster() as kafka:
        kafka.create_topic(TOPIC, [[0]] * arguments.partitions, {"retention.ms": 20_000, "segment.bytes": 2**25})
        sys.exit(asyncio.run(run_benchmark(arguments, kafka.addresses[0])))


if __name__ == "__main__":
    main()
