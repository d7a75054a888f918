import numpy as np
import pytest
from msgspec.structs import replace

from ridethrough.model.epoch import UNASSIGNED
from ridethrough.transport.messages import Partials, Pong, Subscribe
from tests.dataplane import DataPlane
from tests.pipelines import make_pipeline

OUTPUTS = ("root", "classifier")


def remove_extra_outputs(message):
    """Makes the workers behave as in a release that lacks `Subscribe.extra_outputs`."""
    if isinstance(message, Subscribe):
        return replace(message, extra_outputs=(), renewed_outputs=None)
    return replace(message, accepts_extra_outputs=False) if isinstance(message, Pong) else message


def start_subscriber(outputs=OUTPUTS, **options):
    plane = DataPlane(make_pipeline(), 3, **options)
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


def list_results(subscription):
    return [(result.output, result.coverage) for result in subscription.results]


def test_subscriptions_share_one_link_to_the_publisher_and_one_to_its_fallback():
    plane, subscriber, subscriptions = start_subscriber((*OUTPUTS, "root"))
    assign_outputs(plane, 1, fallback_slot=2)
    send_window(plane)
    assert plane.list_connected_slots(subscriber) == [1, 2]
    assert list(map(list_results, subscriptions)) == [[("root", 1)], [("classifier", 1)], [("root", 1)]]


def test_a_worker_of_an_earlier_release_gets_one_link_for_each_output():
    plane, subscriber, subscriptions = start_subscriber(filter_message=remove_extra_outputs)
    assign_outputs(plane, 1, fallback_slot=2)
    send_window(plane)
    assert plane.list_connected_slots(subscriber) == [1, 1, 2, 2]
    assert list(map(list_results, subscriptions)) == [[("root", 1)], [("classifier", 1)]]
    assign_outputs(plane, 0)
    plane.run_at(3.4)
    assert plane.list_connected_slots(subscriber) == [0, 0]


@pytest.mark.parametrize("options", [{}, {"filter_message": remove_extra_outputs}])
@pytest.mark.parametrize("first_output", OUTPUTS)
@pytest.mark.parametrize("second_output", OUTPUTS)
def test_a_later_subscription_receives_the_open_window_and_the_first_no_duplicate(options, first_output, second_output):
    plane, subscriber, [first] = start_subscriber([first_output], **options)
    assign_outputs(plane, 1)
    send_window(plane)
    second = subscriber.add_subscription(second_output)
    plane.run_at(1.4)
    assert (list_results(first), list_results(second)) == ([(first_output, 1)], [(second_output, 1)])


@pytest.mark.parametrize("options", [{}, {"filter_message": remove_extra_outputs}])
@pytest.mark.parametrize("outputs", [OUTPUTS, OUTPUTS[::-1]])
def test_a_subscription_continues_after_another_is_removed(options, outputs):
    plane, subscriber, [removed, remaining] = start_subscriber(outputs, **options)
    assign_outputs(plane, 1)
    subscriber.remove_subscription(removed)
    send_window(plane)
    assert (list_results(removed), list_results(remaining)) == ([], [(remaining.output, 1)])
    assert plane.list_connected_slots(subscriber) == [1]


def test_a_later_subscription_makes_the_worker_resend_only_its_own_output():
    plane, subscriber, _ = start_subscriber()
    assign_outputs(plane, 1)
    send_window(plane)
    plane.delivered.clear()
    subscriber.add_subscription("root")
    plane.run_at(1.4)
    assert [message.partials[0].operator for message in plane.list_delivered(Partials)] == [2]


@pytest.mark.parametrize("options", [{}, {"filter_message": remove_extra_outputs}])
@pytest.mark.parametrize("slot", [1, 2])
def test_an_output_is_added_to_the_link_of_the_worker_to_which_it_moves(options, slot):
    plane, _, subscriptions = start_subscriber(**options)
    plane.assign_operators([0, 0, 1, 2])
    plane.run_at(0)
    assert [message.extra_outputs for message in plane.list_delivered(Subscribe)] == [(), ()]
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
    assert plane.list_connected_slots(subscriber) == [1, 2]
    assign_outputs(plane, UNASSIGNED)
    plane.run_at(10)
    assert plane.list_connected_slots(subscriber) == []
