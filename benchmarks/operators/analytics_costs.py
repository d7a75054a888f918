"""Measures what an analytic adds to a running cluster, and checks every result of it.

Run it as `python -m benchmarks.operators.analytics_costs`. The same pipeline runs alone and with each of `--kinds`, on
three power domains. Each time, a sixth of the sources then falls silent, and finally the analytic's domain crashes.
"""

import argparse
import asyncio
import contextlib
import functools
import time

import numpy as np
import psutil

import ridethrough
from benchmarks.operators.operator_overhead import measure_usage
from ridethrough.model.inventory import Cluster, FailureDomain, Inventory
from ridethrough.model.pipeline import Analytic, Operator, Output, Pipeline, Source
from ridethrough.testbed.cluster import ClusterOptions, LocalCluster
from tests.analytics import PayloadChecker

DOMAINS = ("power-0", "power-1", "power-2")
LEAVES_PER_AREA, SETTLING_SECONDS, OSCILLATING_COUNT = 4, 6, 20
INVENTORY = Inventory(
    failure_domains=tuple(FailureDomain(name=name, kind="power", failure_probability=0.01) for name in DOMAINS),
    clusters=tuple(
        Cluster(name=f"on-{name}", machines=1, capacity=10_000, failure_probability=0.01, domains=(name,))
        for name in DOMAINS
    ),
)


def build_analytics(first_area, second_area, low, high):
    """Return one analytic of each kind, which is also its name."""
    keys = {
        "top_k": {"k": 10},
        "bottom_k": {"k": 10, "divide_by": "nominal"},
        "count_outside": {"min": low, "max": high},
        "quantiles": {"quantiles": (0.05, 0.5, 0.95)},
        "rate_of_change": {"span_ms": 1000},
        "difference": {"over": (first_area, second_area)},
        "oscillation": {"span_ms": 4000, "k": 5},
        "estimate": {},
    }
    return {kind: Analytic(kind, kind, **{"over": "root", "metric": "value"} | item) for kind, item in keys.items()}


ANALYTICS = build_analytics("area-0", "area-1", 0.1, 5)


def build_pipeline(options, analytics):
    names = [f"s{index}" for index in range(options.sources)]
    parts = np.array_split(names, options.areas * LEAVES_PER_AREA)
    leaves = [Operator(f"leaf-{index}", "aggregate", 1, tuple(part.tolist())) for index, part in enumerate(parts)]
    groups = np.reshape([leaf.name for leaf in leaves], (options.areas, -1)).tolist()
    areas = [Operator(f"area-{index}", "aggregate", 1, inputs=tuple(group)) for index, group in enumerate(groups)]
    return Pipeline(
        name="grid",
        window_ms=options.window_ms,
        deadline_ms=options.deadline_ms,
        sources=tuple(Source(name, attributes={"nominal": 1 + index % 4}) for index, name in enumerate(names)),
        operators=(*leaves, *areas, Operator("root", "aggregate", 1, inputs=tuple(area.name for area in areas))),
        outputs=(Output("root"),),
        analytics=analytics,
    )


class Run:
    def __init__(self, cluster, client, options, pipeline):
        self.cluster, self.client, self.options, self.pipeline = cluster, client, options, pipeline
        self.sources, self.results = np.arange(options.sources), {}
        generator = np.random.default_rng(0)
        self._mixes = generator.dirichlet([0.5] * 4, options.sources).T * generator.lognormal(0, 1, options.sources)
        self._noise = generator.normal(1, 0.01, options.sources * 4)

    def compute_values(self, window):
        curves = np.sin(window / np.array([170, 290, 410, 530])) * 0.3 + [1, 1, 1, -0.5]
        start = np.random.default_rng(window).integers(len(self._noise) - self.options.sources)
        values = curves @ self._mixes * self._noise[start : start + self.options.sources]
        if any(analytic.kind == "oscillation" for analytic in self.pipeline.analytics):
            rows = np.arange(OSCILLATING_COUNT)  # some of these sources fall silent
            cycles = window * (0.1 + 0.013 * rows) % 1
            values[:: -len(values) // OSCILLATING_COUNT] += 3 * 1.25**rows * np.sin(2 * np.pi * cycles)
        return values

    async def send_readings(self, producer):
        window_ms, window = self.options.window_ms, 0
        while True:
            window = max(window + 1, int(time.time() * 1000) // window_ms)
            timestamps = np.full(len(self.sources), window * window_ms * 10**6)
            await producer.send(self.sources, timestamps, self.compute_values(window)[self.sources])
            await asyncio.sleep((window + 1) * window_ms / 1000 - time.time())
            await producer.advance_watermark((window + 1) * window_ms * 10**6)

    async def collect_results(self, output):
        async for result in self.client.subscribe("grid", output):
            latency_ms = time.time() * 1000 - result.window_start_ms - self.options.window_ms
            sender_count = result.scope.sources.range_cardinality(int(self.sources[0]), self.options.sources)
            has_every_sender = len(result.covered) >= sender_count
            self.results[result.window_start_ms // self.options.window_ms] = result, latency_ms, has_every_sender

    async def measure_phase(self, name, workers):
        await asyncio.sleep(SETTLING_SECONDS)
        start_time, start_usage = time.time(), measure_usage(workers)
        await asyncio.sleep(self.options.seconds)
        usage, seconds = measure_usage(workers) - start_usage, time.time() - start_time
        children = [child for worker in workers for child in worker.children(recursive=True)]
        mebibytes = max((child.memory_full_info().uss for child in children), default=0) / 2**20
        await asyncio.sleep(self.options.deadline_ms / 1000)
        scale = self.options.window_ms / seconds
        print(
            f"{name}: per window, {usage['workers'] * scale:.1f} ms in workers and {usage['children'] * scale:.1f} ms "
            f"in their children, of at most {mebibytes:.0f} MiB; {self.describe_results(start_time, seconds)}",
            flush=True,
        )

    def describe_results(self, start_time, seconds):
        first, count = (int(item * 1000) // self.options.window_ms for item in (start_time, seconds))
        rows = [self.results[window] for window in range(first, first + count) if window in self.results]
        text = f"{sum(row[2] and row[1] <= self.options.deadline_ms for row in rows)} of {count} windows on time with "
        text += f"every sender, median {np.median([row[1] for row in rows]):.0f} ms"
        estimates = np.array([self.check_estimate(row[0]) for row in rows if row[0].output == "estimate"])
        if len(estimates):
            error, hit_rate = estimates.mean(axis=0)
            text += f"; {len(estimates)} estimates, mean error {error:.3%}, {hit_rate:.0%} of intervals hold"
        return text

    def check_payloads(self, analytic):
        """This takes up to 400 ms for each result, so it follows the run."""
        names = [source.name for source in self.pipeline.sources]

        @functools.lru_cache(maxsize=64)
        def get_means(window):
            return dict(zip(names, self.compute_values(window).tolist(), strict=True))

        checker = PayloadChecker(self.pipeline, analytic, get_means)
        for window, (result, *_) in self.results.items():
            assert result.payload != [] or result.warming_up
            checker.check_payload(window, [names[index] for index in result.covered], result.payload)
        print(f"{len(self.results)} payloads equal the independent computation", flush=True)

    def check_estimate(self, result):
        values, payload = self.compute_values(result.window_start_ms // self.options.window_ms), result.payload
        if payload["total"] is None or not np.isclose(payload["measured_total"], values[list(result.covered)].sum()):
            raise SystemExit(f"window {result.window_start_ms}: wrong payload {payload}")
        error = abs(payload["total"] - values.sum())
        return error / values.sum(), error <= payload["high"] - payload["total"] + 1e-9 * values.sum()


@contextlib.asynccontextmanager
async def start_run(options, analytics):
    async with (
        LocalCluster(INVENTORY, ClusterOptions(placer_count=3)) as cluster,
        ridethrough.connect(cluster.client_config) as client,
    ):
        process_ids = (await cluster.get_process_status()).process_ids
        workers = [psutil.Process(value) for name, value in process_ids.items() if name.startswith("worker:")]
        await client.admin.deploy(pipeline := build_pipeline(options, analytics))
        run = Run(cluster, client, options, pipeline)
        async with client.producer("grid") as producer, asyncio.TaskGroup() as group:
            output = analytics[0].name if analytics else "root"
            tasks = [group.create_task(item) for item in (run.send_readings(producer), run.collect_results(output))]
            yield run, workers
            for task in tasks:
                task.cancel()


async def run_benchmark(options):
    async with start_run(options, ()) as (run, workers):
        await run.measure_phase("aggregates alone", workers)
    for kind in options.kinds:
        await measure_analytic(options, ANALYTICS[kind])


async def measure_analytic(options, analytic):
    async with start_run(options, (analytic,)) as (run, workers):
        await run.measure_phase(f"with {analytic.kind}", workers)
        run.sources = run.sources[options.sources // 6 :]
        await run.measure_phase("a sixth silent", workers)
        start_time = time.time()
        await run.cluster.inject_fault("crash", run.results[max(run.results)][0].cluster.removeprefix("on-"))
        await asyncio.sleep(options.seconds + options.deadline_ms / 1000)
        print(f"after its domain's crash: {run.describe_results(start_time, options.seconds)}")
    if analytic.kind != "estimate":
        run.check_payloads(analytic)


def parse_options(description):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--kinds", nargs="+", choices=ANALYTICS, default=list(ANALYTICS))
    parser.add_argument("--sources", type=int, default=40_000)
    parser.add_argument("--areas", type=int, default=12, help="the inputs of the root")
    parser.add_argument("--window-ms", type=int, default=100)
    parser.add_argument("--deadline-ms", type=int, default=250)
    parser.add_argument("--seconds", type=int, default=10, help="of each phase")
    return parser.parse_args()


if __name__ == "__main__":
    asyncio.run(run_benchmark(parse_options(__doc__)))
