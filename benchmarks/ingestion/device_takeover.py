"""Measures how soon a gateway covers the single-connection devices of another that crashes. Checks every result.

python -m benchmarks.ingestion.device_takeover [--devices 19000] [--repeats 3] [--fault crash]

Each device is one PMU with 50 frames/s. The two gateways alternate, so one takes over every device each time.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import sys
import time
from types import SimpleNamespace

import psutil

import ridethrough
from benchmarks.ingestion.gateway_load import PMU_FRAME_RATE, ResultLog, Traffic, run_senders
from benchmarks.ingestion.ingest import make_workload
from ridethrough.deployment.placer_selection import select_disjoint_clusters
from ridethrough.model.connectors import ConnectorDocument, PmuChannel, PmuConnector
from ridethrough.testbed.cluster import ClusterOptions, LocalCluster
from ridethrough.testbed.hosting.ports import PortAllocator

RECOVERIES = {"crash": "restart", "pause": "resume", "partition": "heal"}
OBSERVED_WINDOW_COUNT = 10


def build_connectors(pipeline, addresses):
    channels = {"value": PmuChannel(quantity="analog", name="MW")}
    shared = {"pipelines": (pipeline.name,), "channels": channels, "replicas": 1}
    return ConnectorDocument(
        tuple(
            PmuConnector(name=source.name, address=addresses[index % len(addresses)], id_code=index + 1, **shared)
            for index, source in enumerate(pipeline.sources)
        )
    )


async def wait_for_gateway(admin, name, state):
    while (await admin.get_status()).gateways[name].state != state:
        await asyncio.sleep(0.5)


async def measure_takeover(cluster, admin, log, name, survivor, arguments):
    """Return the seconds from the fault to the start of the first window from which the coverage stays full."""
    process = psutil.Process((await cluster.get_process_status()).process_ids[survivor])
    await asyncio.sleep(1 + (arguments.phase - time.time()) % 1)
    fault_time, epoch_count = time.time(), len(await admin.get_history(10_000))
    await cluster.inject_fault(arguments.fault, name)
    windows, cpu_seconds = (
        range(int(fault_time), int(fault_time) + OBSERVED_WINDOW_COUNT),
        [sum(process.cpu_times()[:2])],
    )
    for window in windows:
        await asyncio.sleep(window + 1 - time.time())
        cpu_seconds.append(sum(process.cpu_times()[:2]))
    losses = [await log.measure_loss(range(window, window + 1)) for window in windows]
    last_loss = max((window for window, loss in zip(windows, losses, strict=True) if loss > 1e-9), default=windows[0])
    return {
        "covered_from_s": round(last_loss + 1 - fault_time, 2),
        "lost_coverage_seconds": round(sum(losses), 2),
        "loss_by_window": [round(loss, 2) for loss in losses],
        "gateway_cores_by_window": [round(stop - start, 2) for start, stop in itertools.pairwise(cpu_seconds)],
        "epoch_count": len(await admin.get_history(10_000)) - epoch_count,
    }


async def measure_takeovers(model, inventory, traffic, addresses, arguments):
    options = ClusterOptions(placer_clusters=(None,), gateway_clusters=tuple(select_disjoint_clusters(inventory, 2)))
    async with (
        LocalCluster(inventory, options, arguments.data_dir) as cluster,
        ridethrough.connect(cluster.client_config) as client,
    ):
        admin, names = client.admin, ["gateway:0", "gateway:1"]
        await admin.deploy(model.index.pipeline)
        await cluster.inject_fault("crash", names[1])  # so that the first gateway gets every device
        await wait_for_gateway(admin, names[1], "down")
        start_time = time.monotonic()
        await admin.apply_connectors(build_connectors(model.index.pipeline, addresses))
        print(json.dumps({"apply_s": round(time.monotonic() - start_time, 2)}), flush=True)
        with contextlib.closing(ResultLog(client, model, traffic)) as log:
            for index in range(arguments.repeats):
                await cluster.inject_fault(RECOVERIES[arguments.fault] if index else "restart", names[1])
                await wait_for_gateway(admin, names[1], "up")
                await log.wait_for_full_coverage()
                print(json.dumps(await measure_takeover(cluster, admin, log, *names, arguments)), flush=True)
                names.reverse()
            return log.count_wrong_results()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--devices", type=int, default=19_000)
    parser.add_argument("--senders", type=int, default=12, help="processes that serve the devices")
    parser.add_argument("--frames-per-write", type=int, default=5, help="of a device")
    parser.add_argument("--fault", choices=RECOVERIES, default="crash")
    parser.add_argument("--phase", type=float, default=0.05, help="of the window, for the fault")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--data-dir", help="keeps the logs")
    arguments = parser.parse_args()
    rate, frames_per_write = arguments.devices * PMU_FRAME_RATE, arguments.frames_per_write
    traffic = Traffic("c37118", "frames", rate, 1, arguments.senders, frames_per_write)
    shape = SimpleNamespace(sources=arguments.devices, seed=1, clusters=5, fault=None, all_outputs=False)
    model, inventory = make_workload(traffic, shape)
    with contextlib.closing(PortAllocator(None)) as allocator:
        addresses = [f"127.0.0.1:{allocator.allocate_port()}" for _ in range(arguments.senders)]
        with run_senders(model, traffic, addresses, ""):
            wrong_count = asyncio.run(measure_takeovers(model, inventory, traffic, addresses, arguments))
    print(json.dumps({"wrong_results": wrong_count}))
    sys.exit(wrong_count > 0)


if __name__ == "__main__":
    main()
