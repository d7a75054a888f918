import math

import numpy as np
import pytest

from ridethrough.solver.construction import GreedyBuilder
from ridethrough.solver.forest import build_forest
from ridethrough.solver.greedy import estimate_prices
from ridethrough.solver.jit import create_random_state
from ridethrough.solver.objective import compute_expected_loss
from ridethrough.solver.search.annealing import Annealer, Schedule, build_instance
from ridethrough.solver.search.budget import Budget
from ridethrough.solver.search.move_cache import create_move_cache
from tests.solver.instances import assert_valid, build_family, build_problem, make_clusters
from tests.solver.small_problems import make_pipeline


def create_annealer(problem):
    count = problem.operator_count
    is_selected = np.ones(count, bool)
    instance = build_instance(
        problem,
        problem.capacities,
        is_selected,
        homes=np.full(count, -1),
        loss_scale=0.02,
        move_cost=0.0,
        move_limit=count,
        is_visited=is_selected,
    )
    return instance, Annealer(instance, create_random_state(0))


@pytest.mark.parametrize("seed", range(20))
def test_incremental_score_equals_the_objective_after_many_moves(seed):
    generator = np.random.default_rng(seed)
    problem = build_problem(make_clusters([200] * 70, 5), make_pipeline(generator, 16))  # two words of risks
    instance, annealer = create_annealer(problem)
    start = generator.integers(70, size=16)
    clusters = annealer.polish(start, Budget(math.inf, work=4000), temperature=1.0)
    incremental_loss = 1 - instance.forest.nodes["weight"] @ annealer._state.nodes["survival"]
    assert (clusters != start).any()
    assert incremental_loss == pytest.approx(compute_expected_loss(problem, clusters), abs=1e-12)


@pytest.mark.parametrize("family", ["deep-feeders", "tight", "regional", "shared-leaves", "many-paths"])
def test_a_fixed_amount_of_work_improves_on_the_greedy_placement(family):
    problem = build_family(family)
    instance, annealer = create_annealer(problem)
    greedy = GreedyBuilder(problem, problem.capacities, instance.is_selected, Budget(math.inf))
    _, [prices] = estimate_prices(problem, problem.capacities, instance.is_selected, greedy.root_clusters[:1])
    schedule = Schedule(temperature=0.08, penalty=0.2, price_floor=0.25, hard_share=0.06, hard_temperature=0.0)
    clusters, _ = annealer.run(greedy.best_clusters, prices, schedule, Budget(math.inf, work=3e7))
    assert_valid(problem, clusters, problem.capacities)
    assert compute_expected_loss(problem, clusters) < 0.97 * greedy.best_loss


def test_sampled_forest_keeps_every_leaf_weight():
    problem = build_family("many-paths")
    forest = build_forest(problem, np.ones(problem.operator_count, bool), 20_000, create_random_state(0))
    weights = np.bincount(forest.nodes["operator"], forest.nodes["weight"], problem.operator_count)
    assert forest.is_sampled and len(forest.nodes) <= 20_000
    assert weights[problem.is_leaf] == pytest.approx(problem.flows.importances[problem.is_leaf])


@pytest.mark.parametrize("family", ["binary", "regional"])
def test_a_full_size_move_cache_gives_a_lower_loss_than_a_single_entry(family):
    problem = build_family(family)
    instance, cached = create_annealer(problem)
    _, single_entry = create_annealer(problem)
    single_entry._state = single_entry._state._replace(cache=create_move_cache(1, 0))
    greedy = GreedyBuilder(problem, problem.capacities, instance.is_selected, Budget(math.inf))
    _, [prices] = estimate_prices(problem, problem.capacities, instance.is_selected, greedy.root_clusters[:1])
    schedule = Schedule(temperature=0.08, penalty=0.2, price_floor=0.25, hard_share=0.06, hard_temperature=0.0)
    losses = []
    for annealer in (cached, single_entry):
        clusters, _ = annealer.run(greedy.best_clusters, prices, schedule, Budget(math.inf, work=6e7))
        assert_valid(problem, clusters, problem.capacities)
        losses.append(compute_expected_loss(problem, clusters))
    assert losses[0] < losses[1]
