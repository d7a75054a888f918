"""Rate limits. Performs no I/O and reads no clock."""

from collections.abc import Hashable
from typing import Generic, TypeVar

ValueT = TypeVar("ValueT")


class TokenBucket:
    """Admits `rate` units per second, with a burst of one second. A charge may overdraw the balance."""

    def __init__(self, rate: float, now: float) -> None:
        self._rate = rate
        self._balance = rate
        self._update_time = now

    def compute_delay(self, now: float) -> float:
        """Return the seconds until one unit is available."""
        self._balance = min(self._rate, self._balance + (now - self._update_time) * self._rate)
        self._update_time = now
        return max(0.0, (1 - self._balance) / self._rate)

    def charge_units(self, count: int) -> None:
        self._balance -= count


class ExpiringMap(Generic[ValueT]):
    """Keeps each entry for at least `lifetime` seconds, in two generations, with no cost per expired entry."""

    def __init__(self) -> None:
        self._current: dict[Hashable, ValueT] = {}
        self._previous: dict[Hashable, ValueT] = {}
        self._rotation_time = 0.0

    def expire_entries(self, now: float, lifetime: float) -> None:
        if now - self._rotation_time >= lifetime:
            self._previous, self._current, self._rotation_time = self._current, {}, now

    def get(self, key: Hashable) -> ValueT | None:
        value = self._current.get(key)
        return self._previous.get(key) if value is None else value

    def __setitem__(self, key: Hashable, value: ValueT) -> None:
        self._current[key] = value
