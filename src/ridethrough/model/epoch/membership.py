"""Why an epoch was committed, which gateways it includes, and which running workers it excludes."""

from enum import StrEnum
from typing import Annotated

import msgspec

GATEWAY_HEARTBEAT_INTERVAL = 0.05
LEASE_MS = 1000  # for which a gateway acknowledges readings alone after it last confirmed that its epoch is current


class CauseKind(StrEnum):
    REQUEST = "request"  # of an administrator; also stands for the unknown kind of an epoch that lacks the field
    START = "start"
    FAILURE = "failure"
    LEAVE = "leave"
    JOIN = "join"
    EVACUATION = "evacuation"
    REBALANCE = "rebalance"
    RESTORE = "restore"
    ADJUSTMENT = "adjustment"  # of standbys and measured demands
    OWNERSHIP = "ownership"  # of sources; changes no operator's worker
    PREPARATION = "preparation"  # starts the replicas that a planned change needs


class Symptom(StrEnum):
    """In increasing severity."""

    SLOW = "late probe replies"
    LATE_LINKS = "late data links"
    STALLED = "very late probe replies"
    UNREACHABLE = "unreachable data path"


class Evacuation(msgspec.Struct, frozen=True):
    """Workers that run, but were removed from the epoch because they are slow."""

    target: str  # a domain, a cluster or `worker:CLUSTER/INDEX`
    symptom: Symptom
    start_ms: int
    release_ms: int  # the earliest time of their readmission


class GatewayMember(msgspec.Struct, frozen=True):
    name: str
    cluster: str  # empty if it is outside every failure domain
    capacity: Annotated[int, msgspec.Meta(ge=1)]  # readings/s
    incarnation: int  # its identifier as an owner; 0 if it is down
    address: str  # HOST:PORT, for other gateways
    max_lead_ms: int  # by which a reading that it has accepted can be ahead of fleet time
    http_address: str = ""  # a process with the same one is its successor, and has its record of early readings
    is_leaving: bool = False  # it has been asked to stop
    unreachable: tuple[int, ...] = ()  # gateways that have recently not answered it, so they share no shard with it
    is_draining: bool = False  # it is leaving, or its cluster is drained
    last_incarnation: int = 0  # while it is down; in a heartbeat, its incarnation once it has been a member
    down_ms: int = 0  # since when
