"""Measures what a gateway's failure costs HTTP senders with 100 ms windows and a 250 ms deadline. Results are checked.

Run it as `python -m benchmarks.ingestion.gateway_failover ACTION gateway|power`. The load is small, so that the figures
show the waits of the protocol and not CPU time.
"""

import argparse
import asyncio
import sys

from msgspec.structs import replace

from ridethrough.model.scenario import REVERSALS, Action, TimelineEvent
from ridethrough.testbed.cluster import ClusterOptions
from ridethrough.testbed.scenario import ScenarioOptions, ScenarioRun
from ridethrough.testbed.workload import make_grid_workload

GATEWAY_CLUSTERS = ("cluster-000", "cluster-002", "cluster-004")  # in power-0, power-1 and power-2
WARM_UP_SECONDS, OUTAGE_SECONDS, RECOVERY_SECONDS = 13, 1.5, 9


async def run_faults(arguments):
    sizes = {"source_count": 1000, "readings_per_second": 50_000, "operator_count": 100, "cluster_count": 10}
    pipeline, inventory = make_grid_workload(arguments.seed, machines=1, utilization=0.4, **sizes)
    aggregates = tuple(item for item in pipeline.operators if item.kind == "aggregate")
    outputs = tuple(item for item in pipeline.outputs if item.operator == "root")
    pipeline = replace(pipeline, operators=aggregates, outputs=outputs, min_completeness=0.0)
    pipeline = replace(pipeline, window_ms=100, deadline_ms=250, standby_epoch="always")
    cluster = ClusterOptions(placer_count=5, gateway_clusters=GATEWAY_CLUSTERS, round_trip_ms=arguments.round_trip_ms)
    async with ScenarioRun(pipeline, inventory, ScenarioOptions(cluster=cluster, ingest="http")) as run:
        await asyncio.sleep(WARM_UP_SECONDS)
        for index in range(len(GATEWAY_CLUSTERS)):
            target = f"gateway:{index}" if arguments.target == "gateway" else f"power-{index}"
            fault = TimelineEvent(0, arguments.action, target, phase=(index + 0.3) / len(GATEWAY_CLUSTERS))
            await run.apply_events(fault, TimelineEvent(OUTAGE_SECONDS, REVERSALS[arguments.action], target))
            await asyncio.sleep(RECOVERY_SECONDS if index + 1 < len(GATEWAY_CLUSTERS) else 2)
        return await run.check_history()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", type=Action, choices=(Action.CRASH, Action.PAUSE, Action.PARTITION))
    parser.add_argument("target", choices=("gateway", "power"))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--round-trip-ms", type=float, default=20.0)
    arguments = parser.parse_args()
    report, figures = asyncio.run(run_faults(arguments)), []
    losses = {point.window_end_ms / 1000: point.lost_coverage / 10 for point in report.series}
    for fault in report.faults:
        fault_ms = round(fault.time * 1000)
        epoch = next(item for item in report.epochs if item.observed_ms > fault_ms and "gateway failed" in item.cause)
        lost = sum(losses.pop(time) for time in list(losses) if -0.25 < time - fault.time < OUTAGE_SECONDS)
        figures.append(f"LCS {lost:.2f} ({epoch.detected_ms - fault_ms}, {epoch.observed_ms - fault_ms} ms)")
    print(f"{arguments.action} {arguments.target}, with detection and epoch:", ", ".join(figures), end="; ")
    print(f"LCS {sum(losses.values()):.2f} at other times; {len(report.violations)} violations")
    return bool(report.violations)


if __name__ == "__main__":
    sys.exit(main())
