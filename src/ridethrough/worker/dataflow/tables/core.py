"""Routes a worker's frames into its tables, and returns what they emit. Performs no I/O and reads no clock.

- The first complete row of a source-window from one of its owners counts. Rows belong to no epoch: they are retained
  until their deadline, and each new epoch merges them again, old windows at a limited rate.
- A superseded epoch finishes the windows that had started. While it covers most sources, its successor skips the
  windows that it could hardly deliver on time.
- A node emits at once when all of its inputs have reported, and when they are final. Other changes wait for a flush,
  at a time that `WindowSchedule` derives from its distance to the outputs.
- A *suspected* input counts as reported until it arrives again: one that has missed a flush, or whose worker has
  closed its link or was removed. So an incomplete result is ready long before its release.
- Under overload, a frame whose window is due costs no kernel call, and current epochs and early deadlines emit first.
  Above the memory limit, draining epochs are dropped first, and then the windows that are furthest from the present.
"""

import functools
import heapq
import itertools
import logging
import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from pyroaring import BitMap

from ridethrough.client.subscriber.record_decoding import RecordDecoder
from ridethrough.model.data.result import convert_sources
from ridethrough.model.epoch import Deployment, EpochRecord
from ridethrough.model.epoch.owners import Fence, Ownership
from ridethrough.model.window_schedule import WindowSchedule
from ridethrough.operators.inputs import SourceWindows
from ridethrough.operators.table_format import INDEX_MASK, WORD_BYTES, compute_row_width
from ridethrough.transport.backlog import Backlog
from ridethrough.transport.messages import Partial, RecordFrame, RowFrame
from ridethrough.transport.node import Instant, ProtocolError
from ridethrough.worker.dataflow.tables import layout
from ridethrough.worker.dataflow.tables.compiler import HostDestination, OutputDestination, compile_tables
from ridethrough.worker.dataflow.tables.computation import Computation, RawRows, RowTarget, TableRunner
from ridethrough.worker.dataflow.tables.owners import Permission, find_fenced_sources

logger = logging.getLogger(__name__)

MAX_DRAINING_COMMITS = 2
MAX_STATE_BYTES = 2 << 30  # of the retained rows, and of the parts of the states that have been written
EVICTION_TARGET_SHARE = 0.9  # of that limit, so that not every frame causes an eviction
FRAME_OVERHEAD_BYTES = 512
RECORD_COPY_COUNT = 3  # of an input in a state: itself, and the records of its consumers
_UNCHECKED = Permission(None)


class HostInput(NamedTuple):
    """For the operators that are not tabular: an aggregate's partial, or the input of a leaf of another kind."""

    record: EpochRecord
    deployment: Deployment
    window: int
    partial: Partial
    readings: list[SourceWindows]  # for a leaf that needs raw ones


OutgoingFrame = tuple[str | OutputDestination, RecordFrame, float]  # with the deadline, in Unix seconds


@dataclass(slots=True)
class _RetainedRows:
    deadline: float  # in Unix seconds
    frames: list[RowFrame]
    permissions: list[Permission]  # of each frame
    byte_count: int = 0


@dataclass(slots=True)
class _Schema:
    schedule: WindowSchedule  # with the longest deadline among the running epochs
    row_width: int
    ownership: Ownership  # of the latest epoch with this schema
    epoch: int = 0  # that one
    permission: Permission = _UNCHECKED  # of a frame that no fence affects
    targets: list[RowTarget] = field(default_factory=list)
    windows: dict[int, _RetainedRows] = field(default_factory=dict)


class TableDataflow:
    def __init__(self, incarnation: int, max_state_bytes: int = MAX_STATE_BYTES) -> None:
        self.due_frame_count = 0  # that arrived outside their window's open period
        self.evicted_window_count = 0
        self.emission_time = math.inf  # monotonic; before it, `collect_emission` has nothing to do
        self._incarnation, self._max_state_bytes = incarnation, max_state_bytes
        self._epoch = 0
        self._placement_digest = b""
        self.round_trip = 0.0
        self._commits: list[list[TableRunner]] = []  # the last one is current
        self._commit_times = deque([-math.inf], MAX_DRAINING_COMMITS)  # of the latest placements, in Unix seconds
        self._runners: dict[tuple[bytes, int], TableRunner] = {}  # by placement digest and table index
        self._schemas: dict[bytes, _Schema] = {}
        self._current_schemas: set[bytes] = set()
        self._decoders: dict[tuple[TableRunner, str], RecordDecoder] = {}  # by pipeline
        self._pending: dict[Computation, None] = {}
        self._replays: list[tuple[float, int, TableRunner, int]] = []  # a heap by monotonic time; ends with the window
        self._replay_numbers = itertools.count()
        self._backlog: Backlog[RowFrame | RecordFrame] = Backlog()
        self._state_bytes = 0

    @property
    def is_idle(self) -> bool:
        return not self._runners

    def activate_epoch(self, record: EpochRecord, slot: int | None, now: Instant) -> None:
        """Run the epochs of one commit. `slot` is None if this worker takes none of their operators.

        If they change only the owners, the tables and their states stay.
        """
        if record.placement_digest != self._placement_digest:
            self._placement_digest = record.placement_digest
            self._replace_tables(record, slot, now)
        else:
            self._adopt_ownership(record)
        self._accept_backlog(now)
        self.emission_time = -math.inf

    def set_round_trip(self, round_trip: float) -> None:
        self.round_trip = round_trip
        for runner in self._runners.values():
            runner.set_round_trip(round_trip)

    def list_addresses(self) -> set[str]:
        """Return the workers to which the running epochs send."""
        return {item for runner in self._runners.values() for item in runner.table.destinations if type(item) is str}

    def accept_rows(self, frame: RowFrame, now: Instant) -> None:
        """`frame.owner` is not authenticated: any sender that may send rows can name any owner."""
        if (schema := self._schemas.get(frame.schema_digest)) is None:
            self._backlog.add_message(frame, now.monotonic)
            return
        window, retained = frame.window, schema.windows.get(frame.window)
        if now.wall >= retained.deadline if retained else not schema.schedule.is_window_open(window, now.wall):
            self.due_frame_count += 1
            return
        permission = schema.permission if frame.epoch == schema.epoch else _select_permission(schema, frame)
        for target in schema.targets:
            self._merge_rows(target, frame, permission, len(retained.frames) if retained else 0, now)
        if retained is None:
            retained = schema.windows[window] = _RetainedRows(schema.schedule.get_deadline(window), [], [])
        size = FRAME_OVERHEAD_BYTES + len(frame.rows) + len(frame.entries) + len(frame.raw)
        retained.frames.append(frame)
        retained.permissions.append(permission)
        retained.byte_count += size
        self._state_bytes += size
        if self._state_bytes > self._max_state_bytes:
            self._evict_windows(now.wall)

    def accept_records(self, frame: RecordFrame, now: Instant) -> None:
        """The transport has checked that `frame.incarnation` is the sender's."""
        if (runner := self._runners.get((frame.epoch_digest, frame.table))) is None:
            if frame.epoch > self._epoch:
                self._backlog.add_message(frame, now.monotonic)
            return
        computation = runner.computations.get(frame.window) or self._open_computation(runner, frame.window, now)
        if computation is None or now.wall >= computation.deadline:
            self.due_frame_count += 1
            return
        self._record_change(computation, computation.merge_records(frame), len(frame.records), now)
        if self._state_bytes > self._max_state_bytes:
            self._evict_windows(now.wall)

    def suspect_workers(self, is_suspected: Callable[[int], bool], now: Instant) -> None:
        """Stop waiting for the workers whose incarnation `is_suspected`."""
        for runner in self._runners.values():
            self._suspect_records(runner, runner.list_records(is_suspected), -math.inf, now)

    def describe_fences(self, schema_digest: bytes, sources: BitMap) -> tuple[Fence, ...] | None:
        """Return the end of each source's latest window with an owner's row, or None for an unknown schema."""
        if (schema := self._schemas.get(schema_digest)) is None:
            return None
        fences = []
        for window, retained in sorted(schema.windows.items(), reverse=True):
            counted = BitMap()
            for frame, (ownership, _) in zip(retained.frames, retained.permissions, strict=True):
                words = np.frombuffer(frame.rows, np.int64, len(frame.rows) // WORD_BYTES)
                sent = BitMap(convert_sources(words[:: schema.row_width] & INDEX_MASK)) & sources
                counted |= sent & ownership.find_sources(frame.owner) if sent and ownership else sent
            if counted:
                fences.append(Fence(counted, (window + 1) * schema.schedule.window_ms * 1_000_000))
                sources = sources - counted
        return tuple(fences)

    def list_output_frames(self, destination: OutputDestination, now: Instant) -> list[OutgoingFrame]:
        """Return the output's latest record of each open window and epoch, for a new subscriber."""
        return [
            (destination, RecordFrame(self._incarnation, *runner.frame_header, window, data), computation.deadline)
            for runner in self._runners.values()
            for record in runner.table.output_records.get(destination, ())
            for window, computation in runner.computations.items()
            if now.wall < computation.deadline and (data := computation.read_record(record))
        ]

    def expire_windows(self, now: Instant) -> float:
        """Free what has expired, and return the Unix time at which the next epoch has drained."""
        self._expire_windows(now.wall)
        self._backlog.remove_expired(now.monotonic)
        runners = [runner for runner in self._runners.values() if runner.last_window < math.inf]
        return min((runner.schedule.get_deadline(int(runner.last_window)) for runner in runners), default=math.inf)

    def collect_emission(self, now: Instant) -> tuple[list[OutgoingFrame], list[HostInput]]:
        """Return what is ready. Call this after a group of frames, once `emission_time` is reached."""
        frames: list[OutgoingFrame] = []
        host_inputs, next_time, pending = [], self._run_replays(now) if self._replays else math.inf, self._pending
        for item in [item for item in pending if now.monotonic >= item.flush_time]:
            self._suspect_records(item.runner, item.list_overdue_records(now), item.window, now)
        for computation in sorted(pending, key=_rank_computation) if len(pending) > 1 else list(pending):
            if now.wall >= computation.deadline:
                computation.change = layout.UNCHANGED
            elif computation.change == layout.READY or now.monotonic >= computation.flush_time:
                runner, window = computation.runner, computation.window
                for destination, data in computation.emit_records(now):
                    if type(destination) is HostDestination:
                        host_inputs += self._decode_host_inputs(computation, destination.deployment, data)
                    else:
                        frame = RecordFrame(self._incarnation, *runner.frame_header, window, data)
                        frames.append((destination, frame, computation.deadline))  # type: ignore[arg-type]
            if computation.change == layout.UNCHANGED:
                computation.flush_time = math.inf
                del pending[computation]
            else:
                next_time = min(next_time, computation.schedule_flush(now))
        self.emission_time = next_time
        return frames, host_inputs

    def _replace_tables(self, record: EpochRecord, slot: int | None, now: Instant) -> None:
        for runner in self._runners.values():
            runner.last_window = min(runner.last_window, now.wall * 1000 // runner.schedule.window_ms)
        self.suspect_workers(lambda incarnation: incarnation not in record.epoch.incarnations, now)
        self._replays = [item for item in self._replays if item[0] <= now.monotonic]  # the new epoch has the others
        heapq.heapify(self._replays)
        tables = [] if slot is None else compile_tables(record, slot)
        runners = [TableRunner(table, self.round_trip) for table in tables]
        commit_time, surviving = record.epoch.placement.created_ms / 1000, set(record.epoch.surviving_pipelines)
        for runner in runners:  # the commit that is dropped below must have drained
            if (
                surviving.issuperset(runner.table.pipelines)
                and commit_time > self._commit_times[0] + runner.schedule.drain_period
            ):
                runner.first_window = runner.schedule.find_first_timely_window(commit_time)
        self._commit_times.append(commit_time)
        for dropped in self._commits[:-MAX_DRAINING_COMMITS]:
            for runner in dropped:
                runner.last_window = -math.inf
        self._commits = [*self._commits[-MAX_DRAINING_COMMITS:], runners]
        self._runners |= {runner.frame_header[1:]: runner for runner in runners}
        self._adopt_ownership(record)
        for runner in runners:
            for part in runner.table.parts:
                schema = self._schemas[part.graph.schema_digest]
                runner.targets.append(RowTarget(runner, part))
                schema.targets.insert(0, runner.targets[-1])
                runner.unreplayed_windows.update(schema.windows)
            for window in runner.unreplayed_windows:
                if now.wall < runner.schedule.get_release_time(window):
                    replay_time = now.monotonic + runner.schedule.compute_replay_delay(window, now.wall)
                    heapq.heappush(self._replays, (replay_time, next(self._replay_numbers), runner, window))
        self._expire_windows(now.wall)

    def _adopt_ownership(self, record: EpochRecord) -> None:
        self._epoch, self._current_schemas = record.epoch.number, set()
        ownerships = {ownership.pipeline: ownership for ownership in record.epoch.ownerships}
        for deployment in record.epoch.deployments:
            graph = record.graphs[deployment.graph_digest]
            ownership = ownerships.get(deployment.name) or Ownership(deployment.name)
            schedule = WindowSchedule.from_graph(graph)
            row_width = compute_row_width(len(graph.metrics), bool(graph.angle_metrics))
            schema = self._schemas.setdefault(graph.schema_digest, _Schema(schedule, row_width, ownership))
            schema.epoch, schema.permission = self._epoch, Permission(ownership)
            schedules = [schedule, *(target.runner.schedule for target in schema.targets)]
            previous, schema.ownership = schema.schedule, ownership
            schema.schedule = max(schedules, key=lambda item: item.deadline_ms)
            for window, retained in schema.windows.items() if schema.schedule != previous else ():
                retained.deadline = schema.schedule.get_deadline(window)
            self._current_schemas.add(graph.schema_digest)

    def _accept_backlog(self, now: Instant) -> None:
        for frame in self._backlog.take_messages():
            try:
                if isinstance(frame, RowFrame):
                    self.accept_rows(frame, now)
                else:
                    self.accept_records(frame, now)
            except ProtocolError as error:
                logger.warning("dropped a frame", extra={"reason": str(error)})

    def _run_replays(self, now: Instant) -> float:
        """Open the windows whose replay is due, and return the monotonic time of the next."""
        while self._replays and self._replays[0][0] <= now.monotonic:
            _, _, runner, window = heapq.heappop(self._replays)
            if window in runner.unreplayed_windows:
                self._open_computation(runner, window, now)
        return self._replays[0][0] if self._replays else math.inf

    def _replay_rows(self, runner: TableRunner, window: int, now: Instant) -> None:
        for target in runner.targets:
            retained = self._schemas[target.part.graph.schema_digest].windows.get(window)
            for number, frame in enumerate(retained.frames) if retained else ():
                try:
                    self._merge_rows(target, frame, retained.permissions[number], number, now)  # type: ignore[union-attr]
                except ProtocolError as error:  # it arrived before any local leaf could validate it
                    logger.warning("dropped a frame", extra={"reason": str(error)})

    def _merge_rows(
        self, target: RowTarget, frame: RowFrame, permission: Permission, frame_number: int, now: Instant
    ) -> None:
        if (masks := target.find_masks(permission, frame.owner)) is not None:
            runner = target.runner
            computation = runner.computations.get(frame.window) or self._open_computation(runner, frame.window, now)
            if computation is not None:
                change = computation.merge_rows(target.part, masks, frame, frame_number)
                self._record_change(computation, change, len(frame.rows) // 2 + len(frame.entries), now)

    def _open_computation(self, runner: TableRunner, window: int, now: Instant) -> Computation | None:
        if not runner.first_window <= window <= runner.last_window or not runner.schedule.is_window_open(
            window, now.wall
        ):
            return None
        computation = runner.computations[window] = Computation(runner, window)
        self._state_bytes += computation.byte_count
        if runner.suspected_records:
            self._record_change(computation, computation.settle_records(runner.suspected_records), 0, now)
        if window in runner.unreplayed_windows:
            runner.unreplayed_windows.remove(window)
            self._replay_rows(runner, window, now)
        return computation

    def _suspect_records(self, runner: TableRunner, records: list[int], first_window: float, now: Instant) -> None:
        runner.suspected_records.update(records)
        for window, computation in runner.computations.items() if records else ():
            if window >= first_window:
                self._record_change(computation, computation.settle_records(records), 0, now)

    def _record_change(self, computation: Computation, change: int, byte_count: int, now: Instant) -> None:
        """`change` is the highest that a merge of `byte_count` bytes has caused."""
        if change > computation.change:
            computation.change, self._pending[computation] = change, None
            emission_time = -math.inf if change == layout.READY else computation.schedule_flush(now)
            self.emission_time = min(self.emission_time, emission_time)
        # A state has room for its largest records, but only the pages that are written use memory.
        if computation.byte_count < computation.runner.state_bytes:
            computation.byte_count += RECORD_COPY_COUNT * byte_count
            self._state_bytes += RECORD_COPY_COUNT * byte_count

    def _decode_host_inputs(self, computation: Computation, deployment: Deployment, data: bytes) -> list[HostInput]:
        record, key = computation.runner.table.record, (computation.runner, deployment.name)
        if key not in self._decoders:
            self._decoders[key] = RecordDecoder(record, deployment)
        (graph, _, offset), window, inputs = record.get_instances(deployment), computation.window, []
        schema = self._schemas.get(graph.schema_digest)
        frames = schema.windows[window].frames if schema and window in schema.windows else []
        get_frame = functools.cache(lambda number: RawRows(frames[number], graph.is_angle))
        for partial in self._decoders[key].decode_records(data, schema.ownership if schema else None):
            readings = []
            if graph.needs_raw_readings.item(partial.operator):
                readings = computation.list_raw_readings(offset + partial.operator, get_frame)
            inputs.append(HostInput(record, deployment, window, partial, readings))
        return inputs

    def _close_computation(self, runner: TableRunner, window: int) -> None:
        if (computation := runner.computations.pop(window, None)) is not None:
            self._pending.pop(computation, None)
            self._state_bytes -= computation.byte_count
            computation.release_state()

    def _drop_rows(self, schema: _Schema, window: int) -> None:
        """A computation refers to its rows' frames by number, so it cannot outlive them."""
        self._state_bytes -= schema.windows.pop(window).byte_count
        for target in schema.targets:
            self._close_computation(target.runner, window)

    def _expire_windows(self, wall_time: float) -> None:
        has_drained = False
        for key, runner in list(self._runners.items()):
            first_window = runner.schedule.find_first_open_window(wall_time)
            for window in [item for item in runner.computations if not first_window <= item <= runner.last_window]:
                self._close_computation(runner, window)
            if first_window > runner.last_window:
                del self._runners[key]
                runner.targets.clear()  # a reference cycle would keep its buffers until the next full collection
                has_drained = True
        if has_drained:
            running = set(self._runners.values())
            self._commits = [[runner for runner in commit if runner in running] for commit in self._commits]
            self._decoders = {key: decoder for key, decoder in self._decoders.items() if key[0] in running}
            for schema in self._schemas.values():
                schema.targets = [target for target in schema.targets if target.runner in running]
        for digest, schema in list(self._schemas.items()):
            is_used = schema.targets or digest in self._current_schemas
            first_window = schema.schedule.find_first_open_window(wall_time)
            for window in [item for item in schema.windows if item < first_window or not is_used]:
                self._drop_rows(schema, window)
            if not is_used:
                del self._schemas[digest]

    def _evict_windows(self, wall_time: float) -> None:
        self._expire_windows(wall_time)
        candidates: list[tuple[bool, TableRunner | _Schema, int]] = [
            (runner.last_window < math.inf, runner, window)
            for runner in self._runners.values()
            for window in runner.computations
        ]
        candidates += [(False, schema, window) for schema in self._schemas.values() for window in schema.windows]
        candidates.sort(key=lambda item: (item[0], abs(item[1].schedule.get_end_time(item[2]) - wall_time)))
        while self._state_bytes > EVICTION_TARGET_SHARE * self._max_state_bytes:
            _, holder, window = candidates.pop()
            self.evicted_window_count += 1
            if isinstance(holder, _Schema):
                self._drop_rows(holder, window)
            else:
                self._close_computation(holder, window)


def _select_permission(schema: _Schema, frame: RowFrame) -> Permission:
    if frame.epoch > schema.epoch:
        return _UNCHECKED
    start_ns = frame.window * schema.schedule.window_ms * 1_000_000
    return Permission(schema.ownership, find_fenced_sources(schema.ownership, start_ns))


def _rank_computation(computation: Computation) -> tuple[bool, float]:
    """The most valuable computation has the lowest rank."""
    return computation.runner.last_window < math.inf, computation.deadline
