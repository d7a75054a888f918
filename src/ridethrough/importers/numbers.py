"""Reads a table's numbers, with a decimal point or comma and optional digit grouping.

One decimal mark applies to the whole table: the only one under which every cell is a number. If both fit and give
different values, as for `1.234`, the table is ambiguous.
"""

import re
from collections.abc import Sequence

from ridethrough.importers.conventions import DecimalMark
from ridethrough.importers.table import Table
from ridethrough.model.fields import MAX_MAGNITUDE

_IDENTIFIER_REGEX = re.compile(r"0\d+|\d{16,}")  # as a number, it would lose digits
_NEUTRAL_SEPARATORS = " '\N{NO-BREAK SPACE}\N{NARROW NO-BREAK SPACE}\N{RIGHT SINGLE QUOTATION MARK}"


class _NumberFormat:
    def __init__(self, decimal_mark: str, group_separator: str) -> None:
        separators = group_separator + _NEUTRAL_SEPARATORS
        integer = rf"(?:\d+|[1-9]\d{{0,2}}([{separators}])\d{{3}}(?:\1\d{{3}})*)"
        mantissa = rf"(?:{integer}(?:[{decimal_mark}]\d*)?|[{decimal_mark}]\d+)"
        self._pattern = re.compile(rf"[-+]?{mantissa}(?:[eE][-+]?\d+)?", re.ASCII)
        self._translation = str.maketrans(decimal_mark, ".", separators)

    def parse_cell(self, cell: str) -> float | None:
        return float(cell.translate(self._translation)) if self._pattern.fullmatch(cell) else None


_FORMATS = {DecimalMark.POINT: _NumberFormat(".", ","), DecimalMark.COMMA: _NumberFormat(",", ".")}


def parse_numbers(table: Table, role: str, decimal_mark: DecimalMark, maximum: float) -> list[float | None]:
    """Return the numbers of the column `role`, each from 0 to `maximum`, with None for an empty cell."""
    cells = table.columns[role]
    numbers = {cell: _FORMATS[decimal_mark].parse_cell(cell) for cell in dict.fromkeys(cells) if cell}
    for cell, number in numbers.items():
        if number is None:
            cause = f"is not a number with a decimal {decimal_mark}; write digits only, without a unit"
            table.reject_cell(role, cells.index(cell), cause)
        if not 0 <= number <= maximum:
            table.reject_cell(role, cells.index(cell), f"is out of range; use a number from 0 to {maximum:g}")
    return list(map(numbers.get, cells))


def parse_attributes(table: Table, role: str, decimal_mark: DecimalMark) -> list[int | float | str | None]:
    """Return each cell of the column `role` as a number, or else as text, with None for an empty cell."""
    values: dict[str, int | float | str] = {}
    for cell in filter(None, dict.fromkeys(table.columns[role])):
        number = _FORMATS[decimal_mark].parse_cell(cell.replace("\N{MINUS SIGN}", "-"))
        if number is None or _IDENTIFIER_REGEX.fullmatch(cell) or not abs(number) <= MAX_MAGNITUDE:
            values[cell] = cell
        else:
            values[cell] = int(number) if number.is_integer() and abs(number) < 2**53 else number
    return list(map(values.get, table.columns[role]))


def infer_decimal_mark(table: Table, roles: Sequence[str]) -> DecimalMark:
    """Return the decimal mark of the columns `roles`, from the first cell that is a number under only one mark."""
    ambiguous_cell = None
    for role in roles:
        for row_index, cell in enumerate(table.columns.get(role, ())):
            if "." not in cell and "," not in cell:
                continue
            marks = [mark for mark in DecimalMark if _FORMATS[mark].parse_cell(cell) is not None]
            if len(marks) == 1:
                return marks[0]
            # Locales that group digits with a point do not separate cells with a comma.
            if marks and (table.delimiter != "," or "," in cell):
                ambiguous_cell = ambiguous_cell or (role, row_index)
    if ambiguous_cell:
        table.reject_cell(
            *ambiguous_cell,
            "may have a decimal mark or a thousands separator; pass --decimal-mark point or --decimal-mark comma",
        )
    return DecimalMark.POINT
