"""The order and pace in which a placer sends a new epoch. Performs no I/O and reads no clock."""

import math
from collections import deque
from collections.abc import Callable

import numpy as np

from ridethrough.model.epoch import Epoch
from ridethrough.placer.election.elector import Election
from ridethrough.transport.feed import EpochFeed
from ridethrough.transport.node import Link

EAGER_UPDATE_BYTES = 32_768  # every placer pushes a smaller update to the relays; larger ones are left to the leader
UPDATE_BYTES_PER_TICK = 512 << 10  # more would queue ahead of heartbeats and of the store's traffic
UNHEARD_CHECK_INTERVAL = 2.0


class UpdateQueue:
    def __init__(self, feed: EpochFeed, get_link: Callable[[int], Link | None]) -> None:
        self._feed = feed
        self._get_link = get_link  # of a worker's incarnation
        self._budget = UPDATE_BYTES_PER_TICK
        self._urgent_count = 0
        self._unheard: frozenset[int] = frozenset()
        self._unheard_check_time = -math.inf
        # Each entry is a watcher or a relay's incarnation, with its `max_bytes`.
        self._receivers: deque[tuple[Link | int, float]] = deque()

    @property
    def is_urgent(self) -> bool:
        """Whether this placer's own share of a repair is still queued."""
        return self._urgent_count > 0

    def enqueue_epoch(self, epoch: Epoch, election: Election) -> None:
        """Peers come first. Each placer then starts at its own share of the receivers, so their bandwidths add up."""
        peers = [peer.link for peer in election.peers.values()]
        # A cluster's relays forward to each other, so its first relay has priority and alone receives a large update.
        relays = epoch.incarnations[epoch.relay_slots]
        is_first = np.diff(epoch.find_clusters(epoch.relay_slots), prepend=-1) > 0
        groups: list[tuple[list[Link | int], float]] = [
            (list(self._feed.watchers), math.inf),
            (relays[is_first].tolist(), math.inf if election.is_leader else EAGER_UPDATE_BYTES),
        ]
        share_count = len(election.peers) + 1
        self._receivers = deque((link, math.inf) for link in peers)
        for offset in range(share_count):
            for receivers, max_bytes in groups:
                share = receivers[(election.rank + offset) % share_count :: share_count]
                self._receivers.extend((receiver, max_bytes) for receiver in share)
            if not offset:
                self._urgent_count = 0 if epoch.detected_ms is None else len(self._receivers)
        self._receivers.extend((relay, EAGER_UPDATE_BYTES) for relay in relays[~is_first].tolist())
        self._send_queued()

    def enqueue_unheard(self, joined: frozenset[int], agreed: frozenset[int], now: float) -> None:
        """Send the epoch to the `joined` workers that a majority still lacks. Their files may not name its placers."""
        if now >= self._unheard_check_time:
            previous, self._unheard = self._unheard, joined - agreed
            self._unheard_check_time = now + UNHEARD_CHECK_INTERVAL
            self._receivers.extend((incarnation, math.inf) for incarnation in sorted(previous & self._unheard))

    def start_tick(self) -> None:
        self._budget = min(self._budget, 0) + UPDATE_BYTES_PER_TICK
        self._send_queued()

    def send_update(self, link: Link, held_number: int, max_bytes: float) -> None:
        """Like `EpochFeed.send_update`, unless this tick's budget is spent."""
        if self._budget > 0:
            self._budget -= self._feed.send_update(link, held_number, max_bytes)

    def _send_queued(self) -> None:
        while self._receivers and self._budget > 0:
            receiver, max_bytes = self._receivers.popleft()
            self._urgent_count -= 1
            link = self._get_link(receiver) if isinstance(receiver, int) else receiver
            if link is not None and (isinstance(receiver, int) or link in self._feed.watchers):
                self.send_update(link, 0, max_bytes)
