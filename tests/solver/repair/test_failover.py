import itertools

import numpy as np
import pytest
from msgspec.structs import replace
from scipy.optimize import linprog
from scipy.sparse import eye_array, vstack

from ridethrough.model.errors import InvalidInputError
from ridethrough.model.pipeline import Operator, Output
from ridethrough.solver.analysis.shortfall import estimate_shortfall
from ridethrough.solver.objective import compute_expected_loss, compute_live_value
from ridethrough.solver.planner import compute_what_if, plan, repair
from ridethrough.solver.what_if import PlacerHosts
from tests.solver.instances import assert_valid, build_family, build_problem, fail_clusters, make_clusters, make_star
from tests.solver.small_problems import make_inventory, make_pipeline, make_problem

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


@pytest.mark.parametrize("capacity", [99, 100, 110, 125])
def test_an_output_that_fits_only_without_its_inputs_does_not_displace_another(capacity):
    star, regions = make_star([40, 10, 10, 30], [1, 6, 19, 17]), ("west", "east")
    operators = (
        *star.operators[:-1],
        Operator("west", "aggregate", 20, inputs=("leaf-0", "leaf-1", "leaf-2")),
        Operator("east", "aggregate", 10, inputs=("leaf-3",)),
        Operator("root", "aggregate", 100, inputs=regions),
        Operator("classifier", "anomaly", 30, inputs=regions),
    )
    pipeline = replace(star, operators=operators, outputs=(Output("root", 0.8), Output("classifier", 0.2)))
    problem = build_problem(make_clusters([250, capacity]), pipeline)
    assert repair(problem, np.zeros(8, np.int64), np.array([0, capacity]))[-1] == 1


def test_repairs_of_small_problems_keep_nearly_the_most_value_possible():
    for seed in range(300):
        problem, _ = make_problem(seed)
        previous = repair(problem, np.full(problem.operator_count, -1), problem.capacities)
        capacities = problem.capacities.copy()
        capacities[np.random.default_rng(seed).integers(len(capacities))] = 0
        masks = problem.allowed_masks[problem.allowed_classes] & (capacities > 0)
        placements = np.array(list(itertools.product(*([-1, *np.flatnonzero(mask)] for mask in masks))))
        fits = np.all([(placements == index) @ problem.demands <= limit for index, limit in enumerate(capacities)], 0)
        best = max(compute_live_value(problem, mask.copy()) for mask in np.unique(placements[fits] >= 0, axis=0))
        assert compute_live_value(problem, repair(problem, previous, capacities) >= 0) >= 0.99 * best, seed


def test_without_repair_the_loss_of_a_failure_remains():
    problem, clusters = build_problem(make_clusters([10, 10]), make_star([1])), np.zeros(2, np.int64)
    placers = PlacerHosts(np.zeros(2, np.int64), 0, repairs_failures=False)
    (row,) = compute_what_if(problem, clusters, problem.capacities, 1, placers=placers)
    shortfall = estimate_shortfall(problem, clusters, problem.capacities, 0.85, placers)
    assert (row.shed_operator_count, row.shed_share) == (2, 1)
    assert 0 < shortfall.after_repair == pytest.approx(shortfall.until_repair)


def test_subnormal_source_values_are_refused():
    with pytest.raises(InvalidInputError, match="below 1e-290"):
        build_problem(make_clusters([10]), make_star([1, 1], [1e-320, 1e-320]))
