"""What a member does while its etcd is stopped: look for a live quorum, and exchange disk reports with its peers.

etcd serves no client until it has a quorum, and it votes as soon as it runs. So the supervisor itself serves the
report, on the member's client URL and with the same mutual TLS, and releases the port before it starts etcd. From
then until etcd serves, it sends the report to its peers, which would otherwise wait for it as for an absent member.
"""

import asyncio
import contextlib
import math
import ssl
import time
from collections.abc import AsyncIterator
from urllib.parse import urlsplit

import msgspec
from aiohttp import web

from ridethrough.store.base import StoreUnavailableError
from ridethrough.store.cold_start import DiskReport, compute_quorum, select_voters
from ridethrough.store.config import EtcdConfig
from ridethrough.store.etcd_api import EtcdApi, cancel_tasks, create_ssl_context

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


class PeerDiscovery:
    def __init__(self, config: EtcdConfig, api: EtcdApi, report: DiskReport) -> None:
        self._config = config
        self._api = api
        self._report = report
        # By member index: when it last responded, and its report, or None if it runs as a voter.
        self._observations: dict[int, tuple[float, DiskReport | None]] = {}
        self._quorum_endpoint: str | None = None
        self._has_finished = False

    async def wait_for_peers(self) -> str | None:
        """Return the client URL of a member of a live quorum, or None if the local member may start from its disk."""
        report = self._report
        member_count = len(self._config.members)
        timeout_time = math.inf
        async with self._exchange_reports():
            while self._quorum_endpoint is None:
                now = time.monotonic()
                peers = [peer for seen, peer in self._observations.values() if now - seen < _OBSERVATION_LIFETIME]
                reports = [report, *(peer for peer in peers if peer is not None)]
                if len(peers) + 1 < compute_quorum(member_count):
                    timeout_time = math.inf
                else:
                    timeout_time = min(timeout_time, now + self._config.cold_start_timeout_ms / 1000)
                if report.index in select_voters(reports, peers.count(None), member_count, now >= timeout_time):
                    break
                await asyncio.sleep(_PROBE_INTERVAL / 4)
        return self._quorum_endpoint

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
            peer_indices = set(range(len(config.members))) - {config.index}
            probes = [asyncio.create_task(self._poll_peer(index)) for index in peer_indices]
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

    async def _poll_peer(self, index: int) -> None:
        endpoint = self._config.members[index].client_url
        request = msgspec.json.encode(_Message(self._report))
        while True:
            with contextlib.suppress(StoreUnavailableError, msgspec.ValidationError):
                response = await self._api.call_method(endpoint, _STATUS_METHOD, request, timeout=_PROBE_TIMEOUT)
                if "disk" in response:
                    self._record_report(msgspec.convert(response, _Message).disk)
                elif response.get("isLearner"):
                    self._record_report(DiskReport(index, None, False))
                else:
                    self._observations[index] = (time.monotonic(), None)
                    if "leader" in response:
                        await confirm_quorum(self._api, endpoint)
                        self._quorum_endpoint = self._quorum_endpoint or endpoint
            await asyncio.sleep(_PROBE_INTERVAL)
