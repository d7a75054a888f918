"""Connects a scenario's load generators to its gateways."""

import importlib.util
import re
from collections.abc import Sequence

from ridethrough.model.connectors import ConnectorDocument, KafkaConnector
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.inventory import Inventory
from ridethrough.testbed.hosting.topology import NodeKind, Topology
from ridethrough.testbed.load.kinds import IngestKind
from ridethrough.testbed.load.model import LoadModel


def validate_ingest(ingest: IngestKind, gateway_count: int, producer_copies: int, kafka_topic: str = "") -> None:
    if (ingest == "kafka") != bool(kafka_topic) or not re.fullmatch(r"([^/]+:\d+/[\w.-]+)?", kafka_topic):
        raise InvalidInputError("--ingest kafka and --kafka HOST:PORT/TOPIC need each other; the topic must exist")
    if ingest != "producer" and not gateway_count:
        raise InvalidInputError(f"--ingest {ingest} needs at least one --gateway CLUSTER")
    if ingest == "paired-http" and gateway_count < 2:
        raise InvalidInputError(f"--ingest {ingest} needs at least two --gateway CLUSTER")
    if ingest != "producer" and producer_copies != 1:
        raise InvalidInputError(f"--producer-copies is {producer_copies}; with --ingest {ingest} it must be 1")


def select_gateways(ingest: IngestKind, inventory: Inventory, clusters: Sequence[str | None], share: int) -> list[int]:
    """Return the indices into `clusters` of the gateways to which the generator of `share` posts.

    Consecutive shares start at different gateways. A pair shares the fewest domains.
    """
    if ingest != "paired-http":
        return [(share + index) % len(clusters) for index in range(len(clusters))]
    domains = {cluster.name: {cluster.name, *cluster.domains} for cluster in inventory.clusters}
    groups, use_counts = [domains.get(name or "", set()) for name in clusters], [0] * len(clusters)
    for _ in range(share + 1):
        first, *others = sorted(range(len(clusters)), key=use_counts.__getitem__)
        overlaps = {index: len(groups[first] & groups[index]) for index in others}
        pair = [first, min(others, key=overlaps.__getitem__)]
        for index in pair:
            use_counts[index] += 1
    return pair


def build_kafka_document(kafka_topic: str, pipeline_name: str) -> ConnectorDocument:
    """`kafka_topic` is HOST:PORT/TOPIC. The format is that of `create_encoder`."""
    broker, topic = kafka_topic.split("/")
    connector = KafkaConnector(
        name="readings",
        brokers=(broker,),
        topic=topic,
        format="arrow" if importlib.util.find_spec("pyarrow") else "json",
        pipelines=(pipeline_name,),
    )
    return ConnectorDocument(connectors=(connector,))


def build_connectors(model: LoadModel, topology: Topology) -> ConnectorDocument:
    """Return a connector for each concentrator. Each producer node runs those of one share."""
    from ridethrough.testbed.load.concentrators import plan_concentrators

    nodes = topology.list_nodes(NodeKind.PRODUCER)
    return ConnectorDocument(
        tuple(
            item.describe_connector(model, f"pdc-{node.index}-{item.id_code}", topology.get_address(node, "devices"))
            for node in nodes
            for item in plan_concentrators(model, node.index, len(nodes))
        )
    )
