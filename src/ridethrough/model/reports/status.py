"""Responses of the admin API."""

from datetime import datetime
from typing import Literal

import msgspec

from ridethrough.model.documents.placement import RepairState, StandbyEpoch
from ridethrough.model.placers import PlacerSet
from ridethrough.model.reports.operator_report import OperatorPhase, OperatorRole

# Marks a repeated request whose first attempt may have taken effect: removing something absent is then no error.
RETRY_HEADER = "Ridethrough-Retry"
REQUEST_ID_HEADER = "Ridethrough-Request-Id"
STALE_HEADER = "Ridethrough-Stale"  # marks an answer that may lack an acknowledged change
WHAT_IF_TIMEOUT = 600.0  # seconds, for the placer and its clients
MAX_ENTRIES_WITH_MOVES = 100  # in one response of the history

ClusterState = Literal["up", "degraded", "drained", "probation", "down"]


class Health(msgspec.Struct, frozen=True):
    index: int
    epoch: int  # 0 until the placer has loaded an epoch
    leader: int | None
    has_majority: bool
    is_ready: bool  # has an epoch and a leader, and its store member votes; a rolling restart waits for this
    is_store_leader: bool
    placers: PlacerSet | None = None  # only for a request with a valid token


class ResourceLoad(msgspec.Struct, frozen=True):
    capacity: float  # live
    load: float  # of all replicas, with measured demands
    declared_load: float  # of the primaries


class MeasuredDemand(msgspec.Struct, frozen=True):
    """An operator's use of `cpu` or `memory_mib`."""

    pipeline: str
    operator: str
    resource: str
    declared: float
    measured: float  # the latest report
    counted: float | None = None  # by the epoch; None if the inventory does not declare the resource


class ClusterStatus(msgspec.Struct, frozen=True):
    state: ClusterState
    capacity: int  # live
    load: int
    declared_capacity: int
    workers_up: int
    worker_count: int
    domains: tuple[str, ...]
    relays: tuple[int, ...]  # worker indices
    resources: dict[str, ResourceLoad] = {}  # other than `units`
    unheard_worker_count: int = 0  # of `workers_up`, which the epoch names: those that this placer does not hear
    standby_epoch_load: int = 0  # the part of `load` that copies take, and give up before anything is shed


class PipelineStatus(msgspec.Struct, frozen=True):
    """The PLACEMENT format."""

    assignments: dict[str, str]
    shed: list[str]
    expected_loss: float
    lower_bound: float | None
    solve_seconds: float
    standbys: dict[str, str] = {}  # operator to cluster
    cold_standbys: tuple[str, ...] = ()  # operators whose standby only stores the state, and has no demand
    repair_state: RepairState | None = None
    ingestion_loss: float = 0.0  # the expected share of the sources' value whose owning gateways are all down
    is_unprotected: bool = False  # it should have a standby epoch, but one failure can cut half of its first output
    standby_epoch: StandbyEpoch | msgspec.UnsetType = msgspec.UNSET


class PlacerStatus(msgspec.Struct, frozen=True):
    index: int
    reachable: bool  # from the placer that answered
    is_store_leader: bool


class GatewayStatus(msgspec.Struct, frozen=True):
    cluster: str | None
    state: Literal["up", "draining", "down"]
    address: str  # of its HTTP port
    capacity: int  # readings/s
    first_source_count: int  # in the HTTP shards of all pipelines, as their first owner
    second_source_count: int
    shard_count: int = 0  # of the connectors
    movable_shard_count: int = 0  # those that another gateway, which is not draining, has or can take
    load: int = 0  # readings/s of those shards
    problems: tuple[str, ...] = ()  # of its inputs, as in its health check


class ConnectorShardStatus(msgspec.Struct, frozen=True):
    owners: tuple[str, ...]  # the gateways that are up


class ConnectorStatus(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    kind: str
    replicas: int  # 0 for HTTP, which has no shards
    shards: tuple[ConnectorShardStatus, ...]
    problems: tuple[str, ...] = ()


class ConnectorChanges(msgspec.Struct, frozen=True):
    added: list[str]
    changed: list[str]
    removed: list[str]
    moved_count: int  # of the other connectors: those whose owners change
    unreplicated_count: int  # of all connectors: those with fewer owners than `replicas`
    gateway_loads: dict[str, tuple[int, int]]  # by gateway: the readings/s of its shards, and its capacity


class CertificateExpiry(msgspec.Struct, frozen=True, order=True):
    time: datetime
    host: str


class OperatorStatus(msgspec.Struct, frozen=True):
    pipeline: str
    operator: str
    worker: str  # CLUSTER/INDEX
    role: OperatorRole
    phase: OperatorPhase
    error: str
    restart_count: int


class EvacuationStatus(msgspec.Struct, frozen=True):
    target: str
    cause: str
    start_ms: int


class DetourStatus(msgspec.Struct, frozen=True):
    """Data links that work only through a forwarder."""

    sender: str  # a cluster, a domain, `producer:all` or `subscriber:all`
    receiver: str  # a cluster or a domain
    link_count: int


class LivenessStatus(msgspec.Struct, frozen=True):
    evacuations: tuple[EvacuationStatus, ...] = ()
    withheld: tuple[str, ...] = ()  # why a needed repair or evacuation is not committed
    refused_workers: dict[str, str] = {}  # `CLUSTER/INDEX` of a running worker, to why it may not join
    clock_errors: dict[str, float] = {}  # a worker or this placer, to its host's clock minus fleet time in seconds
    detours: tuple[DetourStatus, ...] = ()


class Status(msgspec.Struct, frozen=True):
    epoch: int
    leader: int | None  # None without a placer majority
    has_majority: bool  # without one, the last epoch keeps producing and nothing is repaired
    placers: list[PlacerStatus]
    pipelines: dict[str, PipelineStatus]
    outputs: dict[str, dict[str, str | None]]  # pipeline to output to the `CLUSTER/INDEX` of its worker
    clusters: dict[str, ClusterStatus]
    drained: tuple[str, ...]
    certificate_expiry: CertificateExpiry | None = None  # the first among the connected processes
    unready_operators: list[OperatorStatus] = []  # failing, then starting; at most 200
    is_stale: bool = False  # the placer could not confirm that it has every acknowledged change
    liveness: LivenessStatus = LivenessStatus()
    measured_demands: list[MeasuredDemand] = []
    unreplicated_operators: list[str] = []  # with a replica that is loading or lacks the state; at most 200
    removed_placers: tuple[int, ...] = ()  # indices that never become members again
    change_refusal: str | None = None  # only with `check_changes=true`: why the placer would refuse an admin change
    gateways: dict[str, GatewayStatus] = {}  # the members, by name
    connectors: dict[str, ConnectorStatus] = {}
    missed_deadlines: list[str] = []  # for each pipeline with a path that is too long for the measured round trip


class AdminChange(msgspec.Struct, frozen=True):
    """Who requested a change."""

    action: str  # as in an epoch's cause
    token_name: str
    address: str  # the client's IP address
    request_id: str


class HistoryEntry(msgspec.Struct, frozen=True):
    epoch: int
    digest: str
    previous_digest: str
    cause: str
    detected_ms: int | None
    committed_ms: int  # when the store confirmed the commit, or up to 0.25 s earlier
    down_clusters: list[str]  # that have had a worker and now have none
    moved_count: int  # operators that changed worker, other than to that of their copy in the standby epoch
    shed_count: int
    drained_clusters: list[str] = []  # that are wholly drained
    added_clusters: list[str] = []  # that have a worker for the first time
    changes: tuple[AdminChange, ...] = ()
    moved_within_cluster_count: int = 0  # a part of `moved_count`
    # `PIPELINE/OPERATOR` to its previous and new worker, which is None if it was shed. Only on request.
    moved: dict[str, tuple[str, str | None]] | None = None


class ChangeReport(msgspec.Struct, frozen=True):
    """The effect of an admin request. Operators are named `PIPELINE/OPERATOR`."""

    epoch: int  # the current epoch if nothing was committed
    committed: bool  # False for a dry run, or if the request changes nothing
    added: dict[str, str]  # operator to cluster
    changed: list[str]  # operators whose definition differs, and other fields as `PIPELINE: FIELD`
    removed: list[str]
    moved: dict[str, tuple[str, str]]  # operator to its previous and new cluster, or worker within one cluster
    shed: list[str]
    previous_expected_losses: dict[str, float]  # by pipeline
    expected_losses: dict[str, float]
    rebalanced: list[str] = []  # in a dry run: the operators that the following rebalance moves
    is_repeat: bool = False  # the report is an earlier attempt's; once that has expired, only the first two fields
    measured_demands: list[MeasuredDemand] = []
    # By the name of each gateway that starts to drain: the sources that move off it, and those that only it can ingest.
    moved_source_counts: dict[str, int] = {}
    stranded_source_counts: dict[str, int] = {}
    ingestion_losses: dict[str, float] = {}  # by pipeline, as in `PipelineStatus`
    connectors: ConnectorChanges | None = None  # if the request changes them


class ErrorResponse(msgspec.Struct, frozen=True):
    error: str
