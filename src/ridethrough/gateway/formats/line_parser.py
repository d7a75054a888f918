"""Parses JSON lines into columns through yyjson's C interface, without creating a Python object for any reading.

It accepts only lines that hold exactly one valid reading. `records` defines the format, and handles everything else.
"""

import math
import sys
from importlib.util import find_spec
from typing import Any

import numpy as np
from llvmlite import binding
from numba import types

from ridethrough.gateway.formats.line_filter import KEPT, MAX_LINE_BYTES, Lines
from ridethrough.gateway.formats.name_table import UNKNOWN, ByteArray, NameTable, find_name, find_names
from ridethrough.gateway.formats.readings import Readings, Schema, list_unknown_names
from ridethrough.gateway.formats.records import decode_records
from ridethrough.gateway.native import copy_bytes, get_address, load_address
from ridethrough.model.arrays import FloatArray, IndexArray, IntArray
from ridethrough.solver.jit import compile_inline, compile_kernel

# From yyjson.h. A document starts with the address of its values. A value is a tag and an 8-byte payload, and a tag is
# a length above an 8-bit type. An object's keys and values follow it, and a container's payload is its size in bytes.
_VALUE_SIZE, _PAYLOAD_OFFSET, _LENGTH_SHIFT, _TYPE_MASK, _SUBTYPE_MASK = 16, 8, 8, 0x07, 0x1F
_NULL, _STRING, _ARRAY, _OBJECT, _UNSIGNED, _SIGNED, _REAL = 0x02, 0x05, 0x06, 0x07, 0x04, 0x0C, 0x14
_READ_FLAGS, _ALLOCATOR_SIZE = 1 | 16, 64  # YYJSON_READ_INSITU and YYJSON_READ_ALLOW_INF_AND_NAN
_PADDING_SIZE = 8  # yyjson needs four zero bytes after its input, and a key is read as one word
_POOL_SIZE = 4 * MAX_LINE_BYTES

_ADDRESS = types.intp
_initialize_pool: Any = types.ExternalFunction("yyjson_alc_pool_init", types.int8(_ADDRESS, _ADDRESS, types.intp))
_read_document: Any = types.ExternalFunction(
    "yyjson_read_opts", _ADDRESS(_ADDRESS, types.intp, types.uint32, _ADDRESS, _ADDRESS)
)

_SOURCE, _TIMESTAMP, _VALUE, _METRIC = 1, 2, 4, 8  # as bits of the keys that a line has
_SOURCE_KEY, _METRIC_KEY, _VALUE_KEY, _TIMESTAMP_HEAD, _TIMESTAMP_TAIL, _SIX_BYTES = np.frombuffer(
    b"source\0\0metric\0\0value\0\0\0timestamstamp_ns\xff\xff\xff\xff\xff\xff\0\0", np.int64
).tolist()


def _load_library() -> bool:
    """The `yyjson` package has no wheel for the newest Python versions, so it may be absent."""
    spec = find_spec("cyyjson")
    if spec is None or spec.origin is None or sys.maxsize < 2**32:
        return False
    binding.load_library_permanently(spec.origin)
    return all(binding.address_of_symbol(function.symbol) for function in (_initialize_pool, _read_document))


IS_AVAILABLE = _load_library()


def parse_lines(data: ByteArray, lines: Lines, outcomes: IndexArray, schema: Schema) -> Readings | None:
    """Return None unless each KEPT line is one valid reading. Every other line has its outcome as its source."""
    rows, count = (outcomes == KEPT).nonzero()[0] if outcomes.any() else None, len(outcomes)
    starts, ends = lines[:2] if rows is None else (lines.starts[rows], lines.ends[rows])
    metrics, timestamps = np.empty(len(starts), np.int32), np.empty(len(starts), np.int64)
    values = np.empty(len(starts))
    names, offsets = np.empty(len(data) + _PADDING_SIZE, np.uint8), np.zeros(len(starts) + 1, np.int64)
    pool, default_metric = np.empty(_POOL_SIZE, np.uint8), schema.metrics.get(None, UNKNOWN)
    columns = offsets, metrics, timestamps, values
    if not (
        IS_AVAILABLE and _parse_lines(data, starts, ends, schema.metric_table, default_metric, pool, names, *columns)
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
    length, text = load_address(key) >> _LENGTH_SHIFT, load_address(key + _PAYLOAD_OFFSET)
    word = load_address(text)
    if length == 12:
        return _TIMESTAMP if word == _TIMESTAMP_HEAD and load_address(text + 4) == _TIMESTAMP_TAIL else 0
    word &= _SIX_BYTES
    if length == 6:
        return _SOURCE if word == _SOURCE_KEY else _METRIC if word == _METRIC_KEY else 0
    return _VALUE if length == 5 and word == _VALUE_KEY else 0


@compile_inline
def _convert_number(kind: int, payload: int) -> float:
    if kind == _REAL:
        return float(np.int64(payload).view(np.float64))
    return math.nan if kind == _NULL else float(np.uint64(payload)) if kind == _UNSIGNED else float(payload)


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
    allocator, base = get_address(pool, 0), get_address(names, 0)
    for row in range(len(starts)):
        position, size = offsets[row], ends[row] - starts[row]
        copy_bytes(names, position, data, starts[row], size)
        for index in range(4):
            names[np.uint64(position + size + index)] = 0
        _initialize_pool(allocator, allocator + _ALLOCATOR_SIZE, len(pool) - _ALLOCATOR_SIZE)
        document = _read_document(base + position, size, _READ_FLAGS, allocator, 0)
        root = load_address(document) if document else 0
        if not root or load_address(root) & _TYPE_MASK != _OBJECT:
            return False
        keys = name_start = name_size = 0
        metrics[row] = default_metric
        address = root
        for _ in range(load_address(root) >> _LENGTH_SHIFT):
            address += 2 * _VALUE_SIZE
            key, tag = _identify_key(address - _VALUE_SIZE), load_address(address)
            payload, kind = load_address(address + _PAYLOAD_OFFSET), tag & _SUBTYPE_MASK
            if key == _SOURCE and tag & _TYPE_MASK == _STRING:
                name_start, name_size = payload - base, tag >> _LENGTH_SHIFT
            elif key == _TIMESTAMP and kind == _UNSIGNED and payload >= 0:
                timestamps[row] = payload
            elif key == _VALUE and kind in (_REAL, _UNSIGNED, _SIGNED, _NULL):
                values[row] = _convert_number(kind, payload)
            elif key == _METRIC and tag & _TYPE_MASK == _STRING:
                metrics[row] = find_name(metric_table, names, payload - base, payload - base + (tag >> _LENGTH_SHIFT))
            elif not key:
                address += payload - _VALUE_SIZE if tag & _TYPE_MASK >= _ARRAY else 0
            elif key != _METRIC or kind != _NULL or keys & _METRIC:
                return False
            keys |= key
        if keys | _METRIC != _SOURCE | _TIMESTAMP | _VALUE | _METRIC:
            return False
        copy_bytes(names, position, names, name_start, name_size)
        offsets[row + 1] = position + name_size
    return True
