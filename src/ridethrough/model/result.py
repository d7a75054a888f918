"""What a subscriber receives for one output and window."""

import array
import math
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any, Literal

import msgspec
import numpy as np
from pyroaring import AbstractBitMap, FrozenBitMap

from ridethrough.model.arrays import FloatArray, IndexArray, IntArray
from ridethrough.model.epoch import UNASSIGNED, Deployment, EpochRecord
from ridethrough.model.layout import Catalog, Layout
from ridethrough.model.summary import Annotation, Moments, Summary

MissingReason = Literal["silent", "incomplete", "shed", "cut_off"]
MISSING_REASONS: tuple[MissingReason, ...] = ("shed", "incomplete", "silent", "cut_off")  # in order of precedence


class Statistics(msgspec.Struct, frozen=True):
    count: int
    sum: float
    min: float
    max: float
    mean: float
    stddev: float  # of the population
    total: float  # the sum of the sources' means


class Anomaly(msgspec.Struct, frozen=True):
    input: str
    metric: str
    score: float  # absolute deviation from the baseline, in standard deviations
    direction: Literal["above", "below"]


def build_statistics(metrics: tuple[str, ...], moments: tuple[Moments, ...]) -> dict[str, Statistics]:
    return {
        metric: Statistics(count, value_sum, minimum, maximum, value_sum / count, math.sqrt(squares / count), total)
        for metric, (count, value_sum, minimum, maximum, squares, total) in zip(metrics, moments, strict=False)
    }


def convert_sources(sources: IndexArray) -> "array.array[int]":
    """Return `sources` as the one type from which a `BitMap` is built without iterating."""
    return array.array("I", sources.astype(np.uint32).tobytes())


def convert_bitmap(bitmap: AbstractBitMap) -> IntArray:
    return np.asarray(bitmap.to_array(), dtype=np.int64)


@dataclass(frozen=True, eq=False)
class PipelineView:
    """One deployed pipeline as a client sees it in one epoch."""

    record: EpochRecord
    deployment: Deployment
    layout: Layout
    catalog: Catalog


class OutputScope:
    """The sources upstream of one output. Coverage is a share of their value."""

    def __init__(self, layout: Layout, catalog: Catalog, output: str) -> None:
        self.layout, self.catalog = layout, catalog
        is_upstream = layout.find_upstream(layout.outputs[output], np.ones(len(layout.levels), dtype=np.bool_))
        sources = layout.expand_runs(is_upstream[layout.run_leaves]).nonzero()[0]
        self.sources = FrozenBitMap(convert_sources(sources))
        self._total_value = catalog.source_values[sources].sum()

    def compute_coverage(self, covered: AbstractBitMap) -> float:
        missing_value = self.catalog.source_values[convert_bitmap(self.sources - covered)].sum()
        # One division rounds once: 93 / 100 equals a min_coverage of 0.93, while 1 - 7 / 100 is below it.
        return max(float((self._total_value - missing_value) / self._total_value), 0.0)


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

    @property
    def on_time(self) -> bool:
        return self.latency_ms <= self._view.layout.deadline_ms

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
        return [self.source_names[index] for index in self._get_annotated(Annotation.BELOW_RATE).tolist()]

    @cached_property
    def metrics(self) -> dict[str, Statistics]:
        """Empty for a classifier whose inputs overlap partly, because their sum would count readings twice."""
        return build_statistics(self._view.layout.metrics, self._summary.moments)

    @cached_property
    def anomalies(self) -> list[Anomaly]:
        names, metrics = self._view.catalog.operator_names, self._view.layout.metrics
        return [
            Anomaly(names[operator], metrics[metric], abs(score), "above" if score > 0 else "below")
            for operator, metric, score in self._summary.anomalies
        ]

    @property
    def warming_up(self) -> bool:
        """Whether a classifier could not score some input for lack of a baseline."""
        return self._summary.warming_up

    @property
    def payload(self) -> Any:
        """The value that a user-defined operator kind returned."""
        return self._summary.payload

    @cached_property
    def missing_reasons(self) -> dict[str, MissingReason]:
        """Why each missing source is missing, in descending order of source value."""
        missing, values, reasons = self.classify_missing()
        order = np.argsort(-values, kind="stable")
        names = map(self.source_names.__getitem__, missing[order].tolist())
        return dict(zip(names, map(MISSING_REASONS.__getitem__, reasons[order].tolist()), strict=True))

    def classify_missing(self) -> tuple[IntArray, FloatArray, IntArray]:
        """Return each missing source's index, its value, and its reason as an index into `MISSING_REASONS`."""
        layout = self._view.layout
        missing = convert_bitmap(self._scope.sources - self.covered)
        values = self._view.catalog.source_values[missing]
        if not len(missing):
            return missing, values, missing
        leaves = layout.find_leaves(missing)
        incomplete = self._get_annotated(Annotation.INCOMPLETE)
        reported = np.zeros(len(layout.levels), dtype=np.bool_)
        reported[layout.find_leaves(np.concatenate([convert_bitmap(self.covered), incomplete]))] = True
        reported[self._get_annotated(Annotation.SILENT_LEAF)] = True
        is_assigned = self._view.record.epoch.operator_slots[self._view.deployment.operators] != UNASSIGNED
        connected = layout.find_upstream(layout.outputs[self.output], is_assigned)
        conditions = [~connected[leaves], np.isin(missing, incomplete), reported[leaves]]
        return missing, values, np.select(conditions, [0, 1, 2], 3)

    def _get_annotated(self, annotation: Annotation) -> IntArray:
        source_count = self._view.layout.source_count
        entries = convert_bitmap(self._summary.annotations)
        selected: IntArray = entries[np.minimum(entries // source_count, max(Annotation)) == annotation]
        return selected - annotation * source_count

    def to_dict(self) -> dict[str, Any]:
        """Return the JSON form. The covered set is every source of the output that `missing` does not name."""
        return {
            "pipeline": self.pipeline,
            "output": self.output,
            "epoch": self.epoch,
            "window_start_ms": self.window_start_ms,
            "window_end_ms": self.window_end_ms,
            "coverage": self.coverage,
            "latency_ms": round(self.latency_ms, 1),
            "on_time": self.on_time,
            "skipped_windows": self.skipped_windows,
            "covered_count": len(self.covered),
            "missing": self.missing_reasons,
            "below_rate": self.below_rate,
            "metrics": msgspec.to_builtins(self.metrics),
            "anomalies": msgspec.to_builtins(self.anomalies),
            "warming_up": self.warming_up,
            "payload": self.payload,
        }
