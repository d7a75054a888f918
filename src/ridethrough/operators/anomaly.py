"""The `anomaly` kind: names the inputs whose mean deviates from their baseline.

The baseline of an input holds a level for each of its sources, and a window is compared only with the levels of the
sources that it covers. A change in coverage therefore moves neither side of the comparison.
"""

from collections.abc import Mapping

import msgspec
import numpy as np
from pyroaring import BitMap

from ridethrough.model.arrays import BoolArray, FloatArray, IndexArray, IntArray
from ridethrough.model.encoding import ENCODER, make_decoder
from ridethrough.model.layout import OperatorSpec
from ridethrough.model.summary import Summary
from ridethrough.operators.aggregate import merge_summaries

DEFAULT_THRESHOLD = 4.0  # the highest round value that finds 95% of six-sigma steps in their first window
DEFAULT_WARMUP_WINDOWS = 10
LEVEL_MEMORY_WINDOWS = 64  # time constants of the moving averages
VARIANCE_MEMORY_WINDOWS = 256
# A window above this share of the threshold is not learned: one missed step would inflate the variance and hide more.
LEARNING_THRESHOLD_SHARE = 0.75
RELEARN_WINDOWS = 30  # a deviation that lasts this long becomes the new baseline
MIN_RELATIVE_DEVIATION = 1e-9  # so that rounding noise on a constant signal is not an anomaly
_MAX_WINDOW_COUNT = 1 << 30  # of a source, which is stored in 32 bits


class Baseline(msgspec.Struct, array_like=True):
    """Moving averages for one input and metric. Variances are those of the one-window prediction error."""

    sources: IndexArray  # ascending
    levels: FloatArray
    variances: FloatArray
    window_counts: IndexArray
    input_variance: float = 0.0  # of the mean over sources; includes their correlation
    independent_variance: float = 0.0  # what `input_variance` would be for independent sources
    window_count: int = 0
    deviation_count: int = 0  # consecutive

    def find_rows(self, sources: IndexArray) -> IntArray:
        """Return the row of each of `sources`, adding rows for new ones."""
        rows = self.sources.searchsorted(sources)
        if rows.max() < len(self.sources) and (self.sources[rows] == sources).all():
            return rows
        new_sources = np.sort(np.setdiff1d(sources, self.sources, assume_unique=True))  # `unique` imports numpy.ma
        positions = self.sources.searchsorted(new_sources)
        self.sources = np.insert(self.sources, positions, new_sources)
        self.levels = np.insert(self.levels, positions, 0.0)
        self.variances = np.insert(self.variances, positions, 0.0)
        self.window_counts = np.insert(self.window_counts, positions, 0)
        return self.sources.searchsorted(sources)

    def compute_score(self, rows: IntArray, means: FloatArray, warmup_windows: int) -> float | None:
        """Return the signed deviation in standard deviations, or None if no covered source has a baseline."""
        is_warm = self.window_counts[rows] >= warmup_windows
        if not is_warm.any():
            return None
        rows, means = rows[is_warm], means[is_warm]
        levels = self.levels[rows]
        independent = self.variances[rows].sum() / len(rows) ** 2
        # Fewer or noisier sources than usual widen the expected deviation in proportion.
        scale = max(1.0, independent / self.independent_variance) if self.independent_variance else 1.0
        deviation = np.sqrt(max(self.input_variance * scale, independent))
        floor = MIN_RELATIVE_DEVIATION * (1.0 + np.abs(levels).max())
        return float((means - levels).mean() / max(deviation, floor))

    def update(self, rows: IntArray, means: FloatArray) -> None:
        counts = self.window_counts[rows]
        errors = means - self.levels[rows]
        self.levels[rows] += errors / np.minimum(counts + 1, LEVEL_MEMORY_WINDOWS)
        self.window_counts[rows] = np.minimum(counts + 1, _MAX_WINDOW_COUNT)
        has_level: BoolArray = counts > 0
        if not has_level.any():
            return
        rows, errors, counts = rows[has_level], errors[has_level], counts[has_level]
        errors *= np.sqrt(counts / (counts + 1))  # removes the error of a level that averages few windows
        self.variances[rows] += (errors**2 - self.variances[rows]) / np.minimum(counts, VARIANCE_MEMORY_WINDOWS)
        self.window_count += 1
        weight = 1 / min(self.window_count, VARIANCE_MEMORY_WINDOWS)
        self.input_variance += weight * (float(errors.mean() ** 2) - self.input_variance)
        self.independent_variance += weight * (float((errors**2).mean()) / len(rows) - self.independent_variance)


def _create_baseline() -> Baseline:
    return Baseline(np.zeros(0, dtype=np.int32), np.zeros(0), np.zeros(0), np.zeros(0, dtype=np.int32))


_STATE_DECODER = make_decoder(dict[str, list[Baseline]])


class Classifier:
    """The baselines of one `anomaly` operator, by input name and metric. A leaf is its own single input."""

    def __init__(self, metric_count: int) -> None:
        self.window = -1  # the last window that the baselines include
        self.window_count = 0
        self._metric_count = metric_count
        self._baselines: dict[str, list[Baseline]] = {}
        # Several epochs and windows are scored alternately. The key is the input's name and the 64-bit SipHash of its
        # source means, because the means themselves would keep every superseded partial in memory.
        self._score_cache: dict[tuple[str, int], list[float | None]] = {}

    def encode_state(self) -> bytes:
        return ENCODER.encode(self._baselines)

    def restore_state(self, window: int, window_count: int, state: bytes) -> None:
        """Adopt `state` if it has learned more windows, even if this classifier has already learned a later one."""
        if window_count > self.window_count:
            self.window, self.window_count, self._baselines = window, window_count, _STATE_DECODER.decode(state)
            self._score_cache.clear()

    def classify_window(self, spec: OperatorSpec, inputs: Mapping[int, Summary], keep_source_means: bool) -> Summary:
        threshold = spec.parameters.get("threshold", DEFAULT_THRESHOLD)
        summaries = list(inputs.values())
        anomalies = {anomaly[:2]: anomaly for summary in summaries for anomaly in summary.anomalies}
        warming_up = any(summary.warming_up for summary in summaries)
        for operator, summary in inputs.items():
            for metric, score in enumerate(self._score_input(spec, operator, summary)):
                if score is None:
                    warming_up = True
                elif abs(score) > threshold:
                    anomalies[operator, metric] = (operator, metric, score)
        covered = BitMap.union(*[summary.covered for summary in summaries])
        measured = [summary for summary in summaries if summary.moments]
        merged = merge_summaries(measured, keep_source_means) if measured else None
        return Summary(
            covered,
            BitMap.union(*[summary.annotations for summary in summaries]),
            merged.moments if merged and len(merged.covered) == len(covered) else (),
            merged.source_means if merged else b"",
            tuple(sorted(anomalies.values(), key=lambda anomaly: -abs(anomaly[2]))),
            warming_up,
        )

    def learn_window(self, spec: OperatorSpec, inputs: Mapping[int, Summary], window: int) -> None:
        """Add a finished window to the baselines, except where it deviates. A window is learned at most once."""
        if window <= self.window:
            self._score_cache.clear()
            return
        self.window, self.window_count = window, self.window_count + 1
        threshold = LEARNING_THRESHOLD_SHARE * spec.parameters.get("threshold", DEFAULT_THRESHOLD)
        for operator, summary in inputs.items():
            scores = self._score_input(spec, operator, summary)
            sources, means = self._read_source_means(summary)
            baselines = self._get_baselines(spec, operator)
            for metric, score in enumerate(scores):
                baseline = baselines[metric]
                baseline.deviation_count = (
                    0 if score is None or abs(score) <= threshold else baseline.deviation_count + 1
                )
                if baseline.deviation_count >= RELEARN_WINDOWS:
                    baseline = baselines[metric] = _create_baseline()
                if not baseline.deviation_count:
                    baseline.update(baseline.find_rows(sources), means[:, metric])
        self._score_cache.clear()

    def _get_baselines(self, spec: OperatorSpec, operator: int) -> list[Baseline]:
        name = spec.input_names.get(operator, spec.name)
        if name not in self._baselines:
            self._baselines[name] = [_create_baseline() for _ in range(self._metric_count)]
        return self._baselines[name]

    def _read_source_means(self, summary: Summary) -> tuple[IndexArray, FloatArray]:
        rows = np.frombuffer(summary.source_means).reshape(-1, 1 + self._metric_count)
        return rows[:, 0].astype(np.int32), rows[:, 1:]

    def _score_input(self, spec: OperatorSpec, operator: int, summary: Summary) -> list[float | None]:
        if not summary.source_means:
            return []
        key = (spec.input_names.get(operator, spec.name), hash(summary.source_means))
        if key not in self._score_cache:
            warmup_windows = spec.parameters.get("warmup_windows", DEFAULT_WARMUP_WINDOWS)
            sources, means = self._read_source_means(summary)
            self._score_cache[key] = [
                baseline.compute_score(baseline.find_rows(sources), means[:, metric], warmup_windows)
                for metric, baseline in enumerate(self._get_baselines(spec, operator))
            ]
        return self._score_cache[key]
