"""The binding and the partitions' progress, driven by a simulated topic whose brokers pause."""

import random
from collections import defaultdict
from dataclasses import dataclass, field

import numpy as np
import pytest

from ridethrough.gateway.connectors.kafka.binding import Instant, SourceBinding, Timing
from ridethrough.gateway.connectors.kafka.groups import PartitionGroups
from ridethrough.gateway.connectors.kafka.progress import PartitionProgress
from ridethrough.gateway.formats.readings import Readings
from ridethrough.model.window_schedule import WindowSchedule

MS = 10**6
START_MS, STEP_MS, WINDOW_MS, DEADLINE_MS, LATENESS_MS, INTERVAL_MS = 1_800_000_000_000, 20, 1000, 1000, 100, 100
PARTITION_COUNT, WINDOW_COUNT = 4, 12
CHANGING_KEYS = "changing"  # in place of the sources with a constant key: each message has another


@dataclass
class Broker:
    """Leads one partition. After a pause it answers a request before it appends the queued messages."""

    pauses: list = field(default_factory=list)
    queue: list = field(default_factory=list)  # each message with the time at which it arrives
    log: list = field(default_factory=list)
    position: int = 0
    request_ms: int | None = None

    def is_paused(self, now_ms):
        return any(start_ms <= now_ms - START_MS < end_ms for start_ms, end_ms in self.pauses)


class Topic:
    """`route(source, time_ms)` returns a reading's partition. `watermark_sources` also send watermarks."""

    def __init__(
        self,
        generator,
        source_count,
        route,
        pauses=(),
        declared_count=0,
        watermark_sources=(),
        start_ms=0,
        keyed_sources=(),
    ):
        self.keyed_sources = keyed_sources
        self.generator, self.source_count, self.route = generator, source_count, route
        self.watermark_sources, self.start_ms = watermark_sources, START_MS + start_ms  # of the reader
        self.lags_ms = [generator.choice([0, 0, 200]) for _ in range(source_count)]
        self.brokers = [Broker() for _ in range(PARTITION_COUNT)]
        for partition, *interval in pauses:
            self.brokers[partition].pauses.append(interval)
        self.progress = PartitionProgress()
        self.progress.extend_partitions(PARTITION_COUNT)
        self.progress.set_schedules([schedule := WindowSchedule(WINDOW_MS, DEADLINE_MS)])
        (groups := PartitionGroups()).extend_partitions(PARTITION_COUNT, is_local=True)
        self.binding = SourceBinding(self.progress, groups)
        timing = Timing.from_schedule(schedule, LATENESS_MS, 5000 * MS)
        self.binding.set_pipeline(timing, np.full(source_count, declared_count), 1)
        self.sent, self.released = defaultdict(set), defaultdict(list)  # timestamps, by source and window
        self.seals = {}  # by source and window: the delay after its end, and the timestamps released until then
        for now_ms in range(START_MS, START_MS + (WINDOW_COUNT + 3) * WINDOW_MS, STEP_MS):
            self.send_messages(now_ms)
            self.read_messages(now_ms)

    def get_key(self, source, time_ms):
        if self.keyed_sources == CHANGING_KEYS:
            return b"%d" % time_ms
        return b"%d" % source if source in self.keyed_sources else None

    def send_messages(self, now_ms):
        for source, lag_ms in enumerate(self.lags_ms):
            time_ms = now_ms - lag_ms - START_MS
            if time_ms < 0 or time_ms % INTERVAL_MS or time_ms > WINDOW_COUNT * WINDOW_MS + LATENESS_MS:
                continue
            kinds = [True, False] if source in self.watermark_sources and time_ms % WINDOW_MS == 0 else [False]
            for is_watermark in kinds:
                if (partition := self.route(source, time_ms)) is not None:
                    arrival_ms = now_ms + self.generator.randrange(40)
                    self.brokers[partition].queue.append((arrival_ms, (source, START_MS + time_ms, is_watermark)))
                    self.sent[source, time_ms // WINDOW_MS].update([] if is_watermark else [START_MS + time_ms])

    def read_messages(self, now_ms):
        fetched = []
        for partition, broker in enumerate(self.brokers):
            if broker.is_paused(now_ms):
                continue
            if broker.request_ms is not None:
                times = broker.request_ms * MS, now_ms * MS
                self.progress.record_end_offset(partition, len(broker.log), *times)
                broker.request_ms = None
            while broker.queue and broker.queue[0][0] <= now_ms and not broker.is_paused(now_ms - 3 * STEP_MS):
                broker.log.append(broker.queue.pop(0)[1])
            if now_ms >= self.start_ms + partition * 60 and self.generator.random() < 0.8:
                fetched += [(partition, *message) for message in broker.log[broker.position :]]
                broker.position = len(broker.log)
        for partition, source, time_ms, is_watermark in fetched:
            sources = np.array([source], np.int32)
            if is_watermark:
                self.binding.add_watermark(partition, time_ms * MS, sources, now_ms * MS)
            else:
                readings = Readings(sources, sources * 0, np.array([time_ms * MS]), np.ones(1))
                key = self.get_key(source, time_ms)
                has_new_key = self.binding.keys.record_keys(partition, [key]) is not None
                self.binding.add_readings(partition, readings, now_ms * MS, has_new_key)
        self.seal_windows(now_ms)
        for partition in self.progress.list_unreached_partitions():
            self.progress.record_position(partition, self.brokers[partition].position, now_ms * MS)
        self.seal_windows(now_ms)
        for partition in self.progress.select_partitions(self.binding.list_awaited_partitions(), now_ms * MS):
            self.brokers[partition].request_ms = self.brokers[partition].request_ms or now_ms

    def seal_windows(self, now_ms):
        """Act as a producer, which seals by any released reading or watermark."""
        end_windows = defaultdict(int)
        for batch in self.binding.release_rows(Instant(now_ms * MS, now_ms * MS)):
            for source, time_ms in zip(
                batch.rows.sources.tolist(), (batch.rows.timestamps // MS).tolist(), strict=True
            ):
                if not batch.is_watermark:
                    self.released[source, (time_ms - START_MS) // WINDOW_MS].append(time_ms)
                sealed_ms = time_ms - START_MS - (0 if batch.is_watermark else LATENESS_MS)
                end_windows[source] = max(end_windows[source], sealed_ms // WINDOW_MS)
        for source, end_window in end_windows.items():
            for window in range(end_window):
                delay_ms = now_ms - START_MS - (window + 1) * WINDOW_MS
                self.seals.setdefault((source, window), (delay_ms, set(self.released[source, window])))

    def list_covered(self):
        return {key for key, (delay_ms, times) in self.seals.items() if delay_ms < DEADLINE_MS and times}

    def list_truncated(self):
        return {key for key in self.list_covered() if self.seals[key][1] != self.sent[key]}


def list_windows(sources, first_window=0):
    return {(source, window) for source in sources for window in range(first_window, WINDOW_COUNT)}


@pytest.mark.parametrize("seed", range(40))
def test_no_covered_window_is_truncated_and_without_a_pause_every_window_is_covered(seed):
    """Source 0 is keyed to partition 0. The others use some of the other partitions, for a random time each."""
    generator = random.Random(seed)
    used, sticky_ms = generator.sample([1, 2, 3], generator.randint(2, 3)), generator.choice([100, 300, 2500])

    def route(source, time_ms):
        if source == 0:
            return 0
        if time_ms < len(used) * INTERVAL_MS:
            return used[time_ms // INTERVAL_MS]
        return random.Random(f"{seed} {source} {time_ms // sticky_ms}").choice(used)

    starts_ms = [generator.randrange(4000, 10_000) for _ in range(seed % 3)]
    pauses = [(generator.choice([1, 2, 3]), start, start + generator.choice([150, 600, 2500])) for start in starts_ms]
    start_ms = generator.choice([0, 1200])  # the later reader replays the first window
    declared_count = generator.choice([0, 10])
    topic = Topic(generator, 4, route, pauses, declared_count, {generator.randrange(8)}, start_ms, {0})
    assert not topic.list_truncated()
    is_unaffected = all(declared_count and partition not in used for partition, *_ in pauses)
    assert topic.list_covered() >= list_windows(range(4) if is_unaffected else [0])
    assert {key: sorted(times) for key, times in topic.released.items() if times} == {
        key: sorted(times) for key, times in topic.sent.items() if times
    }


@pytest.mark.parametrize("declared_count", [0, 10])
def test_a_keyed_source_is_not_delayed_once_it_is_bound(declared_count):
    topic = Topic(random.Random(1), 1, lambda *_: 0, declared_count=declared_count, keyed_sources={0})
    assert max(topic.seals[0, window][0] for window in range(1, WINDOW_COUNT)) <= topic.lags_ms[0] + LATENESS_MS + 80
    assert not topic.binding.list_awaited_partitions()


@pytest.mark.parametrize(("declared_count", "keyed_sources"), [(10, ()), (10, {0}), (0, {0})])
def test_a_new_source_with_a_key_or_a_rate_is_covered_although_another_partition_never_answers(
    declared_count, keyed_sources
):
    topic = Topic(random.Random(1), 1, lambda *_: 0, [(1, 0, 10**6)], declared_count, keyed_sources=keyed_sources)
    assert topic.list_covered() >= list_windows([0])


@pytest.mark.parametrize(("used_count", "keyed_sources"), [(3, ()), (2, ()), (2, CHANGING_KEYS)])
def test_a_new_split_source_waits_for_a_partition_that_never_answers(used_count, keyed_sources):
    topic = Topic(
        random.Random(1),
        1,
        lambda _, time_ms: time_ms // INTERVAL_MS % used_count,
        [(used_count - 1, 0, 10**6)],
        keyed_sources=keyed_sources,
    )
    assert topic.seals and not topic.list_covered()


@pytest.mark.parametrize("watermark_sources", [(), {0}])
@pytest.mark.parametrize(
    ("used_count", "declared_count", "keyed_sources"),
    [(1, 0, ()), (1, 9, ()), (1, 10, ()), (1, 12, ()), (1, 10, {0}), (2, 0, ()), (2, 0, {0}), (1, 0, CHANGING_KEYS)],
)
def test_a_first_reading_in_another_stalled_partition_truncates_no_window(
    used_count, declared_count, keyed_sources, watermark_sources
):
    """The source has used `used_count` partitions before. It sends 10 readings in each window."""

    def route(_, time_ms):
        return 3 if time_ms == 5500 else time_ms // INTERVAL_MS % used_count

    topic = Topic(random.Random(1), 1, route, [(3, 5000, 9000)], declared_count, watermark_sources, 0, keyed_sources)
    assert not topic.list_truncated() and topic.list_covered() >= {(0, 2), (0, 10)}


@pytest.mark.parametrize("stalled_partition", [0, 1])
def test_a_moved_key_truncates_no_window_whichever_of_its_partitions_stalls(stalled_partition):
    pauses = [(stalled_partition, 5200, 9000)]
    topic = Topic(random.Random(1), 1, lambda _, time_ms: int(time_ms >= 5500), pauses, keyed_sources={0})
    assert not topic.list_truncated() and topic.list_covered() >= {(0, 2), (0, 10)}


def test_a_keyed_source_that_stays_below_its_rate_is_covered_and_stops_waiting_for_other_partitions():
    def route(_, time_ms):
        return None if time_ms % WINDOW_MS == 500 else 0

    topic = Topic(random.Random(1), 1, route, [(1, 6000, 10**6)], declared_count=10, keyed_sources={0})
    assert topic.list_covered() >= list_windows([0])


def test_a_watermark_from_another_partition_waits_for_the_source_s_own():
    sent_times = set()

    def route(_, time_ms):
        is_watermark = time_ms % WINDOW_MS == 0 and time_ms not in sent_times
        sent_times.add(time_ms)
        return int(is_watermark)

    topic = Topic(random.Random(1), 1, route, [(0, 5700, 6100)], watermark_sources={0})
    assert not topic.list_truncated() and topic.list_covered() >= list_windows([0])
