"""The unit that gateways forward and replicate: readings, and a watermark that follows them."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from ridethrough.client.producer.reports import NO_OUTCOMES, OutcomeArray
from ridethrough.model.arrays import NO_INDICES, FloatArray, IndexArray, IntArray

# Outcomes besides those of `Outcome`.
NEVER_ACCEPTED = 252  # late, and the primary's log shows that no earlier attempt was accepted
FAILED = 253  # the primary could apply no reading of the operation
SHED = 254
REPLAYED = 255  # an earlier attempt of the same request was accepted


class Operation(NamedTuple):
    """Sources are the producer's own indices, and metrics are indices into its current pipeline version."""

    sources: IndexArray
    metrics: IndexArray
    timestamps: IntArray
    values: FloatArray
    watermark_ns: int = 0
    watermark_sources: IntArray = NO_INDICES  # without repeats
    digest: bytes = b""  # of the request's body
    origin: object = None  # for the `ShardProducer` of the gateway that received the request; it is not forwarded

    def select_rows(self, rows: IntArray | slice, watermark_sources: IntArray = NO_INDICES) -> "Operation":
        columns = self.sources[rows], self.metrics[rows], self.timestamps[rows], self.values[rows]
        return Operation(*columns, self.watermark_ns, watermark_sources, self.digest, self.origin)

    def remap_metrics(self, new_indices: IndexArray) -> "Operation":
        """`new_indices` has one entry for each previous metric, and a last one of -1."""
        return self._replace(metrics=new_indices[self.metrics])


class Completion(NamedTuple):
    outcomes: OutcomeArray = NO_OUTCOMES  # empty if all were accepted
    error: str | None = None
    is_uncertain: bool = False  # with an `error`: any of the readings may have been applied


NO_READINGS = Operation(np.zeros(0, np.int32), np.zeros(0, np.int32), NO_INDICES, np.zeros(0))


def concatenate_operations(operations: list[Operation]) -> Operation:
    """Return their readings, without watermarks."""
    columns = zip(*(operation[:4] for operation in [NO_READINGS, *operations]), strict=True)
    sources, metrics, timestamps, values = map(np.concatenate, columns)
    return Operation(sources, metrics, timestamps, values)


def list_labels(labels: IndexArray) -> list[int]:
    """Return the distinct values among `labels`, which are small and not negative."""
    if not len(labels):
        return []
    if (first := int(labels.min())) == labels.max():
        return [first]
    distinct: list[int] = np.bincount(labels).nonzero()[0].tolist()
    return distinct


def list_source_labels(operation: Operation, labels: IndexArray) -> list[int]:
    """Return the distinct labels of the sources of `operation`. `labels` is by source."""
    return sorted(
        {*list_labels(labels.take(operation.sources)), *list_labels(labels.take(operation.watermark_sources))}
    )


def split_operation(operation: Operation, labels: IndexArray) -> Iterator[tuple[int, IntArray | None, Operation]]:
    """Split by `labels`, which is by source. Yield each label, its rows or None for all of them, and its part."""
    row_labels, watermark_labels = labels.take(operation.sources), labels.take(operation.watermark_sources)
    distinct = sorted({*list_labels(row_labels), *list_labels(watermark_labels)})
    if len(distinct) == 1:
        yield distinct[0], None, operation
        return
    for label in distinct:
        rows = (row_labels == label).nonzero()[0]
        yield label, rows, operation.select_rows(rows, operation.watermark_sources[watermark_labels == label])
