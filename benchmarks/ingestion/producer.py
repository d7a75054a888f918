"""Times the Python producer's public calls on a local cluster, beside one pass over the same arrays.

Each result's count and sum are checked. Times are the CPU time of the producer's thread, which includes its socket
writes. Run it as `python -m benchmarks.ingestion.producer [SHAPE ...]`.
"""

import argparse
import asyncio
import time
from dataclasses import dataclass

import numba
import numpy as np

import ridethrough
from ridethrough.model.inventory import Cluster, Inventory
from ridethrough.model.pipeline import Operator, Output, Pipeline, Source
from ridethrough.testbed.cluster import LocalCluster

WARMUP_SECONDS, MEASURED_SECONDS = 3, 5
FRAME_RATES = (30, 50, 60, 120)


@dataclass(frozen=True)
class Shape:
    source_count: int = 5000
    window_ms: int = 100
    rates: tuple[float, ...] = (50,)  # each source has one of them
    order: str = "time"
    call_size: int = 10_000
    names: str = ""  # "list" or "array"; a "new list" has other string objects in another order in each call
    metric_count: int = 1
    angle_count: int = 0
    has_watermarks: bool = True


SHAPES = {
    "reference": Shape(window_ms=1000),
    "fast": Shape(),
    "frame-rates": Shape(rates=FRAME_RATES),
    "event-time": Shape(rates=FRAME_RATES, has_watermarks=False),
    "uneven": Shape(window_ms=1000, rates=(*[1] * 49, 2500)),
    "by-source": Shape(window_ms=1000, order="source"),
    "jitter": Shape(window_ms=1000, order="jitter"),
    "reordered": Shape(window_ms=1000, order="reordered"),
    "shuffled": Shape(window_ms=1000, order="shuffled"),
    "shuffled-fast": Shape(order="shuffled"),
    "shuffled-dense": Shape(50, 1000, (5000,), "shuffled"),
    "calls-of-100": Shape(call_size=100),
    "calls-of-1": Shape(100, call_size=1),
    "name-list": Shape(names="list"),
    "name-array": Shape(names="array"),
    "new-names": Shape(order="shuffled", names="new list"),
    "wide": Shape(1250, rates=(60, 120), metric_count=12, angle_count=5),
    "wide-10-million": Shape(10_000, rates=(60,), call_size=60_000, metric_count=16, angle_count=7),
    "million-slow": Shape(1_000_000, 1000, (0.1,), call_size=100_000),
    "million": Shape(1_000_000, 1000, (1,), call_size=100_000),
}


@numba.njit
def scan_arrays(sources, timestamps, values, sums, newest):
    for row in range(len(sources)):
        sums[sources[row]] += values[row]
        newest[sources[row]] = max(newest[sources[row]], timestamps[row])


def build_pipeline(name, shape, worker_count):
    names = [f"sub-{index}" for index in range(shape.source_count)]
    parts = np.array_split(np.arange(shape.source_count), worker_count)
    leaves = [Operator(f"leaf-{part[0]}", "aggregate", 90, tuple(names[part[0] : part[-1] + 1])) for part in parts]
    metrics = tuple(f"metric-{index}" for index in range(shape.metric_count))
    return Pipeline(
        name=name,
        window_ms=shape.window_ms,
        deadline_ms=1000,
        metrics=metrics,
        angle_metrics=metrics[shape.metric_count - shape.angle_count :],
        sources=tuple(Source(name, 1.0) for name in names),
        operators=(*leaves, Operator("root", "aggregate", 1, inputs=tuple(leaf.name for leaf in leaves))),
        outputs=(Output("root"),),
    )


def draw_window(shape, window, generator):
    """Return the sources, timestamps and values of one metric."""
    window_ns, parts = shape.window_ms * 10**6, []
    for position, rate in enumerate(shape.rates):
        sources = np.arange(position, shape.source_count, len(shape.rates))
        if rate < 1:
            sources, rate = sources[window % round(1 / rate) :: round(1 / rate)], 1
        ticks = range(-(-window * window_ns * rate // 10**9), -(-(window + 1) * window_ns * rate // 10**9))
        times = np.array([tick * 10**9 // rate for tick in ticks])
        parts.append((np.tile(sources, len(times)), times.repeat(len(sources))))
    sources, times = map(np.concatenate, zip(*parts, strict=True))
    keys = {
        "source": lambda: sources,
        "reordered": lambda: times + generator.exponential(15e6, len(times)).astype(int),
        "shuffled": lambda: generator.random(len(times)),
    }
    rows = np.argsort(keys.get(shape.order, lambda: times)(), kind="stable")
    jitter = generator.integers(1000, size=len(times)) if shape.order == "jitter" else 0
    return sources[rows], times[rows] + jitter, generator.integers(-3, 4, len(times)).astype(float)


def convert_sources(shape, sources, names):
    if shape.names == "array":
        return names[sources].astype(str)
    if shape.names == "new list":
        return [f"sub-{index}" for index in sources.tolist()]
    return names[sources].tolist() if shape.names else sources


async def collect_results(client, name, results):
    async for result in client.subscribe(name, "root"):
        statistics = result.metrics["metric-0"]
        results[result.window_start_ms] = (statistics.count, statistics.sum) if result.on_time else None


async def measure_shape(client, name, worker_count):
    shape, results, expected, samples, generator = SHAPES[name], {}, {}, [], np.random.default_rng(0)
    await client.admin.deploy(build_pipeline(name, shape, worker_count))
    reader = asyncio.create_task(collect_results(client, name, results))
    totals = np.zeros(shape.source_count), np.zeros(shape.source_count, np.int64)
    async with client.producer(name) as producer:
        names, everything = np.array(producer.source_names, object), np.arange(shape.source_count)
        await producer.send(everything, np.full(len(everything), time.time_ns()), np.ones(len(everything)), "metric-0")
        first = (time.time_ns() // 10**9 + 2) * 1000 // shape.window_ms
        for window in range(first, first + (WARMUP_SECONDS + MEASURED_SECONDS) * 1000 // shape.window_ms):
            sources, times, values = draw_window(shape, window, generator)
            end_ns, rows = (window + 1) * shape.window_ms * 10**6, range(0, len(sources), shape.call_size)
            calls = [[column[row : row + shape.call_size] for column in (sources, times, values)] for row in rows]
            calls = [(convert_sources(shape, call[0], names), *call[1:]) for call in calls]
            await asyncio.sleep((end_ns - producer.get_time_ns()) / 1e9)
            clock = [time.thread_time()]
            for call in calls:
                for metric in producer.metrics:
                    await producer.send(*call, metric)
            clock.append(time.thread_time())
            if shape.has_watermarks:
                await producer.advance_watermark(end_ns)
            clock.append(time.thread_time())
            scan_arrays(sources, times, values, *totals)
            if (window - first) * shape.window_ms >= 1000 * WARMUP_SECONDS:
                expected[window * shape.window_ms] = len(values), values.sum()
                send, watermark, scan = np.diff([*clock, time.thread_time()])
                reading_count = len(values) * shape.metric_count
                samples.append((send / reading_count * 1e9, watermark * 1e3, scan / len(values) * 1e9))
        await producer.advance_watermark(end_ns)
        await asyncio.sleep(1)
    reader.cancel()
    await client.admin.undeploy(name)
    send, watermark, scan = np.median(samples, axis=0)
    exact_count = sum(results.get(start_ms) == totals for start_ms, totals in expected.items())
    print(f"| {name} | {send:.1f} | {watermark:.2f} | {scan:.1f} | {exact_count} of {len(expected)} |", flush=True)


async def run_benchmark(names, worker_count):
    clusters = tuple(
        Cluster(name=f"c{index}", machines=1, capacity=100, failure_probability=0.01) for index in range(worker_count)
    )
    async with (
        LocalCluster(Inventory(clusters=clusters)) as cluster,
        ridethrough.connect(cluster.client_config) as client,
    ):
        print("| Input | `send`, ns per reading | `advance_watermark`, ms | One pass, ns | Exact and on time |")
        for name in names:
            await measure_shape(client, name, worker_count)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shapes", nargs="*", metavar="SHAPE", help=", ".join(SHAPES))
    parser.add_argument("--workers", type=int, default=20, help="each gets one leaf")
    arguments = parser.parse_args()
    asyncio.run(run_benchmark(arguments.shapes or list(SHAPES), arguments.workers))
