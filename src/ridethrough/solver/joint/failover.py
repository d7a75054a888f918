"""The repair of a pair. It is deterministic, and it takes the standby's capacity before it sheds anything."""

import numpy as np

from ridethrough.model.arrays import BoolArray, IntArray
from ridethrough.solver.greedy import assign_in_order
from ridethrough.solver.joint.instances import PRIMARY, STANDBY, EpochPair, Instances, number_machines
from ridethrough.solver.joint.scoring import compute_scenario_losses
from ridethrough.solver.objective import compute_live_value
from ridethrough.solver.packing.machines import EJECTION_WORK_LIMIT, Packing
from ridethrough.solver.packing.overloads import evict_overflow
from ridethrough.solver.problem import SHED, Problem, compute_flows
from ridethrough.solver.repair.failover import repair, repair_machines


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
    survivors = np.where(is_live, previous.clusters, SHED)
    epochs = _choose_epochs(problem, survivors).repeat(np.diff(problem.operator_offsets))
    is_swapped = np.where(epochs == PRIMARY, ~is_live[PRIMARY], is_live[STANDBY])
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
    return _retain_standby(problem, primary, survivors[STANDBY], machines, capacities)


def _choose_epochs(problem: Problem, survivors: IntArray) -> IntArray:
    """Return each pipeline's epoch with the better coverage: of the first output, or else of all outputs."""
    losses = compute_scenario_losses(problem, survivors, np.zeros((problem.cluster_count, 1), bool))
    first_gains, gains = (
        array[PRIMARY, :, 0] - array[STANDBY, :, 0] for array in (losses.first_outputs, losses.epochs)
    )
    return np.where(np.where(abs(first_gains) > 1e-9, first_gains, gains) > 1e-9, STANDBY, PRIMARY)


def _find_upstream(problem: Problem, is_selected: BoolArray) -> BoolArray:
    """Return the selected operators and all that feed them."""
    topology = problem.topology._replace(is_output=is_selected)
    return compute_flows(topology, np.ones(problem.operator_count, bool)).is_connected


def _retain_standby(
    problem: Problem, primary: IntArray, standby: IntArray, machines: IntArray, capacities: IntArray
) -> EpochPair:
    """Return the pair of the valid placement `primary` and of the copies in the partial `standby` that fit."""
    pair = np.stack([primary, np.where((standby == SHED) | (primary == SHED), primary, standby)])
    instances = Instances(problem, pair)
    expanded, clusters, is_primary = instances.problem, instances.clusters.copy(), instances.epochs == PRIMARY
    is_displaced = ~is_primary & (standby == SHED)[instances.operators]
    # A displaced instance may take the capacity of leaves' copies, because all copies upstream of it depend on it.
    is_yielding = ~is_primary & ~is_displaced & expanded.is_leaf
    clusters[is_displaced | is_yielding] = SHED
    evict_overflow(expanded, clusters, capacities, is_primary)
    is_displaced, order = ~is_primary & ~is_yielding & (clusters == SHED), expanded.density_order[::-1]
    assign_in_order(expanded, clusters, capacities, order[is_displaced[order]])
    clusters[is_yielding] = instances.clusters[is_yielding]
    evict_overflow(expanded, clusters, capacities, is_primary)
    packed = None
    if problem.resources is not None:
        packing = Packing(expanded, capacities, clusters, machines[instances.epochs, instances.operators], is_primary)
        ranks = expanded.densities + 2 * is_primary  # a density is at most 1, so a copy ejects no primary instance
        packing.insert_by_density(instances.clusters != SHED, expanded.flows.importances, ranks, EJECTION_WORK_LIMIT)
        clusters, packed = packing.get_clusters(), packing.machines
    # An operator needs no second instance only if all that feed it have none.
    is_shared = _find_upstream(problem, (clusters[instances.indices[STANDBY]] == SHED) & (primary != SHED))
    clusters[instances.indices[STANDBY, is_shared]] = primary[is_shared]
    return instances.extract_pair(clusters, packed, capacities)
