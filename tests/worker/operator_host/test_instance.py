"""The CPU use that an instance reports."""

from unittest import mock

import pytest

from ridethrough.operators.execution import Reply
from ridethrough.worker.operator_host.instance import Call, Instance
from ridethrough.worker.replication.log import WindowInput


@pytest.mark.parametrize(
    ("evaluation_counts", "has_epochs", "expected"),
    [
        ([1] * 12, False, 0.25),
        ([2] * 12, False, 0.5),
        ([2] * 12, True, 0.25),
        ([1] * 9 + [9, 1, 1], False, 0.25),
        ([1, 1, 1, 5] * 3, False, 0.5),
    ],
    ids=["steady", "always_repeated", "repeated_by_epochs", "one_spike", "periodic"],
)
def test_the_estimate_omits_replays_and_single_spikes(evaluation_counts, has_epochs, expected):
    launcher, cpu_seconds = mock.Mock(), 0.0
    instance = Instance("grid", mock.Mock(window_ms=1000), launcher, lambda: None)
    instance.collect_reply(0)
    _, send_reply = launcher.start_process.call_args.args
    request = mock.Mock(commit_count=0, restores_state=False, evaluates_window=True)
    for window, count in enumerate(evaluation_counts):
        if has_epochs:
            instance.record_epoch(is_role_changed=False)
        for _ in range(count):
            instance.start_call(Call(request, None, WindowInput(window, b"", b"", 1, memoryview(b""))))
            cpu_seconds += 0.25
            send_reply(Reply(cpu_seconds=cpu_seconds))
            instance.collect_reply(window)
    assert instance.estimate_cpu(includes_evaluations=True) == pytest.approx(expected)
