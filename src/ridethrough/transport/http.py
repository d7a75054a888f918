"""HTTP serving that placers and gateways share: bearer tokens, JSON responses and error statuses."""

import contextlib
import logging
import time
from collections.abc import AsyncIterator, Awaitable, Callable

import msgspec
from aiohttp import web
from aiohttp.http_exceptions import HttpProcessingError
from aiohttp.typedefs import Middleware

from ridethrough.model.config import Role, ServerConfig, split_address
from ridethrough.model.errors import RidethroughError
from ridethrough.model.reports.status import ErrorResponse
from ridethrough.transport.listener import Listener
from ridethrough.transport.refusals import RefusalLog
from ridethrough.transport.tls import create_server_context

Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]


class _Access(logging.Filter):
    """One server's connections and refusals. It also filters that server's log."""

    listener: Listener

    def __init__(self, get_config: Callable[[], ServerConfig]) -> None:
        super().__init__()
        self.get_config = get_config
        self.refusals = RefusalLog()

    def filter(self, record: logging.LogRecord) -> bool:
        """Replace aiohttp's record of a malformed request, which quotes the offending line and any token in it."""
        error = record.exc_info[1] if record.exc_info else None
        if not isinstance(error, HttpProcessingError):
            return True
        host = str(record.args[0]) if isinstance(record.args, tuple) and record.args else ""
        reason = f"{type(error).__name__}: the request is not valid HTTP; a header may end in a carriage return"
        self.refusals.record_refusal("refused a request", host, time.monotonic(), reason=reason)
        return False


outer_middlewares: list[Middleware] = []  # a testbed's process partitions its servers with one
_ACCESS = web.AppKey("access", _Access)


def create_json_response(value: object, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(value), status=status, content_type="application/json")


def get_bearer_token(request: web.Request) -> str:
    scheme, _, token = request.headers.get("Authorization", "").partition(" ")
    return token.strip() if scheme.lower() == "bearer" else ""


def find_request_roles(config: ServerConfig, request: web.Request) -> frozenset[Role]:
    access = request.app.get(_ACCESS)
    return (access.get_config() if access else config).find_roles(get_bearer_token(request))


def log_refusal(config: ServerConfig, request: web.Request, reason: str) -> None:
    if access := request.app.get(_ACCESS):
        resource = request.match_info.route.resource  # the path itself is the client's text
        fields = {
            "token_name": config.find_token_name(get_bearer_token(request)),
            "request": f"{request.method} {resource.canonical if resource else ''}",
            "reason": reason,
        }
        access.refusals.record_refusal("refused a request", request.remote or "", time.monotonic(), **fields)


def require_role(config: ServerConfig, role: Role, handler: Handler, alternative_role: Role | None = None) -> Handler:
    """Wrap `handler` so that it runs only for a bearer token that grants `role` or `alternative_role`."""

    async def handle_authorized(request: web.Request) -> web.StreamResponse:
        roles, access = find_request_roles(config, request), request.app.get(_ACCESS)
        if roles and access:
            access.listener.record_authentication(request.transport)
        if role in roles or alternative_role in roles:
            return await handler(request)
        if config.token_digests and access and not access.get_config().token_digests:  # see `Keychain.get_config`
            raise RidethroughError("most placers refuse this server's credentials; install its current files")
        if roles:
            reason = f"this request needs a token with the {role} role"
            response = create_json_response(ErrorResponse(reason), 403)
        else:
            reason = "the bearer token is missing or not valid"
            response = create_json_response(ErrorResponse(reason), 401)
            response.headers["WWW-Authenticate"] = "Bearer"
        log_refusal(config, request, reason)
        return response

    return handle_authorized


@web.middleware
async def convert_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except RidethroughError as error:
        return create_json_response(ErrorResponse(str(error)), error.http_status)


def reload_certificate(application: web.Application, config: ServerConfig) -> None:
    """Use the TLS files of `config` for the next connections to `application`, which `serve_http` serves."""
    application[_ACCESS].listener.context = create_server_context(config, split_address(config.listen)[0])


@contextlib.asynccontextmanager
async def serve_http(
    application: web.Application,
    config: ServerConfig,
    address: str,
    get_config: Callable[[], ServerConfig] | None = None,
) -> AsyncIterator[int]:
    """Serve `application` on `address` and yield the port. A `RidethroughError` becomes a JSON error response.

    `get_config` supplies the accepted tokens, if the placers can overrule those of `config`.
    """
    context = create_server_context(config, split_address(address)[0])
    access = application[_ACCESS] = _Access(get_config or (lambda: config))

    @web.middleware
    async def renew_timeout(request: web.Request, handler: Handler) -> web.StreamResponse:
        access.listener.renew_timeout(request.transport)
        return await handler(request)

    application.middlewares.extend((*outer_middlewares, renew_timeout, convert_errors))
    logger = logging.getLogger(f"{__name__}.{address}")
    # aiohttp would decompress on the event loop, even the body of a request that is refused.
    runner = web.AppRunner(application, access_log=None, logger=logger, shutdown_timeout=0.5, auto_decompress=False)
    async with contextlib.AsyncExitStack() as stack:
        logger.addFilter(access)
        stack.callback(logger.removeFilter, access)
        await runner.setup()
        stack.push_async_callback(runner.cleanup)
        assert runner.server is not None
        access.listener = stack.enter_context(contextlib.closing(Listener(address, context, runner.server)))
        yield access.listener.port
