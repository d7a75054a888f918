"""`hold_ms` through the Python producer and through member gateways, one of which crashes."""

import asyncio
import contextlib

import aiohttp
import pytest

import ridethrough
from ridethrough.testbed.cluster import ClusterOptions, LocalCluster
from tests.gateway.encoding import encode_json
from tests.gateway.pipelines import make_rows
from tests.gateway.test_running_members import INVENTORY
from tests.held_values import HoldObserver, make_holding_pipeline

pytestmark = pytest.mark.cluster


async def test_values_are_held_without_watermarks_before_and_after_the_loss_of_a_domain():
    async def send_directly(timestamp_ns, values):
        await producer.send(list(values), [timestamp_ns] * len(values), list(values.values()))

    async def post_readings(timestamp_ns, values):
        url = f"{cluster.get_gateway_url(2)}/v1/pipelines/posted/readings"
        async with session.post(url, data=encode_json(make_rows(timestamp_ns, values))) as response:
            assert response.status in (200, 404, 503), await response.text()  # 404 until it has the deployment

    options = ClusterOptions(
        placer_clusters=(None,),
        gateway_clusters=("c0", "c1", "c2"),
        gateway_settings={index: {"max_lead_ms": 200} for index in range(3)},
    )
    observers = {"direct": HoldObserver(send_directly), "posted": HoldObserver(post_readings)}
    async with contextlib.AsyncExitStack() as stack:
        cluster = await stack.enter_async_context(LocalCluster(INVENTORY, options))
        client = await stack.enter_async_context(ridethrough.connect(cluster.client_config))
        headers = {"Authorization": f"Bearer {cluster.client_config.token}"}
        session = await stack.enter_async_context(aiohttp.ClientSession(headers=headers))
        for name, observer in observers.items():
            await client.admin.deploy(make_holding_pipeline(name))
            stack.callback(asyncio.create_task(observer.record_results(client, name)).cancel)
        producer = await stack.enter_async_context(client.producer("direct"))
        for value in (1, 2, 3):
            if value == 3:
                await cluster.inject_fault("crash", "power-0")
            await asyncio.gather(*(observer.wait_until_held(value) for observer in observers.values()))
