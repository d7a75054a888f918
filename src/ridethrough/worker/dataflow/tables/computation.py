"""One table's state for one window. It shares nothing with another commit's, so a record never mixes commits."""

import dataclasses
import math
import mmap
from collections.abc import Callable, Iterable

import numpy as np

from ridethrough.model.arrays import BoolArray, IntArray, compute_offsets, take_ranges
from ridethrough.model.data.result import convert_bitmap
from ridethrough.model.epoch.owners import Ownership
from ridethrough.model.window_schedule import TIME_TOLERANCE
from ridethrough.operators import table_format as wire
from ridethrough.operators.inputs import SourceWindows
from ridethrough.transport.messages import RecordFrame, RowFrame, Stage
from ridethrough.transport.node import Instant, ProtocolError
from ridethrough.worker.dataflow.tables import kernels, layout
from ridethrough.worker.dataflow.tables.compiler import Destination, PipelinePart, Table
from ridethrough.worker.dataflow.tables.owners import UNCHECKED_MASK, Permission, compile_owner_masks

MAX_SPARE_STATES = 2  # reusing a large state avoids its page faults
_WORD = np.dtype(np.int64)
_NO_WORDS = np.frombuffer(b"", _WORD)


def _read_words(data: bytes) -> IntArray:
    if len(data) % wire.WORD_BYTES:
        raise ProtocolError(f"a frame's section has {len(data)} bytes, which is no multiple of {wire.WORD_BYTES}")
    return np.frombuffer(data, _WORD)


class TableRunner:
    """A table with the buffers that its windows share."""

    def __init__(self, table: Table, round_trip: float) -> None:
        self.table = table
        self.frame_header = table.record.epoch.placement.number, table.record.placement_digest, table.index
        self.no_flush = np.zeros(len(table.flush_classes), np.bool_)
        self.set_round_trip(round_trip)
        self.first_window = -math.inf  # the previous commit alone computes the earlier ones
        self.last_window = math.inf  # once superseded: the last window that drains in this epoch
        self.computations: dict[int, Computation] = {}  # by window
        self.targets: list[RowTarget] = []
        self.unreplayed_windows: set[int] = set()  # whose retained rows arrived before this epoch
        self.suspected_records: set[int] = set()  # no window waits for them until one has arrived again
        self.state_bytes = wire.WORD_BYTES * table.state_size
        # Each record's data may start in another page.
        self.initial_bytes = min(table.initial_state.nbytes + mmap.PAGESIZE * len(table.records), self.state_bytes)
        self.spare_states: list[IntArray] = []
        self.output = np.empty(table.output_size, np.int64)
        self.frames = np.empty((len(table.routes), 2), np.int64)

    def set_round_trip(self, round_trip: float) -> None:
        self.schedule = dataclasses.replace(self.table.schedule, round_trip=round_trip)
        self.first_flush_offset = min(
            self.schedule.list_flush_offsets(*item)[0] for item in self.table.flush_classes or [(0, 0)]
        )

    def list_records(self, is_selected: Callable[[int], bool]) -> list[int]:
        """Return the records of other workers whose incarnation `is_selected`."""
        senders = self.table.records[:, layout.SENDER].tolist()
        return [index for index, sender in enumerate(senders) if sender and is_selected(sender)]


class RowTarget:
    """One pipeline's edges in a table."""

    def __init__(self, runner: TableRunner, part: PipelinePart) -> None:
        self.runner, self.part = runner, part
        self._ownership: Ownership | None = None
        self._masks: dict[int, IntArray] = {}

    def find_masks(self, permission: Permission, owner: int) -> IntArray | None:
        """Return None if `owner` has none of the sources."""
        ownership, fenced_sources = permission
        if ownership is None:
            return np.full(len(self.part.sources), UNCHECKED_MASK)
        if ownership is not self._ownership:
            self._ownership, self._masks = ownership, compile_owner_masks(ownership, self.part.sources)
            self._mark_unowned_edges()
        masks = self._masks.get(owner)
        if masks is None or not fenced_sources:
            return masks
        is_fenced = np.isin(self.part.sources, convert_bitmap(fenced_sources)) & (masks != 0)
        return np.where(is_fenced, masks | layout.IS_FENCED, masks)

    def _mark_unowned_edges(self) -> None:
        """Nobody reports a source without an owner, so it starts as SILENT. It is not final: a claim may be pending."""
        table, first_edge = self.runner.table, self.part.first_edge
        is_unowned = sum(self._masks.values(), np.zeros(len(self.part.sources), np.int64)) == 0
        words = table.initial_state[first_edge : first_edge + len(is_unowned)]
        if len(changed := (is_unowned != (words != 0)).nonzero()[0]):
            offsets = table.nodes[table.edges[first_edge + changed, layout.EDGE_NODE], layout.NODE_STATE_OFFSET]
            np.add.at(table.initial_state, offsets + layout.UNREPORTED_COUNT, np.where(is_unowned[changed], -1, 1))
            words[:] = is_unowned * (wire.SILENT << layout.EDGE_KIND_SHIFT)


class Computation:
    __slots__ = (
        "byte_count",
        "change",
        "change_time",
        "deadline",
        "flush_count",
        "flush_time",
        "runner",
        "state",
        "window",
    )

    def __init__(self, runner: TableRunner, window: int) -> None:
        self.runner, self.window, table = runner, window, runner.table
        self.state = runner.spare_states.pop() if runner.spare_states else np.empty(table.state_size, np.int64)
        self.state[: len(table.initial_state)] = table.initial_state
        self.byte_count = runner.initial_bytes  # the memory in use, by estimate
        self.change = layout.UNCHANGED  # the highest among its nodes
        self.flush_time = math.inf  # monotonic
        self.change_time = 0.0  # in Unix seconds, at which that flush was scheduled
        self.flush_count = 0
        self.deadline = runner.schedule.get_deadline(window)

    def schedule_flush(self, now: Instant) -> float:
        """Return the time of the next flush. One that is already scheduled stays."""
        if not now.monotonic < self.flush_time < math.inf:
            self.change_time, runner = now.wall, self.runner
            if now.wall >= (wall_time := runner.schedule.get_end_time(self.window) + runner.first_flush_offset):
                wall_time = min(self._list_flush_times())
            self.flush_time = now.monotonic + wall_time - now.wall + 2 * TIME_TOLERANCE  # so that no wave is repeated
        return self.flush_time

    def _list_flush_times(self) -> list[float]:
        find_time, classes = self.runner.schedule.find_flush_time, self.runner.table.flush_classes
        return [find_time(self.window, self.change_time, height, self.flush_count, hops) for height, hops in classes]

    def _mark_flushed_classes(self, now: Instant) -> BoolArray:
        times = self._list_flush_times()
        return np.array(times) <= min(times) + (now.monotonic - self.flush_time)

    def list_overdue_records(self, now: Instant) -> list[int]:
        """Return the records of other workers that a node lacks at its flush. Call this once `flush_time` is due."""
        table, overdue = self.runner.table, []
        is_absent = self.state[table.records[:, layout.STATE_OFFSET] + layout.SEQUENCE] == 0
        if (is_absent := is_absent & (table.records[:, layout.SENDER] != 0)).any():
            is_flushed = self._mark_flushed_classes(now)[table.nodes[:, layout.NODE_FLUSH_CLASS]]
            for start, stop in table.nodes[is_flushed, layout.NODE_INPUT_START :].tolist():
                overdue += table.links[start:stop][is_absent[table.links[start:stop]]].tolist()
        return overdue

    def settle_records(self, records: Iterable[int]) -> int:
        """Count `records` as reported. Return READY if a node then awaits no input, and otherwise UNCHANGED."""
        table, state, change = self.runner.table, self.state, layout.UNCHANGED
        for record in table.records[list(records)].tolist():
            if state[stage_offset := record[layout.STATE_OFFSET] + layout.STAGE] < Stage.SETTLED:
                state[stage_offset] = Stage.SETTLED
                nodes = table.links[record[layout.CONSUMER_START] : record[layout.CONSUMER_STOP]]
                for offset in table.nodes[nodes[nodes >= 0], layout.NODE_STATE_OFFSET].tolist():
                    state[offset + layout.UNREPORTED_COUNT] -= 1
                    if not state[offset + layout.UNREPORTED_COUNT]:
                        state[offset + layout.CHANGE] = change = layout.READY
        return change

    def release_state(self) -> None:
        if len(self.runner.spare_states) < MAX_SPARE_STATES:
            self.runner.spare_states.append(self.state)

    def merge_rows(self, part: PipelinePart, owner_masks: IntArray, frame: RowFrame, frame_number: int) -> int:
        """Like `merge_records`, return the highest CHANGE that the frame has caused."""
        table = self.runner.table
        if frame.raw and not np.isfinite(_read_words(frame.raw).view(np.float64)).all():
            raise ProtocolError(f"the rows of window {frame.window} have a raw reading that is not finite")
        change = kernels.merge_rows(
            table.nodes,
            table.edges,
            table.is_angle,
            self.state,
            owner_masks,
            part.first_edge,
            part.graph.source_count,
            _read_words(frame.rows),
            _read_words(frame.entries) if frame.entries else _NO_WORDS,
            len(frame.raw),
            frame_number,
        )
        if change < 0:
            raise ProtocolError(f"the rows of window {frame.window} are malformed: {kernels.ERROR_MESSAGES[change]}")
        return change

    def merge_records(self, frame: RecordFrame) -> int:
        table, words = self.runner.table, _read_words(frame.records)
        if not 0 < frame.incarnation < 1 << 63:
            raise ProtocolError(f"incarnation {frame.incarnation} is out of range")
        change = kernels.merge_records(
            table.nodes, table.records, table.links, len(table.is_angle), self.state, frame.incarnation, words
        )
        if change < 0:
            raise ProtocolError(f"the records of window {frame.window} are malformed: {kernels.ERROR_MESSAGES[change]}")
        if suspected := self.runner.suspected_records:
            offsets = table.records[:, layout.STATE_OFFSET] + layout.SEQUENCE
            is_received = (self.state[offsets] != 0) & (table.records[:, layout.SENDER] == frame.incarnation)
            suspected.difference_update(is_received.nonzero()[0].tolist())
        return change

    def emit_records(self, now: Instant) -> list[tuple[Destination, bytes]]:
        """Compute the nodes that are ready or whose flush is due, and return the new records of each destination."""
        is_flush = now.monotonic >= self.flush_time
        is_flushed = self._mark_flushed_classes(now) if is_flush else self.runner.no_flush
        table, output, frames = self.runner.table, self.runner.output, self.runner.frames
        arrays = table.nodes, table.records, table.edges, table.links, table.is_angle, table.routes
        frame_count, has_waiting_node = kernels.emit_records(*arrays, self.state, is_flushed, output, frames)
        self.change = layout.CHANGED if has_waiting_node else layout.UNCHANGED
        self.flush_count += is_flush and frame_count > 0
        emitted, start = [], 0
        for destination, end in frames[:frame_count].tolist():
            emitted.append((table.destinations[destination], output[start:end].tobytes()))
            start = end
        return emitted

    def read_record(self, record: int) -> bytes:
        """Return the latest data of the table's `record` without its source means, or nothing if it has none yet."""
        table = self.runner.table
        if not self.state[table.records[record, layout.STATE_OFFSET] + layout.SEQUENCE]:
            return b""
        data = self.state[table.records[record, layout.DATA_OFFSET] :]
        fixed_width = wire.RECORD_HEADER_WIDTH + len(table.is_angle) * wire.MOMENT_WIDTH
        data = data[: fixed_width + data[wire.RECORD_ENTRY_COUNT]].copy()
        data[wire.RECORD_MEAN_COUNT] = 0
        return data.tobytes()

    def list_raw_readings(self, operator: int, get_frame: Callable[[int], "RawRows"]) -> list[SourceWindows]:
        """Return the readings that a leaf of `Table.raw_edges` covers. `get_frame` takes a frame's number."""
        words = self.state[self.runner.table.raw_edges[operator]].tolist()
        rows_by_frame: dict[int, list[int]] = {}
        for word in words:
            if word >> layout.EDGE_KIND_SHIFT & layout.EDGE_KIND_MASK >= wire.COVERED:
                rows_by_frame.setdefault(word >> layout.EDGE_FRAME_SHIFT, []).append(word & layout.OWNER_MASK)
        return [get_frame(number).select_rows(rows) for number, rows in rows_by_frame.items()]


class RawRows:
    """Locates the raw readings of each row of a valid frame."""

    def __init__(self, frame: RowFrame, is_angle: BoolArray) -> None:
        rows = _read_words(frame.rows).reshape(-1, wire.compute_row_width(len(is_angle), bool(is_angle.any())))
        self._sources = (rows[:, 0] & wire.INDEX_MASK).astype(np.int32)
        counts = rows[:, 1 :: (rows.shape[1] - 1) // len(is_angle)].view(np.float64)
        self._counts = (counts * (rows[:, :1] & wire.ROW_HAS_RAW != 0)).astype(np.int32)
        self._offsets = compute_offsets(self._counts.sum(axis=1))
        self._readings = np.frombuffer(frame.raw).reshape(-1, 2)

    def select_rows(self, rows: list[int]) -> SourceWindows:
        start, stop, offsets = rows[0], rows[0] + len(rows), self._offsets
        if rows == list(range(start, stop)):
            readings = self._readings[offsets[start] : offsets[stop]]
            return SourceWindows(self._sources[start:stop], self._counts[start:stop], readings)
        counts = self._counts[indices := np.array(rows)]
        readings = take_ranges(self._readings, offsets[indices], counts.sum(axis=1))
        return SourceWindows(self._sources[indices], counts, readings)
