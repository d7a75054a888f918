"""Members 0 and 1 are absent while the others begin a new history, and return while no quorum is live."""

import asyncio
import shutil
from base64 import b64decode

import pytest

from ridethrough.store import wal
from ridethrough.store.base import StoreUnavailableError
from ridethrough.store.directory import MemberDirectory, mark_bootstrap
from ridethrough.store.etcd_api import retry_call
from tests.polling import wait_until
from tests.store.cluster import EtcdCluster

pytestmark = pytest.mark.cluster


async def call_member(cluster, index, method, request):
    async with asyncio.timeout(30):
        endpoint = cluster.members[index].client_url
        return await retry_call(lambda: cluster.api.call_method(endpoint, method, request, timeout=1))


async def assert_member_keys(cluster, expected_keys):
    await cluster.wait_for_state("voter", *cluster.indices)
    for index in cluster.indices:
        response = await call_member(cluster, index, "kv/range", {"key": b"\0", "range_end": b"\0"})
        assert [b64decode(entry["key"]) for entry in response["kvs"]] == expected_keys


async def restart_with_term_increment(cluster, indices, increment):
    await cluster.crash(*indices)
    for index in indices:
        log = MemberDirectory(cluster.get_path(index)).read_log()
        wal.append_hard_state(log, log.hard_state._replace(term=log.hard_state.term + increment))
    await cluster.restart(*indices)


async def write_abandoned_history(cluster, entry_count, term_increment=1 << 55):
    """Write on members 0, 1 and 2 only. By default the term is above any that the clock gives the new history."""
    cluster.config_options["cold_start_timeout_ms"] = 0
    cluster.save_disk(2)
    await cluster.crash(3, 4)
    await restart_with_term_increment(cluster, [0, 1, 2], term_increment)
    for _ in range(entry_count):
        await call_member(cluster, 0, "kv/put", {"key": b"abandoned"})


async def begin_new_history(cluster, cause):
    if cause == "rollback":
        cluster.replace_disk(2, "rolled-back")
    else:
        for index in (2, 3, 4):
            shutil.rmtree(cluster.get_path(index))
            mark_bootstrap(cluster.get_path(index))
    await cluster.restart(2, 3, 4)
    for _ in range(10):
        await call_member(cluster, 3, "kv/put", {"key": b"acknowledged"})


@pytest.mark.parametrize("entry_count", [1, 50])
@pytest.mark.parametrize("cause", ["restore", "rollback"])
async def test_cold_start_keeps_the_current_history(cluster, cause, entry_count):
    await write_abandoned_history(cluster, entry_count)
    await cluster.crash(0, 1, 2)
    await begin_new_history(cluster, cause)
    await cluster.crash(2, 3, 4)
    cluster.config_options["cold_start_timeout_ms"] = 600_000
    cluster.start(*cluster.indices)
    await assert_member_keys(cluster, [b"acknowledged"])


@pytest.mark.parametrize("cause", ["restore", "rollback"])
async def test_abandoned_logs_do_not_complete_the_quorum_of_running_members(cluster, cause, caplog):
    await write_abandoned_history(cluster, 50)
    await cluster.crash(0, 1, 2)
    await begin_new_history(cluster, cause)
    await cluster.crash(2)
    cluster.start(0, 1)
    with pytest.raises(StoreUnavailableError):
        await cluster.open_store(timeout=1.5).get("acknowledged")
    assert [cluster.get_statuses()[index].state for index in (0, 1)] == ["waiting", "waiting"]
    assert "belong to another history" in caplog.text
    cluster.start(2)
    await assert_member_keys(cluster, [b"acknowledged"])


async def test_restore_ignores_previous_members_that_return_before_it(cluster):
    await write_abandoned_history(cluster, 1)
    await cluster.crash(0, 1, 2)
    cluster.start(0, 1)
    cluster.config_options["cold_start_timeout_ms"] = 600_000
    await begin_new_history(cluster, "restore")
    await assert_member_keys(cluster, [b"acknowledged"])
    assert all(any(cluster.get_path(index).glob("etcd-data-*/member/wal/*.wal")) for index in (0, 1))


@pytest.mark.parametrize("cause", ["restore", "rollback"])
async def test_paused_members_discard_an_abandoned_history_that_had_more_cold_starts(cluster, cause):
    if cause == "restore":
        await write_abandoned_history(cluster, 50)
    else:  # No supervisor compares the logs of running members, so this case depends on the clock.
        await write_abandoned_history(cluster, 50, term_increment=0)
        for _ in range(2):
            await restart_with_term_increment(cluster, [0, 1, 2], 0)
    paused_processes = [cluster.find_process(index) for index in (0, 1)]
    for process in paused_processes:
        process.suspend()
    await cluster.crash(2)
    await begin_new_history(cluster, cause)
    for process in paused_processes:
        process.resume()
    await wait_until(lambda: not any(process.is_running() for process in paused_processes), timeout=20)
    await assert_member_keys(cluster, [b"acknowledged"])


async def test_restore_to_more_members_ignores_a_live_quorum_of_the_previous_cluster(tmp_path):
    async with EtcdCluster(tmp_path, 3, cold_start_timeout_ms=0) as cluster:
        await cluster.bootstrap()
        await cluster.crash(2)
        await call_member(cluster, 0, "kv/put", {"key": b"abandoned"})
        for index in (3, 4):
            cluster.members.append(cluster.allocate_member(index))
            cluster.indices.append(index)
            cluster.get_path(index).mkdir()
        await begin_new_history(cluster, "restore")
        await cluster.crash(2, 3, 4)
        await cluster.restart(2, 3, 4)
        for index in (0, 1):  # They now receive the configuration with five members.
            await cluster.crash(index)
            await cluster.restart(index)
        await assert_member_keys(cluster, [b"acknowledged"])


async def test_founder_that_starts_late_keeps_its_identity_and_completes_a_quorum(tmp_path):
    async with EtcdCluster(tmp_path, 3, cold_start_timeout_ms=0) as cluster:
        for index in cluster.indices:
            mark_bootstrap(cluster.get_path(index))
        await cluster.restart(0, 1)
        member_ids = {member.id for member in await cluster.list_members()}
        await cluster.open_store(timeout=20).put("key", b"value")
        await cluster.restart(2)
        await cluster.crash(0, 1, 2)
        await cluster.restart(1, 2)
        assert await cluster.open_store(2, timeout=20).get("key") == b"value"
        assert {member.id for member in await cluster.list_members()} == member_ids
