"""Finds out whether a client is cut off from the cluster. Performs no I/O."""

from collections import deque
from collections.abc import Sequence

from ridethrough.client.follower import EpochFollower
from ridethrough.transport.messages import Message, Ping, Pong
from ridethrough.transport.node import Instant, Link, Network

PROBE_INTERVAL = 0.5
PROBE_TIMEOUT = 2.0
PROBE_COUNT = 9  # the latest probes, whose majority decides
_GOLDEN_RATIO = 0.6180339887  # consecutive multiples, modulo 1, spread evenly


class ReachabilityProbe:
    """A `Node` that follows the epochs and pings their relays in turn. Placers do not count: results need none."""

    def __init__(self, placer_addresses: Sequence[str], network: Network) -> None:
        self.follower = EpochFollower(placer_addresses, None, network)
        self._network = network
        self._deadlines: dict[Link, float] = {}
        self._answers = deque([True] * PROBE_COUNT, PROBE_COUNT)
        self._next_probe_time = 0.0
        self._position = 0.0

    @property
    def reaches_majority(self) -> bool:
        return 2 * sum(self._answers) > PROBE_COUNT

    def handle_message(self, link: Link, message: Message, now: Instant) -> None:
        if link in self._deadlines:
            self._finish_probe(link, isinstance(message, Pong))
        else:
            self.follower.handle_message(link, message, now)

    def handle_close(self, link: Link, now: Instant) -> None:
        if link in self._deadlines:
            self._finish_probe(link, is_answered=False)
        else:
            self.follower.handle_close(link, now)

    def advance(self, now: Instant) -> float:
        if now.monotonic >= self._next_probe_time:
            self._next_probe_time = now.monotonic + PROBE_INTERVAL
            for link in [link for link, deadline in self._deadlines.items() if deadline <= now.monotonic]:
                self._finish_probe(link, is_answered=False)
            if (record := self.follower.feed.record) and len(slots := record.epoch.relay_slots):
                self._position = (self._position + _GOLDEN_RATIO) % 1
                link = self._network.connect(record.epoch.get_address(int(slots[int(self._position * len(slots))])))
                self._deadlines[link] = now.monotonic + PROBE_TIMEOUT
                link.send(Ping())
        return min(self._next_probe_time, self.follower.advance(now))

    def _finish_probe(self, link: Link, is_answered: bool) -> None:
        del self._deadlines[link]
        self._answers.append(is_answered)
        link.close()
