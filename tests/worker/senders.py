"""One sender's readings, routed among producers that crash, pause and close, while their leaf moves."""

from collections import defaultdict
from dataclasses import dataclass, field

import numpy as np
from msgspec.structs import replace

from ridethrough.model.epoch import UNASSIGNED
from ridethrough.model.pipeline import Output
from tests.dataplane import WINDOW, DataPlane
from tests.epochs import replace_epoch_fields
from tests.pipelines import make_pipeline

WHOLE_SUM, SOURCES = 1023, np.zeros(1, int)


def compute_value(time_ms):
    """Each reading of a window has its own bit. One that is not 40 ms after a tick is extra."""
    return 2 ** (time_ms // 100 % 10) if time_ms % 100 == 40 else 1024


@dataclass
class Schedule:
    """A tick lasts 100 ms. Its reading has the timestamp 40 ms, and is sent 50 ms, after its start."""

    route: object  # `route(tick)` maps each producer of that reading to its lag in ticks
    events: dict = field(default_factory=dict)  # by tick: a list of a `Senders` method's name and arguments
    missing: tuple = ()  # the windows that are not covered
    fields: dict = field(default_factory=dict)  # of the pipeline
    watermark_ticks: int = 0  # with each reading, its producer gets the latest multiple of this as a watermark
    window_count: int = 7
    allowed_lateness_ms: int = 100


class Senders(DataPlane):
    """Four producers and four workers. The first source is the one that is sent."""

    def __init__(self, schedule, is_redundant):
        pipeline = make_pipeline(1, 1)
        pipeline = replace(pipeline, operators=pipeline.operators[:2], outputs=(Output("root"),))
        self.pipeline, self.schedule = replace(pipeline, **schedule.fields), schedule
        self._producer_options = {"is_redundant": is_redundant, "allowed_lateness_ms": schedule.allowed_lateness_ms}
        super().__init__(self.pipeline, 4, 4, **self._producer_options)
        self.results = self.add_subscriber().add_subscription("root").results
        self.cores, self.accepted = list(self.producers), set()  # timestamps in milliseconds
        self._queues, self._stalled, self._undeployed = defaultdict(list), set(), None
        self.move_leaf(0)

    def run_schedule(self):
        schedule, arrivals = self.schedule, defaultdict(list)
        tick_count = 10 * schedule.window_count + self.pipeline.deadline_ms // 100
        for tick in range(tick_count):
            for index, lag in schedule.route(tick).items():
                arrivals[tick + lag].append((index, tick))
        for step in range(10 * tick_count):
            self.run_at(step / 100)
            if step % 10 == 5:
                for name, *arguments in schedule.events.get(step // 10, ()):
                    getattr(self, name)(*arguments)
                for index, tick in arrivals[step // 10]:
                    self.queue_reading(index, 100 * tick + 40)
            self._send_queues()
        return self

    def get_sums(self):
        """Return the sum of each covered window from 1 on. Every result must have exactly the accepted readings."""
        sums = {}
        for result in self.results:
            start_ms, end_ms = result.window_start_ms - WINDOW * 1000, result.window_end_ms - WINDOW * 1000
            values = [compute_value(time_ms) for time_ms in self.accepted if start_ms <= time_ms < end_ms]
            statistics = result.metrics["value"]
            actual, expected = (statistics.count, statistics.sum, result.on_time), (len(values), sum(values), True)
            assert actual == expected, f"the window at {start_ms} ms has {actual}, expected {expected}"
            if 1000 <= start_ms < 1000 * self.schedule.window_count:
                sums[start_ms / 1000] = statistics.sum
        return sums

    def list_missing_windows(self):
        return sorted(set(range(1, self.schedule.window_count)) - self.get_sums().keys())

    def queue_reading(self, index, time_ms):
        self._queues[index].append(time_ms)

    def replay_readings(self, index, start_ms, stop_ms):
        self._queues[index] += range(start_ms + 40, stop_ms, 100)

    def send_watermark(self, index, time_ms):
        self.cores[index].set_watermark(WINDOW * 10**9 + time_ms * 10**6, SOURCES, self.now)

    def declare_gap(self, index):
        self.cores[index].record_gap(int(self.now.wall * 1e9), SOURCES, self.now)

    def declare_loss(self, index, time_ms):
        self.cores[index].record_gap(WINDOW * 10**9 + time_ms * 10**6 + 1, SOURCES, self.now)

    def stall_sender(self, index):
        self._stalled.add(index)

    def resume_sender(self, index):
        self._stalled.remove(index)

    def crash(self, index):
        self.crash_producer(self.cores[index])

    def close(self, index):
        self.close_producer(self.cores[index])

    def reopen(self, index):
        self.close(index)
        self.cores[index] = self.add_producer(**self._producer_options)
        self.send_epoch(self.cores[index])

    def pause(self, index):
        self.producers.remove(self.cores[index])

    def resume(self, index):
        self.producers.append(self.cores[index])
        self.send_epoch(self.cores[index])

    def withhold_epochs(self, index):
        self.cores[index].follower.handle_message = lambda link, message, now: None

    def deliver_epoch(self, index):
        del self.cores[index].follower.handle_message
        self.send_epoch(self.cores[index])

    def move_leaf(self, slot):
        incarnations = self.record.epoch.incarnations
        is_up = [self.record.epoch.get_address(index) in self.workers for index in range(len(incarnations))]
        slots = [slot] * len(self.pipeline.operators)
        self.assign_operators(slots, incarnations=incarnations * is_up, created_ms=int(self.now.wall * 1000))

    def shed_leaf(self):
        self.assign_operators([UNASSIGNED, 0])

    def update_fields(self, fields):
        self.pipeline = replace(self.pipeline, **fields)
        self.update_pipeline(self.pipeline)

    def add_source(self):
        """The added source precedes the sent one in the catalog."""
        (leaf, root), source = self.pipeline.operators, self.pipeline.sources[0]
        operators = replace(leaf, sources=("added", source.name)), root
        self.update_fields({"sources": (replace(source, name="added"), source), "operators": operators})

    def undeploy_pipeline(self):
        self._undeployed = self.record
        self.assign_operators([], deployments=(), ownerships=())

    def redeploy_pipeline(self):
        self.record = replace_epoch_fields(self._undeployed, number=self.record.epoch.number, ownerships=())
        self.move_leaf(2)

    def _send_queues(self):
        """A reading waits for its producer's claim, as in `Producer.send`, and is lost if it is then refused."""
        for index, queue in self._queues.items():
            producer, period_ms = self.cores[index], 100 * self.schedule.watermark_ticks
            if not queue or index in self._stalled or producer not in self.producers or producer.follower.error:
                continue
            if period_ms:
                self.send_watermark(index, queue[0] // period_ms * period_ms)
            while queue and producer.claim_sources(SOURCES, self.now):
                time_ms = queue.pop(0)
                columns = np.array([WINDOW * 10**9 + time_ms * 10**6]), np.array([float(compute_value(time_ms))])
                for metric, name in enumerate(producer.sealer.graph.metrics):
                    if producer.add_readings(SOURCES, metric, *columns, self.now).accepted and name == "value":
                        self.accepted.add(time_ms)
