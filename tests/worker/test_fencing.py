"""Partials that are repeated, reordered or from the wrong worker, at a worker and at a subscriber."""

import pytest
from msgspec.structs import replace

from ridethrough.transport.delivery.envelope import create_envelope
from ridethrough.transport.messages import Partials, RecordFrame
from tests.dataplane import DataPlane
from tests.epochs import PlainKeychain, RecordingLink
from tests.pipelines import make_pipeline

LEAF_WORKER, ROOT_WORKER, IDLE_WORKER, SUBSCRIBER = 1, 2, 3, 5  # incarnations


def withhold_partials(incarnation):
    """Seal one source and then all four. Return the plane, a subscriber, and the partials of `incarnation`."""

    def filter_message(message):
        is_withheld = isinstance(message, RecordFrame | Partials) and message.incarnation == incarnation
        return withheld.append(message) if is_withheld else message

    withheld, plane = [], DataPlane(make_pipeline(), 3, filter_message=filter_message)
    subscriber = plane.add_subscriber()
    subscriber.add_subscription("root")
    plane.assign_operators([0, 0, 1, 1])
    plane.run_at(0)
    plane.send_readings(range(4), [1.0] * 4)
    plane.run_at(1)
    withheld.clear()
    for sources, seconds in (([0], 1.1), (None, 1.2)):
        plane.set_watermark(1, sources)
        plane.run_at(seconds)
    return plane, subscriber, withheld


@pytest.mark.parametrize("incarnation", [LEAF_WORKER, IDLE_WORKER])
def test_a_worker_accepts_a_partial_only_from_the_incarnation_that_the_epoch_names(incarnation):
    plane, _, withheld = withhold_partials(LEAF_WORKER)
    plane.workers["localhost:1"].handle_message(
        RecordingLink(), replace(withheld[-1], incarnation=incarnation), plane.now
    )
    plane.run_at(1.3)
    assert (plane.get_root_partial() is not None) == (incarnation == LEAF_WORKER)


def test_a_repeated_or_older_partial_replaces_no_newer_one():
    plane, _, withheld = withhold_partials(LEAF_WORKER)
    assert len(withheld) > 1
    for message in [*withheld, *withheld[::-1]]:
        plane.workers["localhost:1"].handle_message(RecordingLink(), message, plane.now)
    for seconds in (1.3, 1.4):
        plane.run_at(seconds)
    assert list(plane.get_root_partial().summary.covered) == [0, 1, 2, 3]


@pytest.mark.parametrize("is_forwarded", [False, True])
@pytest.mark.parametrize("claimed", [ROOT_WORKER, IDLE_WORKER])
@pytest.mark.parametrize("sender", [ROOT_WORKER, IDLE_WORKER])
def test_a_subscriber_accepts_a_result_only_from_the_incarnation_that_the_epoch_names(sender, claimed, is_forwarded):
    plane, subscriber, withheld = withhold_partials(ROOT_WORKER)
    message = replace(withheld[-1], incarnation=claimed)
    if is_forwarded:
        message = create_envelope(PlainKeychain(incarnation=sender), SUBSCRIBER, [message])
    subscriber.handle_message(subscriber._endpoint.get_direct_link(f"localhost:{sender - 1}"), message, plane.now)
    plane.run_at(1.3)
    (subscription,) = subscriber.subscriptions
    assert [result.coverage for result in subscription.results] == ([1] if sender == claimed == ROOT_WORKER else [])
