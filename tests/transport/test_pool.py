from ridethrough.transport.messages import ACTIVATION_PERIOD
from ridethrough.transport.pool import LinkPool
from tests.epochs import RecordingNetwork


def test_spare_links_open_one_by_one_after_the_activation_and_close_once_unlisted():
    network = RecordingNetwork()
    pool = LinkPool(network, lambda address, link: None)
    pool.set_spare_addresses({"peer:1", "peer:2"}, ACTIVATION_PERIOD)
    now, link_counts = 0, {}
    while now < 10:
        time, now = now, pool.advance(now)
        link_counts[time] = len(network.links)
    assert list(link_counts.values()) == [0, 1, 2] and link_counts[ACTIVATION_PERIOD] == 1
    pool.set_spare_addresses({"peer:1"}, 10)
    pool.retain_addresses(())
    assert {address: link.is_closed for address, link in network.links.items()} == {"peer:1": False, "peer:2": True}
