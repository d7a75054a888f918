"""Asks the other placers what they have observed, which fills this placer's gaps after a restart or a partition."""

import asyncio
import contextlib
from collections.abc import Mapping
from urllib.parse import urlencode

import aiohttp
import msgspec

from ridethrough.model.config import ClientConfig
from ridethrough.placer.dashboard.alarms import AlarmRow
from ridethrough.placer.dashboard.tracker import WindowSample
from ridethrough.process.http_resolver import HttpResolver
from ridethrough.transport.tls import create_client_context

PEER_TIMEOUT = 1.0


class PeerRequest(msgspec.Struct, frozen=True):
    urls: dict[int, str]  # by placer
    query: dict[str, str]  # of `/v1/coverage`


class OutputCoverage(msgspec.Struct, frozen=True):
    pipeline: str
    output: str
    coverage: float | None
    alert_count: int = 0  # anomalies in the latest window


class PeerView(msgspec.Struct, frozen=True):
    """A part of a `CoverageReport`."""

    outputs: list[OutputCoverage]
    samples: list[WindowSample]
    values: msgspec.Raw
    alerts: msgspec.Raw  # a score may be null, which stands for infinity
    alarms: list[AlarmRow]


class PeerClient:
    def __init__(self, config: ClientConfig) -> None:
        self._session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=create_client_context(config) or True, resolver=HttpResolver()),
            headers={"Authorization": f"Bearer {config.token}"},
            timeout=aiohttp.ClientTimeout(PEER_TIMEOUT),
            raise_for_status=True,
        )

    async def close(self) -> None:
        await self._session.close()

    async def collect_views(self, request: PeerRequest) -> dict[int, PeerView]:
        """Return the view of each placer that answers."""
        views = await asyncio.gather(*(self._fetch_view(url, request.query) for url in request.urls.values()))
        return {index: view for index, view in zip(request.urls, views, strict=True) if view}

    async def _fetch_view(self, url: str, query: Mapping[str, str]) -> PeerView | None:
        with contextlib.suppress(aiohttp.ClientError, TimeoutError, msgspec.DecodeError):
            path = f"/v1/coverage?{urlencode(query)}"
            async with self._session.get(url.rstrip("/") + path, allow_redirects=False) as response:
                return msgspec.json.decode(await response.read(), type=PeerView)
        return None
