"""Finds the workers that get a source's rows in one epoch. Workers use it too, so it must not import Numba."""

import numpy as np

from ridethrough.model.arrays import IntArray
from ridethrough.model.compiled_graph import CompiledGraph
from ridethrough.model.epoch import UNASSIGNED, Deployment, Epoch
from ridethrough.transport.delivery.forwarders import ForwarderMap


def find_receivers(
    epoch: Epoch, deployment: Deployment, graph: CompiledGraph, sources: IntArray
) -> tuple[IntArray, IntArray, IntArray]:
    """Return (index into `sources`, leaf, slot) for each leaf that is not shed, and each aggregate's standby."""
    known = (sources >= 0).nonzero()[0]
    rows, leaves = graph.find_edges(sources[known])
    operators = leaves + deployment.operator_offset
    slots = epoch.operator_slots[operators].astype(np.int64)
    if epoch.standby_slots is not None:  # any other kind forwards its input to its standby
        standby_slots = np.where(np.isin(leaves, list(graph.specs)), UNASSIGNED, epoch.standby_slots[operators])
        rows, leaves, slots = np.tile(rows, 2), np.tile(leaves, 2), np.append(slots, standby_slots)
    is_assigned = slots != UNASSIGNED
    return known[rows[is_assigned]], leaves[is_assigned], slots[is_assigned]


def find_backups(
    epoch: Epoch, deployment: Deployment, graph: CompiledGraph, sources: IntArray
) -> tuple[IntArray, IntArray, IntArray]:
    """Like `find_receivers`, for the second worker that stores a closing producer's rows.

    That is the first forwarder of the leaf's worker: it shares the fewest failure domains with that worker, and the
    producer already has a link to it. A shed leaf's backup is any running worker.
    """
    known, live_slots = (sources >= 0).nonzero()[0], epoch.incarnations.nonzero()[0]
    rows, leaves = graph.find_edges(sources[known])
    slots, groups = np.unique(epoch.operator_slots[leaves + deployment.operator_offset], return_inverse=True)
    forwarder_map, backups = ForwarderMap(epoch, -1), np.full(len(slots), UNASSIGNED)
    for index, slot in enumerate(slots.tolist()):
        if slot == UNASSIGNED:
            backups[index] = live_slots[0] if len(live_slots) else UNASSIGNED
        elif forwarder_slots := forwarder_map.list_forwarder_slots(slot):
            backups[index] = forwarder_slots[0]
    is_assigned = backups[groups] != UNASSIGNED
    return known[rows[is_assigned]], leaves[is_assigned], backups[groups][is_assigned]
