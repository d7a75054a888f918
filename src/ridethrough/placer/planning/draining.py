"""Decides whether the previous commit can finish its open windows alone. See journal/standby-data-plane.md.

Recomputing them doubles the frames that the outputs' clusters receive, while those also activate the commit and open
its links. That made the surviving epoch's results late, for a gain of a few percent in two windows.
"""

import numpy as np

from ridethrough.model.epoch import UNASSIGNED, Deployment, Epoch, EpochRecord
from ridethrough.model.fused_graph import count_upstream_sources, get_topology

MIN_SURVIVING_SHARE = 0.5  # of each output's sources; copies follow value, so a count understates the coverage


def _has_survivor(previous: EpochRecord, deployment: Deployment, epoch: Epoch) -> bool:
    successor, instances = epoch.find_deployment(deployment.name), previous.get_instances(deployment)
    graph, original = instances.graph, previous.graphs[deployment.graph_digest]
    if successor is None or successor.digests != deployment.digests or graph is original:
        return False
    incarnations = previous.epoch.incarnations[instances.slots]
    is_running = (instances.slots != UNASSIGNED) & np.isin(incarnations, epoch.incarnations[epoch.incarnations != 0])
    # A worker may lack the capacity to drain an operator that is not tabular, unless it keeps that operator.
    for instance in (~get_topology(graph).is_tabular).nonzero()[0].tolist():
        operator = successor.operator_offset + instances.get_operator(instance)
        slots = {epoch.get_operator_slots(is_secondary).item(operator) for is_secondary in (False, True)} - {UNASSIGNED}
        is_running[instance] &= incarnations.item(instance) in map(epoch.incarnations.item, slots)
    counts, outputs = count_upstream_sources(graph, is_running), list(original.output_names)
    best_counts = np.maximum(counts[outputs], counts[list(map(instances.get_secondary_instance, outputs))])
    return bool((best_counts >= MIN_SURVIVING_SHARE * get_topology(original).source_counts[outputs]).all())


def list_surviving_pipelines(previous: EpochRecord | None, epoch: Epoch) -> tuple[str, ...]:
    """Return `epoch.surviving_pipelines`."""
    if previous is None or previous.epoch.secondary_slots is None:
        return ()
    return tuple(item.name for item in previous.epoch.deployments if _has_survivor(previous, item, epoch))
