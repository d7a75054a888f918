"""A majority of the placers lose their disks while workers hold a higher epoch. No number decreases or is reused."""

import shutil

import pytest

from ridethrough.testbed.history.records import ChangeAcknowledged
from ridethrough.testbed.timeline import sleep_until
from tests.faults.harness import list_down_workers, run_scenario_file

pytestmark = pytest.mark.cluster


def check_final_repair(outcome):
    """Return the last acknowledged change and the last epoch, which must follow it and remove the crashed worker."""
    change, epoch = outcome.history.get_records(ChangeAcknowledged)[-1], outcome.list_epochs()[-1]
    crash = [step for step in outcome.report.steps if step.action == "crash"][-1]
    assert outcome.get_epoch(2).number < change.epoch <= outcome.get_epoch(9).number < epoch.number
    assert crash.targets[0] in list_down_workers(epoch)
    assert outcome.compute_loss(9, crash.time - outcome.report.start_time - 1) == 0
    return change, epoch


async def test_two_intact_disks_override_three_old_ones(tmp_path):
    change, epoch = check_final_repair(await run_scenario_file(tmp_path, "majority_old_disks"))
    assert epoch.inventory_digest == change.document_digest


async def test_three_empty_disks_start_no_second_epoch_log_and_recover_from_the_other_two(tmp_path):
    async def get_health(client, run):
        await sleep_until(run.start_time + 17)
        return await client.admin.get_health()

    outcome = await run_scenario_file(tmp_path, "majority_empty_disks", probe=get_health)
    assert [(health.epoch, health.is_ready) for health in outcome.probe_result] == [
        (outcome.get_epoch(2).number, True)
    ] * 5
    assert outcome.list_epochs(2) == []
    assert outcome.compute_loss() == 0


async def test_an_undetectably_rolled_back_majority_continues_from_the_workers_epoch(tmp_path):
    def roll_back_disks(directory):
        """A rollback takes the whole data directory."""
        for path in map(directory.get_placer_path, range(3)):
            shutil.rmtree(path)
            path.with_suffix(".snapshot").rename(path)

    async def roll_back_during_outage(client, run):
        await sleep_until(run.start_time + 10.5)
        roll_back_disks(run.cluster.directory)

    outcome = await run_scenario_file(tmp_path, "majority_rolled_back", probe=roll_back_during_outage)
    _, epoch = check_final_repair(outcome)
    assert list(epoch.drained_targets) == outcome.report.steps[1].targets
    assert outcome.list_log_entries("the store is behind a committed epoch")


async def test_placers_with_old_disks_commit_nothing_until_they_reach_a_worker(tmp_path):
    outcome = await run_scenario_file(tmp_path, "old_disks_without_workers")
    _, epoch = check_final_repair(outcome)
    assert list(epoch.drained_targets) == outcome.report.steps[1].targets
