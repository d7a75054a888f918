"""The longest probe timeout after which a repair still meets the deadlines of a worker's operators. Performs no I/O."""

import math

from ridethrough.model.epoch import EpochRecord

DEADLINE_SHARE = 0.8  # subscribers stop waiting a little later
REPAIR_SECONDS = 0.3  # from a worker's last heartbeat to its probe, and from the timeout to the recomputed result


def compute_timeout_limit(record: EpochRecord, incarnation: int) -> float:
    """Return infinity if the worker `incarnation` has no operator."""
    epoch = record.epoch
    if (slot := epoch.find_slot(incarnation)) is None:
        return math.inf
    is_assigned = epoch.operator_slots == slot
    graphs = (record.graphs[item.graph_digest] for item in epoch.deployments if is_assigned[item.operators].any())
    return DEADLINE_SHARE * min((graph.deadline_ms for graph in graphs), default=math.inf) / 1000 - REPAIR_SECONDS
