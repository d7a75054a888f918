import numpy as np

from ridethrough.client.producer import router
from ridethrough.model.pipeline import Operator, Output
from ridethrough.operators import table_format as wire
from tests.pipelines import make_pipeline
from tests.table_plane import START_NS, START_TIME, TableProducer, compile_version, make_ownership, make_views

VERSION = compile_version(make_pipeline(leaf_count=3))  # the values ascend with the sources


def make_view(leaf_slots, owned=range(6), number=1, **options):
    return make_views([VERSION], [*leaf_slots, 0, 0], [make_ownership("grid", {(1,): owned})], number, **options)[0]


def seal_window(producer, index=0, sources=range(6), wall_seconds=None):
    wall_time, start_ns = START_TIME + (wall_seconds or index + 1), START_NS + index * 10**9
    producer.set_watermark(start_ns, producer.indices, wall_time)
    producer.reducer.add_readings(
        np.array(sources), np.full(len(sources), start_ns), np.ones(len(sources)), 0, wall_time
    )
    return producer.set_watermark(start_ns + 10**9, producer.indices, wall_time)


def list_rows(frames):
    return [(address, (np.frombuffer(frame.rows, int)[::7] & wire.INDEX_MASK).tolist()) for address, frame in frames]


def test_each_worker_gets_one_frame_in_descending_order_of_value():
    assert list_rows(seal_window(TableProducer(make_view([1, 1, 2]), 1))) == [("2", [4, 5]), ("1", [0, 1, 2, 3])]


def test_consecutive_silent_sources_share_an_entry():
    [(_, frame)] = seal_window(TableProducer(make_view([1, 1, 1]), 1), sources=[3])
    kinds, starts, lengths = wire.split_entries(np.frombuffer(frame.entries, int))
    assert (kinds.tolist(), starts.tolist(), lengths.tolist()) == ([wire.SILENT] * 2, [0, 4], [3, 2])


def test_an_epoch_replays_along_new_edges_and_the_old_ones_drain():
    producer = TableProducer(make_view([1, 2, 3]), 1)
    seal_window(producer)
    view = make_view([1, 4, 3], number=2, incarnations=[1, 2, 3, 99, 5, 6, 7, 8])  # slot 3 has restarted
    assert list_rows(producer.activate_epoch(view, START_TIME + 1.5)) == [
        ("3", [4, 5]),
        ("4", [2, 3]),
    ]
    assert [address for address, _ in seal_window(producer, 1)] == ["3", "4", "1", "2"]
    assert [address for address, _ in seal_window(producer, 2)] == ["3", "4", "1"]


def test_rows_are_held_until_an_epoch_grants_their_source_unless_a_fence_discards_them():
    producer = TableProducer(make_view([1, 1, 1], owned=[0]), 1)
    assert list_rows(seal_window(producer)) == [("1", [0])]
    producer.router.discard_rows(np.array([2]), START_NS + 1)
    producer.router.discard_rows(np.array([3]), START_NS)
    frames = producer.activate_epoch(make_view([1, 1, 1], [0, 1, 2, 3], 2), START_TIME + 1.5)
    assert list_rows(frames) == [("1", [1, 3])] and frames[0][1].epoch == 2
    assert np.frombuffer(frames[0][1].entries, int).tolist() == [wire.INCOMPLETE << 56 | 1 << 32 | 2]


def test_nothing_is_replayed_after_its_release_time():
    producer = TableProducer(make_view([1, 1, 1]), 1)
    seal_window(producer)
    assert producer.activate_epoch(make_view([2, 2, 2], number=2), START_TIME + 1.95) == []


def test_a_leaf_that_two_concurrent_epochs_share_gets_its_rows_once():
    producer = TableProducer(make_view([1, 2, 3]), 1)
    producer.activate_epoch(make_view([1, 2, 3], number=3, secondary_slots=np.array([1, 2, 4, 0, 0])), START_TIME)
    assert sorted(list_rows(seal_window(producer))) == [("1", [0, 1]), ("2", [2, 3]), ("3", [4, 5]), ("4", [4, 5])]


def test_large_raw_readings_are_split_between_frames(monkeypatch):
    monkeypatch.setattr(router, "TARGET_FRAME_BYTES", 100)
    leaf = Operator("raw", "custom", 1, tuple(f"sub-{index}" for index in range(6)))
    version = compile_version(make_pipeline(3, operators=(leaf,), outputs=(Output("raw"),)))
    [view] = make_views([version], [1], [make_ownership("grid", {(1,): range(6)})])
    frames = seal_window(TableProducer(view, 1), sources=range(5))
    assert [rows for _, rows in list_rows(frames)] == [[0, 1], [2], [3, 4], []]
    assert [len(frame.raw) // 16 for _, frame in frames] == [2, 1, 2, 0] and frames[-1][1].entries


def test_a_release_limit_holds_rows_back_from_sending_and_from_replay():
    producer = TableProducer(make_view([1, 1, 1]), 1)
    producer.router.set_release_limits(np.array([0, 1, 2]), START_NS, START_TIME)
    assert list_rows(seal_window(producer)) == [("1", [3, 4, 5])]
    replay = producer.activate_epoch(make_view([2, 2, 2], number=2), START_TIME + 1.1)
    assert list_rows(replay) == [("2", [3, 4, 5])]
    producer.router.discard_rows(np.array([1]))
    released = producer.router.set_release_limits(np.array([0, 1]), START_NS + 10**9, START_TIME + 1.2)
    assert list_rows(released) == [("2", [0]), ("1", [0])]
    assert producer.router.set_release_limits(np.array([2]), START_NS + 10**9, START_TIME + 2.0) == []
