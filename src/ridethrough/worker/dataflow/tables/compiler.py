"""Compiles a worker's share of a commit into tables: one for all pipelines of equal window, deadline and row format.

A table serves both epochs of its commit. Its operators are the instances of `model.epoch.instances`.
"""

import functools
from dataclasses import dataclass, field
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import NO_INDICES, BoolArray, IndexArray, IntArray, find_run_starts
from ridethrough.model.compiled_graph import CompiledGraph
from ridethrough.model.epoch import Deployment, EpochRecord, Instances
from ridethrough.model.fused_graph import NO_GROUP, FusedGraph, fuse_operators, get_topology, list_edges
from ridethrough.model.window_schedule import WindowSchedule
from ridethrough.operators.table_format import MOMENT_WIDTH, RECORD_HEADER_WIDTH
from ridethrough.worker.dataflow.tables import layout


class OutputDestination(NamedTuple):
    """The subscribers of one output."""

    pipeline: str
    output: str


class HostDestination(NamedTuple):
    """A pipeline's operators on this worker that are not tabular."""

    deployment: Deployment


Destination = str | OutputDestination | HostDestination  # a string is a worker's address


class PipelinePart(NamedTuple):
    deployment: Deployment
    graph: CompiledGraph
    first_edge: int
    sources: IntArray  # of its edges


@dataclass(slots=True, eq=False)
class Table:
    record: EpochRecord
    index: int  # as in `RecordFrame.table`
    schedule: WindowSchedule
    pipelines: list[str]  # that have a local operator
    parts: list[PipelinePart]
    destinations: list[Destination]
    output_records: dict[OutputDestination, list[int]]  # one for each local instance
    raw_edges: dict[int, IntArray]  # of each leaf that needs raw readings, by `Instances.offset` plus its index
    flush_classes: list[
        tuple[int, int]
    ]  # the distinct `height` and `input_hops` of `WindowSchedule.list_flush_offsets`
    nodes: IntArray  # inputs precede their consumers
    records: IntArray
    edges: IntArray
    links: IntArray
    routes: IntArray
    is_angle: BoolArray
    initial_state: IntArray  # the rest of a state is written before it is read
    state_size: int
    output_size: int  # in words, if every route has its largest record


@dataclass(slots=True)
class _Group:
    graph: CompiledGraph
    index: int
    capacity: int
    sender: int
    needs_raw: bool
    has_means: bool
    level: int = 0  # the highest among its members
    input_hops: int = 0  # the most links between workers that its data crosses to reach this one
    edges: IntArray = field(default_factory=lambda: NO_INDICES)
    inputs: set[int] = field(default_factory=set)
    has_host_consumer: bool = False
    destinations: dict[Destination, bool] = field(default_factory=dict)  # whether each uses the source means


def _list_distinct(firsts: IndexArray, seconds: IndexArray) -> dict[tuple[int, int], None]:
    return dict.fromkeys(zip(firsts.tolist(), seconds.tolist(), strict=True))


class _TableBuilder:
    def __init__(self, record: EpochRecord, slot: int, index: int, graphs: list[CompiledGraph]) -> None:
        self._record, self._slot, self._index = record, slot, index
        self._schedule = WindowSchedule.from_graph(max(graphs, key=lambda graph: graph.depth))
        self._is_angle = graphs[0].is_angle
        self._groups: dict[int, _Group] = {}  # by `Instances.offset` plus their index
        self._parts: list[PipelinePart] = []
        self._pipelines: list[str] = []
        self._edge_count = 0

    def add_deployment(self, deployment: Deployment) -> None:
        epoch = self._record.epoch
        if not any(self._slot in epoch.get_operator_slots(item)[deployment.operators] for item in (False, True)):
            return
        self._pipelines.append(deployment.name)
        graph, slots, offset = instances = self._record.get_instances(deployment)
        is_local = slots == self._slot
        fused, is_tabular = fuse_operators(graph, slots, self._slot), get_topology(graph).is_tabular
        is_local &= fused.is_running
        operators = is_local.nonzero()[0]
        groups, get_group = fused.groups, functools.partial(self._get_group, instances, fused)
        members = operators[groups[operators] != NO_GROUP]
        for index, level in _list_distinct(groups[members], graph.levels[members]):
            group = get_group(index)
            group.level = max(group.level, level)
            if index in graph.specs:
                group.destinations[HostDestination(deployment)] = True
        for index, name in graph.output_names.items():
            if is_local[index] and is_tabular[index]:
                get_group(index).destinations[OutputDestination(deployment.name, name)] = False

        consumers, inputs = list_edges(graph.input_offsets, graph.input_operators, operators)
        is_input = is_tabular[inputs] & fused.is_running[inputs] & (groups[inputs] != groups[consumers])
        for consumer, index in _list_distinct(groups[consumers[is_input]], groups[inputs[is_input]]):
            group = get_group(index)
            if consumer == NO_GROUP:
                group.has_host_consumer = group.destinations[HostDestination(deployment)] = True
            else:
                get_group(consumer).inputs.add(offset + index)

        senders, consumers = list_edges(graph.consumer_offsets, graph.consumer_operators, members[is_tabular[members]])
        is_remote = fused.is_running[consumers] & ~is_local[consumers]
        senders, consumers = groups[senders[is_remote]], consumers[is_remote]
        consumers = np.where(is_tabular[consumers], groups[consumers], consumers)
        for index, consumer in _list_distinct(senders, consumers):
            destinations, address = get_group(index).destinations, epoch.get_address(slots.item(consumer))
            destinations[address] = destinations.get(address) or graph.uses_source_means(consumer)
        self._add_edges(deployment, instances, fused, is_local)

    def _get_group(self, instances: Instances, fused: FusedGraph, index: int) -> _Group:
        if (operator := instances.offset + index) not in self._groups:
            epoch, graph, slot = self._record.epoch, instances.graph, instances.slots.item(index)
            needs = graph.needs_raw_readings.item(index), graph.needs_source_means.item(index)
            sender = 0 if slot == self._slot else epoch.incarnations.item(slot) or -1
            self._groups[operator] = _Group(graph, index, fused.source_counts.item(index), sender, *needs)
            if sender:  # each of its levels may be on another worker
                self._groups[operator].input_hops = graph.levels.item(index) + 1
        return self._groups[operator]

    def _add_edges(self, deployment: Deployment, instances: Instances, fused: FusedGraph, is_local: BoolArray) -> None:
        graph = instances.graph
        sources, leaves = graph.list_source_edges(is_local)
        order = sources.argsort(kind="stable")
        sources, groups = sources[order], fused.groups[leaves[order]]
        if len(sources):
            order = groups.argsort(kind="stable")
            groups, edges = groups[order], order + self._edge_count
            for start, stop in pairwise([*find_run_starts(groups).tolist(), len(groups)]):
                self._groups[instances.offset + groups.item(start)].edges = edges[start:stop]
            self._parts.append(PipelinePart(deployment, graph, self._edge_count, sources))
            self._edge_count += len(sources)

    def build_table(self) -> Table | None:
        if not (groups := dict(sorted(self._groups.items()))):
            return None
        metric_count = len(self._is_angle)
        record_indices = {operator: index for index, operator in enumerate(groups)}
        local = sorted((key for key, group in groups.items() if not group.sender), key=lambda key: groups[key].level)
        node_size = layout.NODE_MOMENTS + metric_count * MOMENT_WIDTH
        first_record_offset = self._edge_count + len(local) * node_size
        initial_state = np.zeros(first_record_offset + len(groups) * layout.RECORD_STATE_WIDTH, np.int64)
        state_size, edges = len(initial_state), np.zeros((self._edge_count, layout.EDGE_WIDTH), np.int64)
        for part in self._parts:
            edges[part.first_edge : part.first_edge + len(part.sources), layout.EDGE_SOURCE] = part.sources

        nodes, records, flush_classes = [], [], dict[tuple[int, int], int]()
        links: list[IntArray | list[int]] = []
        link_count = 0
        consumers = {operator: [-1] * group.has_host_consumer for operator, group in groups.items()}
        for node, operator in enumerate(local):
            group, offset, start = groups[operator], self._edge_count + node * node_size, link_count
            links += group.edges, [record_indices[child] for child in sorted(group.inputs)]
            link_count += (count := len(group.edges) + len(group.inputs))
            group.input_hops = max((groups[child].input_hops for child in group.inputs), default=0)
            timing = group.graph.heights[group.index], group.input_hops
            flush_class, ranges = (
                flush_classes.setdefault(timing, len(flush_classes)),
                (start, start + len(group.edges), link_count),
            )
            nodes.append((record_indices[operator], offset, group.needs_raw, flush_class, *ranges))
            initial_state[offset : offset + layout.CHANGE] = count, count, len(group.edges)
            edges[group.edges, layout.EDGE_NODE] = node
            if group.has_means:
                edges[group.edges, layout.EDGE_MEANS_OFFSET] = state_size + metric_count * np.arange(len(group.edges))
                state_size += metric_count * len(group.edges)
            for child in group.inputs:
                consumers[child].append(node)

        destinations: dict[Destination, int] = {}
        consumer_links: list[int] = []
        routes, output_records, output_size = [], dict[OutputDestination, list[int]](), 0
        for index, (operator, group) in enumerate(groups.items()):
            graph, offset = group.graph, first_record_offset + index * layout.RECORD_STATE_WIDTH
            has_means, start = group.has_means, link_count + len(consumer_links)
            limits = group.capacity, has_means, graph.source_count, len(graph.levels)
            link_range = start, start + len(consumers[operator])
            records.append((operator, group.index, group.sender, offset, state_size, *limits, *link_range))
            consumer_links += consumers[operator]
            size = (
                RECORD_HEADER_WIDTH
                + metric_count * MOMENT_WIDTH
                + group.capacity * (1 + has_means * (1 + metric_count))
            )
            state_size, output_size = state_size + size, output_size + size * len(group.destinations)
            for destination, uses_means in group.destinations.items():
                routes.append((destinations.setdefault(destination, len(destinations)), index, uses_means))
                if isinstance(destination, OutputDestination):
                    output_records.setdefault(destination, []).append(index)
        return Table(
            self._record,
            self._index,
            self._schedule,
            self._pipelines,
            self._parts,
            list(destinations),
            output_records,
            {key: group.edges for key, group in groups.items() if group.needs_raw},
            list(flush_classes),
            np.array(nodes, np.int64).reshape(-1, layout.NODE_WIDTH),
            np.array(records, np.int64),
            edges,
            np.concatenate([*links, consumer_links], dtype=np.int64, casting="unsafe"),
            np.array(sorted(routes), np.int64).reshape(-1, layout.ROUTE_WIDTH),
            self._is_angle,
            initial_state,
            state_size,
            output_size,
        )


def compile_tables(record: EpochRecord, slot: int) -> list[Table]:
    """Return the tables of the worker in `slot`."""
    deployments = record.epoch.deployments
    graphs = [record.graphs[deployment.graph_digest] for deployment in deployments]
    by_format: dict[tuple[int, int, bytes], list[int]] = {}
    for index, graph in enumerate(graphs):
        by_format.setdefault((graph.window_ms, graph.deadline_ms, graph.is_angle.tobytes()), []).append(index)
    tables = []
    for indices in by_format.values():
        builder = _TableBuilder(record, slot, indices[0], [graphs[index] for index in indices])
        for index in indices:
            builder.add_deployment(deployments[index])
        if (table := builder.build_table()) is not None:
            tables.append(table)
    return tables
