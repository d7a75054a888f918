"""Open-loop senders for each gateway input, and the check of the results against what they send."""

import asyncio
import base64
import contextlib
import io
import itertools
import math
import multiprocessing
import resource
import signal
import struct
import time
from dataclasses import dataclass
from pathlib import Path

import aiohttp
import confluent_kafka
import fastavro
import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import uvloop
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory, text_format

from ridethrough.gateway.connectors.c37118.frames import FrameType, encode_frame
from ridethrough.testbed.load.model import LoadModel
from ridethrough.testbed.load.schedule import WindowSchedule

PMU_FRAME_RATE = 50
KAFKA_TOPIC = "readings"
MAPPING = {"source": "station.id", "timestamp": "time", "timestamp_unit": "iso8601", "value": "data.p"}
_AVRO_FIELDS = {"source": "string", "timestamp_ns": "long", "value": "double"}
_AVRO_SCHEMA = {
    "type": "array",
    "items": {
        "type": "record",
        "name": "Reading",
        "fields": [{"name": name, "type": kind} for name, kind in _AVRO_FIELDS.items()],
    },
}
_PROTOBUF_FILE = text_format.Parse(
    """name: "reading.proto" syntax: "proto3" message_type { name: "Reading"
    field { name: "source" number: 1 type: TYPE_STRING }
    field { name: "timestamp_ns" number: 2 type: TYPE_INT64 }
    field { name: "value" number: 3 type: TYPE_DOUBLE } }""",
    descriptor_pb2.FileDescriptorProto(),
)
REGISTRY_SCHEMAS = [
    {"id": 1, "schemaType": "AVRO", "schema": msgspec.json.encode(_AVRO_SCHEMA).decode()},
    {"id": 2, "schemaType": "PROTOBUF", "schema": base64.b64encode(_PROTOBUF_FILE.SerializeToString()).decode()},
]
STALL_SIGNAL, RESUME_SIGNAL = signal.SIGUSR1, signal.SIGUSR2
_MAX_QUEUED_TICKS = 60
_CONNECTION_COUNT = 16
_SEND_CONFIGURATION_2 = 5  # a C37.118.2 command
_BALANCER_TIMEOUT_S, _BALANCER_PENALTY_S = 0.5, 1.0  # for one request, and for which a failed gateway is skipped


class LatencyHistogram:
    """The latencies of all senders' requests, in buckets of 2%."""

    _MIN_S, _RATIO, _BUCKET_COUNT = 1e-4, 1.02, 700

    def __init__(self):
        self._counts = multiprocessing.get_context("spawn").Array("q", self._BUCKET_COUNT)

    def record_latency(self, seconds):
        bucket = min(int(math.log(max(seconds / self._MIN_S, 1), self._RATIO)), self._BUCKET_COUNT - 1)
        with self._counts.get_lock():
            self._counts[bucket] += 1

    def take_quantiles_ms(self, quantiles):
        """Return them since the previous call, or None without a request."""
        with self._counts.get_lock():
            totals, self._counts[:] = np.cumsum(self._counts[:]), [0] * self._BUCKET_COUNT
        buckets = totals.searchsorted(np.array(quantiles) * totals[-1])
        return (1000 * self._MIN_S * self._RATIO**buckets).round(1).tolist() if totals[-1] else None


@dataclass(frozen=True)
class Traffic:
    protocol: str  # http, kafka or c37118
    encoding: str  # json, mapped, avro, protobuf, arrow, arrow-dictionary, frames or datagrams
    readings_per_second: int
    message_size: int  # readings per message, at most
    sender_count: int = 4
    frames_per_write: int = 1  # of a device; it must divide PMU_FRAME_RATE
    is_lone_client: bool = False  # the HTTP senders share one IP address
    is_balanced: bool = False  # an HTTP request goes to the next gateway in turn, instead of to each
    max_retry_delay_s: float = math.inf  # limits the Retry-After that an HTTP sender obeys
    latencies: LatencyHistogram | None = None  # of HTTP requests


class _Link:
    """Holds a sender's transmissions from STALL_SIGNAL to RESUME_SIGNAL."""

    def __init__(self):
        self._backlog = None
        asyncio.get_running_loop().add_signal_handler(STALL_SIGNAL, self._stall)
        asyncio.get_running_loop().add_signal_handler(RESUME_SIGNAL, self._resume)

    def transmit(self, function, *arguments):
        if self._backlog is None:
            function(*arguments)
        else:
            self._backlog.append((function, arguments))

    def _stall(self):
        self._backlog = []

    def _resume(self):
        backlog, self._backlog = self._backlog, None
        for function, arguments in backlog:
            function(*arguments)


def _make_encoder(encoding, names, share):
    """Return a function that encodes readings of the sources in `share`."""
    dictionary = pa.array(names[share])
    codes = np.zeros(len(names), np.int32)
    codes[share] = np.arange(len(share))
    prefix = '{"station":{"id":"%s"},"time":"' if encoding == "mapped" else '{"source":"%s","timestamp_ns":'
    prefixes = pa.array([prefix % name for name in names[share]])
    avro_schema = fastavro.parse_schema(_AVRO_SCHEMA)
    (pool := descriptor_pool.DescriptorPool()).Add(_PROTOBUF_FILE)
    protobuf_type = message_factory.GetMessageClass(pool.FindMessageTypeByName("Reading"))

    def encode_json(sources, timestamps, values):
        times, numbers = (pa.array(column).cast(pa.string()) for column in (timestamps, values))
        fields = times, ',"value":', numbers, "}\n"
        if encoding == "mapped":
            times = pc.replace_substring(pa.array(timestamps, pa.timestamp("ns")).cast(pa.string()), " ", "T")
            fields = times, 'Z","data":{"p":', numbers, "}}\n"
        lines = pc.binary_join_element_wise(prefixes.take(codes[sources]), *fields, "")
        return lines.buffers()[2][: pc.sum(pc.binary_length(lines)).as_py()].to_pybytes()

    def encode_arrow(sources, timestamps, values):
        if encoding == "arrow":
            column = dictionary.take(codes[sources])
        else:
            column = pa.DictionaryArray.from_arrays(codes[sources], dictionary)
        batch = pa.record_batch({"source": column, "timestamp_ns": timestamps, "value": values})
        sink = pa.BufferOutputStream()
        with pa.ipc.new_stream(sink, batch.schema) as writer:
            writer.write_batch(batch)
        return sink.getvalue().to_pybytes()

    def encode_avro(sources, timestamps, values):
        rows = zip(names[sources], timestamps.tolist(), values.tolist(), strict=True)
        records = [dict(zip(_AVRO_FIELDS, row, strict=True)) for row in rows]
        fastavro.schemaless_writer(stream := io.BytesIO(), avro_schema, records)
        return struct.pack(">bi", 0, 1) + stream.getvalue()

    def encode_protobuf(sources, timestamps, values):
        record = protobuf_type(source=names[sources.item()], timestamp_ns=timestamps.item(), value=values.item())
        return struct.pack(">bib", 0, 2, 0) + record.SerializeToString()

    encoders = {"json": encode_json, "mapped": encode_json, "avro": encode_avro, "protobuf": encode_protobuf}
    return encoders.get(encoding, encode_arrow)


async def _generate_ticks(model, traffic, sender_index):
    """Yield each tick's message bodies when it is due, with a watermark message if the tick ends a window."""
    share = model.split_share(sender_index, traffic.sender_count)[0]
    names = np.array(list(model.index.source_indices), dtype=object)
    encode = _make_encoder(traffic.encoding, names, share)

    def encode_tick(schedule, tick):
        [(_, *columns)] = schedule.make_batches(tick)
        starts = range(0, len(columns[0]), traffic.message_size)
        return [encode(*(column[start : start + traffic.message_size] for column in columns)) for start in starts]

    for window in itertools.count(int(time.time()) + 1):
        schedule = WindowSchedule(model, window, 0, share)
        watermark = msgspec.json.encode({"timestamp_ns": schedule.end_ns, "sources": names[share].tolist()})
        for tick in range(schedule.tick_count):
            bodies = await asyncio.to_thread(encode_tick, schedule, tick)  # while the previous tick is transmitted
            await asyncio.sleep(schedule.get_due_time(tick) - time.time())
            yield bodies, watermark if tick == schedule.tick_count - 1 else None


class _Poster:
    """Posts each body to one of `urls`, in turn."""

    def __init__(self, session, urls, parameters, max_retry_delay_s, latencies):
        self._session, self._max_retry_delay_s, self._latencies = session, max_retry_delay_s, latencies
        self._options = {"params": parameters, "raise_for_status": True}
        if len(urls) > 1:
            self._options["timeout"] = aiohttp.ClientTimeout(_BALANCER_TIMEOUT_S)
        self._failure_times, self._counter = dict.fromkeys(urls, -math.inf), itertools.count()

    async def post_ticks(self, queue):
        """Post the ticks in order. A tick spans the allowed lateness, so its own requests may be concurrent."""
        while True:
            bodies, watermark = await queue.get()
            remaining = iter(bodies)
            await asyncio.gather(*(self._post_bodies("readings", remaining) for _ in range(_CONNECTION_COUNT)))
            if watermark is not None:
                await self._post_bodies("watermark", [watermark])

    def _list_healthy_urls(self):
        return [
            url
            for url, failure_time in self._failure_times.items()
            if failure_time < time.monotonic() - _BALANCER_PENALTY_S
        ]

    async def _post_bodies(self, path, bodies):
        for body in bodies:
            start_time = time.monotonic()
            while True:
                urls = self._list_healthy_urls() or list(self._failure_times)
                url = urls[next(self._counter) % len(urls)]
                try:
                    async with self._session.post(f"{url}/{path}", data=body, **self._options) as response:
                        await response.read()
                    break
                except (aiohttp.ClientError, TimeoutError) as error:
                    self._failure_times[url], headers = time.monotonic(), getattr(error, "headers", None) or {}
                    if not self._list_healthy_urls():
                        await asyncio.sleep(min(float(headers.get("Retry-After", 0.1)), self._max_retry_delay_s))
            if path == "readings" and self._latencies:
                self._latencies.record_latency(time.monotonic() - start_time)


async def _send_http(model, traffic, sender_index, addresses, token):
    content_type = "application/x-ndjson" if traffic.encoding == "json" else "application/vnd.apache.arrow.stream"
    headers = {"Authorization": f"Bearer {token}", "Content-Type": content_type}
    urls = [f"http://{address}/v1/pipelines/{model.index.pipeline.name}" for address in addresses]
    groups = [urls] if traffic.is_balanced else [[url] for url in urls]
    parameters = {"redundant": "true"} if len(groups) > 1 else {}
    queues, link = [asyncio.Queue() for _ in groups], _Link()
    # A gateway identifies a client by its token and IP address.
    connector = aiohttp.TCPConnector(local_addr=(f"127.0.0.{1 if traffic.is_lone_client else sender_index + 1}", 0))
    async with aiohttp.ClientSession(headers=headers, connector=connector) as session, asyncio.TaskGroup() as tasks:
        for group, queue in zip(groups, queues, strict=True):
            poster = _Poster(session, group, parameters, traffic.max_retry_delay_s, traffic.latencies)
            tasks.create_task(poster.post_ticks(queue))
        async for tick in _generate_ticks(model, traffic, sender_index):
            for queue in queues:
                if queue.qsize() >= _MAX_QUEUED_TICKS:
                    queue.get_nowait()  # its window is past the deadline
                link.transmit(queue.put_nowait, tick)


async def _send_kafka(model, traffic, sender_index, addresses, _):
    properties = {"bootstrap.servers": ",".join(addresses), "enable.idempotence": True, "log_level": 3}
    producer = confluent_kafka.Producer(properties | {"queue.buffering.max.messages": 0})

    def produce_tick(bodies, watermark):
        for body in bodies:
            producer.produce(KAFKA_TOPIC, body, str(sender_index), sender_index)
        if watermark is not None:
            producer.produce(KAFKA_TOPIC, watermark, partition=sender_index, headers={"type": "watermark"})
        producer.poll(0)

    link = _Link()
    async for tick in _generate_ticks(model, traffic, sender_index):
        link.transmit(produce_tick, *tick)


@dataclass(frozen=True)
class _DatagramWriter:
    transport: asyncio.DatagramTransport
    address: tuple

    def write(self, data):
        self.transport.sendto(data, self.address)

    def is_closing(self):
        return False


async def _serve_pmus(model, traffic, sender_index, addresses, _):
    """Serve on one port the streams of many devices. A command's IDCODE selects the device."""
    names = list(model.index.source_indices)
    streams, unsent, link = {}, {}, _Link()

    def write_frames(writer):
        if (data := unsent.pop(writer)) and not writer.is_closing():
            writer.write(data)

    async def accept_client(reader, writer):
        with contextlib.suppress(asyncio.IncompleteReadError, ConnectionError):
            await configure_client(reader, writer)

    async def configure_client(reader, writer):
        stream = send_configuration(writer, await reader.readexactly(18))
        await reader.readexactly(18)
        streams[writer] = stream

    class CommandProtocol(asyncio.DatagramProtocol):
        def datagram_received(self, command, address):
            if int.from_bytes(command[14:16]) == _SEND_CONFIGURATION_2:
                writer = _DatagramWriter(server, address)
                streams[writer] = send_configuration(writer, command)

    def send_configuration(writer, command):
        id_code = int.from_bytes(command[4:6])
        sources = slice((id_code - 1) * traffic.message_size, id_code * traffic.message_size)
        stations = [
            struct.pack(">16s5H16s16s2I2H", name.encode(), index + 1, 15, 1, 1, 0, b"VA", b"MW", 0, 1, 1, 1)
            for index, name in enumerate(names[sources])
        ]
        body = struct.pack(">IH", PMU_FRAME_RATE, len(stations)) + b"".join(stations) + PMU_FRAME_RATE.to_bytes(2)
        writer.write(encode_frame(FrameType.CONFIGURATION_2, id_code, int(time.time()), 0, body))
        return id_code, sources

    host, _, port = addresses[sender_index].partition(":")
    blocks = np.zeros(len(names), [("status", ">u2"), ("phasor_and_frequency", ">f4", 4), ("analog", ">f4")])
    if traffic.encoding == "datagrams":
        server, _ = await asyncio.get_running_loop().create_datagram_endpoint(CommandProtocol, (host, int(port)))
    else:
        server = await asyncio.start_server(accept_client, host, int(port), backlog=4096)
    with contextlib.closing(server):
        for window in itertools.count(int(time.time()) + 1):
            blocks["analog"] = model.compute_means(window)[0]
            for stop in range(traffic.frames_per_write, PMU_FRAME_RATE + 1, traffic.frames_per_write):
                await asyncio.sleep(window + (stop - 1) / PMU_FRAME_RATE - time.time())
                for writer, (id_code, sources) in list(streams.items()):
                    if writer.is_closing():
                        del streams[writer]
                        continue
                    body, fractions = blocks[sources].tobytes(), range(stop - traffic.frames_per_write, stop)
                    frames = [encode_frame(FrameType.DATA, id_code, window, fraction, body) for fraction in fractions]
                    if writer in unsent:  # as in the socket buffer of a stalled connection
                        unsent[writer] += b"".join(frames)
                    else:
                        unsent[writer] = bytearray().join(frames)
                        link.transmit(write_frames, writer)


def _run_sender(model, traffic, *arguments):
    send = {"http": _send_http, "kafka": _send_kafka, "c37118": _serve_pmus}[traffic.protocol]
    resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
    uvloop.run(send(model, traffic, *arguments))


@contextlib.contextmanager
def run_senders(model: LoadModel, traffic: Traffic, addresses, token):
    """Send `model`'s readings until the block ends. `addresses` are the gateways, the brokers or the PMU ports."""
    context = multiprocessing.get_context("spawn")
    processes = [
        context.Process(target=_run_sender, args=(model, traffic, index, addresses, token), daemon=True)
        for index in range(traffic.sender_count)
    ]
    for process in processes:
        process.start()
    try:
        yield
    finally:
        for process in processes:
            process.kill()
            process.join()


def read_scheduling_ms(process_id):
    """Return the milliseconds for which a process's main thread has run, and has waited for a core."""
    return [int(field) // 10**6 for field in Path(f"/proc/{process_id}/schedstat").read_text().split()[:2]]


class ResultLog:
    """Records the root's results by window. Windows are one second long."""

    def __init__(self, client, model: LoadModel, traffic: Traffic):
        self.results = {}
        self._model, self._traffic = model, traffic
        self._task = asyncio.create_task(self._record_results(client))

    async def _record_results(self, client):
        async for result in client.subscribe(self._model.index.pipeline.name, "root"):
            self.results[result.window_start_ms // 1000] = result

    def close(self):
        self._task.cancel()

    async def wait_for_full_coverage(self, window_count=3, timeout_s=90):
        start = int(time.time())
        async with asyncio.timeout(timeout_s):
            while (
                sum(window > start and result.coverage == 1 for window, result in self.results.items()) < window_count
            ):
                await asyncio.sleep(0.1)

    async def measure_loss(self, windows: range) -> float:
        """Wait until `windows` are due, and return their lost coverage-seconds."""
        await asyncio.sleep(windows.stop + self._model.index.pipeline.deadline_ms / 1000 - time.time())
        results = filter(None, map(self.results.get, windows))
        return len(windows) - sum(result.coverage for result in results if result.on_time)

    def count_wrong_results(self) -> int:
        """Count the results whose reading count or sum differs from what their covered sources sent."""
        wrong_count = 0
        for window, result in self.results.items():
            covered = np.array(result.covered.to_array())
            counts, means = self._model.compute_counts(window)[covered], self._model.compute_means(window)[0, covered]
            if self._traffic.protocol == "c37118":
                counts, means = np.full(len(covered), PMU_FRAME_RATE), means.astype(np.float32)
            statistics = result.metrics["value"]
            is_sum_equal = math.isclose(statistics.sum, (counts * means).sum(), rel_tol=1e-11)
            wrong_count += not (statistics.count == counts.sum() and is_sum_equal)
        return wrong_count
