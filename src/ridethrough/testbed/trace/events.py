"""Records when a node's links carry each window and each epoch. Frames that take an alternate route are omitted."""

import math
import os
from array import array
from enum import IntEnum
from pathlib import Path

import numpy as np

from ridethrough.model.arrays import IntArray
from ridethrough.testbed.load.sender import read_true_time
from ridethrough.transport.messages import EpochUpdate, Message, Partials
from ridethrough.transport.messages.table_frames import RecordFrame, RowFrame
from ridethrough.transport.node import Instant
from ridethrough.transport.tcp import TcpLink

# The columns of an event. It stands for all messages of its kind, window and epoch. Times are Unix microseconds.
KIND, WINDOW, EPOCH, FIRST_TIME, LAST_TIME, MESSAGE_COUNT, EVENT_WIDTH = range(7)
_WRITE_INTERVAL_US = 1_000_000  # A write follows a message, because a timer would wake idle workers.


class EventKind(IntEnum):
    ROWS_SENT = 0
    ROWS_RECEIVED = 1
    RECORDS_SENT = 2
    RECORDS_RECEIVED = 3
    EPOCH_SENT = 4
    EPOCH_RECEIVED = 5


_SENT_KINDS: dict[type[Message], EventKind] = {
    RowFrame: EventKind.ROWS_SENT,
    RecordFrame: EventKind.RECORDS_SENT,
    Partials: EventKind.RECORDS_SENT,
    EpochUpdate: EventKind.EPOCH_SENT,
}


class EventLog:
    """Appends to `path`. A process that is killed loses the windows of its last second."""

    def __init__(self, path: Path) -> None:
        self._descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
        self._events: dict[tuple[int, int, int], list[int]] = {}
        self._write_time = -math.inf
        self._last_epochs = {EventKind.EPOCH_SENT: 0, EventKind.EPOCH_RECEIVED: 0}

    def record_message(self, kind: EventKind, window: int, epoch: int, unix_time: float) -> None:
        time_us = int(unix_time * 1e6)
        if (event := self._events.get(key := (kind, window, epoch))) is None:
            event = self._events[key] = [*key, time_us, 0, 0]
        event[LAST_TIME] = time_us
        event[MESSAGE_COUNT] += 1
        if time_us >= self._write_time:
            self._write_events(time_us)

    def record_epoch(self, kind: EventKind, epoch: int, unix_time: float) -> None:
        """Only an epoch's first message counts. It is written at once, because an idle worker gets no other."""
        if epoch > self._last_epochs[kind]:
            self._last_epochs[kind], self._write_time = epoch, -math.inf
            self.record_message(kind, 0, epoch, unix_time)

    def _write_events(self, time_us: int) -> None:
        os.write(self._descriptor, array("q", [word for event in self._events.values() for word in event]))
        self._events, self._write_time = {}, time_us + _WRITE_INTERVAL_US


def read_events(path: Path) -> IntArray:
    """Return one row for each event. Two rows can have the same kind, window and epoch."""
    words = np.fromfile(path, np.int64)
    return words[: len(words) - len(words) % EVENT_WIDTH].reshape(-1, EVENT_WIDTH)


def create_traced_link_type(base: type[TcpLink], log: EventLog) -> type[TcpLink]:
    """A received frame is recorded before the node handles it, and an epoch once the node has activated it."""

    class TracedLink(base):  # type: ignore[valid-type,misc]
        def send(self, message: Message) -> None:
            super().send(message)
            if (kind := _SENT_KINDS.get(type(message))) is not None:
                record_message(kind, message)

        def deliver_message(self, message: Message, now: Instant) -> None:
            if (kind := _SENT_KINDS.get(type(message))) is not None and kind is not EventKind.EPOCH_SENT:
                record_message(EventKind(kind + 1), message)
            super().deliver_message(message, now)
            if kind is EventKind.EPOCH_SENT:
                record_message(EventKind.EPOCH_RECEIVED, message)

    def record_message(kind: EventKind, message: Message) -> None:
        if isinstance(message, EpochUpdate):
            log.record_epoch(kind, message.epoch, read_true_time())
        elif isinstance(message, RowFrame | RecordFrame | Partials):
            log.record_message(kind, message.window, message.epoch, read_true_time())

    return TracedLink
