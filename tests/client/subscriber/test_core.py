import numpy as np
import pytest
from msgspec.structs import replace

from ridethrough.model.epoch import UNASSIGNED
from ridethrough.transport.messages import ACTIVATION_PERIOD, Partials, RecordFrame, Subscribe
from tests.dataplane import ROOT_SUBSCRIBER, DataPlane
from tests.pipelines import make_pipeline

OUTPUTS = ("root", "classifier")


def start_subscriber(outputs=OUTPUTS):
    plane = DataPlane(make_pipeline(), 3)
    subscriber = plane.add_subscriber()
    return plane, subscriber, [subscriber.add_subscription(output) for output in outputs]


def assign_outputs(plane, slot, fallback_slot=UNASSIGNED):
    fallback_slots = np.array([UNASSIGNED, UNASSIGNED, fallback_slot, fallback_slot], np.int32)
    plane.assign_operators([0, 0, slot, slot], fallback_slots=fallback_slots, relay_slots=np.zeros(0, np.int32))
    plane.run_at(plane.now.monotonic)


def send_window(plane):
    plane.send_readings(range(4), [1.0] * 4)
    plane.run_at(1)
    plane.set_watermark(1)
    for seconds in (1.1, 1.3):  # a classifier emits after the root
        plane.run_at(seconds)


def list_subscribed_slots(plane):
    tables = [worker._dataflow._subscribers for worker in plane.workers.values()]
    subscribers = [{item for name in OUTPUTS for item in table.list_subscribers("grid", name)} for table in tables]
    return [slot for slot, items in enumerate(subscribers) if items - {ROOT_SUBSCRIBER}]


def list_results(subscription):
    return [(result.output, result.coverage) for result in subscription.results]


def test_subscriptions_share_one_link_to_the_publisher_and_one_to_its_fallback():
    plane, subscriber, subscriptions = start_subscriber((*OUTPUTS, "root"))
    assign_outputs(plane, 1, fallback_slot=2)
    send_window(plane)
    assert (list_subscribed_slots(plane), plane.list_connected_slots(subscriber)) == ([1, 2], [0, 1, 2])  # 0 forwards
    assert list(map(list_results, subscriptions)) == [[("root", 1)], [("classifier", 1)], [("root", 1)]]


@pytest.mark.parametrize("first_output", OUTPUTS)
@pytest.mark.parametrize("second_output", OUTPUTS)
def test_a_later_subscription_receives_the_open_window_and_the_first_no_duplicate(first_output, second_output):
    plane, subscriber, [first] = start_subscriber([first_output])
    assign_outputs(plane, 1)
    send_window(plane)
    second = subscriber.add_subscription(second_output)
    plane.run_at(1.4)
    assert (list_results(first), list_results(second)) == ([(first_output, 1)], [(second_output, 1)])


@pytest.mark.parametrize("outputs", [OUTPUTS, OUTPUTS[::-1]])
def test_a_subscription_continues_after_another_is_removed(outputs):
    plane, subscriber, [removed, remaining] = start_subscriber(outputs)
    assign_outputs(plane, 1)
    subscriber.remove_subscription(removed)
    send_window(plane)
    assert (list_results(removed), list_results(remaining)) == ([], [(remaining.output, 1)])
    assert list_subscribed_slots(plane) == [1]


def test_a_later_subscription_makes_the_worker_resend_only_its_own_output():
    plane, subscriber, _ = start_subscriber()
    assign_outputs(plane, 1)
    send_window(plane)
    plane.delivered.clear()
    subscriber.add_subscription("root")
    plane.run_at(1.4)
    assert [plane.decode_partials(frame)[0].operator for frame in plane.list_delivered(RecordFrame)] == [2]
    assert not plane.list_delivered(Partials)


@pytest.mark.parametrize("slot", [1, 2])
def test_an_output_is_added_to_the_link_of_the_worker_to_which_it_moves(slot):
    plane, _, subscriptions = start_subscriber()
    plane.assign_operators([0, 0, 1, 2])
    plane.run_at(0)
    assert [message.outputs for message in plane.list_delivered(Subscribe)] == [("root",), ("classifier",)]
    plane.assign_operators([1, 2, slot, slot])  # the leaves move too, so the previous epoch has no readings
    send_window(plane)
    assert list(map(list_results, subscriptions)) == [[("root", 1)], [("classifier", 1)]]


def test_an_unknown_output_fails_only_its_own_subscription():
    plane, subscriber, [unknown, root] = start_subscriber(["absent", "root"])
    assign_outputs(plane, 1)
    send_window(plane)
    assert "no output 'absent'" in str(unknown.error)
    assert (root.error, subscriber.follower.error, list_results(root)) == (None, None, [("root", 1)])


def test_a_subscriber_closes_its_spare_link_when_its_output_is_shed():
    plane, subscriber, _ = start_subscriber(["root"])
    assign_outputs(plane, 1, fallback_slot=2)
    plane.run_at(5)
    assert list_subscribed_slots(plane) == [1, 2]
    assign_outputs(plane, UNASSIGNED)
    for seconds in (10, 10 + ACTIVATION_PERIOD):
        plane.run_at(seconds)
    assert plane.list_connected_slots(subscriber) == []


def test_only_the_publishers_well_formed_record_becomes_a_result():
    plane, subscriber, [subscription] = start_subscriber(["root"])
    assign_outputs(plane, 1, fallback_slot=2)
    handle_message, held = subscriber.handle_message, []
    subscriber.handle_message = lambda link, message, now: (
        held.append((link, message)) if type(message) is RecordFrame else handle_message(link, message, now)
    )
    send_window(plane)
    (link, frame), epoch = held[-1], plane.record.epoch
    other_link = subscriber._endpoint.get_direct_link(epoch.get_address(2))
    forgeries = [
        (other_link, frame),
        (other_link, replace(frame, incarnation=epoch.incarnations.item(2))),
        *((link, replace(frame, records=frame.records[:size])) for size in (0, 7, len(frame.records) - 1)),
    ]
    for sender, message in [*forgeries, (link, frame)]:
        assert not subscription.results
        handle_message(sender, message, plane.now)
        subscriber.advance(plane.now)
    assert list_results(subscription) == [("root", 1)]
