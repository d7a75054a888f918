import asyncio
from functools import partial

import pytest

from ridethrough.worker.operator_host import call_queue
from ridethrough.worker.operator_host.call_queue import CallQueue


@pytest.fixture(autouse=True)
def use_two_cores(monkeypatch):
    monkeypatch.setattr(call_queue.os, "sched_getaffinity", lambda _: {0, 1})


def add_calls(count, cpu_seconds):
    queue, started = CallQueue(calls_per_core=1), []
    for index in range(count):
        queue.add_call(index, partial(started.append, index), cpu_seconds)
    return queue, started


async def test_calls_start_in_order_and_the_last_round_shares_the_cores():
    queue, started = add_calls(6, cpu_seconds=100)
    assert started == [0, 1]
    queue.remove_call(2)  # its process was stopped
    queue.remove_call(0)
    assert started == [0, 1, 3]
    queue.remove_call(1)
    assert started == [0, 1, 3, 4, 5]


async def test_calls_that_never_return_give_up_their_slots():
    _, started = add_calls(5, cpu_seconds=0.01)
    assert started == [0, 1]
    async with asyncio.timeout(10):
        while len(started) < 5:
            await asyncio.sleep(0.01)
