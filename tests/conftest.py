"""Lets a plain `pytest` find the commands that scripts/test puts on PATH."""

import os
import sys
from pathlib import Path


def pytest_configure(config):
    directories = [Path(sys.executable).parent, config.rootpath / ".tools" / "bin", os.environ["PATH"]]
    if executable := os.environ.get("ETCD_EXECUTABLE"):  # selects another version
        directories.insert(0, Path(executable).parent)
    os.environ["PATH"] = os.pathsep.join(map(str, directories))
