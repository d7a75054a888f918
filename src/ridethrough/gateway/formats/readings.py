"""The columnar form to which every input format is decoded."""

from collections.abc import Callable, Container, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import islice, repeat
from typing import NamedTuple

import numpy as np

from ridethrough.gateway.formats.name_table import UNKNOWN as UNKNOWN
from ridethrough.gateway.formats.name_table import ColumnCache, NameTable, build_name_table
from ridethrough.model.arrays import BoolArray, FloatArray, IndexArray, IntArray
from ridethrough.solver.jit import compile_kernel

SHED, EXPIRED = -2, -3  # in place of a source index, for a reading that was not decoded
# A body up to this size takes a few milliseconds, which is less than a thread would wait for the interpreter lock.
MAX_INLINE_BYTES = 2**21
_MAX_UNKNOWN_NAMES = 10
_MAX_EXAMINED_NAMES = 200
_MAX_REPORTED_NAME_LENGTH = 300


class Readings(NamedTuple):
    sources: IndexArray  # UNKNOWN where the pipeline has no such source; or SHED or EXPIRED
    metrics: IndexArray  # UNKNOWN where the pipeline has no such metric
    timestamps: IntArray
    values: FloatArray
    unknown_names: tuple[str, ...] = ()  # examples for the sender


@dataclass(eq=False)
class Schema:
    """The indices of a pipeline's names. A source's index keeps its meaning across pipeline updates.

    So does a metric's, which therefore refers to `metric_names` and not to the pipeline's current list.
    """

    sources: dict[str | None, int] = field(default_factory=dict)  # by name and by alias
    metrics: dict[str | None, int] = field(default_factory=dict)  # the key None is the metric of unlabelled readings
    metric_names: list[str] = field(default_factory=list)
    version: int = 0
    source_table: NameTable = field(default_factory=lambda: build_name_table([]))
    metric_table: NameTable = field(default_factory=lambda: build_name_table([]))
    source_columns: ColumnCache = field(default_factory=ColumnCache)
    metric_columns: ColumnCache = field(default_factory=ColumnCache)
    angle_metrics: Sequence[str] = ()
    # A decoder may skip the readings that these two exclude.
    is_shed: BoolArray = field(default_factory=lambda: np.zeros(0, np.bool_))  # by source; empty if none is
    expiry_ms: int = 0  # the start of the first window that is not past its deadline

    def update_names(
        self,
        source_names: Sequence[str],
        metric_names: Sequence[str],
        removed_sources: Container[str] = (),
        aliases: Mapping[str, int] | None = None,
    ) -> None:
        """Adopt a producer's names. `source_names` extends the previous list; `metric_names` may be any list."""
        self.version += 1
        live_names = [None if name in removed_sources else name for name in source_names]
        self.sources = {name: index for index, name in enumerate(live_names) if name is not None}
        self.sources.update((aliases or {}).items())
        self.metric_names += [name for name in metric_names if name not in self.metric_names]
        metrics: dict[str | None, int] = {name: self.metric_names.index(name) for name in metric_names}
        if (default_name := metric_names[0] if len(metric_names) == 1 else "value") in metrics:
            metrics[None] = metrics[default_name]
        self.metrics = metrics
        self.source_table = build_name_table(live_names, aliases)
        self.metric_table = build_name_table([name if name in metrics else None for name in self.metric_names])
        self.source_columns, self.metric_columns = ColumnCache(), ColumnCache()  # last, as a decoder reads them first


@compile_kernel
def select_used_rows(sources: IndexArray, is_shed: BoolArray, rows: IntArray) -> tuple[int, int]:
    """Mark the rows of shed sources, and list in `rows` those that are not skipped. Return their count and SHED's."""
    used_count = shed_count = 0
    for row in range(len(sources)):
        source = sources[row]
        if len(is_shed):  # without a branch on the source, which could not be predicted
            sources[row] = source = source + (SHED - source) * ((source >= 0) & is_shed[np.uint64(max(source, 0))])
        rows[np.uint64(used_count)] = row
        used_count, shed_count = used_count + (source >= UNKNOWN), shed_count + (source == SHED)
    return used_count, shed_count


def resolve_names(indices: dict[str | None, int], names: Sequence[str | None]) -> tuple[IndexArray, tuple[str, ...]]:
    """Return the index of each name, and examples of the unknown names."""
    resolved = np.fromiter(map(indices.get, names, repeat(UNKNOWN)), dtype=np.int32, count=len(names))
    return resolved, list_unknown_names(resolved, names.__getitem__)


def list_unknown_names(indices: IndexArray, get_name: Callable[[int], str | None]) -> tuple[str, ...]:
    """Return examples of the names whose entry in `indices` is UNKNOWN."""
    if indices.min(initial=0) >= 0:
        return ()
    rows = (indices == UNKNOWN).nonzero()[0][:_MAX_EXAMINED_NAMES]
    examples = islice(dict.fromkeys(map(get_name, rows.tolist())), _MAX_UNKNOWN_NAMES)
    return tuple("(no metric)" if name is None else name[:_MAX_REPORTED_NAME_LENGTH] for name in examples)


def concatenate_readings(parts: Sequence[Readings]) -> Readings:
    if len(parts) == 1:
        return parts[0]
    if not parts:
        return Readings(np.zeros(0, np.int32), np.zeros(0, np.int32), np.zeros(0, np.int64), np.zeros(0))
    sources, metrics, timestamps, values, name_groups = zip(*parts, strict=True)
    names = tuple(dict.fromkeys(name for group in name_groups for name in group))[:_MAX_UNKNOWN_NAMES]
    return Readings(
        np.concatenate(sources), np.concatenate(metrics), np.concatenate(timestamps), np.concatenate(values), names
    )
