"""Sends a placer's heartbeats and votes to its peers. Performs no I/O and reads no clock."""

import msgspec

from ridethrough.placer.detection.clock import TICK_INTERVAL
from ridethrough.placer.detection.detector import FailureDetector
from ridethrough.placer.election.elector import Election
from ridethrough.transport.feed import EpochFeed
from ridethrough.transport.messages import PlacerHeartbeat, Votes, Watch
from ridethrough.transport.node import Link, Network
from ridethrough.transport.pool import LinkPool

HEARTBEAT_INTERVAL = 0.025
VOTE_REFRESH_INTERVAL = 0.5


class HeartbeatSender:
    def __init__(self, network: Network, feed: EpochFeed, election: Election, detector: FailureDetector) -> None:
        self.links = LinkPool(network, self._handle_open)
        self._feed = feed
        self._election = election
        self._detector = detector
        self._sent_heartbeat: PlacerHeartbeat | None = None
        self._sent_votes: Votes | None = None
        self._next_heartbeat_time = self._vote_time = 0.0

    def connect_peers(self, addresses: list[str], now: float) -> None:
        """Open every missing link, without waiting for its backoff."""
        self.links.remove_disconnected()
        self.links.set_addresses(addresses, now)

    def send_heartbeat(self, heartbeat: PlacerHeartbeat, votes: Votes, now: float) -> None:
        """Send `heartbeat` if it is due, or if it or the votes have changed."""
        has_new_votes = votes is not self._sent_votes or now >= self._vote_time + VOTE_REFRESH_INTERVAL
        if has_new_votes or heartbeat != self._sent_heartbeat or now >= self._next_heartbeat_time:
            self._sent_heartbeat, self._next_heartbeat_time = heartbeat, now + HEARTBEAT_INTERVAL - TICK_INTERVAL / 2
            # A peer that stopped hearing this placer has discarded its votes.
            is_unheard = any(
                heartbeat.index not in peer.heartbeat.heard_placers for peer in self._election.peers.values()
            )
            if has_new_votes or (is_unheard and now >= self._vote_time + self._detector.ballot.update_interval):
                self._sent_votes, self._vote_time = votes, now
                heartbeat = msgspec.structs.replace(heartbeat, votes=votes)
            self.links.broadcast(heartbeat)

    def _handle_open(self, address: str, link: Link) -> None:
        link.send(Watch(self._feed.number))
        self._sent_votes = None
