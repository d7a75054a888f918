"""Extends a baseline with the windows that were evaluated but are not committed yet.

A window is committed at its release time. If `deadline_ms` spans several windows, the committed baseline is therefore
that many windows behind the one to score. Nothing here is replicated: a new epoch evaluates the open windows again.
"""

from dataclasses import dataclass

from ridethrough.operators.anomaly.baseline import Baseline, WindowMeans

MAX_BRANCH_COUNT = 4  # sources with different delays are scored in different windows at the same time
RELEARNED_WINDOWS_PER_EVALUATION = 4  # on average, to replace branches
MAX_CHECKPOINT_COUNT = 4  # with more uncommitted windows, a commit learns its window again, which needs no copies


@dataclass(eq=False)
class _Branch:
    baseline: Baseline
    is_stale: bool = False  # the input of a window that it has passed has changed since


class Lookahead:
    def __init__(self, committed: Baseline) -> None:
        self.committed = committed
        self._pending: dict[int, WindowMeans] = {}  # the latest input of each uncommitted window
        self._branches: list[_Branch] = []  # copies of `committed` that are ahead of it, the last used one last
        # By last window: baselines of the latest inputs, which the commits adopt. They are never modified.
        self._checkpoints: dict[int, Baseline] = {}
        self._excess_count = 0  # of relearned windows, over `RELEARNED_WINDOWS_PER_EVALUATION`

    def record_input(self, item: WindowMeans) -> None:
        if (previous := self._pending.get(item.window)) is None or not previous.is_equal(item):
            self._pending[item.window] = item
            self._invalidate_baselines(item.window)

    def commit_window(self, item: WindowMeans) -> None:
        self.record_input(item)
        if min(self._pending) < item.window:
            self._invalidate_baselines(self.committed.last_window)
        if item.window in self._checkpoints:
            self.committed = self._checkpoints[item.window]
        else:
            self.committed.learn_window(*self._pending[item.window])
        self._discard_committed()

    def handle_restore(self) -> None:
        """The state of `committed` has been replaced."""
        self._discard_committed()
        self._invalidate_baselines(self.committed.last_window)

    def prepare_baseline(self, window: int) -> Baseline:
        """Return a baseline of the windows before `window`.

        If inputs keep changing, it may have learned an earlier input of a pending window, or no pending window.
        """
        self._excess_count = max(self._excess_count - RELEARNED_WINDOWS_PER_EVALUATION, 0)
        earlier = sorted(number for number in self._pending if self.committed.last_window < number < window)
        if not earlier:
            return self.committed
        candidates = (branch for branch in self._branches if branch.baseline.last_window < window)
        branch = max(candidates, key=lambda branch: branch.baseline.last_window, default=None)
        if branch is None and self._excess_count > len(self._pending):
            return self.committed
        others = [item for item in self._branches if item is not branch]
        if branch is None or (branch.is_stale and not self._excess_count):
            branch = _Branch(self.committed.create_successor())
            self._excess_count += len(earlier)
        self._branches = [*others, branch][-MAX_BRANCH_COUNT:]
        for number in earlier:
            if number > branch.baseline.last_window:
                self._extend_branch(branch, number, is_checkpoint=len(earlier) <= MAX_CHECKPOINT_COUNT)
        return branch.baseline

    def _extend_branch(self, branch: _Branch, window: int, is_checkpoint: bool) -> None:
        if branch.baseline is self._checkpoints.get(branch.baseline.last_window):
            branch.baseline = branch.baseline.create_successor()
        branch.baseline.learn_window(*self._pending[window])
        if is_checkpoint and not branch.is_stale:
            self._checkpoints[window] = branch.baseline

    def _invalidate_baselines(self, first_window: int) -> None:
        self._checkpoints = {window: item for window, item in self._checkpoints.items() if window < first_window}
        for branch in self._branches:
            branch.is_stale |= branch.baseline.last_window >= first_window

    def _discard_committed(self) -> None:
        last_window = self.committed.last_window
        self._pending = {window: item for window, item in self._pending.items() if window > last_window}
        self._checkpoints = {window: item for window, item in self._checkpoints.items() if window > last_window}
        self._branches = [branch for branch in self._branches if branch.baseline.last_window > last_window]
