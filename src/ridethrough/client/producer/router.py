"""Sends sealed source-windows to their leaves' workers, and replays them when a leaf moves. Performs no I/O.

A worker gets each source-window once, as moments. Raw readings are added for a leaf of a user-defined kind, and for a
source whose copies from several producers differ. Raw readings wait while their worker has too many bytes
unacknowledged, and those with the most value per byte go first. If their previous worker is still up and has them,
they are replayed one window at a time, while the new workers have acknowledged everything else.
"""

import math
from collections import deque
from functools import partial
from itertools import pairwise
from typing import Literal

import numpy as np
from msgspec.structs import replace
from pyroaring import BitMap

from ridethrough.client.producer.peers import PeerTable, convert_share, select_sources, unite_maps
from ridethrough.client.producer.reading_log import extend_array
from ridethrough.client.producer.receivers import find_backups, find_receivers
from ridethrough.client.producer.retention import DeliveryCheck, RetainedWindow, SentBatch
from ridethrough.client.producer.sealer import SealedWindow
from ridethrough.model.arrays import NO_INDICES, IndexArray, IntArray, compute_offsets, find_run_starts, take_ranges
from ridethrough.model.data.result import PipelineView, convert_bitmap, convert_sources
from ridethrough.model.epoch import UNASSIGNED
from ridethrough.operators.moments import (
    CONTESTED,
    HAS_RAW,
    INCOMPLETE,
    PARTIAL,
    RESUMED,
    SPLIT_FLAGS,
    SourceRows,
    encode_part_counts,
)
from ridethrough.transport.batches import BYTES_PER_READING, MIN_PACKED_BYTES, encode_raw_readings, pack_rows
from ridethrough.transport.delivery.endpoint import Endpoint
from ridethrough.transport.delivery.pacing import WindowPacer
from ridethrough.transport.messages import Batch, CopyConflict, Handover, RawReadings
from ridethrough.transport.node import Instant

TARGET_BATCH_BYTES = 512 << 10
MAX_UNACKNOWLEDGED_BYTES = 8 << 20  # to one worker
RETRY_INTERVAL = 0.01  # for raw readings that wait
RAW_RETENTION = 10.0  # seconds for which readings that no leaf needs are kept for a `CopyConflict`
SEALED_HANDOVER_COUNT = 4  # the newest sealed windows, which a leaf may not yet have compared with other copies
_HASH_MULTIPLIER = 0x5851F42D4C957F2D


class Router:
    """Source indices are the producer's own; `set_view` maps them to those of the current pipeline version."""

    _view: PipelineView

    def __init__(self, endpoint: Endpoint, incarnation: int) -> None:
        self._endpoint = endpoint
        self._incarnation = incarnation
        self._schema_digest = b""
        self._merge_delay = 0.0
        self._pipeline_indices = self._own_indices = NO_INDICES
        self._conflict_ends = np.zeros((0, 2), dtype=np.int64)  # by source: the first window not CONTESTED, not SPLIT
        self._part_counts = NO_INDICES  # by source, while it is SPLIT
        self._shared_ends = NO_INDICES  # by source: the window after the last one that another producer has claimed
        self._peers = PeerTable()
        self._predecessors = PeerTable()  # its required peers are required only for RESUMED rows
        self._route_digests = NO_INDICES
        self._routes: tuple[IntArray, IntArray, IntArray] | None = None  # of every pipeline source; filled on demand
        self._routed_sources: dict[str | int | None, BitMap] = {}  # by a worker's address or incarnation; the same
        self._last_conflict_end = 0
        self._retained: list[RetainedWindow] = []
        self._send_times: dict[RetainedWindow, float] = {}
        self.replay_pacer = WindowPacer()
        self._idle_replays: deque[RetainedWindow] = deque()  # that wait for `_replay_incarnations`
        self._replay_incarnations: set[int] = set()
        self._last_windows: dict[str, int] = {}  # the newest that was sent to each worker of an observed source

    def create_delivery_check(self, now: Instant, is_snapshot: bool = False) -> DeliveryCheck:
        """Follow the retained windows whose results subscribers still wait for."""
        graph = self._view.graph
        retained = (item for item in self._retained if item.sealed.is_snapshot == is_snapshot)
        return DeliveryCheck(item for item in retained if graph.is_window_awaited(item.sealed.window, now.wall))

    def set_view(self, view: PipelineView, pipeline_indices: IntArray, merge_delay: float, now: Instant) -> IntArray:
        """Adopt an epoch, and return the sources whose workers have no history of them.

        `pipeline_indices` is -1 for a source that the pipeline no longer has.
        """
        is_same_schema, self._schema_digest = (
            self._schema_digest == view.graph.schema_digest,
            view.graph.schema_digest,
        )
        self._view, self._pipeline_indices, self._merge_delay = view, pipeline_indices, merge_delay
        self._routes, self._routed_sources = None, {}
        if not is_same_schema:
            self._own_indices = pipeline_indices.argsort()[-view.graph.source_count :]
        self._conflict_ends = extend_array(self._conflict_ends, len(pipeline_indices))
        self._part_counts = extend_array(self._part_counts, len(pipeline_indices))
        self._shared_ends = extend_array(self._shared_ends, len(pipeline_indices))
        previous_digests = extend_array(self._route_digests, len(pipeline_indices))
        self._route_digests = self._compute_route_digests()
        is_moved = (self._route_digests != previous_digests) | (not is_same_schema)
        moved = np.flatnonzero(is_moved)
        if len(rerouted := moved[previous_digests[moved] != 0]):
            current_window = int(now.wall * 1000 // view.graph.window_ms)
            for table in (self._peers, self._predecessors):
                table.record_move(rerouted, current_window, view.graph.find_first_open_window(now.wall))
        # A replayed copy could otherwise reach the new worker before the other producer's claim.
        np.maximum.at(self._conflict_ends[:, 0], moved, self._shared_ends[moved])
        self.replay_pacer, self._idle_replays = WindowPacer(), deque()
        _, leaves, slots = self._find_receivers(pipeline_indices[moved])
        raw_incarnations = view.record.epoch.incarnations[slots[view.graph.needs_raw_readings[leaves]]]
        self._replay_incarnations = self._replay_incarnations.union(raw_incarnations.tolist())
        for retained in self._retained:
            slots = retained.sent_keys // (2 * len(retained.sealed.rows))
            incarnations = view.record.epoch.incarnations.take(slots, mode="clip")
            is_current = (incarnations == retained.sent_incarnations) & is_same_schema
            if retained.is_routed and is_current.all() and not is_moved[retained.sealed.rows["source"]].any():
                continue
            retained.sent_keys, retained.sent_incarnations = retained.sent_keys[is_current], incarnations[is_current]
            window, replay = retained.sealed.window, partial(self._schedule_window, retained)
            if view.graph.is_window_awaited(window, now.wall):
                retained.is_routed = False
                # The other producers of a source would replay their parts at other times.
                is_optional = is_current.all() and retained.was_received.all() and not retained.unacknowledged
                if is_optional and self._replay_incarnations and not any(self._peers.list_peers(window)):
                    self._idle_replays.append(retained)
                    continue
                retained.unacknowledged = {
                    batch for batch in retained.unacknowledged if batch.incarnation in retained.sent_incarnations
                }
                if not self.replay_pacer.defer_task(view.graph, window, replay, now):
                    replay(now)
        return moved

    def add_window(self, sealed: SealedWindow, now: Instant) -> None:
        self._retained.append(RetainedWindow(sealed, self._schema_digest, now.monotonic))
        self._schedule_window(self._retained[-1], now)

    def reorder_metrics(self, order: IntArray) -> None:
        for retained in self._retained:
            retained.sealed = retained.sealed.reorder_metrics(order)

    def add_raw_copies(self, last_windows: IntArray, now: Instant) -> None:
        """Send the raw readings that a leaf could ask for, up to each source's window in `last_windows`."""
        for sealed in [retained.sealed for retained in self._retained if not retained.sealed.is_snapshot]:
            is_sent = sealed.rows["flags"] & HAS_RAW > 0
            if (is_sent := is_sent & (sealed.window <= last_windows[sealed.rows["source"]])).any():
                rows, starts = sealed.rows[is_sent], sealed.reading_starts[is_sent]
                self.add_window(sealed._replace(rows=rows, reading_starts=starts, is_snapshot=True), now)

    def add_sealed_handovers(self, now: Instant) -> None:
        """Hand over PARTIAL copies of the newest sealed rows, with raw readings where other copies may differ."""
        originals = [retained.sealed for retained in self._retained if not retained.sealed.is_snapshot]
        windows = sorted({sealed.window for sealed in originals})[-SEALED_HANDOVER_COUNT:]
        for sealed in originals:
            if sealed.window in windows and (has_readings := sealed.rows["fingerprint"] != 0).any():
                rows, starts = sealed.rows[has_readings], sealed.reading_starts[has_readings]
                has_raw = rows["flags"] & (CONTESTED | PARTIAL) > 0
                rows["flags"] = INCOMPLETE | PARTIAL | has_raw * (rows["flags"] & HAS_RAW)
                copy = sealed._replace(rows=rows, reading_starts=starts, is_snapshot=True, is_handover=True)
                self.add_window(copy, now)

    def record_conflict(self, conflict: CopyConflict, sender: str | int | None, now: Instant) -> IntArray:
        """Mark and return those of the sources that this epoch routes to `sender`, an address or an incarnation."""
        if not self._is_current(conflict, now):
            return NO_INDICES
        end = conflict.window + self._view.graph.conflict_window_count
        self._last_conflict_end = max(self._last_conflict_end, end)
        find_own_indices = partial(self._find_routed_sources, sender)
        if conflict.peers is not None or conflict.required_peers:
            peers, required, predecessors = (
                {peer: BitMap(convert_sources(find_own_indices(sources))) for peer, sources in entries}
                for entries in (conflict.peers or (), conflict.required_peers, conflict.predecessors)
            )
            self._peers.record_peers(sender, conflict.window, None if conflict.peers is None else peers, required)
            self._predecessors.record_peers(sender, conflict.window, None, predecessors)
        if conflict.shared_sources:
            np.maximum.at(self._shared_ends, find_own_indices(conflict.shared_sources), conflict.window + 1)
        if not conflict.sources:
            return NO_INDICES
        requested = find_own_indices(conflict.sources)
        contested_ends, split_ends = self._conflict_ends.T
        np.maximum.at(contested_ends, requested, conflict.window + 1)
        if persistent := conflict.sources - (conflict.transient_sources or BitMap()):
            np.maximum.at(contested_ends, find_own_indices(persistent), end)
        for part_count, sources in ((2, conflict.split_sources), *conflict.part_counts):
            if sources:
                split = find_own_indices(sources)
                known_counts = self._part_counts[split] * (split_ends[split] > conflict.window)
                self._part_counts[split] = np.maximum(known_counts, part_count)
                np.maximum.at(split_ends, split[known_counts <= part_count], end)
        for retained in self._retained:
            if retained.sealed.window >= conflict.window:  # the delay lets the conflicts of many workers share a pass
                self._send_times.setdefault(retained, now.monotonic + RETRY_INTERVAL)
        return requested

    def convert_listed_sources(
        self, conflict: CopyConflict, sources: BitMap | None, sender: str | int | None, now: Instant
    ) -> IntArray:
        """Return those of `sources`, a field of `conflict`, that this epoch routes to `sender`."""
        if sources and self._is_current(conflict, now):
            return self._find_routed_sources(sender, sources)
        return NO_INDICES

    def exclude_split_sources(self, window: int, sources: IntArray) -> IntArray:
        """Return the `sources` whose rows of `window` are not SPLIT. A leaf needs a sealed copy of the others."""
        return sources.compress(self._conflict_ends[sources, 1] <= window)

    def list_split_sources(self, window: int) -> tuple[IntArray, IntArray]:
        """Return the sources that are SPLIT in `window`, and for each the first window in which it no longer is."""
        sources = np.flatnonzero(self._conflict_ends[:, 1] > window) if window < self._last_conflict_end else NO_INDICES
        return sources, self._conflict_ends[sources, 1]

    def discard_windows(self, first_open_window: float, now: Instant) -> int:
        """Return the number of discarded source-windows that their workers have not acknowledged."""
        expired = (retained for retained in self._retained if retained.sealed.window < first_open_window)
        undelivered_count = sum(
            item.count_undelivered(is_required=True) for item in expired if not item.sealed.is_snapshot
        )
        self._retained = [retained for retained in self._retained if retained.sealed.window >= first_open_window]
        self._peers.discard_windows(first_open_window)
        self._predecessors.discard_windows(first_open_window)
        while self._idle_replays and self._idle_replays[0].sealed.window < first_open_window:
            self._idle_replays.popleft()
        self.replay_pacer = self.replay_pacer if self._retained else WindowPacer()
        self._send_times = {
            key: time for key, time in self._send_times.items() if key.sealed.window >= first_open_window
        }
        for retained in self._retained:
            is_old = len(retained.sealed.readings) and now.monotonic > retained.sealed_time + RAW_RETENTION
            if is_old and not self._view.graph.needs_raw_readings.any():
                retained.sealed.rows["flags"] &= ~np.uint16(HAS_RAW)
                retained.sealed = retained.sealed._replace(readings=np.zeros((0, 2)))
        return undelivered_count

    def send_windows(self, now: Instant) -> float:
        """Send what the workers of this epoch do not have yet, and return the time of the next call."""
        replay_time = self.replay_pacer.advance(now)
        for retained in [retained for retained, time in self._send_times.items() if time <= now.monotonic]:
            del self._send_times[retained]
            if self._view.graph.is_window_open(retained.sealed.window, now.wall):
                self._send_retained(retained, now)
        return min([replay_time, self._send_idle_replays(now), *self._send_times.values()])

    def report_sources(
        self, window: int, field: Literal["claimed", "released", "empty_parts"], sources: IntArray, now: Instant
    ) -> None:
        """Send each worker its share of `sources`, in that field of an empty `Batch`."""
        sources = self._pipeline_indices[sources]
        indices, _, slots = self._find_receivers(sources)
        order = slots.argsort()
        for start, stop in pairwise([*find_run_starts(slots[order]).tolist(), len(slots)] if len(slots) else ()):
            share = BitMap(convert_sources(sources[indices[order[start:stop]]]))
            batch = replace(self._create_batch(window, b""), **{field: share})
            self._send_batch(self._view.record.epoch.get_address(slots.item(order[start])), batch, now)

    def report_silence(self, window: int, now: Instant) -> None:
        """Send an empty batch to each worker that has none of `window`, so that it knows that this producer is up."""
        for address in [address for address, last_window in self._last_windows.items() if last_window < window]:
            self._send_batch(address, self._create_batch(window, b""), now)

    def report_close(self, now: Instant) -> None:
        """Tell each worker of an observed source that this producer has sent its last rows."""
        window = int(now.wall * 1000 // self._view.graph.window_ms)
        for address in list(self._last_windows):
            self._send_batch(address, replace(self._create_batch(window, b""), is_last=True), now)

    def update_links(self, sources: IntArray, now: Instant) -> None:
        """Keep links to exactly the workers of `sources`, so that a window never waits for a connection."""
        epoch = self._view.record.epoch
        _, leaves, slots = self._find_receivers(self._pipeline_indices[sources])
        operators = leaves + self._view.deployment.operator_offset
        spare_slots = NO_INDICES if epoch.fallback_slots is None else epoch.fallback_slots[operators]
        addresses, spare_addresses = (
            {epoch.get_address(slot) for slot in set(group.tolist()) - {UNASSIGNED}} for group in (slots, spare_slots)
        )
        self._endpoint.set_destinations(addresses, spare_addresses, now.monotonic)
        self._last_windows = {address: self._last_windows.get(address, 0) for address in sorted(addresses)}

    def _is_current(self, conflict: CopyConflict, now: Instant) -> bool:
        graph = self._view.graph
        return conflict.schema_digest == graph.schema_digest and graph.is_window_open(conflict.window, now.wall)

    def _find_routed_sources(self, sender: str | int | None, sources: BitMap) -> IntArray:
        """Return the own indices of those pipeline `sources` that this epoch routes to `sender`."""
        if sender not in self._routed_sources:  # a lagging producer gets thousands of source lists a second
            epoch = self._view.record.epoch
            if isinstance(sender, str):
                is_sender = epoch.get_address_table() == sender.encode()
            else:
                is_sender = epoch.incarnations == sender
            self._routes = self._routes or self._find_receivers(np.arange(self._view.graph.source_count))
            indices, _, slots = self._routes
            self._routed_sources[sender] = BitMap(convert_sources(indices[is_sender[slots]]))
        own_indices: IntArray = self._own_indices[convert_bitmap(sources & self._routed_sources[sender])]
        return own_indices

    def _compute_route_digests(self) -> IntArray:
        """Return, by source, a hash of its workers' incarnations and of whether each needs raw readings."""
        sources, leaves, slots = self._find_receivers(self._pipeline_indices)
        words = self._view.record.epoch.incarnations[slots].astype(np.int64) * _HASH_MULTIPLIER
        words = (words ^ words >> 31) * _HASH_MULTIPLIER
        digests = np.zeros(len(self._pipeline_indices), dtype=np.int64)
        np.add.at(digests, sources, (words ^ words >> 29) * (1 + 2 * self._view.graph.needs_raw_readings[leaves]))
        return digests

    def _send_idle_replays(self, now: Instant) -> float:
        """Return the time of the next call. A window that expires meanwhile is never replayed."""
        if not self._idle_replays:
            self._replay_incarnations = set()
            return math.inf
        batches = (batch for retained in self._retained for batch in retained.unacknowledged)
        if not any(batch.incarnation in self._replay_incarnations for batch in batches):
            retained = self._idle_replays.popleft()
            if self._view.graph.is_window_awaited(retained.sealed.window, now.wall):
                self._send_retained(retained, now)
        return now.monotonic + RETRY_INTERVAL

    def _schedule_window(self, retained: RetainedWindow, now: Instant) -> None:
        self._send_times[retained] = now.monotonic

    def _find_receivers(self, sources: IntArray, has_backups: bool = False) -> tuple[IntArray, IntArray, IntArray]:
        view = self._view
        edges = find_receivers(view.record.epoch, view.deployment, view.graph, sources)
        if not has_backups:
            return edges
        indices, leaves, slots = np.hstack(
            [edges, find_backups(view.record.epoch, view.deployment, view.graph, sources)]
        )
        return indices, leaves, slots

    def _send_retained(self, retained: RetainedWindow, now: Instant) -> None:
        sealed, graph = retained.sealed, self._view.graph
        if retained.schema_digest != self._schema_digest:
            retained.schema_digest = self._schema_digest
            sealed.update_flags(self._view.catalog, self._pipeline_indices)
        row_count, sources, flags = (
            len(sealed.rows),
            self._pipeline_indices[sealed.rows["source"]],
            sealed.rows["flags"],
        )
        if sealed.window < self._last_conflict_end:
            is_contested, is_split = (sealed.window < self._conflict_ends[sealed.rows["source"]]).T
            flags[is_contested] |= CONTESTED
            split_flags = encode_part_counts(self._part_counts[sealed.rows["source"][is_split]])
            flags[is_split] = flags[is_split] & ~np.uint16(SPLIT_FLAGS) | split_flags
        indices, leaves, slots = self._find_receivers(sources, has_backups=sealed.is_handover)
        has_raw = (graph.needs_raw_readings[leaves] | (flags[indices] & CONTESTED > 0) | sealed.is_snapshot) & (
            flags[indices] & HAS_RAW > 0
        )
        keys = np.sort((slots * row_count + indices) * 2 + has_raw)
        keys = keys[np.diff(keys >> 1, append=-1) != 0]  # one for each worker and source, raw if any leaf needs that
        retained.is_routed, retained.has_worker = True, np.bincount(indices, minlength=row_count) > 0
        for batch in list(retained.unacknowledged):
            if len(_subtract_keys(batch.keys, keys | 1)) == len(batch.keys):  # its leaves have moved
                retained.forget_batch(batch)
        if has_raw.any():
            keys = self._limit_raw_readings(retained, _subtract_keys(keys, retained.sent_keys), sources, now)
        if not len(keys := _subtract_keys(keys, retained.sent_keys)):
            return
        slots, indices = np.divmod(keys >> 1, row_count)
        retained.sent_keys = np.append(retained.sent_keys, keys)
        retained.sent_incarnations = np.append(retained.sent_incarnations, self._view.record.epoch.incarnations[slots])
        rows = sealed.rows.take(indices)
        rows["source"], rows["flags"] = sources[indices], rows["flags"] & ~np.uint16(HAS_RAW) | (keys & 1) * HAS_RAW
        self._send_rows(retained, rows, keys, now)

    def _limit_raw_readings(
        self, retained: RetainedWindow, keys: IntArray, sources: IntArray, now: Instant
    ) -> IntArray:
        """Return `keys` without the raw readings that exceed their worker's limit, and schedule a retry for those."""
        slots, indices = np.divmod(keys >> 1, len(sources))
        sizes = retained.sealed.rows["counts"].sum(axis=1)[indices] * (keys & 1) * BYTES_PER_READING
        slot_sizes = np.bincount(slots, sizes)
        for slot in slot_sizes.nonzero()[0].tolist():
            address = self._view.record.epoch.get_address(slot)
            available = MAX_UNACKNOWLEDGED_BYTES - self._endpoint.get_unacknowledged_bytes(address)
            if slot_sizes[slot] > available:
                entries = ((slots == slot) & (sizes > 0)).nonzero()[0]
                values = self._view.catalog.source_values[sources[indices[entries]]]
                entries = entries[np.argsort(-values / sizes[entries], kind="stable")]
                keys[entries[compute_offsets(sizes[entries])[:-1] >= available]] -= 1
                self._send_times[retained], retained.is_routed = now.monotonic + RETRY_INTERVAL, False
        return keys

    def _send_rows(self, retained: RetainedWindow, rows: SourceRows, keys: IntArray, now: Instant) -> None:
        sealed, epoch = retained.sealed, self._view.record.epoch
        slots, indices = np.divmod(keys >> 1, len(sealed.rows))
        starts = sealed.reading_starts[indices]
        lengths = rows["counts"].sum(axis=1) * (rows["flags"] & HAS_RAW > 0)
        readings, offsets = (
            take_ranges(sealed.readings, starts[lengths > 0], lengths[lengths > 0]),
            compute_offsets(lengths),
        )
        byte_offsets = offsets[:-1] * BYTES_PER_READING + np.arange(len(rows)) * rows.itemsize
        # Both terms are non-decreasing, so a batch ends at a new destination or at the size target.
        bounds = [*find_run_starts(slots + byte_offsets // TARGET_BATCH_BYTES).tolist(), len(rows)]
        peers, required_peers = self._peers.list_peers(sealed.window)
        if predecessors := self._predecessors.list_peers(sealed.window)[1]:
            resumed = BitMap(convert_sources(sealed.rows["source"][sealed.rows["flags"] & RESUMED > 0]))
            required_peers = unite_maps([required_peers, {peer: item & resumed for peer, item in predecessors.items()}])
        unverified = self._peers.find_unverified(sealed.window, sealed.rows)
        for start, stop in pairwise(bounds):
            raw = None
            if (first := offsets.item(start)) < (end := offsets.item(stop)):
                rate_counts = self._view.catalog.get_rate_counts(rows["source"][start:stop])
                raw = encode_raw_readings(readings[first:end], rate_counts)
            data = rows[start:stop].tobytes()
            is_packed = len(data) >= MIN_PACKED_BYTES
            batch = self._create_batch(
                sealed.window, pack_rows(data, rows.itemsize) if is_packed else data, raw, is_packed
            )
            if peers or required_peers or unverified:
                sources = sealed.rows["source"][indices[start:stop]], rows["source"][start:stop]
                batch = replace(
                    batch,
                    peers=select_sources(peers, *sources),
                    required_peers=select_sources(required_peers, *sources),
                    unverified=convert_share(unverified, *sources) or None,
                )
            if sealed.is_handover:
                batch = replace(batch, handover=self._describe_handover(rows["source"][start:stop]))
            sent = SentBatch(retained, epoch.incarnations.item(slots.item(start)), keys[start:stop])
            retained.unacknowledged.add(sent)
            self._send_batch(epoch.get_address(slots.item(start)), batch, now, sent)

    def _describe_handover(self, sources: IndexArray) -> Handover:
        view = self._view
        names = tuple(view.catalog.source_names[source] for source in sources.tolist())
        return Handover(view.deployment.name, view.graph.deadline_ms, *view.graph.row_format, names)

    def _create_batch(self, window: int, rows: bytes, raw: RawReadings | None = None, is_packed: bool = False) -> Batch:
        return Batch(self._incarnation, self._schema_digest, window, self._merge_delay, rows, raw, is_packed)

    def _send_batch(self, address: str, batch: Batch, now: Instant, sent: SentBatch | None = None) -> None:
        self._last_windows[address] = max(self._last_windows.get(address, 0), batch.window)
        expiry = now.monotonic + self._view.graph.get_deadline(batch.window) - now.wall
        byte_count = len(batch.rows) + (len(batch.raw.values) + len(batch.raw.offsets) if batch.raw else 0)
        self._endpoint.send(address, batch, now.monotonic, expiry, sent, byte_count)


def _subtract_keys(keys: IntArray, sent_keys: IntArray) -> IntArray:
    if not len(sent_keys):
        return keys
    ordered = np.sort(sent_keys)
    # The next key at or above a reduced row's key may be that of its raw form, which includes the reduced one.
    found = ordered.take(ordered.searchsorted(keys), mode="clip")
    remaining: IntArray = keys[(found != keys) & (found != keys | 1)]
    return remaining
