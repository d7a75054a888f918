"""A bounded buffer for messages that arrive before the epoch that explains them."""

from collections import deque
from typing import Generic, TypeVar

from ridethrough.model.encoding import ENCODER

MessageT = TypeVar("MessageT")

RETENTION = 5.0
MAX_BYTES = 128 << 20
_ENTRY_OVERHEAD_BYTES = 512


class Backlog(Generic[MessageT]):
    def __init__(self) -> None:
        self._entries: deque[tuple[float, int, MessageT]] = deque()
        self._byte_count = 0

    def add_message(self, message: MessageT, now: float) -> None:
        size = len(ENCODER.encode(message)) + _ENTRY_OVERHEAD_BYTES
        self._entries.append((now + RETENTION, size, message))
        self._byte_count += size
        self.remove_expired(now)

    def take_messages(self) -> list[MessageT]:
        messages = [message for _, _, message in self._entries]
        self._entries.clear()
        self._byte_count = 0
        return messages

    def remove_expired(self, now: float) -> None:
        while self._entries and (self._entries[0][0] <= now or self._byte_count > MAX_BYTES):
            self._byte_count -= self._entries.popleft()[1]
