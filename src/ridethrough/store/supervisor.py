"""Runs the local etcd member, and never lets it vote with a disk that may have lost acknowledged writes.

Before each start of etcd the supervisor looks for its peers (discovery.py). If they have a quorum, a member with an
intact disk resumes under its own identity (resume.py), and any other rejoins under a new one (membership.py). Without a
quorum, it starts from its disk only if cold_start.py selects it.
"""

import asyncio
import contextlib
import logging
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Literal, NoReturn

import aiohttp
import msgspec

from ridethrough.store.base import StoreUnavailableError
from ridethrough.store.cold_start import ColdStartPlan, DiskReport
from ridethrough.store.cold_start_wait import ColdStartWait
from ridethrough.store.config import EtcdConfig
from ridethrough.store.directory import MemberDirectory, mark_bootstrap
from ridethrough.store.discovery import PeerDiscovery, announce_report, find_quorum
from ridethrough.store.election import TransferBackoff, detect_livelock, extend_timeouts
from ridethrough.store.etcd_api import EtcdApi, cancel_tasks, retry_call, run_with_watchdog
from ridethrough.store.history import LogHistory, is_bootstrap_position
from ridethrough.store.maintenance import Maintenance, MemberStatus, fetch_status
from ridethrough.store.membership import INITIAL_LEARNER_TIMEOUT, Membership, transfer_leadership
from ridethrough.store.process import build_command, run_etcd, wait_for_exit
from ridethrough.store.resume import prepare_resume, randomize_term, watch_divergence
from ridethrough.store.wal import derive_configuration_id

__all__ = ["EtcdStatus", "EtcdSupervisor", "mark_bootstrap"]

_logger = logging.getLogger(__name__)

State = Literal["stopped", "waiting", "starting", "learner", "voter", "external"]

_RETRY_INTERVAL = 0.1
_MONITOR_INTERVAL = 0.5
_STALL_CHECK_INTERVAL = 0.2
_STALL_CHECK_COUNT = 10
# etcd is restarted unless it serves clients in this time, and votes in the same time again. The time doubles with each
# consecutive timeout. It is short for a cold start, because a quorum may have formed without this member's identity.
_COLD_START_TIMEOUT = 3.0
_LEARNER_START_TIMEOUT = 8.0
_MAX_START_TIMEOUT_FACTOR = 32
# On an intact disk, that time begins once a quorum is live, or after this long. An earlier restart would make members
# that start at different times miss each other.
_QUORUM_WAIT_TIMEOUT = 6.0
# A log that conflicts with the quorum's never catches up. It is discarded after this many resumes that did not serve.
_MAX_RESUME_ATTEMPTS = 2
# After etcd exits while starting, the member reports no log for this long. It then rejoins a live quorum as a learner,
# and a cold start selects another member.
_DISK_EXCLUSION_SECONDS = 5.0
# A learner that keeps exiting must leave the other members time to remove it and rejoin.
_LEARNER_RESTART_DELAY = INITIAL_LEARNER_TIMEOUT + 1


class EtcdStatus(msgspec.Struct, frozen=True):
    """The local member as of the last poll. `detail` is the last error, or what the member waits for."""

    state: State
    is_leader: bool = False
    has_leader: bool = False
    term: int = 0
    database_bytes: int = 0
    election_timeout_ms: int = 0
    detail: str = ""


class EtcdSupervisor:
    def __init__(
        self,
        config: EtcdConfig,
        data_directory: str | Path,
        *,
        middlewares: Sequence[aiohttp.ClientMiddlewareType] = (),
    ) -> None:
        self._config = config
        self._endpoint = config.local_member.client_url
        self._directory = MemberDirectory(data_directory)
        self._api = EtcdApi(config.tls, middlewares)
        self._membership = Membership(config, self._api)
        self._status = EtcdStatus("external" if config.external else "stopped")
        self._start_report = DiskReport(config.index, None, False)  # sent from the launch of etcd until it serves
        self._wait = ColdStartWait(config)  # for the next start of etcd
        self._start_timeout_factor = 1
        self._resume_attempt_count = 0  # since etcd last served or was cold-started
        self._disk_excluded_until = 0.0
        self._transfer_backoff = TransferBackoff()

    def get_status(self) -> EtcdStatus:
        return self._status

    async def begin_wait(self) -> None:
        """Wait for absent members until cancelled, without starting etcd. `run` continues this, on any event loop."""
        if self._config.external:
            return
        report = msgspec.structs.replace(await self._read_report(), is_loading=True)
        try:
            while True:
                await PeerDiscovery(self._config, self._api, report, self._wait).wait_for_peers()
                self._wait = ColdStartWait(self._config)  # A quorum is live.
                await asyncio.sleep(_MONITOR_INTERVAL)
        finally:
            await self._api.close()

    async def run(self) -> None:
        """Start and restart the member until cancelled. With an external cluster, only wait for the cancellation."""
        if self._config.external:
            await asyncio.Event().wait()
        build_command(self._config, self._directory)  # Fails at once if etcd is not installed.
        self._set_state("waiting", "waiting for a live quorum, or for a majority of members with intact data")
        try:
            while True:
                try:
                    await self._run_member(await self._prepare_start())
                except (StoreUnavailableError, OSError) as error:
                    self._set_state("waiting", str(error) or self._status.detail)
                await asyncio.sleep(_RETRY_INTERVAL)
        finally:
            self._set_state("stopped")
            await self._api.close()

    async def acquire_leadership(self) -> bool:
        """Move Raft leadership to the local member, which saves a round trip per commit. Return whether it leads."""
        if self._status.state != "voter":
            return False
        try:
            status = await self._refresh_status()
            if status.leader and not status.is_leader and self._transfer_backoff.admit_transfer(time.monotonic()):
                await transfer_leadership(self._api, self._endpoint, status.leader, status.header.member_id)
                status = await self._refresh_status()
        except StoreUnavailableError as error:
            _logger.info("etcd leadership transfer failed: %s", error)
            return False
        return status.is_leader

    def _set_state(self, state: State, detail: str = "") -> None:
        if (state, detail) != (self._status.state, self._status.detail):
            _logger.info("etcd member %s: state=%s %s", self._config.local_member.name, state, detail)
        self._status = EtcdStatus(state, detail=detail)

    async def _prepare_start(self) -> State:
        """Wait until etcd may run on the directory, and return the state in which it starts."""
        await asyncio.to_thread(self._directory.bootstrap_if_marked, self._config)
        exclusion_seconds = self._disk_excluded_until - time.monotonic()
        report = DiskReport(self._config.index, None, False) if exclusion_seconds > 0 else await self._read_report()
        wait, self._wait = self._wait, ColdStartWait(self._config)
        async with asyncio.timeout(exclusion_seconds if exclusion_seconds > 0 else None):
            result = await PeerDiscovery(self._config, self._api, report, wait).wait_for_peers()
        compared_position = None
        has_bootstrap_log = is_bootstrap_position(report.position)
        if isinstance(result, ColdStartPlan):
            self._resume_attempt_count = 0
            compared_position = result.latest_position if result.has_timed_out else None
            if has_bootstrap_log:
                cluster_id = result.cluster_id or derive_configuration_id(self._config)
                await asyncio.to_thread(self._directory.adopt_cluster_id, cluster_id)
            await asyncio.to_thread(randomize_term, self._directory)
        else:
            await asyncio.to_thread(self._directory.require_free_space)
            may_resume = report.is_sealed and self._resume_attempt_count < _MAX_RESUME_ATTEMPTS
            if not (may_resume and await prepare_resume(self._config, self._api, result, self._directory)):
                await self._prepare_learner(endpoint=result)
                return "learner"
            self._resume_attempt_count += 1
        if has_bootstrap_log:  # Its cluster ID may have changed.
            report = await self._read_report()
        self._start_report = msgspec.structs.replace(report, is_starting=True, compared_position=compared_position)
        return "starting"

    async def _read_report(self) -> DiskReport:
        disk = await asyncio.to_thread(self._directory.inspect_disk)
        return DiskReport(self._config.index, disk.position, disk.is_sealed, history=disk.history)

    async def _prepare_learner(self, endpoint: str) -> None:
        self._start_report = DiskReport(self._config.index, None, False)
        member_id, cluster_id = await self._membership.add_learner(endpoint)
        await asyncio.to_thread(self._directory.reset_log, member_id, cluster_id)

    async def _run_member(self, state: State) -> None:
        """Run etcd until it exits. Raise `StoreUnavailableError` if it does not become a voter in time."""
        self._set_state(state)
        await asyncio.to_thread(self._directory.rotate_output)
        has_exited = False
        while not has_exited:
            async with run_etcd(build_command(self._config, self._directory), self._directory) as process:
                exited = asyncio.create_task(wait_for_exit(process))
                monitor = asyncio.create_task(self._monitor_member())
                try:
                    await asyncio.wait([exited, monitor], return_when=asyncio.FIRST_COMPLETED)
                    has_exited = exited.done()
                    if not has_exited:
                        monitor.result()
                finally:
                    await cancel_tasks([exited, monitor])
        failed_state = self._status.state
        self._set_state("waiting", f"etcd exited with status {process.returncode}; see {self._directory.output_path}")
        _logger.warning("%s", self._status.detail)
        if failed_state == "starting":
            self._disk_excluded_until = time.monotonic() + _DISK_EXCLUSION_SECONDS
        elif failed_state == "learner":
            await asyncio.sleep(_LEARNER_RESTART_DELAY)

    async def _detect_snapshot_stall(self) -> bool:
        """Return whether the new learner has received a snapshot and still serves no client.

        etcd serves once it has applied an entry that announces it. If that entry arrives inside the snapshot, etcd
        waits over 5 s before it tries again, whereas a restart tries at once. A learner may restart: it has no vote.
        """
        if await asyncio.to_thread(self._directory.has_snapshot):
            return False  # This process started from the snapshot.
        serving = asyncio.create_task(self._wait_until_serving())
        try:
            for _ in range(_STALL_CHECK_COUNT):
                has_snapshot = await asyncio.to_thread(self._directory.has_snapshot)
                await asyncio.wait([serving], timeout=_STALL_CHECK_INTERVAL)
                if serving.done() or has_snapshot:
                    return not serving.done()
            return False
        finally:
            await cancel_tasks([serving])

    async def _monitor_member(self) -> None:
        """Return if etcd should restart at once. That is safe: the disk is the one that it has just run on."""
        if self._status.state == "learner" and await self._detect_snapshot_stall():
            return
        is_starting = self._status.state == "starting"
        timeout = self._start_timeout_factor * (_COLD_START_TIMEOUT if is_starting else _LEARNER_START_TIMEOUT)
        try:
            status = await run_with_watchdog(self._wait_until_serving(), self._expire_start_timeout(timeout))
            self._resume_attempt_count = 0
            async with asyncio.timeout(timeout):  # The member may now be part of a quorum, which a restart would end.
                await retry_call(lambda: self._membership.promote_member(status.header.member_id))
        except TimeoutError:
            if is_starting and not self._resume_attempt_count and self._start_timeout_factor > 1:
                self._extend_election_timeout()
            self._start_timeout_factor = min(2 * self._start_timeout_factor, _MAX_START_TIMEOUT_FACTOR)
            raise StoreUnavailableError(f"etcd did not join a quorum within {timeout} s") from None
        self._start_timeout_factor = 1
        await asyncio.to_thread(self._directory.write_seal, "voter")
        self._set_state("voter")
        await run_with_watchdog(self._maintain_voter(), watch_divergence(self._config, self._api))
        self._start_timeout_factor = 4  # The disk may be slow.
        # The log's position is unknown. The lowest one never lets more than a quorum start.
        history = LogHistory(status.header.cluster_id)
        self._start_report = DiskReport(self._config.index, (0, 0), True, is_starting=True, history=history)
        self._set_state("starting")

    async def _expire_start_timeout(self, timeout: float) -> NoReturn:
        if self._start_report.is_sealed:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_QUORUM_WAIT_TIMEOUT):
                    await asyncio.sleep(_MONITOR_INTERVAL)  # Most starts finish first, and need no probe.
                    await retry_call(lambda: find_quorum(self._api, self._config.endpoints))
        await asyncio.sleep(timeout)
        raise TimeoutError

    async def _maintain_voter(self) -> None:
        """Poll the member and reclaim its space. Return after extending the election timeout."""
        maintenance = Maintenance(self._config, self._api)
        sealed_index = previous_term = 0
        while True:
            try:
                status = await self._refresh_status()
                has_lost_leader = not status.leader or 0 < previous_term < status.raft_term
                previous_term = status.raft_term
                if (
                    has_lost_leader
                    and await detect_livelock(self._config, self._api)
                    and self._extend_election_timeout()
                ):
                    return
                await asyncio.to_thread(self._directory.rotate_output)
                if status.raft_index != sealed_index:
                    await asyncio.to_thread(self._directory.write_seal, "voter")
                    sealed_index = status.raft_index
                await maintenance.reclaim_space(status)
            except (StoreUnavailableError, OSError) as error:
                self._set_state("voter", str(error))
            await asyncio.sleep(_MONITOR_INTERVAL)

    def _extend_election_timeout(self) -> bool:
        """Return False if the timeout is at its limit."""
        config = extend_timeouts(self._config)
        if config == self._config:
            return False
        _logger.warning("etcd elects no lasting leader; raising election_timeout_ms to %d", config.election_timeout_ms)
        self._config = config
        return True

    async def _wait_until_serving(self) -> MemberStatus:
        """etcd serves clients only once it has applied an entry of its own, and so all entries before that."""
        announcement = asyncio.create_task(announce_report(self._config, self._api, self._start_report))
        try:
            return await retry_call(lambda: fetch_status(self._api, self._endpoint))
        finally:
            await cancel_tasks([announcement])

    async def _refresh_status(self) -> MemberStatus:
        status = await fetch_status(self._api, self._endpoint)
        if self._status.state == "voter":
            self._status = EtcdStatus(
                "voter",
                is_leader=status.is_leader,
                has_leader=status.leader != 0,
                term=status.raft_term,
                database_bytes=status.db_size,
                election_timeout_ms=self._config.election_timeout_ms,
                detail="; ".join(status.errors),
            )
        return status
