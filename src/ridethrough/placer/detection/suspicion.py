"""The suspicion score of one link: a placer's probes of a worker, or a sender's frames. Reads no clock.

The score is the time for which the link has recently been late, in seconds. It leaks at a constant rate, so it grows
only while the link is late for over LEAK_RATE of the time. A link is *late* while it has a score, and *slow* at
SLOW_SCORE. See journal/detection.md.
"""

import math
from dataclasses import dataclass

LEAK_RATE = 1 / 3  # above what lost packets and the stalls of a shared machine cause
SLOW_SCORE = 1.0  # constant lateness reaches it in over a second, which outlasts the activation of an epoch
# The most that one observation adds to no score, however long its delay. It lasts until a 1 s window's next frame.
# It is also the most by which a score exceeds SLOW_SCORE, so a link that has recovered is not slow for longer.
FIRST_SCORE = 0.4


@dataclass(slots=True)
class Suspicion:
    is_repeated: bool = False  # the link has been late more than once since it last had no score
    _score: float = 0.0  # at `_time`
    _time: float = -math.inf

    def get_score(self, now: float) -> float:
        return max(self._score - LEAK_RATE * (now - self._time), 0.0)

    def is_slow(self, now: float) -> bool:
        return self.get_score(now) >= SLOW_SCORE

    def record_lateness(self, seconds: float, now: float) -> None:
        """The link was late for the last `seconds`. Time that an earlier observation covered counts once."""
        score = self.get_score(now)
        self.is_repeated = score > 0
        score += min(seconds, now - self._time if self.is_repeated else FIRST_SCORE)
        self._score, self._time = min(score, SLOW_SCORE + FIRST_SCORE), now
