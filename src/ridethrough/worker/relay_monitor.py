"""In a large fleet, relays probe each other, so that they need to report only changes. Performs no I/O.

Each cluster is monitored from two others, in different domains if there are enough. A silent relay is only an
accusation: the placers then probe its cluster themselves.
"""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass

from ridethrough.model.epoch import Epoch
from ridethrough.transport.messages import MONITOR_COUNT, RelayProbe
from ridethrough.transport.node import CONNECT_TIMEOUT, Link, Network
from ridethrough.transport.pool import LinkPool


def assign_monitors(epoch: Epoch) -> dict[int, list[int]]:
    """Return the slots that each relay's slot monitors.

    The clusters form a ring on which each domain is contiguous. A cluster monitors those a third and two thirds around.
    """
    relays: defaultdict[int, list[int]] = defaultdict(list)
    for slot, cluster in zip(epoch.relay_slots.tolist(), epoch.find_clusters(epoch.relay_slots).tolist(), strict=True):
        relays[cluster].append(slot)
    domains = dict(enumerate(epoch.cluster_domains))
    sizes = Counter(domain for indices in domains.values() for domain in indices)
    order = sorted(relays, key=lambda cluster: sorted((-sizes[domain], domain) for domain in domains.get(cluster, ())))
    targets: defaultdict[int, list[int]] = defaultdict(list)
    for position, cluster in enumerate(order):
        for rank in range(MONITOR_COUNT):
            other = order[(position + (rank + 1) * len(order) // (MONITOR_COUNT + 1)) % len(order)]
            if other != cluster:
                targets[relays[cluster][rank % len(relays[cluster])]].append(relays[other][rank % len(relays[other])])
    return targets


@dataclass(slots=True)
class _Target:
    incarnation: int
    probe_time: float | None = None  # of the unanswered probe
    round_trip: float = CONNECT_TIMEOUT  # the shortest; the first one includes the handshake
    is_silent: bool = False


class RelayMonitor:
    def __init__(self, incarnation: int, network: Network) -> None:
        self.links = LinkPool(network, self._handle_open)
        self._incarnation = incarnation
        self._targets: dict[str, _Target] = {}  # by address

    def set_targets(self, incarnations: dict[str, int], now: float) -> None:
        """The keys of `incarnations` are addresses."""
        kept = {key: item for key, item in self._targets.items() if incarnations.get(key) == item.incarnation}
        self.links.retain_addresses(kept)
        self._targets = {key: kept.get(key) or _Target(incarnation) for key, incarnation in incarnations.items()}
        self.links.set_addresses(self._targets, now)

    def probe_targets(self, max_delay: float, now: float) -> tuple[int, ...]:
        """Return the incarnations whose link has closed, or whose answer is over `max_delay` late."""
        for address, target in self._targets.items():
            if target.probe_time is None:
                target.probe_time = now if self.links.send(address, RelayProbe(target.incarnation)) else math.inf
            elif now > target.probe_time + target.round_trip + max_delay:
                target.is_silent = True
        return tuple(target.incarnation for target in self._targets.values() if target.is_silent)

    def handle_probe(self, link: Link, probe: RelayProbe, now: float) -> None:
        if (address := self.links.get_address(link)) is None:
            if probe.target == self._incarnation:
                link.send(probe)
        elif (target := self._targets[address]).probe_time is not None:
            target.round_trip = min(target.round_trip, now - target.probe_time)
            target.probe_time, target.is_silent = None, False

    def handle_close(self, link: Link, now: float) -> None:
        if (address := self.links.handle_close(link, now)) is not None:
            self._targets[address].is_silent = True

    def _handle_open(self, address: str, link: Link) -> None:
        self._targets[address].probe_time = None
