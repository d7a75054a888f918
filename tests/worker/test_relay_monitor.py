from collections import defaultdict

from ridethrough.testbed.workload import make_grid_workload
from ridethrough.worker.relay_monitor import select_targets
from tests.epochs import make_state


def test_each_cluster_is_monitored_from_two_other_power_domains():
    _, inventory = make_grid_workload(source_count=200, operator_count=60, cluster_count=60, machines=3)
    epoch, monitors = make_state(inventory=inventory).epoch, defaultdict(set)
    power_domains = {domain.name for domain in inventory.failure_domains if domain.kind == "power"}
    domains = [power_domains.intersection(cluster.domains).pop() for cluster in inventory.clusters]
    for slot in epoch.relay_slots.tolist():
        [target] = select_targets(epoch, slot)
        monitors[epoch.find_cluster(target)].add(domains[epoch.find_cluster(slot)])
    assert [len(monitors[index] - {domain}) for index, domain in enumerate(domains)] == [2] * 60
