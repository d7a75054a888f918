"""The state of an `anomaly` operator. It is processed in blocks of metrics."""

import copy
from collections.abc import Iterable, Iterator
from typing import BinaryIO, NamedTuple

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray
from ridethrough.operators.anomaly.scoring import InputHistory, ScoredWindow
from ridethrough.operators.anomaly.series import FIT_WINDOWS, RETENTION_WINDOWS, SOURCE_BITS, SeriesTable

DEFAULT_WARMUP_WINDOWS = 10
MIN_WARMUP_WINDOWS = 4  # a trend and a variance need this many
# Omitting this share of the sources lowers a six-sigma step to 5.94. In a large input, some source is always returning.
MAX_UNSCORED_SHARE = 0.02
BLOCK_SERIES_COUNT = 24_000  # that are processed together, so that their arrays stay in the CPU's cache
MAX_RETAINED_SERIES_COUNT = 1_000_000  # whose scored window is kept until it is learned, at about 50 bytes each


class WindowMeans(NamedTuple):
    """The arguments of `Baseline.learn_window`."""

    window: int
    inputs: IntArray
    sources: IntArray
    means: FloatArray

    def is_equal(self, other: "WindowMeans") -> bool:
        """The means are compared by their bits, so that NaN equals itself."""
        arrays = (self.inputs, other.inputs), (self.sources, other.sources)
        return self.window == other.window and all(
            first is second or np.array_equal(first.view(np.int64), second.view(np.int64))
            for first, second in (*arrays, (self.means, other.means))
        )


class WindowScores(NamedTuple):
    scores: FloatArray  # signed, by input and metric: 0 without sources, NaN while most are warming up
    # By input and metric: over `MAX_UNSCORED_SHARE` of its covered sources are unscored, or its baseline is not mature.
    is_warming_up: BoolArray


class Baseline:
    """A window is three arrays with one row per covered source of an input: input index, source index and means.

    The mean of a metric that a source does not have is NaN.
    """

    def __init__(self, input_count: int, is_angle: BoolArray, threshold: float, warmup_windows: int | None) -> None:
        """With a `warmup_windows` of None, scores begin at DEFAULT_WARMUP_WINDOWS and the warm-up ends at maturity."""
        self._is_angle, self._threshold = is_angle, threshold
        self._warmup_windows = max(warmup_windows or DEFAULT_WARMUP_WINDOWS, MIN_WARMUP_WINDOWS)
        self._awaits_maturity = warmup_windows is None
        self._table = SeriesTable(len(is_angle))
        self.last_window = 0
        self._inputs = np.zeros((len(InputHistory._fields), len(is_angle), input_count))
        self._last_scored: tuple[WindowMeans, list[tuple[slice, ScoredWindow]]] | None = None

    def write_state(self, file: BinaryIO) -> None:
        np.save(file, self.last_window)
        np.save(file, self._inputs)
        self._table.write_state(file)

    def read_state(self, file: BinaryIO, input_map: IntArray, source_map: IntArray, metric_map: IntArray) -> None:
        """Replace the state. Each map gives the new index of an index in `file`, or -1 if it has none."""
        self.last_window, self._last_scored = int(np.load(file, allow_pickle=False)), None
        metrics, inputs = np.ix_(metric_map >= 0, input_map >= 0)
        self._inputs[:] = 0
        self._inputs[:, metric_map[metrics], input_map[inputs]] = np.load(file, allow_pickle=False)[:, metrics, inputs]
        self._table.read_state(file, input_map, source_map, metric_map)

    def list_sources(self) -> list[int]:
        return sorted(set((self._table.keys % (1 << SOURCE_BITS)).tolist()))

    def create_successor(self) -> "Baseline":
        """Return a copy, which takes over the last scored window."""
        successor, self._last_scored = copy.copy(self), None
        successor._table, successor._inputs = self._table.copy_rows(), self._inputs.copy()
        return successor

    def compute_scores(self, window: int, inputs: IntArray, sources: IntArray, means: FloatArray) -> WindowScores:
        """The arrays must not be modified afterward, because `learn_window` reuses the scores of an equal window."""
        values, unknown = self._table.arrange_means(inputs << SOURCE_BITS | sources, means)
        groups, (scores, counts, warm_counts) = self._table.groups, np.zeros((3, *self._inputs.shape[1:]))
        if len(unknown):
            np.add.at(counts.T, inputs[unknown], 1.0 - np.isnan(means[unknown]))
        blocks, self._last_scored, is_immature = [], None, np.zeros(scores.shape, np.bool_)
        for metrics, scored in self._score_blocks(window, values):
            is_warm = scored.has_value & (scored.window_counts >= self._warmup_windows)
            counts[metrics, groups.indices] += groups.sum_rows(scored.has_value)
            warm_counts[metrics, groups.indices] = groups.sum_rows(is_warm)
            scores[metrics, groups.indices] = scored.scores
            is_immature[metrics, groups.indices] = ~scored.is_mature & self._awaits_maturity
            if values.size <= MAX_RETAINED_SERIES_COUNT:
                blocks.append((metrics, scored))
        if blocks:
            self._last_scored = WindowMeans(window, inputs, sources, means), blocks
        is_warming_up = (counts - warm_counts > MAX_UNSCORED_SHARE * counts) | (is_immature & (counts > 0))
        return WindowScores(np.where(2 * warm_counts < counts, np.nan, scores).T, is_warming_up.T)

    def learn_window(self, window: int, inputs: IntArray, sources: IntArray, means: FloatArray) -> None:
        """Add a window to the baseline, except where it deviates. Windows must increase."""
        keys, table, last_scored = inputs << SOURCE_BITS | sources, self._table, self._last_scored
        self._last_scored = None
        blocks: Iterable[tuple[slice, ScoredWindow]]
        is_resized = table.prepare_rows(keys, means)
        if last_scored and not is_resized and last_scored[0].is_equal(WindowMeans(window, inputs, sources, means)):
            blocks = last_scored[1]
        else:
            blocks = self._score_blocks(window, table.arrange_means(keys, means)[0])
        for metrics, scored in blocks:
            history = scored.learn_values(table.series.select_metrics(metrics), self._threshold)
            self._inputs[:, metrics, table.groups.indices] = history
        self.last_window = window

    def _score_blocks(self, window: int, values: FloatArray) -> Iterator[tuple[slice, ScoredWindow]]:
        table, fit_windows = self._table, min(self._warmup_windows, FIT_WINDOWS)
        if not len(table.keys):
            return
        elapsed = min(max(window - self.last_window, 1), RETENTION_WINDOWS)
        step = BLOCK_SERIES_COUNT // len(table.keys) + 1
        for start in range(0, len(values), step):
            metrics = slice(start, start + step)
            series, is_angle = table.series.select_metrics(metrics), self._is_angle[metrics]
            history = InputHistory(*self._inputs[:, metrics, table.groups.indices])
            yield metrics, ScoredWindow(series, table.groups, values[metrics], is_angle, elapsed, fit_windows, history)
