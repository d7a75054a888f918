"""Epochs that recompute hundreds of open windows."""

from msgspec.structs import replace

from tests.dataplane import WINDOW, DataPlane, make_row_frame
from tests.epochs import RecordingLink
from tests.pipelines import make_pipeline

WINDOW_COUNT = 600  # two seconds of paced work


def run_until(plane, end_seconds):
    while plane.now.monotonic < end_seconds:
        plane.run_at(plane.now.monotonic + 0.0101)


def send_window(plane, window):
    [graph], [worker] = plane.record.graphs.values(), plane.workers.values()
    worker.handle_message(RecordingLink(), make_row_frame(graph, WINDOW + window, [0], [1.0]), plane.now)


def create_plane(deadline_seconds):
    """Return a worker that has received the last `WINDOW_COUNT` windows."""
    pipeline = make_pipeline()
    operators, outputs = pipeline.operators[:-1], pipeline.outputs[:1]
    plane = DataPlane(
        replace(pipeline, deadline_ms=deadline_seconds * 1000, operators=operators, outputs=outputs), 1, 0
    )
    plane.assign_operators([0] * 3)
    for window in range(-WINDOW_COUNT, 0):
        send_window(plane, window)
    run_until(plane, 2.5)
    return plane


def list_computed_windows(plane):
    partials = [item for item in plane._subscriber.messages if getattr(item, "epoch", 0) == plane.record.epoch.number]
    return {item.window - WINDOW for item in partials if plane.decode_partials(item)[0].summary.covered}


def test_the_recomputations_of_replaced_epochs_do_not_delay_those_of_the_last():
    plane = create_plane(3600)
    for _ in range(8):
        plane.assign_operators([0] * 3)
    run_until(plane, 5.0)
    assert list_computed_windows(plane) == set(range(-WINDOW_COUNT, 0))


def test_a_new_epoch_recomputes_old_windows_at_a_limited_rate_and_the_newest_first():
    plane = create_plane(3600)
    plane.assign_operators([0] * 3)
    run_until(plane, 3.0)
    windows = list_computed_windows(plane)
    assert 100 < len(windows) < 200 and windows == set(range(-len(windows), 0))


def test_a_window_near_its_deadline_is_recomputed_in_time():
    plane = create_plane(WINDOW_COUNT + 2)
    plane.assign_operators([0] * 3)
    run_until(plane, 2.9)
    assert -WINDOW_COUNT in list_computed_windows(plane)


def test_a_frame_for_a_window_that_awaits_its_recomputation_joins_the_retained_rows():
    plane = create_plane(3600)
    plane.assign_operators([0] * 3)
    [graph], [worker] = plane.record.graphs.values(), plane.workers.values()
    worker.handle_message(RecordingLink(), make_row_frame(graph, WINDOW - 500, [1, 2, 3], [1.0] * 3), plane.now)
    plane.run_at(plane.now.monotonic)
    assert list(plane.get_root_partial().summary.covered) == [0, 1, 2, 3]
