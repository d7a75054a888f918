"""The state of an estimate: a few snapshots of every source's value, at thinning intervals."""

from typing import BinaryIO

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray

NEVER = -1
MIN_SNAPSHOT_COUNT, MAX_SNAPSHOT_COUNT = 32, 64
STORED_VALUE_COUNT = 2**20  # selects a snapshot count between those two
MAX_FLOAT32_VALUE = 1e30
MAGNITUDE_WINDOWS = 64  # the memory of `magnitudes`
UNIFORM_WINDOWS = 16  # before a source's last value, snapshots are kept evenly over about this many windows
COVERED_WEIGHT = 0.01  # of all covered sources when snapshots are thinned, against the share of the missing ones
LAST_VALUE_WEIGHT = 100.0  # of the snapshot that has a missing source's last value


class History:
    """A snapshot has the predicted value of a missing source, and the first value of one that was not yet seen."""

    def __init__(self, source_count: int) -> None:
        capacity = min(max(STORED_VALUE_COUNT // max(source_count, 1), MIN_SNAPSHOT_COUNT), MAX_SNAPSHOT_COUNT)
        self.snapshots = np.zeros((capacity, source_count), np.float32)
        self.windows: IntArray = np.zeros(0, np.int64)  # of the snapshots, ascending
        self.rows: IntArray = np.zeros(0, np.int64)  # of `snapshots`, for each of `windows`
        self.last_windows: IntArray = np.full(source_count, NEVER)  # in which each source was covered
        self.magnitudes: FloatArray = np.zeros(source_count)  # a moving average of each source's absolute value

    def read_sources(self, sources: IntArray, count: int) -> FloatArray:
        """Return the values of `sources` in the oldest `count` snapshots. Further rows are not initialized."""
        table = np.empty((count, len(sources)))
        for index, row in enumerate(self.rows[:count].tolist()):
            table[index] = self.snapshots[row].take(sources)
        return table

    def add_window(self, window: int, values: FloatArray, is_covered: BoolArray) -> None:
        """`values` has no NaN. Windows must increase."""
        sizes = np.abs(values)
        if sizes.max(initial=0) > MAX_FLOAT32_VALUE and self.snapshots.dtype == np.float32:
            self.snapshots = self.snapshots.astype(np.float64)
        if len(new := np.flatnonzero(is_covered & (self.last_windows == NEVER))):
            self.snapshots[:, new], self.magnitudes[new] = values[new], sizes[new]
        self.magnitudes += is_covered * (sizes - self.magnitudes) / min(len(self.rows) + 1, MAGNITUDE_WINDOWS)
        self.last_windows[is_covered] = window
        self.windows, self.rows = np.append(self.windows, window), np.append(self.rows, len(self.rows))
        if len(self.rows) > len(self.snapshots):
            index = self._select_redundant(self.windows)
            self.rows[-1] = self.rows[index]
            self.windows, self.rows = np.delete(self.windows, index), np.delete(self.rows, index)
        self.snapshots[self.rows[-1]] = values

    def write_state(self, file: BinaryIO) -> None:
        for array in (self.windows, self.rows, self.last_windows, self.magnitudes, self.snapshots[: len(self.rows)]):
            np.save(file, array, allow_pickle=False)

    def read_state(self, file: BinaryIO, source_map: IntArray) -> None:
        """Fill an empty history. `source_map` has the new index of each source in `file`, or -1."""
        windows, rows, last_windows, magnitudes, snapshots = (np.load(file, allow_pickle=False) for _ in range(5))
        old, new = np.flatnonzero(source_map >= 0), source_map[source_map >= 0]
        self.last_windows[new], self.magnitudes[new] = last_windows[old], magnitudes[old]
        while len(rows) > len(self.snapshots):
            index = self._select_redundant(windows)
            windows, rows = np.delete(windows, index), np.delete(rows, index)
        self.windows, self.rows = windows, rows.argsort().argsort()
        self.snapshots = self.snapshots.astype(snapshots.dtype)
        self.snapshots[: len(rows), new] = snapshots[np.sort(rows)].take(old, axis=1)

    def _select_redundant(self, windows: IntArray) -> int:
        """Return the index of the snapshot that matters least to the present outages and to a future one.

        The first and the last one stay, so the intervals grow with age, and no outage outlasts the history.
        """
        is_missing = (self.last_windows < windows[-1]) & (self.last_windows != NEVER)
        ends = windows.searchsorted(self.last_windows[is_missing])
        weights = np.bincount(ends, minlength=len(windows)) / len(self.last_windows)
        weights[-1] += COVERED_WEIGHT
        ages = windows[:, None] - windows  # of each snapshot, for a source whose last value is in the row's
        densities = np.where(ages == 0, LAST_VALUE_WEIGHT, ages > 0) / (np.abs(ages) + UNIFORM_WINDOWS)
        return int(((windows[2:] - windows[:-2]) * (weights @ densities)[1:-1]).argmin()) + 1
