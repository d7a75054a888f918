"""Learns the resolution of each series, so that one quantization step or a rounding error is no anomaly."""

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray
from ridethrough.operators.anomaly.series import LEVEL, STEP, Array, Selection, Series

# A series' smallest change is its resolution. Until it has changed this often, a large one may be an event instead.
CONFIRMING_CHANGE_COUNT = 2
MAX_UNCONFIRMED_RESOLUTION = 0.01  # relative to the value
MAX_REPEATED_RESOLUTION = 0.1  # the same, for a second change of the first one's size
RESOLUTION_GROWTH = 2.0  # per larger change, because a value with fixed significant digits changes its resolution
MAX_RESOLUTION_DROP = 10.0  # a change that is this much smaller shows that the earlier ones were events
COARSE_VARIANCE_RATIO = 8.0  # of the squared resolution to the variance of a change
QUANTIZATION_STEP_SCORE, CORRELATED_STEP_SCORE, COHERENT_STEP_SCORE = 3.0, 2.6, 3.5
# On the excess of a correlation factor over 1. The second is for series whose levels have the same phase.
ROUNDED_CORRELATION_GAIN, COHERENT_CORRELATION_GAIN = 1.1, 12.0
# The least deviations, relative to the value and to the trend, which has single precision.
MIN_VALUE_DEVIATION, MIN_TREND_DEVIATION = 1e-9, 1e-5
_ROUNDING_ERROR = 1e-12  # relative, of a mean


def learn_resolutions(series: Series, changes: Array, is_sample: BoolArray) -> None:
    sizes = np.abs(changes)
    has_changed = is_sample & (sizes > _ROUNDING_ERROR * np.abs(series.value))
    np.copyto(series.min_change, sizes, where=series.change_count == 0)
    np.copyto(series.min_change, np.minimum(RESOLUTION_GROWTH * series.min_change, sizes), where=has_changed)
    series.change_count[:] += has_changed & (series.change_count < CONFIRMING_CHANGE_COUNT)


def compute_min_deviations(
    series: Series, changes: Array, residuals: Array, selection: Selection, correlation_factors: FloatArray
) -> tuple[FloatArray, FloatArray]:
    """Return the deviations that independent and correlated rounding explain, by residual, metric and input."""
    rows, shape = selection.rows, correlation_factors.shape
    values, trends, sizes = (np.abs(item[rows], dtype=np.float64) for item in (series.value, series.trend, changes))
    change_counts = series.change_count[rows]
    min_changes = np.where(change_counts > 0, series.min_change[rows], np.inf)
    resolutions = np.minimum(min_changes, np.where(sizes > _ROUNDING_ERROR * values, sizes, np.inf))
    is_valid = (change_counts >= CONFIRMING_CHANGE_COUNT) & (MAX_RESOLUTION_DROP * resolutions > min_changes)
    is_repeated = np.abs(sizes - min_changes) < 1e-3 * sizes
    is_valid |= resolutions <= np.where(is_repeated, MAX_REPEATED_RESOLUTION, MAX_UNCONFIRMED_RESOLUTION) * values
    resolutions[~is_valid | (2 * trends >= resolutions)] = 0  # in the second case, that change is the trend
    resolutions[resolutions**2 < series.variances[STEP][rows]] = 0  # the variance explains it
    # Series whose variation is below their resolution may take one step together.
    is_coarse = resolutions**2 > COARSE_VARIANCE_RATIO * series.variances[STEP][rows]
    steps = np.minimum(resolutions, np.abs(residuals[:, *rows]))
    inputs = np.ravel_multi_index(selection.inputs, shape)

    def sum_series(terms: Array) -> FloatArray:
        return np.reshape([np.bincount(inputs, row, shape[0] * shape[1]) for row in terms], (-1, *shape))

    squared_steps = sum_series(steps**2)
    quantization = np.maximum(np.sqrt(squared_steps), sum_series(steps * is_coarse)) / QUANTIZATION_STEP_SCORE
    precision = sum_series((MIN_VALUE_DEVIATION * values + MIN_TREND_DEVIATION * trends)[None])
    # A level's *phase* is its position between two rounded values. Series with equal phases cross a boundary together.
    is_rounded = resolutions > 0
    phases = 2 * np.pi * residuals[LEVEL][rows] / np.where(is_rounded, resolutions, np.inf)
    counts, cosines, sines = sum_series(is_rounded * np.stack([np.ones_like(phases), np.cos(phases), np.sin(phases)]))
    coherences = np.maximum(cosines**2 + sines**2 - counts, 0) / np.maximum(counts * (counts - 1), 1)
    excess_factors, step_sums = np.maximum(correlation_factors - 1, 0), sum_series(steps)  # rounding hides a part
    correlated, coherent = (
        np.sqrt((1 + gains * excess_factors) * squared_steps) / CORRELATED_STEP_SCORE
        for gains in (ROUNDED_CORRELATION_GAIN, COHERENT_CORRELATION_GAIN * coherences**2)
    )
    correlated = np.maximum(
        np.minimum(correlated, step_sums / CORRELATED_STEP_SCORE), np.minimum(coherent, step_sums / COHERENT_STEP_SCORE)
    )
    return np.maximum(quantization, precision), correlated
