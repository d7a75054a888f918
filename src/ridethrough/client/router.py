"""Sends sealed source-windows to their leaves' workers, and replays them until their deadline. Performs no I/O.

A worker that gets many readings receives each window's prefix in advance, and only the suffix once it is sealed.
"""

from functools import partial
from itertools import chain

import numpy as np

from ridethrough.client.admission import AdmissionControl
from ridethrough.client.batches import BatchEncoder
from ridethrough.client.buffer import sort_stably
from ridethrough.client.segments import Prefix, SealedWindow
from ridethrough.client.send_queue import RetainedWindow, SendQueue
from ridethrough.model.arrays import BoolArray, IndexArray, IntArray
from ridethrough.model.epoch import UNASSIGNED
from ridethrough.model.result import PipelineView
from ridethrough.transport.messages import MIN_ACKNOWLEDGED_BYTES, Batch, Ping, Pong
from ridethrough.transport.node import Instant, Link, Network
from ridethrough.transport.pool import LinkPool

MIN_PREFIX_READINGS = 8000  # for one worker; below it, a second message costs more than the readings in it
MAX_SOURCE_WINDOW_READINGS = 2_000_000  # a larger source-window would not fit a frame and counts as incomplete


class Router:
    """Source indices are the producer's own; `set_view` maps them to those of the current pipeline version."""

    def __init__(self, network: Network) -> None:
        self.links = LinkPool(network, self._handle_open, confirms_reconnections=True)
        self.min_prefix_readings = MIN_PREFIX_READINGS
        self.admission = AdmissionControl()
        self.queue = SendQueue(self.admission)
        self.ranks = np.zeros(0, dtype=np.int64)  # orders sources by destination, so that batches need no second copy
        self._incarnations: dict[str, int] = {}  # by address, of the workers that were sent to
        self._prefix_addresses: set[str] = set()  # whose current link accepts prefixes
        self._view: PipelineView | None = None
        self._pipeline_indices = self._leaves = self.ranks
        self._ranked_slots: IndexArray | None = None  # the assignment for which `ranks` was computed

    def set_view(self, view: PipelineView, pipeline_indices: IntArray, wall_time: float) -> None:
        """Adopt an epoch. `pipeline_indices` is -1 for a source that the pipeline no longer has."""
        if self._view is None or self._view.layout is not view.layout:
            self._leaves, self._ranked_slots = view.layout.find_leaves(pipeline_indices).astype(np.int64), None
            if self._view is not None and self._view.layout.schema_digest != view.layout.schema_digest:
                self.queue.clear_receivers()
        self._view, self._pipeline_indices = view, pipeline_indices
        if len(self.ranks) != len(pipeline_indices):
            self.update_ranks(view)
        # The replay of a window that no subscriber awaits would only use CPU time.
        self.queue.schedule_replay(lambda window: view.layout.is_window_awaited(window, wall_time))

    def update_ranks(self, view: PipelineView) -> None:
        slots = view.record.epoch.operator_slots[view.deployment.operators]
        if self._ranked_slots is None or not np.array_equal(slots, self._ranked_slots):
            leaf_ranks = np.lexsort((view.layout.subtree_ranks, slots)).argsort()
            self._ranked_slots, self.ranks = slots, np.empty_like(self._leaves)
            self.ranks[sort_stably(leaf_ranks[self._leaves], len(slots))] = np.arange(len(self.ranks))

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
            self.queue.add_content(prefix, prefix.segment.sources, prefix.segment.lengths <= MAX_SOURCE_WINDOW_READINGS)

    def add_window(self, sealed: SealedWindow, view: PipelineView) -> int:
        """Queue `sealed` for `send_windows`. Return the number of its sources that are incomplete."""
        required = view.catalog.required_counts[self._pipeline_indices[sealed.sources]]
        counts = sealed.counts
        is_complete = (counts.min(axis=1) >= required) & (counts.sum(axis=1) <= MAX_SOURCE_WINDOW_READINGS)
        self.queue.add_content(sealed, sealed.sources, is_complete)
        return len(counts) - int(np.count_nonzero(is_complete))

    def send_windows(self, view: PipelineView, now: Instant) -> None:
        """Send each queued source to the workers that this epoch names and that do not have it yet."""
        self.queue.send_pending(partial(self._send_retained, view=view, now=now), view.layout, now)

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

    def _send_retained(self, retained: RetainedWindow, is_overdue: bool, view: PipelineView, now: Instant) -> bool:
        is_sent = True
        for replica, slots in enumerate(self._find_slots(retained.sources, view)):
            is_sent &= self._send_replica(retained, replica, slots, is_overdue, view, now)
        return is_sent

    def _send_replica(
        self,
        retained: RetainedWindow,
        replica: int,
        slots: IntArray,
        is_overdue: bool,
        view: PipelineView,
        now: Instant,
    ) -> bool:
        """Send what the workers in `slots` lack, and record them in row `replica`. Return False if any is deferred."""
        content, incarnations = retained.content, view.record.epoch.incarnations[slots]
        is_unsent = (slots != UNASSIGNED) & (incarnations != retained.receivers[replica])
        pipeline_indices = self._pipeline_indices[retained.sources]
        encoder = BatchEncoder(view, pipeline_indices, slots)
        if isinstance(content, Prefix):
            is_unsent &= retained.is_valid & content.is_unsealed
            is_unsent &= self._select_prefix_slots(slots[is_unsent], content.segment.lengths[is_unsent], view)[slots]
            lengths = content.segment.lengths * is_unsent
            is_sent = is_unsent & ~self.queue.select_excess(pipeline_indices, slots, lengths, view, now)
            batches = encoder.encode_prefixes(content, is_sent)
        else:
            has_prefix = (self.queue.find_prefix_receivers(content, replica) == incarnations) & retained.is_valid
            lengths = np.where(has_prefix[:, None], content.suffix.counts, content.counts).sum(axis=1)
            lengths *= is_unsent & retained.is_valid
            is_admitted = ~self.queue.select_excess(pipeline_indices, slots, lengths, view, now)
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
            self.queue.schedule_replay()
        else:
            link.send(Ping())  # a spare link must be known to accept prefixes before its first batch

    def _forget_receivers(self, addresses: list[str]) -> None:
        self.queue.remove_receivers({address: self._incarnations.pop(address) for address in addresses})
