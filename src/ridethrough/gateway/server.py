"""The gateway process: a client of the cluster with protocol adapters and an HTTP server."""

import asyncio
import gc
import logging
import signal
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST, generate_latest

from ridethrough.client.connection import Client, connect
from ridethrough.gateway.config import MEBIBYTE, GatewayConfig
from ridethrough.gateway.connectors.host import ConnectorHost
from ridethrough.gateway.connectors.http.handlers import IngestHandlers
from ridethrough.gateway.connectors.topics import require_format
from ridethrough.gateway.early_readings import read_identity
from ridethrough.gateway.http_errors import HttpError, convert_routing_errors
from ridethrough.gateway.inputs import OPEN_TIMEOUT_S, InputRegistry
from ridethrough.gateway.kernels import load_kernels
from ridethrough.gateway.membership import Membership
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.output_process import create_output_application
from ridethrough.gateway.reloading import ReloadRequest, SharedConfig, compute_credential_digest, merge_config
from ridethrough.gateway.retry import run_with_retries
from ridethrough.gateway.sinks.http.proxy import OutputProxy, connect_outputs
from ridethrough.gateway.sinks.http.results import ARCHIVE_PATH, STREAM_PATH
from ridethrough.model.config import Role, ServerConfig
from ridethrough.model.epoch import EpochRecord
from ridethrough.model.errors import RidethroughError
from ridethrough.process.setup import run_process, wait_for_shutdown
from ridethrough.process.sidecars import fork_sidecars
from ridethrough.transport.http import (
    Handler,
    create_json_response,
    find_request_roles,
    reload_certificate,
    require_role,
    serve_http,
)
from ridethrough.transport.keychain import Keychain
from ridethrough.transport.tcp import TcpNetwork

logger = logging.getLogger(__name__)

_VOTE_POLL_INTERVAL_S, _MAX_VOTE_POLL_COUNT = 0.01, 200  # a count, so that a stall of this process uses up no timeout
_LEAVE_POLL_INTERVAL_S, _LEAVE_TIMEOUT_S = 0.01, 10.0  # below the unit's TimeoutStopSec


class Gateway:
    def __init__(
        self,
        config: GatewayConfig,
        client: Client,
        metrics: GatewayMetrics,
        outputs: OutputProxy,
        membership: Membership,
        network: TcpNetwork,
    ) -> None:
        self._config = config
        self._client = client
        self._credential_digest = compute_credential_digest(config.kafka)
        self._membership = membership
        self._network = network
        self._metrics = metrics
        self._inputs = InputRegistry(client, config, metrics, membership, network)
        self._connectors = ConnectorHost(config, client, membership, self._inputs.find_link, metrics)
        self._inputs.on_pipelines = self._connectors.set_pipelines
        self._outputs = outputs
        self._metrics.connected.set_function(lambda: bool(self._epoch_number) and membership.probe.reaches_majority)
        self._epoch_number = 0
        self._has_epoch = asyncio.Event()
        self._application = self._create_application()
        membership.on_epoch.append(self._adopt_epoch)

    async def reload_config(self, read_config: Callable[[], GatewayConfig], shared_config: SharedConfig) -> None:
        """Adopt the file's credentials, sinks and pinned inputs. If any of them is invalid, nothing changes."""

        def read_request() -> tuple[GatewayConfig, list[str], bytes]:
            config, ignored_keys = merge_config(self._config, read_config())
            _require_formats(config)
            return config, ignored_keys, compute_credential_digest(config.kafka)

        try:
            config, ignored_keys, digest = await asyncio.to_thread(read_request)
            request = ReloadRequest(config, digest != self._credential_digest)
            await self._outputs.reload_config(request)
        except RidethroughError as error:
            self._metrics.errors.labels("reload").inc()
            logger.error("cannot reload the configuration; the previous one stays in effect", extra={"error": error})
            return
        shared_config.write_config(config)
        self._config, self._credential_digest = config, digest
        self._client.replace_credentials(config)
        reload_certificate(self._application, config)
        self._inputs.set_pinned_inputs(config)
        self._connectors.replace_config(config, request.has_new_kafka_credentials)
        if ignored_keys:
            logger.warning("changed keys take effect only at a restart", extra={"keys": ignored_keys})
        logger.info("reloaded the configuration")

    async def serve_requests(
        self, shutdown: asyncio.Event, run_reloads: Callable[[], Awaitable[None]] | None = None
    ) -> None:
        """`run_reloads` runs while the gateway listens."""
        tasks = [
            asyncio.create_task(run_with_retries("overload", self._inputs.control_overload, self._metrics)),
            asyncio.create_task(run_with_retries("outputs", self._outputs.monitor_process, self._metrics)),
            asyncio.create_task(self._connectors.run(self._list_problems)),
        ]
        try:
            await self._wait_for_token_votes()
            async with serve_http(self._application, self._config, self._config.listen, self._get_config) as port:
                if run_reloads is not None:
                    tasks.append(asyncio.create_task(run_with_retries("reload", run_reloads, self._metrics)))
                logger.info("listening", extra={"port": port})
                if self._membership.is_enabled:
                    http_address = f"{self._config.get_advertised_host()}:{port}"
                    self._membership.join_cluster(http_address, self._network.keychain.address)
                    self._network.schedule_advance()
                await wait_for_shutdown(shutdown, self._network.failure)
                await self._leave_cluster()
        finally:
            self._membership.on_epoch.remove(self._adopt_epoch)
            for task in tasks:
                task.cancel()
            pipelines = self._inputs.list_pipelines()
            await asyncio.wait([*tasks, *self._inputs.update_pipelines(set())])
        for pipeline in pipelines:
            if pipeline.close_error is not None:
                raise pipeline.close_error

    async def _leave_cluster(self) -> None:
        """Keep serving until an epoch has moved the shards, unless no placers can commit one."""
        membership, deadline = self._membership, time.monotonic() + _LEAVE_TIMEOUT_S
        membership.leave_cluster()
        self._network.schedule_advance()
        while membership.is_member and (now := time.monotonic()) < deadline and membership.hears_placers(now):
            await asyncio.sleep(_LEAVE_POLL_INTERVAL_S)

    async def _wait_for_token_votes(self) -> None:
        """Let reachable placers overrule the file's tokens before the first request."""
        for _ in range(_MAX_VOTE_POLL_COUNT if self._config.follows_placer_tokens else 0):
            if self._network.keychain.has_token_majority:
                return
            await asyncio.sleep(_VOTE_POLL_INTERVAL_S)

    def _check_own_token(self) -> None:
        if self._network.keychain.is_token_refused:
            raise HttpError(503, "most placers refuse the gateway's credentials; install its current files")

    def _get_config(self) -> ServerConfig:
        self._check_own_token()  # a client's token may be valid, so 401 would be wrong
        return self._network.keychain.get_config()

    def _adopt_epoch(self, record: EpochRecord) -> None:
        self._inputs.update_pipelines({entry.name for entry in record.epoch.deployments})
        self._epoch_number = record.epoch.number
        self._has_epoch.set()
        self._metrics.epoch.set(record.epoch.number)

    def _create_application(self) -> web.Application:
        ingest = IngestHandlers(self._inputs, self._config.limits)
        post_readings = self._require_connectors(ingest.post_readings)
        as_producer = partial(require_role, self._config, Role.PRODUCER)
        as_reader = partial(require_role, self._config, Role.READER)
        # aiohttp would decompress on the event loop, even the body of a request that is refused.
        application = web.Application(handler_args={"auto_decompress": False, "read_bufsize": MEBIBYTE})
        application.middlewares.append(convert_routing_errors)
        application.on_response_prepare.append(self._count_response)
        prefix = "/v1/pipelines/{pipeline}"
        application.add_routes(
            [
                web.post(f"{prefix}/readings", as_producer(self._require_epoch(post_readings))),
                web.post(f"{prefix}/watermark", as_producer(self._require_epoch(ingest.post_watermark))),
                web.get(STREAM_PATH, as_reader(self._require_epoch(self._stream_results)), allow_head=False),
                web.get(ARCHIVE_PATH, as_reader(self._forward_request), allow_head=False),
                web.get("/healthz", self._get_health),
                web.get("/metrics", self._get_metrics),
            ]
        )
        return application

    async def _stream_results(self, request: web.Request) -> web.StreamResponse:
        return await self._forward_request(request, self._epoch_number)

    async def _forward_request(self, request: web.Request, epoch_number: int = 0) -> web.StreamResponse:
        def check_access() -> None:
            with suppress(HttpError):
                if Role.READER in find_request_roles(self._config, request):
                    return
            raise ConnectionAbortedError("the reader's token is no longer accepted")

        return await self._outputs.forward_request(request, epoch_number, check_access)

    def _require_epoch(self, handler: Handler) -> Handler:
        async def handle_if_ready(request: web.Request) -> web.StreamResponse:
            if not self._epoch_number:  # it normally follows the first connection within milliseconds
                with suppress(TimeoutError):
                    await asyncio.wait_for(self._has_epoch.wait(), OPEN_TIMEOUT_S)
            self._check_epoch()
            return await handler(request)

        return handle_if_ready

    def _require_connectors(self, handler: Handler) -> Handler:
        async def handle_if_known(request: web.Request) -> web.StreamResponse:
            if not await self._connectors.definitions.wait_until_current():
                raise HttpError(503, "the gateway has not yet received the connectors, which may map this request")
            return await handler(request)

        return handle_if_known

    def _list_problems(self, is_blocking: bool | None = None, includes_samples: bool = True) -> list[str]:
        """`is_blocking` selects those that make the health check fail, or the others."""
        problems = [] if is_blocking is False else self._inputs.list_problems() + self._connectors.list_failures()
        return problems + [
            f"{label} for pipeline {pipeline}: {problem.format_text(includes_samples)}"
            for pipeline, label, problem in self._inputs.list_refusals()
            if is_blocking in (None, problem.is_blocking)
        ]

    def _check_epoch(self) -> None:
        if not self._epoch_number:
            raise HttpError(503, "the gateway has not yet received an epoch from a placer")

    async def _count_response(self, request: web.Request, response: web.StreamResponse) -> None:
        self._metrics.responses.labels(response.status).inc()

    async def _get_health(self, request: web.Request) -> web.Response:
        self._check_own_token()
        self._check_epoch()
        if self._membership.refusal is not None:
            raise HttpError(503, f"the placers do not admit the gateway: {self._membership.refusal}")
        if not self._membership.probe.reaches_majority:
            raise HttpError(503, f"the gateway is cut off: most relays of epoch {self._epoch_number} do not answer")
        if self._outputs.is_unresponsive:
            raise HttpError(503, "the gateway's output process does not answer")
        is_reader = Role.READER in find_request_roles(self._config, request)
        if problems := self._list_problems(True, is_reader):
            raise HttpError(503, f"an input is blocked: {'; '.join(problems)}")
        warnings = self._list_problems(False, is_reader)
        return create_json_response({"epoch": self._epoch_number} | ({"warnings": warnings} if warnings else {}))

    async def _get_metrics(self, request: web.Request) -> web.Response:
        body = await self._outputs.fetch_metrics()
        self._metrics.unusable_inputs.clear()
        for pipeline, label, problem in self._inputs.list_refusals():
            self._metrics.unusable_inputs.labels(pipeline, label, problem.reason).set(1)
        body += await asyncio.to_thread(generate_latest, self._metrics.registry)  # 10,000 devices take 0.1 s
        return web.Response(body=body, headers={"Content-Type": CONTENT_TYPE_LATEST})


def _require_formats(config: GatewayConfig) -> None:
    for entry in config.kafka.inputs if config.kafka else ():
        require_format(entry.format)


def run_gateway(read_config: Callable[[], GatewayConfig]) -> None:
    """Run a gateway until SIGTERM or SIGINT. SIGHUP calls `read_config` again."""
    needs_reload = asyncio.Event()
    signal.signal(signal.SIGHUP, lambda *_: needs_reload.set())  # until the event loop runs
    shared_config = SharedConfig(config := read_config())

    async def reload_on_request(gateway: Gateway) -> None:
        while await needs_reload.wait():
            needs_reload.clear()
            await gateway.reload_config(read_config, shared_config)

    async def serve_gateway(shutdown: asyncio.Event) -> None:
        asyncio.get_running_loop().add_signal_handler(signal.SIGHUP, needs_reload.set)
        assert sidecar.supervisor is not None
        asyncio.get_running_loop().add_reader(sidecar.supervisor.sentinel, shutdown.set)
        metrics = GatewayMetrics()
        async with connect(config) as client, connect_outputs(sidecar, metrics) as outputs:
            if config.cluster and not config.joins_cluster:
                logger.warning("the token lacks the gateway role, so `cluster` is ignored and this is no member")
            network = client.create_network(Role.GATEWAY if config.joins_cluster else None)
            if not config.joins_cluster:  # so that a restart keeps the sources, and needs no placer
                network.keychain = Keychain(config, identity=read_identity(config.listen))
            membership = Membership(config, network)
            gateway = Gateway(config, client, metrics, outputs, membership, network)
            driver = client.create_driver(network, membership, membership.probe.follower)
            if membership.is_enabled:
                await network.listen(config.get_peer_listen(), config.get_advertised_host())
            with driver.run_node():
                await gateway.serve_requests(shutdown, partial(reload_on_request, gateway))

    name = config.name or "gateway"
    with fork_sidecars({f"{name}-outputs": partial(create_output_application, shared_config)}, {}) as [sidecar]:
        _require_formats(config)  # reports a missing extra at the start
        load_kernels()
        gc.set_threshold(700, 10, 100)  # with 19,000 devices, a full collection stalls the event loop for 0.1 s
        run_process(name, serve_gateway)
