"""Chooses the placer that reacts to failures. Performs no I/O and reads no clock.

Leadership only avoids duplicate work: two leaders are safe, because every commit is a compare-and-swap.
"""

import math
from dataclasses import dataclass

from msgspec.structs import astuple

from ridethrough.model.decay import DecayingValue
from ridethrough.transport.messages import PlacerHeartbeat, Votes
from ridethrough.transport.node import Link

# A peer's timeout follows the longest recent gap between heartbeats, up to a limit that still fits a 1 s deadline.
MAX_PEER_TIMEOUT = 0.5
GAP_FACTOR = 2.5
GAP_HALF_LIFE = 2.0
# A peer whose event loop keeps stalling sends its heartbeats in short bursts, and times out between them. It still
# counts towards the majority and the votes, or two such peers might never count at the same time.
MAX_BURST_SECONDS, MAX_STALL_SECONDS, STALL_FACTOR = 0.1, 2.0, 1.5


@dataclass(slots=True)
class Peer:
    link: Link
    heartbeat: PlacerHeartbeat
    heard_at: float
    votes: Votes
    burst_time: float = -math.inf  # of its first heartbeat after its last timeout
    stall_seconds: float = 0.0  # before that heartbeat, if the previous ones were a short burst too

    @property
    def is_burst_short(self) -> bool:
        return self.heard_at - self.burst_time <= MAX_BURST_SECONDS


class Election:
    def __init__(self, index: int, placer_count: int) -> None:
        self.leader: int | None = None
        self.has_majority = False
        self.peers: dict[int, Peer] = {}  # those heard recently
        self._voters: dict[int, Peer] = {}  # `peers`, and those that are between two bursts
        self._known_peers: dict[int, Peer] = {}  # every connected peer
        self._index = index
        self.member_indices = frozenset(range(placer_count))
        self._term = 0  # of `leader`
        self._highest_term = 0
        self._tally: tuple[list[Votes], Votes] = ([], Votes())
        self._arrivals: dict[int, float] = {}  # of each placer's last heartbeat, also after its timeout
        self._peak_gap = DecayingValue(GAP_HALF_LIFE)

    @property
    def is_leader(self) -> bool:
        return self.leader == self._index

    @property
    def agreed_votes(self) -> Votes:
        """The latest result of `count_votes`."""
        return self._tally[1]

    @property
    def rank(self) -> int:
        """The number of `peers` with a lower index."""
        return sum(index < self._index for index in self.peers)

    def is_majority(self, placer_count: int) -> bool:
        return 2 * placer_count > len(self.member_indices)

    def set_members(self, indices: tuple[int, ...]) -> None:
        self.member_indices, self._tally = frozenset(indices), ([], self._tally[1])
        for peer in [peer for index, peer in self._known_peers.items() if index not in indices]:
            self.handle_close(peer.link)

    def record_heartbeat(self, link: Link, heartbeat: PlacerHeartbeat, now: float) -> None:
        current = self.peers.get(heartbeat.index)
        if current and current.link is not link and self._index not in heartbeat.heard_placers:
            return  # a second process with that index, at an address to which this placer does not send
        if heartbeat.index != self._index and heartbeat.index in self.member_indices:
            gap, self._arrivals[heartbeat.index] = now - self._arrivals.get(heartbeat.index, now), now
            if gap < 2 * MAX_PEER_TIMEOUT:  # a longer one was an outage
                self._peak_gap.record_peak(min(gap, MAX_PEER_TIMEOUT / GAP_FACTOR), now)
            voter = self._voters.get(heartbeat.index)
            peer = Peer(link, heartbeat, now, heartbeat.votes or (voter.votes if voter else Votes()))
            if previous := self.peers.get(heartbeat.index):
                peer.burst_time, peer.stall_seconds = previous.burst_time, previous.stall_seconds
            elif (previous := self._known_peers.get(heartbeat.index)) and gap <= MAX_STALL_SECONDS:
                peer.burst_time, peer.stall_seconds = now, gap if previous.is_burst_short else 0.0
            self.peers[heartbeat.index] = self._voters[heartbeat.index] = self._known_peers[heartbeat.index] = peer
            self._highest_term = max(self._highest_term, heartbeat.term)

    def handle_close(self, link: Link) -> None:
        for index in [index for index, peer in self._known_peers.items() if peer.link is link]:
            for peers in (self.peers, self._voters, self._known_peers):
                peers.pop(index, None)

    def resign(self) -> None:
        if self.is_leader:
            self.leader = None

    def update_leader(self, now: float, timeout: float, is_ready: bool, is_exposed: bool) -> None:
        timeout = max(timeout, GAP_FACTOR * self._peak_gap.get_value(now))
        self.peers = {index: peer for index, peer in self.peers.items() if now - peer.heard_at < timeout}
        self._voters = {
            index: peer
            for index, peer in self._voters.items()
            if index in self.peers or (peer.is_burst_short and now - peer.heard_at < STALL_FACTOR * peer.stall_seconds)
        }
        heartbeats = [peer.heartbeat for peer in self.peers.values()]
        mutual = [heartbeat for heartbeat in heartbeats if self._index in heartbeat.heard_placers]
        voter_count = 1 + sum(self._index in peer.heartbeat.heard_placers for peer in self._voters.values())
        self.has_majority = self._index in self.member_indices and self.is_majority(voter_count)
        is_eligible = is_ready and self.has_majority
        known = [
            (item.term, -item.leader) for item in heartbeats if item.leader is not None and item.leader != self._index
        ]
        if self.is_leader and is_eligible and all(claim < (self._term, -self._index) for claim in known):
            return
        claims = [(item.term, -item.index) for item in heartbeats if item.leader == item.index]
        rivals = [(item.is_exposed, item.index) for item in mutual if item.is_eligible]
        if claims:
            self._term, self.leader = max(claims)[0], -max(claims)[1]
        elif is_eligible and not known and all((is_exposed, self._index) < rival for rival in rivals):
            self._highest_term += 1
            self._term, self.leader = self._highest_term, self._index
        else:
            self.leader = None

    def create_heartbeat(self, epoch: int, is_ready: bool, is_exposed: bool, is_store_leader: bool) -> PlacerHeartbeat:
        is_eligible = is_ready and self.has_majority
        heard = tuple(sorted(self.peers))
        return PlacerHeartbeat(
            self._index, epoch, self._term, self.leader, is_eligible, is_exposed, is_store_leader, heard, None
        )

    def count_votes(self, own_votes: Votes) -> Votes:
        """Return the changes on which a majority of all placers agree, as the same object until they change."""
        ballots = [own_votes, *(peer.votes for peer in self._voters.values())]
        if ballots != self._tally[0]:  # usually one field changes, and another may be large
            fields, previous = (list(zip(*map(astuple, item), strict=True)) for item in (ballots, self._tally[0]))
            agreed = Votes(
                *(
                    result if previous and sets == previous[index] else self._select_majority(sets)
                    for index, (sets, result) in enumerate(zip(fields, astuple(self._tally[1]), strict=True))
                )
            )
            if agreed != self._tally[1]:
                self._tally = (ballots, agreed)
        self._tally = (ballots, self._tally[1])  # so that the next comparison is one of identities
        return self._tally[1]

    def _select_majority(self, ballots: tuple[frozenset[int], ...]) -> frozenset[int]:
        quorum = len(self.member_indices) // 2 + 1
        supported: list[frozenset[int]] = [frozenset()] * quorum  # by more than `index` ballots
        for ballot in filter(None, ballots):
            for index in reversed(range(len(supported))):
                supported[index] |= supported[index - 1] & ballot if index else ballot
        return supported[-1]
