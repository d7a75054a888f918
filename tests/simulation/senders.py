"""Senders outside every failure domain, which reorder, regroup, repeat, move and split their readings.

A *receiver* is a gateway, or an application around a Python producer. Its node has
`find_expiry_ns()`, and `handle_request(sender_name, request, on_response)`, which answers at most once.
"""

from collections import Counter, deque
from functools import partial
from typing import NamedTuple

import numpy as np

from ridethrough.testbed.history import observation, records
from tests.simulation import workload
from tests.simulation.scheduler import START_WALL_TIME
from tests.simulation.silent_producers import SilentProducers
from tests.simulation.workload import MAIN_PIPELINE, READINGS_PER_WINDOW, compute_reading

SOURCE_GROUPS = ([f"sub-{index}" for index in range(0, 7, 2)], [f"sub-{index}" for index in range(1, 7, 2)])
METRICS = ("value", "voltage")  # senders do not know the pipeline's version, so they send every name
MAX_NETWORK_DELAY = 0.01
RETRY_TIMEOUT = 0.04
HEALTH_CHECK_INTERVAL = 0.2
LOSS_RATE = 0.1  # of the first attempt's request, and of its reply
MOVE_RATE = 0.15  # per sample


class Row(NamedTuple):
    source: str
    metric: str
    timestamp_ns: int
    value: float


class Request(NamedTuple):
    rows: list
    watermark: tuple | None = None  # a timestamp and source names
    is_redundant: bool = False


class Response(NamedTuple):
    is_answered: bool  # status 200; otherwise the sender retries
    may_be_applied: bool = True
    refused: frozenset = frozenset()  # rows, for any cause
    unknown: frozenset = frozenset()  # those of them with a name that the receiver's pipeline version lacks
    is_excused: bool = False  # the causes include `not_owner` or `future`


UNAVAILABLE, UNCERTAIN = Response(False, may_be_applied=False), Response(False)


class AcknowledgementLog:
    """A result that covers a source must have each acknowledged reading once, and may have an unanswered one.

    A sender's order makes no reading late before its window is due. So a refusal counts as an acknowledgement too,
    unless it has an excuse: the window was due, or the cause was `future`, `not_owner` or an unknown name.
    """

    def __init__(self):
        self._open_attempt_counts = Counter()  # by row: attempts that a receiver has taken, and has not refused
        self.producers = SilentProducers()
        self._accepted, self._unexcused, self._excused = set(), set(), set()

    def record_attempt(self, rows):
        self._open_attempt_counts.update(rows)

    def record_response(self, process, rows, response, excused):
        """A receiver cannot know that its reply is lost, so every response binds."""
        self._open_attempt_counts.subtract(response.refused if response.may_be_applied else rows)
        if response.is_answered:
            if process.host.is_gateway:
                self._accepted.update(set(rows) - response.refused)
            elif rows:
                self.producers.record_rows(process, set(rows) - response.refused)
            self._unexcused.update(response.refused - excused - response.unknown)
            self._excused.update(excused)

    def list_records(self, schedule):
        if not self._open_attempt_counts:
            return []
        binding, optional = self.producers.split_rows()
        acknowledged = self._accepted | binding | (self._unexcused - self._excused - optional)
        unanswered = (+self._open_attempt_counts).keys() - acknowledged
        definition = observation.describe_pipeline(workload.build_superset_pipeline(schedule))
        history = [definition]
        for is_confirmed, all_rows in ((True, acknowledged), (False, unanswered)):
            for metric in METRICS:
                if rows := sorted(row for row in all_rows if row.metric == metric):
                    sources = np.array([workload.get_source_number(row.source) for row in rows], np.int32)
                    columns = (
                        sources,
                        np.array([row.timestamp_ns for row in rows]),
                        np.array([row.value for row in rows]),
                    )
                    history.append(
                        records.ReadingsAccepted("senders", definition.digest, metric, *columns, is_confirmed)
                    )
        return history


class _Channel:
    """One queue of a sender. A window's readings go in any order and grouping, once the previous window's are
    answered. So no reading is late unless its window has expired.
    """

    def __init__(self, cluster, sender, select_host):
        self._sender, self._select_host, self._monitor = sender, select_host, cluster.monitor
        self._scheduler, self._random = cluster.scheduler, cluster.scheduler.random
        self._samples = deque()
        self._unanswered = {}  # an ordered set of rows
        self._window_rows = []  # sent so far
        self._next_sample_index = None

    def enqueue_sample(self, sample_index, rows):
        self._samples.append((sample_index, rows))
        self._send_samples()

    def repeat_window(self):
        if self._window_rows:
            self._send_rows(self._window_rows, 0.0)

    def _send_samples(self):
        while self._samples and (self._samples[0][0] % READINGS_PER_WINDOW or not self._unanswered):
            sample_index, rows = self._samples.popleft()
            self._next_sample_index = sample_index + 1
            self._window_rows = [*(self._window_rows if sample_index % READINGS_PER_WINDOW else ()), *rows]
            self._unanswered |= dict.fromkeys(rows)
            self._send_rows(rows, LOSS_RATE)

    def _send_rows(self, rows, loss_rate):
        rows = self._random.sample(rows, len(rows))
        if self._random.random() < self._sender.watermark_share:  # it tells a new gateway nothing about this window
            window_ns = READINGS_PER_WINDOW * self._sender.period_ns
            self._send_watermark(rows[0].timestamp_ns // window_ns * window_ns)
        boundary = self._random.randrange(len(rows))
        for part in filter(None, (rows[:boundary], rows[boundary:])):
            self._send_request(Request(part, None, self._sender.is_redundant), loss_rate)
        self._scheduler.call_later(RETRY_TIMEOUT, self._retry_rows, rows)

    def _retry_rows(self, rows):
        if rows := [row for row in rows if row in self._unanswered]:
            self._send_rows(rows, 0.0)

    def _send_watermark(self, timestamp_ns):
        self._send_request(Request([], (timestamp_ns, self._sender.source_names), self._sender.is_redundant), 0.0)

    def _send_request(self, request, loss_rate):
        host = self._select_host()
        if not host.is_gateway:  # a call within the application's process
            self._queue_request(host, request, False)
            return
        is_delayed = self._random.random() < loss_rate  # it then arrives after its retry
        delay = self._random.uniform(0, 1.0 if is_delayed else MAX_NETWORK_DELAY)
        self._scheduler.call_later(delay, self._queue_request, host, request, self._random.random() < loss_rate)

    def _queue_request(self, host, request, loses_reply):
        if process := host.process:
            process.call_later(0, partial(self._deliver_request, process, request, loses_reply))

    def _deliver_request(self, process, request, loses_reply):
        def handle_response(response):
            self._sender.record_response(process, request.rows, response)
            if response.is_answered and request.rows and not loses_reply:
                self._scheduler.call_later(self._random.uniform(0, MAX_NETWORK_DELAY), self._handle_reply, request.rows)

        self._monitor.acknowledgements.record_attempt(request.rows)
        process.node.handle_request(self._sender.name, request, handle_response)

    def _handle_reply(self, rows):
        had_rows = bool(self._unanswered)
        for row in rows:
            self._unanswered.pop(row, None)
        if had_rows and not self._unanswered and self._random.random() < self._sender.watermark_share:
            self._send_watermark(self._next_sample_index * self._sender.period_ns)
        self._send_samples()


class Sender:
    """Its clock may be ahead, so that readings precede their window. `routing` selects each request's receiver:

    - `balanced`: any, as behind a load balancer
    - `redundant`: all of them
    - `moving`: the same one until the sender moves, at any point of a window, and perhaps repeats that window
    - `split`: any until the sender settles
    """

    def __init__(self, cluster, name, source_names, routing):
        generator, hosts = cluster.scheduler.random, cluster.receivers
        self.name, self.source_names = name, source_names
        self.period_ns = cluster.schedule.window_ms * 1_000_000 // READINGS_PER_WINDOW
        self.watermark_share = generator.choice((0.0, 0.5, 1.0))
        self.is_redundant = routing == "redundant"
        self.is_settled = False  # it then stays with one receiver, unless the receivers are meant to share its sources
        self.move_count = 0
        self._healthy_hosts, self._health_check_time = hosts, 0.0
        self._monitor = cluster.monitor
        self._unknown_rows = {}  # by process
        self._lead = generator.choice((0.0, 0.0, generator.uniform(0, 1)))
        self._scheduler, self._random = cluster.scheduler, generator
        self._hosts, self._host, self._routing = hosts, generator.choice(hosts), routing
        selectors = [lambda host=host: host for host in hosts] if self.is_redundant else [self._select_host]
        self._channels = [_Channel(cluster, self, selector) for selector in selectors]
        window = int((self._scheduler.wall_time + self._lead) * 1000) // cluster.schedule.window_ms + 1
        self._schedule_sample(window * READINGS_PER_WINDOW)

    def record_response(self, process, rows, response):
        # The receiver that decides may be another than `process`.
        expiry_ns = max(host.process.node.find_expiry_ns() for host in self._hosts if host.process)
        excused = {
            row for row in response.refused - response.unknown if response.is_excused or row.timestamp_ns < expiry_ns
        }
        self._monitor.acknowledgements.record_response(process, rows, response, excused)
        if rows:
            names = sorted({f"{row.source}@{row.timestamp_ns / 1e9 - START_WALL_TIME:.1f}" for row in rows})
            outcome = f"refused {len(response.refused - response.unknown)}" if response.is_answered else "failed"
            self._monitor.trace_event(f"{process.host.name} {outcome} of {' '.join(names)}")
        self._record_refusals(excused, has_all_metrics=True)
        # Only the process that has refused a name knows of that, once an update has added the name.
        self._unknown_rows.setdefault(process, []).extend(response.unknown)
        is_divided = len(self._hosts) > 1 and not self.is_redundant
        for key in [key for key in self._unknown_rows if is_divided or not key.is_alive]:
            self._record_refusals(self._unknown_rows.pop(key), has_all_metrics=False)

    def _select_host(self):
        if self._routing == "balanced":
            return self._random.choice(self._list_healthy_hosts())
        if not self.is_settled and (self._routing == "split" or self._host.process is None):
            self._move_to(self._random.choice(self._hosts))
        return self._host

    def _list_healthy_hosts(self):
        """The balancer skips only a gateway that reports a partition, so it still selects crashed and paused ones."""
        if self._scheduler.time >= self._health_check_time:
            self._health_check_time = self._scheduler.time + HEALTH_CHECK_INTERVAL
            self._healthy_hosts = [
                host for host in self._hosts if not (host.is_running and host.process.node.is_partitioned)
            ]
        return self._healthy_hosts or self._hosts

    def _move_to(self, host):
        self.move_count += host is not self._host
        self._host = host

    def _record_refusals(self, rows, has_all_metrics):
        for row in rows:
            window = row.timestamp_ns // self.period_ns // READINGS_PER_WINDOW
            self._monitor.record_refusal(MAIN_PIPELINE, window, [row.source], None if has_all_metrics else row.metric)

    def _schedule_sample(self, sample_index):
        delay = sample_index * self.period_ns / 1e9 - self._lead - self._scheduler.wall_time
        self._scheduler.call_later(max(delay, 0), self._send_sample, sample_index)

    def _send_sample(self, sample_index):
        self._schedule_sample(sample_index + 1)
        timestamp = sample_index * self.period_ns
        rows = [
            Row(source, metric, timestamp, compute_reading(MAIN_PIPELINE, source, metric, timestamp))
            for source in self.source_names
            for metric in METRICS
        ]
        if self._routing == "moving" and not self.is_settled and self._random.random() < MOVE_RATE:
            self._move_to(self._random.choice([host for host in self._hosts if host is not self._host]))
            if self._random.random() < 0.5:
                self._channels[0].repeat_window()
        for channel in self._channels:
            channel.enqueue_sample(sample_index, rows)
