"""Finds the unconfirmed readings that a result may contain. `fields` is one metric of a copy, by field and source."""

import numpy as np

from ridethrough.model.arrays import BoolArray, FloatArray, IntArray, expand_ranges
from ridethrough.model.data.result import Statistics
from ridethrough.testbed.history.ledger import COUNT, MAXIMUM, MINIMUM, SQUARED_DEVIATIONS, SUM

TOLERANCE = 1e-9  # relative, for the statistics that involve a division; the others must be equal
MAX_SEARCHED_READINGS = 36
MAX_SUBSETS = 4096


def find_subsets(values: FloatArray, count: int, value_sum: float) -> BoolArray | None:
    """Return a mask of each subset of `values` with that `count` and `value_sum`, or None if there are too many."""
    if count in (0, len(values)):
        return np.full((1, len(values)), count > 0)
    if len(values) > MAX_SEARCHED_READINGS:
        return None
    half = len(values) // 2  # a meet-in-the-middle search
    low_keys, high_keys = _list_subset_keys(values[:half]), _list_subset_keys(values[half:])
    order, complements = low_keys.argsort(), complex(count, value_sum) - high_keys
    starts = low_keys[order].searchsorted(complements, "left")
    lengths = low_keys[order].searchsorted(complements, "right") - starts
    if lengths.sum() > MAX_SUBSETS:
        return None
    subsets = order[expand_ranges(starts, lengths)] | np.repeat(np.arange(len(high_keys)), lengths) << half
    return np.asarray(subsets[:, None] >> np.arange(len(values)) & 1, dtype=np.bool_)


def _list_subset_keys(values: FloatArray) -> np.typing.NDArray[np.complex128]:
    """Return each subset's count and sum as a complex number, at the index whose bits are its members."""
    keys = np.zeros(1, np.complex128)
    for value in values:
        keys = np.concatenate([keys, keys + complex(1, value)])
    return keys


def _compute_means(fields: FloatArray) -> FloatArray:
    return np.asarray(fields[SUM] / np.maximum(fields[COUNT], 1))


def merge_fields(first: FloatArray, second: FloatArray) -> FloatArray:
    merged, stacked = first + second, np.stack([first, second])
    has_readings = stacked[:, COUNT] > 0
    merged[MINIMUM] = stacked[:, MINIMUM].min(axis=0, where=has_readings, initial=np.inf)
    merged[MAXIMUM] = stacked[:, MAXIMUM].max(axis=0, where=has_readings, initial=-np.inf)
    weights = first[COUNT] * second[COUNT] / np.maximum(merged[COUNT], 1)
    merged[SQUARED_DEVIATIONS] += weights * (_compute_means(first) - _compute_means(second)) ** 2
    return merged


def find_unbounded_statistic(
    statistics: Statistics, fields: FloatArray, columns: IntArray, values: FloatArray, is_angle: bool
) -> str | None:
    """Return the name of a statistic that `fields` and no subset of `values` can have. Each is checked alone.

    `columns` has the source of each of `values`, as an index in `fields`.
    """
    extra_count, has_readings = statistics.count - int(fields[COUNT].sum()), fields[COUNT] > 0

    def bound_sum(base: float, terms: FloatArray) -> FloatArray:
        terms = np.sort(terms)
        return np.array([base + part[:extra_count].sum() for part in (terms, terms[::-1])])

    minimum = fields[MINIMUM].min(where=has_readings, initial=np.inf)
    maximum = fields[MAXIMUM].max(where=has_readings, initial=-np.inf)
    if statistics.min is None or statistics.min not in np.append(values[values < minimum], minimum):
        return "min"
    if statistics.max is None or statistics.max not in np.append(values[values > maximum], maximum):
        return "max"
    is_possible = (values >= statistics.min) & (values <= statistics.max)
    columns, values = columns[is_possible], values[is_possible]
    low, high = bound_sum(fields[SUM].sum(), values)
    if len(values) < extra_count or not low <= statistics.sum <= high:
        return "sum"
    if is_angle:
        return None
    mean, source_means = statistics.sum / statistics.count, _compute_means(fields)
    squares = fields[SQUARED_DEVIATIONS].sum() + (fields[COUNT] * (source_means - mean) ** 2).sum()
    deviations, divisors = values - source_means[columns], fields[COUNT][columns] + 1
    shifts = np.stack([np.minimum(deviations, 0), np.maximum(deviations, 0)]) / divisors
    bounds = {
        "mean": np.full(2, mean),
        "stddev": np.sqrt(bound_sum(squares, (values - mean) ** 2) / statistics.count),
        "total": source_means.sum() + shifts.sum(axis=1),
    }
    for name, (low, high) in bounds.items():
        actual, margin = getattr(statistics, name), TOLERANCE * max(abs(low), abs(high), 1)
        if actual is None or not low - margin <= actual <= high + margin:
            return name
    return None
