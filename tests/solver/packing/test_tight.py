import numpy as np
import pytest

from ridethrough.solver.packing.configurations import pack_configurations
from ridethrough.solver.packing.tight import search_ejections, solve_covering
from ridethrough.solver.planner import plan
from tests.solver.instances import assert_valid, plant_problem
from tests.solver.small_problems import find_optimum, make_problem


@pytest.mark.parametrize(("cluster_count", "operators_per_cluster"), [(60, 2), (400, 3)])
def test_few_large_restricted_operators_per_cluster_are_placed(cluster_count, operators_per_cluster):
    problem = plant_problem(1, cluster_count, operators_per_cluster, allowed_count=5)
    clusters = plan(problem, solver="spread", time_limit=0.05).clusters
    assert (clusters >= 0).all()
    assert_valid(problem, clusters, problem.capacities)


@pytest.mark.parametrize(("operators_per_cluster", "allowed_count"), [(2, 15), (3, 5), (4, 3)])
def test_feasible_problems_at_99_percent_utilization_are_placed(operators_per_cluster, allowed_count):
    for seed in range(4):
        problem = plant_problem(seed, 60, operators_per_cluster, allowed_count, utilization=0.99)
        clusters = plan(problem, solver="spread", time_limit=0.05).clusters
        assert (clusters >= 0).all()
        assert_valid(problem, clusters, problem.capacities)


@pytest.mark.parametrize("arguments", [(24, 60, 8, 2), (11, 400, 3, 15)])
def test_clusters_with_very_many_configurations_are_packed_at_99_percent_utilization(arguments):
    problem = plant_problem(*arguments, utilization=0.99)
    clusters = plan(problem, solver="spread", time_limit=0.05).clusters
    assert (clusters >= 0).all()
    assert_valid(problem, clusters, problem.capacities)


@pytest.mark.parametrize("resolution", [2, 1024])
def test_belief_propagation_returns_a_valid_placement_also_if_not_all_operators_fit(resolution):
    complete_count = 0
    for seed in range(150):
        problem, capacities = make_problem(seed)
        clusters = pack_configurations(problem, capacities, np.ones(problem.operator_count, bool), resolution, 4.0, 1)
        assert (problem.compute_loads(clusters) <= capacities).all()
        assert problem.find_runnable(clusters, capacities)[clusters >= 0].all()
        complete_count += (clusters >= 0).all()
    assert 30 < complete_count < 150


def test_both_methods_agree_with_enumeration_on_feasibility():
    outcomes = set()
    for seed in range(150):
        problem, capacities = make_problem(seed)
        is_selected, unplaced = np.ones(problem.operator_count, bool), np.full(problem.operator_count, -1)
        is_feasible = find_optimum(problem, capacities) < np.inf
        outcomes.add(is_feasible)
        for clusters in (
            search_ejections(problem, unplaced, capacities, is_selected, 1_000_000),
            solve_covering(problem, capacities, is_selected, 60.0),
        ):
            assert (clusters is not None) == is_feasible, seed
            if is_feasible:
                assert (clusters >= 0).all()
                assert_valid(problem, clusters, capacities)
    assert outcomes == {False, True}


@pytest.mark.parametrize("cluster_count", [2, 20])
def test_covering_returns_none_above_its_enumeration_limits(cluster_count):
    problem = plant_problem(0, cluster_count, 30)
    assert solve_covering(problem, problem.capacities, np.ones(problem.operator_count, bool), 60.0) is None
