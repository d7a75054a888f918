"""Decides when and how often a frame is copied, so that copies cannot feed an overload. See journal/detours.md."""

import math

from ridethrough.model.decay import DecayingValue

MIN_MARGIN = 0.025  # seconds
MAX_WORKER_MARGIN = 0.2
MAX_CLIENT_MARGIN = 0.45  # a result has no further hop, and a subscriber may have thousands to process
MARGIN_HALF_LIFE = 30.0
MAX_NEEDLESS_SHARE = 0.1  # of the recent bytes; TCP's retransmissions beat a few copies without any overload

DUPLICATE_SHARE = 0.5  # of the bytes of first transmissions
DUPLICATE_BYTES_PER_SECOND = 100_000  # in addition
SECOND_COPY_SHARE = 0.5  # of the budget; the rest is reserved for frames that have no other copy in flight
AVERAGING_PERIOD = 8.0  # seconds
_AVERAGING_HALF_LIFE = AVERAGING_PERIOD * math.log(2)


class TimeoutMargin:
    """The time that a sender allows beyond a route's round trip.

    It grows when many originals arrive before their copies, as on busy hosts, and shrinks when a copy arrives first.
    """

    def __init__(self, max_seconds: float) -> None:
        self._max_seconds = max_seconds
        self._seconds = DecayingValue(MARGIN_HALF_LIFE)
        self._original_bytes = DecayingValue(_AVERAGING_HALF_LIFE)
        self._needless_bytes = DecayingValue(_AVERAGING_HALF_LIFE)

    def get_seconds(self, now: float) -> float:
        return max(MIN_MARGIN, self._seconds.get_value(now))

    def are_copies_needless(self, now: float) -> bool:
        return self._needless_bytes.get_value(now) > MAX_NEEDLESS_SHARE * self._original_bytes.get_value(now)

    def record_timely_original(self, byte_count: int, now: float) -> None:
        self._original_bytes.add_amount(byte_count, now)

    def record_late_original(self, byte_count: int, excess_delay: float, now: float) -> None:
        """Record an original that was acknowledged after its timeout, but before its copy."""
        self._original_bytes.add_amount(byte_count, now)
        self._needless_bytes.add_amount(byte_count, now)
        if self.are_copies_needless(now):
            self._seconds.record_peak(min(1.25 * excess_delay, self._max_seconds), now)

    def record_useful_copy(self, now: float) -> None:
        self._seconds.add_amount(-self._seconds.get_value(now) / 2, now)


class DuplicateBudget:
    """Compares the recent bytes of duplicates with an allowance that first transmissions and time earn."""

    def __init__(self) -> None:
        self._original_bytes = DecayingValue(_AVERAGING_HALF_LIFE)
        self._duplicate_bytes = DecayingValue(_AVERAGING_HALF_LIFE)

    def record_original(self, byte_count: int, now: float) -> None:
        self._original_bytes.add_amount(byte_count, now)

    def admit_duplicate(self, byte_count: int, now: float, is_second_copy: bool) -> bool:
        """The last duplicate may exceed the allowance, so that no frame is too large to be sent again."""
        allowance = DUPLICATE_BYTES_PER_SECOND * AVERAGING_PERIOD + DUPLICATE_SHARE * self._original_bytes.get_value(
            now
        )
        if self._duplicate_bytes.get_value(now) >= (SECOND_COPY_SHARE if is_second_copy else 1) * allowance:
            return False
        self._duplicate_bytes.add_amount(byte_count, now)
        return True
