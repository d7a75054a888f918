"""Placed C37.118 connectors on real processes, through the command line."""

import asyncio
import contextlib
import json
import sys
import time

import pytest
import pytest_asyncio

from ridethrough.client.connection import connect
from ridethrough.deployment.readiness import wait_for_gateway_drains
from ridethrough.model.pipeline import Operator, Output, Pipeline, Source
from ridethrough.testbed.cluster import ClusterOptions, LocalCluster
from tests.gateway.connectors.c37118.devices import STREAM_ID, Device, make_block, make_configuration
from tests.gateway.test_running_members import INVENTORY
from tests.polling import wait_until

pytestmark = [pytest.mark.cluster, pytest.mark.asyncio(loop_scope="module")]

NAMES = [f"s{index}" for index in range(6)]
WINDOW_MS, FRAMES_PER_WINDOW = 200, 10


def make_pipeline(name, sources):
    return Pipeline(
        name=name,
        window_ms=WINDOW_MS,
        deadline_ms=1000,
        metrics=("frequency",),
        sources=tuple(Source(name=source, rate=50) for source in sources),
        operators=(Operator(name="root", kind="aggregate", demand=1, sources=tuple(sources)),),
        outputs=(Output(operator="root"),),
    )


class Site:
    def __init__(self, cluster, client, devices, directory):
        self.cluster, self.admin, self.devices, self.directory = cluster, client.admin, devices, directory
        self.results = {"grid": {}, "part": {}}  # by pipeline and window start
        self.tasks = [asyncio.create_task(self._record_results(client, name)) for name in self.results]

    async def _record_results(self, client, name):
        async for result in client.subscribe(name, "root"):
            self.results[name][result.window_start_ms] = result

    async def run_command(self, *arguments):
        command = ["-m", "ridethrough", *arguments, "--config", self.cluster.directory.client_config_path]
        process = await asyncio.create_subprocess_exec(sys.executable, *command, stdout=-1, stderr=-2)
        return (await process.communicate())[0].decode(), process.returncode

    async def apply_devices(self, names, *options, **fields):
        template = {"kind": "c37118", "id_code": STREAM_ID, "pipelines": ["grid", "part"]}
        template |= {"channels": {"frequency": {"quantity": "frequency"}}, **fields}
        connectors = [{"name": name, "address": self.devices[name].address, **template} for name in names]
        (path := self.directory / "connectors.json").write_text(json.dumps({"connectors": connectors}))
        return await self.run_command("connectors", "apply", path, *options)

    async def wait_for_sources(self, count):
        """Return the start of the first of several later windows that cover `count` sources of `grid`."""
        now_ms = time.time() * 1000

        def find_start():
            starts = sorted(start for start in self.results["grid"] if start > now_ms)[-8:]
            return len(starts) == 8 and {len(self.results["grid"][key].covered) for key in starts} == {count} and starts

        return (await wait_until(find_start))[0]

    async def check_windows(self, start_ms, count):
        """Check that every window from `start_ms` until now is on time, and has `count` whole sources or more."""
        starts = range(start_ms, int(time.time() * 1000), WINDOW_MS)
        await wait_until(lambda: all(max(results) >= starts[-1] for results in self.results.values()))
        for name, minimum in (("grid", count), ("part", 2)):
            for result in map(self.results[name].__getitem__, starts):
                assert result.on_time and len(result.covered) >= minimum, result
                assert result.metrics["frequency"].count == FRAMES_PER_WINDOW * len(result.covered)

    async def wait_for_loads(self, condition):
        async def has_expected_loads():
            return condition([item.load for item in (await self.admin.get_status()).gateways.values()])

        await wait_until(has_expected_loads)


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def site(tmp_path_factory):
    settings = {index: {"capacity": 1000, "max_lead_ms": 200} for index in range(3)}
    options = ClusterOptions(placer_clusters=(None,), gateway_clusters=("c0", "c1", "c2"), gateway_settings=settings)
    async with contextlib.AsyncExitStack() as stack:
        cluster = await stack.enter_async_context(LocalCluster(INVENTORY, options))
        client = await stack.enter_async_context(connect(cluster.client_config))
        await client.admin.deploy(make_pipeline("grid", NAMES))
        await client.admin.deploy(make_pipeline("part", NAMES[:2]))
        devices = {
            name: await stack.enter_async_context(Device(make_configuration([name]), lambda _: [make_block()]))
            for name in NAMES
        }
        yield (site := Site(cluster, client, devices, tmp_path_factory.mktemp("connectors")))
        for task in site.tasks:
            task.cancel()
        await asyncio.wait(site.tasks)


async def test_an_added_device_restarts_no_connection_and_a_refused_file_changes_nothing(site):
    output, status = await site.apply_devices(NAMES[:5])
    assert status == 0 and "5 connectors added" in output
    start_ms, shown = await site.wait_for_sources(5), await site.run_command("connectors", "show")
    output, status = await site.apply_devices(NAMES, rate=300)
    assert status == 3 and "too little gateway capacity" in output and "3,600" in output
    assert "+ connector s5" in (await site.apply_devices(NAMES, "--dry-run"))[0]
    assert await site.run_command("connectors", "show") == shown and len(json.loads(shown[0])["connectors"]) == 5
    start_counts = [site.devices[name].commands.count("start") for name in NAMES[:5]]
    assert (await site.apply_devices(NAMES))[1] == 0
    await site.wait_for_sources(6)
    await site.check_windows(start_ms, 5)
    assert start_counts == [site.devices[name].commands.count("start") for name in NAMES[:5]] == [2] * 5
    connectors = json.loads((await site.run_command("status", "--json"))[0])["connectors"]
    assert [len(set(shard["owners"])) for name in NAMES for shard in connectors[name]["shards"]] == [2] * 6
    assert [entry.cause for entry in await site.admin.get_history() if entry.changes][-2:] == ["connectors"] * 2


async def test_a_crash_a_return_and_a_drain_lose_no_window_and_need_no_claim(site):
    assert (await site.apply_devices(NAMES))[1] == 0
    start_ms, epoch = await site.wait_for_sources(6), (await site.admin.get_status()).epoch
    await site.cluster.inject_fault("crash", "gateway:0")
    await site.wait_for_loads([0, 400, 400].__eq__)  # two of the six devices feed both pipelines
    await site.cluster.inject_fault("restart", "gateway:0")
    await site.wait_for_loads(lambda loads: sum(loads) == 800 and max(loads) <= 300)
    assert (await site.admin.drain("c1")).moved_source_counts
    assert await wait_for_gateway_drains(site.admin, timeout=60) == []
    await site.wait_for_loads([400, 0, 400].__eq__)
    await site.check_windows(start_ms, 6)
    causes = [entry.cause for entry in await site.admin.get_history() if entry.epoch > epoch]
    assert not [cause for cause in causes if cause.startswith("ownership")], causes


async def test_the_status_says_why_a_device_delivers_nothing(site):
    assert (await site.apply_devices(NAMES))[1] == 0
    await site.devices["s5"].__aexit__()

    async def list_problems():
        problems = (await site.admin.get_status()).connectors["s5"].problems
        return [text for text in problems if text.endswith("cannot connect: Connection refused")]

    await wait_until(list_problems)
    output = (await site.run_command("status"))[0]
    assert "Connector s5: gateway:" in output and site.devices["s5"].address not in output
