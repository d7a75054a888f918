"""Single calls to etcd's JSON gateway. Bytes travel as base64, 64-bit integers as strings, and zeros are omitted."""

import asyncio
import contextlib
import io
import ssl
from collections.abc import Awaitable, Callable, Coroutine, Iterable, Mapping, Sequence
from typing import Any, NoReturn, TypeVar

import aiohttp
import msgspec

from ridethrough.model.errors import InvalidInputError
from ridethrough.store.base import StoreUnavailableError
from ridethrough.store.config import EtcdTls

Response = dict[str, Any]
_Result = TypeVar("_Result")
_RETRY_INTERVAL = 0.05
MAX_CONNECTIONS_PER_MEMBER = 4
# Cancelling a request closes its connection, and the next request pays for a TLS handshake. So a request whose caller
# was cancelled continues until it is this old. An older one is probably lost, and must release its connection.
_MIN_REQUEST_LIFETIME = 0.1


def create_ssl_context(tls: EtcdTls, purpose: ssl.Purpose = ssl.Purpose.SERVER_AUTH) -> ssl.SSLContext:
    """Return a context that presents the member's certificate and requires one from the other side."""
    try:
        context = ssl.create_default_context(purpose, cafile=tls.ca_file)
        context.load_cert_chain(tls.certificate_file, tls.key_file)
    except OSError as error:
        raise InvalidInputError(f"cannot load {tls}: {error}") from error
    context.verify_mode = ssl.CERT_REQUIRED
    return context


async def cancel_tasks(tasks: Iterable[asyncio.Task[Any]]) -> None:
    """Cancel `tasks`, wait for them, and discard their results and exceptions."""
    tasks = list(tasks)
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


async def run_with_watchdog(
    operation: Coroutine[Any, Any, _Result], watchdog: Coroutine[Any, Any, NoReturn]
) -> _Result:
    """Return the result of `operation`, unless `watchdog` raises first."""
    operation_task, watchdog_task = asyncio.create_task(operation), asyncio.create_task(watchdog)
    try:
        await asyncio.wait([operation_task, watchdog_task], return_when=asyncio.FIRST_COMPLETED)
        return operation_task.result() if operation_task.done() else watchdog_task.result()
    finally:
        await cancel_tasks([operation_task, watchdog_task])


async def retry_call(call: Callable[[], Awaitable[_Result]]) -> _Result:
    """Repeat `call` until it does not raise `StoreUnavailableError`. The caller sets the timeout."""
    while True:
        with contextlib.suppress(StoreUnavailableError):
            return await call()
        await asyncio.sleep(_RETRY_INTERVAL)


class EtcdApi:
    """A connection pool to any number of members. It never retries. An `idle_timeout` of None is unlimited."""

    def __init__(
        self,
        tls: EtcdTls | None,
        middlewares: Sequence[aiohttp.ClientMiddlewareType] = (),
        *,
        idle_timeout: float | None = 10.0,
    ) -> None:
        self._idle_timeout = idle_timeout
        self._ssl_context = create_ssl_context(tls) if tls else None
        self._middlewares = tuple(middlewares)
        self._session: aiohttp.ClientSession | None = None
        self._requests: set[asyncio.Task[Response]] = set()
        self._connecting_requests: set[asyncio.Task[Response] | None] = set()

    async def call_method(
        self, endpoint: str, method: str, request: Mapping[str, Any] | bytes = b"{}", *, timeout: float
    ) -> Response:
        """POST `request` to /v3/`method`. Raise `StoreUnavailableError` for a timeout, a refusal or a network error."""
        url = f"{endpoint.rstrip('/')}/v3/{method}"
        body = request if isinstance(request, bytes) else msgspec.json.encode(request)
        task = asyncio.create_task(self._post_body(url, body, timeout))
        self._requests.add(task)
        task.add_done_callback(self._discard_request)
        loop = asyncio.get_running_loop()
        cancellation_time = loop.time() + _MIN_REQUEST_LIFETIME
        try:
            await asyncio.wait([task])
        except asyncio.CancelledError:
            loop.call_at(cancellation_time, self._cancel_request, task)
            raise
        if task.cancelled():
            raise StoreUnavailableError(f"{url}: the client was closed")
        return task.result()

    async def close(self) -> None:
        session, self._session = self._session, None
        await cancel_tasks(self._requests)
        if session is not None:
            await session.close()

    def _cancel_request(self, task: asyncio.Task[Response]) -> None:
        if task in self._connecting_requests:  # Otherwise no handshake would complete on a slow link or a busy host.
            asyncio.get_running_loop().call_later(_MIN_REQUEST_LIFETIME, self._cancel_request, task)
        else:
            task.cancel()

    def _discard_request(self, task: asyncio.Task[Response]) -> None:
        self._connecting_requests.discard(task)
        self._requests.discard(task)
        if not task.cancelled():
            task.exception()  # The caller may have been cancelled, and then nothing else retrieves it.

    def _create_session(self) -> aiohttp.ClientSession:
        async def record_connection_start(*_: object) -> None:
            self._connecting_requests.add(asyncio.current_task())

        async def record_connection_end(*_: object) -> None:
            self._connecting_requests.discard(asyncio.current_task())

        trace = aiohttp.TraceConfig()
        trace.on_connection_create_start.append(record_connection_start)
        trace.on_connection_create_end.append(record_connection_end)
        return aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(
                ssl=self._ssl_context or True,
                limit_per_host=MAX_CONNECTIONS_PER_MEMBER,
                keepalive_timeout=self._idle_timeout,
            ),
            middlewares=self._middlewares,
            timeout=aiohttp.ClientTimeout(),
            headers={"Content-Type": "application/json"},
            trace_configs=[trace],
        )

    async def _post_body(self, url: str, body: bytes, timeout: float) -> Response:
        self._session = self._session or self._create_session()
        data = body if len(body) < 1 << 20 else io.BytesIO(body)  # aiohttp asks for a stream above 1 MiB.
        try:
            async with asyncio.timeout(timeout), self._session.post(url, data=data) as response:
                content = await response.read()
            if response.status != 200:
                raise StoreUnavailableError(f"{url}: HTTP {response.status}: {content[:200].decode(errors='replace')}")
            return msgspec.json.decode(content, type=Response)
        except TimeoutError as error:
            raise StoreUnavailableError(f"{url}: no response within {timeout:.3g} s") from error
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            raise StoreUnavailableError(f"{url}: {error}") from error
