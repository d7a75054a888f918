"""Predicts the missing sources from their own snapshots.

Among the covered sources, the present value is regressed on the snapshots. The same coefficients then apply to each
missing source's snapshots up to its last value. With one snapshot that is its last value times the common change; with
more, each source follows the covered sources that have behaved like it. One Cholesky factor of the second moments holds
the regression for every prefix of the snapshots. No prediction uses the predictions of the same outage.
"""

import numpy as np

from ridethrough.model.arrays import FloatArray, IntArray
from ridethrough.operators.analytics.estimate.history import History

MAX_SAMPLE_SIZE = 4096  # of the covered sources, for the moments
FOLD_COUNT = 5  # of consecutive sources, so that one is about as large as a power domain
PRIOR_SOURCE_COUNT = 8  # the weight of the prior moments
MIN_SCALE_SHARE = 0.1  # of the typical magnitude, which is added to each source's own
MIN_SCALE = 1e-30
SPIKE_FACTOR = 32.0  # of a source's largest snapshot over the mean of its others, above which it is ignored
MAX_SCALED_VALUE = 8.0  # bounds the influence of a wrong reading
PRECISION = 1e-6  # relative; above the rounding error of a snapshot
# Variances of a random walk of the missing sources, relative to the covered sources' deviations from their common path.
DRIFT_RATIOS = np.array([0, 0.3, 10, 1000])
RETURNING_DRIFT_RATIO = 10.0  # is added if no covered source is in the last snapshot
DRIFT_EVIDENCE = 12.0  # in twice the log-likelihood, which any drift must gain
_GOLDEN_RATIO = (5**0.5 - 1) / 2


def _sample_sources(sources: IntArray) -> IntArray:
    """Take one source of each stride, at offsets that follow no period of the source list."""
    if len(sources) <= MAX_SAMPLE_SIZE:
        return sources
    strides = np.arange(MAX_SAMPLE_SIZE)
    return sources.take(((strides + strides * _GOLDEN_RATIO % 1) * (len(sources) / MAX_SAMPLE_SIZE)).astype(np.int64))


def _build_prior(moments: FloatArray) -> tuple[FloatArray, float]:
    """Return the moments of a Markov chain that matches the deviations from the common path, and their variance."""
    path = np.linalg.eigh(moments)[1][:, -1]
    deviations = moments - np.outer(path, path) * (path @ moments @ path)
    sizes = np.sqrt(np.maximum(deviations.diagonal(), 0) + PRECISION**2)
    distances = np.append(0, np.log((deviations.diagonal(1) / sizes[1:] / sizes[:-1]).clip(1e-3, 1)).cumsum())
    return np.outer(sizes, sizes) * np.exp(-np.abs(distances[:, None] - distances)), float(np.mean(sizes**2))


class Regression:
    """`covered` and `missing` are ascending, not empty, and have only sources that `history` has seen."""

    def __init__(self, history: History, values: FloatArray, covered: IntArray, missing: IntArray) -> None:
        self.history, self.values, self.covered, self.missing = history, values, covered, missing
        sample = _sample_sources(covered)
        magnitudes = history.magnitudes[sample]
        typical = np.median(magnitudes[magnitudes > 0]) if magnitudes.any() else history.magnitudes.max() or 1.0
        self.min_scale = max(MIN_SCALE_SHARE * typical, MIN_SCALE)
        self.scales = history.magnitudes + self.min_scale
        table = history.read_sources(sample, len(history.rows) + 1)
        table[-1] = values[sample]
        table /= np.maximum(self.scales[sample], np.maximum(table.max(axis=0), -table.min(axis=0)) / MAX_SCALED_VALUE)
        bounds = np.linspace(0, len(sample), min(FOLD_COUNT, len(sample)) + 1).astype(np.int64)
        self.fold_starts = sample[bounds[:-1]]
        self.fold_moments = np.array([part @ part.T for part in np.split(table, bounds[1:-1], axis=1)]) / len(sample)

        last_windows = history.last_windows[missing]
        # The snapshots up to each last value. If its own snapshot is gone, the next one has a prediction from it.
        self.known_counts = np.maximum(history.windows.searchsorted(last_windows, "right"), 1)
        self._used_counts = history.windows.searchsorted(last_windows) + 1
        self._snapshots = history.read_sources(missing, self._used_counts.max())
        self._remove_spikes()
        self.typical_count = int(np.median(self.known_counts))
        self.totals = self._snapshots[: self.typical_count].sum(axis=1)  # of the missing sources, by snapshot

        moments = self.fold_moments.sum(axis=0)
        prior, variance = _build_prior(moments)
        steps = np.arange(len(moments))
        walk = np.minimum(steps[:, None], steps) + 1.0
        # The constant makes each source keep its last value if the covered ones are all 0.
        prior = prior * PRIOR_SOURCE_COUNT / len(sample) + PRECISION**2 * walk + PRECISION
        # The last snapshots of a returning source are predictions, which show nothing of how real values vary.
        returning_share = np.mean(history.last_windows[sample] < history.windows[-1])
        drifts = variance * (DRIFT_RATIOS + RETURNING_DRIFT_RATIO * returning_share**2)
        self._select_drift(moments, prior + np.multiply.outer(drifts, walk))

    def _remove_spikes(self) -> None:
        """One wrong reading in a missing source's snapshots would otherwise spoil its whole outage."""
        sizes = np.abs(self._snapshots)
        peaks = sizes.max(axis=0)
        limits = SPIKE_FACTOR * ((sizes.sum(axis=0) - peaks) / max(len(sizes) - 1, 1) + self.min_scale)
        columns = np.flatnonzero(peaks > limits)
        last_values = self._snapshots[self._used_counts[columns] - 1, columns]
        self._snapshots[sizes[:, columns].argmax(axis=0), columns] = last_values
        sources = self.missing[columns]
        self.scales[sources] = np.minimum(self.scales[sources], limits[columns] + np.abs(last_values))

    def _select_drift(self, moments: FloatArray, candidates: FloatArray) -> None:
        """Keep the candidate that best explains the missing sources' own total, which may have stepped lately."""
        count, factors = self.typical_count, np.linalg.cholesky(moments + candidates)
        totals = self.totals[:, None] / self.scales[self.missing].sum()
        innovations = np.linalg.solve(factors[:, :count, :count], totals)[:, 1:, 0]
        costs = (count - 1) * np.log((innovations**2).sum(axis=1) + 1e-300)
        costs += 2 * np.log(factors.diagonal(axis1=1, axis2=2)[:, 1:count]).sum(axis=1)
        best = (costs + DRIFT_EVIDENCE * (DRIFT_RATIOS > 0)).argmin()
        self.prior, self.factor = candidates[best], factors[best]

    def predict_values(self) -> FloatArray:
        """Return the value of each missing source."""
        count, is_used = len(self._snapshots), np.bincount(self._used_counts - 1) > 0
        # Row k has the coefficients of the first k + 1 snapshots.
        coefficients = (self.factor[-1, :count, None] * np.tril(np.linalg.inv(self.factor[:count, :count]))).cumsum(0)
        rows = is_used.cumsum()[self._used_counts - 1] - 1
        predictions: FloatArray = (coefficients[is_used] @ self._snapshots)[rows, np.arange(len(rows))]
        return predictions
