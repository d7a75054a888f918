"""Asks the leaves which windows a silent predecessor has sealed. Performs no I/O and reads no clock.

A leaf answers once it has the requester's epoch, and from then on refuses the predecessor's rows.
"""

import math

import numpy as np
from msgspec.structs import replace
from pyroaring import BitMap

from ridethrough.client.producer.receivers import find_receivers
from ridethrough.model.data.result import PipelineView, convert_bitmap, convert_sources
from ridethrough.model.epoch.owners import Fence
from ridethrough.transport.delivery.endpoint import Endpoint
from ridethrough.transport.messages import LeafFenceReply, LeafFenceRequest


class LeafFencer:
    """Sources are indices into the catalog of the view that `start_requests` was last given."""

    def __init__(self, endpoint: Endpoint) -> None:
        self._endpoint = endpoint
        self._view: PipelineView | None = None
        self._requested = BitMap()
        self._unanswered: dict[int, BitMap] = {}  # by slot
        self._fences: list[Fence] = []
        self._next_request_time = math.inf

    def start_requests(self, view: PipelineView, sources: BitMap) -> None:
        """Replace the previous requests."""
        epoch, indices, window_ms = view.record.epoch, convert_bitmap(sources), view.graph.window_ms
        rows, _, slots = find_receivers(view, indices)
        self._view, self._requested, self._next_request_time = view, sources, -math.inf
        self._unanswered = {
            slot: BitMap(convert_sources(indices[rows[slots == slot]])) for slot in np.unique(slots).tolist()
        }
        # A leaf of an earlier placement may have counted the windows that had started before this one.
        self._fences = [Fence(sources, -(-epoch.placement.created_ms // window_ms) * window_ms * 10**6)]

    def record_reply(self, reply: LeafFenceReply, sender: str | int | None) -> None:
        """`sender` is the worker's address or incarnation."""
        if self._view is None or reply.schema_digest != self._view.graph.schema_digest:
            return
        epoch = self._view.record.epoch
        for slot, sources in self._unanswered.items() if reply.epoch >= epoch.number else ():
            if sender in (epoch.get_address(slot), epoch.incarnations.item(slot)):
                self._fences += [Fence(fence.sources & sources, fence.closed_ns) for fence in reply.fences]
                self._unanswered[slot] = sources - reply.sources

    def take_answers(self) -> tuple[BitMap, list[Fence]]:
        """Return the sources whose leaves have all answered since the last call, and their fences."""
        if not (answered := self._requested - BitMap().union(*self._unanswered.values())):
            return answered, []
        self._requested = self._requested - answered
        return answered, [replace(fence, sources=fence.sources & answered) for fence in self._fences]

    def send_requests(self, now: float) -> float:
        """Return the time of the next call."""
        if self._view is None or not self._requested:
            return math.inf
        if now >= self._next_request_time:
            # A worker ignores a request for a pipeline version that it does not have.
            interval = self._endpoint.get_schedule(self._view.graph).acknowledgement_interval
            self._next_request_time, epoch = now + interval, self._view.record.epoch
            for slot, sources in self._unanswered.items():
                if sources:
                    request = LeafFenceRequest(epoch.number, self._view.graph.schema_digest, sources)
                    self._endpoint.send(epoch.get_address(slot), request, now, self._next_request_time, self)
        return self._next_request_time
