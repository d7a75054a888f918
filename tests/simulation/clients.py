"""The applications around the client cores: they send readings and consume results."""

import contextlib
from functools import partial

import numpy as np

from ridethrough.client.producer.core import ProducerCore
from ridethrough.client.subscriber.core import SubscriberCore
from ridethrough.model.errors import InvalidInputError
from ridethrough.testbed.history import records
from tests.simulation.workload import READINGS_PER_WINDOW, compute_reading, get_source_number


class ProducerApplication(ProducerCore):
    """Sends the sources whose number is `share_index` modulo `share_count`. Timestamps are in true time."""

    def __init__(self, cluster, pipeline_name, share_index, share_count, process, network):
        super().__init__(cluster.placer_addresses, pipeline_name, network, allowed_lateness_ms=0)
        self._monitor, self._scheduler, self._process = cluster.monitor, cluster.scheduler, process
        self._share = share_index, share_count
        self._name = f"{process.host.name}#{next(cluster.scheduler.sequence)}"
        self._period_ns = cluster.schedule.window_ms * 1_000_000 // READINGS_PER_WINDOW
        self._schedule_sample(int(self._scheduler.wall_time * 1e9) // self._period_ns + 1)

    def _schedule_sample(self, sample_index):
        delay = max(sample_index * self._period_ns / 1e9 - self._scheduler.wall_time, 0)
        self._process.call_later(delay, partial(self._send_sample, sample_index))

    def _send_sample(self, sample_index):
        self._schedule_sample(sample_index + 1)
        if self.view is None:
            return
        (share_index, share_count), deployment = self._share, self.view.deployment
        catalog_names, timestamp = self.view.catalog.source_names, sample_index * self._period_ns
        names = [name for name in catalog_names if get_source_number(name) % share_count == share_index]
        if self.follower.error is not None:  # `Producer.send` raises while the pipeline is not deployed
            self._monitor.record_refusal(deployment.name, sample_index // READINGS_PER_WINDOW, self.source_indices)
            return
        sources = np.array([self.source_indices[name] for name in names])
        catalog_indices = np.array([catalog_names.index(name) for name in names], dtype=np.int32)
        timestamps, wall_time = np.full(len(names), timestamp), self._process.read_clock().wall
        if len(self.source_indices) > len(catalog_names):
            removed_names = self.source_indices.keys() - catalog_names
            self._monitor.record_refusal(deployment.name, sample_index // READINGS_PER_WINDOW, removed_names)
        for metric_index, metric in enumerate(self.view.graph.metrics):
            values = np.array([compute_reading(deployment.name, name, metric, timestamp) for name in names])
            report = self.sealer.add_readings(sources, timestamps, values, metric_index, wall_time)
            columns = catalog_indices, timestamps, values
            if len(report.refused):
                columns = [np.delete(column, report.refused) for column in columns]
                refused_names = [names[index] for index in report.refused]
                self._monitor.record_refusal(deployment.name, sample_index // READINGS_PER_WINDOW, refused_names)
            self._monitor.history.append(
                records.ReadingsAccepted(self._name, deployment.pipeline_digest, metric, *columns)
            )
        if self._scheduler.random.random() < 0.2:  # seals some sources early, so that a leaf emits several partials
            with contextlib.suppress(InvalidInputError):  # refused while this host's clock is far behind
                self.sealer.advance_watermark(timestamp + self._period_ns, sources[::2], wall_time)


class SubscriberApplication(SubscriberCore):
    def __init__(self, cluster, pipeline_name, output, min_coverage, process, network):
        super().__init__(cluster.placer_addresses, pipeline_name, network)
        self.results = self.add_subscription(output, min_coverage).results
        self.pipeline_name, self.expected_coverage = pipeline_name, min_coverage
        self.last_result = None
        self._monitor = cluster.monitor
        self._name = f"{process.host.name}#{next(cluster.scheduler.sequence)}"

    def advance(self, now):
        next_time = super().advance(now)
        while self.results:
            self.last_result = self.results.popleft()
            self._monitor.observe_result(self._name, self.last_result)
        return next_time
