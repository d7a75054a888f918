"""Joins producer and worker cores in memory, under epochs that a test constructs."""

from collections import deque

import numpy as np

from ridethrough.client.producer_core import ProducerCore
from ridethrough.client.subscriber_core import SubscriberCore
from ridethrough.transport import messages
from ridethrough.transport.feed import encode_update
from ridethrough.transport.node import Instant
from ridethrough.worker.core import WorkerCore
from tests.epochs import RecordingLink, list_identities, make_state, replace_epoch_fields
from tests.pipelines import make_inventory

WINDOW = 1_800_000_000  # of 1 s, and so also its start in Unix seconds


class MemoryLink:
    def __init__(self, queue, receiver):
        self._queue, self.receiver = queue, receiver
        self.reverse = None

    def send(self, message):
        self._queue.append((self, message))

    def close(self):
        self.receiver = None


class MemoryNetwork:
    def __init__(self, plane):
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
        self.queue, self.delivered, self.workers = deque(), [], {}
        self._subscribers, self._networks = [], {}
        self._filter_message, self._subscriber = filter_message, RecordingLink()
        for identity in list_identities(self.state.specification.inventory):
            self.workers[identity.address] = worker = self._create_node(WorkerCore, identity, [])
            worker.handle_message(self._subscriber, messages.Subscribe(pipeline.name, "root"), self.now)
        self.producers = [self._create_node(ProducerCore, ["placer:0"], pipeline.name) for _ in range(producer_count)]
        self._catalog = messages.CatalogReply(self.state.specification.pipelines[pipeline.name].catalog_blob.data)

    def add_subscriber(self):
        self._subscribers.append(self._create_node(SubscriberCore, ["placer:0"], self.record.epoch.deployments[0].name))
        return self._subscribers[-1]

    def assign_operators(self, slots, fallback_slots=None, **fields):
        fields |= {"number": self.record.epoch.number + 1, "operator_slots": np.array(slots, np.int32)}
        self.record = replace_epoch_fields(self.record, fallback_slots=fallback_slots, **fields)
        for node in self._list_nodes():
            for message in (encode_update(self.record, None), self._catalog):
                node.handle_message(RecordingLink(), message, self.now)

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
        self.now = Instant(seconds, WINDOW + seconds)
        while True:
            for node in self._list_nodes():
                node.advance(self.now)
            if not self.queue:
                return
            while self.queue:
                link, message = self.queue.popleft()
                if link.receiver is not None and (message := self._filter_message(message)) is not None:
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

    def _create_node(self, node_type, *arguments):
        network = MemoryNetwork(self)
        network.node = node_type(*arguments, network)
        self._networks[network.node] = network
        return network.node

    def _list_nodes(self):
        return [*self.workers.values(), *self.producers, *self._subscribers]
