"""The placer's state machine: turns observations into the controller's tasks. Performs no I/O and reads no clock."""

import logging
import math
from collections.abc import Awaitable, Callable
from dataclasses import replace
from functools import lru_cache, partial

import numpy as np

from ridethrough.model.epoch import EpochRecord
from ridethrough.placer.clock import TICK_INTERVAL, ObserverClock
from ridethrough.placer.config import PlacerConfig
from ridethrough.placer.controller import Controller, Runtime
from ridethrough.placer.detector import STARTUP_GRACE_PERIOD, FailureDetector
from ridethrough.placer.distribution import EAGER_UPDATE_BYTES, UpdateQueue
from ridethrough.placer.election import MAX_PEER_TIMEOUT, Election
from ridethrough.placer.fleet import count_cluster_slots
from ridethrough.placer.heartbeats import HEARTBEAT_INTERVAL, HeartbeatSender
from ridethrough.placer.membership import MembershipChange, MembershipPolicy
from ridethrough.placer.quarantine import Quarantine
from ridethrough.placer.startup import StartupGuard
from ridethrough.placer.state import State
from ridethrough.placer.tasks import TASK_RETRY_DELAY, TaskRunner
from ridethrough.solver.planner import STEP_MOVE_LIMIT
from ridethrough.store.base import Store
from ridethrough.transport import messages
from ridethrough.transport.feed import EpochFeed
from ridethrough.transport.node import Instant, Link, Network

logger = logging.getLogger(__name__)

URGENT_TICK_INTERVAL = 0.002  # while a failure is decided, and while its repair is distributed
STALL_THRESHOLD = 0.25
SLOW_TICK_INTERVAL = 0.05
HEAD_POLL_INTERVAL = 1.0  # finds an epoch whose committer failed before distributing it
RESIGNATION_PERIOD = 1.0  # after a failed commit, another placer gets a turn
DEMOTION_PERIOD = 10.0  # and is preferred for this long, so that two placers that cannot commit do not alternate
REGISTRATION_TIMEOUT = 2.0  # a placer that a joining worker has not reached by then cannot admit it
PREPARATION_DELAY = 1.0  # after an epoch, so that preparing repairs does not compete with its activation
GARBAGE_SCAN_INTERVAL = 5.0
WARNING_INTERVAL = 10.0
FLEET_SILENCE_TIMEOUT = 0.5  # without any relay report; only then may an epoch remove every worker
MAX_SILENT_LINK_DELAY = 1.0  # an older report was queued during an outage that may be over
ADOPTION_TIMEOUT = 3.0  # for an epoch that the store lacks; afterwards a higher number supersedes it
OVERLOAD_QUIET_PERIOD = 2.0  # before a rebalance, whose replay overloaded workers have no CPU time for
MAX_REBALANCE_DELAY = 60.0  # by an overload
LARGE_UPDATE_DELAY = 0.5  # per placer index


@lru_cache(maxsize=1)
def _index_addresses(record: EpochRecord) -> dict[bytes, list[int]]:
    """Return the live incarnations at each address. A lost domain causes thousands of lookups."""
    index: dict[bytes, list[int]] = {}
    epoch = record.epoch
    for address, incarnation in zip(epoch.get_address_table().tolist(), epoch.incarnations.tolist(), strict=True):
        if incarnation:
            index.setdefault(address, []).append(incarnation)
    return index


@lru_cache(maxsize=1)
def _intersect_sets(first: frozenset[int], second: frozenset[int]) -> frozenset[int]:
    """Cached, because every tick repeats it while thousands of failures are undecided."""
    return first & second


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
        self.controller = Controller(store, runtime, config.settings, self._handle_state)
        self.detector = FailureDetector(config.settings)
        self.election = Election(config.index, len(config.placers))
        self.membership = MembershipPolicy()
        self.feed = EpochFeed(defers_updates=True)
        self.is_store_leader = False  # set by the driver, as is the next
        self.is_store_ready = config.etcd is None
        self.has_caught_up = False  # with the workers' epoch, since the start; the store may have been rolled back
        self._runtime = runtime
        self._initialize_store = initialize_store
        self._quarantine = Quarantine()
        self._clock = ObserverClock()
        self._tasks = TaskRunner(runtime, self._clock)
        self._heartbeats = HeartbeatSender(network, self.feed, self.election, self.detector)
        self._is_exposed = False  # another placer should lead if one can
        self._is_beside_main_output = False
        self._startup = StartupGuard()
        self._leaving_incarnations: set[int | None] = set()
        self._refused_identities: set[messages.Register] = set()  # already logged
        self._scanned_epoch = 0  # of the latest scan for expired keys
        self._last_tick_time = self._next_tick_time = self._stall_end_time = -math.inf
        self._rebalance_stop = np.zeros(1, dtype=np.uint8)
        # The times below are on the observer clock.
        self._next_slow_tick_time = self._next_warning_time = self._next_watch_time = 0.0
        self._epoch_time = self._eligible_time = self._caught_up_time = 0.0
        self._demotion_end_time = self._registered_time = self._report_time = 0.0
        self._rebalance_time = math.inf
        self._prepared_epoch = 0
        self._busy_time = self._overload_time = -math.inf
        self._updates = UpdateQueue(self.feed, self.detector.get_link)

    def is_view_current(self, now: float) -> bool:
        """Return False right after a stall of this process, when its peers may have deposed it unnoticed."""
        has_stalled = now - self._last_tick_time > STALL_THRESHOLD or now - self._stall_end_time < STALL_THRESHOLD
        return len(self.config.placers) == 1 or not has_stalled

    def is_catching_up(self) -> bool:
        """Whether the loaded epoch is rolled back, or workers that could show this have not had time to connect."""
        if self.has_caught_up or self.controller.state is None:
            return False
        is_waiting = not self._startup.permits_repairs and self._read_observer_clock().monotonic < STARTUP_GRACE_PERIOD
        return is_waiting or self.controller.state.epoch.number < self.controller.highest_seen_epoch

    def handle_message(self, link: Link, message: messages.Message, now: Instant) -> None:
        arrival_time, now = now.monotonic, self._clock.convert_time(now)
        match message:
            case messages.RelayReport():
                self.detector.record_report(link, message, now)
                self._report_time = now.monotonic
                self._startup.record_workers(message.incarnations, message.epoch, now.monotonic)
                # Without a majority, this placer may be cut off together with the relay.
                if message.needs_acknowledgement and self.election.has_majority:
                    link.send(messages.ReportAcknowledgement())
                if message.epoch != self.feed.number:
                    self._reconcile_epoch(link, message.epoch, True, now)
                elif now.monotonic < self._epoch_time + PREPARATION_DELAY:  # cancels a queued copy
                    self.feed.send_update(link, message.epoch)
            case messages.ProbeReply():
                self.detector.record_probe_reply(link, message, now)
                incarnation = self.detector.get_incarnation(link)
                self._startup.record_workers([incarnation], message.epoch, now.monotonic)
                self._quarantine.record_timer_delay(incarnation, message.timer_delay, now.monotonic)
                if message.epoch != self.feed.number:
                    self._reconcile_epoch(link, message.epoch, False, now)
            case messages.PlacerHeartbeat():
                previous = self.election.peers.get(message.index)
                self.election.record_heartbeat(link, message, now.monotonic)
                self._clock.record_heartbeat(message.index)
                if previous is None:  # the peer may have restarted
                    self._heartbeats.connect_peers(self.config, arrival_time)
                if previous is None or message.votes is not None or previous.heartbeat.leader != message.leader:
                    self._request_tick()
            case messages.Register():
                self._register_worker(link, message, now)
            case messages.Leave():
                self._leaving_incarnations.add(self.detector.get_incarnation(link))
                self.detector.record_leave(link)
            case messages.SilentLink() if now.wall - (message.wall_time or now.wall) < MAX_SILENT_LINK_DELAY:
                self._record_silent_link(link, message.address, now)
            case messages.Overloaded() if incarnation := self.detector.get_incarnation(link):
                self._quarantine.record_timer_delay(incarnation, message.timer_delay, now.monotonic)
                self._quarantine.record_overload(incarnation, now.monotonic)
            case messages.Watch():
                self.feed.handle_watch(link, message)
            case messages.EpochUpdate() if record := self.feed.receive_update(link, message):
                self._distribute_epoch(record, now)
            case messages.CatalogRequest() if state := self.controller.state:
                blobs = (version.catalog_blob for version in state.specification.pipelines.values())
                catalog = next((blob.data for blob in blobs if blob.digest == message.digest), b"")
                self._updates.send_catalog(link, message.digest, catalog)

    def handle_close(self, link: Link, now: Instant) -> None:
        self._heartbeats.links.handle_close(link, now.monotonic)
        self.detector.handle_close(link, self._clock.convert_time(now))
        self.election.handle_close(link)
        self.feed.handle_close(link)
        self._updates.handle_close(link)
        self._request_tick()

    def advance(self, now: Instant) -> float:
        if now.monotonic >= self._next_tick_time:
            if self._last_tick_time == -math.inf:
                self._heartbeats.connect_peers(self.config, now.monotonic)
            elif now.monotonic - self._last_tick_time > STALL_THRESHOLD:
                self._stall_end_time = now.monotonic
            self._heartbeats.links.advance(now.monotonic)
            self._updates.start_tick()
            observed = self._clock.start_tick(now)
            if self._stall_end_time == now.monotonic or not self.election.has_majority:
                self._quarantine.suspend_link_reports(observed.monotonic)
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

    def _register_worker(self, link: Link, identity: messages.Register, now: Instant) -> None:
        """Close the link that `link` replaces: if the registrations arrived out of order, the worker reconnects."""
        replaced = self.detector.get_link(identity.incarnation)
        self.detector.register_worker(link, identity, now)
        if replaced is not None and replaced is not link:
            replaced.close()
            self.detector.handle_close(replaced, now)
            self.feed.handle_close(replaced)

    def _request_tick(self) -> None:
        self._next_tick_time = min(self._next_tick_time, self._last_tick_time + URGENT_TICK_INTERVAL)

    def _run_tick(self, now: Instant) -> None:
        self.detector.advance(now)
        previous_leader = self.election.leader
        if self._clock.is_slow:  # a commit takes many iterations of the event loop
            self._is_exposed, self._demotion_end_time = True, now.monotonic + DEMOTION_PERIOD
            if self._has_unexposed_peer():
                self.election.resign()
        peer_timeout = 2 * HEARTBEAT_INTERVAL + self.detector.probe_timeout
        if self._tasks.is_running("load") or self._tasks.is_running("prepare"):
            self._busy_time = now.monotonic
        if now.monotonic < self._busy_time + MAX_PEER_TIMEOUT:  # the peers do the same work, which delays heartbeats
            peer_timeout = max(peer_timeout, MAX_PEER_TIMEOUT)
        is_loading = self.controller.state is None and any(
            peer.heartbeat.epoch for peer in self.election.peers.values()
        )
        is_ready = now.monotonic >= self._eligible_time and not is_loading
        self.election.update_leader(now.monotonic, peer_timeout, is_ready, self._is_exposed)
        if self.election.leader != previous_leader:
            logger.info("the leader changed", extra={"leader": self.election.leader})
        state, record = self.controller.state, self.feed.record
        number = state.epoch.number if state else 0
        heartbeat = self.election.create_heartbeat(number, is_ready, self._is_exposed, self.is_store_leader)
        self._heartbeats.send_heartbeat(heartbeat, now.monotonic)

        agreed = self.election.count_votes(self.detector.get_votes())
        self.membership.update_failures(self._select_removable(agreed, now.monotonic), now)
        if record is not None and number < record.epoch.number:
            self._tasks.start_task("load", partial(self.controller.load_record, record), now)
        elif self.election.is_leader and (change := self._select_failures(agreed, now.monotonic)):
            if self._leaving_incarnations.issuperset(change.failed):
                change = replace(change, cause="leave")
            self._start_commit(change, now)
        if now.monotonic >= self._next_slow_tick_time:
            self._next_slow_tick_time = now.monotonic + SLOW_TICK_INTERVAL
            self._run_slow_tick(agreed, now)

    def _run_slow_tick(self, agreed: messages.Votes, now: Instant) -> None:
        self._quarantine.record_outage(agreed.failed | self.detector.get_votes().failed, now.monotonic)
        self._quarantine.remove_expired(now.monotonic)
        self.controller.is_fleet_starved = self.detector.is_fleet_starved
        self.membership.update_joins(agreed.joined, self.detector.get_identity, now.monotonic)
        if not self.membership.has_unknown_candidates:
            self._registered_time = now.monotonic
        self._update_exposure(now.monotonic)
        state = self.controller.state
        if state is not None:
            self._check_heard_workers(state, now.monotonic)
            is_quiet = now.monotonic >= self._epoch_time + PREPARATION_DELAY and not self._tasks.is_running("commit")
            if is_quiet and state.epoch.number != self._prepared_epoch:
                self._tasks.start_task("prepare", partial(self._prepare_repairs, state), now)
            if state.epoch.number != self._scanned_epoch:  # on every placer, because any of them may commit
                self._tasks.start_task("garbage", partial(self._find_garbage, state), now, GARBAGE_SCAN_INTERVAL)
        needs_poll = state is None or self.election.is_leader or state.epoch.number < self.controller.highest_seen_epoch
        if needs_poll and not self._tasks.is_running("load"):  # both would read the same blobs
            self._tasks.start_task("poll", self._poll_store, now, HEAD_POLL_INTERVAL if state else TASK_RETRY_DELAY)
        if state is None or state.epoch.number >= self.controller.highest_seen_epoch:
            self._caught_up_time = now.monotonic
        if state is None or not self.election.is_leader or not self._tasks.is_ready("commit", now):
            return
        if now.monotonic > self._caught_up_time:
            if now.monotonic > self._caught_up_time + ADOPTION_TIMEOUT:
                self._start_commit(MembershipChange(cause="restore"), now)
        elif self.membership.is_rate_limited(now.monotonic) or not (
            self.controller.has_heard_workers and agreed.failed.isdisjoint(self.detector.members)
        ):
            return
        elif change := self._select_joins(state, now) or self._select_eviction(now):
            self._start_commit(change, now)
        elif self._is_exposed and self._has_unexposed_peer():
            self.election.resign()
        elif self._is_rebalance_due(now.monotonic) and self._tasks.is_ready("rebalance", now):
            self._rebalance_time, self._rebalance_stop = math.inf, np.zeros(1, dtype=np.uint8)
            work = partial(self.controller.rebalance_operators, self._rebalance_stop)
            self._tasks.start_task("rebalance", work, now)

    def _is_rebalance_due(self, now: float) -> bool:
        if self._quarantine.is_overload_shared(len(self.detector.members)):
            self._overload_time = now
        overload_end_time = self._overload_time + OVERLOAD_QUIET_PERIOD
        return now >= self._rebalance_time and now >= min(overload_end_time, self._rebalance_time + MAX_REBALANCE_DELAY)

    def _select_failures(self, agreed: messages.Votes, now: float) -> MembershipChange | None:
        # After a rollback of the store, the workers hold later epochs, from which the next one must descend.
        if not self._startup.permits_repairs or self.feed.number < self.controller.highest_seen_epoch:
            return None
        is_settled = bool(agreed.failed) and self.detector.is_settled(agreed.failed)
        is_prepared = self.controller.state is not None and agreed.failed in self.controller.state.prepared_failures
        return self.membership.select_failures(len(self.detector.members), is_settled, now, is_prepared)

    def _select_removable(self, agreed: messages.Votes, now: float) -> frozenset[int]:
        """If every member is voted failed while relays still report, the placers are at fault: keep the connected."""
        members = self.detector.members
        failed = _intersect_sets(agreed.failed, members)
        if not failed or len(failed) < len(members) or agreed.joined or now > self._report_time + FLEET_SILENCE_TIMEOUT:
            return failed
        if now >= self._next_warning_time:
            self._next_warning_time = now + WARNING_INTERVAL
            logger.warning("every worker is voted failed; check the placers' clocks and network")
        return frozenset(incarnation for incarnation in failed if self.detector.get_link(incarnation) is None)

    def _check_heard_workers(self, state: State, now: float) -> None:
        self._startup.update_permissions(self.detector.members, state.epoch.number, now)
        self.controller.has_heard_workers = self._startup.permits_changes
        if self.controller.has_heard_workers and state.epoch.number >= self.controller.highest_seen_epoch:
            self.has_caught_up = True

    def _update_exposure(self, now: float) -> None:
        is_impaired = now < self._demotion_end_time or now > self._registered_time + REGISTRATION_TIMEOUT
        self._is_exposed = self._is_beside_main_output or is_impaired

    def _has_unexposed_peer(self) -> bool:
        heartbeats = (peer.heartbeat for peer in self.election.peers.values())
        return any(item.is_eligible and not item.is_exposed and item.epoch == self.feed.number for item in heartbeats)

    def _select_joins(self, state: State, now: Instant) -> MembershipChange | None:
        self._refused_identities.intersection_update(self.membership.list_candidates())
        if not self.membership.list_candidates():
            return None
        slot_counts = count_cluster_slots(state.specification.inventory, self.config.settings.workers_per_cluster)

        def is_admissible(identity: messages.Register) -> bool:
            has_slot = 0 <= identity.index < slot_counts.get(identity.cluster, 0)
            holder = state.get_incarnation(identity.cluster, identity.index) if has_slot else None
            if holder not in (0, identity.incarnation) and identity not in self._refused_identities:
                self._refused_identities.add(identity)
                reason = "it is not in the inventory" if holder is None else "another process has its cluster and index"
                name = f"{identity.cluster}/{identity.index}"
                logger.warning("a worker cannot join: %s", reason, extra={"worker": name, "address": identity.address})
            return holder == 0 and not self._quarantine.is_quarantined(identity.incarnation)

        return self.membership.select_joins(is_admissible, state.shed_count > 0, now.monotonic)

    def _select_eviction(self, now: Instant) -> MembershipChange | None:
        eviction = self._quarantine.select_eviction(self.detector.members, now.monotonic)
        if eviction is None:
            return None
        return MembershipChange(failed=[eviction[0]], cause=eviction[1], detected_ms=int(now.wall * 1000))

    def _record_silent_link(self, link: Link, address: str, now: Instant) -> None:
        witness, record = self.detector.get_incarnation(link), self.feed.record
        if record is not None and (witness is None or witness in self.detector.members):
            for target in _index_addresses(record).get(address.encode(), ()):
                self._quarantine.record_silent_link(witness or link, target, now.monotonic)

    async def _prepare_repairs(self, state: State) -> None:
        self._prepared_epoch = state.epoch.number
        await self._runtime.compute(partial(state.prepare_repairs, lambda: self.controller.state is state))

    async def _poll_store(self) -> None:
        await self.controller.load_head()
        if self.controller.state is None and self.election.is_leader:
            await self._initialize_store(self.controller)

    async def _find_garbage(self, state: State) -> None:
        await self.controller.log.find_garbage(state)
        self._scanned_epoch = state.epoch.number

    def _start_commit(self, change: MembershipChange, now: Instant) -> None:
        self._rebalance_stop[0] = 1
        work = partial(self.controller.apply_membership, change)
        self._tasks.start_task("commit", work, now, on_failure=self._handle_commit_failure)

    def _handle_commit_failure(self, now: float) -> None:
        if any(peer.heartbeat.epoch for peer in self.election.peers.values()):  # the others cannot lead
            self._eligible_time, self._demotion_end_time = now + RESIGNATION_PERIOD, now + DEMOTION_PERIOD

    def _read_observer_clock(self) -> Instant:
        return self._clock.convert_time(self._runtime.read_clock())

    def _handle_state(self, state: State) -> None:
        now, settings = self._read_observer_clock(), self.config.settings
        if self.feed.publish_record(state.record):
            self._distribute_epoch(state.record, now)
        self._rebalance_stop[0] = 1
        needs_rebalance = settings.repair and settings.solver == "auto" and state.epoch.deployments
        is_solved = state.epoch.solve_seconds > 0 and len(state.epoch.deployments) == 1
        if state.epoch.cause == "rebalance":  # a larger problem takes several steps
            is_solved = len(state.clusters) <= STEP_MOVE_LIMIT
        is_pending = needs_rebalance and not is_solved and state.epoch.schedulable.any()
        self._rebalance_time = now.monotonic + settings.rebalance_delay_s if is_pending else math.inf
        self._is_beside_main_output = state.shares_domain_with_main_output(self.config.cluster)
        self._update_exposure(now.monotonic)
        self._check_heard_workers(state, now.monotonic)

    def _distribute_epoch(self, record: EpochRecord, now: Instant) -> None:
        epoch, previous_members = record.epoch, self.detector.members
        self._epoch_time = now.monotonic
        self.controller.highest_seen_epoch = max(self.controller.highest_seen_epoch, epoch.number)
        state = self.controller.state
        self._updates.enqueue_epoch(epoch, self.election, state.specification.blobs if state else {})
        for incarnation in previous_members.difference(epoch.incarnations.tolist(), self._leaving_incarnations):
            if identity := self.detector.get_identity(incarnation):
                self.membership.record_removal(identity, now.monotonic)
        self.detector.set_epoch(epoch, now)
        self.membership.record_epoch(len(self.detector.members), now.monotonic)
        self.membership.record_members(previous_members, self.detector.members)
        self._leaving_incarnations &= self.detector.members
        self._quarantine.record_epoch(epoch.cause, previous_members, self.detector.members, now.monotonic)
        self._request_tick()

    def _reconcile_epoch(self, link: Link, held_number: int, is_relay: bool, now: Instant) -> None:
        """React to a worker whose epoch differs from this placer's."""
        if held_number > self.feed.number:
            self.controller.highest_seen_epoch = max(self.controller.highest_seen_epoch, held_number)
            if now.monotonic > max(self._caught_up_time + LARGE_UPDATE_DELAY, self._next_watch_time):
                self._next_watch_time = now.monotonic + TASK_RETRY_DELAY
                link.send(messages.Watch(self.feed.number))
        elif is_relay or self.detector.get_incarnation(link) in self.detector.members:
            rank = 1 if self.election.is_leader else 2 + self.config.index
            is_overdue = now.monotonic >= self._epoch_time + rank * LARGE_UPDATE_DELAY
            max_bytes = math.inf if is_overdue else EAGER_UPDATE_BYTES
            self._updates.send_update(link, held_number, max_bytes)
