"""An operator's real processes under the runner that supervises them."""

import asyncio
import math
import time

import numpy as np
import pytest
from pyroaring import BitMap

from ridethrough.operators import execution
from ridethrough.operators.inputs import encode_arrays
from ridethrough.worker.operator_host.instance import MIB, Limits
from ridethrough.worker.operator_host.processes import ForkLauncher
from ridethrough.worker.operator_host.runner import Runner
from ridethrough.worker.replication.log import WindowInput
from tests.worker.operator_host import faulty_kinds

pytestmark = pytest.mark.cluster


class Driver:
    def __init__(self, padding_bytes, launcher, name="model", deadline_ms=1000):
        self.launcher, self.replies, self.limits = launcher, [], Limits(60, 100 * MIB, math.inf)
        parameters = {"padding_bytes": padding_bytes}
        self.definition = execution.Definition(
            name, "faulty", parameters, (), bytes(16), 1, b"", ("value",), (), 1000, deadline_ms
        )
        self.launcher.set_kinds({"faulty"})
        self.runner = Runner("grid", self.definition, self.launcher, self, lambda: None)
        self.runner.is_primary = True
        self.runner.set_definitions(self.definition, None, is_warm=True)

    def handle_evaluation(self, item, position, reply):
        self.replies.append(reply)

    def handle_new_log(self):
        pass

    def handle_snapshot(self, log, is_handover):
        pass

    async def run_window(self, value):
        window, is_started = len(self.replies), False
        batch = (bytes(4), np.int32(1).tobytes(), np.array([value, 0.0]).data)
        item = WindowInput(window, self.definition.digest, b"", 1, encode_arrays(window, BitMap([0]), {}, [batch]))
        async with asyncio.timeout(60):
            while len(self.replies) == window:
                await asyncio.sleep(0.005)
                self.runner.collect_replies((), 0, time.monotonic())
                self.runner.current_instance.enforce_limits(self.limits, 0.005 * is_started)
                is_started = is_started or self.runner.start_evaluation(item)
                self.runner.maintain_state(time.monotonic())
        # A replica retries too, if the operator has moved or the request included the previous commit.
        if self.replies[-1].is_loaded or (self.replies[-1].is_fatal and not value):
            self.replies.pop()
            return await self.run_window(value)
        self.runner.log.append_entry(item)
        return self.replies[-1]


@pytest.fixture
async def driver(monkeypatch, request):
    monkeypatch.setattr(execution, "load_kind", lambda _: faulty_kinds.FaultyCounter)
    driver = Driver(getattr(request, "param", 0), ForkLauncher(lambda: None))
    yield driver
    driver.runner.stop()
    driver.launcher.set_kinds(())
    await asyncio.sleep(0.1)


@pytest.mark.parametrize(
    ("fault", "expected_error", "expected_restarts"),
    [
        (faulty_kinds.SEGFAULT, "killed by signal 11", 1),
        (faulty_kinds.HANG, "did not return", 1),
        (faulty_kinds.LEAK, "its limit is", 1),
        (faulty_kinds.EXCEPTION, "evaluate_window raised ValueError: bad model", 0),
    ],
)
async def test_a_failing_operator_is_named_and_keeps_its_state(
    driver, caplog, fault, expected_error, expected_restarts
):
    for _ in range(11):
        await driver.run_window(0)
    limits = driver.limits
    driver.limits = limits._replace(call_seconds=0.5) if fault == faulty_kinds.HANG else limits
    assert expected_error in (await driver.run_window(fault)).error
    driver.limits = limits
    assert [record.operator for record in caplog.records] == ["model"]
    assert (await driver.run_window(0)).output.payload == 12
    assert driver.runner.current_instance.restart_count == expected_restarts


async def test_a_window_whose_commit_always_crashes_is_left_out_of_the_state(driver):
    payloads = [(await driver.run_window(value)).output.payload for value in (0, faulty_kinds.COMMIT_CRASH, 0, 0)]
    assert payloads == [0, 1, 1, 2] and driver.runner.log.head.missing_count == 1


@pytest.mark.parametrize("driver", [70 * MIB], indirect=True)
async def test_a_state_above_the_frame_limit_is_restored(driver):
    driver.limits = driver.limits._replace(memory_growth_bytes=math.inf)
    await driver.run_window(faulty_kinds.SEGFAULT)
    assert (await driver.run_window(0)).output.payload == 1
