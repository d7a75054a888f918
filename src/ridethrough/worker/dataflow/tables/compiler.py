"""Compiles a worker's share of an epoch into tables: one for all pipelines of equal window, deadline and row format."""

from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import BoolArray, IntArray
from ridethrough.model.compiled_graph import CompiledGraph
from ridethrough.model.epoch import Deployment, EpochRecord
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
    parts: list[PipelinePart]
    destinations: list[Destination]
    output_records: dict[OutputDestination, int]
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
    level: int = 0  # the highest among its members
    edges: list[int] = field(default_factory=list)
    inputs: set[int] = field(default_factory=set)
    has_host_consumer: bool = False
    destinations: dict[Destination, bool] = field(default_factory=dict)  # whether each uses the source means


class _TableBuilder:
    def __init__(self, record: EpochRecord, slot: int, index: int, graphs: list[CompiledGraph]) -> None:
        self._record, self._slot, self._index = record, slot, index
        self._schedule = WindowSchedule.from_graph(max(graphs, key=lambda graph: graph.depth))
        self._is_angle = graphs[0].is_angle
        self._groups: dict[int, _Group] = {}  # by their index in the epoch
        self._parts: list[PipelinePart] = []
        self._edge_count = 0

    def add_deployment(self, deployment: Deployment) -> None:
        epoch, graph = self._record.epoch, self._record.graphs[deployment.graph_digest]
        if not (is_local := (slots := epoch.operator_slots[deployment.operators]) == self._slot).any():
            return
        fused, is_tabular = fuse_operators(graph, slots), get_topology(graph).is_tabular
        is_local &= fused.is_running
        operators = is_local.nonzero()[0]
        members = operators[fused.groups[operators] != NO_GROUP]
        for member, level in zip(members.tolist(), graph.levels[members].tolist(), strict=True):
            group = self._get_group(deployment, fused, member)
            group.level = max(group.level, level)
            if member in graph.specs:
                group.destinations[HostDestination(deployment)] = True
        for name, member in graph.outputs.items():
            if is_local[member] and is_tabular[member]:
                self._get_group(deployment, fused, member).destinations[OutputDestination(deployment.name, name)] = (
                    False
                )

        consumers, inputs = list_edges(graph.input_offsets, graph.input_operators, operators)
        is_input = is_tabular[inputs] & fused.is_running[inputs] & (fused.groups[inputs] != fused.groups[consumers])
        for consumer, child in zip(consumers[is_input].tolist(), inputs[is_input].tolist(), strict=True):
            group = self._get_group(deployment, fused, child)
            if is_tabular[consumer]:
                self._get_group(deployment, fused, consumer).inputs.add(deployment.operator_offset + group.index)
            else:
                group.has_host_consumer = group.destinations[HostDestination(deployment)] = True

        senders, consumers = list_edges(graph.consumer_offsets, graph.consumer_operators, members[is_tabular[members]])
        is_remote = fused.is_running[consumers] & ~is_local[consumers]
        for sender, consumer in zip(senders[is_remote].tolist(), consumers[is_remote].tolist(), strict=True):
            destinations = self._get_group(deployment, fused, sender).destinations
            address = epoch.get_address(slots.item(consumer))
            destinations[address] = destinations.get(address) or graph.uses_source_means(consumer)
        self._add_edges(deployment, graph, fused, is_local)

    def _get_group(self, deployment: Deployment, fused: FusedGraph, member: int) -> _Group:
        index, epoch = fused.groups.item(member), self._record.epoch
        if (operator := deployment.operator_offset + index) not in self._groups:
            slot, graph = epoch.operator_slots.item(operator), self._record.graphs[deployment.graph_digest]
            sender = 0 if slot == self._slot else epoch.incarnations.item(slot) or -1
            self._groups[operator] = _Group(graph, index, fused.source_counts.item(index), sender)
        return self._groups[operator]

    def _add_edges(self, deployment: Deployment, graph: CompiledGraph, fused: FusedGraph, is_local: BoolArray) -> None:
        sources = graph.mark_sources(is_local).nonzero()[0]
        indices, leaves = graph.find_edges(sources)
        sources, groups = sources[indices[is_local[leaves]]], fused.groups[leaves[is_local[leaves]]]
        if len(sources):
            order = groups.argsort(kind="stable")
            distinct, starts = np.unique(groups[order], return_index=True)
            for group, edges in zip(distinct.tolist(), np.split(order + self._edge_count, starts[1:]), strict=True):
                self._groups[deployment.operator_offset + group].edges = edges.tolist()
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

        nodes, records = [], []
        links: list[int] = []
        consumers = {operator: [-1] * group.has_host_consumer for operator, group in groups.items()}
        for node, operator in enumerate(local):
            group, offset, start = groups[operator], self._edge_count + node * node_size, len(links)
            links += [*group.edges, *map(record_indices.__getitem__, sorted(group.inputs))]
            needs_raw = group.graph.needs_raw_readings.item(group.index)
            nodes.append((record_indices[operator], offset, needs_raw, start, start + len(group.edges), len(links)))
            initial_state[offset : offset + layout.CHANGE] = len(links) - start, len(links) - start, len(group.edges)
            edges[group.edges, layout.EDGE_NODE] = node
            if group.graph.needs_source_means.item(group.index):
                edges[group.edges, layout.EDGE_MEANS_OFFSET] = state_size + metric_count * np.arange(len(group.edges))
                state_size += metric_count * len(group.edges)
            for child in group.inputs:
                consumers[child].append(node)

        destinations: dict[Destination, int] = {}
        routes, output_records, output_size = [], {}, 0
        for index, (operator, group) in enumerate(groups.items()):
            graph, offset = group.graph, first_record_offset + index * layout.RECORD_STATE_WIDTH
            has_means = graph.needs_source_means.item(group.index)
            limits = group.capacity, has_means, graph.source_count, len(graph.levels)
            link_range = len(links), len(links) + len(consumers[operator])
            records.append((operator, group.index, group.sender, offset, state_size, *limits, *link_range))
            links += consumers[operator]
            size = (
                RECORD_HEADER_WIDTH
                + metric_count * MOMENT_WIDTH
                + group.capacity * (1 + has_means * (1 + metric_count))
            )
            state_size, output_size = state_size + size, output_size + size * len(group.destinations)
            for destination, uses_means in group.destinations.items():
                routes.append((destinations.setdefault(destination, len(destinations)), index, uses_means))
                if isinstance(destination, OutputDestination):
                    output_records[destination] = index
        return Table(
            self._record,
            self._index,
            self._schedule,
            self._parts,
            list(destinations),
            output_records,
            np.array(nodes, np.int64).reshape(-1, layout.NODE_WIDTH),
            np.array(records, np.int64),
            edges,
            np.array(links, np.int64),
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
