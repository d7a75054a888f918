"""The applications around the client cores: they send readings, consume results and make admin calls."""

import contextlib
from functools import partial

import numpy as np

from ridethrough.client.producer_core import ProducerCore
from ridethrough.client.subscriber_core import SubscriberCore
from ridethrough.model.errors import InvalidInputError, PlacementRefusedError, RidethroughError
from ridethrough.placer import requests
from ridethrough.placer.specification import compile_pipeline
from ridethrough.testbed.history import observation, records
from tests.simulation.workload import READINGS_PER_WINDOW, compute_reading, get_source_number

ADMIN_POLL_INTERVAL = 0.1
ADMIN_ATTEMPT_TIMEOUT = 1.0


class ProducerApplication(ProducerCore):
    """Sends the sources whose number is `share_index` modulo `share_count`. Timestamps are in true time."""

    def __init__(self, cluster, pipeline_name, share_index, share_count, process, network):
        super().__init__(cluster.placer_addresses, pipeline_name, network, allowed_lateness_ms=0)
        self._monitor, self._scheduler, self._process = cluster.monitor, cluster.scheduler, process
        self._share = share_index, share_count
        if cluster.schedule.prefix_phase is not None:
            self._prefix_phase, self._router.min_prefix_readings = cluster.schedule.prefix_phase, 1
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
        for metric_index, metric in enumerate(self.view.layout.metrics):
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


class Administrator:
    """Sends each request to a random placer, and retries on another until it is acknowledged or refused."""

    def __init__(self, cluster):
        self.pending_requests = {}  # with the process and the deadline of the current attempt
        self._cluster = cluster

    def deploy_pipeline(self, pipeline, host=None):
        self._cluster.monitor.history.append(observation.describe_pipeline(pipeline))
        self.submit_request(requests.create_deploy_request(compile_pipeline(pipeline)), pipeline, host)

    def apply_inventory(self, inventory):
        self._cluster.monitor.history.append(observation.describe_inventory(inventory))
        self.submit_request(requests.create_inventory_request(inventory), inventory)

    def submit_request(self, request, document=None, host=None, is_retry=False):
        scheduler = self._cluster.scheduler
        process = (host or scheduler.random.choice(self._cluster.placers)).process
        self.pending_requests[request] = process, scheduler.time + ADMIN_ATTEMPT_TIMEOUT
        if process is not None:
            process.start_task(self._run_attempt(process.node.controller, request, document, is_retry))
        scheduler.call_later(ADMIN_POLL_INTERVAL, self._poll_request, request, document)

    def _poll_request(self, request, document):
        if request in self.pending_requests:
            scheduler, (process, deadline) = self._cluster.scheduler, self.pending_requests[request]
            if process is None or not process.is_alive or scheduler.time > deadline:
                self.submit_request(request, document, is_retry=True)
            else:
                scheduler.call_later(ADMIN_POLL_INTERVAL, self._poll_request, request, document)

    async def _run_attempt(self, controller, request, document, is_retry):
        try:
            report = await controller.apply_request(request, is_retry=is_retry)
            self._cluster.monitor.observe_acknowledgement(request.cause, report, document)
        except (InvalidInputError, PlacementRefusedError) as error:
            self._cluster.monitor.trace_event(f"{request.cause} was refused: {error}")
        except RidethroughError as error:
            self._cluster.monitor.observe_task_error(f"{request.cause}: {error}")
            if request in self.pending_requests:
                self.pending_requests[request] = None, 0.0
            return
        self.pending_requests.pop(request, None)
