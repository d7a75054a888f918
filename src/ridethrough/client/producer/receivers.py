"""Finds the workers that get a source's rows in the epochs of one commit."""

import numpy as np

from ridethrough.model.arrays import NO_INDICES, IntArray
from ridethrough.model.data.result import PipelineView
from ridethrough.model.epoch import UNASSIGNED


def find_receivers(view: PipelineView, sources: IntArray) -> tuple[IntArray, IntArray, IntArray]:
    """Return (index into `sources`, instance, slot) for each leaf of either epoch that is not shed."""
    known = (sources >= 0).nonzero()[0]
    rows, leaves = view.instances.graph.find_edges(sources[known])
    slots = view.instances.slots[leaves].astype(np.int64)
    is_assigned = slots != UNASSIGNED
    return known[rows[is_assigned]], leaves[is_assigned], slots[is_assigned]


def find_link_addresses(view: PipelineView, sources: IntArray) -> tuple[set[str], set[str]]:
    """Return the workers of `sources`, and those that would replace them after a failure or a rebalance."""
    epoch = view.record.epoch
    _, leaves, slots = find_receivers(view, sources)
    operators = leaves[leaves < view.deployment.operator_count] + view.deployment.operator_offset
    spare_slots = np.concatenate([NO_INDICES, *(moves[operators] for moves in epoch.list_expected_moves())])
    addresses, spare_addresses = (
        {epoch.get_address(slot) for slot in np.bincount(group[group != UNASSIGNED]).nonzero()[0].tolist()}
        for group in (slots, spare_slots)
    )
    return addresses, spare_addresses
