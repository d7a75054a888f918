"""Decides which partitions of a topic a gateway reads, and agrees on their groups with the other shards' owners.

Performs no I/O and reads no clock. Shard `i` of `n` has the groups whose lowest partition is `i` modulo `n`. So once a
source is seen in two shards, the owners of one read both partitions and those of the other stop, without an epoch.

The owners report to each other which sources they have seen in which partition, and up to which offset. These are facts
about the log, so a report may come from any gateway at any time, even a deposed one. The sources are sent before the
position that depends on them, and a receiver that has missed a report ignores the positions until it gets a full one.
journal/kafka-shards.md has the reasons and the limits.
"""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field

import numpy as np
from pyroaring import BitMap

from ridethrough.gateway.connectors.kafka.binding import FORWARDED, Instant, SourceBinding
from ridethrough.gateway.connectors.kafka.groups import PartitionGroups
from ridethrough.gateway.connectors.kafka.progress import PartitionProgress
from ridethrough.model.arrays import NO_INDICES, BoolArray, IndexArray, IntArray
from ridethrough.model.data.result import convert_bitmap, convert_sources
from ridethrough.model.epoch.connectors import ConnectorShard
from ridethrough.transport.messages import PartitionReport, SeenSources

HEARTBEAT_INTERVAL_NS = 500 * 10**6  # a report without news shows that an earlier one was lost
# Added partitions move the keys, which merges all groups. They are split again after each of these delays. By default,
# a sender learns of the partitions within 300 s.
SPLIT_DELAYS_NS = (15 * 10**9, 60 * 10**9, 330 * 10**9)
_SPLIT_TOLERANCE_NS = 10 * 10**9  # by which another gateway's schedule of the same split may be ahead


@dataclass
class _Pipeline:
    binding: SourceBinding
    catalog_digest: bytes = b""
    catalog_indices: IntArray = field(default_factory=NO_INDICES.copy)  # of each of the binding's sources, or -1
    own_indices: IndexArray = field(default_factory=NO_INDICES.copy)  # the inverse
    watermarks: list[tuple[int, BitMap]] = field(default_factory=list)  # for the next reports
    shard_progress: tuple[object, int] = None, 0  # the shards and the seen count of the last `collect_shard_changes`

    def encode_sources(self, sources: IndexArray) -> BitMap:
        indices = self.catalog_indices[sources]
        (bitmap := BitMap(convert_sources(indices[indices >= 0]))).run_optimize()
        return bitmap

    def decode_sources(self, sources: BitMap) -> IndexArray:
        indices = convert_bitmap(sources)
        return self.own_indices[indices[indices < len(self.own_indices)]]

    def describe_sources(self, start: int) -> SeenSources:
        sources, partitions = self.binding.list_seen_sources(start)
        seen = {index: self.encode_sources(sources[partitions == index]) for index in np.unique(partitions).tolist()}
        return SeenSources(self.catalog_digest, seen, self.watermarks)


@dataclass
class _Peer:
    sent_sequence: int = 0
    sent_counts: tuple[int, ...] | None = None  # of each pipeline's seen sources; None if the next report is full
    sent_groups: list[int] = field(default_factory=list)
    due_ns: int = 0  # of the next report
    received_sequence: int | None = None
    needs_full_report: bool = False


class TopicTracker:
    """It has one shard and owns it, until `set_shards` is called."""

    def __init__(self, connector: bytes = b"") -> None:
        self.progress, self.groups = PartitionProgress(), PartitionGroups()
        self.is_owned: BoolArray = np.ones(1, np.bool_)  # by shard
        self._shard_ids = np.zeros(1, np.int64)
        self._connector, self._owner, self._generation = connector, 0, 0
        self._pipelines: dict[str, _Pipeline] = {}
        self._peers: dict[int, _Peer] = {}
        self._split_times: list[int] = []
        self._needs_replay = False

    def set_shards(self, shards: Sequence[ConnectorShard], owner: int) -> None:
        """`shards` are in the order of their indices, and `owner` is this gateway."""
        owners, self._shard_ids = [shard.owners for shard in shards], np.array([shard.id for shard in shards])
        self._owner, self.is_owned = owner, np.array([owner in gateways for gateways in owners], np.bool_)
        others = sorted({gateway for gateways in owners for gateway in gateways} - {owner})
        self._peers = {gateway: self._peers.get(gateway) or _Peer() for gateway in others}

    def add_pipeline(self, name: str) -> SourceBinding:
        """Every partition is read again, so that the new pipeline gets its open windows."""
        self._pipelines[name] = _Pipeline(binding := SourceBinding(self.progress, self.groups))
        self._needs_replay = True
        self._restart_reports()
        return binding

    def remove_pipeline(self, name: str) -> None:
        del self._pipelines[name]
        self._restart_reports()

    def set_catalog(self, name: str, catalog_digest: bytes, catalog_indices: IntArray) -> None:
        """Call this after each `set_pipeline` of the binding."""
        pipeline, listed = self._pipelines[name], (catalog_indices >= 0).nonzero()[0]
        if catalog_digest != pipeline.catalog_digest:
            pipeline.watermarks = []
            self._restart_reports()
        pipeline.catalog_digest, pipeline.catalog_indices = catalog_digest, catalog_indices
        pipeline.own_indices = listed[catalog_indices[listed].argsort()].astype(np.int32)

    def extend_partitions(self, partition_count: int, now_ns: int) -> None:
        """`now_ns` is when the brokers were asked for `partition_count`."""
        self.progress.record_listing(now_ns)
        if partition_count > len(self.groups.lowest):
            self._split_times = [now_ns + delay_ns for delay_ns in SPLIT_DELAYS_NS] if len(self.groups.lowest) else []
            self.groups.extend_partitions(partition_count, False)
            self.progress.extend_partitions(partition_count)

    def get_shard(self, partition: int) -> int:
        return self.groups.get_group(partition) % len(self.is_owned)

    def collect_shard_changes(self, name: str) -> tuple[IndexArray, IntArray]:
        """Return the sources whose shard may have changed since the last call, and the ID of each one's shard."""
        pipeline, shard_ids = self._pipelines[name], self._shard_ids[self.groups.lowest % len(self._shard_ids)]
        version, start = pipeline.shard_progress
        pipeline.shard_progress = current = (self._generation, shard_ids.tobytes()), pipeline.binding.seen_count
        sources, partitions = pipeline.binding.list_seen_sources(start if version == current[0] else 0)
        return sources, shard_ids[partitions]

    def add_watermark(self, name: str, partition: int, timestamp_ns: int, sources: IndexArray, now_ns: int) -> None:
        pipeline = self._pipelines[name]
        if len(foreign := pipeline.binding.add_watermark(partition, timestamp_ns, sources, now_ns)) and self._peers:
            pipeline.watermarks.append((timestamp_ns, pipeline.encode_sources(foreign)))

    def update_selection(self, now_ns: int) -> list[int]:
        """Return the partitions whose reading must stop, and if they are local, start again at the open windows.

        Call this before the bindings release rows. They must get no further message of the previous positions.
        """
        if self._split_times and now_ns >= self._split_times[0]:
            del self._split_times[0]
            if len(self.is_owned) > 1 and (self.groups.lowest != np.arange(len(self.groups.lowest))).any():
                self._split_groups(self._generation + 1, now_ns)
        is_local = self.is_owned[self.groups.lowest % len(self.is_owned)]
        is_changed = (is_local != self.groups.is_local) | self._needs_replay
        self.groups.is_local, self._needs_replay = is_local, False
        changed: list[int] = is_changed.nonzero()[0].tolist()
        if changed:
            self.progress.restart_partitions(is_changed, now_ns)
            for pipeline in self._pipelines.values():
                pipeline.binding.restart_partitions(is_changed)
        return changed

    def needs_partition_count(self) -> bool:
        """Whether a held row may wait for the next call of `extend_partitions`."""
        return any(item.binding.find_newest_arrival() > self.progress.listed_time for item in self._pipelines.values())

    def list_awaited_partitions(self) -> set[int]:
        return set().union(*(pipeline.binding.list_awaited_partitions() for pipeline in self._pipelines.values()))

    def handle_report(self, report: PartitionReport, now: Instant) -> None:
        """Ignore a report with more partitions than this gateway knows: they may be of a deleted topic."""
        if (peer := self._peers.get(report.sender)) is None or not self._is_valid(report):
            return
        if report.generation > self._generation:
            self._split_groups(report.generation, now.monotonic_ns)
        if report.is_waiting or report.needs_full_report:
            peer.due_ns = 0
        if report.needs_full_report:
            peer.sent_counts = None
        if report.generation < self._generation:
            return
        self.groups.merge_groups(report.groups)
        digests = {name: pipeline.catalog_digest for name, pipeline in self._pipelines.items()}
        if digests != {name: entry.catalog_digest for name, entry in report.pipelines.items()}:
            return
        for name, entry in report.pipelines.items():
            self._record_sources(self._pipelines[name], entry, now)
        if not (report.is_full or report.sequence - 1 == peer.received_sequence):
            peer.received_sequence, peer.needs_full_report, peer.due_ns = None, True, 0
            return
        peer.received_sequence, peer.needs_full_report = report.sequence, False
        for partition, offset in report.positions.items():
            if not self.groups.is_local[partition]:
                self.progress.record_position(partition, offset, now.monotonic_ns, report.sender)

    def collect_reports(
        self, read_positions: Callable[[], Mapping[int, int]], is_connected: Callable[[int], bool], now_ns: int
    ) -> list[tuple[int, PartitionReport]]:
        """Return the due reports, each with its receiver. Call this after `update_selection`, at each poll.

        `read_positions` returns the position in each local partition, or NO_POSITION if it is known to be unreadable.
        """
        if not self._peers:
            return []
        pipelines, groups = self._pipelines, self.groups.lowest.tolist()
        counts = tuple(pipeline.binding.seen_count for pipeline in pipelines.values())
        is_waiting = not self.groups.is_local[list(self.list_awaited_partitions())].all()
        is_urgent = is_waiting or any(pipeline.watermarks for pipeline in pipelines.values())
        due = [
            (receiver, peer)
            for receiver, peer in self._peers.items()
            if (is_urgent or now_ns >= peer.due_ns or (counts, groups) != (peer.sent_counts, peer.sent_groups))
            and is_connected(receiver)
        ]
        reports, positions = [], dict(read_positions()) if due else {}
        entries: dict[tuple[int, ...], dict[str, SeenSources]] = {}
        for receiver, peer in due:
            is_full, starts = peer.sent_counts is None, peer.sent_counts or (0,) * len(counts)
            if starts not in entries:
                pairs = zip(pipelines, starts, strict=True)
                entries[starts] = {name: pipelines[name].describe_sources(start) for name, start in pairs}
            sequence = now_ns if is_full else peer.sent_sequence + 1  # so no series of reports continues an earlier one
            header = self._connector, self._owner, self._generation, sequence, is_full
            report = PartitionReport(*header, groups, entries[starts], positions, is_waiting, peer.needs_full_report)
            reports.append((receiver, report))
            peer.sent_sequence, peer.sent_counts, peer.sent_groups = sequence, counts, groups
            peer.due_ns, peer.needs_full_report = now_ns + HEARTBEAT_INTERVAL_NS, False
        for pipeline in pipelines.values():
            pipeline.watermarks = []
        return reports

    def _is_valid(self, report: PartitionReport) -> bool:
        named = [*report.groups, *report.positions]
        named += [partition for entry in report.pipelines.values() for partition in entry.partitions]
        return min(named, default=0) >= 0 and max(named, default=0) < len(report.groups) <= len(self.groups.lowest)

    def _record_sources(self, pipeline: _Pipeline, entry: SeenSources, now: Instant) -> None:
        binding = pipeline.binding
        for partition, sources in entry.partitions.items():
            binding.record_sources(partition, pipeline.decode_sources(sources))
        for timestamp_ns, sources in entry.watermarks:
            if timestamp_ns <= now.fleet_ns + binding.timing.max_lead_ns + binding.timing.window_ns:
                binding.add_watermark(FORWARDED, timestamp_ns, pipeline.decode_sources(sources), now.monotonic_ns)

    def _split_groups(self, generation: int, now_ns: int) -> None:
        """The replay shows again in which partitions the open windows have readings."""
        self._generation, self._needs_replay = generation, True
        self._split_times = [time_ns for time_ns in self._split_times if time_ns > now_ns + _SPLIT_TOLERANCE_NS]
        self.groups.split_groups()
        for pipeline in self._pipelines.values():
            pipeline.binding.forget_sources()
        self._restart_reports()

    def _restart_reports(self) -> None:
        self._peers = {gateway: _Peer() for gateway in self._peers}
