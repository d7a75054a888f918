import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from ridethrough.model.epoch import CauseKind
from ridethrough.model.pipeline import Operator, Output
from ridethrough.model.reports.operator_report import OperatorPhase, OperatorReport, OperatorRole
from ridethrough.placer.config import PlacerSettings
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.placer.epochs.planned import _plan_preparation
from ridethrough.placer.epochs.specification import Specification
from ridethrough.placer.epochs.verification import InvalidEpochError, verify_epoch
from ridethrough.placer.planning.allocation import Allocator
from ridethrough.placer.planning.measurements import ReportTable
from ridethrough.placer.planning.proposal import Proposal
from ridethrough.placer.planning.standbys import StandbyPlanner
from ridethrough.testbed.workload import make_grid_workload
from ridethrough.transport.messages import OperatorReports
from ridethrough.worker.dataflow.assignment import check_capacity
from tests.epochs import apply_change, list_identities, make_state, replace_epoch_fields
from tests.pipelines import make_inventory, make_pipeline
from tests.placer.planning.test_proposal import make_workload


def make_cpu_workload(seed):
    """Every operator is a classifier, and they use 60% of `cpu`."""
    generator, (pipeline, inventory) = np.random.default_rng(seed), make_workload(seed, utilization=0.6)
    operators = tuple(
        replace(
            item, kind="anomaly", demand={"units": item.units, "cpu": generator.uniform(0.05, 0.25), "memory_mib": 50}
        )
        for item in pipeline.operators
    )
    clusters = tuple(
        replace(item, capacity={"units": 4 * item.units, "cpu": 5, "memory_mib": 5000}) for item in inventory.clusters
    )
    return replace(pipeline, operators=operators), replace(inventory, clusters=clusters)


@pytest.mark.parametrize("settings", [{}, {"repair": False}])
@pytest.mark.parametrize("seed", range(3))
def test_no_machine_is_overloaded_in_a_random_membership_history(seed, settings):
    generator, (pipeline, inventory) = np.random.default_rng(seed), make_cpu_workload(seed)
    state, identities = make_state(pipeline, inventory, **settings), list_identities(inventory)
    cpu = [operator.demand["cpu"] for operator in pipeline.operators]
    for _ in range(15):
        failed = [identity.incarnation for identity in identities if generator.random() < 0.25]
        joined = [item for item in identities if generator.random() < 0.5 and item.incarnation not in failed]
        state = apply_change(state, MembershipChange(failed, joined), **settings)
        assert {check_capacity(state.record, slot) for slot in np.flatnonzero(state.epoch.schedulable)} == {None}
        assert np.bincount(state.epoch.operator_slots + 1, cpu)[1:].max(initial=0) <= 1.00001


@pytest.mark.parametrize("seed", range(3))
def test_a_domain_failure_promotes_standbys_and_moves_no_survivor(seed):
    state = make_state(*make_cpu_workload(seed))
    for clusters in state.domains:
        epoch = apply_change(state, MembershipChange(state.list_members(clusters))).epoch
        is_lost = np.isin(state.clusters, clusters)
        expected = np.where(is_lost, state.epoch.standby_slots, state.epoch.operator_slots)
        assert (epoch.operator_slots == expected).all()
        assert (epoch.primary_starts == state.epoch.number).all() and (epoch.terms[is_lost] == epoch.number).all()


@pytest.mark.parametrize("is_vacated_worker_full", [False, True])
@pytest.mark.parametrize("seed", range(3))
def test_a_moved_survivor_keeps_the_safest_state_that_fits(seed, is_vacated_worker_full, monkeypatch):
    state, repair_slots = make_state(*make_cpu_workload(seed)), Allocator.repair_slots
    epoch, standby_clusters = state.epoch, state.epoch.find_clusters(state.epoch.standby_slots)
    domain = max((item for item in state.domains if standby_clusters[0] in item), key=len)
    [first_cluster, *_] = set(domain) - {standby_clusters[0]}

    def move_survivor(allocator):
        """As on a full fleet, where that avoids shedding."""
        slots = repair_slots(allocator)
        loads = np.bincount(slots, allocator.demands.primary[:, 0], len(epoch.incarnations))
        loads[np.isin(epoch.find_clusters(np.arange(len(loads))), [*domain, state.clusters[0]])] = np.inf
        slots[0] = loads.argmin()
        return slots

    def create_planner(*arguments):
        planner = StandbyPlanner(*arguments)
        planner.free_resources[epoch.operator_slots[0]] *= not is_vacated_worker_full
        return planner

    with monkeypatch.context() as patch:
        patch.setattr("ridethrough.placer.planning.allocation.StandbyPlanner", create_planner)
        patch.setattr(Allocator, "repair_slots", move_survivor)
        state = apply_change(state, MembershipChange(state.list_members([first_cluster])))
    if not is_vacated_worker_full:
        state = apply_change(state, MembershipChange(state.list_members(domain)))
    assert state.epoch.primary_starts[0] > state.epoch.standby_starts[0] == epoch.number


def test_the_commit_and_the_worker_each_refuse_an_overloaded_machine():
    state = make_state(*make_cpu_workload(0))
    overloaded = replace_epoch_fields(
        state.record, machine_demands=(state.record.get_machine_demands() * [30, 1]).ravel()
    )
    with pytest.raises(InvalidEpochError, match="exceeds its cpu"):
        verify_epoch(overloaded, state.specification)
    assert "of cpu exceeds its share 1" in check_capacity(overloaded, state.epoch.operator_slots.item(0))


def adjust_until_stable(state, reports):
    """Return the states of the adjustments that follow `state`."""
    states, change = [state], MembershipChange(cause=CauseKind.ADJUSTMENT)
    while True:
        proposal = Proposal(states[-1], state.specification, change, PlacerSettings(), reports.get_measurements())
        if (clusters := proposal.adjust_placement(checks_standbys=True)) is None:
            return states[1:]
        states.append(proposal.build_state(clusters, states[-1].epoch.number + 1, 0)[0])
        assert len(states) <= 5


def report_cpu(reports, state, amounts, now, incarnation=None):
    """Let each primary's worker, or else `incarnation`, report its entry of `amounts`."""
    messages = {}
    for operator, key in state.specification.operator_keys.items():
        sender = incarnation or state.epoch.incarnations.item(state.epoch.operator_slots[operator])
        report = OperatorReport(*key, OperatorRole.PRIMARY, 2, OperatorPhase.READY, cpu=amounts[operator])
        messages.setdefault(sender, []).append(report)
    for sender, operators in messages.items():
        reports.record_reports(OperatorReports(sender, state.epoch.number, tuple(operators)), state, now)


def assert_promotions_fit(state):
    for clusters in state.domains:
        epoch = apply_change(state, MembershipChange(state.list_members(clusters))).epoch
        is_lost = np.isin(state.clusters, clusters)
        expected = np.where(is_lost, state.epoch.standby_slots, state.epoch.operator_slots)
        assert (epoch.operator_slots == expected)[~state.specification.is_aggregate].all()


@pytest.mark.parametrize("seed", range(3))
def test_understated_demands_end_with_promotions_that_fit_and_then_noise_commits_nothing(seed):
    pipeline, inventory = make_cpu_workload(seed)
    cpu = np.array([0.8 * operator.demand["cpu"] for operator in pipeline.operators])
    operators = (replace(item, demand=item.demand | {"cpu": item.demand["cpu"] / 5}) for item in pipeline.operators)
    state, reports = make_state(replace(pipeline, operators=tuple(operators)), inventory), ReportTable()
    for now in (0, 2, 4):
        report_cpu(reports, state, cpu, now)
    state = adjust_until_stable(state, reports)[-1]
    assert np.bincount(state.epoch.operator_slots, cpu).max() <= 1.00001
    assert_promotions_fit(state)
    generator = np.random.default_rng(seed)
    for now in range(6, 100, 2):
        report_cpu(reports, state, cpu * generator.normal(1, 0.05, len(cpu)), now)
        assert not adjust_until_stable(state, reports)


def test_a_worker_cannot_raise_the_demands_of_other_workers_operators():
    state, reports = make_state(*make_cpu_workload(0)), ReportTable()
    slot, declared = state.epoch.operator_slots.item(0), state.record.get_machine_demands()
    for now in (0, 2, 4):
        report_cpu(reports, state, [0.3] * len(declared), now, state.epoch.incarnations.item(slot))
    demands = adjust_until_stable(state, reports)[-1].record.get_machine_demands()
    assert ((demands != declared).any(axis=1) == (state.epoch.operator_slots == slot)).all()


@pytest.mark.parametrize("seed", range(3))
def test_scarce_memory_warms_the_most_exposed_standbys_and_yields_to_primaries(seed):
    pipeline, inventory = make_cpu_workload(seed)
    memory = 1.5 * 50 * len(pipeline.operators) / len(inventory.clusters)
    clusters = tuple(replace(item, capacity=item.capacity | {"memory_mib": memory}) for item in inventory.clusters)
    state = make_state(pipeline, replace(inventory, clusters=clusters))
    problem, is_warm = state.specification.problem, state.epoch.warm_standbys
    exposures = problem.flows.importances * problem.cluster_hazards[state.clusters]
    assert (state.epoch.standby_slots >= 0).all() and 0.2 < is_warm.mean() <= 0.5
    assert exposures[is_warm].sum() >= 0.9 * np.sort(exposures)[-is_warm.sum() :].sum()
    repaired = apply_change(state, MembershipChange(state.list_members(state.main_domain)))
    assert not repaired.shed_count and repaired.epoch.warm_standbys.sum() < is_warm.sum()


@pytest.mark.parametrize("cpu", [0.12, 0.024])
def test_a_deployment_fills_no_cluster_beyond_the_mean_load_after_a_domain_failure(cpu):
    pipeline, inventory = make_pipeline(), make_inventory(12, 2, {"units": 100, "cpu": 4, "memory_mib": 2600})
    demand = {"cpu": cpu, "memory_mib": 100}
    models = [Operator(f"model-{index}", "anomaly", demand, inputs=("leaf-0",)) for index in range(132)]
    outputs = (*pipeline.outputs, *(Output(model.name, 0.01) for model in models))
    state = make_state(replace(pipeline, operators=(*pipeline.operators, *models), outputs=outputs), inventory)
    empty = apply_change(
        state, MembershipChange(cause="undeploy"), Specification(state.specification.inventory_blob, {}, ())
    )
    proposal = Proposal(
        empty, state.specification, MembershipChange(cause="deploy"), PlacerSettings(solve_time_limit_s=0.3)
    )
    state, _ = proposal.build_state(proposal.solve_placement(), empty.epoch.number + 1, 0)
    surviving_count = len(inventory.clusters) - max(map(len, state.domains))
    assert np.bincount(state.clusters[-len(models) :]).max() <= len(models) / surviving_count
    assert_promotions_fit(state)
    assert state.epoch.warm_standbys.mean() > 0.9


@pytest.mark.parametrize("seed", range(3))
def test_shedding_restarts_no_survivor_of_equal_value(seed):
    _, inventory = make_cpu_workload(seed)
    pipeline, count = make_pipeline(), 3 * sum(cluster.machines for cluster in inventory.clusters) * 9 // 10
    models = [Operator(f"model-{index}", "anomaly", {"cpu": 0.3}, inputs=("leaf-0",)) for index in range(count)]
    outputs = (*pipeline.outputs, *(Output(model.name, 1 / count) for model in models))
    state = make_state(replace(pipeline, operators=(*pipeline.operators, *models), outputs=outputs), inventory)
    repaired = apply_change(state, MembershipChange(state.list_members(state.domains[0])))
    slots, is_survivor = repaired.epoch.operator_slots[-count:], ~np.isin(state.clusters, state.domains[0])[-count:]
    assert count > (slots >= 0).sum() == 3 * repaired.epoch.schedulable.sum()
    assert (slots == state.epoch.operator_slots[-count:])[is_survivor].all()


def test_the_operators_without_a_warm_standby_take_the_best_cluster_and_return_to_it():
    pipeline, inventory = make_pipeline(), make_inventory(12, 1, {"units": 200, "cpu": 8, "memory_mib": 1000})
    demand = {"cpu": 0.1, "memory_mib": 100}
    models = [Operator(f"model-{index}", "anomaly", demand, inputs=("leaf-0",)) for index in range(65)]
    outputs = (*pipeline.outputs, *(Output(item.name, 1 if index >= 16 else 0.01) for index, item in enumerate(models)))
    specification = make_state(
        replace(pipeline, operators=(*pipeline.operators, *models), outputs=outputs), inventory
    ).specification
    empty = Specification(specification.inventory_blob, {}, ())
    state = apply_change(None, MembershipChange(joined=list_identities(inventory)), empty)
    settings, minor = PlacerSettings(solve_time_limit_s=0.3), slice(-65, -49)
    proposal = Proposal(state, specification, MembershipChange(cause="deploy"), settings)
    state, _ = proposal.build_state(proposal.solve_placement(), 2, 0)
    assert np.sum(state.clusters[minor] == 0) == 10 and state.epoch.warm_standbys[-49:].all()
    state = apply_change(state, MembershipChange(state.list_members([0])))
    state = apply_change(state, MembershipChange((), list_identities(inventory)))
    proposal = Proposal(state, specification, MembershipChange(cause=CauseKind.REBALANCE), settings)
    hazards = specification.problem.cluster_hazards
    clusters = proposal.rebalance_placement(np.zeros(1, np.uint8)).clusters
    assert hazards[clusters[minor]].max() <= 2 * hazards[0] < hazards[state.clusters[minor]].max()


def test_a_rebalance_moves_no_minor_operator_that_has_a_warm_standby():
    pipeline, inventory = make_grid_workload(source_count=400, operator_count=200, cluster_count=10, utilization=0.5)
    models = [Operator(f"model-{index}", "anomaly", 1, inputs=("root",)) for index in range(100)]
    outputs = (*pipeline.outputs, *(Output(model.name, 0.01) for model in models))
    state = make_state(replace(pipeline, operators=(*pipeline.operators, *models), outputs=outputs), inventory)
    state = apply_change(state, MembershipChange(state.list_members(state.main_domain)))
    state = apply_change(state, MembershipChange((), list_identities(inventory)))
    settings = PlacerSettings(solve_time_limit_s=0.3)
    proposal = Proposal(state, state.specification, MembershipChange(cause=CauseKind.REBALANCE), settings)
    rebalanced, _ = proposal.build_state(proposal.rebalance_placement(np.zeros(1, np.uint8)), 9, 0)
    assert rebalanced.expected_losses[pipeline.name] < state.expected_losses[pipeline.name]
    assert (rebalanced.epoch.operator_slots == state.epoch.operator_slots)[-len(models) :].all()


def test_a_domain_s_loss_and_return_take_at_most_six_epochs():
    pipeline, inventory = make_grid_workload(source_count=3000, readings_per_second=150_000)
    settings, state = PlacerSettings(solve_time_limit_s=0.3), make_state(pipeline, inventory)
    first_number = state.epoch.number
    for change in (
        MembershipChange(state.list_members(state.main_domain)),
        MembershipChange((), list_identities(inventory)),
    ):
        state = apply_change(state, change)
        assert not adjust_until_stable(state, ReportTable())
        while not state.is_rebalanced:
            proposal = Proposal(state, state.specification, MembershipChange(cause=CauseKind.REBALANCE), settings)
            solution, _, preparation = _plan_preparation(
                state, proposal, proposal.rebalance_placement(np.zeros(1, np.uint8))
            )
            epoch_count = 1 + (preparation is not None)
            state, _ = proposal.build_state(solution, state.epoch.number + epoch_count, 0)
    assert state.epoch.number <= first_number + 6 and state.epoch.learner_slots is None


@pytest.mark.parametrize(
    ("cpu_samples", "memory_samples", "expected"),
    [
        ([0.6, 0.62, 0.58] * 20, [40] * 60, [[600_000, 50_000_000]]),
        ([0.01, 0.01, 0.9] * 20, [40] * 60, []),
        (([0.15] * 8 + [0.19] * 8) * 4, [40] * 64, []),
        ([0.01] * 60, range(50, 650, 10), []),
        ([0.01] * 600, [50 + index / 20 for index in range(600)], []),
        ([0.01] * 60, [*range(50, 150, 10), *[150] * 50], [[pytest.approx(150_000, abs=1e5), 150_000_000]]),
        ([2.0] * 60, [200] * 60, [[1_000_000, 200_000_000]]),
    ],
    ids=["noisy", "spikes", "brief_rise", "leak", "slow_leak", "filling", "above_a_machine"],
)
def test_a_demand_follows_only_sustained_use(cpu_samples, memory_samples, expected):
    state, reports, demands = make_state(*make_cpu_workload(0)), ReportTable(), []
    identity = (*state.specification.operator_keys[0], OperatorRole.PRIMARY, 2, OperatorPhase.READY)
    change = MembershipChange(cause=CauseKind.ADJUSTMENT)
    for index, (cpu, memory) in enumerate(zip(cpu_samples, memory_samples, strict=True)):
        incarnation = state.epoch.incarnations.item(state.epoch.operator_slots[0])
        report = OperatorReport(*identity, cpu=cpu, memory_mib=memory)
        reports.record_reports(OperatorReports(incarnation, 2, (report,)), state, 2 * index)
        proposal = Proposal(state, state.specification, change, PlacerSettings(), reports.get_measurements())
        if (clusters := proposal.adjust_placement(checks_standbys=True)) is not None:
            state, _ = proposal.build_state(clusters, state.epoch.number + 1, 0)
            demands.append(state.record.get_machine_demands()[0].tolist())
    assert len(demands) <= 2 * len(expected)  # the second epoch moves the standby
    assert [demand for demand, _ in itertools.groupby(demands)] == expected and not state.shed_count
