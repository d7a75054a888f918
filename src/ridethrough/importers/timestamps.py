"""Reads a table's dates and times.

One order of day and month applies to the whole table. A time without an offset is UTC.
"""

import re
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta, timezone, tzinfo

from dateutil import parser

from ridethrough.importers.conventions import DateOrder
from ridethrough.importers.table import Table

# A date that ends with its year. With hyphens, two digits at the end could as well be the day.
_YEAR_LAST_PATTERN = re.compile(r"(?<![\d./-])(\d\d?)([./-]) ?(\d\d?)\2 ?(\d{4}|(?<!-)\d\d)(?!\d)", re.ASCII)
_NAMED_OFFSET_PATTERN = re.compile(r"([A-Za-z][A-Za-z/_]*)\s*([-+])\s*(\d[\d:]*)")
_PARSER_WORDS = parser.parserinfo()
_MAX_CELL_LENGTH = 100


def parse_timestamps(table: Table, roles: Sequence[str], date_order: DateOrder | None) -> list[list[float | None]]:
    """Return each column of `roles` in Unix seconds, with None for an empty cell."""
    date_order = date_order or _infer_date_order(table, roles)
    first_has_offset = None
    columns = []
    for role in roles:
        timestamps: list[float | None] = []
        for row_index, cell in enumerate(table.columns[role]):
            if not cell:
                timestamps.append(None)
                continue
            try:
                parsed = _parse_datetime(cell, date_order)
            except (ValueError, ArithmeticError) as error:
                cause = f"is not a date and time: {error}; write it like 2025-03-31 14:05 or 2025-03-31T14:05:00+02:00"
                table.reject_cell(role, row_index, cause)
            has_offset = parsed.tzinfo is not None
            if first_has_offset is None:
                first_has_offset = has_offset
            if has_offset != first_has_offset:
                table.reject_cell(role, row_index, "mixes times with and without a UTC offset; give every time one")
            timestamps.append(convert_to_timestamp(parsed))
        columns.append(timestamps)
    return columns


def convert_to_timestamp(value: datetime) -> float:
    """Return Unix seconds. A value without an offset is UTC."""
    return value.replace(tzinfo=value.tzinfo or UTC).timestamp()


def _infer_date_order(table: Table, roles: Sequence[str]) -> DateOrder:
    ambiguous_cell = None
    for role in roles:
        for row_index, cell in enumerate(table.columns[role]):
            if match := _YEAR_LAST_PATTERN.search(cell):
                first, second = int(match[1]), int(match[3])
                if max(first, second) > 12:
                    return DateOrder.DAY_FIRST if first > second else DateOrder.MONTH_FIRST
                # Locales that separate with points put the day first.
                if first != second and match[2] != ".":
                    ambiguous_cell = ambiguous_cell or (role, row_index)
    if ambiguous_cell:
        table.reject_cell(
            *ambiguous_cell,
            "may have the day or the month first; pass --date-order day-first or --date-order month-first",
        )
    return DateOrder.DAY_FIRST


def _parse_datetime(cell: str, date_order: DateOrder) -> datetime:
    if len(cell) > _MAX_CELL_LENGTH:
        raise ValueError("the cell is too long")
    if re.fullmatch(r"\d+(?:[.,]\d+)?", cell) and not re.fullmatch(r"(?:19|20)\d{6}", cell):
        raise ValueError("a serial number has no known unit or origin")
    if re.match(r"\d\d?-\d\d?-\d\d?(?!\d)", cell):
        raise ValueError("the year needs four digits")

    def format_iso_date(match: re.Match[str]) -> str:
        day, month = (match[1], match[3]) if date_order is DateOrder.DAY_FIRST else (match[3], match[1])
        if int(month) > 12:
            raise ValueError(f"the table's dates are {date_order}, and there is no month {month}")
        year = match[4] if len(match[4]) == 4 else datetime.strptime(match[4], "%y").year
        return f"{year}-{month:0>2}-{day:0>2}"

    text = _YEAR_LAST_PATTERN.sub(format_iso_date, cell)
    if re.search(r"[ T]\d\d?[.,]\d+(?:$|[.Z+-])", text):
        raise ValueError("a colon must separate hours from minutes")
    try:
        return datetime.fromisoformat(text)
    except ValueError:
        return _parse_free_form(text)


def _remove_zone_name(match: re.Match[str]) -> str:
    """After a name, dateutil inverts an offset by the POSIX rule, or ignores it."""
    name, sign, offset = match.groups()
    if _PARSER_WORDS.month(name) or _PARSER_WORDS.weekday(name) is not None or _PARSER_WORDS.ampm(name) is not None:
        return match[0]
    if name.upper() not in ("UTC", "GMT", "Z") and not re.fullmatch(r"\d\d:?\d\d", offset):
        raise ValueError(f"the sign of the offset in {match[0]} is ambiguous")
    return sign + offset


def _parse_free_form(text: str) -> datetime:
    text = _NAMED_OFFSET_PATTERN.sub(_remove_zone_name, text)
    # dateutil takes missing fields from `default`, so two different defaults reveal an incomplete date.
    try:
        first, second = (
            parser.parse(text, default=default, tzinfos=_resolve_time_zone)
            for default in (datetime(2000, 1, 1), datetime(2004, 3, 15))
        )
    except parser.ParserError:
        raise ValueError("the format is unknown or a field is out of range") from None
    if first != second:
        raise ValueError("the year, month or day is missing")
    return first


def _resolve_time_zone(name: str | None, offset_seconds: int | None) -> tzinfo | None:
    if offset_seconds is not None:
        return timezone(timedelta(seconds=offset_seconds))
    if name is not None:
        raise ValueError(f"the time zone abbreviation {name} is ambiguous")
    return None
