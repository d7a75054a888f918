"""Measures the CPU time and the memory of a testbed's processes, with their descendants, by kind."""

import contextlib
import time
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

import msgspec
import psutil

from ridethrough.testbed.hosting.topology import NodeKind

MEASURED_KINDS = (NodeKind.WORKER, NodeKind.PLACER, NodeKind.GATEWAY, NodeKind.PRODUCER)

ProcessKey = tuple[str, int]  # the node's name and the process ID


class CpuSample(NamedTuple):
    time: float  # monotonic
    seconds: dict[ProcessKey, float]
    system_seconds: dict[ProcessKey, float]
    waiting_seconds: dict[ProcessKey, float]  # in which the main thread was runnable, but had no core
    host_seconds: dict[str, float]  # of all cores, by state
    sent_byte_count: int  # of all network interfaces


class HostUsage(msgspec.Struct, frozen=True):
    """Means between two samples. The first three are in cores, by process kind."""

    cores: dict[str, float]
    system_cores: dict[str, float]  # the part of `cores` in the kernel, which mostly sends, receives and wakes
    waiting_cores: dict[str, float]
    busy_share: float  # of the host's CPU time, like the next two
    stolen_share: float  # by other virtual machines
    disk_wait_share: float
    sent_bytes_per_second: float


def _list_processes(process_ids: Mapping[str, int]) -> Iterator[tuple[ProcessKey, psutil.Process]]:
    """`process_ids` is by node name. One pass over the process table serves all nodes."""
    processes = {process.pid: process for process in psutil.process_iter(["ppid", "cpu_times"])}
    children: dict[int, list[int]] = defaultdict(list)
    for process in processes.values():
        children[process.info["ppid"]].append(process.pid)
    for name, root in process_ids.items():
        pending = [root] if root in processes else []
        while pending:
            pending += children[process_id := pending.pop()]
            yield (name, process_id), processes[process_id]


def _get_kind(key: ProcessKey) -> str:
    return key[0].partition(":")[0]


def sample_cpu_times(process_ids: Mapping[str, int]) -> CpuSample:
    start_time = time.monotonic()
    sent_byte_count = sum(counters.bytes_sent for counters in psutil.net_io_counters(pernic=True).values())
    sample = CpuSample(start_time, {}, {}, {}, psutil.cpu_times()._asdict(), sent_byte_count)
    for key, process in _list_processes(process_ids):
        if times := process.info["cpu_times"]:
            sample.seconds[key], sample.system_seconds[key] = times.user + times.system, times.system
            with contextlib.suppress(OSError):
                sample.waiting_seconds[key] = int(Path(f"/proc/{process.pid}/schedstat").read_bytes().split()[1]) / 1e9
    return sample._replace(time=(start_time + time.monotonic()) / 2)


def compute_usage(first: CpuSample, last: CpuSample) -> HostUsage:
    """Only the processes that are in both samples count."""
    duration = last.time - first.time

    def compute_cores(before: dict[ProcessKey, float], after: dict[ProcessKey, float]) -> dict[str, float]:
        cores = {str(kind): 0.0 for kind in MEASURED_KINDS}
        for key in before.keys() & after.keys():
            if (kind := _get_kind(key)) in cores:
                cores[kind] += (after[key] - before[key]) / duration
        return cores

    states = Counter({state: seconds - first.host_seconds[state] for state, seconds in last.host_seconds.items()})
    total = states.total() or 1.0
    return HostUsage(
        compute_cores(first.seconds, last.seconds),
        compute_cores(first.system_seconds, last.system_seconds),
        compute_cores(first.waiting_seconds, last.waiting_seconds),
        (states.total() - states["idle"] - states["iowait"] - states["steal"]) / total,
        states["steal"] / total,
        states["iowait"] / total,
        (last.sent_byte_count - first.sent_byte_count) / duration,
    )


def measure_memory(process_ids: Mapping[str, int]) -> dict[str, int]:
    """Return the sum of the proportional set sizes in bytes, by process kind."""
    byte_counts: Counter[str] = Counter()
    for key, process in _list_processes(process_ids):
        with contextlib.suppress(psutil.Error):
            byte_counts[_get_kind(key)] += process.memory_full_info().pss
    return dict(byte_counts)
