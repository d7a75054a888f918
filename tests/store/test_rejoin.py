"""No acknowledged write is lost, whatever disk a member returns with. `Writer` checks that when it exits."""

import asyncio
import random
import shutil

import pytest

from ridethrough.store.base import StoreUnavailableError
from ridethrough.store.config import EtcdMember
from ridethrough.store.etcd_api import cancel_tasks
from ridethrough.store.membership import list_members
from ridethrough.store.supervisor import EtcdSupervisor, mark_bootstrap
from tests.polling import wait_until
from tests.store.cluster import EtcdCluster, Writer, write_wrapper

pytestmark = pytest.mark.cluster


async def assert_all_members_vote(cluster):
    actual = sorted((member.name, member.peer_urls, member.is_learner) for member in await cluster.list_members())
    assert actual == [(member.name, [member.peer_url], False) for member in cluster.members]


async def lose_one_replica(cluster, disk):
    """Stop a cluster so that only members 0, 1 and 2 acknowledged head 2, and then replace the disk of member 2."""
    store = cluster.open_store(timeout=20)
    assert await store.compare_and_swap("head", None, b"1") == b"1"
    await cluster.crash(3, 4)
    cluster.save_disk(2)
    assert await store.compare_and_swap("head", b"1", b"2") == b"2"
    await cluster.crash(0, 1, 2)
    cluster.replace_disk(2, disk)
    return store


async def test_acknowledged_write_is_lost_without_the_safeguard(cluster, monkeypatch):
    async def start_unconditionally(supervisor):
        return "starting"

    store = await lose_one_replica(cluster, "copied")
    monkeypatch.setattr(EtcdSupervisor, "_prepare_start", start_unconditionally)
    await cluster.restart(2, 3, 4)
    assert await store.get("head") == b"1"


@pytest.mark.parametrize("disk", ["empty", "copied"])
async def test_damaged_disk_does_not_complete_a_quorum(cluster, disk):
    store = await lose_one_replica(cluster, disk)
    cluster.config_options["cold_start_timeout_ms"] = 0
    cluster.start(2, 3, 4)
    with pytest.raises(StoreUnavailableError):
        await cluster.open_store(2, timeout=1.5).get("head")
    assert {status.state for status in cluster.get_statuses().values()} == {"waiting"}
    cluster.start(0)
    await cluster.wait_for_state("voter", 0, 2, 3, 4)
    assert await store.get("head") == b"2"


async def test_undetectable_rollback_loses_to_the_most_recent_log(cluster):
    store = await lose_one_replica(cluster, "rolled-back")
    cluster.start(2, 3, 4)
    await asyncio.sleep(1)
    cluster.start(0, 1)
    await cluster.wait_for_state("voter", *cluster.indices)
    assert await store.get("head") == b"2"


async def test_undetectable_rollback_loses_to_a_member_that_is_still_loading(cluster, monkeypatch):
    """Every placer loads for longer than `cold_start_timeout_ms`."""
    run_supervisor = EtcdSupervisor.run

    async def load_and_run(supervisor):
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(supervisor.begin_wait(), 6)
        await run_supervisor(supervisor)

    store = await lose_one_replica(cluster, "rolled-back")
    monkeypatch.setattr(EtcdSupervisor, "run", load_and_run)
    cluster.start(2, 3, 4)
    await asyncio.sleep(2)
    cluster.start(0, 1)
    await cluster.wait_for_state("voter", *cluster.indices)
    assert await store.get("head") == b"2"


async def test_member_that_crashes_during_a_cold_start_finds_its_partners(cluster, monkeypatch):
    """Neither timeout can expire, so the members must see each other while etcd serves no client."""
    monkeypatch.setattr("ridethrough.store.supervisor._COLD_START_TIMEOUT", 600)
    cluster.config_options["cold_start_timeout_ms"] = 600_000
    store = await lose_one_replica(cluster, "intact")
    cluster.start(0, 1, 3, 4)
    cluster.config_options["executable"] = write_wrapper(cluster.directory, "exec sleep 600 #")
    cluster.start(2)
    await cluster.wait_for_state("starting", 0, 1, 2)
    await cluster.crash(2)
    del cluster.config_options["executable"]
    await cluster.restart(2)
    assert await store.get("head") == b"2"


async def test_restored_bootstrap_marks_do_not_found_a_second_cluster(tmp_path):
    async with EtcdCluster(tmp_path, 3, cold_start_timeout_ms=0) as cluster:
        for index in cluster.indices:
            mark_bootstrap(cluster.get_path(index))
            cluster.save_disk(index)
        await cluster.restart(0, 1, 2)
        await cluster.crash(0, 1, 2)
        for index, disk in enumerate(["copied", "copied", "empty"]):
            cluster.replace_disk(index, disk)
        cluster.start(0, 1, 2)
        with pytest.raises(StoreUnavailableError):
            await cluster.open_store(timeout=1.5).get("head")
        assert not list(tmp_path.glob("member-*/etcd-data"))


async def test_rolling_restart_replaces_the_identities_of_damaged_disks_only(cluster):
    previous_ids = {member.id for member in await cluster.list_members()}
    cluster.save_disk(2)
    cluster.save_disk(3)
    async with Writer(cluster.open_store()) as writer:
        for index, disk in enumerate(["intact", "empty", "copied", "rolled-back", "intact"]):
            await cluster.crash(index)
            cluster.replace_disk(index, disk)
            await writer.wait_for_commits()
            await cluster.restart(index)
    await assert_all_members_vote(cluster)
    kept_names = {member.name for member in await cluster.list_members() if member.id in previous_ids}
    assert kept_names - {"placer-3"} == {"placer-0", "placer-4"}  # test_resume.py covers the rolled-back disk.


async def test_copied_disk_gets_a_new_identity_from_a_leader_that_never_saw_its_log(cluster):
    """A leader that remembers the member's log position makes its etcd exit, which would hide a wrong resume."""
    previous_ids = {member.id for member in await cluster.list_members()}
    await cluster.move_leadership(0)
    cluster.save_disk(2)
    await cluster.crash(2)
    cluster.replace_disk(2, "copied")
    await cluster.move_leadership(1)
    await cluster.restart(2)
    assert [member.name for member in await cluster.list_members() if member.id not in previous_ids] == ["placer-2"]


async def test_member_rejoins_over_unix_sockets(tmp_path):
    async with EtcdCluster(tmp_path, 3) as cluster:
        for index, member in enumerate(cluster.members):
            cluster.members[index] = EtcdMember(member.name, f"unixs://localhost:{index}", member.client_url)
            cluster.get_path(index).mkdir()
            for peer in set(cluster.indices) - {index}:
                name = f"localhost:{peer}"
                (cluster.get_path(index) / name).symlink_to(cluster.get_path(peer) / name)
        await cluster.bootstrap()
        async with Writer(cluster.open_store()):
            await cluster.crash(2)
            cluster.get_path(2).joinpath("etcd-state.json").unlink()
            await cluster.restart(2)
            await cluster.crash(1)


async def test_cluster_restarts_after_repeated_power_loss(cluster):
    generator = random.Random(1)
    async with Writer(cluster.open_store(), interval=0) as writer:
        for _ in range(3):
            await cluster.crash(*cluster.indices)
            for index in generator.sample(cluster.indices, 5):
                cluster.start(index)
                await asyncio.sleep(generator.uniform(0, 0.1))
            await writer.wait_for_commits()
        await cluster.wait_for_state("voter", *cluster.indices)
    await assert_all_members_vote(cluster)


async def test_two_members_rejoin_together_with_at_least_four_voters(cluster):
    voter_counts = set()
    async with Writer(cluster.open_store()):
        await cluster.move_leadership(0)
        await cluster.crash(3, 4)
        cluster.replace_disk(3, "empty")
        cluster.replace_disk(4, "empty")
        restart = asyncio.create_task(cluster.restart(3, 4))
        while not restart.done():
            members = await list_members(cluster.api, cluster.members[0].client_url)
            voter_counts.add(sum(not member.is_learner for member in members))
        await restart
    assert {5} <= voter_counts <= {4, 5}
    await assert_all_members_vote(cluster)


@pytest.mark.parametrize("restarted", [[2], [0, 1, 2]], ids=["one", "three"])
async def test_majority_recovers_while_a_minority_stays_down(cluster, restarted):
    cluster.config_options["cold_start_timeout_ms"] = 300
    async with Writer(cluster.open_store()) as writer:
        await cluster.crash(3, 4)
        await writer.wait_for_commits()
        await cluster.crash(*restarted)
        await cluster.restart(*restarted)


async def test_member_that_missed_every_change_of_identity_completes_a_quorum(cluster):
    cluster.config_options["cold_start_timeout_ms"] = 300
    async with Writer(cluster.open_store()):
        await cluster.crash(4)
        for index in range(4):
            await cluster.crash(index)
            cluster.replace_disk(index, "empty")
            await cluster.restart(index)
        await cluster.crash(0, 1, 2, 3)
        await cluster.restart(0, 1, 4)


async def test_member_rejoins_from_a_snapshot_while_a_peer_is_paused(cluster):
    store = cluster.open_store(timeout=20)
    await cluster.move_leadership(0)
    async with Writer(store):
        cluster.find_process(1).suspend()
        await cluster.crash(4)
        for _ in range(115):  # etcd keeps the 5,000 entries before its last snapshot.
            await asyncio.gather(*(store.put("filler", b"") for _ in range(50)))
        cluster.replace_disk(4, "empty")
        await cluster.restart(4)
        cluster.find_process(1).resume()
        await cluster.crash(2, 3)
    await assert_all_members_vote(cluster)


async def test_member_that_dies_as_a_learner_does_not_block_the_others(cluster):
    async with Writer(cluster.open_store()):
        await cluster.crash(3, 4)
        cluster.replace_disk(3, "empty")
        cluster.replace_disk(4, "empty")  # An intact member would resume, and not wait for the learner.
        cluster.start(3)
        await cluster.wait_for_state("learner", 3)
        await cluster.crash(3)
        await cluster.restart(4)
        await cluster.restart(3)
    await assert_all_members_vote(cluster)


@pytest.mark.parametrize("pattern", ["wal/*.wal", "snap/db"])
async def test_corrupt_member_is_rebuilt_after_power_loss(cluster, pattern):
    async with Writer(cluster.open_store()) as writer:
        await cluster.crash(3, 4)  # So the corrupt member has one of the three most recent logs.
        await writer.wait_for_commits()
        await cluster.crash(0, 1, 2)
        (path,) = cluster.get_path(2).glob(f"etcd-data/member/{pattern}")
        with path.open("r+b") as file:
            if path.name == "db":
                file.write(random.Random(1).randbytes(16384))
            else:
                file.seek(file.read(1 << 20).index(b"record/"))
                file.write(b"corrupt")
        await cluster.restart(*cluster.indices)
        await cluster.crash(0, 1)
    await assert_all_members_vote(cluster)


async def test_replacement_at_a_new_address_takes_over_the_name(cluster):
    previous_config = cluster.get_config(4)
    async with Writer(cluster.open_store()):
        await cluster.crash(4)
        previous_path = shutil.move(cluster.get_path(4), cluster.directory / "previous")
        cluster.members[4] = cluster.allocate_member(4)
        await cluster.restart(4)

        previous_supervisor = EtcdSupervisor(previous_config, previous_path)
        task = asyncio.create_task(previous_supervisor.run())
        try:
            await wait_until(lambda: "already running" in previous_supervisor.get_status().detail)
        finally:
            await cancel_tasks([task])
        await cluster.crash(1, 2)
    await assert_all_members_vote(cluster)
