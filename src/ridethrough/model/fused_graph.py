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


def _sum_upstream(graph: CompiledGraph, own_values: IndexArray, is_included: BoolArray) -> IntArray:
    """Add `own_values` over all paths through included operators. The sums saturate at the number of sources."""
    sums, offsets = (own_values * is_included).tolist(), graph.input_offsets.tolist()
    inputs, inner = graph.input_operators.tolist(), ((graph.levels > 0) & is_included).nonzero()[0]
    for operator in inner[graph.levels[inner].argsort(kind="stable")].tolist():
        total = sums[operator] + sum(map(sums.__getitem__, inputs[offsets[operator] : offsets[operator + 1]]))
        sums[operator] = min(total, graph.source_count)
    return np.array(sums, np.int64)


def get_topology(graph: CompiledGraph) -> Topology:
    if (topology := _topologies.get(graph)) is None:
        if isinstance(graph, InstanceGraph):  # each commit has a new one, so it skips the loops over the operators
            is_tabular, source_counts, _ = get_topology(graph.original)
            is_tabular, source_counts = is_tabular[graph.operators], source_counts[graph.operators]
        else:
            is_included = np.ones(len(graph.levels), np.bool_)
            is_tabular = ~graph.find_downstream(np.array(list(graph.specs), np.int64), is_included)
            source_counts = _sum_upstream(graph, graph.leaf_sizes, is_included)
        consumers = np.where(is_tabular[graph.fusible_consumers], graph.fusible_consumers, -1).astype(np.int64)
        topology = _topologies[graph] = Topology(is_tabular, source_counts, consumers)
    return topology


def _find_roots(parents: IntArray) -> IntArray:
    """Return the root of each element of a forest in which a root is its own parent."""
    while not np.array_equal(grandparents := parents[parents], parents):
        parents = grandparents
    return parents


def fuse_operators(graph: CompiledGraph, slots: IndexArray) -> FusedGraph:
    """`slots` has the worker of each of the graph's operators."""
    is_tabular, source_counts, consumers = get_topology(graph)
    operators, is_running = np.arange(len(slots)), slots != UNASSIGNED
    if not is_running.all():
        is_running = _sum_upstream(graph, graph.leaf_sizes, is_running) > 0
    is_joined = (consumers >= 0) & (slots[consumers] == slots)
    heads = _find_roots(np.where(is_joined, consumers, operators))  # of the subtrees that are within one worker
    head_groups = np.where((consumers < 0) & is_running & (is_tabular | (graph.leaf_sizes > 0)), operators, NO_GROUP)
    pending = ((consumers >= 0) & ~is_joined & is_running).nonzero()[0]
    stride = int(slots.max()) + 1
    while (is_resolved := (targets := head_groups[heads[consumers[pending]]]) != NO_GROUP).any():
        resolved, pending = pending[is_resolved], pending[~is_resolved]
        keys = targets[is_resolved] * stride + slots[resolved]
        _, firsts, inverse = np.unique(keys, return_index=True, return_inverse=True)
        head_groups[resolved] = resolved[firsts][inverse]
    groups, is_head = np.where(is_running, head_groups[heads], NO_GROUP), head_groups != NO_GROUP
    group_counts = np.bincount(head_groups[is_head], source_counts[is_head], len(slots)).astype(np.int64)
    return FusedGraph(groups, group_counts, is_running & (~is_tabular | (groups != NO_GROUP)))
