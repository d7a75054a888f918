"""What a member does while its etcd is stopped: look for a live quorum, and exchange disk reports with its peers.

etcd serves no client until it has a quorum, and it votes as soon as it runs. So the supervisor itself serves the
report, on the member's client URL and with the same mutual TLS, and releases the port before it starts etcd. From
then until etcd serves, it sends the report to its peers, which would otherwise wait for it as for an absent member.
"""

import asyncio
import contextlib
import logging
import math
import ssl
import time
from collections.abc import AsyncIterator
from urllib.parse import urlsplit

import msgspec
from aiohttp import web

from ridethrough.store.base import StoreUnavailableError
from ridethrough.store.cold_start import ColdStartPlan, DiskReport, compute_quorum, plan_cold_start
from ridethrough.store.config import EtcdConfig
from ridethrough.store.etcd_api import EtcdApi, cancel_tasks, create_ssl_context
from ridethrough.store.history import LogHistory, TermRange
from ridethrough.store.maintenance import MemberStatus

_logger = logging.getLogger(__name__)

# A supervisor answers etcd's status method with {"disk": DiskReport}, so one request identifies either server.
_STATUS_METHOD = "maintenance/status"
_PROBE_INTERVAL = 0.1
_PROBE_TIMEOUT = 1.0
# A peer is silent while it launches etcd, so its last response must outlive the other members' decisions.
_OBSERVATION_LIFETIME = 2.0


class _Message(msgspec.Struct):
    disk: DiskReport


async def confirm_quorum(api: EtcdApi, endpoint: str) -> None:
    """Raise `StoreUnavailableError` unless `endpoint` is a voter that has applied all that a live quorum committed."""
    await api.call_method(endpoint, "kv/range", {"key": b"\0", "count_only": True}, timeout=_PROBE_TIMEOUT)


async def commit_barrier(api: EtcdApi, endpoint: str, timeout: float = _PROBE_TIMEOUT) -> None:
    """Commit a log entry that changes nothing: the deletion of an absent key."""
    await api.call_method(endpoint, "kv/deleterange", {"key": b"\0"}, timeout=timeout)


async def find_quorum(api: EtcdApi, endpoints: list[str]) -> str:
    """Return the first of `endpoints` to pass `confirm_quorum`."""
    probes = {asyncio.create_task(confirm_quorum(api, endpoint)): endpoint for endpoint in endpoints}
    pending = set(probes)
    try:
        while pending:
            finished, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            for probe in finished:
                if probe.exception() is None:
                    return probes[probe]
    finally:
        await cancel_tasks(probes)
    raise StoreUnavailableError(f"none of {endpoints} has a quorum")


async def announce_report(config: EtcdConfig, api: EtcdApi, report: DiskReport) -> None:
    """Send `report` to every peer until cancelled."""
    request = msgspec.json.encode(_Message(report))

    async def send_reports(endpoint: str) -> None:
        while True:
            with contextlib.suppress(StoreUnavailableError):
                await api.call_method(endpoint, _STATUS_METHOD, request, timeout=_PROBE_TIMEOUT)
            await asyncio.sleep(_PROBE_INTERVAL)

    await asyncio.gather(*map(send_reports, config.endpoints[1:]))


def _convert_status(index: int, status: MemberStatus) -> DiskReport:
    if status.is_learner:
        return DiskReport(index, None, False)
    term, applied_index = position = status.raft_term, status.raft_applied_index
    history = LogHistory(status.header.cluster_id, (TermRange(term, applied_index, applied_index),), position)
    return DiskReport(index, position, True, history=history, is_running=True)


class PeerDiscovery:
    def __init__(self, config: EtcdConfig, api: EtcdApi, report: DiskReport) -> None:
        self._config = config
        self._api = api
        self._report = report
        # By member index: when it last responded, and its report.
        self._observations: dict[int, tuple[float, DiskReport]] = {}
        self._unprobed_indices = set(range(len(config.members))) - {config.index}
        self._wait_start_time = math.inf
        self._conflicting_indices: set[int] = set()
        self._quorum_endpoint: str | None = None
        self._has_finished = False

    async def wait_for_peers(self) -> str | ColdStartPlan:
        """Return the client URL of a member of a live quorum, or a plan that starts the local member from its disk."""
        async with self._exchange_reports():
            while (result := self._quorum_endpoint or self._evaluate_reports()) is None:
                await asyncio.sleep(_PROBE_INTERVAL / 4)
        return self._quorum_endpoint or result

    def _evaluate_reports(self) -> ColdStartPlan | None:
        """Advance the wait for absent members, and return the plan if the local member may start now."""
        config, now = self._config, time.monotonic()
        observations = [
            (seen, peer) for seen, peer in self._observations.values() if now - seen < _OBSERVATION_LIFETIME
        ]
        reports = [self._report, *(peer for _, peer in observations)]
        plan = plan_cold_start(reports, config.index, len(config.members), has_timed_out=True)
        if not plan.conflicting_indices <= self._conflicting_indices:
            self._conflicting_indices |= plan.conflicting_indices
            names = ", ".join(config.members[index].name for index in sorted(plan.conflicting_indices))
            _logger.warning("the etcd logs of %s belong to another history than the other members' logs", names)
        # The members share one wait, so that a restart of one of them does not repeat it.
        start_times = [seen - peer.waited_ms / 1000 for seen, peer in observations if peer.waited_ms]
        self._wait_start_time = min(now, self._wait_start_time, *start_times) if plan.voter_indices else math.inf
        waited_ms = int(1000 * max(0, now - self._wait_start_time))
        self._report = msgspec.structs.replace(self._report, waited_ms=waited_ms)
        # A starting member has finished its wait. That holds for this plan too, unless the most recent log has left.
        has_timed_out = waited_ms >= config.cold_start_timeout_ms or any(
            report.compared_position is not None and report.compared_position <= plan.latest_position
            for report in reports
        )
        if not has_timed_out or self._unprobed_indices:
            plan = plan_cold_start(reports, config.index, len(config.members), has_timed_out=False)
        return plan if config.index in plan.voter_indices else None

    @contextlib.asynccontextmanager
    async def _exchange_reports(self) -> AsyncIterator[None]:
        config = self._config
        application = web.Application()
        application.router.add_post("/v3/{method:.+}", self._handle_request)
        runner = web.AppRunner(application, access_log=None, shutdown_timeout=0.1)
        await runner.setup()
        address = urlsplit(config.listen_client_url or config.local_member.client_url)
        context = create_ssl_context(config.tls, ssl.Purpose.CLIENT_AUTH) if config.tls else None
        probes = []
        try:
            await web.TCPSite(runner, address.hostname, address.port, ssl_context=context).start()
            probes = [asyncio.create_task(self._poll_peer(index)) for index in self._unprobed_indices]
            yield
        finally:
            self._has_finished = True
            try:
                await cancel_tasks(probes)
            finally:
                await runner.cleanup()

    async def _handle_request(self, request: web.Request) -> web.Response:
        if request.match_info["method"] == _STATUS_METHOD and not self._has_finished:
            with contextlib.suppress(msgspec.DecodeError, ConnectionError):
                self._record_report(msgspec.json.decode(await request.read(), type=_Message).disk)
                return web.json_response(body=msgspec.json.encode(_Message(self._report)))
        response = web.Response(status=503, text="etcd is stopped and waits for its peers")
        # The server's shutdown misses a connection that is in its TLS handshake, and a client would reuse it forever.
        if self._has_finished:
            response.force_close()
        return response

    def _record_report(self, report: DiskReport) -> None:
        if report.index != self._config.index and 0 <= report.index < len(self._config.members):
            self._observations[report.index] = (time.monotonic(), report)

    def _may_join_cluster(self, cluster_id: int) -> bool:
        """Another cluster needs a majority of `members`: after a restore to more placers, a minority can be live."""
        reports = [report for _, report in self._observations.values() if report.history.cluster_id == cluster_id]
        is_majority = len(reports) >= compute_quorum(len(self._config.members))
        return is_majority or self._report.history.matches_cluster(LogHistory(cluster_id))

    async def _poll_peer(self, index: int) -> None:
        endpoint = self._config.members[index].client_url
        while True:
            request = msgspec.json.encode(_Message(self._report))
            with contextlib.suppress(StoreUnavailableError, msgspec.ValidationError):
                response = await self._api.call_method(endpoint, _STATUS_METHOD, request, timeout=_PROBE_TIMEOUT)
                if "disk" in response:
                    self._record_report(msgspec.convert(response, _Message).disk)
                else:
                    status = msgspec.convert(response, MemberStatus, strict=False)
                    self._record_report(_convert_status(index, status))
                    if status.leader and not status.is_learner and self._may_join_cluster(status.header.cluster_id):
                        await confirm_quorum(self._api, endpoint)
                        self._quorum_endpoint = self._quorum_endpoint or endpoint
            self._unprobed_indices.discard(index)
            await asyncio.sleep(_PROBE_INTERVAL)
