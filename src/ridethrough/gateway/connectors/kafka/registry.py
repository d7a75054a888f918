"""Converts Avro and Protobuf messages to JSON, with their schemas from a Confluent schema registry.

Needs the `registry` extra. The client's own deserializers need a generated class for each Protobuf message, and block
while they fetch a schema. So only its requests and its framing are used.
"""

import asyncio
import base64
import io
import time
from collections.abc import Callable
from typing import Any
from urllib.parse import urlsplit

import fastavro
import msgspec
from confluent_kafka.schema_registry import Schema, SchemaReference, SchemaRegistryClient
from confluent_kafka.schema_registry.common import protobuf  # noqa: F401  # registers most built-in imports
from confluent_kafka.schema_registry.serde import SchemaId
from google.protobuf import descriptor_pb2, descriptor_pool, json_format, message_factory
from google.type import decimal_pb2, interval_pb2, phone_number_pb2  # type: ignore[import-untyped]  # noqa: F401

from ridethrough.gateway.config import KafkaConfig
from ridethrough.gateway.connectors.kafka.clients import REQUEST_TIMEOUT_S
from ridethrough.model.errors import InvalidInputError
from ridethrough.transport.tls import is_loopback

_RETRY_DELAY_S = 1.0  # until a schema that could not be loaded is requested again
_MAX_SCHEMA_COUNT = 1000

_Reader = Callable[[io.BytesIO], object]


def create_registry_client(url: str, config: KafkaConfig, allow_plaintext: bool) -> SchemaRegistryClient:
    parts = urlsplit(url)
    if parts.scheme != "https" and not (allow_plaintext or is_loopback(parts.hostname or "")):
        raise InvalidInputError("schema_registry must be an https URL off loopback, unless allow_plaintext is set")
    try:
        return SchemaRegistryClient(
            {"timeout": REQUEST_TIMEOUT_S, "max.retries": 0, **config.registry_properties, "url": url}
        )
    except (TypeError, ValueError, OSError) as error:
        raise InvalidInputError(f"kafka.registry_properties: {error}") from None


def _remove_timestamp_types(node: object) -> Any:
    """A timestamp then stays a number in its own unit, for `timestamp_unit`."""
    if isinstance(node, dict):
        is_timestamp = str(node.get("logicalType")).startswith("timestamp-")
        return {
            key: _remove_timestamp_types(item)
            for key, item in node.items()
            if not (is_timestamp and key == "logicalType")
        }
    return list(map(_remove_timestamp_types, node)) if isinstance(node, list) else node


def _parse_file(name: str, schema: Schema) -> descriptor_pb2.FileDescriptorProto:
    file = descriptor_pb2.FileDescriptorProto.FromString(base64.b64decode(schema.schema_str or ""))
    file.name = name
    return file


class RegistryConverter:
    def __init__(self, message_format: str, client: SchemaRegistryClient) -> None:
        self._schema_type, self._client = message_format.upper(), client
        self._format = "serialized" if message_format == "protobuf" else None
        self._readers: dict[tuple[object, ...], _Reader] = {}
        self._failures: dict[tuple[object, ...], tuple[float, str]] = {}  # the time of the next request, and the cause
        self._last_failure = 0.0, ""  # the same, for any schema

    async def convert_message(self, body: bytes, header: bytes | None) -> bytes:
        """`header` has the framing, if `body` does not. Raise InvalidInputError, also for an unavailable schema."""
        identity, stream = SchemaId(self._schema_type), io.BytesIO(body)
        try:
            identity.from_bytes(stream if header is None else io.BytesIO(header))
        except Exception as error:
            raise InvalidInputError(f"the message does not start with a schema registry's ID: {error}") from None
        key = identity.id, identity.guid, *(identity.message_indexes or ())
        read_record = self._readers.get(key) or await self._fetch_reader(key, identity)
        try:
            record = msgspec.json.encode(read_record(stream))
        except Exception as error:  # fastavro raises whatever its corrupt input leads to
            raise InvalidInputError(f"invalid {self._schema_type} record: {error!r:.200}") from None
        if (unread_count := len(body) - stream.tell()) > 0:
            raise InvalidInputError(f"{unread_count} bytes follow the {self._schema_type} record")
        return record

    async def _fetch_reader(self, key: tuple[object, ...], identity: SchemaId) -> _Reader:
        """Other messages wait meanwhile, so requests that keep failing take at most half of the time."""
        retry_time, cause = max(self._failures.get(key, self._last_failure), self._last_failure)
        if (start_time := time.monotonic()) < retry_time:
            raise InvalidInputError(cause)
        if len(self._readers) + len(self._failures) >= _MAX_SCHEMA_COUNT:
            self._readers, self._failures = {}, {}
        try:
            reader = await asyncio.to_thread(self._create_reader, identity)
        except Exception as error:  # of the client, its HTTP library or a schema parser
            cause = f"cannot load schema {identity.guid or identity.id} from the registry: {error!r:.200}"
            now = time.monotonic()
            self._failures[key], self._last_failure = (now + _RETRY_DELAY_S, cause), (2 * now - start_time, cause)
            raise InvalidInputError(cause) from None
        self._readers[key] = reader
        return reader

    def _create_reader(self, identity: SchemaId) -> _Reader:
        if identity.id is None:
            schema = self._client.get_schema_by_guid(str(identity.guid), self._format)
        else:
            schema = self._client.get_schema(identity.id, fmt=self._format)
        if (schema_type := schema.schema_type or "AVRO") != self._schema_type:
            raise ValueError(f"its type is {schema_type}; expected {self._schema_type}")
        if schema_type == "PROTOBUF":
            return self._create_protobuf_reader(schema, identity.message_indexes or [0])
        parsed = self._parse_avro_schema(schema, {}, set())
        return lambda stream: fastavro.schemaless_reader(stream, parsed, None)

    def _fetch_reference(self, reference: SchemaReference) -> Schema:
        return self._client.get_version(reference.subject or "", reference.version or 0, True, self._format).schema

    def _parse_avro_schema(self, schema: Schema, named_schemas: dict[str, Any], visited: set[str | None]) -> Any:
        for reference in schema.references or ():
            if reference.name not in visited:
                visited.add(reference.name)
                self._parse_avro_schema(self._fetch_reference(reference), named_schemas, visited)
        return fastavro.parse_schema(
            _remove_timestamp_types(msgspec.json.decode(schema.schema_str or "")), named_schemas
        )

    def _create_protobuf_reader(self, schema: Schema, indices: list[int]) -> _Reader:
        pool, file = descriptor_pool.DescriptorPool(), _parse_file("registry.proto", schema)
        self._add_file(pool, file, schema.references or [], set())
        names, types = [file.package] if file.package else [], file.message_type
        for index in indices:
            if not 0 <= index < len(types):
                raise ValueError(f"it has no message with the indices {indices}")
            names, types = [*names, types[index].name], types[index].nested_type
        parse_record = message_factory.GetMessageClass(pool.FindMessageTypeByName(".".join(names))).FromString
        return lambda stream: json_format.MessageToDict(
            parse_record(stream.read()),
            always_print_fields_with_no_presence=True,  # a value of 0 is not encoded
            preserving_proto_field_name=True,
            descriptor_pool=pool,
        )

    def _add_file(
        self, pool: Any, file: descriptor_pb2.FileDescriptorProto, references: list[SchemaReference], visited: set[str]
    ) -> None:
        registered = {reference.name: reference for reference in references}
        for name in file.dependency:
            if name in visited:
                continue
            visited.add(name)
            if name in registered:
                schema = self._fetch_reference(registered[name])
                self._add_file(pool, _parse_file(name, schema), schema.references or [], visited)
            else:
                built_in = descriptor_pool.Default().FindFileByName(name).serialized_pb
                self._add_file(pool, descriptor_pb2.FileDescriptorProto.FromString(built_in), [], visited)
        pool.Add(file)
