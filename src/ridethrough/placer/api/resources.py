"""Describes an epoch's machine resources and standbys."""

from operator import itemgetter

import numpy as np
from prometheus_client import Metric

from ridethrough.model.arrays import sum_by_index
from ridethrough.model.epoch import UNASSIGNED
from ridethrough.model.reports.status import MeasuredDemand, ResourceLoad
from ridethrough.model.resources import CPU, MEMORY, SCALE
from ridethrough.placer.epochs.state import State
from ridethrough.placer.planning.measurements import Measurements
from ridethrough.transport.metrics import create_family

MAX_LISTED_DEMANDS = 200  # which also bounds the series of a metric
_RANKING_SCALES = {CPU: 1.0, MEMORY: 4096.0}  # a typical machine's proportions


def list_resource_loads(state: State) -> list[dict[str, ResourceLoad]]:
    """Return one entry for each cluster."""
    epoch = state.epoch
    columns = (
        epoch.get_machine_capacities() * state.live_counts[:, None],
        np.add.reduceat(state.record.compute_machine_loads(), epoch.slot_offsets[:-1]),
        sum_by_index(state.clusters, state.specification.problem.machine_demands, len(epoch.cluster_names)),
    )
    return [
        {name: ResourceLoad(*amounts) for name, amounts in zip(epoch.resource_names, row, strict=True)}
        for row in (np.stack(columns, axis=-1) / SCALE).tolist()
    ]


def list_measured_demands(state: State, measurements: Measurements) -> list[MeasuredDemand]:
    """Return the uses that exceed their declared demand the most. Without a report, a raised demand is the use."""
    keys, names = state.specification.operator_keys, state.epoch.resource_names
    operators, candidates = np.fromiter(keys, np.int64, len(keys)), []
    reports = list(map(measurements.get_report, keys.values()))
    for resource, scale in _RANKING_SCALES.items():
        uses = np.array([getattr(report, resource, None) for report in reports], np.float64)
        declared, counted = np.zeros(len(keys)), np.full(len(keys), np.nan)
        if resource in names:
            tables = (state.specification.problem.machine_demands, state.record.get_machine_demands())
            declared, counted = (table[operators, names.index(resource)] / SCALE for table in tables)
        uses = np.where(np.isfinite(uses), uses, np.where(counted > declared, counted, np.nan))
        for row in np.argsort(declared - uses)[: min(MAX_LISTED_DEMANDS, np.isfinite(uses).sum())].tolist():
            key, count = keys[operators.item(row)], counted.item(row) if resource in names else None
            item = MeasuredDemand(*key, resource, declared.item(row), round(uses.item(row), 6), count)
            candidates.append(((item.declared - item.measured) / scale, item))
    return [item for _, item in sorted(candidates, key=itemgetter(0))[:MAX_LISTED_DEMANDS]]


def create_demand_family(state: State | None, measurements: Measurements) -> Metric:
    return create_family(
        "operator_resource",
        "Declared and measured use of cpu or memory_mib, for the operators that exceed their demand the most",
        ["pipeline", "operator", "resource", "quantity"],
        {
            (item.pipeline, item.operator, item.resource, quantity): getattr(item, quantity)
            for item in (list_measured_demands(state, measurements) if state else ())
            for quantity in ("declared", "measured")
        },
    )


def list_standbys(state: State, pipeline: str) -> dict[str, str]:
    epoch, deployment = state.epoch, state.epoch.find_deployment(pipeline)
    if deployment is None or epoch.standby_slots is None:
        return {}
    clusters = epoch.find_clusters(epoch.standby_slots[deployment.operators]).tolist()
    pairs = zip(state.specification.pipelines[pipeline].graph.operator_indices, clusters, strict=True)
    return {name: epoch.cluster_names[cluster] for name, cluster in pairs if cluster != UNASSIGNED}
