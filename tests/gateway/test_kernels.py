import subprocess
import sys

LIST_UNLOADED_KERNELS = """
import sys
from numba.core.dispatcher import Dispatcher
from ridethrough.gateway.kernels import load_kernels

load_kernels()
modules = [module for name, module in sys.modules.items() if name.startswith("ridethrough.gateway.")]
kernels = {name: value for module in modules for name, value in vars(module).items() if isinstance(value, Dispatcher)}
assert kernels
print(*(name for name, kernel in kernels.items() if not kernel.signatures), end="")
"""


def test_no_kernel_is_left_to_compile_on_the_event_loop():
    """In a new process, because other tests load kernels."""
    assert subprocess.check_output([sys.executable, "-c", LIST_UNLOADED_KERNELS], text=True) == ""
