import numpy as np
import pytest

from ridethrough.model.errors import PlacementRefusedError
from ridethrough.solver.joint.instances import find_copied
from ridethrough.solver.joint.planner import plan_pair
from ridethrough.solver.objective import compute_pipeline_losses
from tests.solver.instances import build_problem, make_clusters, make_layers, make_star
from tests.solver.joint import pairs
from tests.solver.small_problems import enumerate_placements


def test_small_problems_agree_with_enumeration():
    gaps, refused_count = [], 0
    for seed in range(1000, 1100):
        problem, capacities = pairs.make_roomy_problem(seed)
        placements, loads, _ = enumerate_placements(problem)
        placements = placements[(loads <= capacities).all(axis=1)]
        if len(placements) == 0:
            refused_count += 1
            with pytest.raises(PlacementRefusedError):
                plan_pair(problem, capacities)
        elif len(placements) < 500:
            solution = pairs.plan_without_time_limit(problem, capacities)
            clusters, coverages = solution.pair.clusters, solution.worst_case_coverages
            assert (clusters >= 0).all()
            assert coverages == pytest.approx(pairs.enumerate_worst_cases(problem, clusters))
            assert solution.expected_losses == pytest.approx(pairs.enumerate_pair_losses(problem, clusters))
            assert solution.primary_losses == pytest.approx(compute_pipeline_losses(problem, clusters[0]))
            assert (solution.primary_losses <= compute_pipeline_losses(problem, clusters[1])).all()
            possible = pairs.enumerate_valid_worst_cases(problem, placements, capacities)
            assert (solution.coverage_bounds >= possible.max(axis=0) - 1e-9).all()
            if (optimum := (possible @ problem.pipeline_weights).max()) > 0:
                gaps.append(optimum - coverages @ problem.pipeline_weights)
    assert refused_count > 0 and len(gaps) >= 25
    assert np.mean(np.array(gaps) < 1e-3) >= 0.85


@pytest.mark.parametrize("has_resources", [False, True])
def test_a_grid_is_protected_near_the_bound(has_resources):
    problem = pairs.make_grid(101, has_resources=has_resources)
    solution = pairs.plan_without_time_limit(problem)
    assert solution.worst_case_coverages == pytest.approx(pairs.enumerate_worst_cases(problem, solution.pair.clusters))
    assert 0.9 * solution.coverage_bounds < solution.worst_case_coverages <= solution.coverage_bounds < 1
    assert solution.expected_losses < solution.primary_losses


def test_the_spare_capacity_copies_the_leaves_with_the_most_value():
    problem = build_problem(make_clusters([31, 31]), make_star([10] * 4, [8, 1, 6, 1]))
    solution = pairs.plan_without_time_limit(problem)
    assert find_copied(problem, solution.pair.clusters).tolist() == [True, False, True, False, True]
    assert solution.worst_case_coverages == pytest.approx([15 / 16])


def test_each_pipeline_and_a_dense_dag_are_protected():
    problem = build_problem(make_clusters([20] * 4), make_star([3] * 4, name="first"), make_layers(3, 4))
    assert pairs.plan_without_time_limit(problem).worst_case_coverages == pytest.approx([1, 1])


def test_a_full_inventory_gets_no_standby_and_no_refusal():
    problem = build_problem(make_clusters([11, 10]), make_star([5] * 4))
    solution = pairs.plan_without_time_limit(problem)
    assert (solution.pair.clusters >= 0).all() and np.array_equal(*solution.pair.clusters)
    assert solution.worst_case_coverages == pytest.approx([0])


def test_an_expired_time_limit_gives_a_valid_placement():
    problem = pairs.make_grid(102)
    pair = plan_pair(problem, time_limit=0.0).pair
    pairs.assert_valid_pair(problem, pair, problem.capacities)
    assert (pair.clusters >= 0).all()


def test_the_bound_counts_an_operator_that_is_confined_to_one_domain():
    problem = build_problem(make_clusters([50] * 4), make_star([1, 1], [3, 1], allowed=[None, ("d0",)]))
    solution = pairs.plan_without_time_limit(problem)
    assert [*solution.coverage_bounds, *solution.worst_case_coverages] == pytest.approx([0.75, 0.75])
