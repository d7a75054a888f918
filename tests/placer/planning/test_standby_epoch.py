import functools
import itertools
from unittest import mock

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.main_job.workloads import keep_aggregates
from benchmarks.placement.workloads import add_machine_resources
from ridethrough import evaluate_placement, plan_placement, repair_placement
from ridethrough.model.documents.placement import Placement, StandbyEpoch, index_placement, index_standby_epoch
from ridethrough.model.epoch import CauseKind
from ridethrough.model.graph import build_graph
from ridethrough.placer.api.status import build_pipeline_statuses
from ridethrough.placer.config import PlacerSettings
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.placer.epochs import planned
from ridethrough.placer.epochs.specification import Specification, compile_pipeline
from ridethrough.placer.epochs.state import State
from ridethrough.placer.epochs.verification import InvalidEpochError, verify_epoch
from ridethrough.placer.ownership.epoch import build_ownership_state
from ridethrough.placer.planning.deadlines import describe_missed_deadlines
from ridethrough.placer.planning.measurements import Measurements
from ridethrough.placer.planning.proposal import Proposal
from ridethrough.solver.joint import failover, steps
from ridethrough.solver.problem import Problem
from ridethrough.solver.what_if import compute_what_if
from ridethrough.testbed.workload import make_grid_workload
from ridethrough.worker.dataflow.assignment import check_capacity
from tests.epochs import apply_change, list_identities, make_empty_state, prepare_repairs, replace_epoch_fields
from tests.solver.joint import pairs

# The pair search of a small problem ends after a fixed number of sweeps.
SETTINGS = PlacerSettings(solver="greedy", solve_time_limit_s=3600.0)
MAX_STEP_COUNT = 10


def make_workload(seed, utilization=0.6, has_resources=False, standby_epoch="always"):
    sizes = {"source_count": 500, "readings_per_second": 50_000, "operator_count": 100, "cluster_count": 10}
    pipeline, inventory = make_grid_workload(seed, **sizes, machines=3, utilization=utilization)
    if has_resources:
        pipeline, inventory = add_machine_resources(pipeline, inventory, seed, machine_count=3)
        capacities = [{**item.capacity, "cpu": round(1.4 * item.capacity["cpu"], 2)} for item in inventory.clusters]
        capacities = [{**capacity, "memory_mib": int(1.3 * capacity["memory_mib"])} for capacity in capacities]
        clusters = (replace(item, capacity=value) for item, value in zip(inventory.clusters, capacities, strict=True))
        inventory = replace(inventory, clusters=tuple(clusters))
    return replace(pipeline, standby_epoch=standby_epoch), inventory


def deploy_pipeline(base, pipeline, settings=SETTINGS, round_trip=0.0):
    pipelines = base.specification.pipelines | {pipeline.name: compile_pipeline(pipeline)}
    specification = Specification(base.specification.inventory_blob, pipelines, ())
    proposal = Proposal(base, specification, MembershipChange(cause="deploy"), settings, Measurements({}, round_trip))
    return proposal.build_state(proposal.solve_placement(), base.epoch.number + 1, 0)[0]


@functools.cache
def make_paired_state(*arguments, **options):
    pipeline, inventory = make_workload(*arguments, **options)
    return deploy_pipeline(make_empty_state(inventory), pipeline)


def rebalance_state(state):
    proposal = Proposal(state, state.specification, MembershipChange(cause=CauseKind.REBALANCE), SETTINGS)
    solution = proposal.rebalance_placement(np.zeros(1, np.uint8))
    return state if solution is None else proposal.build_state(solution, state.epoch.number + 1, 0)[0]


def extend_copies(state, settings=SETTINGS):
    """Return `state` and the result of each step that follows it."""
    change, states = MembershipChange(cause=CauseKind.ADJUSTMENT), [state]
    while len(states) <= MAX_STEP_COUNT:
        proposal = Proposal(state, state.specification, change, settings)
        if (clusters := proposal.adjust_placement(checks_standbys=True)) is None:
            clusters = proposal.extend_copies(np.zeros(1, np.uint8))
        if clusters is None:
            return states
        states.append(state := proposal.build_state(clusters, state.epoch.number + 1, 0)[0])
    raise AssertionError(f"the adjustments have not ended after {MAX_STEP_COUNT} epochs")


def fail_clusters(state, clusters):
    return apply_change(state, MembershipChange(state.list_members(clusters)))


def fail_and_return(state):
    repaired = fail_clusters(state, state.main_domain)
    identities = list_identities(state.specification.inventory)
    joined = [item for item in identities if item.incarnation not in repaired.epoch.incarnations]
    return apply_change(repaired, MembershipChange(joined=joined))


def compute_domain_loss(state, clusters):
    (coverages,) = pairs.enumerate_coverages(
        state.specification.problem, state.pair, np.isin(range(10), clusters)[None]
    )
    return 1 - coverages[0].max()


def get_slots(state):
    return np.array([state.epoch.get_operator_slots(is_secondary) for is_secondary in (False, True)])


def enumerate_worst_case(state):
    problem, pair = state.specification.problem, state.epoch.find_clusters(get_slots(state))
    return pairs.enumerate_worst_cases(problem, pair)[0]


def assert_accepted(state):
    """The commit check has passed already. Every worker must accept the epoch too."""
    slots = np.flatnonzero(state.epoch.schedulable).tolist()
    assert {check_capacity(state.record, slot) for slot in slots} <= {None}


@pytest.fixture(scope="module", params=[False, True], ids=["units", "machine-resources"])
def paired_state(request):
    return make_paired_state(1, has_resources=request.param)


def test_a_deployment_commits_two_epochs_that_survive_any_single_failure(paired_state):
    assert (paired_state.epoch.first_number, paired_state.epoch.number) == (2, 3)
    assert enumerate_worst_case(paired_state) > 0.85
    assert_accepted(paired_state)


def test_an_ownership_commit_has_two_numbers_too(paired_state):
    change = MembershipChange(cause=CauseKind.OWNERSHIP)
    epoch = build_ownership_state(paired_state, change, {}, 4, 0.0)[0].epoch
    assert (epoch.first_number, epoch.number) == (4, 5)


def test_the_copy_of_a_classifier_is_its_warm_standby(paired_state):
    epoch, is_hosted = paired_state.epoch, ~paired_state.specification.is_aggregate
    assert paired_state.record.is_copied[is_hosted].all() and epoch.warm_standbys[is_hosted].all()
    assert np.array_equal(epoch.secondary_slots[is_hosted], epoch.standby_slots[is_hosted])


def test_a_change_that_displaces_nothing_keeps_both_epochs(paired_state):
    successor = apply_change(paired_state, MembershipChange(cause="conflict"))
    assert np.array_equal(get_slots(successor), get_slots(paired_state))
    proposal = Proposal(successor, successor.specification, MembershipChange(cause=CauseKind.ADJUSTMENT), SETTINGS)
    assert proposal.adjust_placement(checks_standbys=True) is None


@pytest.mark.parametrize("fails_machine", [False, True])
@pytest.mark.parametrize("failed_epoch", [0, 1])
def test_the_epoch_whose_root_survives_becomes_the_primary_and_keeps_its_workers(
    paired_state, failed_epoch, fails_machine
):
    slots, epoch = get_slots(paired_state), paired_state.epoch
    root_slot = slots[failed_epoch, paired_state.specification.main_output]
    failed = {epoch.incarnations.item(root_slot)}
    if not fails_machine:
        failed = paired_state.list_members([epoch.find_cluster(root_slot)])
    repaired = apply_change(paired_state, MembershipChange(failed))
    is_live = repaired.epoch.schedulable[slots[1 - failed_epoch]]
    assert np.array_equal(repaired.epoch.operator_slots[is_live], slots[1 - failed_epoch, is_live])
    assert repaired.shed_count == 0 and enumerate_worst_case(repaired) > 0.5
    assert_accepted(repaired)


def test_a_prepared_repair_of_a_pair_equals_the_one_computed_at_the_failure():
    state = make_paired_state(2)
    expected = fail_clusters(state, state.domains[0])
    prepare_repairs(state)
    assert state.list_members(state.domains[0]) in state.prepared_failures
    assert fail_clusters(state, state.domains[0]).record.data == expected.record.data


def test_a_rebalance_restores_the_protection_after_a_return(paired_state):
    returned = fail_and_return(paired_state)
    restored = rebalance_state(returned)
    assert enumerate_worst_case(returned) < enumerate_worst_case(paired_state) - 0.05 < enumerate_worst_case(restored)
    assert_accepted(restored)


def test_the_preparation_of_that_rebalance_announces_the_moves_of_both_epochs(monkeypatch):
    monkeypatch.setattr(planned, "MAX_UNPREPARED_MOVES", 0)
    returned = fail_and_return(make_paired_state(1))
    proposal = Proposal(returned, returned.specification, MembershipChange(cause=CauseKind.REBALANCE), SETTINGS)
    solution, _, preparation = planned._plan_preparation(
        returned, proposal, proposal.rebalance_placement(np.zeros(1, np.uint8))
    )
    prepared = preparation.build_state(preparation.previous_clusters, returned.epoch.number + 1, 0)[0]
    target = proposal.build_state(solution, prepared.epoch.number + 1, 0)[0]
    assert np.array_equal(get_slots(prepared), get_slots(returned))
    assert np.array_equal(
        list(map(prepared.epoch.apply_moves, prepared.epoch.list_expected_moves())), get_slots(target)
    )


def test_a_repair_that_displaces_many_copies_restarts_only_the_top_ones(monkeypatch):
    state = make_paired_state(1)
    is_leaf, counts = state.specification.problem.is_leaf, []
    for limit in (1000, 0):
        monkeypatch.setattr(failover, "_MAX_NEW_LINKS", limit)
        repaired = fail_clusters(state, state.main_domain)
        counts.append(np.sum(repaired.record.is_copied & (state.pair != repaired.pair[1]).all(axis=0) & is_leaf))
        assert repaired.record.is_copied[state.specification.main_output]
        proposal = Proposal(repaired, repaired.specification, MembershipChange(cause=CauseKind.ADJUSTMENT), SETTINGS)
        assert proposal.adjust_placement(checks_standbys=True) is None
    assert counts[0] > counts[1] == 0


def test_steps_restore_the_protection_with_few_links_each_and_without_moving_a_primary(paired_state, monkeypatch):
    monkeypatch.setattr(failover, "_MAX_NEW_LINKS", 0)
    monkeypatch.setattr(steps, "_LINK_TARGET", 40)
    states, problem = extend_copies(fail_and_return(paired_state)), paired_state.specification.problem
    assert enumerate_worst_case(states[-1]) > max(enumerate_worst_case(states[0]) + 0.05, 0.7)
    for before, after in itertools.pairwise(states):
        assert np.array_equal(after.epoch.operator_slots, before.epoch.operator_slots)
        assert steps.count_new_links(problem, before.pair, after.pair) <= 56
        assert_accepted(after)


@pytest.mark.parametrize(("shards", "leaf_weight"), [((), 1), ((("outside",),), 3)])
def test_a_step_counts_the_links_of_gateways_to_a_leaf(monkeypatch, shards, leaf_weight):
    monkeypatch.setattr(steps, "count_new_links", count_links := mock.Mock(wraps=steps.count_new_links))
    state = make_paired_state(1)
    extend_copies(state, replace(SETTINGS, gateway_clusters=shards))
    problem, _, _, weight = count_links.call_args.args
    is_copied, input_counts = state.record.is_copied, np.diff(problem.topology.input_offsets)
    expected_count = input_counts @ is_copied + leaf_weight * np.sum(is_copied & problem.is_leaf)
    assert count_links(problem, state.pair[[0, 0]], state.pair, weight) == expected_count


def test_a_step_creates_the_standby_epoch_of_a_pipeline_that_has_lost_every_copy(paired_state):
    single = State(replace_epoch_fields(paired_state.record, secondary_slots=None), paired_state.specification)
    assert enumerate_worst_case(single) == 0 and enumerate_worst_case(extend_copies(single)[-1]) > 0.5


@pytest.mark.parametrize("has_resources", [False, True])
def test_the_adjustments_of_a_pipeline_with_only_aggregates_end(has_resources):
    pipeline, inventory = make_workload(1, has_resources=has_resources)
    state = deploy_pipeline(make_empty_state(inventory), keep_aggregates(pipeline))
    assert enumerate_worst_case(extend_copies(fail_and_return(state))[-1]) > 0.7


def test_a_preempted_step_changes_nothing(paired_state):
    single = State(replace_epoch_fields(paired_state.record, secondary_slots=None), paired_state.specification)
    proposal = Proposal(single, single.specification, MembershipChange(cause=CauseKind.ADJUSTMENT), SETTINGS)
    assert proposal.extend_copies(np.ones(1, np.uint8)) is None


def test_the_history_counts_no_move_for_an_operator_whose_copy_takes_over():
    state = make_paired_state(1)
    proposal = Proposal(state, state.specification, MembershipChange(state.list_members(state.main_domain)), SETTINGS)
    repaired, entry = proposal.build_state(proposal.repair_placement(), state.epoch.number + 1, 0)
    is_new = get_slots(state) != repaired.epoch.operator_slots
    assert entry.moved_count == is_new.all(axis=0).sum() < is_new[0].sum()


def test_the_copies_avoid_the_domain_that_also_takes_the_gateways():
    (pipeline, inventory), state = make_workload(1), make_paired_state(1)
    domain = max(state.domains, key=lambda clusters: compute_domain_loss(state, clusters))
    shards = ((inventory.clusters[domain[0]].name,), ("outside",), ("outside",))
    informed = deploy_pipeline(make_empty_state(inventory), pipeline, replace(SETTINGS, gateway_clusters=shards))
    assert compute_domain_loss(informed, domain) < compute_domain_loss(state, domain) / 2


def test_a_long_round_trip_shortens_the_paths_or_is_reported():
    pipeline, inventory = make_workload(1, standby_epoch="auto")
    pipeline, empty = replace(pipeline, window_ms=100, deadline_ms=250), make_empty_state(inventory)
    uninformed, informed = (deploy_pipeline(empty, pipeline, round_trip=seconds) for seconds in (0.0, 0.13))
    assert describe_missed_deadlines(uninformed, 0.02) == describe_missed_deadlines(informed, 0.13) == []
    assert "no placement was found" in describe_missed_deadlines(uninformed, 0.13)[0]
    assert enumerate_worst_case(informed) > 0.8
    assert "it cannot be met" in describe_missed_deadlines(informed, 0.3)[0]


def test_a_later_pipeline_takes_the_capacity_of_the_copies():
    state, (pipeline, _) = make_paired_state(3, 0.48), make_workload(3, standby_epoch="never")
    assert state.cluster_loads.sum() > 0.8 * state.epoch.capacities.sum()
    both = deploy_pipeline(state, replace(pipeline, name="later"))
    assert both.shed_count == 0 and not both.is_paired[both.epoch.find_deployment("later").operators].any()
    assert_accepted(both)


def test_an_update_adds_and_removes_the_standby_epoch():
    pipeline, inventory = make_workload(4, standby_epoch="never")
    state = deploy_pipeline(make_empty_state(inventory), pipeline)
    assert state.epoch.secondary_slots is None and state.epoch.number == 2
    state = deploy_pipeline(state, replace(pipeline, standby_epoch="always"))
    assert enumerate_worst_case(state) > 0.85
    assert deploy_pipeline(state, pipeline).epoch.secondary_slots is None


@pytest.mark.parametrize("has_resources", [False, True])
@pytest.mark.parametrize("seed", range(2))
def test_copies_cause_no_shedding_in_a_random_membership_history(seed, has_resources):
    rng, state = np.random.default_rng(seed), make_paired_state(seed, has_resources=has_resources)
    identities, paired_count = list_identities(state.specification.inventory), 0
    for step in range(20):
        failed = [item.incarnation for item in identities if rng.random() < 0.15]
        joined = [item for item in identities if rng.random() < 0.5 and item.incarnation not in failed]
        single = state.replace_record(replace_epoch_fields(state.record, secondary_slots=None))
        state, single = (apply_change(item, MembershipChange(failed, joined)) for item in (state, single))
        assert state.shed_count == 0 or single.shed_count > 0
        state = rebalance_state(state) if step % 7 == 6 else extend_copies(state)[-1] if step % 7 == 3 else state
        paired_count += state.epoch.secondary_slots is not None
        assert_accepted(state)
    assert paired_count >= 10


def test_the_commit_check_counts_both_epochs():
    state = make_paired_state(1)
    slots, is_aggregate = get_slots(state), state.specification.is_aggregate
    cluster_slots = state.epoch.get_cluster_slots(state.cluster_loads.argmin())
    overloaded = np.where(is_aggregate, cluster_slots.start, slots[1]).astype(np.int32)
    with pytest.raises(InvalidEpochError, match="has load"):
        verify_epoch(replace_epoch_fields(state.record, secondary_slots=overloaded), state.specification)
    with pytest.raises(InvalidEpochError, match="warm standby"):
        verify_epoch(replace_epoch_fields(state.record, warm_standbys=None), state.specification)
    is_schedulable = np.arange(30) != np.setdiff1d(slots[1], slots[0])[0]
    with pytest.raises(InvalidEpochError, match="down or drained"):
        verify_epoch(replace_epoch_fields(state.record, schedulable=is_schedulable), state.specification)


def read_placement(state):
    (status,) = build_pipeline_statuses(state).values()
    return msgspec.json.decode(msgspec.json.encode(status), type=Placement)


def test_the_status_has_the_standby_epoch_or_says_that_it_is_missing():
    state = make_paired_state(1)
    placement, names = read_placement(state), np.array(state.epoch.cluster_names)
    assert list(placement.standby_epoch.assignments.values()) == names[state.pair[1]].tolist()
    assert placement.standby_epoch.worst_case_coverage == pytest.approx(enumerate_worst_case(state))
    assert placement.standby_epoch.expected_loss < placement.expected_loss and not placement.is_unprotected
    degraded = read_placement(fail_clusters(state, list(range(6))))
    assert degraded.standby_epoch is msgspec.UNSET and degraded.is_unprotected


def test_the_what_if_table_and_the_offline_repair_follow_the_better_epoch():
    (pipeline, inventory), state = make_workload(1), make_paired_state(1)
    problem, placement = state.specification.problem, read_placement(state)
    for row in compute_what_if(problem, state.clusters, state.epoch.capacities, context=state.repair_context):
        clusters = inventory.find_clusters(row.name)
        (coverages,) = pairs.enumerate_coverages(problem, state.pair, np.isin(np.arange(10), clusters)[None])
        weights = problem.graphs[0].output_weights
        assert row.cut_share == pytest.approx(1 - np.average(coverages[:, :, 0].max(axis=1), weights=weights), abs=1e-9)
        repaired = read_placement(fail_clusters(state, clusters))
        assert repair_placement(pipeline, inventory, placement, [row.name]).assignments == repaired.assignments


def test_a_plan_has_a_standby_epoch_that_an_evaluation_counts():
    pipeline, inventory = make_workload(5)
    placement = plan_placement(pipeline, inventory, solver="greedy", time_limit=3600.0)
    pair = np.array([index(placement, [pipeline], inventory) for index in (index_placement, index_standby_epoch)])
    (worst_case,) = pairs.enumerate_worst_cases(Problem([build_graph(pipeline)], inventory), pair)
    assert placement.standby_epoch.worst_case_coverage == pytest.approx(worst_case) and worst_case > 0.85
    paired, single = (
        evaluate_placement(pipeline, inventory, item)
        for item in (placement, replace(placement, standby_epoch=msgspec.UNSET))
    )
    assert paired.violations == [] and paired.what_if[0].cut_share < 0.2 < single.what_if[0].cut_share
    assert paired.shortfall_probability.until_repair < single.shortfall_probability.until_repair / 2
    crowded = StandbyEpoch(dict.fromkeys(placement.assignments, inventory.clusters[0].name))
    (violation,) = evaluate_placement(pipeline, inventory, replace(placement, standby_epoch=crowded)).violations
    assert violation.startswith(f'cluster "{inventory.clusters[0].name}" has load')
