"""Lets a plain `pytest` find the commands that scripts/test puts on PATH, and marks the tests that need a disk."""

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
