"""Writes results to one Kafka topic, each window once, across restarts of the gateway and of its producer."""

import asyncio
import logging
import time
import zlib
from collections import deque
from collections.abc import Collection, Iterable
from contextlib import closing, suppress
from functools import partial
from itertools import chain
from typing import Any

import msgspec
from confluent_kafka import Consumer, KafkaError, KafkaException, Message, Producer, TopicPartition

from ridethrough.gateway.config import MEBIBYTE
from ridethrough.gateway.connectors.kafka.clients import (
    PROTOCOL,
    REQUEST_TIMEOUT_S,
    check_properties,
    create_consumer,
    create_producer,
    list_partitions,
)
from ridethrough.gateway.connectors.kafka.offsets import LATEST_TIMESTAMP
from ridethrough.gateway.connectors.kafka.topics import TopicMonitor
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.results import OutputKey
from ridethrough.gateway.sinks.archive import EncodedResult, ResultQuery, find_previous_window, list_outputs, read_pages
from ridethrough.gateway.sinks.kafka import transactions
from ridethrough.gateway.sinks.kafka.backlog import BacklogRecord
from ridethrough.gateway.sinks.kafka.earlier_writes import wait_for_earlier_writes
from ridethrough.model.compiled_graph import MAX_LEAD_MS
from ridethrough.model.errors import RidethroughError

logger = logging.getLogger(__name__)

MAX_PENDING_BYTES = 256 * MEBIBYTE
_POLL_INTERVAL_S, _DELIVERY_POLL_INTERVAL_S = 0.1, 0.005
_FLUSH_TIMEOUT_S = 3.0
_READ_TIMEOUT_S = 10.0
_STALL_TIMEOUT_S = 5.0
_MAX_RECOVERY_MS = 3_600_000  # the age of an output's last message, up to which the archive supplies the later results
_SEARCH_FACTOR = 4  # by which each search for an output's last message extends the previous one's interval
_PERMANENT_ERRORS = (KafkaError.MSG_SIZE_TOO_LARGE, KafkaError.INVALID_RECORD, KafkaError.INVALID_TIMESTAMP)


class _WindowKey(msgspec.Struct, frozen=True):
    pipeline: str
    output: str
    window_start_ms: int


class KafkaSink:
    """Writes each result as JSON, keyed by `PIPELINE/OUTPUT` so that an output's results stay in order.

    A result stays queued until the broker has acknowledged it. Before a new producer writes, the sink waits for its
    predecessor's requests, reads the end of the topic, and omits the windows that are already there. The first one also
    writes the archived results that a previous process had queued, even if no new result arrives.
    """

    name = PROTOCOL

    def __init__(
        self,
        topic: str,
        outputs: Collection[OutputKey],
        properties: dict[str, Any],
        metrics: GatewayMetrics,
        archive_directory: str | None = None,
        transactional_id: str | None = None,
    ) -> None:
        self._archive_directory = archive_directory  # until its unwritten results have been queued
        self._backlog_directory = archive_directory
        self._backlog = BacklogRecord(archive_directory, topic, outputs) if archive_directory else None
        self._backlog_starts: dict[OutputKey, int] | None = None  # a previous process's; None until loaded
        self._topic = topic
        self._outputs = outputs
        self._properties = properties
        self._transactional_id = transactional_id
        self._next_settings: tuple[dict[str, Any], str | None] | None = None  # for which the producer is replaced
        self._uncommitted: list[_WindowKey] = []  # acknowledged in the open transaction
        self._metrics = metrics
        check_properties(create_producer, self._build_producer_properties())
        self._producer: Producer | None = None
        self._pending: dict[_WindowKey, EncodedResult] = {}
        self._pending_bytes = 0
        self._unsent: deque[_WindowKey] = deque()  # a suffix of `_pending`, which the producer has not taken yet
        self._written: set[_WindowKey] = set()  # before the current producer started
        self._read_since_ms = 0  # `_written` has at least the windows that end at or after this time
        self._needs_read = False  # a queued window ends before that
        self._last_starts_ms: dict[OutputKey, int] = {}  # of the latest acknowledged windows
        self._failure: object = None
        self._wakeup = asyncio.Event()
        self._is_stopping = False

    @property
    def pending_count(self) -> int:
        return len(self._pending)

    def adopt_settings(self, other: "KafkaSink", has_new_credentials: bool) -> None:
        """Take the settings of an unstarted sink of the same topic, and keep the queued results."""
        self._outputs = other._outputs
        properties, transactional_id = self._next_settings or (self._properties, self._transactional_id)
        has_new_brokers = other._properties["bootstrap.servers"] != properties["bootstrap.servers"]
        if has_new_credentials or has_new_brokers or other._transactional_id != transactional_id:
            self._next_settings = other._properties, other._transactional_id
        if other._archive_directory != self._backlog_directory:
            self._delete_backlog()
            self._backlog, self._backlog_directory = other._backlog, other._archive_directory
            self._archive_directory = self._archive_directory and other._archive_directory

    def accepts_output(self, key: OutputKey) -> bool:
        return key in self._outputs

    def enqueue_result(self, result: EncodedResult) -> None:
        if (key := _WindowKey(*result[:3])) in self._written or key in self._pending:
            return
        self._pending[key] = result
        self._pending_bytes += len(result.data)
        if self._pending_bytes > MAX_PENDING_BYTES:
            self._remove_result(key, "the queue is full")
            return
        has_recent_message = key.window_start_ms <= self._last_starts_ms.get(result[:2], 0) + MAX_LEAD_MS
        if self._backlog and not (has_recent_message and self._backlog.is_empty):
            self._save_backlog([key])
        self._needs_read |= result.window_end_ms < self._read_since_ms
        if self._producer is not None and not self._needs_read:
            self._unsent.append(key)
            if not self._transactional_id:
                self._send_results(self._producer)
        self._wakeup.set()

    def request_stop(self) -> None:
        self._is_stopping = True
        self._wakeup.set()

    async def write_results(self) -> None:
        if self._backlog_starts is None:
            self._backlog_starts = await self._backlog.load_starts() if self._backlog else {}
        has_archived_results = await self._has_archived_results()
        while not (self._pending or self._is_stopping or has_archived_results):
            self._wakeup.clear()
            await self._wakeup.wait()
        if self._is_stopping and not self._pending:
            return
        self._save_backlog(self._pending)
        if self._next_settings is not None:
            (self._properties, self._transactional_id), self._next_settings = self._next_settings, None
        try:
            await self._run_producer()
        except (KafkaException, SystemError) as error:  # the library wraps a fatal error that precedes a callback
            raise RidethroughError(f"cannot write Kafka topic {self._topic}: {error.__cause__ or error}") from None

    async def _has_archived_results(self) -> bool:
        """Whether the archive has results of the outputs that have not yet been compared with the topic."""
        if self._archive_directory and not self._pending:
            with suppress(RidethroughError, TimeoutError):  # the recovery for the first new result reports it
                listing = asyncio.to_thread(list_outputs, self._archive_directory)
                return not set(await asyncio.wait_for(listing, REQUEST_TIMEOUT_S)).isdisjoint(self._outputs)
        return False

    def _build_producer_properties(self) -> dict[str, Any]:
        if not self._transactional_id:
            return self._properties
        return transactions.build_producer_properties(self._transactional_id, self._topic) | self._properties

    async def _run_producer(self) -> None:
        producer = create_producer(self._build_producer_properties())
        monitor = TopicMonitor(self._topic, self._properties)
        try:
            if self._transactional_id:
                await asyncio.to_thread(transactions.fence_predecessor, producer)
            await self._omit_written_windows()
            while self._needs_read:
                await self._omit_written_windows()
            self._producer, self._failure, self._unsent = producer, None, deque(self._pending)
            await self._poll_producer(producer, monitor)
            if self._failure is not None:
                raise KafkaException(self._failure)
            await self._flush_producer(producer)
            self._delete_backlog()
        finally:
            self._producer = None
            self._save_backlog(self._pending)
            producer.purge(blocking=False)
            await asyncio.to_thread(monitor.close)

    async def _flush_producer(self, producer: Producer) -> None:
        deadline = time.monotonic() + _FLUSH_TIMEOUT_S
        while (len(producer) or self._unsent) and self._failure is None and time.monotonic() < deadline:
            await self._write_unsent(producer)
            await asyncio.to_thread(producer.flush, max(deadline - time.monotonic(), 0))

    async def _write_unsent(self, producer: Producer) -> None:
        """With a transactional id, a result stays queued until its transaction is committed."""
        if not self._transactional_id:
            self._send_results(producer)
        elif self._unsent:
            self._uncommitted = []
            producer.begin_transaction()
            self._send_results(producer)
            deadline = time.monotonic() + transactions.TRANSACTION_TIMEOUT_S
            while len(producer) and time.monotonic() < deadline:  # runs the callbacks on the event loop
                await asyncio.sleep(_DELIVERY_POLL_INTERVAL_S)
                producer.poll(0)
            if self._failure is not None or len(producer):
                raise KafkaException(self._failure or KafkaError(KafkaError._TIMED_OUT))
            await asyncio.to_thread(producer.commit_transaction, transactions.TRANSACTION_TIMEOUT_S)
            for key in self._uncommitted:
                self._finish_result(key, None)

    def _save_backlog(self, keys: Iterable[_WindowKey]) -> None:
        if self._backlog and self._backlog_starts is not None:
            for key in keys:
                self._backlog.add_window((key.pipeline, key.output), key.window_start_ms)

    def _delete_backlog(self) -> None:
        if self._backlog and not self._pending:
            self._backlog.clear_windows()

    async def _poll_producer(self, producer: Producer, monitor: TopicMonitor) -> None:
        """Run the delivery callbacks until the producer must be replaced. Report a result that stays queued."""
        oldest_key, report_time = None, 0.0
        while self._failure is None and not (self._is_stopping or self._needs_read or self._next_settings):
            producer.poll(0)
            await self._write_unsent(producer)
            self._delete_backlog()
            if monitor.detect_recreation():
                self._failure = "it was deleted and created again"
            if (key := next(iter(self._pending), None)) != oldest_key or time.monotonic() >= report_time:
                if key is not None and key == oldest_key:
                    self._save_backlog(self._pending)
                    self._metrics.errors.labels(PROTOCOL).inc()
                    fields = {"topic": self._topic, "timeout_s": _STALL_TIMEOUT_S, "queued_results": len(self._pending)}
                    logger.error("Kafka has not acknowledged the oldest queued result", extra=fields)
                oldest_key, report_time = key, time.monotonic() + _STALL_TIMEOUT_S
            await asyncio.sleep(_POLL_INTERVAL_S)

    async def _omit_written_windows(self) -> None:
        self._needs_read = False
        try:
            arguments = self._topic, await asyncio.to_thread(self._probe_leaders), self._properties
            if self._transactional_id:
                await asyncio.to_thread(transactions.wait_for_stable_offsets, *arguments)
            else:
                await wait_for_earlier_writes(*arguments)
            since_ms = min((key.window_start_ms for key in self._pending), default=time.time_ns() // 10**6)
            self._read_since_ms, self._needs_read = since_ms - MAX_LEAD_MS, False
            last_ms = await asyncio.to_thread(self._find_last_window, since_ms) if self._archive_directory else since_ms
            self._written = await asyncio.to_thread(self._read_windows, last_ms - MAX_LEAD_MS)
            if self._archive_directory:
                await self._queue_archived_results(self._archive_directory, last_ms, since_ms)
            self._archive_directory = None
        except KafkaException as error:
            if error.args[0].code() not in (KafkaError.TOPIC_AUTHORIZATION_FAILED, KafkaError.UNKNOWN_TOPIC_OR_PART):
                raise
            fields = {"topic": self._topic, "error": error.args[0].str()}
            logger.warning("cannot read the output topic to omit the windows that it has", extra=fields)
            if self._archive_directory and self._backlog_starts:
                await self._queue_results_from(self._archive_directory, self._backlog_starts)
        self._backlog_starts = {}
        for key in self._written & self._pending.keys():
            self._remove_result(key)

    def _find_last_window(self, until_ms: int) -> int:
        """Return the earliest of `until_ms` and the window starts of the partitions' last, recent results."""
        starts = [key.window_start_ms for key in self._read_windows(LATEST_TIMESTAMP)]
        return min(start_ms for start_ms in (until_ms, *starts) if start_ms > until_ms - _MAX_RECOVERY_MS)

    def _find_older_windows(self, outputs: set[OutputKey], since_ms: int, limit_ms: int) -> set[_WindowKey]:
        """Search back from `since_ms` to `limit_ms` for the last windows of `outputs`, past other writers' messages."""
        windows: set[_WindowKey] = set()
        step_ms, deadline = MAX_LEAD_MS, time.monotonic() + _READ_TIMEOUT_S
        while (remaining := outputs - {(key.pipeline, key.output) for key in windows}) and since_ms > limit_ms:
            if time.monotonic() > deadline:
                self._metrics.errors.labels(PROTOCOL).inc()
                fields = {"topic": self._topic, "output_count": len(remaining), "since_ms": since_ms}
                logger.error("timeout in the search for the last Kafka messages; results may be absent", extra=fields)
                break
            step_ms *= _SEARCH_FACTOR
            windows |= self._read_windows(since_ms := max(since_ms - step_ms, limit_ms), remaining)
        return windows

    async def _queue_archived_results(self, directory: str, last_ms: int, until_ms: int) -> None:
        """Put the archived results after each output's last written window at the front of the queue.

        For an output that has no recent message, those are the results from its recorded backlog, or else `last_ms`.
        """
        backlog_starts = self._backlog_starts or {}
        searched_ms, limit_ms = last_ms - MAX_LEAD_MS, until_ms - _MAX_RECOVERY_MS

        def list_unresolved_outputs() -> set[OutputKey]:
            absent = set(self._outputs) - {(key.pipeline, key.output) for key in self._written}
            windows = {output: find_previous_window(directory, ResultQuery(*output, last_ms)) for output in absent}
            recent = {output for output, window in windows.items() if window and window[1] > limit_ms}
            return recent | (absent & backlog_starts.keys())

        try:
            outputs = await asyncio.wait_for(asyncio.to_thread(list_unresolved_outputs), _READ_TIMEOUT_S)
        except (RidethroughError, TimeoutError) as error:
            self._report_archive_error(error)
            return
        search_limit_ms = min([limit_ms, *backlog_starts.values()])
        self._written |= await asyncio.to_thread(self._find_older_windows, outputs, searched_ms, search_limit_ms)
        starts = {output: min(backlog_starts.get(output, last_ms), last_ms) for output in self._outputs}
        for key in sorted(self._written, key=lambda key: key.window_start_ms):
            if (output := (key.pipeline, key.output)) in starts:
                starts[output] = key.window_start_ms
        await self._queue_results_from(directory, starts)

    async def _queue_results_from(self, directory: str, starts: dict[OutputKey, int]) -> None:
        """Queue each output's archived results that end after its time in `starts`, except those in `_written`."""

        def read_results() -> dict[_WindowKey, EncodedResult]:
            results, byte_count = {}, 0
            for output, start_ms in starts.items():
                query = ResultQuery(*output, start_ms)
                for result in chain.from_iterable(read_pages(directory, query)):
                    if (byte_count := byte_count + len(result.data)) > MAX_PENDING_BYTES // 2:
                        self._metrics.sink_results.labels(PROTOCOL, "lost").inc()
                    elif (window := _WindowKey(*result[:3])) not in self._written:
                        results[window] = result
            return results

        try:
            queued = await asyncio.wait_for(asyncio.to_thread(read_results), _READ_TIMEOUT_S) | self._pending
        except (RidethroughError, TimeoutError) as error:
            self._report_archive_error(error)
            return
        self._pending = dict(sorted(queued.items(), key=lambda entry: entry[0].window_start_ms))
        self._pending_bytes = sum(len(result.data) for result in queued.values())

    def _report_archive_error(self, error: Exception) -> None:
        self._metrics.errors.labels("archive").inc()
        logger.error("cannot read the archived results that Kafka lacks", extra={"error": repr(error)})

    def _list_used_partitions(self, partition_count: int) -> set[int]:
        """The default partitioner is the CRC-32 of the key."""
        if "partitioner" in self._properties:
            return set(range(partition_count))
        return {zlib.crc32("/".join(key).encode()) % max(partition_count, 1) for key in self._outputs}

    def _probe_leaders(self) -> set[int]:
        """Return the outputs' partitions. Raise KafkaException unless their leaders answer."""
        with closing(create_consumer(self._properties)) as consumer:
            used = self._list_used_partitions(len(list_partitions(consumer, self._topic, self._properties)))
            requests = [TopicPartition(self._topic, partition, LATEST_TIMESTAMP) for partition in used]
            consumer.offsets_for_times(requests, REQUEST_TIMEOUT_S)
        return used

    def _find_offsets(self, consumer: Consumer, since_ms: int) -> list[TopicPartition]:
        """Omit the unavailable partitions to which no output is sent."""
        leaders, offsets = list_partitions(consumer, self._topic, self._properties), []
        used = self._list_used_partitions(len(leaders))
        for broker in set(leaders.values()):
            partitions = {partition for partition, leader in leaders.items() if leader == broker}
            requests = [TopicPartition(self._topic, partition, since_ms) for partition in partitions]
            try:
                offsets += consumer.offsets_for_times(requests, REQUEST_TIMEOUT_S)
            except KafkaException:
                if partitions & used:
                    raise
        if errors := [entry.error for entry in offsets if entry.error and entry.partition in used]:
            raise KafkaException(errors[0])
        return [entry for entry in offsets if entry.offset >= 0 and not entry.error]

    def _read_windows(self, since_ms: int, outputs: Collection[OutputKey] = ()) -> set[_WindowKey]:
        """Return the windows in the topic from `since_ms`; only those of `outputs` unless it is empty."""
        windows, deadline = set(), time.monotonic() + _READ_TIMEOUT_S
        message_keys = {"/".join(output).encode() for output in outputs}
        # With checksums, one corrupt result would prevent every later write.
        isolation = "read_committed" if self._transactional_id else "read_uncommitted"
        overrides = {"enable.partition.eof": True, "isolation.level": isolation}
        with closing(create_consumer(self._properties | overrides, checks_crcs=False)) as consumer:
            offsets = self._find_offsets(consumer, since_ms)
            if since_ms == LATEST_TIMESTAMP:  # only each partition's last message
                offsets = [TopicPartition(self._topic, end.partition, end.offset - 1) for end in offsets if end.offset]
            consumer.assign(offsets)
            remaining = {entry.partition for entry in offsets}
            while remaining:
                if (message := consumer.poll(max(deadline - time.monotonic(), 0))) is None:
                    raise KafkaException(KafkaError(KafkaError._TIMED_OUT))
                if (error := message.error()) is None:
                    deadline = time.monotonic() + _READ_TIMEOUT_S
                    if not message_keys or message.key() in message_keys:
                        with suppress(ValueError):  # another application's message
                            windows.add(msgspec.json.decode(message.value() or b"", type=_WindowKey))
                elif error.code() == KafkaError._PARTITION_EOF or (
                    error.code() == KafkaError._AUTO_OFFSET_RESET and since_ms == LATEST_TIMESTAMP
                ):
                    remaining.discard(message.partition() or 0)
                elif error.code() != KafkaError.GROUP_AUTHORIZATION_FAILED:
                    raise KafkaException(error)
        return windows

    def _send_results(self, producer: Producer) -> None:
        """Pass the unsent results in order, until the producer's queue is full. By default it has 100,000 entries."""
        while self._unsent and self._failure is None:
            key = self._unsent[0]
            result, callback = self._pending[key], partial(self._record_delivery, key)
            try:
                message_key = f"{key.pipeline}/{key.output}"
                producer.produce(
                    self._topic, result.data, message_key, timestamp=result.window_end_ms, on_delivery=callback
                )
            except BufferError as error:
                if len(producer):
                    return
                self._remove_result(key, error)  # it exceeds queue.buffering.max.kbytes by itself
            except KafkaException as error:
                callback(error.args[0], None)
            self._unsent.popleft()

    def _record_delivery(self, key: _WindowKey, error: KafkaError | None, _: Message | None) -> None:
        if error is not None and error.code() not in _PERMANENT_ERRORS:
            self._failure = self._failure or error
        elif error is None and self._transactional_id:
            self._uncommitted.append(key)
        else:
            self._finish_result(key, error)

    def _finish_result(self, key: _WindowKey, error: KafkaError | None) -> None:
        if key in self._pending:
            self._last_starts_ms[key.pipeline, key.output] = key.window_start_ms
            self._remove_result(key, error)

    def _remove_result(self, key: _WindowKey, error: object = None) -> None:
        self._pending_bytes -= len(self._pending.pop(key).data)
        self._metrics.sink_results.labels(PROTOCOL, "written" if error is None else "lost").inc()
        if error is not None:
            logger.error("Kafka did not accept a result", extra={"topic": self._topic, "error": error})
