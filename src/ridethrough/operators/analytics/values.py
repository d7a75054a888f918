"""Turns a window's source means into the values that an analytic reads."""

from functools import cached_property

import msgspec
import numpy as np
from pyroaring import FrozenBitMap

from ridethrough.model.analytics import decode_runs
from ridethrough.model.arrays import BoolArray, FloatArray, IntArray
from ridethrough.model.data.result import convert_sources
from ridethrough.operators.interface import OperatorContext, OperatorWindow


class SourceValues:
    """The sources of one partition that the analytic reads, in ascending order of their indices."""

    def __init__(self, context: OperatorContext) -> None:
        self.sources = decode_runs(context.parameters["source_runs"])
        self.names = [context.source_names[index] for index in self.sources.tolist()]
        self._metric = context.metrics.index(context.parameters["metric"])
        self.divisors = np.array(context.parameters.get("divisors", 1.0), np.float64)
        # By source index. The last position receives the sources without the metric.
        self._positions = np.full(len(context.source_names), len(self.sources), np.int32)
        self._positions[self.sources] = np.arange(len(self.sources))

    @cached_property
    def encoded_names(self) -> bytes:
        """For a state, which must outlive an update of the sources."""
        return msgspec.msgpack.encode(self.names)

    def map_sources(self, encoded_names: bytes) -> IntArray:
        """Return the position of each of `sources` in an earlier version's `encoded_names`, or -1."""
        positions = {name: position for position, name in enumerate(msgspec.msgpack.decode(encoded_names))}
        return np.array([positions.get(name, -1) for name in self.names], np.int64)

    def select_sources(self, is_selected: BoolArray) -> FrozenBitMap:
        return FrozenBitMap(convert_sources(self.sources[is_selected]))

    def read_window(self, window: OperatorWindow) -> FloatArray:
        """Return the value of each of `sources`, or NaN if the window does not cover it."""
        values = self.read_means(window)
        values /= self.divisors
        return values

    def read_means(self, window: OperatorWindow, uncovered_value: float = np.nan) -> FloatArray:
        """Return the mean of each of `sources`. It is NaN for a covered source without a reading of the metric."""
        values = np.full(len(self.sources) + 1, uncovered_value)
        for result in window.inputs.values():
            if (means := result.source_means) is not None:
                values[self._positions.take(means.sources)] = means.means[:, self._metric]
        return values[:-1]


def wrap_angles(angles: FloatArray) -> FloatArray:
    """Return the equivalent angles within ±π. One that is within that range keeps all of its digits."""
    return angles - 2 * np.pi * np.rint(angles / (2 * np.pi))
