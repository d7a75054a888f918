"""A member's links to the other gateways, and which of those it cannot reach. Performs no I/O and reads no clock.

The placers detect a failed gateway. These probes detect a partition between two gateways that the placers both hear.
"""

import math
from collections.abc import Callable

from ridethrough.gateway.membership import LEASE, Membership
from ridethrough.model.epoch import EpochRecord
from ridethrough.transport.messages import GatewayProbe
from ridethrough.transport.node import Instant, Link
from ridethrough.transport.pool import LinkPool

PROBE_INTERVAL = 0.2  # aligned in fleet time, so that the placers get all reports of one partition together
UNREACHABLE_TIMEOUT = 0.7  # seconds; a gateway that is itself cut off has noticed that by then


class PeerLinks:
    def __init__(self, membership: Membership, on_close: Callable[[int, Link], None]) -> None:
        """`on_close` gets a gateway's incarnation, and the link to it that has closed."""
        self.unreachable: set[int] = set()
        self._membership = membership
        self._on_close = on_close
        self._pool = LinkPool(membership.network, lambda *_: None)
        self._record: EpochRecord | None = None
        self._was_member = False
        self._addresses: dict[int, str] = {}  # by incarnation
        self._probe_times: dict[int, float] = {}  # of each gateway's first probe since its last answer
        self._probing_links: dict[Link, None] = {}
        self._next_probe_time = self._isolation_time = -math.inf

    def find_link(self, owner: int) -> Link | None:
        return self._pool.get_link(self._addresses.get(owner, ""))

    def handle_probe(self, link: Link, probe: GatewayProbe) -> None:
        if not probe.is_reply:
            self._probing_links[link] = None
            link.send(GatewayProbe(is_reply=True))
        elif owner := self._find_owner(self._pool.get_address(link)):
            self._probe_times.pop(owner, None)
            self.unreachable.discard(owner)

    def send_probe_replies(self) -> None:
        """Answer the probes that may have arrived but have not been read."""
        for link in self._probing_links:
            link.send(GatewayProbe(is_reply=True))

    def handle_close(self, link: Link, now: float) -> None:
        self._probing_links.pop(link, None)
        if owner := self._find_owner(self._pool.handle_close(link, now)):
            self._on_close(owner, link)

    def advance(self, now: Instant) -> float:
        if (record := self._membership.record) is not self._record and record is not None:
            self._adopt_record(record, now.monotonic)
        next_time = self._pool.advance(now.monotonic)
        if self._addresses and now.monotonic >= self._next_probe_time:
            self._next_probe_time = now.find_next_multiple(PROBE_INTERVAL)
            self._send_probes(now.monotonic)
        return min(next_time, self._next_probe_time) if self._addresses else next_time

    def _find_owner(self, address: str | None) -> int:
        return next((owner for owner, item in self._addresses.items() if item == address), 0)

    def _send_probes(self, now: float) -> None:
        """A gateway that is itself cut off or stalled must not accuse the others."""
        if not (self._membership.is_member and self._membership.hears_placers(now + LEASE / 2)):
            self._isolation_time = now
        for owner, address in self._addresses.items():
            if (probe_time := self._probe_times.setdefault(owner, now)) + UNREACHABLE_TIMEOUT < now:
                self.unreachable.add(owner)
            if max(probe_time, self._isolation_time) + UNREACHABLE_TIMEOUT < now:
                self._membership.report_unreachable(owner, now)
            self._pool.send(address, GatewayProbe())

    def _adopt_record(self, record: EpochRecord, now: float) -> None:
        """While no gateway is up, the shards keep owners that the placers take to be down."""
        owners = {owner for item in record.epoch.ownerships for shard in item.shards for owner in shard.owners}
        members = (item for item in record.epoch.gateways if item.incarnation or item.last_incarnation in owners)
        addresses = {item.incarnation or item.last_incarnation: item.address for item in members}
        addresses.pop(self._membership.owner, None)
        has_returned = self._membership.is_member and not self._was_member  # its links may be stalled or backing off
        kept = {} if has_returned else dict(addresses.items() & self._addresses.items())
        for owner in [owner for owner in self._addresses if owner not in kept]:
            self._probe_times.pop(owner, None)
            self.unreachable.discard(owner)
            if (link := self.find_link(owner)) is not None:
                self._on_close(owner, link)
        self._pool.retain_addresses(set(kept.values()))
        self._record, self._addresses, self._was_member = record, addresses, self._membership.is_member
        self._pool.set_addresses(set(addresses.values()), now)
