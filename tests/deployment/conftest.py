import contextlib

import pytest

from ridethrough.testbed.hosting.ports import PortAllocator
from tests.deployment.machines import Machines

pytest.register_assert_rewrite("tests.deployment.running")


@pytest.fixture
def machines(tmp_path):
    with contextlib.closing(PortAllocator()) as allocator:
        machines = Machines(tmp_path, allocator)
        yield machines
        machines.kill_processes()
