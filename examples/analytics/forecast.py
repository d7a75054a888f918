"""Forecasts an area's mean load for the next window, with a scikit-learn model that is refitted to recent windows."""

import numpy as np

import ridethrough

HISTORY_WINDOWS = 900
LAG_COUNT = 8


class LoadForecaster:
    def __init__(self, context: ridethrough.OperatorContext) -> None:
        from sklearn.linear_model import Ridge  # here, so that a cold standby does not pay for the import

        self._model_type = Ridge
        self._metric = context.parameters.get("metric", context.metrics[0])
        self._means = np.zeros(0)

    def evaluate_window(self, window: ridethrough.OperatorWindow) -> float | ridethrough.Classification:
        means = self._extend_history(window)
        if len(means) < 3 * LAG_COUNT:
            return ridethrough.Classification([], warming_up=True)
        lags = np.lib.stride_tricks.sliding_window_view(means, LAG_COUNT)
        return float(self._model_type().fit(lags[:-1], means[LAG_COUNT:]).predict(lags[-1:])[0])

    def commit_window(self, window: ridethrough.OperatorWindow) -> None:
        self._means = self._extend_history(window)

    def encode_state(self) -> bytes:
        return self._means.tobytes()

    def restore_state(self, state: bytes) -> None:
        self._means = np.frombuffer(state).copy()

    def _extend_history(self, window: ridethrough.OperatorWindow) -> np.ndarray:
        total = sum(result.metrics[self._metric].total for result in window.inputs.values())
        return np.append(self._means, total / len(window.covered))[-HISTORY_WINDOWS:]
