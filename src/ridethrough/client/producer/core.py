"""The producer's state machine: seals readings into source-windows and routes them by epoch. Performs no I/O."""

import math
from collections.abc import Callable, Sequence

import numpy as np
from numpy.typing import NDArray
from pyroaring import BitMap

from ridethrough.client.follower import EpochFollower
from ridethrough.client.producer.claims import ClaimTable
from ridethrough.client.producer.defaults import DEFAULT_ALLOWED_LATENESS_MS, DEFAULT_MAX_LEAD_MS
from ridethrough.client.producer.gate import OutputGate
from ridethrough.client.producer.leaf_fences import LeafFencer
from ridethrough.client.producer.reports import ProducerCounters, SendReport
from ridethrough.client.producer.retention import DeliveryCheck, SentBatch
from ridethrough.client.producer.router import Router
from ridethrough.client.producer.sealer import WindowSealer
from ridethrough.model.arrays import NO_INDICES, FloatArray, IndexArray, IntArray
from ridethrough.model.compiled_graph import CompiledGraph
from ridethrough.model.data.result import PipelineView, convert_bitmap, convert_sources
from ridethrough.model.epoch.owners import Fence, InputKey, InputKind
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
)
from ridethrough.transport.node import Instant, Link, Network

SEAL_INTERVAL = 0.005  # sources that are sealed within this time share their batches
MAINTENANCE_INTERVAL = 0.2
FUTURE_CHECK_INTERVAL = 0.02  # while a timestamp is ahead of the clock
MAX_CLOCK_STEP = 5.0  # after a longer step back, nothing that was sealed under the earlier clock stays sealed
SILENCE_SHARE = 0.4  # when a worker that has nothing is told so; leaves judge at 0.5


def _get_row_format(graph: CompiledGraph) -> object:
    return set(graph.metrics), set(graph.angle_metrics), graph.window_ms


def _record_acknowledgement(frame: Frame, now: float) -> None:
    if isinstance(frame.key, SentBatch):
        frame.key.record_acknowledgement()


class ProducerCore:
    """Source indices are positions in `source_indices`, which a pipeline update only extends."""

    sealer: WindowSealer  # exists once `view` is set

    def __init__(
        self,
        placer_addresses: Sequence[str],
        pipeline: str,
        network: Network,
        allowed_lateness_ms: int = DEFAULT_ALLOWED_LATENESS_MS,
        max_lead_ms: int = DEFAULT_MAX_LEAD_MS,
        owner: int | None = None,
        is_redundant: bool = False,
    ) -> None:
        self.follower = EpochFollower(placer_addresses, pipeline, network)
        self.view: PipelineView | None = None
        self.counters = ProducerCounters()
        self.source_indices: dict[str, int] = {}
        self._time_limits = (allowed_lateness_ms, max_lead_ms)
        self._endpoint = Endpoint(network, self.handle_message, _record_acknowledgement)
        self._incarnation = network.keychain.incarnation
        self.owner = owner or self._incarnation
        self.gate = OutputGate()
        self._router = Router(self._endpoint, self.gate, self._incarnation, self.owner)
        self.input = InputKey(InputKind.PRODUCER, is_redundant)  # of the calls that name none
        registration = Claim(self.owner, pipeline, b"", 0, self.input, BitMap(), int(max_lead_ms))
        self.claims = ClaimTable(self, self.follower.placer_links, LeafFencer(self._endpoint), registration)
        self.follower.on_placer_link = lambda link: link.send(self.claims.registration)
        self.on_view: Callable[[], None] = lambda: None
        self._pipeline_indices = self._own_indices = NO_INDICES  # each is indexed by the other's values
        self._linked = b"", b""  # the placement and the mask of the sources that the links serve
        self._max_wall_time = self._sealer_start_time = -math.inf
        self._clock_offset = math.nan  # fleet time minus the monotonic clock
        self._input_lead = 0.0  # the most by which a sender was ahead of fleet time when that stepped
        self._next_seal_time = self._next_maintenance_time = self._next_future_time = -math.inf
        self._next_silence_time = -math.inf

    def reset_source_indices(self, now: Instant) -> None:
        """Number the sources as the current version does. Call this before the first reading."""
        if (view := self.view) is not None and tuple(self.source_indices) != view.catalog.source_names:
            self.view, self.source_indices = None, {}
            self.claims.reset_sources()
            self.gate = OutputGate()
            self._router = Router(self._endpoint, self.gate, self._incarnation, self.owner)
            self._adopt_view(view, now)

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
        return self.claims.get_states(sources, input or self.input, now.monotonic)

    def add_readings(
        self,
        sources: IndexArray,
        metrics: IndexArray | int,
        timestamps: IntArray,
        values: FloatArray,
        now: Instant,
        input: InputKey | None = None,
    ) -> SendReport:
        """Claim `sources`, and accept the valid readings of those that need no grant or have one."""
        is_refused = self.claims.claim_sources(sources, input or self.input, now)
        report = self.sealer.add_readings(sources, timestamps, values, metrics, now.wall, input is not None, is_refused)
        if is_refused is not None:
            max_ns = int(now.wall * 1e9) + int(self._time_limits[1] * 10**6)
            is_gap = is_refused & (timestamps <= max_ns)  # a later one is wrong, and must cost only itself
            self.claims.record_refusals(sources[is_gap], timestamps[is_gap])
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

    def flush_windows(self, now: Instant) -> DeliveryCheck:
        """Send the sealed windows at once, and return a check of their delivery. Call `advance` afterwards."""
        self._route_sealed(now)
        self._router.send_windows(now)
        return self.check_delivery(now)

    def check_delivery(self, now: Instant) -> DeliveryCheck:
        """Like `flush_windows`, but sends nothing."""
        self._route_sealed(now)
        return self._router.create_delivery_check(now)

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
        end_windows[end_windows <= graph.find_first_open_window(now.wall)] = 0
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
        self._route_sealed(now)
        self.sealer.apply_fence(sources, fence.closed_ns, fence.start_ns)
        self._router.invalidate_rows(sources, max(fence.closed_ns, fence.start_ns))

    def drop_sources(self, sources: IntArray, now: Instant) -> None:
        """Give up the readings and rows of `sources`, which another owner has. `flush` no longer waits for them."""
        self._route_sealed(now)
        self.sealer.restart_observation(sources)
        self.counters.undelivered_source_windows += self._router.drop_sources(sources)

    def handle_message(self, link: Link, message: Message, now: Instant) -> None:
        if isinstance(message, DeliveryMessage):
            self._endpoint.handle_message(link, message, now)
        elif isinstance(message, LeafFenceReply):
            self.claims.record_leaf_reply(message, self._endpoint.get_sender(link), now)
        elif isinstance(message, ClaimAcknowledgement | ClaimRefusal | FenceRequest):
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
        if now.monotonic >= self._next_maintenance_time:
            self._next_maintenance_time = now.find_next_multiple(MAINTENANCE_INTERVAL, MAINTENANCE_INTERVAL / 2)
            self._run_maintenance(self.view, now)
        next_time = min(next_time, self._next_maintenance_time, self._seal_windows(self.view.graph, now))
        if now.monotonic >= self._next_silence_time:
            self._report_overdue_sources(self.view.graph, now)
        next_time = min(next_time, self.claims.advance(now), self._router.send_windows(now))
        return min(next_time, self._next_silence_time, self._endpoint.advance(now.monotonic))

    def _exclude_other_inputs(
        self, times: IntArray | int, sources: IndexArray, input: InputKey | None
    ) -> tuple[IntArray | int, IndexArray]:
        if input is None or not (is_other := self.claims.mark_other_inputs(sources, input)).any():
            return times, sources
        return times[~is_other] if isinstance(times, np.ndarray) and times.ndim else times, sources[~is_other]

    def _report_overdue_sources(self, graph: CompiledGraph, now: Instant) -> None:
        window_seconds, delay = graph.window_ms / 1000, SILENCE_SHARE * graph.deadline_ms / 1000
        self._next_silence_time = now.find_next_multiple(window_seconds, delay)
        window = int((now.wall + SEAL_INTERVAL - delay) / window_seconds) - 1
        self._route_sealed(now)
        self._router.send_windows(now)
        self._router.report_sources(window, NO_INDICES, self.sealer.list_incomplete_sources(window), now)
        self._router.report_silence(window, now)

    def _seal_windows(self, graph: CompiledGraph, now: Instant) -> float:
        """Pass the sealed windows to the router, and return the time of the next call."""
        if now.wall >= self.sealer.clock_seal_time and now.monotonic >= self._next_future_time:
            self._next_future_time = now.monotonic + FUTURE_CHECK_INTERVAL
            self.sealer.advance_clock(now.wall)
        if self.sealer.has_sealed_windows and now.monotonic >= self._next_seal_time:
            self._next_seal_time = now.monotonic + SEAL_INTERVAL
            self._route_sealed(now)
        return min(
            self._next_seal_time if self.sealer.has_sealed_windows else math.inf,
            max(self._next_future_time, now.monotonic + self.sealer.clock_seal_time - now.wall),
        )

    def _route_sealed(self, now: Instant) -> None:
        for sealed in self.sealer.collect_sealed(now.wall) if self.sealer.has_sealed_windows else ():
            self._router.add_window(sealed, now)
        for window, empty, incomplete in self.sealer.take_empty_sources():
            self._router.report_sources(window, empty, incomplete, now)

    def _discard_windows(self, first_open_window: float, now: Instant) -> None:
        self.counters.undelivered_source_windows += self._router.discard_windows(first_open_window, now)

    def _handle_clock_step(self, view: PipelineView, step: float, now: Instant) -> None:
        """Give up the windows that had expired, that began before the sealer, or that span a long `step`."""
        graph, gap_end = view.graph, self._sealer_start_time + self._clock_offset
        lead = int(self.sealer.find_input_ends().max(initial=0)) / 1e9 - (now.wall - step)
        if lead > CLOCK_TOLERANCE:  # the sender's clock may be up to a window further ahead than its last reading
            self._input_lead = min(max(self._input_lead, lead + graph.window_ms / 1000), self._time_limits[1] / 1000)
        is_far_behind = now.wall < self._max_wall_time - MAX_CLOCK_STEP
        if is_far_behind:
            self._max_wall_time = now.wall
            self.counters.unsealed += self.sealer.count_buffered_readings()
            self._replace_sealer(view, now)
        if is_far_behind or step > MAX_CLOCK_STEP:  # every reading until now was refused or is discarded
            gap_end = now.wall + self._input_lead
        expiry_ns = graph.find_first_open_window(self._max_wall_time) * graph.window_ms * 10**6
        self.sealer.invalidate_windows(np.full(len(self.source_indices), max(expiry_ns, int(gap_end * 1e9))))

    def _run_maintenance(self, view: PipelineView, now: Instant) -> None:
        self.sealer.discard_expired(now.wall)
        self._discard_windows(view.graph.find_first_open_window(now.wall), now)
        is_linked = self.gate.is_owned.copy()
        is_linked[self.sealer.list_observed_sources()] = True
        if self._linked != (linked := (view.record.placement_digest, is_linked.tobytes())):
            self._linked = linked
            self._router.update_links(is_linked.nonzero()[0], now)
        if report := self._endpoint.collect_report(now.monotonic):
            self.follower.placer_links.broadcast(report)

    def _replace_sealer(self, view: PipelineView, now: Instant, predecessor: WindowSealer | None = None) -> None:
        self.sealer = WindowSealer(view.graph, *self._time_limits, self.counters)
        if predecessor is not None and predecessor.graph.window_ms == view.graph.window_ms:
            self.sealer.inherit_readings(predecessor)
        self._sealer_start_time = now.monotonic
        self.sealer.set_sources(view.graph, view.catalog, self._pipeline_indices, now.wall)
        self._discard_windows(math.inf, now)

    def _adopt_view(self, view: PipelineView, now: Instant) -> None:
        if self.view is not None and self.view.graph.schema_digest != view.graph.schema_digest:
            self.flush_windows(now)  # the previous epoch may be the only one that can use them
        previous, self.view, graph = self.view, view, view.graph
        if previous is None or previous.graph.schema_digest != graph.schema_digest:
            known = self.source_indices
            self._own_indices = np.array([known.setdefault(name, len(known)) for name in view.catalog.source_names])
            self._pipeline_indices = np.full(len(known), -1)
            self._pipeline_indices[self._own_indices] = np.arange(len(self._own_indices))
        if previous is not None and previous.graph.deadline_ms != graph.deadline_ms:
            self._next_silence_time = -math.inf
        if previous is None:
            self._replace_sealer(view, now)
        elif _get_row_format(previous.graph) != _get_row_format(graph):
            previous_sealer = self.sealer
            self._replace_sealer(view, now, previous_sealer)
            self.counters.unsealed += previous_sealer.count_buffered_readings() - self.sealer.count_buffered_readings()
            self.sealer.inherit_windows(previous_sealer)
        elif previous.deployment.pipeline_digest != view.deployment.pipeline_digest:
            if previous.graph.metrics != graph.metrics:
                order = np.array([previous.graph.metrics.index(metric) for metric in graph.metrics])
                self.sealer.reorder_metrics(order)
                self._router.reorder_metrics(order)
            self.sealer.set_sources(graph, view.catalog, self._pipeline_indices, now.wall)
        if previous is None or previous.record.placement_digest != view.record.placement_digest:
            self._endpoint.set_epoch(view.record.epoch, now.monotonic)
        groups = view.record.epoch.find_ownership(view.deployment.name).groups
        replicated = BitMap().union(*(group.sources for group in groups if len(group.owners) > 1))
        self.sealer.set_replicated_sources(self.convert_to_own(replicated))
        self._router.set_view(view, self._pipeline_indices, now)
        self.claims.set_view(view, len(self.source_indices), now)
        self.on_view()
