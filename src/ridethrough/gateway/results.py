"""Subscribes once to each output in use, archives its results, and then passes them to HTTP readers and sinks."""

import asyncio
import time
from bisect import bisect_right
from collections import deque
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Protocol

import msgspec
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

from ridethrough.gateway.config import MEBIBYTE
from ridethrough.gateway.metrics import NAMESPACE, GatewayMetrics
from ridethrough.gateway.retry import run_with_retries
from ridethrough.gateway.sinks.archive import EncodedResult, PipelineTiming
from ridethrough.gateway.sinks.archive_sink import ArchiveSink
from ridethrough.model.data.result import Result

MAX_BUFFERED_RESULTS = 3600
MAX_BUFFERED_BYTES = 64 * MEBIBYTE
UNREAD_LIMIT_FACTOR = 8  # multiplies both limits for the results that a connected reader has not yet read
IDLE_TIMEOUT_S = 600  # a subscription outlives its last reader by this long, so that the reader can resume
_MAX_ENCODING_S = 0.002  # before the inputs get a turn

OutputKey = tuple[str, str]  # pipeline and output


class ResultSink(Protocol):
    name: str

    @property
    def pending_count(self) -> int:
        """The count of the results that are queued and not yet written."""

    def accepts_output(self, key: OutputKey) -> bool: ...

    def enqueue_result(self, result: EncodedResult) -> None:
        """Queue `result` without blocking or raising."""

    async def write_results(self) -> None:
        """Write the queued results, and return after one last attempt once `request_stop` was called.

        After an exception, it is called again.
        """

    def request_stop(self) -> None: ...


@dataclass(eq=False)
class ReaderCursor:
    window_end_ms: int = 0  # of the last result sent


class ResultBuffer:
    """The latest results of one output, which all of its readers share."""

    def __init__(self) -> None:
        self.read_time = -float("inf")  # monotonic
        self.is_closed = False
        self.changed = asyncio.Event()
        self._results: deque[EncodedResult] = deque()
        self._byte_count = 0
        self._cursors: set[ReaderCursor] = set()

    @property
    def is_idle(self) -> bool:
        return time.monotonic() - self.read_time > IDLE_TIMEOUT_S

    def append_result(self, result: EncodedResult, capacity: int = MAX_BUFFERED_RESULTS) -> None:
        self._results.append(result)
        self._byte_count += len(result.data)
        while len(self._results) > 1:
            usage = max(len(self._results) / capacity, self._byte_count / MAX_BUFFERED_BYTES)
            if usage <= 1 or (usage <= UNREAD_LIMIT_FACTOR and self._is_unread(self._results[0])):
                break
            self._byte_count -= len(self._results.popleft().data)
        self.changed.set()
        self.changed.clear()

    def _is_unread(self, result: EncodedResult) -> bool:
        return any(cursor.window_end_ms < result.window_end_ms for cursor in self._cursors)

    @contextmanager
    def open_cursor(self) -> Iterator[ReaderCursor]:
        self._cursors.add(cursor := ReaderCursor())
        try:
            yield cursor
        finally:
            self._cursors.remove(cursor)

    def get_latest_result(self) -> EncodedResult | None:
        return self._results[-1] if self._results else None

    def has_history(self, cursor_ms: int) -> bool:
        """Whether the buffer has every result that this process received for the windows from `cursor_ms`."""
        return bool(self._results) and self._results[0].window_start_ms <= cursor_ms

    def find_next_result(self, cursor_ms: int) -> EncodedResult | None:
        """Return the first buffered result whose window ends after `cursor_ms`."""
        self.read_time = time.monotonic()
        index = bisect_right(self._results, cursor_ms, key=lambda result: result.window_end_ms)
        return self._results[index] if index < len(self._results) else None

    def close(self) -> None:
        self.is_closed = True
        self.changed.set()


@dataclass
class _Subscription:
    buffer: ResultBuffer
    task: asyncio.Task[None]
    archive: ArchiveSink | None
    sinks: list[ResultSink]
    result_count: int = 0
    published_count: int = 0
    window_end_ms: int = 0
    coverage: float = 0.0
    expiry_time: float = 0.0  # monotonic; the next window's deadline


class ResultHub:
    def __init__(
        self,
        subscribe: Callable[[str, str], AsyncIterator[Result]],
        sinks: Sequence[ResultSink],
        metrics: GatewayMetrics,
        archive: ArchiveSink | None = None,
    ) -> None:
        self.deployed_outputs: set[OutputKey] = set()
        self.timings: dict[str, PipelineTiming] = {}  # by deployed pipeline
        self._subscribe = subscribe
        self._metrics = metrics
        self._subscriptions: dict[OutputKey, _Subscription] = {}
        self._closing: dict[OutputKey, list[_Subscription]] = {}  # ended, with unpublished results; oldest first
        self._unencoded: deque[tuple[Result, _Subscription]] = deque()
        self._is_paused = False
        metrics.output_registry.register(self)
        self.set_sinks(sinks, archive)

    def set_sinks(self, sinks: Sequence[ResultSink], archive: ArchiveSink | None) -> None:
        """Replace the archive only in `pause_results`, once the previous one has published its results."""
        self._sinks, self._archive = sinks, archive
        if archive is not None:
            archive.publish_result = self._publish_result
        closing = ((key, item) for key, items in self._closing.items() for item in items)
        for key, subscription in (*self._subscriptions.items(), *closing):
            subscription.archive, subscription.sinks = self._select_sinks(key)
        self._subscribe_sinks(self.deployed_outputs)

    @contextmanager
    def pause_results(self) -> Iterator[None]:
        """Results that arrive during the block are passed on after it."""
        self._is_paused = True
        try:
            yield
        finally:
            self._is_paused = False
            self._encode_results()

    def update_outputs(self, deployed_outputs: set[OutputKey]) -> None:
        """Subscribe to the deployed outputs that a sink needs, and end the streams of the undeployed ones."""
        added_outputs, self.deployed_outputs = deployed_outputs - self.deployed_outputs, deployed_outputs
        for key in self._subscriptions.keys() - deployed_outputs:
            self._close_subscription(key)
        self._subscribe_sinks(added_outputs)

    def _subscribe_sinks(self, outputs: set[OutputKey]) -> None:
        for key in outputs - self._subscriptions.keys():
            if any(self._select_sinks(key)):
                self._open_subscription(key)

    def _select_sinks(self, key: OutputKey) -> tuple[ArchiveSink | None, list[ResultSink]]:
        archive = self._archive if self._archive and self._archive.accepts_output(key) else None
        return archive, [sink for sink in self._sinks if sink.accepts_output(key)]

    def close_subscriptions(self) -> None:
        """End every subscription, and pass the results that were already received to the sinks."""
        self.update_outputs(set())
        while self._unencoded:
            self._encode_result(*self._unencoded.popleft())

    def open_buffer(self, key: OutputKey) -> ResultBuffer:
        buffer = (self._subscriptions.get(key) or self._open_subscription(key)).buffer
        buffer.read_time = time.monotonic()
        return buffer

    def collect(self) -> Iterator[Metric]:
        """Implements `prometheus_client.registry.Collector`."""
        labels, now = ["pipeline", "output"], time.monotonic()
        counts = CounterMetricFamily(f"{NAMESPACE}_results", "Results received", labels=labels)
        coverage = GaugeMetricFamily(
            f"{NAMESPACE}_coverage_ratio", "Coverage of the latest result; 0 once the next is overdue", labels=labels
        )
        window_ends = GaugeMetricFamily(
            f"{NAMESPACE}_window_end_timestamp_seconds", "End of the latest result's window", labels=labels
        )
        for key, subscription in self._subscriptions.copy().items():  # this runs in a thread
            if subscription.result_count:
                counts.add_metric(key, subscription.result_count)
                coverage.add_metric(key, subscription.coverage if now < subscription.expiry_time else 0)
                window_ends.add_metric(key, subscription.window_end_ms / 1000)
        yield from (counts, coverage, window_ends)

    def _open_subscription(self, key: OutputKey) -> _Subscription:
        task = asyncio.create_task(run_with_retries("subscriber", lambda: self._follow_output(key), self._metrics))
        self._subscriptions[key] = _Subscription(ResultBuffer(), task, *self._select_sinks(key))
        return self._subscriptions[key]

    def _close_subscription(self, key: OutputKey) -> None:
        subscription = self._subscriptions.pop(key)
        subscription.task.cancel()
        if subscription.published_count < subscription.result_count:
            self._closing.setdefault(key, []).append(subscription)
        else:
            subscription.buffer.close()

    async def _follow_output(self, key: OutputKey) -> None:
        subscription = self._subscriptions[key]
        async for result in self._subscribe(*key):
            if result.window_end_ms <= subscription.window_end_ms:
                continue  # a renewed subscription can repeat a window
            lifetime_ms = result.window_end_ms - result.window_start_ms + result.graph.deadline_ms - result.latency_ms
            subscription.expiry_time = time.monotonic() + lifetime_ms / 1000
            subscription.window_end_ms, subscription.coverage = result.window_end_ms, result.coverage
            subscription.result_count += 1
            if not self._unencoded:
                asyncio.get_running_loop().call_soon(self._encode_results)
            self._unencoded.append((result, subscription))
            if not (subscription.archive or subscription.sinks) and subscription.buffer.is_idle:
                self._close_subscription(key)
                return

    def _encode_results(self) -> None:
        """Thousands of outputs complete a window together, so their results are encoded over several loop turns."""
        if self._is_paused:
            return
        end_time = time.monotonic() + _MAX_ENCODING_S
        try:
            while self._unencoded and time.monotonic() < end_time:
                self._encode_result(*self._unencoded.popleft())
        finally:
            if self._unencoded:
                asyncio.get_running_loop().call_soon(self._encode_results)

    def _encode_result(self, result: Result, subscription: _Subscription) -> None:
        data = msgspec.json.encode(result.to_dict() | {"deadline_ms": result.graph.deadline_ms}, enc_hook=repr)
        window = result.window_start_ms, result.window_end_ms
        encoded = EncodedResult(result.pipeline, result.output, *window, result.coverage, data)
        if subscription.archive is None:
            self._publish_result(encoded)
        else:
            subscription.archive.enqueue_result(encoded)

    def _publish_result(self, result: EncodedResult) -> None:
        closing = self._closing.get(key := (result.pipeline, result.output))
        if subscription := closing[0] if closing else self._subscriptions.get(key):
            needs_history = subscription.archive is None or not subscription.buffer.is_idle
            subscription.buffer.append_result(result, MAX_BUFFERED_RESULTS if needs_history else 1)
            subscription.published_count += 1
            if closing and subscription.published_count == subscription.result_count:
                closing.pop(0).buffer.close()
                if not closing:
                    del self._closing[key]
        for sink in self._sinks:  # also if the subscription ended while the result was being archived
            if sink.accepts_output(key):
                sink.enqueue_result(result)
