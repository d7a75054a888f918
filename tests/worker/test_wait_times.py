"""A leaf's wait for other producers leaves time for a slow consumer."""

import numpy as np
import pytest

from tests.dataplane import WINDOW
from tests.worker.test_copies import start_gateways

CONSUMER_MS = 400
LONG_WAIT = pytest.mark.xfail(reason="H94: the wait takes up to 70% of the deadline", raises=TimeoutError, strict=True)


def select_alternating_producer(tick):
    return [tick // 5 % 2] if tick % 5 == 1 else []


def select_redundant_producers(tick):
    return [0] if tick % 10 == 3 or tick >= 35 else [0, 1]


def select_lossy_producers(tick):
    return [0] if tick % 10 == 3 or tick >= 35 else [1] if tick % 10 == 1 and tick < 30 else [0, 1]


@pytest.mark.parametrize(
    ("select_producers", "crash_tick", "reading_count"),
    [
        pytest.param(select_alternating_producer, None, 2, marks=LONG_WAIT),
        (select_redundant_producers, 35, 10),
        pytest.param(select_lossy_producers, 35, 10, marks=LONG_WAIT),
    ],
)
def test_a_leaf_leaves_time_for_a_slow_consumer(select_producers, crash_tick, reading_count):
    pair = start_gateways()
    for tick in range(60):
        pair.run_until(tick / 10 + 0.01)
        if tick == crash_tick:
            pair.producers.pop()
        for index in select_producers(tick):
            timestamps = np.array([WINDOW * 10**9 + tick * 10**8])
            pair.producers[index].sealer.add_readings(np.zeros(1, int), timestamps, np.ones(1), 0, pair.now.wall, True)
    assert [result.metrics["value"].count for result in pair.results] == [reading_count] * 5
    if (latency_ms := max(result.latency_ms for result in list(pair.results)[2:])) + CONSUMER_MS > 1000:
        raise TimeoutError(f"latency_ms {latency_ms:.0f} leaves less than {CONSUMER_MS} ms of the deadline")
