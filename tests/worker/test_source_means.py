import numpy as np

from ridethrough.transport.messages import Partials
from ridethrough.transport.node import Instant
from tests.dataplane import make_batch
from tests.epochs import RecordingNetwork, make_state, make_view, replace_epoch_fields
from tests.launchers import create_dataflow

WINDOW = 1000


def test_only_the_classifier_receives_source_means():
    view = make_view(make_state())
    slots = np.zeros_like(view.record.epoch.operator_slots)
    slots[[view.graph.outputs["root"], view.graph.outputs["classifier"]]] = 1, 2
    network, now = RecordingNetwork(), Instant(0, WINDOW + 1)
    dataflow = create_dataflow(1, network)
    dataflow.activate_epoch(replace_epoch_fields(view.record, operator_slots=slots), 0, now)
    sources = np.arange(view.graph.source_count, dtype="<i4")
    dataflow.accept_batch(make_batch(view.graph, WINDOW, sources, sources), now)
    dataflow.advance(now)
    has_means = {
        address: {bool(partial.summary.source_means) for partial in message.partials}
        for address, link in network.links.items()
        for message in link.messages
        if isinstance(message, Partials)
    }
    assert has_means == {"localhost:1": {False}, "localhost:2": {True}}
