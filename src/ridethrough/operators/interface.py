"""The interface of every operator kind except `aggregate`. docs/operators.md states its contract."""

from dataclasses import dataclass, field
from typing import Any, NamedTuple

from pyroaring import FrozenBitMap

from ridethrough.model.arrays import FloatArray, IndexArray, IntArray
from ridethrough.model.data.result import Anomaly, Statistics


@dataclass(frozen=True)
class OperatorContext:
    """The argument of an operator class's constructor. A pipeline update that changes it creates a new instance."""

    name: str
    parameters: dict[str, Any]
    source_names: tuple[str, ...]  # of the whole pipeline: every source index refers to this sequence
    metrics: tuple[str, ...] = ("value",)
    window_ms: int = 1000
    angle_metrics: tuple[str, ...] = ()
    input_names: tuple[str, ...] = ()  # empty for a leaf


@dataclass(frozen=True)
class Readings:
    """A leaf's raw readings of one metric, as equal-length arrays in ascending order of source."""

    sources: IndexArray
    timestamps: IntArray  # Unix nanoseconds
    values: FloatArray


class SourceMeans(NamedTuple):
    sources: IndexArray  # ascending
    means: FloatArray  # source by metric, in the order of `OperatorContext.metrics`


@dataclass(frozen=True)
class Classification:
    """A return value of `evaluate_window` that also sets the result's `anomalies` and `warming_up`."""

    anomalies: list[Anomaly]
    warming_up: bool = False
    payload: Any = None


@dataclass(frozen=True)
class NarrowedOutput(Classification):
    """An analytic's output that does not cover the sources `excluded`. If there are any, it has no statistics."""

    excluded: FrozenBitMap = field(default_factory=FrozenBitMap)


@dataclass(frozen=True)
class InputResult:
    covered: FrozenBitMap
    metrics: dict[str, Statistics]
    payload: Any = None
    anomalies: list[Anomaly] = field(default_factory=list)
    warming_up: bool = False
    source_means: SourceMeans | None = None  # only for the kind `anomaly`, and for analytics


@dataclass(frozen=True)
class OperatorWindow:
    """One window's input. Each call receives its own copy, which it may modify or keep."""

    name: str
    parameters: dict[str, Any]
    window_start_ms: int
    readings: dict[str, Readings]  # by metric; empty unless the operator is a leaf of a user-defined kind
    # By operator name; only the inputs that cover a source. An `anomaly` leaf has one, under its own name.
    inputs: dict[str, InputResult]
    covered: FrozenBitMap = field(default_factory=FrozenBitMap)
