"""Opens and closes each pipeline's producer as the pipeline is deployed and undeployed."""

import asyncio
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

from ridethrough.client.connection import Client
from ridethrough.gateway.config import GatewayConfig
from ridethrough.gateway.connectors.http.forwarder import Forwarder
from ridethrough.gateway.connectors.http.health import LABEL as HTTP_LABEL
from ridethrough.gateway.connectors.http.submission import HttpInput
from ridethrough.gateway.early_readings import EarlyReadingRecord, find_default_path
from ridethrough.gateway.http_errors import HttpError
from ridethrough.gateway.ingest import IngestContext, PipelineInput
from ridethrough.gateway.input_health import Problem
from ridethrough.gateway.membership import Membership
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.overload import OverloadController, read_busy_seconds
from ridethrough.gateway.retry import run_with_retries
from ridethrough.gateway.shedding import Shedder, has_catching_up_stream
from ridethrough.model.documents.messages import quote_value
from ridethrough.transport.node import Link
from ridethrough.transport.tcp import TcpNetwork

OPEN_TIMEOUT_S = 5.0
_CHECK_INTERVAL_S = 1.0
_REGISTRATION_POLL_INTERVAL_S, _MAX_REGISTRATION_POLL_COUNT = 0.005, 100


@dataclass
class _Entry:
    task: asyncio.Task[None]
    opened: asyncio.Event = field(default_factory=asyncio.Event)
    http: HttpInput | None = None
    start_time: float = field(default_factory=time.monotonic)
    attempt_count: int = 0  # to open `http`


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
        self.on_pipelines: Callable[[list[PipelineInput]], None] = lambda _: None  # gets the open ones at each change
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
        self.set_pinned_inputs(config)

    def set_pinned_inputs(self, config: GatewayConfig) -> None:
        kafka_inputs = config.kafka.inputs if config.kafka else ()
        self._configured_names = {pmu.pipeline for pmu in config.pmus} | {entry.pipeline for entry in kafka_inputs}
        for name in filter(self._is_required, self._start_times):
            self._start_input(name)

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
            await asyncio.sleep(interval_s := controller.interval_s)
            may_admit = not has_catching_up_stream(self.list_pipelines())
            controller.close_interval(read_busy_seconds(), time.monotonic(), shedder.admitted_share, may_admit)
            shedder.apply_budget(self.list_pipelines(), controller.budget, controller.capacity, interval_s)

    def find_link(self, owner: int) -> Link | None:
        """Return the connection to another member gateway."""
        return self._forwarder.find_link(owner)

    def list_pipelines(self) -> list[PipelineInput]:
        return [entry.http.pipeline for entry in self._entries.values() if entry.http]

    def list_problems(self) -> list[str]:
        """Describe each input that is blocked or cannot open."""
        problems, limit = [], time.monotonic() - OPEN_TIMEOUT_S
        if self._forwarder.is_partitioned():
            problems.append("HTTP: the gateway cannot reach the owners of the sources")
        for name, entry in self._entries.items():
            if entry.http is not None:
                problems += [f"{label}: {text}" for label, text in entry.http.pipeline.problems.items() if text]
            elif self._is_required(name) and (entry.attempt_count > 1 or entry.start_time < limit):
                problems.append(f"pipeline {quote_value(name)}: its producer cannot open")
        return problems

    def list_refusals(self) -> list[tuple[str, str, Problem]]:
        """Return the pipeline, the label and the problem of each input that drops or refuses most of what it gets."""
        for http in filter(None, (entry.http for entry in self._entries.values())):
            http.pipeline.refusals.set_problem(HTTP_LABEL, http.health.describe_problem(time.monotonic()))
        return [(item.name, *entry) for item in self.list_pipelines() for entry in item.refusals.problems.items()]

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
        async with opening as producer:
            for _ in range(_MAX_REGISTRATION_POLL_COUNT):  # until then, first readings would be `not_owner`
                if producer.core.claims.is_optimistic:
                    break
                await asyncio.sleep(_REGISTRATION_POLL_INTERVAL_S)
            pipeline = PipelineInput(name, producer, self._context, self._start_times[name])
            entry.http = http = HttpInput(pipeline, self._membership, self._forwarder, self._network)
            entry.opened.set()
            try:
                self.on_pipelines(self.list_pipelines())
                while True:
                    await asyncio.sleep(_CHECK_INTERVAL_S)
                    await producer.advance_watermark(0, [])  # changes nothing, but raises if the producer has failed
            finally:
                entry.http = None
                self.on_pipelines(self.list_pipelines())
                http.close()
                if name in self._start_times:  # the unsealed readings are lost
                    self._start_times[name] = pipeline.read_time_ns()
                entry.opened.clear()
