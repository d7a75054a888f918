import contextlib
from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from ridethrough.client.subscriber.record_decoding import LatestFrames, RecordDecoder
from ridethrough.model.epoch.owners import Fence, Shard
from ridethrough.model.pipeline import Operator, Output
from ridethrough.model.window_schedule import WindowSchedule
from ridethrough.operators import table_format as wire
from ridethrough.transport.messages import Stage
from ridethrough.transport.messages.table_frames import RecordFrame
from ridethrough.transport.node import ProtocolError
from ridethrough.worker.dataflow.tables.compiler import OutputDestination
from tests.dataplane import make_row_frame
from tests.pipelines import make_pipeline
from tests.table_plane import (
    START_NS,
    START_TIME,
    TablePlane,
    TableProducer,
    compile_version,
    make_ownership,
    make_views,
)

VERSION = compile_version(make_pipeline())  # two leaves of two sources, the root and a classifier
OWNERS = {(1,): [0, 1], (2, 3): [2, 3]}
PLACEMENT = (1, 2, 0, 3), [make_ownership("grid", OWNERS)]
ROOT = OutputDestination("grid", "root")


def make_epoch(slots=(1, 2, 0, 3), owners=OWNERS, number=1, **fields):
    return make_views([VERSION], slots, [make_ownership("grid", owners)], number, **fields)


def create_frames(views, owner, sources, value=1.0, window_index=0):
    """Seal a window in which only `sources` have a reading."""
    start_ns, wall_time = START_NS + window_index * 10**9, START_TIME + window_index
    producer, sources = TableProducer(views[0], owner, wall_time), np.array(sources, int)
    producer.set_watermark(start_ns, producer.indices, wall_time)
    producer.reducer.add_readings(sources, np.full(len(sources), start_ns), np.full(len(sources), value), 0, wall_time)
    return producer.set_watermark(start_ns + 10**9, producer.indices, wall_time + 1)


def create_all_frames(views, **options):
    return create_frames(views, 1, [0, 1], **options) + create_frames(views, 2, [2, 3], **options)


def start_plane(views, **options):
    plane = TablePlane(views, **options)
    plane.set_time(1.0)
    return plane


def deliver_frames(plane, frames, seconds=1.0):
    plane.queue += frames
    plane.run_until(seconds)


def get_stage(plane):
    return plane.partials["grid", "root", 1, START_TIME][-1][1].stage


def test_a_complete_window_takes_one_fixed_width_record_per_edge_and_no_timer():
    plane = start_plane(views := make_epoch())
    deliver_frames(plane, create_all_frames(views))
    sizes = sorted(
        (str(address), len(frame.records)) for address, frame in plane.delivered if type(frame) is RecordFrame
    )
    assert sizes == [("0", 104), ("0", 104), ("3", 136), ("3", 136), (str(ROOT), 104)]  # only the classifier gets means
    assert plane.get_result().coverage == 1 and plane.next_time == np.inf


def test_pipelines_of_one_format_share_a_frame():
    versions = [compile_version(make_pipeline(name=name)) for name in ("grid", "other")]
    views = make_views(versions, [1, 1, 0, 0] * 2, [make_ownership(name, {(1,): range(4)}) for name, *_ in versions])
    plane = start_plane(views)
    deliver_frames(plane, [frame for view in views for frame in create_frames([view], 1, range(4))])
    assert [address for address, _ in plane.delivered].count("0") == 1
    assert plane.get_result().coverage == plane.get_result(pipeline="other").coverage == 1


def test_the_first_complete_copy_counts_and_an_incomplete_one_does_not_block_it():
    plane = start_plane(views := make_epoch())
    deliver_frames(plane, create_frames(views, 1, [0, 1]) + create_frames(views, 2, [2], value=10))
    assert get_stage(plane) == Stage.SETTLED  # replica 3 may still have source 3
    deliver_frames(plane, create_frames(views, 3, [2, 3], value=100))
    assert get_stage(plane) == Stage.COMPLETE and plane.get_result().metrics["value"].sum == 1 + 1 + 10 + 100


def test_silence_delays_no_result_once_every_owner_has_reported_it():
    plane = start_plane(views := make_epoch())
    deliver_frames(plane, create_frames(views, 1, [0]) + create_frames(views, 2, [2]) + create_frames(views, 3, [2]))
    assert get_stage(plane) == Stage.COMPLETE
    assert plane.get_result().missing_reasons == {"sub-3": "silent", "sub-1": "silent"}


def test_a_source_without_an_owner_causes_no_flush_but_is_awaited_once_it_has_one():
    plane = start_plane(views := make_epoch(owners={(1,): [0], (2,): [2, 3]}))
    deliver_frames(plane, create_frames(views, 1, [0]) + create_frames(views, 2, [2, 3]))
    assert get_stage(plane) == Stage.SETTLED and plane.next_time == np.inf
    assert plane.get_result().missing_reasons == {"sub-1": "silent"}
    origin = {"inherited_placement": views[0].record.epoch.placement, "inherited_digest": views[0].record.digest}
    plane.activate_epoch(granted := make_epoch(owners={(1,): [0], (2,): [2, 3], (4,): [1]}, number=2, **origin))
    deliver_frames(plane, create_frames(granted, 4, [1]))
    assert get_stage(plane) == Stage.COMPLETE and plane.get_result().coverage == 1
    plane.delivered.clear()
    deliver_frames(plane, create_frames(granted, 1, [0], window_index=1))
    assert len(plane.delivered) == 1


@pytest.mark.parametrize(("frame_epoch", "covered"), [(1, [2, 3]), (2, [0, 1, 2, 3])])
@pytest.mark.parametrize("slots", [(1, 2, 0, 3), (1, 1, 0, 3)])
def test_rows_count_only_from_an_owner_or_from_a_later_epoch(slots, frame_epoch, covered):
    plane = start_plane(make_epoch(slots))
    deliver_frames(plane, create_frames(make_epoch(slots, {(2,): range(4)}, frame_epoch), 2, range(4)), 1.8)
    assert list(plane.get_result().covered) == covered


def test_an_ownership_epoch_keeps_the_states_and_accepted_rows_survive_a_later_move():
    plane = start_plane(views := make_epoch())
    deliver_frames(plane, create_frames(views, 1, [0]))
    origin = {"inherited_placement": views[0].record.epoch.placement, "inherited_digest": views[0].record.digest}
    changed, frame_count = make_epoch(owners={(4,): range(4)}, number=2, **origin), len(plane.delivered)
    plane.activate_epoch(changed)
    plane.run_until(1.0)
    assert len(plane.delivered) == frame_count
    deliver_frames(plane, create_frames(views, 1, [1]) + create_frames(changed, 4, [2, 3]), 1.5)
    plane.activate_epoch(make_epoch((1, 2, 4, 3), {(4,): range(4)}, 3))
    plane.run_until(1.8)
    assert list(plane.get_result().covered) == list(plane.get_result(epoch=3).covered) == [0, 2, 3]


def test_a_record_counts_only_from_its_worker_and_only_if_it_is_newer():
    plane = start_plane(views := make_epoch(owners={(1,): [0], (2,): [1, 2, 3]}))
    deliver_frames(plane, create_frames(views, 1, [0]), 1.1)
    deliver_frames(plane, create_frames(views, 2, [1, 2, 3]), 1.1)
    early, late = (frame for address, frame in plane.delivered if address == "0" and frame.incarnation == 2)
    for frames, covered in [([late, early], [0, 1]), ([early, replace(late, incarnation=3)], [0])]:
        plane = start_plane(views)
        deliver_frames(plane, [("0", frame) for frame in frames], 1.8)
        assert list(plane.get_result().covered) == covered


def test_a_superseded_epoch_finishes_only_the_windows_that_had_started():
    plane = start_plane(views := make_epoch())
    plane.activate_epoch(make_epoch((1, 2, 4, 3), number=2))
    for index in (1, 2):
        plane.set_time(index + 1)
        deliver_frames(plane, create_all_frames(views, window_index=index), index + 1)
    assert sorted(key[2:] for key in plane.partials) == [(1, START_TIME + 1), (2, START_TIME + 1), (2, START_TIME + 2)]
    assert plane.workers["1"].list_addresses() == {"3", "4"}


def test_two_concurrent_epochs_each_deliver_from_the_same_rows():
    primary = make_epoch(number=3, secondary_slots=np.array([1, 2, 4, 3]))
    plane = TablePlane(make_epoch())
    plane.activate_epoch(primary)
    del plane.workers["0"]
    plane.set_time(4.0)
    deliver_frames(plane, create_all_frames(primary, window_index=3), 4.0)
    assert plane.get_result(epoch=2, window_index=3).coverage == 1 and plane.get_result(epoch=3, window_index=3) is None


def test_a_new_subscriber_gets_the_open_windows():
    plane = start_plane(views := make_epoch())
    deliver_frames(plane, create_all_frames(views))
    plane.partials.clear()
    deliver_frames(plane, [item[:2] for item in plane.workers["0"].list_output_frames(ROOT, plane.now)])
    assert plane.get_result().coverage == 1


def test_trickling_inputs_cause_few_records_and_the_last_is_on_time():
    version = compile_version(make_pipeline(leaf_count=1, leaf_size=200))
    views = make_views([version], [1, 0, 0], [make_ownership("grid", {(index + 1,): [index] for index in range(200)})])
    plane = start_plane(views)
    for index in range(0, 150, 2):
        deliver_frames(plane, create_frames(views, index + 1, [index]), 1 + (index + 2) / 200)
    plane.run_until(1.9)
    assert len(plane.get_result().covered) == 75
    assert [address for address, _ in plane.delivered].count("0") <= 6


@pytest.mark.parametrize("seed", range(3))
def test_spread_inputs_cause_at_most_three_records_on_any_edge_of_a_deep_tree(seed):
    """A binary tree of 32 leaves, with one worker for each operator and one owner for each source. One never sends."""
    pipeline = make_pipeline(32, 4, window_ms=100, deadline_ms=250, outputs=(Output("root"),))
    operators = list(pipeline.operators[:32])
    for index in range(31):
        inputs = tuple(operator.name for operator in operators[2 * index : 2 * index + 2])
        operators.append(Operator("root" if index == 30 else f"inner-{index}", "aggregate", 1, inputs=inputs))
    ownership = make_ownership("grid", {(source + 1,): [source] for source in range(128)})
    version = compile_version(replace(pipeline, operators=tuple(operators)))
    plane = TablePlane(make_views([version], range(63), [ownership], worker_count=63))
    for step, source in enumerate(np.random.default_rng(seed).permutation(127).tolist()):
        frame = replace(make_row_frame(version[1], START_TIME * 10, [source], [1.0]), owner=source + 1, epoch=1)
        deliver_frames(plane, [(str(source // 4), frame)], 0.1 + (step + 1) * 0.0013)
    plane.run_until(0.325)
    counts = Counter(frame.incarnation for _, frame in plane.delivered if type(frame) is RecordFrame)
    assert len(plane.get_result().covered) == 127 and max(counts.values()) <= 3


def test_a_subscriber_decodes_only_the_latest_of_a_window_s_waiting_records():
    plane, frames = start_plane(views := make_epoch()), LatestFrames()
    deliver_frames(plane, create_frames(views, 1, [0, 1]), 1.2)
    deliver_frames(plane, create_frames(views, 2, [2, 3]), 1.2)
    early, late = (frame for address, frame in plane.delivered if address == ROOT)
    for frame in (early, late, early, later := replace(early, window=early.window + 1)):
        frames.add_frame(frame)
    assert frames.take_frames() == [late, later] and frames.take_frames() == []


def test_frames_of_a_due_window_cause_no_work():
    plane = start_plane(views := make_epoch())
    plane.set_time(2.0)
    deliver_frames(plane, create_all_frames(views), 3.0)
    assert len(plane.delivered) == 2 and plane.workers["1"].due_frame_count == 1


def test_above_the_memory_limit_the_latest_windows_are_dropped_and_the_worker_recovers():
    plane = start_plane(views := make_epoch(), max_state_bytes=2500)
    for index in (5, 4, 3, 2, 1, 0):
        for frame in create_all_frames(views, window_index=index):
            plane.deliver_frame(*frame)
    plane.run_until(1.0)
    assert plane.get_result().coverage == 1 and plane.get_result(window_index=5) is None
    evicted_count = plane.workers["1"].evicted_window_count
    for index in range(6, 20):
        plane.set_time(index + 1)
        deliver_frames(plane, create_all_frames(views, window_index=index), index + 1)
        assert plane.get_result(window_index=index).coverage == 1
    assert plane.workers["1"].evicted_window_count == evicted_count > 0


def replace_word(data, index, value):
    words = np.frombuffer(data, np.int64).copy()
    words[index] = np.array(value).view(np.int64)
    return words.tobytes()


@pytest.mark.parametrize(
    "change",
    [
        lambda frame: {"rows": frame.rows[:-8]},
        lambda frame: {"rows": frame.rows + b"x"},
        lambda frame: {"rows": replace_word(frame.rows, 7, 4)},
        lambda frame: {"rows": replace_word(frame.rows, 7, -1)},
        lambda frame: {"rows": replace_word(frame.rows, 7, 1 | wire.ROW_HAS_RAW)},
        lambda frame: {"rows": replace_word(frame.rows, 8, 0.0)},
        lambda frame: {"rows": replace_word(frame.rows, 8, 1.5)},
        lambda frame: {"rows": replace_word(frame.rows, 9, np.nan)},
        lambda frame: {"rows": replace_word(frame.rows, 12, -1.0)},
        lambda frame: {"entries": np.array([wire.SILENT << 56 | 5 << 32]).tobytes()},
        lambda frame: {"entries": np.array([wire.COVERED << 56 | 1 << 32]).tobytes()},
        lambda frame: {"raw": bytes(16)},
        lambda frame: {"rows": replace_word(frame.rows, 7, 1 | wire.ROW_HAS_RAW), "raw": np.full(2, np.nan).tobytes()},
    ],
)
def test_a_malformed_row_frame_is_refused_whole(change):
    plane = start_plane(views := make_epoch())
    [(address, frame)] = create_frames(views, 1, [0, 1], value=7)
    with pytest.raises(ProtocolError):
        plane.deliver_frame(address, replace(frame, **change(frame)))
    deliver_frames(plane, create_all_frames(views))
    assert plane.get_result().metrics["value"].sum == 4


def test_corrupted_frames_raise_only_protocol_errors_and_touch_no_other_window():
    plane, generator = start_plane(views := make_epoch((1, 1, 0, 0))), np.random.default_rng(1)
    deliver_frames(plane, create_frames(views, 1, [0]) + create_frames(views, 2, [2, 3]))
    samples, decoder = list(plane.delivered), RecordDecoder(views[0].record, views[0].deployment)
    values = [-1, 0, 1, 2, 5, 1 << 31, 1 << 62, -(1 << 63), wire.ABSENT << 56 | 1 << 32 | 3, 255 << 48, np.inf, 1e300]
    plane, refused_count = start_plane(views), 0
    for index in range(3000):
        address, frame = samples[generator.integers(len(samples))]
        name = "records" if type(frame) is RecordFrame else "entries" if frame.entries and index % 2 else "rows"
        data = replace_word(getattr(frame, name), 1, index + 1) if name == "records" else getattr(frame, name)
        data = replace_word(data, generator.integers(len(data) // 8), values[generator.integers(len(values))])
        data = data[: generator.integers(len(data))] if index % 7 == 0 else data
        refused_count += 1
        with contextlib.suppress(ProtocolError):
            if address == ROOT:
                decoder.decode_records(data)
            else:
                plane.deliver_frame(address, replace(frame, window=START_TIME + 1 + index % 100, **{name: data}))
            refused_count -= 1
        plane.collect_emissions()
    plane.queue.clear()
    deliver_frames(plane, create_all_frames(views))
    assert 500 < refused_count < 2500 and plane.get_result().metrics["value"].sum == 4


def test_a_delayed_frame_of_an_earlier_epoch_cannot_cover_a_fenced_window():
    ownership = replace(make_ownership("grid", OWNERS), fences=(Fence(BitMap([1, 3]), 0, START_NS + 1),))
    plane = start_plane(views := make_views([VERSION], (1, 2, 0, 3), [ownership], number=2))
    deliver_frames(plane, create_frames(make_epoch(), 1, [0, 1]) + create_frames(views, 2, [2, 3]))
    plane.activate_epoch(make_epoch(number=3))  # the fence has expired, but the row stays incomplete
    plane.run_until(1.0)
    for epoch in (2, 3):
        assert plane.get_result(epoch=epoch).missing_reasons == {"sub-1": "incomplete"}


def test_either_owner_of_a_shard_counts_and_does_not_wait_for_the_other():
    ownership = replace(make_ownership("grid", {(): range(4)}), shards=(Shard(BitMap(range(4)), (1, 2), 1),))
    for owner in (1, 2):
        plane = start_plane(views := make_views([VERSION], (1, 2, 0, 3), [ownership]))
        deliver_frames(plane, create_frames(views, owner, [0, 1, 2]))
        assert get_stage(plane) == Stage.COMPLETE and list(plane.get_result().covered) == [0, 1, 2]


def test_a_fence_names_the_latest_window_with_a_row_from_an_owner():
    plane = start_plane(views := make_epoch((1, 1, 0, 3)))
    foreign = create_frames(make_epoch((1, 1, 0, 3), {(1,): [3]}), 1, [3])
    deliver_frames(plane, create_frames(views, 1, [0, 1]) + create_frames(views, 1, [1], window_index=1) + foreign)
    fences = plane.workers["1"].describe_fences(VERSION[1].schema_digest, BitMap(range(4)))
    assert fences == (Fence(BitMap([1]), START_NS + 2 * 10**9), Fence(BitMap([0]), START_NS + 10**9))
    assert plane.workers["1"].describe_fences(b"unknown", BitMap([0])) is None


def test_extreme_moments_of_a_sender_never_make_an_honest_worker_s_record_invalid():
    plane = start_plane(views := make_epoch())
    for address, frame in create_all_frames(views):
        rows = np.frombuffer(frame.rows).reshape(2, 7).copy()
        rows[:, 1:] = np.array([[2.0**53, 1, -1, 1, 1, 1], [2.0**53, 1, 1, 1, 1, -1]])
        rows[:, 2:] *= wire.MAX_MOMENT
        plane.queue.append((address, replace(frame, rows=rows.tobytes())))
    plane.run_until(1.0)
    assert plane.get_result().metrics["value"].sum == wire.MAX_MOMENT


def test_records_with_many_source_means_are_divided_among_frames():
    version = compile_version(make_pipeline(3, 30_000))
    plane = start_plane(make_views([version], [1, 1, 1, 1, 0], [make_ownership("grid", {(1,): range(90_000)})]))
    deliver_frames(plane, [("1", make_row_frame(version[1], START_TIME, range(90_000), np.ones(90_000)))])
    assert [len(frame.records) // 480_000 for address, frame in plane.delivered if address == "0"] == [2, 1]
    assert [len(item.partial.summary.source_means) for _, item in plane.host_inputs] == [480_000] * 3


def test_a_long_deadline_keeps_complete_windows_whose_largest_states_would_exceed_the_memory_limit():
    version = compile_version(make_pipeline(2, 20_000, deadline_ms=60_000))
    views = make_views([version], [1, 2, 0, 3], [make_ownership("grid", {(1,): range(40_000)})])
    plane = start_plane(views)
    plane.workers["0"]._max_state_bytes = 1 << 20
    for index in range(20):
        frame = make_row_frame(version[1], START_TIME + index, range(40_000), np.ones(40_000))
        deliver_frames(plane, [("1", frame), ("2", frame)], index + 1)
    assert len(plane.partials) == 20 and not plane.workers["0"].evicted_window_count


def test_levels_within_one_worker_do_not_delay_a_result_that_lacks_a_failed_input():
    pipeline = make_pipeline(window_ms=100, deadline_ms=250, outputs=(Output("root"),))
    inputs = {"district": ("leaf-0", "leaf-1"), "area": ("district",), "root": ("area",)}
    upper = (Operator(name, "aggregate", 1, inputs=children) for name, children in inputs.items())
    version = compile_version(replace(pipeline, operators=(*pipeline.operators[:2], *upper)))
    plane = TablePlane(make_views([version], [1, 2, 0, 0, 0], [make_ownership("grid", {(1,): range(4)})]))
    deliver_frames(plane, [("1", replace(make_row_frame(version[1], START_TIME * 10, [0, 1], [1, 1]), epoch=1))], 0.1)
    plane.run_until(0.1 + WindowSchedule.from_graph(version[1]).list_flush_offsets(height=2)[0] + 0.001)
    assert list(plane.get_result().covered) == [0, 1]


def test_a_draining_epoch_stops_waiting_for_a_removed_worker():
    plane = start_plane(views := make_epoch())
    del plane.workers["2"]
    deliver_frames(plane, create_all_frames(views))
    assert plane.get_result() is None
    plane.activate_epoch(make_epoch((1, 4, 0, 3), number=2, incarnations=[1, 2, 0, 4, 5, 6, 7, 8]))
    plane.run_until(1.0)
    deliver_frames(plane, create_all_frames(views, window_index=1))  # that window had started
    assert [list(plane.get_result(window_index=index).covered) for index in (0, 1)] == [[0, 1]] * 2


def test_an_input_that_misses_a_flush_delays_no_later_window_until_it_arrives_again():
    plane = start_plane(views := make_views([compile_version(replace(make_pipeline(), deadline_ms=3000))], *PLACEMENT))
    worker = plane.workers.pop("2")
    deliver_frames(plane, create_all_frames(views))
    assert plane.get_result() is None
    plane.run_until(2.0)
    deliver_frames(plane, create_all_frames(views, window_index=1), 2.0)
    assert [list(plane.get_result(window_index=index).covered) for index in (0, 1)] == [[0, 1]] * 2
    plane.workers["2"] = worker
    deliver_frames(plane, create_frames(views, 2, [2, 3], window_index=1), 2.0)
    assert plane.get_result(window_index=1).coverage == 1
    plane.run_until(3.0)
    deliver_frames(plane, create_frames(views, 1, [0, 1], window_index=2), 3.0)
    assert plane.get_result(window_index=2) is None


@pytest.mark.parametrize(
    ("surviving_pipelines", "round_trip", "commit_times", "is_replayed"),
    [
        (("grid",), 0.02, [1.7], False),
        (("grid",), 0.02, [1.6, 1.7], False),
        (("grid",), 0.02, [1.5, 1.6, 1.7], True),  # the first epoch no longer drains
        (("grid",), 0.02, [1.5], True),
        (("grid",), 0.001, [1.7], True),
        ((), 0.02, [1.7], True),
    ],
)
def test_a_commit_leaves_a_window_near_its_release_to_a_surviving_epoch(
    surviving_pipelines, round_trip, commit_times, is_replayed
):
    plane = start_plane(views := make_epoch())
    for worker in plane.workers.values():
        worker.set_round_trip(round_trip)
    deliver_frames(plane, create_all_frames(views))
    for number, seconds in enumerate(commit_times, 2):
        plane.set_time(seconds)
        fields = {"surviving_pipelines": surviving_pipelines, "created_ms": round(1000 * plane.now.wall)}
        plane.activate_epoch(views := make_epoch(number=number, **fields))
    deliver_frames(plane, create_all_frames(views, window_index=1), 1.8)
    results = [plane.get_result(epoch=number, window_index=index) for index in (0, 1)]
    assert [result is not None for result in results] == [is_replayed, True]
