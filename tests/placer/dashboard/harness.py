"""Drives a `PipelineMonitor` with messages and a virtual clock."""

import numpy as np
from pyroaring import BitMap

from ridethrough.model.data.summary import Summary
from ridethrough.placer.dashboard.monitor_core import PipelineMonitor
from ridethrough.placer.dashboard.tracker import OutputTracker
from ridethrough.transport.feed import encode_update
from ridethrough.transport.messages import CatalogReply, Partial, Partials, Stage
from ridethrough.transport.node import Instant
from tests.epochs import RecordingNetwork, make_state


class MonitorHarness:
    """Starts at time 0. By default there are four sources, with the values 1 to 4."""

    def __init__(self, pipeline=None):
        self.network, self.now = RecordingNetwork(), Instant(0, 0)
        self.trackers = {output: OutputTracker(1000, 1000, 0) for output in ("root", "classifier")}
        self.root = self.trackers["root"]
        self.monitor = PipelineMonitor("placer:1", "grid", self.trackers, self.network)
        self.monitor.advance(self.now)
        self.deliver_state(make_state(pipeline))

    def deliver_state(self, state):
        self.state = state
        self.deliver_message(encode_update(self.state.record, None))
        self.deliver_message(CatalogReply(self.state.specification.pipelines["grid"].catalog_blob.data))

    def deliver_message(self, message, address="placer:1"):
        self.monitor.handle_message(self.network.links[address], message, self.now)
        self.monitor.advance(self.now)

    def advance_until(self, end_time):
        for time in [*np.arange(self.now.wall, end_time, 0.02).tolist(), end_time]:
            self.now = Instant(time, time)
            self.monitor.advance(self.now)

    def deliver_window(self, window, covered=range(4), output="root", delay=0.2, annotations=(), **fields):
        self.advance_until(window + 1 + delay)
        epoch = self.state.epoch
        operator = self.state.specification.pipelines["grid"].graph.operator_indices[output]
        partial = Partial(operator, 1, Stage.COMPLETE, Summary(BitMap(covered), BitMap(annotations), **fields))
        incarnation = epoch.incarnations.item(epoch.operator_slots[operator])
        message = Partials(incarnation, epoch.number, self.state.record.digest, "grid", window, [partial])
        self.deliver_message(message, epoch.get_address(epoch.operator_slots[operator]))
