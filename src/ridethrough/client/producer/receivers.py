"""Finds the workers that get a source's rows in one epoch."""

import numpy as np

from ridethrough.model.arrays import IntArray
from ridethrough.model.compiled_graph import CompiledGraph
from ridethrough.model.epoch import UNASSIGNED, Deployment, Epoch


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
