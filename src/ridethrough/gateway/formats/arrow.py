"""Decodes readings from the Arrow IPC streaming format. Needs the `arrow` extra."""

import asyncio
import struct
from collections.abc import Hashable
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from ridethrough.gateway.formats.digest import compute_fingerprint
from ridethrough.gateway.formats.name_table import ColumnCache, NameTable, find_names
from ridethrough.gateway.formats.readings import (
    EXPIRED,
    MAX_INLINE_BYTES,
    Readings,
    Schema,
    concatenate_readings,
    list_unknown_names,
    resolve_names,
)
from ridethrough.model.arrays import IndexArray, IntArray
from ridethrough.model.documents.messages import quote_value
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.fields import MAX_NAME_LENGTH

MAX_MESSAGE_COUNT = 1000
# Each delta of a dictionary creates a copy of it, so the decoded size can be far above the encoded size.
MAX_EXPANSION_FACTOR = 16
_RECORD_BATCH_HEADER = 3
_MIN_CACHED_NAME_COUNT = 256
_REQUIRED_COLUMNS = ["source", "timestamp_ns", "value"]
USED_COLUMNS = ["metric", *_REQUIRED_COLUMNS]  # any other is ignored


async def decode_arrow(data: bytes, schema: Schema) -> Readings:
    """Decode a stream with the columns `source`, `timestamp_ns`, `value` and optionally `metric`."""
    if len(data) <= MAX_INLINE_BYTES:
        return _decode_stream(data, schema)
    return await asyncio.to_thread(_decode_stream, data, schema)


def _decode_stream(data: bytes, schema: Schema) -> Readings:
    if data.startswith(b"ARROW1"):
        raise InvalidInputError("the body has the Arrow file format; send the Arrow streaming format")
    try:
        _check_messages(data)
        return convert_table(_read_table(data), schema)
    except (pa.ArrowException, OSError, UnicodeDecodeError) as error:
        raise InvalidInputError(f"invalid Arrow stream: {str(error)[:200]}") from None


def convert_table(table: pa.Table, schema: Schema) -> Readings:
    """`table` has passed `check_columns`."""
    if not table.num_rows:
        return concatenate_readings([])
    timestamps = _get_column_without_nulls(table, "timestamp_ns")
    if pa.types.is_timestamp(timestamps.type):
        timestamps = timestamps.cast(pa.timestamp("ns", timestamps.type.tz))
    values = table["value"]
    if pa.types.is_decimal(values.type):
        values = values.cast(pa.string())  # a direct cast does not give the nearest float
    timestamps, values = _convert_numbers(timestamps, pa.int64()), _convert_numbers(values, pa.float64())
    if _is_expired(timestamps, schema):
        sources = np.full(len(values), EXPIRED, np.int32)
        return Readings(sources, sources, timestamps, values)
    sources, unknown_sources = _find_column_names(table, "source", schema.source_columns, schema.source_table)
    if "metric" in table.column_names:
        metrics, unknown_metrics = _find_column_names(table, "metric", schema.metric_columns, schema.metric_table)
    else:
        metrics, unknown_metrics = resolve_names(schema.metrics, [None])
        metrics = metrics.repeat(table.num_rows)
    return Readings(sources, metrics, timestamps, values, unknown_sources + unknown_metrics)


def _is_expired(timestamps: IntArray, schema: Schema) -> bool:
    """A timestamp below half of the present is in another unit, and the producer's report has a hint about it."""
    expiry_ns = schema.expiry_ms * 10**6
    return bool(expiry_ns // 2 < timestamps[0] < expiry_ns and timestamps.max() < expiry_ns)


def _convert_numbers(column: pa.ChunkedArray, number_type: pa.DataType) -> NDArray[Any]:
    """A null becomes NaN. An integer must be exact, and a float is rounded."""
    if column.type != number_type:
        column = column.cast(number_type, safe=pa.types.is_integer(number_type))
    numbers: NDArray[Any] = column.to_numpy()
    return numbers


def _check_messages(data: bytes) -> None:
    """Refuse what would cost far more than `len(data)` to decode, or would be ignored."""
    stream = pa.BufferReader(data)
    for count, message in enumerate(pa.ipc.MessageReader.open_stream(stream), start=1):
        if count > MAX_MESSAGE_COUNT:
            raise InvalidInputError(f"the Arrow stream exceeds the limit of {MAX_MESSAGE_COUNT} batches")
        if message.type in ("record batch", "dictionary") and _is_compressed(message.metadata.to_pybytes()):
            raise InvalidInputError("the Arrow stream has compressed buffers; compress the transport instead")
    if stream.tell() < len(data):
        raise InvalidInputError(f"{len(data) - stream.tell()} bytes follow the end of the Arrow stream")


def _is_compressed(metadata: bytes) -> bool:
    """Read `RecordBatch.compression` from a verified Message flatbuffer, which pyarrow does not expose.

    pyarrow would allocate whatever size a compressed buffer declares.
    """

    def find_field(table: int, field_index: int) -> int:
        vtable = table - struct.unpack_from("<i", metadata, table)[0]
        entry = 4 + 2 * field_index
        if entry >= struct.unpack_from("<H", metadata, vtable)[0]:
            return 0
        offset: int = struct.unpack_from("<H", metadata, vtable + entry)[0]
        return table + offset if offset else 0

    def follow_offset(position: int) -> int:
        return position + int.from_bytes(metadata[position : position + 4], "little")

    message = follow_offset(0)
    batch = find_field(message, 2)
    if batch and metadata[find_field(message, 1)] != _RECORD_BATCH_HEADER:
        batch = find_field(follow_offset(batch), 1)  # DictionaryBatch.data
    # Writers before format version 5 named the codec in the message's custom metadata.
    return bool(batch and find_field(follow_offset(batch), 3)) or b"ARROW:experimental_compression" in metadata


def _read_table(data: bytes) -> pa.Table:
    reader = pa.ipc.open_stream(data)
    check_columns(reader.schema)
    batches = []
    byte_budget, dictionary_keys = MAX_EXPANSION_FACTOR * len(data), set()
    for batch in reader:
        batch.validate()
        arrays = []
        for name, column in zip(batch.schema.names, batch.columns, strict=True):
            is_encoded = pa.types.is_dictionary(column.type)
            arrays.append((name, column.indices if is_encoded else column))
            if is_encoded and (key := _identify_dictionary(column)) not in dictionary_keys:
                dictionary_keys.add(key)
                arrays.append((name, column.dictionary))
        byte_budget -= sum(array.get_total_buffer_size() for _, array in arrays)
        if byte_budget < 0:
            raise InvalidInputError(
                f"the batches and their dictionaries exceed {MAX_EXPANSION_FACTOR} times the size of the stream; "
                "send fewer, larger batches"
            )
        for name, array in arrays:
            if name in USED_COLUMNS:
                _check_view_lengths(array)
        batches.append(batch)
    return pa.Table.from_batches(batches, reader.schema)


def _identify_dictionary(column: pa.DictionaryArray) -> Hashable:
    """Return a key that is equal for the batches that share a dictionary, while they exist."""
    buffers = (buffer and (buffer.address, buffer.size) for buffer in column.dictionary.buffers())
    return column.type, len(column.dictionary), *filter(None, buffers)


def check_columns(schema: pa.Schema) -> None:
    columns = [column for column in schema if column.name in USED_COLUMNS]
    if sorted(column.name for column in columns) not in (_REQUIRED_COLUMNS, USED_COLUMNS):
        raise InvalidInputError(
            f"the columns are {quote_value(', '.join(schema.names))}; "
            "expected source, timestamp_ns, value and optionally metric"
        )
    for column in columns:
        if column.name == "value":
            type_checks = pa.types.is_floating, pa.types.is_integer, pa.types.is_decimal
            is_valid, expected = any(has_type(column.type) for has_type in type_checks), "a number"
        elif column.name == "timestamp_ns":
            is_integer = pa.types.is_integer(column.type) or pa.types.is_decimal(column.type)  # the cast checks
            is_valid = is_integer or (pa.types.is_timestamp(column.type) and column.type.tz)
            expected = "int64, or a timestamp with a time zone"
        else:
            value_type = column.type.value_type if pa.types.is_dictionary(column.type) else column.type
            is_valid, expected = value_type in (pa.string(), pa.large_string(), pa.string_view()), "a string"
        if not is_valid:
            raise InvalidInputError(
                f"column {column.name} has type {quote_value(str(column.type))}; expected {expected}"
            )


def _check_view_lengths(column: pa.Array) -> None:
    """Many views can refer to the same long string, which would make hashing quadratic."""
    if pa.types.is_string_view(column.type) and len(column):
        lengths = np.frombuffer(column.buffers()[1], "<u4", count=4 * len(column))[::4]
        if lengths.max() > MAX_NAME_LENGTH:
            raise InvalidInputError(f"a name exceeds the limit of {MAX_NAME_LENGTH} bytes")


def _get_column_without_nulls(table: pa.Table, name: str) -> pa.ChunkedArray:
    if table[name].null_count:
        raise InvalidInputError(f"column {name} has {table[name].null_count} null values")
    return table[name]


def _find_column_names(
    table: pa.Table, name: str, cache: ColumnCache, name_table: NameTable
) -> tuple[IndexArray, tuple[str, ...]]:
    column = _get_column_without_nulls(table, name)
    parts = []
    dictionaries: dict[Hashable, IndexArray] = {}
    for chunk in column.chunks:
        if not pa.types.is_dictionary(chunk.type):
            parts.append(_find_cached_names(chunk, name_table, cache))
        elif chunk.dictionary.null_count:
            raise InvalidInputError(f"the dictionary of column {name} has null values")
        else:
            if (key := _identify_dictionary(chunk)) not in dictionaries:
                dictionaries[key] = _find_cached_names(chunk.dictionary, name_table, cache)
            codes = chunk.indices.to_numpy()
            if len(codes) and not 0 <= codes.min() <= codes.max() < len(dictionaries[key]):
                raise InvalidInputError(f"column {name} has a dictionary index that is out of bounds")
            parts.append(dictionaries[key].take(codes))
    indices = parts[0] if len(parts) == 1 else np.concatenate(parts)
    return indices, list_unknown_names(indices, lambda row: column[row].as_py())


def _find_cached_names(names: pa.Array, table: NameTable, cache: ColumnCache) -> IndexArray:
    """A periodic sender repeats its columns and dictionaries of names. Finding a name costs ten times its digest."""
    if len(names) < _MIN_CACHED_NAME_COUNT:
        return _find_names(names, table)
    digests = (compute_fingerprint(memoryview(buffer).cast("B")) for buffer in names.buffers() if buffer)
    key = names.type, names.offset, len(names), *digests
    if (indices := cache.get_indices(key)) is None:
        cache.add_indices(key, indices := _find_names(names, table))
    return indices.copy()


def _find_names(names: pa.Array, table: NameTable) -> IndexArray:
    names.validate(full=True)
    if not len(names):
        return np.zeros(0, np.int32)
    if pa.types.is_string_view(names.type):
        names = names.cast(pa.large_string())
    (_, offset_buffer, data), width = names.buffers(), 4 if pa.types.is_string(names.type) else 8
    offsets = np.frombuffer(offset_buffer, f"i{width}", len(names) + 1, width * names.offset).astype(np.int64)
    return find_names(table, data or b"", offsets[:-1], offsets[1:])
