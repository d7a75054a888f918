"""The deadline of one sender's next heartbeat. Reads no clock."""

import math
from dataclasses import dataclass, field

from ridethrough.model.decay import DecayingValue
from ridethrough.transport.messages import ACTIVATION_PERIOD, Heartbeat

DELAY_TOLERANCE = 0.045  # of a monitored relay's heartbeat or a placer's answer; a miss only makes the placers probe
DELAY_HALF_LIFE = 2.0  # the delays that each window's work causes recur within it
ACTIVATION_TOLERANCE = ACTIVATION_PERIOD / 2  # the workers of a host activate an epoch one after another


@dataclass(slots=True)
class HeartbeatTimer:
    """Each expiry costs a report to every placer and their probes, so the tolerance follows the recent delays."""

    incarnation: int
    deadline: float = math.inf
    is_late: bool = False  # its recent heartbeats or timers were
    _due_time: float = math.inf
    _peak_delay: DecayingValue = field(default_factory=lambda: DecayingValue(DELAY_HALF_LIFE))

    def record_heartbeat(self, heartbeat: Heartbeat, min_tolerance: float, is_adaptive: bool, now: float) -> None:
        max_tolerance = 2 * heartbeat.interval if is_adaptive else 0.0
        if now > self._due_time + min_tolerance / 2:
            self._peak_delay.record_peak(min(now - self._due_time, max_tolerance), now)
        self._due_time, delay = now + heartbeat.interval, self._peak_delay.get_value(now)
        self.deadline = self._due_time + max(min_tolerance, min(2 * delay, max_tolerance))
        self.is_late = is_adaptive and (delay > min_tolerance or heartbeat.timer_delay > DELAY_TOLERANCE)

    def get_deadline(self, epoch_time: float) -> float:
        """`epoch_time` is when the receiver last activated a placement."""
        return max(self.deadline, min(self.deadline, epoch_time) + ACTIVATION_TOLERANCE)
