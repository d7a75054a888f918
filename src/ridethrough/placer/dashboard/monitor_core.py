"""Subscribes to the deployed outputs and feeds their trackers. Performs no I/O and reads no clock."""

import itertools
from collections.abc import Mapping

from ridethrough.client.subscriber.core import SubscriberCore
from ridethrough.model.data.alarms import AlarmReport, decode_report
from ridethrough.model.data.result import Result
from ridethrough.model.epoch import EpochRecord
from ridethrough.model.pipeline import ALARM_OUTPUT
from ridethrough.placer.dashboard.tracker import RETAINED_WINDOW_COUNT, OutputTracker
from ridethrough.transport.node import Instant, Network

MAIN_OUTPUT_COUNT = 16  # each costs its worker one more subscriber for every placer
CLASSIFIER_WINDOW_COUNT = 120  # retained for a classifier that is not a main output
TICK_INTERVAL = 0.2
STALL_THRESHOLD = 0.5  # between two calls of `advance`, on the wall clock, so that a step of the clock also counts


def select_outputs(record: EpochRecord) -> dict[str, dict[str, int]]:
    """Return the number of windows to retain for each monitored output, by pipeline and output.

    The main outputs are every pipeline's first, then every second, and so on. Of the others, those are monitored that
    can report anomalies, which are all but the aggregates.
    """
    graphs = {item.name: record.graphs[item.graph_digest] for item in record.epoch.deployments}
    outputs = {name: [output for output in graph.outputs if output != ALARM_OUTPUT] for name, graph in graphs.items()}
    rows = itertools.zip_longest(*([(name, output) for output in items] for name, items in outputs.items()))
    ranked = filter(None, itertools.chain.from_iterable(rows))
    main = set(itertools.islice(ranked, max(MAIN_OUTPUT_COUNT, len(graphs))))
    return {
        name: {
            output: RETAINED_WINDOW_COUNT if (name, output) in main else CLASSIFIER_WINDOW_COUNT
            for output in outputs[name]
            if (name, output) in main or graph.outputs[output] in graph.specs
        }
        for name, graph in graphs.items()
    }


class AlarmTracker:
    """Keeps the latest result of a pipeline's alarm operator, which only a query decodes."""

    def __init__(self) -> None:
        self.result: Result | None = None

    def decode_report(self) -> AlarmReport | None:
        return decode_report(self.result.payload) if self.result else None


class PipelineMonitor(SubscriberCore):
    reports_links = False  # the placers' dashboards would be witnesses enough to evict a worker

    def __init__(
        self,
        placer_address: str,
        pipeline: str,
        trackers: Mapping[str, OutputTracker],
        network: Network,
        alarms: AlarmTracker | None = None,
    ) -> None:
        super().__init__([placer_address], pipeline, network)
        self._trackers = {self.add_subscription(output): tracker for output, tracker in trackers.items()}
        self._alarms = {self.add_subscription(ALARM_OUTPUT): alarms} if alarms else {}
        self._last_wall_time: float | None = None

    def advance(self, now: Instant) -> float:
        elapsed = 0.0 if self._last_wall_time is None else now.wall - self._last_wall_time
        self._last_wall_time = now.wall
        next_time = min(now.monotonic + TICK_INTERVAL, super().advance(now))
        for subscription, tracker in self._trackers.items():
            if elapsed > STALL_THRESHOLD:
                tracker.exclude_due_windows(now.wall * 1000)
            elif elapsed < -STALL_THRESHOLD:
                tracker.discard_future_windows(now.wall * 1000)
            while subscription.results:
                tracker.record_result(subscription.results.popleft())
            tracker.record_overdue_windows(now.wall * 1000)
        for subscription, alarms in self._alarms.items():
            while subscription.results:
                alarms.result = subscription.results.popleft()
        return next_time
