"""Adapts the probe timeout to measured round trips. Performs no I/O and reads no clock."""

import math

from ridethrough.placer.config import PlacerSettings
from ridethrough.transport.messages import ACTIVATION_PERIOD

ROUND_TRIP_FACTOR = 1.5
ROUND_TRIP_HALF_LIFE = 2.0
# A timeout is below SHORT_TIMEOUT only if round trips have stayed far below it for much longer.
SHORT_TIMEOUT = 0.05
LONG_TERM_FACTOR = 3.0
LONG_TERM_HALF_LIFE = 10.0
# Round trips in an activation period have their own peak, so that they neither cause a false detection in the next one
# nor delay the detection of a later failure.
ACTIVATION_HALF_LIFE = 60.0
# Each recent false detection after the first doubles the upper bound of the timeout, so that they cannot cascade.
FALSE_DETECTION_HALF_LIFE = 10.0
FALSE_DETECTION_SPACING = 0.3  # replies within this time belong to one false detection
OVERLOAD_PROBE_TIMEOUT = 2.0
# The lower bound if every relay is short of CPU time. Recent round trips then understate the longest delay.
STARVED_PROBE_TIMEOUT = 0.25


class ProbeTimeout:
    def __init__(self, settings: PlacerSettings) -> None:
        self.starved_share = 0.0  # of the relays
        self._settings = settings
        self._peak = settings.max_probe_timeout_s / ROUND_TRIP_FACTOR
        self._long_term_peak = SHORT_TIMEOUT / LONG_TERM_FACTOR
        self._activation_peak = 0.0
        self._false_detection_score = 0.0
        self._false_detection_time = self._epoch_time = -math.inf

    def get_timeout(self, sent_time: float = math.inf) -> float:
        """Return the timeout of a probe sent at `sent_time`; by default, of one outside an activation period."""
        floor = min(LONG_TERM_FACTOR * self._long_term_peak, SHORT_TIMEOUT)
        timeout = max(ROUND_TRIP_FACTOR * self._peak, floor, self._settings.min_probe_timeout_s)
        if self.is_activating(sent_time):
            timeout = max(2 * timeout, 2 * SHORT_TIMEOUT, ROUND_TRIP_FACTOR * self._activation_peak)
        return min(max(timeout, self.starved_share * STARVED_PROBE_TIMEOUT), self._get_limit())

    def record_epoch(self, now: float) -> None:
        self._epoch_time = now

    def record_reply(self, sent_time: float, has_timed_out: bool, now: float) -> None:
        """`has_timed_out` means that the probe turned its worker from alive to failed."""
        round_trip = now - sent_time
        if round_trip >= OVERLOAD_PROBE_TIMEOUT:  # an outage, which says nothing about a healthy worker's delay
            return
        if has_timed_out and now > self._false_detection_time + FALSE_DETECTION_SPACING:
            self._false_detection_score, self._false_detection_time = self._false_detection_score + 1, now
        if self.is_activating(sent_time):
            self._activation_peak = max(self._activation_peak, round_trip)
        if has_timed_out or not self.is_activating(sent_time):
            self._peak, self._long_term_peak = max(self._peak, round_trip), max(self._long_term_peak, round_trip)

    def decay_peaks(self, elapsed: float) -> None:
        max_peak = self._get_limit() / ROUND_TRIP_FACTOR
        half_life = ROUND_TRIP_HALF_LIFE * max(self._false_detection_score, 1)
        self._peak = min(self._peak, max_peak) * 0.5 ** (elapsed / half_life)
        self._long_term_peak = min(self._long_term_peak, SHORT_TIMEOUT) * 0.5 ** (elapsed / LONG_TERM_HALF_LIFE)
        self._activation_peak = min(self._activation_peak, max_peak) * 0.5 ** (elapsed / ACTIVATION_HALF_LIFE)
        self._false_detection_score *= 0.5 ** (elapsed / FALSE_DETECTION_HALF_LIFE)

    def is_activating(self, time: float) -> bool:
        return 0 <= time - self._epoch_time < ACTIVATION_PERIOD

    def _get_limit(self) -> float:
        limit = self._settings.max_probe_timeout_s
        return max(limit, min(limit * math.pow(2, self._false_detection_score - 1), OVERLOAD_PROBE_TIMEOUT))
