"""The subscriptions that a worker serves. Performs no I/O."""

import math
from collections.abc import Callable
from dataclasses import dataclass

from ridethrough.transport.messages import Subscribe

# A subscriber that cannot connect renews its subscription through a forwarder, well within this time.
DETACHED_SUBSCRIBER_TIMEOUT = 10.0


@dataclass(slots=True)
class _Entry:
    sequence: int
    pipeline: str
    outputs: frozenset[str]
    expiry: float = math.inf


class SubscriberTable:
    def __init__(self) -> None:
        self._entries: dict[int, _Entry] = {}  # by the subscriber's incarnation
        self._subscribers: dict[tuple[str, str], list[int]] | None = None  # by pipeline and output; None if outdated

    def record_subscription(self, subscriber: int, message: Subscribe) -> frozenset[str]:
        """Return the outputs whose open windows must be sent to `subscriber`."""
        previous = self._entries.get(subscriber)
        if previous is not None and message.sequence <= previous.sequence:
            return frozenset()
        entry = self._entries[subscriber] = _Entry(message.sequence, message.pipeline, frozenset(message.outputs))
        self._subscribers = None
        return entry.outputs.difference(previous.outputs if previous else ()).union(message.renewed_outputs)

    def list_subscribers(self, pipeline: str, output: str) -> list[int]:
        if self._subscribers is None:
            self._subscribers = {}
            for subscriber, entry in self._entries.items():
                for name in entry.outputs:
                    self._subscribers.setdefault((entry.pipeline, name), []).append(subscriber)
        return self._subscribers.get((pipeline, output), [])

    def remove_expired(self, has_direct_link: Callable[[int], object], now: float) -> None:
        for subscriber, entry in list(self._entries.items()):
            timeout = now + DETACHED_SUBSCRIBER_TIMEOUT
            entry.expiry = math.inf if has_direct_link(subscriber) else min(entry.expiry, timeout)
            if now >= entry.expiry:
                del self._entries[subscriber]
                self._subscribers = None
