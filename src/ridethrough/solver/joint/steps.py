"""Improves a running pair in *steps*: each moves no primary instance, and opens a bounded number of links.

So a step can be committed at once, also in an unstable fleet. A Lagrange multiplier on the new links makes the annealer
start the most valuable copies first. See journal/standby-epoch.md.
"""

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray
from ridethrough.solver.joint.failover import retain_copies
from ridethrough.solver.joint.instances import (
    PRIMARY,
    STANDBY,
    EpochPair,
    Instances,
    create_packed_pair,
    find_copied,
    list_edges,
    number_machines,
)
from ridethrough.solver.joint.objective import PairObjective
from ridethrough.solver.joint.scoring import compute_risk_losses
from ridethrough.solver.joint.search import ANNEALING_SHARE, PairSearch
from ridethrough.solver.joint.sides import NO_SIDE, separate_backbones
from ridethrough.solver.problem import SHED, Problem
from ridethrough.solver.search.budget import Budget

MIN_STEP_GAIN = 0.015  # of the objective, times the least pipeline weight; a rebalance collects smaller gains
# A step aims at the larger of these numbers of new links. The handshakes of 1,100 blocked a 4-core host for 200 ms.
_LINK_TARGET, _LINK_TARGET_PER_OPERATOR = 500, 1 / 6
_LINK_TOLERANCE = 1.4  # a factor on that target, above which a step is rejected
# The links that a leaf's copy counts as, if gateways feed it: two of them connect, and each has one busy thread.
_GATEWAY_LEAF_WEIGHT = 3
_SWEEP_COUNT_RANGE = (40, 150)  # one for each operator, within this range
_START_LINK_PRICE = 1e-3
_LINK_PRICE_GAIN = 0.25  # of the price's logarithm in each sweep, on the relative excess of links
_FIXED_PRICE = 1e9  # exceeds every penalty of the quench


def count_new_links(problem: Problem, previous: IntArray, pair: IntArray, leaf_weight: int = 1) -> int:
    """Return the standby epoch's edges with a changed instance, plus `leaf_weight` for each new copy of a leaf."""
    is_copied = find_copied(problem, pair)
    is_changed = (pair[STANDBY] != previous[STANDBY]) | (is_copied != find_copied(problem, previous))
    inputs, consumers = list_edges(problem, pair[PRIMARY] != SHED)
    is_new = (is_changed[inputs] | is_changed[consumers]) & is_copied[consumers]
    return int(is_new.sum() + leaf_weight * (is_changed & is_copied & problem.is_leaf).sum())


def is_protection_better(problem: Problem, previous: IntArray, pair: IntArray) -> bool:
    """Whether `pair` gains at least half of MIN_STEP_GAIN, in the objective without its prices of moves."""
    objective = PairObjective(problem, problem.capacities, pair[PRIMARY] != SHED, None, None)
    before, after = (objective.compute_cost(item, compute_risk_losses(problem, item)).loss for item in (previous, pair))
    return bool(after < before - MIN_STEP_GAIN * problem.pipeline_weights.min() / 2)


class StepSearch(PairSearch):
    """The operators `is_fixed` also keep their clusters in the standby epoch."""

    def __init__(
        self, objective: PairObjective, pair: EpochPair, seed: int, is_fixed: BoolArray, has_gateways: bool
    ) -> None:
        super().__init__(objective, pair, seed)
        problem = objective.problem
        self._min_gain = MIN_STEP_GAIN * problem.pipeline_weights.min()
        self._is_fixed = np.stack([np.ones_like(is_fixed), is_fixed])
        self._leaf_weight = _GATEWAY_LEAF_WEIGHT if has_gateways else 1
        self._link_counts = 1 + np.where(problem.is_leaf, self._leaf_weight, np.diff(problem.topology.input_offsets))
        self._link_target = max(_LINK_TARGET, _LINK_TARGET_PER_OPERATOR * problem.operator_count)
        self._link_price = _START_LINK_PRICE
        self._bounded_pair = pair.clusters  # the annealer's latest within the tolerance

    def run(self, budget: Budget) -> None:
        """Try the sides that suit the running copies, and only if they gain too little, the best-ranked ones."""
        problem, previous, initial = self._problem, self._start.clusters, self.best.cost
        for sides in self._select_sides()[:2]:
            sides = np.where(sides == PRIMARY, NO_SIDE, sides)  # the primary's constant losses would hide any gain
            start = separate_backbones(problem, previous, self._objective.capacities, self._remoteness, sides)
            self._annealer.reset(np.where(self._is_fixed, previous, start), sides)
            self._link_price = _START_LINK_PRICE
            sweep_count = int(np.clip(problem.operator_count, *_SWEEP_COUNT_RANGE))
            self._annealer.anneal(sweep_count, budget.take_share(ANNEALING_SHARE), self._update_move_prices)
            if budget.stop[0]:
                return
            self._annealer.quench(budget)
            self._record_pair(self._annealer.get_pair())
            pair = self._fit_copies(np.where(self._is_fixed, previous, self._bounded_pair))
            candidate = self._score_pair(pair, sides)
            is_bounded = self._compute_link_share(pair.clusters) <= _LINK_TOLERANCE
            if is_bounded and candidate.cost < (initial.late_count, initial.loss - self._min_gain):
                self.best = candidate
                return

    def _compute_link_share(self, pair: IntArray) -> float:
        return count_new_links(self._problem, self._start.clusters, pair, self._leaf_weight) / self._link_target

    def _record_pair(self, pair: IntArray) -> float:
        """Return its links as a share of the target."""
        if (share := self._compute_link_share(pair)) <= _LINK_TOLERANCE:
            self._bounded_pair = pair
        return share

    def _update_move_prices(self, pair: IntArray) -> FloatArray:
        self._link_price *= np.exp(_LINK_PRICE_GAIN * min(self._record_pair(pair) - 1, 1))
        prices = self._objective.move_prices + self._link_price * self._link_counts
        return np.where(self._is_fixed, _FIXED_PRICE, prices)

    def _fit_copies(self, pair: IntArray) -> EpochPair:
        """Return `pair` without the copies that exceed what the primary instances leave."""
        problem, capacities = self._problem, self._objective.capacities
        if problem.resources is None:
            return EpochPair(retain_copies(problem, pair, np.full_like(pair, SHED), capacities)[0])
        instances = Instances(problem, pair)
        machines = self._pack_within_clusters(instances).machines[instances.indices]
        machines[PRIMARY] = number_machines(problem, self._start, capacities)[PRIMARY]
        return create_packed_pair(problem, *retain_copies(problem, pair, machines, capacities), capacities)
