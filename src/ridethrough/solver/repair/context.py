"""A placer's repair, which starts from the replicas and the plans of its epoch as well as from the primaries."""

from collections.abc import Callable

import msgspec
import numpy as np

from ridethrough.model.arrays import BoolArray, IntArray
from ridethrough.solver.joint.failover import find_machines, find_swapped, retain_copies
from ridethrough.solver.joint.instances import PRIMARY, STANDBY, find_copied
from ridethrough.solver.problem import SHED, Problem
from ridethrough.solver.repair.failover import complete_placement, repair, select_survivors


class RepairContext(msgspec.Struct, frozen=True):
    """Each array but `fallback_domain` has one element per operator. A cluster is SHED where there is none."""

    is_aggregate: BoolArray
    standbys: IntArray
    warm_standbys: IntArray  # the `standbys` that are warm; none of an aggregate
    learners: IntArray
    fallback_domain: IntArray  # the clusters whose loss `fallback` is for
    fallback: IntArray  # the moves whose links are open
    planned: IntArray  # where a shed operator returns first
    complete: IntArray  # a placement of every operator, kept while any is shed
    standby_epoch: IntArray  # equal to the primary's clusters in a pipeline without one


def subtract_standbys(problem: Problem, clusters: IntArray, capacities: IntArray, standbys: IntArray) -> IntArray:
    """Return what `capacities` leave for the primaries if the `standbys` that `clusters` does not promote stay."""
    is_kept = problem.find_runnable(standbys, capacities) & (standbys != clusters) & (clusters != SHED)
    remaining: IntArray = np.maximum(capacities - problem.compute_loads(np.where(is_kept, standbys, SHED)), 0)
    return remaining


def repair_pinned(
    problem: Problem, start: IntArray, capacities: IntArray, is_pinned: BoolArray, warm_standbys: IntArray
) -> IntArray:
    """Return a `repair` of `start`. Only to avoid shedding, it moves `is_pinned` or displaces `warm_standbys`."""
    pinned_problem = problem.pin_operators(np.where(is_pinned, start, SHED))
    remaining = subtract_standbys(problem, start, capacities, warm_standbys)
    if problem.total_demand <= remaining.sum() < capacities.sum():
        clusters = repair(pinned_problem, start, remaining)
        if (clusters != SHED).all():
            return clusters
    clusters = repair(pinned_problem, start, capacities)
    if pinned_problem is not problem and (clusters == SHED).any():
        clusters = repair(problem, clusters, capacities)
    return clusters


def select_repair(
    problem: Problem,
    start: IntArray,
    complete: IntArray,
    capacities: IntArray,
    repair_from: Callable[[IntArray], IntArray],
) -> IntArray:
    """Return `repair_from(start)`, or `repair_from(complete)` if only that sheds nothing."""
    repaired = repair_from(start)
    if (repaired != SHED).all() or not problem.find_runnable(complete, capacities).all():
        return repaired
    if (problem.compute_loads(complete) > capacities).any():
        return repaired
    alternative = repair_from(complete)
    return alternative if (alternative != SHED).all() else repaired


class FailureRepair:
    """The repair that a placer commits once only `capacities` are left, after the failure of whole clusters."""

    def __init__(
        self, problem: Problem, previous: IntArray, capacities: IntArray, context: RepairContext | None = None
    ) -> None:
        self._problem, self._capacities = problem, capacities
        self._start = self._complete = previous.astype(np.int64)
        self._warm_standbys = np.full(len(previous), SHED)
        self._pinned_replicas = self._warm_standbys[None]
        self._pair = pair = np.array([previous, previous if context is None else context.standby_epoch], np.int64)
        self._is_copied = np.zeros(len(previous), bool)
        if not np.array_equal(*pair):
            self._is_copied, is_live = find_copied(problem, pair), problem.find_runnable(pair, capacities)
            self._pair = np.where(self._is_copied & find_swapped(problem, is_live, is_live), pair[::-1], pair)
            self._start = self._pair[PRIMARY]
        if context is None or problem.resources is not None:  # those are pinned by machine, which `context` lacks
            return
        replicas = np.array([previous, context.standbys, context.learners])
        holders = np.full(len(previous), SHED)
        for clusters in replicas[::-1]:
            holders = np.where(problem.find_runnable(clusters, capacities), clusters, holders)
        is_pinned = (holders != SHED) & (previous != SHED) & (~context.is_aggregate | (holders != previous))
        start = previous
        if not capacities[context.fallback_domain].any():
            start = np.where(context.fallback == SHED, previous, context.fallback)
        self._warm_standbys, self._complete = context.warm_standbys, context.complete
        if (is_paired := problem.spread_over_pipelines(previous != context.standby_epoch)).any():
            better = np.where(is_paired, self._pair[PRIMARY], SHED)
            is_running, start = problem.find_runnable(better, capacities), np.where(is_paired, better, start)
            holders, is_pinned = np.where(is_running, better, holders), is_pinned | is_running
            replicas = np.vstack([replicas, np.where(is_paired, self._pair, SHED)])
            copies = np.where(self._is_copied & ~problem.is_leaf, self._pair[STANDBY], SHED)
            self._warm_standbys = np.where(is_paired, copies, self._warm_standbys)
        self._start = np.where(is_pinned, holders, np.where(start == SHED, context.planned, start))
        self._pinned_replicas = np.where(is_pinned, replicas, SHED)

    def compute_clusters(self) -> IntArray:
        def repair_from(start: IntArray) -> IntArray:
            return repair_pinned(self._problem, start, self._capacities, self._find_pinned(start), self._warm_standbys)

        return select_repair(self._problem, self._start, self._complete, self._capacities, repair_from)

    def compute_pair(self) -> IntArray:
        """Return `compute_clusters` and the standby epoch's clusters. A placer also leaves room for warm standbys."""
        clusters = self.compute_clusters()
        if not self._is_copied.any():
            return np.stack([clusters, clusters])
        pair = np.stack([clusters, np.where(self._is_copied, self._pair[STANDBY], clusters)])
        return retain_copies(
            self._problem, pair, find_machines(self._problem, pair, self._capacities), self._capacities
        )[0]

    def find_placed(self) -> BoolArray:
        """Return `compute_clusters() != SHED`, without the later steps of the repair if its first sheds nothing."""
        start, capacities = self._start, self._capacities
        problem = self._problem.pin_operators(np.where(self._find_pinned(start), start, SHED))
        survivors = select_survivors(problem, start, capacities)
        is_placed: BoolArray = complete_placement(problem, survivors, capacities) != SHED
        return is_placed if is_placed.all() else self.compute_clusters() != SHED

    def _find_pinned(self, clusters: IntArray) -> BoolArray:
        is_held: BoolArray = (self._pinned_replicas == clusters).any(axis=0)
        return is_held & self._problem.find_runnable(clusters, self._capacities)
