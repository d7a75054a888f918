"""Checks that the epochs of a commit together fit every cluster and machine."""

from collections.abc import Iterator

import numpy as np

from ridethrough.model.arrays import IndexArray
from ridethrough.model.epoch import UNASSIGNED, Epoch
from ridethrough.model.inventory import Cluster
from ridethrough.model.pipeline import AGGREGATE_KIND, Pipeline
from ridethrough.model.resources import SCALE, list_machine_resources, select_memory, tabulate_resources
from ridethrough.testbed.history.assignments import mark_duplicated_operators
from ridethrough.testbed.history.index import History
from ridethrough.testbed.history.report import Promise, Violation


def check_capacity(history: History, epoch: Epoch) -> Iterator[Violation]:
    """Loads and capacities are recomputed from the documents; the epoch's own figures are not trusted."""
    time = history.get_commit_time(epoch.number)
    if not epoch.deployments:
        return
    inventory = history.inventories.get(epoch.inventory_digest)
    if inventory is None or any(item.pipeline_digest not in history.versions for item in epoch.deployments):
        yield Violation(Promise.HISTORY, f"the inventory or a pipeline of epoch {epoch.number} is not recorded", time)
        return
    pipelines = [history.versions[deployment.pipeline_digest].pipeline for deployment in epoch.deployments]
    demands = np.array([operator.units for pipeline in pipelines for operator in pipeline.operators])
    slot_loads = np.zeros(len(epoch.incarnations), dtype=np.int64)
    is_aggregate = [operator.kind == AGGREGATE_KIND for pipeline in pipelines for operator in pipeline.operators]
    is_running = np.logical_or(is_aggregate, False if epoch.warm_standbys is None else epoch.warm_standbys)
    copies, standbys = _find_extra_slots(epoch, pipelines)
    for slots, units in ((epoch.operator_slots, demands), (copies, demands), (standbys, demands * is_running)):
        if slots is not None:
            np.add.at(slot_loads, slots[slots >= 0], units[slots >= 0])
    if dead_slots := np.flatnonzero((slot_loads > 0) & (epoch.incarnations == 0)).tolist():
        yield Violation(Promise.CAPACITY, f"epoch {epoch.number} assigns operators to down slots {dead_slots}", time)
    clusters = {cluster.name: cluster for cluster in inventory.clusters}
    yield from (Violation(Promise.CAPACITY, text, time) for text in _check_machine_loads(epoch, pipelines, clusters))
    loads = np.add.reduceat(slot_loads, epoch.slot_offsets[:-1]).tolist()
    live_counts = np.add.reduceat((epoch.incarnations != 0).astype(np.int64), epoch.slot_offsets[:-1]).tolist()
    rows = zip(epoch.cluster_names, loads, live_counts, np.diff(epoch.slot_offsets).tolist(), strict=True)
    for name, load, live_count, worker_count in rows:
        capacity = clusters[name].units * live_count // worker_count if name in clusters else 0
        if load > capacity:
            yield Violation(
                Promise.CAPACITY,
                f"epoch {epoch.number} assigns demand {load} to {name}, whose capacity is {capacity} "
                f"with {live_count} of {worker_count} workers up",
                time,
            )


def _check_machine_loads(epoch: Epoch, pipelines: list[Pipeline], clusters: dict[str, Cluster]) -> Iterator[str]:
    """Each operator counts with the larger of its declared demand and the measured one that the epoch records."""
    names, sizes = list_machine_resources(item.capacity for item in clusters.values()), np.diff(epoch.slot_offsets)
    if not names:
        return
    demands = tabulate_resources([item.demand for pipeline in pipelines for item in pipeline.operators], names)
    primary, warm, cold = (
        demands * 0 if table is None else table.reshape(demands.shape)
        for table in (epoch.machine_demands, epoch.warm_demands, epoch.cold_demands)
    )
    demands, loads = np.maximum(demands, primary), np.zeros((sizes.sum(), len(names)), np.int64)
    memory = select_memory(demands, names)
    if epoch.warm_standbys is not None:
        cold = np.where(epoch.warm_standbys[:, None], np.maximum(warm, memory), cold)
    copies, standbys = _find_extra_slots(epoch, pipelines)
    tables = epoch.operator_slots, copies, standbys, epoch.learner_slots
    for slots, amounts in zip(tables, (demands, demands, cold, memory), strict=True):
        if slots is not None:
            np.add.at(loads, slots[slots >= 0], amounts[slots >= 0])
    shares = tabulate_resources([clusters[name].capacity for name in epoch.cluster_names], names) // sizes[:, None]
    for slot, column in np.argwhere(loads > shares.repeat(sizes, axis=0)).tolist():
        yield f"epoch {epoch.number} assigns {loads[slot, column] / SCALE:g} {names[column]} to overloaded slot {slot}"


def _find_extra_slots(epoch: Epoch, pipelines: list[Pipeline]) -> tuple[IndexArray | None, IndexArray | None]:
    """Return the slots of the standby epoch's own computations, and of the standbys that are not one of those."""
    if epoch.secondary_slots is None:
        return None, epoch.standby_slots
    pairs = zip(epoch.deployments, pipelines, strict=True)
    is_duplicated = [mark for pair in pairs for mark in mark_duplicated_operators(epoch, *pair)]
    copies = np.where(is_duplicated, epoch.secondary_slots, UNASSIGNED)
    standbys = epoch.standby_slots
    return copies, None if standbys is None else np.where(standbys == copies, UNASSIGNED, standbys)
