"""Which relays can renew the lease of a gateway whose failure domains are unknown."""

from collections import Counter

import pytest

from ridethrough.client.relay_selection import select_lease_relays
from tests.epochs import make_state, replace_epoch_fields
from tests.pipelines import make_inventory


def make_epoch(cluster_domains, machine_count=2):
    record = make_state(inventory=make_inventory(len(cluster_domains), machine_count)).record
    return replace_epoch_fields(record, cluster_domains=tuple(cluster_domains)).epoch


@pytest.mark.parametrize("position", [0.0, 0.3, 0.5, 0.99])
@pytest.mark.parametrize(
    ("cluster_domains", "relay_count"),
    [
        ([(index % 5, 5 + index // 5) for index in range(60)], 3),
        ([(index // 2,) for index in range(6)], 3),
        ([(index // 3,) for index in range(6)], 4),
        ([(0,), (1,), (1,), (1,)], 4),
        ([(), ()], 4),
        ([()] * 4, 3),
    ],
)
def test_no_cluster_or_domain_has_most_of_the_relays(cluster_domains, relay_count, position):
    epoch = make_epoch(cluster_domains)
    slots = select_lease_relays(epoch, None, (), position)
    clusters = [epoch.find_cluster(slot) for slot in slots]
    assert len(slots) == relay_count and slots <= set(epoch.relay_slots.tolist())
    for counts in (Counter(clusters), Counter(domain for index in clusters for domain in cluster_domains[index])):
        assert 2 * max(counts.values(), default=0) <= relay_count


def test_a_domain_of_all_clusters_is_ignored():
    epoch = make_epoch([(0, 1 + index // 2) for index in range(6)])
    assert {epoch.find_cluster(slot) // 2 for slot in select_lease_relays(epoch, None, (), 0.5)} == {0, 1, 2}


def test_watched_relays_stay_selected():
    epoch = make_epoch([(index % 5,) for index in range(20)])
    watched = select_lease_relays(epoch, None, (), 0.1)
    assert select_lease_relays(epoch, None, watched, 0.7) == watched != select_lease_relays(epoch, None, (), 0.7)
