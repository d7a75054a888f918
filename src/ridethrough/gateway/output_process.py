"""Runs a gateway's subscriptions, sinks and result handlers in a sidecar, where they cannot slow or stop its inputs.

The gateway forwards requests for results to that process over loopback. See journal/gateway-full-rate.md.
"""

import asyncio
import logging
import os
import signal
import sys
from collections.abc import Sequence
from contextlib import ExitStack
from functools import partial
from typing import TYPE_CHECKING, NamedTuple

import msgspec
from aiohttp import web
from msgspec.structs import astuple
from prometheus_client import generate_latest

from ridethrough.client.connection import Client
from ridethrough.gateway.config import GatewayConfig
from ridethrough.gateway.extras import require_extra
from ridethrough.gateway.http_errors import HttpError
from ridethrough.gateway.inputs import OPEN_TIMEOUT_S
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.reloading import ReloadRequest, SharedConfig
from ridethrough.gateway.results import OutputKey, ResultHub, ResultSink
from ridethrough.gateway.retry import run_with_retries
from ridethrough.gateway.sinks.archive import PipelineTiming
from ridethrough.gateway.sinks.archive_sink import MAX_COMMIT_DELAY_S, ArchiveSink
from ridethrough.gateway.sinks.http.proxy import (
    EPOCH_HEADER,
    ERROR_COUNTS_HEADER,
    PROCESS_ID_PATH,
    RELOAD_PATH,
    START_PATH,
    STOP_PATH,
)
from ridethrough.gateway.sinks.http.results import ARCHIVE_PATH, STREAM_PATH, ResultHandlers
from ridethrough.gateway.sinks.webhook import FLUSH_TIMEOUT_S, AlarmNotifier
from ridethrough.model.documents.messages import quote_value
from ridethrough.model.errors import RidethroughError
from ridethrough.model.pipeline import ALARM_OUTPUT
from ridethrough.transport.http import Handler

if TYPE_CHECKING:
    from ridethrough.gateway.sinks.kafka.sink import KafkaSink

logger = logging.getLogger(__name__)


_REOPEN_DELAY_S = 10.0
_FLUSH_TIMEOUT_S = 15.0


def create_output_application(shared_config: SharedConfig, shutdown: asyncio.Event) -> web.Application:
    """If a sink cannot be opened, every request gets its error until the sidecar restarts."""
    for signal_number in (signal.SIGINT, signal.SIGTERM):  # sent to the process group; the gateway requests the stop
        asyncio.get_running_loop().add_signal_handler(signal_number, lambda: None)
    try:
        return _OutputServer(config := shared_config.read_config(), Client(config)).create_application()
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


class _Writer(NamedTuple):
    task: asyncio.Task[None]
    stop: asyncio.Event


class _OutputServer:
    def __init__(self, config: GatewayConfig, client: Client) -> None:
        self._config = config
        self._client = client
        self._metrics = GatewayMetrics()
        self._topics, self._archive = _create_kafka_sinks(config, self._metrics), self._create_archive(config)
        subscribe = partial(client.subscribe, min_coverage=config.min_coverage)
        self._hub = ResultHub(subscribe, list(self._topics.values()), self._metrics, self._archive)
        self._handlers = ResultHandlers(self._hub, config.archive, self._metrics, client.read_time)
        self._notifier = AlarmNotifier(config, client, self._metrics)
        self._followers: dict[str, asyncio.Task[None]] = {}  # by pipeline
        self._epoch_number = 0
        self._epoch_changed = asyncio.Event()
        self._absent_names: list[str] = []
        self._change_lock = asyncio.Lock()  # of a reload and of the stop
        self._watcher = asyncio.create_task(run_with_retries("epochs", self._follow_epochs, self._metrics))
        self._writers: dict[ResultSink, _Writer] = {}
        self._start_writers()

    def _create_archive(self, config: GatewayConfig) -> ArchiveSink | None:
        return None if config.archive is None else ArchiveSink(config.archive, self._metrics, self._read_fleet_time)

    def _start_writers(self) -> None:
        for sink in (self._archive, *self._topics.values()):
            if sink is not None and sink not in self._writers:
                work = run_with_retries(sink.name, sink.write_results, self._metrics, stop := asyncio.Event())
                self._writers[sink] = _Writer(asyncio.create_task(work), stop)

    async def _stop_writers(self, sinks: Sequence[ResultSink], timeout_s: float) -> None:
        """Let `sinks` make their last attempts, for at most `timeout_s`."""
        for sink in sinks:
            self._writers[sink].stop.set()
            sink.request_stop()
        if sinks:
            await asyncio.wait([self._writers[sink].task for sink in sinks], timeout=timeout_s)

    async def _stop_archive(self) -> None:
        """It passes its results to the other sinks, in its current and its last attempt."""
        await self._stop_writers([self._archive] if self._archive else [], 2.5 * MAX_COMMIT_DELAY_S)

    async def _flush_sinks(self, request: web.Request) -> web.Response:
        """End the subscriptions, and write the queued results. Raise RidethroughError if any remains."""
        async with self._change_lock:
            self._watcher.cancel()
            self._hub.close_subscriptions()
            closing = asyncio.create_task(self._notifier.close())
            await self._stop_archive()
            await self._stop_writers(list(self._writers), _FLUSH_TIMEOUT_S)
            await asyncio.wait([self._watcher, closing], timeout=FLUSH_TIMEOUT_S)
        if losses := [f"{sink.pending_count} for sink {sink.name}" for sink in self._writers if sink.pending_count]:
            raise RidethroughError(f"stopped and lost results that could not be written: {', '.join(losses)}")
        return web.Response()

    async def _reload_config(self, request: web.Request) -> web.Response:
        """Every new sink is checked before any is replaced. One that remains keeps its queued results."""
        config, has_new_credentials = astuple(msgspec.json.decode(await request.read(), type=ReloadRequest))
        async with self._change_lock:
            topics = await asyncio.to_thread(_create_kafka_sinks, config, self._metrics)
            if config.archive != self._config.archive:
                if archive := self._create_archive(config):
                    await archive.check_configuration()
                await self._replace_archive(archive)
            for topic in topics.keys() & self._topics.keys():
                self._topics[topic].adopt_settings(topics[topic], has_new_credentials)
                topics[topic] = self._topics[topic]
            removed = [sink for topic, sink in self._topics.items() if topic not in topics]
            self._config, self._topics, self._handlers.archive = config, topics, config.archive
            self._client.replace_credentials(config)
            self._hub.set_sinks(list(topics.values()), self._archive)
            self._start_writers()
            self._notifier.set_webhooks(config)
            self._report_absent_names()
        await self._remove_sinks(removed)
        return web.Response()

    async def _replace_archive(self, archive: ArchiveSink | None) -> None:
        with self._hub.pause_results():
            await self._stop_archive()
            if self._archive is not None:
                self._writers.pop(self._archive).task.cancel()
                self._archive.hand_over_results(archive)
            if archive is not None:
                archive.update_timings(self._hub.timings)
            self._archive = archive
            self._hub.set_sinks(list(self._topics.values()), archive)

    async def _remove_sinks(self, sinks: Sequence[ResultSink]) -> None:
        await self._stop_writers(sinks, _FLUSH_TIMEOUT_S)
        for sink in sinks:
            self._writers.pop(sink).task.cancel()
            if sink.pending_count:
                self._metrics.sink_results.labels(sink.name, "lost").inc(sink.pending_count)
                logger.error("a removed sink has lost its queued results", extra={"count": sink.pending_count})

    def _report_absent_names(self) -> None:
        previous, self._absent_names = self._absent_names, list_absent_names(self._config, self._hub.deployed_outputs)
        if self._absent_names and self._absent_names != previous:
            logger.warning("configured pipelines or outputs are not deployed", extra={"names": self._absent_names[:20]})

    async def _confirm_start(self, request: web.Request) -> web.Response:
        if self._archive is not None:
            await self._archive.check_configuration()
        return web.Response()

    def _read_fleet_time(self) -> float | None:
        return self._client.read_time() if self._client.clock.is_synchronized else None

    async def _follow_epochs(self) -> None:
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
            self._report_absent_names()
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
        results, application = self._handlers, web.Application(client_max_size=sys.maxsize)
        application.router.add_post(RELOAD_PATH, self._reload_config)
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


def _create_kafka_sinks(config: GatewayConfig, metrics: GatewayMetrics) -> dict[str, "KafkaSink"]:
    """Return the sink of each topic."""
    if config.kafka is None:
        return {}
    require_extra("confluent_kafka", "kafka")
    from ridethrough.gateway.connectors.kafka.clients import build_properties, check_properties, create_consumer
    from ridethrough.gateway.sinks.kafka.sink import KafkaSink

    properties = build_properties(config.kafka, config.allow_plaintext, metrics)
    if config.kafka.inputs or not config.kafka.outputs:  # the properties are for pinned or placed inputs
        check_properties(create_consumer, properties)
    topic_outputs: dict[str, set[OutputKey]] = {}
    for output in config.kafka.outputs:
        topic_outputs.setdefault(output.topic, set()).add((output.pipeline, output.output))
    directory = config.archive.data_directory if config.archive else None
    return {
        topic: KafkaSink(topic, outputs, properties, metrics, directory, config.kafka.transactional_id)
        for topic, outputs in topic_outputs.items()
    }
