"""A stateful operator's crash and update, as clients and monitoring see them on real processes."""

import asyncio
import re
import shutil

import aiohttp
import pytest

import ridethrough
from ridethrough.model.pipeline import Operator, Output, Pipeline, Source
from tests.client.test_running_cluster import deploy_pipeline, run_command, send_window
from tests.kinds import install_kinds
from tests.pipelines import make_pipeline
from tests.placer.test_running_resources import send_readings
from tests.worker.operator_host import faulty_kinds

pytestmark = pytest.mark.cluster

COUNTER_MODULE = """
class Counter:
    def __init__(self, context): self.count = 0
    def evaluate_window(self, window): return {version!r}, self.count
    def commit_window(self, window): self.count += 1
    def encode_state(self): return b"%d" % self.count
    def restore_state(self, state): self.count = int(state)
"""


def install_faulty_kind(tmp_path, monkeypatch):
    shutil.copy(faulty_kinds.__file__, tmp_path)
    install_kinds(tmp_path, monkeypatch, {"faulty": "faulty_kinds:FaultyCounter"})


async def test_a_crash_is_named_everywhere_and_loses_only_its_own_sources(tmp_path, monkeypatch):
    install_faulty_kind(tmp_path, monkeypatch)
    leaves = [Operator(name, "faulty", 1, sources=(name,)) for name in ("north", "south")]
    pipeline = Pipeline(
        name="grid",
        window_ms=1000,
        deadline_ms=1000,
        sources=(Source("north"), Source("south")),
        operators=(*leaves, Operator("root", "aggregate", 1, inputs=("north", "south"))),
        outputs=(Output("root"), Output("north")),
    )
    async with deploy_pipeline(pipeline) as (cluster, client), client.producer("grid") as producer:
        first, _ = await send_window(client, producer, [0, 1], [0, 0], "north")
        crashed, _ = await send_window(client, producer, [0, 1], [faulty_kinds.SEGFAULT, 0])
        assert crashed.missing_reasons == {"north": "operator_failed:north"} and crashed.coverage == 0.5
        async with asyncio.timeout(20):
            while "killed by signal 11" not in " ".join((await run_command(cluster, "status"))[1].split()):
                await asyncio.sleep(0.1)
        config = cluster.client_config
        headers = {"Authorization": f"Bearer {config.token}"}
        async with aiohttp.request("GET", f"{config.placers[0].url}/metrics", headers=headers) as response:
            assert 'ridethrough_operator_failing{operator="north"' in await response.text()
        recovered, _ = await send_window(client, producer, [0, 1], [0, 0], "north")
    assert (first.payload, recovered.payload) == (0, 2)
    assert recovered.state.start_ms == first.state.start_ms and not recovered.provisional


def install_counter(directory, monkeypatch, version):
    (directory / "counter.py").write_text(COUNTER_MODULE.format(version=version))
    install_kinds(directory, monkeypatch, {"counter": "counter:Counter"}, version)


async def wait_for_version(results, version):
    """Return the results up to the first durable one of `version`."""
    received = []
    async with asyncio.timeout(60):
        async for result in results:
            received.append(result)
            if result.payload[0] == version and result.payload[1] and not result.provisional:
                return received
    raise AssertionError("the subscription ended")


async def test_new_code_starts_at_a_deploy_with_the_state_and_never_at_a_drain(tmp_path, monkeypatch):
    install_counter(tmp_path, monkeypatch, "1.0")
    root = Operator("root", "counter", 1, sources=("sub-0",))
    pipeline = make_pipeline(1, 1, operators=(root,), outputs=(Output("root"),), window_ms=200)
    async with deploy_pipeline(pipeline) as (_, client):
        sender, results = asyncio.create_task(send_readings(client)), client.subscribe("grid", "root")
        first = (await wait_for_version(results, "1.0"))[-1]
        install_counter(tmp_path, monkeypatch, "2.0.7")
        # The standby keeps the old code, so the second drain at the latest needs a worker that has only the new one.
        with pytest.raises(ridethrough.RidethroughError, match=r"version 2\.0\.7\+\w+ on this .* with 1\.0\+"):
            for _ in range(2):
                await client.admin.drain((await client.admin.get_status()).pipelines["grid"].assignments["root"])
        report = await client.admin.deploy(pipeline)
        assert report.committed and re.fullmatch(r"grid: code of counter, from 1\.0\S+ to 2\.0\.7\S+", *report.changed)
        received = await wait_for_version(results, "2.0.7")
        assert not (await client.admin.deploy(pipeline)).committed
        sender.cancel()
    assert all((result.payload[0] == "2.0.7") == (result.epoch >= report.epoch) for result in received)
    assert received[-1].payload[1] > first.payload[1] and received[-1].state.start_ms == first.state.start_ms
