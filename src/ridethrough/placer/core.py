"""The placer's state machine: dispatches messages and runs the periodic tick. Performs no I/O and reads no clock."""

import contextlib
import logging
import math
from collections.abc import Awaitable, Callable
from functools import partial

from msgspec.structs import replace

from ridethrough.model.epoch import CauseKind, EpochRecord
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.placers import Placer
from ridethrough.placer.config import PlacerConfig
from ridethrough.placer.detection.clock import TICK_INTERVAL, ObserverClock
from ridethrough.placer.detection.detector import FailureDetector
from ridethrough.placer.detection.detours import DetourTable
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.placer.detection.startup import STARTUP_GRACE_PERIOD, StartupGuard
from ridethrough.placer.election.elector import Election
from ridethrough.placer.election.heartbeats import HeartbeatSender
from ridethrough.placer.election.leadership import Leadership
from ridethrough.placer.epochs.controller import Controller
from ridethrough.placer.epochs.distribution import EAGER_UPDATE_BYTES, UpdateQueue
from ridethrough.placer.epochs.evidence import StoreEvidence
from ridethrough.placer.epochs.recent_history import RequesterCipher
from ridethrough.placer.epochs.state import State
from ridethrough.placer.fleet_time import TimeServer
from ridethrough.placer.gateways.detector import GatewayDetector
from ridethrough.placer.gateways.leases import LeaseTable
from ridethrough.placer.members import PlacerMembers
from ridethrough.placer.ownership.coordinator import ClaimCoordinator
from ridethrough.placer.reconciler import Reconciler
from ridethrough.placer.runtime import Runtime
from ridethrough.placer.tasks import TASK_RETRY_DELAY, TaskRunner
from ridethrough.store.base import Store
from ridethrough.transport import messages
from ridethrough.transport.feed import EpochFeed
from ridethrough.transport.node import Instant, Link, Network

logger = logging.getLogger(__name__)

URGENT_TICK_INTERVAL = 0.002  # while a failure is decided, and while its repair is distributed
STALL_THRESHOLD = 0.25
SLOW_TICK_INTERVAL = 0.05
REVIEW_SECONDS = 50e-6  # per joining worker, between slow ticks; each reviews them all, in a tenth of that time
DIAGNOSIS_INTERVAL = 0.5
HEAD_POLL_INTERVAL = 1.0  # finds an epoch whose committer failed before distributing it
PREPARATION_DELAY = 1.0  # after an epoch, so that preparing repairs does not compete with its activation
GARBAGE_SCAN_INTERVAL = 5.0
ADOPTION_TIMEOUT = 3.0  # for an epoch that the store lacks; afterwards a higher number supersedes it
MAX_SHUTDOWN_DELAY = 10.0  # below the unit's TimeoutStopSec
LARGE_UPDATE_DELAY = 0.5  # per placer rank


class PlacerCore:
    """`initialize_store(controller)` is awaited by the leader while the store has no epoch."""

    def __init__(
        self,
        config: PlacerConfig,
        network: Network,
        store: Store,
        runtime: Runtime,
        initialize_store: Callable[[Controller], Awaitable[None]],
    ) -> None:
        self.config = config
        self.election = Election(config.index, len(config.placers))
        self.evidence = StoreEvidence(config.index, self.election)
        self.members = PlacerMembers(config, self.evidence)
        self.election.set_members(self.members.current.indices)
        cipher = RequesterCipher(config.token)
        self.controller = Controller(
            store, runtime, config.settings, self._handle_state, self.evidence, self.members.configured, cipher
        )
        self.detector = FailureDetector(config.settings, network.connect, config.index)
        self.gateway_detector = GatewayDetector()
        self.time_server = TimeServer(runtime.clock, self.detector.get_incarnation, self.detector.links.recall_workers)
        self.feed = EpochFeed(defers_updates=True)
        self.is_store_leader = False  # set by the driver, as is `evidence.report`
        self.flush_links: Callable[[], None] = lambda: None  # likewise; it otherwise writes after the current event
        self._keychain = network.keychain
        self.has_caught_up = False  # with the workers' epoch, since the start; the store may have been rolled back
        self._runtime = runtime
        self._initialize_store = initialize_store
        self._clock = ObserverClock()
        self._tasks = TaskRunner(runtime, self._clock)
        self._leadership = Leadership(self.election)
        self.reconciler = Reconciler(
            self.controller, self.detector, self.gateway_detector, self._leadership, self._tasks
        )
        self._leases = self.gateway_detector.leases = LeaseTable(lambda: self.controller.state, self._is_worker_silent)
        self._claims = ClaimCoordinator(self.controller, self._tasks, self._leases.describe_lease)
        self._heartbeats = HeartbeatSender(network, self.feed, self.election, self.detector)
        self._startup = StartupGuard()
        self._updates = UpdateQueue(self.feed, self.detector.get_link)
        self.operator_reports: dict[int, messages.OperatorReports] = {}  # the latest, by incarnation
        self.detours = DetourTable()
        self._peer_diagnoses: dict[Link, messages.Diagnosis] = {}
        self._prepared_epoch = self._scanned_epoch = 0
        self._watched_number = 0  # the highest epoch that a client or a peer has reported, without proof
        self._last_tick_time = self._next_tick_time = self._stall_end_time = -math.inf
        # These are on the observer clock.
        self._next_slow_tick_time = self._next_diagnosis_time = 0.0
        self._epoch_time = self._placement_time = self._adoption_deadline = 0.0

    def is_view_current(self, now: float) -> bool:
        """Return False right after a stall of this process, when its peers may have deposed it unnoticed."""
        has_stalled = now - self._last_tick_time > STALL_THRESHOLD or now - self._stall_end_time < STALL_THRESHOLD
        return len(self.members.current.members) == 1 or not has_stalled

    def is_catching_up(self) -> bool:
        """Whether the loaded epoch is rolled back, or workers that could show this have not had time to connect."""
        if self.has_caught_up or self.controller.state is None:
            return False
        is_waiting = not self._startup.permits_repairs and self._read_observer_clock().monotonic < STARTUP_GRACE_PERIOD
        return (
            is_waiting
            or not self.evidence.is_verified
            or self.controller.state.epoch.number < self.controller.highest_seen_epoch
        )

    @property
    def can_commit(self) -> bool:
        return self.has_caught_up and self.evidence.report.has_quorum and self.controller.is_stored

    async def prepare_shutdown(self) -> None:
        """Wait briefly for a worker that restarts with this placer, if the next generation needs it as a relay."""
        deadline = self._runtime.read_clock().monotonic + MAX_SHUTDOWN_DELAY
        while (
            (state := self.controller.state)
            and self.evidence.needs_relay_before_restart(state.epoch, self.detector.get_link)
            and self._runtime.read_clock().monotonic < deadline
        ):
            await self._runtime.sleep(SLOW_TICK_INTERVAL)

    def publish_record(self, record: EpochRecord) -> None:
        if self.feed.publish_record(record):
            self._distribute_epoch(record, self._read_observer_clock())

    def change_placers(self, target: tuple[Placer, ...]) -> str | None:
        """Start the next step towards `target`. Return what is pending, or None once the placers are `target`."""
        state, now, candidates = self.controller.get_state(), self._read_observer_clock(), self.members.candidates
        step = self.members.select_step(state.epoch, target, now.monotonic)
        if self.members.candidates != candidates:
            self._connect_peers()
        if not isinstance(step, MembershipChange):
            return step
        self._tasks.start_task("placers", partial(self.controller.commit_repair, state, state.specification, step), now)
        return step.cause

    def get_diagnosis(self) -> messages.Diagnosis:
        """Return the leader's diagnosis, or this placer's own if it hears no other leader."""
        leader = None if self.election.leader is None else self.election.peers.get(self.election.leader)
        return (self._peer_diagnoses.get(leader.link) if leader else None) or self.reconciler.create_diagnosis()

    def handle_message(self, link: Link, message: messages.Message, now: Instant) -> None:
        arrival_time, now = now.monotonic, self._clock.convert_time(now)
        match message:
            case messages.RelayReport():
                self.detector.record_report(link, message, now)
                if message.epoch <= self.feed.number:
                    self.evidence.record_relay(self.detector.get_incarnation(link), message.epoch, now.monotonic)
                self._startup.record_workers(message.incarnations, message.epoch, now.monotonic)
                # Without a majority, this placer may be cut off together with the relay.
                if message.needs_acknowledgement and self.election.has_majority:
                    link.send(messages.ReportAcknowledgement())
                if message.epoch != self.feed.number:
                    self._reconcile_epoch(link, message.epoch, True, now)
                else:  # cancels a queued copy, and makes the next update a delta
                    self.feed.send_update(link, message.epoch)
            case messages.ProbeReply():
                self.detector.record_probe_reply(link, message, now)
                self._startup.record_workers([self.detector.get_incarnation(link)], message.epoch, now.monotonic)
                if message.epoch != self.feed.number:
                    self._reconcile_epoch(link, message.epoch, False, now)
            case messages.PlacerHeartbeat():
                previous = self.election.peers.get(message.index)
                self.election.record_heartbeat(link, message, now.monotonic)
                self._clock.record_heartbeat(message.index)
                self.members.record_heartbeat(message, now.monotonic)
                if message.member_placers != self.members.current.indices:  # the later epoch decides
                    if message.epoch > self.feed.number:
                        link.send(messages.Watch(self.feed.number))
                    self.feed.send_update(link, message.epoch)
                if message.index not in self.election.member_indices:
                    return
                if previous is None:  # the peer may have restarted
                    self._connect_peers()
                if previous is None or message.votes is not None or previous.heartbeat.leader != message.leader:
                    self._request_tick()
            case messages.OperatorReports() if message.incarnation in self.detector.get_cluster_members(link):
                self.controller.reports.record_reports(message, self.controller.state, now.monotonic)
                self.operator_reports[message.incarnation] = message
            case messages.Claim() | messages.Release() | messages.FenceReply():
                self._claims.handle_message(link, message, now)
                self._request_tick()
            case messages.Diagnosis():
                self._peer_diagnoses[link] = message
            case messages.TimeRequest():
                self.time_server.handle_request(link, message, arrival_time)
            case messages.GatewayHeartbeat():
                self.gateway_detector.record_heartbeat(link, message, now.monotonic)
            case messages.InputReport():
                self.reconciler.gateways.record_input_report(message)
            case messages.ConnectorRequest() if state := self.controller.state:
                connectors = state.specification.connectors
                link.send(messages.ConnectorReply(connectors.data if connectors.digest == message.digest else b""))
            case messages.LeaseRequest():
                self._leases.record_request(message, now.monotonic)
                if link in self.feed.watchers:
                    self.feed.send_update(link)
                link.send(messages.Pong())
            case messages.Register():
                self._register_worker(link, message, now)
            case messages.Leave():
                self.detector.record_leave(link)
            case messages.WorkerLinkReport() if self.detector.get_incarnation(link) is None:
                pass  # it would count as a client's
            case messages.LinkReport():
                sender = self.detector.get_incarnation(link) or link
                self.detours.record_report(sender, message, now.monotonic)
                self.reconciler.eviction.late_links.record_report(sender, message, now.monotonic)
            case messages.PathProbeResult():
                self.reconciler.verifier.record_result(link, message)
            case messages.Watch():
                self.feed.handle_watch(link, message)
                self._watched_number = max(self._watched_number, message.epoch)
                self.evidence.claimed_number = max(self.evidence.claimed_number, message.epoch)
            case messages.EpochUpdate() if record := self.feed.receive_update(link, message):
                self._distribute_epoch(record, now)
            case messages.CatalogRequest() if state := self.controller.state:
                deployments = (*state.epoch.deployments, *state.epoch.staged_deployments)
                is_known = any(item.catalog_digest == message.digest for item in deployments)
                link.send(messages.CatalogReply(state.specification.blobs[message.digest] if is_known else b""))

    def handle_close(self, link: Link, now: Instant) -> None:
        self._heartbeats.links.handle_close(link, now.monotonic)
        self.election.handle_close(link)
        self._peer_diagnoses.pop(link, None)
        self._remove_link(link, self._clock.convert_time(now))
        self._request_tick()

    def advance(self, now: Instant) -> float:
        if now.monotonic >= self._next_tick_time:
            if self._last_tick_time == -math.inf:
                self._connect_peers()
            elif now.monotonic - self._last_tick_time > STALL_THRESHOLD:
                self._stall_end_time = now.monotonic
            self._heartbeats.links.advance(now.monotonic)
            self.time_server.update_median(self.detector.members, now.monotonic)
            observed = self._clock.start_tick(now)
            self._updates.start_tick(observed.monotonic)
            self._run_tick(observed)
            is_deciding = self.election.has_majority and not self._tasks.is_running("commit")
            has_failures = self.detector.suspects or self.detector.get_votes().failed
            is_urgent = (is_deciding and has_failures) or self._updates.is_urgent
            self._last_tick_time = now.monotonic
            delay = max(
                0 if is_urgent else self.detector.next_report_deadline - observed.monotonic, URGENT_TICK_INTERVAL
            )
            self._next_tick_time = min(now.monotonic + delay, now.find_next_multiple(TICK_INTERVAL))
        return self._next_tick_time

    def _connect_peers(self) -> None:
        placers = (*self.members.current.members, *self.members.candidates)
        addresses = [placer.address for placer in placers if placer.address != self.config.get_own_address()]
        self._keychain.placer_addresses = set(addresses)
        self._heartbeats.connect_peers(addresses, self._runtime.read_clock().monotonic)

    def _register_worker(self, link: Link, identity: messages.Register, now: Instant) -> None:
        """Close the link that `link` replaces: if the registrations arrived out of order, the worker reconnects."""
        replaced = self.detector.get_link(identity.incarnation)
        self.detector.register_worker(link, identity, now)
        if replaced is not None and replaced is not link:
            replaced.close()
            self._remove_link(replaced, now)

    def _remove_link(self, link: Link, now: Instant) -> None:
        self.time_server.handle_close(link, self.detector.links.is_dismissed(link))
        self.detector.handle_close(link, now)
        self._claims.handle_close(link, now)
        self.gateway_detector.handle_close(link)
        self.feed.handle_close(link)
        self._startup.claims.pop(link, None)

    def _request_tick(self) -> None:
        self._next_tick_time = min(self._next_tick_time, self._last_tick_time + URGENT_TICK_INTERVAL)

    def _run_tick(self, now: Instant) -> None:
        self.detector.shorten_grace_period(self._clock.stall_seconds, now.monotonic)
        self.reconciler.membership.record_stall(self._clock.stall_seconds)
        self.detector.advance(now)
        state, record = self.controller.state, self.feed.record
        number = state.epoch.number if state else 0
        if self._clock.is_slow:  # a commit takes many iterations of the event loop
            self._leadership.record_impairment(now.monotonic)
            self._leadership.resign_if_exposed(self.feed.number)
            # On its clock the grace period takes minutes, and its vote may be needed.
            self.detector.shorten_grace_period(math.inf, now.monotonic)
        is_busy = self._tasks.is_running("load") or self._tasks.is_running("prepare")
        self._leadership.can_repair = number > 0 and self._startup.permits_repairs and self.evidence.report.has_quorum
        self._leadership.update_leader(number, self.detector.probe_timeout, is_busy, now.monotonic)
        heartbeat = self._leadership.create_heartbeat(number, self.is_store_leader)
        heartbeat = replace(
            heartbeat,
            cluster=self.config.cluster,
            can_repair=self._leadership.can_repair,
            store=self.evidence.report,
            is_verified=self.evidence.is_verified,
            min_number=self.evidence.min_number,
            member_placers=self.members.current.indices,
            configured_placers=self.members.configured.indices,
            gateway_reports=self.gateway_detector.list_new_reports(now.monotonic),
        )
        self.members.record_heartbeat(heartbeat, now.monotonic)
        votes = self.gateway_detector.add_votes(self.detector.get_votes(), now.monotonic)
        self._heartbeats.send_heartbeat(heartbeat, votes, now.monotonic)

        self._claims.is_leader = self.election.is_leader
        if self.config.index not in self.election.member_indices:
            return
        if record is not None and 0 < number < record.epoch.number:  # the store comes first: it may hold a restore
            self._tasks.start_task("load", partial(self.controller.load_record, record), now)
        agreed = self.election.count_votes(votes)
        blocking_reason = self._find_blocking_reason(self._startup.permits_repairs)
        self.reconciler.repair_failures(agreed, blocking_reason, now)
        if now.monotonic >= self._next_slow_tick_time:
            self._next_slow_tick_time = now.monotonic + max(SLOW_TICK_INTERVAL, len(agreed.joined) * REVIEW_SECONDS)
            self._run_slow_tick(agreed, now)
        self._claims.advance(blocking_reason is None and agreed.failed.isdisjoint(self.detector.members), now)

    def _is_worker_silent(self, incarnation: int) -> bool:
        return incarnation in self.detector.suspects or incarnation in self.detector.get_votes().failed

    def _run_slow_tick(self, agreed: messages.Votes, now: Instant) -> None:
        if self.election.is_leader and now.monotonic >= self._next_diagnosis_time:
            self._next_diagnosis_time = now.monotonic + DIAGNOSIS_INTERVAL
            self._heartbeats.links.broadcast(self.reconciler.create_diagnosis())
        self.detours.remove_expired(now.monotonic)
        state = self.controller.state
        is_behind = state is not None and state.epoch.number < self.controller.highest_seen_epoch
        is_behind |= not self.controller.is_stored
        needs_poll = state is None or self.election.is_leader or is_behind or self._startup.claims
        if needs_poll and not self._tasks.is_running("load"):  # both would read the same blobs
            self._tasks.start_task("poll", self._poll_store, now, HEAD_POLL_INTERVAL if state else TASK_RETRY_DELAY)
        # A client of an earlier store ignores a new one's numbers. They are skipped once, whatever it claims.
        has_skipped = 0 < self.evidence.min_number < self.feed.number
        is_client_ahead = self._watched_number > self.feed.number and not has_skipped and self._startup.permits_changes
        if state is None or not (is_behind or is_client_ahead):
            self._adoption_deadline = now.monotonic + ADOPTION_TIMEOUT
        elif (
            now.monotonic > self._adoption_deadline
            and self.election.is_leader
            and self.evidence.permits_supersession(state.epoch)
        ):
            if is_client_ahead and not self.evidence.min_number:
                self.evidence.skip_numbers(self.feed.number, now.wall)
            self.reconciler.supersede_epoch(now)
        self._check_heard_workers(state, now)
        if state is not None or self.evidence.report.is_restoring:
            self._request_claimed_epoch(now.monotonic)
        if state is None:
            return
        if self.election.has_majority and self.evidence.is_verified:
            self._updates.enqueue_unheard(self.detector.get_votes().joined, agreed.joined, now.monotonic)
        if self.election.is_leader and self.members.is_configured_set_due(now.monotonic):
            with contextlib.suppress(InvalidInputError):  # `placers apply` reports it
                self.change_placers(self.members.configured.members)
        is_quiet = now.monotonic >= self._placement_time + PREPARATION_DELAY and not self._tasks.is_running("commit")
        if is_quiet and state.epoch.placement.number != self._prepared_epoch:
            self._tasks.start_task("prepare", partial(self._prepare_repairs, state), now)
        if state.epoch.number != self._scanned_epoch:  # on every placer, because any of them may commit
            self._tasks.start_task("garbage", partial(self._find_garbage, state), now, GARBAGE_SCAN_INTERVAL)
        peers = self.election.peers.values()
        self.gateway_detector.relayed_reports = [item for peer in peers for item in peer.heartbeat.gateway_reports]
        self.reconciler.improve_fleet(state, agreed, self._find_blocking_reason(self._startup.permits_changes), now)

    def _find_blocking_reason(self, has_started: bool) -> str | None:
        """Return why this placer may commit no epoch at present."""
        state = self.controller.state
        if not self.election.has_majority:
            return "this placer has no majority"
        if not self.election.is_leader:
            return "no leader is elected" if self.election.leader is None else f"placer {self.election.leader} leads"
        if reason := self.controller.describe_wait():
            return reason
        if state is None or state.epoch.number < self.controller.highest_seen_epoch:
            return f"epoch {self.controller.highest_seen_epoch} is not loaded yet"
        return None if has_started else "this placer has just started and awaits the workers' epochs"

    def _check_heard_workers(self, state: State | None, now: Instant) -> None:
        controller, evidence = self.controller, self.evidence
        is_new_cluster = state is not None and state.epoch.number == 1 and evidence.report.is_bootstrapped
        self._startup.update_permissions(self.detector.members, is_new_cluster, now.monotonic)
        controller.has_heard_workers = self._startup.permits_changes
        if state is not None:
            if not evidence.is_verified:
                controller.highest_seen_epoch = max(controller.highest_seen_epoch, evidence.highest_saved_epoch)
            evidence.update_evidence(state.epoch, controller.highest_seen_epoch, now)
            controller.has_heard_workers &= evidence.is_verified
            is_current = self.has_caught_up or state.epoch.number >= controller.highest_seen_epoch
            self.has_caught_up = controller.has_heard_workers and is_current

    async def _prepare_repairs(self, state: State) -> None:
        self._prepared_epoch = state.epoch.placement.number
        await self.controller.prepare_repairs(state)

    async def _poll_store(self) -> None:
        await self.controller.load_head()
        if self.controller.state is None and (self.election.is_leader or self.evidence.report.is_restoring):
            await self._initialize_store(self.controller)

    async def _find_garbage(self, state: State) -> None:
        await self.controller.log.find_garbage(state)
        self._scanned_epoch = state.epoch.number

    def _read_observer_clock(self) -> Instant:
        return self._clock.convert_time(self._runtime.read_clock())

    def _handle_state(self, state: State) -> None:
        for incarnation in self.operator_reports.keys() - set(state.epoch.incarnations.tolist()):
            del self.operator_reports[incarnation]
        now = self._read_observer_clock()
        self._adoption_deadline = now.monotonic + ADOPTION_TIMEOUT  # `state` may supply a later epoch's documents
        self.publish_record(state.record)
        self.reconciler.record_state(state, now.monotonic)
        self._leadership.is_beside_main_output = state.shares_domain_with_main_output(self.config.cluster)
        self._check_heard_workers(state, now)

    def _distribute_epoch(self, record: EpochRecord, now: Instant) -> None:
        self._epoch_time, self._adoption_deadline = now.monotonic, now.monotonic + ADOPTION_TIMEOUT
        if record.epoch.cause_kind is not CauseKind.OWNERSHIP:
            self._placement_time = now.monotonic
        self._startup.claims = {link: item for link, item in self._startup.claims.items() if item[1] > self.feed.number}
        self.controller.highest_seen_epoch = max(self.controller.highest_seen_epoch, record.epoch.number)
        self.controller.latest_record = record
        self._updates.enqueue_epoch(record.epoch, self.election, now.monotonic)
        self.flush_links()  # the rest takes 30 ms with 12,000 workers
        self.detector.lateness.record_graphs(record, now.monotonic)
        self.reconciler.record_epoch(record.epoch, now)
        self.gateway_detector.record_epoch(record.epoch, now.monotonic)
        placers = record.epoch.placers.merge_configured(self.members.configured)
        if placers != self.members.current and not self.evidence.report.is_restoring:
            logger.info("the placers changed", extra={"members": placers.indices, "removed": placers.removed_indices})
            self.members.current, self.members.candidates = placers, ()
            self.election.set_members(placers.indices)
            self._connect_peers()
        self._request_tick()

    def _request_claimed_epoch(self, now: float) -> None:
        """Ask the workers in turn for an epoch that neither the store nor a peer has supplied."""
        claims = self._startup.claims
        if (link := next(iter(claims), None)) is not None and now > claims[link][0] + LARGE_UPDATE_DELAY:
            claims[link] = (now, claims.pop(link)[1])
            link.send(messages.Watch(self.feed.number))

    def _reconcile_epoch(self, link: Link, held_number: int, is_relay: bool, now: Instant) -> None:
        """React to a worker whose epoch differs from this placer's."""
        if held_number > self.feed.number:
            self._startup.claims.setdefault(link, (now.monotonic, held_number))
            self.evidence.claimed_number = max(self.evidence.claimed_number, held_number)
        elif is_relay or self.detector.get_incarnation(link) in self.detector.members:
            rank = 1 if self.election.is_leader else 2 + self.election.rank
            is_overdue = now.monotonic >= self._epoch_time + rank * LARGE_UPDATE_DELAY
            max_bytes = math.inf if is_overdue else EAGER_UPDATE_BYTES
            self._updates.send_update(link, held_number, max_bytes)
