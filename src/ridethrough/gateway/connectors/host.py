"""Runs a gateway's pinned connectors and the shards that the epoch gives it, and reports them to the placers."""

import asyncio
import time
from collections.abc import Callable, Sequence
from itertools import islice

from msgspec.structs import replace

from ridethrough.client.connection import Client
from ridethrough.gateway.config import GatewayConfig
from ridethrough.gateway.connectors.c37118.adapter import DeviceAdapter
from ridethrough.gateway.connectors.c37118.devices import PROTOCOL, DeviceDefinition, DeviceKey
from ridethrough.gateway.connectors.c37118.health import LABEL
from ridethrough.gateway.connectors.definitions import ConnectorDefinitions
from ridethrough.gateway.connectors.topics import TopicAssignment, TopicKey, TopicReaders, list_pinned_topics
from ridethrough.gateway.ingest import PipelineInput
from ridethrough.gateway.membership import Membership
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.retry import RetriedService, run_with_retries
from ridethrough.model.connectors import HttpConnector, KafkaConnector, PmuConnector
from ridethrough.model.epoch import EpochRecord
from ridethrough.model.epoch.connectors import ConnectorShard
from ridethrough.model.field_mapping import FieldMapping
from ridethrough.transport.messages import InputReport
from ridethrough.transport.node import Link

REPORT_INTERVAL_S = 0.5
FAILURE_TIMEOUT_S = 5.0  # for which an adapter may keep failing before it is a problem
MAX_REPORTED_PROBLEMS = 200
_MAX_PROBLEM_LENGTH = 300


class ConnectorHost:
    def __init__(
        self,
        config: GatewayConfig,
        client: Client,
        membership: Membership,
        find_link: Callable[[int], Link | None],
        metrics: GatewayMetrics,
    ) -> None:
        """`find_link` returns the connection to another member."""
        self.definitions = ConnectorDefinitions(membership, self._adopt_document)
        self._config, self._membership, self._metrics = config, membership, metrics
        self._devices = DeviceAdapter(membership, client.subscribe, client.read_time, metrics)
        self._topics = TopicReaders(config, membership, find_link, metrics)
        self._device_service: RetriedService | None = None
        self._pipelines: Sequence[PipelineInput] = ()
        self._mappings: dict[str, FieldMapping | None] = {}  # by pipeline
        self._applied_digest = b""
        self._device_shards: list[ConnectorShard] | None = None  # the own ones, without their other fields
        self._placed_topics: dict[TopicKey, TopicAssignment] = {}
        self._placed_devices: dict[DeviceKey, DeviceDefinition] = {}
        self._report_time, self._report_cpu_time = time.monotonic(), time.thread_time()
        self._apply_shards((), b"")
        membership.on_epoch.append(self._adopt_epoch)

    async def run(self, list_problems: Callable[[], list[str]]) -> None:
        """Run until cancelled. `list_problems` describes all of the gateway's inputs."""
        self._device_service = service = RetriedService(PROTOCOL, self._devices.run, self._metrics)
        fetching = asyncio.create_task(run_with_retries("connectors", self.definitions.run, self._metrics))
        try:
            while True:
                await asyncio.sleep(REPORT_INTERVAL_S)
                if self._membership.is_member:
                    self._membership.placer_links.broadcast(self._build_report(list_problems()))
        finally:
            self._membership.on_epoch.remove(self._adopt_epoch)
            service.task.cancel()
            fetching.cancel()
            self._devices.close()
            await asyncio.wait([service.task, fetching, asyncio.create_task(self._topics.close())])

    def set_pipelines(self, pipelines: Sequence[PipelineInput]) -> None:
        """`pipelines` are those that are open."""
        self._pipelines = pipelines
        for pipeline in pipelines:
            pipeline.http_mapping = self._mappings.get(pipeline.name)
        self._devices.set_pipelines(pipelines)
        self._topics.set_pipelines(pipelines)

    def replace_config(self, config: GatewayConfig, has_new_kafka_credentials: bool) -> None:
        """An unchanged device keeps its connection, and so does a topic unless the credentials are new."""
        self._config = self._topics.config = config
        if has_new_kafka_credentials:
            self._topics.set_topics({})
        self._update_topics()
        self._update_devices()

    def list_failures(self) -> list[str]:
        """Describe each adapter that keeps failing."""
        limit, service = time.monotonic() - FAILURE_TIMEOUT_S, self._device_service
        failures = [f"{LABEL}: keeps failing"] if service and service.failure_time < limit else []
        return failures + self._topics.list_failures(limit)

    def _build_report(self, problems: list[str]) -> InputReport:
        now, cpu_time = time.monotonic(), time.thread_time()
        utilization = (cpu_time - self._report_cpu_time) / (now - self._report_time)
        self._report_time, self._report_cpu_time = now, cpu_time
        reports = self._devices.collect_reports(now) | self._topics.collect_reports(now)
        by_name = self._topics.list_problems(now - FAILURE_TIMEOUT_S) | self._devices.list_problems()
        if by_name:
            problems.append(f"{len(by_name):,} of its connectors have a problem")
        if self._config.pmus:
            problems += [f"{label}: {text}" for label, text in self._devices.list_problems(is_placed=False).items()]
        return InputReport(
            self._membership.owner,
            self._applied_digest,
            {shard_id: replace(report, cpu_utilization=utilization) for shard_id, report in reports.items()},
            {name: text[:_MAX_PROBLEM_LENGTH] for name, text in islice(by_name.items(), MAX_REPORTED_PROBLEMS)},
            tuple(text[:_MAX_PROBLEM_LENGTH] for text in problems[:MAX_REPORTED_PROBLEMS]),
        )

    def _adopt_document(self) -> None:
        connectors = (item for item in self.definitions.document.connectors if isinstance(item, HttpConnector))
        self._mappings = {name: connector.mapping for connector in connectors for name in connector.pipelines}
        for pipeline in self._pipelines:
            pipeline.http_mapping = self._mappings.get(pipeline.name)
        if self._membership.record is not None:
            self._adopt_epoch(self._membership.record)

    def _adopt_epoch(self, record: EpochRecord) -> None:
        """Until the epoch's document is fetched, the earlier shards keep running."""
        if self._membership.is_enabled:
            self.definitions.require_digest(digest := record.epoch.connector_digest)
            if digest == self.definitions.digest:
                self._apply_shards(record.epoch.connector_shards, digest)

    def _apply_shards(self, shards: Sequence[ConnectorShard], digest: bytes) -> None:
        connectors, owner = self.definitions.document.connectors, self._membership.owner
        self._placed_topics, by_topic, own = {}, dict[int, list[ConnectorShard]](), []
        for shard in sorted(shards, key=lambda shard: (shard.index, shard.id)):
            if isinstance(connectors[index := shard.connectors.min()], KafkaConnector):
                by_topic.setdefault(index, []).append(shard)
            elif owner in shard.owners:
                own.append(ConnectorShard(shard.id, shard.connectors, 0, 0))
        for index, topic_shards in by_topic.items():
            connector = connectors[index]
            if isinstance(connector, KafkaConnector) and any(owner in shard.owners for shard in topic_shards):
                self._placed_topics[True, connector.name] = connector, topic_shards
        self._update_topics()
        if (own, digest) != (self._device_shards, self._applied_digest):
            self._placed_devices = self._list_devices(own)
            self._update_devices()
        self._device_shards, self._applied_digest = own, digest

    def _update_topics(self) -> None:
        self._topics.set_topics(list_pinned_topics(self._config.kafka) | self._placed_topics)

    def _update_devices(self) -> None:
        pinned = {(False, i, ""): DeviceDefinition(pmu, (pmu.pipeline,)) for i, pmu in enumerate(self._config.pmus)}
        self._devices.set_devices(pinned | self._placed_devices)

    def _list_devices(self, shards: Sequence[ConnectorShard]) -> dict[DeviceKey, DeviceDefinition]:
        connectors = self.definitions.document.connectors
        devices: dict[DeviceKey, DeviceDefinition] = {}
        for shard in shards:
            for index in shard.connectors:
                if isinstance(item := connectors[index], PmuConnector):
                    devices[True, 0, item.name] = DeviceDefinition(item, item.pipelines, shard.id, item.replicas == 1)
        return devices
