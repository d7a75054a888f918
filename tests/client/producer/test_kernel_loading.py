import subprocess
import sys

from ridethrough.client.producer.api import load_kernels

SCRIPT = """
import sys

import pytest
from ridethrough.client.producer.api import load_kernels

load_kernels()
from numba.core.dispatcher import Dispatcher

modules = [module for name, module in sys.modules.items() if name.startswith("ridethrough.client.producer.")]
for kernel in {item for module in modules for item in vars(module).values() if isinstance(item, Dispatcher)}:
    kernel.compile = None
sys.exit(pytest.main(["-q", "-n0", "-pno:cacheprovider", *sys.argv[1:]]))
"""


def test_no_call_compiles_a_kernel_after_loading(pytestconfig):
    load_kernels()
    paths = [f"tests/client/producer/test_{name}.py" for name in ("sealing", "router", "api")]
    process = subprocess.run([sys.executable, "-c", SCRIPT, *paths], cwd=pytestconfig.rootpath, capture_output=True)
    assert process.returncode == 0, process.stdout.decode()[-3000:]
