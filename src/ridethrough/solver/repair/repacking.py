"""The repair of a problem with machine resources."""

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray
from ridethrough.solver.objective import compute_live_value
from ridethrough.solver.packing.machines import EJECTION_WORK_LIMIT, Packing
from ridethrough.solver.packing.shedding import MINIMUM_RESTORE_GAIN, find_connected, shed_demand
from ridethrough.solver.problem import SHED, Problem, compute_flows
from ridethrough.solver.resources import LARGE_SHARE

_PRICE_EXPONENT = 30  # on a resource's utilization: one that is 10% less scarce than another counts 4% as much
_INCUMBENT_FACTOR = 1.1  # on the value of an operator that can stay, because a replacement must load first


def _select_operators(
    problem: Problem, capacities: IntArray, is_selected: BoolArray, factors: FloatArray
) -> tuple[BoolArray, IntArray]:
    """Shed the least value per unit of the scarce resources, until the fleet's total of each holds the rest.

    Return the rest, and each operator's demand of the scarce resources divided by its entry of `factors`.
    """
    limits = np.maximum(problem.compute_column_capacities(capacities).sum(axis=0), 1)
    while True:
        utilizations = is_selected @ problem.column_demands / limits
        peak = utilizations.max(initial=1e-9)
        demands = (problem.column_demands @ (utilizations / peak) ** _PRICE_EXPONENT / factors).astype(np.int64)
        if peak <= 1:
            return is_selected, demands
        share = 1 - 1 / peak
        excess = int(demands @ is_selected * max(share / 2, min(share, 0.02)))
        is_selected = shed_demand(problem, is_selected, demands, max(excess, 1))


def repair_packing(
    problem: Problem,
    previous: IntArray,
    capacities: IntArray,
    machines: IntArray | None = None,
    is_pinned: BoolArray | None = None,
) -> Packing:
    """Return the packing near the clusters `previous`, and their `machines`, that keeps the most value.

    A pinned operator leaves its machine only for one of more value per demand, or to avoid shedding.
    """
    assert problem.resources is not None
    packing = Packing(problem, capacities, previous, machines, is_pinned)
    kept_machines, is_kept = packing.machines.copy(), packing.machines != SHED
    fits = problem.resources.find_fitting_clusters(capacities, np.arange(problem.operator_count))
    is_placeable = find_connected(problem, (fits & problem.allowed_masks[problem.allowed_classes]).sum(axis=1) > 0)
    factors = np.where(is_kept, _INCUMBENT_FACTOR, 1.0)
    is_selected, demands = _select_operators(problem, capacities, is_placeable, factors)
    if np.array_equal(is_selected, is_placeable):
        packing.remove_operators(~is_selected)
        if packing.insert_all(is_selected, EJECTION_WORK_LIMIT):
            return packing

    # The large operators go first, so that the small ones fill their gaps instead of leaving gaps on every machine.
    values = compute_flows(problem.topology, is_selected).importances
    values = np.where(is_selected, values, problem.flows.importances)
    densities, is_large = values / np.maximum(demands, 1), problem.resources.sizes > LARGE_SHARE
    packing.remove_operators(np.ones_like(is_kept))
    for is_stage in (is_large | packing.is_pinned, ~is_large):
        packing.restore_operators(is_selected & is_stage, kept_machines)
        packing.insert_by_density(is_selected & is_stage, values, densities, 3 * EJECTION_WORK_LIMIT)
    for is_extension in (False, True):  # whole subtrees, and then the inputs of running operators
        packing.remove_operators(~find_connected(problem, packing.machines != SHED))
        is_candidate = is_placeable & ((packing.machines[problem.primary_consumers] != SHED) | (not is_extension))
        packing.restore_operators(is_candidate, kept_machines)
        packing.insert_by_density(is_candidate, values, densities, 0)
    packing.remove_operators(~find_connected(problem, packing.machines != SHED))

    is_connected = find_connected(problem, is_kept)
    required_factor = 1 + MINIMUM_RESTORE_GAIN * np.array_equal(is_connected, previous != SHED)
    is_better = compute_live_value(problem, packing.machines != SHED) > required_factor * compute_live_value(
        problem, is_connected
    )
    if not (is_better or (packing.machines != SHED).all()):
        packing.remove_operators(np.ones_like(is_kept))
        packing.restore_operators(is_connected, kept_machines)
    return packing
