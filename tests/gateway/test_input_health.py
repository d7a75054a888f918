import pytest

from ridethrough.gateway.input_health import InputHealth


def record_seconds(health, times, used_count, refused_count):
    for now in times:
        health.record_use(used_count, now)
        health.record_refusal("late", min(refused_count, 1), "old", now)
        health.record_refusal("malformed", max(refused_count - 1, 0), f"sample {now}", now)


@pytest.mark.parametrize(
    ("times", "used_count", "expected"),
    [
        (range(4), 2, ("6 of 10 messages are refused as malformed", "sample 3", "malformed", True)),
        ([0, 60], 0, ("3 of 3 messages are refused as malformed", "sample 60", "malformed", True)),
        (range(4), 3, None),
        (range(2), 0, None),
    ],
    ids=["most", "slow", "half", "burst"],
)
def test_an_input_is_unhealthy_if_it_keeps_refusing_most(times, used_count, expected):
    record_seconds(health := InputHealth("messages"), times, used_count, 3)
    assert health.describe_problem(times[-1] + 2) == expected


@pytest.mark.parametrize(("used_count", "recovery_time"), [(1, 7), (0, 130)], ids=["valid", "idle"])
def test_an_input_recovers(used_count, recovery_time):
    record_seconds(health := InputHealth("messages"), range(4), 0, 3)
    record_seconds(health, [4], used_count, 0)
    assert health.describe_problem(5) and not health.describe_problem(recovery_time)
