import numpy as np

from ridethrough.client.subscriber.record_decoding import RecordDecoder
from ridethrough.transport.messages import RecordFrame
from ridethrough.transport.node import Instant
from tests.dataplane import make_row_frame
from tests.epochs import RecordingNetwork, make_state, make_view, replace_epoch_fields
from tests.launchers import create_dataflow

WINDOW = 1000


def test_only_the_classifier_receives_source_means():
    view = make_view(make_state())
    slots = np.zeros_like(view.record.epoch.operator_slots)
    slots[[view.graph.outputs["root"], view.graph.outputs["classifier"]]] = 1, 2
    network, now = RecordingNetwork(), Instant(0, WINDOW + 1)
    dataflow = create_dataflow(1, network)
    record = replace_epoch_fields(view.record, operator_slots=slots)
    dataflow.activate_epoch(record, 0, now)
    decoder = RecordDecoder(record, view.deployment)
    sources = np.arange(view.graph.source_count, dtype="<i4")
    dataflow.tables.accept_rows(make_row_frame(view.graph, WINDOW, sources, sources), now)
    dataflow.advance(now)
    has_means = {
        address: {bool(partial.summary.source_means) for partial in decoder.decode_records(message.records)}
        for address, link in network.links.items()
        for message in link.messages
        if isinstance(message, RecordFrame)
    }
    assert has_means == {"localhost:1": {False}, "localhost:2": {True}}
