"""Estimates the total of named sources, of which some are missing."""

import io
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from ridethrough.model.arrays import FloatArray
from ridethrough.operators.analytics.estimate.history import NEVER, History
from ridethrough.operators.analytics.estimate.interval import compute_half_width
from ridethrough.operators.analytics.estimate.regression import Regression


class Estimate(NamedTuple):
    total: float
    half_width: float


class Estimator:
    """`values` has one entry for each of `names`, which is NaN for a missing source."""

    def __init__(self, names: Sequence[str], unit: object) -> None:
        """A state is restored only if it has the same `unit`, which is any JSON value."""
        self._names, self._history = names, History(len(names))
        self._unit_line, self._name_line = (msgspec.json.encode(item) + b"\n" for item in (unit, names))

    def estimate_total(self, values: FloatArray) -> Estimate | None:
        """Return None if a missing source, or every covered one, has never been seen."""
        is_missing = np.isnan(values)
        if not is_missing.any():
            return Estimate(float(values.sum()), 0.0)
        if (self._history.last_windows[is_missing] == NEVER).any() or not (regression := self._fit_window(values)):
            return None
        total = values[~is_missing].sum() + regression.predict_values().sum()
        return Estimate(float(total), compute_half_width(regression))

    def learn_window(self, window: int, values: FloatArray) -> None:
        history, is_covered = self._history, ~np.isnan(values)
        if not is_covered.any():
            return
        if regression := self._fit_window(values):
            values = values.copy()
            values[regression.missing] = regression.predict_values()
        if (is_unknown := np.isnan(values)).any():
            values = np.where(is_unknown, history.snapshots[history.rows[-1] if len(history.rows) else 0], values)
        history.add_window(window, values, is_covered)

    def encode_state(self) -> bytes:
        file = io.BytesIO()
        file.write(self._unit_line + self._name_line)
        self._history.write_state(file)
        return file.getvalue()

    def restore_state(self, state: bytes) -> None:
        file, self._history = io.BytesIO(state), History(len(self._names))
        if file.readline() == self._unit_line:
            indices = {name: index for index, name in enumerate(self._names)}
            source_map = [indices.get(name, -1) for name in msgspec.json.decode(file.readline())]
            self._history.read_state(file, np.array(source_map, np.int64))

    def _fit_window(self, values: FloatArray) -> Regression | None:
        is_seen, is_missing = self._history.last_windows != NEVER, np.isnan(values)
        missing, covered = np.flatnonzero(is_seen & is_missing), np.flatnonzero(is_seen & ~is_missing)
        return Regression(self._history, values, covered, missing) if len(missing) and len(covered) else None
