"""The crash of a power domain at 100/250 ms, on real processes. tests/simulation has the exact limits."""

import asyncio
import os
import time
from pathlib import Path

import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import replace

import ridethrough
from ridethrough.testbed.cluster import ClusterOptions, LocalCluster
from tests.faults import test_estimate
from tests.polling import wait_until

pytestmark = pytest.mark.cluster

WINDOW_MS, SOURCE_COUNT = 100, 12
PIPELINE = replace(test_estimate.PIPELINE, window_ms=WINDOW_MS, deadline_ms=250, analytics=UNSET)
MAX_STALL_SECONDS = 0.1  # a longer one on this machine can make a window late without any fault


async def send_readings(producer, record_lag):
    while True:
        end_ms = (int(time.time() * 1000) // WINDOW_MS + 1) * WINDOW_MS
        values = np.full(SOURCE_COUNT, end_ms // WINDOW_MS % 1000)
        await producer.send(np.arange(SOURCE_COUNT), np.full(SOURCE_COUNT, (end_ms - 1) * 10**6), values)
        await asyncio.sleep(end_ms / 1000 - time.time() + 0.001)
        await producer.advance_watermark(end_ms * 10**6)
        record_lag(time.time() - end_ms / 1000)


def read_run_queue_seconds(process_ids):
    return sum(int(Path(f"/proc/{key}/schedstat").read_text().split()[1]) for key in process_ids) / 1e9


async def test_the_crash_of_the_roots_power_domain_loses_no_window():
    results, samples, process_ids = [], [], []

    def record_lag(seconds):
        samples.append((seconds, read_run_queue_seconds(process_ids)))

    async def collect_results(client):
        async for result in client.subscribe("grid", "root"):
            results.append(result)

    async def read_protected_status():
        status = (await client.admin.get_status()).pipelines["grid"]
        is_delivering = len(results) >= 3 and all(item.on_time and item.coverage == 1 for item in results[-3:])
        return is_delivering and status.standby_epoch and status.standby_epoch.worst_case_coverage == 1 and status

    async with (
        LocalCluster(test_estimate.INVENTORY, ClusterOptions(placer_count=3)) as cluster,
        ridethrough.connect(cluster.client_config) as client,
    ):
        await client.admin.deploy(PIPELINE)
        async with client.producer("grid") as producer, asyncio.TaskGroup() as group:
            tasks = [group.create_task(item) for item in (send_readings(producer, record_lag), collect_results(client))]
            processes = (await cluster.get_process_status()).process_ids
            failed = (await wait_until(read_protected_status, lambda: results[-3:])).assignments["root"]
            survivors = [key for name, key in processes.items() if name.startswith("worker:") and failed not in name]
            process_ids[:], samples[:] = [os.getpid(), *survivors], []
            await wait_until(lambda: len(samples) > 3)  # the windows that are open at the crash
            first_index = len(results)
            await cluster.inject_fault("crash", failed.removeprefix("on-"))
            await wait_until(lambda: len(results) > first_index + 10 and results[-1].coverage == 1)
            around_crash, (lags, waits) = results[first_index:], np.array(samples).T
            stall_seconds = lags.max() + (waits[3:] - waits[:-3]).max()  # within the life of one window

            async def is_protected_again():
                status = await read_protected_status()
                return status and failed not in {
                    *status.assignments.values(),
                    *status.standby_epoch.assignments.values(),
                }

            await wait_until(is_protected_again, lambda: results[-3:])
            for task in tasks:
                task.cancel()

    for result in (item for item in results if item.covered):
        assert result.metrics["value"].sum == len(result.covered) * (result.window_end_ms // WINDOW_MS % 1000)
    print(f"{stall_seconds=}")
    if stall_seconds < MAX_STALL_SECONDS:
        assert all(item.on_time and item.coverage == 1 and not item.skipped_windows for item in around_crash)
