"""The gateway command against real Kafka brokers, placers and workers."""

import asyncio
import itertools
import json
import os
import re
import signal
import time

import pytest
from confluent_kafka import TopicPartition
from confluent_kafka.admin import (
    AclBinding,
    AclBindingFilter,
    AclOperation,
    AclPermissionType,
    ResourcePatternType,
    ResourceType,
)
from msgspec.structs import replace

import ridethrough
from ridethrough.gateway.config import KafkaConfig, KafkaInput, KafkaOutput
from ridethrough.model.field_mapping import FieldMapping
from tests.gateway.connectors.kafka.brokers import PASSWORD
from tests.gateway.encoding import encode_arrow, encode_json
from tests.gateway.pipelines import (
    WINDOW_MS,
    WINDOW_NS,
    deploy_pipeline,
    get_next_window_ns,
    make_pipeline,
    make_rows,
    post_window,
    summarize_metric,
)
from tests.gateway.processes import NON_MEMBER, TIMEOUT_S, start_gateway
from tests.held_values import HoldObserver, make_holding_pipeline
from tests.polling import wait_until

pytestmark = [pytest.mark.cluster, pytest.mark.asyncio(loop_scope="module")]


def configure_input(kafka, name, **properties):
    inputs = (KafkaInput(topic=name, pipeline=name),)
    return KafkaConfig(brokers=tuple(kafka.addresses), inputs=inputs, properties=properties)


def configure_output(kafka, name):
    return KafkaConfig(brokers=tuple(kafka.addresses), outputs=(KafkaOutput(topic=name, pipeline=name, output="root"),))


def send_readings(producer, topic, timestamp_ns, values, watermark_ns, partition=0, key="sender"):
    body = encode_json(make_rows(timestamp_ns, values))
    producer.produce(topic, body, key, partition, headers={"watermark_ns": str(watermark_ns)})
    assert producer.flush(TIMEOUT_S) == 0


async def write_window(gateway, name, value):
    """Post a window, and wait for its result. `gateway` is no member: a broker's start could stall and evict one."""
    result_count = await gateway.read_metric("results_total")
    await asyncio.sleep(WINDOW_MS / 1000)
    await post_window(gateway, name, get_next_window_ns(), {"a": value, "b": 0})
    await gateway.wait_for_metric("results_total", result_count + 1)


def read_sums(kafka, topic):
    return [summarize_metric(json.loads(message.value()))[1] for message in kafka.read_messages(topic)]


async def test_kafka_messages_become_kafka_results_despite_duplicates_and_invalid_messages(cluster, kafka, tmp_path):
    await deploy_pipeline(cluster, make_pipeline("kafka"))
    for topic, partition_count in [("json", 3), ("arrow", 3), ("kafka", 1)]:
        kafka.create_topic(topic, [[0]] * partition_count)
    inputs = tuple(KafkaInput(topic=topic, pipeline="kafka", format=topic) for topic in ("json", "arrow"))
    config, producer = replace(configure_output(kafka, "kafka"), inputs=inputs), kafka.create_producer()
    async with start_gateway(cluster, tmp_path, kafka=config) as gateway, gateway.open_stream("kafka") as events:
        start_ns = get_next_window_ns() + 10 * WINDOW_NS
        # Headers seal "d". Event time seals the other sources, except in the last window.
        for index, offset_ns in itertools.product(range(3), (0, WINDOW_NS - 1)):
            time_ns = start_ns + index * WINDOW_NS + offset_ns
            for _ in range(2):
                producer.produce("json", encode_json(make_rows(time_ns, {"a": 1, "b": 2})), "ab", 0)
            for invalid in (
                encode_json(make_rows(time_ns, {"c": 1000})) + b'{"source": "c",',
                b'"timestamp_ns": %d, "value": 1}' % time_ns,
            ):
                producer.produce("json", invalid, partition=2)
            producer.produce("json", None, partition=1)
            producer.produce("json", encode_json(make_rows(time_ns, {"c": 4})).strip(), "c", 1)
            headers = {"watermark_ns": str(time_ns + 1)}
            producer.produce("arrow", encode_arrow(make_rows(time_ns, {"d": 8 << index})), "d", 2, headers=headers)
        for partition, sources in enumerate((["a", "b"], ["c"])):
            watermark = json.dumps({"timestamp_ns": start_ns + 3 * WINDOW_NS, "sources": sources})
            producer.produce("json", watermark, partition=partition, headers={"type": "watermark"})
        results = [(await anext(events))[2] for _ in range(3)]
        assert list(map(summarize_metric, results)) == [(8, 30), (8, 46), (8, 78)]
        assert await gateway.read_metric("dropped_messages_total", protocol="kafka", reason="malformed") == 12
    messages = [(message.key(), json.loads(message.value())) for message in kafka.read_messages("kafka")]
    assert messages == [(b"kafka/root", result) for result in results]


@pytest.mark.parametrize("partition_count", [1, 2])
async def test_a_dropped_message_is_a_gap_in_its_partition_s_group(cluster, kafka, tmp_path, partition_count):
    """With two partitions, "a" is split, and its latest reading is in the other one. "b" has its own partition."""
    await deploy_pipeline(cluster, replace(make_pipeline(name := f"gap{partition_count}", "ab"), deadline_ms=3000))
    kafka.create_topic(name, [[0]] * 3)
    producer, config = kafka.create_producer(), configure_input(kafka, name)
    async with (
        start_gateway(cluster, tmp_path, kafka=config, min_coverage=0) as gateway,
        gateway.open_stream(name) as events,
    ):
        start_ns = get_next_window_ns() + 10 * WINDOW_NS
        for index, partition in enumerate((partition_count - 1, 0)):
            send_readings(producer, name, start_ns + index, {"a": 1}, start_ns, partition)
            await gateway.wait_for_metric("readings_total", index + 1)
        # The halves are valid when joined.
        for half in (encode_json(make_rows(start_ns + 2, {"a": 900}))[:-2] + b', "tags": {}', b', "unit": "MW"}'):
            producer.produce(name, half, partition=partition_count - 1)
        await gateway.wait_for_metric("dropped_messages_total", 2)
        send_readings(producer, name, start_ns + 3, {"a": 1}, start_ns + WINDOW_NS)
        await gateway.wait_for_metric("readings_total", 3)
        send_readings(producer, name, start_ns, {"b": 5}, start_ns + WINDOW_NS, 2)
        assert summarize_metric((await anext(events))[2]) == (1, 5)
        send_readings(producer, name, start_ns + WINDOW_NS, {"a": 7}, start_ns + 2 * WINDOW_NS)
        assert summarize_metric((await anext(events))[2]) == (1, 7)


async def test_a_split_source_waits_for_a_paused_broker_but_not_for_an_idle_partition(cluster, private_kafka, tmp_path):
    """The idle partition ends with an aborted message and a transaction marker, which no poll returns.

    "c" has no key, and sends to the paused broker for the first time.
    """
    await deploy_pipeline(cluster, replace(make_pipeline("split", "abc"), deadline_ms=30_000))
    (kafka := private_kafka).create_topic("split", [[0], [1], [0], [0]])
    producers = [
        kafka.create_producer(),
        kafka.create_producer(),
        kafka.create_producer(**{"transactional.id": "idle"}),
    ]
    producers[2].init_transactions(TIMEOUT_S)
    producers[2].begin_transaction()
    send_readings(producers[2], "split", time.time_ns(), {"a": 900}, time.time_ns(), 2)
    producers[2].abort_transaction(TIMEOUT_S)
    config = configure_input(kafka, "split")
    async with start_gateway(cluster, tmp_path, kafka=config) as gateway, gateway.open_stream("split") as events:
        start_ns = get_next_window_ns()
        for partition in (0, 1):
            send_readings(producers[partition], "split", start_ns + partition, {"a": 1, "b": 1}, start_ns, partition)
        send_readings(producers[0], "split", start_ns, {"c": 1000}, start_ns, 3, None)
        await gateway.wait_for_metric("readings_total", 5)
        kafka.processes[1].send_signal(signal.SIGSTOP)
        producers[1].produce("split", encode_json(make_rows(start_ns + 2, {"a": 10, "c": 2000})), partition=1)
        send_readings(producers[0], "split", start_ns + 3, {"c": 4000}, start_ns + WINDOW_NS, 3, None)
        send_readings(producers[0], "split", start_ns + 3, {"a": 100}, start_ns + WINDOW_NS)
        send_readings(producers[0], "split", start_ns + 3, {"b": 100}, start_ns + WINDOW_NS)
        await asyncio.sleep(0.6)
        kafka.processes[1].send_signal(signal.SIGCONT)
        assert summarize_metric((await anext(events))[2]) == (10, 7214)


@pytest.mark.parametrize(
    ("name", "body", "cause", "sample"),
    [
        ("renamed", b'{"station": "a"}', "malformed", "station"),
        ("misnamed", encode_json(make_rows(1, {"typo": 1})), "unknown", "typo"),
    ],
)
async def test_an_unusable_topic_is_unhealthy_with_a_sample(cluster, kafka, tmp_path, name, body, cause, sample):
    async def send_messages(create_body):
        while True:
            producer.produce(name, create_body(), "a")
            await asyncio.sleep(0.05)

    await deploy_pipeline(cluster, make_pipeline(name, "ab"))
    kafka.create_topic(name)
    producer = kafka.create_producer()
    async with start_gateway(cluster, tmp_path, kafka=configure_input(kafka, name)) as gateway:
        for status, create_body in (503, lambda: body), (200, lambda: encode_json(make_rows(time.time_ns(), {"a": 1}))):
            sending = asyncio.create_task(send_messages(create_body))
            try:
                health = await gateway.wait_for_health(status)
            finally:
                sending.cancel()
            if status == 503:
                anonymous = (await gateway.send_request("GET", "/healthz", headers={"Authorization": ""}))[1]
                assert cause in anonymous["error"] and sample not in anonymous["error"] and sample in health["error"]
    assert re.search(f"input is unusable.*{sample}", (tmp_path / "gateway.log").read_text())


async def test_a_mapping_reads_keyed_records_with_several_metrics(cluster, kafka, tmp_path):
    await deploy_pipeline(cluster, make_pipeline("mapped", "ab", ("value", "volts")))
    kafka.create_topic("mapped", [[0]] * 2)
    mapping = FieldMapping(source="$key", timestamp="t", timestamp_unit="ms", metrics={"value": "m.p", "volts": "m.u"})
    config = replace(
        configure_input(kafka, "mapped"), inputs=(KafkaInput(topic="mapped", pipeline="mapped", mapping=mapping),)
    )
    async with start_gateway(cluster, tmp_path, kafka=config) as gateway, gateway.open_stream("mapped") as events:
        producer, start_ms = kafka.create_producer(), get_next_window_ns() // 10**6 + 5 * WINDOW_MS
        for partition, source in enumerate("ab"):
            records = [{"t": start_ms + offset_ms, "m": {"p": 1 + partition, "u": 230}} for offset_ms in (0, 100)]
            headers = {"watermark_ns": str((start_ms + WINDOW_MS) * 10**6)}
            producer.produce("mapped", json.dumps(records), source, partition, headers=headers)
        result = (await anext(events))[2]
    assert (summarize_metric(result), result["metrics"]["volts"]["sum"]) == ((4, 6), 920)


async def test_a_window_from_before_the_start_is_replayed_from_every_partition(cluster, kafka, tmp_path):
    await deploy_pipeline(cluster, replace(make_pipeline("earlier"), deadline_ms=60_000))
    kafka.create_topic("earlier", [[0]] * 4)
    producer, start_ns = kafka.create_producer(), get_next_window_ns()
    for partition, source in enumerate("abc"):
        send_readings(producer, "earlier", start_ns, {source: 1 << partition}, start_ns + WINDOW_NS, partition)
    async with start_gateway(cluster, tmp_path, kafka=configure_input(kafka, "earlier")) as gateway:
        await gateway.wait_for_metric("readings_total", 3)
        async with gateway.open_stream("earlier") as events:
            send_readings(producer, "earlier", start_ns, {"d": 8}, start_ns + WINDOW_NS, 3)
            assert summarize_metric((await anext(events))[2]) == (4, 15)
        assert await gateway.read_metric("readings_total") == 4


async def test_an_expired_reading_shows_that_a_replayed_window_is_whole(cluster, kafka, tmp_path):
    await deploy_pipeline(cluster, replace(make_pipeline("replay", "ab"), window_ms=60_000, deadline_ms=60_000))
    kafka.create_topic("replay")
    producer, window_ns = kafka.create_producer(), 60 * 10**9
    start_ns = time.time_ns() // window_ns * window_ns
    for time_ns, headers in (start_ns - window_ns - 1, {}), (start_ns + 1, {"watermark_ns": str(start_ns + window_ns)}):
        body = encode_arrow(make_rows(time_ns, {"a": 1, "b": 2}))
        producer.produce("replay", body, "ab", timestamp=(time_ns + 1) // 10**6, headers=headers)
    assert producer.flush(TIMEOUT_S) == 0
    config = replace(
        configure_input(kafka, "replay"), inputs=(KafkaInput(topic="replay", pipeline="replay", format="arrow"),)
    )
    async with (
        start_gateway(cluster, tmp_path, kafka=config, max_lead_ms=60_000) as gateway,
        gateway.open_stream("replay") as events,
    ):
        assert summarize_metric((await anext(events))[2]) == (2, 3)


async def test_a_redeployed_pipeline_reads_its_open_window_again(cluster, kafka, tmp_path):
    await deploy_pipeline(cluster, pipeline := replace(make_pipeline("redeployed", "ab"), deadline_ms=60_000))
    kafka.create_topic("redeployed")
    producer, values = kafka.create_producer(), {"a": 1, "b": 2}
    async with start_gateway(cluster, tmp_path, kafka=configure_input(kafka, "redeployed")) as gateway:
        send_readings(producer, "redeployed", start_ns := get_next_window_ns(), values, start_ns)
        await gateway.wait_for_metric("readings_total", 2)
        async with ridethrough.connect(cluster.client_config) as client:
            await gateway.wait_for_metric("epoch", (await client.admin.undeploy("redeployed")).epoch)
        await deploy_pipeline(cluster, pipeline, gateway)
        async with gateway.open_stream("redeployed") as events:
            send_readings(producer, "redeployed", start_ns + 1, values, start_ns + WINDOW_NS)
            assert summarize_metric((await anext(events))[2]) == (4, 6)


async def test_a_window_that_the_replay_skips_in_part_is_not_covered(cluster, kafka, tmp_path):
    """The sender's clock, which sets the message times, is a minute behind its devices'."""
    await deploy_pipeline(cluster, replace(make_pipeline("skew"), deadline_ms=30_000))
    kafka.create_topic("skew")
    producer, start_ns = kafka.create_producer(), get_next_window_ns()
    for offset_ns, lag_ms in ((1, 60_000), (0, 10_000)):
        body, headers = encode_json(make_rows(start_ns + offset_ns, {"a": 1})), {"watermark_ns": str(start_ns)}
        producer.produce("skew", body, "a", timestamp=start_ns // 10**6 - lag_ms, headers=headers)
    producer.produce("skew", encode_json(make_rows(start_ns + 2, {"a": 1})), "a", timestamp=start_ns // 10**6 - 60_000)
    assert producer.flush(TIMEOUT_S) == 0
    config = configure_input(kafka, "skew")
    async with start_gateway(cluster, tmp_path, kafka=config, min_coverage=0) as gateway:
        await gateway.wait_for_metric("readings_total", 2)
        async with gateway.open_stream("skew") as events:
            next_ns = get_next_window_ns()
            send_readings(producer, "skew", next_ns, {"a": 5}, next_ns + WINDOW_NS)
            result = (await anext(events))[2]
    assert (result["window_start_ms"], summarize_metric(result)) == (next_ns // 10**6, (1, 5))


async def test_a_window_with_deleted_messages_is_not_covered(cluster, kafka, tmp_path):
    await deploy_pipeline(cluster, replace(make_pipeline("deleted", "ab"), deadline_ms=60_000))
    kafka.create_topic("deleted")
    producer, values = kafka.create_producer(), {"a": 1, "b": 1}
    async with (
        start_gateway(cluster, tmp_path, kafka=configure_input(kafka, "deleted")) as gateway,
        gateway.open_stream("deleted") as events,
    ):
        start_ns = get_next_window_ns()
        send_readings(producer, "deleted", start_ns, values, start_ns)
        await gateway.wait_for_metric("readings_total", 2)
        gateway.process.send_signal(signal.SIGSTOP)
        await asyncio.sleep(1)  # for its last fetch request to time out
        send_readings(producer, "deleted", start_ns + 1, values, start_ns)
        send_readings(producer, "deleted", start_ns + 2, values, start_ns + WINDOW_NS)
        [deletion] = kafka.admin.delete_records([TopicPartition("deleted", 0, 2)]).values()
        deletion.result(TIMEOUT_S)
        gateway.process.send_signal(signal.SIGCONT)
        await gateway.wait_for_metric("readings_total", 4)
        later_ns = get_next_window_ns()
        send_readings(producer, "deleted", later_ns, values, later_ns + WINDOW_NS)
        assert (await anext(events))[2]["window_start_ms"] == later_ns // 10**6


async def test_an_open_transaction_is_reported_and_blocks_only_its_partition(cluster, kafka, tmp_path):
    await deploy_pipeline(cluster, make_pipeline("transaction", "ab"))
    kafka.create_topic("transaction", [[0], [0]])
    producer, transactional = kafka.create_producer(), kafka.create_producer(**{"transactional.id": "stalled"})
    transactional.init_transactions(TIMEOUT_S)
    async with (
        start_gateway(cluster, tmp_path, kafka=configure_input(kafka, "transaction"), min_coverage=0.5) as gateway,
        gateway.open_stream("transaction") as events,
    ):
        transactional.begin_transaction()
        send_readings(transactional, "transaction", time.time_ns(), {"a": 900}, time.time_ns())
        assert "open_transaction" in (await gateway.wait_for_health(503))["error"]
        assert await gateway.read_metric("kafka_blocked_partitions", reason="open_transaction") == 1
        start_ns = get_next_window_ns()
        send_readings(producer, "transaction", start_ns, {"b": 2}, start_ns + WINDOW_NS, partition=1)
        assert summarize_metric((await anext(events))[2]) == (1, 2)
        transactional.abort_transaction(TIMEOUT_S)
        await gateway.wait_for_health(200)
        assert await gateway.read_metric("readings_total") == 1
    assert "transaction.timeout.ms" in (tmp_path / "gateway.log").read_text()


async def test_a_transaction_that_is_open_for_less_than_the_deadline_is_healthy(cluster, kafka, tmp_path):
    await deploy_pipeline(cluster, replace(make_pipeline("periodic", "ab"), deadline_ms=15_000))
    kafka.create_topic("periodic")
    producer = kafka.create_producer(**{"transactional.id": "periodic"})
    producer.init_transactions(TIMEOUT_S)
    producer.begin_transaction()
    send_readings(producer, "periodic", time.time_ns(), {"a": 1}, time.time_ns())
    async with start_gateway(cluster, tmp_path, kafka=configure_input(kafka, "periodic")) as gateway:
        await asyncio.sleep(3.5)  # three of the library's reports
        producer.commit_transaction(TIMEOUT_S)
        await gateway.wait_for_metric("readings_total")
    assert "open_transaction" not in (tmp_path / "gateway.log").read_text()


async def test_a_denied_read_is_reported_as_unauthorized_until_it_is_granted(cluster, kafka, tmp_path):
    await deploy_pipeline(cluster, make_pipeline("denied", "ab"))
    kafka.create_topic("denied")
    rule = ResourceType.TOPIC, "denied", ResourcePatternType.LITERAL, "User:*", "*", AclOperation.WRITE
    [creation] = kafka.admin.create_acls([AclBinding(*rule, AclPermissionType.ALLOW)]).values()
    creation.result(TIMEOUT_S)
    async with start_gateway(cluster, tmp_path, health_status=503, kafka=configure_input(kafka, "denied")) as gateway:
        await gateway.wait_for_metric("kafka_blocked_partitions", reason="unauthorized")
        assert "unauthorized" in (await gateway.wait_for_health(503))["error"]
        [deletion] = kafka.admin.delete_acls([AclBindingFilter(*rule, AclPermissionType.ALLOW)]).values()
        deletion.result(TIMEOUT_S)
        await gateway.wait_for_health(200)
        send_readings(kafka.create_producer(), "denied", get_next_window_ns(), {"a": 1}, time.time_ns())
        await gateway.wait_for_metric("readings_total")
        assert await gateway.read_metric("dropped_messages_total") == 0


async def test_sasl_over_tls_reads_with_the_password_and_reports_a_wrong_one(cluster, kafka, tmp_path):
    await deploy_pipeline(cluster, make_pipeline("secure"))
    kafka.create_topic("secure")

    def configure_login(password):
        properties = {"security.protocol": "sasl_ssl", "ssl.ca.pem": kafka.authority.certificate}
        properties |= {"sasl.mechanism": "PLAIN", "sasl.username": "gateway", "sasl.password": password}
        return replace(configure_input(kafka, "secure", **properties), brokers=(kafka.secure_address,))

    async with start_gateway(cluster, tmp_path, 503, kafka=configure_login("wrong-password")) as gateway:
        await gateway.wait_for_metric("kafka_blocked_partitions", reason="unauthorized")
    assert "wrong-password" not in (tmp_path / "gateway.log").read_text()
    async with start_gateway(cluster, tmp_path, kafka=configure_login(PASSWORD)) as gateway:
        start_ns = get_next_window_ns() + 5 * WINDOW_NS
        send_readings(kafka.create_producer(), "secure", start_ns, {"a": 1}, start_ns + WINDOW_NS)
        await gateway.wait_for_metric("readings_total", outcome="accepted")


async def test_a_reload_gives_inputs_and_outputs_a_new_password_and_keeps_the_queued_results(cluster, kafka, tmp_path):
    await deploy_pipeline(cluster, make_pipeline("reloaded", "ab"))
    kafka.create_topic("reloaded")
    kafka.create_topic("reloaded-input")

    def configure_login(password):
        properties = {"security.protocol": "sasl_ssl", "ssl.ca.pem": kafka.authority.certificate}
        properties |= {"sasl.mechanism": "PLAIN", "sasl.username": "gateway", "sasl.password": password}
        fields = {"inputs": (KafkaInput(topic="reloaded-input", pipeline="reloaded"),), "properties": properties}
        return replace(configure_output(kafka, "reloaded"), brokers=(kafka.secure_address,), **fields)

    async with start_gateway(cluster, tmp_path, 503, kafka=configure_login("wrong-password"), **NON_MEMBER) as gateway:
        await gateway.wait_for_metric("kafka_blocked_partitions", reason="unauthorized")
        await write_window(gateway, "reloaded", 1)
        invalid = replace(configure_login(PASSWORD), properties={"no.such.property": 1})
        assert "no.such.property" in (await gateway.reload_config(kafka=invalid))["error"]
        assert "error" not in await gateway.reload_config(kafka=configure_login(PASSWORD))
        await gateway.wait_for_health(200)
        await gateway.wait_for_metric("sink_results_total", sink="kafka", outcome="written")
        assert await gateway.read_metric("kafka_blocked_partitions") == 0
    assert read_sums(kafka, "reloaded") == [1]


async def test_a_restarted_gateway_writes_no_window_twice(cluster, kafka, tmp_path):
    await deploy_pipeline(cluster, replace(make_pipeline("twice", "ab"), deadline_ms=60_000))
    kafka.create_topic("twice")
    start_ns = get_next_window_ns() + 50 * 10**9  # the next window begins after the restart
    for value in (1, 2):
        async with start_gateway(
            cluster, tmp_path, kafka=configure_output(kafka, "twice"), max_lead_ms=60_000
        ) as gateway:
            await gateway.wait_for_metric("results_total", value - 1)  # the first window is still open
            # A forwarded request would get the `max_lead_ms` of the cluster's own gateway.
            path = f"/v1/pipelines/twice/readings?redundant=true&watermark_ns={start_ns + (value + 1) * WINDOW_NS}"
            body = encode_json(make_rows(start_ns + value * WINDOW_NS, {"a": value, "b": 0}))
            report = (await gateway.send_request("POST", path, body))[1]
            assert report["accepted"] == 2, report
            await gateway.wait_for_metric("results_total", value)
    assert read_sums(kafka, "twice") == [1, 2]


async def test_a_paused_broker_delays_no_other_partition(cluster, kafka, tmp_path):
    await deploy_pipeline(cluster, replace(make_pipeline("healthy", "ab"), deadline_ms=1500))
    kafka.create_topic("healthy", [[0], [1]])
    producer, config = kafka.create_producer(), configure_input(kafka, "healthy")
    async with start_gateway(cluster, tmp_path, kafka=config) as gateway:
        send_readings(producer, "healthy", get_next_window_ns(), {"b": 1}, get_next_window_ns())  # connects it
        await gateway.wait_for_metric("readings_total")
        kafka.processes[1].send_signal(signal.SIGSTOP)
        try:
            for _ in range(25):
                start_ns = get_next_window_ns()
                await asyncio.sleep(start_ns / 1e9 - time.time())
                send_readings(producer, "healthy", start_ns, {"a": 1}, start_ns + WINDOW_NS)
        finally:
            kafka.processes[1].send_signal(signal.SIGCONT)
        await gateway.wait_for_metric("readings_total", 26)
        assert await gateway.read_metric("readings_total", outcome="accepted") == 26
    await wait_until(lambda: len(kafka.admin.list_topics(timeout=TIMEOUT_S).brokers) == 2)


async def test_the_output_follows_a_paused_broker_s_replacement(cluster, kafka, tmp_path):
    await deploy_pipeline(cluster, make_pipeline("paused", "ab"))
    kafka.create_topic("paused", [[1, 0]])
    async with start_gateway(cluster, tmp_path, kafka=configure_output(kafka, "paused"), **NON_MEMBER) as gateway:
        await write_window(gateway, "paused", 1)
        await gateway.wait_for_metric("sink_results_total", outcome="written")
        kafka.processes[1].send_signal(signal.SIGSTOP)
        try:
            await write_window(gateway, "paused", 2)
            async with asyncio.timeout(40):  # librdkafka's default timeout is 60 s
                await gateway.wait_for_metric("sink_results_total", 2, outcome="written")
        finally:
            kafka.processes[1].send_signal(signal.SIGCONT)
    assert read_sums(kafka, "paused") == [1, 2]


async def test_a_fatal_producer_error_restarts_only_the_output(cluster, kafka, tmp_path):
    await deploy_pipeline(cluster, make_pipeline("fatal", "ab"))
    await wait_until(lambda: len(kafka.admin.list_topics(timeout=TIMEOUT_S).brokers) == 2)
    kafka.create_topic("fatal", [[1]])
    segment_path = kafka.directory / "1" / "fatal-0" / f"{0:020}.log"
    async with start_gateway(cluster, tmp_path, kafka=configure_output(kafka, "fatal"), **NON_MEMBER) as gateway:
        sizes = []
        for value in (1, 2):
            await write_window(gateway, "fatal", value)
            await gateway.wait_for_metric("sink_results_total", value, outcome="written")
            sizes.append(segment_path.stat().st_size)
        kafka.processes[1].kill()
        kafka.processes[1].wait()
        os.truncate(
            segment_path, sizes[0]
        )  # as after a power loss; the producer's next sequence number is then invalid
        kafka.start_broker(1)
        for value in (3, 4):
            await write_window(gateway, "fatal", value)
        await gateway.wait_for_metric("sink_results_total", 4, outcome="written")
    assert "restarting" in (tmp_path / "gateway.log").read_text()
    assert read_sums(kafka, "fatal") == [1, 3, 4]


async def test_a_value_is_held_only_while_every_partition_is_read(cluster, kafka, tmp_path):
    async def send_values(timestamp_ns, values):
        producer.produce("held", encode_json(make_rows(timestamp_ns, values)), partition=1)

    await deploy_pipeline(cluster, make_holding_pipeline("held"))
    kafka.create_topic("held", [[0], [1]])
    producer, observer = kafka.create_producer(), HoldObserver(send_values)
    async with (
        start_gateway(cluster, tmp_path, kafka=configure_input(kafka, "held")),
        ridethrough.connect(cluster.client_config) as client,
        asyncio.TaskGroup() as tasks,
    ):
        task = tasks.create_task(observer.record_results(client, "held"))
        await observer.wait_until_held(1)
        kafka.processes[1].send_signal(signal.SIGSTOP)
        try:
            pause_ms = time.time() * 1000
            await asyncio.sleep(2)  # the length of the outage, in which five windows pass their deadline
            resume_ms = time.time() * 1000
        finally:
            kafka.processes[1].send_signal(signal.SIGCONT)
        await observer.wait_until_held(2)
        task.cancel()
    assert not [item.window_end_ms for item in observer.results if pause_ms < item.window_end_ms < resume_ms - 1000]
