"""The rules of a connector file that its schema cannot express."""

from collections.abc import Collection, Hashable, Iterator, Mapping
from typing import NamedTuple

from ridethrough.model.connectors import Connector, ConnectorDocument, HttpConnector, KafkaConnector, PmuConnector
from ridethrough.model.documents.messages import format_entry, quote_value, suggest_name
from ridethrough.model.documents.validation import collect_group_names, describe_unknown_group, index_names
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.inventory import Inventory


class PipelineNames(NamedTuple):
    sources: Collection[str]
    metrics: Collection[str]
    angle_metrics: Collection[str]


def validate_connectors(document: ConnectorDocument) -> None:
    """Check the rules that need no cluster."""
    index_names("connectors", [connector.name for connector in document.connectors])
    first_indices: dict[Hashable, int] = {}
    for index, connector in enumerate(document.connectors):
        if len(set(connector.pipelines)) < len(connector.pipelines):
            raise _create_error(index, connector, "pipelines: a name is listed twice; remove one")
        for key, conflict in _list_exclusive_keys(connector):
            if (first := first_indices.setdefault(key, index)) != index:
                other = format_entry("connectors", first, document.connectors[first].name)
                raise _create_error(index, connector, f"{other} {conflict}")


def validate_allowed_groups(document: ConnectorDocument, inventory: Inventory) -> None:
    group_names = collect_group_names(inventory)
    for index, connector in enumerate(document.connectors):
        for name in () if isinstance(connector, HttpConnector) else connector.allowed or ():
            if name not in group_names:
                raise _create_error(index, connector, f"allowed: {describe_unknown_group(name, group_names)}")


def validate_pipeline_names(index: int, connector: Connector, deployed: Mapping[str, PipelineNames]) -> None:
    """Check that the pipelines of `connector` are deployed, and that one of them has each source and metric."""
    for name in connector.pipelines:
        if name not in deployed:
            remedy = suggest_name(name, deployed, "deploy it first")
            raise _create_error(index, connector, f"pipelines: {quote_value(name)} is not deployed; {remedy}")
    pipelines = [deployed[name] for name in connector.pipelines]

    def check_name(field: str, noun: str, name: str, known: list[Collection[str]]) -> None:
        if not any(name in names for names in known):
            remedy = suggest_name(name, (item for names in known for item in names), "add it to one, or remove it")
            cause = f"{field}: none of its pipelines has the {noun} {quote_value(name)}; {remedy}"
            raise _create_error(index, connector, cause)

    if not isinstance(connector, PmuConnector):
        for metric in connector.mapping.metrics if connector.mapping else ():
            check_name("mapping: metrics", "metric", metric, [item.metrics for item in pipelines])
        return
    for source in connector.sources.values():
        check_name("sources", "source", source, [item.sources for item in pipelines])
    for metric, channel in connector.channels.items():
        check_name("channels", "metric", metric, [item.metrics for item in pipelines])
        for name, pipeline in zip(connector.pipelines, pipelines, strict=True) if channel.quantity == "angle" else ():
            if metric in pipeline.metrics and metric not in pipeline.angle_metrics:
                cause = f"channels: {quote_value(metric)} is an angle; add it to angle_metrics of pipeline {name}"
                raise _create_error(index, connector, cause)


def _list_exclusive_keys(connector: Connector) -> Iterator[tuple[Hashable, str]]:
    """Yield what no other connector may have, each with the description of the conflict."""
    match connector:
        case PmuConnector():
            key = connector.address.lower(), connector.id_code, connector.transport
            yield key, "has the same address and id_code; list all of the device's pipelines in one connector"
        case KafkaConnector():
            for name in connector.pipelines:
                yield ("kafka", connector.topic, name), f"also reads this topic for pipeline {quote_value(name)}"
        case HttpConnector():
            for name in connector.pipelines:
                yield ("http", name), f"also has pipeline {quote_value(name)}; a pipeline has one HTTP mapping"


def _create_error(index: int, connector: Connector, cause: str) -> InvalidInputError:
    return InvalidInputError(f"{format_entry('connectors', index, connector.name)}: {cause}")
