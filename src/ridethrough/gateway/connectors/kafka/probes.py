"""Asks the leaders for the high watermarks of the partitions that held rows wait for."""

import asyncio
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from confluent_kafka import KafkaException

from ridethrough.gateway.connectors.kafka.offsets import LATEST_TIMESTAMP, OffsetClient
from ridethrough.gateway.connectors.kafka.progress import PartitionProgress


class HighWatermarkProbe:
    """Each broker has its own client and at most one request, so a paused one delays no other."""

    def __init__(
        self, topic: str, properties: dict[str, Any], executor: ThreadPoolExecutor, progress: PartitionProgress
    ) -> None:
        # `read_committed` selects the last stable offset, which omits acknowledged messages behind an open transaction.
        self._topic, self._properties = topic, properties | {"isolation.level": "read_uncommitted"}
        self._executor = executor
        self._progress = progress
        self._clients: dict[int, OffsetClient] = {}  # by broker
        self._requests: dict[int, tuple[set[int], asyncio.Future[tuple[dict[int, int], int, int]]]] = {}

    def update_requests(self, leaders: dict[int, int], awaited: set[int]) -> None:
        """Record the answers that have arrived, and send the next requests. Call this after each poll."""
        for broker, (partitions, request) in list(self._requests.items()):
            if request.done():
                offsets, sent_ns, answer_ns = self._requests.pop(broker)[1].result()
                for partition in partitions:
                    if partition in offsets:
                        self._progress.record_end_offset(partition, offsets[partition], sent_ns, answer_ns)
                    else:
                        self._progress.record_failure(partition, sent_ns)
        selected = self._progress.select_partitions(awaited, time.monotonic_ns())
        for broker in {leaders.get(partition, -1) for partition in selected} - self._requests.keys():
            partitions = {partition for partition in selected if leaders.get(partition, -1) == broker}
            if broker < 0:
                for partition in partitions:
                    self._progress.record_failure(partition, time.monotonic_ns())
                continue
            request = asyncio.get_running_loop().run_in_executor(self._executor, self._query_broker, broker, partitions)
            self._requests[broker] = partitions, request

    def take_closers(self) -> list[Callable[[], None]]:
        """Call this after the executor's shutdown. Each function blocks."""
        clients, self._clients = self._clients, {}
        return [client.close for client in clients.values()]

    def _query_broker(self, broker: int, partitions: set[int]) -> tuple[dict[int, int], int, int]:
        """Return the offsets, and the monotonic times of the request and of its answer."""
        if broker not in self._clients:
            self._clients[broker] = OffsetClient(self._topic, self._properties)
        sent_ns = time.monotonic_ns()
        try:
            ends = self._clients[broker].find_offsets(partitions, LATEST_TIMESTAMP)
        except KafkaException:  # the periodic queries of `PositionFinder` report it
            ends = {}
        return (
            {partition: end.offset for partition, end in ends.items() if end.offset >= 0},
            sent_ns,
            time.monotonic_ns(),
        )
