"""Divides a classifier's CPU time per window among its steps, for the inputs of the fast workload's classifiers.

Run it as `python -m benchmarks.main_job.array_data_plane.classifier_costs`. It omits the replica, the channel to the
operator's process and the replication, which `benchmarks/operators/operator_overhead.py` measures.
"""

import numpy as np
from pyroaring import BitMap

from benchmarks.main_job.array_data_plane.memory import Stopwatch
from ridethrough.model.compiled_graph import compile_graph
from ridethrough.model.data.result import convert_sources
from ridethrough.model.data.summary import Summary
from ridethrough.model.graph import build_graph
from ridethrough.operators.execution import Executor, build_context, build_definition, load_kind
from ridethrough.operators.inputs import compute_input_key, decode_window, encode_input, unite_summaries
from ridethrough.process.setup import retain_freed_memory
from ridethrough.testbed.workload import make_grid_workload

WARM_UP_WINDOWS, WINDOW_COUNT = 40, 200


def draw_inputs(generator, scopes):
    inputs = {}
    for name, sources in scopes.items():
        means = np.stack([sources, generator.normal(100, 1, len(sources))], axis=1)
        total = float(means[:, 1].sum())
        moments = (float(len(sources)), total, 90.0, 110.0, 1.0, total, 1.0)
        inputs[name] = Summary(BitMap(convert_sources(sources)), BitMap(), (moments,), means.tobytes())
    return inputs


def measure_steps(graph, open_window_count):
    """A window is committed once `open_window_count` further ones have been evaluated."""
    spec, generator, encoded = next(iter(graph.specs.values())), np.random.default_rng(1), {}
    context = build_context(build_definition(graph, spec))
    classifier = Executor(load_kind(spec.kind), context).operator
    scopes = {name: graph.list_upstream_sources(index) for index, name in spec.input_names.items()}
    for window in range(1, WARM_UP_WINDOWS + WINDOW_COUNT):
        if window <= WARM_UP_WINDOWS:
            stopwatch = Stopwatch()
        inputs = draw_inputs(generator, scopes)
        covered = stopwatch.time_call("unite inputs", unite_summaries, list(inputs.values()), False).covered
        stopwatch.time_call("input key", compute_input_key, b"", inputs, {})
        encoded[window] = stopwatch.time_call("encode", encode_input, window, covered, inputs, [])
        decoded = stopwatch.time_call("decode, twice", decode_window, encoded[window], context)
        stopwatch.time_call("evaluate", classifier.evaluate_window, decoded)
        if (data := encoded.pop(window - open_window_count, None)) is not None:
            decoded = stopwatch.time_call("decode, twice", decode_window, data, context)
            stopwatch.time_call("commit", classifier.commit_window, decoded)
    steps = ", ".join(f"{step} {total / WINDOW_COUNT * 1e6:.0f}" for step, total in stopwatch.seconds.items())
    total = stopwatch.seconds.total() / WINDOW_COUNT * 1e6
    print(f"{len(covered)} sources, {open_window_count} windows behind: {total:.0f} us per window: {steps}")


def main():
    retain_freed_memory()
    graph = compile_graph(build_graph(make_grid_workload()[0]))
    for open_window_count in (0, 2):
        measure_steps(graph, open_window_count)


if __name__ == "__main__":
    main()
