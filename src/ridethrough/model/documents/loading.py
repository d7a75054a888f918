"""Reads the documents that users write. Every failure is an `InvalidInputError` that names its origin."""

import json
from collections import Counter
from pathlib import Path

from ridethrough.model.alarms import expand_alarms
from ridethrough.model.analytics import expand_analytics
from ridethrough.model.connectors import ConnectorDocument
from ridethrough.model.documents.connector_rules import validate_connectors
from ridethrough.model.documents.conversion import DocumentT, convert_document
from ridethrough.model.documents.messages import prefix_errors, quote_value
from ridethrough.model.documents.validation import validate_inventory, validate_pipeline_structure, validate_timeline
from ridethrough.model.documents.yaml_decoding import decode_yaml
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.fields import MAX_NESTING_DEPTH
from ridethrough.model.inventory import Inventory
from ridethrough.model.pipeline import Pipeline
from ridethrough.model.scenario import Scenario

MAX_DOCUMENT_BYTES = 256 * 2**20


def load_pipeline(path: Path | str) -> Pipeline:
    """Read and validate a YAML or JSON pipeline file, and expand its `analytics` and `alarms`."""
    return _prepare_pipeline(load_document(path, Pipeline), path)


def load_inventory(path: Path | str) -> Inventory:
    """Read and validate a YAML or JSON inventory file."""
    inventory = load_document(path, Inventory)
    with prefix_errors(path):
        validate_inventory(inventory)
    return inventory


def load_scenario(path: Path | str) -> Scenario:
    """Read a YAML or JSON scenario file. `validate_scenario` checks its targets against an inventory."""
    scenario = load_document(path, Scenario)
    with prefix_errors(path):
        validate_timeline(scenario)
    return scenario


def load_connectors(path: Path | str) -> ConnectorDocument:
    """Read and validate a YAML or JSON connector file."""
    document = load_document(path, ConnectorDocument)
    with prefix_errors(path):
        validate_connectors(document)
    return document


def load_document(path: Path | str, document_type: type[DocumentT]) -> DocumentT:
    """Read a file as `document_type`: as JSON if its name ends in `.json`, and otherwise as YAML."""
    with prefix_errors(path):
        return convert_document(decode_file(path, document_type), document_type)


def decode_file(path: Path | str, document_type: type) -> object:
    """Return the content of a file before its conversion. `document_type` says which YAML scalars are text."""
    data = read_file(path)
    return _decode_json(data) if is_json_path(path) else decode_yaml(data, document_type)


def parse_pipeline(data: bytes, origin: str) -> Pipeline:
    """Decode, validate and expand a JSON pipeline. `origin` starts each error message."""
    return _prepare_pipeline(parse_document(data, origin, Pipeline), origin)


def parse_inventory(data: bytes, origin: str) -> Inventory:
    """Decode and validate a JSON inventory. `origin` starts each error message."""
    inventory = parse_document(data, origin, Inventory)
    with prefix_errors(origin):
        validate_inventory(inventory)
    return inventory


def parse_connectors(data: bytes, origin: str) -> ConnectorDocument:
    """Decode and validate a JSON connector document. `origin` starts each error message."""
    document = parse_document(data, origin, ConnectorDocument)
    with prefix_errors(origin):
        validate_connectors(document)
    return document


def parse_document(data: bytes, origin: str, document_type: type[DocumentT]) -> DocumentT:
    """Decode JSON as `document_type`. `origin` starts each error message."""
    with prefix_errors(origin):
        _check_size(len(data))
        return convert_document(_decode_json(data), document_type)


def is_json_path(path: Path | str) -> bool:
    return Path(path).suffix.lower() == ".json"


def read_file(path: Path | str) -> bytes:
    """Return the content of a file or pipe of at most `MAX_DOCUMENT_BYTES`."""
    try:
        _check_size(Path(path).stat().st_size)
        with open(path, "rb") as file:
            data = file.read(MAX_DOCUMENT_BYTES + 1)
    except OSError as error:
        raise InvalidInputError(f"cannot read the file: {error.strerror}") from None
    _check_size(len(data))
    return data


def _prepare_pipeline(pipeline: Pipeline, origin: Path | str) -> Pipeline:
    with prefix_errors(origin):
        validate_pipeline_structure(pipeline)
    return expand_alarms(expand_analytics(pipeline))


def _check_size(byte_count: int) -> None:
    if byte_count > MAX_DOCUMENT_BYTES:
        raise InvalidInputError(f"the size exceeds the limit of {MAX_DOCUMENT_BYTES // 2**20} MiB")


def _decode_json(data: bytes) -> object:
    # msgspec's decoder is faster, but it keeps the last of two equal keys without an error.
    try:
        return json.loads(data, object_pairs_hook=_build_mapping)
    except InvalidInputError:
        raise
    except json.JSONDecodeError as error:
        raise InvalidInputError(_explain_syntax_error(error)) from None
    except UnicodeDecodeError as error:
        raise InvalidInputError(f"byte {error.start}: {error.reason}; save the file as UTF-8 text") from None
    except RecursionError:
        raise InvalidInputError(f"nesting exceeds the limit of {MAX_NESTING_DEPTH} levels") from None
    except ValueError:
        raise InvalidInputError("an integer has too many digits; integers must fit in 64 bits") from None


def _explain_syntax_error(error: json.JSONDecodeError) -> str:
    if not error.doc.strip():
        return "the document is empty"
    found = error.doc[error.pos : error.pos + 20].partition("\n")[0]
    cause = f"{error.msg}: {f'found {quote_value(found)}' if error.pos < len(error.doc) else 'the document ends here'}"
    if found.startswith(("}", "]")) and error.doc[: error.pos].rstrip().endswith(","):
        cause = f'remove the trailing comma before "{found[0]}"'
    return f"line {error.lineno}, column {error.colno}: invalid JSON: {cause}"


def _build_mapping(pairs: list[tuple[str, object]]) -> dict[str, object]:
    mapping = dict(pairs)
    if len(mapping) < len(pairs):
        [(key, _)] = Counter(key for key, _ in pairs).most_common(1)
        label = "name" if "name" in mapping else pairs[0][0]
        raise InvalidInputError(
            f"duplicate key {quote_value(key)} in the object whose {quote_value(label)} is "
            f"{quote_value(mapping[label])}; remove one of the two"
        )
    return mapping
