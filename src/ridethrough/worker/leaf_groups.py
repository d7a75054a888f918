"""Fuses the sibling leaves on one worker, so that they cost one summary and one partial.

Leaves are fused only where nobody can observe them separately: they and their only consumer are of the kind
`aggregate`, and they are not outputs. Every other leaf is a group by itself. A group has the index of its first leaf.
"""

from dataclasses import dataclass
from functools import cached_property

import numpy as np

from ridethrough.model.arrays import IndexArray, IntArray
from ridethrough.model.layout import Layout


@dataclass(frozen=True)
class LeafGroups:
    layout: Layout
    members: tuple[tuple[int, ...], ...]  # the leaves of each group

    def __hash__(self) -> int:
        return hash(self.members[:1])  # a worker holds few distinct values, and hashes one for every batch

    @cached_property
    def _table(self) -> tuple[IntArray, IntArray]:
        """The leaves in ascending order, followed by a sentinel, and the group of each."""
        pairs = sorted((leaf, leaves[0]) for leaves in self.members for leaf in leaves)
        leaves, groups = zip(*pairs, (len(self.layout.levels), -1), strict=True)
        return np.array(leaves), np.array(groups)

    def find_groups(self, sources: IndexArray) -> IntArray:
        """Return the group that each of `sources` feeds, or -1 if its leaf is in none."""
        known_leaves, groups = self._table
        leaves = self.layout.find_leaves(sources)
        rows = known_leaves.searchsorted(leaves)
        return np.where(known_leaves[rows] == leaves, groups[rows], -1)


def group_leaves(layout: Layout, leaves: IntArray) -> LeafGroups:
    separate = {*layout.specs, *layout.outputs.values()}
    consumer_counts = (layout.consumer_offsets[leaves + 1] - layout.consumer_offsets[leaves]).tolist()
    consumers = layout.first_consumers[leaves].tolist()
    groups: dict[int, list[int]] = {}
    for leaf, consumer, consumer_count in zip(leaves.tolist(), consumers, consumer_counts, strict=True):
        is_fusible = consumer_count == 1 and leaf not in separate and consumer not in layout.specs
        groups.setdefault(consumer if is_fusible else leaf, []).append(leaf)
    return LeafGroups(layout, tuple(map(tuple, groups.values())))
