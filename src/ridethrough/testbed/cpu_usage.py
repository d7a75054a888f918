"""Measures the CPU time of a testbed's processes, with their descendants, by kind."""

import time
from collections import defaultdict
from collections.abc import Iterator, Mapping
from typing import NamedTuple

import psutil

from ridethrough.testbed.hosting.topology import NodeKind

MEASURED_KINDS = (NodeKind.WORKER, NodeKind.PLACER, NodeKind.GATEWAY, NodeKind.PRODUCER)


class CpuSample(NamedTuple):
    time: float  # monotonic
    seconds: dict[tuple[str, int], float]  # by node name and process ID


def sample_cpu_times(process_ids: Mapping[str, int]) -> CpuSample:
    """`process_ids` is by node name. One pass over the process table serves all nodes."""
    start_time = time.monotonic()
    own_seconds: dict[int, float] = {}
    children: dict[int, list[int]] = defaultdict(list)
    for process in psutil.process_iter(["ppid", "cpu_times"]):
        if times := process.info["cpu_times"]:
            own_seconds[process.pid] = times.user + times.system
            children[process.info["ppid"]].append(process.pid)

    def list_tree(process_id: int) -> Iterator[int]:
        yield process_id
        for child in children[process_id]:
            yield from list_tree(child)

    roots = ((name, root) for name, root in process_ids.items() if root in own_seconds)
    seconds = {(name, process_id): own_seconds[process_id] for name, root in roots for process_id in list_tree(root)}
    return CpuSample((start_time + time.monotonic()) / 2, seconds)


def compute_cores(first: CpuSample, last: CpuSample) -> dict[str, float]:
    """Return the mean number of busy cores of each kind, over the processes that are in both samples."""
    cores = {str(kind): 0.0 for kind in MEASURED_KINDS}
    for node in first.seconds.keys() & last.seconds.keys():
        if (kind := node[0].partition(":")[0]) in cores:
            cores[kind] += (last.seconds[node] - first.seconds[node]) / (last.time - first.time)
    return cores
