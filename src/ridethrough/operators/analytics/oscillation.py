"""The `oscillation` kind. A scan's state has the source means of the last `span_ms`, and each source's spectral peak.

A commit analyzes a part of the sources, so that each is analyzed once in `ANALYSIS_INTERVAL_MS`, and an evaluation only
ranks the peaks. See journal/analytic-kinds.md.
"""

import heapq
import math
from typing import Any

import msgspec
import numpy as np

from ridethrough.model.arrays import FloatArray, IntArray
from ridethrough.operators.analytics.ranking import Ranking
from ridethrough.operators.analytics.values import SourceValues, wrap_angles
from ridethrough.operators.interface import Classification, NarrowedOutput, OperatorContext, OperatorWindow

Payload = list[dict[str, Any]]

ANALYSIS_INTERVAL_MS = 1000
MIN_PRESENT_SHARE = 0.8  # of a span's windows, for a source to be analyzed
MIN_CYCLE_COUNT = 2  # in a span; a slower oscillation cannot be told from a drift
PADDING_FACTOR = 2  # with the interpolation, a peak between two bins then loses under 1%
MAX_UNFITTED_MISSING_SHARE = 0.02  # a smaller gap changes a peak by under 10%
RIDGE = 1e-4  # keeps a fit bounded if the gaps hide the sine or the cosine
BLOCK_VALUE_COUNT = 1 << 15  # that are transformed together, so that their arrays stay in the CPU's cache
# A source's columns. ANALYZED_WINDOW is -inf while it lacks a span. LAST_MEAN is kept only for an angle.
AMPLITUDE, FREQUENCY, LAST_MEAN, PRESENT_COUNT, ANALYZED_WINDOW = range(5)
_INITIAL_COLUMNS = np.array([np.nan, np.nan, np.nan, 0, -np.inf])[:, None]


class _State(msgspec.Struct, array_like=True):
    unit: tuple[str, bool, int, int]  # the metric, whether it is an angle, `window_ms` and `span_ms`
    encoded_names: bytes
    windows: tuple[int, int] | None
    table: memoryview


def find_peaks(samples: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Return the amplitude of each row's highest spectral peak, and its frequency in cycles per sample.

    A row has consecutive samples, with NaN for the missing ones. It is detrended and tapered with a Hann window.
    """
    length, is_missing = samples.shape[1], np.isnan(samples)
    times = (np.arange(length) + 0.5) / length - 0.5
    powers, weights = np.stack([np.ones(length), times, times**2]), np.cos(np.pi * times) ** 2
    if is_missing.any():
        samples, weights = np.where(is_missing, 0, samples), weights * ~is_missing
    # `einsum` rather than `@`, whose rounding depends on the number of rows and on the BLAS library's threads.
    weight_sums, time_sums, square_sums = np.einsum("...t,pt->p...", weights, powers)
    value_sums, product_sums = np.einsum("st,pt->ps", weights * samples, powers[:2])
    slopes = (weight_sums * product_sums - time_sums * value_sums) / (weight_sums * square_sums - time_sums**2)
    residuals = samples - ((value_sums - slopes * time_sums) / weight_sums)[:, None]
    residuals -= slopes[:, None] * times
    residuals *= weights
    magnitudes = np.abs(np.fft.rfft(residuals, PADDING_FACTOR * length))
    first_bin = PADDING_FACTOR * MIN_CYCLE_COUNT
    bins = first_bin + magnitudes[:, first_bin:-PADDING_FACTOR].argmax(axis=1)  # at the last bins, the sine vanishes
    lower, peak, upper = (magnitudes[np.arange(len(bins)), bins + offset] for offset in (-1, 0, 1))
    curvatures = 2 * peak - lower - upper  # of the parabola through the three bins
    offsets = np.divide(upper - lower, 2 * curvatures, np.zeros(len(bins)), where=peak > np.maximum(lower, upper))
    amplitudes = 2 * (peak + (upper - lower) * offsets / 4) / weight_sums
    frequencies = (bins + offsets) / (PADDING_FACTOR * length)
    if len(rows := (is_missing.sum(axis=1) > MAX_UNFITTED_MISSING_SHARE * length).nonzero()[0]):
        amplitudes[rows] = _fit_amplitudes(residuals[rows], weights[rows], times, frequencies[rows] * length)
    return amplitudes, frequencies


def _fit_amplitudes(weighted: FloatArray, weights: FloatArray, times: FloatArray, cycles: FloatArray) -> FloatArray:
    """Fit a line and a sinusoid to each row by weighted least squares. With a gap, they leak into each other's bins."""
    basis = np.empty((len(weights), 4, len(times)))
    angles = (2 * np.pi * cycles[:, None] * times).astype(np.float32)  # whose sine is several times faster
    basis[:, 0], basis[:, 1], basis[:, 2], basis[:, 3] = 1, times, np.cos(angles), np.sin(angles)
    products = (basis * weights[:, None]) @ basis.transpose(0, 2, 1) + RIDGE * len(times) * np.eye(4)
    coefficients = np.linalg.solve(products, basis @ weighted[..., None])
    amplitudes: FloatArray = np.hypot(coefficients[:, 2, 0], coefficients[:, 3, 0])
    return amplitudes


class Scan:
    def __init__(self, context: OperatorContext) -> None:
        self._values, self._window_ms = SourceValues(context), context.window_ms
        metric, span_ms = context.parameters["metric"], context.parameters["span_ms"]
        self._length, self._is_angle = span_ms // context.window_ms, metric in context.angle_metrics
        self._unit = metric, self._is_angle, context.window_ms, span_ms
        self._ranking = Ranking(self._values.names, context.parameters["k"])
        self._positions = {name: position for position, name in enumerate(self._values.names)}
        self._interval = max(ANALYSIS_INTERVAL_MS // context.window_ms, 1)  # in windows
        self._warmup_count = max(self._length, math.ceil(MIN_PRESENT_SHARE * self._length) + self._interval - 1)
        self._phases = np.arange(len(self._positions)) * self._interval // max(len(self._positions), 1)
        self._windows: tuple[int, int] | None = None  # the first and the last committed one
        self._set_table(self._create_table(len(self._positions)))

    def evaluate_window(self, window: OperatorWindow) -> Classification:
        is_covered = ~np.isnan(self._values.read_means(window))
        is_recent = self._columns[ANALYZED_WINDOW] > window.window_start_ms // self._window_ms - 2 * self._length
        is_ready = is_covered & is_recent
        first, last = self._windows or (0, 0)
        if last - first + 1 < self._warmup_count or not is_ready.any():
            return Classification([], warming_up=bool(is_covered.any()), payload=[])
        amplitudes = np.where(is_ready, self._columns[AMPLITUDE] / np.abs(self._values.divisors), np.nan)
        payload = [
            {"source": name, "frequency_hz": self._columns.item(FREQUENCY, self._positions[name]), "amplitude": score}
            for name, score in self._ranking.select_sources(amplitudes)
        ]
        return NarrowedOutput([], payload=payload, excluded=self._values.select_sources(is_covered & ~is_ready))

    def commit_window(self, window: OperatorWindow) -> None:
        number, means = window.window_start_ms // self._window_ms, self._values.read_means(window)
        first, last = self._windows if self._windows and number - self._windows[1] <= self._length else (number, 0)
        self._windows, last_means = (first, number), self._columns[LAST_MEAN]
        if self._is_angle:  # the stored angles are unwrapped
            means = np.where(np.isnan(last_means), means, last_means + wrap_angles(means - last_means))
            np.copyto(last_means, means, where=~np.isnan(means))
        for skipped in range(max(last, number - self._length) + 1, number):
            self._store_means(skipped, np.full(len(means), np.nan))
        self._store_means(number, means)
        has_span = self._columns[PRESENT_COUNT] >= MIN_PRESENT_SHARE * self._length
        self._columns[ANALYZED_WINDOW, ~has_span] = -np.inf
        is_due = (number - self._phases) % self._interval < min(number - last, 2)  # one skipped window is made up for
        self._analyze_sources(number, (is_due & has_span).nonzero()[0])

    def encode_state(self) -> bytes:
        return msgspec.msgpack.encode(_State(self._unit, self._values.encoded_names, self._windows, self._table.data))

    def restore_state(self, state: bytes) -> None:
        """After an update, each source keeps the means of its name."""
        stored, table = msgspec.msgpack.decode(state, type=_State), self._create_table(len(self._positions))
        self._windows = stored.windows if stored.unit == self._unit else None
        if stored.unit == self._unit:
            source_map = self._values.map_sources(stored.encoded_names)
            previous = np.frombuffer(stored.table).reshape(len(table), -1)
            table[:, source_map >= 0] = previous[:, source_map[source_map >= 0]]
        self._set_table(table)

    def _create_table(self, source_count: int) -> FloatArray:
        return np.vstack([_INITIAL_COLUMNS.repeat(source_count, axis=1), np.full((self._length, source_count), np.nan)])

    def _set_table(self, table: FloatArray) -> None:
        """Its rows are the sources' columns, and then a ring buffer of their means, by window."""
        self._table, (self._columns, self._means) = table, np.split(table, [len(_INITIAL_COLUMNS)])

    def _store_means(self, window: int, means: FloatArray) -> None:
        row = self._means[window % self._length]
        self._columns[PRESENT_COUNT] += np.isnan(row).view(np.int8) - np.isnan(means).view(np.int8)
        row[:] = means

    def _analyze_sources(self, window: int, positions: IntArray) -> None:
        step = BLOCK_VALUE_COUNT // self._length + 1
        for block in (positions[start : start + step] for start in range(0, len(positions), step)):
            samples = np.roll(self._means.take(block, axis=1), -(window + 1), axis=0)
            amplitudes, frequencies = find_peaks(np.ascontiguousarray(samples.T))
            self._columns[AMPLITUDE, block], self._columns[ANALYZED_WINDOW, block] = amplitudes, window
            self._columns[FREQUENCY, block] = frequencies * 1000 / self._window_ms


class Merge:
    def __init__(self, context: OperatorContext) -> None:
        self._length = context.parameters["k"]

    def evaluate_window(self, window: OperatorWindow) -> Payload:
        entries = (entry for result in window.inputs.values() for entry in result.payload)
        return heapq.nsmallest(self._length, entries, key=lambda entry: (-entry["amplitude"], entry["source"]))
