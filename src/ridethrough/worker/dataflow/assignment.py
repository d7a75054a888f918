"""A worker's operators that are not tabular, and its check of its own capacity."""

import math
from dataclasses import dataclass, field

import numpy as np

from ridethrough.client.subscriber.record_decoding import RecordDecoder
from ridethrough.model.compiled_graph import CompiledGraph, OperatorSpec
from ridethrough.model.epoch import UNASSIGNED, Deployment, EpochRecord
from ridethrough.model.fused_graph import fuse_operators, get_topology, list_edges
from ridethrough.model.resources import SCALE
from ridethrough.model.window_schedule import WindowSchedule
from ridethrough.operators.execution import build_definition

TABLE_SENDER = -1  # no incarnation: this worker's tables supply the input


@dataclass(slots=True)
class LocalOperator:
    """An instance of an operator. All other indices in this module are those of `Instances.graph`."""

    index: int  # in the pipeline
    epoch: int  # that of the assignment, or one less for the standby epoch's copy
    level: int
    flush_height: float  # see `WindowSchedule.list_flush_offsets`
    spec: OperatorSpec | None  # None for an aggregate
    needs_source_means: bool
    output_name: str | None
    definition_digest: bytes  # empty for an aggregate
    # The only permitted sender of each running input, in an order that all epochs share. A leaf's input is the leaf.
    input_senders: dict[int, int] = field(default_factory=dict)
    consumer_addresses: dict[str, bool] = field(default_factory=dict)  # whether a consumer there uses the source means


@dataclass(slots=True, eq=False)
class Assignment:
    """The operators of one pipeline that one commit assigns to this worker, except the tabular ones."""

    epoch: int  # this and the digest are those of `Epoch.placement`, so ownership epochs share the assignment
    epoch_digest: bytes
    pipeline: str
    graph: CompiledGraph
    schedule: WindowSchedule
    decoder: RecordDecoder
    operators: dict[int, LocalOperator]
    consumers_by_input: dict[int, list[int]]
    last_window: float = math.inf  # once superseded: the last window that drains in this epoch


def check_capacity(record: EpochRecord, slot: int) -> str | None:
    """Return the reason why the worker in `slot` must refuse its operators, if there is one."""
    epoch = record.epoch
    demands = record.get_demands()
    cluster = epoch.find_cluster(slot)
    slots = epoch.get_cluster_slots(cluster)
    loads = record.compute_slot_loads(slots)
    capacity, cluster_load = int(epoch.capacities[cluster]), int(loads.sum())
    if cluster_load > capacity:
        return f"cluster load {cluster_load} exceeds capacity {capacity}"
    is_local = epoch.operator_slots == slot
    for other_slots in (epoch.standby_slots, epoch.secondary_slots):
        if other_slots is not None:
            is_local |= other_slots == slot
    load, share = int(loads[slot - slots.start]), compute_capacity_share(record, slot)
    if not epoch.resource_names and load - demands[is_local].max(initial=0) > share:
        return f"worker load {load} exceeds its share {share:.0f} by more than one operator"
    if epoch.resource_names:
        [loads] = record.compute_machine_loads(slice(slot, slot + 1))
        for name, load, share in zip(epoch.resource_names, loads, epoch.get_machine_capacities()[cluster], strict=True):
            if load > share:
                return f"worker load {load / SCALE:g} of {name} exceeds its share {share / SCALE:g}"
    return None


def compute_capacity_share(record: EpochRecord, slot: int) -> float:
    epoch = record.epoch
    cluster = epoch.find_cluster(slot)
    return int(epoch.capacities[cluster]) / max(int(epoch.schedulable[epoch.get_cluster_slots(cluster)].sum()), 1)


def _compute_flush_height(graph: CompiledGraph, index: int) -> float:
    """An evaluation gets half of the time between its last input's flush and that of an aggregate in its position."""
    height, inputs = (
        graph.heights[index],
        graph.input_operators[graph.input_offsets[index] : graph.input_offsets[index + 1]],
    )
    if index not in graph.specs:
        return height
    return (height + min((graph.heights[child] for child in inputs.tolist()), default=height + 1)) / 2


def build_assignment(record: EpochRecord, deployment: Deployment, slot: int, round_trip: float) -> Assignment | None:
    """Return None if the worker in `slot` has only tabular operators of `deployment`."""
    epoch, original, instances = record.epoch, record.graphs[deployment.graph_digest], record.get_instances(deployment)
    graph, slots, is_tabular = instances.graph, instances.slots, get_topology(instances.graph).is_tabular
    if not (is_local := (slots == slot) & ~is_tabular).any():
        return None
    is_running = fuse_operators(graph, slots, slot).is_running
    indices = (is_local & is_running).nonzero()[0]
    operators = {
        index: LocalOperator(
            index=instances.get_operator(index),
            epoch=epoch.placement.number - instances.is_secondary(index),
            level=graph.levels.item(index),
            flush_height=_compute_flush_height(graph, index),
            spec=graph.specs.get(index),
            needs_source_means=graph.needs_source_means.item(index),
            output_name=graph.output_names.get(index),
            definition_digest=build_definition(original, graph.specs[index]).digest if index in graph.specs else b"",
            input_senders={index: TABLE_SENDER} if graph.leaf_sizes[index] else {},
        )
        for index in indices.tolist()
    }
    consumers_by_input: dict[int, list[int]] = {}
    input_edges = np.column_stack(list_edges(graph.input_offsets, graph.input_operators, indices)).tolist()
    for index, child in sorted(input_edges, key=lambda edge: instances.get_operator(edge[1])):
        if is_running[child]:
            sender = TABLE_SENDER if is_tabular[child] else epoch.incarnations.item(slots.item(child))
            operators[index].input_senders[child] = sender
            consumers_by_input.setdefault(child, []).append(index)
    edges = list_edges(graph.consumer_offsets, graph.consumer_operators, indices)
    for index, consumer in np.column_stack(edges).tolist():
        if is_running[consumer] and not is_local[consumer]:
            addresses, address = operators[index].consumer_addresses, epoch.get_address(slots.item(consumer))
            addresses[address] = addresses.get(address) or graph.uses_source_means(consumer)
    header = epoch.placement.number, record.placement_digest, deployment.name
    schedule, decoder = WindowSchedule.from_graph(graph, round_trip), RecordDecoder(record, deployment)
    return Assignment(*header, graph, schedule, decoder, operators, consumers_by_input)


def list_spare_addresses(record: EpochRecord, slot: int | None) -> set[str]:
    """Return the workers to which the one in `slot` would send after the epoch's expected moves."""
    epoch, targets = record.epoch, set[int]()
    for all_slots in map(epoch.apply_moves, [] if slot is None else epoch.list_expected_moves()):
        for deployment in epoch.deployments:
            graph, slots = record.graphs[deployment.graph_digest], all_slots[deployment.operators]
            if len(operators := (slots == slot).nonzero()[0]):
                targets.update(
                    slots[list_edges(graph.consumer_offsets, graph.consumer_operators, operators)[1]].tolist()
                )
    return {epoch.get_address(target) for target in targets if target not in (slot, UNASSIGNED)}


def limit_draining(current: list[Assignment], draining: list[Assignment], spare_capacity: float) -> None:
    """Remove operators from `draining`, oldest epoch first, until the others' demands are within `spare_capacity`.

    An operator that runs in several epochs counts once, and the last one admitted may exceed `spare_capacity`.
    """
    running = {(assignment.pipeline, item.index) for assignment in current for item in assignment.operators.values()}
    for assignment in reversed(draining):
        for index, operator in list(assignment.operators.items()):
            if (assignment.pipeline, operator.index) in running:
                continue
            if spare_capacity >= 0:
                running.add((assignment.pipeline, operator.index))
                spare_capacity -= assignment.graph.demands.item(index)
            else:
                del assignment.operators[index]
