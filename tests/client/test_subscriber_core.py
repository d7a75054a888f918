import numpy as np

from ridethrough.client.subscriber_core import SubscriberCore
from ridethrough.model.epoch import UNASSIGNED
from ridethrough.transport.feed import encode_update
from ridethrough.transport.messages import CatalogReply
from ridethrough.transport.node import Instant
from tests.epochs import RecordingLink, RecordingNetwork, make_state, replace_epoch_fields


def test_a_subscriber_closes_its_spare_link_when_its_output_is_shed():
    state, subscriber = make_state(), SubscriberCore(["placer:0"], "grid", "root", RecordingNetwork())
    slots = np.array([0, 0, UNASSIGNED, 0], np.int32)
    successor = replace_epoch_fields(state.record, number=3, operator_slots=slots, fallback_slots=None)
    catalog, link_counts = CatalogReply(state.specification.pipelines["grid"].catalog_blob.data), []
    for start_time, record in ((0, state.record), (10, successor)):
        for message in (encode_update(record, None), catalog):
            subscriber.handle_message(RecordingLink(), message, Instant(start_time, start_time))
        subscriber.advance(Instant(start_time + 5, start_time + 5))
        link_counts.append(len(subscriber._links.list_links()))
    assert link_counts == [2, 0]
