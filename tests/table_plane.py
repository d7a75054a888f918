"""Joins the array data plane's cores in memory, under epochs that the caller constructs."""

import math

import numpy as np
from pyroaring import BitMap

from ridethrough.client.producer.reducer import StreamReducer
from ridethrough.client.producer.router import TableRouter
from ridethrough.client.subscriber.delivery import ResultSelector
from ridethrough.client.subscriber.record_decoding import RecordDecoder
from ridethrough.model.compiled_graph import build_catalog, compile_graph
from ridethrough.model.data.result import PipelineView
from ridethrough.model.encoding import ENCODER, compute_digest
from ridethrough.model.epoch import Deployment, Epoch, EpochRecord
from ridethrough.model.epoch.owners import InputKey, InputKind, OwnerGroup, Ownership
from ridethrough.model.graph import build_graph
from ridethrough.model.window_schedule import WindowSchedule
from ridethrough.transport.messages.table_frames import RowFrame
from ridethrough.transport.node import Instant
from ridethrough.worker.dataflow.tables.compiler import OutputDestination
from ridethrough.worker.dataflow.tables.core import TableDataflow

START_TIME = 1_800_000_000  # in Unix seconds; the start of a window of any length that the tests use
START_NS = START_TIME * 10**9


def compile_version(pipeline):
    graph = build_graph(pipeline)
    return pipeline.name, compile_graph(graph), build_catalog(graph)


def make_ownership(name, sources_by_owners):
    key = InputKey(InputKind.PRODUCER)
    return Ownership(name, tuple(OwnerGroup(key, BitMap(item), owners) for owners, item in sources_by_owners.items()))


def make_views(versions, slots, ownerships, number=1, worker_count=8, addresses=None, incarnations=None, **fields):
    """Return each pipeline's view of a new epoch. By default slot N has the address "N" and the incarnation N + 1."""
    deployments, offset = [], 0
    for name, graph, _ in versions:
        deployments.append(Deployment(name, b"", name.encode(), b"", offset, len(graph.levels)))
        offset += len(graph.levels)
    epoch = Epoch(
        number=number,
        previous_digest=b"",
        cause="test",
        detected_ms=None,
        inventory_digest=b"",
        deployments=tuple(deployments),
        drained_targets=(),
        cluster_names=("cluster",),
        capacities=np.array([10**12]),
        slot_offsets=np.array([0, worker_count]),
        incarnations=np.arange(1, worker_count + 1) if incarnations is None else np.array(incarnations),
        addresses=np.array(addresses or [str(slot) for slot in range(worker_count)], "S").tobytes(),
        schedulable=np.ones(worker_count, bool),
        relay_slots=np.zeros(0, np.int32),
        operator_slots=np.array(slots, np.int32),
        ownerships=tuple(ownerships),
        **{"created_ms": 0} | fields,
    )
    data = ENCODER.encode(epoch)
    record = EpochRecord(epoch, data, compute_digest(data), {name.encode(): graph for name, graph, _ in versions}, {})
    return [PipelineView(record, item, *version[1:]) for item, version in zip(deployments, versions, strict=True)]


def make_reducer(view, wall_time=START_TIME, allowed_lateness_ms=100):
    reducer = StreamReducer(view.graph, allowed_lateness_ms, max_lead_ms=5000)
    reducer.set_sources(view.graph, view.catalog, np.arange(view.graph.source_count), wall_time)
    return reducer


class TableProducer:
    def __init__(self, view, owner, wall_time=START_TIME):
        self.indices = np.arange(view.graph.source_count)
        self.reducer, self.router = make_reducer(view, wall_time), TableRouter(view, self.indices, owner)

    def set_watermark(self, timestamp_ns, sources, wall_time):
        self.reducer.advance_watermark(timestamp_ns, sources, wall_time)
        sealed = self.reducer.collect_sealed(wall_time)
        return [frame for item in sealed for frame in self.router.route_rows(item, wall_time)]

    def activate_epoch(self, view, wall_time):
        self.router.activate_epoch(view, self.indices)
        return self.router.replay_rows(wall_time)


class TablePlane:
    """`queue` holds the destination and the frame of everything in transit. A removed worker drops its frames."""

    def __init__(self, views, **worker_options):
        incarnations = views[0].record.epoch.incarnations.tolist()
        self.workers = {str(slot): TableDataflow(item, **worker_options) for slot, item in enumerate(incarnations)}
        self.now, self.next_time = Instant(0.0, START_TIME), math.inf
        self.queue, self.delivered, self.host_inputs = [], [], []
        self.partials = {}  # by pipeline, output, epoch and window: the views and partials in order of arrival
        self._decoders = {}
        self.activate_epoch(views)

    def activate_epoch(self, views, addresses=None):
        for view in views:
            key = view.record.placement_digest, view.deployment.name
            self._decoders[key] = view, RecordDecoder(view.record, view.deployment)
        for address, worker in self.workers.items():
            if addresses is None or address in addresses:
                worker.activate_epoch(views[0].record, int(address), self.now)

    def set_time(self, seconds):
        self.now = Instant(seconds, START_TIME + seconds)

    def deliver_frame(self, destination, frame):
        self.delivered.append((destination, frame))
        if isinstance(destination, OutputDestination):
            view, decoder = self._decoders[frame.epoch_digest, destination.pipeline]
            for partial in decoder.decode_records(frame.records):
                epoch = frame.epoch - view.instances.is_secondary(partial.operator)
                self.partials.setdefault((*destination, epoch, frame.window), []).append((view, partial))
        elif worker := self.workers.get(destination):
            (worker.accept_rows if isinstance(frame, RowFrame) else worker.accept_records)(frame, self.now)

    def collect_emissions(self):
        self.next_time = math.inf
        for address, worker in self.workers.items():
            worker.expire_windows(self.now)
            is_due = self.now.monotonic >= worker.emission_time
            frames, host_inputs = worker.collect_emission(self.now) if is_due else ([], [])
            self.queue += [frame[:2] for frame in frames]
            self.host_inputs += [(address, item) for item in host_inputs]
            self.next_time = min(self.next_time, worker.emission_time)

    def run_until(self, seconds, generator=None):
        """Deliver the frames and fire the timers. With `generator`, frames are reordered, delayed and repeated."""
        self.collect_emissions()
        while self.queue or self.next_time <= seconds:
            if not self.queue:
                self.set_time(self.next_time)
            elif generator is None:
                queue, self.queue = self.queue, []
                for item in queue:
                    self.deliver_frame(*item)
            else:
                index = generator.integers(len(self.queue))
                self.deliver_frame(*(self.queue[index] if generator.random() < 0.2 else self.queue.pop(index)))
                if self.next_time <= seconds / 2 and generator.random() < 0.2:
                    self.set_time(self.next_time)
            self.collect_emissions()
        self.set_time(seconds)

    def get_result(self, output="root", pipeline="grid", epoch=1, window_index=0):
        """Return what a subscriber delivers from one epoch's partials, or None."""
        selector, results = ResultSelector(output, 1.0), []
        for key, partials in self.partials.items():
            for view, partial in partials:
                window = START_TIME * 1000 // view.graph.window_ms + window_index
                if key == (pipeline, output, epoch, window):
                    selector.add_candidate(view, window, partial)
                    release_time = WindowSchedule.from_graph(view.graph).get_release_time(window)
                    results = [release_time]
        return next((result for time in results for result in selector.collect_results(time)[0]), None)
