from collections import defaultdict

from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.testbed.workload import make_grid_workload
from ridethrough.worker.relay_monitor import select_targets
from tests.epochs import apply_change, make_state


def test_each_cluster_is_monitored_from_two_other_power_domains():
    _, inventory = make_grid_workload(source_count=200, operator_count=60, cluster_count=60, machines=3)
    epoch, monitors = make_state(inventory=inventory).epoch, defaultdict(set)
    power_domains = {domain.name for domain in inventory.failure_domains if domain.kind == "power"}
    domains = [power_domains.intersection(cluster.domains).pop() for cluster in inventory.clusters]
    for slot in epoch.relay_slots.tolist():
        [target] = select_targets(epoch, slot)
        monitors[epoch.find_cluster(target)].add(domains[epoch.find_cluster(slot)])
    assert [len(monitors[index] - {domain}) for index, domain in enumerate(domains)] == [2] * 60


def test_the_failure_of_a_domain_changes_only_the_monitors_that_were_in_it():
    def list_pairs(epoch):
        return {(slot, target) for slot in epoch.relay_slots.tolist() for target in select_targets(epoch, slot)}

    _, inventory = make_grid_workload(source_count=200, operator_count=60, cluster_count=60, machines=3)
    state = make_state(inventory=inventory)
    repaired = apply_change(state, MembershipChange(state.list_members(inventory.find_clusters("power-1")))).epoch
    live, pairs = set(repaired.relay_slots.tolist()), list_pairs(repaired)
    assert len(live) == 96 and sorted(target for _, target in pairs) == sorted(live)
    assert {pair for pair in list_pairs(state.epoch) if live.issuperset(pair)} <= pairs
