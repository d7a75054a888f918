"""The `rate_of_change` kind. A scan's state has the source means of the last `span_ms`."""

import msgspec
import numpy as np

from ridethrough.model.arrays import FloatArray
from ridethrough.operators.analytics.values import SourceValues, wrap_angles
from ridethrough.operators.interface import NarrowedOutput, OperatorContext, OperatorWindow

UNCOVERED = np.inf  # in place of a mean; NaN is that of a covered source without the metric


class _State(msgspec.Struct, array_like=True):
    unit: tuple[str, bool, int]  # the metric, whether it is an angle, and `window_ms`
    encoded_names: bytes
    means: dict[int, memoryview]


def _build_payload(rate_sum: float, count: int) -> dict[str, float | None]:
    return {"per_second": rate_sum / count if count else None}


class Scan:
    def __init__(self, context: OperatorContext) -> None:
        self._values, self._has_merge = SourceValues(context), "has_merge" in context.parameters
        metric, self._span_ms = context.parameters["metric"], context.parameters["span_ms"]
        self._is_angle = metric in context.angle_metrics
        self._unit = metric, self._is_angle, context.window_ms
        # By window start, ascending. They are not divided, so they remain valid if an update changes an attribute.
        self._means: dict[int, FloatArray] = {}

    def evaluate_window(self, window: OperatorWindow) -> NarrowedOutput:
        earlier = self._means.get(window.window_start_ms - self._span_ms)
        if earlier is None:
            return NarrowedOutput([], warming_up=True, excluded=window.covered)
        means = self._values.read_means(window, UNCOVERED)
        excluded = self._values.select_sources((earlier == UNCOVERED) & (means != UNCOVERED))
        if len(excluded) == len(window.covered):
            return NarrowedOutput([], excluded=excluded)
        with np.errstate(invalid="ignore"):
            changes = (wrap_angles(means - earlier) if self._is_angle else means - earlier) / self._values.divisors
        changes = changes[np.isfinite(changes)]
        rate_sum, count = float(changes.sum()) * 1000 / self._span_ms, len(changes)
        payload = (rate_sum, count) if self._has_merge else _build_payload(rate_sum, count)
        return NarrowedOutput([], payload=payload, excluded=excluded)

    def commit_window(self, window: OperatorWindow) -> None:
        self._means[window.window_start_ms] = self._values.read_means(window, UNCOVERED)
        while (oldest_ms := next(iter(self._means))) <= window.window_start_ms - self._span_ms:
            del self._means[oldest_ms]

    def encode_state(self) -> bytes:
        means = {start_ms: row.data for start_ms, row in self._means.items()}
        return msgspec.msgpack.encode(_State(self._unit, self._values.encoded_names, means))

    def restore_state(self, state: bytes) -> None:
        """After an update, each source keeps the means of its name."""
        stored = msgspec.msgpack.decode(state, type=_State)
        source_map = self._values.map_sources(stored.encoded_names)
        rows = stored.means.items() if stored.unit == self._unit else ()
        self._means = {start_ms: np.append(np.frombuffer(row), UNCOVERED)[source_map] for start_ms, row in rows}


class Merge:
    def __init__(self, context: OperatorContext) -> None:
        pass

    def evaluate_window(self, window: OperatorWindow) -> dict[str, float | None]:
        rate_sums, counts = zip(*(result.payload for result in window.inputs.values()), strict=True)
        return _build_payload(sum(rate_sums), sum(counts))
