"""Measures the placers' time and CPU use at sizes whose data plane exceeds one machine.

    python -m benchmarks.control_plane.reaction [--scale 10] [--seeds 1 2 3] [--generator SCRIPT] [--profile DIRECTORY]

The five placers and etcd are real, and the workers are emulated, with TLS links, stalls and reconnections. It prints
one JSON line for each phase: the start, the deployment, rest, and the crash and the pause of the root's power domain,
each with its return. `seconds` runs until a client has the phase's last needed epoch. The CPU figures include the
SETTLE_SECONDS after the phase's very last epoch. `--profile` needs py-spy, and writes collapsed stacks.
"""

import argparse
import asyncio
import contextlib
import json
import math
import multiprocessing
import os
import shutil
import signal
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path

import psutil
from msgspec.structs import replace

import ridethrough
from benchmarks.control_plane.emulated_workers import WORKER_HOST, Disturbances, run_workers
from benchmarks.main_job import trials
from ridethrough.deployment.credentials import Authority, ensure_credentials
from ridethrough.model.epoch import CauseKind
from ridethrough.placer.config import PlacerSettings
from ridethrough.testbed.cluster import ClusterOptions, LocalCluster
from ridethrough.testbed.hosting.configuration import FleetOptions
from ridethrough.testbed.hosting.nodes import NodeRunner

CLUSTERS_PER_PROCESS = 15  # with 60, their own handshakes made the workers of a returning domain late
SETTLE_SECONDS = 4.0  # repairs are prepared by then
MAX_SETTLE_SECONDS = 30.0  # false failures may never cease
PHASE_TIMEOUT = 180.0
SAMPLE_INTERVAL = 0.5


def start_domain(cluster, tls, domain, disturbances, seed):
    """Start and return the processes that emulate the workers of `domain`."""
    addresses = {item.name: [] for item in cluster.inventory.clusters if domain in item.domains}
    for node in cluster.topology.nodes:
        if node.kind == "worker" and node.cluster in addresses:
            addresses[node.cluster].append(f"{WORKER_HOST}:{node.ports['frames']}")
    config, clusters = replace(NodeRunner(cluster.directory).config.worker_template, tls=tls), list(addresses.items())
    context, processes = multiprocessing.get_context("spawn"), []
    for start in range(0, len(clusters), CLUSTERS_PER_PROCESS):
        arguments = config, dict(clusters[start : start + CLUSTERS_PER_PROCESS]), disturbances, f"{seed}{domain}{start}"
        processes.append(context.Process(target=run_workers, args=arguments))
        processes[-1].start()
    return processes


def stop_processes(processes):
    for process in processes:
        process.kill()
        process.join()


def read_cpu_seconds(placer):
    """Return the CPU time of the placer's event loop, of its other threads, and of its sidecars and etcd."""
    loop = next(thread.user_time + thread.system_time for thread in placer.threads() if thread.id == placer.pid)
    children = 0.0
    for child in placer.children(recursive=True):
        with contextlib.suppress(psutil.NoSuchProcess):
            children += sum(child.cpu_times()[:4])
    return loop, sum(placer.cpu_times()[:2]) - loop, children + sum(placer.cpu_times()[2:4])


class PhaseMeter:
    def __init__(self, placers, seed, profile_directory):
        self.epochs = []  # the arrival time and the record of each
        self._placers, self._seed, self._profile_directory = placers, seed, profile_directory

    async def record_epochs(self, client):
        async for record in client.watch_epochs():
            self.epochs.append((time.time(), record))

    async def measure_phase(self, name, action, is_expected):
        """Await `action()`, then an epoch that satisfies `is_expected`, and print the phase's line."""
        with self._profile_placers(name):
            samples, first_index, start_time = [self._sample_placers()], len(self.epochs), time.time()
            task, end_time = asyncio.ensure_future(action()), None
            async with asyncio.timeout(PHASE_TIMEOUT):
                while end_time is None or time.time() < min(
                    self.epochs[-1][0] + SETTLE_SECONDS, end_time + MAX_SETTLE_SECONDS
                ):
                    await asyncio.sleep(SAMPLE_INTERVAL)
                    samples.append(self._sample_placers())
                    if not multiprocessing.active_children():
                        raise RuntimeError(f"every process of emulated workers has exited in phase {name!r}")
                    if task.done() and is_expected is None:
                        end_time = time.time()
                        break
                    if task.done():
                        task.result()  # raises its exception
                        matches = (at for at, record in self.epochs[first_index:] if is_expected(record.epoch))
                        end_time = next(matches, None)
        epochs = [record.epoch for _, record in self.epochs[first_index:]]
        line = {"seed": self._seed, "phase": name, "seconds": round(end_time - start_time, 3)}
        if epochs and epochs[0].detected_ms:
            line["detected"] = round(epochs[0].detected_ms / 1000 - start_time, 3)
            line["proposed"] = round(epochs[0].created_ms / 1000 - start_time, 3)
        line["descriptors"] = max(placer.num_fds() for placer in self._placers)
        line["epochs"] = Counter(epoch.cause_kind.value for epoch in epochs)
        if evictions := [epoch.cause for epoch in epochs if epoch.cause_kind is CauseKind.EVACUATION]:
            line["evictions"] = evictions
        print(json.dumps(line | summarize_samples(samples)), flush=True)

    def _sample_placers(self):
        return time.monotonic(), [read_cpu_seconds(placer) for placer in self._placers]

    @contextlib.contextmanager
    def _profile_placers(self, name):
        profilers = []
        for index, placer in enumerate(self._placers if self._profile_directory else ()):
            path = self._profile_directory / f"{self._seed}-{name}-{index}.txt"
            options = ["--nonblocking", "--threads", "--function", "--format=raw", f"--output={path}"]
            profilers.append(
                subprocess.Popen(["py-spy", "record", *options, f"--pid={placer.pid}"], stdout=subprocess.DEVNULL)
            )
        try:
            yield
        finally:
            for profiler in profilers:
                profiler.send_signal(signal.SIGINT)
                profiler.wait()


def summarize_samples(samples):
    """Return the busiest placer's CPU seconds by part, its mean use in cores, and its event loop's highest use."""
    times, usages = zip(*samples, strict=True)
    series = max(zip(*usages, strict=True), key=lambda item: sum(item[-1]) - sum(item[0]))
    totals = [last - first for first, last in zip(series[0], series[-1], strict=True)]
    peak = max((series[i][0] - series[i - 1][0]) / (times[i] - times[i - 1]) for i in range(1, len(times)))
    return {
        "cpu_seconds": {
            name: round(total, 2) for name, total in zip(("loop", "threads", "children"), totals, strict=True)
        },
        "cores": round(sum(totals) / (times[-1] - times[0]), 2),
        "peak_loop_cores": round(peak, 2),
    }


def is_complete(epoch):
    return epoch.incarnations.all()


async def measure_fault(cluster, meter, domains, restart_domain, signal_number, rest_seconds):
    epoch, (graph,) = meter.epochs[-1][1].epoch, meter.epochs[-1][1].graphs.values()
    root_cluster = epoch.find_cluster(epoch.operator_slots[next(iter(graph.outputs.values()))])
    (domain,) = domains.keys() & cluster.inventory.clusters[root_cluster].domains
    lost_clusters, name = (
        cluster.inventory.find_clusters(domain),
        "crash" if signal_number == signal.SIGKILL else "pause",
    )

    async def inject_fault():
        for process in domains[domain]:
            os.kill(process.pid, signal_number)

    async def reverse_fault():
        if signal_number == signal.SIGKILL:
            stop_processes(domains[domain])
            restart_domain(domain)
        else:
            for process in domains[domain]:
                os.kill(process.pid, signal.SIGCONT)

    await meter.measure_phase(name, inject_fault, lambda epoch: not epoch.capacities[lost_clusters].any())
    await meter.measure_phase(f"{name}-return", reverse_fault, is_complete)
    await meter.measure_phase(f"{name}-rebalance", lambda: asyncio.sleep(rest_seconds), None)


async def run_benchmark(directory, seed, arguments):
    pipeline, inventory = trials.write_workload(directory, seed, arguments.generator, scale=arguments.scale)
    credentials = ensure_credentials(directory / "credentials")
    tls = credentials.issue_certificate(Authority.CLUSTER, "emulated", [WORKER_HOST], directory)
    fleet = FleetOptions(
        hosts=("127.0.0.2", "127.0.0.1"),  # the first would run the workers
        host_index=1,
        credentials_directory=credentials.directory,
        start_time=math.inf,
        placer_host_count=1,
    )
    settings = PlacerSettings(max_linked_workers=arguments.max_linked_workers)
    options = ClusterOptions(placer_count=5, tls=True, fleet=fleet, settings=settings)
    cluster = LocalCluster(inventory, options, directory / "data")
    disturbances = Disturbances(arguments.stall_rate, arguments.stall_ms / 1000, arguments.reset_rate)
    domains = {domain.name: [] for domain in inventory.failure_domains if domain.kind == "power"}

    def restart_domain(name):
        domains[name] = start_domain(cluster, tls, name, disturbances, seed)

    async def start_workers():
        for name in domains:
            restart_domain(name)

    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(cluster.stop)
        if arguments.logs:
            stack.callback(shutil.copytree, cluster.directory.logs_path, arguments.logs / str(seed), dirs_exist_ok=True)
        await cluster.start()
        client = await stack.enter_async_context(ridethrough.connect(cluster.client_config))
        while not all(health and health.is_ready for health in await client.admin.get_health()):
            await cluster.check_processes()
            await asyncio.sleep(0.5)
        process_ids = (await cluster.get_process_status()).process_ids
        meter = PhaseMeter(
            [psutil.Process(process_ids[f"placer:{index}"]) for index in range(5)], seed, arguments.profile
        )
        stack.callback(asyncio.create_task(meter.record_epochs(client)).cancel)
        stack.callback(lambda: stop_processes([process for group in domains.values() for process in group]))
        await meter.measure_phase("start", start_workers, is_complete)
        await meter.measure_phase("deploy", lambda: client.admin.deploy(pipeline), lambda epoch: epoch.deployments)
        await asyncio.sleep(arguments.rest)  # for the rebalance, and for the probe timeout to fall after the handshakes
        await meter.measure_phase("rest", lambda: asyncio.sleep(arguments.rest), None)
        for signal_number in (signal.SIGKILL, signal.SIGSTOP):
            await measure_fault(cluster, meter, domains, restart_domain, signal_number, arguments.rest)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    trials.add_workload_options(parser)
    parser.add_argument("--scale", type=int, default=10)
    parser.add_argument("--max-linked-workers", type=int, default=PlacerSettings().max_linked_workers)
    parser.add_argument("--stall-rate", type=float, default=0.05, help="stalls per second of each host of 60 workers")
    parser.add_argument("--stall-ms", type=float, default=30, help="their mean duration")
    parser.add_argument("--reset-rate", type=float, default=1e-4, help="resets per second of each link to a placer")
    parser.add_argument("--rest", type=float, default=20, help="seconds of each phase without a fault")
    parser.add_argument("--profile", type=Path, metavar="DIRECTORY")
    parser.add_argument("--logs", type=Path, metavar="DIRECTORY", help="keep the placers' logs")
    arguments = parser.parse_args()
    for seed in arguments.seeds:
        with tempfile.TemporaryDirectory() as directory:
            asyncio.run(run_benchmark(Path(directory), seed, arguments))
