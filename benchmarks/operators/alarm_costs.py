"""Measures what alarms add to the workers and the placers of a running cluster.

Run it as `python -m benchmarks.operators.alarm_costs`. One cluster alternates between 0, 1 and 100 alarms.
"""

import asyncio
import time

import psutil
from msgspec.structs import replace

from benchmarks.operators.analytics_costs import SETTLING_SECONDS, build_pipeline, parse_options, start_run
from benchmarks.operators.operator_overhead import measure_usage
from ridethrough.model.pipeline import Alarm

ALARM_COUNTS = (0, 1, 100) * 2


async def run_benchmark(options):
    async with start_run(options, ()) as (run, workers):
        process_ids = (await run.cluster.get_process_status()).process_ids
        placers = [psutil.Process(value) for name, value in process_ids.items() if name.startswith("placer:")]
        for count in ALARM_COUNTS:
            # Every mean is within 1e6 of 0, so the odd alarms are active.
            limits = [1e6 * (-1) ** index for index in range(count)]
            alarms = [Alarm(name=f"a{i}", output="root", statistic="mean", above=item) for i, item in enumerate(limits)]
            await run.client.admin.deploy(replace(build_pipeline(options, ()), alarms=tuple(alarms)))
            await asyncio.sleep(SETTLING_SECONDS)
            start_time, starts = time.time(), [measure_usage(group) for group in (workers, placers)]
            await asyncio.sleep(options.seconds)
            seconds = time.time() - start_time
            worker_ms, placer_ms = (
                (measure_usage(group) - start).total() * options.window_ms / seconds
                for group, start in zip((workers, placers), starts, strict=True)
            )
            states = [status.state for status in (await run.client.admin.get_alarms("grid")).values()]
            if states != ["active" if limit < 0 else "clear" for limit in limits]:
                raise SystemExit(f"wrong states with {count} alarms: {states}")
            await asyncio.sleep(options.deadline_ms / 1000)
            print(
                f"{count} alarms: per window, {worker_ms:.1f} ms in all workers and {placer_ms / len(placers):.1f} ms "
                f"in each placer, with their children; {run.describe_results(start_time, seconds)}",
                flush=True,
            )


if __name__ == "__main__":
    asyncio.run(run_benchmark(parse_options(__doc__)))
