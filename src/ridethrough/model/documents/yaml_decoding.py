"""A YAML decoder on libyaml's event stream.

PyYAML's own loader is several times slower, reads `NO` as false, `001` as 1 and `25e-2` as a string, keeps the last
of two equal keys, and overflows the C stack on deep nesting. The rules here are:

- An unquoted scalar is text wherever the schema expects a string. Elsewhere it is a decimal number, `true`, `false`
  or `null` if it is spelled like one.
- A duplicate key, an explicit tag other than `!!str`, and a second document are errors.
- Anchors, aliases and merge keys work. Nesting and the length that aliases expand to are limited.
"""

import re
from collections.abc import Callable
from functools import cache
from typing import Any, NamedTuple, NoReturn, TypeAlias

import yaml
from msgspec import inspect
from yaml import AliasEvent, MappingEndEvent, MappingStartEvent, ScalarEvent, SequenceEndEvent, StreamEndEvent

from ridethrough.model.documents.conversion import unwrap_type
from ridethrough.model.documents.messages import quote_value
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.fields import MAX_NESTING_DEPTH

MAX_ALIAS_EXPANSION = 16 * 2**20  # characters

# Where a schema expects strings: True for a string, a dict by key for a struct, False elsewhere.
# A list has the entry of its items.
_TextFields: TypeAlias = "bool | dict[str, _TextFields]"

_NUMBER_PATTERN = re.compile(
    r"[-+]?(?:(?P<integer>[0-9]+(?:_[0-9]+)*)|(?:[0-9]+(?:_[0-9]+)*(?:\.[0-9]*)?|\.[0-9]+)(?:[eE][-+]?[0-9]+)?)"
)
_MAX_NUMBER_LENGTH = 400
_KEYWORDS = {"": None, "~": None, "null": None, "true": True, "false": False} | {
    text: float(text.replace(".", "")) for text in (".nan", ".inf", "+.inf", "-.inf")
}
_STRING_TAG = "tag:yaml.org,2002:str"
_MERGE_KEY = "<<"
_ANY_KEY = "*"  # in the text fields of a mapping of structs
_RESTRICTION_KEY = "allowed"  # null lifts the restriction, so a list whose items are all commented out is not null


def decode_yaml(data: bytes, document_type: type) -> object:
    """Decode one YAML document to built-in values. `document_type` tells which scalars are strings."""
    parser = yaml.CBaseLoader(data)
    try:
        return _Decoder(parser.get_event).decode_stream(_get_text_fields(document_type))
    except yaml.MarkedYAMLError as error:
        context = f" {error.context} that starts at {_format_mark(error.context_mark)}" if error.context_mark else ""
        raise InvalidInputError(f"{_format_mark(error.problem_mark)}: invalid YAML: {error.problem}{context}") from None
    except yaml.reader.ReaderError as error:
        raise InvalidInputError(f"byte {error.position}: {error.reason}; save the file as UTF-8 text") from None


@cache
def _get_text_fields(document_type: type) -> _TextFields:
    return _find_text_fields(inspect.type_info(document_type))


def _find_text_fields(schema: inspect.Type) -> _TextFields:
    schema = unwrap_type(schema)
    if isinstance(schema, inspect.StructType):
        return {field.encode_name: _find_text_fields(field.type) for field in schema.fields}
    if isinstance(schema, inspect.CollectionType):
        return _find_text_fields(schema.item_type)
    if isinstance(schema, inspect.DictType):
        value_fields = _find_text_fields(schema.value_type)
        return {_ANY_KEY: value_fields} if isinstance(value_fields, dict) else value_fields
    if isinstance(schema, inspect.UnionType):  # of tagged structs, whose common keys have the same types
        members = [fields for member in schema.types if isinstance(fields := _find_text_fields(member), dict)]
        return {key: value for fields in members for key, value in fields.items()} or False
    return isinstance(schema, inspect.StrType)


def _format_mark(mark: Any) -> str:
    return f"line {mark.line + 1}, column {mark.column + 1}"


def _reject_event(event: Any, cause: str) -> NoReturn:
    raise InvalidInputError(f"{_format_mark(event.start_mark)}: {cause}")


def _resolve_scalar(event: Any, text_fields: _TextFields) -> object:
    text = event.value
    if event.style or event.tag:
        return text
    if text_fields is True:
        return None if text in ("", "~", "null") else text
    if len(text) <= _MAX_NUMBER_LENGTH and (match := _NUMBER_PATTERN.fullmatch(text)):
        return int(text) if match.lastgroup else float(text)
    return _KEYWORDS.get(text.lower(), text)


def _is_blank(event: Any) -> bool:
    return type(event) is ScalarEvent and not event.value


class _Anchor(NamedTuple):
    value: object  # for a scalar, its event, because its type depends on where it is used
    length: int  # in characters, with aliases expanded
    height: int  # levels of nesting


class _Decoder:
    """Builds values from parser events by recursive descent, to at most `MAX_NESTING_DEPTH` levels."""

    def __init__(self, get_event: Callable[[], Any]) -> None:
        self._get_event = get_event
        self._anchors: dict[str, _Anchor] = {}
        self._expanded_length = 0
        self._max_depth = 0  # reached inside the innermost open anchor
        self._end_event: Any = None  # of the collection that was completed last

    def decode_stream(self, text_fields: _TextFields) -> object:
        self._get_event()
        if isinstance(self._get_event(), StreamEndEvent):
            raise InvalidInputError("the document is empty")
        content = self._decode_node(self._get_event(), text_fields, 1)
        self._get_event()
        if not isinstance(event := self._get_event(), StreamEndEvent):
            _reject_event(event, "a second YAML document starts here; keep one document in each file")
        return content

    def _decode_node(self, event: Any, text_fields: _TextFields, depth: int) -> object:
        event_type = type(event)
        if event_type is AliasEvent:
            return self._expand_alias(event, text_fields, depth)
        if event.tag and event.tag != _STRING_TAG:
            _reject_event(event, f"the tag {quote_value(event.tag)} is not supported; remove it")
        if event_type is ScalarEvent:
            if event.anchor:
                self._anchors[event.anchor] = _Anchor(event, len(event.value), 0)
            return _resolve_scalar(event, text_fields)
        self._record_depth(event, depth)
        decode = self._decode_mapping if event_type is MappingStartEvent else self._decode_sequence
        if not event.anchor:
            return decode(text_fields, depth + 1)
        previous_length, previous_depth, self._max_depth = self._expanded_length, self._max_depth, depth
        value = decode(text_fields, depth + 1)
        length = self._end_event.end_mark.index - event.start_mark.index + self._expanded_length - previous_length
        self._anchors[event.anchor] = _Anchor(value, length, self._max_depth - depth + 1)
        self._record_depth(event, previous_depth)
        return value

    def _record_depth(self, event: Any, depth: int) -> None:
        if depth > MAX_NESTING_DEPTH:
            _reject_event(event, f"nesting exceeds the limit of {MAX_NESTING_DEPTH} levels")
        self._max_depth = max(self._max_depth, depth)

    def _decode_sequence(self, text_fields: _TextFields, depth: int) -> object:
        items = []
        while type(event := self._get_event()) is not SequenceEndEvent:
            items.append(self._decode_node(event, text_fields, depth))
        self._end_event = event
        return items

    def _decode_mapping(self, text_fields: _TextFields, depth: int) -> object:
        mapping: dict[str, object] = {}
        merge_event = None
        while type(event := self._get_event()) is not MappingEndEvent:
            if type(event) is not ScalarEvent:
                _reject_event(event, "a mapping key must be a string")
            key = event.value
            if key in mapping:
                _reject_event(event, f"duplicate key {quote_value(key)}; remove one of the two")
            if key == _MERGE_KEY and not event.style:
                merge_event = event
            value_fields = text_fields
            if type(text_fields) is dict and event is not merge_event:
                value_fields = text_fields.get(key, text_fields.get(_ANY_KEY, False))
            mapping[key] = self._decode_node(value_event := self._get_event(), value_fields, depth)
            if key == _RESTRICTION_KEY and value_fields is True and mapping[key] is None and _is_blank(value_event):
                mapping[key] = []
        self._end_event = event
        if merge_event is not None:
            merged = mapping.pop(_MERGE_KEY)
            for defaults in merged if isinstance(merged, list) else [merged]:
                if not isinstance(defaults, dict):
                    _reject_event(merge_event, f'"<<" takes a mapping or a list of them, got {quote_value(defaults)}')
                for key, value in defaults.items():
                    mapping.setdefault(key, value)
        return mapping

    def _expand_alias(self, event: Any, text_fields: _TextFields, depth: int) -> object:
        if event.anchor not in self._anchors:
            _reject_event(event, f"the alias {quote_value(event.anchor)} does not follow a complete anchored value")
        value, length, height = self._anchors[event.anchor]
        self._record_depth(event, depth - 1 + height)
        self._expanded_length += length
        if self._expanded_length > MAX_ALIAS_EXPANSION:
            _reject_event(event, f"aliases expand to more than the limit of {MAX_ALIAS_EXPANSION:,} characters")
        return _resolve_scalar(value, text_fields) if isinstance(value, ScalarEvent) else value
