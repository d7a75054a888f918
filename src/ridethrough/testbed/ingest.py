"""Connects a scenario's load generators to its gateways."""

from collections.abc import Sequence
from typing import Any

from ridethrough.model.errors import InvalidInputError
from ridethrough.testbed.hosting.topology import NodeKind, NodeSpec, Topology
from ridethrough.testbed.load.kinds import IngestKind
from ridethrough.testbed.load.model import LoadModel


def validate_ingest(ingest: IngestKind, gateway_count: int, producer_copies: int) -> None:
    if ingest != "producer" and not gateway_count:
        raise InvalidInputError(f"--ingest {ingest} needs at least one --gateway CLUSTER")
    if ingest != "producer" and producer_copies != 1:
        raise InvalidInputError(f"--producer-copies is {producer_copies}; with --ingest {ingest} it must be 1")


def select_replicas(domain_sets: Sequence[set[str]], concentrator_index: int) -> tuple[int, int]:
    """Return the gateways of a concentrator: the next one in turn, and another that shares the fewest domains."""
    turn, first = divmod(concentrator_index, len(domain_sets))
    overlaps = {index: len(domains & domain_sets[first]) for index, domains in enumerate(domain_sets) if index != first}
    candidates = [index for index, overlap in overlaps.items() if overlap == min(overlaps.values())] or [first]
    return first, candidates[(turn + first) % len(candidates)]


def list_gateway_pmus(model: LoadModel, topology: Topology, gateway: NodeSpec) -> list[dict[str, Any]]:
    """Return the `[[pmus]]` entries of `gateway`. Each producer node runs the concentrators of one share."""
    from ridethrough.testbed.load.concentrators import plan_concentrators

    domains = {cluster.name: {cluster.name, *cluster.domains} for cluster in topology.inventory.clusters}
    domain_sets = [domains.get(node.cluster or "", set()) for node in topology.list_nodes(NodeKind.GATEWAY)]
    nodes = topology.list_nodes(NodeKind.PRODUCER)
    devices = [(node, item) for node in nodes for item in plan_concentrators(model, node.index, len(nodes))]
    devices.sort(key=lambda device: device[1].frame_count * len(device[1].sources) * len(device[1].metrics))
    return [
        concentrator.describe_connector(model, topology.get_address(node, "devices"))
        for index, (node, concentrator) in enumerate(devices)
        if gateway.index in select_replicas(domain_sets, index)
    ]
