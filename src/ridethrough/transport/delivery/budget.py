"""The one budget for the work that lateness causes: copies, probes and reports. See journal/delivery.md.

It is a token bucket whose unit is one small envelope. An envelope that is answered before the direct link is refunded,
so a cut or lossy link is served at its full rate, while an overload soon gets no more copies than the refill pays for.
"""

import math

REFILL_RATE = 2.0  # per second, for the sender and for each of its peers
BURST_SECONDS = 4.0  # of refill; it lets every peer try each alternate route twice
BYTES_PER_UNIT = 64 << 10  # that cost as much CPU time as an envelope's signature
NEEDLESS_COST = 4.0  # further units if the direct link answered first: the receiver has verified and signed for nothing


class RetryBudget:
    def __init__(self) -> None:
        self.peer_count = 0
        self._debt, self._time = 0.0, -math.inf

    def has_balance(self, now: float, reserved_share: float = 0.0) -> bool:
        """Any positive balance admits an envelope, so that no frame is too large to be copied."""
        self.charge_cost(0.0, now)
        return self._debt < (1 - reserved_share) * BURST_SECONDS * REFILL_RATE * (1 + self.peer_count)

    def charge_cost(self, cost: float, now: float) -> None:
        """A negative `cost` is a refund."""
        debt = max(self._debt - (now - self._time) * REFILL_RATE * (1 + self.peer_count), 0.0)
        self._debt, self._time = max(debt + cost, 0.0), now

    def charge_penalty(self, envelope_count: int, max_share: float, now: float) -> None:
        """Charge for needless envelopes, but raise the debt to at most `max_share` of the budget."""
        self.charge_cost(0.0, now)
        limit = max_share * BURST_SECONDS * REFILL_RATE * (1 + self.peer_count)
        self._debt = max(self._debt, min(self._debt + NEEDLESS_COST * envelope_count, limit))
