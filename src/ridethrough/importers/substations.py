"""Reads a CSV of substations with their hierarchy and their source keys."""

import re
import unicodedata
import zlib
from collections import defaultdict
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from itertools import pairwise
from pathlib import Path

from anyascii import anyascii
from msgspec.structs import replace

from ridethrough.importers.conventions import DecimalMark
from ridethrough.importers.numbers import infer_decimal_mark, parse_attributes, parse_numbers
from ridethrough.importers.summary_rows import reject_placeholders, reject_summary_rows, reject_summed_values
from ridethrough.importers.table import Table, normalize_header, read_table
from ridethrough.model.documents.messages import prefix_errors, quote_value
from ridethrough.model.documents.validation import is_valid_alias
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.fields import MAX_MAGNITUDE, MAX_NAME_LENGTH, NAME_PATTERN
from ridethrough.model.pipeline import MAX_ATTRIBUTE_COUNT, MAX_RATE, Source

DEFAULT_LEVELS = ("interconnection", "region", "area", "zone", "district")
MAX_LEVEL_COUNT = 16

_HEADERS = {
    "name": ("substation", "substation_name", "name", "source"),
    **{role: (role,) for role in ("value", "rate", "metrics")},
}
_NAME_REGEX = re.compile(NAME_PATTERN)
_CONTROL_REGEX = re.compile(r"[\x00-\x08\x0e-\x1f\x7f]")


@dataclass(frozen=True)
class SubstationTable:
    sources: list[Source]  # in row order
    labels_by_level: dict[str, list[str]]  # from the widest level to the narrowest: each source's group label
    ignored_headers: list[str]
    renamed_sources: dict[str, str]  # the source name of each cell that was not a valid name
    cells_by_level: dict[str, list[str]] = field(default_factory=dict)  # from which the labels were derived


def read_substations(
    path: Path,
    levels: Sequence[str] | None = None,
    column_overrides: Mapping[str, str] | None = None,
    decimal_mark: DecimalMark | None = None,
    attribute_columns: Sequence[str] = (),
) -> SubstationTable:
    """Read `path`. `levels` names the hierarchy's columns, widest first; by default, those of `DEFAULT_LEVELS`."""
    level_roles = DEFAULT_LEVELS if levels is None else tuple(map(normalize_header, levels))
    if len(level_roles) > MAX_LEVEL_COUNT or len(set(level_roles) - {"", *_HEADERS}) < len(level_roles):
        raise InvalidInputError(
            f"--levels: name at most {MAX_LEVEL_COUNT} distinct columns other than {', '.join(_HEADERS)}"
        )
    attribute_names = _name_attributes(attribute_columns)
    headers = {**_HEADERS, **{role: (role,) for role in (*level_roles, *attribute_names) if role not in _HEADERS}}
    required = ["name", *(level_roles if levels else ()), *attribute_names]
    with prefix_errors(path):
        table = read_table(path, headers, required, column_overrides or {})
        if not table.line_numbers:
            raise InvalidInputError("the table has no rows below its header; add one row for each substation")
        found_levels = [role for role in level_roles if role in table.columns]
        reject_placeholders(table, ["name", *found_levels])
        reject_summary_rows(table, found_levels)
        names = _read_names(table)
        labels_by_level: dict[str, list[str]] = {}
        for role in found_levels:
            labels_by_level[role] = _read_labels(table, role, list(labels_by_level.values()))
        if levels is None:
            _check_level_order(labels_by_level)
        sources = _read_sources(table, names, decimal_mark or infer_decimal_mark(table, ("value", "rate")))
        reject_summed_values(table, list(labels_by_level.values()), [source.value for source in sources])
        return SubstationTable(
            sources=_add_attributes(table, sources, attribute_names, decimal_mark) if attribute_names else sources,
            labels_by_level=labels_by_level,
            cells_by_level={role: table.columns[role] for role in labels_by_level},
            ignored_headers=table.ignored_headers,
            renamed_sources={
                cell: name for cell, name in zip(table.columns["name"], names, strict=True) if cell != name
            },
        )


def convert_to_name(text: str) -> str:
    """Return `text` if it is a valid name. Otherwise transliterate it and replace invalid characters by hyphens."""
    if _NAME_REGEX.fullmatch(text):
        return text
    transliterated = anyascii(unicodedata.normalize("NFC", text))
    return re.sub(r"[^A-Za-z0-9._]+", "-", transliterated).lstrip("._-").rstrip("-")


def _separate_homophones(names: dict[str, str]) -> dict[str, str]:
    """Add a checksum to the names of cells that have different letters but the same transliteration."""
    cells_by_name = defaultdict(list)
    for cell, name in names.items():
        if name and not cell.isascii():
            cells_by_name[name.lower()].append(cell)
    for cells in cells_by_name.values():
        letters = {cell: "".join(filter(str.isalnum, unicodedata.normalize("NFKD", cell.casefold()))) for cell in cells}
        if len(set(letters.values())) > 1:
            names.update({cell: f"{names[cell]}-{zlib.crc32(letters[cell].encode()):08x}" for cell in cells})
    return names


def _read_names(table: Table) -> list[str]:
    cells = table.require_cells("name", "name the substation or remove the row")
    names_by_cell = _separate_homophones({cell: convert_to_name(cell) for cell in cells})
    names = [names_by_cell[cell] for cell in cells]
    row_indices: dict[str, int] = {}
    for row_index, name in enumerate(names):
        key = name.lower()
        if not 0 < len(name) <= MAX_NAME_LENGTH:
            table.reject_cell("name", row_index, f"needs a letter or digit and at most {MAX_NAME_LENGTH} characters")
        if _CONTROL_REGEX.search(table.columns["name"][row_index]):
            table.reject_cell("name", row_index, "contains a control character; remove it")
        if key.replace("-", "_") in _HEADERS["name"]:
            cause = "is a column name; remove the lines above the header, or rename the substation"
            table.reject_cell("name", row_index, cause)
        if row_indices.setdefault(key, row_index) != row_index:
            first_line = table.line_numbers[row_indices[key]]
            cause = f"repeats the source name {quote_value(name)} of line {first_line}; make the names distinct"
            table.reject_cell("name", row_index, cause)
    return names


def _read_labels(table: Table, role: str, parent_labels: list[list[str]]) -> list[str]:
    """Return lower-case labels of letters, digits and hyphens. Cells that differ in case or spacing are one group.

    `parent_labels` has the labels of the wider levels. Only groups with the same parent need distinct labels.
    """
    cells = table.require_cells(role, "repeat the group's name in every row, and remove summary rows")
    folded = {cell: " ".join(unicodedata.normalize("NFC", cell).casefold().split()) for cell in dict.fromkeys(cells)}
    labels = _separate_homophones(
        {cell: re.sub(r"[^a-z0-9]+", "-", anyascii(text).lower()).strip("-") for cell, text in folded.items()}
    )
    spellings: dict[tuple[str, ...], str] = {}
    row_indices: dict[tuple[str, ...], int] = {}
    for row_index, row in enumerate(zip(cells, *parent_labels, strict=True)):
        row_indices.setdefault(row, row_index)
    for (cell, *parents), row_index in row_indices.items():
        label, spelling = labels[cell], folded[cell]
        path = (*parents, label)
        if not label:
            table.reject_cell(role, row_index, "needs a letter or digit")
        if spellings.setdefault(path, spelling) != spelling:
            cause = (
                f"differs from {quote_value(spellings[path])} only in punctuation or accents; "
                "use one spelling for one group, and distinct letters or digits for two"
            )
            table.reject_cell(role, row_index, cause)
    return [labels[cell] for cell in cells]


def _check_level_order(labels_by_level: dict[str, list[str]]) -> None:
    for (upper, upper_labels), (lower, lower_labels) in pairwise(labels_by_level.items()):
        pair_count = len(set(zip(upper_labels, lower_labels, strict=True)))
        if 1 < len(set(lower_labels)) < len(set(upper_labels)) == pair_count:
            raise InvalidInputError(
                f"each {upper} lies within one {lower}, but by default {upper} is the wider level; "
                f"give the order with --levels, such as --levels {lower},{upper}"
            )


def _read_sources(table: Table, names: list[str], decimal_mark: DecimalMark) -> list[Source]:
    values = [1.0] * len(names)
    rates: list[float | None] = [None] * len(names)
    if "value" in table.columns:
        table.require_cells("value", "give every substation a value, or 0 if it does not count toward coverage")
        values = [value or 0.0 for value in parse_numbers(table, "value", decimal_mark, MAX_MAGNITUDE)]
    if "rate" in table.columns:
        rates = parse_numbers(table, "rate", decimal_mark, MAX_RATE)
    metrics = _read_metrics(table) if "metrics" in table.columns else [None] * len(names)
    sources = map(Source, names, values, rates, metrics)
    return [
        replace(source, aliases=(cell,)) if cell != source.name and is_valid_alias(cell) else source
        for source, cell in zip(sources, table.columns["name"], strict=True)
    ]


def _name_attributes(columns: Sequence[str]) -> dict[str, str]:
    """Return the attribute's name for the role of each of `columns`."""
    names = {}
    for column in columns:
        role = normalize_header(column)
        names[role] = convert_to_name(column if _NAME_REGEX.fullmatch(column) else role)
        if not 0 < len(names[role]) <= MAX_NAME_LENGTH:
            cause = f"needs a letter or digit and at most {MAX_NAME_LENGTH} characters"
            raise InvalidInputError(f"--attribute: {quote_value(column)} {cause}")
    if len(names) > MAX_ATTRIBUTE_COUNT or len(set(names.values())) < len(names):
        raise InvalidInputError(f"--attribute: name at most {MAX_ATTRIBUTE_COUNT} columns, distinct without accents")
    return names


def _add_attributes(
    table: Table, sources: list[Source], names: dict[str, str], decimal_mark: DecimalMark | None
) -> list[Source]:
    """An attribute may be free text, so its cells never decide the decimal mark of another column."""
    marks = {role: decimal_mark or infer_decimal_mark(table, ("value", "rate", role)) for role in names}
    rows = zip(*(parse_attributes(table, role, mark) for role, mark in marks.items()), strict=True)
    attributes = (
        {name: cell for name, cell in zip(names.values(), row, strict=True) if cell is not None} for row in rows
    )
    return [replace(source, attributes=item or None) for source, item in zip(sources, attributes, strict=True)]


def _read_metrics(table: Table) -> list[tuple[str, ...] | None]:
    cells = table.columns["metrics"]
    metrics = {cell: tuple(dict.fromkeys(filter(None, re.split(r"[\s,;|]+", cell)))) for cell in dict.fromkeys(cells)}
    for cell, names in metrics.items():
        if not all(_NAME_REGEX.fullmatch(name) and len(name) <= MAX_NAME_LENGTH for name in names):
            cause = f"is not a list of names that match {NAME_PATTERN}; separate them with spaces"
            table.reject_cell("metrics", cells.index(cell), cause)
    return [metrics[cell] or None for cell in cells]
