import dataclasses
import itertools
import math

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.placement.workloads import make_workload
from ridethrough.model.pipeline import Output
from ridethrough.solver import planner
from ridethrough.solver.analysis.shortfall import estimate_shortfall
from ridethrough.solver.jit import create_random_state
from ridethrough.solver.objective import compute_expected_loss, compute_live_value
from ridethrough.solver.problem import SHED, count_moves
from ridethrough.solver.search.annealing import Annealer, build_instance
from ridethrough.solver.search.budget import Budget
from ridethrough.solver.search.concessions import SCHEDULE
from ridethrough.solver.search.goal import ShortfallGoal, compute_failure_costs
from ridethrough.testbed.workload import make_grid_workload
from tests.solver.instances import assert_valid, build_problem, fail_clusters, make_clusters, make_layers, make_star


@pytest.fixture(autouse=True, scope="module")
def compile_kernels():
    planner.warm_up()


def get_shortfall(problem, clusters, pipeline=0):
    return estimate_shortfall(problem, clusters, problem.capacities, 0.85, None, pipeline).until_repair


def build_problems(pipeline, inventory):
    return build_problem(inventory, pipeline), build_problem(inventory, replace(pipeline, target_coverage=0.85))


def test_tracked_exposures_equal_the_value_that_each_failure_cuts():
    pipeline, inventory = make_workload("lanes", 3)
    pipelines = [
        replace(pipeline, target_coverage=0.85),
        make_star([5] * 9),
        replace(make_layers(3, 3), target_coverage=0.5),
    ]
    problem = build_problem(inventory, *pipelines)
    start, is_selected = planner.plan(problem, solver="greedy").clusters, np.ones(problem.operator_count, bool)
    goal = ShortfallGoal(problem, is_selected, start)
    options = {"move_cost": 0.0, "move_limit": len(start), "is_visited": is_selected, "loss_scale": goal.loss_scale}
    instance = build_instance(problem, problem.capacities, is_selected, homes=np.full_like(start, SHED), **options)
    annealer = Annealer(dataclasses.replace(instance, goal=goal), create_random_state(1))
    annealer.concede_risks(goal.baseline.excesses > 0)
    clusters = annealer.polish(start, Budget(math.inf, work=3e6), SCHEDULE.temperature)
    assert count_moves(start, clusters) > 100
    expected = []
    for index, risk in itertools.product((0, 2), range(len(problem.risk_survivals))):
        is_live = (problem.cluster_risks[clusters] != risk).all(axis=1)
        expected.append(1 - compute_live_value(problem.isolate_first_outputs(np.array([index])), is_live))
    assert annealer._exposures.risks["exposure"] == pytest.approx(expected, abs=1e-9)
    assert annealer._exposures.control["loss"][0] == pytest.approx(compute_expected_loss(problem, clusters), rel=1e-9)


@pytest.mark.parametrize("classifier_weight", [0.0, 50.0])
def test_a_small_plan_keeps_every_other_cluster_within_the_slack(classifier_weight):
    star = make_star([10] * 20)
    extra = replace(star.operators[0], name="extra", demand=1)
    outputs = (Output("root", 1.0), Output("extra", classifier_weight))
    inventory = make_clusters([102, 100, 100, 100, 100], domain_count=1)
    clusters = [replace(cluster, failure_probability=0.004) for cluster in inventory.clusters[1:]]
    plain, targeted = build_problems(
        replace(star, operators=(*star.operators, extra), outputs=outputs),
        replace(inventory, clusters=(inventory.clusters[0], *clusters)),
    )
    baseline, solution = planner.plan(plain), planner.plan(targeted)
    assert np.bincount(solution.clusters[:20], minlength=5)[1:].max() == 3  # 15% of the value
    assert solution.expected_loss <= 1.15 * baseline.expected_loss
    assert get_shortfall(targeted, solution.clusters) < 1.01 * (1 - 0.99 * 0.998)


def test_a_plan_and_a_rebalance_of_the_grid_lower_the_shortfall_probability():
    plain, targeted = build_problems(*make_grid_workload(4, source_count=3000, operator_count=1500))
    baseline, solution = planner.plan(plain, time_limit=0.5), planner.plan(targeted, time_limit=2.0)
    step = planner.rebalance(targeted, baseline.clusters, targeted.capacities, time_limit=3.0)
    assert count_moves(baseline.clusters, step.clusters) <= planner.STEP_MOVE_LIMIT
    for result in (solution, step):
        assert_valid(targeted, result.clusters, targeted.capacities)
        assert result.expected_loss <= 1.18 * baseline.expected_loss
        assert get_shortfall(targeted, result.clusters) < 0.8 * get_shortfall(plain, baseline.clusters)


def test_rebalancing_ends_also_while_operators_are_shed():
    workload = make_grid_workload(2, source_count=400, operator_count=150, cluster_count=15, utilization=0.85)
    _, problem = build_problems(*workload)
    capacities = fail_clusters(problem, "power-1")
    clusters = planner.repair(problem, planner.plan(problem, time_limit=0.3).clusters, capacities)
    assert (clusters == SHED).any()
    for seed in range(8):
        if (step := planner.rebalance(problem, clusters, capacities, time_limit=0.4, seed=seed)) is None:
            return
        clusters = step.clusters
        assert_valid(problem, clusters, capacities)
    pytest.fail("the rebalance still moves operators after 8 steps")


def test_standbys_protect_the_value_whose_loss_is_a_shortfall():
    # The first leaf has the most expected loss, but only the second is more than 15% of the value.
    star, inventory = make_star([10] * 3, [14, 20, 66]), make_clusters([100] * 6, domain_count=6)
    clusters = [replace(cluster, domains=()) for cluster in inventory.clusters]
    clusters[:3] = [
        replace(cluster, failure_probability=probability)
        for cluster, probability in zip(clusters, (0.02, 0.01, 0.0), strict=False)
    ]
    for problem, expected in zip(
        build_problems(star, replace(inventory, clusters=tuple(clusters))), (0, 1), strict=True
    ):
        assert compute_failure_costs(problem, np.array([0, 1, 2, 2])).argmax() == expected
