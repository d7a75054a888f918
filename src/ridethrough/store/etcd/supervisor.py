"""Runs a placer's etcd member by the rules of recovery.py, and keeps the placer's replica equal to the store."""

import asyncio
import contextlib
import logging
import math
import random
import secrets
import time
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path
from typing import Any, NoReturn

import msgspec

from ridethrough.model.placers import BootstrapMember, PlacerSet, StoreReport, StoreState
from ridethrough.process.tasks import race_coroutines
from ridethrough.store.base import HEAD_KEY, Store, StoreUnavailableError
from ridethrough.store.etcd.api import EtcdApi, MemberStatus, fetch_status, retry_call
from ridethrough.store.etcd.client import GENERATION_KEY, EtcdStore
from ridethrough.store.etcd.config import EtcdConfig
from ridethrough.store.etcd.membership import (
    LearnerRemovedError,
    Membership,
    RaftMember,
    format_member_name,
    format_unused_url,
)
from ridethrough.store.etcd.process import EtcdProcess
from ridethrough.store.etcd.recovery import ClusterView, QuorumTimer
from ridethrough.store.replica import has_first_format, synchronize_replica

_logger = logging.getLogger(__name__)

_POLL_INTERVAL = 0.05
_MONITOR_INTERVAL = 0.5
_IDLE_INTERVAL = 5.0  # for the checks that an event normally triggers
_REPORT_LIFETIME = 1.0
_RETRY_DELAY = 1.0  # after a failure of the local member, and for each placer that should have acted first
# The other bootstrap members' etcd queries the proposer's, and waits 1 s if that is still starting.
_BOOTSTRAP_MEMBER_DELAY = 0.2
_JOIN_ANNOUNCEMENT_PERIOD = 0.2  # for a report to reach the other joining placers, and theirs to arrive
_LOSS_CONFIRMATION_PERIOD = 0.3  # longer than the reports need to show a change
# In election timeouts. A member restarts if it has no quorum for that long, although it hears a majority of placers.
_CALL_TIMEOUT, _QUORUM_TIMEOUT = 10, 50
# A sole voter is usually waiting for its disk. A restart would fail its pending writes, and write 128 MB to that disk.
_SOLE_VOTER_TIMEOUT = 300
_LEARNER_ENTRY_INTERVAL = 0.5
_ELECTION_TIMEOUT_FACTOR = 4
_MAX_ELECTION_TIMEOUT_MS = 5000
_MIN_TRANSFER_INTERVAL, _MAX_TRANSFER_INTERVAL = 0.25, 60.0
_FIRST_FORMAT_GENERATION = 1
MAX_FIRST_FORMAT_VERSION = (3, 5)


class EtcdSupervisor:
    """The owner sends `report` to the other placers, passes theirs to `record_report`, and calls `set_placers`.

    `on_report` is called before `store` first uses the report's generation.
    """

    def __init__(
        self,
        config: EtcdConfig,
        index: int,
        data_directory: Path,
        replica: Store,
    ) -> None:
        member = config.local_member
        self.store = EtcdStore([member.client_url], tls=config.tls)
        self.store.generation = 0
        self.report = StoreReport(
            "stopped",
            peer_url=member.peer_url,
            client_url=member.client_url,
            election_timeout_ms=config.election_timeout_ms,
        )
        self.status: MemberStatus | None = None  # of a voter, as of the last poll
        self.detail = ""  # the last error, or what the member waits for
        self._config, self._index, self._directory, self._replica = config, index, data_directory, replica
        self.on_report: Callable[[StoreReport], None] = lambda _: None
        # If set, the replica is not used. This is awaited once the store has an epoch, and leaves the replica empty.
        self.discard_replica: Callable[[], Awaitable[None]] | None = None
        self._api = EtcdApi(config.tls)
        self._process = EtcdProcess(config, format_member_name(index), data_directory)
        self._placers, self._epoch_number = PlacerSet(), 0
        self._peer_reports: dict[int, tuple[StoreReport, float]] = {}
        self._commit_event = asyncio.Event()
        self._quorum_timeout_count = 0  # consecutive
        self._transfer_interval, self._transfer_time = _MIN_TRANSFER_INTERVAL, -math.inf

    def record_report(self, index: int, report: StoreReport) -> None:
        previous, _ = self._peer_reports.get(index, (self.report, 0.0))
        if report.withheld_epoch != previous.withheld_epoch and report.withheld_epoch > self.report.saved_epoch:
            self._commit_event.set()
        self._peer_reports[index] = (report, time.monotonic())
        last_reports = {key: item for key, (item, _) in self._peer_reports.items()}
        if (awaits_restore := self._get_view().is_restore_pending(last_reports)) != self.report.awaits_restore:
            self.update_report(awaits_restore=awaits_restore)

    def set_placers(self, placers: PlacerSet, epoch_number: int = 0) -> None:
        """Call this for each new epoch, which is then saved at once."""
        self._placers, self._epoch_number = placers, epoch_number
        self.update_report(member_indices=placers.indices)
        self._commit_event.set()

    def request_copies(self, epoch_number: int) -> None:
        """Make every replica save an epoch that the placers have not been sent."""
        self.update_report(withheld_epoch=epoch_number)
        self._commit_event.set()

    async def check_version(self) -> None:
        await self._process.check_version()
        self.update_report(etcd_minor_version=self._process.version[1])

    async def run(self) -> None:
        """Start and restart the member until cancelled."""
        try:
            await self.check_version()
            await race_coroutines(self._supervise_member(), self._maintain_replica())
        finally:
            await self._api.close()
            await self.store.close()

    async def acquire_leadership(self) -> None:
        """Move Raft leadership to the local member. Each transfer drops writes, so repeated ones are spaced out."""
        elapsed = time.monotonic() - self._transfer_time
        if (status := self.status) and status.leader and not status.is_leader and elapsed >= self._transfer_interval:
            interval = min(2 * self._transfer_interval, _MAX_TRANSFER_INTERVAL)
            self._transfer_interval = interval if elapsed < interval + 4 else _MIN_TRANSFER_INTERVAL
            self._transfer_time = time.monotonic()
            with contextlib.suppress(StoreUnavailableError):
                await self._open_membership(self.report).transfer_leadership(status.leader, status.header.member_id)
                self.status = await fetch_status(self._api, self.report.client_url)

    def update_report(self, **fields: Any) -> None:
        self.report = msgspec.structs.replace(self.report, **fields)
        self.on_report(self.report)
        self.store.generation = self.report.generation

    def _set_state(self, state: StoreState, detail: str = "", **fields: Any) -> None:
        if (state, detail) != (self.report.state, self.detail):
            _logger.info("etcd member %s: state=%s %s", format_member_name(self._index), state, detail)
        self.detail = detail
        self.update_report(state=state, stop_reason=detail if state == "stopped" else "", **fields)

    def _get_view(self) -> ClusterView:
        oldest_time, indices = time.monotonic() - _REPORT_LIFETIME, self.report.member_indices
        reports = {
            index: report
            for index, (report, arrival_time) in self._peer_reports.items()
            if arrival_time > oldest_time and index in indices
        }
        return ClusterView(self._index, reports | {self._index: self.report})

    def _open_membership(self, member: StoreReport) -> Membership:
        return Membership(self._api, member.client_url, _CALL_TIMEOUT * member.election_timeout_ms / 1000)

    async def _supervise_member(self) -> NoReturn:
        while True:
            delay = 0.0
            try:
                reason = await self._start_member()
            except LearnerRemovedError as error:
                reason = str(error)
            except (StoreUnavailableError, OSError) as error:
                reason, delay = str(error), _RETRY_DELAY
            self.status = None
            self._set_state("stopped", reason, has_quorum=False, bootstrap_members=(), nonce=0)
            await asyncio.sleep(delay)

    async def _start_member(self) -> str:
        """Wait until etcd may start, run it, and return why it was stopped."""
        if self._index not in self._placers.indices:
            await asyncio.sleep(_POLL_INTERVAL)
            return "this placer is not a member"
        is_first_format = not self.report.saved_epoch and await asyncio.to_thread(has_first_format, self._directory)
        if is_first_format and not any(peer.saved_epoch for peer in self._get_view().reports.values()):
            if self._process.version > MAX_FIRST_FORMAT_VERSION:
                raise StoreUnavailableError("this store of release 0.1 must first be opened with etcd 3.4 or 3.5")
            self._set_state("starting", "reading a store without replicas", generation=_FIRST_FORMAT_GENERATION)
            return await self._run_member({})
        if reason := self._get_view().describe_version_conflict(self.report):
            if live_peers := self._get_view().list_live_peers():  # their generation may need this placer's replica
                self.update_report(generation=live_peers[0].generation)
            await asyncio.sleep(_POLL_INTERVAL)
            return reason
        await asyncio.to_thread(self._process.clear_data)
        self._set_state("waiting", "for a live quorum or a majority of placers", nonce=1 + secrets.randbits(62))
        idle_time = time.monotonic()
        while self._index in self._placers.indices:
            view = self._get_view()
            if reason := view.describe_version_conflict(self.report):
                return reason
            if invitation := view.find_invitation():
                await asyncio.sleep(_BOOTSTRAP_MEMBER_DELAY)
                return await self._found_generation(invitation, invitation.generation, invitation.bootstrap_members)
            live_peers, bootstrap_members = view.list_live_peers(), view.select_bootstrap_members()
            turn = (time.monotonic() - idle_time) / _RETRY_DELAY
            # The members of a failed generation stop at slightly different times, and the next should include them all.
            is_attempt_ending = view.expects_more_bootstrap_members()
            if live_peers:
                self.update_report(generation=live_peers[0].generation)
                if turn >= _CALL_TIMEOUT * (earlier_count := view.count_earlier_joiners()):
                    return await self._join_generation(live_peers, is_overtaking=earlier_count > 0)
            elif not bootstrap_members:
                idle_time = time.monotonic()
            elif (
                turn
                >= [bootstrap_member.index for bootstrap_member in bootstrap_members].index(self._index)
                + is_attempt_ending
            ):
                timeout_ms = max(
                    view.reports[bootstrap_member.index].election_timeout_ms for bootstrap_member in bootstrap_members
                )
                self.update_report(election_timeout_ms=timeout_ms)
                return await self._found_generation(self.report, 2 + secrets.randbits(62), bootstrap_members)
            await asyncio.sleep(_POLL_INTERVAL)
        return "this placer is not a member"

    async def _found_generation(
        self, proposer: StoreReport, generation: int, bootstrap_members: tuple[BootstrapMember, ...]
    ) -> str:
        timeout_ms = proposer.election_timeout_ms
        self._set_state(
            "starting", generation=generation, bootstrap_members=bootstrap_members, election_timeout_ms=timeout_ms
        )
        urls = {index: format_unused_url(index) for index in proposer.member_indices}
        urls |= {bootstrap_member.index: bootstrap_member.peer_url for bootstrap_member in bootstrap_members}
        return await self._run_member({format_member_name(index): url for index, url in urls.items()})

    async def _join_generation(self, live_peers: list[StoreReport], is_overtaking: bool) -> str:
        """With `is_overtaking`, the placers that should have joined first have timed out."""
        peer = random.choice(live_peers)
        self._set_state("learner", generation=peer.generation, election_timeout_ms=peer.election_timeout_ms)
        # Adding a learner removes any other, so two placers that had not heard each other must not both continue.
        if not is_overtaking and len(live_peers) + 1 < len(self.report.member_indices):
            await asyncio.sleep(_JOIN_ANNOUNCEMENT_PERIOD)
            if sum(report.state == "learner" for report in self._get_view().reports.values()) > 1:
                return "another placer is joining at the same time"
        live_urls = {item.peer_url for item in live_peers}
        member_id, cluster = await self._open_membership(peer).add_learner(self._index, self.report.peer_url, live_urls)
        for item in live_peers:  # etcd exits if the member that it queries has not applied the addition
            await self._open_membership(item).list_members()

        async def promote_learner() -> None:
            voter = random.choice(self._get_view().list_live_peers() or live_peers)
            await self._open_membership(voter).promote_learner(self._index, member_id)

        return await self._run_member(cluster, promote_learner)

    async def _run_member(self, cluster: dict[str, str], promote: Callable[[], Awaitable[None]] | None = None) -> str:
        token = None if promote else f"{self.report.generation:x}"
        etcd = self._process.run_etcd(cluster, token, self.report.election_timeout_ms)
        watchers = self._watch_quorum(), self._watch_peer_url(), self._advance_learner()
        return await race_coroutines(*watchers, self._maintain_member(promote), etcd)

    async def _advance_learner(self) -> NoReturn:
        """A learner whose snapshot is the end of the log refuses its own start until it has applied a later entry."""
        while True:
            await asyncio.sleep(_LEARNER_ENTRY_INTERVAL)
            if self.report.state == "learner" and (peers := self._get_view().list_live_peers()):
                with contextlib.suppress(StoreUnavailableError):
                    await self._open_membership(random.choice(peers)).append_log_entry()

    async def _watch_peer_url(self) -> str:
        """Return if the member cannot catch up. Restoring its URL needs a quorum, which may depend on the member."""
        while True:
            await asyncio.sleep(4 * _POLL_INTERVAL)
            peers = self._get_view().list_voting_peers()
            if peers and self.report.state == "voter" and not self.report.has_quorum:
                with contextlib.suppress(StoreUnavailableError):
                    status = await fetch_status(self._api, self.report.client_url)
                    if await self._open_membership(random.choice(peers)).is_snapshot_undeliverable(status):
                        return "it needs a snapshot, and an unfinished join has replaced its peer URL"

    async def _watch_quorum(self) -> str:
        """Return once the member should stop, with the reason."""
        timer = QuorumTimer(self._get_view(), time.monotonic())
        # A removed member runs on, because its vote may be needed to remove it from etcd's configuration.
        while self._index in self._placers.indices + (self._placers.removed_indices if self.report.has_quorum else ()):
            await asyncio.sleep(4 * _POLL_INTERVAL if self.report.has_quorum else _POLL_INTERVAL)
            view, now = self._get_view(), time.monotonic()
            timeout_ms = self.report.election_timeout_ms
            timer.record_view(view, now)
            if now - timer.viable_time > _LOSS_CONFIRMATION_PERIOD:
                return "its generation has lost the quorum"
            quorum_timeout = _SOLE_VOTER_TIMEOUT if view.is_sole_voter() else _QUORUM_TIMEOUT
            max_seconds = (1 + self._quorum_timeout_count) * quorum_timeout * timeout_ms / 1000
            # etcd sends no heartbeat while it syncs its log, so no leader lasts if the disks are too slow.
            can_raise = timer.suspects_disks and timeout_ms * _ELECTION_TIMEOUT_FACTOR <= _MAX_ELECTION_TIMEOUT_MS
            if (seconds := max(now - timer.quorum_time, can_raise * timer.outage_seconds)) > max_seconds:
                if can_raise:
                    self.update_report(election_timeout_ms=timeout_ms * _ELECTION_TIMEOUT_FACTOR)
                    _logger.warning("raising etcd's election_timeout_ms to %d", self.report.election_timeout_ms)
                else:
                    self._quorum_timeout_count += 1
                return f"etcd had no quorum for {seconds:.0f} s"
        return "this placer is not a member"

    async def _maintain_member(self, promote: Callable[[], Awaitable[None]] | None) -> str:
        endpoint, membership = self.report.client_url, self._open_membership(self.report)
        request = {"key": GENERATION_KEY, "value": b"%d" % self.report.generation}
        timeout = _CALL_TIMEOUT * self.report.election_timeout_ms / 1000
        await retry_call(partial(fetch_status, self._api, endpoint))
        await retry_call(promote or partial(self._api.call_method, endpoint, "kv/put", request, timeout=timeout))
        self._set_state("voter", has_quorum=True, bootstrap_members=())
        self._commit_event.set()
        self._quorum_timeout_count = 0
        members: list[RaftMember] = []
        listing_time = -math.inf
        while True:
            view = self._get_view()
            is_settled = self.report.voter_indices == self._placers.indices and all(
                report.has_quorum and report.voter_indices == self._placers.indices for report in view.reports.values()
            )
            try:
                if is_idle := is_settled and time.monotonic() < listing_time + _IDLE_INTERVAL:
                    await membership.confirm_quorum()
                else:
                    members, listing_time = await membership.list_members(), time.monotonic()
                status = self.status = await fetch_status(self._api, endpoint)
                voters = sorted(member.placer_index for member in members if not member.is_learner)
                self._set_state("voter", has_quorum=True, voter_indices=tuple(voters))
            except StoreUnavailableError as error:
                self.status = None
                self._set_state("voter", str(error), has_quorum=False)
                await asyncio.sleep(_POLL_INTERVAL)
                continue
            if any("NOSPACE" in error for error in status.errors):  # on every member; the next generation starts empty
                return f"etcd has exceeded quota_bytes ({self._config.quota_bytes})"
            if not is_idle:
                await self._repair_members(membership, members, status)
            await asyncio.sleep(_MONITOR_INTERVAL)

    async def _repair_members(self, membership: Membership, members: list[RaftMember], status: MemberStatus) -> None:
        try:
            for member in members:
                if member.id == status.header.member_id:  # a joining placer may have taken it for absent
                    await membership.move_member(member, self.report.peer_url)
                elif member.placer_index in self._placers.removed_indices:
                    if member.id == status.leader:
                        await self.acquire_leadership()
                    else:
                        await membership.remove_member(member)
            if status.is_leader and not self._get_view().has_joiner():  # one may have failed before it restored them
                await membership.restore_peer_urls(members)
            await asyncio.to_thread(self._process.rotate_output)
        except (StoreUnavailableError, OSError) as error:
            _logger.info("etcd maintenance failed: %s", error)

    async def _maintain_replica(self) -> NoReturn:
        previous_error, is_current = "", False
        while True:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_IDLE_INTERVAL if is_current else _MONITOR_INTERVAL):
                    await self._commit_event.wait()
            expects_change, is_current = self._commit_event.is_set(), False
            self._commit_event.clear()
            view = self._get_view()
            peers = [peer for peer in view.list_live_peers() if peer.generation == self.report.generation]
            if peers or self.report.has_quorum:
                self.store.endpoints = [self.report.client_url, *(peer.client_url for peer in peers)]
                try:
                    if (self.report.awaits_restore or self.discard_replica) and await self.store.get(HEAD_KEY) is None:
                        continue  # this replica must not fill the store
                    if self.discard_replica:
                        await self.discard_replica()
                        self.discard_replica = None
                    saved_epoch = await synchronize_replica(self._replica, self.store, expects_change)
                    self.update_report(saved_epoch=saved_epoch)
                    previous_error, is_current = "", not expects_change and 0 < saved_epoch == self._epoch_number
                except StoreUnavailableError as error:
                    if str(error) != previous_error:
                        _logger.warning("the replica was not updated: %s", previous_error := str(error))
