"""A member with an intact disk keeps its identity, and completes a quorum at every step of its restart."""

import asyncio
import shutil
from functools import partial

import pytest

from ridethrough.store import resume, supervisor
from ridethrough.store.base import StoreUnavailableError
from ridethrough.store.database import read_applied_index
from ridethrough.store.directory import MemberDirectory
from ridethrough.store.discovery import PeerDiscovery
from ridethrough.store.etcd_api import retry_call
from ridethrough.store.maintenance import fetch_status
from tests.polling import wait_until
from tests.store.cluster import Writer, write_wrapper

pytestmark = pytest.mark.cluster

RESTART_STEPS = {
    "quorum-found": (PeerDiscovery, "wait_for_peers"),
    "directory-prepared": (supervisor.EtcdSupervisor, "_prepare_start"),
    "serving": (supervisor.EtcdSupervisor, "_wait_until_serving"),
}
DATABASE_COMMIT_SECONDS = 0.5  # etcd commits its database every 0.1 s.


async def fetch_member_status(cluster, index):
    return await fetch_status(cluster.api, cluster.members[index].client_url)


@pytest.mark.parametrize("step", RESTART_STEPS)
async def test_intact_majority_commits_if_the_quorum_is_lost_during_a_restart(cluster, monkeypatch, step):
    run_step = getattr(*RESTART_STEPS[step])
    quorum_lost = asyncio.Event()

    async def run_step_and_pause_member(self):
        result = await run_step(self)
        if not quorum_lost.is_set():
            cluster.find_process(2).suspend()
            quorum_lost.set()
        return result

    async with Writer(cluster.open_store(1)) as writer:
        await cluster.move_leadership(1)
        cluster.find_process(4).suspend()
        await cluster.crash(0)
        await writer.wait_for_commits()
        monkeypatch.setattr(*RESTART_STEPS[step], run_step_and_pause_member)
        cluster.start(0)
        await asyncio.wait_for(quorum_lost.wait(), 30)
        assert await cluster.open_store(1, timeout=10).compare_and_swap("key", None, b"1") == b"1"


async def test_resume_requires_a_commit_by_the_other_members(cluster):
    await cluster.crash(0, 1, 2)
    directory = MemberDirectory(cluster.get_path(0))
    with pytest.raises(StoreUnavailableError):
        await resume.prepare_resume(cluster.get_config(0), cluster.api, cluster.members[3].client_url, directory)


async def test_resumed_member_cannot_vote_again_in_the_current_term(cluster):
    await cluster.move_leadership(0)
    await cluster.crash(0)
    await cluster.move_leadership(1)
    term = (await fetch_member_status(cluster, 1)).raft_term
    directory = MemberDirectory(cluster.get_path(0))
    assert directory.read_log().hard_state.term < term
    assert await resume.prepare_resume(cluster.get_config(0), cluster.api, cluster.members[1].client_url, directory)
    log = directory.read_log()
    assert log.hard_state.term >= term
    assert log.hard_state.vote == log.member_id


@pytest.mark.parametrize("leader_index", [0, 1], ids=["same-leader", "new-leader"])
async def test_rolled_back_member_catches_up_from_a_live_quorum(cluster, leader_index):
    async with Writer(cluster.open_store(2)) as writer:
        cluster.save_disk(2)
        await cluster.move_leadership(0)
        await writer.wait_for_commits()
        await cluster.crash(2)
        cluster.replace_disk(2, "rolled-back")
        await cluster.move_leadership(leader_index)
        await cluster.restart(2)
        await cluster.crash(0, 1)


async def assert_member_lacks_key(cluster, index, key):
    response = await cluster.api.call_method(cluster.members[index].client_url, "kv/range", {"key": key}, timeout=20)
    assert "kvs" not in response


@pytest.mark.parametrize("leader_index", [0, 4], ids=["same-term", "new-term"])
async def test_member_discards_a_write_that_an_undetected_rollback_lost(cluster, monkeypatch, leader_index):
    monkeypatch.setattr(supervisor, "_MAX_RESUME_ATTEMPTS", 1)
    cluster.config_options["cold_start_timeout_ms"] = 0
    cluster.save_disk(2)
    await cluster.move_leadership(leader_index)
    await asyncio.sleep(DATABASE_COMMIT_SECONDS)
    await cluster.crash(3, 4)
    await cluster.move_leadership(0)
    await cluster.api.call_method(cluster.members[0].client_url, "kv/put", {"key": b"lost"}, timeout=20)
    await asyncio.sleep(DATABASE_COMMIT_SECONDS)
    await cluster.crash(0, 1, 2)
    cluster.replace_disk(2, "rolled-back")
    await cluster.restart(2, 3, 4)
    await cluster.restart(0)
    await assert_member_lacks_key(cluster, 0, b"lost")


async def test_paused_members_discard_writes_that_an_undetected_rollback_lost(cluster):
    cluster.config_options["cold_start_timeout_ms"] = 0
    await cluster.move_leadership(0)
    cluster.save_disk(2)
    await cluster.crash(3, 4)
    for _ in range(50):
        await cluster.api.call_method(cluster.members[0].client_url, "kv/put", {"key": b"lost"}, timeout=20)
    for index in (0, 1):
        cluster.find_process(index).suspend()
    await cluster.crash(2)
    cluster.replace_disk(2, "rolled-back")
    await cluster.restart(2, 3, 4)
    paused_processes = [cluster.find_process(index) for index in (0, 1)]
    for process in paused_processes:
        process.resume()
    await wait_until(lambda: not any(process.is_running() for process in paused_processes), timeout=20)
    await cluster.wait_for_state("voter", *cluster.indices)
    for index in (0, 1):
        await asyncio.wait_for(retry_call(partial(assert_member_lacks_key, cluster, index, b"lost")), 30)


async def test_cold_start_outlasts_a_partner_that_launches_slowly(cluster):
    cluster.config_options["cold_start_timeout_ms"] = 0
    await cluster.crash(*cluster.indices)
    cluster.start(0, 1)
    cluster.config_options["executable"] = write_wrapper(cluster.directory, "sleep 4; exec etcd")
    cluster.start(2)
    first_process = await wait_until(lambda: cluster.find_process(0))
    await cluster.wait_for_state("voter", 0, 1, 2)
    assert cluster.find_process(0) == first_process


async def test_member_discards_its_data_from_before_a_second_bootstrap(cluster, monkeypatch):
    monkeypatch.setattr(supervisor, "_MAX_RESUME_ATTEMPTS", 1)
    cluster.config_options["cold_start_timeout_ms"] = 0
    await cluster.api.call_method(cluster.members[0].client_url, "kv/put", {"key": b"previous"}, timeout=20)
    await cluster.crash(*cluster.indices)
    for index in range(1, 5):
        shutil.rmtree(cluster.get_path(index))
        supervisor.mark_bootstrap(cluster.get_path(index))
    await cluster.restart(1, 2, 3, 4)
    async with Writer(cluster.open_store(1)) as writer:
        await writer.wait_for_commits(20)
        await cluster.restart(0)
    await assert_member_lacks_key(cluster, 0, b"previous")


async def test_applied_index_matches_what_etcd_reports(single_member):
    await single_member.open_store(timeout=20).put("consistent_index", b"a value, not an index")
    await asyncio.sleep(DATABASE_COMMIT_SECONDS)
    status = await fetch_member_status(single_member, 0)
    await single_member.crash(0)
    assert read_applied_index(single_member.get_path(0) / "etcd-data/member/snap/db") == status.raft_index
