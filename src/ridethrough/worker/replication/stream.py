"""The two ends of a stream from an operator's primary to one follower. Performs no I/O.

A stream belongs to one term and one connection. It first makes the follower's log equal to the primary's, with a
snapshot only if their logs differ. From then on it carries each window's input, so its traffic does not depend on the
state's size. With a standby epoch it usually carries only their keys; see `own_inputs`.
"""

import itertools
import math
import mmap
from collections import deque
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from msgspec import msgpack
from msgspec.structs import replace

from ridethrough.model.data import operator_state as records
from ridethrough.model.data.operator_state import OperatorOutput, Position, StateAcknowledgement, StateRecord
from ridethrough.operators.execution import Definition
from ridethrough.transport.framing import MAX_FRAME_BYTES
from ridethrough.transport.node import ProtocolError
from ridethrough.worker.replication.log import StateLog, WindowInput
from ridethrough.worker.replication.own_inputs import OwnInputs

FRAGMENT_BYTES = 256 << 10
# Bytes per second, of all the logs that one worker copies to new followers. With TLS, the higher takes 0.15 cores.
MIN_TRANSFER_RATE, MAX_TRANSFER_RATE = 2 << 20, 8 << 20
MAX_TRANSFER_SECONDS = 8.0  # of one log; a larger one exceeds that rate
MIN_PACED_BYTES = 32 << 10
MIN_RETRY_INTERVAL, MAX_RETRY_INTERVAL = 0.02, 1.0
STREAM_TIMEOUT = 10.0  # seconds without an acknowledgement, after which a new stream replaces the queue
MAX_QUEUED_WINDOWS = 1200  # the same, for a follower that acknowledges but keeps falling behind
MAX_LOG_WINDOWS = 600
MAX_DEFINITION_BYTES = MAX_FRAME_BYTES - (2 << 20)  # the frame's other records have under 2 * FRAGMENT_BYTES


class Follower(NamedTuple):
    address: str
    incarnation: int
    start: int  # the first epoch of its assignment
    term: int
    is_learner: bool


class Transfer(NamedTuple):
    start_time: float
    seconds: float
    byte_count: int

    def get_send_time(self, sent_bytes: int) -> float:
        return self.start_time + self.seconds * min((sent_bytes - sent_bytes % FRAGMENT_BYTES) / self.byte_count, 1)


class StreamScheduler:
    """Numbers a worker's streams, and spaces their transfers: a repair gives hundreds of them a new follower."""

    def __init__(self) -> None:
        self.numbers = itertools.count()
        self.slow_operator_count = 0  # of the worker's primaries, which need the CPU time to meet their deadline
        self._free_time = -math.inf

    def reserve_transfer(self, byte_count: int, earliest_time: float) -> Transfer:
        rate = max(MAX_TRANSFER_RATE / max(self.slow_operator_count, 1), MIN_TRANSFER_RATE)
        start_time, seconds = max(self._free_time, earliest_time), min(byte_count / rate, MAX_TRANSFER_SECONDS)
        self._free_time = start_time + seconds
        return Transfer(start_time, seconds, byte_count)


def _count_bulk_bytes(record: StateRecord, is_synchronized: bool) -> int:
    """Return the bytes that flow control counts: those of the initial log, and of fragments."""
    return len(getattr(record, "data", b"")) if not is_synchronized or type(record) is records.FragmentRecord else 0


def _encode_input(stream: int, item: WindowInput) -> records.InputRecord:
    return records.InputRecord(
        stream, item.window, item.definition_digest, item.key, item.source_count, item.get_data()
    )


def decode_input(record: records.InputRecord, data: memoryview) -> WindowInput:
    return WindowInput(record.window, record.definition_digest, record.key, record.source_count, data)


class StreamSender:
    def __init__(
        self, name: tuple[str, str], follower: Follower, streams: StreamScheduler, transfer_time: float | None
    ) -> None:
        """A large log waits for `transfer_time` and then for its turn, unless that is None."""
        self.follower = follower
        self.is_warm = False  # a warm follower takes its own snapshots
        self.is_offer = False  # of a former replica's log; `follower.term` is that replica's last term
        self.known_digests: set[bytes] = set()  # of the definitions that the follower has from its epoch
        self.fence_without_log: tuple[int, tuple[tuple[int, int], ...]] = (0, ())  # resumable term and replicas
        self.acknowledged: Position | None = None
        # A learner may be promoted once it holds the state, so from then on a result needs its acknowledgement too.
        self.is_required = not follower.is_learner
        self._name, self._streams = name, streams
        self._transfer_time = transfer_time
        self._transfer: Transfer | None = None
        self._resumable_term = 0
        self._evaluated_counts: tuple[tuple[int, int], ...] = ()  # of the acknowledgement of `acknowledged`
        self._is_open = False
        self.restart_stream()

    def restart_stream(self) -> None:
        self.stream = next(self._streams.numbers)
        self._transfer = None if self._is_open else self._transfer  # an unused reservation is kept
        self._is_open = self._is_synchronized = False
        self._opening: StateAcknowledgement | None = None
        self._queue: deque[StateRecord] = deque()
        self._forwarded_keys: dict[int, bytes] = {}  # by uncommitted window
        self._follower_keys: tuple[tuple[int, bytes], ...] = ()  # the latest `StateAcknowledgement.input_keys`
        self._retry_time, self._retry_interval = -math.inf, MIN_RETRY_INTERVAL
        self._timeout = math.inf
        self._sent_bytes = self._acknowledged_bytes = self._queued_windows = self._sequence = 0
        self._follower_log_bytes = self._follower_log_windows = 0

    @property
    def unacknowledged_bytes(self) -> int:
        return self._sent_bytes - self._acknowledged_bytes

    @property
    def acknowledged_bytes(self) -> int:
        return self._acknowledged_bytes

    @property
    def has_queued_records(self) -> bool:
        return bool(self._queue)

    @property
    def is_idle(self) -> bool:
        """Whether an acknowledgement gives this stream nothing to send."""
        return self._is_synchronized and not self._queue

    @property
    def send_time(self) -> float:
        """When pacing next permits bulk bytes."""
        return self._transfer.get_send_time(self._sent_bytes) if self._transfer else -math.inf

    def has_acknowledged(self, position: Position, window: int) -> bool:
        """Whether the follower holds the state at `position`, and has evaluated no window after `window` without it."""
        if self.acknowledged is None or self.acknowledged.window_count < position.window_count:
            return False
        return all(count >= position.window_count for number, count in self._evaluated_counts if number > window)

    def forward_input(self, item: WindowInput) -> None:
        """A follower with inputs of its own gets one only at its commit, and only if it has no equal one."""
        if self._is_open and not self._follower_keys:
            self._queue_input(item)

    def request_better_input(self, window: int, source_count: int) -> None:
        if self._is_open and self._follower_keys:
            self._queue.append(records.CandidateRecord(self.stream, window, source_count))

    def forward_commit(self, entry: WindowInput, now: float) -> None:
        if self._is_open:
            if not (has_input := (entry.window, entry.key) in self._follower_keys):
                self._queue_input(entry)
            self.forget_window(entry.window)
            self._queue.append(records.CommitRecord(self.stream, entry.window, entry.key if has_input else b""))
            self._follower_log_bytes += len(entry.get_data())
            self._follower_log_windows += 1
            self._queued_windows += 1
            self._timeout = min(self._timeout, now + STREAM_TIMEOUT)

    def forward_evaluation(
        self, item: WindowInput, position: Position | None, output: OperatorOutput | None, now: float
    ) -> None:
        if self._is_open:
            self._queue.append(records.EvaluationRecord(self.stream, item.window, item.key, position, output))
            self._timeout = min(self._timeout, now + STREAM_TIMEOUT)

    def forget_window(self, window: int) -> None:
        self._forwarded_keys.pop(window, None)

    def offer_snapshot(self, log: StateLog, is_required: bool) -> None:
        """Send a new snapshot to a cold follower once the inputs that it replaces are larger."""
        is_due = self._follower_log_bytes >= len(log.snapshot) or self._follower_log_windows >= MAX_LOG_WINDOWS
        if self._is_open and (is_required or (is_due and not self.is_warm)):
            self._follower_log_bytes = self._follower_log_windows = 0
            self._queue_fragments(records.SnapshotRecord(self.stream, log.positions[0], log.snapshot))

    def record_acknowledgement(self, acknowledgement: StateAcknowledgement, now: float) -> None:
        if acknowledgement.has_gap:
            self.restart_stream()
            return
        self._acknowledged_bytes = max(self._acknowledged_bytes, acknowledgement.bulk_bytes)
        self._timeout = now + STREAM_TIMEOUT if self._queue else math.inf
        if not self._is_open:
            self._opening = acknowledgement
        elif acknowledgement.is_synchronized:
            self._accept_position(acknowledgement)
            self._follower_keys = acknowledgement.input_keys

    def advance(self, log: StateLog | None, now: float) -> float:
        """Open the stream and return the time of the next call. `log` is None for an operator without state."""
        self._resumable_term = log.resumable_term if log else self.fence_without_log[0]
        if now >= self._timeout or self._queued_windows > MAX_QUEUED_WINDOWS + (len(log.entries) if log else 0):
            self.restart_stream()
        if self._is_open:
            return self._timeout
        if self._opening is not None:
            return self._send_log(log, self._opening, now)
        if now >= self._retry_time:  # the follower ignores the record until it has this term's epoch
            fields = (self.stream, *self._name, self.follower.term, self.follower.start)
            start_window = log.head.start_window if log and self.is_offer else None
            self._queue.append(records.StartRecord(*fields, offered_start_window=start_window))
            self._retry_time = now + self._retry_interval
            self._retry_interval = min(2 * self._retry_interval, MAX_RETRY_INTERVAL)
        return self._retry_time

    def take_records(self, max_bytes: int, now: float) -> Iterator[StateRecord]:
        """Remove the records that flow control permits. The last one may take their bulk bytes above `max_bytes`."""
        limit = self._sent_bytes + max_bytes
        while self._queue:
            byte_count = _count_bulk_bytes(self._queue[0], self._is_synchronized)
            if byte_count and (self._sent_bytes >= limit or now < self.send_time):
                return
            self._sent_bytes += byte_count
            match self._queue[0]:
                case records.CommitRecord():
                    self._queued_windows -= 1
                case records.SynchronizedRecord():
                    self.is_required = self._is_synchronized = True
            record = self._queue.popleft()
            self._sequence += not isinstance(record, records.StartRecord)
            yield replace(record, sequence=self._sequence, resumable_term=self._resumable_term)

    def _accept_position(self, acknowledgement: StateAcknowledgement) -> None:
        self.acknowledged, self._evaluated_counts = acknowledgement.position, acknowledgement.evaluated_counts

    def _send_log(self, log: StateLog | None, opening: StateAcknowledgement, now: float) -> float:
        index = None if log is None else log.find_index(opening.position)
        byte_count = len(log.snapshot) + log.entry_bytes if log is not None and index is None else 0
        if byte_count >= MIN_PACED_BYTES and self._transfer_time is not None:
            self._transfer = self._transfer or self._streams.reserve_transfer(byte_count, max(self._transfer_time, now))
            if now < self._transfer.start_time:
                return self._transfer.start_time
        else:
            self._transfer = None
        self._is_open = True
        if log is not None:
            if index is None:
                self.offer_snapshot(log, is_required=True)
            else:
                self._accept_position(opening)
            for entry in log.entries[index:]:
                self.forward_commit(entry, now)
        replicas = log.resumable_replicas if log else self.fence_without_log[1]
        definitions = self._encode_definitions(log) if log else ()
        self._queue.append(
            records.SynchronizedRecord(self.stream, resumable_replicas=replicas, definitions=definitions)
        )
        self._timeout = now + STREAM_TIMEOUT
        return self._timeout

    def _encode_definitions(self, log: StateLog) -> tuple[bytes, ...]:
        encoded = tuple(
            msgpack.encode(item) for digest, item in log.definitions.items() if digest not in self.known_digests
        )
        return encoded if sum(map(len, encoded)) <= MAX_DEFINITION_BYTES else ()

    def _queue_input(self, item: WindowInput) -> None:
        if self._forwarded_keys.get(item.window) != item.key:
            self._forwarded_keys[item.window] = item.key
            self._queue_fragments(_encode_input(self.stream, item))

    def _queue_fragments(self, record: records.InputRecord | records.SnapshotRecord) -> None:
        data = record.data
        while len(data) > FRAGMENT_BYTES:
            self._queue.append(records.FragmentRecord(self.stream, data[:FRAGMENT_BYTES]))
            data = data[FRAGMENT_BYTES:]
        self._queue.append(record if data is record.data else replace(record, data=data))


class StreamReceiver:
    """Builds the follower's log. A replacement log takes effect only when it is complete."""

    def __init__(self, stream: int, log: StateLog | None) -> None:
        self.stream = stream
        self.log = log
        self.is_synchronized = False
        self.own_inputs = OwnInputs()
        self._fragments: mmap.mmap | None = None  # grows without the copy that would stall the event loop
        self._bulk_bytes = self._sequence = 0
        self._has_gap = False
        self._inputs: dict[int, WindowInput] = {}
        self._definitions: dict[bytes, Definition] = {}

    def create_acknowledgement(
        self, evaluated_counts: tuple[tuple[int, int], ...] = (), better_input: WindowInput | None = None
    ) -> StateAcknowledgement:
        position = None if self.log is None else self.log.head
        fields = self.stream, self._bulk_bytes, self.is_synchronized, position, self._has_gap
        record = None if better_input is None else _encode_input(self.stream, better_input)
        return StateAcknowledgement(*fields, False, evaluated_counts, self.own_inputs.list_keys(), record)

    def add_own_inputs(self, items: Iterable[WindowInput]) -> bool:
        """Return whether the next acknowledgement has further keys."""
        if self.log is None or not self.is_synchronized:
            return False
        return self.own_inputs.add_inputs(items, self.log.head.last_window)

    def accept_sequence(self, sequence: int) -> bool:
        """Return whether `sequence` is that of the next record."""
        self._has_gap |= sequence > self._sequence + 1
        is_next = sequence == self._sequence + 1
        self._sequence += is_next
        return is_next

    def apply_record(self, record: StateRecord) -> WindowInput | None:
        """Return the input that `record` completes, if any."""
        self._bulk_bytes += _count_bulk_bytes(record, self.is_synchronized)
        if self.log is not None and (self.is_synchronized or isinstance(record, records.SynchronizedRecord)):
            self.log.resumable_term = record.resumable_term
        match record:
            case records.FragmentRecord():
                self._append_fragment(record.data)
            case records.InputRecord():
                item = decode_input(record, self._join_fragments(record.data))
                if self.log is not None:
                    self.own_inputs.primary_counts[record.window] = record.source_count
                    self._inputs[record.window] = item
                    if record.definition_digest in self._definitions:  # the runner drops those that nothing needs
                        self.log.definitions = self.log.definitions | self._definitions
                return item
            case records.CommitRecord():
                entry = self._inputs.pop(record.window, None)
                entry = self.own_inputs.get_input(record.window, record.key) if record.key else entry
                if entry is None or self.log is None or record.window <= self.log.head.last_window:
                    raise ProtocolError(f"stream {self.stream} commits window {record.window} out of order")
                self.log.append_entry(entry)
                self.own_inputs.remove_windows(record.window)
            case records.CandidateRecord():
                self.own_inputs.primary_counts[record.window] = record.source_count
            case records.SnapshotRecord() if self.is_synchronized and self.log is not None:
                self.log.compact_entries(record.position, self._join_fragments(record.data))
            case records.SnapshotRecord():
                self.log = StateLog(record.position, self._join_fragments(record.data))
            case records.SynchronizedRecord():
                self.is_synchronized = True
                if self.log is not None:
                    self.log.resumable_replicas = record.resumable_replicas
                    definitions = (msgpack.decode(data, type=Definition) for data in record.definitions)
                    self._definitions = {item.digest: item for item in definitions}
                    self.log.definitions = self.log.definitions | self._definitions
        return None

    def _append_fragment(self, data: memoryview) -> mmap.mmap:
        if self._fragments is None:
            self._fragments = mmap.mmap(-1, len(data), mmap.MAP_PRIVATE)
        else:
            self._fragments.resize(len(self._fragments) + len(data))
        self._fragments.write(data)
        return self._fragments

    def _join_fragments(self, last: memoryview) -> memoryview:
        if self._fragments is None:
            return memoryview(bytes(last))
        data, self._fragments = self._append_fragment(last), None
        return memoryview(data)
