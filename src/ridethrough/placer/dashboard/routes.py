"""The placer's routes for the dashboard and for Prometheus."""

import asyncio
import contextlib
import math
import re
import time
from collections.abc import Awaitable, Callable
from functools import partial
from importlib import resources
from pathlib import PurePath

import msgspec
from aiohttp import web

from ridethrough.model.config import Role
from ridethrough.model.errors import RidethroughError
from ridethrough.model.reports.explanation import REASON_DESCRIPTIONS, Explanation
from ridethrough.model.reports.status import CertificateExpiry
from ridethrough.placer.api.metrics import collect_placement_metrics, collect_placer_metrics
from ridethrough.placer.api.overview import Overview, build_overview, build_placement_overview, list_placer_urls
from ridethrough.placer.api.requests import get_pipeline_version
from ridethrough.placer.core import PlacerCore
from ridethrough.placer.dashboard.peers import PeerRequest
from ridethrough.placer.dashboard.shed_reasons import add_shed_reasons
from ridethrough.placer.runtime import Runtime
from ridethrough.process.sidecars import SidecarClient
from ridethrough.store.etcd.supervisor import EtcdSupervisor
from ridethrough.transport.http import create_json_response, require_role
from ridethrough.transport.metrics import ProcessMetrics, create_gauge, create_metrics_response, encode_metrics

MONITOR_TIMEOUT = 2.0
EXPORT_TIMEOUT = 60.0
CACHE_LIFETIME = 0.5  # bounds the placer's work, whatever the number of viewers and scrapers

_CONTENT_TYPES = {".html": "text/html", ".js": "text/javascript", ".css": "text/css", ".svg": "image/svg+xml"}
_SECURITY_POLICY = (
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; base-uri 'none'; form-action 'none'; "
    "frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'; connect-src 'self'"
)
_POLICY_ORIGIN = re.compile(r"https?://[A-Za-z0-9.-]+(:\d+)?")  # a policy cannot name an IPv6 address
_STATIC_HEADERS = {
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-cache",
}


class _ResponseCache:
    """Concurrent requests share one call of `build_body`, and its result is reused for `CACHE_LIFETIME`."""

    def __init__(self, build_body: Callable[[], Awaitable[bytes]]) -> None:
        self._build_body = build_body
        self._lock = asyncio.Lock()
        self._body = b""
        self._expiry = -math.inf

    async def get_body(self) -> bytes:
        async with self._lock:
            if time.monotonic() >= self._expiry:
                self._body = await self._build_body()
                self._expiry = time.monotonic() + CACHE_LIFETIME
            return self._body


class MonitoringApi:
    def __init__(
        self,
        core: PlacerCore,
        supervisor: EtcdSupervisor | None,
        monitor: SidecarClient,
        runtime: Runtime,
        find_first_expiry: Callable[[], CertificateExpiry | None],
    ) -> None:
        self.process_metrics = ProcessMetrics()
        self._core = core
        self._supervisor = supervisor
        self._monitor = monitor
        self._find_first_expiry = find_first_expiry
        self._runtime = runtime
        self._overview_cache = _ResponseCache(self._encode_overview)
        self._metrics_cache = _ResponseCache(self._encode_metrics)
        self._placement_metrics: tuple[object, bytes] = (None, b"")

    def add_routes(self, application: web.Application) -> None:
        """The static files hold no data, so they need no token."""
        for file in resources.files(__package__).joinpath("static").iterdir():
            path = "/" if file.name == "index.html" else f"/static/{file.name}"
            application.router.add_get(path, partial(self._get_file, file.name, file.read_bytes()))
        for path, handler in (
            ("/metrics", self._get_metrics),
            ("/v1/overview", self._get_overview),
            ("/v1/coverage", self._get_coverage),
            ("/v1/peers", partial(self._query_with_peers, "/peers")),
            ("/v1/alarms", self._get_alarms),
            ("/v1/reasons", self._get_reasons),
            ("/v1/explain", self._get_explanation),
            ("/v1/window", partial(self._query_pipeline, "/window", "application/json", MONITOR_TIMEOUT)),
            ("/v1/sources", partial(self._query_pipeline, "/sources", "application/json", MONITOR_TIMEOUT)),
            ("/v1/sources.csv", partial(self._query_pipeline, "/sources.csv", "text/csv", EXPORT_TIMEOUT)),
        ):
            peer_role = Role.PLACER if path == "/v1/coverage" else None  # for `PeerClient`
            application.router.add_get(path, require_role(self._core.config, Role.READER, handler, peer_role))

    async def _get_file(self, name: str, body: bytes, request: web.Request) -> web.Response:
        """The page may probe the other placers' `/healthz`, to offer those that the browser can reach."""
        origins = (_POLICY_ORIGIN.fullmatch(url.rstrip("/")) for url in list_placer_urls(self._core).values())
        policy = " ".join([_SECURITY_POLICY, *(f"{origin[0]}/healthz" for origin in origins if origin)])
        content_type = _CONTENT_TYPES.get(PurePath(name).suffix, "text/plain")
        headers = _STATIC_HEADERS | {"Content-Security-Policy": policy}
        return web.Response(body=body, content_type=content_type, charset="utf-8", headers=headers)

    async def _get_metrics(self, request: web.Request) -> web.Response:
        return create_metrics_response(await self._metrics_cache.get_body())

    async def _get_overview(self, request: web.Request) -> web.Response:
        return web.Response(body=await self._overview_cache.get_body(), content_type="application/json")

    async def _get_coverage(self, request: web.Request) -> web.Response:
        body = await self._monitor.send_request("/coverage", msgspec.json.encode(dict(request.query)))
        return web.Response(body=body, content_type="application/json")

    async def _get_reasons(self, request: web.Request) -> web.Response:
        return create_json_response(REASON_DESCRIPTIONS)

    async def _get_alarms(self, request: web.Request) -> web.Response:
        get_pipeline_version(self._core.controller.get_state().specification, request.query.get("pipeline", ""))
        return await self._query_with_peers("/alarms", request)

    async def _get_explanation(self, request: web.Request) -> web.Response:
        explanation = msgspec.json.decode(await self._query_monitor("/explain", request), type=Explanation)
        controller = self._core.controller
        annotate = partial(add_shed_reasons, explanation, controller.get_state(), controller.settings.repair)
        return create_json_response(await self._runtime.compute(annotate))

    async def _query_with_peers(self, path: str, request: web.Request) -> web.Response:
        urls = {index: url for index, url in list_placer_urls(self._core).items() if index in self._core.election.peers}
        body = await self._monitor.send_request(path, msgspec.json.encode(PeerRequest(urls, dict(request.query))))
        return web.Response(body=body, content_type="application/json")

    async def _query_pipeline(self, path: str, content_type: str, timeout: float, request: web.Request) -> web.Response:
        body = await self._query_monitor(path, request, timeout)
        return web.Response(body=body, content_type=content_type, charset="utf-8")

    async def _query_monitor(self, path: str, request: web.Request, timeout: float = MONITOR_TIMEOUT) -> bytes:
        get_pipeline_version(self._core.controller.get_state().specification, request.query.get("pipeline", ""))
        return await self._monitor.send_request(path, msgspec.json.encode(dict(request.query)), timeout)

    async def _build_overview(self) -> Overview:
        state = self._core.controller.get_state()
        placement = await self._runtime.compute(partial(build_placement_overview, state))
        return build_overview(self._core, state, placement, self._runtime.read_clock())

    async def _encode_overview(self) -> bytes:
        return msgspec.json.encode(await self._build_overview())

    async def _encode_metrics(self) -> bytes:
        output_metrics = b""
        with contextlib.suppress(RidethroughError):
            output_metrics = await self._monitor.send_request("/metrics")
        placement_metrics = await self._encode_placement_metrics() if self._core.controller.state else b""
        store_status = self._supervisor.status if self._supervisor else None
        expiry = self._find_first_expiry()
        families = [
            *collect_placer_metrics(self._core, store_status, time.monotonic()),
            create_gauge(
                "certificate_expiry_timestamp_seconds",
                "When the first certificate of a connected process expires",
                expiry.time.timestamp() if expiry else None,
            ),
            create_gauge("monitor_up", "1 if the process that observes results answered", bool(output_metrics)),
        ]
        own_metrics = await self._runtime.compute(
            lambda: encode_metrics(families + self.process_metrics.collect_families())
        )
        return output_metrics + placement_metrics + own_metrics

    async def _encode_placement_metrics(self) -> bytes:
        """These are most of the series, and they rarely change."""
        overview = await self._build_overview()
        if (placement := (overview.pipelines, overview.clusters, overview.domain_kinds)) != self._placement_metrics[0]:
            body = await self._runtime.compute(lambda: encode_metrics(collect_placement_metrics(overview)))
            self._placement_metrics = (placement, body)
        return self._placement_metrics[1]
