"""The Python client and the client commands, against real processes."""

import asyncio
import contextlib
import json
import shutil
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import numpy as np
import pytest

import ridethrough
from ridethrough.model.config import ClientConfig, load_config
from ridethrough.model.pipeline import Operator, Source
from ridethrough.testbed.cluster import LocalCluster
from ridethrough.transport.tcp import TcpLink, TcpNetwork
from tests.pipelines import make_inventory, make_pipeline

pytestmark = pytest.mark.cluster

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples" / "custom-operator"
SECOND = 10**9


@contextlib.asynccontextmanager
async def deploy_pipeline(pipeline):
    async with LocalCluster(make_inventory()) as cluster, ridethrough.connect(cluster.client_config) as client:
        await client.admin.deploy(pipeline)
        yield cluster, client


async def send_window(client, producer, sources, values, output="root"):
    """Send one reading per entry in the next window, and return that window's result."""
    start = (time.time_ns() // SECOND + 1) * SECOND
    await producer.advance_watermark(start)
    await asyncio.sleep(start / SECOND - time.time())
    report = await producer.send(sources, start + 1 + np.arange(len(values)), values)
    await producer.advance_watermark(start + SECOND)
    async with asyncio.timeout(10):
        async for result in client.subscribe(producer.view.deployment.name, output):
            if result.window_start_ms * 10**6 == start:
                return result, report
    raise AssertionError("the subscription ended")


async def run_command(cluster, *arguments):
    command = [sys.executable, "-m", "ridethrough", *arguments, "--config", cluster.directory.client_config_path]
    process = await asyncio.create_subprocess_exec(
        *command, stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.PIPE
    )
    output, errors = await process.communicate()
    return process.returncode, (errors if process.returncode else output).decode()


async def test_a_second_producer_supersedes_the_first_unless_both_are_redundant():
    async with deploy_pipeline(make_pipeline()) as (_, client):
        async with client.producer("grid") as first, client.producer("grid") as second:
            await send_window(client, first, [0, 1], [1.0, 1.0])
            result, report = await send_window(client, second, [0], [2.0])
            assert (report.accepted, result.metrics["value"].sum) == (1, 2.0)
            with pytest.raises(ridethrough.RidethroughError, match=r"superseded this one for 1 of .* 'sub-0'"):
                await first.send([0, 1], [time.time_ns()] * 2, [1.0, 1.0])
            assert first.counters.accepted == 2 and (await first.send([1], [time.time_ns()], [1.0])).accepted == 1
        async with client.producer("grid", redundant=True) as first, client.producer("grid", redundant=True) as second:
            outcomes = await asyncio.gather(*(send_window(client, item, [2], [3.0]) for item in (first, second)))
            assert [(report.accepted, result.metrics["value"].sum) for result, report in outcomes] == [(1, 3.0)] * 2
        async with client.producer("grid", id="feeder") as producer:
            await send_window(client, producer, [3], [1.0])
        epoch = await anext(client.watch_epochs())
        groups = epoch.epoch.find_ownership("grid").groups
        assert [(list(group.sources), group.owners) for group in groups] == [([3], (producer.owner,))]
        async with client.producer("grid", id="feeder") as producer:
            assert list(producer.view.record.epoch.find_ownership("grid").find_sources(producer.owner)) == [3]
            result, _ = await send_window(client, producer, [3], [4.0])
            assert result.metrics["value"].sum == 4.0
            async with client.producer("grid", id="feeder") as overlapping:
                assert overlapping.owner != producer.owner
        for options in ({"id": ""}, {"id": 7}, {"redundant": "yes"}):
            with pytest.raises(ridethrough.InvalidInputError, match=f"{next(iter(options))} must be"):
                await client.producer("grid", **options).__aenter__()


async def test_a_result_names_its_missing_sources_and_their_reasons():
    async with deploy_pipeline(make_pipeline(3, rate=10)) as (_, client), client.producer("grid") as producer:
        names = ["sub-0"] * 10 + ["sub-1"] * 9 + ["sub-2"] * 8
        result, _ = await send_window(client, producer, names, [1.0] * 10 + [2.0] * 9 + [4.0] * 8)
        for sources, timestamps, message in (
            (["sub-9"], [1], "unknown source 'sub-9'"),
            ([-1], [1], "out of range"),
            ([0, 1], [1], "equal lengths"),
            ([0], [1.5], "integer Unix nanoseconds"),
        ):
            with pytest.raises(ridethrough.InvalidInputError, match=message):
                await producer.send(sources, timestamps, [1.0])
        with pytest.raises(ridethrough.InvalidInputError, match="no output 'leaf-0'"):
            await anext(client.subscribe("grid", "leaf-0"))
    statistics = result.metrics["value"]
    assert (list(result.covered), statistics.count, statistics.sum, statistics.total) == ([0, 1], 19, 28.0, 3.0)
    assert result.coverage == pytest.approx(3 / 21)
    assert result.below_rate == ["sub-1"]
    assert result.missing_reasons == {"sub-2": "incomplete", "sub-3": "silent", "sub-4": "silent", "sub-5": "silent"}


async def test_an_update_never_relabels_a_source():
    pipeline = make_pipeline()
    leaves = (pipeline.operators[0], Operator("leaf-1", "aggregate", 10, sources=("sub-2", "added")))
    sources = (Source("added"), *pipeline.sources[2::-1])
    update = msgspec.structs.replace(pipeline, sources=sources, operators=leaves + pipeline.operators[2:])
    async with deploy_pipeline(pipeline) as (_, client), client.producer("grid") as producer:
        assert (await client.admin.deploy(update)).changed == ["grid: sources", "grid/leaf-1"]
        async with asyncio.timeout(10):
            while "added" not in producer.source_names:
                await asyncio.sleep(0.01)
        result, report = await send_window(client, producer, [0, 3, 4], [1.0, 2.0, 4.0])
        with pytest.raises(ridethrough.InvalidInputError, match="cannot change window_ms"):
            await client.admin.deploy(msgspec.structs.replace(update, window_ms=500))
    assert {result.source_names[index] for index in result.covered} == {"sub-0", "added"}
    assert (result.metrics["value"].sum, report.removed, report.refused.tolist()) == (5.0, 1, [1])


async def test_one_call_carries_two_million_readings():
    rng = np.random.default_rng(1)
    sources, values = rng.integers(1000, size=2_000_000), rng.integers(1000, size=2_000_000).astype(float)
    pipeline = make_pipeline(10, 100, deadline_ms=4000)
    async with deploy_pipeline(pipeline) as (_, client), client.producer("grid") as producer:
        result, _ = await send_window(client, producer, sources, values)
    assert (result.coverage, result.metrics["value"].count, result.metrics["value"].sum) == (1, 2e6, values.sum())


async def test_a_user_defined_kind_runs_from_its_entry_point(tmp_path, monkeypatch):
    shutil.copy(EXAMPLE_DIRECTORY / "limit_count.py", tmp_path)
    metadata_directory = tmp_path / "limit_count-1.dist-info"
    metadata_directory.mkdir()
    (metadata_directory / "entry_points.txt").write_text(
        "[ridethrough.operators]\nlimit_count = limit_count:count_above_limit"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    pipeline = msgspec.yaml.decode((EXAMPLE_DIRECTORY / "pipeline.yaml").read_bytes(), type=type(make_pipeline()))
    async with deploy_pipeline(pipeline) as (_, client), client.producer("overloads") as producer:
        result, _ = await send_window(client, producer, [0, 0, 1, 2, 2], [99, 101, 200, 200, 300])
    assert (result.payload, result.metrics["value"].count) == (3, 5)


async def test_tokens_are_limited_to_their_roles():
    async with deploy_pipeline(make_pipeline()) as (cluster, _):
        producer_config = load_config(cluster.directory.path / "producer.toml", ClientConfig)
        async with ridethrough.connect(producer_config) as client:
            with pytest.raises(ridethrough.RidethroughError, match="admin role"):
                await client.admin.undeploy("grid")
            with pytest.raises(ridethrough.RidethroughError, match="role"):
                await asyncio.wait_for(anext(client.subscribe("grid", "root")), 10)
        async with ridethrough.connect(cluster.directory.path / "reader.toml") as client:
            with pytest.raises(ridethrough.RidethroughError, match="role"):
                await client.producer("grid").__aenter__()
        async with ridethrough.connect(msgspec.structs.replace(producer_config, token="wrong")) as client:
            with pytest.raises(ridethrough.RidethroughError, match="token is not valid"):
                await client.producer("grid").__aenter__()


async def test_commands_deploy_drain_and_report(tmp_path):
    for name, pipeline in (("grid", make_pipeline(25)), ("large", make_pipeline(40, name="large"))):
        (tmp_path / f"{name}.json").write_bytes(msgspec.json.encode(pipeline))
    async with LocalCluster(make_inventory()) as cluster:
        for arguments, expected_status, expected_text in (
            (("deploy", tmp_path / "grid.json", "--dry-run"), 0, "+ grid/leaf-0 on c"),
            (("status",), 0, "No pipeline is deployed"),
            (("deploy", tmp_path / "grid.json"), 0, "27 added"),
            (("deploy", tmp_path / "grid.json"), 0, "No change"),
            (("deploy", tmp_path / "large.json"), 3, "capacity"),
            (("drain", "power-0"), 0, "moved"),
            (("drain", "c1"), 3, "capacity"),
            (("drain", "worker:c1/2"), 2, "is not a domain"),
            (("drain", "worker:c1/1"), 0, "Committed"),
            (("undrain", "worker:c1/1"), 0, "Committed"),
            (("undeploy", "other"), 2, "deployed: grid"),
            (("history",), 0, "drain: power-0"),
        ):
            exit_status, text = await run_command(cluster, *arguments)
            assert (exit_status, expected_text in text) == (expected_status, True), (arguments, text)
        status = json.loads((await run_command(cluster, "status", "--json"))[1])
    assert (status["clusters"]["c0"]["state"], status["clusters"]["c0"]["load"]) == ("drained", 0)
    assert (list(status["pipelines"]), len(status["pipelines"]["grid"]["assignments"])) == (["grid"], 27)


async def test_closing_fails_a_pending_subscription_and_a_later_send():
    async with deploy_pipeline(make_pipeline()) as (_, client):
        subscription = asyncio.ensure_future(anext(client.subscribe("grid", "root")))
        async with client.producer("grid") as producer:
            await producer.advance_watermark(time.time_ns(), {0, 1})
        with pytest.raises(ridethrough.RidethroughError, match="closed"):
            await producer.send([0], [time.time_ns()], [1.0])
        await client.close()
        with pytest.raises(ridethrough.RidethroughError, match="closed"):
            await asyncio.wait_for(subscription, 5)


async def test_subscriptions_share_connections_until_the_last_one_ends(monkeypatch):
    links = []

    class RecordedLink(TcpLink):
        def connection_made(self, transport):
            links.extend([self] if self.network.config is reader_config else [])
            super().connection_made(transport)

    reader_config = None
    monkeypatch.setattr(TcpNetwork, "link_type", RecordedLink)
    async with (
        deploy_pipeline(make_pipeline(deadline_ms=5000)) as (cluster, client),
        client.producer("grid") as producer,
        ridethrough.connect(reader_config := msgspec.structs.replace(cluster.client_config)) as reader,
    ):
        stalled, *active = [reader.subscribe("grid", output) for output in ("root", "classifier") * 10]
        for subscriptions in ([stalled, *active], active):
            expected, _ = await send_window(client, producer, range(4), [1.0] * 4)
            for subscription in subscriptions:
                assert (await asyncio.wait_for(anext(subscription), 5)).window_end_ms == expected.window_end_ms
            with pytest.raises(ridethrough.InvalidInputError, match="no output 'leaf-0'"):
                await anext(reader.subscribe("grid", "leaf-0"))
        link_counts = Counter(link.address for link in links if not link.is_closed)
        assert max(link_counts.values()) <= 2  # a publisher may also be a watched relay
        for subscription in active:
            await subscription.aclose()
        assert (await asyncio.wait_for(anext(stalled), 5)).window_end_ms == expected.window_end_ms
        await stalled.aclose()
        assert all(link.is_closed for link in links)
        assert (await asyncio.wait_for(anext(reader.subscribe("grid", "root")), 5)).coverage == 1


async def test_a_window_reaches_its_leaf_although_the_caller_then_blocks_the_event_loop():
    async def read_result(config):
        async with ridethrough.connect(config) as reader:
            return await asyncio.wait_for(anext(reader.subscribe("grid", "root")), 5)

    pipeline = make_pipeline(deadline_ms=5000)
    async with deploy_pipeline(pipeline) as (cluster, client), client.producer("grid") as producer:
        start = time.time_ns() // SECOND * SECOND
        await producer.send(range(4), [start] * 4, [1.0] * 4)
        await producer.advance_watermark(start + SECOND)
        with ThreadPoolExecutor() as executor:
            assert executor.submit(asyncio.run, read_result(cluster.client_config)).result().coverage == 1


class SlowLink(TcpLink):
    """Written bytes take 50 ms to arrive, and are lost if the link closes meanwhile, as after a TCP reset."""

    _in_transit = ()

    def flush(self):
        if self.transport is not None and self._output:
            self._in_transit = [*self._in_transit, bytes(self._output)]
            self.network.loop.call_later(0.05, self._deliver_output)
            self._output.clear()
        super().flush()

    def _deliver_output(self):
        output = self._in_transit.pop(0)
        if not self.is_closed:
            self.transport.write(output)


async def test_closing_a_producer_waits_until_its_workers_have_read_the_sealed_windows(monkeypatch):
    async with deploy_pipeline(make_pipeline(deadline_ms=5000)) as (cluster, reader):
        monkeypatch.setattr(TcpNetwork, "link_type", SlowLink)
        async with ridethrough.connect(cluster.client_config) as client, client.producer("grid") as producer:
            start = time.time_ns() // SECOND * SECOND
            await producer.send(range(4), [start] * 4, [1.0] * 4)
            await producer.advance_watermark(start + SECOND)
        monkeypatch.undo()
        assert (await asyncio.wait_for(anext(reader.subscribe("grid", "root")), 8)).coverage == 1
