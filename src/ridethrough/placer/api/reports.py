"""The report of a planned change's effect."""

from msgspec.structs import replace

from ridethrough.model.epoch import UNASSIGNED
from ridethrough.model.reports.status import ChangeReport
from ridethrough.placer.api.connectors import list_connector_changes
from ridethrough.placer.epochs.specification import Specification, decode_stored_pipeline
from ridethrough.placer.epochs.state import State
from ridethrough.placer.gateways.exposure import compute_ingestion_losses, count_drained_sources


def list_assignments(state: State, is_secondary: bool = False) -> dict[str, dict[str, str | None]]:
    """Return the cluster name of each operator by pipeline, or None if the operator is shed."""
    cluster_names = dict(enumerate(state.epoch.cluster_names)) | {UNASSIGNED: None}
    return {
        deployment.name: dict(
            zip(
                state.specification.pipelines[deployment.name].graph.operator_indices,
                map(cluster_names.__getitem__, state.pair[int(is_secondary), deployment.operators].tolist()),
                strict=True,
            )
        )
        for deployment in state.epoch.deployments
    }


def _list_changed_definitions(before: Specification, after: Specification) -> list[str]:
    changed = []
    for name, version in after.pipelines.items():
        if before.pipelines.get(name, version) is not version:
            old, new = (decode_stored_pipeline(item.pipeline_blob) for item in (before.pipelines[name], version))
            fields = (field for field in new.__struct_fields__ if field != "operators")
            changed += [f"{name}: {field}" for field in fields if getattr(old, field) != getattr(new, field)]
            operators = {operator.name: operator for operator in old.operators}
            changed += [f"{name}/{item.name}" for item in new.operators if operators.get(item.name, item) != item]
    return changed


def _list_changed_code(base: State, state: State) -> list[str]:
    changed = []
    for deployment in state.epoch.deployments:
        if previous := base.epoch.find_deployment(deployment.name):
            old = base.record.graphs[previous.graph_digest]
            kinds = {spec.kind for spec in old.specs.values()}
            for kind, version in state.record.graphs[deployment.graph_digest].code_versions.items():
                if kind in kinds and (old_version := old.code_versions.get(kind, "an unrecorded version")) != version:
                    changed.append(f"{deployment.name}: code of {kind}, from {old_version} to {version}")
    return changed


def _list_workers(state: State) -> dict[str, str]:
    """Return the worker of each placed operator."""
    pipelines, slots = state.specification.pipelines, state.epoch.operator_slots.tolist()
    names = (f"{name}/{operator}" for name, version in pipelines.items() for operator in version.graph.operator_indices)
    workers = {slot: state.epoch.format_worker_name(slot) for slot in set(slots) - {UNASSIGNED}}
    return {name: workers[slot] for name, slot in zip(names, slots, strict=True) if slot != UNASSIGNED}


def _list_moves(base: State, state: State) -> dict[str, tuple[str, str]]:
    previous_workers, moves = _list_workers(base), {}
    for name, new in _list_workers(state).items():
        if (old := previous_workers.get(name, new)) != new:
            old_cluster, new_cluster = old.partition("/")[0], new.partition("/")[0]
            moves[name] = (old, new) if old_cluster == new_cluster else (old_cluster, new_cluster)
    return moves


def build_report(base: State, state: State, committed: bool) -> ChangeReport:
    before, after = (
        {
            f"{name}/{operator}": cluster
            for name, row in list_assignments(item).items()
            for operator, cluster in row.items()
        }
        for item in (base, state)
    )
    moved_counts, stranded_counts = count_drained_sources(base, state)
    return ChangeReport(
        epoch=state.epoch.number,
        committed=committed,
        added={name: cluster for name, cluster in after.items() if cluster and not before.get(name)},
        changed=_list_changed_definitions(base.specification, state.specification) + _list_changed_code(base, state),
        removed=[name for name in before if name not in after],
        moved=_list_moves(base, state),
        shed=[name for name, cluster in after.items() if cluster is None],
        previous_expected_losses=base.expected_losses,
        expected_losses=state.expected_losses,
        moved_source_counts=moved_counts,
        stranded_source_counts=stranded_counts,
        ingestion_losses=compute_ingestion_losses(state),
        connectors=list_connector_changes(base, state),
    )


def select_pipeline(report: ChangeReport, name: str) -> ChangeReport:
    """Omit the definitions that other requests of the same epoch added, changed or removed."""
    prefixes = (f"{name}/", f"{name}: ")
    return replace(
        report,
        added={operator: cluster for operator, cluster in report.added.items() if operator.startswith(prefixes)},
        changed=[item for item in report.changed if item.startswith(prefixes)],
        removed=[item for item in report.removed if item.startswith(prefixes)],
    )
