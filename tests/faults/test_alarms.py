"""Alarms on a running cluster at 100/250 ms, through the crashes of a domain, the leading placer and a gateway."""

import asyncio
import json
import sys
import time

import aiohttp
import numpy as np
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from msgspec.structs import replace

import ridethrough
from ridethrough.model.pipeline import ALARM_OUTPUT, Alarm, Output
from ridethrough.testbed.cluster import ClusterOptions, LocalCluster
from tests.alarms import compute_changes
from tests.faults import test_estimate
from tests.polling import wait_until

pytestmark = pytest.mark.cluster

WINDOW_MS = 100
ALARMS = (
    Alarm(name="fast", output="root", statistic="mean", below=59.9, for_ms=500),
    Alarm(name="slow", output="root", statistic="mean", below=59.9, for_ms=3000),
    Alarm(name="zone", output="leaf-0", statistic="max", above=61, for_ms=500),
)
PIPELINE = replace(
    test_estimate.PIPELINE,
    window_ms=WINDOW_MS,
    deadline_ms=250,
    outputs=(Output("root"), Output("leaf-0", 0.1)),
    analytics=(),
    alarms=ALARMS,
)


class Grid:
    def __init__(self):
        self.frequency, self.sources = 60.0, np.arange(12)
        self.conditions = {}  # of the root's alarms, by the end of each window that enough sources have sent

    async def send_readings(self, producer):
        while True:
            end_ms = (int(time.time() * 1000) // WINDOW_MS + 1) * WINDOW_MS
            count = len(self.sources)
            if count >= 6:
                self.conditions[end_ms] = self.frequency < 59.9
            await producer.send(self.sources, np.full(count, (end_ms - 1) * 10**6), np.full(count, self.frequency))
            await asyncio.sleep(end_ms / 1000 - time.time() + 0.001)
            await producer.advance_watermark(end_ms * 10**6)


async def run_alarms_command(cluster):
    arguments = ["-m", "ridethrough", "alarms", "grid", "--json", "--config", cluster.directory.path / "reader.toml"]
    process = await asyncio.create_subprocess_exec(sys.executable, *arguments, stdout=asyncio.subprocess.PIPE)
    return json.loads((await process.communicate())[0])


async def test_alarms_change_once_at_the_expected_windows_through_failovers():
    grid, posts, results = Grid(), [], {"root": [], ALARM_OUTPUT: []}

    async def receive_change(request):
        posts.append(await request.json())
        return web.Response()

    async def collect_results(client, output):
        async for result in client.subscribe("grid", output):
            results[output].append(result)

    async def wait_for_states(**expected):
        def has_states():
            # A gateway that restarts posts the earlier changes again, so the latest post need not be the state.
            changes = sorted(posts, key=lambda post: post["window_end_ms"])
            return {post["alarm"]: post["state"] for post in changes}.items() >= expected.items()

        await wait_until(has_states, lambda: posts, 30)

    application = web.Application()
    application.router.add_post("/", receive_change)
    async with TestServer(application) as server:
        settings = {0: {"webhooks": [{"url": str(server.make_url("/"))}]}}
        options = ClusterOptions(placer_count=3, gateway_clusters=(None,), gateway_settings=settings)
        async with (
            LocalCluster(test_estimate.INVENTORY, options) as cluster,
            ridethrough.connect(cluster.client_config) as client,
        ):
            await client.admin.deploy(PIPELINE)
            assert (await run_alarms_command(cluster))["slow"] == {"state": "unknown", "since_ms": None}
            async with client.producer("grid") as producer, asyncio.TaskGroup() as group:
                coroutines = [grid.send_readings(producer), *(collect_results(client, name) for name in results)]
                tasks = list(map(group.create_task, coroutines))
                await wait_for_states(fast="clear", slow="clear", zone="clear")
                await wait_until(lambda: not results[ALARM_OUTPUT][-1].provisional)
                grid.frequency = 59.5
                await wait_for_states(fast="active")
                before, failed = await client.admin.get_alarms("grid"), results[ALARM_OUTPUT][-1].cluster
                await cluster.inject_fault("crash", failed.removeprefix("on-"))  # during the run of `slow`
                await wait_for_states(slow="active")
                assert results[ALARM_OUTPUT][-1].cluster != failed
                first_post_count = len(posts)

                await cluster.inject_fault("crash", "placer:leader", "gateway:0")
                printed = await run_alarms_command(cluster)
                assert printed["fast"]["state"] == printed["slow"]["state"] == "active"
                assert printed["zone"] == {"state": "clear", "since_ms": before["zone"].since_ms}
                grid.frequency = 60.0

                async def is_clear():
                    return (await client.admin.get_alarms("grid"))["fast"].state == "clear"

                await wait_until(is_clear)
                await cluster.inject_fault("restart", "gateway:0")
                await wait_for_states(fast="clear", slow="clear")
                grid.sources = np.arange(4)
                await wait_for_states(fast="unknown", slow="unknown", zone="clear")
                grid.frequency, grid.sources = 59.5, np.arange(12)
                await wait_for_states(fast="active", slow="active")
                metrics = await fetch_metrics(cluster, client)
                for task in tasks:
                    task.cancel()
            await wait_for_states(fast="unknown", slow="unknown", zone="unknown")
            assert {item.state for item in (await client.admin.get_alarms("grid")).values()} == {"unknown"}

    assert 'ridethrough_alarm_active{alarm="fast",pipeline="grid"} 1.0' in metrics
    assert 'ridethrough_alarm_active{alarm="zone",pipeline="grid"} 0.0' in metrics
    assert len({post["id"] for post in posts[:first_post_count]}) == first_post_count
    assert len({result.state.start_ms for result in results[ALARM_OUTPUT]}) == 1
    unique = list({post["id"]: post for post in posts}.values())
    assert [post["state"] for post in unique if post["alarm"] == "zone"] == ["clear", "unknown"]
    delivered = {item.window_end_ms for item in results["root"] if item.on_time and item.coverage >= 0.5}
    delivered &= {item.window_end_ms for item in results[ALARM_OUTPUT]}
    for alarm in ALARMS[:2]:
        changes = [post for post in unique if post["alarm"] == alarm.name]
        assert [post["state"] for post in changes] == ["clear", "active", "clear", "unknown", "active", "unknown"]
        assert changes[1]["since_ms"] == printed[alarm.name]["since_ms"]
        # A window that was sent and not delivered may or may not have reached the operator.
        bounds = [grid.conditions, {end_ms: grid.conditions[end_ms] for end_ms in delivered}]
        expected = [compute_changes(conditions, WINDOW_MS, alarm.for_ms) for conditions in bounds]
        for post, *rows in zip(changes[:-1], *expected, strict=True):
            assert min(row[1] for row in rows) <= post["window_end_ms"] <= max(row[1] for row in rows), (post, rows)


async def fetch_metrics(cluster, client):
    index = next(filter(None, await client.admin.get_health(configured_only=True))).index
    async with aiohttp.ClientSession(headers={"Authorization": f"Bearer {cluster.client_config.token}"}) as session:
        return await (await session.get(cluster.client_config.placers[index].url + "/metrics")).text()
