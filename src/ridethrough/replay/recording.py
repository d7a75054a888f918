"""Decodes a recording's file with the gateway's decoders. The format follows from the file's first bytes."""

import asyncio
import codecs
import gzip
import io
import zlib
from collections.abc import Callable, Iterator
from pathlib import Path

from ridethrough.gateway.extras import require_extra
from ridethrough.gateway.formats.json_lines import LineError, decode_json_lines
from ridethrough.gateway.formats.readings import Readings, Schema
from ridethrough.model.errors import InvalidInputError

BATCH_ROWS = 1 << 20
JSON_CHUNK_BYTES = 1 << 24
_PARQUET_MAGIC, _ARROW_FILE_MAGIC, _ARROW_STREAM_MAGIC, _GZIP_MAGIC = b"PAR1", b"ARROW1", b"\xff" * 4, b"\x1f\x8b"


def read_recording(path: Path, schema: Schema, on_progress: Callable[[float], None]) -> Iterator[Readings]:
    """Yield batches in the file's order. `on_progress` gets the share that has been read, unless `path` is a pipe."""
    try:
        with path.open("rb") as file:
            size = path.stat().st_size
            for readings in _select_decoder(file)(file, schema):
                yield readings
                if size and file.seekable():
                    on_progress(file.tell() / size)
    except (OSError, EOFError, zlib.error) as error:
        raise InvalidInputError(getattr(error, "strerror", None) or f"cannot read the file: {error}") from None


def _select_decoder(file: io.BufferedReader) -> Callable[[io.BufferedReader, Schema], Iterator[Readings]]:
    prefix = file.peek(len(_ARROW_FILE_MAGIC))
    if prefix.startswith((_PARQUET_MAGIC, _ARROW_FILE_MAGIC, _ARROW_STREAM_MAGIC)):
        return _read_columnar
    if prefix.startswith(_GZIP_MAGIC):
        return lambda file, schema: _read_json_lines(gzip.GzipFile(fileobj=file), schema)
    if prefix.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)):
        raise InvalidInputError("the file is in UTF-16; save JSON lines as UTF-8")
    if prefix.removeprefix(codecs.BOM_UTF8).lstrip()[:1] not in (b"{", b""):
        raise InvalidInputError(
            f"the file starts with {prefix[:20]!r}; expected Parquet, Arrow IPC, or JSON lines with one object per line"
        )
    return _read_json_lines


def _read_json_lines(file: io.BufferedIOBase, schema: Schema) -> Iterator[Readings]:
    line_count = 0
    while chunk := file.read(JSON_CHUNK_BYTES) + file.readline(JSON_CHUNK_BYTES):
        try:
            yield asyncio.run(decode_json_lines(chunk, schema))
        except LineError as error:
            raise LineError(line_count + error.line_number, error.reason) from None
        line_count += chunk.count(b"\n")


def _read_columnar(file: io.BufferedReader, schema: Schema) -> Iterator[Readings]:
    require_extra("pyarrow", "arrow")
    import pyarrow as pa

    from ridethrough.gateway.formats.arrow import USED_COLUMNS, check_columns, convert_table

    prefix = file.peek(len(_ARROW_FILE_MAGIC))
    try:
        if prefix.startswith(_PARQUET_MAGIC):
            from pyarrow import parquet

            reader = parquet.ParquetFile(file)
            check_columns(reader.schema_arrow)
            names = [name for name in reader.schema_arrow.names if name in USED_COLUMNS]
            encoded = [name for name in names if name in ("source", "metric")]  # each name is then looked up once
            reader = parquet.ParquetFile(file, metadata=reader.metadata, read_dictionary=encoded)
            groups = range(reader.num_row_groups)
            batches = (batch for index in groups for batch in reader.iter_batches(BATCH_ROWS, [index], names))
        elif prefix.startswith(_ARROW_FILE_MAGIC):
            reader = pa.ipc.open_file(file)
            check_columns(reader.schema)
            batches = (reader.get_batch(index) for index in range(reader.num_record_batches))
        else:
            batches = pa.ipc.open_stream(file)
            check_columns(batches.schema)
        for batch in batches:
            batch.validate()
            for start in range(0, batch.num_rows, BATCH_ROWS):
                yield convert_table(pa.Table.from_batches([batch.slice(start, BATCH_ROWS)]), schema)
    except (pa.ArrowException, UnicodeDecodeError) as error:
        raise InvalidInputError(f"invalid Parquet or Arrow data: {str(error)[:200]}") from None
