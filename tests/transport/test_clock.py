import pytest

from ridethrough.transport.clock import FleetClock
from ridethrough.transport.messages import TimeReply
from ridethrough.transport.node import Instant
from tests.epochs import RecordingLink

FLEET_OFFSET = 1_000_000.0


def synchronize_clock(placer_errors, request_delay=0.001, reply_delay=0.001):
    """Each placer's monotonic clock is 500 s ahead of the follower's."""
    clock = FleetClock()
    for error in placer_errors:
        link, offset = RecordingLink(), FLEET_OFFSET - 500 + error
        clock.add_link(link, 0.0)
        clock.record_reply(link, TimeReply(0.0, 500 + request_delay, (offset, offset)), request_delay + reply_delay)
    return clock


@pytest.mark.parametrize("delays", [(3.0, 0.001), (0.001, 3.0)])
def test_a_delayed_message_does_not_shift_a_correct_clock(delays):
    now = Instant(10.0, FLEET_OFFSET + 10)
    assert synchronize_clock([0.0], *delays).convert_time(now) == now


@pytest.mark.parametrize("placer_error", [-60.0, 60.0])
def test_a_wrong_host_clock_is_replaced_by_the_median_of_the_placers(placer_error):
    clock = synchronize_clock([0.0, 0.0, placer_error])
    assert clock.convert_time(Instant(10.0, FLEET_OFFSET + 3610)).wall == pytest.approx(FLEET_OFFSET + 10, abs=0.002)
    assert clock.host_error == pytest.approx(3600)


def test_a_clock_that_was_never_synchronized_ignores_a_step():
    clock = FleetClock()
    times = [clock.convert_time(now).wall for now in (Instant(0.0, 100.0), Instant(1.0, 9000.0), Instant(2.0, 102.0))]
    assert times == [100.0, 101.0, 102.0] and not clock.is_synchronized


def test_the_retries_of_a_slow_placer_s_replies_back_off():
    clock, link, request_times = FleetClock(), RecordingLink(), []
    clock.convert_time(Instant(0.0, FLEET_OFFSET))
    clock.add_link(link, 0.0)
    for now in (step / 2 for step in range(1, 121)):
        while link.messages:
            request_times.append(request_time := link.messages.pop().request_time)
            clock.record_reply(link, TimeReply(request_time, 500 + request_time, None), now)
        clock.advance(now)
    assert len(request_times) <= 8 and request_times[-1] > 40
