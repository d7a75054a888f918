"""Turns a window's source means into the values that an analytic reads."""

import numpy as np

from ridethrough.model.arrays import FloatArray, IntArray, expand_ranges
from ridethrough.operators.interface import OperatorContext, OperatorWindow


class SourceValues:
    """The sources of one partition that have the analytic's metric, in ascending order of their indices."""

    def __init__(self, context: OperatorContext) -> None:
        starts, lengths = np.array(context.parameters["source_runs"], np.int64).reshape(-1, 2).T
        self.sources: IntArray = expand_ranges(starts, lengths)
        self.names = [context.source_names[index] for index in self.sources.tolist()]
        self._metric = context.metrics.index(context.parameters["metric"])
        self._divisors = np.array(context.parameters.get("divisors", 1.0), np.float64)
        # By source index. The last position receives the sources without the metric.
        self._positions = np.full(len(context.source_names), len(self.sources), np.int32)
        self._positions[self.sources] = np.arange(len(self.sources))

    def read_window(self, window: OperatorWindow) -> FloatArray:
        """Return the value of each of `sources`, or NaN if the window does not cover it."""
        values = np.full(len(self.sources) + 1, np.nan)
        for result in window.inputs.values():
            if (means := result.source_means) is not None:
                values[self._positions.take(means.sources)] = means.means[:, self._metric]
        values[:-1] /= self._divisors
        return values[:-1]
