"""Joins producer and worker cores in memory, under placements that a test constructs. Claims are real."""

import contextlib
import math
from collections import deque

import numpy as np

from ridethrough.client.producer.core import ProducerCore
from ridethrough.client.subscriber.core import SubscriberCore
from ridethrough.client.subscriber.record_decoding import RecordDecoder
from ridethrough.model.config import Role
from ridethrough.model.epoch import CauseKind
from ridethrough.operators import table_format as wire
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.placer.epochs.specification import Specification, compile_pipeline
from ridethrough.placer.ownership.coordinator import ClaimCoordinator
from ridethrough.placer.ownership.transition import build_ownership_fields
from ridethrough.transport import messages
from ridethrough.transport.feed import encode_update
from ridethrough.transport.node import Instant
from ridethrough.worker.core import WorkerCore
from tests.epochs import PlainKeychain, RecordingLink, apply_change, list_identities, make_state, replace_epoch_fields
from tests.launchers import InlineLauncher
from tests.pipelines import make_inventory

WINDOW = 1_800_000_000  # of 1 s, and so also its start in Unix seconds
ROOT_SUBSCRIBER = 10**6  # an incarnation
PLACER_ADDRESS = "placer:0"


def make_row_frame(graph, window, sources, values):
    """Return a frame with one reading for each source, from an owner whose epoch no worker has yet."""
    rows = np.zeros((len(sources), wire.compute_row_width(1, has_angles=False)))
    rows.view(np.int64)[:, 0], rows[:, 1 + wire.ROW_COUNT] = sources, 1
    rows[:, 1 + wire.ROW_SUM : 1 + wire.ROW_SQUARES] = np.array(values, float)[:, None]
    return messages.RowFrame(1, 2**62, graph.schema_digest, window, rows.tobytes())


class MemoryLink:
    def __init__(self, queue, receiver):
        self._queue, self.receiver = queue, receiver
        self.reverse = None

    def send(self, message):
        self._queue.append((self, message))

    def close(self):
        self.receiver = None


class RootSubscriber:
    """Records and acknowledges what the workers send."""

    def __init__(self):
        self.messages = []

    def handle_message(self, link, message, now):
        if isinstance(message, messages.AcknowledgementRequest):
            link.send(messages.Acknowledgement(message.sequence))
        else:
            self.messages.append(message)


class MemoryPlacer:
    """A leader's `ClaimCoordinator`. It is also that coordinator's controller and task runner, and commits at once."""

    highest_seen_epoch = 0

    def __init__(self, plane):
        self.is_running, self.coordinator, self._plane = True, ClaimCoordinator(self, self), plane
        self.coordinator.is_leader = True

    @property
    def state(self):
        if self._plane.state.record is not self._plane.record:
            self._plane.state = self._plane.state.replace_record(self._plane.record)
        return self._plane.state

    def get_state(self):
        return self.state

    def is_ready(self, name, now):
        return True

    def start_task(self, name, work, now):
        with contextlib.suppress(StopIteration):
            work().send(None)

    async def commit_ownership(self, base, change, updated):
        number, wall_time = base.epoch.number + 1 + (base.epoch.secondary_slots is not None), self._plane.now.wall
        self._plane.publish_epoch(
            cause_kind=CauseKind.OWNERSHIP,
            created_ms=int(wall_time * 1000),
            inherited_placement=base.epoch.placement,
            inherited_digest=base.record.placement_digest,
            **build_ownership_fields(base, base.specification, change, number, wall_time, updated),
        )

    def handle_message(self, link, message, now):
        if self.is_running and isinstance(message, messages.Claim | messages.Release | messages.FenceReply):
            self.coordinator.handle_message(link, message, now)

    def advance(self, now):
        self.coordinator.advance(self.is_running, now)
        return math.inf


class MemoryNetwork:
    def __init__(self, plane, keychain):
        self.keychain = keychain
        self._plane, self.node, self.links = plane, None, {}

    def connect(self, address):
        receiver = self._plane.placer if address == PLACER_ADDRESS else self._plane.workers.get(address)
        link = MemoryLink(self._plane.queue, receiver)
        link.reverse = MemoryLink(self._plane.queue, self.node)
        link.reverse.reverse = link
        self.links[link] = address
        return link


class DataPlane:
    """`filter_message(message)` returns the message to deliver instead, or None to drop it.

    It does not see the placer's messages. A producer that is removed from `producers` is paused.
    """

    def __init__(self, pipeline, worker_count, producer_count=1, filter_message=lambda message: message, **options):
        self.state = make_state(pipeline, make_inventory(worker_count, 1, capacity=10**6))
        self.record, self.now = self.state.record, Instant(0, WINDOW)
        self._placements = {}  # the records, by digest
        self.clock_step = 0.0  # of fleet time
        self.queue, self.delivered, self.workers = deque(), [], {}
        self._subscribers, self._networks, self._replies = [], {}, []
        self._undelivered = []  # to producers that have been removed from `producers`, and so acknowledge nothing
        self._filter_message, self._subscriber = filter_message, RootSubscriber()
        self.placer = MemoryPlacer(self)
        for identity in list_identities(self.state.specification.inventory):
            self.workers[identity.address] = worker = self._create_node(WorkerCore, identity, [])
            link = MemoryLink(self.queue, self._subscriber)
            link.reverse = MemoryLink(self.queue, worker)
            link.reverse.reverse = link
            for message in (messages.Attach(ROOT_SUBSCRIBER), messages.Subscribe(1, pipeline.name, ("root",))):
                worker.handle_message(link, message, self.now)
        self.producers = []
        for _ in range(producer_count):
            self.add_producer(**options)
        self._catalog = messages.CatalogReply(self.state.specification.pipelines[pipeline.name].catalog_blob.data)

    def add_producer(self, **options):
        name = self.record.epoch.deployments[0].name
        self.producers.append(self._create_node(ProducerCore, [PLACER_ADDRESS], name, **options))
        return self.producers[-1]

    def crash_producer(self, producer):
        self.producers.remove(producer)
        for link in self._networks[producer].links:
            if link.receiver is self.placer:
                self.placer.coordinator.handle_close(link.reverse, self.now)
            link.close()
            link.reverse.close()

    def close_producer(self, producer):
        """Like leaving its block, but without waiting for a worker that does not answer."""
        producer.flush_windows(self.now)
        self.run_at(self.now.monotonic)
        producer.claims.release_sources(False, self.now)
        self.run_at(self.now.monotonic)
        self.crash_producer(producer)

    def add_subscriber(self):
        self._subscribers.append(
            self._create_node(SubscriberCore, [PLACER_ADDRESS], self.record.epoch.deployments[0].name)
        )
        return self._subscribers[-1]

    def assign_operators(self, slots, fallback_slots=None, **fields):
        fields |= {"operator_slots": np.array(slots, np.int32), "fallback_slots": fallback_slots}
        self.publish_epoch(**{"inherited_placement": None, "inherited_digest": b""} | fields)

    def publish_epoch(self, **fields):
        epoch_count = 1 + (fields.get("secondary_slots", self.record.epoch.secondary_slots) is not None)
        fields |= {"number": self.record.epoch.number + epoch_count, "previous_digest": self.record.digest}
        self.record = replace_epoch_fields(self.record, **fields)
        self._placements[self.record.placement_digest] = self.record
        for node in self._list_nodes():
            self.send_epoch(node)

    def send_epoch(self, node):
        for message in (encode_update(self.record, None), self._catalog):
            node.handle_message(RecordingLink(), message, self.now)

    def disconnect_worker(self, slot):
        """Stop the worker, and silently drop every later message to it."""
        worker = self.workers.pop(self.record.epoch.get_address(slot))
        worker.handle_message = lambda link, message, now: None

    def update_pipeline(self, pipeline):
        """Deploy another version, with every operator in slot 0."""
        version = compile_pipeline(pipeline)
        specification = Specification(self.state.specification.inventory_blob, {pipeline.name: version}, ())
        self.state = apply_change(self.placer.state, MembershipChange(cause="deploy"), specification)
        self.record = self.state.record
        self._catalog = messages.CatalogReply(version.catalog_blob.data)
        self.assign_operators([0] * len(pipeline.operators))

    def send_readings(self, sources, values, metric=0, producer_index=0):
        timestamps = np.full(len(sources), WINDOW * 10**9 + int(self.now.monotonic * 1e9))
        report = self.submit_readings(self.producers[producer_index], sources, timestamps, values, metric)
        assert report.accepted == len(sources)

    def submit_readings(self, producer, sources, timestamps, values, metric=0):
        """Like `Producer.send`, whose wait for a claim lets time pass."""
        sources = np.array(sources)
        if not producer.claim_sources(sources, self.now):
            self.run_at(self.now.monotonic)
        while not producer.claim_sources(sources, self.now):
            self.run_at(round(self.now.monotonic + 0.01, 6))
        return producer.add_readings(sources, metric, np.array(timestamps), np.array(values, float), self.now)

    def set_watermark(self, seconds, sources=None, producer_index=0):
        producer = self.producers[producer_index]
        sources = np.arange(len(producer.source_indices)) if sources is None else np.array(sources, int)
        producer.set_watermark((WINDOW + seconds) * 10**9, sources, self.now)

    def run_at(self, seconds):
        self.now = Instant(seconds, WINDOW + seconds + self.clock_step)
        self.queue.extend(self._undelivered)
        self._undelivered = []
        while True:
            next_time = min([node.advance(self.now) for node in (self.placer, *self._list_nodes())])
            replies = [reply for time, reply in self._replies if time <= seconds]
            self._replies = [entry for entry in self._replies if entry[0] > seconds]
            if not (self.queue or replies or next_time <= seconds):
                return
            for reply in replies:
                reply()
            while self.queue:
                link, message = self.queue.popleft()
                if self._subscriber in (link.receiver, link.reverse.receiver):
                    link.receiver.handle_message(link.reverse, message, self.now)
                elif isinstance(link.receiver, ProducerCore) and link.receiver not in self.producers:
                    self._undelivered.append((link, message))
                elif link.receiver is not None and self.placer in (link.receiver, link.reverse.receiver):
                    link.receiver.handle_message(link.reverse, message, self.now)
                elif link.receiver is not None and (message := self._filter_message(message)) is not None:
                    self.delivered.append(message)
                    link.receiver.handle_message(link.reverse, message, self.now)

    def list_delivered(self, message_type):
        return [message for message in self.delivered if type(message) is message_type]

    def list_connected_slots(self, node):
        """Return the worker's slot for each open link from `node` to a worker."""
        links = self._networks[node].links
        addresses = (address for link, address in links.items() if link.receiver and address != PLACER_ADDRESS)
        return sorted(map(list(self.workers).index, addresses))

    def decode_partials(self, message):
        """Return the partials in a `RecordFrame` or in `Partials`."""
        if isinstance(message, messages.Partials):
            return message.partials
        record = self._placements[message.epoch_digest]
        return RecordDecoder(record, record.epoch.deployments[0]).decode_records(message.records)

    def get_root_partial(self):
        return self.decode_partials(self._subscriber.messages[-1])[0] if self._subscriber.messages else None

    def _create_node(self, node_type, *arguments, **options):
        role = {WorkerCore: Role.WORKER, ProducerCore: Role.PRODUCER, SubscriberCore: Role.READER}[node_type]
        network = MemoryNetwork(self, PlainKeychain(role, len(self._networks) + 1))
        launchers = [InlineLauncher(self._schedule_reply)] if node_type is WorkerCore else []
        network.node = node_type(*arguments, network, *launchers, **options)
        self._networks[network.node] = network
        return network.node

    def _schedule_reply(self, delay, reply):
        self._replies.append((self.now.monotonic + delay, reply))

    def _list_nodes(self):
        return [*self.workers.values(), *self.producers, *self._subscribers]
