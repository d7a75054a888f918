"""Gateways join, fail, drain and leave on real processes."""

import os
import signal
import subprocess
import sys

import pytest
import pytest_asyncio

from ridethrough.client.connection import connect
from ridethrough.deployment.readiness import wait_for_gateway_drains
from ridethrough.model.inventory import Cluster, FailureDomain, Inventory
from ridethrough.model.pipeline import Operator, Output, Pipeline, Source
from ridethrough.testbed.cluster import ClusterOptions, LocalCluster
from tests.gateway.processes import start_gateway
from tests.polling import wait_until

pytestmark = [pytest.mark.cluster, pytest.mark.asyncio(loop_scope="module")]

SOURCE_COUNT = 60
INVENTORY = Inventory(
    failure_domains=tuple(FailureDomain(name=f"power-{index}", failure_probability=0.01) for index in range(3)),
    clusters=tuple(
        Cluster(name=f"c{index}", machines=1, capacity=100, failure_probability=0.01, domains=(f"power-{index}",))
        for index in range(3)
    ),
)


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def members():
    sources = tuple(Source(name=f"s{index}", rate=10) for index in range(SOURCE_COUNT))
    root = Operator(name="root", kind="aggregate", demand=1, sources=tuple(source.name for source in sources))
    pipeline = Pipeline(
        name="grid",
        window_ms=200,
        deadline_ms=300,
        sources=sources,
        operators=(root,),
        outputs=(Output(operator="root"),),
    )
    options = ClusterOptions(
        placer_clusters=(None,),
        gateway_clusters=("c0", "c1", "c2"),
        gateway_settings={index: {"max_lead_ms": 200} for index in range(3)},
    )
    async with LocalCluster(INVENTORY, options) as cluster, connect(cluster.client_config) as client:
        await client.admin.deploy(pipeline)
        yield cluster, client.admin


async def wait_for_gateways(admin, condition):
    async def get_matching_gateways():
        gateways = (await admin.get_status()).gateways
        return gateways if condition(gateways) else None

    return await wait_until(get_matching_gateways)


async def wait_for_balance(admin):
    def is_balanced(gateways):
        counts = [(item.first_source_count, item.second_source_count) for item in gateways.values()]
        return counts == [(SOURCE_COUNT // 3, SOURCE_COUNT // 3)] * 3

    await wait_for_gateways(admin, is_balanced)

    async def have_workers_joined():
        return all(item.state == "up" for item in (await admin.get_status()).clusters.values())

    await wait_until(have_workers_joined)


async def find_cause(admin, text):
    return next(
        entry.cause
        for entry in sorted(await admin.get_history(), key=lambda entry: -entry.epoch)
        if text in entry.cause
    )


@pytest.mark.parametrize(
    ("index", "fault", "recovery"), [(0, "crash", "restart"), (1, "pause", "resume"), (2, "partition", "heal")]
)
async def test_a_gateway_fails_with_its_domain_and_gets_its_shards_back(members, index, fault, recovery):
    cluster, admin = members
    await wait_for_balance(admin)
    await cluster.inject_fault(fault, f"power-{index}")
    gateways = await wait_for_gateways(admin, lambda gateways: gateways[f"gateway:{index}"].state == "down")
    assert sorted(item.first_source_count for item in gateways.values()) == [0, 30, 30]
    assert gateways[f"gateway:{index}"].cluster == f"c{index}"
    assert f"gateway failed: gateway:{index}" in await find_cause(admin, "gateway failed")
    await cluster.inject_fault(recovery, f"power-{index}")
    await wait_for_balance(admin)


async def test_a_drain_moves_the_shards(members):
    cluster, admin = members
    await wait_for_balance(admin)
    await admin.drain("power-1")
    assert await wait_for_gateway_drains(admin, timeout=60) == []
    drained = (await admin.get_status()).gateways["gateway:1"]
    assert (drained.state, drained.first_source_count, drained.second_source_count) == ("draining", 0, 0)
    command = [sys.executable, "-m", "ridethrough", "status", "--config", cluster.directory.client_config_path]
    assert "gateway:1 draining c1 0 0" in " ".join(subprocess.check_output(command, text=True).split())
    await admin.undrain("power-1")
    await wait_for_balance(admin)


async def test_a_stopped_gateway_hands_its_shards_over_first(members, tmp_path):
    cluster, admin = members
    async with start_gateway(cluster, tmp_path, name="extra") as gateway:
        await wait_for_gateways(admin, lambda items: "extra" in items and items["extra"].first_source_count)
        os.kill(gateway.process.pid, signal.SIGTERM)
        await wait_until(lambda: gateway.process.poll() is not None)
        assert gateway.process.returncode == 0
    left = (await admin.get_status()).gateways["extra"]
    assert (left.state, left.first_source_count, left.second_source_count) == ("down", 0, 0)
    assert (await find_cause(admin, "extra")).endswith("gateway left: extra")


async def test_an_unusable_http_input_is_reported_with_a_sample_and_fails_no_health_check(members, tmp_path):
    async def post_until_reported():
        assert (await gateway.send_request("POST", "/v1/pipelines/grid/readings", b'{"station": "s1"}'))[0] == 400
        return any(sample in text for text in (await admin.get_status()).gateways["faulty"].problems)

    cluster, admin = members
    async with start_gateway(cluster, tmp_path, name="faulty") as gateway:
        await wait_for_gateways(admin, lambda items: "faulty" in items)
        sample = "requests are refused as malformed; sample: line 1: Object missing required field `source`"
        await wait_until(post_until_reported)
        assert sample in (await gateway.wait_for_health(200))["warnings"][0]
        anonymous = (await gateway.send_request("GET", "/healthz", headers={"Authorization": ""}))[1]
        assert "malformed" in str(anonymous) and "sample" not in str(anonymous)
        assert await gateway.read_metric("input_unusable", input="HTTP", reason="malformed") == 1


@pytest.mark.parametrize(
    ("fields", "reason"), [({"name": "gateway:0"}, "give each its own `name`"), ({"cluster": "c9"}, "no cluster 'c9'")]
)
async def test_the_health_check_says_why_a_gateway_is_not_admitted(members, tmp_path, fields, reason):
    cluster, admin = members
    async with start_gateway(cluster, tmp_path, health_status=503, **fields) as gateway:

        async def has_reason():
            return reason in str(await gateway.send_request("GET", "/healthz"))

        await wait_until(has_reason)
        assert gateway.address not in [item.address for item in (await admin.get_status()).gateways.values()]
