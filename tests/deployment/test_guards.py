"""What a running placer refuses during the operator's procedures."""

import aiohttp
import pytest
from msgspec.structs import replace

import ridethrough
from ridethrough.deployment.credentials import ensure_credentials
from ridethrough.model.config import Role
from ridethrough.model.pipeline import Operator, Output, Pipeline, Source
from ridethrough.testbed.cluster import LocalCluster
from tests.pipelines import make_inventory

pytestmark = pytest.mark.cluster

INVENTORY = make_inventory(2, machines=1)
PIPELINE = Pipeline(
    name="grid",
    window_ms=1000,
    deadline_ms=1000,
    sources=(Source(name="s", rate=1),),
    operators=(Operator(name="root", kind="aggregate", demand=1, sources=("s",)),),
    outputs=(Output(operator="root"),),
)


async def test_the_placer_token_lacks_the_reader_role():
    async with LocalCluster(INVENTORY) as cluster, ridethrough.connect(cluster.client_config) as admin_client:
        await admin_client.admin.deploy(PIPELINE)
        token = ensure_credentials(cluster.directory.credentials_path).tokens[Role.PLACER]
        async with aiohttp.ClientSession(headers={"Authorization": f"Bearer {token}"}) as session:
            expected_statuses = {"/v1/status": 403, "/v1/history": 403, "/metrics": 403, "/v1/coverage": 200}
            for path, expected_status in expected_statuses.items():
                async with session.get(cluster.client_config.placers[0].url + path) as response:
                    assert response.status == expected_status, path
        with pytest.raises(ridethrough.RidethroughError, match="reader role"):
            async with ridethrough.connect(replace(cluster.client_config, token=token)) as client:
                await anext(client.subscribe("grid", "root"))


async def test_a_dry_run_drains_several_workers_together():
    async with LocalCluster(INVENTORY) as cluster, ridethrough.connect(cluster.client_config) as client:
        await client.admin.deploy(PIPELINE)
        for target in ("worker:c0/0", "worker:c1/0"):
            assert (await client.admin.drain(target, dry_run=True)).shed == []
        with pytest.raises(ridethrough.PlacementRefusedError):
            await client.admin.drain("worker:c0/0,worker:c1/0", dry_run=True)
