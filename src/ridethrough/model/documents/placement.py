"""The PLACEMENT file schema, which `plan --json` writes."""

from collections import Counter
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import msgspec
import numpy as np

from ridethrough.model.documents.loading import load_document
from ridethrough.model.documents.messages import prefix_errors, quote_value
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.inventory import Inventory
from ridethrough.model.pipeline import Pipeline
from ridethrough.model.resources import SCALE, format_amount, list_machine_resources, tabulate_resources

_WorkerCount = Annotated[int, msgspec.Meta(ge=1)]


class RepairState(msgspec.Struct, frozen=True, kw_only=True):
    """What a placer's next repair depends on besides `assignments` and `standbys`. See `RepairContext`."""

    learners: dict[str, str] = {}  # operator name -> cluster name, as are the next three
    fallback: dict[str, str] = {}
    planned: dict[str, str] = {}  # of shed operators
    complete: dict[str, str] = {}  # where it differs from `assignments`
    fallback_domain: tuple[str, ...] = ()  # cluster names
    # Cluster name -> its schedulable workers and all its workers, if only some are schedulable.
    degraded: dict[str, tuple[_WorkerCount, _WorkerCount]] = {}


class Placement(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    assignments: dict[str, str]  # operator name -> cluster name
    shed: tuple[str, ...] = ()
    shed_share: float | None = None  # of the output value
    expected_loss: float | None = None
    lower_bound: float | None = None
    solve_seconds: float | None = None
    expected_loss_is_estimate: bool = False
    standbys: dict[str, str] = {}  # operator name -> cluster name
    cold_standbys: tuple[str, ...] = ()  # operator names
    repair_state: RepairState | None = None  # only in a placer's status
    ingestion_loss: float | None = None  # likewise


def load_placement(path: Path | str, pipeline: Pipeline, inventory: Inventory) -> Placement:
    placement = load_document(path, Placement)
    with prefix_errors(path):
        index_placement(placement, pipeline, inventory)
    return placement


def index_placement(placement: Placement, pipeline: Pipeline, inventory: Inventory) -> list[int]:
    """Return each operator's cluster index, or -1 if it is shed."""
    cluster_indices = {cluster.name: index for index, cluster in enumerate(inventory.clusters)}
    operator_names, shed = {operator.name for operator in pipeline.operators}, set(placement.shed)
    clusters = []
    for key, names in (("assignments", placement.assignments), ("shed", placement.shed)):
        for name in names:
            if name not in operator_names:
                raise InvalidInputError(f'{key}: pipeline "{pipeline.name}" has no operator {quote_value(name)}')
    for operator in pipeline.operators:
        cluster = placement.assignments.get(operator.name)
        if (cluster is None) != (operator.name in shed):
            raise InvalidInputError(f'operator "{operator.name}" must be in exactly one of assignments and shed')
        if cluster is not None and cluster not in cluster_indices:
            raise InvalidInputError(
                f'assignments "{operator.name}": the inventory has no cluster {quote_value(cluster)}'
            )
        clusters.append(-1 if cluster is None else cluster_indices[cluster])
    return clusters


def find_violations(pipeline: Pipeline, inventory: Inventory, clusters: Sequence[int]) -> list[str]:
    """Describe each capacity and each `allowed` list that the cluster indices `clusters` violate."""
    violations = []
    names = list_machine_resources(cluster.capacity for cluster in inventory.clusters)
    demands = tabulate_resources([operator.demand for operator in pipeline.operators], names)
    capacities = tabulate_resources([cluster.capacity for cluster in inventory.clusters], names)
    loads: Counter[int] = Counter()
    for operator, index in zip(pipeline.operators, clusters, strict=True):
        loads[index] += operator.units
        cluster = inventory.clusters[index]
        if index >= 0 and operator.allowed and {cluster.name, *cluster.domains}.isdisjoint(operator.allowed):
            violations.append(f'operator "{operator.name}" is not allowed on cluster "{cluster.name}"')
    indices = np.array(clusters)
    for index, cluster in enumerate(inventory.clusters):
        if loads[index] > cluster.units:
            violations.append(f'cluster "{cluster.name}" has load {loads[index]} and capacity {cluster.units}')
        for column, name in enumerate(names):
            amounts, capacity = demands[indices == index, column].tolist(), capacities.item(index, column)
            share, largest = capacity // cluster.machines, max(amounts, default=0)
            if sum(amounts) > capacity:
                load, limit = format_amount(sum(amounts) / SCALE), format_amount(capacity / SCALE)
                violations.append(f'cluster "{cluster.name}" has {name} load {load} and capacity {limit}')
            elif largest > share:
                load, limit = format_amount(largest / SCALE), format_amount(share / SCALE)
                violations.append(f'cluster "{cluster.name}" has a {name} demand of {load}, and {limit} per machine')
    return violations
