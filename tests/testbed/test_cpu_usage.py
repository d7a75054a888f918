import os
import subprocess
import sys

from ridethrough.testbed.cpu_usage import CpuSample, compute_usage, sample_cpu_times


def test_a_sample_has_each_node_with_its_descendants():
    with subprocess.Popen([sys.executable, "-c", "input()"], stdin=subprocess.PIPE) as child:
        sample = sample_cpu_times({"placer:0": os.getpid()})
        child.communicate(b"\n")
    assert sample.seconds.keys() >= {("placer:0", os.getpid()), ("placer:0", child.pid)}


def test_a_process_that_exits_between_the_samples_is_left_out():
    first = CpuSample(10.0, {("placer:0", 1): 1.0, ("placer:0", 2): 9.0, ("worker:a/0", 3): 0.0}, {}, {}, {}, 0)
    last = CpuSample(12.0, {("placer:0", 1): 2.0, ("worker:a/0", 3): 4.0}, {}, {}, {}, 0)
    assert compute_usage(first, last).cores == {"worker": 2.0, "placer": 0.5, "gateway": 0.0, "producer": 0.0}
