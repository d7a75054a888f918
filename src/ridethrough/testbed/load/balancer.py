"""Posts requests to gateways as a load balancer with retries and health checks does."""

import asyncio
import logging
import math
import time
from collections import Counter, deque
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from contextlib import asynccontextmanager
from functools import partial
from typing import NamedTuple

import aiohttp

from ridethrough.model.config import ClientConfig
from ridethrough.transport.tls import create_client_context

logger = logging.getLogger(__name__)

RETRY_DELAY_S = 0.02  # after an attempt has failed at every gateway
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


def compute_attempt_timeout(deadline_s: float) -> float:
    return 2 * deadline_s + _DRAIN_TIMEOUT_S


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
    """Selects the gateway with the fewest open attempts, and among those the least recently used.

    It skips one whose health check is overdue, and one that has failed or timed out. A new connection needs several
    round trips for its handshakes and its TCP window. So a gateway that passes its check again first gets a copy of a
    request, and an attempt outlasts its timeout and its request: cancelling it would close its connection.
    Each open attempt doubles the timeout, because copies would keep overloaded gateways overloaded.
    """

    def __init__(
        self, session: aiohttp.ClientSession, urls: Sequence[str], retry_timeout_s: float, is_proxied: bool
    ) -> None:
        """With `is_proxied`, another balancer may have retried any request."""
        self._is_proxied = is_proxied
        self._session, self._min_retry_timeout_s = session, retry_timeout_s
        self._urls = dict.fromkeys(urls)  # the least recently used first
        self._response_times: deque[float] = deque(maxlen=_RESPONSE_TIME_COUNT)
        self._unhealthy_urls: set[str] = set()
        self._recovered_urls: set[str] = set()  # unhealthy ones that have passed a check since their last attempt
        self._check_start_times: dict[str, float] = {}  # of the unanswered checks
        self._open_attempts: dict[asyncio.Task[bytes | None], str] = {}

    @property
    def response_time(self) -> float:
        """An answer takes up to three round trips. The least recent time excludes the waits of a failover."""
        return min(self._response_times, default=0.0)

    @property
    def _retry_timeout_s(self) -> float:
        return max(self._min_retry_timeout_s, 2 * self.response_time)

    async def post_request(
        self, path: str, body: bytes, headers: Mapping[str, str], timeout_s: float = math.inf
    ) -> Response:
        """Retry until a gateway answers with status 200. The caller cancels this after `timeout_s`.

        An open attempt is repeated only while that leaves time for an answer, and as much again for the result.
        """
        attempts: dict[asyncio.Task[bytes | None], str] = {}
        attempt_count, start_time = int(self._is_proxied), time.monotonic()

        def start_attempt(url: str) -> None:
            nonlocal attempt_count
            attempt_count += 1
            task = asyncio.create_task(self._post_attempt(url, path, body, headers))
            attempts[task] = self._open_attempts[task] = url
            task.add_done_callback(self._open_attempts.pop)
            self._urls[url] = self._urls.pop(url)
            self._recovered_urls.discard(url)

        try:
            while True:
                for url in self._order_urls():
                    is_useful = not attempts or time.monotonic() - start_time + 2 * self.response_time < timeout_s
                    if url in attempts.values() or not is_useful:
                        continue
                    start_attempt(url)
                    for recovered_url in self._recovered_urls.difference(attempts.values()):
                        start_attempt(recovered_url)
                    retry_timeout_s = self._retry_timeout_s * 2 ** (len(attempts) - 1)
                    if (reply := await self._wait_for_reply(attempts, retry_timeout_s)) is not None:
                        return Response(reply, attempt_count > 1)
                    self._unhealthy_urls.add(url)
                if not attempts:
                    await asyncio.sleep(RETRY_DELAY_S)
                elif (reply := await self._wait_for_reply(attempts, RETRY_DELAY_S)) is not None:
                    return Response(reply, attempt_count > 1)
        except asyncio.CancelledError:
            self._response_times.append(time.monotonic() - start_time)  # a lower bound
            raise

    def cancel_attempts(self) -> None:
        for task in self._open_attempts:
            task.cancel()

    async def monitor_health(self, session: aiohttp.ClientSession, url: str) -> None:
        """`session` is not that of the requests, whose connections a check would occupy."""
        while True:
            await asyncio.sleep(self._min_retry_timeout_s)
            self._check_start_times.setdefault(url, time.monotonic())
            try:
                async with session.get(f"{url}/healthz") as response:
                    await response.read()
            except (aiohttp.ClientError, TimeoutError):
                self._unhealthy_urls.add(url)
            else:
                del self._check_start_times[url]
                if url in self._unhealthy_urls and url not in self._open_attempts.values():
                    self._recovered_urls.add(url)

    def _order_urls(self) -> list[str]:
        attempt_counts, limit = Counter(self._open_attempts.values()), time.monotonic() - self._min_retry_timeout_s
        overdue_urls = {url for url, start_time in self._check_start_times.items() if start_time < limit}
        return sorted(
            self._urls, key=lambda url: (url in overdue_urls, url in self._unhealthy_urls, attempt_counts[url])
        )

    async def _wait_for_reply(self, attempts: dict[asyncio.Task[bytes | None], str], timeout: float) -> bytes | None:
        """Remove the finished tasks from `attempts`. Return None after a failure or `timeout`."""
        done, _ = await asyncio.wait(attempts, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
        for task in done:
            del attempts[task]
            if (reply := task.result()) is not None:
                return reply
        return None

    async def _post_attempt(self, url: str, path: str, body: bytes, headers: Mapping[str, str]) -> bytes | None:
        start_time = time.monotonic()
        try:
            async with self._session.post(url + path, data=body, headers=headers) as response:
                reply = await response.read()
        except (aiohttp.ClientError, TimeoutError) as error:
            if url not in self._unhealthy_urls:
                logger.warning("a request failed", extra={"url": url + path, "error": str(error)})
            self._unhealthy_urls.add(url)
            return None
        self._response_times.append(time.monotonic() - start_time)
        self._unhealthy_urls.discard(url)
        self._recovered_urls.discard(url)
        return reply


@asynccontextmanager
async def open_balancer(
    config: ClientConfig, urls: Sequence[str], deadline_s: float, is_proxied: bool = False, round_trip: float = 0.0
) -> AsyncIterator[Balancer]:
    create_session = partial(open_session, config, compute_attempt_timeout(deadline_s), round_trip)
    async with create_session() as session, create_session() as check_session, asyncio.TaskGroup() as group:
        balancer = Balancer(session, urls, deadline_s / 5, is_proxied)
        monitors = [group.create_task(balancer.monitor_health(check_session, url)) for url in urls]
        try:
            yield balancer
        finally:
            balancer.cancel_attempts()
            for monitor in monitors:
                monitor.cancel()
