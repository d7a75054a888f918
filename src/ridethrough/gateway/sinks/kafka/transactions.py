"""Fences a sink's predecessor with a transactional id. Every function blocks, and raises KafkaException."""

import time
from collections.abc import Collection
from contextlib import closing
from typing import Any

from confluent_kafka import KafkaError, KafkaException, Producer, TopicPartition

from ridethrough.gateway.connectors.kafka.clients import REQUEST_TIMEOUT_S, create_consumer
from ridethrough.gateway.connectors.kafka.offsets import LATEST_TIMESTAMP

TRANSACTION_TIMEOUT_S = 5.0  # until a broker may abort the transaction of a gateway that has no successor
_STABILITY_TIMEOUT_S = 20.0  # a broker looks for expired transactions every 10 s
_POLL_INTERVAL_S = 0.1


def build_producer_properties(transactional_id: str, topic: str) -> dict[str, Any]:
    timeout_ms = int(TRANSACTION_TIMEOUT_S * 1000)
    return {"transactional.id": f"{transactional_id}/{topic}", "transaction.timeout.ms": timeout_ms}


def fence_predecessor(producer: Producer) -> None:
    """Afterwards, its last transaction is committed or aborted, and the brokers refuse its requests."""
    producer.init_transactions(TRANSACTION_TIMEOUT_S)


def wait_for_stable_offsets(topic: str, partitions: Collection[int], properties: dict[str, Any]) -> None:
    """Wait for the open transactions of other gateways, which hide the later committed messages."""
    requests = [TopicPartition(topic, partition, LATEST_TIMESTAMP) for partition in partitions]
    with closing(create_consumer(properties | {"isolation.level": "read_uncommitted"})) as consumer:
        ends = {item.partition: item.offset for item in consumer.offsets_for_times(requests, REQUEST_TIMEOUT_S)}
    deadline = time.monotonic() + _STABILITY_TIMEOUT_S
    with closing(create_consumer(properties | {"isolation.level": "read_committed"})) as consumer:
        while any(
            item.offset < max(ends[item.partition], 0) or ends[item.partition] < 0
            for item in consumer.offsets_for_times(requests, REQUEST_TIMEOUT_S)
        ):
            if time.monotonic() > deadline:
                raise KafkaException(KafkaError(KafkaError._TIMED_OUT, "another writer's transaction stays open"))
            time.sleep(_POLL_INTERVAL_S)
