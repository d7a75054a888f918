import pytest_asyncio

from ridethrough.model.inventory import Cluster, Inventory
from ridethrough.testbed.cluster import ClusterOptions, LocalCluster


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def cluster():
    clusters = tuple(Cluster(name=name, machines=1, capacity=100, failure_probability=0.01) for name in ("c0", "c1"))
    async with LocalCluster(
        Inventory(clusters=clusters), ClusterOptions(placer_count=1, gateway_clusters=(None,))
    ) as running:
        yield running
