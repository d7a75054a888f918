from pyroaring import BitMap

from ridethrough.client.subscriber.subscription import MAX_QUEUED_RESULTS, Subscription
from ridethrough.model.data.summary import Summary
from ridethrough.transport.messages import Partial, Partials, Stage
from tests.epochs import make_state, make_view
from tests.pipelines import make_pipeline


def publish_windows(first_sources, window_count=1500):
    view, subscription = make_view(make_state(make_pipeline(window_ms=50, deadline_ms=75_000))), Subscription("root", 1)
    subscription.adopt_view(view, 0)
    epoch, operator = view.record.epoch, view.graph.outputs["root"]
    incarnation = epoch.incarnations.item(epoch.operator_slots[operator])
    for window in range(window_count):
        partial = Partial(operator, 1, Stage.PARTIAL, Summary(BitMap(range(4) if window else first_sources), BitMap()))
        message = Partials(incarnation, epoch.number, view.record.digest, "grid", window, [partial])
        assert subscription.is_publisher(incarnation, message, operator)
        subscription.accept_partial(message, partial)
        subscription.release_results((window + 1) / 20)
    return subscription.results


def test_results_that_waited_behind_an_incomplete_window_are_all_queued():
    assert [result.window_start_ms for result in publish_windows([0], 1600)] == list(range(0, 80_000, 50))


def test_unread_results_above_the_limit_are_counted_as_skipped():
    results = publish_windows(range(4))
    assert (len(results), results[0].skipped_windows) == (MAX_QUEUED_RESULTS, 500)
