"""A placed Kafka connector, with real brokers, gateways, placers and workers."""

import asyncio
import contextlib
import itertools
import time

import pytest
from confluent_kafka.admin import NewPartitions
from msgspec.structs import replace

import ridethrough
from ridethrough.model.connectors import ConnectorDocument, KafkaConnector
from ridethrough.model.inventory import Cluster, Inventory
from ridethrough.testbed.cluster import ClusterOptions, LocalCluster
from tests.gateway.encoding import encode_json
from tests.gateway.pipelines import make_pipeline, make_rows
from tests.gateway.processes import TIMEOUT_S
from tests.polling import wait_until

pytestmark = pytest.mark.cluster

TICK_MS, WINDOW_MS = 100, 500
READING_COUNT = WINDOW_MS // TICK_MS
VALUES = {"a": 1, "b": 2, "c": 4, "d": 8}
PIPELINE_SOURCES = {"first": "abcd", "second": "ac"}


class Traffic:
    """Sends each source's readings to the partitions in `routes`, in turn, and records each pipeline's results."""

    def __init__(self, kafka, client):
        self.routes = {"a": [0], "b": [1], "c": [2], "d": [2]}
        self.results = {name: {} for name in PIPELINE_SOURCES}
        self._producer, self._client = kafka.create_producer(**{"topic.metadata.refresh.interval.ms": 100}), client

    async def send_readings(self):
        for tick in itertools.count(time.time_ns() // 10**6 // WINDOW_MS * READING_COUNT):
            await asyncio.sleep(tick * TICK_MS / 1000 - time.time())
            for source, partitions in self.routes.items():
                body = encode_json(make_rows(tick * TICK_MS * 10**6, {source: VALUES[source]}))
                self._producer.produce("placed", body, partition=partitions[tick % len(partitions)])

    async def record_results(self, name):
        async for result in self._client.subscribe(name, "root"):
            self.results[name][result.window_start_ms // WINDOW_MS] = result

    async def add_partition(self, kafka):
        await asyncio.wrap_future(kafka.admin.create_partitions([NewPartitions("placed", 4, [[0]])])["placed"])
        await wait_until(lambda: 3 in self._producer.list_topics("placed", TIMEOUT_S).topics["placed"].partitions)

    async def wait_for_windows(self, count):
        """Return the last window."""
        window = time.time_ns() // 10**6 // WINDOW_MS + count - 1
        await wait_until(lambda: all(max(results, default=0) >= window for results in self.results.values()))
        return window

    def summarize_windows(self, name, windows):
        metrics = (window in self.results[name] and self.results[name][window].metrics["value"] for window in windows)
        return [metric and (metric.count, metric.sum) for metric in metrics]


async def test_a_topic_is_spread_and_loses_no_window_to_crashes_a_split_source_and_an_added_partition(kafka):
    async def read_owners():
        return [set(shard.owners) for shard in (await client.admin.get_status()).connectors["placed"].shards]

    async def has_replaced_owner():
        return all(len(owners - {crashed}) == 2 for owners in await read_owners())

    kafka.create_topic("placed", [[0], [1], [0]])
    clusters = [Cluster(name=f"c{index}", machines=1, capacity=100, failure_probability=0.01) for index in range(3)]
    options = ClusterOptions(placer_count=1, gateway_clusters=("c0", "c1", "c2"))
    async with contextlib.AsyncExitStack() as stack:
        cluster = await stack.enter_async_context(LocalCluster(Inventory(clusters=tuple(clusters)), options))
        client = await stack.enter_async_context(ridethrough.connect(cluster.client_config))
        for name, sources in PIPELINE_SOURCES.items():
            pipeline = make_pipeline(name, sources, rate=1000 / TICK_MS)
            await client.admin.deploy(replace(pipeline, window_ms=WINDOW_MS, deadline_ms=5000, min_completeness=0))
        fields = {"brokers": tuple(kafka.addresses), "pipelines": tuple(PIPELINE_SOURCES), "shards": 4}
        await client.admin.apply_connectors(
            ConnectorDocument((KafkaConnector(name="placed", topic="placed", **fields),))
        )
        traffic = Traffic(kafka, client)
        for task in (traffic.send_readings(), *map(traffic.record_results, PIPELINE_SOURCES)):
            stack.callback(asyncio.create_task(task).cancel)
        first_window = await traffic.wait_for_windows(3)
        assert {len(owners) for owners in await read_owners()} == {2}
        assert set.union(*await read_owners()) == {f"gateway:{index}" for index in range(3)}

        await cluster.inject_fault("crash", crashed := "gateway:0")
        await wait_until(has_replaced_owner)
        await traffic.add_partition(kafka)
        traffic.routes |= {"a": [0, 1], "d": [3]}
        await traffic.wait_for_windows(2)
        await cluster.inject_fault("crash", "gateway:1")
        windows = range(first_window, await traffic.wait_for_windows(3) + 1)
    for name, sources in PIPELINE_SOURCES.items():
        expected = READING_COUNT * len(sources), READING_COUNT * sum(map(VALUES.get, sources))
        assert traffic.summarize_windows(name, windows) == [expected] * len(windows)
