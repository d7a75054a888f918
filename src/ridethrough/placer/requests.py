"""Planned changes: how each edits the specification, and the report of its effect."""

from collections.abc import Callable
from dataclasses import dataclass

from ridethrough.model.epoch import UNASSIGNED
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.inventory import Inventory
from ridethrough.model.messages import prefix_errors
from ridethrough.model.status import ChangeReport
from ridethrough.model.validation import validate_deployment
from ridethrough.placer.fleet import find_target_slots
from ridethrough.placer.specification import PipelineVersion, Specification, decode_stored_pipeline, encode_document
from ridethrough.placer.state import State


@dataclass(frozen=True)
class ChangeRequest:
    cause: str
    # Takes the current state, and whether an earlier attempt may already have taken effect.
    apply: Callable[[State, bool], Specification]
    needs_solve: bool = False  # otherwise a repair is tried first


def get_pipeline_version(specification: Specification, name: str) -> PipelineVersion:
    if name not in specification.pipelines:
        names = ", ".join(specification.pipelines) or "none"
        raise InvalidInputError(f"pipeline {name!r} is not deployed (deployed: {names})")
    return specification.pipelines[name]


def create_deploy_request(version: PipelineVersion) -> ChangeRequest:
    pipeline = version.graph.pipeline

    def apply(state: State, is_retry: bool) -> Specification:
        current = state.specification
        with prefix_errors(f"pipeline {pipeline.name}"):
            validate_deployment(pipeline, current.inventory)
        running = current.pipelines.get(pipeline.name)
        if running is not None and running.graph.pipeline.window_ms != pipeline.window_ms:
            raise InvalidInputError(
                f"an update cannot change window_ms (from {running.graph.pipeline.window_ms} to {pipeline.window_ms}); "
                f"undeploy {pipeline.name} first, or deploy under another name"
            )
        return Specification(current.inventory_blob, current.pipelines | {pipeline.name: version}, current.drained)

    return ChangeRequest(f"deploy: {pipeline.name}", apply, needs_solve=True)


def create_undeploy_request(name: str) -> ChangeRequest:
    def apply(state: State, is_retry: bool) -> Specification:
        current = state.specification
        if not is_retry:
            get_pipeline_version(current, name)
        pipelines = {key: version for key, version in current.pipelines.items() if key != name}
        return Specification(current.inventory_blob, pipelines, current.drained)

    return ChangeRequest(f"undeploy: {name}", apply)


def create_drain_request(target: str) -> ChangeRequest:
    def apply(state: State, is_retry: bool) -> Specification:
        current = state.specification
        if not find_target_slots(target, current.inventory, state.epoch.slot_offsets):
            raise InvalidInputError(f"target {target!r} is not a domain, a cluster or an existing worker:CLUSTER/INDEX")
        return Specification(current.inventory_blob, current.pipelines, tuple(sorted({*current.drained, target})))

    return ChangeRequest(f"drain: {target}", apply)


def create_undrain_request(target: str) -> ChangeRequest:
    def apply(state: State, is_retry: bool) -> Specification:
        current = state.specification
        if target not in current.drained and not is_retry:
            raise InvalidInputError(
                f"target {target!r} is not drained (drained: {', '.join(current.drained) or 'none'})"
            )
        return Specification(current.inventory_blob, current.pipelines, tuple(sorted({*current.drained} - {target})))

    return ChangeRequest(f"undrain: {target}", apply)


def create_inventory_request(inventory: Inventory) -> ChangeRequest:
    def apply(state: State, is_retry: bool) -> Specification:
        current = state.specification
        for name, version in current.pipelines.items():
            with prefix_errors(f"the inventory does not fit the deployed pipeline {name}"):
                validate_deployment(version.graph.pipeline, inventory)
        return Specification(encode_document(inventory), current.pipelines, current.drained)

    return ChangeRequest("inventory", apply)


def list_assignments(state: State) -> dict[str, dict[str, str | None]]:
    """Return the cluster name of each operator by pipeline, or None if the operator is shed."""
    cluster_names = dict(enumerate(state.epoch.cluster_names)) | {UNASSIGNED: None}
    return {
        deployment.name: dict(
            zip(
                state.specification.pipelines[deployment.name].graph.operator_indices,
                map(cluster_names.__getitem__, state.clusters[deployment.operators].tolist()),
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


def build_report(base: State, state: State, committed: bool) -> ChangeReport:
    before, after = (
        {
            f"{name}/{operator}": cluster
            for name, row in list_assignments(item).items()
            for operator, cluster in row.items()
        }
        for item in (base, state)
    )
    return ChangeReport(
        epoch=state.epoch.number,
        committed=committed,
        added={name: cluster for name, cluster in after.items() if cluster and not before.get(name)},
        changed=_list_changed_definitions(base.specification, state.specification),
        removed=[name for name in before if name not in after],
        moved={name: (old, new) for name, new in after.items() if new and (old := before.get(name)) and old != new},
        shed=[name for name, cluster in after.items() if cluster is None],
        previous_expected_losses=base.expected_losses,
        expected_losses=state.expected_losses,
    )
