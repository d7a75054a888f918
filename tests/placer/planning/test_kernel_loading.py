import subprocess
import sys

from ridethrough.placer.planning.kernel_loading import warm_up

CACHED_SCRIPT = """
import sys
import numba
from ridethrough.placer.planning.kernel_loading import load_kernels

load_kernels()
modules = {"numba.np.arraymath", "scipy.linalg"}
assert not modules & sys.modules.keys()
assert numba.njit(lambda count: sum(range(count)))(4) == 6
assert "numba.np.arraymath" in sys.modules
"""
UNCACHED_SCRIPT = """
import sys
import numpy as np
from ridethrough.placer.planning import kernel_loading
from ridethrough.solver.jit import compile_kernel

@compile_kernel
def compute_norm(values):
    return np.sqrt(values[0] ** 2 + values[1] ** 2)

kernel_loading.warm_up = lambda: compute_norm(np.ones(2))
kernel_loading.load_kernels()
assert compute_norm(np.array([3.0, 4.0])) == 5
assert "numba.np.arraymath" not in sys.modules
"""


def test_cached_kernels_load_without_the_compiler_which_stays_available():
    warm_up()
    subprocess.run([sys.executable, "-c", CACHED_SCRIPT], check=True)


def test_a_kernel_that_is_not_cached_is_compiled_in_another_process(tmp_path):
    script_path = tmp_path / "uncached.py"
    script_path.write_text(UNCACHED_SCRIPT)
    subprocess.run([sys.executable, script_path], check=True)
