"""Epochs that recompute hundreds of open windows."""

from msgspec.structs import replace

from tests.dataplane import WINDOW, DataPlane, make_batch
from tests.epochs import RecordingLink
from tests.pipelines import make_pipeline

WINDOW_COUNT = 600  # two seconds of paced work


def run_until(plane, end_seconds):
    while plane.now.monotonic < end_seconds:
        plane.run_at(plane.now.monotonic + 0.0101)


def send_window(plane, window):
    [graph], [worker] = plane.record.graphs.values(), plane.workers.values()
    worker.handle_message(RecordingLink(), make_batch(graph, WINDOW + window, [0], [1.0]), plane.now)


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
    return {item.window - WINDOW for item in partials if item.partials[0].summary.covered}


def test_the_recomputations_of_replaced_epochs_do_not_delay_those_of_the_last():
    plane = create_plane(3600)
    for _ in range(8):
        plane.assign_operators([0] * 3)
    run_until(plane, 5.0)
    assert list_computed_windows(plane) == set(range(-WINDOW_COUNT, 0))
