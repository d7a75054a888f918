"""Real placers fail at exact steps of a commit, which a timeline would hit only by chance."""

import asyncio
import os
from pathlib import Path

import msgspec
import psutil
import pytest
from msgspec.structs import replace

from ridethrough.model.scenario import Action
from ridethrough.testbed.history.records import ChangeAcknowledged
from tests.faults.harness import apply_action, find_placer_processes, list_down_workers, run_script
from tests.polling import wait_until

pytestmark = pytest.mark.cluster

STEPS = ("before_blob", "after_blob", "during_swap", "after_swap", "before_acknowledgement")


@pytest.fixture(autouse=True)
def install_breakpoints(tmp_path, monkeypatch):
    monkeypatch.setenv("BREAKPOINT_DIRECTORY", str(tmp_path))
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parent / "breakpoints"), prepend=os.pathsep)


async def wait_for_stopped_placer(run):
    processes = (await find_placer_processes(run)).items()
    return await wait_until(lambda: [name for name, process in processes if process.status() == psutil.STATUS_STOPPED])


async def test_two_of_five_placers_crash_at_each_step_of_a_commit(tmp_path):
    async def crash_at_each_step(client, run):
        for step in STEPS:
            inventory = await client.admin.get_inventory()
            clusters = tuple(replace(cluster, capacity=cluster.capacity + 1) for cluster in inventory.clusters)
            (tmp_path / f"{step}.json").write_bytes(msgspec.json.encode(replace(inventory, clusters=clusters)))
            healths = sorted(await client.admin.get_health(), key=lambda health: not health.is_store_leader)
            (tmp_path / step).touch()
            request = asyncio.create_task(apply_action(run, Action.APPLY_INVENTORY, file=f"{step}.json"))
            (committer,) = await wait_for_stopped_placer(run)
            other = next(name for health in healths if (name := f"placer:{health.index}") != committer)
            await apply_action(run, Action.CRASH, committer, other)
            await request  # the client retries at another placer
            assert (await client.admin.get_inventory()).clusters == clusters
            await apply_action(run, Action.RESTART, committer, other)
            await run.cluster.wait_until_ready(60)
        return await client.admin.get_history()

    outcome = await run_script(tmp_path, crash_at_each_step)
    assert [entry.cause for entry in outcome.probe_result].count("inventory") == len(STEPS)
    change = outcome.history.get_records(ChangeAcknowledged)[-1]
    assert outcome.list_epochs()[-1].inventory_digest == change.document_digest
    assert outcome.compute_loss() == 0


async def test_the_swap_of_a_leader_that_stalled_past_an_election_is_refused(tmp_path):
    async def stall_leader(client, run):
        async def count_down_workers():
            clusters = (await client.admin.get_status()).clusters.values()
            return sum(cluster.worker_count - cluster.workers_up for cluster in clusters)

        async def has_every_worker():
            return await count_down_workers() == 0

        (tmp_path / "before_swap").touch()
        await apply_action(run, Action.PAUSE, "leaves:machine")
        (leader,) = await wait_for_stopped_placer(run)
        await wait_until(count_down_workers, timeout=10)
        await apply_action(run, Action.RESUME, "leaves:machine")
        await wait_until(has_every_worker)
        await apply_action(run, Action.RESUME, leader)
        return await wait_until(lambda: [path.name for path in tmp_path.glob("swap_*")])

    outcome = await run_script(tmp_path, stall_leader)
    assert outcome.probe_result == ["swap_refused"]
    assert list_down_workers(outcome.list_epochs()[-1]) == set()
