"""Loads the producer's kernels, so that no later call blocks the event loop.

A cold cache is filled by child processes, which compile in parallel and leave the caller's interpreter responsive.
"""

import contextlib
import os
import subprocess
import sys
from functools import cache

import numpy as np

from ridethrough.client.producer import cells, collection, kernel_inputs, layout, routing, sealing, timestamps
from ridethrough.client.producer.sealed_rows import NO_RAW
from ridethrough.client.producer.tables import ReadingTables
from ridethrough.solver.kernel_cache import has_disk_cache, load_from_cache

GROUP_COUNT = 3  # of kernels with similar compilation times
COMPILATION_TIMEOUT = 120.0


def warm_up(group: int | None = None) -> None:
    """Call each kernel of `group`, or of all groups, with the types that the producer passes."""
    tables, empty, no_rows = ReadingTables(np.zeros(1, np.bool_), 1), np.zeros(0, np.int64), np.zeros((0, 7), np.int64)
    integers, floats = (kernel_inputs.convert_input(empty, dtype) for dtype in (np.int64, np.float64))
    state = tables.state
    if group in (0, None):
        cells.insert_readings(state, (integers, integers, integers, floats), (0, 0, 0, 0), np.zeros(0, np.uint8), 0)
    if group in (1, None):
        collection.collect_window(state, empty, 0, no_rows, empty, NO_RAW)
        collection.discard_series(state, empty)
        sealing.advance_event_times(state, empty, 0)
    if group in (2, None):
        cells.merge_readings(state, empty, empty, np.zeros(0), 0)
        kernel_inputs.has_only_value(np.zeros(0, np.int32), integers, 0)
        routing.route_rows((empty, no_rows), (no_rows, empty, NO_RAW), 1, no_rows, empty)
        sealing.apply_times(state, integers, integers, 0)
        sealing.seal_expired(state, 0)
        sealing.report_unsealed(state, np.zeros(0, np.bool_), 0, empty)
        timestamps.find_newest_times(state, integers, empty)
        tables.extend_sources(1)
        timestamps.has_timestamps(tables.state, 0, np.full(1, layout.NEVER))


def _compile_in_children() -> None:
    """The caller may have threads, so this does not fork. Any failure only leaves the cache cold."""
    environment, children = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}, []
    try:
        with contextlib.suppress(OSError, subprocess.TimeoutExpired):
            for group in range(GROUP_COUNT):
                command = [sys.executable, "-P", "-c", f"from {__name__} import warm_up; warm_up({group})"]
                streams = subprocess.DEVNULL
                children.append(
                    subprocess.Popen(command, stdin=streams, stdout=streams, stderr=streams, env=environment)
                )
            for child in children:
                child.wait(COMPILATION_TIMEOUT)
    finally:
        for child in children:
            child.kill()
            child.wait()


@cache
def load_or_compile(is_numba_shared: bool) -> None:
    """With `is_numba_shared`, another thread may be compiling, which `load_from_cache` would disturb."""
    if not is_numba_shared:
        if load_from_cache(warm_up):
            return
        if has_disk_cache(cells.insert_readings) and sys.executable and not getattr(sys, "frozen", False):
            _compile_in_children()
            if load_from_cache(warm_up):
                return
    warm_up()
