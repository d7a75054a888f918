"""Several gateways share a simulated topic, while they crash, pause and are cut off."""

import os
import random

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from ridethrough.gateway.connectors.kafka.binding import Instant
from ridethrough.transport.messages import SeenSources
from tests.gateway.connectors.kafka.sharded_topic import INTERVAL_MS, START_MS, WINDOW_MS, Fault, ShardedTopic

RATE_COUNT = WINDOW_MS // INTERVAL_MS
SEED_COUNT = int(os.environ.get("KAFKA_SEED_COUNT", "24"))


def route_by_key(source, _):
    return source % 4


def route_in_turn(source, time_ms):
    return (source + time_ms // INTERVAL_MS) % 4


def draw_route(generator, seed):
    """Return a route, and the declared count."""
    sticky_ms, move_ms = generator.choice([100, 700, 2500]), generator.randrange(2000, 8000)

    def route_sticky(source, time_ms):
        return random.Random(f"{seed} {source // 3} {time_ms // sticky_ms}").randrange(4)

    def route_added(source, time_ms):
        return source % (4 if time_ms < move_ms + source * 130 else 6)

    def route_mixed(source, time_ms):
        return source % 2 if source < 4 else 2 + time_ms // INTERVAL_MS % 2

    route = [route_by_key, route_in_turn, route_mixed, route_sticky, route_added, route_sticky][seed % 6]
    return route, RATE_COUNT if route in (route_sticky, route_added) else generator.choice([0, RATE_COUNT])


def draw_topic(seed, draw_faults, **overrides):
    route, declared_count = draw_route(generator := random.Random(seed), seed)
    route_watermark = generator.choice([None, None, lambda window: window % 4])
    options = {
        "declared_count": declared_count,
        "route_watermark": route_watermark,
        "is_keyed": route is route_by_key,
        "shards": generator.choice([2, 3, 6]),
    }
    return ShardedTopic(generator, route, 10, faults=draw_faults(generator), **options | overrides)


def draw_fault(generator, gateway, kinds=("crash", "pause", "cut", "peer_cut", "stall")):
    start_ms = generator.randrange(8000)
    return Fault(generator.choice(kinds), gateway, start_ms, start_ms + generator.choice([200, 700, 3000]))


@pytest.mark.parametrize(
    ("seed", "overrides"),
    [(seed, {}) for seed in range(SEED_COUNT)]
    + [(seed, {"declared_count": 0}) for seed in range(SEED_COUNT) if seed % 6 >= 3],  # the sticky and growing topics
)
def test_no_copy_is_truncated_whichever_owners_fail(seed, overrides):
    def draw_faults(generator):
        return [draw_fault(generator, gateway) for gateway in range(4) if generator.random() < 0.8]

    topic = draw_topic(seed, draw_faults, replicas=1 + seed // 6 % 2, **overrides)
    assert topic.copies and not topic.list_truncated()


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_every_window_is_covered_while_each_shard_has_a_working_owner(seed):
    topic = draw_topic(seed, lambda generator: [draw_fault(generator, generator.randrange(4))] * (seed // 6 % 4 > 0))
    assert not topic.list_truncated() and not topic.list_uncovered()


@pytest.mark.parametrize("kind", ["crash", "pause", "cut"])
def test_the_successor_of_a_single_owner_replays_the_open_windows(kind):
    topic = ShardedTopic(random.Random(1), route_by_key, 6, faults=[Fault(kind, 0, 2900, 10**6)], replicas=1)
    assert not topic.list_truncated() and not topic.list_uncovered()


def test_a_keyed_topic_is_divided_and_its_owners_rarely_report():
    topic = ShardedTopic(random.Random(1), route_by_key, 20, replicas=1, declared_count=RATE_COUNT)
    assert [gateway.read_count for gateway in topic.gateways] == [2 * (20 * RATE_COUNT + 2)] * 4
    assert not topic.list_uncovered() and topic.report_count < 4 * 3 * (2 * 21 + 20)


def test_a_topic_without_keys_is_read_by_the_owners_of_one_shard():
    topic = ShardedTopic(random.Random(1), route_in_turn, 4)
    selections = {gateway.owner: gateway.tracker.groups.is_local.tolist() for gateway in topic.gateways}
    assert selections == {owner: [owner in topic.shards[0]] * 4 for owner in selections}


def test_a_new_source_waits_for_a_shard_whose_owners_are_not_heard():
    """Gateway 0 reads partition 0, and cannot know that source 0 is in partition 1 too."""

    def route(source, time_ms):
        return time_ms // INTERVAL_MS % 2 if source == 0 else None

    topic = ShardedTopic(random.Random(1), route, 8, faults=[Fault("peer_cut", 1, 0, 4500)], replicas=1)
    assert not topic.list_truncated() and topic.list_uncovered() == {(0, 0), (0, 1), (0, 2)}


def test_a_watermark_seals_the_sources_of_other_shards():
    def route(source, time_ms):
        return source % 4 if time_ms == 1000 else None

    topic = ShardedTopic(random.Random(1), route, 2, route_watermark=lambda _: 3, replicas=1)
    assert topic.copies == {(source, 1): [{1000}] for source in range(8)}


def test_a_watermark_seals_no_source_that_has_moved_to_another_shard():
    """Gateway 1 has the first readings of window 3, and then leaves partition 1 to gateway 0."""

    def route(source, time_ms):
        return None if source else int(time_ms < 3500)

    topic = ShardedTopic(random.Random(1), route, 6, route_watermark=lambda _: 2, replicas=1)
    assert not topic.list_truncated() and not topic.list_uncovered()


@pytest.mark.parametrize("partition_count", [1, 4])
@pytest.mark.parametrize("declared_count", [0, RATE_COUNT])
def test_a_window_has_a_reading_in_a_partition_that_has_just_been_added(partition_count, declared_count):
    def route(_, time_ms):
        return partition_count if time_ms == 2700 else 0

    topic = ShardedTopic(
        random.Random(1), route, 4, partitions=partition_count, sources=1, declared_count=declared_count
    )
    assert not topic.list_truncated() and not topic.list_uncovered()


def test_a_keyed_topic_is_divided_again_after_partitions_are_added():
    def route(source, time_ms):
        return source % (3 if time_ms < 3500 else 4)

    topic = ShardedTopic(random.Random(1), route, 21, partitions=3, declared_count=RATE_COUNT, sources=12, replicas=1)
    assert not topic.list_truncated() and not topic.list_uncovered()
    assert [gateway.tracker.groups.is_local.sum() for gateway in topic.gateways] == [1] * 4


def test_splitting_the_groups_forgets_no_reading_of_an_open_window():
    """Source 0 moves from partition 0 to 1 at the split, which is 15 s after partition 3 is added."""

    def route(source, time_ms):
        partitions = [
            int(time_ms >= 16_500),
            time_ms // INTERVAL_MS % 2 if time_ms < 3000 else 0,
            3 * (time_ms >= 1500),
        ]
        return partitions[source]

    topic = ShardedTopic(random.Random(1), route, 19, partitions=3, sources=3, replicas=1, declared_count=RATE_COUNT)
    assert topic.copies and not topic.list_truncated() and not topic.list_uncovered()


@pytest.mark.parametrize(
    "fields",
    [
        {"groups": [0, 0, 0, 0, 0]},
        {"groups": [0, -1, 0, 0]},
        {"groups": [0, 0, 0, 7]},
        {"groups": [0, 0, 0, 0], "positions": {9: 1}},
        {"pipelines": {"grid": SeenSources(b"catalog", {9: BitMap([0])}, [])}},
        {"pipelines": {"grid": SeenSources(b"catalog", {1: BitMap([2**31])}, [(2**62, BitMap([0]))])}},
        {"pipelines": {"grid": SeenSources(b"another", {1: BitMap([0])}, [])}},
        {"groups": [0, 0, 0, 0], "sender": 99},
    ],
)
def test_an_invalid_or_foreign_report_changes_nothing(fields):
    first, second = ShardedTopic(random.Random(1), route_by_key, 2, replicas=1, gateways=2).gateways
    now = Instant(*[(START_MS + 4000) * 10**6] * 2)
    [(_, report)] = second.tracker.collect_reports(dict, bool, now.monotonic_ns)
    first.tracker.handle_report(replace(report, **fields), now)
    assert first.tracker.groups.lowest.tolist() == [0, 1, 2, 3] and not first.tracker.list_awaited_partitions()
