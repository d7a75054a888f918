from ridethrough.transport.messages import ACTIVATION_PERIOD, Ping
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


def test_spare_links_open_one_by_one_after_the_activation_and_close_once_unlisted():
    network = RecordingNetwork()
    pool = LinkPool(network, lambda address, link: None)
    pool.set_spare_addresses({"peer:1", "peer:2"}, 0)
    now, link_counts = 0, {}
    while now < 10:
        time, now = now, pool.advance(now)
        link_counts[time] = len(network.links)
    assert list(link_counts.values()) == [0, 1, 2] and link_counts[ACTIVATION_PERIOD] == 1
    pool.set_spare_addresses({"peer:1"}, 10)
    pool.retain_addresses(())
    assert {address: link.is_closed for address, link in network.links.items()} == {"peer:1": False, "peer:2": True}
