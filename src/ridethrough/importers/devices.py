"""Builds C37.118.2 connectors from a CSV with one row for each device."""

import re
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple, get_args

from ridethrough.importers.numbers import infer_decimal_mark, parse_numbers
from ridethrough.importers.substations import convert_to_name
from ridethrough.importers.summary_rows import reject_placeholders
from ridethrough.importers.table import Table, read_table
from ridethrough.model.config import split_address
from ridethrough.model.connectors import (
    MAX_CONNECTOR_COUNT,
    MAX_REPLICA_COUNT,
    ConnectorDocument,
    PmuChannel,
    PmuConnector,
    Quantity,
)
from ridethrough.model.documents.conversion import convert_document
from ridethrough.model.documents.messages import prefix_errors, quote_value
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.fields import MAX_NAME_LENGTH, NAME_PATTERN

DEFAULT_PORTS = {"tcp": 4712, "udp": 4713}
_HEADERS = {
    "name": ("name", "device", "connector", "pmu", "pmu name", "device name", "station", "substation"),
    "address": ("address", "host", "ip address", "ip", "hostname"),
    "port": ("port",),
    "id_code": ("id code", "idcode", "pmu id", "id"),
    "transport": ("transport", "protocol"),
    "source": ("source",),
    "pipelines": ("pipelines", "pipeline"),
    "channels": ("channels", "channel"),
    "replicas": ("replicas",),
    "allowed": ("allowed",),
}
_LIST_SEPARATOR = re.compile(r"[\s,;|]+")
_HOST_PATTERN = re.compile(r"[\w.-]+|\[[\w:.%]+\]", re.ASCII)
_NAME_REGEX = re.compile(NAME_PATTERN)


class ImportDefaults(NamedTuple):
    """For a row whose cell is empty."""

    pipelines: Sequence[str] = ()
    channels: Sequence[str] = ()  # as for `parse_channels`
    replicas: int = 2


class DeviceTable(NamedTuple):
    document: ConnectorDocument
    ignored_headers: list[str]
    renamed: dict[str, str]  # the cells that are no valid name, each with the name that it got


def parse_channels(entries: Sequence[str]) -> dict[str, PmuChannel]:
    """Each entry is `METRIC=QUANTITY[:CHANNEL]`, or a quantity that is also the metric's name. `#N` is a position."""
    channels = {}
    for entry in entries:
        metric, _, field = (part.strip() for part in entry.partition("="))
        quantity, _, name = (part.strip() for part in (field or metric).partition(":"))
        if quantity.lower() not in get_args(Quantity) or not _NAME_REGEX.fullmatch(metric) or metric in channels:
            raise InvalidInputError(
                f"the channel {quote_value(entry)} is not METRIC=QUANTITY[:CHANNEL] with a metric of its own; "
                f"the quantities are {', '.join(get_args(Quantity))}"
            )
        selection = {"position": int(name[1:])} if re.fullmatch(r"#[0-9]{1,9}", name) else {"name": name or None}
        channels[metric] = convert_document({"quantity": quantity.lower(), **selection}, PmuChannel)
    return channels


def read_devices(path: Path, defaults: ImportDefaults, overrides: Mapping[str, str]) -> DeviceTable:
    with prefix_errors("--channel"):
        channels = {"": parse_channels(defaults.channels or ["frequency"])}  # by cell
    with prefix_errors(path):
        table = read_table(path, _HEADERS, ["name", "address", "id_code"], overrides)
        if not 0 < (row_count := len(table.line_numbers)) <= MAX_CONNECTOR_COUNT:
            raise InvalidInputError(f"the table has {row_count:,} devices; it needs 1 to {MAX_CONNECTOR_COUNT:,}")
        cells = table.require_cells("name", "give the device a name")
        reject_placeholders(table, ["name", "address"])
        table.require_cells("address", "give the device's host")
        table.require_cells("id_code", "give the IDCODE of the device's stream")
        integers = _parse_integers(table, {"id_code": 65534, "port": 65535, "replicas": MAX_REPLICA_COUNT})
        connectors, first_rows = [], dict[object, int]()
        for row in range(row_count):
            text = {role: table.columns[role][row] if role in table.columns else "" for role in _HEADERS}
            if not _NAME_REGEX.fullmatch(name := convert_to_name(cells[row])) or len(name) > MAX_NAME_LENGTH:
                table.reject_cell(
                    "name", row, f"needs a Latin letter or digit, and at most {MAX_NAME_LENGTH} characters"
                )
            if (transport := text["transport"].lower() or "tcp") not in DEFAULT_PORTS:
                table.reject_cell("transport", row, "is neither tcp nor udp")
            with prefix_errors(f"line {table.line_numbers[row]}"):
                if text["channels"] not in channels:
                    entries = re.split("[,;|\n]", text["channels"])
                    channels[text["channels"]] = parse_channels([entry for entry in entries if entry.strip()])
                if not (pipelines := _split_list(text["pipelines"]) or tuple(defaults.pipelines)):
                    raise InvalidInputError("the device has no pipeline; pass --pipeline, or fill the column pipelines")
            fields: dict[str, Any] = {
                "name": name,
                "address": _format_address(table, row, integers["port"][row], DEFAULT_PORTS[transport]),
                "id_code": (id_code := integers["id_code"][row]),
                "transport": transport,
                "pipelines": tuple(dict.fromkeys(pipelines)),
                "channels": channels[text["channels"]] or channels[""],
                "sources": {f"id:{id_code}": convert_to_name(text["source"])} if text["source"] else {},
                "replicas": integers["replicas"][row] or defaults.replicas,
                "allowed": _split_list(text["allowed"]) or None,
            }
            for role, key in (("name", name), ("address", (fields["address"].lower(), id_code, transport))):
                if (first := first_rows.setdefault(key, row)) != row:
                    table.reject_cell(role, row, f"repeats the device of line {table.line_numbers[first]}; remove one")
            connectors.append(PmuConnector(**fields))
    renamed = {cell: item.name for cell, item in zip(cells, connectors, strict=True) if cell != item.name}
    return DeviceTable(ConnectorDocument(tuple(connectors)), table.ignored_headers, renamed)


def _split_list(cell: str) -> tuple[str, ...]:
    return tuple(filter(None, _LIST_SEPARATOR.split(cell)))


def _parse_integers(table: Table, maxima: Mapping[str, int]) -> dict[str, list[int | None]]:
    """A spreadsheet may write 4712 as `4712.0` or `4,712`."""
    decimal_mark, columns = infer_decimal_mark(table, list(maxima)), {}
    for role, maximum in maxima.items():
        numbers = parse_numbers(table, role, decimal_mark, maximum) if role in table.columns else []
        for row, number in enumerate(numbers):
            if number is not None and not (number >= 1 and number.is_integer()):
                table.reject_cell(role, row, f"is not a whole number from 1 to {maximum}")
        columns[role] = [None if item is None else int(item) for item in numbers] or [None] * len(table.line_numbers)
    return columns


def _format_address(table: Table, row: int, port: int | None, default_port: int) -> str:
    cell = table.columns["address"][row]
    if cell.count(":") > 1 and not cell.startswith("["):  # an IPv6 address without a port
        cell = f"[{cell}]"
    host, own_port = cell, None
    if ":" in cell.rpartition("]")[2]:
        try:
            host, own_port = cell.rpartition(":")[0], split_address(cell)[1]
        except InvalidInputError:
            host = ""
    if not _HOST_PATTERN.fullmatch(host) or own_port == 0:
        table.reject_cell("address", row, "is not HOST or HOST:PORT")
    if re.fullmatch(r"[\d.]+", host) and not re.fullmatch(r"((25[0-5]|(2[0-4]|1\d|[1-9])?\d)(\.(?!$)|$)){4}", host):
        table.reject_cell("address", row, "is no IPv4 address; write four numbers up to 255, without leading zeros")
    if own_port and port and own_port != port:
        table.reject_cell("address", row, f"has another port than the column port, which has {port}")
    return f"{host}:{own_port or port or default_port}"
