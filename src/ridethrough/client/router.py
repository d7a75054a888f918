"""Sends sealed source-windows to their leaves' workers, and replays them until their deadline. Performs no I/O.

A worker that gets many readings receives each window's prefix in advance, and only the suffix once it is sealed.
Sources that exceed a worker's limit of bytes in flight are deferred, and dropped once they could not arrive in time.
"""

import math
from dataclasses import dataclass
from itertools import chain

import numpy as np

from ridethrough.client.admission import AdmissionControl, select_sources
from ridethrough.client.batches import BatchEncoder
from ridethrough.client.buffer import sort_stably
from ridethrough.client.segments import Prefix, SealedWindow
from ridethrough.model.arrays import BoolArray, IndexArray, IntArray
from ridethrough.model.epoch import UNASSIGNED
from ridethrough.model.result import PipelineView
from ridethrough.transport.messages import MIN_ACKNOWLEDGED_BYTES, Batch, Ping, Pong
from ridethrough.transport.node import Instant, Link, Network
from ridethrough.transport.pool import LinkPool

MIN_PREFIX_READINGS = 8000  # for one worker; below it, a second message costs more than the readings in it
MAX_SOURCE_WINDOW_READINGS = 2_000_000  # a larger source-window would not fit a frame and counts as incomplete
CUTOFF_SHARE = 0.2  # of the deadline, before the release; it is left for the bytes in flight and for the merges


@dataclass(slots=True, eq=False)
class _Retained:
    content: SealedWindow | Prefix
    sources: IntArray
    is_valid: BoolArray  # whether the readings of each source may be sent
    receivers: IntArray  # the incarnation that has each source, or 0; one row for leaves and one for their standbys


class Router:
    """Source indices are the producer's own; `set_view` maps them to those of the current pipeline version."""

    def __init__(self, network: Network) -> None:
        self.links = LinkPool(network, self._handle_open, confirms_reconnections=True)
        self.min_prefix_readings = MIN_PREFIX_READINGS
        self.admission = AdmissionControl()
        self.ranks = np.zeros(0, dtype=np.int64)  # orders sources by destination, so that batches need no second copy
        self._retained: list[_Retained] = []
        self._unsent: list[_Retained] = []
        self._deferred: dict[_Retained, float] = {}  # with the monotonic time at which the unsent sources are dropped
        self._blocked_addresses: set[str] = set()  # for which sources are deferred
        self._incarnations: dict[str, int] = {}  # by address, of the workers that were sent to
        self._prefix_addresses: set[str] = set()  # whose current link accepts prefixes
        self._view: PipelineView | None = None
        self._pipeline_indices = self._leaves = self.ranks
        self._ranked_slots: IndexArray | None = None  # the assignment for which `ranks` was computed

    @property
    def next_cutoff_time(self) -> float:
        """Infinite unless a sealed source is deferred."""
        return min(self._deferred.values(), default=math.inf)

    def set_view(self, view: PipelineView, pipeline_indices: IntArray, wall_time: float) -> None:
        """Adopt an epoch. `pipeline_indices` is -1 for a source that the pipeline no longer has."""
        if self._view is None or self._view.layout is not view.layout:
            self._leaves, self._ranked_slots = view.layout.find_leaves(pipeline_indices).astype(np.int64), None
            if self._view is not None and self._view.layout.schema_digest != view.layout.schema_digest:
                for retained in self._retained:
                    retained.receivers[:] = 0
        self._view, self._pipeline_indices = view, pipeline_indices
        if len(self.ranks) != len(pipeline_indices):
            self.update_ranks(view)
        self._unsent = [
            retained
            for retained in self._retained
            if view.layout.is_window_awaited(retained.content.window, wall_time)  # a later replay would only use CPU
        ]

    def update_ranks(self, view: PipelineView) -> None:
        slots = view.record.epoch.operator_slots[view.deployment.operators]
        if self._ranked_slots is None or not np.array_equal(slots, self._ranked_slots):
            leaf_ranks = np.lexsort((view.layout.subtree_ranks, slots)).argsort()
            self._ranked_slots, self.ranks = slots, np.empty_like(self._leaves)
            self.ranks[sort_stably(leaf_ranks[self._leaves], len(slots))] = np.arange(len(self.ranks))

    def discard_windows(self, first_open_window: float) -> None:
        self._retained = [retained for retained in self._retained if retained.content.window >= first_open_window]
        self._unsent = [retained for retained in self._unsent if retained.content.window >= first_open_window]
        self._deferred = {key: time for key, time in self._deferred.items() if key.content.window >= first_open_window}

    def record_pong(self, link: Link, pong: Pong) -> None:
        self.links.record_pong(link)
        if pong.accepts_prefixes and (address := self.links.get_address(link)):
            self._prefix_addresses.add(address)

    def ping_receivers(self) -> None:
        for address in self._incarnations:
            self.links.send(address, Ping())

    def handle_close(self, link: Link, now: float) -> None:
        self._prefix_addresses.discard(self.links.handle_close(link, now) or "")

    def add_prefix(self, prefix: Prefix) -> None:
        """Queue `prefix` for `send_windows`, unless a leaf of a user-defined kind needs whole source-windows."""
        if prefix.segment.readings.shape[1] == 1:
            self._retain_content(prefix, prefix.segment.sources, prefix.segment.lengths <= MAX_SOURCE_WINDOW_READINGS)

    def add_window(self, sealed: SealedWindow, view: PipelineView) -> int:
        """Queue `sealed` for `send_windows`. Return the number of its sources that are incomplete."""
        required = view.catalog.required_counts[self._pipeline_indices[sealed.sources]]
        counts = sealed.counts
        is_complete = (counts.min(axis=1) >= required) & (counts.sum(axis=1) <= MAX_SOURCE_WINDOW_READINGS)
        self._retain_content(sealed, sealed.sources, is_complete)
        return len(counts) - int(np.count_nonzero(is_complete))

    def send_windows(self, view: PipelineView, now: Instant) -> None:
        """Send each queued source to the workers that this epoch names and that do not have it yet."""
        while self._unsent or (self._deferred and self._can_resume(now.monotonic)):
            pending = dict.fromkeys([*self._deferred, *self._unsent], math.inf) | self._deferred
            self._unsent, self._deferred, self._blocked_addresses = [], {}, set()
            for retained, cutoff_time in pending.items():
                if view.layout.is_window_open(retained.content.window, now.wall):
                    self._send_retained(retained, cutoff_time, view, now)

    def update_links(self, sources: IntArray, view: PipelineView, now: Instant) -> None:
        """Keep links to exactly the workers of `sources`, so that a window never waits for a connection."""
        epoch = view.record.epoch
        slots = np.unique(np.concatenate(self._find_slots(sources, view)))
        addresses = {epoch.get_address(slot) for slot in slots.tolist() if slot != UNASSIGNED}
        operators = self._leaves[sources] + view.deployment.operator_offset
        spares = [] if epoch.fallback_slots is None else np.unique(epoch.fallback_slots[operators]).tolist()
        self.links.set_spare_addresses(
            {epoch.get_address(slot) for slot in spares if slot != UNASSIGNED}, now.monotonic
        )
        self.links.set_addresses(addresses, now.monotonic)
        self._forget_receivers([address for address in self._incarnations if address not in addresses])
        self._prefix_addresses.intersection_update(map(self.links.get_address, self.links.list_links()))

    def _find_slots(self, sources: IntArray, view: PipelineView) -> list[IntArray]:
        epoch = view.record.epoch
        operators = self._leaves[sources] + view.deployment.operator_offset
        is_known = self._pipeline_indices[sources] >= 0
        assignments = [slots for slots in (epoch.operator_slots, epoch.standby_slots) if slots is not None]
        return [np.where(is_known, slots[operators], np.int64(UNASSIGNED)) for slots in assignments]

    def _retain_content(self, content: SealedWindow | Prefix, sources: IntArray, is_valid: BoolArray) -> None:
        retained = _Retained(content, sources, is_valid, np.zeros((2, len(sources)), dtype=np.int64))
        self._retained.append(retained)
        self._unsent.append(retained)

    def _can_resume(self, now: float) -> bool:
        available = (self.admission.compute_available_bytes(address, now) for address in self._blocked_addresses)
        return now >= self.next_cutoff_time or sum(available) > 0

    def _send_retained(self, retained: _Retained, cutoff_time: float, view: PipelineView, now: Instant) -> None:
        layout, content = view.layout, retained.content
        if cutoff_time == math.inf and isinstance(content, SealedWindow):
            remaining = layout.get_release_time(content.window) - now.wall
            margin = min(CUTOFF_SHARE * layout.deadline_ms / 1000, remaining / 2)  # a replay may start late
            cutoff_time = now.monotonic + remaining - margin
        for replica, slots in enumerate(self._find_slots(retained.sources, view)):
            if not self._send_replica(retained, replica, slots, now.monotonic >= cutoff_time, view, now):
                self._deferred[retained] = cutoff_time

    def _send_replica(
        self, retained: _Retained, replica: int, slots: IntArray, is_overdue: bool, view: PipelineView, now: Instant
    ) -> bool:
        """Send what the workers in `slots` lack, and record them in row `replica`. Return False if any is deferred."""
        content, incarnations = retained.content, view.record.epoch.incarnations[slots]
        is_unsent = (slots != UNASSIGNED) & (incarnations != retained.receivers[replica])
        encoder = BatchEncoder(view, self._pipeline_indices[retained.sources], slots)
        if isinstance(content, Prefix):
            is_unsent &= retained.is_valid & content.is_unsealed
            is_unsent &= self._select_prefix_slots(slots[is_unsent], content.segment.lengths[is_unsent], view)[slots]
            lengths = content.segment.lengths * is_unsent
            is_sent = is_unsent & ~self._select_excess(retained.sources, slots, lengths, view, now)
            batches = encoder.encode_prefixes(content, is_sent)
        else:
            has_prefix = (self._find_prefix_receivers(content, replica) == incarnations) & retained.is_valid
            lengths = np.where(has_prefix[:, None], content.suffix.counts, content.counts).sum(axis=1)
            lengths *= is_unsent & retained.is_valid
            is_admitted = ~self._select_excess(retained.sources, slots, lengths, view, now)
            is_sent = is_unsent & (is_admitted | is_overdue)
            for slot in set(slots[~is_admitted].tolist()) if is_overdue else ():
                self.admission.record_drop(view.record.epoch.get_address(slot), now.monotonic)
            is_suffix = is_sent & has_prefix & is_admitted
            batches = chain(
                encoder.encode_suffixes(content, is_suffix),
                encoder.encode_windows(content, is_sent & ~is_suffix, is_admitted & retained.is_valid),
            )
        for slot, batch in batches:
            self._send_batch(slot, batch, view, now)
        np.copyto(retained.receivers[replica], incarnations, where=is_sent)
        return np.array_equal(is_sent, is_unsent)

    def _select_prefix_slots(self, slots: IntArray, lengths: IntArray, view: PipelineView) -> BoolArray:
        """Mark the workers that get a prefix."""
        epoch = view.record.epoch
        is_selected: BoolArray = np.bincount(slots, lengths, len(epoch.incarnations)) >= self.min_prefix_readings
        for slot in is_selected.nonzero()[0].tolist():
            is_selected[slot] = epoch.get_address(slot) in self._prefix_addresses
        return is_selected

    def _find_prefix_receivers(self, sealed: SealedWindow, replica: int) -> IntArray:
        for retained in self._retained:
            if retained.content is sealed.prefix:
                return np.append(retained.receivers[replica], 0)[sealed.prefix_rows]
        return np.zeros(len(sealed.sources), dtype=np.int64)

    def _select_excess(
        self, sources: IntArray, slots: IntArray, lengths: IntArray, view: PipelineView, now: Instant
    ) -> BoolArray:
        """Mark the sources that exceed their worker's limit. `lengths` counts the readings to send of each."""
        sizes, is_excess = lengths * (8 * view.layout.column_count), np.zeros(len(slots), dtype=np.bool_)
        slot_sizes = np.bincount(np.maximum(slots, 0), sizes)
        for slot in (slot_sizes >= MIN_ACKNOWLEDGED_BYTES).nonzero()[0].tolist():
            address = view.record.epoch.get_address(slot)
            if slot_sizes[slot] > (available := self.admission.compute_available_bytes(address, now.monotonic)):
                rows = ((slots == slot) & (sizes > 0)).nonzero()[0]
                values = view.catalog.source_values[self._pipeline_indices[sources[rows]]]
                is_excess[rows] = ~select_sources(sizes[rows], values, available) if available else True
                self._blocked_addresses.add(address)
        return is_excess

    def _send_batch(self, slot: int, batch: Batch, view: PipelineView, now: Instant) -> None:
        address = view.record.epoch.get_address(slot)
        self.links.add_address(address, now.monotonic)
        self._incarnations[address] = view.record.epoch.incarnations.item(slot)
        self.links.send_monitored(address, batch, now.monotonic)
        if len(batch.readings) >= MIN_ACKNOWLEDGED_BYTES:
            deadline_ms = view.layout.deadline_ms
            self.admission.record_batch(address, batch.window, len(batch.readings), deadline_ms, now.monotonic)

    def _handle_open(self, address: str, link: Link) -> None:
        """Replay to a reconnected worker: what was sent before may have been lost."""
        self._prefix_addresses.discard(address)
        if address in self._incarnations:
            self._forget_receivers([address])
            self._unsent = list(self._retained)
        else:
            link.send(Ping())  # a spare link must be known to accept prefixes before its first batch

    def _forget_receivers(self, addresses: list[str]) -> None:
        incarnations = [self._incarnations.pop(address) for address in addresses]
        for address in addresses:
            self.admission.remove_destination(address)
            self._blocked_addresses.discard(address)
        for retained in self._retained if incarnations else ():
            retained.receivers[np.isin(retained.receivers, incarnations)] = 0
