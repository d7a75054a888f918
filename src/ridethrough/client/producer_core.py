"""The producer's state machine: seals readings into source-windows and routes them by epoch. Performs no I/O."""

import math
from collections.abc import Sequence

import numpy as np

from ridethrough.client.follower import EpochFollower
from ridethrough.client.router import Router
from ridethrough.client.sealer import ProducerCounters, WindowSealer
from ridethrough.model.result import PipelineView
from ridethrough.transport.messages import BatchAcknowledgement, Message, Pong, SilentLink
from ridethrough.transport.node import Instant, Link, Network

DEFAULT_ALLOWED_LATENESS_MS = 100
DEFAULT_MAX_LEAD_MS = 5000
SEAL_INTERVAL = 0.005  # sources that are sealed within this time share their batches
MAINTENANCE_INTERVAL = 0.2
PREFIX_PHASE = 0.92  # of a window, at which its prefix is split off; that takes 2% of it at 500,000 readings/s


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
    ) -> None:
        self.follower = EpochFollower(placer_addresses, pipeline, network)
        self.view: PipelineView | None = None
        self.counters = ProducerCounters()
        self.source_indices: dict[str, int] = {}
        self._time_limits = (allowed_lateness_ms, max_lead_ms)
        self._router = Router(network)
        self._prefix_phase = PREFIX_PHASE
        self._pipeline_indices = np.zeros(0, dtype=np.int64)
        self._linked: tuple[PipelineView | None, int] = (None, 0)  # the view and source count that the links serve
        self._next_seal_time = self._next_maintenance_time = self._next_prefix_time = -math.inf

    @property
    def has_unsent_windows(self) -> bool:
        return self.sealer.has_sealed_windows or self._router.queue.next_cutoff_time < math.inf

    def ping_receivers(self) -> None:
        self._router.ping_receivers()

    def handle_message(self, link: Link, message: Message, now: Instant) -> None:
        if isinstance(message, Pong):
            self._router.record_pong(link, message)
            return
        if isinstance(message, BatchAcknowledgement):
            address = self._router.links.get_address(link) or ""
            self._router.admission.record_acknowledgement(address, message, now.monotonic)
            return
        self.follower.handle_message(link, message, now)
        if self.follower.view is not None and self.follower.view is not self.view:
            self._adopt_view(self.follower.view, now)

    def handle_close(self, link: Link, now: Instant) -> None:
        self.follower.handle_close(link, now)
        self._router.handle_close(link, now.monotonic)

    def advance(self, now: Instant) -> float:
        next_time = self.follower.advance(now)
        if self.view is None:
            return next_time
        next_time = min(next_time, self._router.links.advance(now.monotonic))
        if self.sealer.has_sealed_windows and now.monotonic >= self._next_seal_time:
            self._next_seal_time = now.monotonic + SEAL_INTERVAL
            for sealed in self.sealer.collect_sealed(self._router.ranks):
                self.counters.incomplete_source_windows += self._router.add_window(sealed, self.view)
        self._router.send_windows(self.view, now)
        if now.monotonic >= self._next_maintenance_time:
            self._next_maintenance_time = now.find_next_multiple(MAINTENANCE_INTERVAL, MAINTENANCE_INTERVAL / 2)
            self._run_maintenance(self.view, now)
        if now.monotonic >= self._next_prefix_time:
            window_seconds = self.view.layout.window_ms / 1000
            self._next_prefix_time = now.find_next_multiple(window_seconds, self._prefix_phase * window_seconds)
            self._router.update_ranks(self.view)
            if prefix := self.sealer.split_prefix(int(now.wall / window_seconds), self._router.ranks):
                self._router.add_prefix(prefix)
                self._router.send_windows(self.view, now)
        seal_time = self._next_seal_time if self.sealer.has_sealed_windows else math.inf
        next_time = min(next_time, self._router.queue.next_cutoff_time, self._router.admission.advance(now.monotonic))
        return min(next_time, seal_time, self._next_maintenance_time, self._next_prefix_time)

    def _run_maintenance(self, view: PipelineView, now: Instant) -> None:
        self.sealer.discard_expired(now.wall)
        self._router.queue.discard_windows(view.layout.find_first_open_window(now.wall))
        sources = self.sealer.list_observed_sources()
        if self._linked != (view, len(sources)):
            self._linked = (view, len(sources))
            self._router.update_links(sources, view, now)
        for address in self._router.links.collect_silent_addresses(now.monotonic):
            self.follower.placer_links.broadcast(SilentLink(address, now.wall))

    def _adopt_view(self, view: PipelineView, now: Instant) -> None:
        layout, previous = view.layout, self.view.layout if self.view else None
        if previous is None or previous.schema_digest != layout.schema_digest:
            buffer_format = (layout.metrics, layout.window_ms, layout.column_count)
            if previous is None or buffer_format != (previous.metrics, previous.window_ms, previous.column_count):
                replaced = self.sealer if previous else None
                self.sealer = WindowSealer(layout, *self._time_limits, self.counters, replaced)
                self._router.queue.discard_windows(math.inf)
            known = self.source_indices
            own_indices = [known.setdefault(name, len(known)) for name in view.catalog.source_names]
            self._pipeline_indices = np.full(len(known), -1)
            self._pipeline_indices[own_indices] = np.arange(len(own_indices))
            self.sealer.update_sources(self._pipeline_indices < 0)
        self.view, self.sealer.layout = view, layout
        self._router.set_view(view, self._pipeline_indices, now.wall)
