"""Collects the first changes of each series, and fits its model to them without their outliers."""

import numpy as np

from ridethrough.model.arrays import BoolArray
from ridethrough.operators.anomaly.series import STEP, Array, InputGroups, Selection, Series

OUTLIER_FACTOR = 10.0  # a change above this multiple of the typical one is ignored
SUM_OUTLIER_FACTOR = 3.0  # the sum of an input's changes is limited to this multiple
MAX_VARIANCE_RATIO = 6.0  # a repeated warm-up keeps the old variances if they explain its windows within this factor


def learn_warmup(series: Series, groups: InputGroups, changes: Array, is_learned: BoolArray, fit_windows: int) -> None:
    """`series.window_count` already includes the window of `changes`."""
    rows = groups.select_series(is_learned).rows
    series.warmup_changes[series.window_count[rows] - 2, *rows] = changes[rows]
    if (is_ready := is_learned & (series.window_count == fit_windows)).any():
        _fit_models(series, groups.select_series(is_ready), fit_windows - 1)


def _fit_models(series: Series, selection: Selection, count: int) -> None:
    rows, groups = selection.rows, InputGroups(selection.inputs[0] << 32 | selection.inputs[1])
    changes = np.ascontiguousarray(series.warmup_changes[:count, *rows])
    medians = _find_quantile(changes, 1 / 2)
    changes -= medians
    changes *= np.abs(changes) <= OUTLIER_FACTOR * _find_quantile(np.abs(changes), 2 / 3)
    times = np.arange(count + 1, dtype=changes.dtype)[:, None] - count / 2
    errors = np.pad(changes, ((1, 0), (0, 0))).cumsum(axis=0)
    trends = (errors * times).sum(axis=0) / (times**2).sum()
    errors -= errors.mean(axis=0) + trends * times
    changes -= trends
    series.trend[rows], series.residuals[:, *rows] = medians + trends, errors[-1]

    step_variances, level_variances = (changes**2).mean(axis=0), (errors**2).sum(axis=0) / (count - 1)
    sums = groups.sum_rows(changes)
    squared_sums = np.minimum(sums**2, SUM_OUTLIER_FACTOR**2 * _find_quantile(sums**2, 2 / 3)).mean(axis=0)
    factors = groups.expand_inputs(squared_sums / np.maximum(groups.sum_rows(step_variances), 1e-300))
    old_variances, rounding = series.variances[STEP][rows], series.min_change[rows] ** 2
    is_new = (series.sample_count[rows] == 0) | (step_variances > MAX_VARIANCE_RATIO * old_variances + rounding)
    # A rounded signal is often constant throughout a warm-up, which then says nothing about its variance.
    is_new |= (old_variances > MAX_VARIANCE_RATIO**3 * step_variances + rounding) & (step_variances > 0)
    rows = rows[0][is_new], rows[1][is_new]
    variances = np.stack([step_variances, step_variances, level_variances])[:, is_new]
    series.variances[:, *rows], series.covariances[:, *rows] = variances, variances * factors[is_new]
    series.sample_count[rows] = count - 1


def _find_quantile(values: Array, share: float) -> Array:
    """Use an odd-even transposition sort, which is several times faster than `np.sort` on so short an axis."""
    values = values.copy()
    for index in range(len(values)):
        lower, upper = values[index % 2 : -1 : 2], values[index % 2 + 1 :: 2]
        lower[:], upper[:] = np.minimum(lower, upper), np.maximum(lower, upper)
    quantiles: Array = values[int(share * len(values))]
    return quantiles
