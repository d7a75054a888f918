import subprocess
import sys
import threading

import msgspec
import numpy as np
import pytest

from ridethrough.model.errors import InvalidInputError, PlacementRefusedError
from ridethrough.model.inventory import Inventory
from ridethrough.solver.objective import compute_expected_loss
from ridethrough.solver.planner import SOLVERS, plan, rebalance, repair, warm_up
from tests.solver.instances import (
    assert_valid,
    build_family,
    build_problem,
    fail_clusters,
    make_clusters,
    make_layers,
    make_star,
    plant_problem,
)
from tests.solver.small_problems import find_optimum, make_problem

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")


@pytest.fixture(scope="module", autouse=True)
def compile_kernels():
    warm_up()


def assert_complete(problem, solution, capacities=None):
    assert (solution.clusters >= 0).all()
    assert_valid(problem, solution.clusters, problem.capacities if capacities is None else capacities)
    assert solution.lower_bound - 1e-12 <= solution.expected_loss == compute_expected_loss(problem, solution.clusters)


def test_small_problems_are_solved_optimally_and_refused_only_if_infeasible():
    is_optimal, refusal_count = [], 0
    for seed in range(1000, 1120):
        problem, capacities = make_problem(seed)
        optimum = find_optimum(problem, capacities)
        if np.isinf(optimum):
            refusal_count += 1
            with pytest.raises(PlacementRefusedError, match=r"add \d+ capacity"):
                plan(problem, capacities)
        else:
            solution = plan(problem, capacities, time_limit=60)
            assert_complete(problem, solution, capacities)
            is_optimal.append(solution.expected_loss <= optimum * 1.0001 + 1e-12)
    assert refusal_count > 0
    assert np.mean(is_optimal) >= 0.98


@pytest.mark.parametrize("family", ["deep-feeders", "skewed", "tight", "regional", "shared-leaves", "many-paths"])
def test_auto_is_at_least_as_good_as_greedy_which_beats_spread(family):
    problem = build_family(family)
    auto, greedy, spread = (plan(problem, solver=solver, thread_count=2) for solver in ("auto", "greedy", "spread"))
    for solution in (auto, greedy, spread):
        assert_complete(problem, solution)
    assert auto.expected_loss <= plan(problem, solver="greedy", time_limit=0).expected_loss
    assert greedy.expected_loss < spread.expected_loss


@pytest.mark.parametrize("solver", ["auto", "greedy", "tree", "spread"])
@pytest.mark.parametrize(("operators_per_cluster", "allowed_count"), [(2, None), (8, 2), (40, 3)])
def test_feasible_problems_at_97_percent_utilization_are_placed(solver, operators_per_cluster, allowed_count):
    for seed in range(100, 104):
        problem = plant_problem(seed, 20, operators_per_cluster, allowed_count)
        assert_complete(problem, plan(problem, solver=solver, time_limit=0.05))


@pytest.mark.parametrize("solver", SOLVERS)
def test_refusal_names_the_operators_the_clusters_and_the_missing_capacity(solver):
    # Each `allowed` list has room for its own operators; only their union is short.
    pipeline = make_star([9, 9, 8, 7, 5], allowed=[("c0", "c1"), ("c0", "c1"), ("c1", "c2"), ("c1", "c2"), None])
    with pytest.raises(PlacementRefusedError) as error:
        plan(build_problem(make_clusters([10, 10, 10, 100]), pipeline), solver=solver)
    for fragment in ('("leaf-0", "leaf-1", "leaf-2", "leaf-3") is 33', '("c0", "c1", "c2") is 30', "add 3 capacity"):
        assert fragment in str(error.value)


def test_refusal_is_exact_beyond_32_bits():
    problem = build_problem(make_clusters([10**12, 10**12]), make_star([10**12, 10**12]))
    with pytest.raises(PlacementRefusedError, match=r"exists: .* add 1 capacity"):
        plan(problem)


def test_new_deployment_leaves_running_operators_in_place():
    inventory, first = make_clusters([12, 12, 12]), make_star([3, 3, 3], name="first", weight=10.0)
    running = plan(build_problem(inventory, first)).clusters
    problem = build_problem(inventory, first, make_star([4, 4], name="second"))
    solution = plan(problem, previous=np.append(running, [-1] * 3))
    assert_complete(problem, solution)
    assert solution.clusters[:4].tolist() == running.tolist()


def test_shed_operators_may_stay_shed_but_a_deployment_sheds_nothing():
    inventory, first = make_clusters([10, 10]), make_star([4, 9], [1, 100], name="first")
    capacities, previous, required = np.array([10, 0]), np.array([0, -1, 0, -1, -1]), np.array([1, 0, 1, 1, 1], bool)
    problem = build_problem(inventory, first, make_star([4], name="second"))
    solution = plan(problem, capacities, previous=previous, required=required)
    assert solution.clusters.tolist() == [0, -1, 0, 0, 0]
    assert solution.lower_bound is None
    problem = build_problem(inventory, first, make_star([5], name="second", weight=1000.0))
    with pytest.raises(PlacementRefusedError, match=r"second/leaf-0.*add 1 capacity"):
        plan(problem, capacities, previous=previous, required=required)


@pytest.mark.parametrize("solver", SOLVERS)
def test_no_pipelines(solver):
    problem = build_problem(make_clusters([5]))
    solution = plan(problem, solver=solver)
    assert (len(solution.clusters), solution.expected_loss) == (0, 0.0)
    assert repair(problem, solution.clusters, problem.capacities) is solution.clusters
    assert rebalance(problem, solution.clusters, problem.capacities) is None


@pytest.mark.parametrize("probability", [0.0, 1.0])
def test_clusters_that_never_or_always_fail(probability):
    clusters = make_clusters([4, 4]).clusters
    clusters = tuple(msgspec.structs.replace(c, failure_probability=probability, domains=()) for c in clusters)
    problem = build_problem(Inventory(clusters=clusters), make_star([3, 3, 1], [1, 0, 2]))
    solution = plan(problem)
    assert_complete(problem, solution)
    assert solution.expected_loss == pytest.approx(probability)


def test_search_on_sampled_paths_improves_a_graph_with_astronomically_many():
    problem = build_problem(make_clusters([31] * 8), make_layers(3, 20))
    spread = plan(problem, solver="spread").clusters
    assert set(rebalance(problem, spread, problem.capacities).clusters) == {0, 2}


def test_small_problems_are_reproducible():
    problem = plant_problem(0, 6, 5, utilization=0.8)
    assert (
        plan(problem, seed=3, time_limit=60).clusters.tolist() == plan(problem, seed=3, time_limit=60).clusters.tolist()
    )


@pytest.mark.parametrize("family", ["mosaic-small", "population", "scatter", "shuffle"])
def test_auto_beats_greedy_and_tree_on_workflows(family):
    problem = build_family(family)
    solution = plan(problem, time_limit=0.5)
    assert_valid(problem, solution.clusters, problem.capacities)
    assert solution.lower_bound <= solution.expected_loss
    for solver in ("greedy", "tree"):
        assert solution.expected_loss < plan(problem, solver=solver, time_limit=0.5).expected_loss


def test_unknown_solver_is_invalid_input():
    with pytest.raises(InvalidInputError, match='unknown solver "best"'):
        plan(build_problem(make_clusters([5])), solver="best")


def test_rebalance_restores_the_loss_after_a_domain_heals_and_then_moves_nothing():
    problem = plant_problem(1, 8, 6, utilization=0.4)
    original = plan(problem, time_limit=60)
    repaired = repair(problem, original.clusters, fail_clusters(problem, f"d{original.clusters[-1] % 2}"))
    assert compute_expected_loss(problem, repaired) > 1.05 * original.expected_loss
    healed = rebalance(problem, repaired, problem.capacities, time_limit=60)
    assert healed.expected_loss <= 1.01 * original.expected_loss
    assert rebalance(problem, healed.clusters, problem.capacities, time_limit=60, seed=1) is None


def test_stop_flag_preempts_a_rebalance():
    problem, stop = build_family("tight"), np.zeros(1, np.uint8)
    spread = plan(problem, solver="spread").clusters
    threading.Timer(0.3, stop.fill, [1]).start()
    assert rebalance(problem, spread, problem.capacities, time_limit=86400, thread_count=2, stop=stop) is None


def test_warm_up_leaves_nothing_to_compile(pytestconfig):
    script = """
import gc
from numba.core.dispatcher import Dispatcher
from ridethrough.solver import planner
from tests.solver.instances import build_family, fail_clusters

def count_signatures():
    return sum(len(kernel.signatures) for kernel in gc.get_objects() if isinstance(kernel, Dispatcher))

planner.warm_up()
expected = count_signatures()
for family in ("regional", "many-paths"):
    problem = build_family(family)
    capacities = fail_clusters(problem, "power-0", "power-1")
    for solver in ("spread", "tree", "auto"):
        clusters = planner.plan(problem, solver=solver, time_limit=0.3).clusters
    planner.compute_failure_costs(problem, clusters)
    repaired = planner.repair(problem, clusters.astype("int32"), capacities)
    repaired.flags.writeable = capacities.flags.writeable = False
    planner.rebalance(problem, repaired, capacities, time_limit=0.3)
    planner.plan(problem, previous=repaired, time_limit=0.3)
    planner.compute_what_if(problem, clusters, problem.capacities)
assert count_signatures() == expected > 0
"""
    subprocess.run([sys.executable, "-c", script], check=True, cwd=pytestconfig.rootpath)
