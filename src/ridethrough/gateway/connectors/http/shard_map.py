"""One epoch's shards of one pipeline as arrays, and the conversion between a producer's indices and a frame's."""

from collections.abc import Set
from typing import NamedTuple

import numpy as np
from pyroaring import BitMap

from ridethrough.gateway.connectors.http.operations import Operation
from ridethrough.model.arrays import NO_INDICES, IndexArray, IntArray
from ridethrough.model.data.result import PipelineView, convert_bitmap, convert_sources
from ridethrough.model.epoch.owners import EXCLUSIVE_HTTP, SHARDED_HTTP, Fence, InputKey, Ownership, Shard
from ridethrough.transport.messages import Forward, ForwardedReadings
from ridethrough.transport.node import ProtocolError

NO_OWNER = 0
REMOVED = -1  # in place of the owner of a source that the pipeline does not have


class Route(NamedTuple):
    """What the sources of one or more shards have in common."""

    primary: int
    backup: int
    generation: int


def list_shards(ownership: Ownership, input: InputKey) -> tuple[Shard, ...]:
    """The sources of a gateway that is no member are like a shard without a backup, whose claims do the fencing."""
    if input == SHARDED_HTTP:
        return ownership.shards
    groups = (group for group in ownership.groups if group.input == EXCLUSIVE_HTTP)
    return tuple(Shard(group.sources, group.owners, 0, join_epochs=(0,)) for group in groups)


def _describe_routing(view: PipelineView, input: InputKey) -> object:
    """Return everything in `view` that the arrays of a `ShardMap` depend on."""
    epoch, ownership = view.record.epoch, view.record.epoch.find_ownership(view.deployment.name)
    owned = [group.sources for group in ownership.groups if group.owners]
    return view.graph.schema_digest, list_shards(ownership, input), owned, [item.incarnation for item in epoch.gateways]


class ShardMap:
    """Arrays are by the producer's own source index. A label array has a last entry for the index -1."""

    def __init__(
        self, view: PipelineView, catalog_indices: IntArray, owner: int, input: InputKey, unreachable: Set[int]
    ) -> None:
        """`catalog_indices` has each source's index in the catalog of `view`, or -1.

        With EXCLUSIVE_HTTP, `owner` is the primary of the sources that no other gateway has, or an `unreachable` one.
        """
        self.is_member = is_member = input == SHARDED_HTTP
        self.unreachable = frozenset(unreachable)
        self.view, self.epoch_number = view, view.record.epoch.number
        self.schema_digest = view.graph.schema_digest
        ownership = view.record.epoch.find_ownership(view.deployment.name)
        self.shards = list_shards(ownership, input)
        self.source_count = len(catalog_indices)
        self._catalog_indices = catalog_indices.astype(np.int32)
        known = (catalog_indices >= 0).nonzero()[0]
        self._own_indices = np.zeros(len(known), np.int32)
        self._own_indices[catalog_indices[known]] = known
        self._is_identity = np.array_equal(catalog_indices, np.arange(self.source_count))
        members = {item.incarnation for item in view.record.epoch.gateways if is_member}
        self.peers = sorted(members.union(*(shard.owners for shard in self.shards)) - {NO_OWNER, owner})

        self.routes = [Route(REMOVED, NO_OWNER, 0), Route(NO_OWNER if is_member else owner, NO_OWNER, 0)]
        self.route_labels = np.append(catalog_indices >= 0, False).astype(np.int16)
        self.start_times = np.zeros(self.source_count, np.int64)
        self.join_epochs = np.zeros(self.source_count, np.int64)  # of the primary
        for shard in (item for item in self.shards if item.owners and item.owners[0] not in unreachable):
            route = Route(shard.owners[0], (*shard.owners, NO_OWNER)[1], shard.generation)
            self.routes += [] if route in self.routes else [route]
            sources = self.convert_to_own(shard.sources)
            self.route_labels[sources] = self.routes.index(route)
            self.start_times[sources], self.join_epochs[sources] = shard.start_ns, shard.join_epochs[0]
        primaries, backups, generations = np.array(self.routes, object).T
        self.primaries: list[int] = list(dict.fromkeys(primaries))
        self.primary_labels = np.array(list(map(self.primaries.index, primaries)), np.int16)[self.route_labels]
        labels = self.route_labels[:-1]
        self.is_primary, self.is_backup = (primaries == owner)[labels], (backups == owner)[labels]
        self.generations = generations.astype(np.int64)[labels]
        self.is_forwarded = (catalog_indices >= 0) & is_member  # no other input owns the source
        for group in ownership.groups if is_member else ():
            self.is_forwarded[self.convert_to_own(group.sources)] = not group.owners

    def adopt_view(self, view: PipelineView, input: InputKey) -> bool:
        """Return False if `view` needs another map. Most epochs do not, and a map takes 0.2 s for a million sources."""
        if is_equal := _describe_routing(view, input) == _describe_routing(self.view, input):
            self.view, self.epoch_number = view, view.record.epoch.number
        return is_equal

    def convert_to_own(self, sources: BitMap) -> IntArray:
        if sources and sources.max() >= len(self._own_indices):
            raise ProtocolError(f"source index {sources.max()} exceeds the catalog's {len(self._own_indices)} sources")
        return self._own_indices[convert_bitmap(sources)].astype(np.int64)

    def convert_to_catalog(self, sources: IntArray) -> BitMap:
        return BitMap(convert_sources(self._catalog_indices[sources]))

    def encode_fences(self, sources: IntArray, closed_times: IntArray, start_times: IntArray) -> tuple[Fence, ...]:
        """Return one fence for each distinct pair of times."""
        fences = []
        for closed_ns in np.unique(closed_times).tolist():
            rows = (closed_times == closed_ns).nonzero()[0]
            for start_ns in np.unique(starts := start_times[rows]).tolist():
                fences.append(Fence(self.convert_to_catalog(sources[rows[starts == start_ns]]), closed_ns, start_ns))
        return tuple(fences)

    def create_frame(
        self,
        sequence: int,
        operation: Operation,
        generation: int = 0,
        fences: tuple[Fence, ...] = (),
        is_snapshot: bool = False,
    ) -> Forward:
        sources = operation.sources if self._is_identity else self._catalog_indices.take(operation.sources)
        readings = ForwardedReadings(
            sources.astype("<i4", copy=False).tobytes(),
            operation.metrics.astype("<i4", copy=False).tobytes() if operation.metrics.any() else b"",
            operation.timestamps.astype("<i8", copy=False).tobytes(),
            operation.values.astype("<f8", copy=False).tobytes(),
            operation.watermark_ns,
            self.convert_to_catalog(operation.watermark_sources) if len(operation.watermark_sources) else None,
            operation.digest,
        )
        header = sequence, self.view.deployment.name, self.schema_digest, self.epoch_number
        return Forward(*header, readings, generation, fences, is_snapshot)

    def decode_operation(self, readings: ForwardedReadings) -> Operation:
        row_count, remainder = divmod(len(readings.sources), 4)
        sizes = len(readings.metrics) or 4 * row_count, len(readings.timestamps), len(readings.values)
        if remainder or sizes != (4 * row_count, 8 * row_count, 8 * row_count):
            raise ProtocolError("the columns of the forwarded readings differ in length")
        sources: IndexArray = np.frombuffer(readings.sources, "<i4")
        metrics = np.frombuffer(readings.metrics, "<i4") if readings.metrics else np.zeros(row_count, np.int32)
        if sources.view("<u4").max(initial=0) >= len(self._own_indices):
            raise ProtocolError(f"a forwarded source index exceeds the catalog's {len(self._own_indices)} sources")
        if readings.metrics and not -1 <= metrics.min() <= metrics.max() < len(self.view.graph.metrics):
            raise ProtocolError(f"a forwarded metric index exceeds the {len(self.view.graph.metrics)} metrics")
        return Operation(
            sources if self._is_identity else self._own_indices.take(sources),
            metrics,
            np.frombuffer(readings.timestamps, "<i8"),
            np.frombuffer(readings.values, "<f8"),
            readings.watermark_ns,
            self.convert_to_own(readings.watermark_sources) if readings.watermark_sources else NO_INDICES,
            readings.digest,
        )
