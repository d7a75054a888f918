"""The gateway command against real placer and worker processes."""

import asyncio
import contextlib
import gzip
import io
import itertools
import json
import subprocess
import time

import confluent_kafka
import numpy as np
import pyarrow as pa
import pytest
import pytest_asyncio
from aiohttp import test_utils, web
from msgspec.structs import replace

import ridethrough
from ridethrough.gateway.admission import AdmissionController
from ridethrough.gateway.config import (
    ArchiveConfig,
    GatewayConfig,
    IngestLimits,
    KafkaConfig,
    KafkaInput,
    KafkaOutput,
    PmuChannel,
    PmuConfig,
)
from ridethrough.gateway.http_ingest import IngestHandlers
from ridethrough.gateway.inputs import InputRegistry
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.model.config import ClientConfig, load_config
from ridethrough.model.inventory import Cluster, Inventory
from ridethrough.model.pipeline import Operator, Output, Pipeline, Source
from ridethrough.testbed.cluster import ClusterOptions, LocalCluster
from tests.gateway.devices import STREAM_ID, Device, encode_data, make_block, make_configuration
from tests.gateway.encoding import ARROW_HEADERS, encode_arrow, encode_json, encode_table
from tests.gateway.processes import TIMEOUT_S, start_gateway, start_mock_brokers
from tests.polling import wait_until

pytestmark = [pytest.mark.cluster, pytest.mark.asyncio(loop_scope="module")]

WINDOW_MS = 200
WINDOW_NS = WINDOW_MS * 10**6
YEAR_2099_NS = 4_070_908_800 * 10**9


def make_pipeline(name, source_names="abcd", metrics=("value",), rate=None):
    leaves = [Operator(f"leaf-{index}", "aggregate", 1, sources=tuple(source_names[index::2])) for index in range(2)]
    return Pipeline(
        name=name,
        window_ms=WINDOW_MS,
        deadline_ms=2000,
        metrics=metrics,
        min_completeness=1.0,
        sources=tuple(Source(source_name, rate=rate) for source_name in source_names),
        operators=(*leaves, Operator("root", "aggregate", 1, inputs=("leaf-0", "leaf-1"))),
        outputs=(Output("root"),),
    )


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def cluster():
    clusters = tuple(Cluster(name=name, machines=1, capacity=100, failure_probability=0.01) for name in ("c0", "c1"))
    async with LocalCluster(
        Inventory(clusters=clusters), ClusterOptions(placer_count=1, gateway_clusters=(None,))
    ) as running:
        yield running


async def deploy_pipeline(cluster, pipeline, gateway=None):
    async with ridethrough.connect(cluster.client_config) as client:
        report = await client.admin.deploy(pipeline)

    async def has_epoch():
        return gateway is None or await gateway.read_metric("epoch") >= report.epoch

    await wait_until(has_epoch)


def get_next_window_ns():
    return (time.time_ns() // WINDOW_NS + 1) * WINDOW_NS


def make_rows(timestamp_ns, values, **fields):
    return [{"source": name, "timestamp_ns": timestamp_ns, "value": value, **fields} for name, value in values.items()]


async def post_window(gateway, pipeline, start_ns, values):
    path = f"/v1/pipelines/{pipeline}/readings?watermark_ns={start_ns + WINDOW_NS}"
    status, report = await gateway.send_request("POST", path, encode_json(make_rows(start_ns, values)))
    assert status == 200, report
    return report


def summarize_metric(result, metric="value"):
    return result["metrics"][metric]["count"], result["metrics"][metric]["sum"]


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
        expected |= {"refused": [[3, 4], [5, 8]], "unknown_names": ["typo"]}
        requests = [
            gateway.send_request("POST", f"/v1/pipelines/{name}/readings", encode(rows), headers=headers)
            for _ in range(3)
        ]
        responses = sorted(await asyncio.gather(*requests), key=lambda response: response[1]["duplicate"])
        assert responses == [(200, expected | {"duplicate": is_retry}) for is_retry in (False, True, True)]
        watermark = {"timestamp_ns": start_ns + WINDOW_NS, "sources": ["a", "b", "c", "typo"]}
        response = await gateway.send_request("POST", f"/v1/pipelines/{name}/watermark", json=watermark)
        assert response == (200, {"unknown": 1, "unknown_names": ["typo"]})
        _, _, result = await anext(events)
        assert (summarize_metric(result, "power"), summarize_metric(result, "volts")) == ((3, 19), (2, 461))
        assert result["missing"] == {"c": "incomplete", "d": "silent"}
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


async def test_a_large_request_may_have_its_windows_in_any_order(cluster, tmp_path):
    await deploy_pipeline(cluster, make_pipeline("large"))
    async with start_gateway(cluster, tmp_path) as gateway, gateway.open_stream("large") as events:
        start_ns = get_next_window_ns() + 10 * WINDOW_NS
        timestamps = np.repeat([start_ns + 2 * WINDOW_NS - 1, start_ns], 200_000)
        values = np.ones(400_000)
        values[300_000] = np.nan
        body = encode_table(pa.table({"source": list("abcd") * 100_000, "timestamp_ns": timestamps, "value": values}))
        _, report = await gateway.send_request(
            "POST", "/v1/pipelines/large/readings", io.BytesIO(body), headers=ARROW_HEADERS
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
        backup.send_bytes(b"GET / HTTP/1.1\r\n\r\n")
        await check_results_until(time.time() + 0.5)
        primary.reset_connections()
        backup.reset_connections()
        await check_results_until(time.time() + 0.5)
        assert (primary.commands, backup.commands) == (["cfg2", "start"] * 2, ["cfg2", "start"] * 3)
        assert silent.commands.count("cfg2") > 1
        assert [await gateway.read_metric("pmu_up", address=device.address) for device in devices] == [1, 1, 0]
        assert await gateway.read_metric("readings_total", outcome="future") == 6
        assert await gateway.read_metric("dropped_messages_total", reason="malformed") == 1


async def test_kafka_messages_become_kafka_results_despite_duplicates_and_invalid_messages(cluster, tmp_path):
    await deploy_pipeline(cluster, make_pipeline("kafka"))
    with start_mock_brokers() as brokers:
        producer = confluent_kafka.Producer({"bootstrap.servers": brokers[0]})
        partitions = {
            topic: producer.list_topics(topic, TIMEOUT_S).topics[topic].partitions
            for topic in ("json", "arrow", "results")
        }
        kafka = KafkaConfig(
            brokers=brokers,
            inputs=tuple(KafkaInput(topic=topic, pipeline="kafka", format=topic) for topic in ("json", "arrow")),
            outputs=(KafkaOutput(topic="results", pipeline="kafka", output="root"),),
        )
        async with start_gateway(cluster, tmp_path, kafka=kafka) as gateway, gateway.open_stream("kafka") as events:
            # The mock cannot find offsets by time, so the gateway starts at the end. Each probe has its own outcome.
            async def reads_partitions():
                producer.produce("json", encode_json(make_rows(0, {"a": 0})), partition=0)
                producer.produce("json", encode_json(make_rows(0, {"probe": 0})), partition=1)
                producer.produce("arrow", encode_arrow(make_rows(YEAR_2099_NS, {"d": 0})), partition=2)
                return all(
                    [
                        await gateway.read_metric("readings_total", outcome=name)
                        for name in ("late", "unknown", "future")
                    ]
                )

            await wait_until(reads_partitions)
            start_ns = get_next_window_ns()
            # Headers seal "d". Event time seals the other sources, except in the last window.
            for index, offset_ns in itertools.product(range(3), (0, WINDOW_NS - 1)):
                time_ns = start_ns + index * WINDOW_NS + offset_ns
                for _ in range(2):
                    producer.produce("json", encode_json(make_rows(time_ns, {"a": 1, "b": 2})), partition=0)
                for invalid in (
                    encode_json(make_rows(time_ns, {"c": 1000})) + b'{"source": "c",',
                    b'"timestamp_ns": %d, "value": 1}' % time_ns,
                    None,
                ):
                    producer.produce("json", invalid, partition=1)
                producer.produce("json", encode_json(make_rows(time_ns, {"c": 4})).strip(), partition=1)
                headers = {"watermark_ns": str(time_ns + 1)}
                producer.produce(
                    "arrow", encode_arrow(make_rows(time_ns, {"d": 8 << index})), partition=2, headers=headers
                )
            for partition, sources in enumerate((["a", "b"], ["c"])):
                watermark = json.dumps({"timestamp_ns": start_ns + 3 * WINDOW_NS, "sources": sources})
                producer.produce("json", watermark, partition=partition, headers={"type": "watermark"})
            results = [(await anext(events))[2] for _ in range(3)]
            assert list(map(summarize_metric, results)) == [(8, 30), (8, 46), (8, 78)]
            assert await gateway.read_metric("dropped_messages_total", protocol="kafka", reason="malformed") == 12
        with contextlib.closing(
            confluent_kafka.Consumer({"bootstrap.servers": brokers[0], "group.id": "test"})
        ) as consumer:
            consumer.assign(
                [confluent_kafka.TopicPartition("results", partition, 0) for partition in partitions["results"]]
            )
            messages = consumer.consume(3, TIMEOUT_S)
        assert [(message.key(), json.loads(message.value())) for message in messages] == [
            (b"kafka/root", result) for result in results
        ]


async def test_a_suspended_client_gets_503_and_none_of_its_truncated_windows_is_covered(cluster):
    await deploy_pipeline(cluster, make_pipeline("suspended", "ab"))
    config, metrics = load_config(cluster.directory.get_gateway_config_path(0), GatewayConfig), GatewayMetrics()
    admission = AdmissionController(lambda: 0.0, time.time())
    async with contextlib.AsyncExitStack() as stack:
        client = await stack.enter_async_context(ridethrough.connect(cluster.client_config))
        inputs = InputRegistry(client, config, metrics)
        inputs.update_pipelines({"suspended"})
        stack.push_async_callback(lambda: asyncio.wait(inputs.update_pipelines(set())))
        await inputs.open_input("suspended")
        application = web.Application()
        application.router.add_post("/{pipeline}", IngestHandlers(inputs, config.limits, admission).post_readings)
        session = await stack.enter_async_context(test_utils.TestClient(test_utils.TestServer(application)))
        results = await stack.enter_async_context(contextlib.aclosing(client.subscribe("suspended", "root")))
        first_result = asyncio.ensure_future(anext(result async for result in results if result.coverage))

        async def post_reading(source, timestamp_ns, value, **parameters):
            body = encode_json(make_rows(timestamp_ns, {source: value}))
            return await session.post("/suspended", data=body, params=parameters, headers={"Authorization": source})

        start_ns = get_next_window_ns()
        await post_reading("a", start_ns, 1)
        admission.admit_client(("127.0.0.1", "a"), time.time()).is_suspended = True
        response = await post_reading("a", start_ns + 1, 2)
        assert (response.status, response.headers["Retry-After"]) == (503, "1")
        assert "overloaded" in (await response.json())["error"]
        await post_reading("b", start_ns, 4, watermark_ns=start_ns + WINDOW_NS)

        async def post_current_reading():
            response = await post_reading("a", time.time_ns() - WINDOW_NS, 8, watermark_ns=start_ns + WINDOW_NS)
            report = await response.json()
            return response.status == 200 and report

        report = await wait_until(post_current_reading)
        assert (report["accepted"], report["late"]) == (0, 1)
        assert (await asyncio.wait_for(first_result, TIMEOUT_S)).metrics["value"].sum == 4
        response = await post_reading("a", get_next_window_ns() + 3 * WINDOW_NS, 16)
        assert (await response.json())["accepted"] == 1
