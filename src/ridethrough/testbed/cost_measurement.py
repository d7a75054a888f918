"""Fits a `CostModel` by timing the workers' own operator code at two sizes for each coefficient.

One window's work is to decode the operator's input, compute its summary and encode it. Socket I/O, heartbeats and
cache misses after an idle period are not included, so declared capacity must leave slack for them.
"""

import itertools
import statistics
import time
from collections.abc import Callable, Sequence

import numpy as np
from msgspec.structs import replace

from ridethrough.importers.cost_model import CostModel
from ridethrough.model.compiled_graph import compile_graph
from ridethrough.model.encoding import ENCODER, make_decoder
from ridethrough.model.epoch import Deployment, Epoch, EpochRecord
from ridethrough.model.graph import build_graph
from ridethrough.model.pipeline import AGGREGATE_KIND, ANOMALY_KIND, Operator, Output, Pipeline, Source
from ridethrough.operators import table_format as wire
from ridethrough.operators.execution import Executor, build_context, build_definition, load_kind
from ridethrough.operators.inputs import encode_input, unite_summaries
from ridethrough.process.setup import retain_freed_memory
from ridethrough.transport.messages import RecordFrame, RowFrame
from ridethrough.transport.node import Instant
from ridethrough.worker.dataflow.tables.core import HostInput, TableDataflow

WindowTask = Callable[[], object]

_WARMUP_COUNT = 2
_SAMPLE_COUNT = 15
_SOURCE_COUNT = 4096
_INPUT_COUNT = 32

_FRAME_DECODER = make_decoder(RowFrame | RecordFrame)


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
    record = _make_record(1, source_count, ANOMALY_KIND)
    return _make_table_task(record, 0, [_make_row_frame(record)])


def make_aggregate_task(input_count: int) -> WindowTask:
    """Return a function that does an aggregate's work for one window."""
    record = _make_record(input_count, 16, AGGREGATE_KIND)
    return _make_table_task(record, input_count, _make_record_frames(record))


def make_classifier_task(input_count: int, sources_per_input: int) -> WindowTask:
    """Return a function that encodes, scores and commits one window."""
    record = _make_record(input_count, sources_per_input, ANOMALY_KIND)
    graph, merge_frames = record.graphs[b""], _make_table_task(record, input_count, _make_record_frames(record))
    spec = graph.specs[input_count]
    executor = Executor(load_kind(spec.kind), build_context(build_definition(graph, spec)))

    def process_window() -> None:
        items = merge_frames()
        inputs = {spec.input_names[item.partial.operator]: item.partial.summary for item in items}
        summary = unite_summaries(list(inputs.values()), keep_source_means=False)
        data = encode_input(items[0].window, summary.covered, inputs, [])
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


def _make_record(leaf_count: int, sources_per_leaf: int, root_kind: str) -> EpochRecord:
    """Return an epoch of `leaf_count` leaves and one root over them. Each operator has the slot of its own index."""
    leaves = [
        Operator(f"leaf-{leaf}", AGGREGATE_KIND, 1, tuple(f"sub-{leaf}-{index}" for index in range(sources_per_leaf)))
        for leaf in range(leaf_count)
    ]
    inputs = tuple(leaf.name for leaf in leaves)
    parameters = {"warmup_windows": _WARMUP_COUNT} if root_kind == ANOMALY_KIND else {}
    root = Operator("root", root_kind, 1, inputs=inputs, parameters=parameters)
    pipeline = Pipeline(
        name="costs",
        window_ms=1000,
        deadline_ms=1000,
        sources=tuple(Source(name) for leaf in leaves for name in leaf.sources),
        operators=(*leaves, root),
        outputs=(Output(root.name),),
    )
    slots = np.arange(leaf_count + 1)
    epoch = Epoch(
        number=1,
        previous_digest=b"",
        cause="",
        created_ms=0,
        detected_ms=None,
        inventory_digest=b"",
        deployments=(Deployment(pipeline.name, b"", b"", b"", 0, len(slots)),),
        drained_targets=(),
        cluster_names=("",),
        capacities=slots[:1],
        slot_offsets=np.array([0, len(slots)]),
        incarnations=slots + 1,
        addresses=slots.astype("S").tobytes(),
        schedulable=slots >= 0,
        relay_slots=slots[:0],
        operator_slots=slots,
    )
    return EpochRecord(epoch, b"", b"digest", {b"": compile_graph(build_graph(pipeline))}, {})


def _start_worker(record: EpochRecord, slot: int) -> TableDataflow:
    worker = TableDataflow(slot + 1)
    worker.activate_epoch(record, slot, Instant(0, 0))
    return worker


def _make_row_frame(record: EpochRecord) -> RowFrame:
    """Return one reading of every source, from an owner with a later epoch."""
    graph = record.graphs[b""]
    rows = np.zeros((graph.source_count, wire.compute_row_width(1, has_angles=False)))
    rows.view(np.int64)[:, 0], rows[:, 1 + wire.ROW_COUNT] = np.arange(len(rows)), 1
    rows[:, 1 + wire.ROW_SUM : 1 + wire.ROW_SQUARES] = np.random.default_rng(0).normal(size=(len(rows), 1))
    return RowFrame(1, record.epoch.number + 1, graph.schema_digest, 0, rows.tobytes())


def _make_record_frames(record: EpochRecord) -> list[RecordFrame]:
    rows, frames = _make_row_frame(record), []
    for slot in range(len(record.epoch.operator_slots) - 1):
        worker = _start_worker(record, slot)
        worker.accept_rows(rows, Instant(0, 0))
        frames += [frame for _, frame, _ in worker.collect_emission(Instant(0, 0))[0]]
    return frames


def _make_table_task(
    record: EpochRecord, slot: int, frames: Sequence[RowFrame | RecordFrame]
) -> Callable[[], list[HostInput]]:
    """Return a function that decodes `frames` as those of the next window, merges them, and encodes the output."""
    worker, windows, encoded = _start_worker(record, slot), itertools.count(), list(map(ENCODER.encode, frames))

    def process_window() -> list[HostInput]:
        now = Instant(window := next(windows), window)
        for frame in (replace(_FRAME_DECODER.decode(data), window=window) for data in encoded):
            (worker.accept_rows if isinstance(frame, RowFrame) else worker.accept_records)(frame, now)
        emitted, host_inputs = worker.collect_emission(now)
        worker.expire_windows(now)
        ENCODER.encode([frame for _, frame, _ in emitted])
        return host_inputs

    return process_window
