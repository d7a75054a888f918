"""Several gateway processes that share HTTP sources."""

import asyncio
import contextlib
import itertools
import time

import aiohttp
import pytest
import pytest_asyncio
from msgspec.structs import replace

import ridethrough
from ridethrough.model.config import Role, hash_token
from ridethrough.model.connectors import ConnectorDocument, HttpConnector
from ridethrough.model.field_mapping import FieldMapping
from ridethrough.model.inventory import Cluster, Inventory
from ridethrough.testbed.cluster import ClusterOptions, LocalCluster
from ridethrough.testbed.hosting.ports import PortAllocator
from tests.gateway.encoding import encode_json
from tests.gateway.pipelines import (
    WINDOW_NS,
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

SOURCES = "abcdefghijkl"
READINGS_PER_WINDOW = 4
UNDO_ACTIONS = {"crash": "restart", "pause": "resume", "partition": "heal"}


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def cluster():
    clusters = tuple(Cluster(name=name, machines=1, capacity=100, failure_probability=0.01) for name in ("c0", "c1"))
    options = ClusterOptions(placer_count=1, gateway_clusters=(None,) * 3)
    async with LocalCluster(Inventory(clusters=clusters), options) as running:
        yield running


@pytest_asyncio.fixture(loop_scope="module")
async def gateways(cluster):
    headers = {"Authorization": f"Bearer {cluster.client_config.token}"}
    async with contextlib.AsyncExitStack() as stack:
        sessions = (aiohttp.ClientSession(cluster.get_gateway_url(index), headers=headers) for index in range(3))
        yield [GatewayProcess(None, await stack.enter_async_context(session), None) for session in sessions]


async def deploy_everywhere(cluster, gateways, name):
    await deploy_pipeline(cluster, replace(make_pipeline(name, SOURCES), deadline_ms=10_000))

    async def is_open():
        responses = [await gateway.send_request("POST", f"/v1/pipelines/{name}/readings") for gateway in gateways]
        return all(status == 200 for status, _ in responses)

    await wait_until(is_open)


async def post_balanced(gateways, path, start_ns=None):
    """Post every source's readings in order, each request to the next gateway until one answers."""
    targets, start_ns = itertools.cycle(gateways), start_ns or get_next_window_ns()
    for index in itertools.count():
        timestamp_ns = start_ns + index * WINDOW_NS // READINGS_PER_WINDOW
        await asyncio.sleep((timestamp_ns - get_next_window_ns() + WINDOW_NS) / 1e9)
        body = encode_json(make_rows(timestamp_ns, dict.fromkeys(SOURCES, 2 ** (index % READINGS_PER_WINDOW))))
        status = None
        while status != 200:
            with contextlib.suppress(aiohttp.ClientError, TimeoutError):
                status, _ = await next(targets).send_request("POST", path, body, timeout=aiohttp.ClientTimeout(0.3))


@contextlib.asynccontextmanager
async def follow_windows(cluster, name, *senders):
    """Yield a function that checks each window until one that begins after its call."""
    ends = []

    async def check_windows():
        end_ms = get_next_window_ns() // 10**6 + 2 * WINDOW_NS // 10**6
        while not ends or ends[-1] < end_ms:
            result = await asyncio.wait_for(anext(results), TIMEOUT_S)
            statistics = result.metrics["value"]
            assert (result.coverage, statistics.count, statistics.sum) == (1, 4 * len(SOURCES), 15 * len(SOURCES))
            assert not ends or ends[-1] == result.window_start_ms
            ends.append(result.window_end_ms)

    async with (
        ridethrough.connect(cluster.client_config) as client,
        contextlib.aclosing(client.subscribe(name, "root")) as results,
    ):
        tasks = list(map(asyncio.create_task, senders))
        try:
            yield check_windows
        finally:
            for task in tasks:
                task.cancel()


async def wait_for_states(cluster, *expected):
    async with ridethrough.connect(cluster.client_config) as client:

        async def has_states():
            return sorted(item.state for item in (await client.admin.get_status()).gateways.values()) == sorted(
                expected
            )

        await wait_until(has_states)


async def test_no_window_is_lost_when_an_owner_behind_a_load_balancer_fails_and_returns(cluster, gateways):
    await deploy_everywhere(cluster, gateways, "balanced")
    async with follow_windows(cluster, "balanced", post_balanced(gateways, "/v1/pipelines/balanced/readings")) as check:
        await check()
        for index, (action, undo_action) in enumerate(UNDO_ACTIONS.items()):
            await cluster.inject_fault(action, f"gateway:{index}")
            await wait_for_states(cluster, "down", "up", "up")
            await check()
            await cluster.inject_fault(undo_action, f"gateway:{index}")
            await wait_for_states(cluster, "up", "up", "up")
            await check()


async def test_without_placers_a_lost_owner_stops_answers_but_not_a_redundant_sender(cluster, gateways):
    await deploy_everywhere(cluster, gateways, "sharded")
    await deploy_everywhere(cluster, gateways, "redundant")
    path = "/v1/pipelines/redundant/readings?redundant=true"
    async with follow_windows(cluster, "redundant", *(post_balanced([item], path) for item in gateways[:2])) as check:
        await check()
        await post_window(gateways[1], "sharded", get_next_window_ns(), dict.fromkeys(SOURCES, 1))
        await check()
        await cluster.inject_fault("pause", "placer:all", "gateway:0")
        try:
            body = encode_json(make_rows(get_next_window_ns() + WINDOW_NS, dict.fromkeys(SOURCES, 1)))
            request = asyncio.create_task(gateways[1].send_request("POST", "/v1/pipelines/sharded/readings", body))
            await check()
            assert not request.done()
        finally:
            await cluster.inject_fault("resume", "placer:all", "gateway:0")
        status, report = await request
        assert (status, report["accepted"]) == (200, len(SOURCES))


async def test_gateways_that_are_no_members_cover_no_part_of_a_balanced_source(cluster, tmp_path_factory):
    await deploy_pipeline(cluster, replace(make_pipeline("split", "ab"), deadline_ms=10_000))
    async with contextlib.AsyncExitStack() as stack:
        starts = (start_gateway(cluster, tmp_path_factory.mktemp("gateway"), **NON_MEMBER) for _ in range(2))
        first, second = [await stack.enter_async_context(start) for start in starts]
        events, path = await stack.enter_async_context(first.open_stream("split")), "/v1/pipelines/split/readings"
        start_ns = get_next_window_ns() + 5 * WINDOW_NS
        for index, gateway in enumerate((first, second)):
            await gateway.send_request("POST", path, encode_json(make_rows(start_ns + index, {"a": 1, "b": 1})))
        await post_window(first, "split", start_ns, {"a": 1, "b": 1})
        result = (await anext(events))[2]
    assert (result["covered_count"], summarize_metric(result)[0]) == (2, 4)


async def test_gateways_with_released_files_cover_every_window_behind_a_load_balancer(cluster, tmp_path_factory):
    """Their files list only their clients' tokens. One restarts, and is then the same owner."""
    await deploy_pipeline(cluster, replace(make_pipeline("released", SOURCES), deadline_ms=10_000))
    digests = {Role.ADMIN: (hash_token(cluster.client_config.token),)}
    fields, path = NON_MEMBER | {"follows_placer_tokens": False, "token_digests": digests}, "/v1/pipelines/released"
    async with contextlib.AsyncExitStack() as stack:
        allocator = stack.enter_context(contextlib.closing(PortAllocator(None)))
        settings = [(tmp_path_factory.mktemp("gateway"), f"127.0.0.1:{allocator.allocate_port()}") for _ in range(2)]
        starts = (start_gateway(cluster, directory, listen=address, **fields) for directory, address in settings)
        gateways = [await stack.enter_async_context(start) for start in starts]
        start_ns = get_next_window_ns() + 10 * WINDOW_NS
        for gateway, names in zip(gateways, (SOURCES[:6], SOURCES[6:]), strict=True):
            body = encode_json(make_rows(start_ns, dict.fromkeys(names, 1)))
            assert (await gateway.send_request("POST", f"{path}/readings", body))[1]["accepted"] == 6
        async with follow_windows(cluster, "released", post_balanced(gateways, f"{path}/readings", start_ns)) as check:
            await check()
        assert [await item.read_metric("readings_total", outcome="not_owner") for item in gateways] == [0, 0]
        gateways[0].process.kill()
        gateways[0].process.wait()
        restart = start_gateway(cluster, settings[0][0], listen=settings[0][1], **fields)
        gateways[0] = await stack.enter_async_context(restart)
        await gateways[0].send_request("POST", f"{path}/readings")
        await cluster.inject_fault("pause", "placer:all")
        stack.push_async_callback(cluster.inject_fault, "resume", "placer:all")
        for gateway in gateways:

            async def accepts_all(gateway=gateway):
                body = encode_json(make_rows(time.time_ns(), dict.fromkeys(SOURCES, 1)))
                return (await gateway.send_request("POST", f"{path}/readings", body))[1].get("accepted") == len(SOURCES)

            await wait_until(accepts_all)


async def test_an_http_connector_maps_the_json_requests_of_its_pipelines(cluster, gateways):
    await deploy_everywhere(cluster, gateways, "mapped")
    mapping = FieldMapping(source="station.id", timestamp="time", timestamp_unit="ms", value="mw")
    async with ridethrough.connect(cluster.client_config) as client, gateways[0].open_stream("mapped") as events:
        await client.admin.apply_connectors(
            ConnectorDocument((HttpConnector(name="feed", mapping=mapping, pipelines=("mapped",)),))
        )
        start_ns, path = get_next_window_ns() + 5 * WINDOW_NS, "/v1/pipelines/mapped/readings"
        body = encode_json(
            [{"station": {"id": name}, "time": start_ns // 10**6, "mw": 2, "note": ""} for name in SOURCES]
        )

        async def post_mapped():
            response = await gateways[1].send_request("POST", f"{path}?watermark_ns={start_ns + WINDOW_NS}", body)
            return response[0] == 200 and response[1]

        assert (await wait_until(post_mapped))["accepted"] == len(SOURCES)
        assert summarize_metric((await anext(events))[2]) == (len(SOURCES), 2 * len(SOURCES))
        status, response = await gateways[1].send_request("POST", path, encode_json(make_rows(start_ns, {"a": 1})))
        assert status == 400 and "station.id" in response["error"]


async def test_a_source_with_readings_of_one_input_refuses_the_others(cluster, gateways, tmp_path):
    await deploy_everywhere(cluster, gateways, "inputs")
    async with start_gateway(cluster, tmp_path, **NON_MEMBER) as other, other.open_stream("inputs") as events:
        await other.send_request("POST", "/v1/pipelines/inputs/readings")
        start_ns, path = get_next_window_ns() + 2 * WINDOW_NS, "/v1/pipelines/inputs/readings"
        assert (await other.send_request("POST", path, encode_json(make_rows(start_ns, {"a": 1}))))[1]["accepted"] == 1
        body = encode_json(make_rows(start_ns + 1, {"a": 1000}))
        for query in ("?redundant=true", f"?watermark_ns={start_ns + WINDOW_NS}"):
            _, report = await gateways[0].send_request("POST", path + query, body)
            assert (report["accepted"], report["not_owner"], report["refused"]) == (0, 1, [[0, 1]])
            assert "another input" in report["hint"]
        assert await gateways[0].read_metric("readings_total", pipeline="inputs", outcome="not_owner") == 2
        await post_window(gateways[0], "inputs", start_ns, dict.fromkeys(SOURCES[1:], 1))
        await post_window(other, "inputs", start_ns + 1, {"a": 1})
        assert summarize_metric((await anext(events))[2]) == (13, 13)  # so the members' claims have been granted
        report = await post_window(other, "inputs", start_ns + WINDOW_NS, {"a": 1, "b": 1000})
        assert (report["accepted"], report["not_owner"]) == (1, 1)
        await cluster.inject_fault("pause", "placer:all", "c0", "c1")
        try:

            async def is_refused():
                status, response = await other.send_request("POST", path)
                return status == 503 and "cut off" in response["error"]

            await wait_until(is_refused)
        finally:
            await cluster.inject_fault("resume", "placer:all", "c0", "c1")
