"""The tree, its placement, the producers' readings, and the check of each result."""

import math
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

import ridethrough
from ridethrough.model.pipeline import AGGREGATE_KIND
from ridethrough.testbed.workload import make_grid_workload
from tests.table_plane import TableProducer, compile_version, make_ownership, make_views

FRAME_RATES, FRAME_RATE_SHARES = (30.0, 50.0, 60.0, 120.0), (0.4, 0.2, 0.3, 0.1)
SLICE_MS = 20  # between a producer's calls


def load_documents(arguments):
    if arguments.workload:
        pipeline = ridethrough.load_pipeline(arguments.workload / "pipeline.json")
        inventory = ridethrough.load_inventory(arguments.workload / "inventory.json")
    else:
        pipeline, inventory = make_grid_workload()
        rates = np.random.default_rng(1).choice(FRAME_RATES, len(pipeline.sources), p=FRAME_RATE_SHARES).tolist()
        sources = tuple(replace(source, rate=rate) for source, rate in zip(pipeline.sources, rates, strict=True))
        pipeline = replace(pipeline, sources=sources)
    pipeline = replace(pipeline, window_ms=arguments.window_ms, deadline_ms=arguments.deadline_ms)
    if not arguments.classifiers:
        operators = tuple(operator for operator in pipeline.operators if operator.kind == AGGREGATE_KIND)
        pipeline = replace(pipeline, operators=operators, outputs=pipeline.outputs[:1])
    return pipeline, inventory


def assign_slots(pipeline, inventory, graph, workers_per_cluster):
    """Place the operators with the solver, and divide each cluster's subtrees evenly among its workers."""
    placeable = replace(pipeline, window_ms=1000, deadline_ms=1000)
    assignments = ridethrough.plan_placement(placeable, inventory, thread_count=2).assignments
    indices = {cluster.name: index for index, cluster in enumerate(inventory.clusters)}
    clusters = np.array([indices[assignments[operator.name]] for operator in pipeline.operators])
    slots, order = clusters * workers_per_cluster, graph.subtree_ranks.argsort()
    for cluster in np.unique(clusters):
        members = order[clusters[order] == cluster]
        loads = graph.demands[members].cumsum()
        slots[members] += (loads - graph.demands[members]) * workers_per_cluster // loads[-1]
    return slots


@dataclass
class ReadingSlice:
    sources: np.ndarray
    offsets: np.ndarray  # in the window, in nanoseconds
    values: np.ndarray


class Workload:
    """Every window has the same readings, except that their values are shifted by the window's number."""

    def __init__(self, arguments):
        self.pipeline, self.inventory = load_documents(arguments)
        version = compile_version(self.pipeline)
        _, self.graph, catalog = version
        self.worker_count = len(self.inventory.clusters) * arguments.workers_per_cluster
        self.producer_sources = np.array_split(np.arange(self.graph.source_count), arguments.producers)
        groups = {(owner,): sources.tolist() for owner, sources in enumerate(self.producer_sources, 1)}
        slots = assign_slots(self.pipeline, self.inventory, self.graph, arguments.workers_per_cluster)
        ownership = make_ownership(self.pipeline.name, groups)
        [self.view] = make_views([version], slots, [ownership], worker_count=self.worker_count)
        self.window_ns, counts = self.graph.window_ms * 10**6, np.maximum(catalog.declared_counts, 1)
        sources = np.arange(len(counts)).repeat(counts)
        offsets = (np.arange(len(sources)) - (counts.cumsum() - counts)[sources]) * self.window_ns // counts[sources]
        values = np.random.default_rng(1).integers(0, 1000, len(sources)).astype(float)
        self.reading_count, self.slice_count = len(sources), max(self.graph.window_ms // SLICE_MS, 1)
        self.slices, order = [], np.lexsort((sources, offsets))
        slice_indices = offsets[order] * self.slice_count // self.window_ns
        for own in self.producer_sources:
            is_own = np.isin(sources[order], own)
            selections = (order[is_own & (slice_indices == index)] for index in range(self.slice_count))
            self.slices.append([ReadingSlice(sources[rows], offsets[rows], values[rows]) for rows in selections])
        self._columns, self._counts = (sources, values), counts
        self._complete_statistics = self._compute_statistics(np.arange(len(counts)))

    def create_producer(self, index, window):
        """Return a producer that observes `window` from its start."""
        wall_time = window * self.window_ns / 1e9
        producer = TableProducer(self.view, index + 1, wall_time)
        producer.set_watermark(window * self.window_ns, self.producer_sources[index], wall_time)
        return producer

    def create_readings(self, index, window, slice_index):
        part = self.slices[index][slice_index]
        return part.sources, part.offsets + window * self.window_ns, part.values + window % 1024, 0

    def _compute_statistics(self, covered):
        sources, values = (column[np.isin(self._columns[0], covered)] for column in self._columns)
        total = (values / self._counts[sources]).sum()
        return len(values), values.sum(), values.min(), values.max(), values.std(), total

    def check_result(self, result):
        is_complete, shift = (
            len(result.covered) == len(self._counts),
            result.window_start_ms // self.graph.window_ms % 1024,
        )
        expected = self._complete_statistics if is_complete else self._compute_statistics(np.array(result.covered))
        (count, value_sum, minimum, maximum, stddev, total), actual = expected, result.metrics["value"]
        is_exact = (actual.count, actual.sum) == (count, value_sum + count * shift)
        is_exact &= (actual.min, actual.max) == (minimum + shift, maximum + shift)
        is_exact &= math.isclose(actual.total, total + shift * len(result.covered), rel_tol=1e-9)
        if not (is_exact and math.isclose(actual.stddev, stddev, rel_tol=1e-9)):
            raise AssertionError(f"window {result.window_start_ms} has {actual}; expected {expected} with {shift=}")
