"""Joins a producer's reducer, one worker's table and the hosted operators under an epoch with a single worker."""

import functools
from collections.abc import Iterator, Sequence

import numpy as np
from pyroaring import BitMap

from ridethrough.client.producer.reducer import StreamReducer
from ridethrough.client.producer.routing import RoutingTable, find_edge_keys
from ridethrough.client.producer.sealed_rows import SealedRows
from ridethrough.client.subscriber.record_decoding import RecordDecoder
from ridethrough.gateway.formats.readings import Readings
from ridethrough.model.compiled_graph import build_catalog, compile_graph
from ridethrough.model.data.result import OutputScope, PipelineView, Result
from ridethrough.model.data.summary import Summary
from ridethrough.model.epoch import Deployment, Epoch, EpochRecord
from ridethrough.model.epoch.owners import InputKey, InputKind, OwnerGroup, Ownership
from ridethrough.model.graph import build_graph
from ridethrough.model.pipeline import Pipeline
from ridethrough.operators.inputs import SourceWindows
from ridethrough.replay.hosted import HostedOperators
from ridethrough.transport.node import Instant
from ridethrough.worker.dataflow.tables.compiler import compile_tables
from ridethrough.worker.dataflow.tables.computation import Computation, RawRows, RowTarget, TableRunner
from ridethrough.worker.dataflow.tables.owners import Permission

CLUSTER_NAME = "replay"
_OWNER = 1
_UNLIMITED_MS = 10**12  # as the allowed lateness and the lead, so that only watermarks seal and no reading is `future`


def _build_view(pipeline: Pipeline) -> PipelineView:
    indexed = build_graph(pipeline)
    graph, deployment = compile_graph(indexed), Deployment(pipeline.name, b"", b"", b"", 0, len(pipeline.operators))
    owners = OwnerGroup(InputKey(InputKind.PRODUCER), BitMap(range(graph.source_count)), (_OWNER,))
    epoch = Epoch(
        number=0,
        previous_digest=b"",
        cause=CLUSTER_NAME,
        created_ms=0,
        detected_ms=None,
        inventory_digest=b"",
        deployments=(deployment,),
        drained_targets=(),
        cluster_names=(CLUSTER_NAME,),
        capacities=np.zeros(1, np.int64),
        slot_offsets=np.arange(2, dtype=np.int32),
        incarnations=np.ones(1, np.int64),
        addresses=CLUSTER_NAME.encode(),
        schedulable=np.ones(1, np.bool_),
        relay_slots=np.zeros(0, np.int32),
        operator_slots=np.zeros(len(pipeline.operators), np.int32),
        ownerships=(Ownership(pipeline.name, (owners,)),),
    )
    return PipelineView(EpochRecord(epoch, b"", b"", {b"": graph}, {}), deployment, graph, build_catalog(indexed))


class LocalDataflow:
    """Its clock follows the windows. It observes every source from the start of the first one."""

    def __init__(self, pipeline: Pipeline) -> None:
        view = self.view = _build_view(pipeline)
        graph, self._sources = view.graph, np.arange(view.graph.source_count)
        self.hosted = HostedOperators(graph)
        self.reducer = StreamReducer(graph, _UNLIMITED_MS, _UNLIMITED_MS)
        self.reducer.set_sources(graph, view.catalog, self._sources, 0.0)
        self._routes = RoutingTable(view, self._sources, find_edge_keys(view, self._sources, self._sources))
        [table] = compile_tables(view.record, 0)
        self._target = RowTarget(TableRunner(table, 0.0), table.parts[0])
        self._decoder = RecordDecoder(view.record, view.deployment)
        masks = self._target.find_masks(Permission(self._decoder.ownership), _OWNER)
        assert masks is not None
        self._owner_masks = masks
        self._scopes = {name: OutputScope(graph, view.catalog, name) for name in graph.outputs}
        self._result_windows: dict[str, int] = {}  # of each output's latest result
        self._next_window: int | None = None

    def run_window(self, window: int, parts: Sequence[Readings]) -> Iterator[Result]:
        """`parts` has all readings of `window`, which follows the previous call's."""
        if self._next_window is None:
            self.reducer.record_observation(self._sources, np.array([window * self.view.graph.window_ms * 10**6]))
        elif self.view.catalog.hold_ms:
            for empty_window in range(self._next_window, window):
                if not len((sealed := self._seal_window(empty_window, ())).rows):  # every hold has expired
                    break
                yield from self._compute_results(sealed)
        self._next_window = window + 1
        yield from self._compute_results(self._seal_window(window, parts))

    def _seal_window(self, window: int, parts: Sequence[Readings]) -> SealedRows:
        window_ms = self.view.graph.window_ms
        wall_time = self.reducer.schedule.get_deadline(window) - window_ms / 2000  # all earlier windows are due
        for sources, metrics, timestamps, values, _ in parts:
            self.reducer.add_readings(sources, timestamps, values, metrics, wall_time)
        self.reducer.advance_watermark((window + 1) * window_ms * 10**6, self._sources, wall_time)
        [sealed] = self.reducer.collect_sealed(wall_time)
        return sealed

    def _compute_results(self, sealed: SealedRows) -> Iterator[Result]:
        view, window = self.view, sealed.window
        summaries, raw_readings = self._merge_rows(sealed)
        self.hosted.evaluate_window(window, summaries, raw_readings)
        for name, index in view.graph.outputs.items():
            if (summary := summaries[index]).covered:
                skipped_count = window - self._result_windows.get(name, window - 1) - 1
                self._result_windows[name] = window
                yield Result(
                    pipeline=view.deployment.name,
                    output=name,
                    epoch=view.record.epoch.number,
                    window_start_ms=window * view.graph.window_ms,
                    window_end_ms=(window + 1) * view.graph.window_ms,
                    coverage=self._scopes[name].compute_coverage(summary.covered),
                    latency_ms=0.0,
                    skipped_windows=skipped_count,
                    cluster=CLUSTER_NAME,
                    _summary=summary,
                    _view=view,
                    _scope=self._scopes[name],
                )

    def _merge_rows(self, sealed: SealedRows) -> tuple[dict[int, Summary], dict[int, Sequence[SourceWindows]]]:
        """Return the record of each operator that an output or a hosted operator reads, and the leaves' readings."""
        [(_, frame)] = self._routes.create_frames(sealed, _OWNER)
        computation, table = Computation(self._target.runner, sealed.window), self._target.runner.table
        computation.merge_rows(self._target.part, self._owner_masks, frame, 0)
        summaries: dict[int, Summary] = {}
        for _, data in computation.emit_records(Instant(0.0, 0.0)):
            for partial in self._decoder.decode_records(data):
                if partial.summary.source_means or partial.operator not in summaries:  # a subscriber's copy has none
                    summaries[partial.operator] = partial.summary
        get_frame = functools.cache(lambda _: RawRows(frame, table.is_angle))
        raw_readings: dict[int, Sequence[SourceWindows]]
        raw_readings = {leaf: computation.list_raw_readings(leaf, get_frame) for leaf in table.raw_edges}
        computation.release_state()
        return summaries, raw_readings
