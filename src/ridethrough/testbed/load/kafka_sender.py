"""Sends a load generator's readings to a Kafka topic, each source to one partition. Needs the `kafka` extra.

Every reading counts as acknowledged, so a result that covers a source must contain all of them.
"""

import asyncio
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager
from functools import partial

import msgspec
import numpy as np
from confluent_kafka import KafkaError, KafkaException, Message, Producer

from ridethrough.model.arrays import IntArray
from ridethrough.model.errors import RidethroughError
from ridethrough.model.pipeline import Pipeline
from ridethrough.testbed.load.encoding import create_encoder
from ridethrough.testbed.load.schedule import Batch, WindowSchedule
from ridethrough.testbed.load.sender import WindowOutcome, pace_ticks

_TIMEOUT_S = 30.0
_MAX_MESSAGE_READINGS = 8000  # below a broker's default limit of 1 MB, also as JSON


def _select_rows(batch: Batch, rows: IntArray) -> Batch:
    return Batch(batch.metric, batch.sources.take(rows), batch.timestamps.take(rows), batch.values.take(rows))


def _raise_delivery_error(error: KafkaError | None, _: Message) -> None:
    if error is not None:
        raise RidethroughError(f"the Kafka broker did not accept a message: {error.str()}")


class KafkaSender:
    def __init__(
        self, producer: Producer, topic: str, partitions: Sequence[int], pipeline: Pipeline, sources: IntArray
    ) -> None:
        self._producer, self._produce = producer, partial(producer.produce, topic)
        self._names = np.array([source.name for source in pipeline.sources], dtype=object)
        self._source_partitions = np.zeros(len(pipeline.sources), np.int32)
        self._source_partitions[sources] = np.resize(partitions, len(sources))
        self._encoders = {
            partition: create_encoder(pipeline, sources[self._source_partitions[sources] == partition])
            for partition in partitions[: len(sources)]
        }

    async def send_window(self, schedule: WindowSchedule, first_tick: int) -> WindowOutcome:
        outcome = WindowOutcome()
        async for batches in pace_ticks(schedule, first_tick):
            for batch in batches:
                outcome.reading_count += len(batch.sources)
                partitions = self._source_partitions.take(batch.sources)
                for partition, encoder in self._encoders.items():
                    rows = (partitions == partition).nonzero()[0]
                    for start in range(0, len(rows), _MAX_MESSAGE_READINGS):
                        part = _select_rows(batch, rows[start : start + _MAX_MESSAGE_READINGS])
                        self._produce(encoder.encode_batches([part]), str(partition), partition)
            self._producer.poll(0)
        return outcome

    async def seal_window(self, schedule: WindowSchedule) -> None:
        sources = schedule.reporting_sources
        for partition in self._encoders:
            names = self._names[sources[self._source_partitions[sources] == partition]].tolist()
            body = msgspec.json.encode({"timestamp_ns": schedule.end_ns, "sources": names})
            self._produce(body, partition=partition, headers={"type": "watermark"})


@asynccontextmanager
async def open_kafka_senders(
    broker: str, topic: str, share: tuple[int, int], pipeline: Pipeline, groups: Sequence[IntArray]
) -> AsyncIterator[list[KafkaSender]]:
    """Yield one for each delay group. `share` is this generator's index, and the count of generators."""
    properties = {"bootstrap.servers": broker, "enable.idempotence": True, "linger.ms": 0, "log_level": 3}
    producer = Producer(properties | {"delivery.report.only.error": True, "on_delivery": _raise_delivery_error})
    try:
        metadata = (await asyncio.to_thread(producer.list_topics, topic, _TIMEOUT_S)).topics[topic]
        if metadata.error is not None:
            raise KafkaException(metadata.error)
    except KafkaException as error:
        raise RidethroughError(f"cannot use the Kafka topic {topic!r} at {broker}: {error.args[0].str()}") from None
    (share_index, share_count), partition_count = share, len(metadata.partitions)
    partitions = range(share_index % partition_count, partition_count, share_count)
    yield [KafkaSender(producer, topic, partitions, pipeline, sources) for sources in groups]
    producer.flush(_TIMEOUT_S)
