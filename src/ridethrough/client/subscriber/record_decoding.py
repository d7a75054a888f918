"""Converts the array data plane's records into the `Partial` from which a `Result` or an operator's input is built."""

import math
import struct
from collections.abc import Iterator
from functools import cached_property
from weakref import WeakKeyDictionary

import numpy as np
from pyroaring import BitMap

from ridethrough.model.arrays import IntArray, expand_ranges
from ridethrough.model.compiled_graph import CompiledGraph
from ridethrough.model.data.result import convert_bitmap, convert_sources
from ridethrough.model.data.summary import Annotation, Moments, Summary
from ridethrough.model.epoch import UNASSIGNED, Deployment, EpochRecord
from ridethrough.model.epoch.owners import Ownership
from ridethrough.model.fused_graph import fuse_operators
from ridethrough.operators import table_format as wire
from ridethrough.operators.aggregate import EMPTY_BITMAP
from ridethrough.transport.messages import Partial, RecordFrame, Stage
from ridethrough.transport.node import ProtocolError

_EMPTY_MOMENTS = (0.0, 0.0, math.inf, -math.inf, 0.0)  # up to TOTAL, which has the held values
_complete_scopes: WeakKeyDictionary[CompiledGraph, dict[int, BitMap]] = WeakKeyDictionary()


def _convert_indices(indices: IntArray) -> BitMap:
    return BitMap(convert_sources(indices))


class LatestFrames:
    """Holds an output's frames until they are decoded. A backlog then costs one decoding for each window and epoch."""

    def __init__(self) -> None:
        self._frames: dict[tuple[object, ...], tuple[int, RecordFrame]] = {}

    def add_frame(self, frame: RecordFrame) -> None:
        """`frame` has one record."""
        operator, start = frame.records[: wire.WORD_BYTES], wire.RECORD_SEQUENCE * wire.WORD_BYTES
        sequence = int.from_bytes(frame.records[start : start + wire.WORD_BYTES], "little", signed=True)
        key = frame.incarnation, frame.epoch_digest, frame.window, operator
        if key not in self._frames or self._frames[key][0] < sequence:
            self._frames[key] = sequence, frame

    def take_frames(self) -> list[RecordFrame]:
        frames, self._frames = self._frames, {}
        return [frame for _, frame in frames.values()]


class RecordDecoder:
    """For the records of one pipeline in one commit. Its operators are instances."""

    def __init__(self, record: EpochRecord, deployment: Deployment) -> None:
        self._graph, self._instances = record.graphs[deployment.graph_digest], record.get_instances(deployment)
        self._slots = self._instances.slots
        self.ownership = record.epoch.find_ownership(deployment.name)  # an ownership epoch may replace it
        self._header = struct.Struct(f"<{wire.RECORD_HEADER_WIDTH}q{wire.MOMENT_WIDTH * len(self._graph.metrics)}d")
        self._moment_widths = [wire.Y_SUM + is_angle for is_angle in self._graph.is_angle.tolist()]
        # Unless operators are shed, the scopes do not depend on the epoch, and a failover need not repeat them.
        self._has_shed = bool((self._slots == UNASSIGNED).any())
        self._scopes = {} if self._has_shed else _complete_scopes.setdefault(self._graph, {})

    def split_records(self, data: bytes) -> Iterator[tuple[int, bytes]]:
        """Yield each record with its operator. One worker may send an output's records of both epochs together.

        `decode_records` refuses a record whose counts are invalid.
        """
        start = 0
        while start + self._header.size <= len(data):
            operator, _, _, entry_count, mean_count = self._header.unpack_from(data, start)[: wire.RECORD_HEADER_WIDTH]
            word_count = max(entry_count + mean_count * (1 + len(self._moment_widths)), 0)
            stop = start + self._header.size + wire.WORD_BYTES * word_count
            yield operator - self._instances.offset, data[start:stop]
            start = stop

    def decode_records(self, data: bytes, ownership: Ownership | None = None) -> list[Partial]:
        """Raise `ProtocolError` if `data` is malformed. The caller checks each partial's sender.

        `ownership` replaces the epoch's if it is more recent. An unreported source without an owner is silent.
        """
        partials, start = [], 0
        while start < len(data):
            if (first_entry := start + self._header.size) > len(data):
                raise ProtocolError(f"a record has {len(data) - start} bytes; its header needs {self._header.size}")
            operator, sequence, stage, entry_count, mean_count, *values = self._header.unpack_from(data, start)
            first_mean = first_entry + wire.WORD_BYTES * entry_count
            start = first_mean + wire.WORD_BYTES * mean_count * (1 + len(self._moment_widths))
            operator -= self._instances.offset
            if not (first_entry <= first_mean <= start <= len(data) and 0 <= operator < len(self._slots)):
                raise ProtocolError(f"a record has {operator=}, {entry_count=} and {mean_count=} in {len(data)} bytes")
            if not Stage.PARTIAL <= stage <= Stage.COMPLETE:
                raise ProtocolError(f"the record of operator {operator} has the unknown stage {stage}")
            covered, annotations = self._get_scope(operator), EMPTY_BITMAP
            if entry_count:
                entries = np.frombuffer(data, np.int64, entry_count, first_entry)
                covered, annotations = self._apply_entries(covered, entries, ownership or self.ownership)
            summary = Summary(
                covered, annotations, self._split_moments(values) if covered else (), data[first_mean:start]
            )
            partials.append(Partial(operator, sequence, Stage(stage), summary))
        return partials

    def _split_moments(self, values: list[float]) -> tuple[Moments, ...]:
        moments = []
        for metric, width in enumerate(self._moment_widths):
            row = tuple(values[metric * wire.MOMENT_WIDTH : metric * wire.MOMENT_WIDTH + width])
            if not (math.isfinite(sum(row)) and row[wire.COUNT] >= 0 and row[wire.SQUARES] >= 0):
                raise ProtocolError(f"metric {metric} of a record has the invalid moments {row}")
            moments.append(row if row[wire.COUNT] else (*_EMPTY_MOMENTS, row[wire.TOTAL], 0.0, 0.0)[:width])
        return tuple(moments)

    @cached_property
    def _groups(self) -> IntArray:
        return fuse_operators(self._instances.graph, self._slots).groups

    def _find_sources(self, operators: int | IntArray) -> BitMap:
        graph = self._instances.graph
        sources = _convert_indices(
            graph.list_source_edges(graph.find_upstream(operators, self._slots != UNASSIGNED))[0]
        )
        sources.run_optimize()
        return sources

    def _get_scope(self, operator: int) -> BitMap:
        if (key := operator if self._has_shed else self._instances.get_operator(operator)) not in self._scopes:
            self._scopes[key] = self._find_sources(operator)
        return self._scopes[key]

    def _apply_entries(self, scope: BitMap, entries: IntArray, ownership: Ownership) -> tuple[BitMap, BitMap]:
        """Return the covered sources and the annotations."""
        kinds, starts, lengths = wire.split_entries(entries)
        source_count = self._graph.source_count
        limits = np.where(kinds == wire.ABSENT, len(self._slots), source_count)
        if (
            (kinds < 0) | (kinds >= wire.KIND_COUNT) | (starts + lengths > limits)
        ).any() or lengths.sum() > source_count:
            raise ProtocolError("a record has an entry whose kind or range is out of bounds")
        indices, kinds = expand_ranges(starts, lengths), kinds.repeat(lengths)
        unreported, silent, incomplete, below_rate, held = (
            _convert_indices(indices[kinds == kind]) & scope
            for kind in (wire.UNREPORTED, wire.SILENT, wire.INCOMPLETE, wire.BELOW_RATE, wire.HELD)
        )
        if len(absent := indices[kinds == wire.ABSENT]):
            unreported |= self._find_sources(np.isin(self._groups, absent).nonzero()[0]) & scope
        annotations = self._annotate_sources(unreported, silent, incomplete, below_rate, ownership)
        if held:
            annotations |= held.shift(Annotation.HELD * source_count)
        return scope - unreported - silent - incomplete, annotations

    def annotate_absent(self, operators: list[int]) -> BitMap:
        """Return the annotations for the sources upstream of `operators`, from which nothing has arrived."""
        unreported = BitMap().union(*map(self._get_scope, operators))
        return self._annotate_sources(unreported, EMPTY_BITMAP, EMPTY_BITMAP, EMPTY_BITMAP, self.ownership)

    def _annotate_sources(
        self, unreported: BitMap, silent: BitMap, incomplete: BitMap, below_rate: BitMap, ownership: Ownership
    ) -> BitMap:
        source_count = self._graph.source_count
        unreachable = BitMap().union(*(group.sources & unreported for group in ownership.groups))
        silent_leaves = self._graph.find_edges(convert_bitmap(silent | (unreported - unreachable)))[1]
        annotated = {
            Annotation.BELOW_RATE: convert_bitmap(below_rate),
            Annotation.INCOMPLETE: convert_bitmap(incomplete),
            Annotation.UNREACHABLE: convert_bitmap(unreachable),
            Annotation.SILENT_LEAF: silent_leaves,
        }
        return _convert_indices(np.concatenate([values + key * source_count for key, values in annotated.items()]))
