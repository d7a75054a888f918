"""The definition of a mapped JSON record. `mapped_parser` gives the same readings for the usual ones, but faster."""

import codecs
import math
import re
from datetime import UTC, datetime, timedelta
from typing import Any

import msgspec
import numpy as np

from ridethrough.gateway.formats.readings import Readings, Schema, resolve_names
from ridethrough.gateway.formats.records import decode_with_non_finite
from ridethrough.model.documents.messages import quote_value
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.field_mapping import MESSAGE_KEY, FieldMapping

UNIT_NANOSECONDS = {"s": 10**9, "ms": 10**6, "us": 10**3, "ns": 1, "iso8601": 0}
_DECIMAL_PATTERN = re.compile(r"(\d{1,19})(?:\.(\d{1,9})\d*)?", re.ASCII)
_NANOSECONDS_PATTERN = re.compile(r"[.,]\d{6}(\d{1,3})", re.ASCII)
_decode_lines = msgspec.json.Decoder().decode_lines


class FieldTree:
    """A node for each prefix of a mapped path; 0 is the record. A key with dots skips levels."""

    def __init__(self, mapping: FieldMapping) -> None:
        self.mapping = mapping
        self.edges: dict[tuple[int, str], int] = {}  # by parent and key
        self._nodes: dict[tuple[str, ...], int] = {(): 0}
        self.source = self._add_path(None if mapping.source == MESSAGE_KEY else mapping.source)
        self.timestamp, self.quality = self._add_path(mapping.timestamp), self._add_path(mapping.quality)
        self.metric = self._add_path(None if mapping.metrics else mapping.metric)
        self.values = [self._add_path(path) for path in mapping.metrics.values() or [mapping.value]]
        self.node_count = len(self._nodes)
        self.good_qualities = {str(convert_text(quality)) for quality in mapping.good_quality}

    def _add_path(self, path: str | None) -> int:
        """None gives the node 0, which no field has."""
        keys = () if path is None else tuple(path.split("."))
        for end in range(1, len(keys) + 1):
            node = self._nodes.setdefault(keys[:end], len(self._nodes))
            self.edges |= {(self._nodes[keys[:start]], ".".join(keys[start:end])): node for start in range(end)}
        return self._nodes[keys]

    def find_fields(self, record: dict[str, Any], parent: int = 0) -> dict[int, Any]:
        """Return the values by node."""
        fields = {}
        for key, value in record.items():
            if node := self.edges.get((parent, key)):
                fields[node] = value
                fields |= self.find_fields(value, node) if isinstance(value, dict) else {}
        return fields

    def list_used_metrics(self, schema: Schema) -> list[tuple[int, str]]:
        """Return the node and the name of each of `mapping.metrics` that the pipeline has."""
        pairs = zip(self.values, self.mapping.metrics, strict=False)
        return [(node, name) for node, name in pairs if name in schema.metrics]


def convert_text(value: Any) -> str | None:
    """Return a string, an integer or a boolean as JSON writes it, without quotes."""
    return value if isinstance(value, str) else str(value).lower() if isinstance(value, int) else None


def _convert_value(value: Any) -> float:
    try:
        return float(value)
    except (TypeError, ValueError, OverflowError):
        return math.nan


def _convert_timestamp(value: Any, unit_ns: int) -> int:
    """Raise ValueError. A float has no more than microseconds of the present, so it is rounded to them."""
    if not unit_ns:
        if not isinstance(value, str) or (time := datetime.fromisoformat(value.upper())).tzinfo is None:
            raise ValueError
        match = _NANOSECONDS_PATTERN.search(value)
        microseconds = (time - datetime.fromtimestamp(0, UTC)) // timedelta(microseconds=1)
        return microseconds * 1000 + (int(match[1].ljust(3, "0")) if match else 0)
    if isinstance(value, float) and abs(value) < 2**63:
        return math.floor(value * (unit_ns / 1000) + 0.5) * 1000
    if not (match := _DECIMAL_PATTERN.fullmatch(convert_text(value) or "")):
        raise ValueError
    return int(match[1]) * unit_ns + int((match[2] or "").ljust(9, "0")) * unit_ns // 10**9


def _build_field_error(path: str, fields: dict[int, Any], node: int, expected: str) -> ValueError:
    actual = quote_value(fields[node]) if node in fields else "absent"
    return ValueError(f"the field `{path}` is {actual}; expected {expected}")


def _convert_record(
    record: Any, key: bytes | None, tree: FieldTree, used_metrics: list[tuple[int, str]]
) -> list[tuple[str, str | None, int, float]]:
    if not isinstance(record, dict):
        raise ValueError(f"expected an object, got {quote_value(record)}")
    fields, mapping = tree.find_fields(record), tree.mapping
    if not tree.source and key is None:
        raise ValueError(f"`source` is {MESSAGE_KEY}, but the message has no key")
    source = convert_text(fields.get(tree.source)) if tree.source else (key or b"").decode(errors="replace")
    if source is None:
        raise _build_field_error(mapping.source, fields, tree.source, "a string or an integer")
    try:
        timestamp_ns = _convert_timestamp(fields.get(tree.timestamp), UNIT_NANOSECONDS[mapping.timestamp_unit])
    except ValueError:
        timestamp_ns = -1
    if not 0 <= timestamp_ns < 2**63:
        unit = mapping.timestamp_unit
        expected = "an ISO 8601 time with a UTC offset" if unit == "iso8601" else f"a Unix time in {unit}"
        raise _build_field_error(mapping.timestamp, fields, tree.timestamp, expected)
    values: list[tuple[str | None, Any]]
    if mapping.metrics:  # a record without any is one `unknown` reading, so that a wrong mapping is noticed
        values = [(name, fields[node]) for node, name in used_metrics if node in fields] or [
            ("(no mapped field)", None)
        ]
    elif tree.values[0] not in fields:
        raise _build_field_error(mapping.value, fields, tree.values[0], "a number")
    elif (metric := convert_text(fields.get(tree.metric))) is None and fields.get(tree.metric) is not None:
        raise _build_field_error(mapping.metric, fields, tree.metric, "a string or an integer")
    else:
        values = [(metric, fields[tree.values[0]])]
    quality = "" if fields.get(tree.quality) is None else convert_text(fields[tree.quality])
    is_good = not tree.quality or quality in tree.good_qualities
    return [(source, name, timestamp_ns, _convert_value(value) if is_good else math.nan) for name, value in values]


def decode_mapped_records(data: bytes, key: bytes | None, tree: FieldTree, schema: Schema) -> Readings:
    """`data` has objects or arrays of objects, between any white space. Raise InvalidInputError if one is invalid."""
    try:
        documents = decode_with_non_finite(_decode_lines, data.removeprefix(codecs.BOM_UTF8))
    except ValueError as error:
        raise InvalidInputError(str(error)[:200]) from None
    rows, used_metrics = [], tree.list_used_metrics(schema)
    records = (record for document in documents for record in (document if isinstance(document, list) else [document]))
    for number, record in enumerate(records, start=1):
        try:
            rows += _convert_record(record, key, tree, used_metrics)
        except ValueError as error:
            raise InvalidInputError(f"record {number}: {str(error)[:400]}") from None
    sources, unknown_sources = resolve_names(schema.sources, [row[0] for row in rows])
    metrics, unknown_metrics = resolve_names(schema.metrics, [row[1] for row in rows])
    timestamps, values = np.array([row[2] for row in rows], np.int64), np.array([row[3] for row in rows], np.float64)
    return Readings(sources, metrics, timestamps, values, unknown_sources + unknown_metrics)
