"""Compares a worker's Numba kernel for a frame of rows with the same merge in numpy. See journal/array-data-plane.md.

The numpy version is a lower bound for that design: it has one metric, and no entries, angles, means or replicas.
Run it as `python -m experiments.numpy_table_kernels`.
"""

import statistics
import time

import numpy as np

from ridethrough.model.arrays import find_run_starts
from ridethrough.operators import table_format as wire
from ridethrough.worker.dataflow.tables import layout
from ridethrough.worker.dataflow.tables.compiler import compile_tables
from ridethrough.worker.dataflow.tables.computation import Computation, RowTarget, TableRunner
from ridethrough.worker.dataflow.tables.owners import Permission
from tests.pipelines import make_pipeline
from tests.table_plane import START_NS, START_TIME, TableProducer, compile_version, make_ownership, make_views

SUM, MINIMUM, MAXIMUM, SQUARES, X_SUM = range(5)


def merge_runs(counts, table, starts, is_angle):
    """Return the counts and the table of each run of rows. A table is moment by row by metric."""
    lengths, totals = np.concatenate([starts[1:], [len(counts)]]) - starts, np.add.reduceat(counts, starts)
    merged = np.add.reduceat(table, starts, axis=1)
    np.minimum.reduceat(table[MINIMUM], starts, out=merged[MINIMUM])
    np.maximum.reduceat(table[MAXIMUM], starts, out=merged[MAXIMUM])
    shifts = np.zeros(counts.shape)
    np.subtract(table[MINIMUM], merged[MINIMUM].repeat(lengths, axis=0), out=shifts, where=(counts > 0) & ~is_angle)
    merged[X_SUM] += np.add.reduceat(counts * shifts, starts)
    deviations = table[X_SUM:] / np.maximum(counts, 1)
    deviations[0] += shifts
    deviations -= (merged[X_SUM:] / np.maximum(totals, 1)).repeat(lengths, axis=1)
    merged[SQUARES] += np.add.reduceat(counts * (deviations * deviations).sum(axis=0), starts)
    return totals, merged


def merge_with_numpy(table, masks, is_covered, data):
    words = np.frombuffer(data, np.int64).reshape(-1, 7)
    sources, values = words[:, 0] & wire.INDEX_MASK, words.view(np.float64)[:, 1:]
    if not (np.abs(values).max() <= wire.MAX_MOMENT and values[:, 0].min() >= 1 and values[:, 4].min() >= 0):
        raise ValueError("a moment is out of range")
    edge_sources = table.parts[0].sources
    edges = np.minimum(edge_sources.searchsorted(sources), len(edge_sources) - 1)
    is_new = (edge_sources[edges] == sources) & (masks[edges] != 0) & ~is_covered[edges]
    edges, values = edges[is_new], values[is_new]
    is_covered[edges] = True
    starts = find_run_starts(table.edges[edges, layout.EDGE_NODE])
    totals = np.add.reduceat(values[:, 1] / values[:, 0], starts)
    return totals, merge_runs(values[:, :1], values.T[1:, :, None].copy(), starts, table.is_angle)


def time_calls(prepare, function):
    samples = []
    for _ in range(300):
        state = prepare()
        start = time.perf_counter()
        function(state)
        samples.append(time.perf_counter() - start)
    return statistics.median(samples) * 1e6


def compare_kernels(row_count):
    ownership = make_ownership("grid", {(1,): range(row_count)})
    [view] = make_views([compile_version(make_pipeline(1, row_count))], [1, 0, -1], [ownership])
    producer = TableProducer(view, 1)
    producer.reducer.add_readings(producer.indices, np.full(row_count, START_NS), np.ones(row_count), 0, START_TIME)
    [(_, frame)] = producer.set_watermark(START_NS + 10**9, producer.indices, START_TIME + 1)
    [table] = compile_tables(view.record, 1)
    runner, part = TableRunner(table), table.parts[0]
    masks = RowTarget(runner, part).find_masks(Permission(ownership), 1)
    variants = {
        "Numba": (lambda: Computation(runner, 0), lambda state: state.merge_rows(part, masks, frame, 0)),
        "numpy": (lambda: np.zeros(row_count, bool), lambda state: merge_with_numpy(table, masks, state, frame.rows)),
    }
    for name, calls in variants.items():
        print(f"{row_count} rows, {name}: {time_calls(*calls):.1f} us")


if __name__ == "__main__":
    for count in (40, 240, 10_000):
        compare_kernels(count)
