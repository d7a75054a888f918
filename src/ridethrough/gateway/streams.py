"""Tracks which input stream carries each source, so that a gap in a stream uncovers exactly its sources' windows.

A stream is an HTTP client, a Kafka partition or a set of C37.118.2 connections. Its senders do not know when this
gateway began to receive it, so neither a watermark nor an early timestamp proves that a window is whole.
"""

from collections.abc import Callable, Hashable
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IndexArray, IntArray
from ridethrough.model.epoch.owners import REDUNDANT_HTTP, InputKey
from ridethrough.solver.jit import compile_kernel

NO_STREAM = -1


class InputCosts(NamedTuple):
    message: float
    shed_reading: float
    used_reading: float


@dataclass(eq=False)
class InputStream:
    index: int
    complete_since_ns: int  # readings before this time may be missing
    input: InputKey = REDUNDANT_HTTP  # with which its sources are claimed
    fixed_cost: float = 0.0  # the share of a reading's cost that remains if its source is shed but its stream is read
    poll_duration_s: float = 0.0  # for which a reading may wait, although each read returns the newest one
    is_shed: bool = False  # the adapter should not read or decode it
    catch_up_end_ns: int = 0  # after a readmission or a replay: until when its lag says nothing about the capacity
    catch_up_lag_ns: float = 0  # after a readmission: a lower lag is progress, which postpones `catch_up_end_ns`
    total_cost: float = 0.0
    newest_ns: int = 0  # among the timestamps that were decoded
    shed_until_ns: int = 0  # a source's shed readings in this stream can precede this time

    def record_messages(self, message_count: int, reading_count: int, costs: InputCosts) -> None:
        """Update `fixed_cost`. Shedding a source saves next to nothing in a stream of small messages."""
        fixed_total = self.fixed_cost * self.total_cost + message_count * costs.message
        self.total_cost += message_count * costs.message + reading_count * costs.used_reading
        self.fixed_cost = (fixed_total + reading_count * costs.shed_reading) / self.total_cost


class StreamTable:
    def __init__(
        self,
        declare_gap: Callable[[int | IntArray, IntArray], None],
        read_time_ns: Callable[[], int],
        max_lead_ns: int = 0,
    ) -> None:
        """`declare_gap(until_ns, sources)` must keep the windows that start before `until_ns` from being sealed."""
        self.streams: dict[Hashable, InputStream] = {}
        self.source_streams: IndexArray = np.zeros(0, np.int32)  # of each source's latest reading or watermark
        self.reading_counts: IntArray = np.zeros(0, np.int64)  # by source, since the caller last reset them
        self.source_devices: IndexArray = np.zeros(0, np.int32)  # the connection within a stream of many, or NO_STREAM
        # Readings with unknown timestamps were dropped, so the source's next reading ends a gap.
        self.is_interrupted: BoolArray = np.zeros(0, np.bool_)
        self._declare_gap = declare_gap
        self._read_time_ns = read_time_ns
        self._max_lead_ns = max_lead_ns

    def open_stream(self, key: Hashable, complete_since_ns: int, input: InputKey = REDUNDANT_HTTP) -> InputStream:
        """Return the stream that `key` identifies. The other arguments apply if it is new."""
        if key not in self.streams:
            self.streams[key] = InputStream(len(self.streams), complete_since_ns, input)
        return self.streams[key]

    def extend_sources(self, source_count: int) -> None:
        padding = (0, source_count - len(self.source_streams))
        self.source_streams = np.pad(self.source_streams, padding, constant_values=NO_STREAM)
        self.source_devices = np.pad(self.source_devices, padding, constant_values=NO_STREAM)
        self.reading_counts = np.pad(self.reading_counts, padding)
        self.is_interrupted = np.pad(self.is_interrupted, padding)

    def group_sources(self) -> tuple[IntArray, FloatArray]:
        """Return the stream or connection that each source can be shed with, and each such group's fixed cost."""
        is_own = (self.source_devices >= 0) & (self.source_streams >= 0)
        groups = np.where(is_own, self.source_devices + len(self.streams), self.source_streams).astype(np.int64)
        stream_costs = np.array([stream.fixed_cost for stream in self.streams.values()])
        sizes = np.bincount(groups[is_own], minlength=len(stream_costs))
        costs = np.pad(stream_costs, (0, len(sizes) - len(stream_costs)))
        costs[groups[is_own]] = stream_costs[self.source_streams[is_own]] * (1 - 1 / sizes[groups[is_own]])
        return groups, costs

    def record_rows(self, stream: InputStream, sources: IndexArray, timestamps: IntArray | int) -> None:
        """Call this before the producer gets these readings, or this one watermark. Negative sources are ignored."""
        is_watermark = isinstance(timestamps, int)
        first_rows = np.empty(min(len(sources), len(self.source_streams)), np.int64)
        tables = self.source_streams, self.is_interrupted, self.reading_counts
        if count := _assign_sources(sources, stream.index, int(not is_watermark), *tables, first_rows):
            rows, was_interrupted = np.divmod(first_rows[:count], 2)
            first_times, now_ns = timestamps if isinstance(timestamps, int) else timestamps[rows], self._read_time_ns()
            limits = np.where(was_interrupted, now_ns + self._max_lead_ns, 0)
            # A timestamp that the producer refuses may be wrong, so the source's next call ends the gap.
            is_refused = (was_interrupted > 0) & (first_times > limits)
            self.is_interrupted[sources[rows[is_refused]]] = True
            until_ns = np.minimum(np.maximum(np.where(is_refused, now_ns, first_times), stream.shed_until_ns), limits)
            self._declare_gap(np.maximum(until_ns, stream.complete_since_ns), sources[rows].astype(np.int64))

    def record_shed_sources(self, sources: IntArray) -> None:
        """Readings of `sources` have been dropped until now, and may lead the clock as far as their stream does."""
        for stream in self.streams.values():
            stream.shed_until_ns = stream.newest_ns + 1
        stream_ends = np.array([*(stream.shed_until_ns for stream in self.streams.values()), 0])  # 0 for NO_STREAM
        self._declare_gap(np.maximum(stream_ends[self.source_streams[sources]], self._read_time_ns()), sources)
        self.is_interrupted[sources] = True

    def record_gap(self, stream: InputStream, until_ns: int) -> None:
        """Record that readings of `stream` before `until_ns` may be missing, also of sources that appear later."""
        stream.complete_since_ns = max(stream.complete_since_ns, until_ns)
        self._declare_gap(until_ns, (self.source_streams == stream.index).nonzero()[0])


@compile_kernel
def _assign_sources(
    sources: IndexArray,
    stream: int,
    increment: int,
    source_streams: IndexArray,
    is_interrupted: BoolArray,
    counts: IntArray,
    first_rows: IntArray,
) -> int:
    """Return the count of the sources that are new to `stream` or were interrupted.

    For each, `first_rows` gets twice its first row, plus 1 if it was interrupted.
    """
    new_count = 0
    for row in range(len(sources)):
        source = sources[row]
        if source >= 0:
            counts[source] += increment
            if source_streams[source] != stream or is_interrupted[source]:
                first_rows[new_count] = 2 * row + is_interrupted[source]
                source_streams[source], is_interrupted[source] = stream, False
                new_count += 1
    return new_count
