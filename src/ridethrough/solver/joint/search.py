"""Searches for a valid pair: short runs choose the `sides`, and a long one optimizes the pair for them."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import IntArray, sum_by_index
from ridethrough.solver.greedy import find_root
from ridethrough.solver.jit import create_random_state
from ridethrough.solver.joint.annealing import PairAnnealer
from ridethrough.solver.joint.failover import retain_copies
from ridethrough.solver.joint.instances import (
    PRIMARY,
    STANDBY,
    EpochPair,
    Instances,
    create_packed_pair,
    find_copied,
    number_machines,
)
from ridethrough.solver.joint.objective import PairCost, PairObjective
from ridethrough.solver.joint.scoring import compute_risk_losses
from ridethrough.solver.joint.sides import NO_SIDE, find_safe_clusters, rank_sides, separate_backbones
from ridethrough.solver.packing.machines import EJECTION_WORK_LIMIT, Packing, fit_placement
from ridethrough.solver.problem import SHED
from ridethrough.solver.search.budget import Budget

_SCREENING_SHARE = 0.3  # of the time
_SCREENING_RUN_RANGE = (3, 16)
_SCREENING_OPERATOR_LIMIT = 6000  # runs times operators, within that range
_SCREENING_SWEEP_COUNT = 60
_SWEEPS_PER_OPERATOR = 10  # the most that the long run makes, so that a small problem ends early
ANNEALING_SHARE = 0.85  # of a run's time; the rest is for the quench and the packing
_PACKING_ATTEMPT_COUNT = 4


class Candidate(NamedTuple):
    cost: PairCost
    pair: EpochPair
    sides: IntArray  # the epoch that does survive each risk better


class PairSearch:
    """`best` is always a valid pair. It starts as `pair`, which must be one."""

    def __init__(self, objective: PairObjective, pair: EpochPair, seed: int) -> None:
        self._objective, self._problem, self._start = objective, objective.problem, pair
        self._annealer = PairAnnealer(objective, create_random_state(seed))
        capacities, deadlines = objective.capacities, objective.deadlines
        self._remoteness = np.zeros(len(capacities)) if deadlines is None else deadlines.compute_remoteness(capacities)
        self._ranked_sides = rank_sides(
            self._problem, capacities, self._remoteness, np.random.default_rng(seed % 2**64)
        )
        self.best = self._score_pair(pair, self._ranked_sides[0])

    def run(self, budget: Budget) -> None:
        problem, screening, candidates = self._problem, budget.take_share(_SCREENING_SHARE), []
        screened_sides = self._select_sides()
        for index, sides in enumerate(screened_sides):
            start = separate_backbones(
                problem, self._start.clusters, self._objective.capacities, self._remoteness, sides
            )
            share = screening.take_share(1 / (len(screened_sides) - index))
            candidates.append(self._run_annealing(start, sides, _SCREENING_SWEEP_COUNT, share))
        leader = min(candidates, key=lambda candidate: candidate.cost)
        self._run_annealing(leader.pair.clusters, leader.sides, _SWEEPS_PER_OPERATOR * problem.operator_count, budget)

    def _select_sides(self) -> list[IntArray]:
        """Return the best-ranked sides on which the primary's root stays, and those that suit the running copies."""
        problem, pair, ranked = self._problem, self._start.clusters, self._ranked_sides
        inverted = np.where(ranked == NO_SIDE, NO_SIDE, 1 - ranked)
        root_cluster = pair[PRIMARY, find_root(problem, self._objective.is_placed)]
        oriented = np.where(ranked[:, root_cluster, None] == PRIMARY, inverted, ranked)
        run_count = int(np.clip(_SCREENING_OPERATOR_LIMIT // problem.operator_count, *_SCREENING_RUN_RANGE))
        selected = [oriented[index % len(oriented)] for index in range(run_count)]
        if len(copies := pair[:, pair[PRIMARY] != pair[STANDBY]].T):
            sides = np.concatenate([ranked, inverted])
            counts = [
                find_safe_clusters(problem, sides, epoch)
                @ np.bincount(copies[:, epoch], minlength=problem.cluster_count)
                for epoch in (PRIMARY, STANDBY)
            ]
            selected.insert(0, sides[np.add(*counts).argmax()])
        return selected

    def _run_annealing(self, start: IntArray, sides: IntArray, sweep_count: int, budget: Budget) -> Candidate:
        """Return the run's result, or `best` if it cannot be packed."""
        if budget.is_exhausted():
            return self.best
        self._annealer.reset(start, sides)
        self._annealer.anneal(sweep_count, budget.take_share(ANNEALING_SHARE))
        candidates = [] if budget.stop[0] else [self._score_pair(pair, sides) for pair in self._pack_pairs(budget)]
        candidate = min(candidates, key=lambda candidate: candidate.cost, default=self.best)
        self.best = min(self.best, candidate, key=lambda candidate: candidate.cost)
        return candidate

    def _pack_pairs(self, budget: Budget) -> Iterator[EpochPair]:
        """Yield the annealer's pair, changed to fit every cluster and machine in each way that succeeds.

        The annealer makes room first, because the packing code's moves disregard the sides.
        """
        capacities, annealer = self._objective.capacities, self._annealer
        for _ in range(_PACKING_ATTEMPT_COUNT):
            annealer.quench(budget)
            instances = Instances(self._problem, annealer.get_pair())
            problem, clusters = instances.problem, instances.clusters
            if problem.resources is None:
                if fit_placement(problem, clusters, capacities):
                    yield instances.extract_pair(clusters, None, capacities)
                return
            packing = self._pack_within_clusters(instances)
            unpacked = np.where(packing.machines == SHED, clusters, SHED)
            if (unpacked == SHED).all():
                break
            yield from self._drop_copies(annealer.get_pair(), packing.machines[instances.indices])
            annealer.lower_limits(sum_by_index(unpacked, problem.column_demands, problem.cluster_count))
        if packing.insert_all(clusters != SHED, EJECTION_WORK_LIMIT):
            yield instances.extract_pair(packing.get_clusters(), packing.machines, capacities)

    def _drop_copies(self, pair: IntArray, machines: IntArray) -> Iterator[EpochPair]:
        """Complete the partial packing `machines` at the copies' expense, which moves few operators of the primary."""
        problem, capacities = self._problem, self._objective.capacities
        packing = Packing(problem, capacities, pair[PRIMARY], machines[PRIMARY], machines[PRIMARY] != SHED)
        if packing.insert_all(pair[PRIMARY] != SHED, EJECTION_WORK_LIMIT):
            primary = packing.get_clusters()
            pair = np.stack([primary, np.where(find_copied(problem, pair), pair[STANDBY], primary)])
            pair, machines = retain_copies(problem, pair, np.stack([packing.machines, machines[STANDBY]]), capacities)
            yield create_packed_pair(problem, pair, machines, capacities)

    def _pack_within_clusters(self, instances: Instances) -> Packing:
        """Return a packing of as many instances as fit the machines of their own clusters."""
        problem, clusters, capacities = instances.problem, instances.clusters, self._objective.capacities
        machines, is_running = None, None
        if self._objective.has_previous:
            machines = number_machines(problem, self._start, capacities)[instances.epochs, instances.operators]
            is_running = (instances.epochs == PRIMARY) & (
                clusters == self._start.clusters[PRIMARY, instances.operators]
            )
        packing = Packing(problem.pin_operators(clusters), capacities, clusters, machines, is_running)
        packing.insert_all(clusters != SHED, EJECTION_WORK_LIMIT)
        return Packing(problem, capacities, clusters, packing.machines, is_running)

    def _score_pair(self, pair: EpochPair, sides: IntArray) -> Candidate:
        losses = compute_risk_losses(self._problem, pair.clusters)
        primary, standby = self._problem.pipeline_weights @ (losses.first_outputs + losses.epochs)
        sides = np.select([primary < standby - 1e-9, standby < primary - 1e-9], [PRIMARY, STANDBY], sides)
        sides[self._problem.padding_risk] = NO_SIDE
        return Candidate(self._objective.compute_cost(pair.clusters, losses), pair, sides)
