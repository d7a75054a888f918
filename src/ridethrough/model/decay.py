"""Exponential decay."""

import math
from dataclasses import dataclass


@dataclass(slots=True)
class DecayingValue:
    half_life: float
    value: float = 0.0  # at `time`
    time: float = -math.inf

    def get_value(self, now: float) -> float:
        return self.value * math.pow(0.5, (now - self.time) / self.half_life)

    def add_amount(self, amount: float, now: float) -> None:
        self.value, self.time = self.get_value(now) + amount, now

    def record_peak(self, value: float, now: float) -> None:
        self.value, self.time = max(self.get_value(now), value), now
