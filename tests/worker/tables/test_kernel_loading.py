import subprocess
import sys

SCRIPT = """
from ridethrough.testbed.cost_measurement import make_aggregate_task
from ridethrough.worker.dataflow.tables import kernel_loading, kernels

kernel_loading.load_kernels()
dispatchers = kernels.merge_rows, kernels.merge_records, kernels.emit_records
signatures = [list(dispatcher.signatures) for dispatcher in dispatchers]
make_aggregate_task(2)()
assert all(signatures) and signatures == [dispatcher.signatures for dispatcher in dispatchers]
"""


def test_no_frame_needs_a_compilation_once_the_kernels_are_loaded():
    subprocess.run([sys.executable, "-c", SCRIPT], check=True)
