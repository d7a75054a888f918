"""Runs a gateway's subscriptions, sinks and result handlers in a sidecar, where they cannot slow or stop its inputs.

The gateway forwards requests for results to that process over loopback. See journal/gateway-full-rate.md.
"""

import asyncio
import logging
import os
import signal
from contextlib import ExitStack
from functools import partial

import msgspec
from aiohttp import web
from prometheus_client import generate_latest

from ridethrough.client.connection import Client
from ridethrough.gateway.config import GatewayConfig
from ridethrough.gateway.extras import require_extra
from ridethrough.gateway.http_errors import HttpError
from ridethrough.gateway.inputs import OPEN_TIMEOUT_S
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.results import OutputKey, ResultHub, ResultSink
from ridethrough.gateway.retry import run_with_retries
from ridethrough.gateway.sinks.archive import PipelineTiming
from ridethrough.gateway.sinks.archive_sink import MAX_COMMIT_DELAY_S, ArchiveSink
from ridethrough.gateway.sinks.http.proxy import (
    EPOCH_HEADER,
    ERROR_COUNTS_HEADER,
    PROCESS_ID_PATH,
    START_PATH,
    STOP_PATH,
)
from ridethrough.gateway.sinks.http.results import ARCHIVE_PATH, STREAM_PATH, ResultHandlers
from ridethrough.gateway.sinks.webhook import AlarmNotifier
from ridethrough.model.documents.messages import quote_value
from ridethrough.model.errors import RidethroughError
from ridethrough.model.pipeline import ALARM_OUTPUT
from ridethrough.transport.http import Handler

logger = logging.getLogger(__name__)


_REOPEN_DELAY_S = 10.0
_FLUSH_TIMEOUT_S = 15.0


def create_output_application(config: GatewayConfig, shutdown: asyncio.Event) -> web.Application:
    """If a sink cannot be opened, every request gets its error until the sidecar restarts."""
    for signal_number in (signal.SIGINT, signal.SIGTERM):  # sent to the process group; the gateway requests the stop
        asyncio.get_running_loop().add_signal_handler(signal_number, lambda: None)
    try:
        return _OutputServer(config, Client(config)).create_application()
    except RidethroughError as error:
        logger.error("cannot open an output", extra={"error": error})
        asyncio.get_running_loop().call_later(_REOPEN_DELAY_S, shutdown.set)
        application = web.Application()
        application.router.add_route("*", "/{path:.*}", partial(_raise_error, error))
        return application


def list_absent_names(config: GatewayConfig, deployed_outputs: set[OutputKey]) -> list[str]:
    """Return each PIPELINE and PIPELINE/OUTPUT of `config` that is not deployed, and so may be misspelled."""
    names = {pmu.pipeline for pmu in config.pmus}.union((config.archive and config.archive.outputs) or ())
    if config.kafka is not None:
        names.update(entry.pipeline for entry in config.kafka.inputs)
        names.update(f"{entry.pipeline}/{entry.output}" for entry in config.kafka.outputs)
    return sorted(names.difference(map("/".join, deployed_outputs), (pipeline for pipeline, _ in deployed_outputs)))


async def _raise_error(error: RidethroughError, request: web.Request) -> web.Response:
    raise error


async def _get_process_id(request: web.Request) -> web.Response:
    return web.Response(text=str(os.getpid()))


class _OutputServer:
    def __init__(self, config: GatewayConfig, client: Client) -> None:
        self._config = config
        self._client = client
        self._metrics = GatewayMetrics()
        sinks = _create_kafka_sinks(config, self._metrics)
        archive = None if config.archive is None else ArchiveSink(config.archive, self._metrics, self._read_fleet_time)
        self._archive = archive
        self._sinks: list[ResultSink] = [archive, *sinks] if archive else sinks
        subscribe = partial(client.subscribe, min_coverage=config.min_coverage)
        self._hub = ResultHub(subscribe, sinks, self._metrics, archive)
        self._notifier = AlarmNotifier(config, client, self._metrics)
        self._followers: dict[str, asyncio.Task[None]] = {}  # by pipeline
        self._epoch_number = 0
        self._epoch_changed = asyncio.Event()
        self._stops = [asyncio.Event() for _ in self._sinks]
        self._watcher = asyncio.create_task(run_with_retries("epochs", self._follow_epochs, self._metrics))
        self._writers = [
            asyncio.create_task(run_with_retries(sink.name, sink.write_results, self._metrics, stop))
            for sink, stop in zip(self._sinks, self._stops, strict=True)
        ]

    async def _flush_sinks(self, request: web.Request) -> web.Response:
        """End the subscriptions, and write the queued results. Raise RidethroughError if any remains."""
        self._watcher.cancel()
        self._hub.close_subscriptions()
        closing = asyncio.create_task(self._notifier.close())
        for sink, stop, writer in zip(self._sinks, self._stops, self._writers, strict=True):
            stop.set()
            sink.request_stop()
            if sink is self._archive:  # it passes its results to the other sinks, in its current and its last attempt
                await asyncio.wait([writer], timeout=2.5 * MAX_COMMIT_DELAY_S)
        await asyncio.wait([self._watcher, closing, *self._writers], timeout=_FLUSH_TIMEOUT_S)
        if losses := [f"{sink.pending_count} for sink {sink.name}" for sink in self._sinks if sink.pending_count]:
            raise RidethroughError(f"stopped and lost results that could not be written: {', '.join(losses)}")
        return web.Response()

    async def _confirm_start(self, request: web.Request) -> web.Response:
        if self._archive is not None:
            await self._archive.check_configuration()
        return web.Response()

    def _read_fleet_time(self) -> float | None:
        return self._client.read_time() if self._client.clock.is_synchronized else None

    async def _follow_epochs(self) -> None:
        absent_names: list[str] = []
        async for record in self._client.watch_epochs(probes_relays=True):
            graphs = {entry.name: record.graphs[entry.graph_digest] for entry in record.epoch.deployments}
            self._hub.timings = {
                name: PipelineTiming(item.window_ms, item.deadline_ms) for name, item in graphs.items()
            }
            if self._archive is not None:
                self._archive.update_timings(self._hub.timings)
            outputs = {(name, output) for name, graph in graphs.items() for output in graph.outputs}
            self._hub.update_outputs({key for key in outputs if key[1] != ALARM_OUTPUT})
            self._notifier.update_pipelines({name for name, output in outputs if output == ALARM_OUTPUT})
            previous_names, absent_names = absent_names, list_absent_names(self._config, self._hub.deployed_outputs)
            if absent_names and absent_names != previous_names:
                logger.warning("configured pipelines or outputs are not deployed", extra={"names": absent_names[:20]})
            for name in self._followers.keys() - graphs.keys():
                self._followers.pop(name).cancel()
            for name in graphs.keys() - self._followers.keys():
                self._followers[name] = asyncio.create_task(self._follow_pipeline(name))
            self._epoch_number = record.epoch.number
            self._epoch_changed.set()
            self._epoch_changed.clear()

    async def _follow_pipeline(self, name: str) -> None:
        """Keep a subscriber ready for the first reader, and replace it after an error such as a refused token."""
        with ExitStack() as stack:
            while True:
                with stack.pop_all():  # the previous block ends after the next has begun
                    stack.enter_context(self._client.prepare_subscriptions(name))
                await asyncio.sleep(_REOPEN_DELAY_S)

    async def _handle_if_subscribed(self, handler: Handler, request: web.Request) -> web.StreamResponse:
        if (name := request.match_info["pipeline"]) in self._followers:
            try:
                with self._client.prepare_subscriptions(name) as subscriber:
                    await asyncio.wait_for(subscriber.wait_until_connected(), OPEN_TIMEOUT_S)
            except (RidethroughError, TimeoutError) as error:
                cause = str(error) or f"no placer sent its source list within {OPEN_TIMEOUT_S:g} s"
                raise HttpError(503, f"the gateway cannot subscribe to pipeline {quote_value(name)}: {cause}") from None
        return await handler(request)

    def create_application(self) -> web.Application:
        results = ResultHandlers(self._hub, self._config.archive, self._metrics, self._client.read_time)
        application = web.Application()
        application.add_routes([web.post(START_PATH, self._confirm_start), web.post(STOP_PATH, self._flush_sinks)])
        application.router.add_get(PROCESS_ID_PATH, _get_process_id)
        application.router.add_get("/metrics", self._get_metrics)
        stream_results = partial(self._handle_if_subscribed, results.stream_results)
        for path, handler in ((STREAM_PATH, stream_results), (ARCHIVE_PATH, results.query_archive)):
            application.router.add_get(path, partial(self._handle_in_epoch, handler))
        return application

    async def _handle_in_epoch(self, handler: Handler, request: web.Request) -> web.StreamResponse:
        """Wait for the parent's epoch, so that a pipeline whose readings it accepts has its outputs here."""
        epoch_number = int(request.headers[EPOCH_HEADER])
        try:
            async with asyncio.timeout(OPEN_TIMEOUT_S):
                while self._epoch_number < epoch_number:
                    await self._epoch_changed.wait()
        except TimeoutError:
            raise HttpError(503, f"the gateway's output process has not yet received epoch {epoch_number}") from None
        return await handler(request)

    async def _get_metrics(self, request: web.Request) -> web.Response:
        body = await asyncio.to_thread(generate_latest, self._metrics.output_registry)
        error_counts = msgspec.json.encode(self._metrics.take_error_counts()).decode()
        return web.Response(body=body, headers={ERROR_COUNTS_HEADER: error_counts})


def _create_kafka_sinks(config: GatewayConfig, metrics: GatewayMetrics) -> list[ResultSink]:
    if config.kafka is None:
        return []
    require_extra("confluent_kafka", "kafka")
    from ridethrough.gateway.connectors.kafka.clients import build_properties, check_properties, create_consumer
    from ridethrough.gateway.sinks.kafka.sink import KafkaSink

    properties = build_properties(config.kafka, config.allow_plaintext, metrics)
    if config.kafka.inputs:
        check_properties(create_consumer, properties)
    topic_outputs: dict[str, set[OutputKey]] = {}
    for output in config.kafka.outputs:
        topic_outputs.setdefault(output.topic, set()).add((output.pipeline, output.output))
    directory = config.archive.data_directory if config.archive else None
    return [KafkaSink(topic, outputs, properties, metrics, directory) for topic, outputs in topic_outputs.items()]
