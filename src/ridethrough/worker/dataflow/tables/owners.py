"""Compiles a pipeline's ownership into the masks with which `kernels.merge_rows` checks each row."""

import numpy as np
from pyroaring import BitMap

from ridethrough.model.arrays import IntArray
from ridethrough.model.data.result import convert_bitmap, convert_sources
from ridethrough.model.epoch.owners import Ownership
from ridethrough.worker.dataflow.tables.layout import OWNER_BITS

MAX_RANK = OWNER_BITS - 3  # further replicas share a bit, so a source may be final before the last of them reports
# For a sender with a later epoch: its rows count, but the other owners are unknown, so its reports are never final.
UNCHECKED_MASK = 1 << MAX_RANK + 1 | 1 << MAX_RANK + 2 + OWNER_BITS


def compile_owner_masks(ownership: Ownership, edge_sources: IntArray) -> dict[int, IntArray]:
    """Return, for each owner of one of `edge_sources`, a mask for each edge."""
    local, masks = BitMap(convert_sources(edge_sources)), dict[int, IntArray]()
    forwarded = BitMap().union(*(group.sources & local for group in ownership.groups if not group.owners))
    owner_sets = [(group.sources & local, group.owners) for group in ownership.groups]
    for sources, owners in (*owner_sets, *((shard.sources & forwarded, shard.owners) for shard in ownership.shards)):
        if sources and owners:
            is_owned = np.isin(edge_sources, convert_bitmap(sources))
            all_bits = (2 << min(len(owners) - 1, MAX_RANK)) - 1
            for rank, owner in enumerate(owners):
                mask = masks.setdefault(owner, np.zeros(len(edge_sources), np.int64))
                mask[is_owned] = 1 << min(rank, MAX_RANK) | all_bits << OWNER_BITS
    return masks
