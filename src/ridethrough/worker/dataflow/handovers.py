"""Stores the last rows of closed producers until their deadline, and replays them in their place. Performs no I/O.

A closing producer sends them to each leaf's worker and to a backup. Every worker that has them passes them to each
worker that an epoch assigns to their leaves, which then stores them too. They are PARTIAL, so they never cover a source
alone. They name their sources, so they remain valid after an update or a redeployment.
"""

import logging
import math
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

import numpy as np
from msgspec.structs import replace
from pyroaring import BitMap

from ridethrough.client.follower import CATALOG_MISS_DELAY, CATALOG_RETRY_INTERVAL, CATALOG_SECONDS_PER_SOURCE
from ridethrough.client.producer.receivers import find_receivers
from ridethrough.model.arrays import IntArray
from ridethrough.model.compiled_graph import MAX_LEAD_MS, Catalog, CompiledGraph
from ridethrough.model.data.result import convert_bitmap, convert_sources
from ridethrough.model.encoding import compute_digest, decode_blob
from ridethrough.model.epoch import Deployment, EpochRecord
from ridethrough.operators.moments import HAS_RAW, MOMENT_COUNT, PARTIAL, create_rows
from ridethrough.transport.batches import BYTES_PER_READING, encode_raw_readings
from ridethrough.transport.delivery.endpoint import Endpoint
from ridethrough.transport.messages import Batch, Handover, Partials
from ridethrough.transport.node import Instant, ProtocolError
from ridethrough.worker.dataflow.copies import decode_batch
from ridethrough.worker.dataflow.copy_table import SourceBatch

logger = logging.getLogger(__name__)

MAX_STEP_BYTES = 1 << 20  # of the batches that one call of `advance` routes, so that the event loop runs
BATCH_OVERHEAD_BYTES = 32 << 10  # the equivalent of the CPU time of a small batch


@dataclass(slots=True, eq=False)
class _StoredBatch:
    batch: Batch
    handover: Handover
    deadline_ms: int  # of the pipeline's latest version
    # By schema digest and incarnation: the indices of the rows that a worker has been given.
    sent_rows: dict[tuple[bytes, int], BitMap] = field(default_factory=dict)

    def is_open(self, wall_time: float) -> bool:
        age_ms = wall_time * 1000 - self.batch.window * self.handover.window_ms
        return -MAX_LEAD_MS <= age_ms < self.handover.window_ms + self.deadline_ms


def _convert_format(
    decoded: SourceBatch, window: int, handover: Handover, graph: CompiledGraph
) -> Iterator[tuple[int, SourceBatch]]:
    """Yield rows for each window of `graph` that has readings of `decoded`.

    In another format, those rows have no raw readings. They only keep a differing copy from being covered.
    """
    if (handover.window_ms, handover.metrics, handover.angle_metrics) == graph.row_format:
        yield window, decoded
        return
    windows = [window]
    if handover.window_ms != graph.window_ms:
        times_ms = window * handover.window_ms + decoded.readings[:, 1].astype(np.int64) // 10**6
        windows = np.unique(times_ms // graph.window_ms).tolist()
    counts = np.ones((len(decoded.rows), len(graph.metrics)), dtype=np.int64)
    rows = create_rows(decoded.rows["source"], counts, np.zeros((*counts.shape, MOMENT_COUNT)), graph.is_angle)
    rows["flags"], rows["fingerprint"] = decoded.rows["flags"] & ~np.uint16(HAS_RAW), decoded.rows["fingerprint"]
    yield from ((converted_window, SourceBatch(decoded.producer, rows)) for converted_window in windows)


class HandoverStore:
    """`list_leaves(schema_digest)` returns the leaves that this worker computes, also for a draining epoch."""

    def __init__(
        self,
        incarnation: int,
        endpoint: Endpoint,
        deliver: Callable[[Batch, Instant], None],
        list_leaves: Callable[[bytes], set[int]],
    ) -> None:
        self.fetch_catalog: Callable[[bytes], bytes | None] = lambda digest: None  # as in `CatalogProxy`
        self._incarnation = incarnation
        self._endpoint = endpoint
        self._deliver = deliver
        self._list_leaves = list_leaves
        self._record: EpochRecord | None = None
        self._batches: dict[tuple[int, int, bytes], _StoredBatch] = {}
        self._queue: deque[_StoredBatch] = deque()
        self._catalogs: dict[bytes, tuple[Catalog, dict[str, int]]] = {}  # by digest, with each source's index
        self._request_times: dict[bytes, float] = {}  # by digest: when to request a missing catalog

    def set_epoch(self, record: EpochRecord) -> None:
        digests = {deployment.catalog_digest for deployment in record.epoch.deployments}
        self._catalogs = {digest: item for digest, item in self._catalogs.items() if digest in digests}
        self._request_times = {digest: time for digest, time in self._request_times.items() if digest in digests}
        self._record = record
        self._enqueue_all()

    def add_batch(self, batch: Batch, handover: Handover, now: Instant) -> None:
        key = batch.incarnation, batch.window, compute_digest(batch.schema_digest + batch.rows)
        if key not in self._batches and (stored := _StoredBatch(batch, handover, handover.deadline_ms)).is_open(
            now.wall
        ):
            self._batches[key] = stored
            self._queue.append(stored)

    def add_catalog(self, blob: bytes, now: Instant) -> None:
        if not blob:  # the update is recent, and another placer has committed it
            retry_time = now.monotonic + CATALOG_MISS_DELAY
            self._request_times = {digest: min(time, retry_time) for digest, time in self._request_times.items()}
        elif self._request_times and self._request_times.pop(digest := compute_digest(blob), None) is not None:
            catalog = decode_blob(blob, Catalog)
            self._catalogs[digest] = catalog, {name: index for index, name in enumerate(catalog.source_names)}
            self._enqueue_all()

    def remove_expired(self, now: Instant) -> None:
        if self._batches:
            self._batches = {key: stored for key, stored in self._batches.items() if stored.is_open(now.wall)}
            if not self._batches:
                self._catalogs, self._request_times = {}, {}

    def advance(self, now: Instant) -> float:
        """Route the queued batches, and return the time of the next call."""
        byte_count = 0
        while self._queue and self._record is not None and byte_count < MAX_STEP_BYTES:
            stored = self._queue.popleft()
            batch = stored.batch
            byte_count += BATCH_OVERHEAD_BYTES + len(batch.rows) + (len(batch.raw.values) if batch.raw else 0)
            try:
                self._route_batch(stored, self._record, now)
            except ProtocolError as error:
                logger.warning("dropped a batch", extra={"reason": str(error)})
            except Exception:  # unlike a link's message, this would otherwise stop the worker
                logger.exception("dropped a batch that could not be handled")
        for deployment in self._record.epoch.deployments if self._record and self._request_times else ():
            if self._record and self._request_times.get(deployment.catalog_digest, math.inf) <= now.monotonic:
                source_count = self._record.graphs[deployment.graph_digest].source_count
                interval = max(CATALOG_RETRY_INTERVAL, CATALOG_SECONDS_PER_SOURCE * source_count)
                self._request_times[deployment.catalog_digest] = now.monotonic + interval
                if blob := self.fetch_catalog(deployment.catalog_digest):
                    self.add_catalog(blob, now)
        return -math.inf if self._queue and self._record else min(self._request_times.values(), default=math.inf)

    def _enqueue_all(self) -> None:
        self._queue = deque(self._batches.values())

    def _route_batch(self, stored: _StoredBatch, record: EpochRecord, now: Instant) -> None:
        batch, handover = stored.batch, stored.handover
        if (deployment := record.epoch.find_deployment(handover.pipeline)) is None:
            return
        graph = record.graphs[deployment.graph_digest]
        stored.deadline_ms = graph.deadline_ms
        if batch.schema_digest != graph.schema_digest and deployment.catalog_digest not in self._catalogs:
            self._request_times.setdefault(deployment.catalog_digest, now.monotonic)
            return
        decoded = self._decode_batch(stored, deployment, graph)
        sources = decoded.rows["source"].astype(np.int64)
        indices, _, slots = find_receivers(record.epoch, deployment, graph, sources)
        receivers = {slot: indices[slots == slot] for slot in np.unique(slots).tolist()}
        known = (sources >= 0).nonzero()[0]
        edges, leaves = graph.find_edges(sources[known])
        local_indices = known[edges[np.isin(leaves, list(self._list_leaves(graph.schema_digest)))]]
        for converted in self._take_unsent(stored, decoded, graph, self._incarnation, local_indices, now):
            self._deliver(converted, now)
        for slot, slot_indices in receivers.items():
            if (incarnation := record.epoch.incarnations.item(slot)) == self._incarnation:
                continue
            for converted in self._take_unsent(stored, decoded, graph, incarnation, slot_indices, now):
                # Workers of 0.2.2 refuse a `Batch` from a worker, but ignore `Partials` of an unknown epoch digest.
                header = self._incarnation, record.epoch.number, b"", handover.pipeline, converted.window
                expiry = now.monotonic + graph.get_deadline(converted.window) - now.wall
                size = len(converted.rows) + (
                    len(converted.raw.values) // 8 * BYTES_PER_READING if converted.raw else 0
                )
                message = Partials(*header, [], converted)
                self._endpoint.send(record.epoch.get_address(slot), message, now.monotonic, expiry, byte_count=size)

    def _decode_batch(self, stored: _StoredBatch, deployment: Deployment, graph: CompiledGraph) -> SourceBatch:
        """Return the rows with the source indices of `graph`, which are -1 for a source that it lacks."""
        batch, handover = stored.batch, stored.handover
        is_current = batch.schema_digest == graph.schema_digest
        own_graph = replace(graph, metrics=handover.metrics, angle_metrics=handover.angle_metrics)
        decoded = decode_batch(batch, graph if is_current else own_graph)
        rows = decoded.rows
        if len(rows) != len(handover.source_names) or not (rows["flags"] & PARTIAL).all():
            raise ProtocolError(f"the handover of window {batch.window} has a row that is unnamed or not PARTIAL")
        if is_current:
            if rows["source"].max(initial=0) >= graph.source_count:
                raise ProtocolError(f"a handover lists a source outside 0 to {graph.source_count - 1}")
            return decoded
        catalog, source_indices = self._catalogs[deployment.catalog_digest]
        rows = rows.copy()
        rows["source"] = [source_indices.get(name, -1) for name in handover.source_names]
        return decoded._replace(rows=rows, rate_counts=catalog.get_rate_counts(rows["source"]))

    def _take_unsent(
        self,
        stored: _StoredBatch,
        decoded: SourceBatch,
        graph: CompiledGraph,
        incarnation: int,
        indices: IntArray,
        now: Instant,
    ) -> Iterator[Batch]:
        """Yield the rows at `indices` that `incarnation` has not been given, as batches of `graph`."""
        sent = stored.sent_rows.setdefault((graph.schema_digest, incarnation), BitMap())
        if not (unsent := BitMap(convert_sources(indices)) - sent):
            return
        sent.update(unsent)
        indices = convert_bitmap(unsent).astype(np.int64)
        names = tuple(stored.handover.source_names[index] for index in indices.tolist())
        handover = Handover(stored.handover.pipeline, graph.deadline_ms, *graph.row_format, names)
        for window, converted in _convert_format(decoded, stored.batch.window, stored.handover, graph):
            if graph.is_window_open(window, now.wall):
                part, raw = converted.take_rows(indices), None
                if len(raw_indices := (part.rows["flags"] & HAS_RAW).nonzero()[0]):
                    raw = encode_raw_readings(part.take_readings(raw_indices).readings, part.rate_counts)
                header = stored.batch.incarnation, graph.schema_digest, window, stored.batch.merge_delay
                yield Batch(*header, part.rows.tobytes(), raw, handover=handover)
