"""Posts requests to gateways as a load balancer with retries and health checks does."""

import asyncio
import itertools
import logging
import time
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from contextlib import asynccontextmanager, suppress
from typing import NamedTuple

import aiohttp

from ridethrough.model.config import ClientConfig
from ridethrough.transport.tls import create_client_context

logger = logging.getLogger(__name__)

RETRY_DELAY_S = 0.02  # after an attempt has failed at every gateway
HEALTH_CHECK_INTERVAL_S = 0.5
_RESPONSE_TIME_COUNT = 16
_DRAIN_TIMEOUT_S = 1.0  # added to an attempt's timeout; a gateway takes at least this long to answer 504


class Response(NamedTuple):
    body: bytes
    is_retry: bool  # another attempt may have been applied before this one


def _create_delays(round_trip: float, has_tls: bool) -> aiohttp.TraceConfig:
    def create_delay(seconds: float) -> Callable[..., Awaitable[None]]:
        return lambda *_: asyncio.sleep(seconds)

    delays = aiohttp.TraceConfig()
    delays.on_connection_create_start.append(create_delay(round_trip * (1 + has_tls)))
    delays.on_request_start.append(create_delay(round_trip / 2))
    delays.on_request_end.append(create_delay(round_trip / 2))
    return delays


def open_session(config: ClientConfig, timeout_s: float, round_trip: float = 0.0) -> aiohttp.ClientSession:
    """`round_trip` is added to each request, and to each handshake of a connection."""
    return aiohttp.ClientSession(
        trace_configs=[_create_delays(round_trip, config.tls is not None)] if round_trip else None,
        connector=aiohttp.TCPConnector(ssl=create_client_context(config) or True, limit=0),
        headers={"Authorization": f"Bearer {config.token}"},
        timeout=aiohttp.ClientTimeout(timeout_s),
        raise_for_status=True,
    )


class Balancer:
    """Takes the gateways in turn, and skips one that has failed or timed out until it passes a health check.

    An attempt that has timed out stays open, so that an overloaded gateway's work is not wasted. Each doubles the
    timeout, because copies would keep the gateways overloaded. An attempt also outlasts its request: cancelling it
    would close its connection, and a new one needs several round trips for its handshakes and its TCP window.
    """

    def __init__(
        self, session: aiohttp.ClientSession, urls: Sequence[str], retry_timeout_s: float, is_proxied: bool
    ) -> None:
        """With `is_proxied`, another balancer may have retried any request."""
        self._is_proxied = is_proxied
        self._session, self._urls, self._min_retry_timeout_s = session, list(urls), retry_timeout_s
        self._response_times: deque[float] = deque(maxlen=_RESPONSE_TIME_COUNT)
        self._unhealthy_urls: set[str] = set()
        self._request_indices = itertools.count()
        self._open_attempts: set[asyncio.Task[bytes | None]] = set()

    @property
    def response_time(self) -> float:
        """An answer takes up to three round trips. The least recent time excludes the waits of a failover."""
        return min(self._response_times, default=0.0)

    @property
    def _retry_timeout_s(self) -> float:
        return max(self._min_retry_timeout_s, 2 * self.response_time)

    async def post_request(self, path: str, body: bytes, content_type: str) -> Response:
        """Retry until a gateway answers with status 200."""
        attempts: dict[asyncio.Task[bytes | None], str] = {}
        attempt_count, start_time = int(self._is_proxied), time.monotonic()
        try:
            while True:
                for url in self._order_urls():
                    if url in attempts.values():
                        continue
                    attempts[task := asyncio.create_task(self._post_attempt(url, path, body, content_type))] = url
                    self._open_attempts.add(task)
                    task.add_done_callback(self._open_attempts.discard)
                    attempt_count += 1
                    if (reply := await self._wait_for_reply(attempts)) is not None:
                        return Response(reply, attempt_count > 1)
                    self._unhealthy_urls.add(url)
                if len(attempts) < len(self._urls):
                    await asyncio.sleep(RETRY_DELAY_S)
                elif (reply := await self._wait_for_reply(attempts)) is not None:
                    return Response(reply, attempt_count > 1)
        except asyncio.CancelledError:
            self._response_times.append(time.monotonic() - start_time)  # a lower bound
            raise

    def cancel_attempts(self) -> None:
        for task in self._open_attempts:
            task.cancel()

    async def monitor_health(self, url: str) -> None:
        while True:
            await asyncio.sleep(HEALTH_CHECK_INTERVAL_S)
            if url in self._unhealthy_urls:
                with suppress(aiohttp.ClientError, TimeoutError):
                    async with asyncio.timeout(self._retry_timeout_s), self._session.get(f"{url}/healthz"):
                        self._unhealthy_urls.discard(url)

    def _order_urls(self) -> list[str]:
        healthy = [url for url in self._urls if url not in self._unhealthy_urls]
        candidates = healthy or self._urls
        start = next(self._request_indices) % len(candidates)
        return list(dict.fromkeys([*candidates[start:], *candidates[:start], *self._urls]))

    async def _wait_for_reply(self, attempts: dict[asyncio.Task[bytes | None], str]) -> bytes | None:
        """Remove the finished tasks from `attempts`. Return None after a failure or the retry timeout."""
        timeout = self._retry_timeout_s * 2 ** (len(attempts) - 1)
        done, _ = await asyncio.wait(attempts, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
        for task in done:
            del attempts[task]
            if (reply := task.result()) is not None:
                return reply
        return None

    async def _post_attempt(self, url: str, path: str, body: bytes, content_type: str) -> bytes | None:
        start_time = time.monotonic()
        try:
            async with self._session.post(url + path, data=body, headers={"Content-Type": content_type}) as response:
                reply = await response.read()
        except (aiohttp.ClientError, TimeoutError) as error:
            if url not in self._unhealthy_urls:
                logger.warning("a request failed", extra={"url": url + path, "error": str(error)})
            return None
        self._response_times.append(time.monotonic() - start_time)
        self._unhealthy_urls.discard(url)
        return reply


@asynccontextmanager
async def open_balancer(
    config: ClientConfig, urls: Sequence[str], deadline_s: float, is_proxied: bool = False, round_trip: float = 0.0
) -> AsyncIterator[Balancer]:
    timeout_s = 2 * deadline_s + _DRAIN_TIMEOUT_S
    async with open_session(config, timeout_s, round_trip) as session, asyncio.TaskGroup() as group:
        balancer = Balancer(session, urls, deadline_s / 5, is_proxied)
        monitors = [group.create_task(balancer.monitor_health(url)) for url in urls]
        try:
            yield balancer
        finally:
            balancer.cancel_attempts()
            for monitor in monitors:
                monitor.cancel()
