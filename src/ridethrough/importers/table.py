"""Reads CSV files as spreadsheets save them.

The header is the row that has the most expected column names, under the delimiter that gives the most. Rows above it,
empty rows and repetitions of it are skipped. Column names are compared without letter case and punctuation.
"""

import csv
import difflib
import io
import re
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from itertools import islice
from pathlib import Path
from typing import NoReturn

from ridethrough.model.documents.loading import read_file
from ridethrough.model.documents.messages import quote_value
from ridethrough.model.errors import InvalidInputError

MAX_ROW_COUNT = 4_000_000
_MAX_HEADER_LINE = 100
_DELIMITERS = ",;\t|#"


@dataclass(frozen=True)
class Table:
    delimiter: str
    columns: dict[str, list[str]]  # the stripped cells of each column that was found, by role
    line_numbers: list[int]  # the line on which each row starts
    headers: dict[str, str]  # of the columns that were found, by role
    ignored_headers: list[str]

    def reject_cell(self, role: str, row_index: int, cause: str) -> NoReturn:
        cell = quote_value(self.columns[role][row_index])
        raise InvalidInputError(f"line {self.line_numbers[row_index]}: {role} {cell} {cause}") from None

    def require_cells(self, role: str, remedy: str) -> list[str]:
        """Return the cells of the column `role`, none of which may be empty."""
        cells = self.columns[role]
        if "" in cells:
            raise InvalidInputError(f"line {self.line_numbers[cells.index('')]}: {role} is empty; {remedy}")
        return cells


def normalize_header(text: str) -> str:
    return re.sub(r"[\W_]+", "_", text.casefold()).strip("_")


def read_table(
    path: Path, default_headers: Mapping[str, Sequence[str]], required: Sequence[str], overrides: Mapping[str, str]
) -> Table:
    """Read the columns of a CSV file by role.

    `default_headers` lists each role's accepted headers in order of preference. `overrides` replaces them with one
    header that must be present or, if it is empty, declares that the role has no column.
    """
    headers_by_role = {role: list(map(normalize_header, headers)) for role, headers in default_headers.items()}
    for role, override in overrides.items():
        if role not in default_headers:
            raise InvalidInputError(f"--column: unknown role {quote_value(role)}; use {', '.join(default_headers)}")
        headers_by_role[role] = [normalize_header(override)] if override else []
    lines = _read_lines(path)
    header_index, delimiter = _find_header(lines, {header for row in headers_by_role.values() for header in row})
    rows, line_numbers = _read_rows(lines, header_index, delimiter)
    header = rows.pop(0)
    header_line = line_numbers.pop(0)
    try:
        indices = _match_columns(header, headers_by_role, [*required, *filter(overrides.get, overrides)])
    except InvalidInputError as error:
        raise InvalidInputError(f"line {header_line}: {error}") from None
    return Table(
        delimiter=delimiter,
        columns={role: [row[index] if index < len(row) else "" for row in rows] for role, index in indices.items()},
        line_numbers=line_numbers,
        headers={role: header[index] for role, index in indices.items()},
        ignored_headers=_list_ignored_headers(header, indices),
    )


def _read_lines(path: Path) -> list[str]:
    try:
        text = read_file(path).decode().replace("\ufeff", "")  # concatenated files have several byte-order marks
    except UnicodeDecodeError as error:
        line_number = error.object.count(b"\n", 0, error.start) + 1
        raise InvalidInputError(f'line {line_number}: the file is not UTF-8 text; save it as "CSV UTF-8"') from None
    return io.StringIO(text, newline="").readlines()


def _find_header(lines: list[str], expected_headers: set[str]) -> tuple[int, str]:
    """Return the header's line index and the delimiter."""

    def score_candidate(candidate: tuple[int, str]) -> tuple[int, bool, int]:
        line_index, delimiter = candidate
        cells = lines[line_index][: csv.field_size_limit()].split(delimiter)
        headers = set(map(normalize_header, cells)) - {""}
        is_label = cells[0].rstrip("\"' \r\n").endswith(":")  # as in the title line `Source:,SCADA export`
        return len(headers & expected_headers), not is_label, len(headers)

    line_count = min(len(lines), _MAX_HEADER_LINE)
    candidates = [(line_index, delimiter) for line_index in range(line_count) for delimiter in _DELIMITERS]
    return max(candidates, key=score_candidate, default=(0, ","))


def _find_quote(lines: list[str], delimiter: str) -> str:
    """Return the quotation mark that encloses the most cells; of equals, the double one."""
    text, boundary = "".join(lines), f"[^{re.escape(delimiter)}\\r\\n]"

    def count_cells(quote: str) -> int:
        return len(re.findall(f"(?<!{boundary}) *+(?:{quote}[^{quote}\\n]*+{quote})++(?!{boundary})", text))

    return max("\"'", key=count_cells) if "'" in text else '"'


def _read_rows(lines: list[str], header_index: int, delimiter: str) -> tuple[list[list[str]], list[int]]:
    """Return the header and the data rows, without their trailing empty cells, and their line numbers."""
    quote = _find_quote(lines[header_index:], delimiter)
    reader = csv.reader(
        islice(lines, header_index, None), delimiter=delimiter, quotechar=quote, skipinitialspace=True, strict=True
    )
    rows: list[list[str]] = []
    line_numbers = []
    line_number = header_index + 1
    try:
        for raw_row in reader:
            row = list(map(str.strip, raw_row))
            while row and not row[-1]:
                row.pop()
            if row and not (rows and _repeats_header(row, rows[0])):
                rows.append(row)
                line_numbers.append(line_number)
                if len(row) > len(rows[0]):
                    raise InvalidInputError(
                        f"line {line_number}: the row has {len(row)} cells but the header has {len(rows[0])}; "
                        f"quote each cell that contains {quote_value(delimiter)}"
                    )
                if len(rows) > MAX_ROW_COUNT + 1:
                    raise InvalidInputError(f"the table exceeds the limit of {MAX_ROW_COUNT:,} rows")
            line_number = header_index + reader.line_num + 1
    except csv.Error as error:
        raise InvalidInputError(f"line {line_number}: invalid CSV: {error}; check the row's quotation marks") from None
    if not rows:
        raise InvalidInputError("the file is empty")
    return rows, line_numbers


def _repeats_header(row: list[str], header: list[str]) -> bool:
    return row[0].casefold() == header[0].casefold() and [*map(str.casefold, row)] == [*map(str.casefold, header)]


def _match_columns(header: list[str], headers_by_role: dict[str, list[str]], required: list[str]) -> dict[str, int]:
    """Return the column index of each role that is present."""
    names = list(map(normalize_header, header))
    indices = {}
    for role, accepted in headers_by_role.items():
        name = next((name for name in accepted if name in names), None)
        if name is not None:
            if names.count(name) > 1:
                raise InvalidInputError(f"two columns are named {quote_value(name)}; rename or remove one")
            indices[role] = names.index(name)
        elif role in required:
            raise InvalidInputError(
                f"no column is named {' or '.join(map(quote_value, accepted or [role]))}; the columns are "
                f"{', '.join(map(quote_value, header[:20]))}; select one with --column {role}=HEADER"
            )
    # An optional column that is misspelt, or has a unit in its header, must not silently fall back to the default.
    for role, accepted in headers_by_role.items():
        for ignored in _list_ignored_headers(header, indices) if accepted and role not in indices else ():
            if _resembles_role(ignored, role):
                raise InvalidInputError(
                    f'the column {quote_value(ignored)} resembles "{role}"; '
                    f"use it with --column {role}={quote_value(ignored)}, or ignore it with --column {role}="
                )
    return indices


def _resembles_role(header: str, role: str) -> bool:
    """Whether `header` is `role` misspelt, or followed by a unit. In `rated_mva`, the first word is another word."""
    first_word, *other_words = normalize_header(header).split("_")
    if other_words:
        return role.partition("_")[0] in (first_word, first_word.removesuffix("s"))
    return bool(difflib.get_close_matches(role, [first_word], cutoff=0.8))


def _list_ignored_headers(header: list[str], indices: dict[str, int]) -> list[str]:
    return [name for index, name in enumerate(header) if name and index not in indices.values()]
