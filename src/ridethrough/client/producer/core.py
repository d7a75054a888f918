"""The producer's state machine: seals readings into source-windows and routes them by epoch. Performs no I/O."""

import math
from collections.abc import Callable, Container, Sequence

import numpy as np
from numpy.typing import NDArray
from pyroaring import BitMap

from ridethrough.client.follower import EpochFollower
from ridethrough.client.producer.batching import ReportFilter, RowHold
from ridethrough.client.producer.claims import ClaimTable
from ridethrough.client.producer.defaults import DEFAULT_MAX_LEAD_MS
from ridethrough.client.producer.held_values import HoldTimer
from ridethrough.client.producer.leaf_fences import LeafFencer
from ridethrough.client.producer.outbox import Outbox
from ridethrough.client.producer.receivers import find_link_addresses
from ridethrough.client.producer.reducer import StreamReducer
from ridethrough.client.producer.reports import ProducerCounters, SendReport
from ridethrough.client.producer.retention import DeliveryCheck
from ridethrough.client.producer.router import Frames, TableRouter
from ridethrough.model.arrays import NO_INDICES, FloatArray, IndexArray, IntArray
from ridethrough.model.compiled_graph import CompiledGraph
from ridethrough.model.data.result import PipelineView, convert_bitmap, convert_sources
from ridethrough.model.epoch.owners import Fence, InputKey, InputKind, derive_owner
from ridethrough.model.window_schedule import WindowSchedule
from ridethrough.transport.clock import CLOCK_TOLERANCE
from ridethrough.transport.delivery.endpoint import Endpoint
from ridethrough.transport.delivery.peer import Frame
from ridethrough.transport.messages import (
    Claim,
    ClaimAcknowledgement,
    ClaimRefusal,
    DeliveryMessage,
    FenceRequest,
    LeafFenceReply,
    Message,
    OwnerConflict,
    Release,
    RowFrame,
)
from ridethrough.transport.node import Instant, Link, Network

MAINTENANCE_INTERVAL = 0.2  # at most; a clock step and a late link are noticed within it
MAX_CLOCK_STEP = 5.0  # after a longer step back, nothing that was sealed under the earlier clock stays sealed


def _get_row_format(graph: CompiledGraph) -> object:
    return set(graph.metrics), set(graph.angle_metrics), graph.window_ms


class ProducerCore:
    """Source indices are positions in `source_indices`, which a pipeline update only extends."""

    sealer: StreamReducer  # this and the next exist once `view` is set
    _router: TableRouter

    def __init__(
        self,
        placer_addresses: Sequence[str],
        pipeline: str,
        network: Network,
        allowed_lateness_ms: float | None = None,
        max_lead_ms: int = DEFAULT_MAX_LEAD_MS,
        owner: int | None = None,
        is_redundant: bool = False,
        id: str | None = None,
    ) -> None:
        self.follower = EpochFollower(placer_addresses, pipeline, network)
        self.view: PipelineView | None = None
        self.counters = ProducerCounters()
        self.source_indices: dict[str, int] = {}
        self._time_limits = (allowed_lateness_ms, max_lead_ms)
        self._endpoint = Endpoint(network, self.handle_message, self._record_acknowledgement)
        self._outbox, self._hold, self._report_filter = Outbox(self._endpoint), RowHold(), ReportFilter()
        incarnation = network.keychain.incarnation
        self.owner = derive_owner(f"producer {id}") if id else owner or incarnation
        self.format_version = 0  # grows when the open windows are given up, and `sealer`'s times may have fallen
        self.input = InputKey(InputKind.PRODUCER, is_redundant)  # of the calls that name none
        registration = Claim(
            self.owner, pipeline, b"", 0, self.input, BitMap(), int(max_lead_ms), incarnation=incarnation if id else 0
        )
        self.claims = ClaimTable(self, self.follower.placer_links, LeafFencer(self._endpoint), registration)
        self.follower.on_placer_link = self.claims.send_registration
        self.hold_timer = HoldTimer()
        self.on_view: Callable[[], None] = lambda: None
        self._pipeline_indices = self._own_indices = NO_INDICES  # each is indexed by the other's values
        self._linked = b"", np.zeros(0, np.bool_)  # the placement and the mask of the sources that the links serve
        self._link_addresses: tuple[set[str], set[str]] = set(), set()
        self._is_reported = np.zeros(0, np.bool_)  # by source: whether it is reported even before it is observed
        self._release_requests: list[tuple[IndexArray, IntArray | int]] = []
        self._max_wall_time = self._sealer_start_time = -math.inf
        self._clock_offset = math.nan  # fleet time minus the monotonic clock
        self._input_lead = 0.0  # the most by which a sender was ahead of fleet time when that stepped
        self._next_seal_time = self._next_maintenance_time = self._next_clock_time = -math.inf
        self._reported_window = -1  # the latest whose unsealed sources have been reported

    def reset_source_indices(self, now: Instant) -> None:
        """Number the sources as the current version does. Call this before the first reading."""
        if (view := self.view) is not None and tuple(self.source_indices) != view.catalog.source_names:
            self.view, self.source_indices = None, {}
            self.claims.reset_sources()
            self._adopt_view(view, now)

    @property
    def schedule(self) -> WindowSchedule:
        """With the measured round trip."""
        return self._endpoint.get_schedule(self.sealer.graph)

    @property
    def catalog_indices(self) -> IntArray:
        """The index of each source in the catalog of `view`, or -1 if an update has removed it."""
        return self._pipeline_indices

    def claim_sources(self, sources: IndexArray, now: Instant, input: InputKey | None = None) -> bool:
        """Return False if `add_readings` would refuse one of `sources` now, but may accept it soon."""
        is_refused = self.claims.claim_sources(sources, input or self.input, now)
        return is_refused is None or not self.claims.is_waiting(sources[is_refused], input or self.input, now.monotonic)

    def get_source_states(self, sources: IndexArray, now: Instant, input: InputKey | None = None) -> NDArray[np.int8]:
        """Return the `SourceState` of each of `sources`."""
        return self.claims.table.get_states(sources, input or self.input, now.monotonic)

    def add_readings(
        self,
        sources: IndexArray,
        metrics: IndexArray | int,
        timestamps: IntArray,
        values: FloatArray,
        now: Instant,
        input: InputKey | None = None,
        is_accepted: bool = False,
    ) -> SendReport:
        """Claim `sources`, and accept the valid readings of those that need no grant or have one.

        `is_accepted` asserts that `claims.table.accepts_sources` has just returned True.
        """
        is_refused = None if is_accepted else self.claims.claim_sources(sources, input or self.input, now)
        may_hold = input is None or input.kind != InputKind.C37118  # its watermarks also pass over invalid frames
        report = self.sealer.add_readings(
            sources, timestamps, values, metrics, now.wall, input is not None, is_refused, may_hold
        )
        if is_refused is not None:
            max_ns = int(now.wall * 1e9) + int(self._time_limits[1] * 10**6)
            is_gap = is_refused & (timestamps <= max_ns)  # a later one is wrong, and must cost only itself
            self.claims.table.record_refusals(sources[is_gap], timestamps[is_gap])
        return report

    def set_watermark(
        self, timestamps: IntArray | int, sources: IndexArray, now: Instant, input: InputKey | None = None
    ) -> None:
        """With an `input`, ignore the `sources` that this producer has claimed for another one. Claim none."""
        self.sealer.advance_watermark(*self._exclude_other_inputs(timestamps, sources, input), now.wall)

    def record_gap(
        self, until_ns: IntArray | int, sources: IndexArray, now: Instant, input: InputKey | None = None
    ) -> None:
        """With an `input`, ignore the `sources` that this producer has claimed for another one."""
        self.sealer.declare_gap(*self._exclude_other_inputs(until_ns, sources, input), now.wall)

    def list_holding_sources(self, input: InputKey) -> IntArray:
        """Return the sources with `hold_ms` that this producer observes through `input`."""
        sources, table = self.sealer.list_observed_holders(), self.claims.table
        return sources.compress(table.accepted[sources] == table.get_input_index(input))

    def set_release_limits(self, sources: IndexArray, limits_ns: IntArray | int) -> None:
        """Hold back the windows of `sources` that end after `limits_ns`. Call `advance` afterwards.

        This serves output commit: a backup must know that a window is closed before a leaf has it.
        """
        self._release_requests.append((np.array(sources), np.array(limits_ns)))

    def flush_windows(self, now: Instant) -> DeliveryCheck:
        """Send the sealed windows at once, and return a check of their delivery. Call `advance` afterwards."""
        check = self.check_delivery(now)
        self._endpoint.request_acknowledgements(now.monotonic)
        return check

    def check_delivery(self, now: Instant) -> DeliveryCheck:
        """Like `flush_windows`, but asks no worker for an acknowledgement."""
        self.send_sealed(now)
        self._outbox.advance(now.monotonic)
        return self._router.create_delivery_check(now.wall)

    def request_acknowledgements(self, now: Instant) -> None:
        self._endpoint.request_acknowledgements(now.monotonic)

    def send_sealed(self, now: Instant) -> None:
        """Send the sealed windows without waiting for others to share their frames. Call `advance` afterwards."""
        self._hold.end_time = math.inf
        while self._release_requests:
            self._send_frames(self._router.set_release_limits(*self._release_requests.pop(0), now.wall), now)
        for sealed in self.sealer.collect_sealed(now.wall):
            self._send_frames(self._router.route_rows(sealed, now.wall), now)

    def convert_to_own(self, sources: BitMap) -> IntArray:
        """`sources` are indices into the catalog of `view`."""
        return self._own_indices[convert_bitmap(sources)]

    def convert_to_pipeline(self, sources: IntArray) -> BitMap:
        """Return the indices into the catalog of `view` of those of `sources` that it has."""
        indices = self._pipeline_indices[sources]
        return BitMap(convert_sources(indices[indices >= 0]))

    def describe_fences(self, sources: IntArray, now: Instant) -> tuple[Fence, ...]:
        """Return what this producer has sealed and accepted of `sources`, in whole windows that are not yet due."""
        graph = self.sealer.graph
        window_ns = graph.window_ms * 10**6
        end_windows = -(-np.stack(self.sealer.find_fence_times(sources), axis=1) // window_ns)
        end_windows[end_windows <= self.schedule.find_first_open_window(now.wall)] = 0
        pairs, groups = np.unique(end_windows, axis=0, return_inverse=True)
        fences = (
            Fence(self.convert_to_pipeline(sources[groups.ravel() == index]), closed * window_ns, start * window_ns)
            for index, (closed, start) in enumerate(pairs.tolist())
            if closed or start
        )
        return tuple(fence for fence in fences if fence.sources)

    def apply_fence(self, fence: Fence, now: Instant) -> None:
        """Obey what a former owner has done."""
        sources = self.convert_to_own(fence.sources)
        self.send_sealed(now)
        self.sealer.apply_fence(sources, fence.closed_ns, fence.start_ns)
        self._router.discard_rows(sources, max(fence.closed_ns, fence.start_ns))

    def drop_sources(self, sources: IntArray, now: Instant) -> None:
        """Give up the readings and rows of `sources`, which another owner has. `flush` no longer waits for them."""
        self.send_sealed(now)
        self.sealer.restart_observation(sources)
        self.counters.undelivered_source_windows += self._router.drop_sources(sources)

    def replace_owner(self, owner: int, now: Instant) -> None:
        """Send the further rows as `owner`, once an epoch has granted it their sources."""
        self.owner = owner
        if self.view is not None:
            self._replace_router(self.view, self._router)
            self._adopt_view(self.view, now)

    def handle_message(self, link: Link, message: Message, now: Instant) -> None:
        if isinstance(message, DeliveryMessage):
            self._endpoint.handle_message(link, message, now)
        elif isinstance(message, LeafFenceReply):
            self.claims.record_leaf_reply(message, self._endpoint.get_sender(link), now)
        elif isinstance(message, ClaimAcknowledgement | ClaimRefusal | FenceRequest | OwnerConflict | Release):
            if self.follower.placer_links.get_address(link) is not None:  # a worker must not suspend a source
                self.claims.handle_message(link, message, now)
        else:
            had_error = self.follower.error is not None
            self.follower.handle_message(link, message, now)
            if self.follower.view is not None and self.follower.view is not self.view:
                was_undeployed = had_error and self.view is not None
                self._adopt_view(self.follower.view, now)
                if was_undeployed:  # calls have failed since then
                    self.sealer.declare_gap(int(now.wall * 1e9), np.arange(len(self.source_indices)), now.wall)

    def handle_close(self, link: Link, now: Instant) -> None:
        self.follower.handle_close(link, now)
        self._endpoint.handle_close(link, now.monotonic)

    def advance(self, now: Instant) -> float:
        next_time = self.follower.advance(now)
        if self.view is None:
            return next_time
        previous_offset, self._clock_offset = self._clock_offset, now.wall - now.monotonic
        if abs(step := self._clock_offset - previous_offset) > CLOCK_TOLERANCE:
            self._handle_clock_step(self.view, step, now)
        self._max_wall_time = max(self._max_wall_time, now.wall)
        schedule = self.schedule
        if len(self.sealer.held_values.sources):
            next_time = min(next_time, self._seal_holding_sources(schedule, now))
        next_time = min(next_time, self._seal_windows(schedule, now), self._report_unsealed(schedule, now))
        if self.claims.needs_advance:
            self._update_links(self.view, now)
        if now.monotonic >= self._next_maintenance_time:
            self._next_maintenance_time = now.find_next_multiple(MAINTENANCE_INTERVAL, MAINTENANCE_INTERVAL / 2)
            self._run_maintenance(schedule, now)
        next_time = min(next_time, self._next_maintenance_time, self.claims.advance(now))
        return min(next_time, self._outbox.advance(now.monotonic), self._endpoint.advance(now.monotonic))

    def _exclude_other_inputs(
        self, times: IntArray | int, sources: IndexArray, input: InputKey | None
    ) -> tuple[IntArray | int, IndexArray]:
        if input is None or not (is_other := self.claims.table.mark_other_inputs(sources, input)).any():
            return times, sources
        return times[~is_other] if isinstance(times, np.ndarray) and times.ndim else times, sources[~is_other]

    def _record_acknowledgement(self, frame: Frame, now: float) -> None:
        if isinstance(frame.message, RowFrame):
            self._router.record_acknowledgement(frame.message)

    def _send_frames(self, frames: Frames, now: Instant) -> None:
        get_deadline, offset = self.sealer.schedule.get_deadline, now.monotonic - now.wall
        for address, frame in frames:
            self._outbox.send_frame(address, frame, now.monotonic, get_deadline(frame.window) + offset)

    def _replay_rows(self, received_windows: Container[int], now: Instant) -> None:
        """Running workers have or are receiving the rows of `received_windows`."""
        schedule = self.schedule
        for address, frame in self._router.replay_rows(now.wall):
            is_optional = bool(frame.raw) and frame.window in received_windows  # then acknowledgements set the pace
            delay = 0.0 if is_optional else schedule.compute_replay_delay(frame.window, now.wall)
            expiry = now.monotonic + schedule.get_deadline(frame.window) - now.wall
            self._outbox.schedule_frame(address, frame, now.monotonic + delay, expiry, is_optional)

    def _seal_windows(self, schedule: WindowSchedule, now: Instant) -> float:
        """Send the sealed windows, at most once per `batching_delay`, and return the time of the next call."""
        sealer = self.sealer
        if now.wall >= sealer.clock_seal_time and now.monotonic >= self._next_clock_time:
            self._next_clock_time = now.monotonic + schedule.batching_delay
            sealer.advance_clock(now.wall)
        if sealer.has_sealed_windows and now.monotonic >= self._next_seal_time:
            self._next_seal_time = now.monotonic + schedule.batching_delay
            if self._hold.check_hold(sealer, self._router.is_owned, self._router.worker_count, schedule, now):
                self._next_seal_time = min(self._next_seal_time, self._hold.end_time)
            else:
                self.send_sealed(now)
        if self._release_requests:
            self.send_sealed(now)
        return min(
            self._next_seal_time if sealer.has_sealed_windows else math.inf,
            max(self._next_clock_time, now.monotonic + sealer.clock_seal_time - now.wall),
        )

    def _seal_holding_sources(self, schedule: WindowSchedule, now: Instant) -> float:
        """Only where senders call this process does silence mean that nothing was sent. Return the next call's time."""
        if end_ns := self.hold_timer.take_watermark(schedule, self.sealer.allowed_lateness_ms, now.wall):
            for input in self.claims.table.inputs:
                if input.kind in (InputKind.PRODUCER, InputKind.HTTP) and self.follower.error is None:
                    self.sealer.advance_watermark(end_ns, self.list_holding_sources(input), now.wall)
            self.send_sealed(now)
        return now.monotonic + self.hold_timer.due_time - now.wall

    def _report_unsealed(self, schedule: WindowSchedule, now: Instant) -> float:
        """Report the latest window whose report time has passed, and return the next such time.

        A late producer skips the earlier ones.
        """
        if self.follower.error is not None:  # the pipeline is not deployed
            return math.inf
        window = math.floor((now.wall - schedule.slack / 2) * 1000 / schedule.window_ms + 1e-3) - 1
        if not window <= self._reported_window <= window + 1:  # the slack varies, and the clock may step back
            self._reported_window = window
            if self._hold.end_time == math.inf or (self.sealer.find_oldest_sealed_window(now.wall) or 0) <= window:
                self.send_sealed(now)
            unsealed = self.sealer.report_unsealed(window, self._is_reported)
            router = self._router
            unsealed = self._report_filter.omit_late_sources(
                unsealed, self.sealer, router.is_owned, router.worker_count, schedule
            )
            self._send_frames(router.route_reports(unsealed, now.wall), now)
        return now.monotonic + schedule.get_report_time(self._reported_window + 1) - now.wall

    def _handle_clock_step(self, view: PipelineView, step: float, now: Instant) -> None:
        """Give up the windows that had expired, that began before the sealer, or that span a long `step`."""
        graph, gap_end = view.graph, self._sealer_start_time + self._clock_offset
        lead = int(self.sealer.find_input_ends().max(initial=0)) / 1e9 - (now.wall - step)
        if lead > CLOCK_TOLERANCE:  # the sender's clock may be up to a window further ahead than its last reading
            self._input_lead = min(max(self._input_lead, lead + graph.window_ms / 1000), self._time_limits[1] / 1000)
        is_far_behind = now.wall < self._max_wall_time - MAX_CLOCK_STEP
        if is_far_behind:
            self._max_wall_time = now.wall
            self.sealer.discard_readings()
            self._replace_sealer(view, now)
            self._replace_router(view, self._router)
        if is_far_behind or step > MAX_CLOCK_STEP:  # every reading until now was refused or is discarded
            gap_end = now.wall + self._input_lead
        expiry_ns = self.schedule.find_first_open_window(self._max_wall_time) * graph.window_ms * 10**6
        self.sealer.invalidate_windows(np.full(len(self.source_indices), max(expiry_ns, int(gap_end * 1e9))))

    def _run_maintenance(self, schedule: WindowSchedule, now: Instant) -> None:
        self.sealer.discard_expired(now.wall)
        # An acknowledgement is requested only once per interval, so it may follow the deadline.
        overdue_time = now.wall - schedule.max_acknowledgement_interval - schedule.acknowledgement_timeout
        first_window = schedule.find_first_open_window(now.wall)
        self.counters.undelivered_source_windows += self._router.discard_windows(first_window, overdue_time)
        if report := self._endpoint.collect_report(now.monotonic):
            self.follower.placer_links.broadcast(report)

    def _update_links(self, view: PipelineView, now: Instant) -> None:
        """Keep links to exactly the workers of the claimed and owned sources, so that no window waits for one."""
        is_linked, (digest, was_linked) = self._router.is_owned | self.claims.table.mark_claimed(), self._linked
        self._linked = view.record.placement_digest, is_linked
        if digest != self._linked[0] or len(was_linked) != len(is_linked) or (was_linked & ~is_linked).any():
            self._link_addresses = find_link_addresses(view, self._pipeline_indices[is_linked])
        elif len(added := self._pipeline_indices[is_linked & ~was_linked]):
            (addresses, spares), (added_addresses, added_spares) = (
                self._link_addresses,
                find_link_addresses(view, added),
            )
            self._link_addresses = addresses | added_addresses, spares | added_spares
        self._endpoint.set_destinations(*self._link_addresses, now.monotonic)

    def _replace_sealer(self, view: PipelineView, now: Instant) -> None:
        self.sealer = StreamReducer(view.graph, *self._time_limits, self.counters)
        self.sealer.set_sources(view.graph, view.catalog, self._pipeline_indices, now.wall)
        self._sealer_start_time = now.monotonic

    def _replace_router(self, view: PipelineView, previous: TableRouter | None) -> None:
        self._router = TableRouter(view, self._pipeline_indices, self.owner)
        self.format_version += 1
        if previous is not None:
            self._router.inherit_limits(previous)
            self.counters.undelivered_source_windows += previous.discard_windows(math.inf)

    def _adopt_version(self, previous: PipelineView | None, view: PipelineView, now: Instant) -> None:
        known, graph = self.source_indices, view.graph
        if previous is None or previous.graph.schema_digest != graph.schema_digest:
            self._own_indices = np.array([known.setdefault(name, len(known)) for name in view.catalog.source_names])
            self._pipeline_indices = np.full(len(known), -1)
            self._pipeline_indices[self._own_indices] = np.arange(len(self._own_indices))
        if previous is None:
            self._replace_sealer(view, now)
        elif previous.graph.window_ms != graph.window_ms:
            previous_sealer = self.sealer
            self._replace_sealer(view, now)
            self.sealer.inherit_windows(previous_sealer)
            previous_sealer.discard_readings()
        else:
            self.sealer.set_sources(graph, view.catalog, self._pipeline_indices, now.wall)
        if previous is None or _get_row_format(previous.graph) != _get_row_format(graph):
            self._replace_router(view, None if previous is None else self._router)
        self._endpoint.set_graphs([graph])

    def _adopt_view(self, view: PipelineView, now: Instant) -> None:
        if self.view is not None:
            self.send_sealed(now)  # the previous epoch may be the only one that can use them
        previous, self.view, epoch = self.view, view, view.record.epoch
        if previous is None or previous.deployment.pipeline_digest != view.deployment.pipeline_digest:
            self._adopt_version(previous, view, now)
        is_moved = previous is None or previous.record.placement_digest != view.record.placement_digest
        if is_moved:
            self._endpoint.set_epoch(epoch, now.monotonic)
        groups = epoch.find_ownership(view.deployment.name).groups
        shared = [group for group in groups if len(group.owners) > 1]
        lossy = [group for group in shared if group.input.kind in (InputKind.PRODUCER, InputKind.HTTP)]
        self.sealer.set_replicated_sources(
            *(self.convert_to_own(BitMap().union(*(group.sources for group in items))) for items in (shared, lossy))
        )
        own = BitMap().union(*(group.sources for group in groups if self.owner in group.owners))
        self._is_reported = np.zeros(len(self.source_indices), np.bool_)
        self._is_reported[self.convert_to_own(own)] = True
        has_raw = is_moved and view.graph.needs_raw_readings.any()
        received_windows = (
            self._router.list_received_windows(epoch.incarnations, self._endpoint.list_interrupted()) if has_raw else ()
        )
        self._router.activate_epoch(view, self._pipeline_indices)
        self.claims.set_view(view, len(self.source_indices), now)  # a grant's fences apply before the replay
        self._replay_rows(received_windows, now)
        self.claims.answer_requests(now)
        self._update_links(view, now)
        self.on_view()
