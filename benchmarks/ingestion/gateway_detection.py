"""Times the epoch that removes a failed gateway, and counts how often it is also the repair of the gateway's domain."""

import argparse
import asyncio
import contextlib
import statistics
import time
from collections.abc import Callable

from ridethrough.client.connection import Client, connect
from ridethrough.model.epoch import Epoch
from ridethrough.model.scenario import REVERSALS, Action
from ridethrough.testbed.cluster import ClusterOptions, LocalCluster
from ridethrough.testbed.workload import make_grid_workload


async def wait_for_epoch(client: Client, condition: Callable[[Epoch], bool]) -> Epoch:
    async with asyncio.timeout(120), contextlib.aclosing(client.watch_epochs()) as records:
        return await anext(record.epoch async for record in records if condition(record.epoch))


async def measure_fault(
    cluster: LocalCluster, client: Client, action: Action, target: str, index: int
) -> tuple[float, bool]:
    """Return the seconds until a client has the epoch without gateway `index`, and whether it also removes workers."""
    waiter = asyncio.create_task(wait_for_epoch(client, lambda epoch: not epoch.gateways[index].incarnation))
    await asyncio.sleep(0.5)
    injection = await cluster.inject_fault(action, target)
    epoch = await waiter
    seconds = time.time() - injection.time
    await asyncio.sleep(1.5)
    await cluster.inject_fault(REVERSALS[action], target)
    await wait_for_epoch(
        client, lambda item: all(item.incarnations) and all(member.incarnation for member in item.gateways)
    )
    return seconds, epoch.inherited_placement is None


async def run_benchmark(repeat_count: int, pause_seconds: float) -> None:
    pipeline, inventory = make_grid_workload(
        source_count=2000, readings_per_second=100_000, operator_count=100, cluster_count=5, machines=2, utilization=0.5
    )
    hosts = inventory.clusters
    options = ClusterOptions(
        placer_count=3, placer_clusters=(None,) * 3, gateway_clusters=tuple(item.name for item in hosts)
    )
    async with LocalCluster(inventory, options) as cluster, connect(cluster.client_config) as client:
        await client.admin.deploy(pipeline)
        await asyncio.sleep(5)
        position = 0
        for scope in ("process", "cluster"):
            for action in (Action.CRASH, Action.PAUSE, Action.PARTITION):
                samples = []
                for _ in range(repeat_count):
                    await asyncio.sleep(pause_seconds)
                    index, position = position % len(hosts), position + 1
                    target = f"gateway:{index}" if scope == "process" else hosts[index].name
                    samples.append(await measure_fault(cluster, client, action, target, index))
                delays_ms = [1000 * seconds for seconds, _ in samples]
                print(
                    f"{action} of a {scope}: median {statistics.median(delays_ms):.0f} ms, "
                    f"maximum {max(delays_ms):.0f} ms, "
                    f"{sum(is_repair for _, is_repair in samples)} of {repeat_count} in a repair's epoch",
                    flush=True,
                )
        causes = [entry.cause for entry in await client.admin.get_history(10_000)]
        failure_count = sum(
            cause.partition("gateway failed")[2].partition(";")[0].count("gateway:") for cause in causes
        )
        print(f"{failure_count} gateway failures for {position} faults")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--pause-s", type=float, default=2.0, help="between a recovery and the next fault")
    arguments = parser.parse_args()
    asyncio.run(run_benchmark(arguments.repeats, arguments.pause_s))
