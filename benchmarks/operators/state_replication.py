"""Compares the costs of replaying inputs, shipping snapshots and evaluating on both replicas, for one window.

It calls the production executor in one process, so it excludes the transport, whose cost follows the bytes.
"""

import statistics
import time
from collections import defaultdict

import numpy as np
from pyroaring import BitMap

from benchmarks.main_job.analytics_workload import AreaModel
from examples.analytics.oscillation import OscillationDetector
from ridethrough.model.data.summary import Summary
from ridethrough.operators.anomaly.classifier import AnomalyClassifier
from ridethrough.operators.execution import Executor
from ridethrough.operators.inputs import encode_arrays
from ridethrough.operators.interface import OperatorContext

RATE, MEASURED_WINDOWS = 50, 15
GENERATOR = np.random.default_rng(1)


def encode_readings(window, source_count):
    offsets = np.tile(np.arange(RATE) * 10**9 // RATE, source_count)
    readings = np.column_stack([GENERATOR.normal(size=len(offsets)), offsets])
    batch = np.arange(source_count, dtype="<i4").tobytes(), np.full(source_count, RATE, "<i4").tobytes(), readings.data
    return encode_arrays(window, BitMap(range(source_count)), {}, [batch])


def encode_summary(window, source_count, has_means=False):
    covered = BitMap(range(source_count))
    covered.run_optimize()
    means = np.column_stack([np.arange(source_count), GENERATOR.normal(size=source_count)]).tobytes() * has_means
    summary = Summary(covered, BitMap(), ((1.0, 1.0, 1.0, 1.0, 0.0, 1.0, 0.0),), means)
    return encode_arrays(window, covered, {"input": summary}, [])


def measure_kind(kind, source_count, encode_input, warmup_windows):
    names, parameters = tuple(map(str, range(source_count))), {"load_seconds": 0, "cpu_seconds": 0.25}
    context = OperatorContext("operator", parameters, names, input_names=("input",))
    primary, standby, samples = Executor(kind, context), Executor(kind, context), defaultdict(list)

    def time_call(name, function, *arguments):
        start_time = time.process_time()
        result = function(*arguments)
        samples[name].append(1000 * (time.process_time() - start_time))
        return result

    for window in range(warmup_windows):
        primary.commit_window(encode_input(window, source_count))
    for window in range(warmup_windows, warmup_windows + MEASURED_WINDOWS):
        data = encode_input(window, source_count)
        time_call("evaluate", primary.evaluate_window, data)
        time_call("commit", primary.commit_window, data)
        state = time_call("encode", primary.operator.encode_state)
        time_call("restore", standby.operator.restore_state, state)
    evaluate, commit, encode, restore = map(statistics.median, samples.values())
    print(f"{kind.__name__}: {evaluate + commit:.2f} ms of its own")
    for name, size, milliseconds in (
        ("replay inputs", len(data), commit),
        ("ship snapshots", len(state), encode + restore),
        ("evaluate on both", len(data), commit + evaluate),
    ):
        print(f"  {name}: {size / 1000:,.1f} KB and {milliseconds:.2f} ms more")


if __name__ == "__main__":
    measure_kind(OscillationDetector, 15, encode_readings, 60)
    measure_kind(AreaModel, 3333, encode_summary, 60)
    measure_kind(AnomalyClassifier, 13_333, lambda *arguments: encode_summary(*arguments, has_means=True), 20)
