import numpy as np

from ridethrough.solver.packing.overloads import apply_ejection_chains, search_exchanges
from tests.solver.instances import build_problem, make_clusters, make_star


def build_overloaded_problem():
    """Cluster c1 is overloaded. Its movable operator fits on c2 only if three small ones move to c3. c0 is down."""
    allowed = [("c1",), ("c0", "c1", "c2"), *[("c0", "c2", "c3")] * 3]
    problem = build_problem(
        make_clusters([90, 90, 90, 95]), make_star([90, 90, 30, 30, 30], [1.0] * 5, allowed=allowed)
    )
    return problem, np.array([1, 1, 2, 2, 2, 3]), np.array([0, 90, 90, 95])


def test_a_chain_replaces_several_small_operators_with_a_large_one():
    problem, clusters, capacities = build_overloaded_problem()
    assert not apply_ejection_chains(problem, clusters, capacities, problem.density_order).any()
    assert clusters.tolist() == [1, 2, 3, 3, 3, 3]


def test_exchanges_remove_an_overload_without_a_failed_cluster():
    problem, clusters, capacities = build_overloaded_problem()
    assert search_exchanges(problem, clusters, capacities, 1_000_000)
    assert clusters.tolist() == [1, 2, 3, 3, 3, 3]
