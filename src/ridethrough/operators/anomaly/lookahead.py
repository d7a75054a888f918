"""Extends a baseline with the windows that were evaluated but are not committed yet.

A window is committed at its release time. If `deadline_ms` spans several windows, the committed baseline is therefore
that many windows behind the one to score. Nothing here is replicated: a new epoch evaluates the open windows again.
"""

import copy
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import FloatArray, IntArray
from ridethrough.operators.anomaly.baseline import Baseline

MAX_BRANCH_COUNT = 4  # sources with different delays are scored in different windows at the same time
RELEARNED_WINDOWS_PER_EVALUATION = 4  # on average, to replace branches


class WindowMeans(NamedTuple):
    """The arguments of `Baseline.learn_window`."""

    window: int
    inputs: IntArray
    sources: IntArray
    means: FloatArray


@dataclass(eq=False)
class _Branch:
    baseline: Baseline
    is_stale: bool = False  # the input of a window that it has passed has changed since


class Lookahead:
    def __init__(self, committed: Baseline) -> None:
        self._committed = committed
        self._pending: dict[int, WindowMeans] = {}  # the latest input of each uncommitted window
        self._branches: list[_Branch] = []  # copies of `committed` that are ahead of it, the last used one last
        self._excess_count = 0  # of relearned windows, over `RELEARNED_WINDOWS_PER_EVALUATION`

    def record_input(self, item: WindowMeans) -> None:
        previous, self._pending[item.window] = self._pending.get(item.window), item
        for branch in self._branches:
            if not branch.is_stale and branch.baseline.last_window >= item.window:
                branch.is_stale = previous is None or not _has_equal_means(previous, item)

    def commit_window(self, item: WindowMeans) -> None:
        self.record_input(item)
        self._committed.learn_window(*item)
        self.discard_committed(invalidates_branches=min(self._pending) < item.window)

    def discard_committed(self, invalidates_branches: bool) -> None:
        last_window = self._committed.last_window
        self._pending = {window: item for window, item in self._pending.items() if window > last_window}
        self._branches = [branch for branch in self._branches if branch.baseline.last_window > last_window]
        for branch in self._branches:
            branch.is_stale |= invalidates_branches

    def prepare_baseline(self, window: int) -> Baseline:
        """Return a baseline of the windows before `window`.

        If inputs keep changing, it may have learned an earlier input of a pending window, or no pending window.
        """
        self._excess_count = max(self._excess_count - RELEARNED_WINDOWS_PER_EVALUATION, 0)
        earlier = sorted(number for number in self._pending if self._committed.last_window < number < window)
        if not earlier:
            return self._committed
        candidates = (branch for branch in self._branches if branch.baseline.last_window < window)
        branch = max(candidates, key=lambda branch: branch.baseline.last_window, default=None)
        if branch is None and self._excess_count > len(self._pending):
            return self._committed
        others = [item for item in self._branches if item is not branch]
        if branch is None or (branch.is_stale and not self._excess_count):
            branch = _Branch(copy.deepcopy(self._committed))
            self._excess_count += len(earlier)
        self._branches = [*others, branch][-MAX_BRANCH_COUNT:]
        for number in earlier:
            if number > branch.baseline.last_window:
                branch.baseline.learn_window(*self._pending[number])
        return branch.baseline


def _has_equal_means(first: WindowMeans, second: WindowMeans) -> bool:
    return all(np.array_equal(*pair, equal_nan=True) for pair in zip(first[1:], second[1:], strict=True))
