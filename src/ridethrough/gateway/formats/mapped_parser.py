"""A kernel that parses mapped JSON records into columns. It stops at a message that `mapped_records` must decide."""

import math
from typing import NamedTuple

import numpy as np

from ridethrough.gateway.formats import yyjson_library as json
from ridethrough.gateway.formats.name_table import UNKNOWN, ByteArray, NameTable, find_name, is_name
from ridethrough.gateway.formats.timestamps import INVALID, MAX_TIME_NS, parse_decimal_time, parse_iso_time
from ridethrough.gateway.native import copy_bytes, get_address, load_address, load_word
from ridethrough.model.arrays import FloatArray, IndexArray, IntArray
from ridethrough.solver.jit import compile_inline, compile_kernel

MAX_INTEGER_SIZE = 24  # of the text of an integer or a boolean
NUMBER_POOL_SIZE = 1024  # for a string that holds a number
_NO_TEXT = -1
_ZERO, _SPACE, _TAB, _NEWLINE, _RETURN = b"0 \t\n\r"
_FALSE_TEXT, _TRUE_TEXT = tuple(b"false"), tuple(b"true")


class Plan(NamedTuple):
    """A `FieldTree` for one schema. The node 0 stands for no field."""

    keys: NameTable  # by edge
    edges: IntArray  # ordered by parent: the key's first eight bytes, its size, and the child
    edge_offsets: IntArray  # by parent
    source: int
    timestamp: int
    unit_ns: int  # 0 for ISO 8601
    quality: int
    good_qualities: NameTable
    metric: int
    metric_table: NameTable
    value_nodes: IntArray
    value_metrics: IndexArray  # for each of `value_nodes`; with a `metric` node, the default


class Buffers(NamedTuple):
    data: ByteArray  # the messages, each followed by PADDING_SIZE zero bytes; parsed in place
    pool: ByteArray
    number_pool: ByteArray
    fields: IntArray  # by node: the address of its value in the current record, or 0
    stack: IntArray  # the node and the end address of each enclosing object


class Columns(NamedTuple):
    names: ByteArray  # the source name of each record, concatenated
    name_offsets: IntArray
    records: IndexArray  # this and the following are by row; a message's index if its key is the source
    metrics: IndexArray
    timestamps: IntArray
    values: FloatArray


@compile_inline
def _skip_value(address: int) -> int:
    is_container = load_address(address) & json.TYPE_MASK >= json.ARRAY
    return address + (load_address(address + json.PAYLOAD_OFFSET) if is_container else json.VALUE_SIZE)


@compile_inline
def _locate_string(data: ByteArray, address: int) -> tuple[int, int]:
    start = load_address(address + json.PAYLOAD_OFFSET) - get_address(data, 0)
    return start, start + (load_address(address) >> json.LENGTH_SHIFT)


@compile_inline
def _find_child(plan: Plan, data: ByteArray, parent: int, address: int) -> int:
    """Return the node of the key at `address`, or 0. A node has few edges, for which a scan is faster than hashing."""
    start, end = _locate_string(data, address)
    head = load_word(data, start) & ((1 << 8 * (end - start)) - 1 if end - start < 8 else -1)
    for edge in range(plan.edge_offsets[np.uint64(parent)], plan.edge_offsets[np.uint64(parent + 1)]):
        is_similar = plan.edges[np.uint64(edge), 0] == head and plan.edges[np.uint64(edge), 1] == end - start
        if is_similar and (end - start <= 8 or is_name(plan.keys, edge, data, start, end)):
            return int(plan.edges[np.uint64(edge), 2])
    return 0


@compile_inline
def _find_fields(plan: Plan, buffers: Buffers, record: int) -> None:
    fields, stack = buffers.fields, buffers.stack
    for node in range(len(fields)):
        fields[node] = 0
    parent, end, depth, address = 0, _skip_value(record), 0, record + json.VALUE_SIZE
    while address < end or depth:
        if address >= end:
            depth -= 2
            parent, end = stack[depth], stack[depth + 1]
            continue
        node, value = _find_child(plan, buffers.data, parent, address), address + json.VALUE_SIZE
        address = _skip_value(value)
        if node:
            fields[np.uint64(node)] = value
            if load_address(value) & json.TYPE_MASK == json.OBJECT:
                stack[depth], stack[depth + 1], depth = parent, end, depth + 2
                parent, end, address = node, address, value + json.VALUE_SIZE


@compile_inline
def _write_text(data: ByteArray, address: int, target: ByteArray, start: int) -> int:
    """Return the end of the text of a string, a natural number or a boolean; `start` without one; or _NO_TEXT."""
    tag = load_address(address) if address else json.NULL
    if tag & json.TYPE_MASK == json.STRING:
        first, end = _locate_string(data, address)
        copy_bytes(target, start, data, first, end - first)
        return start + end - first
    if tag & json.TYPE_MASK == json.BOOLEAN:
        is_true = tag & json.SUBTYPE_MASK == json.TRUE
        for index in range(len(_FALSE_TEXT) - is_true):
            target[start + index] = _TRUE_TEXT[index] if is_true else _FALSE_TEXT[index]
        return start + len(_FALSE_TEXT) - is_true
    if tag & json.SUBTYPE_MASK != json.UNSIGNED or load_address(address + json.PAYLOAD_OFFSET) < 0:
        return start if tag == json.NULL else _NO_TEXT
    number, end = load_address(address + json.PAYLOAD_OFFSET), start + 1
    remainder = number // 10
    while remainder:
        remainder, end = remainder // 10, end + 1
    for position in range(end - 1, start - 1, -1):
        target[position], number = _ZERO + number % 10, number // 10
    return end


@compile_inline
def _convert_timestamp(data: ByteArray, address: int, unit_ns: int) -> int:
    kind, payload = load_address(address) & json.SUBTYPE_MASK, load_address(address + json.PAYLOAD_OFFSET)
    if kind & json.TYPE_MASK == json.STRING:
        start, end = _locate_string(data, address)
        return parse_decimal_time(data, start, end, unit_ns) if unit_ns else parse_iso_time(data, start, end)
    if unit_ns and kind in (json.UNSIGNED, json.REAL):
        number = json.convert_number(kind, payload)
        if 0 <= number * unit_ns <= MAX_TIME_NS:
            return payload * unit_ns if kind == json.UNSIGNED else math.floor(number * (unit_ns / 1000) + 0.5) * 1000
    return INVALID


@compile_inline
def _convert_value(buffers: Buffers, address: int) -> tuple[float, bool]:
    """Return the value, and whether it has a usual form."""
    tag = load_address(address)
    if tag & json.TYPE_MASK == json.STRING:
        text = load_address(address + json.PAYLOAD_OFFSET)
        document = json.read_document(text, tag >> json.LENGTH_SHIFT, 0, buffers.number_pool)
        address = load_address(document) if document else address
        tag = load_address(address) if load_address(address) & json.TYPE_MASK == json.NUMBER else json.STRING
    if tag & json.TYPE_MASK == json.BOOLEAN:
        return 1.0 if tag & json.SUBTYPE_MASK == json.TRUE else 0.0, True
    value = json.convert_number(tag & json.SUBTYPE_MASK, load_address(address + json.PAYLOAD_OFFSET))
    return value, tag & json.TYPE_MASK in (json.NUMBER, json.NULL)


@compile_inline
def _is_absent(address: int) -> bool:
    return address == 0 or load_address(address) == json.NULL


@compile_inline
def _parse_record(plan: Plan, buffers: Buffers, columns: Columns, address: int, record: int, row: int) -> int:
    """Write the rows of the object at `address`, and the name at index `record`. Return the next row, or -1."""
    if load_address(address) & json.TYPE_MASK != json.OBJECT or row + len(plan.value_nodes) > len(columns.values):
        return -1
    _find_fields(plan, buffers, address)
    data, fields, names, start = buffers.data, buffers.fields, columns.names, 0
    if plan.source:
        start = columns.name_offsets[record]
        if _is_absent(fields[plan.source]) or len(names) - start < len(data) + MAX_INTEGER_SIZE:
            return -1
    timestamp = _convert_timestamp(data, fields[plan.timestamp], plan.unit_ns) if fields[plan.timestamp] else INVALID
    if timestamp == INVALID:
        return -1
    is_good, metric, first_row = True, UNKNOWN, row
    if plan.quality:  # the space of the source's name holds the other texts first
        end = _write_text(data, fields[plan.quality], names, start)
        if end == _NO_TEXT:
            return -1
        is_good = find_name(plan.good_qualities, names, start, end) != UNKNOWN
    if not _is_absent(fields[plan.metric]):
        end = _write_text(data, fields[plan.metric], names, start)
        if end == _NO_TEXT:
            return -1
        metric = find_name(plan.metric_table, names, start, end)
    if plan.source:
        columns.name_offsets[record + 1] = _write_text(data, fields[plan.source], names, start)
        if columns.name_offsets[record + 1] == _NO_TEXT:
            return -1
    for index in range(len(plan.value_nodes)):
        if fields[plan.value_nodes[index]]:
            value, is_usual = _convert_value(buffers, fields[plan.value_nodes[index]])
            if not is_usual:
                return -1
            columns.metrics[row] = plan.value_metrics[index] if _is_absent(fields[plan.metric]) else metric
            columns.records[row], columns.timestamps[row] = record, timestamp
            columns.values[row], row = value if is_good else math.nan, row + 1
    return row if row > first_row else -1


@compile_kernel
def parse_messages(plan: Plan, buffers: Buffers, columns: Columns, ends: IntArray, first: int) -> tuple[int, int, int]:
    """Parse the messages from index `first` on. Return the first unparsed one, and the counts of records and rows."""
    data, record_count, row_count = buffers.data, 0, 0
    columns.name_offsets[0] = 0
    for message in range(first, len(ends)):
        position, end = ends[message - 1] + json.PADDING_SIZE if message else 0, ends[message]
        record, row = record_count, row_count
        while position < end:
            if data[np.uint64(position)] in (_NEWLINE, _SPACE, _RETURN, _TAB):
                position += 1
                continue
            flags = json.READ_IN_SITU | json.STOP_WHEN_DONE
            document = json.read_document(get_address(data, position), end - position, flags, buffers.pool)
            if not document:
                return message, record_count, row_count
            root, position = load_address(document), position + load_address(document + json.READ_SIZE_OFFSET)
            address = root + (json.VALUE_SIZE if load_address(root) & json.TYPE_MASK == json.ARRAY else 0)
            while address < _skip_value(root):
                row = _parse_record(plan, buffers, columns, address, record if plan.source else message, row)
                if row < 0:
                    return message, record_count, row_count
                record, address = record + 1, _skip_value(address)
        record_count, row_count = record, row
    return len(ends), record_count, row_count
