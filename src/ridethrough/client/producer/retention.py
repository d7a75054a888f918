"""Sealed source-windows that a producer keeps until their deadline, and their acknowledgements. Performs no I/O."""

from collections.abc import Iterable
from dataclasses import dataclass

import numpy as np

from ridethrough.client.producer.sealer import SealedWindow
from ridethrough.model.arrays import NO_INDICES, BoolArray, IntArray


class RetainedWindow:
    """A key is `(slot * row_count + row) * 2`, plus 1 with raw readings."""

    def __init__(self, sealed: SealedWindow, schema_digest: bytes, sealed_time: float) -> None:
        self.sealed = sealed
        self.schema_digest = schema_digest  # for which the rows' flags hold
        self.sealed_time = sealed_time
        self.sent_keys = self.sent_incarnations = NO_INDICES
        self.unacknowledged: set[SentBatch] = set()  # by a worker that the current epoch needs to have them
        self.is_routed = False  # whether everything that the current epoch needs has been sent, except held rows
        self.is_held: BoolArray = np.zeros(len(sealed.rows), dtype=np.bool_)  # by row: by the gate, at the last attempt
        self.is_dropped = self.is_held.copy()  # by row: its source has gone to another owner
        self.has_worker: BoolArray = np.ones(len(sealed.rows), dtype=np.bool_)  # by row
        self.was_received: BoolArray = np.zeros(len(sealed.rows), dtype=np.bool_)  # by row, in any epoch

    @property
    def is_in_transit(self) -> bool:
        return bool(self.unacknowledged) or not self.is_routed or bool((self.is_held & ~self.was_received).any())

    def forget_batch(self, batch: "SentBatch") -> None:
        """Treat the unacknowledged `batch` as never sent."""
        self.unacknowledged.remove(batch)
        is_kept = ~np.isin(self.sent_keys, batch.keys)
        self.sent_keys, self.sent_incarnations = self.sent_keys[is_kept], self.sent_incarnations[is_kept]

    def count_undelivered(self, is_required: BoolArray | bool) -> int:
        """Count the rows in transit, and the rows of `is_required` that no worker has ever acknowledged."""
        is_undelivered = ~self.was_received & is_required | (not self.is_routed)
        for batch in self.unacknowledged:
            is_undelivered[batch.rows] = True
        return int(np.count_nonzero(is_undelivered & ~self.is_dropped))


@dataclass(slots=True, eq=False)
class SentBatch:
    retained: RetainedWindow
    incarnation: int
    keys: IntArray

    @property
    def rows(self) -> IntArray:
        return (self.keys >> 1) % len(self.retained.was_received)

    def record_acknowledgement(self) -> None:
        self.retained.unacknowledged.discard(self)
        self.retained.was_received[self.rows] = True


class DeliveryCheck:
    """Follows the source-windows that had a worker when it was created, through any later epochs."""

    def __init__(self, windows: Iterable[RetainedWindow]) -> None:
        self._required: dict[RetainedWindow, BoolArray | bool] = {
            retained: retained.is_in_transit and retained.has_worker for retained in windows
        }

    def list_undelivered(self) -> list[tuple[int, int]]:
        """Return pairs of a window and a positive count of its undelivered sources."""
        counts = (
            (retained.sealed.window, retained.count_undelivered(is_required))
            for retained, is_required in self._required.items()
            if is_required is not False or retained.is_in_transit
        )
        return [entry for entry in counts if entry[1]]
