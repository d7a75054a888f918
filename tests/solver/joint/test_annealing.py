import numpy as np
import pytest

from ridethrough.solver.jit import create_random_state
from ridethrough.solver.joint.annealing import PairAnnealer
from ridethrough.solver.joint.objective import ALL_OUTPUTS_SHARE, PairObjective
from ridethrough.solver.joint.scoring import compute_risk_losses
from ridethrough.solver.joint.sides import rank_sides
from ridethrough.solver.search.budget import Budget
from tests.solver.joint.pairs import make_roomy_problem


def test_incremental_levels_equal_recomputed_ones_and_never_understate_a_loss():
    changed_count = 0
    for seed in range(60):
        (problem, _), generator = make_roomy_problem(seed), np.random.default_rng(seed)
        objective = PairObjective(problem, problem.capacities, np.ones(problem.operator_count, bool), None, None)
        annealer = PairAnnealer(objective, create_random_state(seed))
        sides = rank_sides(problem, problem.capacities, np.zeros(problem.cluster_count), generator)[0]
        start = generator.integers(problem.cluster_count, size=(2, problem.operator_count))
        annealer.reset(start, sides)
        annealer.anneal(5, Budget(np.inf))
        pair, levels, operators = annealer.get_pair(), annealer._rows.levels.copy(), annealer._state.operators.copy()
        changed_count += not np.array_equal(pair, start)
        annealer.reset(pair, sides)
        assert levels == pytest.approx(annealer._rows.levels, abs=1e-9)
        assert np.array_equal(operators, annealer._state.operators)
        losses = compute_risk_losses(problem, pair)
        exact = np.where(
            sides == 0, *(1 - ALL_OUTPUTS_SHARE) * losses.first_outputs + ALL_OUTPUTS_SHARE * losses.epochs
        )
        assert (annealer._losses.levels >= exact - 1e-9).all()
    assert changed_count > 50
