"""Conversion of decoded JSON or YAML values to schema structs, with errors that name the entry and its value."""

import re
from typing import Any, TypeVar

import msgspec
from msgspec import inspect

from ridethrough.model.documents.messages import quote_value, suggest_name
from ridethrough.model.errors import InvalidInputError

DocumentT = TypeVar("DocumentT")

_ERROR_PATTERN = re.compile(r"(?P<cause>.*?)(?: - at `\$(?P<path>[\w.\[\]]*)`)?", re.DOTALL)
_PATH_STEP_PATTERN = re.compile(r"\.(\w+)|\[(\d+)\]|\[\.\.\.\]")


def convert_document(content: object, document_type: type[DocumentT]) -> DocumentT:
    """Convert built-in values to `document_type`, checking keys, types and ranges."""
    try:
        return _convert_content(content, document_type)
    except msgspec.ValidationError as error:
        raise InvalidInputError(_explain_error(str(error), content, inspect.type_info(document_type))) from None
    except UnicodeEncodeError as error:
        raise InvalidInputError(f"{quote_value(error.object)} is not valid Unicode text") from None


def unwrap_type(schema: inspect.Type) -> inspect.Type:
    """Strip metadata and `| None` from `schema`."""
    if isinstance(schema, inspect.Metadata):
        return unwrap_type(schema.type)
    if isinstance(schema, inspect.UnionType):
        members = [member for member in schema.types if not isinstance(member, inspect.NoneType)]
        if len(members) == 1:
            return unwrap_type(members[0])
    return schema


def _list_tagged_structs(schema: inspect.Type) -> list[inspect.StructType]:
    members = map(unwrap_type, schema.types) if isinstance(schema, inspect.UnionType) else ()
    return [member for member in members if isinstance(member, inspect.StructType) and member.tag_field]


def _select_member(schema: inspect.Type, value: object) -> inspect.Type:
    """Unwrap `schema`. Of a union, return the struct with the tag of `value`, its mapping, or its last other member."""
    schema = unwrap_type(schema)
    members = list(map(unwrap_type, reversed(schema.types))) if isinstance(schema, inspect.UnionType) else []
    if isinstance(value, dict) and (structs := _list_tagged_structs(schema)):
        return next((item for item in structs if value.get(item.tag_field) == item.tag), schema)
    return next((item for item in members if isinstance(item, inspect.DictType) == isinstance(value, dict)), schema)


def _convert_content(content: object, document_type: type[DocumentT]) -> DocumentT:
    try:
        return msgspec.convert(content, document_type)
    except msgspec.ValidationError as error:
        if "got `float`" not in str(error):
            raise
    # JSON Schema counts 100.0 as an integer. msgspec does so only in its lax mode, which also accepts "100".
    return msgspec.convert(_convert_integral_floats(content, inspect.type_info(document_type)), document_type)


def _convert_integral_floats(value: object, schema: inspect.Type) -> object:
    match _select_member(schema, value), value:
        case inspect.IntType(), float() as number if number.is_integer():
            return int(number)
        case inspect.CollectionType(item_type=item_type), (list() | tuple()) as items:
            return [_convert_integral_floats(item, item_type) for item in items]
        case inspect.StructType(fields=fields), dict() as mapping:
            types = {field.encode_name: field.type for field in fields if field.encode_name in mapping}
            return mapping | {key: _convert_integral_floats(mapping[key], types[key]) for key in types}
    return value


def _explain_error(message: str, value: Any, schema: inspect.Type) -> str:
    """Follow the path in msgspec's `message` through the content and the schema, and describe their mismatch."""
    if "unknown field" in message and (cause := _describe_mismatch(value, schema)):
        return cause  # first, because the text of an unknown top-level key could be mistaken for a path
    match = _ERROR_PATTERN.fullmatch(message)
    assert match is not None
    location = ""
    for key, index in _PATH_STEP_PATTERN.findall(match["path"] or ""):
        if _list_tagged_structs(schema):  # no struct has the value's tag
            break
        if key and isinstance(schema, inspect.StructType):
            schema = next(field.type for field in schema.fields if field.encode_name == key)
            value = value[key]
            location += f": {key}" if location else key
        elif index and isinstance(schema, inspect.CollectionType):
            schema, value = schema.item_type, value[int(index)]
            location += f"[{index}]"
            if isinstance(value, dict) and isinstance(value.get("name"), str):
                location += f" {quote_value(value['name'])}"
        elif isinstance(schema, inspect.DictType):  # msgspec does not name the key
            key = next((key for key in value if not _is_valid(value[key], schema.value_type)), next(iter(value)))
            schema, value = schema.value_type, value[key]
            location += f": {key if str(key).isidentifier() else quote_value(key)}"
            if isinstance(schema, inspect.UnionType) and _is_valid("", schema):
                return f"{location}: expected a number or a string, got {quote_value(value)}"
        else:
            return message
        schema = _select_member(schema, value)
    cause = _describe_mismatch(value, schema) or match["cause"]
    return f"{location}: {cause}" if location else cause


def _is_valid(value: object, schema: inspect.Type) -> bool:
    """For a value of a mapping, which is a struct, a string or a number."""
    if not isinstance(schema := unwrap_type(schema), inspect.StructType):
        members = schema.types if isinstance(schema, inspect.UnionType) else (schema,)
        return any(type(value) in ((str,) if isinstance(item, inspect.StrType) else (int, float)) for item in members)
    try:
        msgspec.convert(value, schema.cls)
    except msgspec.ValidationError:
        return False
    return True


def _describe_mismatch(value: object, schema: inspect.Type) -> str | None:
    if isinstance(value, dict) and (structs := _list_tagged_structs(schema)):
        key, tags = structs[0].tag_field, ", ".join(str(item.tag) for item in structs)
        if key not in value:
            return f'missing key "{key}"; set it to one of {tags}'
        return f"{key}: expected one of {tags}, got {quote_value(value[key])}"
    if isinstance(schema, inspect.StructType) and isinstance(value, dict):
        keys = [field.encode_name for field in schema.fields]
        for key in value:
            if schema.forbid_unknown_fields and key not in keys and key != schema.tag_field:
                remedy = suggest_name(str(key), keys, f"the valid keys are {', '.join(keys)}")
                return f"unknown key {quote_value(key)}; {remedy}"
        for field in schema.fields:
            if field.required and field.encode_name not in value:
                expected = _describe_type(unwrap_type(field.type)) or "a value"
                return f'missing key "{field.encode_name}"; set it to {expected}'
        return None
    if isinstance(schema, inspect.StrType) and isinstance(value, str):  # its length is wrong
        return None
    description = _describe_type(schema)
    return description and f"expected {description}, got {quote_value(value)}"


def _describe_type(schema: inspect.Type) -> str | None:
    match schema:
        case inspect.IntType() | inspect.FloatType():
            noun = "an integer" if isinstance(schema, inspect.IntType) else "a number"
            bounds = {">": schema.gt, ">=": schema.ge, "<": schema.lt, "<=": schema.le}
            return f"{noun} {_describe_bounds(bounds)}".strip()
        case inspect.CollectionType():
            lengths = _describe_bounds({">=": schema.min_length, "<=": schema.max_length})
            return f"a list of length {lengths}" if lengths else "a list"
        case inspect.StructType():
            return f"a mapping with the keys {', '.join(field.encode_name for field in schema.fields)}"
        case inspect.DictType():
            return "a mapping"
        case inspect.StrType():
            return "a string"
        case inspect.LiteralType():
            return f"one of {', '.join(map(str, schema.values))}"
        case inspect.EnumType():
            return f"one of {', '.join(str(member.value) for member in schema.cls)}"
    return None


def _describe_bounds(bounds: dict[str, Any]) -> str:
    return " and ".join(f"{relation} {bound:,}" for relation, bound in bounds.items() if bound is not None)
