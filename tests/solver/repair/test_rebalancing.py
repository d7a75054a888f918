import numpy as np
import pytest

from ridethrough.solver.objective import compute_expected_loss
from ridethrough.solver.planner import STEP_MOVE_LIMIT, plan, rebalance, repair, warm_up
from ridethrough.solver.problem import count_moves
from ridethrough.solver.repair import rebalancing
from ridethrough.solver.repair.rebalancing import revert_moves
from tests.solver.instances import assert_valid, build_family, build_problem, fail_clusters, make_clusters, make_star

pytestmark = pytest.mark.filterwarnings("error::RuntimeWarning")


@pytest.fixture(scope="module", autouse=True)
def compile_kernels():
    warm_up(("auto",))


def place_operators(problem, solver):
    return plan(problem, solver=solver, time_limit=0).clusters


@pytest.mark.parametrize("family", ["tight", "regional", "shared-leaves"])
def test_steps_stay_within_the_move_limit_lower_the_loss_and_end_near_a_new_plan(family):
    problem = build_family(family)
    clusters, step_count = place_operators(problem, "spread"), 0
    while step := rebalance(problem, clusters, problem.capacities, time_limit=0.7, seed=step_count, thread_count=2):
        assert_valid(problem, step.clusters, problem.capacities)
        assert (step.clusters >= 0).all()
        assert 0 < count_moves(clusters, step.clusters) <= STEP_MOVE_LIMIT
        assert step.expected_loss < compute_expected_loss(problem, clusters)
        clusters, step_count = step.clusters, step_count + 1
        assert step_count < 30
    greedy_loss = compute_expected_loss(problem, place_operators(problem, "greedy"))
    assert compute_expected_loss(problem, clusters) < 1.15 * greedy_loss


@pytest.mark.parametrize("active_count", [1, 600])
def test_step_over_some_clusters_sheds_nothing_and_avoids_dead_clusters(monkeypatch, active_count):
    monkeypatch.setattr(rebalancing, "_ACTIVE_OPERATOR_COUNT", active_count)
    problem = build_family("regional")
    capacities = fail_clusters(problem, "power-0", "power-4")
    previous = repair(problem, place_operators(problem, "spread"), capacities)
    clusters = rebalance(problem, previous, capacities, thread_count=2).clusters
    assert_valid(problem, clusters, capacities)
    assert (previous < 0).any() and (clusters[previous >= 0] >= 0).all()
    assert 0 < len(set(previous[clusters != previous])) < np.count_nonzero(capacities) * 2 / 3


def test_one_step_restores_more_shed_operators_than_the_move_limit():
    problem = build_family("tight")
    capacities = fail_clusters(problem, "power-0", "power-1", "power-2")
    previous = repair(problem, place_operators(problem, "greedy"), capacities)
    assert np.count_nonzero(previous < 0) > STEP_MOVE_LIMIT
    assert (rebalance(problem, previous, problem.capacities, thread_count=2).clusters >= 0).all()


def test_step_moves_only_the_operators_that_gain():
    leaf_count, valuable_count = 2 * STEP_MOVE_LIMIT, 50
    values = [1] * valuable_count + [0] * (leaf_count - valuable_count)
    problem = build_problem(make_clusters([2 * leaf_count] * 4), make_star([1] * leaf_count, values))
    best_cluster = problem.hazard_order[0]
    previous = np.append(np.arange(leaf_count) % 4, best_cluster)
    expected = np.where(np.arange(leaf_count + 1) < valuable_count, best_cluster, previous)
    assert np.array_equal(rebalance(problem, previous, problem.capacities, thread_count=2).clusters, expected)
    assert rebalance(problem, expected, problem.capacities, time_limit=0.3, thread_count=2) is None


@pytest.mark.parametrize("family", ["tight", "regional"])
@pytest.mark.parametrize("move_limit", [0, 1000, 2500])
def test_reverting_moves_keeps_the_placement_valid_and_most_of_the_permitted_moves(family, move_limit):
    problem = build_family(family)
    homes, moved = place_operators(problem, "spread"), place_operators(problem, "greedy")
    clusters = revert_moves(problem, homes, moved, problem.capacities, move_limit)
    assert_valid(problem, clusters, problem.capacities)
    assert ((clusters == homes) | (clusters == moved)).all()
    assert 0.8 * move_limit <= count_moves(homes, clusters) <= move_limit < count_moves(homes, moved)
