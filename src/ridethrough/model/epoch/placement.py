"""The epoch: one immutable assignment of every pipeline's operators to worker incarnations.

A *slot* is a machine's position in the fleet, from `slot_offsets[cluster]` on. The machine keeps its *index*, which is
part of its name, while others are retired. An *incarnation* is the random positive identifier of one worker process.
Operator indices run through all deployments in order.

One record describes one commit. With `secondary_slots`, that commit creates two epochs: the *primary epoch*, which has
the record's number, and the *standby epoch*, whose number is one lower. `standby_slots` is something else: the workers
that hold the operators' states.
"""

import msgspec
import numpy as np
from numpy.typing import NDArray

from ridethrough.model.arrays import BoolArray, IndexArray, IntArray
from ridethrough.model.epoch.connectors import ConnectorShard
from ridethrough.model.epoch.membership import CauseKind, Evacuation, GatewayMember
from ridethrough.model.epoch.owners import Ownership
from ridethrough.model.epoch.replicas import Replica, RunningReplicas
from ridethrough.model.placers import PlacerSet
from ridethrough.model.reports.operator_report import OperatorRole

FORMAT_VERSION = 1
UNASSIGNED = -1

MIN_REPORT_INTERVAL = 0.05  # seconds
MAX_UNMONITORED_RELAY_COUNT = 64  # their reports cost each placer a tenth of a core, and save a hop in a detection
MONITORED_REPORT_INTERVAL = 2.0  # it detects only a cluster that fails together with its monitors


class Deployment(msgspec.Struct, frozen=True):
    name: str
    pipeline_digest: bytes
    graph_digest: bytes = msgspec.field(name="layout_digest")  # its name in the store
    catalog_digest: bytes
    operator_offset: int
    operator_count: int

    @property
    def digests(self) -> tuple[bytes, bytes, bytes]:
        return self.pipeline_digest, self.graph_digest, self.catalog_digest

    @property
    def operators(self) -> slice:
        return slice(self.operator_offset, self.operator_offset + self.operator_count)


class PlacementOrigin(msgspec.Struct, frozen=True):
    """Identifies an epoch that is no ownership epoch."""

    number: int
    created_ms: int
    cause_kind: CauseKind
    solve_seconds: float


class Epoch(msgspec.Struct, frozen=True, eq=False, kw_only=True):
    format_version: int = FORMAT_VERSION
    number: int
    previous_digest: bytes
    cause: str  # for display only
    cause_kind: CauseKind = CauseKind.REQUEST
    evacuations: tuple[Evacuation, ...] = ()  # that are in effect
    created_ms: int
    detected_ms: int | None  # when the failure that caused this epoch was detected
    inventory_digest: bytes
    deployments: tuple[Deployment, ...]
    drained_targets: tuple[str, ...]
    cluster_names: tuple[str, ...]
    capacities: IntArray  # live capacity of each cluster
    slot_offsets: IndexArray
    incarnations: IntArray  # of each slot; 0 if it is down
    addresses: bytes  # the last known HOST:PORT of each slot, padded with NUL to one width
    schedulable: BoolArray  # whether each slot is up and not drained
    relay_slots: IndexArray
    operator_slots: IndexArray  # UNASSIGNED if the operator is shed
    machine_indices: IndexArray | None = None  # of each slot; None if each is the slot's position in its cluster
    standby_slots: IndexArray | None = None
    # With repair off or no worker left: where each operator returns.
    planned_clusters: IndexArray | None = None
    # While operators are shed: a valid placement of all of them with every machine up, if one is known.
    complete_clusters: IndexArray | None = None
    lower_bound: float | None = None  # on the expected loss, if a full solve produced this epoch
    solve_seconds: float = 0.0
    # Where each operator moves if the main output's domain is lost, or UNASSIGNED. Its links are opened in advance.
    fallback_slots: IndexArray | None = None
    next_slots: IndexArray | None = None  # likewise, for the rebalance that this epoch prepares
    cluster_domains: tuple[tuple[int, ...], ...] = ()  # for each cluster, the indices of its failure domains
    learner_slots: IndexArray | None = None
    # The fields of each operator's `Replica`. They are 0 for an aggregate, and None stands for all 0.
    warm_standbys: BoolArray | None = None
    terms: IntArray | None = None
    previous_terms: IntArray | None = None
    # Of the primary and the standby in the previous term, one array for each. Empty in an epoch of release 0.2.1.
    previous_incarnations: tuple[IntArray, ...] = ()
    previous_starts: tuple[IntArray, ...] = ()
    provisional_terms: BoolArray | None = None
    primary_starts: IntArray | None = None
    standby_starts: IntArray | None = None
    learner_starts: IntArray | None = None
    running_replicas: RunningReplicas | None = None  # once every worker has been removed, until the next join
    staged_deployments: tuple[Deployment, ...] = ()  # updates whose operators load before the update is committed
    # The machine resources. Each array has one column for each name, is flattened, and is None without a name.
    resource_names: tuple[str, ...] = ()
    machine_capacities: IntArray | None = None  # of one worker of each cluster
    machine_demands: IntArray | None = None  # of each operator's primary: the larger of declared and measured
    warm_demands: IntArray | None = None  # of its warm standby; its learner counts only the memory
    cold_demands: IntArray | None = None  # of its standby otherwise
    placers: PlacerSet = PlacerSet()  # empty in an epoch of release 0.1, where configuration files named them
    # Unused. Release 0.1 requires a map, so its placers, which can still reach etcd, cannot load a later epoch.
    checkpoint_slots: dict[int, int] | None = None
    recent_history: tuple[bytes, ...] = ()  # for the placers: the encoded entries of the last epochs, up to this one
    gateways: tuple[GatewayMember, ...] = ()
    ownerships: tuple[Ownership, ...] = ()  # of the deployments that have had a claim, or have shards
    # The recently undeployed pipelines that had shards, each with the time before which readings may be acknowledged.
    undeployed_shards: tuple[tuple[str, int], ...] = ()  # Unix nanoseconds
    connector_digest: bytes = b""  # of the connector document; empty without connectors
    connector_shards: tuple[ConnectorShard, ...] = ()
    inherited_placement: PlacementOrigin | None = None  # of an ownership epoch
    inherited_digest: bytes = b""  # of the epoch that `inherited_placement` names
    # The standby epoch's `operator_slots`. A pipeline without a standby epoch has the same slots in both.
    secondary_slots: IndexArray | None = None
    next_secondary_slots: IndexArray | None = None  # like `next_slots`, for that rebalance's standby epoch
    # Those for which an epoch of the previous placement still covers most sources. They skip urgent replays.
    surviving_pipelines: tuple[str, ...] = ()

    @property
    def first_number(self) -> int:
        """The lowest number that this commit creates. The previous commit's `number` is below it."""
        return self.number - (self.secondary_slots is not None)

    def get_operator_slots(self, is_secondary: bool) -> IndexArray:
        """Return the assignment of the standby epoch or of the primary. They are equal without a standby epoch."""
        return self.secondary_slots if is_secondary and self.secondary_slots is not None else self.operator_slots

    @property
    def placement(self) -> PlacementOrigin:
        """Epochs with equal values differ only in their gateways and their sources' owners."""
        return self.inherited_placement or PlacementOrigin(
            self.number, self.created_ms, self.cause_kind, self.solve_seconds
        )

    def find_ownership(self, pipeline: str) -> Ownership:
        return next((item for item in self.ownerships if item.pipeline == pipeline), Ownership(pipeline))

    def get_standby_slot(self, operator: int) -> int:
        return UNASSIGNED if self.standby_slots is None else self.standby_slots.item(operator)

    def get_learner_slot(self, operator: int) -> int:
        return UNASSIGNED if self.learner_slots is None else self.learner_slots.item(operator)

    def find_replica(self, operator: int, slot: int) -> Replica | None:
        """Return the replica of `operator` that the worker in `slot` has."""
        is_provisional = bool(_get_item(self.provisional_terms, operator))
        terms = _get_item(self.terms, operator), _get_item(self.previous_terms, operator), is_provisional
        if slot == UNASSIGNED:
            return None
        if slot == self.operator_slots.item(operator):
            return Replica(OperatorRole.PRIMARY, True, _get_item(self.primary_starts, operator), *terms)
        if slot == self.get_standby_slot(operator):
            is_warm = bool(_get_item(self.warm_standbys, operator))
            return Replica(OperatorRole.STANDBY, is_warm, _get_item(self.standby_starts, operator), *terms)
        if slot == self.get_learner_slot(operator):
            return Replica(OperatorRole.LEARNER, True, _get_item(self.learner_starts, operator), *terms)
        return None

    def list_previous_replicas(self, operator: int) -> tuple[tuple[int, int], ...]:
        """Return the incarnation and the start of the primary and the standby of `operator` in its previous term."""
        rows = zip(self.previous_incarnations, self.previous_starts, strict=True)
        return tuple((incarnations.item(operator), starts.item(operator)) for incarnations, starts in rows)

    def list_replica_operators(self, slot: int) -> list[int]:
        """Return the operators of which the worker in `slot` has a replica."""
        tables = (self.operator_slots, self.standby_slots, self.learner_slots)
        matches = ((slots == slot).nonzero()[0].tolist() for slots in tables if slots is not None)
        return sorted({operator for operators in matches for operator in operators})

    def get_machine_capacities(self) -> IntArray:
        return self.unflatten_resources(self.machine_capacities, len(self.cluster_names))

    def unflatten_resources(self, amounts: IntArray | None, row_count: int) -> IntArray:
        return np.zeros((row_count, 0), np.int64) if amounts is None else amounts.reshape(-1, len(self.resource_names))

    def get_address(self, slot: int) -> str:
        width = len(self.addresses) // len(self.incarnations)
        return self.addresses[slot * width : (slot + 1) * width].rstrip(b"\0").decode()

    def get_address_table(self) -> NDArray[np.bytes_]:
        return np.frombuffer(self.addresses, dtype=f"S{len(self.addresses) // len(self.incarnations)}")

    def find_deployment(self, name: str) -> Deployment | None:
        return next((deployment for deployment in self.deployments if deployment.name == name), None)

    def find_slot(self, incarnation: int) -> int | None:
        slots = (self.incarnations == incarnation).nonzero()[0]
        return int(slots[0]) if len(slots) else None

    def format_worker_name(self, slot: int) -> str:
        return f"{self.cluster_names[self.find_cluster(slot)]}/{self.get_machine_index(slot)}"

    def get_machine_index(self, slot: int) -> int:
        if self.machine_indices is None:
            return slot - self.slot_offsets.item(self.find_cluster(slot))
        return self.machine_indices.item(slot)

    def find_cluster(self, slot: int) -> int:
        return int(self.slot_offsets.searchsorted(slot, side="right")) - 1

    def find_clusters(self, slots: IndexArray) -> IntArray:
        """Return the cluster of each slot. UNASSIGNED maps to itself."""
        return self.slot_offsets.searchsorted(slots, side="right") - 1

    def get_cluster_slots(self, cluster: int) -> slice:
        return slice(int(self.slot_offsets[cluster]), int(self.slot_offsets[cluster + 1]))

    def list_expected_moves(self) -> list[IndexArray]:
        """Return the tables of moves whose links the nodes open in advance. UNASSIGNED stands for no move."""
        return [
            moves for moves in (self.fallback_slots, self.next_slots, self.next_secondary_slots) if moves is not None
        ]

    def apply_moves(self, moves: IndexArray) -> IndexArray:
        """Return `operator_slots` after one of `list_expected_moves`."""
        return np.where(moves == UNASSIGNED, self.operator_slots, moves)

    def list_relay_addresses(self, cluster_name: str) -> tuple[str, ...]:
        if cluster_name not in self.cluster_names:
            return ()
        cluster = self.cluster_names.index(cluster_name)
        start, stop = self.relay_slots.searchsorted(self.slot_offsets[cluster : cluster + 2])
        return tuple(self.get_address(slot) for slot in self.relay_slots[start:stop].tolist())

    @property
    def report_interval(self) -> float:
        """The most seconds between a relay's reports. Above MIN_REPORT_INTERVAL, relays monitor each other."""
        count = len(self.relay_slots)
        return MIN_REPORT_INTERVAL if count <= MAX_UNMONITORED_RELAY_COUNT else MONITORED_REPORT_INTERVAL


def _get_item(values: IntArray | BoolArray | None, index: int) -> int:
    return 0 if values is None else values.item(index)
