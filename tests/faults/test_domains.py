"""Failures of whole power domains and clusters."""

import pytest
from msgspec.structs import replace

from ridethrough.testbed.history.records import StatusPolled
from ridethrough.testbed.load.profile import LoadProfile
from tests.faults.harness import count_moves, list_down_workers, run_scenario_file
from tests.faults.workload import make_workload

pytestmark = pytest.mark.cluster


async def test_the_roots_domain_is_replaced_after_a_crash_a_pause_and_a_partition(tmp_path):
    pipeline, inventory = make_workload()
    outcome = await run_scenario_file(tmp_path, "root_domain", (pipeline, inventory))
    root = [operator.name for operator in pipeline.operators].index("root")
    for step in outcome.report.steps[::2]:
        epoch = outcome.history.find_current_epoch(step.time)
        assert epoch.find_cluster(epoch.operator_slots[root]) in inventory.find_clusters(step.targets[0])
    assert [fault.action for fault in outcome.report.faults if fault.commit_seconds] == ["crash", "pause", "partition"]


async def test_a_domain_that_fails_during_a_rebalance_is_removed(tmp_path):
    pipeline, inventory = make_workload()
    outcome = await run_scenario_file(tmp_path, "domain_during_rebalance", (pipeline, inventory))
    for step in outcome.report.steps[::2]:
        epoch = outcome.history.find_current_epoch(step.time + 3)  # just before the reversal
        for cluster in inventory.find_clusters(step.targets[0]):
            assert not epoch.incarnations[epoch.get_cluster_slots(cluster)].any()


@pytest.mark.parametrize("utilization", [0.7, 0.97])
async def test_the_loss_of_two_domains_does_not_cascade(tmp_path, utilization):
    pipeline, inventory = make_workload(operator_count=1000, cluster_count=60, machines=1, utilization=utilization)
    outcome = await run_scenario_file(tmp_path, "two_domains", (pipeline, inventory))
    failed = [inventory.clusters[index] for name in ("power-0", "power-3") for index in inventory.find_clusters(name)]
    assert list_down_workers(outcome.get_epoch(9)) == {f"worker:{cluster.name}/0" for cluster in failed}
    # Shedding by value keeps at least the share of the value that the survivors have of the demand.
    live_capacity = sum(cluster.capacity for cluster in inventory.clusters if cluster not in failed)
    demand = sum(operator.demand for operator in pipeline.operators)
    assert all(live_capacity / demand <= point.coverage < 1 for point in outcome.list_points(5, 8))


async def test_a_domain_that_sends_but_receives_nothing_is_replaced_in_time(tmp_path):
    outcome = await run_scenario_file(tmp_path, "inbound_partition")
    assert len(list_down_workers(outcome.get_epoch(4))) == 4
    assert outcome.compute_loss() == 0


async def test_a_replaced_cluster_that_resumes_changes_no_result(tmp_path):
    outcome = await run_scenario_file(tmp_path, "replaced_cluster_resumes")
    assert outcome.report.faults[-1].commit_seconds is not None
    assert outcome.compute_loss(8) == 0


async def test_a_flapping_cluster_causes_fewer_epochs_than_flaps(tmp_path):
    outcome = await run_scenario_file(tmp_path, "flapping_cluster")
    assert len(flap_epochs := outcome.list_epochs(0, 21)) <= 12
    # Earlier stalls of this machine raise the timeout above 0.5 s. A flap that is no failure must then cost nothing.
    assert flap_epochs or outcome.compute_loss(0, 20) == 0
    assert "worker:cluster-001/0" in list_down_workers(outcome.get_epoch(25))
    assert len(outcome.list_epochs(10, 19)) <= 3


async def test_expected_loss_returns_to_its_earlier_level_after_a_heal(tmp_path):
    outcome = await run_scenario_file(tmp_path, "domain_returns")
    polls = sorted(outcome.history.get_records(StatusPolled), key=lambda poll: poll.epoch)
    losses = [poll.expected_losses["torvane"] for poll in polls]
    assert losses[-1] <= 1.03 * losses[0] < max(losses)
    assert outcome.compute_loss(4) == 0


async def test_output_continues_while_only_heartbeats_are_cut(tmp_path):
    outcome = await run_scenario_file(tmp_path, "heartbeats_cut")
    assert outcome.compute_loss() == 0
    assert count_moves(outcome.history.epochs.values()) <= 4  # a repair and a rebalance for each of two faults


async def test_a_moved_classifier_finds_steps_and_ignores_changes_in_coverage(tmp_path):
    pipeline, inventory = make_workload(utilization=0.6)
    load = LoadProfile(silent_share=0.04, incomplete_share=0.02)
    workload = replace(pipeline, window_ms=200), inventory
    outcome = await run_scenario_file(tmp_path, "classifier_moves", workload, load=load)
    start_time = outcome.report.start_time + 7
    results = [item for item in outcome.history.results if item.output == "classifier-0" and item.time > start_time]
    assert len({result.cluster for result in results}) > 1
    assert len({result.state.start_ms for result in results}) == 1, "the baseline has restarted"
    # An input that looks correlated by chance needs up to 56 windows to mature.
    assert not any(result.warming_up for result in results if result.time > start_time + 7)
    assert outcome.report.classifiers.found_count >= 6
