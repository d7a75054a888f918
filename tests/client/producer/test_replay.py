"""The replay of raw readings that a worker has already acknowledged."""

import numpy as np
import pytest
from msgspec.structs import replace

from ridethrough.operators import execution
from ridethrough.transport.messages import Acknowledgement, RowFrame
from tests.dataplane import WINDOW, DataPlane
from tests.pipelines import make_pipeline


@pytest.mark.parametrize(
    ("has_failed", "is_acknowledged", "expected_count"), [(False, False, 1), (False, True, 5), (True, False, 5)]
)
def test_a_replay_waits_for_acknowledgements_unless_the_previous_worker_has_failed(
    has_failed, is_acknowledged, expected_count, monkeypatch
):
    def filter_message(message):
        return None if type(message) in dropped_types else message

    def list_sent_windows():
        return sorted({frame.window - WINDOW for frame in plane.list_delivered(RowFrame) if frame.raw})

    monkeypatch.setattr(execution, "load_kind", lambda _: lambda window: 1)
    pipeline, dropped_types = make_pipeline(deadline_ms=10_000), set()
    operators = (replace(pipeline.operators[0], kind="custom"), *pipeline.operators[1:])
    plane = DataPlane(replace(pipeline, operators=operators), 3, filter_message=filter_message)
    plane.assign_operators([0, 1, 1, 1])
    for seconds in range(1, 6):
        plane.send_readings(range(4), [1.0] * 4)
        plane.run_at(seconds)
        plane.set_watermark(seconds)
        plane.run_at(seconds + 0.01)
    plane.delivered.clear()
    dropped_types.update(() if is_acknowledged else [Acknowledgement])
    plane.assign_operators(
        [2, 1, 1, 1], incarnations=plane.record.epoch.incarnations * np.array([not has_failed, 1, 1])
    )
    for step in range(501, 506):
        plane.run_at(step / 100)
    assert list_sent_windows() == list(range(expected_count))
