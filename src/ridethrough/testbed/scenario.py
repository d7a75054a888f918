"""Runs a scenario: starts a cluster, deploys, sends load, injects faults, checks the history and stops."""

import asyncio
import contextlib
import dataclasses
import math
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Self

import msgspec

from ridethrough.model.config import ClientConfig, Role, load_config
from ridethrough.model.data.result import Result
from ridethrough.model.documents.validation import validate_deployment, validate_scenario
from ridethrough.model.errors import InvalidInputError, RidethroughError
from ridethrough.model.inventory import Inventory
from ridethrough.model.pipeline import Pipeline
from ridethrough.model.scenario import ADMIN_ACTIONS, Action, Scenario, TimelineEvent
from ridethrough.testbed.cluster import ClusterOptions, LocalCluster, ProgressCallback
from ridethrough.testbed.cpu_usage import CpuSample, compute_usage, sample_cpu_times
from ridethrough.testbed.history.files import HistoryWriter
from ridethrough.testbed.history.observation import describe_inventory, record_request
from ridethrough.testbed.history.recorder import RecorderConfig, run_recorder
from ridethrough.testbed.history.report import Promise, Violation
from ridethrough.testbed.hosting.topology import NodeKind, NodeSpec
from ridethrough.testbed.ingest import build_connectors, build_kafka_document, select_gateways, validate_ingest
from ridethrough.testbed.injector import Injector
from ridethrough.testbed.load.generator import GeneratorConfig, choose_process_count, run_generator
from ridethrough.testbed.load.kinds import IngestKind
from ridethrough.testbed.load.model import LoadModel, PipelineIndex
from ridethrough.testbed.load.profile import LoadProfile
from ridethrough.testbed.report import SUMMARY_SUFFIX, HostSummary, ScenarioReport, Step, check_run, read_summaries
from ridethrough.testbed.timeline import (
    Documents,
    TimelinePlayer,
    compute_event_time,
    load_documents,
    sleep_until,
    validate_static_targets,
)
from ridethrough.testbed.trace.collector import TraceCollector

_CLIENT_TIMEOUT = 120.0  # for a producer or a subscriber to start or stop
_CONNECTION_ALLOWANCE = 0.5  # from the last client's start to the first measured window
_FLEET_DEPLOYMENT_LEAD = 30.0
_FLEET_SHUTDOWN_DELAY = 3.0  # so that no subscriber records this host's shutdown as a failure
_POLL_INTERVAL = 0.05
_CPU_SAMPLE_LEAD = 0.4  # before the first fault, so that reading the process table does not delay it


@dataclass(frozen=True, kw_only=True)
class ScenarioOptions:
    cluster: ClusterOptions = field(default_factory=ClusterOptions)
    load: LoadProfile = field(default_factory=LoadProfile)
    producer_count: int | None = None  # by default from the pipeline's rate; `cluster.producer_clusters` overrides it
    producer_copies: int = 1  # redundant producers of each source
    ingest: IngestKind = "producer"  # any other kind sends through the gateways of `cluster.gateway_clusters`
    kafka_topic: str = ""  # for the ingest `kafka`: HOST:PORT/TOPIC
    min_coverage: float = 1.0
    data_directory: Path | None = None  # keeps the logs and the store; by default temporary
    history_directory: Path | None = None  # by default inside the data directory
    base_directory: Path = Path()  # of the events' `file`
    report_progress: ProgressCallback = lambda _: None
    report_step: Callable[[Step], None] = lambda _: None
    report_result: Callable[[Result], None] | None = None  # receives the first output's results live


async def run_scenario(
    pipeline: Pipeline, inventory: Inventory, scenario: Scenario, options: ScenarioOptions | None = None
) -> ScenarioReport:
    async with ScenarioRun(pipeline, inventory, options, scenario) as run:
        await run.play_scenario(scenario)
        return await run.check_history()


class ScenarioRun:
    """A cluster under load, with a subscriber that records its history. Entering it waits for the first window.

    `scenario` is validated before any process starts. With `options.cluster.fleet`, this is one host's part.
    """

    def __init__(
        self,
        pipeline: Pipeline,
        inventory: Inventory,
        options: ScenarioOptions | None = None,
        scenario: Scenario | None = None,
    ) -> None:
        self._pipeline, self._options = pipeline, options or ScenarioOptions()
        self._timeline = scenario.timeline if scenario else ()
        validate_deployment(pipeline, inventory)
        if scenario is not None:
            validate_scenario(scenario, inventory, self._options.cluster.workers_per_cluster)
        self._documents: Documents = load_documents(self._timeline, self._options.base_directory)
        self._fleet = self._options.cluster.fleet
        self._is_coordinator = self._fleet is None or self._fleet.host_index == len(self._fleet.hosts) - 1
        self._resources = contextlib.AsyncExitStack()
        self._summary = HostSummary(self._options.cluster.host_index, 0.0, 0.0)
        self._is_finished = False
        self._cpu_measurement: asyncio.Task[None] | None = None
        self._profile = self._options.load
        if self._options.ingest == "c37118":
            self._profile = msgspec.structs.replace(self._profile, has_frame_rates=True)
        self._inventory = inventory
        self.cluster = LocalCluster(inventory, self._create_cluster_options(), self._options.data_directory)
        default_directory = self.cluster.directory.path / "history" / time.strftime("%Y%m%dT%H%M%S")
        self.history_directory = (self._options.history_directory or default_directory).absolute()

    @property
    def start_time(self) -> float:
        """The Unix time from which `at_s` and the measurements count."""
        return self._summary.start_time

    async def __aenter__(self) -> Self:
        async with self._resources as resources:
            resources.push_async_callback(self.cluster.stop)
            if self._has_other_history():
                raise InvalidInputError(f"{self.history_directory} holds the history of another run")
            self._options.report_progress("starting the processes")
            await self.cluster.start()
            validate_static_targets(self._timeline, self.cluster.topology)
            self._injector = await resources.enter_async_context(Injector(self.cluster.directory, self._pipeline))
            prefix = f"injector-{self._summary.host_index}"
            self._writer = resources.enter_context(HistoryWriter(self.history_directory, prefix))
            self._player = TimelinePlayer(
                *(self._injector, self._writer, self._documents, self._record_step),
                is_fleet=self._fleet is not None,
                sends_admin_requests=self._is_coordinator,
            )
            self._trace = resources.enter_context(TraceCollector(self.cluster)) if self.cluster.options.trace else None
            await self._deploy_pipeline()
            await self._start_clients()
            self._load_time = time.time()  # after `start_time` on a host that rejoins
            self._first_cpu_sample = asyncio.create_task(self._sample_cpu_times(self.start_time))
            resources.callback(self._first_cpu_sample.cancel)
            if self._options.report_result is not None:
                resources.callback(asyncio.create_task(self._forward_results(self._options.report_result)).cancel)
            self._resources = resources.pop_all()
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self._resources.aclose()

    async def play_scenario(self, scenario: Scenario) -> None:
        """Apply the timeline, and stop the load at `duration_s`. A host that rejoins skips the past events."""
        self._summary.end_time = self.start_time + scenario.duration_s
        self._write_summary()
        skip_before = time.time() if self._fleet else 0.0
        await self._play_events(scenario.timeline, self.start_time, skip_before)
        await self.stop_load(self._summary.end_time)

    async def apply_events(self, *events: TimelineEvent) -> list[Step]:
        """Apply `events`, whose `at_s` counts from now."""
        self._documents.update(load_documents(events, self._options.base_directory))
        step_count = len(self._summary.steps)
        await self._play_events(events, time.time())
        return self._summary.steps[step_count:]

    async def stop_load(self, end_time: float) -> None:
        """Send load until the Unix time `end_time`, and record until the last window is due."""
        self._summary.end_time = end_time
        await self._measure_cores(end_time)
        await sleep_until(end_time)
        self._options.report_progress("waiting for the last window")
        await self._stop_nodes(NodeKind.PRODUCER)
        await sleep_until(self._round_up_to_window(end_time) + self._pipeline.deadline_ms / 1000 + _POLL_INTERVAL)
        await self._stop_nodes(NodeKind.SUBSCRIBER)
        for process_exit in (await self.cluster.get_process_status()).exits:
            self._summary.failures.append(Violation(Promise.HISTORY, process_exit.describe_exit(), time.time()))
        self._write_summary()
        if self._trace is not None:
            await self._trace.save_trace(self.history_directory / self._writer.name, self._summary.usage)
        self._is_finished = True
        if self._fleet is not None:
            await asyncio.sleep(_FLEET_SHUTDOWN_DELAY)

    async def check_history(self) -> ScenarioReport:
        """Stop the load if it still runs, and check everything that was recorded."""
        if not self._is_finished:
            await self.stop_load(time.time())
        self._options.report_progress("checking every result against the readings sent")
        await self.cluster.stop_processes()
        return await asyncio.to_thread(check_run, self.history_directory)

    def _has_other_history(self) -> bool:
        if self._fleet is None:
            return any(self.history_directory.rglob("*.history"))
        return any(summary.start_time != self._fleet.start_time for summary in read_summaries(self.history_directory))

    def _create_cluster_options(self) -> ClusterOptions:
        options = self._options
        validate_ingest(
            options.ingest, len(options.cluster.gateway_clusters), options.producer_copies, options.kafka_topic
        )
        share_count = choose_process_count(self._pipeline) if options.producer_count is None else options.producer_count
        clusters = options.cluster.producer_clusters or (None,) * share_count * options.producer_copies
        if options.producer_copies < 1 or len(clusters) % options.producer_copies:
            raise InvalidInputError(f"{len(clusters)} producers cannot form {options.producer_copies} equal copies")
        placer_clusters = options.cluster.placer_clusters
        if options.cluster.placer_count == 1 and not placer_clusters:
            placer_clusters = (None,)  # No standby could replace a single placer, so it runs outside every domain.
        return dataclasses.replace(options.cluster, placer_clusters=placer_clusters, producer_clusters=clusters)

    async def _deploy_pipeline(self) -> None:
        client = await self._injector.connect_client()
        if self._fleet is None:
            await self.cluster.wait_until_ready(report_progress=self._options.report_progress)
        elif self._is_coordinator and (timeout := self._fleet.start_time - time.time()) > 0:
            try:
                timeout = max(timeout - _FLEET_DEPLOYMENT_LEAD, timeout * 0.75)
                await self.cluster.wait_until_ready(timeout, self._options.report_progress)
            except RidethroughError as error:  # One lost host among hundreds must not cancel the run.
                self._options.report_progress(f"{error}; continuing without the missing processes")
        else:
            return
        self._options.report_progress("deploying the pipeline")
        # An early `apply_inventory` could replace the inventory before the subscriber has fetched it.
        self._writer.append(describe_inventory(await client.admin.get_inventory()))
        try:
            await record_request(
                self._writer.extend, Action.DEPLOY, self._pipeline, client.admin.deploy(self._pipeline)
            )
        except RidethroughError as error:
            if self._fleet is None or not self._injector.is_deployed(self._pipeline.name):
                raise
            # The other hosts have seen the commit and will run the scenario, so this host must record it.
            self._options.report_progress(f"{error}; continuing, because the deployment was committed")
        if kafka_topic := self._options.kafka_topic:
            await client.admin.apply_connectors(build_kafka_document(kafka_topic, self._pipeline.name))
        if self._options.ingest == "c37118":
            model = LoadModel(PipelineIndex(self._pipeline), self._profile)
            await client.admin.apply_connectors(build_connectors(model, self.cluster.topology))

    async def _start_clients(self) -> None:
        options, directory = self._options, self.cluster.directory.path
        history_directory = str(self.history_directory)
        subscribers, producers = map(self._list_local_nodes, (NodeKind.SUBSCRIBER, NodeKind.PRODUCER))
        timeout = _CLIENT_TIMEOUT + (max(self._fleet.start_time - time.time(), 0) if self._fleet else 0)
        if subscribers or producers:
            await self._wait_until(lambda: self._injector.is_deployed(self._pipeline.name), "the deployment", timeout)
        options.report_progress("starting the load")
        for node in subscribers:
            client = load_config(directory / f"{Role.READER}.toml", ClientConfig)
            recorder_config = RecorderConfig(
                client=client,
                pipelines=(self._pipeline.name,),
                history_directory=history_directory,
                min_coverage=options.min_coverage,
            )
            await self.cluster.launch_node(node, run_recorder, recorder_config)
        pipeline_path = directory / "testbed-pipeline.json"
        if producers:
            pipeline_path.write_bytes(msgspec.json.encode(self._pipeline))
        share_count = len(self.cluster.options.producer_clusters) // options.producer_copies
        load_start_time = self._fleet.start_time if self._fleet else time.time()
        for node in producers:
            gateways = select_gateways(options.ingest, self._inventory, options.cluster.gateway_clusters, node.index)
            generator_config = GeneratorConfig(
                client=load_config(directory / f"{Role.PRODUCER}.toml", ClientConfig),
                pipeline_file=str(pipeline_path),
                history_directory=history_directory,
                profile=msgspec.structs.replace(self._profile, start_time=load_start_time),
                share_index=node.index % share_count,
                share_count=share_count,
                ingest=options.ingest,
                is_redundant=options.producer_copies > 1,
                producer_id=node.name,
                gateway_urls=tuple(map(self.cluster.get_gateway_url, gateways)),
                device_address=self.cluster.topology.get_address(node, "devices"),
                kafka_topic=options.kafka_topic,
                round_trip_ms=options.cluster.round_trip_ms,
            )
            await self.cluster.launch_node(node, run_generator, generator_config)
        if self._fleet is None:
            # Each client creates its history file once it is connected. The injector's file exists already.
            file_count = len(subscribers) + len(producers) + 1
            await self._wait_until(
                lambda: len(list(self.history_directory.glob("*.history"))) >= file_count, "the load", timeout
            )
            if options.ingest != "producer" and producers:
                await self._wait_for_steady_coverage()
            self._summary.start_time = self._round_up_to_window(time.time() + _CONNECTION_ALLOWANCE)
        else:
            self._summary.start_time = self._fleet.start_time
        options.report_progress("running")

    async def _wait_for_steady_coverage(self) -> None:
        """Gateways need time to connect to their devices and to claim sources. Wait until coverage stops rising."""
        client, previous = await self._injector.connect_client(), 0.0
        try:
            async with asyncio.timeout(_CLIENT_TIMEOUT + 3 * self._pipeline.window_ms / 1000):
                async for result in client.subscribe(self._pipeline.name, self._pipeline.outputs[0].operator):
                    if result.coverage == 1 or result.coverage <= previous:
                        return
                    previous = result.coverage
        except TimeoutError:
            await self.cluster.check_processes()
            raise RidethroughError(f"no result within {_CLIENT_TIMEOUT:.0f} s of load through the gateways") from None

    async def _wait_until(self, is_done: Callable[[], bool], description: str, timeout: float) -> None:
        deadline = time.monotonic() + timeout
        while not is_done():
            await self.cluster.check_processes()
            if time.monotonic() > deadline:
                raise RidethroughError(f"timed out after {timeout:.0f} s of waiting for {description}")
            await asyncio.sleep(_POLL_INTERVAL)

    async def _stop_nodes(self, kind: NodeKind) -> None:
        names = tuple(node.name for node in self._list_local_nodes(kind))
        await self._injector.inject_event(TimelineEvent(0, Action.STOP, targets=names))
        deadline = time.monotonic() + _CLIENT_TIMEOUT + self._pipeline.window_ms / 1000
        while running := (await self.cluster.get_process_status()).process_ids.keys() & names:
            if time.monotonic() > deadline:
                raise RidethroughError(f"{', '.join(sorted(running))} did not exit after SIGTERM")
            await asyncio.sleep(_POLL_INTERVAL)

    async def _forward_results(self, report_result: Callable[[Result], None]) -> None:
        client = await self._injector.connect_client()
        output = self._pipeline.outputs[0].operator
        async for result in client.subscribe(self._pipeline.name, output, min_coverage=self._options.min_coverage):
            if self.start_time < result.window_end_ms / 1000 <= (self._summary.end_time or math.inf):
                report_result(result)

    async def _play_events(self, events: Sequence[TimelineEvent], origin: float, skip_before: float = 0.0) -> None:
        schedule = [(compute_event_time(event, origin, self._pipeline.window_ms), event) for event in events]
        if fault_times := [due_time for due_time, event in schedule if event.action not in ADMIN_ACTIONS]:
            self._measure_cores(min(fault_times) - _CPU_SAMPLE_LEAD)
        await self._player.play_events(schedule, skip_before)

    def _measure_cores(self, end_time: float) -> asyncio.Task[None]:
        """Only the first call counts. The summary has no `usage` if `end_time` leaves no time to measure it."""

        async def record_cores() -> None:
            if end_time > max(self.start_time, self._load_time) + _POLL_INTERVAL:
                self._summary.usage = compute_usage(
                    await self._first_cpu_sample, await self._sample_cpu_times(end_time)
                )

        if self._cpu_measurement is None:
            self._cpu_measurement = asyncio.create_task(record_cores())
            self._resources.callback(self._cpu_measurement.cancel)
        return self._cpu_measurement

    async def _sample_cpu_times(self, unix_time: float) -> CpuSample:
        await sleep_until(unix_time)
        return await asyncio.to_thread(sample_cpu_times, (await self.cluster.get_process_status()).process_ids)

    def _list_local_nodes(self, kind: NodeKind) -> list[NodeSpec]:
        return self.cluster.topology.list_nodes(kind, self._summary.host_index)

    def _round_up_to_window(self, unix_time: float) -> float:
        window_ms = self._pipeline.window_ms
        return math.ceil(round(unix_time * 1000) / window_ms) * window_ms / 1000

    def _record_step(self, step: Step) -> None:
        self._summary.steps.append(step)
        if step.error is not None and step.action not in ADMIN_ACTIONS:
            message = f"{step.action} {' '.join(step.targets)} was not injected: {step.error}"
            self._summary.failures.append(Violation(Promise.HISTORY, message, step.time))
        self._write_summary()
        self._options.report_step(step)

    def _write_summary(self) -> None:
        path = self.history_directory / f"{self._writer.name}{SUMMARY_SUFFIX}"
        path.with_suffix(".tmp").write_bytes(msgspec.json.encode(self._summary))
        path.with_suffix(".tmp").replace(path)
