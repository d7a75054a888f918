"""Full and slow disks, emulated by running etcd under a file size limit and under strace."""

import asyncio
import contextlib
import resource
import shutil

import psutil
import pytest

from tests.polling import wait_until
from tests.store.cluster import EtcdCluster, Writer, write_wrapper

pytestmark = pytest.mark.cluster


async def test_member_with_a_full_disk_rejoins_when_space_returns(cluster, monkeypatch):
    async with Writer(cluster) as writer:
        await cluster.move_leadership(0)
        with monkeypatch.context() as patch:
            usage = shutil.disk_usage(cluster.directory)._replace(free=0)
            patch.setattr(shutil, "disk_usage", lambda path: usage)
            cluster.find_process(0).rlimit(resource.RLIMIT_FSIZE, (0, 0))
            await wait_until(lambda: "disk space" in cluster.supervisors[0].detail, cluster.get_statuses)
            await writer.wait_for_commits()
            assert [member.is_learner for member in await cluster.list_members()] == [False] * 5
        await cluster.wait_for_state("voter", 0)
        await cluster.crash(3, 4)


async def test_a_sole_member_completes_a_write_after_a_stall_of_8_seconds(single_member):
    store, process = single_member.open_store(timeout=30), single_member.find_process(0)
    generation = store.generation
    await wait_until(lambda: single_member.supervisors[0].report.voter_indices)
    process.suspend()
    write = asyncio.create_task(store.put("key", b"value"))
    await asyncio.sleep(8)
    process.resume()
    await write
    assert (await store.get("key"), single_member.supervisors[0].report.generation) == (b"value", generation)


async def force_elections(cluster):
    """With slow disks a leader occasionally lasts and commits, and then the timeout rightly stays as it is."""
    while True:
        await asyncio.sleep(5)
        for index, supervisor in cluster.supervisors.items():
            if supervisor.status and supervisor.status.is_leader and (process := cluster.find_process(index)):
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.suspend()
                    try:
                        await asyncio.sleep(1)
                    finally:
                        process.resume()


def has_common_quorum(cluster):
    reports = cluster.get_statuses().values()
    return all(report.has_quorum for report in reports) and len({report.generation for report in reports}) == 1


def create_slow_cluster(directory):
    strace = "strace -D -f -qq -o /dev/null -e trace=fdatasync -e inject=fdatasync:delay_enter=250000:when=8+"
    return EtcdCluster(directory, 3, executable=write_wrapper(directory, f"exec {strace} etcd"))


async def test_cluster_whose_disks_become_slow_keeps_committing(tmp_path):
    """No election is forced. Either a leader lasts or the timeout is extended; a livelock commits about 15 in 60 s."""
    async with create_slow_cluster(tmp_path) as cluster:
        await cluster.bootstrap()
        async with Writer(cluster, timeout=5) as writer:
            await writer.wait_for_commits(40)


async def test_cluster_whose_disks_become_slow_extends_its_election_timeout(tmp_path):
    async with create_slow_cluster(tmp_path) as cluster:
        await cluster.bootstrap()
        configured_timeout_ms = cluster.get_config(0).election_timeout_ms
        writer = Writer(cluster, timeout=5)
        async with asyncio.timeout(None) as recovery_timeout, writer, asyncio.TaskGroup() as group:
            elections = group.create_task(force_elections(cluster))
            await wait_until(
                lambda: any(
                    status.election_timeout_ms > configured_timeout_ms for status in cluster.get_statuses().values()
                ),
                cluster.get_statuses,
            )
            elections.cancel()
            recovery_timeout.reschedule(asyncio.get_running_loop().time() + 60)  # includes the writer's final checks
            # The extension restarts the members, and a call does not continue into their next generation.
            await wait_until(lambda: has_common_quorum(cluster), cluster.get_statuses)


async def test_slow_member_that_requests_leadership_does_not_block_commits(tmp_path):
    strace = "strace -D -f -qq -o /dev/null -e trace=fdatasync -e inject=fdatasync:delay_enter=400000:when=8+"
    async with EtcdCluster(tmp_path, 3) as cluster:
        cluster.start(1, 2)
        cluster.config_options["executable"] = write_wrapper(tmp_path, f"exec {strace} etcd")
        await cluster.restart(0)
        async with Writer(cluster, timeout=5) as writer:
            # At one sync of member 0 per commit, these would take 80 s, which is twice the timeout.
            commits = asyncio.create_task(writer.wait_for_commits(200))
            while not commits.done():
                await cluster.supervisors[0].acquire_leadership()
                await asyncio.sleep(0.05)
            await commits
