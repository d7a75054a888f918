from ridethrough.transport.messages import Ping
from ridethrough.transport.pool import LinkPool
from tests.epochs import RecordingNetwork


def test_a_confirmed_reconnection_replays_once_after_the_peer_has_answered():
    network, opened = RecordingNetwork(), []
    pool = LinkPool(network, lambda address, link: opened.append(link), confirms_reconnections=True)
    pool.add_address("peer:1", 0)
    first = network.links["peer:1"]
    pool.handle_close(first, 0)
    pool.advance(1)
    second = network.links["peer:1"]
    assert opened == [first] and second.messages == [Ping()]
    pool.record_pong(second)
    pool.record_pong(second)
    assert opened == [first, second]
