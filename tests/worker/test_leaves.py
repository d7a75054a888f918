"""Which rows a leaf counts, and what it answers about them."""

import numpy as np
import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from ridethrough.model.epoch.owners import Fence, InputKey, InputKind, OwnerGroup, Ownership
from ridethrough.transport.messages import Attach, LeafFenceReply, LeafFenceRequest
from tests.client.producer.harness import ProducerPair
from tests.dataplane import WINDOW, DataPlane, make_row_frame
from tests.epochs import RecordingLink
from tests.pipelines import make_pipeline

OWNER, OTHER = 71, 72


def test_a_large_frame_gives_an_exact_result():
    pair, values = ProducerPair(make_pipeline(1, 200)), np.random.default_rng(0).normal(size=200)
    pair.send_readings(range(200), values)
    pair.set_watermark(1)
    statistics = pair.wait_for_result(0).metrics["value"]
    assert (statistics.count, statistics.min, statistics.sum) == (200, values.min(), pytest.approx(values.sum()))


class Leaf(DataPlane):
    """One worker without producers. OWNER has the sources 0 and 1 of 4."""

    def __init__(self, fences=()):
        super().__init__(make_pipeline(1, 4), 1, 0)
        ([self.graph], [self.worker]), self.link = (self.record.graphs.values(), self.workers.values()), RecordingLink()
        self.worker.handle_message(self.link, Attach(OTHER), self.now)
        self.set_owner(OWNER, fences)

    def set_owner(self, owner, fences=()):
        groups = (OwnerGroup(InputKey(InputKind.PRODUCER), BitMap([0, 1]), (owner,)),)
        self.assign_operators([0] * 3, ownerships=(Ownership("grid", groups, fences=fences),))

    def send_rows(self, owner, sources, value=1.0, epoch_offset=0, window=0):
        frame = make_row_frame(self.graph, WINDOW + window, sources, [value] * len(sources))
        frame = replace(frame, owner=owner, epoch=self.record.epoch.number + epoch_offset)
        self.worker.handle_message(self.link, frame, self.now)

    def get_covered(self):
        self.run_at(1.1)
        self.run_at(1.2)
        return list(partial.summary.covered) if (partial := self.get_root_partial()) else []


@pytest.mark.parametrize(
    ("owner", "epoch_offset", "expected"),
    [(OWNER, 0, [0, 1]), (OWNER, -1, [0, 1]), (OTHER, 0, []), (OTHER, -1, []), (OTHER, 1, [0, 1, 2])],
)
def test_a_leaf_counts_only_an_owner_s_rows_unless_the_sender_has_a_later_epoch(owner, epoch_offset, expected):
    leaf = Leaf()
    leaf.send_rows(owner, [0, 1, 2], epoch_offset=epoch_offset)
    assert leaf.get_covered() == expected


def test_a_counted_row_stays_when_its_owner_changes_and_no_later_copy_replaces_it():
    leaf = Leaf()
    leaf.send_rows(OWNER, [0], 1.0)
    leaf.set_owner(OTHER)
    leaf.send_rows(OWNER, [1], 2.0, epoch_offset=-1)
    leaf.send_rows(OTHER, [0, 1], 4.0)
    assert leaf.get_covered() == [0, 1] and leaf.get_root_partial().summary.moments[0][:2] == (2, 5)


def test_a_frame_from_before_a_fence_does_not_cover_the_fenced_window():
    leaf = Leaf((Fence(BitMap([0]), 0, WINDOW * 10**9 + 1),))
    leaf.send_rows(OWNER, [0, 1], epoch_offset=-1)
    assert leaf.get_covered() == [1]


def test_a_fence_request_is_answered_in_its_epoch_with_the_last_counted_window_of_each_source():
    leaf = Leaf()
    request = LeafFenceRequest(leaf.record.epoch.number + 1, leaf.graph.schema_digest, BitMap([0, 1, 2]))
    leaf.worker.handle_message(leaf.link, request, leaf.now)
    leaf.send_rows(OWNER, [0, 1])
    leaf.send_rows(OWNER, [1], window=2)
    leaf.run_at(0.1)
    assert not any(isinstance(message, LeafFenceReply) for message in leaf.link.messages)
    leaf.set_owner(OTHER)
    leaf.run_at(0.1)
    [reply] = [message for message in leaf.link.messages if isinstance(message, LeafFenceReply)]
    closed = [(list(fence.sources), fence.closed_ns // 10**9 - WINDOW) for fence in reply.fences]
    assert (reply.sources, closed) == (request.sources, [([1], 3), ([0], 1)])


def seal_second_window(pair, values_by_producer):
    """Each producer has sources 0 and 1. In window 2, source 0 has a reading, and source 1 the given value, if any."""
    for index in range(len(values_by_producer)):
        for source in range(2):
            pair.add_readings(index, source, {0: 1})
    pair.run_until(3)
    for index, (delay, value) in enumerate(values_by_producer):
        pair.run_until(3 + delay)
        pair.add_readings(index, 0, {2500: 1})
        if value is not None:
            pair.add_readings(index, 1, {2500: value})
        pair.set_watermark(3, producer_index=index)
    return pair.wait_for_result(2)


@pytest.mark.parametrize(
    ("values_by_producer", "expected_reasons", "expected_latency_ms"),
    [
        ([(0, None)], {"sub-1": "silent"}, 10),
        ([(0, np.nan)], {"sub-1": "incomplete"}, 10),
        ([(0, None), (0.3, None)], {"sub-1": "silent"}, 310),
        ([(0, None), (0.3, 1)], {}, 310),
        ([(0, 1), (0.3, None)], {}, 10),
    ],
)
def test_an_empty_source_delays_a_result_only_until_its_owners_have_sealed_it(
    values_by_producer, expected_reasons, expected_latency_ms
):
    pair = ProducerPair(make_pipeline(2, 1), is_redundant=len(values_by_producer) > 1)
    result = seal_second_window(pair, values_by_producer)
    assert (result.missing_reasons, round(result.latency_ms)) == (expected_reasons, expected_latency_ms)
    assert result.conflicting == result.to_dict()["conflicting"] == []


@pytest.mark.parametrize(("value", "expected_reason"), [(None, "silent"), (np.nan, "incomplete")])
def test_a_missing_source_of_a_sole_redundant_owner_awaits_a_second_until_the_release_time(value, expected_reason):
    result = seal_second_window(ProducerPair(make_pipeline(2, 1), is_redundant=True), [(0, value)])
    assert (result.missing_reasons, round(result.latency_ms)) == ({"sub-1": expected_reason}, 900)
