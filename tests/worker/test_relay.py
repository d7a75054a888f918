import itertools

import pytest

from ridethrough.transport.messages import Probe
from ridethrough.transport.node import Instant
from ridethrough.worker.relay import Relay
from tests.epochs import RecordingLink

INTERVAL = 0.025


class ObservedRelay:
    def __init__(self, relay_count=60):
        self.relay, self.link = Relay(1), RecordingLink()
        self.relay.set_report_interval(INTERVAL, 0.0, relay_count)

    def send_reports(self, timer_delays, count=60, is_acknowledged=True):
        """Return the interval that the last report announces."""
        for delay in itertools.islice(itertools.cycle(timer_delays), count):
            now = self.relay.next_report_time + delay
            self.relay.send_report([self.link], 1, Instant(now, now))
            report = self.link.messages[-1]
            assert self.relay.next_report_time - now <= INTERVAL + report.extra_interval + 0.0011
            if report.needs_acknowledgement and is_acknowledged:
                self.relay.record_acknowledgement(self.link)
        return pytest.approx(INTERVAL + report.extra_interval)


@pytest.mark.parametrize(
    ("timer_delays", "expected_interval"),
    [([0.004], INTERVAL), ([0.001, 0.002, 0.001, 0.08], INTERVAL), ([0.007], 0.125), ([0.05], 0.125)],
)
def test_the_interval_is_extended_while_many_timers_are_late(timer_delays, expected_interval):
    observed = ObservedRelay()
    assert observed.send_reports(timer_delays) == expected_interval
    assert all(report.incarnations == (1,) for report in observed.link.messages)
    assert observed.send_reports([0.001], count=90) == expected_interval
    assert observed.send_reports([0.001], count=30) == INTERVAL


def test_the_interval_is_fixed_in_a_small_fleet():
    assert ObservedRelay(relay_count=20).send_reports([0.05]) == INTERVAL


def test_the_interval_is_fixed_while_a_placer_of_an_earlier_release_is_connected():
    observed, old_link = ObservedRelay(), RecordingLink()
    observed.relay.record_probe(observed.link, Probe(1, 1, (), accepts_extra_interval=True))
    observed.relay.record_probe(old_link, Probe(1, 1, ()))
    assert observed.send_reports([0.05]) == INTERVAL
    observed.relay.handle_close(old_link, 0.0)
    assert observed.send_reports([0.05]) == 0.125


def test_an_unacknowledged_relay_with_an_extended_interval_names_no_worker():
    observed = ObservedRelay()
    observed.send_reports([0.01])
    observed.send_reports([0.01], count=5, is_acknowledged=False)
    assert observed.link.messages[-1].incarnations == ()
