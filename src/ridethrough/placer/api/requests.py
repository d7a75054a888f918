"""Planned changes: how each edits the specification, and the report of its effect."""

import copy
from collections.abc import Callable
from dataclasses import dataclass
from typing import Literal, NamedTuple

from ridethrough.model.connectors import ConnectorDocument
from ridethrough.model.documents.connector_rules import validate_allowed_groups
from ridethrough.model.documents.messages import prefix_errors
from ridethrough.model.documents.validation import validate_deployment
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.inventory import Inventory
from ridethrough.placer.epochs.connector_version import encode_connectors
from ridethrough.placer.epochs.size_limits import check_message_sizes
from ridethrough.placer.epochs.specification import (
    PipelineVersion,
    Specification,
    encode_document,
)
from ridethrough.placer.epochs.state import State
from ridethrough.placer.gateways.connector_capacity import check_connectors
from ridethrough.placer.planning.fleet import find_target_slots

_DRAINED = b"drained"


class AdminObject(NamedTuple):
    """What a request changes. Each has its own version."""

    kind: Literal["pipelines", "drains", "inventory", "connectors"]
    name: str = ""

    @property
    def path(self) -> str:
        return f"{self.kind}/{self.name}" if self.name else self.kind


def _get_pipeline_content(version: PipelineVersion | None) -> bytes:
    return b"".join(blob.digest for blob in version.blobs) if version else b""


class Draft:
    """The editable parts of a specification. A request replaces an attribute, and never mutates its value."""

    def __init__(self, base: State) -> None:
        self.base = base
        self.inventory_blob = base.specification.inventory_blob
        self.pipelines = base.specification.pipelines
        self.drained = base.specification.drained
        self.connectors = base.specification.connectors

    def copy(self) -> "Draft":
        return copy.copy(self)

    def get_content(self, target: AdminObject) -> bytes:
        """Return a value that identifies the definition of `target`. It is empty for an absent object."""
        match target.kind:
            case "pipelines":
                return _get_pipeline_content(self.pipelines.get(target.name))
            case "drains":
                return _DRAINED if target.name in self.drained else b""
            case "inventory":
                return self.inventory_blob.digest
            case "connectors":
                return self.connectors.digest

    def build_specification(self) -> Specification:
        """An update that another request has staged keeps loading, unless this draft changes its pipeline."""
        base = self.base.specification
        staged = tuple(item for item in base.staged if self.pipelines.get(item.name) is base.pipelines[item.name])
        specification = Specification(self.inventory_blob, self.pipelines, self.drained, self.connectors)
        return specification.replace_staged(staged, base.blobs)


@dataclass(frozen=True)
class ChangeRequest:
    action: str
    target: AdminObject
    content: bytes  # what `Draft.get_content` returns after the request
    # Takes the draft to edit, and whether an earlier attempt may already have taken effect.
    apply: Callable[[Draft, bool], None]
    needs_solve: bool = False  # otherwise a repair is tried first

    @property
    def cause(self) -> str:
        return f"{self.action}: {self.target.name}" if self.target.name else self.action


def get_pipeline_version(specification: Specification, name: str) -> PipelineVersion:
    if name not in specification.pipelines:
        names = ", ".join(specification.pipelines) or "none"
        raise InvalidInputError(f"pipeline {name!r} is not deployed (deployed: {names})")
    return specification.pipelines[name]


def create_deploy_request(version: PipelineVersion) -> ChangeRequest:
    pipeline = version.graph.pipeline

    def apply(draft: Draft, is_retry: bool) -> None:
        current = draft.base.specification
        with prefix_errors(f"pipeline {pipeline.name}"):
            validate_deployment(pipeline, current.inventory)
            check_message_sizes(version, draft.pipelines.values(), current)
        running = current.pipelines.get(pipeline.name)
        if running is not None and running.graph.pipeline.window_ms != pipeline.window_ms:
            raise InvalidInputError(
                f"an update cannot change window_ms (from {running.graph.pipeline.window_ms} to {pipeline.window_ms}); "
                f"undeploy {pipeline.name} first, or deploy under another name"
            )
        draft.pipelines = draft.pipelines | {pipeline.name: version}

    target = AdminObject("pipelines", pipeline.name)
    return ChangeRequest("deploy", target, _get_pipeline_content(version), apply, needs_solve=True)


def create_undeploy_request(name: str) -> ChangeRequest:
    def apply(draft: Draft, is_retry: bool) -> None:
        current = draft.base.specification
        if not is_retry:
            get_pipeline_version(current, name)
        draft.pipelines = {key: version for key, version in draft.pipelines.items() if key != name}

    return ChangeRequest("undeploy", AdminObject("pipelines", name), b"", apply)


def create_drain_request(*targets: str) -> ChangeRequest:
    """Only a dry run may have several `targets`, because a change has the version of one object."""

    def apply(draft: Draft, is_retry: bool) -> None:
        current = draft.base.specification
        for target in targets:
            if not find_target_slots(target, current.inventory, draft.base.epoch):
                raise InvalidInputError(
                    f"target {target!r} is not a domain, a cluster or an existing worker:CLUSTER/INDEX"
                )
        draft.drained = tuple(sorted({*draft.drained, *targets}))

    return ChangeRequest("drain", AdminObject("drains", ",".join(targets)), _DRAINED, apply)


def create_undrain_request(target: str) -> ChangeRequest:
    def apply(draft: Draft, is_retry: bool) -> None:
        current = draft.base.specification
        if target not in current.drained and not is_retry:
            raise InvalidInputError(
                f"target {target!r} is not drained (drained: {', '.join(current.drained) or 'none'})"
            )
        draft.drained = tuple(sorted({*draft.drained} - {target}))

    return ChangeRequest("undrain", AdminObject("drains", target), b"", apply)


def _check_drains_kept(draft: Draft, inventory: Inventory) -> None:
    """Refuse an `inventory` without the name of a drained target, unless it clearly retires that target's machines."""
    previous = draft.base.specification.inventory
    clusters = {cluster.name for cluster in inventory.clusters}
    names = clusters.union(*(cluster.domains for cluster in inventory.clusters))
    has_new_cluster = not clusters <= {cluster.name for cluster in previous.clusters}  # it may be a renamed one
    for target in draft.drained:
        name = target.removeprefix("worker:").partition("/")[0]
        members = {cluster.name for cluster in previous.clusters if name in (cluster.name, *cluster.domains)}
        if members and name not in names and (members & clusters or has_new_cluster):
            raise InvalidInputError(
                f"the inventory no longer uses the name {name!r}, which could end the drain of {target!r}; "
                f"undrain it first, after draining its machines by a name that stays if they must remain empty"
            )


def create_inventory_request(inventory: Inventory) -> ChangeRequest:
    blob = encode_document(inventory)

    def apply(draft: Draft, is_retry: bool) -> None:
        current = draft.base.specification
        for name, version in current.pipelines.items():
            with prefix_errors(f"the inventory does not fit the deployed pipeline {name}"):
                validate_deployment(version.graph.pipeline, inventory)
        with prefix_errors("the inventory does not fit the connectors"):
            validate_allowed_groups(current.connectors.document, inventory)
        _check_drains_kept(draft, inventory)
        draft.inventory_blob = blob

    return ChangeRequest("inventory", AdminObject("inventory"), blob.digest, apply)


def create_connectors_request(document: ConnectorDocument) -> ChangeRequest:
    version = encode_connectors(document)

    def apply(draft: Draft, is_retry: bool) -> None:
        check_connectors(version, draft.base)
        draft.connectors = version

    return ChangeRequest("connectors", AdminObject("connectors"), version.digest, apply)
