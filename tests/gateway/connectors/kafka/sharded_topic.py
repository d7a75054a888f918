"""Simulates a topic, the trackers of several gateways, the links between them, and a placer that replaces owners."""

from collections import defaultdict, deque
from dataclasses import dataclass, field

import numpy as np
from pyroaring import BitMap

from ridethrough.gateway.connectors.kafka.binding import Instant, Timing
from ridethrough.gateway.connectors.kafka.tracker import TopicTracker
from ridethrough.gateway.formats.readings import Readings
from ridethrough.model.epoch.connectors import ConnectorShard
from ridethrough.model.window_schedule import WindowSchedule

MS = 10**6
START_MS, STEP_MS, WINDOW_MS, DEADLINE_MS, LATENESS_MS, INTERVAL_MS = 1_800_000_000_000, 20, 1000, 1000, 100, 100
DETECTION_MS, SEEK_MS = 400, 60
SCHEDULE = WindowSchedule(WINDOW_MS, DEADLINE_MS)


@dataclass
class Fault:
    """`kind` is crash, pause, cut (from everything), peer_cut (from the gateways) or stall (of odd partitions)."""

    kind: str
    gateway: int
    start_ms: int
    end_ms: int


@dataclass
class Message:
    time_ms: int
    sources: list
    is_watermark: bool = False


@dataclass
class Gateway:
    """One incarnation. It acts as a producer too, which seals by any released reading or watermark."""

    owner: int
    topic: "ShardedTopic"
    inbox: deque = field(default_factory=deque)  # each report with the time at which it arrives
    positions: dict = field(default_factory=dict)
    seek_times: dict = field(default_factory=dict)  # by partition: when its position will be found
    requests: dict = field(default_factory=dict)  # by partition: when its high watermark was requested
    released: dict = field(default_factory=lambda: defaultdict(set))  # timestamps, by source and window
    open_windows: dict = field(default_factory=lambda: defaultdict(int))  # by source
    read_count: int = 0

    def __post_init__(self):
        self.tracker, source_count = TopicTracker(), self.topic.source_count
        self.tracker.progress.set_schedules([SCHEDULE])
        self.binding = self.tracker.add_pipeline("grid")
        timing = Timing.from_schedule(SCHEDULE, LATENESS_MS, 1000 * MS)
        self.binding.set_pipeline(timing, np.full(source_count, self.topic.declared_count), 1)
        # Each gateway numbers the sources in its own way.
        self.catalog_indices = np.array(self.topic.generator.sample(range(source_count), source_count))
        self.own_indices = self.catalog_indices.argsort().astype(np.int32)
        self.tracker.set_catalog("grid", b"catalog", self.catalog_indices)

    def read_brokers(self, now_ms, is_stalled):
        logs, tracker, now_ns = self.topic.logs, self.tracker, (START_MS + now_ms) * MS
        has_unknown = any(len(report.groups) > len(tracker.groups.lowest) for _, report in self.inbox)
        if not len(tracker.groups.lowest) or now_ms % 1000 == 500 or has_unknown or tracker.needs_partition_count():
            tracker.extend_partitions(len(logs), now_ns)
        for partition, request_ms in self.requests.items():
            tracker.progress.record_end_offset(partition, len(logs[partition]), (START_MS + request_ms) * MS, now_ns)
        self.requests = {}
        for partition in [index for index, time_ms in self.seek_times.items() if time_ms <= now_ms]:
            start_ms = (self.seek_times.pop(partition) - DEADLINE_MS) // WINDOW_MS * WINDOW_MS
            self.positions[partition] = sum(message.time_ms < start_ms for message in logs[partition])
        for partition, position in self.positions.items():
            if self.topic.generator.random() < 0.8 and not (is_stalled and partition % 2):
                for message in (fetched := logs[partition][position : position + 20]):
                    self.add_message(partition, message, now_ns)
                self.positions[partition] += len(fetched)
        self.release_rows(now_ms)
        for partition, position in self.positions.items():
            tracker.progress.record_position(partition, position, now_ns)
        self.requests = dict.fromkeys(
            tracker.progress.select_partitions(tracker.list_awaited_partitions(), now_ns), now_ms
        )

    def add_message(self, partition, message, now_ns):
        sources, time_ns = self.own_indices[message.sources], (START_MS + message.time_ms) * MS
        if message.is_watermark:
            self.tracker.add_watermark("grid", partition, time_ns, sources, now_ns)
        else:
            readings = Readings(sources, sources * 0, np.full(len(sources), time_ns), np.ones(len(sources)))
            self.binding.keys.record_keys(partition, [b"key" if self.topic.is_keyed else None])
            self.binding.add_readings(partition, readings, now_ns)
            self.read_count += len(sources)

    def release_rows(self, now_ms):
        now = Instant(*[(START_MS + now_ms) * MS] * 2)
        while self.inbox and self.inbox[0][0] <= now_ms:
            self.tracker.handle_report(self.inbox.popleft()[1], now)
        for partition in self.tracker.update_selection(now.monotonic_ns):
            self.positions.pop(partition, None)
            self.seek_times.pop(partition, None)
            if self.tracker.groups.is_local[partition]:
                self.seek_times[partition] = now_ms + SEEK_MS
        end_windows = defaultdict(int)
        for batch in self.binding.release_rows(now):
            sources, times = self.catalog_indices[batch.rows.sources].tolist(), batch.rows.timestamps // MS - START_MS
            for source, time_ms in zip(sources, times.tolist(), strict=True):
                if not batch.is_watermark:
                    self.released[source, time_ms // WINDOW_MS].add(time_ms)
                sealed_ms = time_ms - (0 if batch.is_watermark else LATENESS_MS)
                end_windows[source] = max(end_windows[source], sealed_ms // WINDOW_MS)
        for source, end_window in end_windows.items():
            for window in range(self.open_windows[source], end_window):
                if (times := self.released[source, window]) and now_ms < (window + 1) * WINDOW_MS + DEADLINE_MS:
                    self.topic.copies[source, window].append(frozenset(times))
            self.open_windows[source] = max(self.open_windows[source], end_window)


class ShardedTopic:
    """`route(source, time_ms)` returns a reading's partition; a higher one is added to the topic.

    `route_watermark(window)` returns the partition of a watermark for all sources, or None.
    """

    def __init__(
        self,
        generator,
        route,
        window_count,
        *,
        faults=(),
        declared_count=0,
        route_watermark=None,
        is_keyed=False,
        **counts,
    ):
        self.is_keyed = is_keyed
        self.generator, self.route, self.route_watermark = generator, route, route_watermark
        self.faults, self.declared_count, self.window_count = faults, declared_count, window_count
        self.source_count, self.replica_count = counts.get("sources", 8), counts.get("replicas", 2)
        self.logs = [[] for _ in range(counts.get("partitions", 4))]
        self.sent = defaultdict(set)  # timestamps, by source and window
        self.copies = defaultdict(list)  # by source and window: the timestamps of each copy that was sealed in time
        self.gateways = [Gateway(index + 1, self) for index in range(counts.get("gateways", 4))]
        self.shards = [[] for _ in range(counts.get("shards", 4))]
        self.report_count = 0
        last_ms = window_count * WINDOW_MS + (0 if route_watermark else LATENESS_MS)
        for now_ms in range(0, (window_count + 1) * WINDOW_MS, STEP_MS):
            if now_ms % INTERVAL_MS == 0 and now_ms <= last_ms:
                self.send_messages(now_ms)
            self.assign_shards(now_ms)
            for index in range(len(self.gateways)):
                self.run_gateway(index, now_ms)

    def find_fault(self, index, now_ms):
        active = (item for item in self.faults if item.gateway == index and item.start_ms <= now_ms < item.end_ms)
        return next((item.kind for item in active), None)

    def send_messages(self, now_ms):
        if self.route_watermark and now_ms % WINDOW_MS == 0:
            self.logs[self.route_watermark(now_ms // WINDOW_MS)].append(
                Message(now_ms, list(range(self.source_count)), True)
            )
        by_partition = defaultdict(list)
        for source in range(self.source_count):
            if (partition := self.route(source, now_ms)) is not None:
                by_partition[partition].append(source)
                self.sent[source, now_ms // WINDOW_MS].add(now_ms)
        self.logs += [[] for _ in range(max(by_partition, default=0) + 1 - len(self.logs))]
        for partition, sources in by_partition.items():
            self.logs[partition].append(Message(now_ms, sources))

    def assign_shards(self, now_ms):
        """A gateway keeps its shards for DETECTION_MS after it fails. A returned one gets a share again."""
        live = [
            gateway.owner
            for index, gateway in enumerate(self.gateways)
            if self.find_fault(index, now_ms - DETECTION_MS) in (None, "peer_cut", "stall")
        ]
        for index, owners in enumerate(self.shards):
            owners[:] = [owner for owner in owners if owner in live]
            while len(owners) < min(self.replica_count, len(live)):
                candidates = [owner for owner in live[index % len(live) :] + live if owner not in owners]
                owners.append(min(candidates, key=lambda owner: sum(owner in item for item in self.shards)))

    def run_gateway(self, index, now_ms):
        fault, gateway = self.find_fault(index, now_ms), self.gateways[index]
        if fault != "crash" and self.find_fault(index, now_ms - STEP_MS) == "crash":
            gateway = self.gateways[index] = Gateway(max(item.owner for item in self.gateways) + 1, self)
        if fault in ("crash", "pause"):
            return
        if fault != "cut":
            shards = [ConnectorShard(key + 1, BitMap(), key, 0, tuple(item)) for key, item in enumerate(self.shards)]
            gateway.tracker.set_shards(shards, gateway.owner)
            gateway.read_brokers(now_ms, fault == "stall")
        gateway.release_rows(now_ms)
        indices = {item.owner: position for position, item in enumerate(self.gateways)}
        for owner, report in gateway.tracker.collect_reports(gateway.positions.copy, bool, (START_MS + now_ms) * MS):
            self.report_count += 1
            if owner in indices and {fault, self.find_fault(indices[owner], now_ms)} <= {None, "pause", "stall"}:
                arrival_ms = now_ms + self.generator.choice([0, STEP_MS])
                self.gateways[indices[owner]].inbox.append((arrival_ms, report))

    def list_truncated(self):
        """Any copy that an owner seals may be the one that its leaf counts."""
        return {key for key, copies in self.copies.items() if any(copy != self.sent[key] for copy in copies)}

    def list_uncovered(self):
        return {key for key in self.sent if key[1] < self.window_count and key not in self.copies}
