"""Serializes documents and their JSON Schemas."""

import json
import re
from pathlib import Path

import msgspec
import yaml

from ridethrough.model.documents.loading import is_json_path
from ridethrough.model.errors import RidethroughError

# Strings that every YAML version reads as text without quotation marks.
_PLAIN_PATTERN = re.compile(r"(?!(?:y|n|yes|no|on|off|true|false|null)$)[a-z][\w.-]*", re.ASCII | re.IGNORECASE)


def format_yaml(document: object) -> str:
    """Return the struct `document` as YAML with one list entry on each line, so that it can be searched and diffed.

    PyYAML has no such graph, and takes seconds for 40,000 sources.
    """
    lines = []
    for key, value in msgspec.to_builtins(document).items():
        if isinstance(value, list | tuple) and value and isinstance(value[0], dict):
            lines += [f"{key}:", *(f"  - {_format_flow_value(entry)}" for entry in value)]
        elif value is not None:
            lines.append(f"{key}: {_format_flow_value(value)}")
    return "\n".join(lines) + "\n"


def write_document(document: object, path: Path) -> None:
    """Write `document` in the format in which `load_document` reads `path`."""
    data = msgspec.json.encode(document) + b"\n" if is_json_path(path) else format_yaml(document).encode()
    try:
        path.write_bytes(data)
    except OSError as error:
        raise RidethroughError(f"{path}: cannot write the file: {error.strerror}") from None


def format_schema(document_type: type) -> str:
    """Return the JSON Schema of `document_type`. It has the types and ranges, but no rule that relates entries."""
    schema = {"$schema": "https://json-schema.org/draft/2020-12/schema", **msgspec.json.schema(document_type)}
    return json.dumps(schema, indent=2) + "\n"


def _format_flow_value(value: object) -> str:
    if isinstance(value, str):
        if _PLAIN_PATTERN.fullmatch(value):
            return value
        return yaml.dump(value, Dumper=yaml.CSafeDumper, default_style='"', width=-1).rstrip()
    if isinstance(value, float):
        text = repr(value).removesuffix(".0")
        return text if "." in text else text.replace("e", ".0e")  # YAML 1.1 requires a point before an exponent
    if isinstance(value, dict):
        pairs = [f"{_format_flow_value(key)}: {_format_flow_value(item)}" for key, item in value.items()]
        return f"{{{', '.join(pairs)}}}"
    if isinstance(value, list | tuple):
        return f"[{', '.join(map(_format_flow_value, value))}]"
    return json.dumps(value)
