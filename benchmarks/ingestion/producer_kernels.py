"""Times a producer's work for each reading, without a network, against a copy of the same arrays.

python -m benchmarks.ingestion.producer_kernels [CASE ...]
"""

import json
import resource
import sys
import time

import numpy as np

from ridethrough.client.producer.api import load_kernels
from ridethrough.client.producer.reports import ProducerCounters
from ridethrough.client.producer.sealer import WindowSealer
from ridethrough.model.compiled_graph import build_catalog, compile_graph
from ridethrough.model.graph import build_graph
from ridethrough.operators.moments import SUM
from tests.pipelines import make_pipeline

START = 1_800_000_000
SOURCE_COUNT, CALLS_PER_SECOND, READINGS_PER_SOURCE = 40_000, 10, 5
CALL_SIZE = SOURCE_COUNT * READINGS_PER_SOURCE
BY_SOURCE = np.arange(CALL_SIZE)
# The order of a call's readings, the window in seconds, and the readings in each call.
CASES = {
    "by-source": (BY_SOURCE, 1, CALL_SIZE),
    "by-time": (BY_SOURCE.reshape(SOURCE_COUNT, -1).T.ravel(), 1, CALL_SIZE),
    "shuffled": (np.random.default_rng(0).permutation(CALL_SIZE), 1, CALL_SIZE),
    "calls-of-100": (BY_SOURCE, 1, 100),
    "15-minute-window": (BY_SOURCE, 900, CALL_SIZE),
}


def measure_case(order, window_seconds, call_size):
    graph = build_graph(make_pipeline(SOURCE_COUNT // 16, 16, window_ms=1000 * window_seconds))
    sealer = WindowSealer(compile_graph(graph), 0, 5000, ProducerCounters())
    sealer.set_sources(sealer.graph, build_catalog(graph), np.arange(SOURCE_COUNT), START)
    sources, ordinals = np.divmod(order, READINGS_PER_SOURCE)
    values = np.random.default_rng(1).integers(1000, size=CALL_SIZE).astype(float)
    call_count, call_ns = max(window_seconds, 5) * CALLS_PER_SECOND, 10**9 // CALLS_PER_SECOND
    durations, value_sum, copies = np.zeros(3), 0, np.empty((3, CALL_SIZE), dtype=np.int64)
    for call in range(call_count + 1):
        timestamps = START * 10**9 + call * call_ns + ordinals * (call_ns // READINGS_PER_SOURCE)
        wall_time, times = START + (call + 1) / CALLS_PER_SECOND, [time.thread_time_ns()]
        for start in range(0, CALL_SIZE, call_size):
            rows = slice(start, start + call_size)
            sealer.add_readings(sources[rows], timestamps[rows], values[rows], 0, wall_time)
        times.append(time.thread_time_ns())
        value_sum += sum(sealed.rows["moments"][..., SUM].sum() for sealed in sealer.collect_sealed(wall_time))
        times.append(time.thread_time_ns())
        copies[0], copies[1], copies[2] = sources, timestamps, values.view(np.int64)
        durations += np.diff([*times, time.thread_time_ns()])
    if value_sum != call_count * values.sum():
        sys.exit(f"the sum is {value_sum}; expected {call_count * values.sum()}")
    figures = dict(zip(("accept_ns", "seal_ns", "copy_ns"), (durations / call_count / CALL_SIZE).round(1), strict=True))
    return figures | {"peak_mib": resource.getrusage(resource.RUSAGE_SELF).ru_maxrss >> 10}


if __name__ == "__main__":
    load_kernels()
    for name in sys.argv[1:] or CASES:
        print(json.dumps({"case": name, **measure_case(*CASES[name])}), flush=True)
