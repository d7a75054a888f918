"""Kafka messages on their way to a producer of the in-memory data plane."""

import time
from unittest.mock import Mock

import pytest

from ridethrough.client.producer.api import Producer
from ridethrough.gateway.config import GatewayConfig
from ridethrough.gateway.connectors.kafka.feed import PipelineFeed
from ridethrough.gateway.connectors.kafka.messages import sort_messages
from ridethrough.gateway.connectors.kafka.tracker import TopicTracker
from ridethrough.gateway.early_readings import EarlyReadingRecord
from ridethrough.gateway.ingest import IngestContext, PipelineInput
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.model.config import PlacerEndpoint
from ridethrough.model.connectors import KafkaConnector
from ridethrough.model.errors import RidethroughError
from tests.client.producer.test_api import START_NS, MemoryClient
from tests.client.test_updates import make_version, start_plane
from tests.gateway.encoding import encode_json
from tests.gateway.pipelines import make_rows


@pytest.fixture
def plane():
    plane = start_plane(make_version("ab"))
    plane.run_until(0.5)
    return plane


@pytest.fixture
def feed(plane, tmp_path):
    config = GatewayConfig(placers=(PlacerEndpoint("unused:1", ""),), token="", listen="unused:1", token_digests={})
    record, client = EarlyReadingRecord(tmp_path / "early"), MemoryClient(plane)
    context = IngestContext(config, GatewayMetrics(), lambda: plane.now.wall, record, Mock())
    pipeline = PipelineInput("grid", Producer(plane.producers[0], client, client), context, START_NS + 500_000_000)
    settings = KafkaConnector(name="readings", brokers=(), topic="readings", pipelines=("grid",))
    feed = PipelineFeed(settings, pipeline, tracker := TopicTracker(), context.metrics)
    tracker.extend_partitions(1, 0)
    tracker.update_selection(0)
    return feed


async def submit_message(feed, offset_ms, names, watermark_ms, key=b"sender"):
    body = encode_json(make_rows(START_NS + offset_ms * 10**6, dict.fromkeys(names, 1)))
    headers = [("watermark_ns", b"%d" % (START_NS + watermark_ms * 10**6))]
    message = Mock(value=lambda: body, headers=lambda: headers, partition=lambda: 0, key=lambda: key)
    feed.add_messages(await feed.decode_messages(sort_messages([message])))
    feed.release_rows()


async def test_a_watermark_applies_to_a_source_whose_rows_have_expired(plane, feed, monkeypatch):
    monkeypatch.setattr("ridethrough.gateway.connectors.kafka.feed._UNFILTERED_READING_COUNT", 0)
    await submit_message(feed, 1000, "ab", 1000)
    plane.run_until(2)
    await submit_message(feed, -60_000, ["a", "b", *map(str, range(500))], 2000)
    assert plane.wait_for_result(1).coverage == 1


@pytest.mark.parametrize(("key", "is_sealed"), [(b"sender", True), (b"", False), (None, False)])
async def test_a_window_without_a_key_or_a_rate_waits_for_the_topic_s_other_partitions(plane, feed, key, is_sealed):
    """The brokers have not listed the partitions since the messages arrived."""
    await submit_message(feed, 1000, "ab", 1000, key)
    plane.run_until(2)
    await submit_message(feed, 1500, "ab", 2000, key)
    plane.run_until(2.5)
    assert any(result.coverage for result in plane.results) == is_sealed
    feed._tracker.extend_partitions(1, time.monotonic_ns() + 10**9)
    feed.release_rows()
    assert plane.wait_for_result(1).coverage == 1


async def test_the_age_of_replayed_readings_is_no_backlog(plane, feed):
    feed.update_streams({0})
    plane.run_until(3)
    await submit_message(feed, 1000, "ab", 1000)
    feed.pipeline.overload.record_batch.assert_not_called()
    await submit_message(feed, 2900, "ab", 1000)
    feed.pipeline.overload.record_batch.assert_called_once()


async def test_readings_that_the_producer_fails_to_take_are_a_gap(plane, feed):
    await submit_message(feed, 1000, "ab", 1000)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(feed.pipeline.producer, "add_readings", Mock(side_effect=RidethroughError("injected")))
        await submit_message(feed, 1500, "ab", 1000)
    for window in range(2, 8):
        plane.run_until(window)
        await submit_message(feed, window * 1000, "ab", window * 1000)
    plane.run_until(9)
    assert [result.window_start_ms - START_NS // 10**6 for result in plane.results if result.coverage] == [6000]
