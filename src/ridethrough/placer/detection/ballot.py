"""One placer's votes on the workers. Performs no I/O and reads no clock."""

from ridethrough.transport.messages import Votes

# Sending and counting votes takes time in proportion to their number, so many votes are updated less often.
MAX_UNDELAYED_VOTES, DELAY_PER_VOTE = 250, 25e-6


class Ballot:
    def __init__(self) -> None:
        self.failed: set[int] = set()
        self._joined: set[int] = set()
        self._lateness: tuple[frozenset[int], frozenset[int]] = (frozenset(), frozenset())
        self._votes = Votes()
        self._is_stale = False
        self._next_update_time = 0.0

    @property
    def update_interval(self) -> float:
        """A join is not urgent, so its votes weigh more."""
        return max(len(self._votes.failed) + 4 * len(self._votes.joined) - MAX_UNDELAYED_VOTES, 0) * DELAY_PER_VOTE

    def get_votes(self, now: float) -> Votes:
        """Return the same object until the votes change."""
        if self._is_stale and now >= self._next_update_time:
            self._votes = Votes(frozenset(self.failed), frozenset(self._joined), *self._lateness)
            self._is_stale, self._next_update_time = False, now + self.update_interval
        return self._votes

    def cancel_delay(self) -> None:
        self._next_update_time = 0.0

    def set_liveness(self, incarnation: int, is_member: bool, is_alive: bool) -> None:
        for votes, is_voted in ((self.failed, is_member and not is_alive), (self._joined, is_alive and not is_member)):
            if (incarnation in votes) != is_voted:
                votes.symmetric_difference_update((incarnation,))
                self._is_stale = True

    def set_lateness(self, late: frozenset[int], slow: frozenset[int]) -> None:
        if (late, slow) != self._lateness:
            self._lateness, self._is_stale = (late, slow), True
