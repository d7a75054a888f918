"""Placers whose etcd versions differ."""

import pytest

from ridethrough.model.placers import StoreReport
from ridethrough.store.etcd.recovery import ClusterView
from ridethrough.store.replica import STORE_FILE
from ridethrough.store.sqlite import SqliteStore
from tests.polling import wait_until
from tests.store.cluster import EtcdCluster, Writer, write_wrapper


def create_view(versions, live_indices=()):
    fields = {"member_indices": tuple(range(len(versions)))}
    reports = {
        index: StoreReport(
            "voter" if index in live_indices else "waiting", index in live_indices, etcd_minor_version=version, **fields
        )
        for index, version in enumerate(versions)
    }
    return ClusterView(0, reports)


@pytest.mark.parametrize(
    ("versions", "expected"),
    [((4, 4, 6), [0, 1]), ((4, 7, 6), [1, 2]), ((4, 5, 6), [0, 1]), ((4, 5, 5), [0, 1, 2]), ((0, 7, 7), [0, 1, 2])],
)
def test_only_adjacent_versions_found_a_generation(versions, expected):
    assert [bootstrap_member.index for bootstrap_member in create_view(versions).select_bootstrap_members()] == expected


@pytest.mark.parametrize(
    ("versions", "expected"), [((6, 4, 4), True), ((4, 6, 6), True), ((6, 4, 5), True), ((5, 4, 4), False)]
)
def test_a_placer_joins_only_members_within_one_minor_version(versions, expected):
    view = create_view(versions, live_indices=(1, 2))
    assert bool(view.describe_version_conflict(view.local)) is expected


@pytest.mark.cluster
async def test_a_much_newer_etcd_is_not_started_and_the_others_keep_committing(tmp_path):
    async with EtcdCluster(tmp_path, 3) as cluster:
        await cluster.restart(0, 1)
        async with Writer(cluster):
            cluster.config_options["executable"] = write_wrapper(tmp_path, "echo etcd Version: 3.99.0")
            cluster.start(2)
            await wait_until(lambda: "3.99 cannot run with" in cluster.supervisors[2].report.stop_reason)
            assert cluster.find_process(2) is None


@pytest.mark.cluster
async def test_the_only_replica_fills_a_generation_that_its_etcd_cannot_join(tmp_path):
    async with EtcdCluster(tmp_path, 3) as cluster:
        await (replica := SqliteStore(cluster.get_path(2) / STORE_FILE)).put("head", b"7-digest")
        await replica.close()
        await cluster.restart(0, 1)
        cluster.config_options["executable"] = write_wrapper(tmp_path, "echo etcd Version: 3.99.0")
        cluster.start(2)
        await wait_until(lambda: cluster.supervisors[0].report.saved_epoch == 7, cluster.describe_members)
