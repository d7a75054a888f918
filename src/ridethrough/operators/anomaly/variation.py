"""Estimates the ordinary variation of each input's sum, for exactly the series that one window covers."""

from typing import NamedTuple

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray
from ridethrough.operators.anomaly.quantization import MIN_VALUE_DEVIATION
from ridethrough.operators.anomaly.series import LEVEL, RAMP, STEP, Array, InputGroups, Series, stack_by_residual

FIT_ERRORS = stack_by_residual(0.5, 5.0, 4.5)  # a line through n windows adds about this / n to each variance
# In standard errors. Below it, an input counts as having independent series, or no trend.
SIGNIFICANCE = 3.0
# These widen a deviation that was estimated from few independent samples, as Student's t does.
UNCERTAINTY_FACTORS, INITIAL_SAMPLE_COUNT = stack_by_residual(4.0, 2.0, 1.0), 12.0
# The level residual of a signal with a longer correlation time, in windows, has not shown its whole range yet.
WHITE_CORRELATION_TIME, WANDER_FACTOR = 1.5, 40.0
CORRELATION_TIME_ERROR = 9.0  # n samples of white noise rarely give an estimate above 1 + this / n
UNSEEN_WANDER_WINDOWS = 7.5  # in so few, any signal can look like white noise
MAX_CORRELATION_TIME = 10.0  # of the ramp residual, however smooth the signal is
CANCELLATION_UNCERTAINTY = 8.0  # of the logarithm of a correlation factor from one sample
# A trend that was fitted to few windows may be a step that ends. So this share of its effect counts as a deviation.
YOUNG_TREND_SHARE, YOUNG_TREND_WINDOWS = 0.93, 40
# A baseline is *mature* with this many windows and independent samples. It then finds 95% of the six-sigma steps.
MATURE_WINDOW_COUNT, MATURE_FREEDOM = 25, 54
# Wander can look like white noise for a long time. Below so many samples, that which a correlated
# input shares would alert, so its ramp and level deviations are widened.
GRADUAL_SAMPLE_COUNT, GRADUAL_WIDENING = 250, 0.6


class Variation(NamedTuple):
    """The first two fields are by residual, metric and input, and the others by metric and input."""

    deviations: FloatArray
    fit_factors: FloatArray  # by which the fitted line's error increases each variance
    correlation_factors: FloatArray  # of the step residual, significant or not
    jump_deviations: FloatArray  # of the level residual, without the widening for few samples
    is_white: BoolArray  # no sign of wander, so a reported step does not fade
    is_mature: BoolArray
    trend_weights: FloatArray  # about 0 without a significant trend, and otherwise about 1
    level_offsets: FloatArray  # remove an insignificant trend from the level residual
    # A change over n windows has at most `gap_ratios + gap_growths * n**2` times the variance of one window's change.
    gap_ratios: FloatArray
    gap_growths: FloatArray


def _weigh_evidence(estimates: FloatArray, error_variances: FloatArray) -> FloatArray:
    weights: FloatArray = 1 - 1 / (1 + np.minimum(estimates**2 / (SIGNIFICANCE**2 * error_variances), 1e6) ** 3)
    return weights


def estimate_variation(series: Series, groups: InputGroups, mask: Array, fit_counts: Array) -> Variation:
    """`mask` is 1 for the included series, and otherwise 0. `fit_counts` are the windows behind their trends."""
    counts = np.maximum(groups.sum_rows(mask), 1)
    sample_counts = np.maximum(groups.sum_rows(mask * series.sample_count) / counts, 1)
    variances = groups.sum_rows(mask * series.variances) + MIN_VALUE_DEVIATION**2
    is_constant = variances[STEP] == MIN_VALUE_DEVIATION**2  # so it has no uncertain variance
    # The *correlation factor* is 1 for independent series, and their number for identical ones. The covariances include
    # the absent series, so for positive correlations this is an upper bound.
    factors = (groups.sum_rows(mask * series.covariances) / variances).clip(1e-4, counts)
    step_factors = factors[STEP]
    correlations = _weigh_evidence(factors - 1, (1 + groups.row_counts / counts) / sample_counts)
    correlation = correlations.max(axis=0)
    # Series that cancel each other may no longer do so once one is absent.
    cancelled = np.minimum(factors * np.exp(CANCELLATION_UNCERTAINTY / np.sqrt(sample_counts)), 1)
    factors = np.where(factors > 1, 1 + correlation * (factors - 1), np.where(counts < groups.row_counts, 1, cancelled))
    variances *= factors
    variances[RAMP] = np.maximum(variances[RAMP], variances[STEP] / 2)  # as for white noise

    fit_errors = groups.sum_rows(mask / fit_counts) / counts + 1e-9
    fit_factors = 1 + FIT_ERRORS * fit_errors
    # How far the trend line ends from the mean of its windows. Without a trend, that mean predicts better.
    rises = groups.sum_rows(mask * series.trend * fit_counts) / 2
    trend_weights = _weigh_evidence(rises, 3 * fit_errors * variances[LEVEL])
    predicted = variances * fit_factors
    predicted[LEVEL] -= variances[LEVEL] * (FIT_ERRORS[LEVEL] - 1) * (1 - trend_weights) * fit_errors

    times = np.maximum(2 * variances / variances[STEP], 1.0)
    freedom = sample_counts / np.maximum(1 - 1 / factors, 1 / counts)
    widening = 1 + UNCERTAINTY_FACTORS * np.minimum(times, MAX_CORRELATION_TIME) / freedom
    widening += (INITIAL_SAMPLE_COUNT / freedom) ** 3
    widening[LEVEL] += (UNSEEN_WANDER_WINDOWS / sample_counts) ** 5
    widening[LEVEL] += WANDER_FACTOR * np.maximum(times[LEVEL] - WHITE_CORRELATION_TIME, 0) / sample_counts
    # A ramp in progress makes the other residuals look correlated.
    widening[RAMP:] *= 1 + GRADUAL_WIDENING * correlations[STEP] * (1 - sample_counts / GRADUAL_SAMPLE_COUNT).clip(0)
    youth = np.maximum(1 - 1 / (fit_errors * YOUNG_TREND_WINDOWS), 0)
    min_deviations = YOUNG_TREND_SHARE * youth * trend_weights * np.abs(rises)
    white_times = np.maximum(WHITE_CORRELATION_TIME, 1 + CORRELATION_TIME_ERROR / freedom[LEVEL])
    jump_widening = 1 + WANDER_FACTOR * np.maximum(times[LEVEL] - white_times, 0) / sample_counts
    return Variation(
        deviations=np.maximum(np.sqrt(predicted) * widening, min_deviations),
        jump_deviations=np.maximum(np.sqrt(predicted[LEVEL]) * jump_widening, min_deviations),
        is_white=jump_widening == 1,
        is_mature=is_constant | ((fit_errors <= 1 / MATURE_WINDOW_COUNT) & (freedom[STEP] >= MATURE_FREEDOM)),
        fit_factors=fit_factors,
        correlation_factors=step_factors,
        trend_weights=trend_weights,
        level_offsets=(1 - trend_weights) * rises,
        gap_ratios=np.maximum(times[LEVEL] * widening[STEP] / WHITE_CORRELATION_TIME, 1) ** 2,
        gap_growths=6 * times[LEVEL] ** 2 * fit_errors**3 * trend_weights,
    )
