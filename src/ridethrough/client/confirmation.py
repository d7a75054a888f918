"""Decides when a new client may take its epoch as current. Performs no I/O.

The first placer to answer may be cut off and arbitrarily far behind. Placers answer a `Watch` with their epoch. A relay
answers only with a later one, so a `Ping` follows the `Watch`.
"""

import math
from collections.abc import Collection

SLOW_RELAY_TIMEOUT = 1.0  # seconds after one relay's answer for which the others are awaited


class EpochConfirmation:
    def __init__(self) -> None:
        self.is_confirmed = False
        self._answered_addresses: set[str] = set()
        self._timeout_time = math.inf

    def record_placer_answer(self, address: str) -> None:
        self._answered_addresses.add(address)

    def record_relay_answer(self, address: str, now: float) -> None:
        self._answered_addresses.add(address)
        self._timeout_time = min(self._timeout_time, now + SLOW_RELAY_TIMEOUT)

    def advance(self, placers: Collection[str], relays: Collection[str], now: float) -> float:
        """Update `is_confirmed` for these addresses, and return the time of the next call."""
        has_majority = 2 * len(self._answered_addresses.intersection(placers)) > len(placers)
        has_all_relays = bool(relays) and self._answered_addresses.issuperset(relays)
        self.is_confirmed |= has_majority or has_all_relays or now >= self._timeout_time
        return math.inf if self.is_confirmed else self._timeout_time
