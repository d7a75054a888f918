import msgspec
import numpy as np

from ridethrough.solver.search.budget import Budget
from ridethrough.solver.search.output_ranking import rank_output_clusters
from tests.solver.instances import build_problem, make_clusters, make_star


def rank_pipelines(*pipelines):
    problem = build_problem(make_clusters([101] * 4), *pipelines)
    outputs = np.flatnonzero(problem.topology.is_output)
    is_selected = np.ones(problem.operator_count, bool)
    return rank_output_clusters(problem, problem.capacities, is_selected, outputs, Budget(np.inf))


def test_pipelines_that_each_fill_a_cluster_get_the_reliable_clusters_in_order_of_weight():
    ranking = rank_pipelines(*(make_star([5] * 20, name=f"p{weight}", weight=weight) for weight in (9, 3, 1)))
    assert ranking[0].tolist() == [0, 1, 2]
    assert len(np.unique(ranking, axis=0)) == len(ranking)


def test_a_restricted_output_is_assigned_only_to_its_allowed_clusters():
    star = make_star([5] * 20, weight=9.0)
    root = msgspec.structs.replace(star.operators[-1], allowed=("c2", "c3"))
    restricted = msgspec.structs.replace(star, operators=(*star.operators[:-1], root))
    ranking = rank_pipelines(restricted, make_star([5] * 20, name="other"))
    assert set(ranking[:, 0]) == {2, 3}
    assert ranking[0].tolist() == [2, 0]
