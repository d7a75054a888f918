"""An operator's output for one window. Values and coverage are one object, so they cannot disagree."""

from collections.abc import Iterable
from enum import IntEnum
from typing import Any, Literal

import msgspec
from pyroaring import BitMap

# The count, SUM, MINIMUM, MAXIMUM, SQUARES, the sum of the sources' means, X_SUM, and for an angle only, Y_SUM.
# `operators.table_format` defines the capitalized ones.
Moments = tuple[float, ...]


class Annotation(IntEnum):
    """`Summary.annotations` holds `annotation * source_count + index`, so that one union merges them all."""

    BELOW_RATE = 0  # a covered source with fewer readings than its declared rate
    INCOMPLETE = 1  # a source that was left out for too few readings
    UNREACHABLE = 2  # a source whose leaf has heard from none of its producers
    HELD = 3  # a covered source whose last reading stands in for a metric's
    SILENT_LEAF = 4  # a leaf operator that is running, even if the summary has none of its sources


class Anomaly(msgspec.Struct, frozen=True):
    input: str
    metric: str
    score: float  # absolute deviation from the baseline, in standard deviations
    direction: Literal["above", "below"]


class Provenance(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The failed operators and the operator states behind a summary. The windows are None without a state."""

    is_provisional: bool = False
    failed_operators: tuple[str, ...] = ()
    start_window: int | None = None  # of the youngest state
    min_last_window: int | None = None  # over the last window of each state
    max_last_window: int | None = None
    missing_count: int = 0  # of the state that lacks the most windows


def merge_provenances(provenances: Iterable[Provenance | None]) -> Provenance | None:
    parts = list(filter(None, provenances))
    if len(parts) <= 1:
        return parts[0] if parts else None
    return Provenance(
        any(part.is_provisional for part in parts),
        tuple(sorted({name for part in parts for name in part.failed_operators})),
        max((part.start_window for part in parts if part.start_window is not None), default=None),
        min((part.min_last_window for part in parts if part.min_last_window is not None), default=None),
        max((part.max_last_window for part in parts if part.max_last_window is not None), default=None),
        max(part.missing_count for part in parts),
    )


class Summary(msgspec.Struct, frozen=True, array_like=True, gc=False):
    covered: BitMap
    annotations: BitMap
    moments: tuple[Moments, ...] = ()  # one per metric, or none
    # Only upstream of a classifier: float64 rows of a source index and its mean for each metric.
    source_means: bytes = b""
    anomalies: tuple[Anomaly, ...] = ()  # in descending order of score
    warming_up: bool = False
    payload: Any = None  # from a user-defined kind
    provenance: Provenance | None = None
