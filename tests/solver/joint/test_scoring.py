import numpy as np
import pytest

from ridethrough.solver.joint.scoring import compute_pair_losses, is_pair_loss_exact
from ridethrough.solver.objective import compute_expected_loss
from tests.solver.instances import build_problem, make_clusters, make_star
from tests.solver.joint.pairs import enumerate_pair_losses


def test_the_sampled_loss_is_near_the_exact_one():
    problem = build_problem(make_clusters([10] * 12), make_star([1] * 12, range(1, 13)))
    pair = np.array([[*range(12), 0], [*range(3, 9), *range(6, 12), 1]])
    assert not is_pair_loss_exact(problem)
    assert compute_pair_losses(problem, pair) == pytest.approx(enumerate_pair_losses(problem, pair), rel=0.05)
    assert compute_pair_losses(problem, pair[[0, 0]]) == pytest.approx([compute_expected_loss(problem, pair[0])], 0.05)
