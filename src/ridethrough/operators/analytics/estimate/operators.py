"""The two operators of an estimate. Both return the same payload."""

import math
from abc import ABC, abstractmethod
from collections.abc import Sequence

import numpy as np

from ridethrough.model.arrays import FloatArray
from ridethrough.operators.analytics.estimate.estimator import Estimate, Estimator
from ridethrough.operators.analytics.values import SourceValues
from ridethrough.operators.interface import OperatorContext, OperatorWindow

Payload = dict[str, float | None]


def _build_payload(estimate: Estimate | None, measured_total: float) -> Payload:
    if estimate is None:
        return {"total": None, "low": None, "high": None, "measured_total": measured_total}
    total, half_width = estimate
    return {"total": total, "low": total - half_width, "high": total + half_width, "measured_total": measured_total}


class _EstimatingOperator(ABC):
    def __init__(self, context: OperatorContext, names: Sequence[str]) -> None:
        self._window_ms = context.window_ms
        unit = context.parameters["metric"], context.parameters.get("divide_by"), context.window_ms
        self._estimator = Estimator(names, unit)

    @abstractmethod
    def _read_values(self, window: OperatorWindow) -> FloatArray: ...

    def commit_window(self, window: OperatorWindow) -> None:
        self._estimator.learn_window(window.window_start_ms // self._window_ms, self._read_values(window))

    def encode_state(self) -> bytes:
        return self._estimator.encode_state()

    def restore_state(self, state: bytes) -> None:
        self._estimator.restore_state(state)


class Scan(_EstimatingOperator):
    def __init__(self, context: OperatorContext) -> None:
        self._values = SourceValues(context)
        super().__init__(context, self._values.names)

    def evaluate_window(self, window: OperatorWindow) -> Payload:
        values = self._read_values(window)
        return _build_payload(self._estimator.estimate_total(values), float(np.nansum(values)))

    def _read_values(self, window: OperatorWindow) -> FloatArray:
        return self._values.read_window(window)


class Merge(_EstimatingOperator):
    """Treats each partition as one source, so that it can estimate one that covers nothing."""

    def __init__(self, context: OperatorContext) -> None:
        self._names = context.input_names
        super().__init__(context, self._names)

    def evaluate_window(self, window: OperatorWindow) -> Payload:
        payloads = [result.payload for result in window.inputs.values()]
        estimate = None
        if all(payload["total"] is not None for payload in payloads):
            estimate = self._estimator.estimate_total(self._read_values(window))
        if estimate is not None:
            half_widths = [payload["high"] - payload["total"] for payload in payloads]
            estimate = Estimate(estimate.total, math.hypot(estimate.half_width, *half_widths))
        return _build_payload(estimate, sum(payload["measured_total"] for payload in payloads))

    def _read_values(self, window: OperatorWindow) -> FloatArray:
        totals = [window.inputs[name].payload["total"] if name in window.inputs else None for name in self._names]
        return np.array(totals, np.float64)
