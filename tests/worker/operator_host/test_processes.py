"""Operators that share a real process."""

import asyncio
import math
import time

import pytest

from ridethrough.operators import execution
from ridethrough.worker.operator_host import child_process, processes
from tests.worker.operator_host import faulty_kinds
from tests.worker.operator_host.test_runner import Driver

pytestmark = pytest.mark.cluster


@pytest.fixture
async def create_drivers(monkeypatch):
    monkeypatch.setattr(execution, "load_kind", lambda _: faulty_kinds.FaultyCounter)
    monkeypatch.setattr(processes, "MIN_PROCESS_COUNT", 1)
    launcher, drivers = processes.ForkLauncher(lambda: None), []

    async def create_drivers(deadline_ms):
        """Return three operators in one process, each with two windows of state."""
        drivers.extend(Driver(0, launcher, f"model-{index}", deadline_ms) for index in range(3))
        for driver in drivers * 2:
            await driver.run_window(0)
        assert len(set(map(get_process_id, drivers))) == 1
        return drivers

    yield create_drivers
    for driver in drivers:
        driver.runner.stop()
    launcher.set_kinds(())
    await asyncio.sleep(0.1)


def get_process_id(driver):
    return driver.runner.current_instance._process.process.process_id


async def check_unaffected(drivers, expected_count=2):
    replies = await asyncio.gather(*(driver.run_window(0) for driver in drivers))
    assert [reply.output.payload for reply in replies] == [expected_count] * len(drivers)
    assert not any(driver.runner.current_instance.restart_count or driver.runner.error for driver in drivers)


async def test_a_crash_is_attributed_to_the_running_operator_which_then_stops_sharing(create_drivers):
    faulty, *others = await create_drivers(deadline_ms=600_000)
    reply, _ = await asyncio.gather(faulty.run_window(faulty_kinds.SEGFAULT), check_unaffected(others))
    assert "killed by signal 11" in reply.error
    assert (await faulty.run_window(0)).output.payload == 3
    assert get_process_id(faulty) != get_process_id(others[0]) == get_process_id(others[1])


async def test_operators_behind_a_hung_call_answer_while_it_still_runs(create_drivers):
    faulty, *others = await create_drivers(deadline_ms=5000)
    hung_call = asyncio.create_task(faulty.run_window(faulty_kinds.HANG))
    await check_unaffected(others)
    assert not hung_call.done() and get_process_id(faulty) != get_process_id(others[0])
    faulty.limits = faulty.limits._replace(call_seconds=0.1)
    assert "did not return" in (await hung_call).error


async def test_a_leak_in_a_shared_process_is_attributed_after_the_operators_are_separated(create_drivers):
    faulty, *others = await create_drivers(deadline_ms=600_000)
    for driver in others:  # a third of the leak would exceed this
        driver.limits = driver.limits._replace(memory_bytes=child_process.MAX_SHARED_MEMORY_BYTES)
    reply, _ = await asyncio.gather(faulty.run_window(faulty_kinds.LEAK), check_unaffected(others))
    assert "its limit is" in reply.error


async def test_a_process_whose_operators_would_take_too_long_to_rebuild_is_split(create_drivers, monkeypatch):
    monkeypatch.setattr(child_process, "MAX_CALL_SHARE", math.inf)
    evaluate_window = faulty_kinds.FaultyCounter.evaluate_window

    def evaluate_slowly(operator, window):
        time.sleep(-window.readings["value"].values[0])
        return evaluate_window(operator, window)

    monkeypatch.setattr(faulty_kinds.FaultyCounter, "evaluate_window", evaluate_slowly)
    slow, *others = await create_drivers(deadline_ms=4000)
    await slow.run_window(-1.5)
    assert get_process_id(slow) != get_process_id(others[0]) == get_process_id(others[1])
    await check_unaffected([slow], expected_count=3)


async def test_operators_that_load_slowly_are_each_constructed_once(monkeypatch, tmp_path):
    def construct_slowly(operator, context):
        with (tmp_path / "names").open("a") as file:
            file.write(context.name)
        time.sleep(1)
        operator._count, operator._padding = 0, b""

    monkeypatch.setattr(faulty_kinds.FaultyCounter, "__init__", construct_slowly)
    monkeypatch.setattr(execution, "load_kind", lambda _: faulty_kinds.FaultyCounter)
    monkeypatch.setattr(processes, "MIN_PROCESS_COUNT", 1)
    launcher = processes.ForkLauncher(lambda: None)
    drivers = [Driver(0, launcher, name) for name in "abc"]
    try:
        await check_unaffected(drivers, expected_count=0)
    finally:
        for driver in drivers:
            driver.runner.stop()
        launcher.set_kinds(())
        await asyncio.sleep(0.1)
    assert sorted((tmp_path / "names").read_text()) == ["a", "b", "c"]
