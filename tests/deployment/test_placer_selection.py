import itertools
import math

import pytest

from ridethrough.deployment.placer_selection import compute_majority_loss, list_cluster_risks, select_disjoint_clusters
from ridethrough.testbed.workload import make_grid_workload
from tests.solver.instances import make_clusters


@pytest.mark.parametrize(
    "hosts", [["c0"], ["c0", "c1", "c2"], ["c0", "c0", "c1", "c3"], ["c0", "c1", "c2", "c3", "c4"]]
)
def test_the_probability_of_losing_the_majority_matches_an_enumeration(hosts):
    inventory = make_clusters([1] * 5)
    risks, expected = [*inventory.clusters, *inventory.failure_domains], 0.0
    for state in itertools.product([False, True], repeat=len(risks)):
        down = {
            f"c{index}" for risk in itertools.compress(risks, state) for index in inventory.find_clusters(risk.name)
        }
        factors = (
            risk.failure_probability if risk in itertools.compress(risks, state) else 1 - risk.failure_probability
            for risk in risks
        )
        expected += math.prod(factors) * (sum(host not in down for host in hosts) <= len(hosts) // 2)
    assert compute_majority_loss(list_cluster_risks(inventory), hosts) == pytest.approx(expected)


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_three_placers_are_nearly_as_reliable_as_the_best_disjoint_choice(seed):
    _, inventory = make_grid_workload(
        seed, source_count=100, readings_per_second=1000, operator_count=50, cluster_count=30
    )
    risks = list_cluster_risks(inventory)
    choices = [
        list(hosts) for hosts in itertools.combinations(risks, 3) if len(set().union(*map(risks.get, hosts))) == 9
    ]
    hosts = select_disjoint_clusters(inventory, 3)
    assert sorted(hosts) in choices
    assert compute_majority_loss(risks, hosts) <= 1.1 * min(compute_majority_loss(risks, other) for other in choices)
