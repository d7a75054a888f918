"""Selects clusters for placers so that one failure takes few of them, and the loss of their majority is improbable."""

import itertools
from collections import Counter

from ridethrough.model.inventory import Inventory

_MAX_OPTIMIZED_COUNT = 9  # the exact probability takes exponential time
_CANDIDATE_COUNT = 8


def list_cluster_risks(inventory: Inventory) -> dict[str, dict[str, float]]:
    """Return, for each cluster, the failure probabilities of it and of its domains."""
    probabilities = {item.name: item.failure_probability for item in inventory.clusters}
    probabilities |= {item.name: item.failure_probability for item in inventory.failure_domains}
    return {
        item.name: {name: probabilities[name] for name in (item.name, *item.domains)} for item in inventory.clusters
    }


def compute_majority_loss(risks: dict[str, dict[str, float]], hosts: list[str]) -> float:
    """Return the exact probability that no majority of the placers on the clusters `hosts` is up."""
    victims: dict[str, set[int]] = {}
    for index, host in enumerate(hosts):
        for name in risks[host]:
            victims.setdefault(name, set()).add(index)
    survivals: dict[int, float] = {}  # by the bit mask of the placers that fail together
    for name, indices in victims.items():
        mask = sum(1 << index for index in indices)
        survivals[mask] = survivals.get(mask, 1.0) * (1 - risks[hosts[min(indices)]][name])
    states, loss = {0: 1.0}, 0.0
    for mask, survival in survivals.items():
        previous, states = states, {state: probability * survival for state, probability in states.items()}
        for state, probability in previous.items():
            if 2 * (state | mask).bit_count() >= len(hosts):
                loss += probability * (1 - survival)
            else:
                states[state | mask] = states.get(state | mask, 0.0) + probability * (1 - survival)
    return loss


def _improve_hosts(inventory: Inventory, hosts: list[str]) -> list[str]:
    """Replace one host at a time while that lowers the probability of losing the majority and adds no sharing.

    A single placer stays: the most reliable cluster also gets the root, whose failure that placer must repair.
    """
    risks = list_cluster_risks(inventory)
    by_reliability = sorted(risks, key=lambda name: sum(risks[name].values()))
    loss, is_improved = compute_majority_loss(risks, hosts), 1 < len(hosts) <= _MAX_OPTIMIZED_COUNT
    while is_improved:
        is_improved = False
        for index in range(len(hosts)):
            usage = Counter(name for host in hosts[:index] + hosts[index + 1 :] for name in risks[host])
            limit = sum(usage[name] for name in risks[hosts[index]])
            allowed = (host for host in by_reliability if sum(usage[name] for name in risks[host]) <= limit)
            for host in itertools.islice(allowed, _CANDIDATE_COUNT):
                candidate = [*hosts[:index], host, *hosts[index + 1 :]]
                if (candidate_loss := compute_majority_loss(risks, candidate)) < 0.999 * loss:
                    hosts, loss, is_improved = candidate, candidate_loss, True
    return hosts


def select_disjoint_clusters(inventory: Inventory, count: int) -> list[str]:
    """Return `count` clusters of which no two share a domain, or else clusters that share few domains."""
    groups = {cluster.name: {cluster.name, *cluster.domains} for cluster in inventory.clusters}
    usage: Counter[str] = Counter()
    names = []
    for _ in range(count):
        name = min(groups, key=lambda name: sum(usage[group] ** 2 for group in groups[name]))
        usage.update(groups[name])
        names.append(name)
    if max(usage.values(), default=0) > 1 and count <= len(groups):
        names = _solve_set_packing(groups, count) or names
    return _improve_hosts(inventory, names)


def _solve_set_packing(groups: dict[str, set[str]], count: int) -> list[str] | None:
    """Return `count` keys whose sets are disjoint. The result is deterministic, so every host computes the same."""
    import numpy as np  # deferred: the greedy choice suffices for most inventories
    from scipy.sparse import csc_array

    from ridethrough.solver.milp import solve_program

    rows = {name: row for row, name in enumerate(sorted(set().union(*groups.values())))}
    entries = [(rows[name], column) for column, names in enumerate(groups.values()) for name in sorted(names)]
    matrix, ones = csc_array(([1] * len(entries), tuple(zip(*entries, strict=True)))), np.ones(len(groups))
    values = solve_program(ones, [(matrix, 0, 1), (ones[None], count, count)], mip_max_nodes=10_000).values
    return None if values is None else [name for name, value in zip(groups, values, strict=True) if value > 0.5]
