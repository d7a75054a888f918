"""What the round trips of probes show: the probe timeout, and who is slow. Performs no I/O and reads no clock.

Both are relative to the fleet's median, which no minority of workers can raise. So one fault does not delay the
detection of the next, and an overload that everyone shares makes nobody slow.
"""

import math
from collections import deque
from dataclasses import dataclass, field
from statistics import median_low
from typing import NamedTuple

from ridethrough.model.decay import DecayingValue
from ridethrough.placer.config import PlacerSettings
from ridethrough.transport.messages import MAX_TIMER_DELAY

PEAK_FACTOR = 1.5
PEAK_HALF_LIFE = 2.0
STALL_FACTOR, STALL_HALF_LIFE = 3.0, 60.0  # for a worker's own timeout, after it has answered a probe just too late
ISOLATION_PERIOD = 10.0  # without another timeout, after which one cluster's stall says nothing about the fleet
OUTLIER_FACTOR = 8.0  # times the fleet's median delay
OUTAGE_ROUND_TRIP = 2.0  # a longer one says nothing about a running worker, and no timeout is longer
SAMPLE_COUNT = 48
OVERLOADED_SHARE = 0.1
LATE_DELAY = 0.08  # a result that crosses six such workers has used half of a 1 s deadline
# A late reply adds 1 to a worker's score, so the score grows if over 13% of the replies are late.
RESPONSIVE_CREDIT, SLOW_SCORE, MAX_SCORE = 0.15, 2.5, 4.0
MIN_SLOW_SECONDS = 1.0  # longer than an epoch's activation


class Sample(NamedTuple):
    delay: float
    timer_delay: float


@dataclass(slots=True)
class WorkerLatency:
    """A worker is *late* while it has a score. It is *slow* from a lasting high score until it has none."""

    score: float = 0.0
    is_slow: bool = False
    mean_delay: float = 0.0
    is_evacuated: bool = False  # so it must meet half of the limit, or a delay near the limit would flap
    min_timeout: DecayingValue = field(default_factory=lambda: DecayingValue(STALL_HALF_LIFE))
    keeps_stalling: bool = False  # it has timed out within `min_timeout`, so no deadline limits that any longer
    _late_time: float = 0.0
    _min_round_trip: float = math.inf

    def measure_delay(self, round_trip: float, timer_delay: float) -> Sample:
        self._min_round_trip = min(self._min_round_trip, round_trip)
        return Sample(max(round_trip - self._min_round_trip, timer_delay), timer_delay)

    def record_delay(self, delay: float, limit: float, now: float) -> None:
        self.mean_delay += (delay - self.mean_delay) / MAX_SCORE
        if delay > (limit / 2 if self.is_evacuated else limit):
            self._late_time = self._late_time if self.score else now
            self.score = min(self.score + 1, MAX_SCORE)
            self.is_slow |= self.score >= SLOW_SCORE and now >= self._late_time + MIN_SLOW_SECONDS
        else:
            self.score = max(self.score - RESPONSIVE_CREDIT, 0.0)
            self.is_slow &= self.score > 0


class FleetLatency:
    def __init__(self, settings: PlacerSettings) -> None:
        self._settings = settings
        self._peak = DecayingValue(PEAK_HALF_LIFE, settings.max_probe_timeout_s, 0.0)
        self._samples: deque[Sample] = deque(maxlen=SAMPLE_COUNT)
        self._outlier_delay = 0.0
        self._timeout_time = -math.inf  # of the last reply after a timeout
        self._stalled_cluster: str | None = None  # whose isolated stall ended then

    @property
    def max_timeout(self) -> float:
        return max(self._settings.max_probe_timeout_s, min(self._outlier_delay, OUTAGE_ROUND_TRIP))

    @property
    def is_overloaded(self) -> bool:
        late_count = sum(sample.timer_delay > MAX_TIMER_DELAY for sample in self._samples)
        return late_count > OVERLOADED_SHARE * SAMPLE_COUNT

    def get_timeout(self, now: float) -> float:
        timeout = max(self._peak.get_value(now), self._outlier_delay, self._settings.min_probe_timeout_s)
        return min(timeout, self.max_timeout)

    def get_delay_limit(self) -> float:
        return max(LATE_DELAY, self._outlier_delay)

    def record_round_trip(self, round_trip: float, now: float) -> None:
        if round_trip < 2 * self.max_timeout:  # a longer one was a pause, which no timeout should outlast
            self._peak.record_peak(min(PEAK_FACTOR * round_trip, self.max_timeout), now)

    def record_timeout(self, cluster: str, round_trip: float, now: float) -> None:
        """Record a reply that came after its timeout. One stall of one cluster does not raise the fleet's timeout."""
        is_same_stall = cluster == self._stalled_cluster and now - round_trip < self._timeout_time
        is_isolated = is_same_stall or now >= self._timeout_time + ISOLATION_PERIOD
        self._timeout_time, self._stalled_cluster = now, cluster if is_isolated else None
        if not is_isolated:
            self.record_round_trip(round_trip, now)

    def record_sample(self, sample: Sample) -> None:
        """`sample` must come from a worker that was chosen regardless of its health."""
        self._samples.append(sample)
        self._outlier_delay = OUTLIER_FACTOR * median_low(item.delay for item in self._samples)
