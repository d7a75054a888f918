"""Measures gateways on each input, with five workers and one placer, and checks every result.

python -m benchmarks.ingestion.ingest [CASE ...] [--rate READINGS_PER_SECOND] [--stall S] [--fault ACTION]
"""

import argparse
import asyncio
import contextlib
import dataclasses
import json
import math
import multiprocessing
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

import psutil
from msgspec.structs import replace

import ridethrough
from benchmarks.ingestion.gateway_load import (
    KAFKA_TOPIC,
    MAPPING,
    PMU_FRAME_RATE,
    REGISTRY_SCHEMAS,
    RESUME_SIGNAL,
    STALL_SIGNAL,
    LatencyHistogram,
    ResultLog,
    Traffic,
    read_scheduling_ms,
    run_senders,
)
from ridethrough.deployment.placer_selection import select_disjoint_clusters
from ridethrough.gateway.sinks.archive import ResultQuery, list_outputs, read_pages
from ridethrough.model.pipeline import Output
from ridethrough.process.children import wrap_command
from ridethrough.testbed.cluster import ClusterOptions, LocalCluster
from ridethrough.testbed.hosting.ports import PortAllocator
from ridethrough.testbed.load.model import LoadModel, PipelineIndex
from ridethrough.testbed.load.profile import LoadProfile
from ridethrough.testbed.workload import make_grid_workload
from tests.gateway.connectors.kafka.brokers import KafkaCluster
from tests.gateway.connectors.kafka.schema_registry import run_registry

CONNECTION_SECONDS = 30  # at most; meanwhile a gateway has its whole capacity
CASES = {
    "http-arrow-dictionary": Traffic("http", "arrow-dictionary", 2_000_000, 50_000),
    "http-arrow": Traffic("http", "arrow", 2_000_000, 50_000),
    "http-arrow-small": Traffic("http", "arrow", 5_000, 10),
    "http-json": Traffic("http", "json", 500_000, 10_000),
    "http-json-small": Traffic("http", "json", 1_000, 1),
    "kafka-arrow": Traffic("kafka", "arrow", 2_000_000, 25_000),
    "kafka-json": Traffic("kafka", "json", 2_000_000, 10_000),
    "kafka-json-small": Traffic("kafka", "json", 20_000, 1),
    "kafka-mapped": Traffic("kafka", "mapped", 2_000_000, 8000),
    "kafka-mapped-small": Traffic("kafka", "mapped", 10_000, 1),
    "kafka-avro": Traffic("kafka", "avro", 100_000, 1000),
    "kafka-avro-small": Traffic("kafka", "avro", 20_000, 1),
    "kafka-protobuf-small": Traffic("kafka", "protobuf", 10_000, 1),
    "c37118-concentrators": Traffic("c37118", "frames", 2_000_000, 500),
    "c37118-devices": Traffic("c37118", "frames", 250_000, 1, sender_count=8),
    "c37118-udp-concentrators": Traffic("c37118", "datagrams", 2_000_000, 500),
    "c37118-udp-devices": Traffic("c37118", "datagrams", 50_000, 1, sender_count=8),
}


def make_workload(traffic, arguments):
    source_count = arguments.sources or traffic.readings_per_second // PMU_FRAME_RATE
    pipeline, inventory = make_grid_workload(
        arguments.seed,
        source_count=source_count,
        readings_per_second=traffic.readings_per_second,
        operator_count=max(16, min(source_count * 3 // 40, 3000)),
        cluster_count=arguments.clusters or (12 if arguments.fault else 5),
        machines=1,
        utilization=0.3,
    )
    if traffic.protocol == "c37118":
        pipeline = replace(pipeline, sources=tuple(replace(source, rate=PMU_FRAME_RATE) for source in pipeline.sources))
    if arguments.all_outputs:
        names = ["root", *(operator.name for operator in pipeline.operators if operator.name != "root")]
        pipeline = replace(pipeline, outputs=tuple(map(Output, names)))
    return LoadModel(PipelineIndex(pipeline), LoadProfile(seed=arguments.seed)), inventory


def configure_gateway(traffic, pipeline, directory, arguments, stack):
    """Start the broker or reserve the devices' ports. Return the gateway's settings, and those addresses."""
    settings, addresses = {} if arguments.no_archive else {"archive": {"data_directory": str(directory)}}, None
    if traffic.protocol == "kafka":
        kafka = stack.enter_context(KafkaCluster())
        kafka.create_topic(KAFKA_TOPIC, [[0]] * traffic.sender_count, {"retention.ms": 20_000, "segment.bytes": 2**26})
        addresses = kafka.addresses
        topic = {"topic": KAFKA_TOPIC, "pipeline": pipeline.name, "format": traffic.encoding}
        if traffic.encoding == "mapped":
            topic |= {"format": "json", "mapping": MAPPING}
        elif traffic.encoding in ("avro", "protobuf"):
            (registry := stack.enter_context(run_registry())).schemas.extend(REGISTRY_SCHEMAS)
            topic["schema_registry"] = registry.url
        settings["kafka"] = {"brokers": addresses, "inputs": [topic]}
    elif traffic.protocol == "c37118":
        allocator = stack.enter_context(contextlib.closing(PortAllocator(None)))
        addresses = [f"127.0.0.1:{allocator.allocate_port()}" for _ in range(traffic.sender_count)]
        shared = {"pipeline": pipeline.name, "channels": {"value": {"quantity": "analog", "name": "MW"}}}
        shared["transport"] = "udp" if traffic.encoding == "datagrams" else "tcp"
        settings["pmus"] = [
            shared | {"address": addresses[device % len(addresses)], "id_code": device + 1}
            for device in range(math.ceil(len(pipeline.sources) / traffic.message_size))
        ]
    return settings, addresses


async def find_root_domain(client, pipeline):
    status = await client.admin.get_status()
    domains = status.clusters[status.pipelines[pipeline.name].assignments["root"]].domains
    return next(name for name in domains if name.startswith("power"))


def read_cpu_seconds(processes):
    """Return the CPU time of each kind of process, and the time for which the gateways have waited for a core."""
    seconds = Counter(kernel_interrupts=psutil.cpu_times().softirq)
    for name, process in processes.items():
        if name == "gateway:0":
            seconds["first_gateway_inputs"] = sum(process.cpu_times()[:2])
        for member in (process, *process.children(recursive=True)):
            seconds[name.partition(":")[0]] += sum(member.cpu_times()[:2])
        if name.startswith("gateway"):
            seconds["gateway_waiting"] += read_scheduling_ms(process.pid)[1] / 1000
    return seconds


@contextlib.contextmanager
def confine_gateway(gateway, competitor_count):
    """Give the threads of `gateway` one core, shared with busy processes, and move the other processes away."""
    *other_cores, core = all_cores = psutil.Process().cpu_affinity()
    for process in (psutil.Process(), *psutil.Process().children(recursive=True)):
        with contextlib.suppress(psutil.Error, ProcessLookupError):
            for thread in process.threads():
                os.sched_setaffinity(thread.id, [core] if process == gateway else other_cores)
    with contextlib.ExitStack() as stack:
        stack.callback(os.sched_setaffinity, 0, all_cores)
        command = wrap_command([sys.executable, "-c", "while True: pass"])
        for _ in range(competitor_count):
            competitor = stack.enter_context(subprocess.Popen(command, start_new_session=True))
            stack.callback(competitor.kill)
            os.sched_setaffinity(competitor.pid, [core])
        yield


async def stall_senders(duration_s):
    """Each sender stops transmitting and keeps encoding, as behind a stalled link."""
    for signal_number, delay_s in ((STALL_SIGNAL, duration_s), (RESUME_SIGNAL, 0)):
        for sender in multiprocessing.active_children():
            os.kill(sender.pid, signal_number)
        await asyncio.sleep(delay_s)


async def measure_disturbance(cluster, client, log, pipeline, arguments):
    domain, hosts = await find_root_domain(client, pipeline), cluster.options.gateway_clusters
    await asyncio.sleep((arguments.phase - time.time()) % 1)
    start = int(time.time()) - 1
    if arguments.stall:
        await stall_senders(arguments.stall)
    if arguments.fault:
        has_gateway = any(domain in item.domains for item in cluster.inventory.clusters if item.name in hosts)
        await cluster.inject_fault(arguments.fault, domain, *([] if has_gateway else ["gateway:0"]))
    return [round(await log.measure_loss(range(window, window + 1)), 4) for window in range(start, start + 15)]


def count_archived_results(directory, windows):
    """Count the on-time results of every output."""
    queries = (ResultQuery(*key, windows.start * 1000, windows.stop * 1000) for key in list_outputs(directory))
    pages = (page for query in queries for page in read_pages(directory, query))
    return sum(json.loads(result.data)["on_time"] for page in pages for result in page)


def measure_case(traffic, arguments):
    model, inventory = make_workload(traffic, arguments)
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        settings, addresses = configure_gateway(traffic, model.index.pipeline, directory, arguments, stack)

        def start_senders(gateway_addresses, token):
            return run_senders(model, traffic, addresses or gateway_addresses, token)

        return asyncio.run(measure_cluster(traffic, model, inventory, settings, start_senders, arguments))


async def measure_cluster(traffic, model, inventory, settings, start_senders, arguments):
    """`settings` are each gateway's. `start_senders` is None if the senders are running already."""
    pipeline, duration_s = model.index.pipeline, arguments.duration
    async with contextlib.AsyncExitStack() as stack:
        hosts = tuple(select_disjoint_clusters(inventory, arguments.gateways or (2 if arguments.fault else 1)))
        options = ClusterOptions(
            placer_count=5 if arguments.fault else 1,
            gateway_clusters=hosts,
            gateway_settings=dict.fromkeys(range(len(hosts)), settings),
        )
        cluster = await stack.enter_async_context(LocalCluster(inventory, options, arguments.data_dir))
        client = await stack.enter_async_context(ridethrough.connect(cluster.client_config))
        await client.admin.deploy(pipeline)
        log = stack.enter_context(contextlib.closing(ResultLog(client, model, traffic)))
        if start_senders:
            addresses = [cluster.get_gateway_url(index).removeprefix("http://") for index in range(len(hosts))]
            stack.enter_context(start_senders(addresses, cluster.client_config.token))
        process_ids = (await cluster.get_process_status()).process_ids
        processes = {name: psutil.Process(process_id) for name, process_id in process_ids.items()}
        if arguments.competitors is not None:
            with contextlib.suppress(TimeoutError):
                await log.wait_for_full_coverage(1, CONNECTION_SECONDS if traffic.protocol == "c37118" else 2)
            stack.enter_context(confine_gateway(processes["gateway:0"], arguments.competitors))
        with contextlib.suppress(TimeoutError):  # past saturation, coverage is never full
            await log.wait_for_full_coverage(timeout_s=arguments.warm_up)
        await asyncio.sleep(-time.time() % 1)
        windows = range(round(time.time()), round(time.time()) + duration_s)
        histogram = traffic.latencies or LatencyHistogram()
        histogram.take_quantiles_ms(())
        initial_seconds = read_cpu_seconds(processes)
        await asyncio.sleep(windows.stop - time.time())
        seconds = read_cpu_seconds(processes) - initial_seconds
        figures = {"request_ms_median_p99": histogram.take_quantiles_ms((0.5, 0.99))}
        figures["lost_coverage_seconds"] = round(await log.measure_loss(windows), 4)
        figures["gateway_mib"] = processes["gateway:0"].memory_info().rss >> 20
        if arguments.stall or arguments.fault:
            figures["disturbance_loss_by_window"] = await measure_disturbance(cluster, client, log, pipeline, arguments)
        await asyncio.sleep(1)
        archives = [Path(settings["archive"]["data_directory"], "gateway-0")] if "archive" in settings else []
        archived_count = sum(count_archived_results(archive, windows) for archive in archives)
    results = [log.results[window] for window in windows if window in log.results]
    reading_count = sum(result.metrics["value"].count for result in results)
    latencies = [round(result.latency_ms) for result in results] or [math.inf]
    cpu_seconds = seconds["gateway"] + seconds["worker"] + seconds["placer"]
    return figures | {
        "readings_per_second": round(reading_count / duration_s),
        "cores": {kind: round(value / duration_s, 2) for kind, value in seconds.items()},
        "gateway_ns_per_reading": round(seconds["gateway"] * 1e9 / max(reading_count, 1)),
        "cpu_seconds_per_million": round(cpu_seconds * 1e6 / max(reading_count, 1), 3),
        "median_latency_ms": statistics.median(latencies),
        "max_latency_ms": max(latencies),
        "coverage_by_window": [round(log.results[key].coverage, 2) if key in log.results else 0 for key in windows],
        "archived_on_time": f"{archived_count} of {len(windows) * len(pipeline.outputs)}",
        "wrong_results": log.count_wrong_results(),
    }


def select_traffic(name, arguments):
    return dataclasses.replace(
        CASES[name],
        readings_per_second=arguments.rate or CASES[name].readings_per_second,
        sender_count=arguments.senders or CASES[name].sender_count,
        is_lone_client=arguments.lone_client,
        is_balanced=arguments.balance,
        latencies=LatencyHistogram(),
        frames_per_write=arguments.frames_per_write,
        max_retry_delay_s=arguments.max_retry_delay,
    )


def create_parser():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"default: all of {', '.join(CASES)}")
    parser.add_argument("--duration", type=int, default=15)
    parser.add_argument("--warm-up", type=int, default=20, help="longest wait for full coverage")
    parser.add_argument("--rate", type=int)
    parser.add_argument("--sources", type=int, help="default: one for each 50 readings/s")
    parser.add_argument("--senders", type=int, help="HTTP clients, Kafka partitions, or processes that serve devices")
    parser.add_argument("--gateways", type=int, help="default: 1, or 2 with --fault")
    parser.add_argument("--balance", action="store_true", help="send each request to one gateway, instead of to each")
    parser.add_argument("--lone-client", action="store_true", help="the HTTP senders are processes of one client")
    parser.add_argument("--frames-per-write", type=int, default=1, help="of a device")
    parser.add_argument("--all-outputs", action="store_true", help="archive every operator")
    parser.add_argument("--no-archive", action="store_true")
    parser.add_argument("--competitors", type=int, help="confine the gateway to a core with this many busy processes")
    parser.add_argument("--stall", type=float, help="afterwards, stop the senders for this many seconds")
    parser.add_argument("--fault", help="afterwards, apply this action to the root's power domain and its gateways")
    parser.add_argument("--phase", type=float, default=0.95, help="of the window, for --stall and --fault")
    parser.add_argument("--clusters", type=int, help="default: 5, or 12 with --fault")
    parser.add_argument("--max-retry-delay", type=float, default=Traffic.max_retry_delay_s)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--data-dir", help="keeps the logs")
    return parser


def main():
    arguments, wrong_count = create_parser().parse_args(), 0
    for name in arguments.cases or CASES:
        figures = measure_case(select_traffic(name, arguments), arguments)
        print(json.dumps({"case": name, **figures}), flush=True)
        wrong_count += figures["wrong_results"]
    sys.exit(wrong_count > 0)


if __name__ == "__main__":
    main()
