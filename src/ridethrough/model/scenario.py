"""The scenario file schema and the syntax of fault targets."""

import re
from dataclasses import dataclass
from enum import StrEnum
from typing import Annotated, Any

import msgspec
from msgspec import Meta

from ridethrough.model.documents.messages import quote_value
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.fields import NAME_PATTERN

MAX_DURATION_SECONDS = 30 * 86_400
_INDEX_PATTERN = "[0-9]{1,9}"


class Action(StrEnum):
    """A fault, the reversal of one, or a request to the admin API."""

    CRASH = "crash"
    RESTART = "restart"
    PAUSE = "pause"
    RESUME = "resume"
    PARTITION = "partition"
    HEAL = "heal"
    STOP = "stop"
    SLOW = "slow"
    SHIFT_CLOCK = "shift_clock"
    LIMIT_CPU = "limit_cpu"
    RESET = "reset"
    SNAPSHOT = "snapshot"
    DEPLOY = "deploy"
    UNDEPLOY = "undeploy"
    DRAIN = "drain"
    UNDRAIN = "undrain"
    APPLY_INVENTORY = "apply_inventory"


REVERSALS = {
    Action.CRASH: Action.RESTART,
    Action.STOP: Action.RESTART,
    Action.PAUSE: Action.RESUME,
    Action.PARTITION: Action.HEAL,
    Action.SLOW: Action.RESET,
    Action.SHIFT_CLOCK: Action.RESET,
    Action.LIMIT_CPU: Action.RESET,
    Action.DRAIN: Action.UNDRAIN,
}
ADMIN_ACTIONS = frozenset({Action.DEPLOY, Action.UNDEPLOY, Action.DRAIN, Action.UNDRAIN, Action.APPLY_INVENTORY})


class Direction(StrEnum):
    """Which traffic of its target a partition drops."""

    BOTH = "both"
    INBOUND = "inbound"
    OUTBOUND = "outbound"


class Traffic(StrEnum):
    """Which messages a partition drops."""

    ALL = "all"
    HEARTBEATS = "heartbeats"
    DATA = "data"


class Disk(StrEnum):
    """The data directory with which a placer restarts. `old` is its last snapshot.

    `replaced` is an empty one under a new identity, which counts only after `LocalCluster.apply_placers`.
    """

    INTACT = "intact"
    EMPTY = "empty"
    OLD = "old"
    REPLACED = "replaced"


class TimelineEvent(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """An action on `target`, or on all of `targets` at once. `phase` delays it to that fraction of a window."""

    at_s: Annotated[float, Meta(ge=0, le=MAX_DURATION_SECONDS)]
    action: Action
    target: str | None = None
    targets: tuple[str, ...] = ()
    phase: Annotated[float, Meta(ge=0, lt=1)] | None = None
    peers: tuple[str, ...] = ()  # the other side of a partition; by default every other process
    direction: Direction = Direction.BOTH
    traffic: Traffic = Traffic.ALL
    disk: Disk = Disk.INTACT
    delay_ms: Annotated[int, Meta(ge=1, le=60_000)] | None = None
    offset_ms: Annotated[int, Meta(ge=-(10**12), le=10**12)] | None = None
    cpu_count: Annotated[int, Meta(ge=1, le=100_000)] | None = None
    file: str | None = None  # a pipeline or an inventory, relative to the scenario file

    @property
    def all_targets(self) -> tuple[str, ...]:
        return self.targets if self.target is None else (self.target, *self.targets)


class Scenario(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True, omit_defaults=True):
    """Faults to inject, in any order. `feasible`, `failure_sets` and `notes` are accepted and unused."""

    duration_s: Annotated[float, Meta(gt=0, le=MAX_DURATION_SECONDS)]
    timeline: tuple[TimelineEvent, ...] = ()
    feasible: Any = None
    failure_sets: Any = None
    notes: Any = None


@dataclass(frozen=True)
class GroupTarget:
    """A cluster or a failure domain."""

    name: str


@dataclass(frozen=True)
class WorkerTarget:
    cluster: str
    index: int


@dataclass(frozen=True)
class PlacerTarget:
    index: int | None  # None addresses the leader


@dataclass(frozen=True)
class ProcessTarget:
    kind: str
    index: int | None  # None addresses every process of `kind`


@dataclass(frozen=True)
class StoreLeaderTarget:
    """The placer whose etcd member is the Raft leader."""


@dataclass(frozen=True)
class PlacementTarget:
    """The worker, cluster or domain that holds the first output (`root`), the most source value (`leaves`), or the most
    weight of the other outputs (`outputs`)."""

    operators: str
    scope: str  # `machine`, `cluster` or a domain kind


@dataclass(frozen=True)
class RelaysTarget:
    """The relays of every cluster in `group`."""

    group: GroupTarget | PlacementTarget


Target = GroupTarget | WorkerTarget | PlacerTarget | ProcessTarget | StoreLeaderTarget | PlacementTarget | RelaysTarget

_REQUIRED_PARAMETERS = {
    Action.SLOW: ("delay_ms",),
    Action.SHIFT_CLOCK: ("offset_ms",),
    Action.LIMIT_CPU: ("cpu_count",),
    Action.DEPLOY: ("file",),
    Action.UNDEPLOY: ("file",),
    Action.APPLY_INVENTORY: ("file",),
}
_OPTIONAL_PARAMETERS = {Action.PARTITION: ("peers", "direction", "traffic"), Action.RESTART: ("disk",)}


def parse_target(text: str) -> Target:
    """Parse a target's syntax. `validation.validate_target` checks its names against an inventory."""
    if re.fullmatch(NAME_PATTERN, text):
        return GroupTarget(text)
    if match := re.fullmatch(f"worker:({NAME_PATTERN})/({_INDEX_PATTERN})", text):
        return WorkerTarget(match[1], int(match[2]))
    if match := re.fullmatch(f"placer:(?:leader|({_INDEX_PATTERN}))", text):
        return PlacerTarget(int(match[1]) if match[1] else None)
    if text == "placer:etcd-leader":
        return StoreLeaderTarget()
    if match := re.fullmatch("(placer|worker|producer|subscriber|gateway|client):all", text):
        return ProcessTarget(match[1], None)
    if match := re.fullmatch(f"(producer|subscriber|gateway):({_INDEX_PATTERN})", text):
        return ProcessTarget(match[1], int(match[2]))
    if match := re.fullmatch("(relays:)?(root|leaves|outputs):(.+)", text):
        placement_target = PlacementTarget(match[2], match[3])
        return RelaysTarget(placement_target) if match[1] else placement_target
    if match := re.fullmatch(f"relays:({NAME_PATTERN})", text):
        return RelaysTarget(GroupTarget(match[1]))
    raise InvalidInputError(
        f"invalid target {quote_value(text)}; "
        "use a domain, a cluster, worker:CLUSTER/INDEX, placer:INDEX or placer:leader, or one of placer:etcd-leader, "
        "producer:INDEX, subscriber:INDEX, gateway:INDEX, KIND:all, root:SCOPE, leaves:SCOPE, outputs:SCOPE "
        "and relays:GROUP"
    )


def is_dynamic(target: Target) -> bool:
    """Return whether the processes of `target` depend on the state of the running cluster."""
    return isinstance(target, StoreLeaderTarget | PlacementTarget | RelaysTarget) or target == PlacerTarget(None)


def validate_event(event: TimelineEvent) -> None:
    """Check the syntax of the targets, and that the parameters are those of the action."""
    required = _REQUIRED_PARAMETERS.get(event.action, ())
    target_fields = () if "file" in required else ("target", "targets")
    permitted = {"at_s", "action", "phase", *target_fields, *required, *_OPTIONAL_PARAMETERS.get(event.action, ())}
    present = msgspec.to_builtins(event)
    for name in present:
        if name not in permitted:
            raise InvalidInputError(f'the action "{event.action}" takes no "{name}"; remove it')
    for name in required:
        if name not in present:
            raise InvalidInputError(f'the action "{event.action}" requires "{name}"')
    if target_fields and not event.all_targets:
        raise InvalidInputError(f'the action "{event.action}" requires "target" or "targets"')
    for text in (*event.all_targets, *event.peers):
        parse_target(text)
