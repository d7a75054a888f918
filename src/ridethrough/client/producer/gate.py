"""Decides which sealed rows may leave a producer. Performs no I/O and reads no clock.

A row waits while the producer does not own its source, and while its window ends after the
source's release limit. The limit serves output commit: a backup must know that a window is closed before a leaf has it.
"""

import numpy as np

from ridethrough.client.producer.kernels import NEVER
from ridethrough.client.producer.reading_log import extend_array
from ridethrough.model.arrays import NO_INDICES, BoolArray, IndexArray, IntArray


class OutputGate:
    """Source indices are the producer's own."""

    def __init__(self) -> None:
        self.may_have_opened = False  # since the router last reset it
        self._is_owned: BoolArray = np.zeros(0, dtype=np.bool_)
        self._release_limits = NO_INDICES  # in nanoseconds

    def set_owned(self, is_owned: BoolArray) -> None:
        """`is_owned` has an element for each source, so it also sets their count, which may only grow."""
        self._is_owned, self.may_have_opened = is_owned, True
        self._release_limits = extend_array(self._release_limits, len(is_owned), NEVER)

    def set_release_limits(self, sources: IndexArray, limits_ns: IntArray | int) -> None:
        """A limit may rise or fall. NEVER, the default, delays no row."""
        self._release_limits[sources], self.may_have_opened = limits_ns, True

    @property
    def is_owned(self) -> BoolArray:
        return self._is_owned

    def mark_open(self, sources: IndexArray, end_ns: int = 0) -> BoolArray:
        """Mark the `sources` whose rows of the window that ends at `end_ns` may leave."""
        return self._is_owned[sources] & (self._release_limits[sources] >= end_ns)
