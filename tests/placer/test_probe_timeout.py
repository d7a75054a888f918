import pytest

from ridethrough.placer.config import PlacerSettings
from ridethrough.placer.probe_timeout import ProbeTimeout


def make_settled_timeout():
    timeout = ProbeTimeout(PlacerSettings())
    timeout.decay_peaks(100)
    assert timeout.get_timeout() == 0.02
    return timeout


def test_a_slow_reply_during_an_activation_lengthens_only_the_next_activation():
    timeout = make_settled_timeout()
    timeout.record_epoch(100)
    timeout.record_reply(100.1, False, 100.3)
    assert timeout.get_timeout(101) == 0.02
    timeout.record_epoch(102)
    assert timeout.get_timeout(102.1) == pytest.approx(0.3)


def test_one_slow_reply_rules_out_short_timeouts_for_longer_than_its_peak_lasts():
    timeout = make_settled_timeout()
    timeout.record_reply(100, False, 100.1)
    timeouts = []
    for elapsed in (0, 10, 30):
        timeout.decay_peaks(elapsed)
        timeouts.append(timeout.get_timeout())
    assert timeouts == pytest.approx([0.15, 0.05, 0.02])


def test_the_reply_after_an_outage_is_not_a_round_trip():
    timeout = make_settled_timeout()
    timeout.record_reply(100, True, 102.2)
    assert timeout.get_timeout() == 0.02


def test_repeated_false_detections_raise_the_upper_bound():
    timeout, timeouts = make_settled_timeout(), []
    for sent_time in (100, 102, 104):
        timeout.record_reply(sent_time, True, sent_time + 1.5)
        timeouts.append(timeout.get_timeout())
    assert timeouts == pytest.approx([0.35, 0.7, 1.4])
