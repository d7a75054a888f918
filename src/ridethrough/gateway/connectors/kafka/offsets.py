"""Looks up offsets in the partitions that one broker leads."""

from bisect import bisect_left
from collections.abc import Collection
from typing import Any

from confluent_kafka import KafkaError, KafkaException, TopicPartition

from ridethrough.gateway.connectors.kafka.clients import REQUEST_TIMEOUT_S, create_consumer, list_partitions

LATEST_TIMESTAMP, EARLIEST_TIMESTAMP = -1, -2  # in a ListOffsets request, they select the end and the start of the log


class OffsetClient:
    """Its methods block, must not run concurrently, and raise KafkaException.

    A request for the partitions of several brokers fails as a whole if one is unreachable, so each has its own client.
    """

    def __init__(self, topic: str, properties: dict[str, Any]) -> None:
        self._topic = topic
        self._properties = properties
        self._consumer = create_consumer(properties | {"max.partition.fetch.bytes": 1, "queued.min.messages": 1})
        self._known_partitions: set[int] = set()  # for which the client's cached metadata has worked

    def close(self) -> None:
        self._consumer.close()
        del self._consumer  # releases its thread-local key, although a traceback may refer to this object

    def find_offsets(self, partitions: Collection[int], timestamp_ms: int) -> dict[int, TopicPartition]:
        """Return the position of each partition's first message from `timestamp_ms`; a negative one if it has none."""
        requests = [TopicPartition(self._topic, partition, timestamp_ms) for partition in partitions]
        known, self._known_partitions = self._known_partitions, set()
        try:
            if not known.issuperset(partitions):  # the client refreshes only the topics that it consumes
                list_partitions(self._consumer, self._topic, self._properties)
            entries = self._consumer.offsets_for_times(requests, REQUEST_TIMEOUT_S) if requests else []
        finally:
            self._consumer.poll(0)  # runs the log and error callbacks
        positions = {entry.partition: entry for entry in entries if not entry.error}
        self._known_partitions = known.difference(partitions).union(positions)
        return positions

    def read_message_time(self, partition: int, offset: int) -> int:
        """Return the timestamp of the first message from `offset`, in Unix milliseconds."""
        self._consumer.assign([TopicPartition(self._topic, partition, offset)])
        try:
            message = self._consumer.poll(REQUEST_TIMEOUT_S)
        finally:
            self._consumer.unassign()
        if message is None or message.error():
            raise KafkaException(KafkaError(KafkaError._TIMED_OUT) if message is None else message.error())
        return int(message.timestamp()[1])

    def bisect_messages(self, partition: int, offsets: range, timestamp_ms: int) -> int:
        """Return the one of `offsets` at which the messages reach `timestamp_ms`, without the broker's time index."""
        index = bisect_left(offsets[:-1], timestamp_ms, key=lambda offset: self.read_message_time(partition, offset))
        return offsets[index]
