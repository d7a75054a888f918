"""The wait for the other gateways' backlogs."""

import weakref

from ridethrough.gateway.connectors.http.operations import NO_READINGS
from ridethrough.gateway.connectors.http.reordering import ReorderBuffer
from tests.epochs import RecordingLink


def test_the_end_of_the_wait_releases_the_operations_and_the_peers_links():
    buffer, link = ReorderBuffer(), RecordingLink()
    buffer.wait_for_backlogs(epoch_number=5, peer_count=1, timeout_time=10.0)
    buffer.add_operation(NO_READINGS, print)
    assert not list(buffer.take_operations(0.0, lambda _: True))
    buffer.record_backlog_end(link, 5)
    assert len(list(buffer.take_operations(0.0, lambda _: True))) == 1
    reference = weakref.ref(link)
    del link
    assert reference() is None
