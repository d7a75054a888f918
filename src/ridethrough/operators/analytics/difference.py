"""The `difference` kind. Its two inputs may overlap."""

import numpy as np
from pyroaring import FrozenBitMap

from ridethrough.model.analytics import decode_runs
from ridethrough.model.data.result import convert_sources
from ridethrough.operators.analytics.values import wrap_angles
from ridethrough.operators.interface import NarrowedOutput, OperatorContext, OperatorWindow


class Merge:
    def __init__(self, context: OperatorContext) -> None:
        self._input_names, self._metric = context.parameters["over"], context.parameters["metric"]
        self._is_angle = self._metric in context.angle_metrics
        self._shared_sources = FrozenBitMap(convert_sources(decode_runs(context.parameters["shared_runs"])))

    def evaluate_window(self, window: OperatorWindow) -> dict[str, float | None] | NarrowedOutput:
        results = [window.inputs.get(name) for name in self._input_names]
        shared = window.covered & self._shared_sources
        if shared and not all(result and shared <= result.covered for result in results):
            # The union of both inputs would name a source that one of the means lacks, and could look complete.
            return NarrowedOutput([], payload={"value": None}, excluded=shared)
        first, second = (result.metrics[self._metric].mean if result else None for result in results)
        if first is None or second is None:
            return {"value": None}
        return {"value": float(wrap_angles(np.array(first - second))) if self._is_angle else first - second}
