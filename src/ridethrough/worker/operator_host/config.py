"""What an epoch says about the operator replicas of one worker."""

import functools
import math
from collections.abc import Collection, Iterator
from dataclasses import dataclass
from typing import NamedTuple

from ridethrough.model.epoch import UNASSIGNED, CauseKind, Deployment, Epoch, EpochRecord, Replica
from ridethrough.model.reports.operator_report import OperatorRole
from ridethrough.model.resources import MEMORY, SCALE
from ridethrough.model.window_schedule import WindowSchedule
from ridethrough.operators.execution import Definition, build_definition
from ridethrough.worker.operator_host.instance import MIB, Limits
from ridethrough.worker.replication.stream import Follower

MIN_CALL_TIMEOUT = 3.0
MIN_MEMORY_GROWTH_MIB = 2048
MEMORY_GROWTH_FACTOR = 8  # of the declared demand, which may be understated several times
LEVEL_SLACK_SHARE, MAX_DOWNSTREAM_SLACK_SHARE = 4 / 45, 4 / 9  # left for each later operator, and for all


@dataclass(frozen=True, slots=True)
class ReplicaConfig:
    incarnation: int  # of this worker
    schedule: WindowSchedule
    height: int  # the operators that follow this one on its longest path
    definition: Definition
    staged_definition: Definition | None
    role: OperatorRole | None  # None while it only drains earlier epochs
    is_warm: bool
    start: int
    term: int
    is_term_provisional: bool
    previous_term: int
    previous_replicas: tuple[tuple[int, int], ...]  # the incarnation and start of that term's primary and standby
    was_in_previous_term: bool  # as its primary or standby
    receives_offers: bool  # of former replicas' logs
    absent_share: float  # of the workers that have ever joined
    is_repair: bool  # a failure caused the epoch
    sender_incarnation: int  # of the only worker whose stream this replica accepts, or 0
    followers: dict[Follower, bool]  # the receivers of its log, and whether each is warm
    limits: Limits

    @property
    def transit_seconds(self) -> float:
        """The time that its output spends on the links to a subscriber."""
        return (self.height + 1) * self.schedule.round_trip / 2

    @property
    def downstream_seconds(self) -> float:
        """The time that its consumers need before the release time."""
        share = min(LEVEL_SLACK_SHARE, MAX_DOWNSTREAM_SLACK_SHARE / self.schedule.hop_count)
        return self.transit_seconds + self.height * share * self.schedule.slack


class OfferTarget(NamedTuple):
    slot: int  # UNASSIGNED while the operator has no replica
    definition_digest: bytes


def _compute_limits(record: EpochRecord, deployment: Deployment, index: int, slot: int) -> Limits:
    epoch, graph = record.epoch, record.graphs[deployment.graph_digest]
    machine_mib = math.inf
    if MEMORY in epoch.resource_names:
        capacities = epoch.get_machine_capacities()
        machine_mib = capacities.item(epoch.find_cluster(slot), epoch.resource_names.index(MEMORY)) / SCALE
    growth_mib = max(MIN_MEMORY_GROWTH_MIB, MEMORY_GROWTH_FACTOR * graph.specs[index].memory_mib)
    return Limits(max(MIN_CALL_TIMEOUT, 2 * graph.deadline_ms / 1000), growth_mib * MIB, machine_mib * MIB)


def _find_peers(epoch: Epoch, operator: int, replica: Replica) -> tuple[int, dict[Follower, bool]]:
    """Return the `sender_incarnation` and the `followers` of `replica`."""
    peers: dict[OperatorRole, tuple[Follower, bool]] = {}
    for slot in (
        epoch.operator_slots.item(operator),
        epoch.get_standby_slot(operator),
        epoch.get_learner_slot(operator),
    ):
        if other := epoch.find_replica(operator, slot):
            identity = (epoch.get_address(slot), epoch.incarnations.item(slot), other.start, other.term)
            peers[other.role] = Follower(*identity, other.role == OperatorRole.LEARNER), other.is_warm
    if OperatorRole.PRIMARY not in peers:
        return 0, {}
    primary, standby = peers.pop(OperatorRole.PRIMARY)[0], peers.get(OperatorRole.STANDBY)
    donor = standby[0].incarnation if standby and standby[0].start < primary.term else 0
    if replica.role == OperatorRole.PRIMARY:
        return donor, dict(peers.values())
    return primary.incarnation, {primary: True} if donor and replica.role == OperatorRole.STANDBY else {}


def _find_offer_slot(epoch: Epoch, operator: int) -> int:
    slot: int = epoch.operator_slots.item(operator)
    return epoch.get_standby_slot(operator) if slot == UNASSIGNED else slot


def find_offer_targets(record: EpochRecord, names: Collection[tuple[str, str]]) -> dict[tuple[str, str], OfferTarget]:
    """Return the receiver of each operator's offers. Omit the operators without an earlier term."""
    epoch, targets = record.epoch, {}
    for deployment in epoch.deployments if names else ():
        graph = record.graphs[deployment.graph_digest]
        for index, spec in graph.specs.items():
            name, operator = (deployment.name, spec.name), deployment.operator_offset + index
            if name in names and epoch.previous_terms is not None and epoch.previous_terms[operator]:
                targets[name] = OfferTarget(_find_offer_slot(epoch, operator), build_definition(graph, spec).digest)
    return targets


def _compute_absent_share(epoch: Epoch) -> float:
    has_joined = epoch.get_address_table() != b""
    return float((epoch.incarnations[has_joined] == 0).mean())


def list_configs(record: EpochRecord, slot: int, round_trip: float) -> Iterator[tuple[tuple[str, str], ReplicaConfig]]:
    epoch, operators = record.epoch, record.epoch.list_replica_operators(slot)
    get_absent_share = functools.cache(lambda: _compute_absent_share(epoch))
    staged_graphs = {item.name: record.graphs[item.graph_digest] for item in epoch.staged_deployments}
    for deployment in epoch.deployments:
        graph, staged_graph = record.graphs[deployment.graph_digest], staged_graphs.get(deployment.name)
        staged_specs = {spec.name: spec for spec in staged_graph.specs.values()} if staged_graph else {}
        for operator in operators if graph.specs else ():
            index = operator - deployment.operator_offset
            if (spec := graph.specs.get(index)) is None or (replica := epoch.find_replica(operator, slot)) is None:
                continue
            definition, staged = build_definition(graph, spec), None
            if staged_graph and (staged_spec := staged_specs.get(spec.name)) and staged_spec.kind == spec.kind:
                staged = build_definition(staged_graph, staged_spec)
            sender_incarnation, followers = _find_peers(epoch, operator, replica)
            previous_replicas = epoch.list_previous_replicas(operator)
            config = ReplicaConfig(
                incarnation=epoch.incarnations.item(slot),
                schedule=WindowSchedule.from_graph(graph, round_trip),
                height=graph.heights[index],
                definition=definition,
                staged_definition=staged if staged and staged.digest != definition.digest else None,
                role=replica.role,
                is_warm=replica.is_warm,
                start=replica.start,
                term=replica.term,
                is_term_provisional=replica.is_term_provisional,
                previous_term=replica.previous_term,
                previous_replicas=previous_replicas,
                was_in_previous_term=(epoch.incarnations.item(slot), replica.start) in previous_replicas,
                receives_offers=slot == _find_offer_slot(epoch, operator),
                absent_share=get_absent_share(),
                is_repair=epoch.placement.cause_kind is CauseKind.FAILURE,
                sender_incarnation=sender_incarnation,
                followers=followers,
                limits=_compute_limits(record, deployment, index, slot),
            )
            yield (deployment.name, spec.name), config
