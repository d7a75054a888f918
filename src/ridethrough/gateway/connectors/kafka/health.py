"""Reports the partitions that a reader cannot read, with the reason and its remedy."""

import logging
import math
import time
from collections import Counter
from collections.abc import Callable, Collection, Mapping

import msgspec
from confluent_kafka import KafkaError

from ridethrough.gateway.connectors.kafka.clients import METADATA_INTERVAL_S, PROTOCOL, REQUEST_TIMEOUT_S
from ridethrough.gateway.connectors.kafka.feeds import FeedSet
from ridethrough.gateway.metrics import GatewayMetrics

logger = logging.getLogger(__name__)

WHOLE_TOPIC = -1  # in place of a partition
_REPEATED_ERROR_INTERVAL_S = 35.0  # librdkafka reports an unchanged error every 30 s
_REMEDIES = {
    "open_transaction": "an open transaction hides all later messages; end it, or lower its transaction.timeout.ms",
    "unauthorized": "check this gateway's credentials, and grant it Read and Describe on the topic",
    "unavailable": "check the brokers and the topic",
}


class PartitionStatistics(msgspec.Struct):
    next_offset: int  # to fetch
    hi_offset: int
    ls_offset: int  # the last stable offset, before which every transaction has ended


class PartitionHealth:
    def __init__(
        self, topic: str, feeds: FeedSet, metrics: GatewayMetrics, handle_client_error: Callable[[KafkaError], None]
    ) -> None:
        self._topic, self._feeds, self._metrics = topic, feeds, metrics
        self._handle_client_error, self._refusal_time = handle_client_error, -math.inf
        self._error_times: dict[int, float] = {}  # monotonic
        self._unstable_starts: dict[int, tuple[int, float]] = {}  # an open transaction's offset, and since when
        self._blocked: dict[int, str] = {}  # the reason, by partition

    def is_blocked(self, partition: int) -> bool:
        return partition in self._blocked

    def has_open_transaction(self, partition: int) -> bool:
        return partition in self._unstable_starts

    def describe_problem(self) -> str:
        return ", ".join(sorted(set(self._blocked.values())))

    def count_error(self) -> None:
        self._metrics.errors.labels(PROTOCOL).inc()

    def count_unreadable_batch(self, partition: int, offset: int, error: KafkaError) -> None:
        self._metrics.dropped_messages.labels(PROTOCOL, "malformed").inc()
        fields = {"topic": self._topic, "partition": partition, "offset": offset, "error": error.str()}
        logger.error("skipping an unreadable Kafka batch", extra=fields)

    def record_client_error(self, error: KafkaError) -> None:
        """Only this callback learns of a refused login. The requests fail with a transport error."""
        if error.code() == KafkaError._AUTHENTICATION:
            self._refusal_time = time.monotonic()
        self._handle_client_error(error)

    def report_error(self, partitions: Collection[int], error: KafkaError) -> None:
        self.count_error()
        self._error_times |= dict.fromkeys(partitions, time.monotonic())
        is_unauthorized = error.code() in (KafkaError.TOPIC_AUTHORIZATION_FAILED, KafkaError._AUTHENTICATION)
        is_unauthorized |= time.monotonic() < self._refusal_time + _REPEATED_ERROR_INTERVAL_S
        reason = "unauthorized" if is_unauthorized else "unavailable"
        self._set_blocked(self._blocked | dict.fromkeys(partitions, reason), error.str())

    def find_open_transactions(self, statistics: Mapping[int, PartitionStatistics]) -> None:
        """A transaction blocks its partition once it has been open for a deadline. A shorter one may cost no window."""
        previous, self._unstable_starts, now = self._unstable_starts, {}, time.monotonic()
        for partition, entry in statistics.items():
            if 0 <= entry.ls_offset < entry.hi_offset:
                offset, start_time = previous.get(partition, (-1, now))
                self._unstable_starts[partition] = entry.ls_offset, start_time if offset == entry.ls_offset else now
        limit = now - self._feeds.get_tightest_schedule().deadline_ms / 1000
        blocked = {partition: reason for partition, reason in self._blocked.items() if reason != "open_transaction"}
        stalled = {index: "open_transaction" for index, (_, since) in self._unstable_starts.items() if since < limit}
        self._set_blocked(blocked | stalled)

    def record_metadata(self, leaderless: set[int]) -> None:
        """Clear each error that has not recurred in the time that a failing query takes."""
        recent_time = time.monotonic() - 2 * METADATA_INTERVAL_S - REQUEST_TIMEOUT_S
        blocked = {
            partition: reason
            for partition, reason in self._blocked.items()
            if reason == "open_transaction" or (partition >= 0 and self._error_times.get(partition, 0) > recent_time)
        }
        self._set_blocked(blocked | dict.fromkeys(leaderless, "unavailable"), "no leader")

    def clear_problems(self) -> None:
        self._set_blocked({})

    def _set_blocked(self, blocked: dict[int, str], error: str | None = None) -> None:
        topic, counts = self._topic, Counter(blocked.values())
        for partition, reason in blocked.items() - self._blocked.items():
            fields = {"topic": topic, "partition": partition, "reason": reason, "error": error}
            logger.error("cannot read a Kafka partition", extra={**fields, "remedy": _REMEDIES[reason]})
        self._blocked = blocked
        for pipeline in self._feeds.list_pipelines():
            for reason in _REMEDIES:
                self._metrics.blocked_partitions.labels(topic, pipeline.name, reason).set(counts[reason])
            pipeline.problems[f"Kafka topic {topic}"] = self.describe_problem()
