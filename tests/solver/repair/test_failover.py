import numpy as np
import pytest
from scipy.optimize import linprog
from scipy.sparse import eye_array, vstack

from ridethrough.solver.objective import compute_expected_loss, compute_live_value
from ridethrough.solver.planner import compute_what_if, plan, repair
from tests.solver.instances import assert_valid, build_family, build_problem, fail_clusters, make_clusters, make_star
from tests.solver.small_problems import make_inventory, make_pipeline

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")


def place_greedily(problem):
    return plan(problem, solver="greedy", time_limit=0).clusters


@pytest.mark.parametrize("seed", range(40))
def test_any_sequence_of_capacities_gives_valid_deterministic_idempotent_repairs(seed):
    generator = np.random.default_rng(seed)
    names = [f"c{index}" for index in range(6)] if seed % 2 else ()
    pipelines = [
        make_pipeline(generator, generator.integers(1, 30), name=name, restriction_names=names, max_demand=9)
        for name in "ab"
    ]
    problem = build_problem(make_inventory(generator, generator.integers(5, 60, 6)), *pipelines)
    clusters = generator.integers(-1, 6, problem.operator_count)  # overloaded, disconnected and not allowed
    for _ in range(6):
        capacities = problem.capacities * generator.choice([0, 1, 2, 2], 6) // 2
        previous, unchanged = clusters, clusters.copy()
        clusters = repair(problem, previous, capacities)
        assert_valid(problem, clusters, capacities)
        assert np.array_equal(previous, unchanged)
        assert np.array_equal(clusters, repair(problem, previous, capacities))
        assert repair(problem, clusters, capacities) is clusters


@pytest.mark.parametrize("family", ["deep-chains", "wide", "skewed", "shared-leaves", "many-paths"])
def test_domain_failure_sheds_nothing_and_moves_at_most_a_tenth_of_the_operators(family):
    problem = build_family(family)
    previous = place_greedily(problem)
    for domain in range(5):
        capacities = fail_clusters(problem, f"power-{domain}")
        clusters, unrefined = (repair(problem, previous, capacities, refine=refine) for refine in (True, False))
        assert_valid(problem, clusters, capacities)
        assert (clusters >= 0).all()
        assert np.count_nonzero((capacities[previous] > 0) & (clusters != previous)) <= problem.operator_count / 10
        assert compute_expected_loss(problem, clusters) < 1.001 * compute_expected_loss(problem, unrefined)


@pytest.mark.parametrize("family", ["skewed", "forest"])
def test_displaced_unrestricted_sibling_leaves_stay_together(family):
    problem = build_family(family)
    previous = place_greedily(problem)
    for domain in range(5):
        capacities = fail_clusters(problem, f"power-{domain}")
        leaves = np.flatnonzero(problem.is_leaf & (capacities[previous] == 0))
        consumers, clusters = problem.primary_consumers[leaves], repair(problem, previous, capacities)[leaves]
        assert len(set((consumers * problem.cluster_count + clusters)[clusters >= 0])) <= 1.5 * len(set(consumers))


def test_machine_failure_moves_few_operators():
    problem = build_family("skewed")
    previous = place_greedily(problem)
    capacities = problem.capacities.copy()
    capacities[previous[-1]] = capacities[previous[-1]] * 19 // 20
    clusters = repair(problem, previous, capacities)
    assert_valid(problem, clusters, capacities)
    assert (clusters >= 0).all() and clusters[-1] == previous[-1]
    assert 0 < np.count_nonzero(clusters != previous) <= 20


@pytest.mark.parametrize(("family", "domain_count"), [("tight", 1), ("tight", 3), ("forest", 3), ("deep-random", 2)])
def test_shedding_keeps_99_percent_of_the_linear_programming_bound_and_is_undone(family, domain_count):
    problem = build_family(family)
    capacities = fail_clusters(problem, *(f"power-{index}" for index in range(domain_count)))
    clusters = repair(problem, place_greedily(problem), capacities)
    identity = eye_array(problem.operator_count, format="csr")
    bound = -linprog(
        -problem.flows.importances * problem.is_leaf,
        A_ub=vstack([identity - identity[problem.primary_consumers], problem.demands[None]]),
        b_ub=np.append(np.zeros(problem.operator_count), capacities.sum()),
        bounds=(0, 1),
    ).fun
    assert_valid(problem, clusters, capacities)
    assert problem.demands[clusters >= 0].sum() >= 0.97 * capacities.sum()
    assert 0.99 * bound <= compute_live_value(problem, clusters >= 0) < 1
    assert (repair(problem, clusters, problem.capacities) >= 0).all()


def test_valuable_displaced_operator_evicts_a_survivor():
    problem = build_problem(make_clusters([11, 5]), make_star([5, 5, 5], [1, 2, 10]))
    assert repair(problem, np.array([0, 0, 1, 0]), np.array([11, 0])).tolist() == [-1, 0, 0, 0]


def test_large_displaced_operator_displaces_small_survivors_instead_of_shedding():
    problem = build_problem(make_clusters([10, 10, 10]), make_star([9, 2, 2, 2, 2]))
    clusters = repair(problem, np.array([2, 0, 0, 1, 1, 0]), np.array([10, 10, 0]))
    assert (clusters >= 0).all()
    assert_valid(problem, clusters, [10, 10, 0])


@pytest.mark.parametrize(("weight", "expected"), [(0.5, [0, 0, -1, -1]), (2.0, [-1, -1, 0, 0])])
def test_the_pipeline_with_more_weight_keeps_the_capacity(weight, expected):
    problem = build_problem(make_clusters([6, 6]), make_star([5], name="a"), make_star([5], name="b", weight=weight))
    assert repair(problem, np.array([0, 0, 1, 1]), np.array([6, 0])).tolist() == expected


def test_total_outage_sheds_everything_and_recovers():
    problem = build_problem(make_clusters([6, 6]), make_star([5, 5], [1, 0]))
    clusters = repair(problem, np.array([0, 1, 0]), np.array([0, 0]))
    assert clusters.tolist() == [-1, -1, -1]
    assert repair(problem, clusters, problem.capacities).tolist() == [0, 1, 0]


def test_what_if_ranks_the_cut_value_and_reports_what_cannot_be_placed_again():
    pipeline = make_star([4, 4, 4], [5, 3, 2], allowed=[None, None, ("c2",)])
    problem = build_problem(make_clusters([20, 20, 20]), pipeline)
    rows = compute_what_if(problem, np.array([0, 1, 2, 0]), problem.capacities)
    assert [
        (row.name, row.operator_count, round(row.cut_share, 9), row.shed_operator_count, round(row.shed_share, 9))
        for row in rows
    ] == [("d0", 3, 1, 1, 0.2), ("c0", 2, 1, 0, 0), ("d1", 1, 0.3, 0, 0), ("c1", 1, 0.3, 0, 0), ("c2", 1, 0.2, 1, 0.2)]
