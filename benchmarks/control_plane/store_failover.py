"""Commit latency of a five-member etcd store: fault-free, and from the loss of the Raft leader.

Run from the repository root: python -m benchmarks.control_plane.store_failover --help
"""

import argparse
import asyncio
import contextlib
import json
import random
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from urllib.parse import urlsplit

import msgspec
import uvloop

from tests.store.cluster import EtcdCluster


class DelayedCluster(EtcdCluster):
    """Adds a round-trip time to the peer traffic. Client calls stay undelayed, as they are to a local member."""

    def __init__(self, directory, round_trip_ms, **config_options):
        super().__init__(directory, **config_options)
        self._delay = round_trip_ms / 2000
        self._listen_urls = [self.allocate_url() if round_trip_ms else None for _ in self.members]
        self._servers = []

    def get_config(self, index):
        return msgspec.structs.replace(super().get_config(index), listen_peer_url=self._listen_urls[index])

    async def bootstrap(self):
        for member, listen_url in zip(self.members, self._listen_urls, strict=True):
            if listen_url:
                handler = self._create_handler(urlsplit(listen_url).port)
                self._servers.append(await asyncio.start_server(handler, "127.0.0.1", urlsplit(member.peer_url).port))
        await super().bootstrap()

    def _create_handler(self, port):
        async def forward_stream(reader, writer):
            queue = asyncio.Queue()

            async def write_chunks():
                while (item := await queue.get()) and not writer.is_closing():
                    await asyncio.sleep(item[0] - time.monotonic())
                    with contextlib.suppress(RuntimeError):
                        writer.write(item[1])
                writer.close()

            task = asyncio.create_task(write_chunks())
            with contextlib.suppress(OSError):
                while chunk := await reader.read(1 << 20):
                    queue.put_nowait((time.monotonic() + self._delay, chunk))
            queue.put_nowait(None)
            await task

        async def forward_connection(reader, writer):
            with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(writer):
                upstream_reader, upstream_writer = await asyncio.open_connection("127.0.0.1", port)
                await asyncio.gather(forward_stream(reader, upstream_writer), forward_stream(upstream_reader, writer))

        return forward_connection


def summarize_latencies(seconds):
    values = sorted(1000 * value for value in seconds)
    summary = {"median": statistics.median(values), "p90": values[len(values) * 9 // 10], "max": values[-1]}
    return {name: round(value, 1) for name, value in summary.items()}


async def measure_cluster(cluster, arguments):
    generator = random.Random()
    store = cluster.open_store(0, timeout=30)
    head = None

    async def time_commit(record_bytes):
        nonlocal head
        value, record = generator.randbytes(32), generator.randbytes(record_bytes)
        start_time = time.monotonic()
        assert await store.compare_and_swap("head", head, value, {"record": record}) == value
        head = value
        return time.monotonic() - start_time

    await cluster.move_leadership(0)
    processes = [cluster.find_process(index) for index in cluster.indices]
    term = await cluster.fetch_term()
    cpu_seconds = -sum(sum(process.cpu_times()[:2]) for process in processes)
    await asyncio.sleep(arguments.idle_seconds)
    cpu_seconds += sum(sum(process.cpu_times()[:2]) for process in processes)
    report = {
        "idle_cores": round(cpu_seconds / arguments.idle_seconds, 3),
        "idle_rss_mb": round(sum(process.memory_info().rss for process in processes) / 1e6),
    }
    for record_bytes in (1000, 12_000, 60_000):
        latencies = [await time_commit(record_bytes) for _ in range(100)]
        report[f"commit_{record_bytes // 1000}kb_ms"] = summarize_latencies(latencies)
    report["spurious_terms"] = await cluster.fetch_term() - term

    term, start_time, chunk = await cluster.fetch_term(), time.monotonic(), generator.randbytes(900_000)
    for batch in range(8):
        await asyncio.gather(*(store.put(f"chunk/{batch}-{index}", chunk) for index in range(4)))
    report["put_29mb_ms"] = round(1000 * (time.monotonic() - start_time))
    report["put_29mb_terms"] = await cluster.fetch_term() - term
    head = await store.compare_and_swap("head", head, b"deleted", deletes=await store.list_keys("chunk/"))

    samples = {"pause": [], "crash": [], "rejoin": []}
    for _ in range(arguments.trials):
        for fault in arguments.faults:
            leader = generator.choice(cluster.indices[1:])
            await cluster.move_leadership(leader)
            for _ in range(3):
                await time_commit(arguments.record_bytes)
            await asyncio.sleep(generator.uniform(0.05, 0.15))
            process = cluster.find_process(leader)
            if fault == "pause":
                process.suspend()
                samples[fault].append(await time_commit(arguments.record_bytes))
                process.resume()
                await asyncio.sleep(0.2)
            else:
                _, latency = await asyncio.gather(cluster.crash(leader), time_commit(arguments.record_bytes))
                samples[fault].append(latency)
                start_time = time.monotonic()
                await cluster.restart(leader)
                samples["rejoin"].append(time.monotonic() - start_time)
    return report | {f"{name}_ms": summarize_latencies(values) for name, values in samples.items() if values}


async def run_benchmark(arguments):
    names = ("election_timeout_ms", "heartbeat_interval_ms")
    options = {name: getattr(arguments, name) for name in names if getattr(arguments, name)}
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        async with DelayedCluster(Path(directory), arguments.round_trip_ms, **options) as cluster:
            await cluster.bootstrap()
            for _ in range(arguments.busy_processes):
                stack.callback(stack.enter_context(subprocess.Popen([sys.executable, "-c", "while True: pass"])).kill)
            print(json.dumps(await measure_cluster(cluster, arguments)))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--election-timeout-ms", type=int)
    parser.add_argument("--heartbeat-interval-ms", type=int)
    parser.add_argument("--round-trip-ms", type=float, default=0)
    parser.add_argument("--busy-processes", type=int, default=0, help="CPU load; combine with taskset")
    parser.add_argument("--record-bytes", type=int, default=12_000)
    parser.add_argument("--idle-seconds", type=float, default=10)
    parser.add_argument("--trials", type=int, default=30)
    parser.add_argument("--faults", nargs="+", choices=["pause", "crash"], default=["pause", "crash"])
    uvloop.run(run_benchmark(parser.parse_args()))


if __name__ == "__main__":
    main()
