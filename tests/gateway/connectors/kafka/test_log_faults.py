"""The Kafka reader and sink, without a cluster, against real brokers whose logs are damaged or replaced."""

import asyncio
import contextlib
import ctypes
import gc
import json
import os
import signal
import time
import zlib
from types import SimpleNamespace

import numpy as np
import pytest
from confluent_kafka import Consumer, KafkaError, KafkaException
from confluent_kafka.admin import NewPartitions

from ridethrough.gateway.config import KafkaConfig
from ridethrough.gateway.connectors.kafka.clients import build_properties
from ridethrough.gateway.connectors.kafka.reader import TopicReader
from ridethrough.gateway.formats.readings import Schema
from ridethrough.gateway.ingest import IngestReport
from ridethrough.gateway.input_health import RefusalTable
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.retry import run_with_retries
from ridethrough.gateway.sinks.archive import EncodedResult
from ridethrough.gateway.sinks.kafka.sink import KafkaSink
from ridethrough.gateway.streams import StreamTable
from ridethrough.model.connectors import KafkaConnector
from ridethrough.model.errors import RidethroughError
from tests.gateway.encoding import encode_json
from tests.gateway.pipelines import WINDOW_MS, make_rows
from tests.gateway.processes import TIMEOUT_S
from tests.gateway.sinks.test_archive import write_results
from tests.polling import wait_until

pytestmark = pytest.mark.cluster

HOUR_MS = 3_600_000
IMPORT_TIME_MS = time.time_ns() // 10**6


class RecordingPipeline:
    """Replaces a `PipelineInput` whose windows of the last ten minutes are open."""

    name, start_ns, max_lead_ns = "grid", 0, 5 * 10**9
    graph = SimpleNamespace(window_ms=WINDOW_MS, deadline_ms=2000, depth=1)
    view = SimpleNamespace(deployment=SimpleNamespace(catalog_digest=b"catalog"))
    core = SimpleNamespace(sealer=SimpleNamespace(held_values=SimpleNamespace(sources=())))
    producer = SimpleNamespace(view=view, catalog_indices=np.arange(1), core=core)
    allowed_lateness_ms, declared_counts = 100, np.zeros(1, np.int64)

    def __init__(self):
        self.values, self.problems, self.read_time_ns = [], {}, time.time_ns
        self.refusals = RefusalTable(self.name)
        self.streams = StreamTable(lambda *_: None, time.time_ns)
        self._schema = Schema(expiry_ms=time.time_ns() // 10**6 - 600_000)
        self._schema.update_names(["a"], ["value"])

    def get_schema(self):
        return self._schema

    def get_request_schema(self, watermark_ns):
        return self._schema

    def compute_replay_start_ms(self):
        return self._schema.expiry_ms

    def submit_readings(self, parts, protocol):
        self.values += [value for _, readings in parts for value in readings.values.tolist()]
        return IngestReport()

    def get_gap_end_ns(self):
        return max(stream.complete_since_ns for stream in self.streams.streams.values())


@pytest.fixture
def consumers(monkeypatch):
    """Each consumer with its assigned partitions. A request for the offsets of a partition 1 times out."""
    assigned = []

    class ObservedConsumer(Consumer):
        def incremental_assign(self, partitions):
            assigned.append((self, partitions))
            super().incremental_assign(partitions)

        def offsets_for_times(self, requests, timeout):
            if any(request.partition == 1 for request in requests):
                raise KafkaException(KafkaError(KafkaError._TIMED_OUT))
            return super().offsets_for_times(requests, timeout)

    monkeypatch.setattr("ridethrough.gateway.connectors.kafka.clients.Consumer", ObservedConsumer)
    return assigned


def create_properties(kafka):
    return build_properties(KafkaConfig(brokers=tuple(kafka.addresses)), True, GatewayMetrics())


@contextlib.asynccontextmanager
async def run_adapter(run):
    task = asyncio.create_task(run_with_retries("kafka", run, GatewayMetrics()))
    try:
        yield
    finally:
        task.cancel()
        await asyncio.wait([task])


def create_reader(topic, pipeline, properties):
    settings = KafkaConnector(name=topic, brokers=(), topic=topic, pipelines=("grid",))
    (reader := TopicReader(settings, properties, GatewayMetrics())).set_pipelines([pipeline])
    return reader


@contextlib.asynccontextmanager
async def run_reader(kafka, topic):
    async with run_adapter(create_reader(topic, pipeline := RecordingPipeline(), create_properties(kafka)).run):
        yield pipeline


def send_values(kafka, topic, values, partition=0, **options):
    producer = kafka.create_producer(**{"linger.ms": 1000, "enable.idempotence": True})
    for value in values:
        time_ns = options.get("timestamp", 0) * 10**6 or time.time_ns()
        producer.produce(topic, encode_json(make_rows(time_ns, {"a": value})), "a", partition, **options)
    assert producer.flush(TIMEOUT_S) == 0


def get_segment_path(kafka, topic, broker=0):
    return kafka.directory / str(broker) / f"{topic}-0" / f"{0:020}.log"


def compute_crc32c(data):
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ 0x82F63B78 * (checksum & 1)
    return checksum ^ 0xFFFFFFFF


def edit_last_batch(path, start, old, new):
    with path.open("r+b") as segment:
        content = segment.read()[start + 21 :].replace(old, new)
        os.pwrite(segment.fileno(), compute_crc32c(content).to_bytes(4) + content, start + 17)


async def test_a_batch_with_a_wrong_checksum_is_a_gap_and_blocks_no_later_message(kafka):
    kafka.create_topic("corrupt")
    for values in ([1], [7001] * 8, [2]):
        send_values(kafka, "corrupt", values)
    with get_segment_path(kafka, "corrupt").open("r+b") as segment:
        os.pwrite(segment.fileno(), segment.read().replace(b"7001}", b"7009}"), 0)
    start_ns = time.time_ns()
    async with run_reader(kafka, "corrupt") as pipeline:
        await wait_until(lambda: 2 in pipeline.values)
    assert set(pipeline.values) == {1, 2} and pipeline.get_gap_end_ns() > start_ns


async def test_a_header_key_that_is_not_utf_8_is_ignored(kafka):
    kafka.create_topic("headers")
    send_values(kafka, "headers", range(200), headers={"region": "north"})
    start = get_segment_path(kafka, "headers").stat().st_size
    send_values(kafka, "headers", [200], headers={"region": "north"})
    edit_last_batch(get_segment_path(kafka, "headers"), start, b"region", b"r\xe9gion")  # no Python producer sends it
    async with run_reader(kafka, "headers") as pipeline:
        await wait_until(lambda: 200 in pipeline.values)
    assert pipeline.values == list(range(201))


async def test_a_message_with_a_future_timestamp_causes_no_replay_of_the_history_after_it(kafka, monkeypatch):
    monkeypatch.setattr("ridethrough.gateway.connectors.kafka.consumer._MAX_POLL_MESSAGES", 10)
    submit_readings = RecordingPipeline.submit_readings  # with this delay, reading the history would take 100 s
    monkeypatch.setattr(RecordingPipeline, "submit_readings", lambda *call: time.sleep(0.02) or submit_readings(*call))
    kafka.create_topic("future", config={"message.timestamp.after.max.ms": str(2**62)})
    now_ms = time.time_ns() // 10**6
    for values, time_ms in (
        ([0], now_ms + 1000 * HOUR_MS),
        ([0] * 50_000, now_ms - HOUR_MS),
        (range(1, 101), now_ms - 9000),
    ):
        send_values(kafka, "future", values, timestamp=time_ms)
    async with run_reader(kafka, "future") as pipeline:
        await wait_until(lambda: 100 in pipeline.values, lambda: len(pipeline.values))
    assert pipeline.values[-100:] == list(range(1, 101)) and pipeline.get_gap_end_ns() <= (now_ms - 9000) * 10**6


async def test_an_unreachable_broker_is_reported_and_blocks_only_its_partitions(kafka, consumers):
    kafka.create_topic("unreachable", [[0], [1]])
    send_values(kafka, "unreachable", [2], partition=1)
    send_values(kafka, "unreachable", [1])
    async with run_reader(kafka, "unreachable") as pipeline:
        await wait_until(lambda: pipeline.values == [1] and "unavailable" in pipeline.problems.values())


async def test_an_unreachable_broker_blocks_no_output_of_another_partition(kafka, consumers):
    kafka.create_topic("spread", [[0], [1]])
    output = next(name for name in "abcdefgh" if zlib.crc32(f"grid/{name}".encode()) % 2 == 0)
    sink = KafkaSink("spread", [("grid", output)], create_properties(kafka), GatewayMetrics())
    sink.enqueue_result(EncodedResult("grid", output, HOUR_MS, time.time_ns() // 10**6, 1.0, b"{}"))
    async with run_adapter(sink.write_results):
        await wait_until(lambda: not sink.pending_count)
    assert [message.value() for message in kafka.read_messages("spread")] == [b"{}"]


async def test_a_new_sink_writes_the_archived_results_that_its_predecessor_had_queued(kafka, tmp_path):
    kafka.create_topic("resumed")
    results, now_ms = [], time.time_ns() // 10**6
    for start_ms in range(now_ms - 5000, now_ms, 1000):
        data = json.dumps({"pipeline": "grid", "output": "root", "window_start_ms": start_ms}).encode()
        results.append(EncodedResult("grid", "root", start_ms, start_ms + 1000, 1.0, data))
    write_results(tmp_path, results, now_ms)
    for result in (results[1], results[4]):
        sink = KafkaSink("resumed", [("grid", "root")], create_properties(kafka), GatewayMetrics(), str(tmp_path))
        sink.enqueue_result(result)
        async with run_adapter(sink.write_results):
            await wait_until(lambda sink=sink: not sink.pending_count)
    assert [message.value() for message in kafka.read_messages("resumed")] == [result.data for result in results[1:]]


@pytest.mark.parametrize("lag_ms", [5000, 900_000])
async def test_a_new_sink_writes_the_archived_results_although_another_output_has_later_messages(
    kafka, tmp_path, lag_ms
):
    def create_result(output, start_ms):
        data = json.dumps({"pipeline": "grid", "output": output, "window_start_ms": start_ms}).encode()
        return EncodedResult("grid", output, start_ms, start_ms + 1000, 1.0, data)

    kafka.create_topic(topic := f"shared{lag_ms}")
    now_ms, producer = time.time_ns() // 10**6, kafka.create_producer()
    results = [create_result("root", now_ms - age_ms) for age_ms in (lag_ms + 1000, lag_ms, 4000, 3000, 1000)]
    write_results(tmp_path, [*results, create_result("added", now_ms - 4000)], now_ms)
    messages = [results[1], create_result("other", now_ms - 1000)]
    for result in messages:
        producer.produce(topic, result.data, f"grid/{result.output}", timestamp=result.window_end_ms)
    assert producer.flush(TIMEOUT_S) == 0
    outputs = [("grid", "root"), ("grid", "added")]
    sink = KafkaSink(topic, outputs, create_properties(kafka), GatewayMetrics(), str(tmp_path))
    sink.enqueue_result(results[-1])
    async with run_adapter(sink.write_results):
        await wait_until(lambda: not sink.pending_count)
    values = [message.value() for message in kafka.read_messages(topic)]
    assert values == [result.data for result in messages + results[2:]]


def create_window_result(start_ms, output="root"):
    data = json.dumps({"pipeline": "grid", "output": output, "window_start_ms": start_ms}).encode()
    return EncodedResult("grid", output, start_ms, start_ms + 1000, 1.0, data)


async def test_results_beyond_the_producer_s_queue_limit_are_written_in_order_also_at_a_stop(kafka):
    kafka.create_topic("queued")
    properties = create_properties(kafka) | {"queue.buffering.max.messages": 10}
    sink, now_ms = KafkaSink("queued", [("grid", "root")], properties, GatewayMetrics()), time.time_ns() // 10**6
    results = [create_window_result(now_ms + index) for index in range(100)]
    for result in results[:50]:
        sink.enqueue_result(result)
    writing = asyncio.create_task(sink.write_results())
    await wait_until(lambda: not sink.pending_count)
    for result in results[50:]:
        sink.enqueue_result(result)
    sink.request_stop()
    await writing
    assert [message.value() for message in kafka.read_messages("queued")] == [result.data for result in results]


@pytest.mark.parametrize("written_count", [0, 2])
async def test_a_new_sink_writes_an_old_backlog_without_a_recent_message_or_a_new_result(
    kafka, tmp_path, written_count
):
    """The predecessor reaches no broker. `written_count` of its results are in the topic nevertheless."""
    kafka.create_topic(topic := f"backlog{written_count}")
    now_ms, producer, properties = time.time_ns() // 10**6, kafka.create_producer(), create_properties(kafka)
    unqueued, *results = (create_window_result(now_ms - hours * HOUR_MS) for hours in range(7, 2, -1))
    write_results(tmp_path, [unqueued, *results, create_window_result(now_ms - 3 * HOUR_MS, "added")], now_ms)
    sink = KafkaSink(topic, [("grid", "root")], properties | {"bootstrap.servers": ""}, GatewayMetrics(), str(tmp_path))
    for result in results:
        sink.enqueue_result(result)
    async with run_adapter(sink.write_results):
        await wait_until(lambda: any(tmp_path.glob("kafka-*.json")))
    for result in results[:written_count]:
        producer.produce(topic, result.data, "grid/root", timestamp=result.window_end_ms)
    assert producer.flush(TIMEOUT_S) == 0
    sink = KafkaSink(topic, [("grid", "root"), ("grid", "added")], properties, GatewayMetrics(), str(tmp_path))
    async with run_adapter(sink.write_results):
        await wait_until(lambda: not any(tmp_path.glob("kafka-*.json")))
    assert [message.value() for message in kafka.read_messages(topic)] == [result.data for result in results]


async def test_a_sink_that_read_its_topic_without_a_result_repeats_no_older_window(kafka, tmp_path):
    """With a long deadline, a new subscription delivers a window that ended long ago."""
    kafka.create_topic("idle")
    now_ms, producer = time.time_ns() // 10**6, kafka.create_producer()
    results = [create_window_result(now_ms - age_ms) for age_ms in (900_000, 9000, 8000, 7000)]
    write_results(tmp_path, results[:3], now_ms)
    for result in results[:2]:
        producer.produce("idle", result.data, "grid/root", timestamp=result.window_end_ms)
    assert producer.flush(TIMEOUT_S) == 0
    sink = KafkaSink("idle", [("grid", "root")], create_properties(kafka), GatewayMetrics(), str(tmp_path))
    async with run_adapter(sink.write_results):
        await wait_until(lambda: b"%d}" % results[2].window_start_ms in kafka.read_messages("idle")[-1].value())
        for result in (results[0], results[3]):
            sink.enqueue_result(result)
        await wait_until(lambda: not sink.pending_count)
    assert [message.value() for message in kafka.read_messages("idle")] == [result.data for result in results]


async def test_a_broker_that_advertises_a_remote_host_blocks_inputs_and_outputs_with_the_remedy(kafka, monkeypatch):
    monkeypatch.setattr("ridethrough.gateway.connectors.kafka.clients._is_local_host", lambda _: False)
    properties = build_properties(KafkaConfig(brokers=tuple(kafka.addresses)), False, GatewayMetrics())
    sink, pipeline = KafkaSink("remote", [("grid", "root")], properties, GatewayMetrics()), RecordingPipeline()
    sink.enqueue_result(create_window_result(HOUR_MS))
    with pytest.raises(RidethroughError, match=r"set security\.protocol"):
        await sink.write_results()
    async with run_adapter(create_reader("remote", pipeline, properties).run):
        await wait_until(lambda: "unavailable" in pipeline.problems.values())


def count_free_thread_keys():
    libc, keys = ctypes.CDLL(None), []
    while libc.pthread_key_create(ctypes.byref(key := ctypes.c_uint()), None) == 0:
        keys.append(key)
    for key in keys:
        libc.pthread_key_delete(key)
    return len(keys)


async def test_a_restarted_reader_holds_no_thread_local_key_until_a_garbage_collection(kafka):
    kafka.create_topic("keys")
    send_values(kafka, "keys", [1])
    free_counts = []
    gc.disable()
    try:
        for _ in range(6):
            async with run_reader(kafka, "keys") as pipeline:
                await wait_until(lambda pipeline=pipeline: pipeline.values)
            free_counts.append(count_free_thread_keys())
    finally:
        gc.enable()
    # The first run imports libraries that take keys. An executor's thread may still refer to the last run's clients.
    assert free_counts[0] - free_counts[-1] <= 3, free_counts


async def test_a_new_sink_omits_a_result_that_its_predecessor_wrote_above_the_high_watermark(private_kafka):
    kafka = private_kafka
    kafka.create_topic("unreplicated", [[0, 1]])
    now_ms, path = time.time_ns() // 10**6, get_segment_path(kafka, "unreplicated")
    first, second = (
        KafkaSink("unreplicated", [("grid", "root")], create_properties(kafka), GatewayMetrics()) for _ in "12"
    )

    def enqueue_window(sink, index):
        data = json.dumps({"pipeline": "grid", "output": "root", "window_start_ms": now_ms + index}).encode()
        sink.enqueue_result(EncodedResult("grid", "root", now_ms + index, now_ms + index + 1, 1.0, data))

    async with run_adapter(first.write_results):
        enqueue_window(first, 0)
        await wait_until(lambda: not first.pending_count)
        replicated_size = path.stat().st_size
        kafka.processes[1].send_signal(signal.SIGSTOP)
        enqueue_window(first, 1)
        await wait_until(lambda: path.stat().st_size > replicated_size)
    try:
        async with run_adapter(second.write_results):
            enqueue_window(second, 1)
            enqueue_window(second, 2)
            await wait_until(lambda: not second.pending_count)
    finally:
        kafka.processes[1].send_signal(signal.SIGCONT)
    await wait_until(lambda: len(kafka.admin.list_topics(timeout=TIMEOUT_S).brokers) == 2)
    starts = [json.loads(message.value())["window_start_ms"] for message in kafka.read_messages("unreplicated")]
    assert starts == [now_ms, now_ms + 1, now_ms + 2]


@pytest.mark.xfail(reason="W18: no transactional id fences the predecessor", raises=AssertionError, strict=True)
async def test_a_request_that_arrives_after_the_successor_s_write_repeats_no_window(kafka):
    """The predecessor's queue holds the request, as a proxy would."""
    kafka.create_topic("delayed")
    now_ms, properties = time.time_ns() // 10**6, create_properties(kafka)
    data = json.dumps({"pipeline": "grid", "output": "root", "window_start_ms": now_ms}).encode()
    first = KafkaSink("delayed", [("grid", "root")], properties | {"linger.ms": 200_000}, GatewayMetrics())
    second = KafkaSink("delayed", [("grid", "root")], properties, GatewayMetrics())
    for sink in (first, second):
        sink.enqueue_result(EncodedResult("grid", "root", now_ms, now_ms + 1, 1.0, data))
    async with run_adapter(first.write_results):
        await wait_until(lambda: first._producer is not None)
        async with run_adapter(second.write_results):
            await wait_until(lambda: not second.pending_count)
        first._producer.flush(TIMEOUT_S)
    assert len(kafka.read_messages("delayed")) == 1


async def test_an_expired_message_causes_no_seek(kafka):
    kafka.create_topic("expired")
    send_values(kafka, "expired", [1])
    send_values(kafka, "expired", [2], timestamp=time.time_ns() // 10**6 - HOUR_MS)
    async with run_reader(kafka, "expired") as pipeline:
        await wait_until(lambda: 2 in pipeline.values)
        send_values(kafka, "expired", [3])
        await wait_until(lambda: 3 in pipeline.values)
    assert (pipeline.values, pipeline.get_gap_end_ns()) == ([1, 2, 3], 0)


async def test_an_added_partition_is_read(kafka):
    kafka.create_topic("added")
    send_values(kafka, "added", [1])
    async with run_reader(kafka, "added") as pipeline:
        await wait_until(lambda: pipeline.values)
        kafka.admin.create_partitions([NewPartitions("added", 2, [[0]])])["added"].result(TIMEOUT_S)
        await wait_until(lambda: 1 in kafka.admin.list_topics("added", TIMEOUT_S).topics["added"].partitions)
        send_values(kafka, "added", [2], partition=1)
        await wait_until(lambda: 2 in pipeline.values)


async def test_a_consumer_that_fetches_nothing_is_replaced_without_a_gap(kafka, consumers, monkeypatch):
    monkeypatch.setattr("ridethrough.gateway.connectors.kafka.consumer._STALL_TIMEOUT_S", 1.5)
    kafka.create_topic("stalled")
    send_values(kafka, "stalled", [1])
    async with run_reader(kafka, "stalled") as pipeline:
        await wait_until(lambda: pipeline.values)
        Consumer.pause(*consumers[0])
        send_values(kafka, "stalled", [2])
        await wait_until(lambda: 2 in pipeline.values)
    assert (pipeline.values, pipeline.get_gap_end_ns()) == ([1, 2], 0)


@pytest.mark.parametrize("broker", [1, 0], ids=["new_epoch", "restarted_controller"])
async def test_a_truncated_log_is_a_gap_and_an_intact_one_is_none(kafka, consumers, monkeypatch, broker):
    monkeypatch.setattr("ridethrough.gateway.connectors.kafka.consumer._STALL_TIMEOUT_S", 3600)
    topics = f"truncated{broker}", f"intact{broker}"
    for topic in topics:
        kafka.create_topic(topic, [[broker]])
        send_values(kafka, topic, [1])
    synced_size = get_segment_path(kafka, topics[0], broker).stat().st_size
    send_values(kafka, topics[0], [2, 3])
    async with run_reader(kafka, topics[0]) as truncated, run_reader(kafka, topics[1]) as intact:
        await wait_until(lambda: 3 in truncated.values and intact.values)
        for consumer, partitions in consumers:
            consumer.pause(partitions)
        kafka.processes[broker].kill()
        kafka.processes[broker].wait()
        os.truncate(get_segment_path(kafka, topics[0], broker), synced_size)
        restart_ns = time.time_ns()
        kafka.start_broker(broker)
        for topic in topics:
            await asyncio.to_thread(send_values, kafka, topic, [4, 5, 6])
        for consumer, partitions in consumers:
            consumer.resume(partitions)
        await wait_until(lambda: 6 in truncated.values and 6 in intact.values)
    assert truncated.values[-3:] == [4, 5, 6] and truncated.get_gap_end_ns() > restart_ns
    assert (intact.values, intact.get_gap_end_ns()) == ([1, 4, 5, 6], 0)


async def test_an_offset_that_was_reused_in_one_leader_epoch_is_a_gap(kafka):
    kafka.create_topic("reused")
    send_values(kafka, "reused", [7001])
    async with run_reader(kafka, "reused") as pipeline:
        await wait_until(lambda: pipeline.values)
        edit_last_batch(get_segment_path(kafka, "reused"), 0, b"7001}", b"7002}")
        time.sleep(1.1)  # pauses the reader for as long as a broker's restart
        await wait_until(lambda: 7002 in pipeline.values and pipeline.get_gap_end_ns())


async def test_recreated_topics_with_a_lower_leader_epoch_are_read_and_written(kafka):
    async def write_result(index):
        data = json.dumps({"pipeline": "grid", "output": "root", "window_start_ms": index}).encode()
        sink.enqueue_result(EncodedResult("grid", "root", index + HOUR_MS, time.time_ns() // 10**6, 1.0, data))
        await wait_until(lambda: not sink.pending_count)

    for topic in ("readings", "results"):
        kafka.create_topic(topic, [[1]])
    kafka.processes[1].terminate()
    kafka.processes[1].wait()
    kafka.start_broker(1)
    send_values(kafka, "readings", [1, 2])
    sink = KafkaSink("results", [("grid", "root")], create_properties(kafka), GatewayMetrics())
    async with run_reader(kafka, "readings") as pipeline, run_adapter(sink.write_results):
        await wait_until(lambda: 2 in pipeline.values)
        await write_result(0)
        deletion_ns = time.time_ns()
        for topic in ("readings", "results"):
            kafka.admin.delete_topics([topic])[topic].result(TIMEOUT_S)
            kafka.create_topic(topic, [[0]])
        await asyncio.to_thread(send_values, kafka, "readings", [3])
        await wait_until(lambda: 3 in pipeline.values and pipeline.get_gap_end_ns() > deletion_ns)
        await write_result(1)
    assert [json.loads(message.value())["window_start_ms"] for message in kafka.read_messages("results")] == [1]


def create_transactional_sink(kafka, topic, *indices, **properties):
    sink = KafkaSink(topic, [("grid", "root")], create_properties(kafka) | properties, GatewayMetrics(), None, "north")
    for index in indices:
        sink.enqueue_result(create_result(index))
    return sink


def create_result(index, start_ms=IMPORT_TIME_MS):
    data = json.dumps({"pipeline": "grid", "output": "root", "window_start_ms": start_ms + index, "index": index})
    return EncodedResult("grid", "root", start_ms + index, start_ms + index + 1, 1.0, data.encode())


def begin_transaction(kafka, transactional_id, topic, index, **properties):
    producer = kafka.create_producer(**{"transactional.id": transactional_id}, **properties)
    producer.init_transactions(TIMEOUT_S)
    producer.begin_transaction()
    producer.produce(topic, create_result(index).data, "grid/root")
    return producer


def read_indices(kafka, topic):
    return [json.loads(message.value())["index"] for message in kafka.read_messages(topic)]


@pytest.mark.parametrize("is_sent", [False, True], ids=["held", "uncommitted"])
async def test_a_transactional_sink_fences_its_predecessor_s_request(kafka, is_sent):
    kafka.create_topic(topic := f"fenced-{is_sent}")
    predecessor = begin_transaction(kafka, f"north/{topic}", topic, 0, **{"linger.ms": 50_000})
    if is_sent:
        predecessor.flush(TIMEOUT_S)
    sink = create_transactional_sink(kafka, topic, 0, 1)
    async with run_adapter(sink.write_results):
        await wait_until(lambda: not sink.pending_count)
    with pytest.raises((KafkaException, SystemError)):
        predecessor.commit_transaction(TIMEOUT_S)
    assert read_indices(kafka, topic) == [0, 1]


async def test_a_transactional_sink_omits_a_result_behind_another_writer_s_open_transaction(kafka, monkeypatch):
    def commit_while_waiting(_):
        if others:
            others.pop().commit_transaction(TIMEOUT_S)

    kafka.create_topic("hidden")
    others = [begin_transaction(kafka, "south/hidden", "hidden", 9)]
    others[0].flush(TIMEOUT_S)
    begin_transaction(kafka, "north/hidden", "hidden", 0).commit_transaction(TIMEOUT_S)
    clock = SimpleNamespace(monotonic=time.monotonic, sleep=commit_while_waiting)
    monkeypatch.setattr("ridethrough.gateway.sinks.kafka.transactions.time", clock)
    sink = create_transactional_sink(kafka, "hidden", 0, 1)
    async with run_adapter(sink.write_results):
        await wait_until(lambda: not sink.pending_count)
        sink.enqueue_result(create_result(2))
        await wait_until(lambda: not sink.pending_count)
    assert read_indices(kafka, "hidden") == [9, 0, 1, 2]
