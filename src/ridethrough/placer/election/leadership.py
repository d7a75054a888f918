"""Whether this placer should lead. Performs no I/O and reads no clock."""

import logging
import math
from enum import Enum, auto

from ridethrough.placer.election.elector import MAX_PEER_TIMEOUT, Election
from ridethrough.placer.election.heartbeats import HEARTBEAT_INTERVAL
from ridethrough.transport.messages import PlacerHeartbeat

logger = logging.getLogger(__name__)

RESIGNATION_PERIOD = 1.0  # after a failed commit, another placer gets a turn
DEMOTION_PERIOD = 10.0  # and is preferred for this long, so that two placers that cannot commit do not alternate


class Candidacy(Enum):
    PREFERRED = auto()
    EXPOSED = auto()  # leads only if no preferred placer can
    INELIGIBLE = auto()  # has just failed to commit, or lacks an epoch or `can_repair` although a peer has it


class Leadership:
    def __init__(self, election: Election) -> None:
        self.candidacy = Candidacy.PREFERRED
        self.is_beside_main_output = False
        self.can_repair = False  # as in `PlacerHeartbeat`
        self._election = election
        self._eligible_time = self._demotion_end_time = self._busy_time = -math.inf

    def record_impairment(self, now: float) -> None:
        self._demotion_end_time = now + DEMOTION_PERIOD
        if self.candidacy is Candidacy.PREFERRED:
            self.candidacy = Candidacy.EXPOSED

    def record_commit_failure(self, now: float) -> None:
        if self._has_loaded_peer():
            self._eligible_time = now + RESIGNATION_PERIOD
            self.record_impairment(now)

    def resign_if_exposed(self, epoch: int) -> bool:
        """Resign, and return True, if this placer is exposed and a peer that has loaded `epoch` is not."""
        heartbeats = (peer.heartbeat for peer in self._election.peers.values())
        should_resign = self.candidacy is not Candidacy.PREFERRED and any(
            item.is_eligible and not item.is_exposed and item.epoch == epoch for item in heartbeats
        )
        if should_resign:
            self._election.resign()
        return should_resign

    def update_leader(self, epoch: int, probe_timeout: float, is_busy: bool, now: float) -> None:
        """`epoch` is the loaded one. With `is_busy`, this placer computes something that delays the peers too."""
        heartbeats = (peer.heartbeat for peer in self._election.peers.values())
        has_better_peer = not self.can_repair and any(item.is_eligible and item.can_repair for item in heartbeats)
        if now < self._eligible_time or has_better_peer or (not epoch and self._has_loaded_peer()):
            self.candidacy = Candidacy.INELIGIBLE
        elif self.is_beside_main_output or now < self._demotion_end_time:
            self.candidacy = Candidacy.EXPOSED
        else:
            self.candidacy = Candidacy.PREFERRED
        self._busy_time = now if is_busy else self._busy_time
        min_timeout = MAX_PEER_TIMEOUT if now < self._busy_time + MAX_PEER_TIMEOUT else 0.0
        previous_leader = self._election.leader
        self._election.update_leader(now, max(2 * HEARTBEAT_INTERVAL + probe_timeout, min_timeout), *self._get_flags())
        if self._election.leader != previous_leader:
            logger.info("the leader changed", extra={"leader": self._election.leader})

    def create_heartbeat(self, epoch: int, is_store_leader: bool) -> PlacerHeartbeat:
        return self._election.create_heartbeat(epoch, *self._get_flags(), is_store_leader)

    def _get_flags(self) -> tuple[bool, bool]:
        return self.candidacy is not Candidacy.INELIGIBLE, self.candidacy is not Candidacy.PREFERRED

    def _has_loaded_peer(self) -> bool:
        return any(peer.heartbeat.epoch for peer in self._election.peers.values())
