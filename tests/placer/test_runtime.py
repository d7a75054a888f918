"""`AsyncioRuntime.compute_urgently`."""

import asyncio
import threading

import pytest

from ridethrough.placer.server import MAX_PRIORITY_SLICE_COUNT, AsyncioRuntime


@pytest.mark.parametrize("iteration_count", [3, 2 * MAX_PRIORITY_SLICE_COUNT])
async def test_the_event_loop_runs_during_urgent_work(iteration_count):
    event = threading.Event()
    task = asyncio.create_task(AsyncioRuntime(thread_count=1).compute_urgently(lambda: event.wait(10)))
    for _ in range(iteration_count):
        await asyncio.sleep(0)
    assert not task.done()
    event.set()
    assert await task


async def test_urgent_work_has_priority_over_the_event_loop():
    task = asyncio.create_task(AsyncioRuntime(thread_count=1).compute_urgently(lambda: threading.Event().wait(0.05)))
    iteration_count = 0
    while not task.done():
        await asyncio.sleep(0)
        iteration_count += 1
    assert iteration_count < MAX_PRIORITY_SLICE_COUNT  # thousands with `compute`


async def test_urgent_work_raises_its_exception():
    with pytest.raises(ZeroDivisionError):
        await AsyncioRuntime(thread_count=1).compute_urgently(lambda: 1 / 0)
