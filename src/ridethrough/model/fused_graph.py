"""Groups a pipeline's aggregates under one placement, so that each group costs one merge and one record.

An operator is *tabular* if it and everything upstream of it are aggregates. A tabular operator whose only consumer is
tabular, and which is no output, joins that consumer's group if they share a worker. Otherwise it joins the operators of
its own worker that feed the same group. Data passes through exactly the workers that the epoch names. Every process
derives the same groups from an epoch, so a record can name a whole group as absent.
"""

from typing import NamedTuple
from weakref import WeakKeyDictionary

import numpy as np

from ridethrough.model.arrays import BoolArray, IndexArray, IntArray, expand_ranges
from ridethrough.model.compiled_graph import CompiledGraph
from ridethrough.model.epoch import UNASSIGNED, InstanceGraph

NO_GROUP = -1


class Topology(NamedTuple):
    """What the groups need of a graph, by operator. It does not depend on the placement."""

    is_tabular: BoolArray
    source_counts: IntArray  # upstream of a tabular operator or a leaf
    fusible_consumers: IntArray  # the consumer whose group the operator may join, or -1


class FusedGraph(NamedTuple):
    groups: IntArray  # by operator: the index of one member. NO_GROUP unless it is a leaf or tabular, and is running.
    source_counts: IntArray  # by group: an upper bound that includes shed sources
    is_running: BoolArray  # by operator: it is assigned, has a source, and its result is used


_topologies: WeakKeyDictionary[CompiledGraph, Topology] = WeakKeyDictionary()


def list_edges(offsets: IndexArray, neighbors: IndexArray, operators: IntArray) -> tuple[IntArray, IntArray]:
    """Return the operator and the neighbor of each edge of `operators` in a CSR adjacency list."""
    starts = offsets[operators].astype(np.int64)
    lengths = offsets[operators + 1] - starts
    return operators.repeat(lengths), neighbors[expand_ranges(starts, lengths)].astype(np.int64)


def count_upstream_sources(graph: CompiledGraph, is_included: BoolArray) -> IntArray:
    """A source counts once for each path through included operators. The sums saturate at the number of sources."""
    sums = graph.leaf_sizes.astype(np.int64) * is_included
    for consumers, inputs in graph.list_level_edges():
        np.add.at(sums, consumers, sums[inputs] * is_included[consumers])
        sums[consumers] = np.minimum(sums[consumers], graph.source_count)
    return sums


def get_topology(graph: CompiledGraph) -> Topology:
    if (topology := _topologies.get(graph)) is None:
        if isinstance(graph, InstanceGraph):  # each commit has a new one, so it skips the loops over the operators
            is_tabular, source_counts, _ = get_topology(graph.original)
            is_tabular, source_counts = is_tabular[graph.operators], source_counts[graph.operators]
        else:
            is_included = np.ones(len(graph.levels), np.bool_)
            is_tabular = ~graph.find_downstream(np.array(list(graph.specs), np.int64), is_included)
            source_counts = count_upstream_sources(graph, is_included)
        consumers = np.where(is_tabular[graph.fusible_consumers], graph.fusible_consumers, -1).astype(np.int64)
        topology = _topologies[graph] = Topology(is_tabular, source_counts, consumers)
    return topology


def _find_roots(parents: IntArray) -> IntArray:
    """Return the root of each element of a forest in which a root is its own parent."""
    while not np.array_equal(grandparents := parents[parents], parents):
        parents = grandparents
    return parents


def find_running_operators(graph: CompiledGraph, slots: IndexArray) -> BoolArray:
    """Mark the operators that are assigned, and that a source reaches through assigned ones."""
    is_assigned: BoolArray = slots != UNASSIGNED
    if is_assigned.all():
        return is_assigned
    return graph.find_downstream(graph.leaf_sizes.nonzero()[0], is_assigned)


def _select_neighborhood(graph: CompiledGraph, consumers: IntArray, operators: IntArray) -> IntArray:
    """Return all that determines the groups of `operators` and of their inputs, and their direct consumers too."""
    is_selected = np.zeros(len(consumers) + 1, np.bool_)  # the last element serves the index -1
    is_selected[operators] = is_selected[-1] = True
    is_selected[list_edges(graph.input_offsets, graph.input_operators, operators)[1]] = True
    frontier = list_edges(graph.consumer_offsets, graph.consumer_operators, operators)[1]
    while len(frontier):
        is_selected[frontier] = True
        frontier = consumers[frontier]
        frontier = frontier[~is_selected[frontier]]
    return is_selected[:-1].nonzero()[0]


def _assign_groups(
    consumers: IntArray, slots: IndexArray, can_lead: BoolArray, is_running: BoolArray
) -> tuple[IntArray, IntArray]:
    """Return each operator's group, and the same for only the heads of the subtrees that are within one worker."""
    operators = np.arange(len(slots))
    is_joined = (consumers >= 0) & (slots[consumers] == slots)
    heads = _find_roots(np.where(is_joined, consumers, operators))
    head_groups = np.where((consumers < 0) & is_running & can_lead, operators, NO_GROUP)
    pending = ((consumers >= 0) & ~is_joined & is_running).nonzero()[0]
    stride = int(slots.max(initial=0)) + 1
    while (is_resolved := (targets := head_groups[heads[consumers[pending]]]) != NO_GROUP).any():
        resolved, pending = pending[is_resolved], pending[~is_resolved]
        keys = targets[is_resolved] * stride + slots[resolved]
        _, firsts, inverse = np.unique(keys, return_index=True, return_inverse=True)
        head_groups[resolved] = resolved[firsts][inverse]
    return np.where(is_running, head_groups[heads], NO_GROUP), head_groups


def fuse_operators(graph: CompiledGraph, slots: IndexArray, slot: int | None = None) -> FusedGraph:
    """`slots` has the worker of each of the graph's operators.

    With `slot`, the work grows only with that worker's share. The result then holds for its operators and their inputs.
    For their consumers, it tells only whether they run, and which of them are in one group.
    """
    (is_tabular, source_counts, consumers), count = get_topology(graph), len(slots)
    selected = (
        np.arange(count) if slot is None else _select_neighborhood(graph, consumers, (slots == slot).nonzero()[0])
    )
    is_running, consumers = find_running_operators(graph, slots), consumers[selected]
    consumers = np.where(consumers < 0, -1, selected.searchsorted(consumers))
    can_lead = is_tabular[selected] | (graph.leaf_sizes[selected] > 0)
    selected_groups, head_groups = _assign_groups(consumers, slots[selected], can_lead, is_running[selected])
    groups, is_head = np.full(count, NO_GROUP), head_groups != NO_GROUP
    groups[selected] = np.append(selected, NO_GROUP)[selected_groups]
    group_counts = np.zeros(count, np.int64)
    np.add.at(group_counts, selected[head_groups[is_head]], source_counts[selected[is_head]])
    return FusedGraph(groups, group_counts, is_running & (~is_tabular | (groups != NO_GROUP)))
