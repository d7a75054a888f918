import numpy as np
import pytest

from ridethrough.solver.objective import compute_expected_loss
from ridethrough.solver.planner import (
    choose_standbys,
    compute_standby_loss,
    is_standby_loss_exact,
    plan,
    promote_standbys,
    repair,
)
from tests.solver.instances import build_family, build_problem, enumerate_loss, fail_clusters, make_clusters, make_star
from tests.solver.small_problems import make_problem


def place_with_standbys(budget):
    problem = build_family("regional")
    clusters = plan(problem, solver="greedy", time_limit=0).clusters
    return problem, clusters, choose_standbys(problem, clusters, problem.capacities, budget)


@pytest.mark.parametrize("budget", [0.0, 0.03, 5.0])
def test_standbys_respect_the_budget_the_capacities_and_the_domains(budget):
    problem, clusters, standbys = place_with_standbys(budget)
    assert (standbys[-1] >= 0) == (budget > 0)  # the root
    assert problem.demands[standbys >= 0].sum() <= budget * problem.demands.sum()
    assert (problem.compute_loads(clusters) + problem.compute_loads(standbys) <= problem.capacities).all()
    for operator in np.flatnonzero(standbys >= 0):
        primary, standby = (problem.inventory.clusters[array[operator]] for array in (clusters, standbys))
        allowed = problem.graphs[0].pipeline.operators[operator].allowed
        choices = [
            set(c.domains) for c in problem.inventory.clusters if allowed is None or set(allowed) & set(c.domains)
        ]
        assert set(primary.domains) & set(standby.domains) == set.intersection(*choices)  # only unavoidable domains
        assert allowed is None or set(allowed) & set(standby.domains)


def test_promotion_and_repair_move_displaced_operators_to_their_standbys():
    problem, clusters, standbys = place_with_standbys(0.03)
    capacities = fail_clusters(problem, problem.inventory.clusters[clusters[-1]].domains[0])
    expected = np.where(capacities[clusters] > 0, clusters, standbys)
    assert promote_standbys(problem, clusters, standbys, capacities).tolist() == expected.tolist()
    assert repair(problem, clusters, capacities, standbys)[-1] == standbys[-1]


def test_promotion_never_overloads_a_shrunk_cluster():
    problem = build_problem(make_clusters([9, 9]), make_star([4, 4], [1, 9]))
    promoted = promote_standbys(problem, np.array([0, 1, 0]), np.array([-1, 0, -1]), np.array([8, 0]))
    assert promoted.tolist() == [0, -1, 0]


@pytest.mark.parametrize("seed", range(15))
def test_loss_with_standbys_equals_enumeration(seed):
    problem, _ = make_problem(seed)
    generator = np.random.default_rng(seed)
    clusters, standbys = (generator.integers(low, problem.cluster_count, problem.operator_count) for low in (0, -1))
    assert is_standby_loss_exact(problem)
    expected = enumerate_loss(problem, clusters, standbys)
    assert compute_standby_loss(problem, clusters, standbys) == pytest.approx(expected, abs=1e-12)


def test_estimate_matches_the_exact_loss_when_standbys_share_their_primary_cluster():
    problem, clusters, standbys = place_with_standbys(0.03)
    loss = compute_expected_loss(problem, clusters)
    assert not is_standby_loss_exact(problem)
    assert compute_standby_loss(problem, clusters, clusters) == pytest.approx(loss, rel=0.1)
    assert compute_standby_loss(problem, clusters, standbys) < 0.9 * loss
