"""A problem's named resources, and two relaxations of them for the code that ignores machines.

The *surrogate* is one weighted sum of all resources. The *columns* are limits on a cluster's totals. Every placement
that fits the machines satisfies both, so a lower bound for either is valid. See journal/machine-resources.md.
"""

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray

_TOTAL_CAPACITY = 1e12  # of the surrogate and of each column, so that rounding is negligible and prices are comparable
LARGE_SHARE = 1 / 8  # of a machine; smaller operators waste little of it
_THRESHOLD_COUNT = 16
_GAP_SHARE = 0.4  # of a typical operator: what packing leaves unused on each machine


def list_thresholds(demands: IntArray, shares: IntArray) -> IntArray:
    """Return a sample of the demands of one resource that are large against the machines' `shares`."""
    large: IntArray = np.unique(demands[demands > LARGE_SHARE * shares.mean()])
    return large[:: 1 + len(large) // _THRESHOLD_COUNT]


class MachineResources:
    """Column 0 of `demands` is `units`, and the others are the machine resources."""

    def __init__(self, demands: IntArray, units: IntArray, shares: IntArray, machine_counts: IntArray) -> None:
        self.demands, self.shares, self.machine_counts, self._units = demands, shares, machine_counts, units
        columns = list(zip(demands.T, [units / machine_counts, *shares.T], strict=True))
        columns += [
            cut for column in zip(demands.T[1:], shares.T, strict=True) if (cut := self._find_cut(*column)) is not None
        ]
        amounts, limits = (np.column_stack(arrays).astype(np.float64) for arrays in zip(*columns, strict=True))
        totals = np.maximum(machine_counts @ limits, 1.0)
        amounts, limits = np.minimum(amounts / totals, 2.0), limits / totals
        # The largest share of a mean machine that each operator needs of any resource.
        self.sizes: FloatArray = (amounts * (machine_counts @ (limits > 0)))[:, : demands.shape[1]].max(axis=1)
        weights = amounts.sum(axis=0) ** 4 * np.count_nonzero(amounts, axis=0) + 1e-30
        weights = 0.99 * weights / weights.sum() + 0.01 / len(weights)
        self.surrogate_demands: IntArray = np.maximum(amounts @ weights * _TOTAL_CAPACITY, 1).astype(np.int64)
        self.surrogate_shares: IntArray = (limits @ weights * _TOTAL_CAPACITY).astype(np.int64) + 1 + len(demands)
        is_used = amounts.any(axis=0)
        self.column_demands = np.ascontiguousarray(amounts[:, is_used] * _TOTAL_CAPACITY, np.int64)
        self._column_shares = np.ceil(limits[:, is_used] * _TOTAL_CAPACITY).astype(np.int64)
        gaps = _GAP_SHARE * (amounts**2).sum(axis=0) / (amounts.sum(axis=0) + 1e-30) * _TOTAL_CAPACITY
        gaps[0] = gaps[demands.shape[1] :] = 0  # `units` is pooled, and a cut counts whole operators
        self._gaps = gaps[is_used]

    def _find_cut(self, demands: IntArray, shares: IntArray) -> tuple[IntArray, IntArray] | None:
        """Return the tightest column of the form `amount // threshold`: a machine holds only one demand of 0.6."""
        cuts = [(demands // size, shares // size) for size in list_thresholds(demands, shares)]
        return max(cuts, key=lambda cut: cut[0].sum() / max(self.machine_counts @ cut[1], 1), default=None)

    def count_live_machines(self, capacities: IntArray) -> IntArray:
        return capacities // self.surrogate_shares

    def compute_column_capacities(self, capacities: IntArray) -> IntArray:
        column_capacities: IntArray = self._column_shares * self.count_live_machines(capacities)[:, None]
        return column_capacities

    def estimate_packable_capacities(self, capacities: IntArray) -> IntArray:
        """Return the column capacities less the gaps that packing leaves, at most half of the fleet's free amount."""
        limits = self.compute_column_capacities(capacities)
        gaps = self.count_live_machines(capacities)[:, None] * np.minimum(self._gaps, self._column_shares / 2)
        free = np.maximum(limits.sum(axis=0) - self.column_demands.sum(axis=0), 0)
        packable = limits - gaps * np.minimum(free / 2 / (gaps.sum(axis=0) + 1), 1)
        return np.array(packable, np.int64)

    def compute_live_units(self, capacities: IntArray) -> IntArray:
        products = self._units.astype(object) * self.count_live_machines(capacities)  # may exceed 64 bits
        return np.array(products // self.machine_counts, np.int64)

    def find_fitting_clusters(self, capacities: IntArray, operators: IntArray) -> BoolArray:
        """Return whether each of `operators` fits an empty machine of each cluster."""
        limits = np.column_stack([self.compute_live_units(capacities), self.shares])
        fits = np.tile(capacities > 0, (len(operators), 1))
        for demands, limit in zip(self.demands[operators].T, limits.T, strict=True):
            fits &= demands[:, None] <= limit
        return fits
