"""The gateway command against real placer and worker processes."""

import asyncio
import contextlib
import gzip
import io
import json
import multiprocessing.connection
import os
import subprocess
import time
from types import SimpleNamespace

import aiohttp
import numpy as np
import psutil
import pyarrow as pa
import pytest
from aiohttp import test_utils, web
from msgspec.structs import replace

import ridethrough
from ridethrough.gateway.config import (
    ArchiveConfig,
    GatewayConfig,
    IngestLimits,
    PmuConfig,
)
from ridethrough.gateway.connectors.c37118.frames import FrameType
from ridethrough.gateway.connectors.c37118.frames import encode_frame as encode_raw_frame
from ridethrough.gateway.connectors.http.handlers import IngestHandlers
from ridethrough.gateway.inputs import InputRegistry
from ridethrough.gateway.kernels import load_kernels
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.shedding import Shedder
from ridethrough.model.config import ClientConfig, load_config, write_config
from ridethrough.model.connectors import PmuChannel
from ridethrough.model.epoch.membership import LEASE_MS
from ridethrough.model.pipeline import Source
from ridethrough.testbed.hosting.ports import PortAllocator
from ridethrough.transport.tcp import read_clock
from tests.gateway.connectors.c37118.devices import STREAM_ID, Device, encode_data, make_block, make_configuration
from tests.gateway.connectors.http.gateways import make_lone_membership
from tests.gateway.encoding import ARROW_HEADERS, encode_arrow, encode_json, encode_table
from tests.gateway.pipelines import (
    WINDOW_MS,
    WINDOW_NS,
    YEAR_2099_NS,
    deploy_pipeline,
    get_next_window_ns,
    make_pipeline,
    make_rows,
    post_window,
    summarize_metric,
)
from tests.gateway.processes import NON_MEMBER, TIMEOUT_S, GatewayProcess, start_gateway
from tests.polling import wait_until

pytestmark = [pytest.mark.cluster, pytest.mark.asyncio(loop_scope="module")]


@pytest.mark.parametrize(("encode", "headers"), [(encode_json, {}), (encode_arrow, ARROW_HEADERS)])
async def test_a_result_holds_exactly_the_accepted_readings_although_the_request_is_retried(
    cluster, tmp_path, encode, headers
):
    name = encode.__name__
    await deploy_pipeline(cluster, make_pipeline(name, metrics=("power", "volts")))
    async with start_gateway(cluster, tmp_path) as gateway, gateway.open_stream(name) as events:
        start_ns = get_next_window_ns()
        rows = [
            *make_rows(start_ns, {"a": 1, "b": 2, "c": 4, "typo": 8}, metric="power"),
            *make_rows(start_ns + 1, {"a": 16, "b": None}, metric="power"),
            *make_rows(YEAR_2099_NS, {"a": 32}, metric="power"),
            *make_rows(start_ns - 60 * 10**9, {"a": 64}, metric="volts"),
            *make_rows(start_ns, {"a": 230, "b": 231}, metric="volts"),
        ]
        expected = {"accepted": 6, "late": 1, "future": 1, "non_finite": 1, "unknown": 1, "failed": 0}
        expected |= {
            "refused": [[3, 4], [5, 8]],
            "unknown_names": ["typo"],
            "duplicate": False,
            "repeated": 0,
            "out_of_range": 0,
            "not_owner": 0,
            "shed": 0,
        }
        requests = [
            gateway.send_request("POST", f"/v1/pipelines/{name}/readings", encode(rows), headers=headers)
            for _ in range(3)
        ]
        responses = sorted(await asyncio.gather(*requests), key=lambda response: response[1]["duplicate"])
        expected_retry = expected | {"duplicate": True}
        assert responses == [(200, expected), (200, expected_retry), (200, expected_retry)]
        path = f"/v1/pipelines/{name}/readings"
        _, regrouped = await gateway.send_request("POST", path, encode(rows[::-1]), headers=headers)
        assert regrouped == expected | {"accepted": 0, "repeated": 6, "refused": [[0, 10]]}
        watermark = {"timestamp_ns": start_ns + WINDOW_NS, "sources": ["a", "b", "c", "typo"]}
        response = await gateway.send_request("POST", f"/v1/pipelines/{name}/watermark", json=watermark)
        assert response == (200, {"unknown": 1, "unknown_names": ["typo"]})
        _, _, result = await anext(events)
        assert (summarize_metric(result, "power"), summarize_metric(result, "volts")) == ((3, 19), (2, 461))
        assert result["missing"] == {"c": "incomplete", "d": "silent"}
        assert await gateway.send_request("POST", path, encode(rows), headers=headers) == (200, expected_retry)
        assert await gateway.read_metric("readings_total", pipeline=name, protocol="http", outcome="accepted") == 6


async def test_invalid_requests_change_nothing_and_disturb_no_other_client(cluster, tmp_path):
    await deploy_pipeline(cluster, make_pipeline("invalid"))
    limits = IngestLimits(max_request_bytes=100_000, request_timeout_s=1)
    producer, reader = (
        {"Authorization": f"Bearer {load_config(cluster.directory.path / f'{role}.toml', ClientConfig).token}"}
        for role in ("producer", "reader")
    )

    async def stall_body():
        yield b"{"
        await asyncio.Future()

    async with start_gateway(cluster, tmp_path, limits=limits) as gateway, gateway.open_stream("invalid") as events:
        start_ns = get_next_window_ns() + 20 * WINDOW_NS
        body = encode_json(make_rows(start_ns, {"a": 1000}))
        for expected_status, method, path, data, headers in [
            (400, "POST", "invalid/readings", body + b"{", {}),
            (400, "POST", "invalid/readings", body, ARROW_HEADERS),
            (400, "POST", f"invalid/readings?watermark_ns={YEAR_2099_NS}", body, {}),
            (400, "POST", f"invalid/readings?watermark_ns={start_ns // 10**6}", body, {}),
            (400, "POST", "invalid/readings?watermark=1", body, {}),
            (400, "POST", "invalid/readings", body, {"Content-Encoding": "gzip"}),
            (400, "POST", "invalid/watermark", json.dumps({"timestamp_ns": start_ns + WINDOW_NS}), {}),
            (400, "GET", "invalid/outputs/root/stream", None, {"Last-Event-ID": "yesterday"}),
            (401, "POST", "invalid/readings", body, {"Authorization": "Bearer wrong"}),
            (403, "POST", "invalid/readings", body, reader),
            (403, "GET", "invalid/outputs/root/stream", None, producer),
            (403, "GET", "invalid/outputs/root/results", None, producer),
            (404, "POST", "absent/readings", body, {}),
            (404, "GET", "invalid/outputs/leaf-0/stream", None, {}),
            (404, "GET", "invalid/outputs/root/results", None, {}),
            (408, "POST", "invalid/readings", stall_body(), {}),
            (415, "POST", "invalid/readings", body, {"Content-Encoding": "br"}),
            (413, "POST", "invalid/readings", io.BytesIO(body * 100_000), {}),
            (413, "POST", "invalid/readings", gzip.compress(body * 100_000), {"Content-Encoding": "gzip"}),
        ]:
            status, response = await gateway.send_request(method, f"/v1/pipelines/{path}", data, headers=headers)
            assert (status, list(response)) == (expected_status, ["error"]), (path, headers, response)
        compressed = gzip.compress(encode_json(make_rows(start_ns, {"a": 1})))
        path = f"/v1/pipelines/invalid/readings?watermark_ns={start_ns + WINDOW_NS}"
        await gateway.send_request("POST", path, compressed, headers={"Content-Encoding": "gzip"})
        await post_window(gateway, "invalid", start_ns, {"b": 2, "c": 4, "d": 8})
        assert summarize_metric((await anext(events))[2]) == (4, 15)


@pytest.mark.parametrize("spacing", ["even", "bursts"])
async def test_a_large_request_may_have_its_windows_in_any_order(cluster, tmp_path, spacing):
    await deploy_pipeline(cluster, make_pipeline(name := f"large-{spacing}"))
    async with start_gateway(cluster, tmp_path) as gateway, gateway.open_stream(name) as events:
        start_ns = get_next_window_ns() + 10 * WINDOW_NS
        if spacing == "even":
            timestamps = np.roll(start_ns + np.arange(400_000) // 4 * (WINDOW_NS // 50_000), 200_000)
        else:
            timestamps = np.repeat([start_ns + 2 * WINDOW_NS - 200_000, start_ns - 200_000], 200_000)
            timestamps += np.arange(400_000) // 4 * 4
        values = np.ones(400_000)
        values[300_000] = np.nan
        body = encode_table(pa.table({"source": list("abcd") * 100_000, "timestamp_ns": timestamps, "value": values}))
        query = f"?watermark_ns={start_ns + WINDOW_NS}" if spacing == "bursts" else ""  # a jump does not seal
        _, report = await gateway.send_request(
            "POST", f"/v1/pipelines/{name}/readings{query}", io.BytesIO(body), headers=ARROW_HEADERS
        )
        assert (report["accepted"], report["refused"]) == (399_999, [[300_000, 300_001]])
        assert summarize_metric((await anext(events))[2]) == (199_999, 199_999)


async def test_the_rate_limit_applies_to_each_client_alone(cluster, tmp_path):
    await deploy_pipeline(cluster, make_pipeline("limited"))
    headers = {"Authorization": f"Bearer {load_config(cluster.directory.path / 'producer.toml', ClientConfig).token}"}
    path = "/v1/pipelines/limited/readings"
    async with start_gateway(cluster, tmp_path, limits=IngestLimits(max_bytes_per_second=100)) as gateway:
        assert (await gateway.send_request("POST", path, b"\n" * 10_000, headers=headers))[0] == 200
        async with gateway.session.post(path, headers=headers) as response:
            assert response.status == 429 and 1 < int(response.headers["Retry-After"]) <= 100
        assert (await post_window(gateway, "limited", get_next_window_ns(), {"a": 1}))["accepted"] == 1


async def test_a_stream_resumes_after_a_disconnect_and_from_the_archive_after_a_crash(cluster, tmp_path):
    await deploy_pipeline(cluster, make_pipeline("resume"))
    archive = ArchiveConfig(data_directory=str(tmp_path / "archive"), outputs=("resume/root",))

    async def archive_window(start_ns, value):
        written_count = await gateway.read_metric("sink_results_total", outcome="written")
        await post_window(gateway, "resume", start_ns, dict.fromkeys("abcd", value))

        async def is_written():
            return await gateway.read_metric("sink_results_total", outcome="written") > written_count

        await wait_until(is_written)

    async with start_gateway(cluster, tmp_path, archive=archive) as gateway:
        start_ns = get_next_window_ns()
        async with gateway.open_stream("resume") as events:
            await archive_window(start_ns, 1)
            _, first_id, first = await anext(events)
        for index in (1, 2):
            await archive_window(start_ns + index * WINDOW_NS, index + 1)
        async with gateway.open_stream("resume", headers={"Last-Event-ID": first_id}) as events:
            buffered = [await anext(events) for _ in range(2)]
        assert [summarize_metric(result) for _, _, result in buffered] == [(4, 8), (4, 12)]
        gateway.process.kill()
        gateway.process.wait()
    lines = subprocess.check_output(["ridethrough", "archive", archive.data_directory, "resume", "root", "--json"])
    assert list(map(json.loads, lines.splitlines())) == [first, buffered[0][2], buffered[1][2]]

    async with start_gateway(cluster, tmp_path, archive=archive) as gateway:
        later_ns = get_next_window_ns() + 4 * WINDOW_NS
        async with gateway.open_stream("resume", headers={"Last-Event-ID": first_id}) as events:
            assert [await anext(events) for _ in range(2)] == buffered
            await archive_window(later_ns, 5)
            assert await anext(events) == ("gap", None, {"start_ms": int(buffered[1][1]), "end_ms": later_ns // 10**6})
            assert summarize_metric((await anext(events))[2]) == (4, 20)
        for query in (f"since={first_id}&until={buffered[0][1]}", f"since={first_id}&limit=1"):
            status, lines = await gateway.send_request("GET", f"/v1/pipelines/resume/outputs/root/results?{query}")
            assert (status, json.loads(lines)) == (200, buffered[0][2])


async def test_names_follow_a_pipeline_from_deployment_through_an_update_to_undeployment(cluster, tmp_path):
    async with start_gateway(cluster, tmp_path) as gateway:
        await deploy_pipeline(cluster, make_pipeline("update"), gateway)
        async with gateway.open_stream("update") as events:
            await post_window(gateway, "update", get_next_window_ns(), {"a": 1, "b": 2, "c": 4, "d": 8})
            assert summarize_metric((await anext(events))[2]) == (4, 15)
            await deploy_pipeline(cluster, make_pipeline("update", "edcb"))

            async def knows_new_source():
                body = encode_json(make_rows(0, {"e": 0}))
                return (await gateway.send_request("POST", "/v1/pipelines/update/readings", body))[1]["late"]

            await wait_until(knows_new_source)
            report = await post_window(
                gateway, "update", get_next_window_ns() + 2 * WINDOW_NS, {"a": 1, "b": 2, "c": 4, "e": 16}
            )
            assert (await anext(events))[0] == "gap"
            _, _, result = await anext(events)
            assert (summarize_metric(result), list(result["missing"])) == ((3, 22), ["d"])
            assert (report["accepted"], report["unknown_names"]) == (3, ["a"])
            async with ridethrough.connect(cluster.client_config) as client:
                await client.admin.undeploy("update")
            assert [event async for event in events] == []
        assert (await gateway.send_request("POST", "/v1/pipelines/update/readings"))[0] == 404


async def test_pmu_readings_count_once_through_redundant_streams_bad_frames_and_reconnects(cluster, tmp_path):
    await deploy_pipeline(cluster, make_pipeline("pmu", metrics=("frequency", "power"), rate=50))
    configuration = make_configuration(list("abcd"))
    channels = {"frequency": PmuChannel(quantity="frequency"), "power": PmuChannel(quantity="analog", name="MW")}

    def make_blocks(number):
        return [make_block(status, frequency=-125, power=number % 1000) for status in (0, 0, 0, 0x8000)]

    async def check_results_until(time_s):
        async for event, _, result in events:
            if event == "result":
                numbers = range(result["window_start_ms"] // 20, result["window_end_ms"] // 20)
                assert summarize_metric(result, "power") == (30, 3 * sum(number % 1000 for number in numbers))
                assert (result["metrics"]["frequency"]["mean"], list(result["missing"])) == (59.875, ["d"])
                if result["window_start_ms"] > time_s * 1000:
                    return
        pytest.fail("the stream ended")

    async with contextlib.AsyncExitStack() as stack:
        devices = [
            await stack.enter_async_context(Device(configuration, entry)) for entry in (make_blocks, make_blocks, None)
        ]
        primary, backup, silent = devices
        pmus = [
            PmuConfig(address=device.address, id_code=STREAM_ID, pipeline="pmu", channels=channels)
            for device in devices
        ]
        pmus[2] = replace(pmus[2], timeout_s=0.2)
        gateway = await stack.enter_async_context(start_gateway(cluster, tmp_path, pmus=tuple(pmus), min_coverage=0.75))
        events = await stack.enter_async_context(gateway.open_stream("pmu"))
        await check_results_until(time.time() + 0.5)
        primary.send_bytes(encode_data(configuration, make_blocks(0), timestamp_ns=YEAR_2099_NS))
        primary.send_bytes(b"GET / HTTP/1.1\r\n\r\n")
        backup.send_bytes(encode_raw_frame(FrameType.DATA, STREAM_ID + 1, 0, 0, b""))
        await check_results_until(time.time() + 0.5)
        primary.reset_connections()
        backup.reset_connections()
        await check_results_until(time.time() + 0.5)
        assert (primary.commands, backup.commands) == (["cfg2", "start", "cfg2"] * 2, ["cfg2", "start", "cfg2"] * 3)
        assert silent.commands.count("cfg2") > 1
        assert [await gateway.read_metric("pmu_up", address=device.address) for device in devices] == [1, 1, 0]
        assert await gateway.read_metric("readings_total", outcome="future") == 6
        assert await gateway.read_metric("dropped_messages_total", reason="malformed") == 1
        assert await gateway.read_metric("dropped_messages_total", reason="checksum") == 1


@pytest.mark.parametrize(
    ("interruption", "is_member"),
    [
        ("restart", False),
        ("redeploy", False),
        ("restart", True),
    ],
)
async def test_no_window_is_covered_that_lacks_a_reading_from_before_an_interruption(
    cluster, tmp_path, interruption, is_member
):
    name = f"{interruption}-{int(is_member)}"
    # If members cover the first window, the next result waits for the deadline of those between.
    pipeline = replace(make_pipeline(name), deadline_ms=15_000 if is_member else 60_000)
    await deploy_pipeline(cluster, pipeline)
    path, fields = f"/v1/pipelines/{name}/readings", {"min_coverage": 0.1}
    async with contextlib.AsyncExitStack() as stack:
        if not is_member:  # its address identifies it
            allocator = stack.enter_context(contextlib.closing(PortAllocator(None)))
            fields |= NON_MEMBER | {"listen": f"127.0.0.1:{allocator.allocate_port()}", "max_lead_ms": 60_000}
        gateway = await stack.enter_async_context(start_gateway(cluster, tmp_path, **fields))
        open_ns = get_next_window_ns()
        early_ns = open_ns + (4 if is_member else 50) * 10**9  # the other member has the default max_lead_ms
        await asyncio.sleep(WINDOW_MS / 1000)
        early_sources = "bcd" if is_member else "c"  # so that each shard has one
        early_rows = make_rows(early_ns + 1, dict.fromkeys(early_sources, 900))
        body = encode_json([*make_rows(open_ns + 1, {"a": 900}), *early_rows])
        assert (await gateway.send_request("POST", path, body))[1]["accepted"] == 1 + len(early_sources)
        if interruption == "restart":
            gateway.process.kill()
            gateway.process.wait()
            gateway = await stack.enter_async_context(start_gateway(cluster, tmp_path, **fields))
        else:
            async with ridethrough.connect(cluster.client_config) as client:
                await client.admin.undeploy(name)

            async def is_undeployed():
                return (await gateway.send_request("POST", path))[0] == 404

            await wait_until(is_undeployed)
            await deploy_pipeline(cluster, pipeline, gateway)
        async with gateway.open_stream(name) as events:
            # A reading at the start of a window does not prove that this gateway has the others.
            for start_ns, sources in [(open_ns, "a"), (early_ns, early_sources), (early_ns + WINDOW_NS, "c")]:
                report = await post_window(gateway, name, start_ns, dict.fromkeys(sources, 1))
                assert report["accepted"] == len(sources)
                await asyncio.sleep(0.3)
            results = (data async for kind, _, data in events if kind == "result")
            result = await anext(results)
            while is_member and result["window_start_ms"] * 10**6 <= early_ns:  # the other member may have both
                assert summarize_metric(result) == (2 * result["covered_count"], 901 * result["covered_count"])
                result = await anext(results)
            assert result["window_start_ms"] == (early_ns + WINDOW_NS) // 10**6


async def test_members_cover_no_window_that_lacks_an_early_reading_from_before_a_redeployment(cluster, tmp_path):
    pipeline, path = make_pipeline("redeployed"), "/v1/pipelines/redeployed/readings"
    await deploy_pipeline(cluster, pipeline)
    async with start_gateway(cluster, tmp_path, min_coverage=0.1) as gateway:
        early_ns = get_next_window_ns() + 4 * 10**9
        body = encode_json(make_rows(early_ns + 1, dict.fromkeys("bcd", 900)))
        assert (await gateway.send_request("POST", path, body))[1]["accepted"] == 3
        async with ridethrough.connect(cluster.client_config) as client:
            await client.admin.undeploy("redeployed")

        async def is_undeployed():
            return (await gateway.send_request("POST", path))[0] == 404

        await wait_until(is_undeployed)
        await deploy_pipeline(cluster, pipeline, gateway)
        async with gateway.open_stream("redeployed") as events:
            assert (await post_window(gateway, "redeployed", early_ns, dict.fromkeys("bcd", 1)))["late"] == 3
            # A primary adds the delay with which it received the deployment, which has ended by this answer.
            last_ns = get_next_window_ns() + (LEASE_MS + 5000) * 10**6  # 5000 is max_lead_ms
            await asyncio.sleep(last_ns / 1e9 - time.time() - 2)
            assert (await post_window(gateway, "redeployed", last_ns, dict.fromkeys("bcd", 1)))["accepted"] == 3
            result = await anext(data async for kind, _, data in events if kind == "result")
            assert result["window_start_ms"] * 10**6 == last_ns


async def test_timestamps_in_milliseconds_get_a_hint(cluster, tmp_path):
    await deploy_pipeline(cluster, make_pipeline("hint"))
    async with start_gateway(cluster, tmp_path) as gateway:
        body = encode_json(make_rows(time.time_ns() // 10**6, {"a": 1}))
        assert "milliseconds" in (await gateway.send_request("POST", "/v1/pipelines/hint/readings", body))[1]["hint"]


def configure_pmu(device, pipeline, **fields):
    channels = {"value": PmuChannel(quantity="analog", name="MW")}
    return PmuConfig(address=device.address, id_code=STREAM_ID, pipeline=pipeline, channels=channels, **fields)


async def wait_for_whole_windows(events, window_count, source_count):
    """Return after `window_count` consecutive new windows with `source_count` sources. Check every result."""
    run_length, start_ms = 0, time.time() * 1000
    async with asyncio.timeout(TIMEOUT_S):
        while run_length < window_count:
            event, _, result = await anext(events)
            if event == "result":
                assert summarize_metric(result) == (10 * result["covered_count"], 1000 * result["covered_count"])
            is_whole = result.get("covered_count") == source_count and result["window_start_ms"] > start_ms
            run_length = run_length + 1 if is_whole else 0


class BufferingDevice(Device):
    """Sends several frames at once, and always ends within one."""

    _pending = b""

    def _send_reply(self, writer, frame):
        (self._pending.extend if self._pending else writer.write)(frame)

    async def _send_frames(self, send):
        self._pending = pending = bytearray()

        def append_frame(frame):
            pending.extend(frame)
            if len(pending) > 4 * len(frame):
                send(bytes(pending[:-5]))
                del pending[:-5]

        await super()._send_frames(append_frame)


async def test_frames_that_are_split_between_reads_count_once(cluster, tmp_path):
    await deploy_pipeline(cluster, make_pipeline("split", "ab"))
    async with (
        BufferingDevice(make_configuration(["a", "b"]), lambda _: [make_block()] * 2) as device,
        start_gateway(cluster, tmp_path, pmus=(configure_pmu(device, "split"),)) as gateway,
        gateway.open_stream("split") as events,
    ):
        await wait_for_whole_windows(events, 3, 2)


async def test_a_stalled_device_keeps_its_connection_and_loses_no_window_before_its_deadline(cluster, tmp_path):
    await deploy_pipeline(cluster, replace(make_pipeline("stalled", "ab"), deadline_ms=10_000))
    async with (
        Device(make_configuration(["a", "b"]), lambda _: [make_block()] * 2) as device,
        start_gateway(cluster, tmp_path, pmus=(configure_pmu(device, "stalled"),)) as gateway,
        gateway.open_stream("stalled") as events,
    ):
        await wait_for_whole_windows(events, 1, 2)
        device.resume_time = time.time() + 4
        results = [(await anext(events))[2] for _ in range(5000 // WINDOW_MS)]
        assert all(summarize_metric(result) == (20, 2000) for result in results)
        assert device.commands.count("cfg2") == 2 and device.commands.count("start") > 1


async def test_one_gateway_keeps_a_single_connection_device_and_the_other_takes_over(cluster, tmp_path_factory):
    name = "single"
    await deploy_pipeline(cluster, make_pipeline(name, "ab"))
    async with contextlib.AsyncExitStack() as stack:
        device = Device(make_configuration(["a", "b"]), lambda _: [make_block()] * 2, has_one_connection=True)
        pmus = (configure_pmu(await stack.enter_async_context(device), name),)
        gateways = [
            await stack.enter_async_context(start_gateway(cluster, tmp_path_factory.mktemp("gateway"), pmus=pmus))
            for _ in range(2)
        ]
        async with gateways[0].open_stream(name) as events:
            await wait_for_whole_windows(events, 30, 2)
        states = [await gateway.read_metric("pmu_up") for gateway in gateways]
        assert sorted(states) == [0, 1]
        gateways[states.index(1)].process.kill()
        gateways[states.index(1)].process.wait()
        async with gateways[states.index(0)].open_stream(name) as events:
            await wait_for_whole_windows(events, 3, 2)


async def test_an_idle_gateway_is_healthy_without_coverage_and_a_cut_off_one_is_not(cluster):
    headers = {"Authorization": f"Bearer {cluster.client_config.token}"}
    async with aiohttp.ClientSession(cluster.get_gateway_url(0), headers=headers) as session:
        gateway = GatewayProcess(None, session, None)
        await deploy_pipeline(cluster, make_pipeline("health", "ab"), gateway)
        async with gateway.open_stream("health") as events:
            await post_window(gateway, "health", get_next_window_ns(), {"a": 1, "b": 1})
            await anext(events)
            assert await gateway.read_metric("coverage_ratio") == 1
            await asyncio.sleep(3)  # past the next window's deadline
            assert await gateway.read_metric("coverage_ratio") == 0
        assert (await gateway.send_request("GET", "/healthz"))[0] == 200
        await cluster.inject_fault("partition", "gateway:0")
        assert "cut off" in (await gateway.wait_for_health(503))["error"]
        assert await gateway.read_metric("connected") == 0
        await cluster.inject_fault("heal", "gateway:0")
        await gateway.wait_for_health(200)


async def test_overload_sheds_the_least_value_and_covers_no_truncated_window(cluster):
    pipeline = make_pipeline("overload", "abc")
    sources = tuple(Source(name, value=value) for name, value in zip("abc", (100, 2, 1), strict=True))
    await deploy_pipeline(cluster, replace(pipeline, sources=sources))
    config, shedder = load_config(cluster.directory.get_gateway_config_path(0), GatewayConfig), Shedder()
    load_kernels()
    async with contextlib.AsyncExitStack() as stack:
        client = await stack.enter_async_context(ridethrough.connect(cluster.client_config))
        membership = make_lone_membership(SimpleNamespace(epoch=SimpleNamespace(number=0)))
        network = SimpleNamespace(read_clock=read_clock, schedule_advance=lambda: None)
        inputs = InputRegistry(client, replace(config, listen="127.0.0.1:0"), GatewayMetrics(), membership, network)
        inputs.update_pipelines({"overload"})
        stack.push_async_callback(lambda: asyncio.wait(inputs.update_pipelines(set())))
        await inputs.open_input("overload")
        application = web.Application()
        application.router.add_post("/{pipeline}", IngestHandlers(inputs, config.limits).post_readings)
        session = await stack.enter_async_context(test_utils.TestClient(test_utils.TestServer(application)))
        results = await stack.enter_async_context(contextlib.aclosing(client.subscribe("overload", "root")))
        first_result = asyncio.ensure_future(anext(results))

        async def post_readings(names, timestamp_ns, **parameters):
            """Each distinct `names` is one client."""
            body = encode_json(make_rows(timestamp_ns, dict.fromkeys(names, 1)))
            return await session.post("/overload", data=body, params=parameters, headers={"Authorization": names})

        start_ns = get_next_window_ns()
        for names in ("ab", "c"):
            await post_readings(names, start_ns)
        shedder.apply_budget(inputs.list_pipelines(), 0.5)
        report = await (await post_readings("ab", start_ns + 1)).json()
        assert (report["accepted"], report["shed"], report["refused"]) == (1, 1, [[1, 2]])
        response = await post_readings("c", start_ns + 1)
        assert (response.status, response.headers["Retry-After"]) == (503, "1")
        assert "overloaded" in (await response.json())["error"]
        shedder.apply_budget(inputs.list_pipelines(), 1)
        for names in ("ab", "c"):
            assert (await post_readings(names, start_ns + 2, watermark_ns=start_ns + WINDOW_NS)).status == 200
        result = await asyncio.wait_for(first_result, TIMEOUT_S)
        assert (result.metrics["value"].count, result.missing) == (3, ["b", "c"])
        later_ns = get_next_window_ns()
        for names in ("ab", "c"):
            await post_readings(names, later_ns, watermark_ns=later_ns + WINDOW_NS)
        assert (await asyncio.wait_for(anext(results), TIMEOUT_S)).coverage == 1


async def test_a_stopped_or_killed_output_process_affects_no_input_and_none_outlives_the_gateway(cluster, tmp_path):
    async with start_gateway(cluster, tmp_path) as gateway:
        await deploy_pipeline(cluster, replace(make_pipeline("isolation"), deadline_ms=60_000), gateway)
        [supervisor] = psutil.Process(gateway.process.pid).children()
        [output_process], start_ns = supervisor.children(), get_next_window_ns()
        output_process.suspend()
        await post_window(gateway, "isolation", start_ns, {"a": 1, "b": 2})
        output_process.kill()
        async with gateway.open_stream("isolation") as events:
            await post_window(gateway, "isolation", start_ns, {"c": 4, "d": 8})
            assert summarize_metric((await anext(events))[2]) == (4, 15)
        descriptors = [os.pidfd_open(process.pid) for process in (supervisor, *supervisor.children())]
        gateway.process.kill()
        gateway.process.wait()
    for descriptor in descriptors:
        assert multiprocessing.connection.wait([descriptor], TIMEOUT_S)
        os.close(descriptor)


async def test_an_archive_that_cannot_be_opened_prevents_the_start(cluster, tmp_path):
    (tmp_path / "file").touch()
    template = load_config(cluster.directory.get_gateway_config_path(0), GatewayConfig)
    archive = ArchiveConfig(data_directory=str(tmp_path / "file"))
    write_config(tmp_path / "gateway.toml", replace(template, listen="127.0.0.1:0", archive=archive))
    command = ["ridethrough", "gateway", tmp_path / "gateway.toml"]
    process = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert process.returncode == 1 and "File exists" in process.stderr and "Traceback" not in process.stderr


async def test_a_damaged_archive_stops_no_result_and_its_losses_fail_the_stop(cluster, tmp_path):
    (tmp_path / "results.sqlite").write_bytes(b"damaged" * 1000)
    archive = ArchiveConfig(data_directory=str(tmp_path), outputs=("damaged/root",))
    async with start_gateway(cluster, tmp_path, archive=archive) as gateway:
        await deploy_pipeline(cluster, make_pipeline("damaged", "ab"), gateway)
        async with gateway.open_stream("damaged") as events:
            await post_window(gateway, "damaged", get_next_window_ns(), {"a": 1, "b": 2})
            assert (await anext(events))[2]["archived"] is False
        gateway.process.terminate()
        assert await asyncio.to_thread(gateway.process.wait, TIMEOUT_S) == 1
    assert "1 for sink archive" in (tmp_path / "gateway.log").read_text()


async def test_a_first_reader_gets_results_while_no_placer_answers(cluster, tmp_path):
    async def has_owners():
        async with (
            ridethrough.connect(cluster.client_config) as client,
            contextlib.aclosing(client.watch_epochs()) as records,
        ):
            return (
                sum(len(group.sources) for group in (await anext(records)).epoch.find_ownership("unplaced").groups) == 2
            )

    await deploy_pipeline(cluster, replace(make_pipeline("unplaced", "ab"), deadline_ms=60_000))
    async with start_gateway(cluster, tmp_path) as gateway:
        body = encode_json(make_rows(start_ns := get_next_window_ns(), {"b": 2}))
        await gateway.send_request("POST", "/v1/pipelines/unplaced/readings", body)  # a claim needs the placers
        await post_window(gateway, "unplaced", start_ns, {"a": 1})
        await wait_until(has_owners)
        # This request waits for the output process's source list, and subscribes to nothing.
        assert (await gateway.send_request("GET", "/v1/pipelines/unplaced/outputs/none/stream"))[0] == 404
        await cluster.inject_fault("pause", "placer:all")
        try:
            async with gateway.open_stream("unplaced") as events:
                await post_window(gateway, "unplaced", start_ns, {"b": 2})
                assert summarize_metric((await anext(events))[2]) == (2, 3)
        finally:
            await cluster.inject_fault("resume", "placer:all")
