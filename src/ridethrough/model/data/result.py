"""What a subscriber receives for one output and window."""

import array
import math
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import Any, Literal

import msgspec
import numpy as np
from pyroaring import AbstractBitMap, FrozenBitMap

from ridethrough.model.arrays import BoolArray, FloatArray, IndexArray, IntArray
from ridethrough.model.compiled_graph import Catalog, CompiledGraph
from ridethrough.model.data.summary import Annotation, Moments, Provenance, Summary
from ridethrough.model.data.summary import Anomaly as Anomaly
from ridethrough.model.epoch import UNASSIGNED, Deployment, EpochRecord, Instances

MissingReason = Literal["silent", "incomplete", "shed", "cut_off", "operator_failed"]
MISSING_REASONS: tuple[MissingReason, ...] = ("shed", "incomplete", "silent", "cut_off", "operator_failed")
_OPERATOR_FAILED = MISSING_REASONS.index("operator_failed")


MAX_CIRCULAR_VARIANCE = 1 - 2.0**-52  # keeps the deviation of evenly spread angles finite, at 6.0


class Statistics(msgspec.Struct, frozen=True):
    """The optional fields are None if `count` is 0. For an angle, `stddev` and every mean are circular."""

    count: int
    sum: float
    min: float | None
    max: float | None
    mean: float | None
    stddev: float | None  # of the population
    total: float  # the sum of the sources' means


class ResultState(msgspec.Struct, frozen=True):
    """The operator states behind a result. With several, each field describes the worst."""

    start_ms: int  # no earlier window is in the state
    restarted: bool  # the state has started anew since this subscription's previous result
    lag_windows: int  # between the state's last window and the result's
    missing_windows: int  # between the state's first and last windows


def build_statistics(metrics: tuple[str, ...], moments: tuple[Moments, ...]) -> dict[str, Statistics]:
    return dict(zip(metrics, map(_convert_moments, moments), strict=False))


def _convert_moments(moments: Moments) -> Statistics:
    count, value_sum, minimum, maximum, squares, total, x_sum, *y_sum = moments
    if not count:
        return Statistics(0, 0.0, None, None, None, None, total)
    if y_sum:  # `squares / count` is 1 minus the squared length of the mean unit vector
        mean, variance = math.atan2(y_sum[0], x_sum), -math.log1p(-min(squares / count, MAX_CIRCULAR_VARIANCE))
    else:
        mean, variance = min(max(value_sum / count, minimum), maximum), squares / count
    return Statistics(int(count), value_sum, minimum, maximum, mean, math.sqrt(variance), total)


def convert_sources(sources: IndexArray) -> "array.array[int]":
    """Return `sources` as the one type from which a `BitMap` is built without iterating."""
    return array.array("I", sources.astype(np.uint32).tobytes())


def convert_bitmap(bitmap: AbstractBitMap) -> IntArray:
    return np.asarray(bitmap.to_array(), dtype=np.int64)


def compute_coverage(sources: FrozenBitMap, covered: AbstractBitMap, values: FloatArray, total_value: float) -> float:
    """Return the share of `total_value`, which is that of `sources`, that is covered. `values` is by source index."""
    if sources <= covered:
        return 1.0
    missing_value = values[convert_bitmap(sources - covered)].sum()
    # One division rounds once: 93 / 100 equals a min_coverage of 0.93, while 1 - 7 / 100 is below it.
    return max(float((total_value - missing_value) / total_value), 0.0)


@dataclass(frozen=True, eq=False)
class PipelineView:
    """One deployed pipeline as a client sees it in one epoch."""

    record: EpochRecord
    deployment: Deployment
    graph: CompiledGraph
    catalog: Catalog

    @property
    def instances(self) -> Instances:
        return self.record.get_instances(self.deployment)


class OutputScope:
    """The sources upstream of one output. Coverage is a share of their value."""

    def __init__(self, graph: CompiledGraph, catalog: Catalog, output: str) -> None:
        self.graph, self.catalog = graph, catalog
        self.sources = FrozenBitMap(convert_sources(graph.list_upstream_sources(graph.outputs[output])))

    @cached_property
    def total_value(self) -> float:
        return float(self.catalog.source_values[convert_bitmap(self.sources)].sum())

    @cached_property
    def source_indices(self) -> dict[str, int]:
        return {name: index for index, name in enumerate(self.catalog.source_names)}

    def compute_coverage(self, covered: AbstractBitMap) -> float:
        return compute_coverage(self.sources, covered, self.catalog.source_values, self.total_value)


@dataclass(frozen=True, eq=False)
class Result:
    pipeline: str
    output: str
    epoch: int
    window_start_ms: int
    window_end_ms: int
    coverage: float  # share of source value, 0 to 1
    latency_ms: float  # from the end of the window to the delivery
    skipped_windows: int  # windows without a result since the previous result
    cluster: str  # that ran the output operator
    _summary: Summary = field(repr=False)
    _view: PipelineView = field(repr=False)
    _scope: OutputScope = field(repr=False)
    _has_restarted: bool = field(default=False, repr=False)
    _is_secondary: bool = field(default=False, repr=False)  # whether `epoch` is a standby epoch

    @property
    def commit_epoch(self) -> int:
        """The highest number of the commit that created `epoch`. Unlike `epoch`, it never decreases."""
        return self.epoch + self._is_secondary

    @property
    def graph(self) -> CompiledGraph:
        return self._view.graph

    @property
    def scope(self) -> OutputScope:
        return self._scope

    @property
    def on_time(self) -> bool:
        return self.latency_ms <= self._view.graph.deadline_ms

    @property
    def source_names(self) -> tuple[str, ...]:
        """The source list to which the indices in `covered` refer."""
        return self._view.catalog.source_names

    @cached_property
    def covered(self) -> FrozenBitMap:
        return FrozenBitMap(self._summary.covered)

    @cached_property
    def missing(self) -> list[str]:
        """Names of the output's other sources."""
        return [self.source_names[index] for index in self._scope.sources - self.covered]

    @cached_property
    def below_rate(self) -> list[str]:
        """Names of the covered sources that sent fewer readings than their declared rate."""
        return self._list_covered_names(Annotation.BELOW_RATE)

    @cached_property
    def held(self) -> list[str]:
        """Names of the covered sources whose last reading stands in for those of a metric, by their `hold_ms`."""
        return self._list_covered_names(Annotation.HELD)

    def _list_covered_names(self, annotation: Annotation) -> list[str]:
        indices = self.list_annotated(annotation).tolist() if self._summary.annotations else ()
        return [self.source_names[index] for index in indices if index in self.covered]

    @property
    def conflicting(self) -> list[str]:
        """Always empty, because only one owner's copy of a source counts. It remains for programs that read it."""
        return []

    @cached_property
    def metrics(self) -> dict[str, Statistics]:
        """Empty for a classifier whose inputs overlap partly, because their sum would count readings twice."""
        return build_statistics(self._view.graph.metrics, self._summary.moments)

    @cached_property
    def anomalies(self) -> list[Anomaly]:
        return list(self._summary.anomalies)

    @property
    def warming_up(self) -> bool:
        """Whether a classifier could not score some input for lack of a baseline."""
        return self._summary.warming_up

    @property
    def payload(self) -> Any:
        """The value that a user-defined operator kind returned."""
        return self._summary.payload

    @property
    def provisional(self) -> bool:
        """Whether a state behind this result had windows that no second failure domain held yet."""
        return (self._summary.provenance or Provenance()).is_provisional

    @cached_property
    def state(self) -> ResultState | None:
        """None unless a stateful operator contributed to this result."""
        provenance, window_ms = self._summary.provenance, self._view.graph.window_ms
        if provenance is None or provenance.start_window is None or provenance.min_last_window is None:
            return None
        lag = self.window_start_ms // window_ms - 1 - provenance.min_last_window
        return ResultState(provenance.start_window * window_ms, self._has_restarted, lag, provenance.missing_count)

    @cached_property
    def missing_reasons(self) -> dict[str, str]:
        """Why each missing source is missing, in descending order of source value.

        Each reason is a `MissingReason`, except that `operator_failed` is followed by a colon and the operator's name.
        """
        if len(self.covered) == len(self._scope.sources):
            return {}
        missing, values, reasons = self.classify_missing()
        order = np.argsort(-values, kind="stable")
        names = map(self.source_names.__getitem__, missing[order].tolist())
        texts = np.array(MISSING_REASONS, dtype=object)[reasons]
        for name, is_upstream in self._mark_failed_sources(missing):
            texts[is_upstream & (reasons == _OPERATOR_FAILED)] = f"operator_failed:{name}"
        return dict(zip(names, texts[order].tolist(), strict=True))

    def _mark_failed_sources(self, sources: IntArray) -> Iterator[tuple[str, BoolArray]]:
        """Yield each failed operator's name, and which of `sources` are upstream of it."""
        graph, names = self._view.graph, set((self._summary.provenance or Provenance()).failed_operators)
        is_included = np.ones(len(graph.levels), dtype=np.bool_)
        for index, spec in graph.specs.items() if names else ():
            if spec.name in names:
                yield spec.name, graph.mark_sources(graph.find_upstream(index, is_included))[sources]

    def classify_missing(self) -> tuple[IntArray, FloatArray, IntArray]:
        """Return each missing source's index, its value, and its reason as an index into `MISSING_REASONS`."""
        graph = self._view.graph
        missing = convert_bitmap(self._scope.sources - self.covered)
        values = self._view.catalog.source_values[missing]
        if not len(missing):
            return missing, values, missing
        incomplete = self.list_annotated(Annotation.INCOMPLETE)
        connected = graph.find_upstream(graph.outputs[self.output], self._mark_assigned())
        reported = np.zeros(len(graph.levels), dtype=np.bool_)
        reported[graph.find_edges(np.concatenate([convert_bitmap(self.covered), incomplete]))[1]] = True
        reported[self.list_annotated(Annotation.SILENT_LEAF)] = True
        is_silent = graph.mark_sources(reported & connected)
        is_silent[self.list_annotated(Annotation.UNREACHABLE)] = False
        conditions = [~graph.mark_sources(connected)[missing], np.isin(missing, incomplete), is_silent[missing]]
        reasons = np.select(conditions, [0, 1, 2], 3)
        for _, is_upstream in self._mark_failed_sources(missing):
            reasons[is_upstream & (reasons >= MISSING_REASONS.index("silent"))] = _OPERATOR_FAILED
        return missing, values, reasons

    def list_annotated(self, annotation: Annotation) -> IntArray:
        source_count = self._view.graph.source_count
        entries = convert_bitmap(self._summary.annotations)
        selected: IntArray = entries[np.minimum(entries // source_count, max(Annotation)) == annotation]
        return selected - annotation * source_count

    def has_same_coverage(self, other: "Result") -> bool:
        """Whether both results lack the same sources for the same reasons."""
        if self._view is not other._view or self._strip_summary() != other._strip_summary():
            return False
        return self._is_secondary == other._is_secondary or np.array_equal(
            self._mark_assigned(), other._mark_assigned()
        )

    def _mark_assigned(self) -> BoolArray:
        slots = self._view.record.epoch.get_operator_slots(self._is_secondary)[self._view.deployment.operators]
        return np.not_equal(slots, UNASSIGNED)

    def strip_values(self) -> tuple["Result", int]:
        """Return a copy that keeps only what explains the coverage, and the size of its bitmaps in bytes."""
        summary = self._strip_summary()
        return replace(self, _summary=summary), summary.covered.__sizeof__() + summary.annotations.__sizeof__()

    def _strip_summary(self) -> Summary:
        failures = Provenance(failed_operators=(self._summary.provenance or Provenance()).failed_operators)
        return Summary(self._summary.covered, self._summary.annotations, provenance=failures)

    def to_dict(self) -> dict[str, Any]:
        """Return the JSON form. The covered set is every source of the output that `missing` does not name."""
        return {
            "pipeline": self.pipeline,
            "output": self.output,
            "epoch": self.epoch,
            "commit_epoch": self.commit_epoch,
            "window_start_ms": self.window_start_ms,
            "window_end_ms": self.window_end_ms,
            "coverage": self.coverage,
            "latency_ms": round(self.latency_ms, 1),
            "on_time": self.on_time,
            "skipped_windows": self.skipped_windows,
            "covered_count": len(self.covered),
            "missing": self.missing_reasons,
            "below_rate": self.below_rate,
            "held": self.held,
            "conflicting": self.conflicting,
            "metrics": msgspec.to_builtins(self.metrics),
            "anomalies": msgspec.to_builtins(self.anomalies),
            "warming_up": self.warming_up,
            "payload": self.payload,
            "provisional": self.provisional,
            "state": msgspec.to_builtins(self.state),
        }
