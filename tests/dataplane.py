"""Joins producer and worker cores in memory, under epochs that a test constructs."""

from collections import deque

import numpy as np

from ridethrough.client.producer.core import ProducerCore
from ridethrough.client.subscriber.core import SubscriberCore
from ridethrough.model.config import Role
from ridethrough.operators.moments import SourceWindows, reduce_sources
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.placer.epochs.specification import Specification, compile_pipeline
from ridethrough.transport import messages
from ridethrough.transport.feed import encode_update
from ridethrough.transport.node import Instant
from ridethrough.worker.core import WorkerCore
from tests.epochs import PlainKeychain, RecordingLink, apply_change, list_identities, make_state, replace_epoch_fields
from tests.launchers import InlineLauncher
from tests.pipelines import make_inventory

WINDOW = 1_800_000_000  # of 1 s, and so also its start in Unix seconds
ROOT_SUBSCRIBER = 10**6  # an incarnation


def make_batch(graph, window, sources, values):
    """Return a batch with one reading for each source."""
    counts, readings = np.ones((len(sources), 1), int), np.array(values, float)[:, None]
    rows = reduce_sources(SourceWindows(np.array(sources), counts, np.zeros(len(sources), bool), readings))
    return messages.Batch(1, graph.schema_digest, window, rows.tobytes())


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


class MemoryNetwork:
    def __init__(self, plane, keychain):
        self.keychain = keychain
        self._plane, self.node, self.links = plane, None, {}

    def connect(self, address):
        link = MemoryLink(self._plane.queue, self._plane.workers.get(address))
        link.reverse = MemoryLink(self._plane.queue, self.node)
        link.reverse.reverse = link
        self.links[link] = address
        return link


class DataPlane:
    """`filter_message(message)` returns the message to deliver instead, or None to drop it."""

    def __init__(self, pipeline, worker_count, producer_count=1, filter_message=lambda message: message):
        self.state = make_state(pipeline, make_inventory(worker_count, 1, capacity=10**6))
        self.record, self.now = self.state.record, Instant(0, WINDOW)
        self.clock_step = 0.0  # of fleet time
        self.queue, self.delivered, self.workers = deque(), [], {}
        self._subscribers, self._networks, self._replies = [], {}, []
        self._undelivered = []  # to producers that have been removed from `producers`, and so acknowledge nothing
        self._filter_message, self._subscriber = filter_message, RootSubscriber()
        for identity in list_identities(self.state.specification.inventory):
            self.workers[identity.address] = worker = self._create_node(WorkerCore, identity, [])
            link = MemoryLink(self.queue, self._subscriber)
            link.reverse = MemoryLink(self.queue, worker)
            link.reverse.reverse = link
            for message in (messages.Attach(ROOT_SUBSCRIBER), messages.Subscribe(1, pipeline.name, ("root",))):
                worker.handle_message(link, message, self.now)
        self.producers = [self._create_node(ProducerCore, ["placer:0"], pipeline.name) for _ in range(producer_count)]
        self._catalog = messages.CatalogReply(self.state.specification.pipelines[pipeline.name].catalog_blob.data)

    def add_producer(self, allowed_lateness_ms):
        name = self.record.epoch.deployments[0].name
        self.producers.append(
            self._create_node(ProducerCore, ["placer:0"], name, allowed_lateness_ms=allowed_lateness_ms)
        )
        return self.producers[-1]

    def add_subscriber(self):
        self._subscribers.append(self._create_node(SubscriberCore, ["placer:0"], self.record.epoch.deployments[0].name))
        return self._subscribers[-1]

    def assign_operators(self, slots, fallback_slots=None, **fields):
        fields |= {"number": self.record.epoch.number + 1, "operator_slots": np.array(slots, np.int32)}
        self.record = replace_epoch_fields(self.record, fallback_slots=fallback_slots, **fields)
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
        self.state = apply_change(self.state, MembershipChange(cause="deploy"), specification)
        self.record = replace_epoch_fields(self.state.record, number=self.record.epoch.number)
        self._catalog = messages.CatalogReply(version.catalog_blob.data)
        self.assign_operators([0] * len(pipeline.operators))

    def send_readings(self, sources, values, metric=0, producer_index=0):
        timestamps = np.full(len(sources), WINDOW * 10**9 + int(self.now.monotonic * 1e9))
        sealer = self.producers[producer_index].sealer
        report = sealer.add_readings(np.array(sources), timestamps, np.array(values, float), metric, self.now.wall)
        assert report.accepted == len(sources)

    def set_watermark(self, seconds, sources=None, producer_index=0):
        producer = self.producers[producer_index]
        sources = np.arange(len(producer.source_indices)) if sources is None else np.array(sources, int)
        producer.sealer.advance_watermark((WINDOW + seconds) * 10**9, sources, self.now.wall)

    def run_at(self, seconds):
        self.now = Instant(seconds, WINDOW + seconds + self.clock_step)
        self.queue.extend(self._undelivered)
        self._undelivered = []
        while True:
            next_time = min([node.advance(self.now) for node in self._list_nodes()])
            replies = [reply for time, reply in self._replies if time <= seconds]
            self._replies = [entry for entry in self._replies if entry[0] > seconds]
            if not (self.queue or replies or next_time < seconds):
                return
            for reply in replies:
                reply()
            while self.queue:
                link, message = self.queue.popleft()
                if self._subscriber in (link.receiver, link.reverse.receiver):
                    link.receiver.handle_message(link.reverse, message, self.now)
                elif isinstance(link.receiver, ProducerCore) and link.receiver not in self.producers:
                    self._undelivered.append((link, message))
                elif link.receiver is not None and (message := self._filter_message(message)) is not None:
                    self.delivered.append(message)
                    link.receiver.handle_message(link.reverse, message, self.now)

    def list_delivered(self, message_type):
        return [message for message in self.delivered if type(message) is message_type]

    def list_connected_slots(self, node):
        """Return the worker's slot for each open link from `node` to a worker."""
        links = self._networks[node].links
        return sorted(list(self.workers).index(address) for link, address in links.items() if link.receiver)

    def get_root_partial(self):
        return self._subscriber.messages[-1].partials[0] if self._subscriber.messages else None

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
