"""Parses JSON lines into columns through yyjson's C interface, without creating a Python object for any reading.

It accepts only lines that hold exactly one valid reading. `records` defines the format, and handles everything else.
"""

import numpy as np

from ridethrough.gateway.formats import yyjson_library as json
from ridethrough.gateway.formats.line_filter import KEPT, MAX_LINE_BYTES, Lines
from ridethrough.gateway.formats.name_table import UNKNOWN, ByteArray, NameTable, find_name, find_names
from ridethrough.gateway.formats.readings import Readings, Schema, list_unknown_names
from ridethrough.gateway.formats.records import decode_records
from ridethrough.gateway.native import copy_bytes, get_address, load_address
from ridethrough.model.arrays import FloatArray, IndexArray, IntArray
from ridethrough.solver.jit import compile_inline, compile_kernel

_POOL_SIZE = 4 * MAX_LINE_BYTES

_SOURCE, _TIMESTAMP, _VALUE, _METRIC = 1, 2, 4, 8  # as bits of the keys that a line has
_SOURCE_KEY, _METRIC_KEY, _VALUE_KEY, _TIMESTAMP_HEAD, _TIMESTAMP_TAIL, _SIX_BYTES = np.frombuffer(
    b"source\0\0metric\0\0value\0\0\0timestamstamp_ns\xff\xff\xff\xff\xff\xff\0\0", np.int64
).tolist()


def parse_lines(data: ByteArray, lines: Lines, outcomes: IndexArray, schema: Schema) -> Readings | None:
    """Return None unless each KEPT line is one valid reading. Every other line has its outcome as its source."""
    rows, count = (outcomes == KEPT).nonzero()[0] if outcomes.any() else None, len(outcomes)
    starts, ends = lines[:2] if rows is None else (lines.starts[rows], lines.ends[rows])
    metrics, timestamps = np.empty(len(starts), np.int32), np.empty(len(starts), np.int64)
    values = np.empty(len(starts))
    names, offsets = np.empty(len(data) + json.PADDING_SIZE, np.uint8), np.zeros(len(starts) + 1, np.int64)
    pool, default_metric = np.empty(_POOL_SIZE, np.uint8), schema.metrics.get(None, UNKNOWN)
    columns = offsets, metrics, timestamps, values
    if not (
        json.IS_AVAILABLE
        and _parse_lines(data, starts, ends, schema.metric_table, default_metric, pool, names, *columns)
    ):
        return None
    sources = find_names(schema.source_table, names, offsets[:-1], offsets[1:])
    unknown_names = (
        *list_unknown_names(sources, lambda row: names[offsets[row] : offsets[row + 1]].tobytes().decode()),
        *list_unknown_names(metrics, lambda row: decode_records(data[starts[row] : ends[row]].data)[0].metric),
    )
    if rows is None:
        return Readings(sources, metrics, timestamps, values, unknown_names)
    readings = Readings(outcomes, np.zeros(count, np.int32), np.zeros(count, np.int64), np.zeros(count), unknown_names)
    for column, kept in zip(readings[:4], (sources, metrics, timestamps, values), strict=True):
        column[rows] = np.asarray(kept)
    return readings


@compile_inline
def _identify_key(key: int) -> int:
    """Return the bit of the string value at the address `key`, or 0. Strings end with a zero byte."""
    length, text = load_address(key) >> json.LENGTH_SHIFT, load_address(key + json.PAYLOAD_OFFSET)
    word = load_address(text)
    if length == 12:
        return _TIMESTAMP if word == _TIMESTAMP_HEAD and load_address(text + 4) == _TIMESTAMP_TAIL else 0
    word &= _SIX_BYTES
    if length == 6:
        return _SOURCE if word == _SOURCE_KEY else _METRIC if word == _METRIC_KEY else 0
    return _VALUE if length == 5 and word == _VALUE_KEY else 0


@compile_kernel
def _parse_lines(
    data: ByteArray,
    starts: IntArray,
    ends: IntArray,
    metric_table: NameTable,
    default_metric: int,
    pool: ByteArray,
    names: ByteArray,
    offsets: IntArray,
    metrics: IndexArray,
    timestamps: IntArray,
    values: FloatArray,
) -> bool:
    """Each line is parsed in `names` after the previous line's source name, and leaves only its own name there."""
    base = get_address(names, 0)
    for row in range(len(starts)):
        position, size = offsets[row], ends[row] - starts[row]
        copy_bytes(names, position, data, starts[row], size)
        for index in range(4):
            names[np.uint64(position + size + index)] = 0
        document = json.read_document(base + position, size, json.READ_IN_SITU, pool)
        root = load_address(document) if document else 0
        if not root or load_address(root) & json.TYPE_MASK != json.OBJECT:
            return False
        keys = name_start = name_size = 0
        metrics[row] = default_metric
        address = root
        for _ in range(load_address(root) >> json.LENGTH_SHIFT):
            address += 2 * json.VALUE_SIZE
            key, tag = _identify_key(address - json.VALUE_SIZE), load_address(address)
            payload, kind = load_address(address + json.PAYLOAD_OFFSET), tag & json.SUBTYPE_MASK
            if key == _SOURCE and tag & json.TYPE_MASK == json.STRING:
                name_start, name_size = payload - base, tag >> json.LENGTH_SHIFT
            elif key == _TIMESTAMP and kind == json.UNSIGNED and payload >= 0:
                timestamps[row] = payload
            elif key == _VALUE and kind in (json.REAL, json.UNSIGNED, json.SIGNED, json.NULL):
                values[row] = json.convert_number(kind, payload)
            elif key == _METRIC and tag & json.TYPE_MASK == json.STRING:
                metrics[row] = find_name(
                    metric_table, names, payload - base, payload - base + (tag >> json.LENGTH_SHIFT)
                )
            elif not key:
                address += payload - json.VALUE_SIZE if tag & json.TYPE_MASK >= json.ARRAY else 0
            elif key != _METRIC or kind != json.NULL or keys & _METRIC:
                return False
            keys |= key
        if keys | _METRIC != _SOURCE | _TIMESTAMP | _VALUE | _METRIC:
            return False
        copy_bytes(names, position, names, name_start, name_size)
        offsets[row + 1] = position + name_size
    return True
