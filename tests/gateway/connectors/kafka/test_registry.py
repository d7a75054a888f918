"""Messages of the registry client's own Avro and Protobuf serializers."""

import asyncio
import base64
import json
import math
import time
from unittest.mock import Mock

import msgspec
import pytest

pytest.importorskip("fastavro", reason="needs the extra `registry`")

from confluent_kafka.schema_registry import Schema, SchemaReference, SchemaRegistryClient, header_schema_id_serializer
from confluent_kafka.schema_registry.avro import AvroSerializer
from confluent_kafka.schema_registry.protobuf import ProtobufSerializer
from confluent_kafka.serialization import MessageField, SerializationContext
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory, text_format, timestamp_pb2

from ridethrough.gateway.config import KafkaConfig, KafkaInput
from ridethrough.gateway.connectors.kafka.messages import MessageDecoder, convert_messages, sort_messages
from ridethrough.gateway.connectors.kafka.registry import RegistryConverter, create_registry_client
from ridethrough.gateway.formats import readings
from ridethrough.model.connectors import KafkaConnector
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.field_mapping import FieldMapping
from tests.gateway.connectors.kafka.schema_registry import run_registry
from tests.gateway.pipelines import WINDOW_NS, deploy_pipeline, get_next_window_ns, make_pipeline, summarize_metric
from tests.gateway.processes import start_gateway

TIME_MS = 1_800_000_000_020
STATION_SCHEMA = {"type": "record", "name": "grid.Station", "fields": [{"name": "id", "type": "string"}]}
AVRO_FIELDS = {
    "station": "grid.Station",
    "time": {"type": "long", "logicalType": "timestamp-millis"},
    "power": ["null", "double"],
}
STATION_FILE = """name: "station.proto" package: "grid" syntax: "proto3"
message_type { name: "Station" field { name: "id" number: 1 type: TYPE_STRING } }"""
READING_FILE = """name: "reading.proto" package: "grid" syntax: "proto3"
dependency: ["station.proto", "google/protobuf/timestamp.proto"]
message_type { name: "Unused" }
message_type { name: "Outer" nested_type { name: "Reading"
    field { name: "station" number: 1 type: TYPE_MESSAGE type_name: ".grid.Station" }
    field { name: "read_time" number: 2 type: TYPE_MESSAGE type_name: ".google.protobuf.Timestamp" }
    field { name: "power" number: 3 type: TYPE_DOUBLE } } }"""
MAPPINGS = {
    "avro": FieldMapping(source="station.id", timestamp="time", timestamp_unit="ms", value="power"),
    "protobuf": FieldMapping(source="station.id", timestamp="read_time", timestamp_unit="iso8601", value="power"),
}


@pytest.fixture
def registry():
    with run_registry() as server:
        yield server


def create_serializer(registry, message_format, **options):
    """Return a function from a source, a time and a value to a message's body and headers."""
    client = SchemaRegistryClient({"url": registry.url})
    options["subject.name.strategy"] = lambda *_: message_format
    if message_format == "avro":
        client.register_schema("station", Schema(json.dumps(STATION_SCHEMA), "AVRO"))
        fields = [{"name": name, "type": kind} for name, kind in AVRO_FIELDS.items()]
        text = json.dumps({"type": "record", "name": "Reading", "fields": fields})
        schema = Schema(text, "AVRO", [SchemaReference("grid.Station", "station", 1)])
        serialize = AvroSerializer(client, schema, conf=options)

        def create_record(source, time_ms, value):
            return {"station": {"id": source}, "time": time_ms, "power": value}
    else:
        (pool := descriptor_pool.DescriptorPool()).AddSerializedFile(timestamp_pb2.DESCRIPTOR.serialized_pb)
        for text in (STATION_FILE, READING_FILE):
            pool.Add(text_format.Parse(text, descriptor_pb2.FileDescriptorProto()))
        record_type = message_factory.GetMessageClass(pool.FindMessageTypeByName("grid.Outer.Reading"))
        serialize = ProtobufSerializer(record_type, client, options)

        def create_record(source, time_ms, value):
            read_time = {"seconds": time_ms // 1000, "nanos": time_ms % 1000 * 10**6}
            return record_type(station={"id": source}, read_time=read_time, power=value)

    def encode_reading(*fields):
        context = SerializationContext("readings", MessageField.VALUE, [])
        return serialize(create_record(*fields), context), context.headers

    return encode_reading


def create_converter(registry, message_format, **properties):
    client = create_registry_client(registry.url, KafkaConfig(registry_properties=properties), False)
    return RegistryConverter(message_format, client).convert_message


async def decode_messages(converter, message_format, encoded):
    """Return the rows of the valid messages, and the errors of the others."""
    messages = sort_messages(
        Mock(value=lambda body=body: body, headers=lambda headers=headers: headers, partition=int, key=bytes)
        for body, headers in encoded
    )
    await convert_messages(messages, converter)
    errors = [error for _, error in messages.invalid]
    fields = {"format": message_format, "mapping": MAPPINGS[message_format], "schema_registry": "https://unused"}
    settings = KafkaConnector(name="readings", brokers=(), topic="readings", pipelines=(), **fields)
    (schema := readings.Schema()).update_names("ab", ["value"])
    decoder = MessageDecoder(settings, lambda _, error: errors.append(error))
    [(sources, _, timestamps, values, _)] = await decoder.decode_bodies(messages.readings[0, None], schema)
    rows = zip(sources.tolist(), (timestamps // 10**6).tolist(), map(str, values.tolist()), strict=True)
    return list(rows), list(map(str, errors))


@pytest.mark.parametrize(
    "options", [{}, {"schema.id.serializer": header_schema_id_serializer}], ids=["prefix", "header"]
)
@pytest.mark.parametrize("message_format", MAPPINGS)
async def test_records_with_referenced_schemas_become_readings(registry, message_format, options):
    encode = create_serializer(registry, message_format, **options)
    encoded = [encode("a", TIME_MS, 41.5), encode("b", TIME_MS + 1, 0.0), encode("a", TIME_MS + 2, math.nan)]
    rows, errors = await decode_messages(create_converter(registry, message_format), message_format, encoded)
    assert (rows, errors) == ([(0, TIME_MS, "41.5"), (1, TIME_MS + 1, "0.0"), (0, TIME_MS + 2, "nan")], [])


@pytest.mark.parametrize("message_format", MAPPINGS)
async def test_an_invalid_message_affects_no_other(registry, message_format):
    body, _ = create_serializer(registry, message_format)("a", TIME_MS, 1.0)
    invalid = [b'{"source": "a"}', body[:3], body[:-2], body + b"\xff", b"\0\0\0\0\x63" + body[5:]]
    encoded = [(item, []) for item in (body, *invalid, body)]
    rows, errors = await decode_messages(create_converter(registry, message_format), message_format, encoded)
    assert rows == [(0, TIME_MS, "1.0")] * 2 and len(errors) == len(invalid)
    assert "does not start with a schema registry's ID" in errors[0] and "cannot load schema 99" in errors[-1]


async def test_a_schema_may_import_every_built_in_type_and_have_maps_enums_and_optional_fields(registry):
    text = """package: "grid" syntax: "proto3"
    dependency: ["google/type/decimal.proto", "google/type/interval.proto", "google/type/phone_number.proto"]
    message_type { name: "Reading" oneof_decl { name: "_spare" }
        enum_type { name: "Quality" value { name: "GOOD" number: 0 } }
        nested_type { name: "TagsEntry" options { map_entry: true }
            field { name: "key" number: 1 type: TYPE_STRING } field { name: "value" number: 2 type: TYPE_STRING } }
        field { name: "power" number: 1 type_name: "google.type.Decimal" }
        field { name: "quality" number: 2 type_name: "Quality" }
        field { name: "tags" number: 3 label: LABEL_REPEATED type_name: "TagsEntry" }
        field { name: "spare" number: 4 type: TYPE_DOUBLE oneof_index: 0 proto3_optional: true } }"""
    descriptor = text_format.Parse(text, descriptor_pb2.FileDescriptorProto()).SerializeToString()
    registry.schemas.append({"id": 1, "schemaType": "PROTOBUF", "schema": base64.b64encode(descriptor).decode()})
    body = b"\0\0\0\0\x01\0" + b"\x0a\x06\x0a\x0441.5" + b"\x1a\x06\x0a\x01k\x12\x01v"
    record = json.loads(await create_converter(registry, "protobuf")(body, None))
    assert record == {"power": {"value": "41.5"}, "quality": "GOOD", "tags": {"k": "v"}}


async def test_a_schema_of_the_other_format_is_named(registry):
    body, _ = create_serializer(registry, "protobuf")("a", TIME_MS, 1.0)
    with pytest.raises(InvalidInputError, match="its type is PROTOBUF; expected AVRO"):
        await create_converter(registry, "avro")(body, None)


async def test_only_a_new_schema_needs_the_registry_and_is_requested_again(registry, monkeypatch):
    monkeypatch.setattr("ridethrough.gateway.connectors.kafka.registry._RETRY_DELAY_S", 0.2)
    body, _ = create_serializer(registry, "avro")("a", TIME_MS, 1.0)
    convert = create_converter(registry, "avro", **{"basic.auth.user.info": "gateway:secret"})
    registry.is_available, registry.authorizations, start_time = False, [], time.monotonic()
    for _ in range(100):
        with pytest.raises(InvalidInputError, match="cannot load schema 2"):
            await convert(body, None)
    assert set(registry.authorizations) == {f"Basic {base64.b64encode(b'gateway:secret').decode()}"}
    duration_s = time.monotonic() - start_time
    assert len(registry.authorizations) <= 1 + duration_s / 0.2
    await asyncio.sleep(0.2 + duration_s)
    registry.is_available = True
    record = await convert(body, None)
    registry.is_available = False
    assert await convert(body, None) == record


def test_a_remote_registry_needs_tls_and_valid_properties():
    with pytest.raises(InvalidInputError, match="must be an https URL"):
        create_registry_client("http://registry.invalid", KafkaConfig(), False)
    with pytest.raises(InvalidInputError, match=r"kafka\.registry_properties.*misspelled"):
        create_registry_client("https://registry.invalid", KafkaConfig(registry_properties={"misspelled": 1}), False)


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"format": "avro"}, "needs a schema_registry"),
        ({"schema_registry": "https://registry.invalid"}, "takes no schema_registry"),
        ({"format": "avro", "schema_registry": "https://user:secret@registry.invalid"}, "matching regex"),
    ],
)
def test_a_format_and_its_registry_must_agree(fields, message):
    with pytest.raises(msgspec.ValidationError, match=message):
        msgspec.convert({"topic": "readings", "pipeline": "grid"} | fields, KafkaInput)


@pytest.mark.cluster
@pytest.mark.asyncio(loop_scope="module")
async def test_a_gateway_reads_an_avro_and_a_protobuf_topic(cluster, kafka, registry, tmp_path):
    await deploy_pipeline(cluster, make_pipeline("registry", "ab"))
    inputs = tuple(
        KafkaInput(topic=name, pipeline="registry", format=name, mapping=mapping, schema_registry=registry.url)
        for name, mapping in MAPPINGS.items()
    )
    for name in MAPPINGS:
        kafka.create_topic(name)
    config, producer = KafkaConfig(brokers=tuple(kafka.addresses), inputs=inputs), kafka.create_producer()
    async with start_gateway(cluster, tmp_path, kafka=config) as gateway, gateway.open_stream("registry") as events:
        start_ns = get_next_window_ns() + 10 * WINDOW_NS
        for name, source, value in ("avro", "a", 1.5), ("protobuf", "b", 2.0):
            body, _ = create_serializer(registry, name)(source, start_ns // 10**6, value)
            producer.produce(name, body, "sender", headers={"watermark_ns": str(start_ns + WINDOW_NS)})
        assert summarize_metric((await anext(events))[2]) == (2, 3.5)
