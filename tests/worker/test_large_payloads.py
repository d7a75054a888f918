from ridethrough.model.encoding import ENCODER
from ridethrough.model.pipeline import Operator, Output
from ridethrough.operators import execution
from ridethrough.transport.framing import MAX_FRAME_BYTES
from ridethrough.transport.messages import Partials
from tests.dataplane import DataPlane
from tests.pipelines import make_pipeline

LEAF_COUNT = 72


def test_payloads_that_together_exceed_the_frame_limit_are_sent_in_several_frames(monkeypatch):
    monkeypatch.setattr(execution, "load_kind", lambda _: lambda window: "x" * 1_000_000)
    leaves = [Operator(f"leaf-{index}", "large", 1, sources=(f"sub-{index}",)) for index in range(LEAF_COUNT)]
    root = Operator("root", "aggregate", 1, inputs=tuple(leaf.name for leaf in leaves))
    plane = DataPlane(make_pipeline(LEAF_COUNT, 1, operators=(*leaves, root), outputs=(Output("root", 1),)), 2)
    plane.assign_operators([0] * LEAF_COUNT + [1], standby_slots=None)
    plane.run_at(0)
    plane.send_readings(range(LEAF_COUNT), [1.0] * LEAF_COUNT)
    plane.run_at(1)
    plane.set_watermark(1)
    for seconds in (1.0, 1.1, 1.2):
        plane.run_at(seconds)
    sizes = [len(ENCODER.encode(message)) for message in plane.list_delivered(Partials)]
    assert sum(sizes) > MAX_FRAME_BYTES and max(sizes) < 2 * execution.MAX_PAYLOAD_BYTES
    assert len(plane.get_root_partial().summary.covered) == LEAF_COUNT
