"""The repair of a pair. It is deterministic, and it takes the standby's capacity before it sheds anything.

A *copy* is the standby's instance of an operator that is not shared. A placer runs the same steps on workers.
"""

from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray, sum_by_index
from ridethrough.solver.greedy import assign_in_order, find_backbone
from ridethrough.solver.joint.instances import (
    PRIMARY,
    STANDBY,
    EpochPair,
    create_packed_pair,
    find_copied,
    number_machines,
)
from ridethrough.solver.joint.scoring import compute_risk_losses, compute_scenario_losses
from ridethrough.solver.objective import compute_live_value
from ridethrough.solver.packing.machines import EJECTION_WORK_LIMIT, Packing
from ridethrough.solver.packing.overloads import evict_overflow
from ridethrough.solver.problem import SHED, Problem, compute_flows
from ridethrough.solver.repair.failover import repair, repair_machines

_MIN_SWAP_GAIN = 0.01  # of coverage. A swap promotes every state's standby, which one leaf's machine does not justify.
# If the displaced copies have more inputs, their handshakes would delay the primary. Only the top ones then restart.
_MAX_NEW_LINKS = 200
_MAX_SAFE_EXPOSURE = 0.99  # a cluster above it fails together with the primary's root


class FreeCapacity(NamedTuple):
    """What remains for the copies."""

    units: IntArray  # by cluster
    machines: IntArray  # [live machine, resource]; unused without machine resources
    is_counted: BoolArray  # the operators whose copies are already subtracted; those stay where they are


def repair_pair(problem: Problem, previous: EpochPair, capacities: IntArray) -> EpochPair:
    """Return a valid pair for the live `capacities`.

    Each pipeline's new primary is its epoch with the better surviving coverage. That epoch's live operators stay, and a
    displaced one takes its live instance of the other epoch. They move only if that avoids shedding value. The other
    epoch's live instances remain as the standby where they still fit.
    """
    capacities = np.array(capacities, np.int64)
    is_live = np.array([problem.find_runnable(clusters, capacities) for clusters in previous.clusters])
    machines = np.full_like(previous.clusters, SHED)
    if problem.resources is not None:
        machines = number_machines(problem, previous, capacities)
        is_live &= machines != SHED
    is_swapped, survivors = find_swapped(problem, is_live, is_live), np.where(is_live, previous.clusters, SHED)
    survivors, machines = (np.where(is_swapped, array[::-1], array) for array in (survivors, machines))

    def repair_primary(is_pinned: bool) -> tuple[IntArray, IntArray]:
        clusters = survivors[PRIMARY]
        if problem.resources is None:
            restricted = problem.pin_operators(clusters) if is_pinned else problem
            return repair(restricted, clusters, capacities), machines[PRIMARY]
        packing = repair_machines(problem, clusters, capacities, machines[PRIMARY], (clusters != SHED) & is_pinned)
        return packing.get_clusters(), packing.machines

    repairs = [repair_primary(True)]
    if (repairs[0][0] == SHED).any():
        repairs.append(repair_primary(False))
    primary, machines[PRIMARY] = max(repairs, key=lambda item: round(compute_live_value(problem, item[0] != SHED), 12))
    standby = np.where(find_copied(problem, previous.clusters), survivors[STANDBY], primary)
    clusters, machines = retain_copies(problem, np.stack([primary, standby]), machines, capacities)
    if problem.resources is None:
        return EpochPair(clusters)
    return create_packed_pair(problem, clusters, machines, capacities)


def find_swapped(problem: Problem, is_running: BoolArray, is_usable: BoolArray) -> BoolArray:
    """Return the operators whose standby instance becomes the primary's.

    Both arguments are `[epoch, operator]`: whether the instance runs, and whether its cluster can still hold it.
    """
    survivors = np.where(is_running, 0, SHED)
    losses = compute_scenario_losses(problem, survivors, np.zeros((problem.cluster_count, 1), bool))
    first_gains, gains = (
        array[PRIMARY, :, 0] - array[STANDBY, :, 0] for array in (losses.first_outputs, losses.epochs)
    )
    is_better = np.where(abs(first_gains) > _MIN_SWAP_GAIN, first_gains, gains) > _MIN_SWAP_GAIN
    prefers_standby = is_better.repeat(np.diff(problem.operator_offsets))
    is_swapped: BoolArray = np.where(prefers_standby, is_usable[STANDBY], is_running[STANDBY] & ~is_usable[PRIMARY])
    return is_swapped


def retain_copies(
    problem: Problem, pair: IntArray, machines: IntArray, capacities: IntArray, free: FreeCapacity | None = None
) -> tuple[IntArray, IntArray]:
    """Return `pair` and its `machines`, in the numbering of `Packing`, with only the copies that fit.

    `pair[PRIMARY]` must be valid, and is not changed. `pair[STANDBY]` has no usable cluster for a displaced copy,
    which moves to where failures cost the primary least.
    """
    primary, free = pair[PRIMARY], free or _compute_free_capacity(problem, pair[PRIMARY], machines[PRIMARY], capacities)
    is_displaced = ~problem.find_runnable(pair[STANDBY], capacities) & (primary != SHED) & ~free.is_counted
    standby = np.where(problem.find_runnable(pair[STANDBY], capacities) & (primary != SHED), pair[STANDBY], primary)
    is_copy = find_copied(problem, np.stack([primary, np.where(is_displaced, SHED, standby)])) & ~free.is_counted
    limits = free.units if problem.resources is None else capacities - problem.compute_loads(primary)
    # The upper copies come first, because all copies upstream of one depend on it.
    is_upper, copies, exposures = is_copy & ~problem.is_leaf, np.full_like(primary, SHED), None
    input_counts, link_count = np.maximum(np.diff(problem.topology.input_offsets), 1), 0
    for is_selected in (is_upper, is_copy & problem.is_leaf):
        copies = np.where(is_selected & ~is_displaced, standby, copies)
        evict_overflow(problem, copies, limits, is_upper)
        is_pending = is_selected & (copies == SHED)
        if (link_count := link_count + input_counts @ is_pending) > _MAX_NEW_LINKS:
            is_pending &= find_backbone(problem, capacities, 1.0)
        if is_pending.any():
            exposures = _compute_exposures(problem, primary, is_copy) if exposures is None else exposures
            placed = _place_copies(problem, standby, is_pending, limits - problem.compute_loads(copies), exposures)
            copies, standby = np.maximum(copies, placed), np.where(placed == SHED, standby, placed)
    packed = machines[STANDBY]
    if problem.resources is not None:
        packing = Packing(problem, capacities, np.full_like(primary, SHED))
        packing.limit_free_capacity(free.units, free.machines)
        packing.add_operators(np.where(is_upper, copies, SHED), packed)
        packing.insert_all(is_upper & (copies != SHED), 0)
        packing.add_operators(np.where(is_upper, SHED, copies), packed)
        copies, packed = packing.get_clusters(), np.where(free.is_counted, packed, packing.machines)
    # An operator needs no copy only if all that feed it have none.
    is_shared = _find_upstream(problem, is_copy & (copies == SHED))
    pair = np.stack([primary, np.where(is_shared, primary, np.where(is_copy, copies, standby))])
    return pair, np.stack([machines[PRIMARY], np.where(find_copied(problem, pair), packed, machines[PRIMARY])])


def find_machines(problem: Problem, pair: IntArray, capacities: IntArray) -> IntArray:
    """Return `machines` for `retain_copies` where only the clusters are known: a packing of the primary."""
    machines = np.full_like(pair, SHED)
    if problem.resources is not None:
        packing = Packing(problem.pin_operators(pair[PRIMARY]), capacities, pair[PRIMARY])
        packing.insert_all(pair[PRIMARY] != SHED, EJECTION_WORK_LIMIT)
        machines[PRIMARY] = packing.machines
    return machines


def _compute_free_capacity(
    problem: Problem, clusters: IntArray, machines: IntArray, capacities: IntArray
) -> FreeCapacity:
    is_counted = np.zeros(len(clusters), bool)
    if (resources := problem.resources) is None:
        return FreeCapacity(capacities - problem.compute_loads(clusters), np.zeros((0, 0), np.int64), is_counted)
    units = resources.compute_live_units(capacities) - sum_by_index(clusters, resources.demands[:, 0], len(capacities))
    shares = resources.shares.repeat(resources.count_live_machines(capacities), axis=0)
    return FreeCapacity(units, shares - sum_by_index(machines, resources.demands[:, 1:], len(shares)), is_counted)


def _compute_exposures(problem: Problem, primary: IntArray, is_selected: BoolArray) -> FloatArray:
    """Return, for each cluster, the sum over its risks of what they cost the selected operators' primary epochs."""
    pipelines = np.logical_or.reduceat(is_selected, problem.operator_offsets[:-1])
    losses = compute_risk_losses(problem, np.stack([primary, primary]))
    risk_losses = np.maximum(losses.epochs, losses.first_outputs)[PRIMARY, pipelines].max(axis=0)
    exposures: FloatArray = (risk_losses - risk_losses[problem.padding_risk])[problem.cluster_risks].sum(axis=1)
    return exposures


def _place_copies(
    problem: Problem, standby: IntArray, is_pending: BoolArray, free: IntArray, exposures: FloatArray
) -> IntArray:
    """Return the clusters of the pending copies that fit `free`, the less exposed first and never the most."""
    standby, order = np.where(is_pending, SHED, standby), problem.topology.topological_order[::-1]
    levels = exposures[free > 0]
    for limit in (min(np.median(levels), _MAX_SAFE_EXPOSURE), _MAX_SAFE_EXPOSURE, np.inf) if len(levels) else ():
        if (is_placed := ~is_pending | (standby != SHED)).all():
            break
        usable = np.where((exposures <= limit) & (exposures < exposures.max()), free, 0)
        assign_in_order(
            problem, standby, (usable + problem.compute_loads(standby)) * (usable > 0), order[~is_placed[order]]
        )
        added = np.where(is_placed, SHED, standby)
        evict_overflow(problem, added, usable, is_placed)
        standby, free = np.where(is_placed, standby, added), free - problem.compute_loads(added)
    return np.where(is_pending, standby, SHED)


def _find_upstream(problem: Problem, is_selected: BoolArray) -> BoolArray:
    """Return the selected operators and all that feed them."""
    topology = problem.topology._replace(is_output=is_selected)
    return compute_flows(topology, np.ones(problem.operator_count, bool)).is_connected
