"""Runs one operator in the caller's process, through the same encodings and calls as a worker."""

from collections.abc import Mapping, Sequence
from typing import Any

import msgspec
import numpy as np
from numpy.typing import ArrayLike
from pyroaring import BitMap

from ridethrough.model.data.operator_state import OperatorOutput
from ridethrough.model.data.summary import Summary
from ridethrough.operators.execution import Executor, Kind, load_kind
from ridethrough.operators.inputs import encode_arrays
from ridethrough.operators.interface import OperatorContext


class OperatorHarness:
    """Unit-tests a function, a class or an installed kind's name. A class is constructed twice.

    The second instance acts as a promoted standby: before each window it restores the previous snapshot and commits the
    previous window without having evaluated it. An AssertionError reports any difference between the two outputs.
    """

    def __init__(
        self,
        kind: Kind | str,
        source_names: Sequence[str],
        parameters: Mapping[str, Any] | None = None,
        metrics: Sequence[str] = ("value",),
        window_ms: int = 1000,
        inputs: Mapping[str, Sequence[str]] | None = None,
    ) -> None:
        """`inputs` maps the name of each input to its sources. Without it, the operator is a leaf."""
        self._inputs = dict(inputs or {})
        self._context = OperatorContext(
            "operator", dict(parameters or {}), tuple(source_names), tuple(metrics), window_ms, (), tuple(self._inputs)
        )
        loaded = load_kind(kind) if isinstance(kind, str) else kind
        self._primary, self._standby = Executor(loaded, self._context), Executor(loaded, self._context)
        self._indices = {name: index for index, name in enumerate(source_names)}
        self.window = 0  # the next window's number; increase it to leave a gap
        if self._primary.is_stateful:
            self._standby.operator.restore_state(bytes(self.operator.encode_state()))

    @property
    def operator(self) -> Any:
        return self._primary.operator

    def run_window(self, values: Mapping[str, ArrayLike], payloads: Mapping[str, Any] | None = None) -> OperatorOutput:
        """Evaluate and commit the next window.

        `values` has the evenly spaced readings of each covered source, with one row for each metric. `payloads` has
        the payload of each input.
        """
        if not values or (values.keys() - self._indices.keys()):
            raise ValueError(f"values must have at least one key, all in source_names; got {sorted(values)}")
        rows = {name: np.asarray(item, float).reshape(len(self._context.metrics), -1) for name, item in values.items()}
        inputs = {
            name: self._summarize_sources(covered, (payloads or {}).get(name))
            for name, sources in self._inputs.items()
            if (covered := {source: rows[source] for source in sources if source in rows})
        }
        batches = [] if self._inputs else [self._encode_source(name, table) for name, table in rows.items()]
        data = encode_arrays(self.window, BitMap(map(self._indices.__getitem__, rows)), inputs, batches)
        snapshot = bytes(self.operator.encode_state()) if self._primary.is_stateful else None
        output, *others = (executor.evaluate_window(data) for executor in (self._primary, self._primary, self._standby))
        for other, cause in zip(others, ("a second evaluation", "an instance that restored the state"), strict=True):
            if msgspec.msgpack.encode(other) != msgspec.msgpack.encode(output):
                raise AssertionError(f"window {self.window}: {cause} returned {other}; expected {output}")
        if snapshot is not None:
            self._standby.operator.restore_state(snapshot)
            self._standby.commit_window(data)
            self._primary.commit_window(data)
        self.window += 1
        return output

    def _encode_source(self, name: str, table: np.ndarray[Any, Any]) -> tuple[bytes, bytes, memoryview]:
        metric_count, count = table.shape
        offsets = np.tile(np.arange(count) * (self._context.window_ms * 1_000_000) // count, metric_count)
        readings = np.column_stack([table.ravel(), offsets])
        return np.int32(self._indices[name]).tobytes(), np.full(metric_count, count, "<i4").tobytes(), readings.data

    def _summarize_sources(self, rows: dict[str, np.ndarray[Any, Any]], payload: Any) -> Summary:
        indices = [self._indices[name] for name in rows]
        means = np.array([table.mean(axis=1) for table in rows.values()])
        moments = tuple(
            tuple(map(float, (len(row), row.sum(), row.min(), row.max(), row.var() * len(row), total, row.sum())))
            for row, total in zip(np.hstack(list(rows.values())), means.sum(axis=0), strict=True)
        )
        return Summary(BitMap(indices), BitMap(), moments, np.column_stack([indices, means]).tobytes(), payload=payload)
