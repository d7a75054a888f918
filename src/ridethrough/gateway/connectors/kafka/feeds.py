"""The pipelines that one consumer feeds, as its positions, gaps and timers concern them all."""

from collections.abc import Iterator, Sequence

from ridethrough.gateway.connectors.kafka.feed import PipelineFeed
from ridethrough.gateway.connectors.kafka.tracker import TopicTracker
from ridethrough.gateway.ingest import PipelineInput
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.model.connectors import KafkaConnector
from ridethrough.model.window_schedule import WindowSchedule


class FeedSet:
    def __init__(
        self,
        settings: KafkaConnector,
        pipelines: Sequence[PipelineInput],
        tracker: TopicTracker,
        metrics: GatewayMetrics,
    ) -> None:
        """`pipelines` must not be empty, but may become so."""
        self.tracker = tracker
        self.read_time_ns, self.max_lead_ns = pipelines[0].read_time_ns, pipelines[0].max_lead_ns
        self._settings, self._metrics = settings, metrics
        self._feeds: list[PipelineFeed] = []
        self._schedules: list[WindowSchedule] = []
        self.set_pipelines(pipelines)

    def __iter__(self) -> Iterator[PipelineFeed]:
        return iter(self._feeds)

    def set_pipelines(self, pipelines: Sequence[PipelineInput]) -> None:
        kept = {feed.pipeline: feed for feed in self._feeds}
        for pipeline in kept.keys() - set(pipelines):
            kept.pop(pipeline).close()
        self._feeds = [
            kept.get(pipeline) or PipelineFeed(self._settings, pipeline, self.tracker, self._metrics)
            for pipeline in pipelines
        ]
        self.update_bindings()

    def update_bindings(self) -> None:
        """Adopt the pipelines' current versions."""
        for feed in self._feeds:
            feed.update_binding()
        if self._feeds and (schedules := [feed.schedule for feed in self._feeds]) != self._schedules:
            self._schedules = schedules
            self.tracker.progress.set_schedules(schedules)

    def list_pipelines(self) -> list[PipelineInput]:
        return [feed.pipeline for feed in self._feeds]

    def get_tightest_schedule(self) -> WindowSchedule:
        return min(self._schedules, key=lambda schedule: schedule.deadline_ms)

    def compute_seek_time_ms(self) -> int:
        return min((feed.compute_seek_time_ms() for feed in self._feeds), default=self.read_time_ns() // 10**6)

    def is_shed(self, partition: int) -> bool:
        return all(feed.get_stream(partition).is_shed for feed in self._feeds)

    def record_gap(self, partition: int, until_ns: int) -> None:
        for feed in self._feeds:
            feed.record_gap(partition, until_ns)

    def extend_gap(self, partition: int, until_ns: int) -> None:
        """Like `record_gap`, but cheap for a gap that is already known."""
        for feed in self._feeds:
            if until_ns > feed.open_stream(partition).complete_since_ns:
                feed.record_gap(partition, until_ns)

    def interrupt_sources(self, partition: int) -> None:
        for feed in self._feeds:
            feed.interrupt_sources(partition)
