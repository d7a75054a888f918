"""Fits a `CostModel` by timing the workers' own operator code at two sizes for each coefficient.

One window's work is to decode the operator's input, compute its summary and encode it. Socket I/O, heartbeats and
cache misses after an idle period are not included, so declared capacity must leave slack for them.
"""

import itertools
import statistics
import time
from collections.abc import Callable

import numpy as np

from ridethrough.importers.cost_model import CostModel
from ridethrough.model.compiled_graph import CompiledGraph, compile_graph
from ridethrough.model.data.summary import Summary
from ridethrough.model.encoding import ENCODER, make_decoder
from ridethrough.model.graph import build_graph
from ridethrough.model.pipeline import AGGREGATE_KIND, ANOMALY_KIND, Operator, Output, Pipeline, Source
from ridethrough.operators.aggregate import merge_summaries, summarize_leaves
from ridethrough.operators.execution import Executor, build_context, build_definition, load_kind
from ridethrough.operators.inputs import encode_input, unite_summaries
from ridethrough.operators.moments import SourceWindows, reduce_sources
from ridethrough.process.setup import retain_freed_memory
from ridethrough.transport.messages import Batch
from ridethrough.worker.dataflow.rows import decode_batch

WindowTask = Callable[[], None]

_WARMUP_COUNT = 2
_SAMPLE_COUNT = 15
_SOURCE_COUNT = 4096
_INPUT_COUNT = 32

_BATCH_DECODER = make_decoder(Batch)
_SUMMARY_DECODER = make_decoder(Summary)


def measure_costs() -> CostModel:
    """Return the operators' costs on this machine. Gives this process the allocator settings of a worker."""
    retain_freed_memory()
    leaf, aggregate, anomaly, many_sources, wide_aggregate, wide_anomaly, large_anomaly = measure_tasks(
        make_leaf_task(1),
        make_aggregate_task(1),
        make_classifier_task(1, 1),
        make_leaf_task(_SOURCE_COUNT),
        make_aggregate_task(_INPUT_COUNT),
        make_classifier_task(_INPUT_COUNT, 1),
        make_classifier_task(1, _SOURCE_COUNT),
    )
    return CostModel(
        leaf_us=_round_cost(leaf),
        source_us=_round_cost((many_sources - leaf) / (_SOURCE_COUNT - 1)),
        reading_us=0.0,  # producers reduce the readings of built-in leaves
        aggregate_us=_round_cost(aggregate),
        aggregate_input_us=_round_cost((wide_aggregate - aggregate) / (_INPUT_COUNT - 1)),
        anomaly_us=_round_cost(anomaly),
        anomaly_input_us=_round_cost((wide_anomaly - anomaly) / (_INPUT_COUNT - 1)),
        anomaly_source_us=_round_cost((large_anomaly - anomaly) / (_SOURCE_COUNT - 1)),
    )


def measure_tasks(*tasks: WindowTask) -> list[float]:
    """Return each task's median thread CPU time in microseconds.

    The tasks take turns, so that a change in machine load affects all alike and cancels in their differences.
    """
    rounds = [[_time_task(task) for task in tasks] for _ in range(_WARMUP_COUNT + _SAMPLE_COUNT)]
    return [statistics.median(durations) for durations in zip(*rounds[_WARMUP_COUNT:], strict=True)]


def make_leaf_task(source_count: int) -> WindowTask:
    """Return a function that does a leaf's work for one window."""
    graph = _make_graph(1, source_count)
    frame = ENCODER.encode(_make_batch(graph))

    def process_window() -> None:
        ENCODER.encode(summarize_leaves(decode_batch(_BATCH_DECODER.decode(frame), graph).rows, graph))

    return process_window


def make_aggregate_task(input_count: int) -> WindowTask:
    """Return a function that does an aggregate's work for one window."""
    frames = _make_summary_frames(_make_graph(input_count, 16))

    def process_window() -> None:
        summaries = [_SUMMARY_DECODER.decode(frame) for frame in frames]
        ENCODER.encode(merge_summaries(summaries, keep_source_means=True))

    return process_window


def make_classifier_task(input_count: int, sources_per_input: int) -> WindowTask:
    """Return a function that encodes, scores and commits one window."""
    graph = _make_graph(input_count, sources_per_input)
    frames = _make_summary_frames(graph)
    spec, windows = graph.specs[input_count], itertools.count()
    executor = Executor(load_kind(spec.kind), build_context(build_definition(graph, spec)))

    def process_window() -> None:
        inputs = {spec.input_names[leaf]: _SUMMARY_DECODER.decode(frame) for leaf, frame in enumerate(frames)}
        summary = unite_summaries(list(inputs.values()), keep_source_means=False)
        data = encode_input(next(windows), summary.covered, inputs, [])
        executor.evaluate_window(data)
        executor.commit_window(data)

    return process_window


def _time_task(task: WindowTask) -> float:
    task()  # untimed, so that the cache state does not depend on the previous task
    start = time.thread_time_ns()
    task()
    return (time.thread_time_ns() - start) / 1000


def _round_cost(cost_us: float) -> float:
    return float(f"{max(cost_us, 0):.2g}")


def _make_graph(leaf_count: int, sources_per_leaf: int) -> CompiledGraph:
    """Return the graph of `leaf_count` leaves followed by one classifier over them."""
    leaves = [
        Operator(f"leaf-{leaf}", AGGREGATE_KIND, 1, tuple(f"sub-{leaf}-{index}" for index in range(sources_per_leaf)))
        for leaf in range(leaf_count)
    ]
    inputs = tuple(leaf.name for leaf in leaves)
    classifier = Operator("classifier", ANOMALY_KIND, 1, inputs=inputs, parameters={"warmup_windows": _WARMUP_COUNT})
    pipeline = Pipeline(
        name="costs",
        window_ms=1000,
        deadline_ms=1000,
        sources=tuple(Source(name) for leaf in leaves for name in leaf.sources),
        operators=(*leaves, classifier),
        outputs=(Output(classifier.name),),
    )
    return compile_graph(build_graph(pipeline))


def _make_batch(graph: CompiledGraph) -> Batch:
    count = graph.source_count
    values, counts = np.random.default_rng(0).normal(size=(count, 1)), np.ones((count, 1), dtype=np.int64)
    rows = reduce_sources(SourceWindows(np.arange(count), counts, np.zeros(count, dtype=np.bool_), values))
    return Batch(0, graph.schema_digest, 0, rows.tobytes())


def _make_summary_frames(graph: CompiledGraph) -> list[bytes]:
    summaries = summarize_leaves(decode_batch(_make_batch(graph), graph).rows, graph)
    return [ENCODER.encode(summary) for _, summary in summaries]
