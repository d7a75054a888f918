import pytest

from ridethrough.model.window_schedule import WindowSchedule
from ridethrough.transport.delivery.cumulative import SendLog

SCHEDULE = WindowSchedule(100, 250)


def send_frame(log, frame, now):
    log.add_frame(frame, now + 0.25, now)
    return log.create_request(SCHEDULE, now)


def test_one_acknowledgement_per_interval_confirms_the_earlier_frames():
    log, requested = SendLog(), []
    for index in range(7):
        if request := send_frame(log, index, index / 10):
            requested.append(index)
            log.record_acknowledgement(request.sequence, index / 10 + 0.02)
    assert requested == [0, 3, 6] and log.is_confirmed and log.round_trip == pytest.approx(0.02)


def test_a_silent_receiver_gets_no_further_request_and_due_frames_are_not_sent_again():
    log = SendLog()
    assert [index for index in range(10) if send_frame(log, index, index / 10)] == [0]
    assert log.timeout_time == SCHEDULE.acknowledgement_timeout
    assert log.restart_link(1.0) == [8, 9]


def test_an_answer_on_the_previous_link_confirms_nothing():
    log = SendLog()
    stale = send_frame(log, "frame", 0.0)
    log.restart_link(0.1)
    request = log.create_request(SCHEDULE, 0.1)
    log.record_acknowledgement(stale.sequence, 0.11)
    assert not log.is_confirmed
    log.record_acknowledgement(request.sequence, 0.12)
    assert log.is_confirmed


def test_an_urgent_request_ignores_the_interval():
    log = SendLog()
    log.record_acknowledgement(send_frame(log, "first", 0.0).sequence, 0.01)
    assert send_frame(log, "second", 0.02) is None and log.create_request(SCHEDULE, 0.02, is_urgent=True)
