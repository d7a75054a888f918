"""The `anomaly` kind: names the inputs whose mean deviates from their baseline."""

import io
from collections.abc import Sequence

import msgspec
import numpy as np

from ridethrough.model.arrays import IntArray
from ridethrough.model.data.result import Anomaly
from ridethrough.operators.anomaly.baseline import Baseline, WindowMeans
from ridethrough.operators.anomaly.lookahead import Lookahead
from ridethrough.operators.interface import Classification, OperatorContext, OperatorWindow

DEFAULT_THRESHOLD = 4.0  # the highest round value that finds 95% of six-sigma steps in their first window


class _StateHeader(msgspec.Struct):
    """The names behind a state's indices, so that it outlives a pipeline update."""

    inputs: dict[int, str]
    sources: dict[int, str]
    metrics: dict[int, str]


def _map_indices(old_names: dict[int, str], names: Sequence[str]) -> IntArray:
    indices = {name: index for index, name in enumerate(names)}
    index_map = np.full(max(old_names, default=-1) + 1, -1)
    index_map[list(old_names)] = [indices.get(name, -1) for name in old_names.values()]
    return index_map


class AnomalyClassifier:
    def __init__(self, context: OperatorContext) -> None:
        self._context = context
        self._input_names = context.input_names or (context.name,)
        self._threshold: float = context.parameters.get("threshold", DEFAULT_THRESHOLD)
        is_angle = np.array([metric in context.angle_metrics for metric in context.metrics])
        warmup_windows = context.parameters.get("warmup_windows")
        self._lookahead = Lookahead(Baseline(len(self._input_names), is_angle, self._threshold, warmup_windows))

    def evaluate_window(self, window: OperatorWindow) -> Classification:
        self._lookahead.record_input(item := self._read_window(window))
        scores, is_warming_up = self._lookahead.prepare_baseline(item.window).compute_scores(*item)
        anomalies = []
        for index, metric in np.argwhere(np.abs(scores) > self._threshold).tolist():
            names, score = (self._input_names[index], self._context.metrics[metric]), scores.item(index, metric)
            anomalies.append(Anomaly(*names, abs(score), "above" if score > 0 else "below"))
        return Classification(anomalies, warming_up=bool(is_warming_up.any()))

    def commit_window(self, window: OperatorWindow) -> None:
        self._lookahead.commit_window(self._read_window(window))

    def encode_state(self) -> bytes:
        baseline = self._lookahead.committed
        sources = {index: self._context.source_names[index] for index in baseline.list_sources()}
        header = _StateHeader(dict(enumerate(self._input_names)), sources, dict(enumerate(self._context.metrics)))
        file = io.BytesIO()
        file.write(msgspec.json.encode(header) + b"\n")
        baseline.write_state(file)
        return file.getvalue()

    def restore_state(self, state: bytes) -> None:
        file = io.BytesIO(state)
        header = msgspec.json.decode(file.readline(), type=_StateHeader)
        self._lookahead.committed.read_state(
            file,
            _map_indices(header.inputs, self._input_names),
            _map_indices(header.sources, self._context.source_names),
            _map_indices(header.metrics, self._context.metrics),
        )
        self._lookahead.handle_restore()

    def _read_window(self, window: OperatorWindow) -> WindowMeans:
        parts = {
            index: means
            for index, name in enumerate(self._input_names)
            if name in window.inputs and (means := window.inputs[name].source_means) is not None
        }
        return WindowMeans(
            window.window_start_ms // self._context.window_ms,
            np.array(list(parts), dtype=np.int64).repeat([len(part.sources) for part in parts.values()]),
            np.concatenate([part.sources for part in parts.values()], dtype=np.int64),
            np.concatenate([part.means for part in parts.values()]),
        )
