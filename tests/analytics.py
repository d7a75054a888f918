"""Checks an analytic's payload against a computation that shares no code with the operators."""

import cmath
import math
from bisect import bisect_left, bisect_right
from statistics import fmean

import numpy as np

MAX_RANK_ERROR = 0.002


def list_source_names(pipeline, root):
    [operator] = (item for item in pipeline.operators if item.name == root)
    return [*operator.sources, *(name for child in operator.inputs for name in list_source_names(pipeline, child))]


class PayloadChecker:
    """`get_means(window)` returns the analytic's metric for each source that has it, by name, as its only reading."""

    def __init__(self, pipeline, analytic, get_means, tolerance=1e-9):
        self._analytic, self._get_means, self._tolerance = analytic, get_means, tolerance
        self._window_ms, self._is_angle = pipeline.window_ms, analytic.metric in pipeline.angle_metrics
        self._divisors = {item.name: (item.attributes or {}).get(analytic.divide_by, 1) for item in pipeline.sources}
        self._groups = [set(list_source_names(pipeline, root)) for root in analytic.roots]

    def check_payload(self, window, covered_names, payload):
        if not covered_names:
            assert payload is None
            return
        all_means = self._get_means(window)
        means = {name: all_means[name] for name in covered_names if name in all_means}
        values = {name: mean / self._divisors[name] for name, mean in means.items()}
        getattr(self, f"_check_{self._analytic.kind}")(payload, values, window)

    def _is_close(self, actual, expected):
        if actual is None or expected is None:
            return actual is expected
        return math.isclose(actual, expected, rel_tol=self._tolerance, abs_tol=self._tolerance)

    def _subtract_values(self, first, second):
        return cmath.phase(cmath.rect(1, first - second)) if self._is_angle else first - second

    def _check_top_k(self, payload, values, window, sign=-1):
        expected = sorted(values, key=lambda name: (sign * values[name], name))[: self._analytic.k]
        assert [entry["source"] for entry in payload] == expected
        assert all(len(entry) == 2 and self._is_close(entry["value"], values[entry["source"]]) for entry in payload)

    def _check_bottom_k(self, payload, values, window):
        self._check_top_k(payload, values, window, sign=1)

    def _check_count_outside(self, payload, values, window):
        low, high = self._analytic.min, self._analytic.max
        outside = [(value - low, name) for name, value in values.items() if low is not None and value < low]
        outside += [(high - value, name) for name, value in values.items() if high is not None and value > high]
        assert payload == {"count": len(outside), "sources": [name for _, name in sorted(outside)[:100]]}

    def _check_quantiles(self, payload, values, window):
        ordered = sorted(values.values())
        for quantile, value in zip(self._analytic.quantiles, payload, strict=True):
            if not ordered:
                assert value is None
                continue
            margin = self._tolerance * abs(value)
            lower_count, upper_count = bisect_left(ordered, value - margin), bisect_right(ordered, value + margin)
            assert lower_count < upper_count, "a quantile is one of the values"
            assert (
                lower_count / len(ordered) - MAX_RANK_ERROR <= quantile <= upper_count / len(ordered) + MAX_RANK_ERROR
            )

    def _check_rate_of_change(self, payload, values, window):
        means, earlier = map(self._get_means, (window, window - self._analytic.span_ms // self._window_ms))
        changes = [self._subtract_values(means[name], earlier[name]) / self._divisors[name] for name in values]
        expected = fmean(changes) / (self._analytic.span_ms / 1000) if changes else None
        assert list(payload) == ["per_second"] and self._is_close(payload["per_second"], expected), (payload, expected)

    def _check_difference(self, payload, values, window):
        groups = [[value for name, value in values.items() if name in group] for group in self._groups]
        expected = None
        if all(groups):
            means = [
                cmath.phase(sum(cmath.rect(1, value) for value in group)) if self._is_angle else fmean(group)
                for group in groups
            ]
            expected = self._subtract_values(*means)
        assert list(payload) == ["value"] and self._is_close(payload["value"], expected), (payload, expected)

    def _check_oscillation(self, payload, values, window):
        """A least-squares fit to the last span must find each entry's sinusoid, and no stronger one that is omitted."""
        if not payload:  # warming up
            return
        windows = np.arange(window - self._analytic.span_ms // self._window_ms, window)
        seconds, history = (windows - window) * self._window_ms / 1000, list(map(self._get_means, windows.tolist()))
        names = sorted(values)
        samples = np.array([[means[name] / self._divisors[name] for name in names] for means in history])
        amplitudes = [entry["amplitude"] for entry in payload]
        assert len(payload) == min(self._analytic.k, len(names)) and amplitudes == sorted(amplitudes, reverse=True)
        is_omitted = ~np.isin(names, [entry["source"] for entry in payload])
        # Two estimates differ by the noise too: this is ten standard errors, with the median source's deviation.
        noise = 10 * math.sqrt(3 / len(windows)) * np.median(np.diff(samples, axis=0).std(axis=0)) / math.sqrt(2)
        for entry in payload:
            angles = math.tau * entry["frequency_hz"] * seconds
            basis = np.column_stack([np.cos(angles), np.sin(angles), np.ones(len(seconds)), seconds])
            fitted = np.hypot(*(np.linalg.pinv(basis) @ samples)[:2])
            expected = fitted[names.index(entry["source"])]
            assert math.isclose(entry["amplitude"], expected, rel_tol=0.15, abs_tol=noise), (entry, expected)
            assert fitted[is_omitted].max(initial=0) <= max(1.15 * amplitudes[-1], amplitudes[-1] + noise), entry
