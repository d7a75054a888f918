"""A stand-in for the requests to a Confluent schema registry that its client's serializers and the gateway make."""

import contextlib
import json
import threading
import uuid
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import unquote, urlsplit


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
            self._send_json(200, schema)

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
