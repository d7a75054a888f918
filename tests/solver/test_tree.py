import numpy as np
import pytest

from benchmarks.placement.tree import compare_with_exact, compute_spare_capacities, make_tree_problem
from benchmarks.placement.workloads import FAMILIES, make_workload
from ridethrough.model.graph import build_graph
from ridethrough.solver.bounds.groups import build_output_group
from ridethrough.solver.bounds.lower_bound import compute_closed_form_bounds
from ridethrough.solver.bounds.relaxation import rank_clusters
from ridethrough.solver.objective import compute_expected_loss
from ridethrough.solver.problem import SHED, Problem
from ridethrough.solver.tree import iterate_tree_placements, solve_tree
from tests.solver.small_problems import make_problem


def test_both_guarantees_hold_against_the_exact_optimum():
    comparisons = [comparison for seed in range(40) if (comparison := compare_with_exact(seed, max_operator_count=9))]
    assert len(comparisons) > 30
    for comparison in comparisons:
        assert comparison.height_guarantee_ratio <= comparison.height + 1e-9
        assert comparison.constant_guarantee_ratio <= np.e


@pytest.mark.parametrize("height", [1, 2, 4, 40])
def test_both_guarantees_hold_against_the_lower_bound_on_large_trees(height):
    for seed in range(15):
        problem = make_tree_problem(np.random.default_rng([seed, height]), 1500, 25, height)
        group = build_output_group(problem, problem.capacities, np.array([0]))
        [bounds] = compute_closed_form_bounds(problem, problem.capacities, [group], np.inf)
        for branch_demand_limit, factor in ((None, height), (16, np.e), (64, np.e)):
            capacities = problem.capacities + compute_spare_capacities(problem, bounds.argmin(), branch_demand_limit)
            loss = compute_expected_loss(problem, solve_tree(problem, capacities, time_limit=0))
            # The closed form samples the value envelope, so it is slightly below the one in the proofs.
            assert loss <= 1.002 * factor * bounds.min(), f"seed {seed}"


@pytest.mark.parametrize("height", [1, 2, 4, 40])
def test_first_candidate_is_optimal_if_only_the_worst_cluster_of_a_path_counts(height):
    """Lemmas 2 and 3, which unlike the guarantees have no slack factor."""
    for seed in range(15):
        problem = make_tree_problem(np.random.default_rng([seed, height]), 1500, 25, height)
        group = build_output_group(problem, problem.capacities, np.array([0]))
        [bounds] = compute_closed_form_bounds(problem, problem.capacities, [group], np.inf)
        capacities = problem.capacities + compute_spare_capacities(problem, bounds.argmin(), None)
        clusters = next(iterate_tree_placements(problem, capacities, np.inf))
        [order], [losses] = rank_clusters(problem, np.arange(problem.cluster_count), clusters[:1])
        path_losses = losses[np.argsort(order)][clusters]
        for operator, consumer in enumerate(problem.primary_consumers):
            path_losses[operator] = max(path_losses[operator], path_losses[consumer])
        assert (clusters != SHED).all()
        assert path_losses @ (problem.flows.importances * problem.is_leaf) <= 1.002 * bounds.min(), f"seed {seed}"


def test_candidates_respect_capacity_and_restrictions_on_any_graph():
    for seed in range(300):
        problem, capacities = make_problem(seed)
        clusters = solve_tree(problem, capacities, time_limit=300)
        assert (problem.find_runnable(clusters, capacities) | (clusters == SHED)).all(), f"seed {seed}"
        assert (problem.compute_loads(clusters) <= capacities).all(), f"seed {seed}"


@pytest.mark.parametrize("family_name", FAMILIES)
def test_every_family_is_placed_completely(family_name):
    pipeline, inventory = make_workload(family_name, seed=8)
    problem = Problem([build_graph(pipeline)], inventory)
    clusters = solve_tree(problem, problem.capacities, time_limit=0)
    assert problem.find_runnable(clusters, problem.capacities).all()
    assert (problem.compute_loads(clusters) <= problem.capacities).all()
