from collections import Counter

import pytest

from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.testbed.workload import make_grid_workload
from ridethrough.transport.delivery.forwarders import FORWARDER_COUNT, ForwarderMap
from tests.epochs import apply_change, make_state


def make_fleet(cluster_count):
    inventory = make_grid_workload(source_count=4000, cluster_count=cluster_count, machines=2)[1]
    return make_state(inventory=inventory)


def list_forwarder_slots(epoch, slot, own_incarnation=-1):
    return [int(address.partition(":")[2]) for address in ForwarderMap(epoch, own_incarnation).list_forwarders(slot)]


def test_a_worker_has_a_forwarder_in_each_other_power_domain():
    state = make_fleet(60)
    inventory = state.specification.inventory
    power_domains = {domain.name for domain in inventory.failure_domains if domain.kind == "power"}
    for slot in range(120):
        own, *others = (
            set(inventory.clusters[item // 2].domains) for item in (slot, *list_forwarder_slots(state.epoch, slot))
        )
        assert own.union(*others) >= power_domains and all(map(own.isdisjoint, others))


def test_the_first_forwarder_shares_no_domain_with_the_sender():
    epoch = make_fleet(60).epoch
    for sender in range(120):
        forwarder = list_forwarder_slots(epoch, 7, sender + 1)[0]
        assert set(epoch.cluster_domains[forwarder // 2]).isdisjoint(epoch.cluster_domains[sender // 2])


@pytest.mark.parametrize("cluster_count", [10, 60, 600])
def test_the_number_of_workers_that_one_forwards_for_does_not_grow_with_the_fleet(cluster_count):
    epoch = make_fleet(cluster_count).epoch
    counts = Counter(item for slot in range(2 * cluster_count) for item in list_forwarder_slots(epoch, slot))
    assert max(counts.values()) <= 3 * FORWARDER_COUNT


def test_the_loss_of_a_domain_needs_no_new_link_to_a_forwarder():
    state = make_fleet(60)
    epoch = apply_change(state, MembershipChange(state.list_members(state.main_domain))).epoch
    for slot in epoch.incarnations.nonzero()[0].tolist():
        assert set() < set(list_forwarder_slots(epoch, slot)) <= set(list_forwarder_slots(state.epoch, slot))
