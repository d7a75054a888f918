import numpy as np

from ridethrough.transport.feed import encode_update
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
