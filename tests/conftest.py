"""Puts the commands of scripts/test on PATH, marks the tests that need a disk, and shortens garbage collections."""

import gc
import os
import sys
from pathlib import Path

import pytest

DURABILITY_PATHS = (
    "tests/store/",
    "tests/faults/test_impaired_disks.py",
    "tests/faults/test_lost_disks.py",
    "tests/compatibility/test_stored_data.py",
)


def pytest_configure(config):
    directories = [Path(sys.executable).parent, config.rootpath / ".tools" / "bin", os.environ["PATH"]]
    if executable := os.environ.get("ETCD_EXECUTABLE"):  # selects another version
        directories.insert(0, Path(executable).parent)
    os.environ["PATH"] = os.pathsep.join(map(str, directories))


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    for item in items:
        if item.nodeid.startswith(DURABILITY_PATHS):
            item.add_marker("durability")


@pytest.fixture(autouse=True)
def freeze_heap(request):
    """A cluster test's clients run in this process, which a full collection of pytest's objects stalls for 0.3 s."""
    if request.node.get_closest_marker("cluster"):
        gc.freeze()
        request.addfinalizer(gc.unfreeze)
