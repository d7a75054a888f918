import numpy as np

from ridethrough.transport.feed import encode_update
from ridethrough.worker.assignment import limit_draining
from tests.dataplane import DataPlane
from tests.epochs import RecordingLink, replace_epoch_fields, reverse_sources
from tests.pipelines import make_pipeline


def test_a_draining_epoch_does_not_wait_for_an_update_that_lacks_its_readings():
    plane, slots = DataPlane(make_pipeline(), 3), [0, 1, 2, 2]
    plane.assign_operators(slots)
    plane.send_readings(range(4), [1.0] * 4)
    plane.run_at(0.9)
    fields = {"number": plane.record.epoch.number + 1, "operator_slots": np.array(slots, np.int32)}
    update = encode_update(replace_epoch_fields(reverse_sources(plane.state).record, **fields), None)
    for worker in plane.workers.values():
        worker.handle_message(RecordingLink(), update, plane.now)
    plane.run_at(1)
    plane.set_watermark(1)
    plane.run_at(1.01)
    assert len(plane.get_root_partial().summary.covered) == 4


def test_a_group_that_loses_a_leaf_does_not_replace_its_partial_with_a_smaller_one():
    plane = DataPlane(make_pipeline(), 2)
    plane.assign_operators([0, 0, 1, 1])
    plane.send_readings(range(4), [1.0] * 4)
    plane.run_at(1)
    plane.set_watermark(1, sources=[0, 2, 3])
    plane.run_at(1.1)
    (assignment,) = next(iter(plane.workers.values()))._dataflow._assignments.values()
    limit_draining([], [assignment], capacity=0)
    assert list(assignment.leaf_groups.members.values()) == [[0]]
    plane.set_watermark(1, sources=[1])
    for seconds in (1.2, 1.3, 1.4):
        plane.run_at(seconds)
    assert list(plane.get_root_partial().summary.covered) == [0, 2, 3]
