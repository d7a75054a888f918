"""Where one more machine lowers the expected loss most."""

import math
from dataclasses import replace

import msgspec
import numpy as np

from ridethrough.model.arrays import IntArray
from ridethrough.solver.greedy import estimate_prices, find_root
from ridethrough.solver.jit import create_random_state
from ridethrough.solver.objective import compute_expected_loss, compute_live_value
from ridethrough.solver.problem import SHED, Problem
from ridethrough.solver.search.annealing import build_instance
from ridethrough.solver.search.budget import Budget
from ridethrough.solver.search.flows.annealing import SCHEDULE, FlowAnnealer, FlowModel, estimate_round_seconds

_LISTED_COUNT = 5
_WORK = 2e7  # about 0.15 s
_MINIMUM_ROUND_COUNT = 100
_ROUND_COUNT_LIMIT = 1000
_SECONDS_PER_WORK = 7e-9


class MachineGain(msgspec.Struct, frozen=True):
    cluster: str
    expected_loss_reduction: float  # after a rebalance that keeps the most important operators in place


def estimate_machine_gains(problem: Problem, clusters: IntArray, capacities: IntArray) -> list[MachineGain]:
    """Return the best clusters for one more machine: its capacity times the Lagrange multiplier of the cluster's.

    The multipliers come from a deterministic annealing run or, if that would be too slow, from a fractional model.
    """
    is_selected = clusters != SHED
    if (value := compute_live_value(problem, is_selected)) == 0:
        return []
    [prices] = estimate_prices(problem, capacities, is_selected, clusters[[find_root(problem, is_selected)]])[1]
    round_work = estimate_round_seconds(problem) / _SECONDS_PER_WORK
    if _MINIMUM_ROUND_COUNT * round_work < 2 * _WORK:
        instance = build_instance(
            problem,
            capacities,
            is_selected,
            homes=np.full_like(clusters, SHED),
            loss_scale=max(1e-12, compute_expected_loss(problem, clusters) - (1.0 - value)),
            move_cost=0.0,
            move_limit=len(clusters),
            is_visited=is_selected,
        )
        annealer = FlowAnnealer(instance, FlowModel(instance), create_random_state(0))
        annealer.held_round_count = _ROUND_COUNT_LIMIT  # hubs that alternate between clusters would lower the prices
        budget = Budget(math.inf, work=min(_WORK, _ROUND_COUNT_LIMIT * round_work))
        prices = annealer.converge_prices(clusters, prices, replace(SCHEDULE, temperature=0.02, penalty=0.1), budget)
    gains = prices * capacities / problem.machine_counts
    return [
        MachineGain(problem.inventory.clusters[index].name, float(gains[index]))
        for index in np.argsort(-gains, kind="stable")[:_LISTED_COUNT]
        if gains[index] > 0
    ]
