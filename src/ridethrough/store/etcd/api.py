"""Single calls to etcd's JSON gateway. Bytes travel as base64, 64-bit integers as strings, and zeros are omitted."""

import asyncio
import contextlib
import io
import ssl
from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import Any, TypeVar

import aiohttp
import msgspec

from ridethrough.model.errors import InvalidInputError
from ridethrough.process.http_resolver import HttpResolver
from ridethrough.process.tasks import cancel_tasks
from ridethrough.store.base import StoreUnavailableError
from ridethrough.store.etcd.config import EtcdTls

Response = dict[str, Any]
_Result = TypeVar("_Result")
_RETRY_INTERVAL = 0.05
MAX_CONNECTIONS_PER_MEMBER = 4
# Cancelling a request closes its connection, and the next request pays for a TLS handshake. So a request whose caller
# was cancelled continues until it is this old. An older one is probably lost, and must release its connection.
_MIN_REQUEST_LIFETIME = 0.1


class AuthenticationError(StoreUnavailableError):
    """etcd refused the token, which may have expired."""


class ResponseTooLargeError(StoreUnavailableError):
    """The JSON gateway of etcd 3.4.16 and earlier returns at most 4 MiB. A retry of the same request cannot succeed."""


class _Header(msgspec.Struct, frozen=True):
    member_id: int


class MemberStatus(msgspec.Struct, frozen=True, rename="camel"):
    """etcd's StatusResponse."""

    header: _Header
    leader: int = 0
    raft_term: int = 0
    raft_index: int = 0
    db_size: int = 0
    errors: tuple[str, ...] = ()

    @property
    def is_leader(self) -> bool:
        return self.leader == self.header.member_id


async def fetch_status(api: "EtcdApi", endpoint: str) -> MemberStatus:
    response = await api.call_method(endpoint, "maintenance/status", timeout=1.0)
    return msgspec.convert(response, MemberStatus, strict=False)


def _create_ssl_context(tls: EtcdTls) -> ssl.SSLContext:
    try:
        context = ssl.create_default_context(cafile=tls.ca_file)
        if tls.certificate_file:
            context.load_cert_chain(tls.certificate_file, tls.key_file)
    except OSError as error:
        raise InvalidInputError(f"cannot load {tls}: {error}") from error
    return context


async def retry_call(call: Callable[[], Awaitable[_Result]]) -> _Result:
    """Repeat `call` until it does not raise `StoreUnavailableError`. The caller sets the timeout."""
    while True:
        with contextlib.suppress(StoreUnavailableError):
            return await call()
        await asyncio.sleep(_RETRY_INTERVAL)


class EtcdApi:
    """A connection pool to any number of members. It never retries. An `idle_timeout` of None is unlimited."""

    middlewares: Sequence[aiohttp.ClientMiddlewareType] = ()  # a testbed's process partitions its calls with one

    def __init__(
        self,
        tls: EtcdTls | None,
        *,
        idle_timeout: float | None = 10.0,
    ) -> None:
        self._idle_timeout = idle_timeout
        self._ssl_context = _create_ssl_context(tls) if tls else None
        self._session: aiohttp.ClientSession | None = None
        self._requests: set[asyncio.Task[Response]] = set()
        self._connecting_requests: set[asyncio.Task[Response] | None] = set()

    async def call_method(
        self, endpoint: str, method: str, request: Mapping[str, Any] | bytes = b"{}", *, timeout: float, token: str = ""
    ) -> Response:
        """POST `request` to /v3/`method`. Raise `StoreUnavailableError` for a timeout, a refusal or a network error."""
        url = f"{endpoint.rstrip('/')}/v3/{method}"
        body = request if isinstance(request, bytes) else msgspec.json.encode(request)
        task = asyncio.create_task(self._post_body(url, body, timeout, token))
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
                resolver=HttpResolver(),
                limit_per_host=MAX_CONNECTIONS_PER_MEMBER,
                keepalive_timeout=self._idle_timeout,
            ),
            middlewares=self.middlewares,
            timeout=aiohttp.ClientTimeout(),
            headers={"Content-Type": "application/json"},
            trace_configs=[trace],
        )

    async def _post_body(self, url: str, body: bytes, timeout: float, token: str) -> Response:
        self._session = self._session or self._create_session()
        data = body if len(body) < 1 << 20 else io.BytesIO(body)  # aiohttp asks for a stream above 1 MiB.
        headers = {"Authorization": token} if token else None
        try:
            async with (
                asyncio.timeout(timeout),
                self._session.post(url, data=data, headers=headers, allow_redirects=False) as response,
            ):
                content = await response.read()
            if response.status != 200:
                error_type = StoreUnavailableError
                if response.status == 401 or b"revision of auth store is old" in content:
                    error_type = AuthenticationError
                elif b"received message larger than max" in content:
                    error_type = ResponseTooLargeError
                raise error_type(f"{url}: HTTP {response.status}: {content[:200].decode(errors='replace')}")
            return msgspec.json.decode(content, type=Response)
        except TimeoutError as error:
            raise StoreUnavailableError(f"{url}: no response within {timeout:.3g} s") from error
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            raise StoreUnavailableError(f"{url}: {error}") from error
