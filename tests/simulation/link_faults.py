"""Partial partitions and packet loss between groups of hosts, and the check that coverage survives them."""

from itertools import product

import numpy as np

from ridethrough.model.epoch import UNASSIGNED

PARTIAL_PARTITIONS = ("domains", "one_way", "producers", "subscribers")


def list_domain_hosts(cluster):
    """Return the workers and placers of each domain."""
    hosts = {}
    for item in cluster.inventory.clusters:
        hosts.setdefault(item.domains, []).extend(cluster.hosts_by_cluster[item.name])
    return list(hosts.values())


def list_partition_routes(cluster, kind, first, second):
    """Return the routes that a partition of `kind` cuts. `first` and `second` are the hosts of two domains."""
    others = {"producers": cluster.producers, "subscribers": cluster.subscribers}.get(kind, second)
    return [*product(others, first), *(() if kind == "one_way" else product(first, others))]


def compute_placed_coverage(cluster):
    """Return the share of the first subscriber's value that reaches it through operators that are not shed."""
    view = cluster.subscribers[0].process.node.follower.view
    graph, slots = view.graph, view.record.epoch.operator_slots[view.deployment.operators]
    is_connected, pending = np.zeros(len(slots), np.bool_), [graph.outputs["root"]]
    for operator in pending:
        if slots[operator] != UNASSIGNED:
            is_connected[operator] = True
            pending.extend(graph.input_operators[graph.input_offsets[operator] : graph.input_offsets[operator + 1]])
    values = view.catalog.source_values
    return values[graph.mark_sources(is_connected)].sum() / values.sum()


def measure_lost_coverage(cluster, duration, expected_coverage=1.0):
    """Run for `duration`, and return the coverage-seconds that the first subscriber lost in the windows due by then."""
    scheduler, schedule = cluster.scheduler, cluster.schedule
    first_window = int((scheduler.wall_time * 1000 - schedule.deadline_ms) // schedule.window_ms)
    scheduler.run_for(duration)
    windows = range(first_window, int((scheduler.wall_time * 1000 - schedule.deadline_ms) // schedule.window_ms))
    coverages = cluster.monitor.on_time_coverages[cluster.subscribers[0].name]
    shortfalls = (max(expected_coverage - coverages.get(window, 0), 0) for window in windows)
    return round(sum(shortfalls) * schedule.window_ms / 1000, 9)
