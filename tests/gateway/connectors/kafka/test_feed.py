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


def create_message(offset_ms, names, watermark_ms, key=b"sender"):
    body = encode_json(make_rows(START_NS + offset_ms * 10**6, dict.fromkeys(names, 1)))
    headers = [("watermark_ns", b"%d" % (START_NS + watermark_ms * 10**6))]
    return Mock(value=lambda: body, headers=lambda: headers, partition=lambda: 0, key=lambda: key)


async def submit_poll(feed, messages):
    feed.add_messages(await feed.decode_messages(sort_messages(messages)))
    feed.release_rows()


async def submit_message(feed, *fields):
    await submit_poll(feed, [create_message(*fields)])


async def test_a_watermark_applies_to_a_source_whose_rows_have_expired(plane, feed, monkeypatch):
    monkeypatch.setattr("ridethrough.gateway.connectors.kafka.feed._UNFILTERED_READING_COUNT", 0)
    await submit_message(feed, 1000, "ab", 1000)
    plane.run_until(2)
    await submit_message(feed, -60_000, ["a", "b", *map(str, range(500))], 2000)
    assert plane.wait_for_result(1).coverage == 1


@pytest.mark.parametrize(
    ("keys", "is_sealed"),
    [
        ([b"a", b"b", b"x", b"a", b"b"], True),
        ([b"1", b"1", b"2", b"1", b"1"], True),
        ([b"1", b"2", b"3", b"4", b"5"], False),
        ([b"a", b"b", b"x", b"c", b"b"], False),
        ([b""] * 5, False),
        ([None] * 5, False),
    ],
)
@pytest.mark.parametrize("is_one_poll", [False, True])
async def test_a_window_without_a_constant_key_or_a_rate_waits_for_other_partitions(
    plane, feed, keys, is_sealed, is_one_poll
):
    """The brokers have not listed the partitions since the messages arrived. The pipeline lacks the source "x"."""
    messages = [
        create_message(1000 + 100 * index, name, 2000 if is_one_poll or index > 2 else 1000, key)
        for index, (name, key) in enumerate(zip("abxab", keys, strict=True))
    ]
    plane.run_until(2)
    for poll in [messages] if is_one_poll else [messages[:3], messages[3:]]:
        await submit_poll(feed, poll)
    plane.run_until(2.5)
    assert any(result.coverage == 1 for result in plane.results) == is_sealed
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
