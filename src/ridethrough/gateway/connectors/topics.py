"""Runs one reader for each Kafka connector of which this gateway has a part."""

import asyncio
from collections import deque
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

from msgspec.structs import asdict, replace

from ridethrough.gateway.config import GatewayConfig, KafkaConfig
from ridethrough.gateway.extras import require_extra
from ridethrough.gateway.ingest import PipelineInput, load_decoder
from ridethrough.gateway.membership import Membership
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.retry import RetriedService
from ridethrough.model.connectors import KafkaConnector, MessageFormat
from ridethrough.model.epoch.connectors import ConnectorShard, ShardReport
from ridethrough.transport.node import Link

if TYPE_CHECKING:
    from ridethrough.gateway.connectors.kafka.reader import TopicReader

_RATE_SAMPLE_COUNT = 20  # reports over which a shard's load is averaged
_MIN_RATE_SAMPLE_COUNT = 3

TopicKey = tuple[bool, str]  # whether it is placed, and its name
TopicAssignment = tuple[KafkaConnector, Sequence[ConnectorShard] | None]  # all of its shards, or None if it is pinned


def list_pinned_topics(config: KafkaConfig | None) -> dict[TopicKey, TopicAssignment]:
    """Inputs that differ only in their pipeline share a reader."""
    connectors: list[KafkaConnector] = []
    for entry in config.inputs if config else ():
        assert config is not None
        fields = {key: value for key, value in asdict(entry).items() if key != "pipeline"}
        index = next((index for index, item in enumerate(connectors) if replace(item, **fields) == item), None)
        if index is None:
            name = str(len(connectors))
            connectors.append(KafkaConnector(name=name, brokers=config.brokers, pipelines=(entry.pipeline,), **fields))
        else:
            connectors[index] = replace(connectors[index], pipelines=(*connectors[index].pipelines, entry.pipeline))
    return {(False, connector.name): (connector, None) for connector in connectors}


@dataclass
class _Topic:
    connector: KafkaConnector  # without the fields that only the placers read
    shards: Sequence[ConnectorShard] | None
    service: RetriedService = field(init=False)
    reader: "TopicReader | None" = None
    samples: dict[int, deque[tuple[float, int]]] = field(default_factory=dict)  # times and counts, by shard index


class TopicReaders:
    def __init__(
        self,
        config: GatewayConfig,
        membership: Membership,
        find_link: Callable[[int], Link | None],
        metrics: GatewayMetrics,
    ) -> None:
        self.config, self._membership, self._find_link, self._metrics = config, membership, find_link, metrics
        self._topics: dict[TopicKey, _Topic] = {}
        self._pipelines: Sequence[PipelineInput] = ()
        self._closing: set[asyncio.Task[None]] = set()

    def set_topics(self, assignments: Mapping[TopicKey, TopicAssignment]) -> None:
        connectors = {key: replace(item[0], replicas=1, allowed=None, rate=None) for key, item in assignments.items()}
        for key in [key for key, topic in self._topics.items() if topic.connector != connectors.get(key)]:
            (task := self._topics.pop(key).service.task).cancel()
            self._closing.add(task)
            task.add_done_callback(self._closing.discard)
        for key, (_, shards) in assignments.items():
            if key not in self._topics:
                self._start_topic(key, _Topic(connectors[key], shards))
            (topic := self._topics[key]).shards = shards
            if topic.reader is not None:
                topic.reader.set_shards(shards)

    def set_pipelines(self, pipelines: Sequence[PipelineInput]) -> None:
        self._pipelines = pipelines
        for topic in self._topics.values():
            self._update_pipelines(topic)

    async def close(self) -> None:
        self.set_topics({})
        if self._closing:
            await asyncio.wait(self._closing)

    def collect_reports(self, now: float) -> dict[int, ShardReport]:
        """Return the report of each own shard, by ID. Its load excludes the replay."""
        reports = {}
        for topic in self._topics.values():
            progress = topic.reader.collect_progress() if topic.reader else {}
            topic.samples = {
                index: topic.samples.get(index, deque(maxlen=_RATE_SAMPLE_COUNT))
                for index, (_, is_caught_up) in progress.items()
                if is_caught_up
            }
            for shard in (shard for shard in topic.shards or () if self._membership.owner in shard.owners):
                reports[shard.id] = ShardReport(0, 1)
                if (samples := topic.samples.get(shard.index)) is not None:
                    samples.append((now, count := progress[shard.index][0]))
                    if len(samples) >= _MIN_RATE_SAMPLE_COUNT:
                        reports[shard.id] = ShardReport(round((count - samples[0][1]) / (now - samples[0][0])), 0)
        return reports

    def list_failures(self, limit: float) -> list[str]:
        """Describe each reader that has kept failing since before the monotonic time `limit`."""
        failing = (topic for topic in self._topics.values() if topic.service.failure_time < limit)
        return [f"Kafka topic {topic.connector.topic}: keeps failing" for topic in failing]

    def list_problems(self, limit: float) -> dict[str, str]:
        """Return the problem of each placed connector that has one, by name."""
        problems = {}
        for (is_placed, name), topic in self._topics.items():
            text = topic.reader.describe_problem() if topic.reader else ""
            if topic.service.failure_time < limit:
                text = text or "its reader keeps failing; the gateway's log has the cause"
            if is_placed and text:
                problems[name] = text
        return problems

    def _update_pipelines(self, topic: _Topic) -> None:
        if topic.reader is not None:
            topic.reader.set_pipelines([item for item in self._pipelines if item.name in topic.connector.pipelines])

    def _start_topic(self, key: TopicKey, topic: _Topic) -> None:
        async def read_topic() -> None:
            if topic.reader is None:
                await asyncio.to_thread(_import_reader, topic.connector)
                topic.reader = self._create_reader(topic)
                self._update_pipelines(topic)
            await topic.reader.run()

        topic.service, self._topics[key] = RetriedService("kafka", read_topic, self._metrics), topic

    def _create_reader(self, topic: _Topic) -> "TopicReader":
        from ridethrough.gateway.connectors.kafka.clients import build_properties
        from ridethrough.gateway.connectors.kafka.reader import Peers, TopicReader

        kafka = replace(self.config.kafka or KafkaConfig(), brokers=topic.connector.brokers)
        properties = build_properties(kafka, self.config.allow_plaintext, self._metrics)
        peers = Peers(self._membership.owner, self._find_link, self._membership.report_handlers)
        converter = None
        if url := topic.connector.schema_registry:
            from ridethrough.gateway.connectors.kafka.registry import RegistryConverter, create_registry_client

            client = create_registry_client(url, kafka, self.config.allow_plaintext)
            converter = RegistryConverter(topic.connector.format, client).convert_message
        peers_if_placed = None if topic.shards is None else peers
        reader = TopicReader(topic.connector, properties, self._metrics, peers_if_placed, converter)
        reader.set_shards(topic.shards)
        return reader


def _import_reader(connector: KafkaConnector) -> None:
    """The extras take long enough to import that the event loop would miss its heartbeats."""
    require_extra("confluent_kafka", "kafka")
    require_extra("ridethrough.gateway.connectors.kafka.reader", "kafka")
    require_format(connector.format)


def require_format(message_format: MessageFormat) -> None:
    """Raise InvalidInputError if its extra is not installed."""
    if message_format == "json" or message_format == "arrow":
        load_decoder(message_format)
    else:
        require_extra("ridethrough.gateway.connectors.kafka.registry", "registry")
