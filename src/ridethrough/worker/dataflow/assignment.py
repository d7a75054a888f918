"""A worker's share of an epoch, and its own capacity check."""

from dataclasses import dataclass
from functools import cache

import numpy as np

from ridethrough.model.arrays import IndexArray, IntArray, expand_ranges
from ridethrough.model.compiled_graph import CompiledGraph, OperatorSpec
from ridethrough.model.epoch import UNASSIGNED, Deployment, EpochRecord
from ridethrough.model.resources import SCALE
from ridethrough.operators.execution import build_definition
from ridethrough.worker.dataflow.fusion import Fusion, LeafGroups


@dataclass(slots=True)
class LocalOperator:
    """One operator, or one fused group."""

    demands: dict[int, int]  # by the index of each member
    level: int  # the highest among the members
    outlet_count: int  # of the members whose output leaves the group
    source_count: int  # 0 unless it is a leaf
    spec: OperatorSpec | None  # None for an aggregate
    needs_source_means: bool
    input_incarnations: dict[int, int]  # each input that is not shed, and the only worker that may send it
    local_consumers: list[int]
    consumer_addresses: dict[str, bool]  # whether a consumer there uses the source means
    output_name: str | None
    definition_digest: bytes  # empty for an aggregate


@dataclass(slots=True, eq=False)
class Assignment:
    """The operators of one pipeline that one epoch assigns to this worker."""

    epoch: int  # this and the digest are those of `Epoch.placement`, so ownership epochs share the assignment
    epoch_digest: bytes
    pipeline: str
    graph: CompiledGraph
    operators: dict[int, LocalOperator]
    leaf_groups: LeafGroups
    consumers_by_input: dict[int, list[int]]
    last_window: float = float("inf")  # once superseded: the last window that drains in this epoch
    has_current_schema: bool = True  # otherwise a later epoch lacks its readings until the producers replay them
    activation_time: float = 0.0  # monotonic
    last_timed_out_window: int = -1

    @property
    def is_draining(self) -> bool:
        return self.last_window < float("inf")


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
    if epoch.standby_slots is not None:
        is_local |= epoch.standby_slots == slot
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


def build_assignment(record: EpochRecord, deployment: Deployment, slot: int) -> Assignment:
    epoch, graph = record.epoch, record.graphs[deployment.graph_digest]
    slots = epoch.operator_slots[deployment.operators]
    output_names = {operator: name for name, operator in graph.outputs.items()}
    get_address = cache(epoch.get_address)
    indices = (slots == slot).nonzero()[0]
    is_leaf = graph.leaf_sizes[indices] > 0
    fusion, inner_indices = Fusion(graph, slots), indices[~is_leaf]
    leaf_groups, inner_groups = fusion.group_leaves(indices[is_leaf]), fusion.group_inner_operators(inner_indices)
    assignment = Assignment(
        epoch.placement.number, record.placement_digest, deployment.name, graph, {}, leaf_groups, {}
    )
    operators = assignment.operators
    for index, members in (leaf_groups.members | inner_groups).items():
        operators[index] = LocalOperator(
            demands={member: graph.demands.item(member) for member in members},
            level=max(map(graph.levels.item, members)),
            outlet_count=len(members),
            source_count=sum(map(graph.leaf_sizes.item, members)),
            spec=graph.specs.get(index),
            needs_source_means=graph.needs_source_means.item(index),
            input_incarnations={},
            local_consumers=[],
            consumer_addresses={},
            output_name=output_names.get(index),
            definition_digest=build_definition(graph, graph.specs[index]).digest if index in graph.specs else b"",
        )
    groups = {member: index for index, members in inner_groups.items() for member in members}
    if groups:
        for member, child, other in _list_edges(graph.input_offsets, graph.input_operators, inner_indices, slots):
            index = groups[member]
            if groups.get(child) == index:
                operators[index].outlet_count -= 1
            else:
                operators[index].input_incarnations[child] = epoch.incarnations.item(other)
                assignment.consumers_by_input.setdefault(child, []).append(index)
    if operators:
        senders = np.array(list(operators))
        for index, consumer, other in _list_edges(graph.consumer_offsets, graph.consumer_operators, senders, slots):
            if other == slot:
                operators[index].local_consumers.append(groups[consumer])
            else:
                addresses, address = operators[index].consumer_addresses, get_address(other)
                addresses[address] = addresses.get(address) or graph.uses_source_means(consumer)
    return assignment


def list_fallback_addresses(record: EpochRecord, slot: int | None) -> set[str]:
    """Return the workers to which the one in `slot` would send under the epoch's fallback."""
    epoch, targets = record.epoch, set()
    if slot is not None and epoch.fallback_slots is not None:
        all_slots = epoch.apply_fallback()
        for deployment in epoch.deployments:
            graph, slots = record.graphs[deployment.graph_digest], all_slots[deployment.operators]
            edges = _list_edges(graph.consumer_offsets, graph.consumer_operators, (slots == slot).nonzero()[0], slots)
            targets |= {other for _, _, other in edges if other != slot}
    return set(map(epoch.get_address, targets))


def _list_edges(
    offsets: IndexArray, neighbors: IndexArray, operators: IntArray, slots: IndexArray
) -> list[tuple[int, int, int]]:
    """Return (operator, neighbor, the neighbor's slot) for each neighbor that is not shed."""
    starts = offsets[operators].astype(np.int64)
    lengths = offsets[operators + 1] - starts
    selected = neighbors[expand_ranges(starts, lengths)]
    edges = zip(operators.repeat(lengths).tolist(), selected.tolist(), slots[selected].tolist(), strict=True)
    return [edge for edge in edges if edge[2] != UNASSIGNED]


def limit_draining(current: list[Assignment], draining: list[Assignment], capacity: float) -> None:
    """Remove operators from `draining`, oldest epoch first, until the worker's load is within `capacity`.

    An operator that runs in several epochs counts once, and the last one admitted may exceed `capacity`. A group of
    inner operators is a single merge, so it runs if any member is admitted.
    """
    running: dict[str, dict[int, int]] = {assignment.pipeline: {} for assignment in (*current, *draining)}
    for assignment in current:
        for operator in assignment.operators.values():
            running[assignment.pipeline] |= operator.demands
    load = sum(sum(demands.values()) for demands in running.values())
    for assignment in reversed(draining):
        demands = running[assignment.pipeline]
        for index, operator in list(assignment.operators.items()):
            for member, demand in operator.demands.items():
                if member not in demands and load <= capacity:
                    demands[member] = demand
                    load += demand
            operator.demands = {member: demand for member, demand in operator.demands.items() if member in demands}
            if not operator.demands:
                del assignment.operators[index]
        leaves = {index: list(item.demands) for index, item in assignment.operators.items() if item.source_count}
        if leaves != assignment.leaf_groups.members:
            assignment.leaf_groups = LeafGroups(assignment.graph, leaves)
