"""Times an unprepared repair in a placer's thread while its event loop is busy. See journal/repair-latency.md."""

import argparse
import asyncio
import socket
import statistics
import sys
import time
from functools import partial

from benchmarks.main_job.workloads import make_reference
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.placer.launcher import GIL_SWITCH_INTERVAL
from ridethrough.placer.planning.kernel_loading import load_kernels
from ridethrough.placer.server import AsyncioRuntime
from tests.epochs import apply_change, make_state

HANDLER_SECONDS = 70e-6  # as a relay's report


async def handle_messages(utilization, gaps):
    """Keep the loop busy for the share `utilization` of each 2 ms, and append the times between its iterations."""
    sender, receiver = socket.socketpair()
    with sender, receiver:
        while True:
            for _ in range(round(utilization * 0.002 / HANDLER_SECONDS)):
                sender.send(b"report")
                receiver.recv(16)
                end_time = time.perf_counter() + HANDLER_SECONDS
                while time.perf_counter() < end_time:
                    pass
            start_time = time.perf_counter()
            await asyncio.sleep((1 - utilization) * 0.002)
            gaps.append(time.perf_counter() - start_time)


async def measure_repairs(state, utilization, method):
    compute, gaps, durations = getattr(AsyncioRuntime(thread_count=1), method), [0.0], []
    task = asyncio.create_task(handle_messages(utilization, gaps))
    for clusters in state.domains[:5]:
        await asyncio.sleep(0.02)
        start_time = time.perf_counter()
        await compute(partial(apply_change, state, MembershipChange(state.list_members(clusters))))
        durations.append(time.perf_counter() - start_time)
    task.cancel()
    median_ms, max_ms, gap_ms = (1000 * value for value in (statistics.median(durations), max(durations), max(gaps)))
    print(f"loop {utilization:4.0%}, {method:16}: median {median_ms:4.0f} ms, max {max_ms:4.0f}, loop gap {gap_ms:.0f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=int, default=1, help="times 1,200 workers and 3,000 operators")
    load_kernels()
    state = make_state(*make_reference(0, parser.parse_args().scale))
    sys.setswitchinterval(GIL_SWITCH_INTERVAL)
    for utilization in (0.0, 0.5, 1.0):
        for method in ("compute", "compute_urgently"):
            asyncio.run(measure_repairs(state, utilization, method))


if __name__ == "__main__":
    main()
