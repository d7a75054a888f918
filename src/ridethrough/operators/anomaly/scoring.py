"""Scores one window of some metrics, and learns it.

A series has three *residuals*: its changes, less its trend, summed with different memories. The last change finds steps
in any signal, the recent changes find ramps, and the distance from the trend line finds small steps in white noise.
A score is the sum of one residual over an input's covered series, in standard deviations of that sum for exactly those
series. A change in coverage therefore moves neither side of the comparison.
"""

from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray
from ridethrough.operators.anomaly.quantization import compute_min_deviations, learn_resolutions
from ridethrough.operators.anomaly.series import (
    LEVEL,
    MAX_FLOAT32_CHANGE,
    RAMP,
    RETENTION_WINDOWS,
    STEP,
    Array,
    InputGroups,
    Series,
    stack_by_residual,
)
from ridethrough.operators.anomaly.variation import estimate_variation
from ridethrough.operators.anomaly.warmup import learn_warmup

RELEARN_WINDOWS = 30  # a series that was absent or deviating for this long warms up again
# Before a baseline is mature, a lasting shift below this multiple of the threshold is more often wander than an event.
DOUBTFUL_SCORE_RATIO, DOUBTFUL_RELEARN_WINDOWS = 3.0, 4
VARIANCE_WINDOWS = 1024  # the weight of a sample falls about linearly to 0 over this many
TREND_WINDOWS = 256
RAMP_RETENTION, DISCARD_RETENTION = 0.82, 0.97  # per window
MAX_WINDOW_COUNT = 2**30
# The step and ramp residuals need to find only larger deviations, so they get less of the false alert budget.
SCORE_WEIGHTS = stack_by_residual(0.82, 0.87, 1.0)
# In standard deviations. A sum above the limit is learned as the replacement, or a missed event would hide the next.
SAMPLE_LIMITS, SAMPLE_REPLACEMENTS = stack_by_residual(4.0, 2.4, 3.2), stack_by_residual(3.5, 1.0, 1.0)
MIN_MISSED_JUMP_SCORE = 2.5  # above it, those limits apply without the widening of a young baseline
ROUNDING_WEIGHTS = stack_by_residual(0.0, 1.0, 0.7)  # sums of rounded values have heavier tails than Gaussian ones
ORDINARY_RANGE, JUMP_START_RANGE = 2.0, 1.0  # in standard deviations from the trend line
# Noise reaches this score. Omitting such windows from the variances, at a lower threshold, would shrink them.
MAX_NOISE_SCORE = 4.0


class InputHistory(NamedTuple):
    """The state by metric and input."""

    deviation_counts: FloatArray  # the excess of deviating windows over learned ones
    discarded_changes: FloatArray  # a leaky sum of what was not learned of the changes across gaps


def _wrap_angles(values: Array, is_angle: BoolArray) -> None:
    if is_angle.any():
        values[is_angle] -= 2 * np.pi * np.rint(values[is_angle] / (2 * np.pi))


def _add_rounding(deviations: FloatArray, independent: FloatArray, correlated: FloatArray) -> FloatArray:
    """`correlated` is only a lower limit, because a correct variance already includes it."""
    return np.maximum(np.hypot(deviations, ROUNDING_WEIGHTS * independent), np.maximum(independent, correlated))


class ScoredWindow:
    """`values` is by metric and row, with NaN where absent. `elapsed` counts the windows since the last learned one."""

    def __init__(
        self,
        series: Series,
        groups: InputGroups,
        values: FloatArray,
        is_angle: BoolArray,
        elapsed: int,
        fit_windows: int,
        history: InputHistory,
    ) -> None:
        self._series, self._groups, self._values, self._fit_windows = series, groups, values, fit_windows
        self._dtype, self._ages = series.trend.dtype, np.minimum(series.age + elapsed, RETENTION_WINDOWS)
        self.window_counts = series.window_count * (self._ages <= RELEARN_WINDOWS)
        self.has_value = ~np.isnan(values)
        self.is_scored = self.has_value & (self.window_counts >= fit_windows)
        self._mask = self.is_scored.astype(self._dtype)
        self._fit_counts = np.minimum(self.window_counts + 1, TREND_WINDOWS).astype(self._dtype)
        changes = values - series.value
        _wrap_angles(changes, is_angle)
        limit = MAX_FLOAT32_CHANGE if self._dtype == np.float32 else np.inf
        self._changes = changes.clip(-limit, limit, out=changes).astype(self._dtype)
        np.copyto(self._changes, 0, where=~self.has_value)
        self._variation = estimate_variation(series, groups, self._mask, self._fit_counts)
        self._history, self._discarded_changes = history, np.zeros_like(history.discarded_changes)
        self._compute_residuals(is_angle)
        rounding = self._compute_rounding()
        self._deviations = _add_rounding(self._variation.deviations, *rounding)
        self._jump_deviations = _add_rounding(self._variation.jump_deviations, *rounding)[LEVEL]
        self.scores, self.is_mature = self._compute_scores(), self._variation.is_mature

    def _compute_residuals(self, is_angle: BoolArray) -> None:
        series, variation = self._series, self._variation
        residuals = self._residuals = np.empty((3, *self._changes.shape), self._dtype)
        _wrap_angles(np.subtract(self._changes, series.trend, out=residuals[STEP]), is_angle)
        if (is_stale := self.is_scored & (self._ages > 1)).any():
            # A change over several windows is scaled to the variance of one window's, as if there had been no gap.
            rows, inputs = self._groups.select_series(is_stale)
            ages = self._ages[rows]
            extrapolations = (ages - 1) * variation.trend_weights[inputs] * series.trend[rows]
            changes = self._changes[rows] - series.trend[rows] - extrapolations
            _wrap_angles(changes, is_angle[rows[0]])
            changes += self._compute_refuted_shares(inputs, changes, extrapolations)[inputs] * extrapolations
            ratios = np.minimum(ages**2, variation.gap_ratios[inputs] + variation.gap_growths[inputs] * ages**2)
            residuals[STEP][rows] = scaled = changes / np.sqrt(ratios)
            np.add.at(self._discarded_changes, inputs, changes - scaled)
        np.add(series.residuals, residuals[STEP], out=residuals[RAMP:])
        np.copyto(residuals[RAMP], residuals[STEP], where=is_stale)
        residuals *= self._mask
        self._sums = self._groups.sum_rows(residuals)

    def _compute_refuted_shares(
        self, inputs: tuple[IntArray, IntArray], changes: Array, extrapolations: Array
    ) -> FloatArray:
        """Return, by metric and input, the share of the trends' `extrapolations` across a gap that did not occur.

        An immature baseline's trend may be a step that has ended, so the share that leaves the smallest change counts.
        A change within one deviation refutes nothing: removing noise of only one sign would bias a real trend.
        """
        change_sums, extrapolation_sums = np.zeros((2, *self._discarded_changes.shape))
        np.add.at(change_sums, inputs, changes)
        np.add.at(extrapolation_sums, inputs, extrapolations)
        is_refutable = ~self._variation.is_mature & (np.abs(change_sums) > self._variation.deviations[STEP])
        is_refutable &= change_sums * np.sign(extrapolation_sums) < 0
        sizes = np.abs(extrapolation_sums)
        shares: FloatArray = np.minimum(np.abs(change_sums), sizes) / np.where(is_refutable, sizes, np.inf)
        return shares

    def _compute_rounding(self) -> tuple[FloatArray, FloatArray]:
        """Rounding is considered only where it could matter."""
        deviations = self._variation.deviations.copy()
        deviations[LEVEL] = self._variation.jump_deviations
        if not (is_large := (np.abs(self._sums) > SAMPLE_LIMITS * deviations).max(axis=0)).any():
            return np.zeros_like(deviations), np.zeros_like(deviations)
        selection = self._groups.select_series(self._groups.expand_inputs(is_large) & self.is_scored)
        factors = self._variation.correlation_factors
        return compute_min_deviations(self._series, self._changes, self._residuals, selection, factors)

    def _compute_scores(self) -> FloatArray:
        sums, discarded = self._sums.copy(), self._history.discarded_changes
        sums[LEVEL] += self._variation.level_offsets
        # A discarded change may have been a shift or an excursion. The explanation with the smaller deviation counts.
        sums[LEVEL] += (-sums[LEVEL]).clip(np.minimum(discarded, 0), np.maximum(discarded, 0))
        # The return from an unreported excursion is no anomaly: a change starts within the ordinary range at most.
        limits = np.abs(sums[LEVEL]) + ORDINARY_RANGE * self._deviations[LEVEL]
        scores = SCORE_WEIGHTS * sums.clip(-limits, limits) / self._deviations
        # Widened deviations keep a young baseline from reporting slow wander, but must not hide an abrupt step.
        limits = np.abs(sums[STEP] + self._discarded_changes) + JUMP_START_RANGE * self._jump_deviations
        levels = sums[LEVEL] + self._discarded_changes * (
            self._variation.is_white & (self._history.deviation_counts > 0)
        )
        scores = np.concatenate([scores, [levels.clip(-limits, limits) / self._jump_deviations]])
        highest, lowest = scores.max(axis=0), scores.min(axis=0)
        extremes: FloatArray = np.where(highest > -lowest, highest, lowest)
        return extremes

    def learn_values(self, series: Series, threshold: float) -> InputHistory:
        """Update `series`, except where the score exceeds `threshold`, and return the inputs' new history.

        `series` is the scored one or a copy of it. A `ScoredWindow` can be learned only once.
        """
        self._series = series
        is_deviating = np.abs(self.scores) > threshold
        self._learn_series(is_deviating)
        counts = np.maximum(self._history.deviation_counts + 2 * is_deviating - 1, 0)
        is_doubtful = ~self.is_mature & (np.abs(self.scores) < DOUBTFUL_SCORE_RATIO * threshold)
        if (is_reset := counts >= np.where(is_doubtful, DOUBTFUL_RELEARN_WINDOWS, RELEARN_WINDOWS)).any():
            self._series.window_count[self._groups.expand_inputs(is_reset)] = counts[is_reset] = 0
        discarded = DISCARD_RETENTION * self._history.discarded_changes + ~is_deviating * self._discarded_changes
        return InputHistory(counts, discarded)

    def _learn_series(self, is_deviating: BoolArray) -> None:
        series, residuals = self._series, self._residuals
        is_learned, is_consecutive = self.has_value & ~self._groups.expand_inputs(is_deviating), self._ages == 1
        is_tracked = is_learned & self.is_scored
        learn_resolutions(series, self._changes, (self.window_counts > 0) & (is_learned | is_consecutive))
        is_noise = self.is_scored & self._groups.expand_inputs(np.abs(self.scores) <= MAX_NOISE_SCORE)
        self._learn_variances((is_tracked | is_noise) & is_consecutive)
        gains = is_tracked / (self._fit_counts * (self._fit_counts + 1))  # of a least-squares line
        series.trend[:] += 6 * gains * residuals[LEVEL]
        residuals[RAMP] *= RAMP_RETENTION
        residuals[LEVEL] *= 1 - (4 * self._fit_counts - 2) * gains
        np.copyto(series.residuals, residuals[RAMP:], where=is_tracked)
        np.copyto(series.value, self._values, where=is_learned)
        np.multiply(self._ages, ~is_learned, out=series.age)
        np.minimum(self.window_counts + is_learned, MAX_WINDOW_COUNT, out=series.window_count)
        if (is_warming_up := is_learned & ~self.is_scored).any():
            learn_warmup(series, self._groups, self._changes, is_warming_up, self._fit_windows)

    def _learn_variances(self, is_sample: BoolArray) -> None:
        series, groups, sizes = self._series, self._groups, np.abs(self._sums)
        is_jump = sizes[[STEP, LEVEL]].min(axis=0) > MIN_MISSED_JUMP_SCORE * self._jump_deviations
        deviations = self._deviations * np.where(is_jump, self._jump_deviations / self._deviations[LEVEL], 1)
        limits = SAMPLE_LIMITS * deviations
        series.sample_count[:] += is_sample & (series.sample_count < VARIANCE_WINDOWS)
        weights = is_sample / (series.sample_count.astype(self._dtype) / 2 + 1)
        replacements = SAMPLE_REPLACEMENTS * deviations
        # A level that was reached without a step is no missed event. Replacing it would keep a low variance low.
        np.copyto(replacements[LEVEL], limits[LEVEL], where=sizes[STEP] < deviations[STEP])
        scales = np.where(sizes > limits, replacements / np.maximum(sizes, limits), 1)
        scaled = groups.expand_inputs((scales**2 / self._variation.fit_factors).astype(self._dtype))
        scaled *= self._residuals
        products = groups.expand_inputs(self._sums.astype(self._dtype))
        products *= scaled
        scaled *= self._residuals
        for averages, samples in ((series.variances, scaled), (series.covariances, products)):
            samples -= averages
            samples *= weights
            averages += samples
