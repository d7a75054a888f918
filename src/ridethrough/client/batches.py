"""Encodes a window's sources as one or more batches for each worker."""

from collections.abc import Iterator

import numpy as np

from ridethrough.client.segments import Prefix, SealedWindow
from ridethrough.model.arrays import BoolArray, FloatArray, IntArray, compute_offsets, find_run_starts
from ridethrough.model.result import PipelineView
from ridethrough.transport.messages import Batch, PrefixBatch, SuffixBatch

TARGET_BATCH_READINGS = 1_000_000


class BatchEncoder:
    """Each method yields the slots and batches of the sources that `is_selected` marks."""

    def __init__(self, view: PipelineView, pipeline_indices: IntArray, slots: IntArray) -> None:
        self._schema_digest = view.layout.schema_digest
        self._declared_counts = view.catalog.declared_counts
        self._pipeline_indices = pipeline_indices
        self._slots = slots

    def encode_prefixes(self, prefix: Prefix, is_selected: BoolArray) -> Iterator[tuple[int, Batch]]:
        if len(rows := self._sort_rows(is_selected)):
            counts = prefix.segment.counts.take(rows, axis=0)
            for slot, columns in self._split_columns(rows, counts, counts, prefix.segment.take_readings(rows)):
                yield slot, PrefixBatch(self._schema_digest, prefix.window, *columns, prefix.identifier)

    def encode_suffixes(self, sealed: SealedWindow, is_selected: BoolArray) -> Iterator[tuple[int, Batch]]:
        if sealed.prefix is not None and len(rows := self._sort_rows(is_selected)):
            counts, total_counts = sealed.suffix.counts.take(rows, axis=0), sealed.counts.take(rows, axis=0)
            for slot, columns in self._split_columns(rows, counts, total_counts, sealed.suffix.take_readings(rows)):
                yield slot, SuffixBatch(self._schema_digest, sealed.window, *columns, sealed.prefix.identifier)

    def encode_windows(
        self, sealed: SealedWindow, is_selected: BoolArray, is_admitted: BoolArray
    ) -> Iterator[tuple[int, Batch]]:
        """A source that is not admitted is sent without readings, so that the result reports it as incomplete."""
        if len(rows := self._sort_rows(is_selected)):
            has_readings = is_admitted[rows]
            counts = sealed.counts.take(rows, axis=0) * has_readings[:, None]
            for slot, columns in self._split_columns(rows, counts, counts, sealed.take_readings(rows[has_readings])):
                yield slot, Batch(self._schema_digest, sealed.window, *columns)

    def _sort_rows(self, is_selected: BoolArray) -> IntArray:
        rows = is_selected.nonzero()[0]
        return rows[self._slots[rows].argsort(kind="stable")]

    def _split_columns(
        self, rows: IntArray, counts: IntArray, total_counts: IntArray, readings: FloatArray
    ) -> Iterator[tuple[int, tuple[bytes, bytes, bytes, memoryview]]]:
        slots, sources, offsets = self._slots[rows], self._pipeline_indices[rows], compute_offsets(counts.sum(axis=1))
        source_bytes, count_bytes = sources.astype("<i4").tobytes(), counts.astype("<i4").tobytes()
        below_rate = (total_counts.min(axis=1) < self._declared_counts[sources]).tobytes()
        reading_bytes, count_width = readings.reshape(-1).view(np.uint8).data, 4 * counts.shape[1]
        # Both terms are non-decreasing, so a batch ends at a new destination or at the size target.
        bounds = np.append(find_run_starts(slots + offsets[:-1] // TARGET_BATCH_READINGS), len(slots))
        row_bounds, byte_bounds = bounds.tolist(), (offsets[bounds] * 8 * readings.shape[1]).tolist()
        for index, slot in enumerate(slots[bounds[:-1]].tolist()):
            start, stop = row_bounds[index], row_bounds[index + 1]
            columns = (
                source_bytes[4 * start : 4 * stop],
                count_bytes[count_width * start : count_width * stop],
                below_rate[start:stop],
                reading_bytes[byte_bounds[index] : byte_bounds[index + 1]],
            )
            yield slot, columns
