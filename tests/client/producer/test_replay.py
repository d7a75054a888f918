"""The replay of raw readings that a running worker has or is receiving."""

import numpy as np
import pytest
from msgspec.structs import replace

from ridethrough.client.producer import outbox
from ridethrough.operators import execution
from ridethrough.transport.messages import Acknowledgement, Envelope, RowFrame
from tests.dataplane import WINDOW, DataPlane
from tests.pipelines import make_pipeline


def send_windows(plane, count):
    for seconds in range(1, count + 1):
        plane.send_readings(range(4), [1.0] * 4)
        plane.run_at(seconds)
        plane.set_watermark(seconds)
        plane.run_at(seconds + 0.01)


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
    send_windows(plane, 5)
    plane.delivered.clear()
    dropped_types.update(() if is_acknowledged else [Acknowledgement])
    plane.assign_operators(
        [2, 1, 1, 1], incarnations=plane.record.epoch.incarnations * np.array([not has_failed, 1, 1])
    )
    for step in range(501, 506):
        plane.run_at(step / 100)
    assert list_sent_windows() == list(range(expected_count))


def start_raw_leaves(monkeypatch, dropped_types):
    """Both leaves need raw readings, and run in slot 0. Return after three windows have been sent."""
    monkeypatch.setattr(execution, "load_kind", lambda _: lambda window: 1)
    pipeline = make_pipeline(deadline_ms=10_000)
    operators = (*(replace(leaf, kind="custom") for leaf in pipeline.operators[:2]), *pipeline.operators[2:])
    plane = DataPlane(
        replace(pipeline, operators=operators),
        4,
        filter_message=lambda item: None if type(item) in dropped_types else item,
    )
    plane.assign_operators([0, 0, 1, 1])
    send_windows(plane, 3)
    return plane


def list_replayed_windows(plane, leaf_slots, seconds):
    plane.delivered.clear()
    plane.assign_operators([*leaf_slots, 1, 1])
    plane.run_at(seconds)
    return [frame.window - WINDOW for frame in plane.list_delivered(RowFrame) if frame.raw]


def test_the_replays_to_all_new_workers_share_one_limit(monkeypatch):
    monkeypatch.setattr(outbox, "MAX_OPTIONAL_BYTES", 1)
    plane = start_raw_leaves(monkeypatch, dropped_types := set())
    dropped_types.add(Acknowledgement)
    assert list_replayed_windows(plane, [2, 3], 3.02) == [0]


@pytest.mark.parametrize(("seconds", "has_outage"), [(4.01, False), (4.5, True)])
def test_a_window_in_transit_is_replayed_at_once_only_if_its_link_has_an_outage(seconds, has_outage, monkeypatch):
    plane = start_raw_leaves(monkeypatch, dropped_types := set())
    plane.send_readings(range(4), [1.0] * 4)
    plane.run_at(3.9)
    dropped_types.update([Acknowledgement, Envelope])
    plane.run_at(4)
    plane.set_watermark(4)
    for time in (4.01, seconds):
        plane.run_at(time)
    assert (3 in list_replayed_windows(plane, [2, 2], seconds + 0.001)) == has_outage
