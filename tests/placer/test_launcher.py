import subprocess
import sys


def test_launcher_does_not_import_the_solver():
    script = "import sys, ridethrough.placer.launcher; print(*sys.modules)"
    modules = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, check=True).stdout.split()
    assert "ridethrough.store.supervisor" in modules and "numba" not in modules
