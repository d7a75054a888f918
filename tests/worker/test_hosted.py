"""Operators that are not tabular, and the aggregates downstream of them."""

import pytest
from msgspec.structs import replace

from ridethrough.model.pipeline import Operator, Output
from ridethrough.operators import execution
from ridethrough.transport.messages import Attach, Partials, RecordFrame, Subscribe
from tests.client.producer.harness import ProducerPair
from tests.dataplane import DataPlane
from tests.epochs import RecordingLink
from tests.pipelines import make_pipeline


def make_custom_pipeline():
    leaves = [replace(leaf, kind="custom") for leaf in make_pipeline().operators[:2]]
    root = Operator("root", "aggregate", 10, inputs=("leaf-0", "leaf-1"))
    return make_pipeline(operators=(*leaves, root), outputs=(Output("root"),))


@pytest.fixture(autouse=True)
def install_kind(monkeypatch):
    monkeypatch.setattr(execution, "load_kind", lambda _: lambda window: None)


def seal_window(plane, slots):
    plane.assign_operators(slots, standby_slots=None)
    plane.send_readings(range(4), [1.0] * 4)
    plane.run_at(1)
    for sources, seconds in (([0], 1.1), ([0], 1.2), (None, 1.25)):
        plane.set_watermark(1, sources)
        plane.run_at(seconds)


@pytest.mark.parametrize(("incarnation", "expected"), [(1, [0, 1, 2, 3]), (3, [])])
def test_only_the_newest_partial_of_the_incarnation_that_the_epoch_names_counts(incarnation, expected):
    def withhold_partials(message):
        return withheld.append(message) if isinstance(message, Partials) else message

    withheld, plane = [], DataPlane(make_custom_pipeline(), 3, filter_message=withhold_partials)
    seal_window(plane, [0, 0, 1])
    assert {partial.sequence for message in withheld for partial in message.partials} == {1, 2}
    for message in [*withheld, *withheld[::-1]]:
        plane.workers["localhost:1"].handle_message(
            RecordingLink(), replace(message, incarnation=incarnation), plane.now
        )
    plane.run_at(1.3)
    assert (list(partial.summary.covered) if (partial := plane.get_root_partial()) else []) == expected


@pytest.mark.parametrize("pipeline", [make_custom_pipeline(), make_pipeline()])
def test_a_new_subscriber_gets_an_open_window_and_no_other_gets_it_again(pipeline):
    plane, link = DataPlane(pipeline, 1), RecordingLink()
    seal_window(plane, [0] * len(pipeline.operators))
    message_count = len(plane._subscriber.messages)
    for message in (Attach(77), Subscribe(1, "grid", ("root",))):
        plane.workers["localhost:0"].handle_message(link, message, plane.now)
    plane.run_at(1.3)
    [frame] = (message for message in link.messages if isinstance(message, Partials | RecordFrame))
    assert len(plane.decode_partials(frame)[0].summary.covered) == 4
    assert len(plane._subscriber.messages) == message_count


@pytest.mark.parametrize(("has_owner", "reason"), [(False, "silent"), (True, "cut_off")])
def test_the_sources_of_an_absent_input_are_silent_unless_they_have_an_owner(has_owner, reason):
    pair = ProducerPair(make_custom_pipeline())
    pair.assign_operators([0, 1, 0], standby_slots=None)
    for source in range(4 if has_owner else 2):
        pair.add_readings(0, source, {0: 1})
    pair.disconnect_worker(1)
    pair.seal_window(0)
    assert pair.wait_for_result(0).missing_reasons == {"sub-3": reason, "sub-2": reason}
