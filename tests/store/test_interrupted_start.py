"""Cold starts that follow an earlier start which some member did not complete."""

import asyncio
import subprocess

import pytest

from ridethrough.store.directory import MemberDirectory, mark_bootstrap
from tests.store.cluster import EtcdCluster, write_wrapper

pytestmark = pytest.mark.cluster


async def test_founders_that_never_connected_start_after_a_recursive_chmod(tmp_path):
    async with EtcdCluster(tmp_path, 3) as cluster:
        for index in cluster.indices:
            mark_bootstrap(cluster.get_path(index))
            MemberDirectory(cluster.get_path(index)).bootstrap_if_marked(cluster.get_config(index))
        await asyncio.sleep(0.05)  # longer than the resolution of a file's change time
        for path in map(cluster.get_path, cluster.indices):
            await asyncio.to_thread(subprocess.run, ["chmod", "-R", "g+w", path], check=True)
            assert not MemberDirectory(path).inspect_disk().is_sealed
        await cluster.restart(*cluster.indices)
        await cluster.open_store(timeout=20).put("key", b"value")
        assert await cluster.open_store(2, timeout=20).get("key") == b"value"


async def test_starting_member_that_never_timed_out_does_not_shorten_the_wait(tmp_path):
    async with EtcdCluster(tmp_path, 3, cold_start_timeout_ms=3_600_000) as cluster:
        await cluster.bootstrap()
        await asyncio.sleep(1.5)  # With equal logs, the next cold start selects all three members.
        await cluster.crash(0, 1, 2)
        cluster.save_disk(1)
        marker_path = tmp_path / "start-etcd"
        command = f"while [ ! -e {marker_path} ]; do sleep 0.05; done; exec etcd"
        cluster.config_options["executable"] = write_wrapper(tmp_path, command)
        cluster.start(0)
        del cluster.config_options["executable"]
        await cluster.restart(1, 2)
        await cluster.open_store(1, timeout=20).put("key", b"value")
        await cluster.crash(1, 2)
        cluster.replace_disk(1, "rolled-back")
        marker_path.touch()
        cluster.start(1)
        await asyncio.sleep(4)
        assert cluster.get_statuses()[1].state == "waiting"
        await cluster.restart(2)
        assert await cluster.open_store(2, timeout=20).get("key") == b"value"
