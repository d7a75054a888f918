"""The order and pace in which a placer sends a new epoch. Performs no I/O and reads no clock."""

import math
from collections import deque
from collections.abc import Callable, Sequence

import numpy as np

from ridethrough.model.epoch import Epoch
from ridethrough.model.epoch.placement import MIN_REPORT_INTERVAL
from ridethrough.placer.election.elector import Election
from ridethrough.transport.feed import EpochFeed
from ridethrough.transport.messages import ACTIVATION_PERIOD
from ridethrough.transport.node import Link

EAGER_UPDATE_BYTES = 32_768  # every placer pushes a smaller update to the relays; larger ones are left to the leader
UPDATE_BYTES_PER_TICK = 512 << 10  # more would queue ahead of heartbeats and of the store's traffic
UNHEARD_CHECK_INTERVAL = 2.0
DEFERRED_COPIES_PER_TICK = 16

_Copy = tuple[Link | int, float]  # a watcher or a relay's incarnation, and its `max_bytes`


class UpdateQueue:
    def __init__(self, feed: EpochFeed, get_link: Callable[[int], Link | None]) -> None:
        self._feed = feed
        self._get_link = get_link  # of a worker's incarnation
        self._budget = UPDATE_BYTES_PER_TICK
        self._urgent_count = 0
        self._unheard: frozenset[int] = frozenset()
        self._unheard_check_time = -math.inf
        self._receivers: deque[_Copy] = deque()
        self._deferred: deque[_Copy] = deque()
        self._deferred_time = math.inf

    @property
    def is_urgent(self) -> bool:
        """Whether this placer's own share of a repair is still queued."""
        return self._urgent_count > 0

    def enqueue_epoch(self, epoch: Epoch, election: Election, now: float) -> None:
        """Peers come first. Each placer then starts at its own share of the receivers, so their bandwidths add up.

        In a monitored fleet, a cluster gets a copy from two placers and from the leader. The other placers' copies,
        which a partial partition needs, wait until the workers have activated the epoch.
        """
        # A cluster's relays forward to each other, so its first relay has priority and alone receives a large update.
        relays = epoch.incarnations[epoch.relay_slots]
        is_first = np.diff(epoch.find_clusters(epoch.relay_slots), prepend=-1) > 0
        watchers, firsts, seconds = list(self._feed.watchers), relays[is_first].tolist(), relays[~is_first].tolist()
        share_count = len(election.peers) + 1

        def list_share(receivers: Sequence[Link | int], offset: int, max_bytes: float) -> list[_Copy]:
            return [(item, max_bytes) for item in receivers[(election.rank + offset) % share_count :: share_count]]

        self._receivers = deque((peer.link, math.inf) for peer in election.peers.values())
        self._deferred, self._deferred_time = deque(), now + ACTIVATION_PERIOD
        redundant = self._deferred if epoch.report_interval > MIN_REPORT_INTERVAL else self._receivers
        for offset in range(share_count):
            self._receivers += list_share(watchers, offset, math.inf)
            copies = list_share(firsts, offset, math.inf if election.is_leader else EAGER_UPDATE_BYTES)
            (self._receivers if election.is_leader or not offset else redundant).extend(copies)
            if not offset:
                self._urgent_count = 0 if epoch.detected_ms is None else len(self._receivers)
        for offset in range(1, share_count + 1):
            (self._receivers if offset == 1 else redundant).extend(list_share(seconds, offset, EAGER_UPDATE_BYTES))
        self._send_queued()

    def enqueue_unheard(self, joined: frozenset[int], agreed: frozenset[int], now: float) -> None:
        """Send the epoch to the `joined` workers that a majority still lacks. Their files may not name its placers."""
        if now >= self._unheard_check_time:
            previous, self._unheard = self._unheard, joined - agreed
            self._unheard_check_time = now + UNHEARD_CHECK_INTERVAL
            self._receivers.extend((incarnation, math.inf) for incarnation in sorted(previous & self._unheard))

    def start_tick(self, now: float) -> None:
        if self._deferred and now >= self._deferred_time:  # a few at a time, because they are not urgent
            count = min(len(self._deferred), DEFERRED_COPIES_PER_TICK)
            self._receivers.extend(self._deferred.popleft() for _ in range(count))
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
