"""Measures the dashboard's speed, and what monitoring costs a placer and the root's worker.

    python -m benchmarks.control_plane.dashboard [--scale N] [--screenshot FILE]

Scale 1 has 3,000 operators, 40,000 sources and 60 clusters. Each cluster has one worker, and sources send 2 readings/s.
Each phase prints one line of JSON.
"""

import argparse
import asyncio
import contextlib
import json
import statistics
import subprocess
import sys
import time
from collections import defaultdict

import aiohttp
import msgspec
import psutil
from playwright.async_api import Page
from prometheus_client.parser import text_string_to_metric_families

import ridethrough
from benchmarks.control_plane.browser import open_page
from ridethrough.testbed.cluster import ClusterOptions, LocalCluster
from ridethrough.testbed.workload import make_grid_workload

EXTRA_SUBSCRIBER_COUNT = 5  # as many as five placers add
DELAY_METRIC = "ridethrough_event_loop_delay_seconds_bucket"


class Benchmark:
    def __init__(self, session: aiohttp.ClientSession, pipeline: str, processes: dict[str, psutil.Process]) -> None:
        self._session = session
        self._coverage_path = f"/v1/coverage?pipeline={pipeline}&output=root"
        self._look_up_paths = {
            "explain": f"/v1/explain?pipeline={pipeline}&source=sub-000017",
            "search": f"/v1/sources?pipeline={pipeline}&state=all&search=",
            "export of the missing": f"/v1/sources.csv?pipeline={pipeline}",
        }
        self._processes = processes

    async def fetch_text(self, path: str) -> str:
        return await (await self._session.get(path)).text()

    async def time_request(self, path: str) -> float:
        start = time.monotonic()
        await self.fetch_text(path)
        return (time.monotonic() - start) * 1000

    async def list_coverages(self, since: float) -> list[float]:
        report = json.loads(await self.fetch_text(f"{self._coverage_path}&since_ms={int(since * 1000)}"))
        return [coverage for _, _, coverage, _ in report["samples"]]

    async def read_delay_buckets(self) -> dict[str, float]:
        families = text_string_to_metric_families(await self.fetch_text("/metrics"))
        samples = (sample for family in families for sample in family.samples)
        return {sample.labels["le"]: sample.value for sample in samples if sample.name == DELAY_METRIC}

    def read_cpu_seconds(self) -> dict[str, float]:
        return {name: sum(process.cpu_times()[:2]) for name, process in self._processes.items()}

    async def measure_phase(self, name: str, duration: float, page: Page | None = None) -> None:
        """With `page`, also scrape the metrics, look up sources and repeat the page's requests once per second."""
        timings = defaultdict(list)
        buckets, cpu_seconds, start = await self.read_delay_buckets(), self.read_cpu_seconds(), time.time()
        while (elapsed := time.time() - start) < duration:
            await asyncio.sleep(1)
            if page is not None:
                for path in ("/v1/overview", self._coverage_path, "/metrics"):
                    timings[path.partition("?")[0]].append(await self.time_request(path))
                for label, path in self._look_up_paths.items():  # a new search text each time, to bypass the cache
                    suffix = str(len(timings[label])) if label == "search" else ""
                    timings[label].append(await self.time_request(path + suffix))
                timings["render"].append(await page.evaluate("performance.getEntriesByName('render')[0].duration"))
        cpu_shares = {key: (value - cpu_seconds[key]) / elapsed for key, value in self.read_cpu_seconds().items()}
        counts = {bound: count - buckets[bound] for bound, count in (await self.read_delay_buckets()).items()}
        coverages = await self.list_coverages(start)
        figures = {
            "phase": name,
            "cpu_percent": {key: round(100 * value, 1) for key, value in cpu_shares.items()},
            "loop_sample_count": counts["+Inf"],
            "loop_delays_above": {
                key: counts["+Inf"] - value for key, value in counts.items() if value < counts["+Inf"]
            },
            "median_and_max_ms": {
                key: [round(statistics.median(values), 1), round(max(values), 1)] for key, values in timings.items()
            },
            "lost_coverage_seconds": round(sum(1 - coverage for coverage in coverages), 3),
            "last_coverage": round(coverages[-1], 4),
        }
        print(json.dumps(figures), flush=True)


async def consume_results(client: ridethrough.Client, pipeline: str) -> None:
    async for _ in client.subscribe(pipeline, "root"):
        pass


async def run_benchmark(scale: int, duration: float, screenshot_path: str | None) -> None:
    pipeline, inventory = make_grid_workload(
        source_count=40_000 * scale,
        readings_per_second=80_000 * scale,
        operator_count=3_000 * scale,
        cluster_count=60 * scale,
        machines=1,
        utilization=0.9,
    )
    async with contextlib.AsyncExitStack() as stack:
        cluster = await stack.enter_async_context(LocalCluster(inventory, ClusterOptions(placer_clusters=(None,))))
        config = cluster.client_config
        client = await stack.enter_async_context(ridethrough.connect(config))
        await client.admin.deploy(pipeline)
        pipeline_path = cluster.directory.path / "pipeline.json"
        pipeline_path.write_bytes(msgspec.json.encode(pipeline))
        arguments = ["-m", "ridethrough", "loadgen", pipeline_path, "--config", cluster.directory.client_config_path]
        generator = stack.enter_context(subprocess.Popen([sys.executable, *arguments], stdout=subprocess.DEVNULL))
        stack.callback(generator.terminate)

        process_ids = (await cluster.get_process_status()).process_ids
        placer = psutil.Process(process_ids["placer:0"])
        while len(sidecars := placer.children(recursive=True)) > 2:  # until the compiler exits
            await asyncio.sleep(1)
        root_worker = (await client.admin.get_status()).outputs[pipeline.name]["root"]
        processes = {
            "placer": placer,
            "monitor": max(sidecars, key=lambda process: len(process.net_connections())),
            "root_worker": psutil.Process(process_ids[f"worker:{root_worker}"]),
        }
        headers = {"Authorization": f"Bearer {config.token}"}
        session = aiohttp.ClientSession(config.placers[0].url, headers=headers, raise_for_status=True)
        benchmark = Benchmark(await stack.enter_async_context(session), pipeline.name, processes)
        async with asyncio.timeout(120):
            while len(await benchmark.list_coverages(0)) < 5:
                await asyncio.sleep(1)
        await benchmark.measure_phase("no viewer", duration)

        tasks = [asyncio.create_task(consume_results(client, pipeline.name)) for _ in range(EXTRA_SUBSCRIBER_COUNT)]
        await asyncio.sleep(2)
        await benchmark.measure_phase("extra subscribers", duration)
        for task in tasks:
            task.cancel()

        sidecar_bytes = sum(process.memory_full_info().pss for process in sidecars)
        page = await stack.enter_async_context(open_page())
        await page.goto(cluster.get_dashboard_url())
        await page.wait_for_selector(".tile")
        load_ms = await page.evaluate("performance.now()")
        print(json.dumps({"page_load_ms": round(load_ms), "sidecar_pss_mib": sidecar_bytes >> 20}))
        await benchmark.measure_phase("viewer", duration, page)

        await cluster.inject_fault("crash", "leaves:power")
        await benchmark.measure_phase("viewer, outage", duration, page)
        await page.wait_for_selector("#what-if-note:text-matches('value$')", timeout=600_000)
        if screenshot_path is not None:
            await page.screenshot(path=screenshot_path, full_page=True)
        await page.close()
        await cluster.inject_fault("crash", "leaves:cluster")
        await asyncio.sleep(2)
        print(json.dumps({"what_if_during_outage_ms": round(await benchmark.time_request("/v1/what-if?limit=20"))}))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--scale", type=int, default=10)
    parser.add_argument("--duration", type=float, default=20, help="seconds of each phase")
    parser.add_argument("--screenshot", help="PNG file for the page during the outage")
    options = parser.parse_args()
    asyncio.run(run_benchmark(options.scale, options.duration, options.screenshot))
