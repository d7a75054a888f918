"""A stand-in for the requests to a Confluent schema registry that its client's serializers and the gateway make.

Its replies follow `SchemasResource`, `SchemaString` and `ProtobufSchema.toDynamicSchema` in the registry's source.
"""

import base64
import contextlib
import json
import threading
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, unquote, urlsplit

from google.protobuf.descriptor_pb2 import FileDescriptorProto


def _rebuild_descriptor(text):
    """The registry stores the schema as text. Its descriptor has that text's relative names, some without a type."""
    file = FileDescriptorProto.FromString(base64.b64decode(text))
    file.name, messages = "default", list(file.message_type)
    while messages:
        message = messages.pop()
        messages += message.nested_type
        for field in (item for item in message.field if item.type_name):
            field.type_name = field.type_name.removeprefix(f".{file.package}").removeprefix(".")
            field.ClearField("type")
    return base64.b64encode(file.SerializeToString()).decode()


class _Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        self.server.authorizations.append(self.headers.get("Authorization"))
        match self._split_path():
            case ["schemas", "ids", key]:
                self._send_schema(id=int(key))
            case ["schemas", "guids", key]:
                self._send_schema(guid=key)
            case ["subjects", subject, "versions", _]:
                self._send_schema(subject=subject)
            case _:
                self._send_json(404, {"error_code": 404, "message": "not found"})

    def do_POST(self):
        """Register a schema, or look it up. Each subject has one version."""
        schemas, subject = self.server.schemas, self._split_path()[1]
        document = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if all(schema["subject"] != subject for schema in schemas):
            schemas.append(
                document | {"subject": subject, "version": 1, "id": len(schemas) + 1, "guid": str(uuid.uuid4())}
            )
        self._send_schema(subject=subject)

    def log_message(self, *_):
        pass

    def _split_path(self):
        return list(map(unquote, urlsplit(self.path).path.split("/")[1:]))

    def _send_schema(self, **fields):
        schema = next((schema for schema in self.server.schemas if fields.items() <= schema.items()), None)
        if not self.server.is_available:
            self._send_json(503, {"error_code": 50301, "message": "unavailable"})
        elif schema is None:
            self._send_json(404, {"error_code": 40403, "message": "Schema not found"})
        else:
            self._send_json(200, schema if self.command == "POST" else self._format_schema(schema, "subject" in fields))

    def _format_schema(self, schema, has_version):
        """Empty fields and the default type are omitted."""
        keys = ("schema", "schemaType", "references", *(("subject", "version", "id") if has_version else ()))
        reply = {key: schema[key] for key in keys if schema.get(key) and schema[key] != "AVRO"}
        if schema.get("schemaType") == "PROTOBUF":
            is_serialized = parse_qs(urlsplit(self.path).query).get("format") == ["serialized"]
            reply["schema"] = _rebuild_descriptor(schema["schema"]) if is_serialized else 'syntax = "proto3";'
        return reply

    def _send_json(self, status, document):
        self.send_response(status)
        self.end_headers()
        self.wfile.write(json.dumps(document).encode())


@contextlib.contextmanager
def run_registry():
    with ThreadingHTTPServer(("127.0.0.1", 0), _Handler) as server:
        server.schemas, server.authorizations, server.is_available = [], [], True
        server.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            yield server
        finally:
            server.shutdown()
