"""The `quantiles` kind. A quantile is the lowest value that at least that share of the values do not exceed.

A scan has all of its values, so it is exact. For a merge, it sends its minimum and the highest value of each of
`STEP_COUNT` equal steps of its sorted values. Fewer than a step's values are then misplaced at any rank, so the rank
error is below 1 / `STEP_COUNT`, whatever the number of partitions. See journal/analytic-kinds.md.
"""

from typing import Any

import numpy as np

from ridethrough.model.arrays import FloatArray, IntArray
from ridethrough.operators.analytics.values import SourceValues
from ridethrough.operators.interface import OperatorContext, OperatorWindow

STEP_COUNT = 500


def _compute_ranks(quantiles: list[float], count: int) -> IntArray:
    """Return ranks from 1. Without the rounding, 0.07 of 100 values would be the eighth."""
    return np.ceil(np.round(np.multiply(quantiles, count), 6)).astype(np.int64).clip(1)


class Scan:
    def __init__(self, context: OperatorContext) -> None:
        self._values, self._has_merge = SourceValues(context), "has_merge" in context.parameters
        self._quantiles = context.parameters["quantiles"]

    def evaluate_window(self, window: OperatorWindow) -> Any:
        values = self._values.read_window(window)
        values = np.sort(values[~np.isnan(values)])
        if self._has_merge:
            ranks = _list_step_ranks(len(values))
            return {"count": len(values), "values": values[ranks - 1]}
        if not len(values):
            return [None] * len(self._quantiles)
        return values[_compute_ranks(self._quantiles, len(values)) - 1]


class Merge:
    def __init__(self, context: OperatorContext) -> None:
        self._quantiles = context.parameters["quantiles"]

    def evaluate_window(self, window: OperatorWindow) -> FloatArray | list[None]:
        payloads = [result.payload for result in window.inputs.values() if result.payload["count"]]
        if not payloads:
            return [None] * len(self._quantiles)
        values = np.concatenate([payload["values"] for payload in payloads])
        weights = np.concatenate([np.diff(_list_step_ranks(payload["count"]), prepend=0) for payload in payloads])
        order = values.argsort()
        ranks = weights[order].cumsum()
        selected: FloatArray = values[order[ranks.searchsorted(_compute_ranks(self._quantiles, ranks[-1]))]]
        return selected


def _list_step_ranks(count: int) -> IntArray:
    """Return distinct ranks from 1 to `count`, with fewer than `count / STEP_COUNT` others between two of them."""
    ranks = -(-np.arange(STEP_COUNT + 1) * count // STEP_COUNT)
    return np.unique(ranks.clip(1))[:count]
