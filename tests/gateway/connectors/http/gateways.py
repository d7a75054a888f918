"""Forwarders and producers in memory, under the placer's own shard plans. Every leaf is stale, and counts any row."""

from collections import defaultdict, deque
from unittest.mock import Mock

import numpy as np
from msgspec.structs import replace
from pyroaring import BitMap

from ridethrough.client.producer.core import ProducerCore
from ridethrough.gateway.connectors.http.forwarder import Forwarder
from ridethrough.gateway.connectors.http.operations import Operation
from ridethrough.gateway.connectors.http.shard_producer import ShardProducer
from ridethrough.gateway.membership import LEASE_GRACE_PERIOD
from ridethrough.model.config import Role
from ridethrough.model.encoding import ENCODER, make_decoder
from ridethrough.model.epoch.membership import LEASE_MS
from ridethrough.model.epoch.owners import SHARDED_HTTP, OwnerGroup
from ridethrough.operators import table_format as wire
from ridethrough.transport.feed import encode_update
from ridethrough.transport.messages import (
    Acknowledgement,
    AcknowledgementRequest,
    CatalogReply,
    Forward,
    ForwardReply,
    GatewayProbe,
    RowFrame,
)
from ridethrough.transport.node import Instant
from tests.epochs import PlainKeychain, RecordingLink, replace_epoch_fields
from tests.pipelines import make_pipeline
from tests.placer.gateways.fleet import Fleet, make_member

START_MS = 1_800_000_000_000
SOURCE_COUNT = 12
MAX_LEAD_MS = 500
STEP_MS = 20
_DECODER = make_decoder(Forward | ForwardReply | GatewayProbe)


def make_operation(sources, times_ms, watermark_ms=None, metric=0):
    """A reading's value is a power of two that identifies its tenth of a second within the window."""
    sources, times_ms = np.repeat(sources, len(times_ms)).astype(np.int32), np.tile(times_ms, len(sources))
    columns = sources, np.full(len(sources), metric, np.int32), (START_MS + times_ms) * 10**6
    operation = Operation(*columns, 2.0 ** (times_ms % 1000 // 100), digest=b"".join(map(np.ndarray.tobytes, columns)))
    if watermark_ms is None:
        return operation
    watermark_sources = np.unique(sources).astype(np.int64)
    return operation._replace(watermark_ns=(START_MS + watermark_ms) * 10**6, watermark_sources=watermark_sources)


def make_lone_membership(record):
    """Of a gateway that is no member and always has a lease."""
    methods = {"has_lease": lambda _: True, "hears_placers": lambda _: True, "has_lost_lease": lambda _: False}
    return Mock(is_enabled=False, owner=1, record=record, **methods)


class PeerLink:
    def __init__(self, sender, receiver):
        self.sender, self.receiver, self.reverse = sender, receiver, None
        self.queue, self.is_closed = deque(), False

    def send(self, message):
        if not self.is_closed:
            self.queue.append(_DECODER.decode(ENCODER.encode(message)))

    def close(self):
        self.is_closed = True
        self.queue.append(None)


class WorkerLink(RecordingLink):
    def __init__(self, cluster, gateway):
        super().__init__()
        self._cluster, self._gateway = cluster, gateway

    def send(self, message):
        if isinstance(message, RowFrame):
            self._cluster.record_rows(message)
        elif isinstance(message, AcknowledgementRequest):
            self._gateway.worker_replies.append((self, Acknowledgement(message.sequence)))


class Gateway:
    """Also the `Membership` and the `Network` of its forwarder."""

    is_enabled = True

    def __init__(self, cluster, member):
        self.member, self.owner, self.network, self.record = member, member.incarnation, self, None
        self.keychain = PlainKeychain(Role.PRODUCER, self.owner)
        self.is_running, self.is_crashed, self.is_cut_off = True, False, False
        self.lease_time, self.unreachable, self.worker_replies = -np.inf, set(), []
        self.core = ProducerCore(["placer:0"], "grid", self, 100, MAX_LEAD_MS, owner=self.owner)
        self.forwarder, self.pipeline = Forwarder(self), None
        self._cluster = cluster

    def connect(self, address):
        peers = [item for item in self._cluster.gateways if item.member.address == address]
        if not peers:
            return WorkerLink(self._cluster, self)
        link, reverse = PeerLink(self, peers[-1]), PeerLink(peers[-1], self)
        link.reverse, reverse.reverse = reverse, link
        self._cluster.links += [link, reverse]
        return link

    def handle_message(self, link, message, now):
        self.forwarder.handle_message(link, message, now)

    def handle_close(self, link, now):
        self.forwarder.handle_close(link, now)

    def has_lease(self, now):
        return now < self.lease_time + LEASE_MS / 1000

    hears_placers = has_lease

    @property
    def placer_time(self):
        return self.lease_time

    def ping_placers(self, now):
        """`adopt_epoch` stands for their answer."""

    def has_lost_lease(self, now):
        return not self.has_lease(now - LEASE_GRACE_PERIOD)

    @property
    def is_member(self):
        return self.record is not None and any(item.incarnation == self.owner for item in self.record.epoch.gateways)

    def report_unreachable(self, owner, now):
        self.unreachable.add(owner)

    def adopt_epoch(self):
        cluster = self._cluster
        self.lease_time = cluster.now.monotonic
        if self.record is not cluster.record:
            self.record, catalog = cluster.record, cluster.fleet.state.specification.pipelines["grid"].catalog_blob.data
            for message in (encode_update(self.record, None), CatalogReply(catalog)):
                self.core.handle_message(RecordingLink(), message, cluster.now)
            if self.pipeline is None:
                self.pipeline = self.forwarder.open_pipeline(
                    "grid", ShardProducer(self.core, lambda: None), cluster.now
                )

    def submit_request(self, operation, on_done=None):
        """Return a list that receives the completion."""
        completions = []
        self.forwarder.submit_request("grid", operation, self._cluster.now, on_done or completions.append)
        return completions


class Cluster:
    def __init__(self, gateway_count, **fields):
        self.time_ms, self.gateways, self.links = 0, [], []
        self.rows = defaultdict(set)  # by window and source name: the count and the sum of each complete row
        self.is_delayed = lambda item: False  # whether a link's frames or a gateway's epoch wait for a later step
        self.fleet = Fleet(pipeline=make_pipeline(leaf_size=SOURCE_COUNT // 2, **fields))
        self._versions = {}
        self.commit(reported=[self.start_gateway(index).member for index in range(gateway_count)])
        self.deliver_events()

    @property
    def now(self):
        return Instant(self.time_ms / 1000, (START_MS + self.time_ms) / 1000)

    def start_gateway(self, index):
        number = len(self.gateways)
        addresses = {"address": f"host{number}:2", "http_address": f"host{number}:1"}
        member = make_member(index, 100 + number, name=f"g{number}", max_lead_ms=MAX_LEAD_MS, **addresses)
        self.gateways.append(Gateway(self, member))
        return self.gateways[-1]

    def list_owners(self, source):
        return [self.gateways[owner - 100] for owner in self.fleet.index_shards()[source].owners]

    def commit(self, pipeline=None, **fields):
        self.fleet.now_ms = START_MS + self.time_ms
        self.fleet.respecify(pipeline) if pipeline else self.fleet.commit(**fields)
        record = self.fleet.state.record
        ownership = record.epoch.find_ownership("grid")
        sources = BitMap().union(*(shard.sources for shard in ownership.shards))
        ownership = replace(ownership, groups=(OwnerGroup(SHARDED_HTTP, sources, ()),))
        self.record = replace_epoch_fields(record, ownerships=(ownership,))

    def reset_link(self, link):
        for end in (link, link.reverse):
            end.queue.clear()
            end.close()

    def crash_gateway(self, gateway):
        gateway.is_running, gateway.is_crashed = False, True

    def record_rows(self, frame):
        views = [gateway.core.view for gateway in self.gateways if gateway.core.view]
        self._versions |= {view.graph.schema_digest: view for view in views}
        view = self._versions[frame.schema_digest]
        metric_count = len(view.graph.metrics)
        for row in np.frombuffer(frame.rows, np.int64).reshape(-1, wire.compute_row_width(metric_count, False)):
            totals = row[1:].view(np.float64).reshape(metric_count, -1).sum(axis=0)
            key = frame.window - START_MS // 1000, view.catalog.source_names[row[0] & wire.INDEX_MASK]
            self.rows[key].add((int(totals[wire.ROW_COUNT]), int(totals[wire.ROW_SUM])))

    def run_for(self, duration_ms):
        for _ in range(duration_ms // STEP_MS):
            self.time_ms += STEP_MS
            self.deliver_events()

    def deliver_events(self):
        running = [gateway for gateway in self.gateways if gateway.is_running]
        for gateway in running:
            if not gateway.is_cut_off and not self.is_delayed(gateway):
                gateway.adopt_epoch()
        running, delayed = [item for item in running if item.pipeline], set(filter(self.is_delayed, self.links))
        while True:
            for gateway in running:
                gateway.forwarder.advance(self.now)
            for link in self.links:
                if link.receiver.is_crashed and not link.is_closed and link.queue:
                    self.reset_link(link)
            links = [link for link in self.links if link.queue and link.receiver.is_running and link not in delayed]
            if not (links := [link for link in links if link.sender.is_cut_off == link.receiver.is_cut_off]):
                break
            for link in links:
                self._deliver_frames(link)
        self.links = [
            link for link in self.links if not link.is_closed or (link.queue and not link.receiver.is_crashed)
        ]
        for gateway in running:
            gateway.core.advance(self.now)
            while gateway.worker_replies:
                gateway.core.handle_message(*gateway.worker_replies.pop(0), self.now)

    def _deliver_frames(self, link):
        while link.queue:
            if (message := link.queue.popleft()) is None:
                link.reverse.is_closed = True
                link.receiver.forwarder.handle_close(link.reverse, self.now)
            else:
                link.receiver.forwarder.handle_message(link.reverse, message, self.now)
