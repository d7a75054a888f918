import numpy as np
import pytest

from benchmarks.placement.workloads import FAMILIES
from ridethrough.solver.objective import compute_expected_loss
from ridethrough.solver.planner import plan
from ridethrough.solver.search.coarsening import choose_demand_limits, coarsen_problem
from tests.solver.instances import assert_valid, build_family, build_problem, make_clusters, make_star
from tests.solver.small_problems import make_pipeline


def assert_equivalent(problem, is_selected, coarsening, generator):
    coarse, groups, representatives = coarsening
    assert (is_selected[representatives][groups] == is_selected).all()
    assert (coarse.allowed_classes[groups] == problem.allowed_classes).all()
    clusters = generator.integers(problem.cluster_count, size=coarse.operator_count)
    clusters[~is_selected[representatives]] = -1
    assert (coarse.compute_loads(clusters) == problem.compute_loads(clusters[groups])).all()
    expected = compute_expected_loss(problem, clusters[groups])
    assert compute_expected_loss(coarse, clusters) == pytest.approx(expected, abs=1e-12)


@pytest.mark.parametrize("family", FAMILIES)
def test_coarse_placement_has_the_loss_and_loads_of_its_expansion(family):
    problem = build_family(family)
    is_selected = np.ones(problem.operator_count, bool)
    coarsening = coarsen_problem(problem, is_selected, *choose_demand_limits(problem, problem.capacities, is_selected))
    assert_equivalent(problem, is_selected, coarsening, np.random.default_rng(0))
    assert (coarsening.problem.operator_count < problem.operator_count / 2) == (family != "shared-leaves")


def test_coarsening_is_exact_for_several_restricted_and_partly_selected_pipelines():
    contracted_count = 0
    for seed in range(300):
        generator = np.random.default_rng(seed)
        options = {"is_tree": seed % 2 == 0, "restriction_names": ["c0", "c1", "c2"] if seed % 3 == 0 else ()}
        pipelines = [make_pipeline(generator, 14, name=name, **options) for name in ("first", "second")]
        problem = build_problem(make_clusters([200] * 6), *pipelines)
        is_selected = generator.random(problem.operator_count) < generator.choice([0.9, 1.0])
        coarsening = coarsen_problem(problem, is_selected, *generator.uniform(1, problem.total_demand / 3, 2))
        assert_equivalent(problem, is_selected, coarsening, generator)
        contracted_count += coarsening.problem.operator_count < problem.operator_count
    assert contracted_count > 150


def test_plan_places_a_problem_whose_groups_do_not_fit():
    problem = build_problem(make_clusters([101] * 20), make_star([1] * 2019))
    solution = plan(problem, time_limit=0.3)
    assert (solution.clusters >= 0).all()
    assert_valid(problem, solution.clusters, problem.capacities)
