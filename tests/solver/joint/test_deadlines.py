import itertools

import numpy as np
import pytest

from ridethrough.model.errors import InvalidInputError
from ridethrough.solver.joint.deadlines import Deadlines
from tests.solver.instances import build_problem, make_clusters, make_star
from tests.solver.joint.pairs import make_grid, plan_without_time_limit
from tests.solver.small_problems import list_paths


def make_line(cluster_count, step_ms):
    positions = step_ms * np.arange(cluster_count)
    return abs(positions[:, None] - positions)


def enumerate_longest_delay(problem, pair, round_trips):
    [graph] = problem.graphs
    paths = [path for output in graph.output_operators for path in list_paths(graph, [output])]
    return max(sum(round_trips[edge] / 2 for edge in itertools.pairwise(row[path])) for row in pair for path in paths)


def test_both_epochs_keep_their_paths_within_the_deadline():
    problem, round_trips = make_grid(103), make_line(10, 20)
    unlimited = plan_without_time_limit(problem)
    limited = plan_without_time_limit(problem, deadlines=Deadlines(problem, round_trips, reserved_ms=930))
    assert enumerate_longest_delay(problem, unlimited.pair.clusters, round_trips) > 70
    assert enumerate_longest_delay(problem, limited.pair.clusters, round_trips) <= 70
    assert limited.missed_deadlines == [] and limited.worst_case_coverages > 0.8


def test_a_deadline_that_allowed_lists_rule_out_is_reported_with_the_least_delay():
    problem = build_problem(make_clusters([10] * 3), make_star([1, 1], allowed=[("c0",), ("c2",)]))
    [message] = plan_without_time_limit(problem, deadlines=Deadlines(problem, make_line(3, 3000))).missed_deadlines
    assert 'pipeline "star"' in message and "cannot be met" in message and "at least 1500 ms" in message


def test_a_deadline_that_capacity_rules_out_is_reported_without_a_proof():
    problem = build_problem(make_clusters([10] * 2), make_star([8, 8]))
    [message] = plan_without_time_limit(problem, deadlines=Deadlines(problem, make_line(2, 3000))).missed_deadlines
    assert "takes 1500 ms" in message and "no placement was found" in message


@pytest.mark.parametrize("round_trips", [np.zeros((3, 3)), [[0, -1], [1, 0]], [[0, np.nan], [1, 0]]])
def test_invalid_round_trips_are_refused(round_trips):
    with pytest.raises(InvalidInputError, match="round_trips_ms"):
        Deadlines(build_problem(make_clusters([10] * 2), make_star([1])), round_trips)
