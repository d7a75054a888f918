"""Compiles a pipeline's ownership into the masks with which `kernels.merge_rows` checks each row."""

from typing import NamedTuple

import numpy as np
from pyroaring import BitMap

from ridethrough.model.arrays import IntArray
from ridethrough.model.data.result import convert_bitmap, convert_sources
from ridethrough.model.epoch.owners import InputKind, OwnerGroup, Ownership
from ridethrough.worker.dataflow.tables.layout import OWNER_BITS

MAX_RANK = OWNER_BITS - 3  # further replicas share a bit, so a source may be final before the last of them reports
# For a sender with a later epoch: its rows count, but the other owners are unknown, so its reports are never final.
UNCHECKED_MASK = 1 << MAX_RANK + 1 | 1 << MAX_RANK + 2 + OWNER_BITS


class Permission(NamedTuple):
    """What a frame may cover. It is decided once, on arrival, so that every epoch counts the same rows."""

    ownership: Ownership | None  # None if the sender has a later epoch, in which it has checked its sources itself
    fenced_sources: BitMap | None = None


def find_fenced_sources(ownership: Ownership, start_ns: int) -> BitMap:
    """Return the sources whose window at `start_ns` a frame of an earlier epoch may not cover.

    An owner obeys the fences itself, but its frame may have been delayed while it lost and regained a source.
    """
    fences = [fence for fence in ownership.fences if start_ns < max(fence.closed_ns, fence.start_ns)]
    pairs = ((fence, group) for fence in fences for group in ownership.groups if fence.is_binding(group.input))
    return BitMap().union(*(fence.sources & group.sources for fence, group in pairs))


def _count_replicas(group: OwnerGroup) -> int:
    """A sender that asserts redundancy has a second owner, whose claim may be pending."""
    is_asserted = group.input.is_redundant and group.input.kind in (InputKind.PRODUCER, InputKind.HTTP)
    return max(len(group.owners), 1 + is_asserted)


def compile_owner_masks(ownership: Ownership, edge_sources: IntArray) -> dict[int, IntArray]:
    """Return, for each owner of one of `edge_sources`, a mask for each edge."""
    local, masks = BitMap(convert_sources(edge_sources)), dict[int, IntArray]()
    forwarded = BitMap().union(*(group.sources & local for group in ownership.groups if not group.owners))
    replica_sets = [(group.sources & local, group.owners, _count_replicas(group)) for group in ownership.groups]
    # Only one of a shard's owners sends rows, so none waits for another.
    replica_sets += [(shard.sources & forwarded, (owner,), 1) for shard in ownership.shards for owner in shard.owners]
    for sources, owners, replica_count in replica_sets:
        if sources and owners:
            is_owned = np.isin(edge_sources, convert_bitmap(sources))
            all_bits = (2 << min(replica_count - 1, MAX_RANK)) - 1
            for rank, owner in enumerate(owners):
                mask = masks.setdefault(owner, np.zeros(len(edge_sources), np.int64))
                mask[is_owned] = 1 << min(rank, MAX_RANK) | all_bits << OWNER_BITS
    return masks
