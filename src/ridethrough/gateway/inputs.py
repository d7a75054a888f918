"""Opens and closes each pipeline's producer and configured adapters as the pipeline is deployed and undeployed."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

from ridethrough.client.connection import Client
from ridethrough.gateway.config import GatewayConfig
from ridethrough.gateway.connectors.c37118.adapter import receive_pmu_streams
from ridethrough.gateway.connectors.c37118.standby import StandbyMonitor
from ridethrough.gateway.connectors.http.forwarder import Forwarder
from ridethrough.gateway.connectors.http.submission import HttpInput
from ridethrough.gateway.early_readings import EarlyReadingRecord, find_default_path
from ridethrough.gateway.http_errors import HttpError
from ridethrough.gateway.ingest import IngestContext, PipelineInput
from ridethrough.gateway.membership import Membership
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.overload import INTERVAL_S, OverloadController, read_busy_seconds
from ridethrough.gateway.retry import run_with_retries
from ridethrough.gateway.shedding import Shedder
from ridethrough.model.connectors import KafkaConnector
from ridethrough.model.documents.messages import quote_value
from ridethrough.transport.tcp import TcpNetwork

OPEN_TIMEOUT_S = 5.0
_CHECK_INTERVAL_S = 1.0
_REGISTRATION_POLL_INTERVAL_S, _MAX_REGISTRATION_POLL_COUNT = 0.005, 100
_RECOVERY_TIME_S = 2.0  # an adapter that runs for this long has recovered from its failures


@dataclass
class _Entry:
    task: asyncio.Task[None]
    opened: asyncio.Event = field(default_factory=asyncio.Event)
    http: HttpInput | None = None
    start_time: float = field(default_factory=time.monotonic)
    attempt_count: int = 0  # to open `http`
    failure_times: dict[str, float] = field(default_factory=dict)  # since when each adapter keeps failing

    async def run_adapter(self, label: str, run: Callable[[], Awaitable[None]]) -> None:
        timer = asyncio.get_running_loop().call_later(_RECOVERY_TIME_S, self.failure_times.pop, label, None)
        try:
            await run()
        finally:
            timer.cancel()
            self.failure_times.setdefault(label, time.monotonic())


class InputRegistry:
    def __init__(
        self,
        client: Client,
        config: GatewayConfig,
        metrics: GatewayMetrics,
        membership: Membership,
        network: TcpNetwork,
    ) -> None:
        """`network` drives `membership`."""
        self._client = client
        self._membership, self._network = membership, network
        membership.forwarder = self._forwarder = Forwarder(membership)
        self._config = config
        self._metrics = metrics
        self._start_times: dict[str, int] = {}  # of the deployed pipelines; see `PipelineInput.start_ns`
        early_readings = EarlyReadingRecord(find_default_path(config.listen))
        overload = OverloadController(read_busy_seconds(), time.monotonic())
        self._context = IngestContext(config, metrics, client.read_time, early_readings, overload)
        self._entries: dict[str, _Entry] = {}
        kafka_inputs = config.kafka.inputs if config.kafka else ()
        self._configured_names = {pmu.pipeline for pmu in config.pmus} | {entry.pipeline for entry in kafka_inputs}

    def update_pipelines(self, deployed_names: set[str]) -> list[asyncio.Task[None]]:
        """Adopt the deployed pipelines, and return the cancelled tasks of the others."""
        now_ns = int(self._client.read_time() * 1e9)
        self._start_times = {name: self._start_times.get(name, now_ns) for name in deployed_names}
        tasks = [self._entries.pop(name).task for name in self._entries.keys() - deployed_names]
        for task in tasks:
            task.cancel()
        for name in filter(self._is_required, deployed_names):
            self._start_input(name)
        return tasks

    async def open_input(self, name: str) -> HttpInput:
        if name not in self._start_times:
            raise HttpError(404, f"pipeline {quote_value(name)} is not deployed")
        entry = self._start_input(name)
        if entry.http is None:
            with suppress(TimeoutError):
                await asyncio.wait_for(entry.opened.wait(), OPEN_TIMEOUT_S)
        if entry.http is None:
            raise HttpError(503, f"no placer sent the source list of {quote_value(name)} within {OPEN_TIMEOUT_S:g} s")
        return entry.http

    async def control_overload(self) -> None:
        """Adjust the shed sources of all pipelines to the load, until cancelled."""
        controller, shedder = self._context.overload, Shedder()
        while True:
            await asyncio.sleep(INTERVAL_S)
            controller.close_interval(read_busy_seconds(), time.monotonic(), shedder.admitted_share)
            shedder.apply_budget(self.list_pipelines(), controller.budget)

    def list_pipelines(self) -> list[PipelineInput]:
        return [entry.http.pipeline for entry in self._entries.values() if entry.http]

    def list_problems(self) -> list[str]:
        """Describe each input that is blocked, cannot open or keeps failing."""
        problems, limit = [], time.monotonic() - OPEN_TIMEOUT_S
        if self._forwarder.is_partitioned():
            problems.append("HTTP: the gateway cannot reach the owners of the sources")
        for name, entry in self._entries.items():
            if entry.http is not None:
                problems += [f"{label}: {text}" for label, text in entry.http.pipeline.problems.items() if text]
                problems += [f"{label}: keeps failing" for label, since in entry.failure_times.items() if since < limit]
            elif self._is_required(name) and (entry.attempt_count > 1 or entry.start_time < limit):
                problems.append(f"pipeline {quote_value(name)}: its producer cannot open")
        return problems

    def _is_required(self, name: str) -> bool:
        """A member can own a shard of any pipeline. Another gateway opens an HTTP input at its first request."""
        return self._membership.is_enabled or name in self._configured_names

    def _start_input(self, name: str) -> _Entry:
        if name not in self._entries:
            service = run_with_retries("producer", partial(self._run_input, name), self._metrics)
            self._entries[name] = _Entry(asyncio.create_task(service))
        return self._entries[name]

    async def _run_input(self, name: str) -> None:
        config, entry = self._config, self._entries[name]
        opening = self._client.producer(
            name, config.allowed_lateness_ms, config.max_lead_ms, owner=self._membership.owner
        )
        entry.attempt_count += 1
        async with opening as producer, asyncio.TaskGroup() as tasks:
            for _ in range(_MAX_REGISTRATION_POLL_COUNT):  # until then, first readings would be `not_owner`
                if producer.core.claims.is_optimistic:
                    break
                await asyncio.sleep(_REGISTRATION_POLL_INTERVAL_S)
            pipeline = PipelineInput(name, producer, self._context, self._start_times[name])
            entry.http = http = HttpInput(pipeline, self._membership, self._forwarder, self._network)
            entry.opened.set()
            entry.failure_times.clear()
            for adapter, label, run in self._create_adapters(name, pipeline):
                tasks.create_task(run_with_retries(adapter, partial(entry.run_adapter, label, run), self._metrics))
            try:
                while True:
                    await asyncio.sleep(_CHECK_INTERVAL_S)
                    await producer.advance_watermark(0, [])  # changes nothing, but raises if the producer has failed
            finally:
                entry.http = None
                http.close()
                if name in self._start_times:  # the unsealed readings are lost
                    self._start_times[name] = pipeline.read_time_ns()
                entry.opened.clear()

    def _create_adapters(
        self, name: str, pipeline: PipelineInput
    ) -> Iterator[tuple[str, str, Callable[[], Awaitable[None]]]]:
        """Yield each adapter's metric label, its description and its function."""
        if pmus := [pmu for pmu in self._config.pmus if pmu.pipeline == name]:
            probe = self._membership.probe
            standby = StandbyMonitor(pipeline, self._client.subscribe, lambda: probe.reaches_majority, self._metrics)
            yield "c37118", "C37.118.2", partial(receive_pmu_streams, pipeline, pmus, standby, self._metrics)
        if self._config.kafka is not None:
            from ridethrough.gateway.connectors.kafka.clients import build_properties
            from ridethrough.gateway.connectors.kafka.reader import TopicReader

            properties = build_properties(self._config.kafka, self._config.allow_plaintext, self._metrics)
            for entry in self._config.kafka.inputs:
                if entry.pipeline == name:
                    inputs = self._config.kafka.inputs
                    settings = KafkaConnector(
                        name=entry.topic,
                        brokers=self._config.kafka.brokers,
                        topic=entry.topic,
                        format=entry.format,
                        mapping=entry.mapping,
                        pipelines=tuple(other.pipeline for other in inputs if other.topic == entry.topic),
                    )
                    (reader := TopicReader(settings, properties, self._metrics)).set_pipelines([pipeline])
                    yield "kafka", f"Kafka topic {entry.topic}", reader.run
