"""Random crashes, pauses and disk replacements on a five-member etcd store. Fails if an acknowledged write is lost.

Run from the repository root: python -m benchmarks.control_plane.store_faults --help
"""

import argparse
import asyncio
import json
import random
import shutil
import tempfile
import time
from pathlib import Path

import uvloop

from benchmarks.control_plane.store_failover import summarize_latencies
from tests.store.cluster import EtcdCluster, Writer


async def inject_faults(cluster, generator):
    """Damage up to two disks, then crash or pause members while they recover. Return the number of member faults."""
    damaged = generator.sample(cluster.indices, generator.randint(0, 2))
    for index in damaged:
        shutil.rmtree(cluster.directory / f"saved-{index}", ignore_errors=True)
        cluster.save_disk(index)
    await asyncio.sleep(0.1)
    fault_count = 0
    for _ in range(generator.randint(1, 4)):
        crashed = list({*damaged, *generator.sample(cluster.indices, generator.randint(1, 5))})
        generator.shuffle(crashed)
        for index in crashed:
            await cluster.crash(index)
        while damaged:
            cluster.replace_disk(damaged.pop(), generator.choice(["empty", "rolled-back"]))
        paused = cluster.find_process(generator.choice(cluster.indices))
        if paused:
            paused.suspend()
        generator.shuffle(crashed)
        for index in crashed:
            cluster.start(index)
            await asyncio.sleep(generator.uniform(0, 0.1))
        await asyncio.sleep(generator.uniform(0, 1))
        if paused and paused.is_running():
            paused.resume()
        fault_count += len(crashed) + bool(paused)
    return fault_count


async def run_benchmark(arguments):
    generator = random.Random(arguments.seed)
    fault_count, recovery_seconds = 0, []
    with tempfile.TemporaryDirectory() as directory:
        async with EtcdCluster(Path(directory)) as cluster:
            await cluster.bootstrap()
            async with Writer(cluster) as writer:
                for _ in range(arguments.rounds):
                    fault_count += await inject_faults(cluster, generator)
                    start_time = time.monotonic()
                    await writer.wait_for_commits(1)
                    recovery_seconds.append(time.monotonic() - start_time)
                    await cluster.wait_for_state("voter", *cluster.indices)
            report = {
                "member_faults": fault_count,
                "acknowledged_writes": len(writer.acknowledged_numbers),
                "first_commit_ms": summarize_latencies(recovery_seconds),
                "election_timeouts_ms": [status.election_timeout_ms for status in cluster.get_statuses().values()],
            }
    print(json.dumps(report))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=40)
    uvloop.run(run_benchmark(parser.parse_args()))


if __name__ == "__main__":
    main()
