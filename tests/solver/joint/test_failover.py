import numpy as np
import pytest

from ridethrough.model.errors import PlacementRefusedError
from ridethrough.solver.joint.failover import repair_pair
from ridethrough.solver.joint.instances import EpochPair
from ridethrough.solver.joint.objective import find_moves
from ridethrough.solver.joint.planner import restore_protection
from tests.solver.instances import assert_valid, build_problem, fail_clusters, make_clusters, make_star
from tests.solver.joint import pairs


def restore_without_time_limit(problem, pair, capacities):
    solution = restore_protection(problem, pair, capacities, time_limit=pairs.NO_TIME_LIMIT)
    pairs.assert_valid_pair(problem, solution.pair, capacities)
    return solution


@pytest.mark.parametrize("has_resources", [False, True])
def test_a_repair_keeps_the_live_operators_of_the_better_epoch(has_resources):
    problem, chosen_epochs = pairs.make_grid(104, 0.55, has_resources=has_resources), set()
    pair = pairs.plan_without_time_limit(problem).pair
    for is_down in pairs.list_single_failures(problem):
        capacities = problem.capacities * ~is_down
        repaired = repair_pair(problem, pair, capacities)
        pairs.assert_valid_pair(problem, repaired, capacities)
        coverages = pairs.enumerate_coverages(problem, pair.clusters, is_down[None])[0][0, :, 0]
        if (repaired.clusters >= 0).all() and abs(coverages[0] - coverages[1]) > 1e-6:
            chosen_epochs.add(epoch := coverages.argmax())
            is_live = ~is_down[pair.clusters[epoch]]
            assert np.array_equal(repaired.clusters[0, is_live], pair.clusters[epoch, is_live])
            assert not has_resources or np.array_equal(repaired.machines[0, is_live], pair.machines[epoch, is_live])
    assert chosen_epochs == {0, 1}


def test_a_repair_without_a_failure_changes_nothing():
    problem = pairs.make_grid(105, has_resources=True)
    pair = pairs.plan_without_time_limit(problem).pair
    repaired = repair_pair(problem, pair, problem.capacities)
    assert np.array_equal(repaired.clusters, pair.clusters) and np.array_equal(repaired.machines, pair.machines)


def test_each_pipeline_continues_from_its_own_better_epoch():
    problem = build_problem(make_clusters([9] * 3, 3), make_star([1], name="first"), make_star([1], name="second"))
    pair = EpochPair(np.array([[0, 0, 2, 2], [1, 1, 0, 0]]))
    assert repair_pair(problem, pair, fail_clusters(problem, "c0")).clusters[0].tolist() == [1, 1, 2, 2]


def test_a_repair_takes_the_capacity_of_copies_instead_of_shedding():
    problem = build_problem(make_clusters([6, 6, 5], 3), make_star([5, 5]))
    pair = EpochPair(np.array([[0, 2, 0], [1, 2, 1]]))
    repaired = repair_pair(problem, pair, capacities := fail_clusters(problem, "c2"))
    pairs.assert_valid_pair(problem, repaired, capacities)
    assert repaired.clusters.tolist() == [[0, 1, 0], [0, 1, 1]]


def test_a_live_operator_moves_to_avoid_shedding():
    problem = build_problem(make_clusters([5, 6, 5], 3), make_star([5, 5], allowed=[None, ("c0", "c2")]))
    pair = EpochPair(np.array([[0, 2, 1]] * 2))
    assert repair_pair(problem, pair, fail_clusters(problem, "c2")).clusters[0].tolist() == [1, 0, 1]


def test_repairs_and_restorations_of_small_problems_are_valid():
    shed_count = 0
    for seed in range(2000, 2030):
        problem, capacities = pairs.make_roomy_problem(seed)
        try:
            pair = pairs.plan_without_time_limit(problem, capacities).pair
        except PlacementRefusedError:
            continue
        capacities = (capacities * np.random.default_rng(seed).choice([0, 0.5, 1], len(capacities))).astype(int)
        repaired = repair_pair(problem, pair, capacities)
        pairs.assert_valid_pair(problem, repaired, capacities)
        assert_valid(problem, repaired.clusters[0], capacities)
        restored = restore_without_time_limit(problem, repaired, capacities)
        assert np.array_equal(restored.pair.clusters < 0, repaired.clusters < 0)
        assert (restored.worst_case_coverages <= restored.coverage_bounds + 1e-9).all()
        shed_count += (repaired.clusters < 0).any()
    assert shed_count >= 5


@pytest.mark.parametrize("has_resources", [False, True])
def test_protection_returns_with_fewer_moves_than_a_new_plan(has_resources):
    problem = pairs.make_grid(106, 0.6, has_resources=has_resources)
    pair = pairs.plan_without_time_limit(problem).pair
    capacities = problem.capacities * (np.arange(10) != pair.clusters[0, problem.first_outputs[0]])
    repaired, new = repair_pair(problem, pair, capacities), pairs.plan_without_time_limit(problem, capacities)
    restored = restore_without_time_limit(problem, repaired, capacities)
    assert restored.worst_case_coverages > 0.9 * new.worst_case_coverages > 0.7
    restored_moves, new_moves = (find_moves(repaired.clusters, item.pair.clusters)[0].sum() for item in (restored, new))
    assert restored_moves < new_moves / 2


def test_restoring_a_pair_that_was_not_repaired_is_an_error():
    problem = build_problem(make_clusters([9, 9]), make_star([1]))
    with pytest.raises(ValueError, match="repair_pair"):
        restore_protection(problem, EpochPair(np.array([[0, 0], [1, 1]])), fail_clusters(problem, "c1"))


def test_the_copies_survive_the_loss_of_either_root():
    problem = pairs.make_grid(107)
    pair = pairs.plan_without_time_limit(problem).pair
    for cluster in pair.clusters[:, problem.first_outputs[0]]:
        repaired = repair_pair(problem, pair, problem.capacities * (np.arange(10) != cluster))
        assert np.not_equal(*repaired.clusters).sum() > np.not_equal(*pair.clusters).sum() / 3
