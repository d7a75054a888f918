import signal
import subprocess
import sys


def test_launcher_does_not_import_the_solver():
    script = "import sys, ridethrough.placer.launcher; print(*sys.modules)"
    modules = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, check=True).stdout.split()
    assert "ridethrough.store.supervisor" in modules and "numba" not in modules


def test_sigterm_between_the_load_and_the_server_ends_the_process():
    script = """
import os, signal, time
from unittest import mock
from ridethrough.placer import kernel_loading, launcher
launcher._load_server = lambda: False
kernel_loading.load_kernels = lambda: (os.kill(os.getpid(), signal.SIGTERM), time.sleep(1), os._exit(0))
launcher.run_placer(mock.Mock(etcd=None))
"""
    assert subprocess.run([sys.executable, "-c", script], check=False).returncode == -signal.SIGTERM
