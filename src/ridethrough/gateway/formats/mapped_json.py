"""Decodes readings from JSON records whose fields a `FieldMapping` names."""

import asyncio
from collections.abc import Sequence
from typing import cast

import numpy as np

from ridethrough.gateway.formats import yyjson_library
from ridethrough.gateway.formats.mapped_parser import (
    MAX_INTEGER_SIZE,
    NUMBER_POOL_SIZE,
    Buffers,
    Columns,
    Plan,
    parse_messages,
)
from ridethrough.gateway.formats.mapped_records import UNIT_NANOSECONDS, FieldTree, decode_mapped_records
from ridethrough.gateway.formats.name_table import build_name_table, find_names
from ridethrough.gateway.formats.readings import (
    MAX_INLINE_BYTES,
    UNKNOWN,
    Readings,
    Schema,
    concatenate_readings,
    list_unknown_names,
)
from ridethrough.model.arrays import IndexArray, compute_offsets
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.field_mapping import MAX_DEPTH, FieldMapping

_PADDING = bytes(yyjson_library.PADDING_SIZE)
_MIN_VALUE_BYTES = len('"a":1,')
_POOL_FACTOR = 8  # a value takes 16 bytes and its text rarely under 4, and yyjson grows its table by half

Decoded = tuple[Readings, dict[int, InvalidInputError]]


class MappedDecoder:
    """A body has objects or arrays of objects. Use one instance for one pipeline's schema."""

    def __init__(self, mapping: FieldMapping) -> None:
        self._tree = FieldTree(mapping)
        self._plans: dict[int, Plan] = {}  # for the latest `Schema.version`

    async def decode_body(self, data: bytes, schema: Schema) -> Readings:
        """Raise InvalidInputError if any record is invalid."""
        readings, errors = await self.decode_messages([data], [None], schema)
        if errors:
            raise errors[0]
        return readings

    async def decode_messages(self, bodies: Sequence[bytes], keys: Sequence[bytes | None], schema: Schema) -> Decoded:
        """Return the readings of the valid messages in order, and the error of each other one by its index."""
        if sum(map(len, bodies)) <= MAX_INLINE_BYTES:
            return self.decode_inline(bodies, keys, schema)
        return await asyncio.to_thread(self.decode_inline, bodies, keys, schema)

    def decode_inline(self, bodies: Sequence[bytes], keys: Sequence[bytes | None], schema: Schema) -> Decoded:
        tree, plan, parts, errors, index = self._tree, self._get_plan(schema), [], {}, 0
        if not tree.source and None in keys:  # such a body is skipped
            error = InvalidInputError(f"`source` is {tree.mapping.source}, but the message has no key")
            errors = {index: error for index, key in enumerate(keys) if key is None}
            bodies = [b"" if key is None else body for body, key in zip(bodies, keys, strict=True)]
            keys = [key or b"" for key in keys]
        sizes = np.fromiter(map(len, bodies), np.int64, len(bodies))
        ends = (sizes + len(_PADDING)).cumsum() - len(_PADDING)
        buffers, columns = _allocate_arrays(bytearray(_PADDING).join([*bodies, b""]), int(sizes.max(initial=0)), tree)
        key_sources = None if tree.source else _find_key_sources(keys, schema)
        while index < len(bodies):
            if yyjson_library.IS_AVAILABLE:
                index, record_count, row_count = parse_messages(plan, buffers, columns, ends, index)
                if row_count:
                    parts.append(_collect_rows(columns, record_count, row_count, key_sources, keys, schema))
            if index < len(bodies):
                try:
                    parts.append(decode_mapped_records(bodies[index], keys[index], tree, schema))
                except InvalidInputError as invalid:
                    errors[index] = invalid
                index += 1
        return concatenate_readings(parts), errors

    def _get_plan(self, schema: Schema) -> Plan:
        if (plan := self._plans.get(version := schema.version)) is not None:
            return plan
        tree, edges = (
            self._tree,
            sorted((parent, key.encode(), node) for (parent, key), node in self._tree.edges.items()),
        )
        used = tree.list_used_metrics(schema) if tree.mapping.metrics else [(tree.values[0], None)]
        plan = Plan(
            keys=build_name_table([key.decode() for _, key, _ in edges]),
            edges=np.array([(np.frombuffer(key + _PADDING, np.int64, 1)[0], len(key), node) for _, key, node in edges]),
            edge_offsets=np.searchsorted([parent for parent, _, _ in edges], np.arange(tree.node_count + 1)),
            source=tree.source,
            timestamp=tree.timestamp,
            unit_ns=UNIT_NANOSECONDS[tree.mapping.timestamp_unit],
            quality=tree.quality,
            good_qualities=build_name_table(sorted(tree.good_qualities)),
            metric=tree.metric,
            metric_table=schema.metric_table,
            value_nodes=np.array([node for node, _ in used], np.int64),
            value_metrics=np.array([schema.metrics.get(name, UNKNOWN) for _, name in used], np.int32),
        )
        self._plans = {version: plan}
        return plan


def _allocate_arrays(data: bytearray, max_body_size: int, tree: FieldTree) -> tuple[Buffers, Columns]:
    """The sizes are upper bounds, and memory that is not written costs nothing."""
    pools = np.empty(_POOL_FACTOR * max_body_size + NUMBER_POOL_SIZE, np.uint8), np.empty(NUMBER_POOL_SIZE, np.uint8)
    fields, stack = np.empty(tree.node_count, np.int64), np.empty(2 * MAX_DEPTH, np.int64)
    row_count = len(data) // _MIN_VALUE_BYTES + len(tree.values)
    names, offsets = np.empty(2 * len(data) + MAX_INTEGER_SIZE, np.uint8), np.empty(row_count + 2, np.int64)
    records, metrics = np.empty((2, row_count), np.int32)
    columns = Columns(names, offsets, records, metrics, np.empty(row_count, np.int64), np.empty(row_count))
    return Buffers(np.frombuffer(data, np.uint8), *pools, fields, stack), columns


def _find_key_sources(keys: Sequence[bytes | None], schema: Schema) -> IndexArray:
    names = cast(Sequence[bytes], keys)
    offsets = compute_offsets(np.fromiter(map(len, names), np.int64, len(names)))
    return find_names(schema.source_table, b"".join(names), offsets[:-1], offsets[1:])


def _collect_rows(
    columns: Columns,
    record_count: int,
    row_count: int,
    key_sources: IndexArray | None,
    keys: Sequence[bytes | None],
    schema: Schema,
) -> Readings:
    names, offsets, records = columns.names, columns.name_offsets[: record_count + 1], columns.records[:row_count]

    def get_name(row: int) -> str:
        record = records[row]
        name = names[offsets[record] : offsets[record + 1]].tobytes() if key_sources is None else keys[record] or b""
        return name.decode(errors="replace")

    table = schema.source_table
    sources = (find_names(table, names, offsets[:-1], offsets[1:]) if key_sources is None else key_sources).take(
        records
    )
    metrics, timestamps = columns.metrics[:row_count].copy(), columns.timestamps[:row_count].copy()
    values = columns.values[:row_count].copy()
    return Readings(sources, metrics, timestamps, values, list_unknown_names(sources, get_name))
