"""Kernels that convert the text of a timestamp to Unix nanoseconds. Each returns INVALID for any unusual form."""

import numpy as np

from ridethrough.gateway.formats.name_table import ByteArray
from ridethrough.solver.jit import compile_inline

INVALID = -1
MAX_TIME_NS = 9 * 10**18  # leaves space below 2**63 for a fraction
_ZERO, _DOT, _COMMA, _COLON, _MINUS, _PLUS, _SPACE, _T, _Z = b"0.,:-+ TZ"
_FRACTION_SCALES = 10**8 // 10 ** np.arange(10)  # of each digit; 0 from the tenth on
_DAYS_BEFORE_1970 = 719_468  # from 1 March of the year 0


@compile_inline
def _get_digit(data: ByteArray, position: int) -> int:
    """The sum of a few results is negative if one byte is no digit."""
    digit = int(data[np.uint64(position)]) - _ZERO
    return digit if 0 <= digit <= 9 else -(10**6)


@compile_inline
def _parse_pair(data: ByteArray, position: int) -> int:
    return 10 * _get_digit(data, position) + _get_digit(data, position + 1)


@compile_inline
def _parse_fraction(data: ByteArray, position: int, end: int) -> tuple[int, int]:
    """Return, in billionths, the digits after the separator at `position`, and their end, or else `position`."""
    fraction, next_position = 0, position + 1
    while next_position < end and _get_digit(data, next_position) >= 0:
        scale = _FRACTION_SCALES[np.uint64(min(next_position - position - 1, len(_FRACTION_SCALES) - 1))]
        fraction, next_position = fraction + scale * _get_digit(data, next_position), next_position + 1
    return fraction, next_position if next_position > position + 1 else position


@compile_inline
def parse_decimal_time(data: ByteArray, start: int, end: int, unit_ns: int) -> int:
    count, fraction, position = 0, 0, start
    while position < min(end, start + 19) and _get_digit(data, position) >= 0 and count < MAX_TIME_NS // 10:
        count, position = 10 * count + _get_digit(data, position), position + 1
    if start < position < end and data[position] == _DOT:
        fraction, position = _parse_fraction(data, position, end)
    is_valid = start < position == end and count <= MAX_TIME_NS // unit_ns
    return count * unit_ns + fraction * unit_ns // 10**9 if is_valid else INVALID


@compile_inline
def _count_days(year: int, month: int) -> int:
    """Return the days from 1970 to the start of `month`, which may be 13. A year that starts in March ends unevenly."""
    year, month = (year - 1, month + 9) if month < 3 else (year, month - 3)
    return 365 * year + year // 4 - year // 100 + year // 400 + (153 * month + 2) // 5 - _DAYS_BEFORE_1970


@compile_inline
def _parse_offset_minutes(data: ByteArray, start: int, end: int) -> int:
    """Parse Z, +hh, +hhmm or +hh:mm. The result is below -1440 for anything else."""
    size, sign = end - start, data[np.uint64(start)]
    if size == 1 and sign == _Z:
        return 0
    if sign in (_PLUS, _MINUS) and (size in (3, 5) or (size == 6 and data[start + 3] == _COLON)):
        hours, minutes = _parse_pair(data, start + 1), _parse_pair(data, end - 2) if size > 3 else 0
        if 0 <= hours < 24 and 0 <= minutes < 60:
            return (60 * hours + minutes) * (1 if sign == _PLUS else -1)
    return -(10**6)


@compile_inline
def parse_iso_time(data: ByteArray, start: int, end: int) -> int:
    """Parse YYYY-MM-DDThh:mm:ss with an optional fraction and a UTC offset."""
    if end - start < len("2027-01-15T08:00:00Z") or data[start + 10] not in (_T, _SPACE):
        return INVALID
    if (
        data[start + 4] != _MINUS
        or data[start + 7] != _MINUS
        or data[start + 13] != _COLON
        or data[start + 16] != _COLON
    ):
        return INVALID
    year = 100 * _parse_pair(data, start) + _parse_pair(data, start + 2)
    month, day, hour = _parse_pair(data, start + 5), _parse_pair(data, start + 8), _parse_pair(data, start + 11)
    minute, second, fraction, position = _parse_pair(data, start + 14), _parse_pair(data, start + 17), 0, start + 19
    if data[position] in (_DOT, _COMMA):
        fraction, position = _parse_fraction(data, position, end)
    offset_minutes = _parse_offset_minutes(data, position, end)
    if not (1970 < year < 2250 and 1 <= month <= 12 and 0 <= hour < 24 and 0 <= minute < 60 and 0 <= second < 60):
        return INVALID
    days = _count_days(year, month) + day - 1
    if offset_minutes < -1440 or day < 1 or (day > 28 and days >= _count_days(year, month + 1)):
        return INVALID
    return (((days * 24 + hour) * 60 + minute - offset_minutes) * 60 + second) * 10**9 + fraction
