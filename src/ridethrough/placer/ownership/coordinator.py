"""Turns the owners' claims and releases into few epochs. Performs no I/O and reads no clock.

Every placer registers the owners, so that a new leader knows whom to ask. Only the leader keeps claims and releases;
their senders repeat them. Times are on the observer clock.
"""

import itertools
import logging
import math
from collections.abc import Callable
from functools import partial

from pyroaring import BitMap

from ridethrough.model.encoding import ENCODER
from ridethrough.model.epoch import CauseKind
from ridethrough.model.epoch.owners import EXCLUSIVE_HTTP, Ownership
from ridethrough.placer.detection.membership import EPOCH_BURST_SIZE, EPOCH_INTERVAL_PER_WORKER, MembershipChange
from ridethrough.placer.epochs.controller import Controller
from ridethrough.placer.epochs.size_limits import MAX_OWNERSHIP_BYTES
from ridethrough.placer.epochs.state import State
from ridethrough.placer.ownership.fence_round import FenceRound, get_version
from ridethrough.placer.ownership.grants import OwnershipDraft, is_compatible
from ridethrough.placer.ownership.registry import DEAD_OWNER_TIMEOUT, MAX_INPUT_COUNT, OwnerRegistry, Registration
from ridethrough.placer.ownership.succession import SuccessionTable, list_open_fences
from ridethrough.placer.tasks import TaskRunner
from ridethrough.transport.messages import Claim, ClaimAcknowledgement, ClaimRefusal, FenceReply, Release
from ridethrough.transport.node import Instant, Link, ProtocolError

logger = logging.getLogger(__name__)

BATCH_INTERVAL = 0.25  # seconds between the epochs of a stream of claims for which no sender waits
# Each such epoch costs every client time in proportion to the pipeline's sources. An owner's claims time out after 2 s.
BATCH_INTERVAL_PER_SOURCE, MAX_BATCH_INTERVAL = 1e-6, 1.0
EPOCH_INTERVAL_PER_PIPELINE = 1.5e-3  # the CPU time that each further pipeline's clients and workers spend on an epoch


class ClaimCoordinator:
    def __init__(
        self, controller: Controller, tasks: TaskRunner, describe_lease: Callable[[int], str | None] = lambda _: None
    ) -> None:
        """`describe_lease(owner)` returns why a silent owner may still acknowledge readings."""
        self.is_leader = False  # set by the caller
        self._controller = controller
        self._tasks = tasks
        self._describe_lease = describe_lease
        self._registry = OwnerRegistry()
        self._successions = SuccessionTable(self._registry)
        self._sequences = itertools.count()
        self._rounds: dict[str, tuple[FenceRound, float]] = {}  # by pipeline, with the start time
        self._committing: list[FenceRound] = []
        self._claimants: dict[Registration, None] = {}  # with undecided claims, in order of arrival
        self._releases: dict[tuple[str, int], Release] = {}
        self._commit_time = self._batch_time = -math.inf

    def handle_message(self, link: Link, message: Claim | Release | FenceReply, now: Instant) -> None:
        if isinstance(message, FenceReply):
            if registration := self._registry.registrations.get(link):
                registration.silence_time = math.inf
                for fence_round in self._list_rounds(registration.pipeline):
                    fence_round.record_reply(registration, message)
            return
        registration = self._registry.register_owner(link, message.owner, message.pipeline)
        if isinstance(message, Release):
            self._registry.remove_link(link, now.monotonic, is_release=True)
            self._successions.record_release(link, message, self._controller.state, now)
        elif message.incarnation and not registration.incarnation:
            self._successions.introduce_process(registration, message, self._controller.state, now)
        if not self.is_leader or (state := self._controller.state) is None:
            return
        if isinstance(message, Release):
            registration.claims.clear()
            if state.epoch.find_deployment(message.pipeline):
                self._releases[message.pipeline, message.owner] = message
            link.send(ClaimAcknowledgement(state.epoch.number, is_release=True))
            return
        for fence_round in self._list_rounds(message.pipeline):  # a new owner must not accept the round's sources
            fence_round.send_requests(registration, now.monotonic)
        if not message.sources:
            link.send(ClaimAcknowledgement(max(state.epoch.number, self._controller.highest_seen_epoch)))
            return
        registration.claims[message.input] = message
        if len(registration.claims) > MAX_INPUT_COUNT:
            raise ProtocolError(f"owner {message.owner} has claims for more than {MAX_INPUT_COUNT} inputs")
        self._claimants[registration] = None

    def handle_close(self, link: Link, now: Instant) -> None:
        """A claimant that has accepted readings still gets its grant, so that its successor is fenced."""
        state = self._controller.state
        if (registration := self._registry.registrations.get(link)) and (
            state is None or _is_awaited(registration, state.epoch.find_ownership(registration.pipeline))
        ):
            self._claimants.pop(registration, None)
        self._registry.remove_link(link, now.monotonic)

    def advance(self, may_commit: bool, now: Instant) -> None:
        """`may_commit` is False while this placer may commit no epoch, or a repair is due."""
        if not self.is_leader:
            self._rounds, self._releases = {}, {}
            self._take_claims(list(self._claimants))
        state = self._controller.state
        if state is None or not may_commit or not (self._claimants or self._rounds or self._releases):
            return
        if not self._tasks.is_ready("commit", now):
            return
        self._rounds = {
            key: item for key, item in self._rounds.items() if item[0].version == get_version(state.epoch, key)
        }
        interval = len(state.epoch.incarnations) * EPOCH_INTERVAL_PER_WORKER
        interval += min((len(state.epoch.deployments) - 1) * EPOCH_INTERVAL_PER_PIPELINE, MAX_BATCH_INTERVAL)
        if now.monotonic < self._commit_time + interval:
            return
        is_batch_due = now.monotonic >= self._batch_time
        for pipeline in dict.fromkeys(item.pipeline for item in self._claimants if item.pipeline not in self._rounds):
            claimants = [item for item in self._claimants if item.pipeline == pipeline]
            if is_batch_due or any(_is_awaited(item, state.epoch.find_ownership(pipeline)) for item in claimants):
                self._start_round(state, pipeline, claimants, now.monotonic)
        rounds = [
            item for item, start in self._rounds.values() if item.is_complete(self._registry, start, now.monotonic)
        ]
        pipelines = {item.pipeline for item in rounds}
        if is_batch_due or pipelines or any(map(list_open_fences, self._releases.values())):
            pipelines.update(pipeline for pipeline, _ in self._releases if pipeline not in self._rounds)
        if pipelines:
            self._commit_rounds(state, sorted(pipelines), now)

    def _list_rounds(self, pipeline: str) -> list[FenceRound]:
        rounds = (*self._committing, *(item for item, _ in self._rounds.values()))
        return [item for item in rounds if item.pipeline == pipeline]

    def _take_claims(self, claimants: list[Registration]) -> list[tuple[Registration, Claim]]:
        claims = [(item, claim) for item in claimants for claim in item.claims.values()]
        for claimant in claimants:
            claimant.claims.clear()
            del self._claimants[claimant]
        return claims

    def _start_round(self, state: State, pipeline: str, claimants: list[Registration], now: float) -> None:
        claims = self._take_claims(claimants)
        if (deployment := state.epoch.find_deployment(pipeline)) is None:
            return
        ownership, members = state.epoch.find_ownership(pipeline), {item.incarnation for item in state.epoch.gateways}
        fence_round = FenceRound(ownership, deployment.catalog_digest, self._sequences, members - {0})
        source_count = state.record.graphs[deployment.graph_digest].source_count
        for claimant, claim in claims:
            if claim.catalog_digest != deployment.catalog_digest:
                continue
            if claim.sources.max() < source_count:
                fence_round.add_claim(claimant, claim)
            else:
                reason = f"source index {claim.sources.max()} is out of range for {source_count} sources"
                claimant.link.send(ClaimRefusal(claim.catalog_digest, claim.input, claim.sources, reason))
        if fence_round.entries:
            self._rounds[pipeline] = fence_round, now
            for registration in self._registry.list_registrations(pipeline):
                fence_round.send_requests(registration, now)

    def _commit_rounds(self, state: State, pipelines: list[str], now: Instant) -> None:
        rounds = {name: self._rounds.pop(name)[0] for name in pipelines if name in self._rounds}
        releases = {key: self._releases.pop(key) for key in list(self._releases) if key[0] in pipelines}
        updated: dict[str, Ownership] = {}
        for name in pipelines:
            own_releases = [item for item in releases.values() if item.pipeline == name]
            if (ownership := self._decide_pipeline(state, name, rounds.get(name), own_releases, now)) is None:
                continue
            ownerships = {item.pipeline: item for item in state.epoch.ownerships} | updated | {name: ownership}
            if name in rounds and (size := len(ENCODER.encode(ownerships))) > MAX_OWNERSHIP_BYTES:
                reason = f"the sources' owners would take {size:,} bytes, and the limit is {MAX_OWNERSHIP_BYTES:,}"
                logger.warning("refused claims", extra={"pipeline": name, "reason": reason})
                rounds[name].refuse_claims(reason)
                ownership = self._decide_pipeline(state, name, None, own_releases, now)
            if ownership is not None:
                updated[name] = ownership
        if updated:
            self._commit_time, self._committing = now.monotonic, list(rounds.values())
            graphs = (
                state.record.graphs[item.graph_digest] for item in state.epoch.deployments if item.name in updated
            )
            interval = sum(graph.source_count for graph in graphs) * BATCH_INTERVAL_PER_SOURCE
            burst_start = now.monotonic - (EPOCH_BURST_SIZE - 1) * BATCH_INTERVAL
            self._batch_time = min(max(self._batch_time, burst_start), now.monotonic)
            self._batch_time += min(max(interval, BATCH_INTERVAL), MAX_BATCH_INTERVAL)
            self._tasks.start_task("commit", partial(self._commit_epoch, state, updated, releases), now)

    def _decide_pipeline(
        self, state: State, pipeline: str, fence_round: FenceRound | None, releases: list[Release], now: Instant
    ) -> Ownership | None:
        """Return None if the pipeline needs no new generation."""
        if (deployment := state.epoch.find_deployment(pipeline)) is None:
            return None
        graph, ownership = state.record.graphs[deployment.graph_digest], state.epoch.find_ownership(pipeline)
        draft = OwnershipDraft(ownership, graph.window_ms, now.wall, state.epoch.connector_shards)
        releases = [item for item in releases if item.catalog_digest == deployment.catalog_digest]
        for release in releases:
            foreign = (group.sources for group in ownership.groups if release.owner not in group.owners)
            draft.add_fences(release.fences, BitMap(range(graph.source_count)) - BitMap().union(*foreign))
            if not release.keeps_sources:
                draft.release_sources(release.owner)
        released = {item.owner for item in releases}
        if fence_round and fence_round.decide_claims(draft, self._registry, released, self._describe_lease):
            draft.prune_replicas(self._list_dead_owners(draft.ownership, now.monotonic))
        elif draft.ownership == ownership:
            return None
        return draft.ownership

    def _list_dead_owners(self, ownership: Ownership, now: float) -> set[int]:
        owners = {owner for group in ownership.groups for owner in group.owners}
        owners -= {item.owner for item in self._registry.list_registrations(ownership.pipeline)}
        return {
            key for key in owners if now > self._registry.get_close_time(ownership.pipeline, key) + DEAD_OWNER_TIMEOUT
        }

    async def _commit_epoch(
        self, state: State, updated: dict[str, Ownership], releases: dict[tuple[str, int], Release]
    ) -> None:
        """After a failure, the claimants repeat their claims, but the released owners are gone."""
        try:
            await self._controller.commit_ownership(state, MembershipChange(cause=CauseKind.OWNERSHIP), updated)
        finally:
            self._committing, epoch = [], self._controller.get_state().epoch
            for key, release in releases.items():
                if key[0] in updated and get_version(epoch, key[0]) == get_version(state.epoch, key[0]):
                    self._releases.setdefault(key, release)


def _is_awaited(claimant: Registration, ownership: Ownership) -> bool:
    """Whether the claimant accepts no reading until the grant."""
    return any(
        key == EXCLUSIVE_HTTP
        or any(group.sources.intersect(claim.sources) and not is_compatible(group, claim) for group in ownership.groups)
        for key, claim in claimant.claims.items()
    )
