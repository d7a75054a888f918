"""Derives the probe timeouts from measured round trips and the deadlines. Performs no I/O and reads no clock.

A *delay* is the part of a probe's round trip above that worker's shortest. There are three timeouts:

- The *network's* follows the longest round trip.
- The *shared* one also follows the fleet's median delay, which no minority of workers can raise.
- A worker's *own* outlasts the stalls that recur in the fleet, and a periodic one of its own when that is due. While
  a repair can meet the deadline, it also outlasts that worker's earlier stalls, as far as the deadline permits.

`groups.py` says which of them applies. See journal/detection.md.
"""

import math
from collections import deque
from collections.abc import Collection
from dataclasses import dataclass, field
from statistics import median_low
from typing import NamedTuple

from ridethrough.model.compiled_graph import CompiledGraph
from ridethrough.model.decay import DecayingValue
from ridethrough.model.window_schedule import WindowSchedule
from ridethrough.placer.config import PlacerSettings
from ridethrough.transport.messages import MAX_TIMER_DELAY

SAFETY_FACTOR = 2.0  # of a timeout over the longest wait that it must outlast
OUTLIER_FACTOR = 8.0  # of an abnormal delay over a typical one; delays under load have a long tail
MAX_TIMEOUT = 2.0  # a longer silence is an outage, and says nothing about a running worker
LATE_DELAY = 0.08  # a result that crosses six such workers has used half of a 1 s deadline
NOTICE_SECONDS = 0.2  # from a worker's last heartbeat until the placers probe it
SAMPLE_COUNT = 48  # enough for a median, and few enough to follow an overload within a second
STALL_PERIOD = 10.0  # two stalls within this time, or within two windows, are expected to recur
HISTORY_HALF_LIFE = 60.0  # of what one worker or group has done; it spans a return and the rebalance after it
OVERLOADED_SHARE = 0.1  # of the workers, with late timers; a few slow machines do not reach it


class Sample(NamedTuple):
    round_trip: float  # the worker's shortest
    delay: float
    timer_delay: float


@dataclass(slots=True)
class WorkerDelays:
    peak: DecayingValue = field(default_factory=lambda: DecayingValue(HISTORY_HALF_LIFE))
    _min_round_trip: float = math.inf
    _stall: float = 0.0  # the latest that was late
    _stall_time: float = -math.inf  # of its end
    _predicted_time: float = math.inf  # one period later

    def predict_stall(self, now: float) -> float:
        """Return the length of a stall that is due now, if the last two have a period, as those of a timed job do."""
        return self._stall if abs(now - self._predicted_time) < SAFETY_FACTOR * self._stall else 0.0

    def record_reply(self, round_trip: float, timer_delay: float, now: float) -> Sample:
        self._min_round_trip = min(self._min_round_trip, round_trip)
        delay = max(round_trip - self._min_round_trip, timer_delay)
        self.peak.record_peak(delay, now)
        if delay > LATE_DELAY:
            self._stall, self._stall_time, self._predicted_time = delay, now, 2 * now - self._stall_time
        return Sample(self._min_round_trip, delay, timer_delay)


class Timeouts:
    def __init__(self, settings: PlacerSettings) -> None:
        self.network = self.shared = self.ceiling = settings.max_probe_timeout_s  # `ceiling` bounds the others
        self.delay_limit = LATE_DELAY  # a reply with a longer delay is late
        self.recurring_stall = 0.0
        self._settings = settings
        self.round_trip = 0.0  # the median over the workers of each one's shortest
        self._samples: deque[Sample] = deque(maxlen=SAMPLE_COUNT)
        self._stalls: deque[tuple[float, float]] = deque()  # the end time and the delay of each, oldest first
        self._schedules: set[tuple[int, int, int]] = set()  # window, deadline and depth
        self._stall_period = STALL_PERIOD
        self._deadline_limit = math.inf  # the longest timeout after which a repair meets the deadlines that it can
        self._has_shorter_deadline = False  # which no repair meets

    @property
    def is_overloaded(self) -> bool:
        late_count = sum(sample.timer_delay > MAX_TIMER_DELAY for sample in self._samples)
        return late_count > OVERLOADED_SHARE * SAMPLE_COUNT

    @property
    def peer_timeout(self) -> float:
        """For a reply from another placer, which shares the workers' machines and network."""
        return min(max(self.shared, self.recurring_stall), self.ceiling)

    @property
    def late_timeout(self) -> float:
        """The shared timeout of a late worker. One eviction removes its group; timeouts would take many epochs."""
        return SAFETY_FACTOR * self.ceiling

    def compute_own_timeout(self, delays: WorkerDelays, now: float) -> float:
        if self._has_shorter_deadline:  # waiting costs only that time, and a false failure costs three epochs
            expected = self.late_timeout
        else:
            expected = max(SAFETY_FACTOR * delays.peak.get_value(now), OUTLIER_FACTOR * self.recurring_stall)
        optional = min(expected, self.late_timeout, self._deadline_limit)
        stall = max(self.recurring_stall, delays.predict_stall(now))
        return max(self.shared, optional, min(SAFETY_FACTOR * stall, MAX_TIMEOUT))

    def set_graphs(self, graphs: Collection[CompiledGraph]) -> None:
        self._schedules = {(graph.window_ms, graph.deadline_ms, graph.depth) for graph in graphs}
        self._stall_period = max([STALL_PERIOD, *(SAFETY_FACTOR * graph.window_ms / 1000 for graph in graphs)])
        self._update_deadline_limit()

    def record_sample(self, sample: Sample) -> None:
        """`sample` must come from a worker that was chosen regardless of its health."""
        self._samples.append(sample)
        outlier_delay = OUTLIER_FACTOR * median_low(item.delay for item in self._samples)
        self.delay_limit = max(LATE_DELAY, outlier_delay)
        self.ceiling = max(self._settings.max_probe_timeout_s, min(outlier_delay, MAX_TIMEOUT))
        round_trip = max(item.round_trip for item in self._samples) if len(self._samples) == SAMPLE_COUNT else math.inf
        self.network = min(max(self._settings.min_probe_timeout_s, SAFETY_FACTOR * round_trip), self.ceiling)
        self.shared = min(max(self.network, outlier_delay), self.ceiling)

    def record_stall(self, delay: float, now: float) -> None:
        """Keep the longest delay of each SAMPLE_COUNT-th of the period."""
        step = self._stall_period / SAMPLE_COUNT
        if not self._stalls or now // step != self._stalls[-1][0] // step:
            self._stalls.append((now, delay))
        elif delay > self._stalls[-1][1]:
            self._stalls[-1] = (now, delay)

    def update_estimates(self, now: float) -> None:
        """The recurring stall is the longest apart from the very longest, which may have been a fault."""
        while self._stalls and self._stalls[0][0] < now - self._stall_period:
            self._stalls.popleft()
        end_time, longest = max(self._stalls, key=lambda item: item[1], default=(0.0, 0.0))
        others = (delay for time, delay in self._stalls if time < end_time - longest or time - delay > end_time)
        self.recurring_stall = max(others, default=0.0)
        self._update_deadline_limit()

    def _update_deadline_limit(self) -> None:
        """After the timeout, the votes, the commit and the distribution take two round trips, and then the replay."""
        self.round_trip = round_trip = median_low(item.round_trip for item in self._samples) if self._samples else 0.0
        schedules = (WindowSchedule(*item, round_trip) for item in self._schedules)
        limits = [item.slack - NOTICE_SECONDS - 2 * round_trip - item.short_wait for item in schedules]
        self._deadline_limit = min((limit for limit in limits if limit > 0), default=math.inf)
        self._has_shorter_deadline = min(limits, default=math.inf) <= 0
