import math

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.placement.workloads import make_workload
from ridethrough.solver import planner
from ridethrough.solver.jit import compile_kernel, create_random_state
from ridethrough.solver.objective import compute_expected_loss, compute_live_value
from ridethrough.solver.problem import SHED, count_moves
from ridethrough.solver.search.annealing import build_instance
from ridethrough.solver.search.budget import Budget
from ridethrough.solver.search.flows.annealing import SCHEDULE, FlowAnnealer, FlowModel, prefers_flows
from ridethrough.solver.search.flows.costs import compute_exact_costs, compute_group_costs, update_shares
from ridethrough.solver.search.flows.hubs import find_hubs
from tests.solver.instances import assert_valid, build_family, build_problem, fail_clusters


def create_annealer(problem, capacities, clusters, move_limit=None):
    is_selected = clusters != SHED
    instance = build_instance(
        problem,
        capacities,
        is_selected,
        homes=np.full_like(clusters, SHED) if move_limit is None else clusters,
        loss_scale=0.02,
        move_cost=0.0,
        move_limit=move_limit or len(clusters),
        is_visited=is_selected,
    )
    return FlowAnnealer(instance, FlowModel(instance), create_random_state(0))


def sum_cut_weights(problem, clusters):
    """Return the first-order loss by its definition."""
    is_exposed = (problem.cluster_risks[clusters][:, :, None] == np.arange(problem.padding_risk)).any(axis=1)
    return sum(
        problem.risk_hazards[risk] * (1 - compute_live_value(problem, ~row)) for risk, row in enumerate(is_exposed.T)
    )


@compile_kernel
def compute_costs(graph, state, leader, is_exact):
    update_shares(graph, state)
    if is_exact:
        compute_exact_costs(graph, state, leader, 0.0)
    else:
        compute_group_costs(graph, state, leader, 0.0)


@pytest.mark.parametrize("member_count", [1, 6])
def test_costs_of_an_operator_and_of_a_group_of_hubs_equal_the_change_of_the_loss(member_count):
    problem = build_family("mosaic-small")
    clusters = np.random.default_rng(0).integers(problem.cluster_count, size=problem.operator_count)
    annealer = create_annealer(problem, problem.capacities, clusters)
    model, state, members = annealer._model, annealer._flow_state, annealer._model.hub_ranks[:member_count]
    clusters[model.operators[members]] = 5
    assert annealer.estimate_loss(clusters) == pytest.approx(sum_cut_weights(problem, clusters), rel=1e-4)
    state.leaders[:], state.next_members[:] = np.arange(problem.operator_count), -1
    state.leaders[members], state.next_members[members[:-1]] = members[0], members[1:]
    compute_costs(model.graph, state, int(members[0]), member_count > 1)
    costs = state.costs[members[0]] * 0.02 / problem.operator_count
    for target in (0, 6, 31, 59):
        moved = clusters.copy()
        moved[model.operators[members]] = target
        change = sum_cut_weights(problem, moved) - sum_cut_weights(problem, clusters)
        assert costs[target] - costs[5] == pytest.approx(change, rel=1e-3)


def test_a_run_respects_failures_restrictions_and_shed_operators():
    pipeline, inventory = make_workload("sweep", 2)
    operators = [
        replace(item, allowed=("power-1", "region-09")) if index % 7 == 0 else item
        for index, item in enumerate(pipeline.operators)
    ]
    problem = build_problem(inventory, replace(pipeline, operators=tuple(operators)))
    capacities = fail_clusters(problem, "power-0", "power-2")
    start = planner.repair(problem, planner.plan(problem, solver="spread").clusters, capacities)
    assert (start == SHED).any()
    annealer = create_annealer(problem, capacities, start)
    clusters, _ = annealer.run(start, np.zeros(problem.cluster_count), SCHEDULE, Budget(math.inf, work=2e7))
    assert_valid(problem, clusters, capacities)
    assert np.array_equal(clusters == SHED, start == SHED)
    assert compute_expected_loss(problem, clusters) < compute_expected_loss(problem, start)


def test_hard_capacities_hold_the_move_limit():
    problem = build_family("layers")
    start = planner.plan(problem, solver="spread").clusters
    clusters = create_annealer(problem, problem.capacities, start, 50).polish(start, Budget(math.inf, work=1e6))
    assert_valid(problem, clusters, problem.capacities)
    assert 40 <= count_moves(start, clusters) <= 50


def test_named_resources_hold_on_a_workflow():
    pipeline, inventory = make_workload("population", 1)
    generator = np.random.default_rng(0)
    operators = [
        replace(item, demand={"units": item.units, "cpu": round(generator.uniform(0.02, 0.2), 3)})
        for item in pipeline.operators
    ]
    clusters = [replace(item, machines=2, capacity={"units": item.units, "cpu": 2}) for item in inventory.clusters]
    problem = build_problem(replace(inventory, clusters=tuple(clusters)), replace(pipeline, operators=tuple(operators)))
    planner.warm_up()
    solution = planner.plan(problem, time_limit=0.5)
    assert np.bincount(solution.machines, [item.demand["cpu"] for item in operators]).max() <= 1 + 1e-9
    assert solution.expected_loss < 0.9 * planner.plan(problem, solver="greedy").expected_loss


def test_the_bands_of_a_mosaic_are_its_anchors_and_trees_use_the_other_search():
    problem = build_family("mosaic-small")
    hubs = find_hubs(problem, np.ones(problem.operator_count, bool))
    assert problem.flows.importances[hubs.anchors] == pytest.approx([1 / 3] * 3, abs=0.05)
    assert prefers_flows(problem, 1.0) and not prefers_flows(build_family("forest"), 1.0)
