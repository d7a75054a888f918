import asyncio
from functools import partial
from types import SimpleNamespace

import pytest

from ridethrough.transport.step_queue import StepQueue


@pytest.mark.parametrize(("other_seconds", "expected_count"), [(0.0, 1), (0.0095, 5), (10.0, 10)])
async def test_a_slice_is_as_long_as_the_other_work_of_the_loop_within_limits(other_seconds, expected_count):
    clock, finished = SimpleNamespace(time=0.0), []
    queue = StepQueue(lambda: clock.time)

    def run_step(index):
        clock.time += 0.0021
        finished.append(index)

    for index in range(30):
        queue.add_step(partial(run_step, index))
    for iteration in range(3):
        assert finished == list(range(iteration * expected_count))
        clock.time += other_seconds
        await asyncio.sleep(0)


async def test_the_steps_after_a_failed_one_and_those_that_a_step_adds_are_run():
    queue, errors, finished = StepQueue(), [], asyncio.Event()
    asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(type(context["exception"])))
    queue.add_step(lambda: 1 / 0)
    queue.add_step(partial(queue.add_step, finished.set))
    await finished.wait()
    assert errors == [ZeroDivisionError]
