import pytest

from ridethrough import InvalidInputError
from ridethrough.testbed.cluster import ClusterOptions, LocalCluster
from tests.pipelines import make_inventory

pytestmark = pytest.mark.cluster


@pytest.mark.parametrize(("cluster_count", "machine_count"), [(1, 1), (3, 1), (2, 2)])
async def test_store_with_other_machines_is_refused(tmp_path, cluster_count, machine_count):
    async with LocalCluster(make_inventory(2, machines=1), None, tmp_path):
        pass
    with pytest.raises(InvalidInputError, match="another inventory"):
        async with LocalCluster(make_inventory(cluster_count, machines=machine_count), None, tmp_path):
            pass


async def test_worker_index_may_exceed_the_machine_count():
    async with LocalCluster(make_inventory(1, machines=1), ClusterOptions(workers_per_cluster=2)) as cluster:
        assert len((await cluster.inject_fault("crash", "worker:c0/1")).nodes) == 1
        with pytest.raises(InvalidInputError, match="matches no process"):
            await cluster.inject_fault("crash", "worker:c0/2")
