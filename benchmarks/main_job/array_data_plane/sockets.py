"""Runs each core in a process of its own, joined by the project's authenticated, framed transport.

There are no placers, heartbeats, alternate routes or operator processes. Every process presents the worker token.
"""

import asyncio
import gc
import math
import mmap
import multiprocessing
import os
import signal
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
import uvloop

from ridethrough.client.subscriber.delivery import ResultSelector
from ridethrough.client.subscriber.record_decoding import LatestFrames, RecordDecoder
from ridethrough.deployment.credentials import Authority, ensure_credentials
from ridethrough.model.config import Role, ServerConfig, TlsConfig, hash_token
from ridethrough.process.setup import retain_freed_memory
from ridethrough.transport import framing, messages
from ridethrough.transport.delivery.cumulative import SendLog
from ridethrough.transport.messages.table_frames import RecordFrame, RowFrame
from ridethrough.transport.tcp import TcpNetwork
from ridethrough.worker.dataflow.tables.core import TableDataflow

TOKEN = "benchmark"
WARM_UP_SECONDS = 2.0
CLOCK_OFFSET = time.time() - time.monotonic()  # a process that is preempted between these two calls needs a placer


class Node:
    """Sends frames with cumulative acknowledgements, and answers the requests of others."""

    def __init__(self, network, ports, acknowledges_each_frame):
        self._network, self._ports, self._is_urgent = network, ports, acknowledges_each_frame
        self._peers, self._logs = {}, {}

    def connect_peer(self, destination, log=None):
        """A destination is a worker's slot as a string, or else the subscriber."""
        link = self._network.connect(f"127.0.0.1:{self._ports[int(destination) if type(destination) is str else -1]}")
        self._logs[link] = log or SendLog()
        self._peers[destination] = link, self._logs[link]
        return self._peers[destination]

    def send_frame(self, destination, frame, schedule, now):
        link, log = self._peers.get(destination) or self.connect_peer(destination)
        link.send(frame)
        log.add_frame(frame, now.monotonic + schedule.get_deadline(frame.window) - now.wall, now.monotonic)
        if request := log.create_request(schedule, now.monotonic, self._is_urgent):
            link.send(request)

    def handle_message(self, link, message, now):
        if type(message) is messages.AcknowledgementRequest:
            link.send(messages.Acknowledgement(message.sequence))
        elif type(message) is messages.Acknowledgement:
            self._logs[link].record_acknowledgement(message.sequence, now.monotonic)
        else:
            self.accept_frame(message, now)

    def handle_close(self, link, now):
        for destination in [key for key, (other, _) in self._peers.items() if other is link]:
            print(f"reconnecting to {destination}", file=sys.stderr)
            new_link, log = self.connect_peer(destination, self._logs.pop(link))
            for frame in log.restart_link(now.monotonic):
                new_link.send(frame)


class WorkerNode(Node):
    def start(self, workload, slot, now):
        self._dataflow = TableDataflow(slot + 1)
        self._dataflow.activate_epochs([workload.view.record], slot, now)
        for address in self._dataflow.list_addresses():
            self.connect_peer(address)

    def accept_frame(self, frame, now):
        (self._dataflow.accept_rows if type(frame) is RowFrame else self._dataflow.accept_records)(frame, now)

    def advance(self, now):
        frames, _, next_time = self._dataflow.collect_emission(now)
        for destination, frame, schedule in frames:
            self.send_frame(destination, frame, schedule, now)
        return next_time


class ProducerNode(Node):
    def start(self, workload, index, now):
        self._workload, self._index = workload, index
        window = int((now.wall + WARM_UP_SECONDS / 2) * 1e9) // workload.window_ns
        self._producer, self._next_slice = workload.create_producer(index, window), window * workload.slice_count
        for address in self._producer.router.list_addresses():
            self.connect_peer(address)

    def advance(self, now):
        workload, producer = self._workload, self._producer
        while (due_time := (self._next_slice + 1) * workload.window_ns / workload.slice_count / 1e9) <= now.wall:
            window, slice_index = divmod(self._next_slice, workload.slice_count)
            self._next_slice += 1
            producer.reducer.add_readings(*workload.create_readings(self._index, window, slice_index), now.wall)
            if slice_index == workload.slice_count - 1:
                watermark = (window + 1) * workload.window_ns, workload.producer_sources[self._index], now.wall
                for address, frame in producer.set_watermark(*watermark):
                    self.send_frame(address, frame, producer.reducer.schedule, now)
        return now.monotonic + due_time - now.wall


class SubscriberNode(Node):
    def start(self, workload, connection, now):
        self._workload, self._connection = workload, connection
        self._decoder = RecordDecoder(workload.view.record, workload.view.deployment)
        self._frames, self._selector, self._results = LatestFrames(), ResultSelector("root", 1.0), []
        asyncio.get_running_loop().add_reader(connection.fileno(), self._report_results)

    def accept_frame(self, frame, now):
        self._frames.add_frame(frame)

    def advance(self, now):
        for frame in self._frames.take_frames():
            for partial in self._decoder.decode_records(frame.records):
                self._selector.add_candidate(self._workload.view, frame.window, partial)
        results, release_time = self._selector.collect_results(now.wall)
        self._results += results
        return now.monotonic + release_time - now.wall

    def _report_results(self):
        self._connection.recv()
        for result in self._results:
            self._workload.check_result(result)
        self._connection.send({item.window_end_ms: (item.latency_ms, item.coverage) for item in self._results})


def run_node(node_type, workload, argument, config, ports, port_index, acknowledges_each_frame):
    async def serve():
        network = TcpNetwork(config)
        network.clock.set_fleet_offset((CLOCK_OFFSET, CLOCK_OFFSET))
        if port_index is not None:
            ports[port_index] = await network.listen("127.0.0.1:0")
        while not ports.all():
            time.sleep(0.2)  # nothing may be accepted before `start`
        node = node_type(network, ports, acknowledges_each_frame)
        node.start(workload, argument, network.read_clock())
        network.start(node)
        await network.failure

    retain_freed_memory()
    uvloop.run(serve())


def permit_table_frames():
    messages.PERMITTED_MESSAGES[Role.WORKER] += (RowFrame, RecordFrame)
    framing.get_role_decoder.cache_clear()


def read_cpu_seconds(processes):
    return sum(time.clock_gettime(~process.pid << 3 | 2) for process in processes)  # Linux's clock of another process


def read_proportional_bytes(processes):
    texts = (Path(f"/proc/{process.pid}/smaps_rollup").read_text() for process in processes)
    return sum(int(text.split("\nPss:")[1].split()[0]) << 10 for text in texts)


def pause_processes(processes, seconds):
    for signal_number, delay in ((signal.SIGSTOP, seconds), (signal.SIGCONT, 0)) if seconds else ():
        for process in processes:
            os.kill(process.pid, signal_number)
        time.sleep(delay)


def run_on_sockets(workload, arguments, frame_count):
    permit_table_frames()
    context, ports = (
        multiprocessing.get_context("fork"),
        np.frombuffer(mmap.mmap(-1, 8 * workload.worker_count + 8), int),
    )
    connection, subscriber_connection = context.Pipe()
    with tempfile.TemporaryDirectory() as directory:
        files = ensure_credentials(Path(directory)).issue_certificate(
            Authority.CLUSTER, "host", ["127.0.0.1"], Path(directory)
        )
        digests, tls = {Role.WORKER: (hash_token(TOKEN),)}, TlsConfig(*files) if arguments.tls else None
        config = ServerConfig(placers=(), token=TOKEN, tls=tls, listen="127.0.0.1:0", token_digests=digests)

        def create_process(node_type, argument, port_index):
            values = node_type, workload, argument, config, ports, port_index, arguments.acknowledge_each_frame
            return context.Process(target=run_node, args=values, daemon=True)

        workers = [create_process(WorkerNode, slot, slot) for slot in range(workload.worker_count)]
        producers = [create_process(ProducerNode, index, None) for index in range(len(workload.slices))]
        processes = [*workers, *producers, create_process(SubscriberNode, subscriber_connection, -1)]
        gc.collect()
        gc.freeze()
        try:
            for process in processes:
                process.start()
            time.sleep(WARM_UP_SECONDS + workload.worker_count / 100)
            start_time, before = time.time(), [read_cpu_seconds(group) for group in (workers, producers)]
            time.sleep(arguments.duration / 2)
            pause_processes(workers + producers, arguments.pause)
            time.sleep(arguments.duration / 2)
            end_time, after = time.time(), [read_cpu_seconds(group) for group in (workers, producers)]
            time.sleep(workload.graph.deadline_ms / 1000)
            connection.send(None)
            if not connection.poll(60):
                raise AssertionError("the subscriber has failed its check, or has stopped")
            results, worker_bytes = connection.recv(), read_proportional_bytes(workers)
        finally:
            started = [process for process in processes if process.pid]
            for process in started:
                os.kill(process.pid, signal.SIGSTOP)  # so that none reconnects to a killed one
            for process in started:
                process.kill()
            for process in started:
                process.join()
    window_ms, deadline_ms = workload.graph.window_ms, workload.graph.deadline_ms
    ends = range(math.ceil(start_time * 1000 / window_ms) * window_ms, int(end_time * 1000), window_ms)
    latencies, coverages = np.array([results.get(end, (math.inf, 0)) for end in ends]).T
    worker_cores, producer_cores = (np.array(after) - before) / (end_time - start_time)
    median, slowest = np.percentile(latencies, [50, 99], method="higher")
    window_seconds = window_ms / 1000
    print(
        f"on sockets, {len(ends)} checked windows: "
        f"on-time coverage {(coverages * (latencies <= deadline_ms)).mean():.2%}, "
        f"{((coverages < 1) | (latencies > deadline_ms)).sum()} windows late or incomplete, "
        f"latency {median:.1f} ms, slowest 1% {slowest:.1f} ms\n"
        f"  workers: {worker_cores:.3f} cores, {worker_cores * window_ms:.1f} ms per window, "
        f"{worker_cores * window_seconds / frame_count * 1e6:.0f} us per frame, {worker_bytes / 1e6:.0f} MB (PSS)\n"
        f"  producers: {producer_cores:.3f} cores, "
        f"{producer_cores * window_seconds / workload.reading_count * 1e9:.0f} ns "
        "per reading, with the load's generation and the transport",
        flush=True,
    )
