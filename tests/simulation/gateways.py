"""Senders that post JSON lines to the gateway's production ingest code, with retries, reordering and lost replies.

The history records each reading that was sent, once, whatever any gateway process replied.
"""

from collections import deque
from functools import partial

import numpy as np

from ridethrough.client.producer.api import Producer
from ridethrough.client.producer.core import ProducerCore
from ridethrough.gateway.config import GatewayConfig
from ridethrough.gateway.early_readings import EarlyReadingRecord
from ridethrough.gateway.formats.json_lines import decode_json_lines
from ridethrough.gateway.ingest import IngestContext, PipelineInput
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.overload import OverloadController
from ridethrough.model.config import PlacerEndpoint, Role
from ridethrough.model.errors import InvalidInputError
from ridethrough.testbed.history import records
from tests.gateway.encoding import encode_json
from tests.simulation.scheduler import Host
from tests.simulation.workload import MAIN_PIPELINE, READINGS_PER_WINDOW, compute_reading

GATEWAY_COUNTS = {"gateway": 1, "redundant_gateways": 2, "balanced_gateways": 2}  # by `Schedule.producer_mode`
SOURCE_GROUPS = ([f"sub-{index}" for index in range(0, 7, 2)], [f"sub-{index}" for index in range(1, 7, 2)])
METRICS = ("value", "voltage")  # senders do not know the pipeline's version, so they send every name
MAX_NETWORK_DELAY = 0.01
RETRY_TIMEOUT = 0.04
LOSS_RATE = 0.1  # of the first attempt's request, and of its reply
SWITCH_RATE = 0.3  # of a balanced sender, per sample
_CONFIG = GatewayConfig(placers=(PlacerEndpoint("unused:1", ""),), token="", listen="unused:1", token_digests={})


class _MemoryRecord(EarlyReadingRecord):
    """Stands for the file, which outlasts the process."""

    def __init__(self):
        self._timestamps = np.zeros(2**16 + 1, np.int64)


class GatewayApplication(ProducerCore):
    """Does what `InputRegistry` and the HTTP handlers do. It is also the driver and the network of its `Producer`."""

    def __init__(self, cluster, early_readings, unknown_rows, process, network):
        super().__init__(cluster.placer_addresses, MAIN_PIPELINE, network, allowed_lateness_ms=0)
        self.read_clock = process.read_clock
        self.pipeline = None
        # The previous process refused these as unknown. This one cannot know that, and may cover the others.
        self.record_unknown_row = unknown_rows.add
        while unknown_rows:
            window, source = unknown_rows.pop()
            cluster.monitor.record_refusal(MAIN_PIPELINE, window, [source])
        self._context = IngestContext(
            _CONFIG, GatewayMetrics(), lambda: process.read_clock().wall, early_readings, OverloadController(0, 0)
        )

    def check_errors(self):
        assert self.follower.error is None

    def schedule_advance(self):
        """`Process` calls `advance` after every event."""

    def handle_message(self, link, message, now):
        super().handle_message(link, message, now)
        if self.pipeline is None and self.view is not None and self.follower.error is None:
            self.pipeline = PipelineInput(MAIN_PIPELINE, Producer(self, self, self), self._context, int(now.wall * 1e9))
            self.pipeline._request_log.max_bytes = 16_000  # about 40 reports, so that a schedule reaches the limit

    def handle_request(self, sender_name, rows, watermark):
        """Return whether the status is 200. `watermark` is a timestamp and source names, or None."""
        if (pipeline := self.pipeline) is None or self.follower.error is not None:
            return False
        stream = pipeline.streams.open_stream(sender_name, pipeline.start_ns)
        if watermark is None:
            try:
                decode_json_lines(body := encode_json(rows), pipeline.get_schema()).send(None)
            except StopIteration as result:
                pipeline.submit_request(result.value, None, stream, body)
            return True
        try:
            body = encode_json([{"timestamp_ns": watermark[0], "sources": watermark[1]}])
            pipeline.advance_watermark(*pipeline.decode_watermark(body)[:2], stream)
        except InvalidInputError:  # the gateway's time is far behind
            return False
        return True


class _Channel:
    """One sender's queue for one gateway. A window's readings go in any order and grouping, once the previous
    window's are acknowledged. So no reading is late unless its window has expired.
    """

    def __init__(self, cluster, sender, host):
        self._cluster, self._sender, self._host = cluster, sender, host
        self._scheduler, self._random = cluster.scheduler, cluster.scheduler.random
        self._samples = deque()
        self._unacknowledged = {}  # the rows, by identity
        self._next_sample_index = None

    def enqueue_sample(self, sample_index, rows):
        self._samples.append((sample_index, rows))
        self._send_samples()

    def _send_samples(self):
        while self._samples and (self._samples[0][0] % READINGS_PER_WINDOW or not self._unacknowledged):
            sample_index, rows = self._samples.popleft()
            self._next_sample_index = sample_index + 1
            self._unacknowledged |= {_get_identity(row): row for row in rows}
            self._send_rows(rows, LOSS_RATE)

    def _send_rows(self, rows, loss_rate):
        rows = self._random.sample(rows, len(rows))
        if self._random.random() < self._sender.watermark_share:  # it tells a new gateway nothing about this window
            window_ns = READINGS_PER_WINDOW * self._sender.period_ns
            self._send_request([], (rows[0]["timestamp_ns"] // window_ns * window_ns, self._sender.source_names), 0.0)
        boundary = self._random.randrange(len(rows))
        for part in filter(None, (rows[:boundary], rows[boundary:])):
            self._send_request(part, None, loss_rate)
        self._scheduler.call_later(RETRY_TIMEOUT, self._retry_rows, rows)

    def _retry_rows(self, rows):
        if rows := [row for row in rows if _get_identity(row) in self._unacknowledged]:
            self._send_rows(rows, 0.0)

    def _send_request(self, rows, watermark, loss_rate):
        is_delayed = self._random.random() < loss_rate  # it then arrives after its retry
        delay = self._random.uniform(0, 1.0 if is_delayed else MAX_NETWORK_DELAY)
        self._scheduler.call_later(delay, self._queue_request, rows, watermark, self._random.random() < loss_rate)

    def _queue_request(self, *request):
        if process := self._host.process:
            process.call_later(0, partial(self._deliver_request, process.node, *request))

    def _deliver_request(self, gateway, rows, watermark, loses_reply):
        if gateway.handle_request(self._sender.name, rows, watermark):
            self._sender.record_rows(gateway, rows)
            if rows and not loses_reply:
                self._scheduler.call_later(self._random.uniform(0, MAX_NETWORK_DELAY), self._handle_reply, rows)

    def _handle_reply(self, rows):
        had_rows = bool(self._unacknowledged)
        for row in rows:
            self._unacknowledged.pop(_get_identity(row), None)
        if had_rows and not self._unacknowledged and self._random.random() < self._sender.watermark_share:
            self._send_request([], (self._next_sample_index * self._sender.period_ns, self._sender.source_names), 0.0)
        self._send_samples()


def _get_identity(row):
    return row["source"], row["metric"], row["timestamp_ns"]


class Sender:
    """Runs outside every failure domain. Its clock may be ahead, so that readings precede their window."""

    def __init__(self, cluster, name, source_names, hosts):
        generator = cluster.scheduler.random
        self.name, self.source_names = name, source_names
        self.period_ns = cluster.schedule.window_ms * 1_000_000 // READINGS_PER_WINDOW
        self.watermark_share = generator.choice((0.0, 0.5, 1.0))
        self._lead = generator.choice((0.0, 0.0, generator.uniform(0, 1)))
        self._scheduler, self._monitor = cluster.scheduler, cluster.monitor
        self._channels = [_Channel(cluster, self, host) for host in hosts]
        self._recorded = set()
        self._is_balanced = cluster.schedule.producer_mode == "balanced_gateways"  # each sample goes to one gateway
        window = int((self._scheduler.wall_time + self._lead) * 1000) // cluster.schedule.window_ms + 1
        self._schedule_sample(window * READINGS_PER_WINDOW)

    def record_rows(self, gateway, rows):
        """The history names a source by its index in a pipeline version, so a row waits for a version that has it."""
        view, expiry_ns = gateway.view, gateway.pipeline.get_schema().expiry_ms * 1_000_000
        for row in rows:
            source, metric, timestamp = identity = _get_identity(row)
            window = timestamp // self.period_ns // READINGS_PER_WINDOW
            if source not in gateway.source_indices:
                gateway.record_unknown_row((window, source))
            if not expiry_ns <= timestamp <= gateway.pipeline.read_time_ns() + gateway.pipeline.max_lead_ns:
                self._monitor.record_refusal(MAIN_PIPELINE, window, [source])
            elif (
                identity not in self._recorded and source in view.catalog.source_names and metric in view.graph.metrics
            ):
                self._recorded.add(identity)
                indices = np.array([view.catalog.source_names.index(source)], np.int32)
                columns = indices, np.array([timestamp]), np.array([row["value"]])
                self._monitor.history.append(
                    records.ReadingsAccepted("senders", view.deployment.pipeline_digest, metric, *columns)
                )

    def _schedule_sample(self, sample_index):
        delay = sample_index * self.period_ns / 1e9 - self._lead - self._scheduler.wall_time
        self._scheduler.call_later(max(delay, 0), self._send_sample, sample_index)

    def _send_sample(self, sample_index):
        self._schedule_sample(sample_index + 1)
        timestamp = sample_index * self.period_ns
        rows = [
            {
                "source": source,
                "metric": metric,
                "timestamp_ns": timestamp,
                "value": compute_reading(MAIN_PIPELINE, source, metric, timestamp),
            }
            for source in self.source_names
            for metric in METRICS
        ]
        if self._is_balanced and self._scheduler.random.random() < SWITCH_RATE:
            self._channels.reverse()
        for channel in self._channels[: 1 if self._is_balanced else None]:
            channel.enqueue_sample(sample_index, rows)


def start_gateways(cluster):
    """Start the main pipeline's gateways, which fail as its producers do, and their senders."""
    for index in range(GATEWAY_COUNTS[cluster.schedule.producer_mode]):
        create_gateway = partial(GatewayApplication, cluster, _MemoryRecord(), set())
        cluster.producers.append(Host(f"gateway-{index}", Role.PRODUCER, create_gateway))
        cluster.network.start_process(cluster.producers[-1])
    for index, source_names in enumerate(SOURCE_GROUPS):
        Sender(cluster, f"sender-{index}", source_names, cluster.producers)
