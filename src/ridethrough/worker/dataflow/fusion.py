"""Fuses the operators on one worker that nobody can observe separately, so that they cost one merge and one partial.

An operator is fusible if it is not an output, and it and its only consumer are of the kind `aggregate`. It joins its
consumer's group if they share a worker. Otherwise it joins the operators of its own worker that feed the same group.
Leaves form groups of their own, because they read readings instead of partials. Data still passes through exactly the
workers that the epoch names, so a failure cuts the same sources as without fusion.
"""

from dataclasses import dataclass
from functools import cached_property

import numpy as np

from ridethrough.model.arrays import IndexArray, IntArray
from ridethrough.model.compiled_graph import CompiledGraph


@dataclass(frozen=True)
class LeafGroups:
    graph: CompiledGraph
    members: dict[int, list[int]]  # by the index under which the group reports

    def __hash__(self) -> int:
        return len(self.members)  # a worker holds few distinct values, and hashes one for every batch

    @cached_property
    def needs_raw_readings(self) -> bool:
        return bool(self.graph.needs_raw_readings[list(self.members)].any())

    @cached_property
    def _table(self) -> tuple[IntArray, IntArray]:
        """The leaves in ascending order, followed by a sentinel, and the group of each."""
        pairs = sorted((leaf, group) for group, leaves in self.members.items() for leaf in leaves)
        leaves, groups = zip(*pairs, (len(self.graph.levels), -1), strict=True)
        return np.array(leaves), np.array(groups)

    def find_groups(self, sources: IndexArray) -> tuple[IntArray, IntArray]:
        """Return each edge from one of `sources` to a group, as an index into `sources` and the ascending group."""
        known_leaves, groups = self._table
        rows, leaves = self.graph.find_edges(sources)
        positions = known_leaves.searchsorted(leaves)
        edges = (known_leaves[positions] == leaves).nonzero()[0]
        edges = edges[groups[positions[edges]].argsort(kind="stable")]
        return rows[edges], groups[positions[edges]]


class Fusion:
    """The groups of one pipeline under the operator-to-worker map `slots`."""

    def __init__(self, graph: CompiledGraph, slots: IndexArray) -> None:
        self._graph = graph
        self._slots = slots
        self._groups: dict[int, int] = {}  # by operator
        self._branches: dict[tuple[int, int], int] = {}  # by the group that it feeds, and its own slot

    def group_leaves(self, leaves: IntArray) -> LeafGroups:
        """Group the `leaves` of one worker. A group has the index of its first leaf."""
        groups: dict[int, list[int]] = {}
        for leaf, consumer in zip(leaves.tolist(), self._graph.fusible_consumers[leaves].tolist(), strict=True):
            groups.setdefault(leaf if consumer < 0 else self._find_group(consumer), []).append(leaf)
        return LeafGroups(self._graph, {members[0]: members for members in groups.values()})

    def group_inner_operators(self, operators: IntArray) -> dict[int, list[int]]:
        """Group the other `operators` of one worker. A group has the index of a member whose output leaves it."""
        groups: dict[int, list[int]] = {}
        for operator in operators.tolist():
            groups.setdefault(self._find_group(operator), []).append(operator)
        return groups

    def _find_group(self, operator: int) -> int:
        path = []
        while operator not in self._groups and (consumer := self._graph.fusible_consumers.item(operator)) >= 0:
            path.append(operator)
            operator = consumer
        group = self._groups.setdefault(operator, operator)
        for member in reversed(path):
            if (slot := self._slots.item(member)) != self._slots.item(group):
                group = self._branches.setdefault((group, slot), member)
            self._groups[member] = group
        return group
