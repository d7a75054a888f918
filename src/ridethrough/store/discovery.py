"""What a member does while its etcd is stopped: look for a live quorum, and exchange disk reports with its peers.

etcd serves no client until it has a quorum, and it votes as soon as it runs. So the supervisor itself serves the
report, on the member's client URL and with the same mutual TLS, and releases the port before it starts etcd. From
then until etcd serves, it sends the report to its peers, which would otherwise wait for it as for an absent member.
"""

import asyncio
import contextlib
import errno
import ssl
import time
from collections.abc import AsyncIterator
from urllib.parse import urlsplit

import msgspec
from aiohttp import web

from ridethrough.store.base import StoreUnavailableError
from ridethrough.store.cold_start import ColdStartPlan, DiskReport, compute_quorum
from ridethrough.store.cold_start_wait import PROBE_TIMEOUT, ColdStartWait
from ridethrough.store.config import EtcdConfig
from ridethrough.store.etcd_api import EtcdApi, cancel_tasks, create_ssl_context
from ridethrough.store.history import LogHistory, TermRange
from ridethrough.store.maintenance import MemberStatus

# A supervisor answers etcd's status method with {"disk": DiskReport}, so one request identifies either server.
_STATUS_METHOD = "maintenance/status"
_PROBE_INTERVAL = 0.1


class _Message(msgspec.Struct, omit_defaults=True):
    disk: DiskReport | None = None
    loading_disk: DiskReport | None = None  # a separate field, because a peer may not know `is_loading`


def _encode_report(report: DiskReport) -> bytes:
    return msgspec.json.encode(_Message(loading_disk=report) if report.is_loading else _Message(disk=report))


async def confirm_quorum(api: EtcdApi, endpoint: str) -> None:
    """Raise `StoreUnavailableError` unless `endpoint` is a voter that has applied all that a live quorum committed."""
    await api.call_method(endpoint, "kv/range", {"key": b"\0", "count_only": True}, timeout=PROBE_TIMEOUT)


async def commit_barrier(api: EtcdApi, endpoint: str, timeout: float = PROBE_TIMEOUT) -> None:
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
    request = _encode_report(report)

    async def send_reports(endpoint: str) -> None:
        while True:
            with contextlib.suppress(StoreUnavailableError):
                await api.call_method(endpoint, _STATUS_METHOD, request, timeout=PROBE_TIMEOUT)
            await asyncio.sleep(_PROBE_INTERVAL)

    await asyncio.gather(*map(send_reports, config.endpoints[1:]))


def _convert_status(index: int, status: MemberStatus) -> DiskReport:
    if status.is_learner:
        return DiskReport(index, None, False)
    term, applied_index = position = status.raft_term, status.raft_applied_index
    history = LogHistory(status.header.cluster_id, (TermRange(term, applied_index, applied_index),), position)
    return DiskReport(index, position, True, history=history, is_running=True)


class PeerDiscovery:
    def __init__(self, config: EtcdConfig, api: EtcdApi, report: DiskReport, wait: ColdStartWait) -> None:
        self._config = config
        self._api = api
        self._report = report
        self._wait = wait
        self._quorum_endpoint: str | None = None
        self._has_finished = False

    async def wait_for_peers(self) -> str | ColdStartPlan:
        """Return the client URL of a member of a live quorum, or a plan that starts the local member from its disk."""
        async with self._exchange_reports():
            while not (result := self._quorum_endpoint or self._wait.evaluate_reports(self._report, time.monotonic())):
                self._report = msgspec.structs.replace(self._report, waited_ms=self._wait.waited_ms)
                await asyncio.sleep(_PROBE_INTERVAL / 4)
        return self._quorum_endpoint or result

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
            probes = [asyncio.create_task(self._poll_peer(index)) for index in config.peer_indices]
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
                if self._record_message(msgspec.json.decode(await request.read(), type=_Message)):
                    return web.json_response(body=_encode_report(self._report))
        response = web.Response(status=503, text="etcd is stopped and waits for its peers")
        # The server's shutdown misses a connection that is in its TLS handshake, and a client would reuse it forever.
        if self._has_finished:
            response.force_close()
        return response

    def _record_message(self, message: _Message) -> bool:
        """Return whether `message` holds a report."""
        if report := message.disk or message.loading_disk:
            self._wait.record_report(report, time.monotonic())
        return report is not None

    def _may_join_cluster(self, cluster_id: int) -> bool:
        """Another cluster needs a majority of `members`: after a restore to more placers, a minority can be live."""
        reports = [report for report in self._wait.list_reports() if report.history.cluster_id == cluster_id]
        is_majority = len(reports) >= compute_quorum(len(self._config.members))
        return is_majority or self._report.history.matches_cluster(LogHistory(cluster_id))

    async def _poll_peer(self, index: int) -> None:
        while True:
            try:
                await self._probe_peer(index)
            except (StoreUnavailableError, msgspec.ValidationError) as error:
                if isinstance(error.__cause__, OSError) and error.__cause__.errno == errno.ECONNREFUSED:
                    self._wait.record_refusal(index, time.monotonic())
            self._wait.record_probe(index)
            await asyncio.sleep(_PROBE_INTERVAL)

    async def _probe_peer(self, index: int) -> None:
        endpoint, request = self._config.members[index].client_url, _encode_report(self._report)
        response = await self._api.call_method(endpoint, _STATUS_METHOD, request, timeout=PROBE_TIMEOUT)
        if not self._record_message(msgspec.convert(response, _Message)):
            status = msgspec.convert(response, MemberStatus, strict=False)
            self._wait.record_report(_convert_status(index, status), time.monotonic())
            if status.leader and not status.is_learner and self._may_join_cluster(status.header.cluster_id):
                await confirm_quorum(self._api, endpoint)
                self._quorum_endpoint = self._quorum_endpoint or endpoint
