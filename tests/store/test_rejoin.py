"""No acknowledged write is lost, whatever disk a member returns with. `Writer` checks that when it exits."""

import asyncio
import logging
import os
import random

import pytest

from ridethrough.store.base import StoreUnavailableError
from tests.polling import wait_until
from tests.store.cluster import EtcdCluster, Writer, resume_processes, write_wrapper

pytestmark = pytest.mark.cluster

HANGING_ETCD = '[ "$1" = --version ] || exec sleep 600; exec etcd'


async def describe_voters(cluster):
    return sorted((member.name, member.peer_urls, member.is_learner) for member in await cluster.list_members())


def list_expected_voters(cluster):
    return [(member.name, [member.peer_url], False) for member in cluster.members]


async def assert_all_members_vote(cluster):
    assert await describe_voters(cluster) == list_expected_voters(cluster)


async def wait_for_all_voters(cluster):
    async def has_expected_members():
        actual[:] = await describe_voters(cluster)
        return actual == list_expected_voters(cluster)

    actual = []
    await wait_until(has_expected_members, lambda: (actual, cluster.describe_members()))


async def compact_log(cluster):
    """A paused member's socket buffers up to 512 appends. etcd keeps the 5,000 entries before its last snapshot."""
    store = cluster.open_store(timeout=20)
    for _ in range(140):
        await asyncio.gather(*(store.put("filler", b"") for _ in range(50)))


async def test_rolling_restart_gives_every_member_a_new_identity(cluster):
    previous_ids = {member.id for member in await cluster.list_members()}
    cluster.save_disk(2)
    async with Writer(cluster) as writer:
        for index, disk in enumerate(["intact", "empty", "rolled-back", "intact", "intact"]):
            await cluster.crash(index)
            cluster.replace_disk(index, disk)
            await writer.wait_for_commits()
            await cluster.restart(index)
    await wait_for_all_voters(cluster)
    assert previous_ids.isdisjoint(member.id for member in await cluster.list_members())


async def test_cluster_restarts_after_repeated_power_loss(cluster):
    generator = random.Random(1)
    async with Writer(cluster, interval=0) as writer:
        for _ in range(3):
            await cluster.crash(*cluster.indices)
            for index in generator.sample(cluster.indices, 5):
                cluster.start(index)
                await asyncio.sleep(generator.uniform(0, 0.1))
            await writer.wait_for_commits()
    await wait_for_all_voters(cluster)


async def test_member_rejoins_from_a_snapshot_while_a_peer_is_paused(cluster):
    store = cluster.open_store(timeout=20)
    await cluster.move_leadership(0)
    async with Writer(cluster):
        cluster.find_process(1).suspend()
        await cluster.crash(4)
        for _ in range(115):  # etcd keeps the 5,000 entries before its last snapshot.
            await asyncio.gather(*(store.put("filler", b"") for _ in range(50)))
        await cluster.restart(4)
        cluster.find_process(1).resume()
        await cluster.crash(2, 3)
    await assert_all_members_vote(cluster)
    await cluster.restart(2, 3)
    await wait_for_all_voters(cluster)


async def test_a_member_that_missed_a_join_and_a_snapshot_completes_the_quorum(cluster):
    await cluster.move_leadership(0)
    paused_process = cluster.find_process(1)
    paused_process.suspend()
    await cluster.crash(4)
    await compact_log(cluster)
    await cluster.restart(4)
    generation = cluster.supervisors[0].report.generation
    await cluster.crash(2, 3)
    resume_processes([paused_process])
    async with Writer(cluster):
        assert cluster.supervisors[0].report.generation == generation


async def start_hanging_learner(cluster, index):
    cluster.config_options["executable"] = write_wrapper(cluster.directory, HANGING_ETCD)
    cluster.start(index)
    await wait_until(lambda: cluster.find_process(index))


async def test_a_paused_member_regains_its_peer_url_if_the_joining_placer_crashes(cluster):
    async def has_peer_url():
        return any(member.peer_urls == [cluster.members[1].peer_url] for member in await cluster.list_members())

    await cluster.move_leadership(0)
    paused_process = cluster.find_process(1)
    paused_process.suspend()
    await cluster.crash(4)
    await wait_until(lambda: not cluster.supervisors[1].report.has_quorum)
    await start_hanging_learner(cluster, 4)
    assert not await has_peer_url()
    await cluster.crash(4)
    await wait_until(has_peer_url)
    resume_processes([paused_process])


async def test_a_member_that_cannot_receive_its_snapshot_restarts_before_the_quorum_timeout(cluster, caplog):
    caplog.set_level(logging.INFO)
    await cluster.move_leadership(0)
    paused_process = cluster.find_process(1)
    paused_process.suspend()
    await cluster.crash(4)
    await compact_log(cluster)
    await start_hanging_learner(cluster, 4)
    await cluster.crash(2, 4)
    resume_processes([paused_process])
    async with Writer(cluster):
        assert "placer-1: state=stopped it needs a snapshot" in caplog.text


async def test_two_members_rejoin_together_with_a_voter_for_every_placer(cluster):
    voter_counts = set()
    async with Writer(cluster):
        await cluster.crash(3, 4)
        restart = asyncio.create_task(cluster.restart(3, 4))
        while not restart.done():
            voter_counts.add(sum(not member.is_learner for member in await cluster.list_members()))
        await restart
    assert min(voter_counts) == 5
    await wait_for_all_voters(cluster)


@pytest.mark.parametrize("restarted", [[2], [0, 1, 2]], ids=["one", "three"])
async def test_majority_recovers_while_a_minority_stays_down(cluster, restarted):
    async with Writer(cluster) as writer:
        await cluster.crash(3, 4)
        await writer.wait_for_commits()
        await cluster.crash(*restarted)
        await cluster.restart(*restarted)


@pytest.mark.parametrize("state", ["learner", "voter"])
async def test_majority_commits_if_the_quorum_is_lost_during_a_restart(cluster, state):
    async with Writer(cluster) as writer:
        await cluster.move_leadership(1)
        cluster.find_process(4).suspend()
        await cluster.crash(0)
        await writer.wait_for_commits()
        cluster.start(0)
        await cluster.wait_for_state(state, 0)
        cluster.find_process(2).suspend()
        await asyncio.wait_for(writer.wait_for_commits(), 10)


async def test_member_that_dies_as_a_learner_does_not_block_the_others(cluster):
    async with Writer(cluster):
        await cluster.crash(3, 4)
        cluster.start(3)
        await wait_until(lambda: cluster.find_process(3))
        await cluster.crash(3)
        await cluster.restart(4)
        await cluster.restart(3)
    await wait_for_all_voters(cluster)


async def test_paused_members_of_an_earlier_generation_serve_nothing_and_rejoin(cluster):
    await cluster.move_leadership(0)
    old_store = cluster.open_store(timeout=1, follows_generation=False)
    assert await old_store.get("head") is None
    paused_processes = [cluster.find_process(index) for index in (0, 1)]
    for process in paused_processes:
        process.suspend()
    await cluster.crash(2, 3, 4)
    await cluster.restart(2, 3, 4)
    async with Writer(cluster):
        resume_processes(paused_processes)
        with pytest.raises(StoreUnavailableError):
            await old_store.get("head")
        await wait_for_all_voters(cluster)


@pytest.mark.skipif("ETCD_EXECUTABLES" not in os.environ, reason="scripts/test builds the other versions, with Go")
async def test_rolling_upgrade_through_every_minor_version_and_a_full_restart_across_them(tmp_path):
    executables = os.environ["ETCD_EXECUTABLES"].split(os.pathsep)
    async with EtcdCluster(tmp_path, 3, executable=executables[0]) as cluster:
        await cluster.bootstrap()
        async with Writer(cluster) as writer:
            for executable in executables[1:]:
                cluster.config_options["executable"] = executable
                for index in cluster.indices:
                    await cluster.crash(index)
                    await cluster.restart(index)
            for executable in (executables[0], executables[-1]):
                cluster.config_options["executable"] = executable
                await cluster.crash(*cluster.indices)
                await cluster.restart(*cluster.indices)
                await writer.wait_for_commits()
