import json
import math
import random
from datetime import datetime, timedelta, timezone

import msgspec
import numpy as np
import pytest

from ridethrough.gateway.formats import mapped_json, yyjson_library
from ridethrough.gateway.formats.mapped_json import MappedDecoder
from ridethrough.gateway.formats.mapped_records import FieldTree, decode_mapped_records
from ridethrough.gateway.formats.readings import UNKNOWN, Schema
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.field_mapping import FieldMapping

TIME_NS = 1_800_000_000_123_000_000  # 2027-01-15T08:00:00.123Z
SCHEMA = Schema()
SCHEMA.update_names(["a", "12"], ["power", "value"])
WIDE = {"source": "station.id", "timestamp": "time", "metrics": {"power": "data.p", "value": "v", "unused": "u"}}
needs_yyjson = pytest.mark.skipif(not yyjson_library.IS_AVAILABLE, reason="yyjson is not installed")


@pytest.fixture(params=[pytest.param(True, id="kernel", marks=needs_yyjson), pytest.param(False, id="records")])
def decode(request, monkeypatch):
    """With the kernel, a fallback to the record decoder is an error."""
    monkeypatch.setattr(yyjson_library, "IS_AVAILABLE", request.param)
    if request.param:
        monkeypatch.delattr(mapped_json, "decode_mapped_records")

    def decode_rows(bodies, keys=None, **fields):
        decoder = MappedDecoder(FieldMapping(**fields))
        readings, errors = decoder.decode_inline(
            [body.encode() for body in bodies], keys or [None] * len(bodies), SCHEMA
        )
        assert not errors
        return list_rows(readings)

    return decode_rows


def list_rows(readings):
    values = [value if math.isfinite(value) else None for value in readings.values.tolist()]
    return list(
        zip(readings.sources.tolist(), readings.metrics.tolist(), readings.timestamps.tolist(), values, strict=True)
    )


@pytest.mark.parametrize(
    "encode",
    [
        lambda records: list(map(json.dumps, records)),
        lambda records: ["\r\n".join(map(json.dumps, records)) + "\r\n"],
        lambda records: [json.dumps(records, indent=2), "[]"],
    ],
    ids=["messages", "lines", "array"],
)
def test_a_record_has_several_metrics_in_nested_or_dotted_fields(decode, encode):
    records = [
        {"tags": [{"v": 9}], "station": {"id": "a"}, "time": TIME_NS, "data": {"p": 1.5, "v": 9}, "v": "-2e3", "u": 9},
        {"station.id": 12, "station.ip": "a", "time": TIME_NS + 1, "times": 1, "data.p": math.nan},
        {"station": {"id": "b"}, "time": TIME_NS, "v": True},
    ]
    expected = [(0, 0, TIME_NS, 1.5), (0, 1, TIME_NS, -2000), (1, 0, TIME_NS + 1, None), (UNKNOWN, 1, TIME_NS, 1)]
    assert decode(encode(records), **WIDE) == expected


def test_the_source_can_be_the_key_and_a_bad_quality_refuses_its_record(decode):
    qualities = [{"q": "GOOD"}, {"q": 192, "tag": "power"}, {"q": False}, {}]
    bodies = [json.dumps({"timestamp_ns": TIME_NS, "x": 1} | fields) for fields in qualities]
    mapping = {"source": "$key", "value": "x", "metric": "tag", "quality": "q", "good_quality": ("GOOD", 192, True)}
    rows = decode(bodies, [b"12", b"a", b"a", b"\xff"], **mapping)
    assert rows == [(1, 1, TIME_NS, 1), (0, 0, TIME_NS, 1), (0, 1, TIME_NS, None), (UNKNOWN, 1, TIME_NS, None)]


@pytest.mark.parametrize(
    ("unit", "timestamp", "offset_ns"),
    [
        ("s", 1_800_000_000, -123_000_000),
        ("s", 1_800_000_000.123, 0),
        ("s", "1800000000.1230000019", 1),
        ("ms", 1_800_000_000_123, 0),
        ("ms", 1_800_000_000_123.5, 500_000),
        ("us", "1800000000123001", 1000),
        ("ns", str(TIME_NS + 1), 1),
        ("iso8601", "2027-01-15T08:00:00.123Z", 0),
        ("iso8601", "2027-01-15 09:30:00,123000007+01:30", 7),
        ("iso8601", "2027-01-14T23:00:00-0900", -123_000_000),
    ],
)
def test_a_timestamp_is_converted_from_its_unit(decode, unit, timestamp, offset_ns):
    body = json.dumps({"source": "a", "timestamp_ns": timestamp, "value": 1})
    assert decode([body], timestamp_unit=unit) == [(0, 1, TIME_NS + offset_ns, 1)]


@pytest.mark.parametrize(
    ("record", "message"),
    [
        ({"time": "2027-01-15T08:00:00Z", "v": 1}, "record 2: the field `station.id` is absent"),
        ({"station.id": "a", "time": "2027-01-15T08:00:00"}, "record 2: .*expected an ISO 8601 time with a UTC offset"),
        ({"station.id": "a", "time": "2027-02-29T08:00:00Z", "v": 1}, 'record 2: the field `time` is "2027-02-29'),
        (5, "record 2: expected an object"),
    ],
)
async def test_an_invalid_record_drops_only_its_message(record, message):
    valid = [{"station.id": "a", "time": "2027-01-15T08:00:00.123Z", "v": value} for value in range(3)]
    bodies = [json.dumps(records).encode() for records in (valid[0], [valid[1], record], valid[2])]
    decoder = MappedDecoder(FieldMapping(**WIDE, timestamp_unit="iso8601"))
    readings, errors = await decoder.decode_messages(bodies, [None] * 3, SCHEMA)
    assert (readings.values.tolist(), list(errors)) == ([0, 2], [1])
    with pytest.raises(InvalidInputError, match=message):
        await decoder.decode_body(bodies[1], SCHEMA)


async def test_a_record_without_a_mapped_metric_is_unknown():
    body = json.dumps({"station.id": "a", "time": TIME_NS, "u": 1}).encode()
    readings = await MappedDecoder(FieldMapping(**WIDE)).decode_body(body, SCHEMA)
    assert (readings.metrics.tolist(), readings.unknown_names) == ([UNKNOWN], ("(no mapped field)",))


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"metrics": {"power": "p"}, "value": "v"}, "either `metrics`"),
        ({"quality": "q"}, "needs both"),
        ({"timestamp": "$key"}, "only `source`"),
        ({"source": "a." * 8 + "a"}, "more than 8 levels"),
        ({"timestamp_unit": "min"}, "timestamp_unit"),
    ],
)
def test_an_invalid_mapping_is_refused(fields, message):
    with pytest.raises(msgspec.ValidationError, match=message):
        msgspec.convert(fields, FieldMapping)


def draw_timestamp(generator, unit):
    if unit == "iso8601":
        zone = timezone(timedelta(minutes=generator.randrange(-1439, 1440)))
        text = datetime.fromtimestamp(generator.uniform(0, 9e9), zone).isoformat()
        return generator.choice([text, text, text[:-6] + "Z", text[:19] + "-03", text[:8] + "31" + text[10:]])
    number = generator.uniform(0, 1e19) / {"s": 1e9, "ms": 1e6, "us": 1e3, "ns": 1}[unit]
    return generator.choice([number, int(number), str(int(number)), f"{number:.11f}"])


@needs_yyjson
@pytest.mark.parametrize("unit", ["s", "ms", "us", "ns", "iso8601"])
@pytest.mark.parametrize(
    "fields",
    [
        WIDE,
        {
            "source": "$key",
            "timestamp": "time",
            "value": "data.p",
            "metric": "v",
            "quality": "u",
            "good_quality": (1, ""),
        },
    ],
    ids=["wide", "narrow"],
)
def test_the_kernel_and_the_record_decoder_agree(fields, unit, monkeypatch):
    generator, mapping = random.Random(1), FieldMapping(**fields, timestamp_unit=unit)
    odd_values = [
        None,
        True,
        False,
        -1,
        2**63,
        2**64,
        math.inf,
        "",
        "é",
        " 1",
        "1_0",
        "0x1",
        "null",
        "[1]",
        "nan",
        [1],
        {},
    ]

    def draw_record():
        record = {"station": {"id": generator.choice(["a", 12, "b"])}, "time": draw_timestamp(generator, unit)}
        record |= {"data": {"p": generator.choice([0.1, -3, "2.5"])}, "v": generator.choice([7, None]), "u": 1}
        if generator.random() < 0.3:
            record[generator.choice([*record, "station.id", "data.p"])] = generator.choice(odd_values)
        return dict(generator.sample([*record.items()], len(record) - (generator.random() < 0.1)))

    bodies, keys, expected, expected_errors, fallbacks = [], [], [], set(), []
    for index in range(3000):
        body = bytearray(json.dumps(generator.choice([draw_record(), [draw_record(), draw_record()]])).encode())
        if generator.random() < 0.2:
            body[generator.randrange(len(body))] = generator.choice(b'\0\xff 019:.,-"{}[]')
        bodies.append(bytes(body))
        keys.append(generator.choice([b"a", b"12", b"b", None]))
        try:
            expected += list_rows(decode_mapped_records(bodies[-1], keys[-1], FieldTree(mapping), SCHEMA))
        except InvalidInputError:
            expected_errors.add(index)
    monkeypatch.setattr(
        mapped_json, "decode_mapped_records", lambda *call: fallbacks.append(0) or decode_mapped_records(*call)
    )
    readings, errors = MappedDecoder(mapping).decode_inline(bodies, keys, SCHEMA)
    assert errors.keys() == expected_errors and list_rows(readings) == expected
    assert len(fallbacks) < 2000 and np.count_nonzero(readings.sources >= 0) > 500
