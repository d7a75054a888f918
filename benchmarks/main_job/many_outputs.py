"""Makes every operator of the reference workload an output, and reads all of them with one client.

python -m benchmarks.main_job.many_outputs
"""

import asyncio
import json
import statistics
from collections import defaultdict

from msgspec.structs import replace

from ridethrough.model.pipeline import Output
from ridethrough.model.scenario import Action, TimelineEvent
from ridethrough.testbed.cluster import ClusterOptions
from ridethrough.testbed.history.files import read_history
from ridethrough.testbed.history.records import ResultReceived
from ridethrough.testbed.scenario import ScenarioOptions, ScenarioRun
from ridethrough.testbed.workload import make_grid_workload


async def main() -> None:
    pipeline, inventory = make_grid_workload()
    names = {output.operator for output in pipeline.outputs}
    added = [Output(operator.name, 1e-5) for operator in pipeline.operators if operator.name not in names]
    pipeline = replace(pipeline, outputs=(*pipeline.outputs, *added))
    options = ScenarioOptions(cluster=ClusterOptions(placer_count=5, workers_per_cluster=3))
    async with ScenarioRun(pipeline, inventory, options) as run:
        await run.apply_events(TimelineEvent(15, Action.CRASH, "root:power", phase=0.95))
        await asyncio.sleep(8)
        report, history = await run.check_history(), read_history(run.history_directory)
    latencies = defaultdict(list)
    for record in history:
        if isinstance(record, ResultReceived):
            latencies[record.window_end_ms].append(record.time * 1000 - record.window_end_ms)
    windows = [latencies[point.window_end_ms] for point in report.series]
    summary = {
        "violation_count": len(report.violations),
        "lost_coverage_seconds": report.lost_coverage_seconds,
        "mean_output_coverage": statistics.fmean(report.output_coverages.values()),
        "on_time_counts": [sum(latency <= pipeline.deadline_ms for latency in window) for window in windows],
        "last_result_latencies_ms": [round(max(window, default=0)) for window in windows],
    }
    print(json.dumps(summary))


if __name__ == "__main__":
    asyncio.run(main())
