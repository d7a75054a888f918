"""Notices that a topic has been deleted and created again.

librdkafka keeps the old topic's leader epochs and ignores the new, lower ones, so only a new client can use the topic.
"""

import time
from concurrent.futures import Future, wait
from typing import Any

from confluent_kafka import TopicCollection
from confluent_kafka.admin import AdminClient

from ridethrough.gateway.connectors.kafka.clients import REQUEST_TIMEOUT_S

_REQUEST_INTERVAL_S = 0.5


class TopicMonitor:
    def __init__(self, topic: str, properties: dict[str, Any]) -> None:
        self._topic = topic
        self._clients = [AdminClient(properties)]
        self._topic_ids: set[str] = set()
        self._request_description()

    def detect_recreation(self) -> bool:
        """Return whether the topic has had two ids. Call it periodically; it does not block."""
        self._clients[0].poll(0)  # runs the log and error callbacks
        if self._description.done():
            if self._description.exception() is None:
                self._topic_ids.add(str(self._description.result().topic_id))
            if time.monotonic() >= self._request_time + _REQUEST_INTERVAL_S:
                self._request_description()
        return len(self._topic_ids) > 1

    def close(self) -> None:
        """Blocks until the client's threads have ended."""
        wait([self._description], 2 * REQUEST_TIMEOUT_S)  # its callback must not run while the client is destroyed
        self._clients.clear()

    def _request_description(self) -> None:
        futures = self._clients[0].describe_topics(TopicCollection([self._topic]), request_timeout=REQUEST_TIMEOUT_S)
        self._description: Future[Any] = futures[self._topic]
        self._request_time = time.monotonic()
