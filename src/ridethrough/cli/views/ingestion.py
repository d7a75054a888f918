"""Renders the gateways and the placed connectors for a terminal."""

from collections import Counter

from rich.console import RenderableType
from rich.text import Text

from ridethrough.cli.views.terminal import STATE_STYLES, create_table
from ridethrough.model.reports.status import ConnectorChanges, ConnectorStatus, GatewayStatus, Status

MAX_LISTED_PROBLEMS = 15


def _render_gateways(gateways: dict[str, GatewayStatus], has_connectors: bool) -> RenderableType:
    headers = ("First owner of", "Second owner of", *(("Shards", "Load") if has_connectors else ()))
    table = create_table("Gateway", "State", "Cluster", *headers, numeric=slice(3, None))
    for name, item in gateways.items():
        counts = [f"{count:,}" for count in (item.first_source_count, item.second_source_count, item.shard_count)]
        cells = [*counts, f"{item.load / item.capacity:.0%}"][: len(headers)]
        table.add_row(Text(name), Text(item.state, STATE_STYLES[item.state]), item.cluster or "", *cells)
    return table


def _summarize_connectors(connectors: dict[str, ConnectorStatus]) -> Text:
    kinds = Counter(item.kind for item in connectors.values())
    text = Text(f"Connectors: {', '.join(f'{count:,} {kind}' for kind, count in kinds.items())}")
    if count := sum(any(len(shard.owners) < item.replicas for shard in item.shards) for item in connectors.values()):
        text.append(f"; {count:,} with fewer gateways than their replicas", "yellow")
    return text


def render_ingestion(status: Status) -> list[RenderableType]:
    parts: list[RenderableType] = ["", _render_gateways(status.gateways, bool(status.connectors))]
    parts = parts if status.gateways else []
    if status.connectors:
        parts.append(_summarize_connectors(status.connectors))
    problems = [f"Gateway {name}: {text}" for name, item in status.gateways.items() for text in item.problems]
    problems += [f"Connector {name}: {text}" for name, item in status.connectors.items() for text in item.problems]
    if len(problems) > MAX_LISTED_PROBLEMS:
        problems[MAX_LISTED_PROBLEMS:] = [f"  and {len(problems) - MAX_LISTED_PROBLEMS:,} more; see --json"]
    return [*parts, *(Text(line, "yellow") for line in problems)]


def describe_connector_changes(changes: ConnectorChanges) -> list[str]:
    lines = [
        f"Gateway {name}: {load:,} of {capacity:,} readings/s, estimated"
        for name, (load, capacity) in changes.gateway_loads.items()
    ]
    if changes.moved_count:
        lines.append(f"{changes.moved_count:,} unchanged connectors move to other gateways")
    if changes.unreplicated_count:
        lines.append(f"{changes.unreplicated_count:,} connectors have fewer gateways than their replicas")
    return lines
