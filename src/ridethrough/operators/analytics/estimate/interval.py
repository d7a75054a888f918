"""The 95% interval of a predicted total, from two tests of the regression on totals that are known.

The *placebo* test predicts the present total of covered sources, in the pattern of the missing ones. It misses what is
peculiar to the missing sources. The *backtest* predicts their own earlier totals. It misses what has changed since.
Each gives a *design effect*: the variance of such a total's error, over what independent errors would add up to.
"""

import numpy as np
from scipy.special import stdtrit

from ridethrough.model.arrays import FloatArray, find_run_starts
from ridethrough.operators.analytics.estimate.regression import FOLD_COUNT, PRECISION, Regression

QUANTILE = 0.975
PLACEBO_COUNT = 24
OVERLAP_GAIN = 1.5  # in degrees of freedom, of overlapping placebos over disjoint ones
BACKTEST_WEIGHT = 0.25  # of its excess over the placebo test
MAX_PLACEBO_SHARE = 0.8  # of the covered sources, in the finite population correction


def compute_half_width(regression: Regression) -> float:
    scales = regression.scales[regression.missing]
    variances = (regression.factor[-1, ::-1] ** 2).cumsum()[::-1]  # of a scaled value, by its count of known snapshots
    placebo, backtest = (run(regression, variances[regression.typical_count]) for run in (_run_placebos, _run_backtest))
    if placebo is None and backtest is None:
        return float(scales.sum())
    if placebo is None or backtest is None:
        effect = placebo or backtest or 0.0
    else:
        effect = placebo + BACKTEST_WEIGHT * max(backtest - placebo, 0)
    return float(np.sqrt(effect) * np.sqrt(scales**2 @ variances[regression.known_counts]) + PRECISION * scales.sum())


def _widen_effect(effect: float, degrees_of_freedom: float) -> float:
    """Return the squared half-width of an interval for the variance `effect`."""
    return float(effect * stdtrit(degrees_of_freedom, QUANTILE) ** 2)


def _run_backtest(regression: Regression, variance: float) -> float | None:
    """Test the principal components of the changes since the first snapshot, above all those of size `variance`."""
    if (count := regression.typical_count) < 2:
        return None
    factor, totals = regression.factor[:count, :count], regression.totals
    errors = totals[1:] - totals[0] * factor[1:, 0] / factor[0, 0]
    sizes, components = np.linalg.eigh(factor[1:, 1:] @ factor[1:, 1:].T)
    sizes = np.maximum(sizes, PRECISION**2 / 4)
    weights = sizes * variance / (sizes + variance) ** 2
    effects = (errors @ components) ** 2 / sizes / (regression.scales[regression.missing] ** 2).sum()
    degrees_of_freedom = min(weights.sum() ** 2 / (weights**2).sum(), len(regression.covered) + 1)
    return _widen_effect(np.average(effects, weights=weights), degrees_of_freedom)


def _compute_residuals(regression: Regression) -> FloatArray:
    """Return the error of each covered source, with the coefficients of the other folds, and 0 for any other source."""
    history, count, folds = regression.history, regression.typical_count, regression.fold_moments
    moments = folds.sum(axis=0) - folds + regression.prior
    coefficients = np.zeros((len(folds), len(history.rows)), history.snapshots.dtype)
    coefficients[:, history.rows[:count]] = np.linalg.solve(moments[:, :count, :count], moments[:, :count, -1:])[..., 0]
    parts = np.split(history.snapshots[: len(history.rows)], regression.fold_starts[1:], axis=1)
    predictions = np.concatenate([row @ part for row, part in zip(coefficients, parts, strict=True)])
    residuals = np.zeros(len(predictions))
    residuals[regression.covered] = (regression.values - predictions)[regression.covered]
    return residuals


def _run_placebos(regression: Regression, variance: float) -> float | None:
    covered, missing, source_count = regression.covered, regression.missing, len(regression.values)
    if len(covered) < 2:
        return None
    table = np.zeros((3, source_count + 1))
    table[0, 1:], table[2, covered + 1] = _compute_residuals(regression), 1
    table[1, 1:] = table[2, 1:] * regression.scales**2
    table.cumsum(axis=1, out=table)
    firsts = find_run_starts(missing - np.arange(len(missing)))
    lengths = np.diff(firsts, append=len(missing))
    shifts = np.unique(np.linspace(1, source_count - 1, PLACEBO_COUNT).astype(np.int64))[:, None]
    starts = (missing[firsts] + shifts) % source_count
    cycles, stops = np.divmod(starts + lengths, source_count)
    sums = (table.take(stops, axis=1) - table.take(starts, axis=1)).sum(axis=2) + table[:, -1:] * cycles.sum(axis=1)
    errors, squared_scales, counts = sums[:, sums[2] > 0]
    if not len(counts):
        return None
    squared_scales = np.maximum(squared_scales, counts * regression.min_scale**2)  # a huge one absorbs the later ones
    # The errors of all folds nearly cancel, so a placebo that spans several understates the variance.
    corrections = np.minimum((1 - np.minimum(counts / len(covered), MAX_PLACEBO_SHARE)) / (1 - 1 / FOLD_COUNT), 1)
    effect = np.average(errors**2 / squared_scales / corrections, weights=counts) / variance
    effect += max(effect - 1, 0) * (len(missing) * counts.sum() / (counts**2).sum() - 1)  # correlation grows with size
    disjoint_count = max(len(covered) * len(missing) / (lengths**2).sum(), FOLD_COUNT)
    return _widen_effect(effect, min(OVERLAP_GAIN * disjoint_count, len(counts), len(covered) - 1))
