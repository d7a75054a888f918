"""The preferred owners of a sequence of weighted items, such as a pipeline's sources. Pure functions.

Each gateway has a *home range* in proportion to its capacity, also while it is down. The range is divided among its
peers, those that share the fewest failure domains with it, so that its failure adds little load to each. Each part has
a fixed order of preference, so a failure or a return changes only the parts in which that gateway is among the owners.
"""

from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import FloatArray
from ridethrough.model.epoch.membership import GatewayMember
from ridethrough.model.inventory import Inventory

MAX_PEER_COUNT = 6  # each is a further shard, and a request costs one frame for each shard


class Range(NamedTuple):
    start: int
    stop: int
    order: tuple[GatewayMember, ...]  # every gateway, the most preferred first


def _select_connected(members: Sequence[GatewayMember]) -> dict[int, GatewayMember]:
    """Return gateways that are up and all reach each other, by incarnation. A request may need every one of them.

    Which side has reported a cut does not matter, because a later report must not reverse the choice.
    """
    live = {item.incarnation: item for item in members if item.incarnation}
    while cuts := {frozenset((key, other)) for key in live for other in live[key].unreachable if other in live}:
        counts = Counter(key for cut in cuts for key in cut)
        del live[max(counts, key=lambda key: (live[key].is_leaving, counts[key], live[key].name))]
    return live


class GatewayPool:
    """The gateways of one epoch, and their failure domains."""

    def __init__(self, members: Sequence[GatewayMember], inventory: Inventory) -> None:
        self.members = members
        self.live: Mapping[int, GatewayMember] = _select_connected(members)
        staying = [key for key, item in self.live.items() if not item.is_leaving]
        self._usable = {key for key in staying if not self.live[key].is_draining} or set(staying)
        clusters = {item.cluster for item in members}
        domains = {item.name: item.domains for item in inventory.clusters if item.name in clusters}
        self._groups = {name: {name, *domains.get(name, ())} - {""} for name in clusters}

    def count_shared_domains(self, first: GatewayMember, second: GatewayMember) -> int:
        """A shared cluster counts as one more."""
        return len(self._groups[first.cluster] & self._groups[second.cluster])

    def is_allowed(self, member: GatewayMember, allowed: Sequence[str] | None) -> bool:
        """Whether `member` is in one of the clusters or domains `allowed`."""
        return allowed is None or not self._groups[member.cluster].isdisjoint(allowed)

    def select_first(self, order: Sequence[GatewayMember]) -> int:
        """Return the preferred first owner. Some gateway must be live and not leaving."""
        return order[0].incarnation if order[0].incarnation in self._usable else self._select_peer(order[0], order)

    def select_owners(self, first: int, order: Sequence[GatewayMember]) -> tuple[int, ...]:
        """Return `first` and, if there is one, its preferred second owner."""
        candidates = [item for item in order if item.incarnation != first]
        second = self._select_peer(self.live[first], candidates)
        return (first, second) if second else (first,)

    def divide_items(self, weight_midpoints: FloatArray, offset: int) -> list[Range]:
        """Return the nonempty ranges. Each item's midpoint is in [0, 1), and `offset` rotates the gateways."""
        count = len(self.members)
        parts = [part for index in range(count) for part in self._divide_home_range((index + offset) % count)]
        ends = np.cumsum([share for share, _ in parts])
        stops = weight_midpoints.searchsorted(ends / ends[-1]).tolist()
        ranges = (Range(start, stop, part[1]) for start, stop, part in zip([0, *stops], stops, parts, strict=False))
        return [item for item in ranges if item.start < item.stop]

    def _select_peer(self, member: GatewayMember, order: Sequence[GatewayMember]) -> int:
        usable = (item for item in order if item.incarnation in self._usable)
        peer = min(usable, key=lambda item: self.count_shared_domains(member, item), default=None)
        return 0 if peer is None else peer.incarnation

    def _divide_home_range(self, index: int) -> Iterator[tuple[float, tuple[GatewayMember, ...]]]:
        """Yield each part's share and order. A peer's part has two halves, so a second failure is spread too."""
        home, others = self.members[index], [*self.members[index + 1 :], *self.members[:index]]
        counts = [self.count_shared_domains(home, item) for item in others]
        min_count = min(counts, default=0)
        positions = [position for position, count in enumerate(counts) if count == min_count][:MAX_PEER_COUNT]
        if not positions:
            yield home.capacity, (home,)
        total_capacity = sum(others[position].capacity for position in positions)
        for position in positions:
            peer, rest = others[position], others[position + 1 :] + others[:position]
            for order in (rest, rest[::-1]):
                yield home.capacity * peer.capacity / total_capacity / 2, (home, peer, *order)
