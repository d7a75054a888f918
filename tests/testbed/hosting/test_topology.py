import itertools
from collections import Counter, defaultdict

import pytest

from ridethrough.model.errors import InvalidInputError
from ridethrough.model.inventory import Cluster, FailureDomain, Inventory
from ridethrough.testbed.hosting.ports import PortAllocator
from ridethrough.testbed.hosting.topology import NodeKind, build_topology, select_disjoint_clusters
from ridethrough.testbed.workload import make_grid_workload


def make_inventory(domain_lists, machines=4):
    names = sorted(set(itertools.chain(*domain_lists)))
    return Inventory(
        failure_domains=tuple(FailureDomain(name=name, kind=name[:-1], failure_probability=0.01) for name in names),
        clusters=tuple(
            Cluster(name=f"c{index}", machines=machines, capacity=1, failure_probability=0.01, domains=tuple(domains))
            for index, domains in enumerate(domain_lists)
        ),
    )


def make_topology(inventory, host_count, **counts):
    ports = defaultdict(lambda: itertools.count(7000))
    hosts = [f"host{index}" for index in range(host_count)]
    return build_topology(inventory, hosts, lambda host_index: next(ports[host_index]), **counts)


def test_five_placers_of_the_grid_share_no_domain():
    _, inventory = make_grid_workload(source_count=100, readings_per_second=1000, operator_count=50)
    names = select_disjoint_clusters(inventory, 5)
    assert len({domain for cluster in inventory.clusters if cluster.name in names for domain in cluster.domains}) == 10


def test_disjoint_clusters_are_found_where_the_greedy_choice_fails():
    inventory = make_inventory([("power0", "region0"), ("power0", "region1"), ("power1", "region0")])
    assert select_disjoint_clusters(inventory, 2) == ["c1", "c2"]


@pytest.mark.parametrize("count", [3, 6])
def test_placers_are_spread_evenly_where_they_must_share_domains(count):
    names = select_disjoint_clusters(make_inventory([("power0",)] * 3), count)
    assert Counter(names) == dict.fromkeys(["c0", "c1", "c2"], count // 3)


@pytest.mark.parametrize("cluster_host_count", [3, 6, 12])
def test_contiguous_host_ranges_are_power_domains(cluster_host_count):
    inventory = make_inventory([(f"power{index % 3}",) for index in range(6)])
    counts = {"load_host_count": 2, "subscriber_host_count": 1, "producer_clusters": [None] * 4}
    topology = make_topology(inventory, cluster_host_count + 3, placer_count=3, **counts)
    hosts = topology.describe_hosts()
    expected = [[f"power{index * 3 // cluster_host_count}"] for index in range(cluster_host_count)]
    assert [host["domains"] for host in hosts[:-3]] == expected
    expected = [["producer:0", "producer:1"], ["producer:2", "producer:3"], ["subscriber:0"]]
    assert [host["processes"] for host in hosts[-3:]] == expected
    assert len(topology.list_nodes(NodeKind.WORKER)) == 24
    assert len(topology.index_addresses()) == sum(len(node.ports) for node in topology.nodes)


def test_domain_includes_its_placers_gateways_and_producers():
    inventory = make_inventory([("power0",), ("power1",)], machines=1)
    topology = make_topology(inventory, 1, placer_count=2, gateway_clusters=["c1"], producer_clusters=[None, "c1"])
    names = {topology.nodes[node_id].name for node_id in topology.find_node_ids(["power1"])}
    assert names == {"placer:1", "gateway:0", "producer:1", "worker:c1/0"}


@pytest.mark.parametrize("target", ["power9", "placer:1", "worker:c0/2", "gateway:all"])
def test_target_without_a_process_is_refused(target):
    topology = make_topology(make_inventory([("power0",)]), 1, placer_count=1, workers_per_cluster=2)
    with pytest.raises(InvalidInputError, match=target):
        topology.find_node_ids([target])


def test_two_testbeds_never_get_the_same_unbound_port():
    first = PortAllocator()
    first_ports = [first.allocate_port() for _ in range(100)]
    second = PortAllocator(first_ports[0])
    second_ports = [second.allocate_port() for _ in range(100)]
    first.close()
    second.close()
    assert len({*first_ports, *second_ports}) == 200


def test_placer_on_a_dedicated_host_stays_in_its_domain():
    inventory = make_inventory([(f"power{index}",) for index in range(3)])
    counts = {"placer_host_count": 3, "load_host_count": 1, "producer_clusters": [None]}
    hosts = make_topology(inventory, 7, placer_count=3, **counts).describe_hosts()
    expected = [([f"placer:{index}"], [f"power{index}"]) for index in range(3)]
    assert [(host["processes"], host["domains"]) for host in hosts[3:6]] == expected
    assert hosts[6]["processes"] == ["producer:0", "subscriber:0"]


def test_gateway_on_a_dedicated_host_stays_in_its_domain():
    inventory = make_inventory([(f"power{index}",) for index in range(2)])
    counts = {"gateway_host_count": 2, "placer_host_count": 1}
    gateway_clusters = [cluster.name for cluster in inventory.clusters]
    hosts = make_topology(inventory, 5, placer_count=1, gateway_clusters=gateway_clusters, **counts).describe_hosts()
    expected = [([f"gateway:{index}"], [f"power{index}"]) for index in range(2)]
    assert [(host["processes"], host["domains"]) for host in hosts[2:4]] == expected
    assert "placer:0" in hosts[4]["processes"]
