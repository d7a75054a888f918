"""Whether paths fit their deadlines. A placer measures only its own round trips, so one value stands for all links."""

import numpy as np

from ridethrough.model.compiled_graph import CompiledGraph
from ridethrough.model.window_schedule import WindowSchedule
from ridethrough.placer.epochs.specification import Specification
from ridethrough.placer.epochs.state import State
from ridethrough.solver.joint.deadlines import Deadlines


def create_deadlines(
    specification: Specification, graphs: dict[bytes, CompiledGraph], round_trip: float
) -> Deadlines | None:
    """Return None if every placement meets the deadlines. A path also has one link from and one to a client."""
    schedules = [WindowSchedule.from_graph(graphs[item.graph_digest], round_trip) for item in specification.deployments]
    if all(schedule.slack > 0 for schedule in schedules):
        return None
    problem, round_trip_ms = specification.problem, round(1000 * round_trip)
    margins_ms = [schedule.deadline_ms - 1000 * schedule.release_delay for schedule in schedules]
    return Deadlines(problem, round_trip_ms * (1 - np.eye(problem.cluster_count)), round_trip_ms + np.round(margins_ms))


def describe_missed_deadlines(state: State, round_trip: float) -> list[str]:
    deadlines = create_deadlines(state.specification, state.record.graphs, round_trip)
    capacities = state.specification.problem.compute_capacities(state.live_counts)
    return [] if deadlines is None else deadlines.describe_misses(state.pair, capacities)
