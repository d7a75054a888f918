"""Each test runs a kernel of a miniature installation, in new processes."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from ridethrough.solver import jit, kernel_cache

TYPES = """
from typing import NamedTuple
from ridethrough.solver.jit import compile_inline

class Pair(NamedTuple):
    first: int
    second: int

@compile_inline
def scale(value):
    return 10 * value
"""
KERNEL = """
from ridethrough.solver.jit import compile_kernel
from ridethrough.solver.pairs import Pair, scale

@compile_kernel
def combine(pair):
    return scale(pair.first) + pair.second
"""
SCRIPT = """
from ridethrough.solver.kernel import Pair, combine
print(combine(Pair(first=1, second=2)), "cached" if combine.stats.cache_hits else "compiled")
"""


@pytest.fixture
def package(tmp_path):
    directory = tmp_path / "ridethrough" / "solver"
    directory.mkdir(parents=True)
    for module in (jit, kernel_cache):
        shutil.copy(module.__file__, directory)
    (directory.parent / "__init__.py").touch()
    (directory / "pairs.py").write_text(TYPES)
    (directory / "kernel.py").write_text(KERNEL)
    return directory


def run_kernel(package: Path, **variables) -> str:
    environment = {name: value for name, value in os.environ.items() if name != "NUMBA_CACHE_DIR"} | variables
    command = [sys.executable, "-B", "-c", SCRIPT]
    return subprocess.check_output(command, cwd=package.parents[1], env=environment, text=True).strip()


def test_a_cache_of_the_first_release_that_names_a_moved_class_is_ignored(package):
    released = KERNEL.replace("from ridethrough.solver.jit import compile_kernel", "import numba")
    released = released.replace("@compile_kernel", "@numba.njit(cache=True)").replace("solver.pairs", "solver.old")
    (package / "old.py").write_text(TYPES)
    (package / "kernel.py").write_text(released)
    assert run_kernel(package) == "12 compiled"
    (package / "old.py").write_text("")
    (package / "kernel.py").write_text(KERNEL)
    assert run_kernel(package) == "12 compiled"


def test_a_change_in_an_imported_module_invalidates_the_cache(package):
    assert [run_kernel(package), run_kernel(package)] == ["12 compiled", "12 cached"]
    (package / "pairs.py").write_text(TYPES.replace("10 *", "20 *"))
    assert run_kernel(package) == "22 compiled"


@pytest.mark.parametrize("suffix", ["nbi", "nbc"])
def test_a_truncated_cache_is_replaced(package, suffix):
    run_kernel(package)
    [path] = package.rglob(f"*.{suffix}")
    path.write_bytes(b"")
    assert [run_kernel(package), run_kernel(package)] == ["12 compiled", "12 cached"]


def test_a_read_only_installation_without_a_home_uses_a_temporary_directory_only_if_it_is_private(package, tmp_path):
    blocker = package / "__pycache__"
    blocker.touch()  # unlike a permission, a file in place of the directory also stops root
    variables = {"HOME": str(blocker), "XDG_CACHE_HOME": str(blocker), "TMPDIR": str(tmp_path)}
    assert [run_kernel(package, **variables), run_kernel(package, **variables)] == ["12 compiled", "12 cached"]
    [directory] = tmp_path.glob("ridethrough-kernels-*")
    directory.chmod(0o777)
    assert run_kernel(package, **variables) == "12 compiled"
