"""Measures how quickly the testbed starts, faults and stops the reference fleet, and what it costs when idle."""

import argparse
import asyncio
import json
import time

import psutil

from ridethrough.testbed.cluster import ClusterOptions, LocalCluster
from ridethrough.testbed.workload import make_grid_workload

IDLE_SECONDS = 3


def sum_cpu_seconds(processes: list[psutil.Process]) -> float:
    return sum(sum(process.cpu_times()[:2]) for process in processes)


async def measure_testbed(machines: int) -> dict[str, float]:
    _, inventory = make_grid_workload(machines=machines)
    cluster = LocalCluster(inventory, ClusterOptions(placer_count=5))
    figures = {}
    try:
        start = time.monotonic()
        await cluster.start()
        process_ids = (await cluster.get_process_status()).process_ids
        figures["forked_s"] = time.monotonic() - start
        await cluster.wait_until_ready()
        figures["ready_s"] = time.monotonic() - start
        workers = [psutil.Process(process_id) for name, process_id in process_ids.items() if name.startswith("worker")]
        start, cpu_seconds = time.monotonic(), sum_cpu_seconds(workers)
        await asyncio.sleep(IDLE_SECONDS)
        elapsed = time.monotonic() - start
        figures["idle_worker_cores"] = (sum_cpu_seconds(workers) - cpu_seconds) / elapsed
        figures["worker_pss_mib"] = sum(worker.memory_full_info().pss for worker in workers) / len(workers) / 2**20
        for action, reversal in (("partition", "heal"), ("pause", "resume"), ("crash", "restart")):
            await cluster.wait_until_ready()
            figures[f"{action}_spread_ms"] = (await cluster.inject_fault(action, "power-1")).spread_seconds * 1000
            await cluster.inject_fault(reversal, "power-1")
    finally:
        start = time.monotonic()
        await cluster.stop()
        figures["stopped_s"] = time.monotonic() - start
    return {name: round(value, 2) for name, value in figures.items()}


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machines", type=int, default=20, help="workers in each of the 60 clusters")
    print(json.dumps(asyncio.run(measure_testbed(parser.parse_args().machines))))
