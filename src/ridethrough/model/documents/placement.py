"""The PLACEMENT file schema, which `plan --json` writes."""

from collections import Counter
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Annotated, NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from ridethrough.model.documents.conversion import convert_document
from ridethrough.model.documents.loading import decode_file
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


class StandbyEpoch(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The second placement. Both figures are those of the better epoch, until the repair."""

    assignments: dict[str, str]  # as in `Placement`, also for the operators that the epochs share
    worst_case_coverage: float | None = None  # of the first output, over all failures of one cluster or domain
    expected_loss: float | None = None


class Placement(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    assignments: dict[str, str]  # operator name, as in `list_operator_names` -> cluster name
    shed: tuple[str, ...] = ()
    shed_share: float | None = None  # of the output value
    expected_loss: float | None = None
    expected_losses: dict[str, float] | msgspec.UnsetType = msgspec.UNSET  # by pipeline, if there are several
    lower_bound: float | None = None
    solve_seconds: float | None = None
    expected_loss_is_estimate: bool = False
    standbys: dict[str, str] = {}  # operator name -> cluster name
    cold_standbys: tuple[str, ...] = ()  # operator names
    repair_state: RepairState | None = None  # only in a placer's status
    ingestion_loss: float | None = None  # likewise
    is_unprotected: bool | msgspec.UnsetType = msgspec.UNSET  # likewise
    standby_epoch: StandbyEpoch | msgspec.UnsetType = msgspec.UNSET


class _ClusterStatus(msgspec.Struct, frozen=True):
    state: str


class _Status(msgspec.Struct, frozen=True):
    """The part of `status --json` that describes the placement."""

    pipelines: dict[str, Placement]
    clusters: dict[str, _ClusterStatus]


class PlacementFile(NamedTuple):
    placement: Placement
    pipelines: Sequence[Pipeline]  # for a status, in the placer's order, on which the ties of a repair depend
    failed: tuple[str, ...] = ()  # for a status, the clusters that are down or drained


def list_operator_names(pipelines: Sequence[Pipeline]) -> list[str]:
    """Return the keys of a placement: each operator's name, prefixed with `PIPELINE/` if there are several."""
    prefixes = [f"{pipeline.name}/" for pipeline in pipelines] if len(pipelines) > 1 else [""]
    return [
        prefix + item.name for prefix, pipeline in zip(prefixes, pipelines, strict=True) for item in pipeline.operators
    ]


def load_placement(path: Path | str, pipelines: Sequence[Pipeline], inventory: Inventory) -> PlacementFile:
    """Read the output of `plan --json` or of `status --json`, or one pipeline's entry of the latter."""
    with prefix_errors(path):
        content = decode_file(path, Placement)
        if isinstance(content, dict) and "pipelines" in content:
            file = _convert_status(convert_document(content, _Status), pipelines)
        else:
            file = PlacementFile(convert_document(content, Placement), pipelines)
        index_placement(file.placement, file.pipelines, inventory)
        index_standby_epoch(file.placement, file.pipelines, inventory)
    return file


def _convert_status(status: _Status, pipelines: Sequence[Pipeline]) -> PlacementFile:
    given = {pipeline.name: pipeline for pipeline in pipelines}
    if given.keys() != status.pipelines.keys():
        raise InvalidInputError(
            f"the status has the pipelines {', '.join(status.pipelines) or '(none)'}, but the files define "
            f"{', '.join(given)}; name one file for each deployed pipeline, because they share the capacity"
        )
    failed = tuple(name for name, item in status.clusters.items() if item.state not in ("up", "degraded"))
    return PlacementFile(_merge_placements(status.pipelines), [given[name] for name in status.pipelines], failed)


def _merge_placements(placements: dict[str, Placement]) -> Placement:
    states = {name: placement.repair_state or RepairState() for name, placement in placements.items()}

    def merge_tables(items: Mapping[str, object], field: str) -> dict[str, str]:
        tables = {name: getattr(item, field) for name, item in items.items()}
        return {f"{name}/{key}": value for name, table in tables.items() for key, value in table.items()}

    def merge_names(field: str) -> tuple[str, ...]:
        return tuple(f"{name}/{key}" for name, item in placements.items() for key in getattr(item, field))

    if len(placements) == 1:
        return next(iter(placements.values()))
    tables = {field: merge_tables(states, field) for field in ("learners", "fallback", "planned", "complete")}
    standby_epoch: StandbyEpoch | msgspec.UnsetType = msgspec.UNSET
    if any(item.standby_epoch for item in placements.values()):
        epochs = {name: item.standby_epoch or item for name, item in placements.items()}
        standby_epoch = StandbyEpoch(merge_tables(epochs, "assignments"))
    return Placement(
        standby_epoch=standby_epoch,
        assignments=merge_tables(placements, "assignments"),
        shed=merge_names("shed"),
        standbys=merge_tables(placements, "standbys"),
        cold_standbys=merge_names("cold_standbys"),
        repair_state=replace(next(iter(states.values())), **tables),  # the other fields describe the clusters
    )


def index_placement(placement: Placement, pipelines: Sequence[Pipeline], inventory: Inventory) -> list[int]:
    """Return each operator's cluster index, or -1 if it is shed."""
    cluster_indices = {cluster.name: index for index, cluster in enumerate(inventory.clusters)}
    operator_names, shed = dict.fromkeys(list_operator_names(pipelines)), set(placement.shed)
    clusters = []
    for key, names in (("assignments", placement.assignments), ("shed", placement.shed)):
        for name in names:
            if name in operator_names:
                continue
            if len(pipelines) > 1:
                raise InvalidInputError(f"{key}: {quote_value(name)} is no PIPELINE/OPERATOR of these pipelines")
            raise InvalidInputError(f'{key}: pipeline "{pipelines[0].name}" has no operator {quote_value(name)}')
    for name in operator_names:
        cluster = placement.assignments.get(name)
        if (cluster is None) != (name in shed):
            raise InvalidInputError(f'operator "{name}" must be in exactly one of assignments and shed')
        if cluster is not None and cluster not in cluster_indices:
            raise InvalidInputError(f'assignments "{name}": the inventory has no cluster {quote_value(cluster)}')
        clusters.append(-1 if cluster is None else cluster_indices[cluster])
    return clusters


def index_standby_epoch(placement: Placement, pipelines: Sequence[Pipeline], inventory: Inventory) -> list[int]:
    """Return `index_placement` of the standby epoch, or of the primary if there is none."""
    if placement.standby_epoch is msgspec.UNSET:
        return index_placement(placement, pipelines, inventory)
    assignments = placement.standby_epoch.assignments
    with prefix_errors("standby_epoch"):
        if name := next((name for name in placement.shed if name in assignments), None):
            raise InvalidInputError(f"assignments: operator {quote_value(name)} is shed in the primary epoch")
        shed = tuple(name for name in list_operator_names(pipelines) if name not in assignments)
        return index_placement(Placement(assignments=assignments, shed=shed), pipelines, inventory)


def find_violations(
    pipelines: Sequence[Pipeline], inventory: Inventory, clusters: Sequence[int], copy_clusters: Sequence[int] = ()
) -> list[str]:
    """Describe each capacity and each `allowed` list that the cluster indices `clusters` violate.

    `copy_clusters` has those of the standby epoch's copies, and -1 for an operator without one.
    """
    epoch_count, clusters = 2 if copy_clusters else 1, [*clusters, *copy_clusters]
    violations, operators = [], [operator for pipeline in pipelines for operator in pipeline.operators] * epoch_count
    names = list_machine_resources(cluster.capacity for cluster in inventory.clusters)
    demands = tabulate_resources([operator.demand for operator in operators], names)
    capacities = tabulate_resources([cluster.capacity for cluster in inventory.clusters], names)
    loads: Counter[int] = Counter()
    for operator, name, index in zip(operators, list_operator_names(pipelines) * epoch_count, clusters, strict=True):
        loads[index] += operator.units
        cluster = inventory.clusters[index]
        if index >= 0 and operator.allowed and {cluster.name, *cluster.domains}.isdisjoint(operator.allowed):
            violations.append(f'operator "{name}" is not allowed on cluster "{cluster.name}"')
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
