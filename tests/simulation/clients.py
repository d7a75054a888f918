"""The applications around the client cores: they send readings and consume results."""

import contextlib
import math
from types import SimpleNamespace

import numpy as np

from ridethrough.client.producer.api import Producer
from ridethrough.client.producer.core import ProducerCore
from ridethrough.client.subscriber.core import SubscriberCore
from ridethrough.model.errors import InvalidInputError, RidethroughError
from ridethrough.model.window_schedule import WindowSchedule
from ridethrough.testbed.history import records
from tests.simulation.scheduler import sleep
from tests.simulation.senders import UNAVAILABLE, Response
from tests.simulation.workload import MAIN_PIPELINE, READINGS_PER_WINDOW, compute_reading, get_source_number


class _Driver:
    advance_time = math.inf

    def __init__(self, core, process):
        self._follower, self._process = core.follower, process

    @property
    def is_stopped(self):
        return not self._process.is_alive

    def check_errors(self):
        if self._follower.error is not None:
            raise self._follower.error.with_traceback(None)


def create_producer(core, process, schedule_advance=lambda: None):
    """Return the production API around `core`. `Process` calls `advance` after every event."""
    network = SimpleNamespace(read_clock=process.read_clock, schedule_advance=schedule_advance)
    return Producer(core, _Driver(core, process), network)


async def close_producer(producer, keeps_sources):
    with contextlib.suppress(RidethroughError):  # a worker has not acknowledged a window
        await producer.end_input(keeps_sources)


class _Application(ProducerCore):
    def __init__(self, cluster, pipeline_name, process, network, is_redundant=False):
        self._has_id = cluster.schedule.has_producer_ids
        id = process.host.name if self._has_id else None
        super().__init__(cluster.placer_addresses, pipeline_name, network, 0, is_redundant=is_redundant, id=id)
        self._cluster, self._monitor, self._scheduler = cluster, cluster.monitor, cluster.scheduler
        self._process, self._is_closing = process, False

    async def stop_gracefully(self):
        self._is_closing = True
        if self.view is not None:
            await close_producer(create_producer(self, self._process), self._has_id)

    def _add_readings(self, names, metric, timestamps, values):
        """Return the indices of the refused readings. `Producer.send` would wait for a flush too."""
        sources = np.array([self.source_indices[name] for name in names])
        metric_index, now = self.view.graph.metrics.index(metric), self._process.read_clock()
        return self.add_readings(sources, metric_index, np.array(timestamps), np.array(values), now)


class ProducerApplication(_Application):
    """Sends the sources whose number is `share_index` modulo `share_count`. Timestamps are in true time."""

    def __init__(self, cluster, pipeline_name, share_index, share_count, is_redundant, process, network):
        super().__init__(cluster, pipeline_name, process, network, is_redundant)
        self._share = share_index, share_count
        self._name = f"{process.host.name}#{next(cluster.scheduler.sequence)}"
        self._period_ns = cluster.schedule.window_ms * 1_000_000 // READINGS_PER_WINDOW
        process.start_task(self._send_samples(int(self._scheduler.wall_time * 1e9) // self._period_ns + 1))

    async def _send_samples(self, sample_index):
        while True:
            await sleep(max(sample_index * self._period_ns / 1e9 - self._scheduler.wall_time, 0))
            while self.view is not None and self.follower.error is None and not self._claim_share():
                await sleep(0.005)
            if self._is_closing:
                return
            if self.view is not None:
                self._send_sample(sample_index)
            sample_index += 1

    def _list_share(self):
        share_index, share_count = self._share
        names = [
            name for name in self.view.catalog.source_names if get_source_number(name) % share_count == share_index
        ]
        return names, np.array([self.source_indices[name] for name in names])

    def _claim_share(self):
        return self._is_closing or self.claim_sources(self._list_share()[1], self._process.read_clock())

    def _send_sample(self, sample_index):
        deployment, catalog_names = self.view.deployment, self.view.catalog.source_names
        timestamp, window = sample_index * self._period_ns, sample_index // READINGS_PER_WINDOW
        if self.follower.error is not None:  # `Producer.send` raises while the pipeline is not deployed
            self._monitor.record_refusal(deployment.name, window, self.source_indices)
            return
        names, sources = self._list_share()
        assert not len(self.claims.list_superseded(sources)), f"{self._name} was superseded, so `send` raises"
        catalog_indices = np.array([catalog_names.index(name) for name in names], dtype=np.int32)
        timestamps = np.full(len(names), timestamp)
        self._monitor.record_refusal(deployment.name, window, self.source_indices.keys() - catalog_names)
        for metric in self.view.graph.metrics:
            values = np.array([compute_reading(deployment.name, name, metric, timestamp) for name in names])
            report = self._add_readings(names, metric, timestamps, values)
            columns = catalog_indices, timestamps, values
            if len(report.refused):
                columns = [np.delete(column, report.refused) for column in columns]
                if not report.not_owner:  # that refusal must make the window incomplete
                    self._monitor.record_refusal(deployment.name, window, [names[index] for index in report.refused])
            self._monitor.history.append(
                records.ReadingsAccepted(self._name, deployment.pipeline_digest, metric, *columns)
            )
        if self._scheduler.random.random() < 0.2:  # seals some sources early, so that a leaf emits several partials
            with contextlib.suppress(InvalidInputError):  # refused while this host's clock is far behind
                self.set_watermark(timestamp + self._period_ns, sources[::2], self._process.read_clock())


class ReceivingProducer(_Application):
    """Sends what a `Sender` gives it. Once superseded, it closes the producer and opens another."""

    def __init__(self, cluster, process, network):
        super().__init__(cluster, MAIN_PIPELINE, process, network)

    def handle_request(self, sender_name, request, on_response):
        async def serve_request():
            on_response(await self._apply_request(request))

        self._process.start_task(serve_request())

    def find_expiry_ns(self):
        if self.view is None:
            return 0
        graph = self.view.graph
        return (
            WindowSchedule.from_graph(graph).find_first_open_window(self._process.read_clock().wall)
            * graph.window_ms
            * 10**6
        )

    async def _apply_request(self, request):
        names = request.watermark[1] if request.watermark else [row.source for row in request.rows]
        while True:
            if self.view is None or self.follower.error is not None or self._is_closing:
                return UNAVAILABLE
            known = self.view.catalog.source_names
            sources = np.array([self.source_indices[name] for name in names if name in known], np.int64)
            if request.watermark or not len(sources) or self.claim_sources(sources, self._process.read_clock()):
                break
            await sleep(0.005)
        if request.watermark:
            with contextlib.suppress(InvalidInputError):  # refused while this host's clock is far behind
                self.set_watermark(request.watermark[0], sources, self._process.read_clock())
            return Response(True)
        if len(self.claims.list_superseded(sources)):
            await self.stop_gracefully()
            self._scheduler.call_later(0, self._restart_process)
            return UNAVAILABLE
        metrics = self.view.graph.metrics
        unknown = frozenset(row for row in request.rows if row.source not in known or row.metric not in metrics)
        refused, is_excused = set(unknown), False
        for metric in metrics:
            if rows := [row for row in request.rows if row.metric == metric and row not in unknown]:
                names, _, timestamps, values = zip(*rows, strict=True)
                report = self._add_readings(names, metric, timestamps, values)
                refused.update(rows[index] for index in report.refused)
                is_excused |= bool(report.not_owner or report.future)
        return Response(True, refused=frozenset(refused), unknown=unknown, is_excused=is_excused)

    def _restart_process(self):
        if self._process.is_alive:
            self._cluster.network.crash_process(self._process.host, loses_power=False)
            self._cluster.network.start_process(self._process.host)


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
