import asyncio
import json
import random

import numpy as np
import pyarrow as pa
import pytest

from ridethrough.gateway.formats import line_parser, yyjson_library
from ridethrough.gateway.formats.arrow import decode_arrow
from ridethrough.gateway.formats.json_lines import decode_json_lines
from ridethrough.gateway.formats.line_filter import mark_skipped_lines, split_lines
from ridethrough.gateway.formats.readings import EXPIRED, SHED, UNKNOWN, Schema
from ridethrough.gateway.formats.records import convert_records, decode_records
from ridethrough.gateway.ingest import load_decoder
from ridethrough.model.errors import InvalidInputError
from tests.gateway.encoding import encode_arrow, encode_json, encode_table

TIME_NS = 1_800_000_000_123_000_000
ROWS = [
    {"source": "b", "timestamp_ns": TIME_NS, "value": 1.5, "metric": "frequency"},
    {"source": "a", "timestamp_ns": TIME_NS + 10**6, "value": -2.0, "metric": "value"},
    {"source": "b", "timestamp_ns": TIME_NS, "value": 3.0, "metric": "value"},
]
EXPECTED_COLUMNS = [[1, 0, 1], [0, 1, 1], [TIME_NS, TIME_NS + 10**6, TIME_NS], [1.5, -2.0, 3.0]]
TABLE = pa.Table.from_pylist(ROWS)
JSON = encode_json(ROWS)
SCHEMA = Schema()
SCHEMA.update_names(["a", "b"], ["frequency", "value"])
both_formats = pytest.mark.parametrize(
    ("encode", "decode"), [(encode_json, decode_json_lines), (encode_arrow, decode_arrow)]
)


def list_columns(readings):
    return [column.tolist() for column in readings[:4]]


def replace_column(name, column, table=TABLE):
    return table.set_column(table.column_names.index(name), name, column)


def cast_column(name, column_type):
    return replace_column(name, TABLE[name].cast(column_type))


@pytest.mark.parametrize(
    "body",
    [JSON, JSON.rstrip(), b"\xef\xbb\xbf" + JSON, JSON.replace(b"\n", b"\r\n"), b"\n" + JSON.replace(b"\n", b"\n \n")],
)
async def test_json_is_read_the_same_however_it_was_saved(body):
    assert list_columns(await decode_json_lines(body, SCHEMA)) == EXPECTED_COLUMNS


@pytest.mark.parametrize("max_chunksize", [None, 1])
@pytest.mark.parametrize(
    "table",
    [
        TABLE,
        cast_column("source", pa.large_string()),
        cast_column("source", pa.string_view()),
        cast_column("source", pa.dictionary(pa.int8(), pa.string())),
        replace_column(
            "source",
            pa.DictionaryArray.from_arrays(pa.array([0, 1, 0], pa.uint32()), pa.array(["b", "a"], pa.string_view())),
        ),
        replace_column("source", pa.DictionaryArray.from_arrays(pa.array([0, 1, 0], pa.uint64()), ["b", "a"])),
        replace_column(
            "source", pa.chunked_array([pa.array(names).dictionary_encode() for names in (["b"], ["a", "b"])])
        ),
        cast_column("value", pa.float32()),
        cast_column("value", pa.decimal128(18, 3)),
        cast_column("timestamp_ns", pa.decimal128(38, 0)),
        TABLE.append_column("__index_level_0__", pa.array([7, 8, 11])),
        TABLE.append_column("note", pa.array(["a" * 300] * 3, pa.string_view())).append_column("tags", [[[1]] * 3]),
        replace_column(
            "timestamp_ns", TABLE["timestamp_ns"].cast(pa.timestamp("ns", "UTC")).cast(pa.timestamp("ms", "+01:00"))
        ),
    ],
)
async def test_arrow_is_read_the_same_in_every_column_encoding(table, max_chunksize):
    assert list_columns(await decode_arrow(encode_table(table, max_chunksize), SCHEMA)) == EXPECTED_COLUMNS


@both_formats
async def test_unknown_names_and_null_values_mark_only_their_readings(encode, decode):
    rows = [ROWS[0] | {"source": "c"}, ROWS[1] | {"metric": "volts"}, ROWS[2] | {"value": None}]
    readings = await decode(encode(rows), SCHEMA)
    assert list_columns(readings)[:2] == [[UNKNOWN, 0, 1], [0, UNKNOWN, 1]]
    assert np.isnan(readings.values).tolist() == [False, False, True]
    assert readings.unknown_names == ("c", "volts")


@pytest.mark.parametrize("repeat_count", [1, 100], ids=["records", "columns"])
@pytest.mark.parametrize(
    "text", ["NaN", "Infinity", "-Infinity", "nan", "-inf", "1e999", "9" * 400, '"NaN"'], ids=lambda text: text[:9]
)
async def test_a_non_finite_number_marks_only_its_reading(text, repeat_count):
    schema = Schema()
    schema.update_names(["a", 'NaN": NaN'], ["value"])
    rows = [
        {"source": name, "timestamp_ns": TIME_NS, "value": value} for name, value in (("a", 0.5), ('NaN": NaN', 900))
    ]
    readings = await decode_json_lines(encode_json(rows).replace(b"0.5", text.encode()) * repeat_count, schema)
    assert readings.sources.tolist() == [0, 1] * repeat_count
    assert not np.isfinite(readings.values[::2]).any() and (readings.values[1::2] == 900).all()


@pytest.mark.parametrize(
    "fields",
    [
        {"@timestamp": "2027-01-15T08:00:00Z", "quality": float("nan")},
        {"host": {"source": "a", "timestamp_ns": TIME_NS // 2, "tags": [[], {"value": 7}]}, "empty": {}},
        {"timestamp_rx": TIME_NS - 10**9, 'x"source': "c", 'x"timestamp_ns': TIME_NS - 10**9},
    ],
    ids=["scalars", "nested", "similar_keys"],
)
async def test_other_fields_are_ignored_by_the_record_decoder_the_filter_and_the_column_parser(fields):
    schema = Schema(is_shed=np.array([False, False, True]))
    schema.update_names(["a", "b", "c"], ["frequency", "value"])
    body = encode_json(fields | row for row in ROWS)
    assert list_columns(await decode_json_lines(body, schema)) == EXPECTED_COLUMNS
    lines = split_lines(data := np.frombuffer(body, np.uint8))
    outcomes = mark_skipped_lines(data, lines, schema, TIME_NS // 10**6)
    assert not outcomes.any()
    if yyjson_library.IS_AVAILABLE:
        assert list_columns(line_parser.parse_lines(data, lines, outcomes, schema)) == EXPECTED_COLUMNS


@both_formats
@pytest.mark.parametrize(
    ("metrics", "expected"), [(["power"], 0), (["power", "value"], 1), (["power", "volts"], UNKNOWN)]
)
async def test_the_metric_may_be_omitted_only_if_it_is_unambiguous(encode, decode, metrics, expected):
    schema = Schema()
    schema.update_names(["a"], metrics)
    readings = await decode(encode([{"source": "a", "timestamp_ns": TIME_NS, "value": 1}]), schema)
    assert readings.metrics.tolist() == [expected]


@pytest.mark.parametrize("string_type", [pa.string(), pa.large_string(), pa.string_view()])
async def test_many_similar_names_resolve_exactly_before_and_after_an_update(string_type):
    generator = random.Random(1)
    lengths = generator.choices([0, 1, 7, 8, 9, 16, 17, 255], k=20_000)
    names = list(dict.fromkeys("".join(generator.choices("ab\0", k=length)) for length in lengths))
    body = encode_table(
        pa.table(
            {"source": pa.array(names[::-1], string_type), "timestamp_ns": [1] * len(names), "value": [1] * len(names)}
        )
    )
    schema = Schema()
    for known_count in (1, 5000):
        schema.update_names(names[:known_count], ["value"])
        expected = [*range(known_count), *[UNKNOWN] * (len(names) - known_count)]
        assert (await decode_arrow(body, schema)).sources.tolist() == expected[::-1]


@pytest.mark.parametrize("row_count", [0, 1, 15, 16, 99])
async def test_json_names_and_timestamps_of_every_encoded_width_are_exact(row_count):
    names, schema = ["a" * length for length in (1, 31, 32, 255, 256)], Schema()
    schema.update_names(names, names)
    timestamps = [0, 127, 128, 255, 256, 2**16, 2**32, 2**63 - 1]
    rows = [(index % 5, index // 3 % 5, timestamps[index % 8], index * -1e300) for index in range(row_count)]
    body = encode_json(
        {"metric": names[metric], "value": value, "source": names[source], "timestamp_ns": timestamp_ns}
        for source, metric, timestamp_ns, value in rows
    )
    assert list(zip(*list_columns(await decode_json_lines(body + b"\n", schema)), strict=True)) == rows


async def test_a_name_with_a_newline_shifts_no_other_reading():
    rows = [ROWS[0] | {"source": "a\nb"}, *ROWS]
    assert (await decode_json_lines(encode_json(rows), SCHEMA)).sources.tolist() == [UNKNOWN, 1, 0, 1]


@pytest.mark.skipif(not yyjson_library.IS_AVAILABLE, reason="yyjson is not installed")
@pytest.mark.parametrize("separators", [(",", ":"), (", ", ": "), (" , ", " : ")])
async def test_only_lines_of_shed_sources_and_expired_windows_are_skipped(separators):
    generator, schema = random.Random(1), Schema(is_shed=np.array([True, False, False]), expiry_ms=TIME_NS // 10**6)
    names = ["a", "ab", "source"]
    schema.update_names(names, ["source", "a"])
    rows, lines = [], []
    for index in range(600):  # one chunk, which starts with an expired line
        timestamp_ns = [TIME_NS - 1, TIME_NS, TIME_NS // 10**6][index % 3]
        rows.append((generator.randrange(3), generator.randrange(2), timestamp_ns, index))
        fields = [("source", names[rows[-1][0]]), ("metric", schema.metric_names[rows[-1][1]])]
        fields += [("timestamp_ns", timestamp_ns), ("value", index)]
        lines += [
            json.dumps(dict(generator.sample(fields, 4)), separators=separators),
            generator.choice(["\n", "\r\n\n"]),
        ]
    decoded = list(zip(*list_columns(await decode_json_lines("".join(lines).encode(), schema)), strict=True))
    for row, actual in zip(rows, decoded, strict=True):
        allowed_outcomes = {SHED: row[0] == 0, EXPIRED: row[2] == TIME_NS - 1}
        assert allowed_outcomes.get(actual[0], actual == row)
        assert actual != row or not any(allowed_outcomes.values()) or separators[1] == " : "


def test_a_metric_index_keeps_its_meaning_across_updates():
    schema = Schema()
    schema.update_names(["a"], ["power", "volts"])
    schema.update_names(["a", "b"], ["amperes", "volts"])
    assert schema.metrics == {"volts": 1, "amperes": 2}


@pytest.mark.parametrize(
    ("line", "message"),
    [
        (b'{"source": "a", "value": 1}', "missing required field `timestamp_ns`"),
        (b'{"source": "a", "timestamp_ns": 1, "value": "1"}', r"\$.value"),
        (b'{"source": "a", "timestamp_ns": NaN, "value": 1}', r"\$.timestamp_ns"),
        (b'{"source": "a", "timestamp_ns": 1, "value": 1NaN}', "malformed"),
        (b'{"source": "a", "timestamp_ns": 1, "value": 1, "tags": ' + b"[" * 50_000, "nested too deeply"),
        (b'{"source": "a", "timestamp_ns": 9223372036854775808, "value": 1}', r"\$.timestamp_ns"),
        (b'{"source": "\xff", "timestamp_ns": 1, "value": 1}', "(utf|UTF)-8"),
        (b"[" * 50_000, "Expected `object`"),
        (b" " * 70_000, "exceeds the limit of 65536 bytes"),
    ],
    ids=lambda value: str(value[:40]),
)
async def test_an_invalid_json_line_is_reported_by_number(line, message):
    with pytest.raises(InvalidInputError, match=f"^line 3001: .*{message}"):
        await decode_json_lines(JSON * 1000 + line + b"\n" + JSON, SCHEMA)


@pytest.mark.parametrize("prefix", [b"", b"\xef\xbb\xbf\r\n "])
async def test_a_json_array_is_a_batch_without_a_mapping(prefix):
    assert (
        list_columns(await load_decoder("json")(prefix + json.dumps(ROWS, indent=2).encode(), SCHEMA))
        == EXPECTED_COLUMNS
    )


async def test_a_large_json_body_lets_other_tasks_run():
    decoding = asyncio.create_task(decode_json_lines(JSON * 250_000, SCHEMA))
    turn_count = 0
    while not decoding.done():
        turn_count += 1
        await asyncio.sleep(0)
    assert turn_count > 50
    assert list_columns(decoding.result()) == [column * 250_000 for column in EXPECTED_COLUMNS]


async def test_a_repeated_arrow_column_of_names_follows_a_change_of_the_column_or_of_the_schema():
    def encode_names(names):
        return encode_table(pa.table({"source": names, "timestamp_ns": [TIME_NS] * 600, "value": [1.0] * 600}))

    schema, bodies = Schema(), [encode_names(["a", "b", "c"] * 200), encode_names(["a", "b", "c"] * 199 + ["a"] * 3)]
    for names, expected in ((["a", "b"], [[0, 1, -1], [0, 0, 0]]), (["a", "b", "c"], [[0, 1, 2], [0, 0, 0]])):
        schema.update_names(names, ["value"])
        for body, tail in zip(bodies * 2, expected * 2, strict=True):
            readings = await decode_arrow(body, schema)
            assert (readings.sources[-3:].tolist(), readings.unknown_names) == (tail, ("c",) * ("c" not in names))
            readings.sources[:] = SHED  # as the gateway does with the rows of shed sources


def encode_shared_dictionary():
    sources = pa.DictionaryArray.from_arrays([0] * 900, [f"source-{index}" for index in range(50_000)])
    return encode_table(replace_column("source", sources, pa.concat_tables([TABLE] * 300)), 1)


async def test_a_shared_dictionary_is_accepted_and_only_its_used_names_are_unknown():
    readings = await decode_arrow(encode_shared_dictionary(), SCHEMA)
    assert (len(readings.values), readings.unknown_names) == (900, ("source-0",))


def encode_dictionary_deltas():
    names = pa.array([f"source-{index}" for index in range(50_000)])
    columns = [pa.DictionaryArray.from_arrays([0] * 3, names[:size]) for size in range(49_900, 50_000)]
    table = pa.concat_tables(replace_column("source", column) for column in columns)
    return encode_table(table, emit_dictionary_deltas=True)


def encode_dictionary_index(index):
    return encode_table(replace_column("source", pa.DictionaryArray.from_arrays([index] * 3, ["a"], safe=False)))


@pytest.mark.parametrize(
    ("make_body", "message"),
    [
        (lambda: b"", "invalid Arrow stream"),
        (lambda: JSON, "invalid Arrow stream"),
        (lambda: b"ARROW1\0\0" + encode_table(TABLE), "send the Arrow streaming format"),
        (lambda: encode_table(TABLE)[:-20], "invalid Arrow stream"),
        (lambda: encode_table(TABLE) * 2, "bytes follow the end"),
        (lambda: encode_table(TABLE, compression="zstd"), "compressed buffers"),
        (
            lambda: encode_table(TABLE, compression="lz4", metadata_version=pa.ipc.MetadataVersion.V4),
            "compressed buffers",
        ),
        (lambda: encode_table(TABLE.drop_columns("value")), "expected source, timestamp_ns, value"),
        (lambda: encode_table(cast_column("timestamp_ns", pa.timestamp("ns"))), "a timestamp with a time zone"),
        (
            lambda: encode_table(replace_column("source", pa.array([1, 0, 1]))),
            "source has type .int64.; expected a string",
        ),
        (lambda: encode_table(replace_column("source", pa.array(["a", None, "a"]))), "source has 1 null"),
        (
            lambda: encode_table(replace_column("source", pa.array(["a" * 300] * 3, pa.string_view()))),
            "limit of 255 bytes",
        ),
        (lambda: encode_table(pa.concat_tables([TABLE] * 1001)), "limit of 1000 batches"),
        (encode_dictionary_deltas, "send fewer, larger batches"),
        (lambda: encode_dictionary_index(-1), "out of bounds"),
        (lambda: encode_dictionary_index(1), "out of bounds"),
    ],
)
async def test_an_unusable_arrow_stream_is_refused_with_its_cause(make_body, message):
    with pytest.raises(InvalidInputError, match=message):
        await decode_arrow(make_body(), SCHEMA)


@pytest.mark.parametrize(
    ("body", "decode"),
    [
        (JSON, decode_json_lines),
        (encode_table(TABLE), decode_arrow),
        (encode_table(cast_column("source", pa.string_view())), decode_arrow),
        (encode_table(cast_column("source", pa.dictionary(pa.int32(), pa.string())), 2), decode_arrow),
    ],
    ids=["json", "arrow", "arrow-view", "arrow-dictionary"],
)
async def test_a_corrupted_body_is_refused_or_decoded_consistently(body, decode):
    generator = random.Random(1)
    refused_count = 0
    for _ in range(4000):
        corrupted = bytearray(body)
        for _ in range(generator.randint(1, 3)):
            corrupted[generator.randrange(len(body))] = generator.choice([0, 1, 8, 255, generator.randrange(256)])
        try:
            readings = await decode(bytes(corrupted), SCHEMA)
        except InvalidInputError:
            refused_count += 1
        else:
            assert len({len(column) for column in readings[:4]}) == 1
            assert {*readings.sources.tolist(), *readings.metrics.tolist()} <= {UNKNOWN, 0, 1}
    assert 0 < refused_count < 4000


VALUE_TEXTS = [
    "1",
    "-1",
    "-0.0",
    "0.1",
    "1E-400",
    "1e999",
    "1e308",
    "null",
    "true",
    '"1"',
    "[1]",
    "{}",
    "NaN",
    "-Infinity",
    "inf",
    '"NaN"',
    '{"value": [2, {"source": "b"}], "metric": NaN}',
    "01",
    "1.",
]
VALUE_TEXTS += [str(number) for number in (2**53 + 1, 2**63, 2**64 - 1, 2**64, -(2**63), 10**30)]
FIELD_TEXTS = {
    "source": ['"a"', '"b"', r'"\u0061"', '"é"', '""', r'"a\u0000"', r'"\ud800"', '"a\tb"', "null", "1"],
    "timestamp_ns": [str(TIME_NS), "0", "-0", "-1", "1.0", "1e3", str(2**63 - 1), str(2**63), str(2**64), "null"],
    "value": VALUE_TEXTS,
    "metric": ['"value"', '"frequency"', '"other"', r'"v\u0061lue"', "null", "1"],
}
KEY_TEXTS = [*FIELD_TEXTS, r"\u0076alue", r"value\u0000", "sourcf", "timestamp_ms", "timestamp_ns_", ""]


@pytest.mark.skipif(not yyjson_library.IS_AVAILABLE, reason="yyjson is not installed")
def test_the_column_parser_accepts_only_what_the_record_decoder_does_with_the_same_result():
    generator, accepted_count = random.Random(1), 0
    for _ in range(20_000):
        keys = generator.sample([*FIELD_TEXTS][: generator.choice([3, 4])], 3) + ["metric"] * generator.randrange(2)
        keys += [generator.choice(KEY_TEXTS)] * (generator.random() < 0.2)
        texts = (FIELD_TEXTS.get(key, VALUE_TEXTS) for key in keys)
        values = (generator.choice(choices[: generator.choice([2, None])]) for choices in texts)
        line = "{" + ", ".join(f'"{key}":  {value}' for key, value in zip(keys, values, strict=True)) + "}"
        body = bytearray(JSON + line.encode() + generator.choice([b"", b"\r\n", b"\r\n\r\n", b" ,"]))
        if generator.random() < 0.2:
            body[generator.randrange(len(body))] = generator.randrange(256)
        data = np.frombuffer(bytes(body), np.uint8)
        lines = split_lines(data)
        if readings := lines and line_parser.parse_lines(data, lines, np.zeros(len(lines.starts), np.int32), SCHEMA):
            expected = convert_records(decode_records(body), SCHEMA)
            for values in (readings.values, expected.values):
                values[np.isinf(values)] = np.nan  # both are `non_finite`
            np.testing.assert_equal(tuple(readings), tuple(expected), repr(body))
            accepted_count += 1
    assert accepted_count > 2000


def test_the_line_filter_skips_no_usable_reading_wherever_a_line_meets_a_block_boundary():
    generator, skipped_count = random.Random(1), 0
    schema = Schema(is_shed=np.array([True, False]), expiry_ms=TIME_NS // 10**6)
    schema.update_names(names := ["a" * 70, "a" * 71], ["value"])
    for _ in range(3000):
        body = b""
        for _ in range(generator.randint(1, 4)):
            row = {"source": generator.choice(names), "timestamp_ns": TIME_NS - generator.randrange(2), "value": 1}
            body += b" " * generator.randrange(64) + json.dumps(dict(generator.sample([*row.items()], 3))).encode()
            body += generator.choice([b"\n", b"\r\n"] * 3 + [b"", b" ", b"\r"])
        lines = split_lines(data := np.frombuffer(body, np.uint8))
        for index in mark_skipped_lines(data, lines, schema, schema.expiry_ms).nonzero()[0]:
            [record] = decode_records(body[lines.starts[index] : lines.ends[index]])
            assert record.source == names[0] or record.timestamp_ns < TIME_NS
            skipped_count += 1
    assert skipped_count > 2000


@pytest.mark.parametrize("is_shed", [False, True], ids=["expired", "shed"])
async def test_a_truncated_line_is_invalid_although_the_filter_would_skip_it(is_shed):
    schema = Schema(is_shed=np.array([is_shed]), expiry_ms=0 if is_shed else TIME_NS // 10**6 + 1)
    schema.update_names(["a"], ["value"])
    line = b'{"source": "a", "timestamp_ns": %d, "value": 41.25}\n' % TIME_NS
    for line_count in range(200, 264):  # each position within a block
        for invalid in (line[:-4], line[:-4] + b"\n" + line, line[:-4] + line, line[1:]):
            with pytest.raises(InvalidInputError, match=f"line {line_count + 1}:"):
                await decode_json_lines(b" " * line_count + line * line_count + invalid, schema)
