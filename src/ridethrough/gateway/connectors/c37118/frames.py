"""IEEE C37.118.2 framing, commands, and CFG-2 and CFG-3 frames. Performs no I/O.

Upper-case names in comments are the standard's field names. All fields are big-endian.
"""

import struct
from binascii import crc_hqx
from collections.abc import Iterator
from dataclasses import dataclass, field
from enum import IntEnum
from typing import Any, NamedTuple

from ridethrough.model.encoding import compute_digest

HEADER = struct.Struct(">BBHHII")  # SYNC (two bytes), FRAMESIZE, IDCODE, SOC, FRACSEC
CHECKSUM_SIZE = 2
SYNC_BYTE = 0xAA
CHECKSUM_SEED = 0xFFFF
_NAME_SIZE = 16
_ID_CODE_OFFSET, _PREFIX_SIZE = 4, 6  # SYNC, FRAMESIZE and IDCODE
_MAX_INVALID_BYTES = 2**20
_MAX_FRAME_SIZE = _LAST_FRAGMENT = 0xFFFF
MAX_CONFIGURATION_BYTES = 2**23


class FrameError(Exception):
    """The device sent bytes after which the stream cannot be decoded."""


class FrameType(IntEnum):
    DATA = 0
    CONFIGURATION_2 = 3
    COMMAND = 4
    CONFIGURATION_3 = 5


class Command(IntEnum):
    STOP_DATA = 1
    START_DATA = 2
    SEND_CONFIGURATION_2 = 5
    SEND_CONFIGURATION_3 = 6


class Station(NamedTuple):
    """The layout of one PMU's block. Offsets are from the start of the data frame."""

    name: str
    id_code: int
    is_polar: bool
    phasor_field_size: int  # of one component: 2 for an integer, 4 for a float
    frequency_field_size: int
    analog_field_size: int
    phasor_names: tuple[str, ...]
    phasor_scales: tuple[float, ...]  # volts or amperes per transmitted unit
    angle_offsets: tuple[float, ...]  # radians to subtract; empty in CFG-2
    analog_names: tuple[str, ...]
    analog_factors: tuple[float, ...]  # each one's scale and bias; empty in CFG-2, whose ANUNIT is user-defined
    nominal_frequency: float
    status_offset: int
    frequency_offset: int

    def get_phasor_offset(self, index: int) -> int:
        return self.status_offset + 2 + 2 * index * self.phasor_field_size

    def get_analog_offset(self, index: int) -> int:
        return self.frequency_offset + 2 * self.frequency_field_size + index * self.analog_field_size


@dataclass(frozen=True, slots=True)
class _Digest:
    """Of a frame's body. Configurations that differ only in unused fields, such as CFGCNT, are equal."""

    value: bytes = field(default=b"", compare=False)


class Configuration(NamedTuple):
    time_base: int
    stations: list[Station]
    data_frame_size: int
    data_rate: int  # frames per second, or if negative, seconds per frame
    digest: _Digest = _Digest()
    frame_type: FrameType = FrameType.CONFIGURATION_2


def get_frame_type(frame: bytes) -> int:
    return frame[1] >> 4


def encode_frame(frame_type: FrameType, id_code: int, seconds: int, fraction: int, body: bytes) -> bytes:
    size = HEADER.size + len(body) + CHECKSUM_SIZE
    # Version 1: these frames are unchanged since the 2005 edition, so devices of both editions accept them.
    frame = HEADER.pack(SYNC_BYTE, frame_type << 4 | 1, size, id_code, seconds, fraction) + body
    return frame + crc_hqx(frame, CHECKSUM_SEED).to_bytes(CHECKSUM_SIZE)


def encode_command(command: Command, id_code: int, wall_time: float) -> bytes:
    return encode_frame(FrameType.COMMAND, id_code, int(wall_time), 0, command.to_bytes(2))


class FrameSplitter:
    """Splits a byte stream into verified frames. It buffers less than one frame, which is under 64 KiB.

    A serial line can start within a frame and lose bytes. So after an invalid frame, the splitter searches for the next
    header with the stream's IDCODE.
    """

    def __init__(self, id_code: int) -> None:
        self.remainder = b""
        self._id_code = id_code.to_bytes(2)
        self._invalid_byte_count = 0  # skipped or checked in vain since the latest valid frame

    def split_frames(self, data: bytes) -> Iterator[bytes | None]:
        """Yield None for each run of invalid bytes. Raise FrameError if one is too long."""
        data, start = self.remainder + data, 0
        while len(data) - start >= _PREFIX_SIZE:
            size = data[start + 2] << 8 | data[start + 3]
            has_header = data[start] == SYNC_BYTE and size >= HEADER.size + CHECKSUM_SIZE
            is_complete = start + size <= len(data)
            if has_header and is_complete and crc_hqx(frame := data[start : start + size], CHECKSUM_SEED) == 0:
                self._invalid_byte_count, start = 0, start + size
                yield frame
                continue
            if has_header and not is_complete and data.startswith(self._id_code, start + _ID_CODE_OFFSET):
                break
            next_start = self._find_header(data, start + 1)
            if (
                has_header and not is_complete and next_start > len(data) - _PREFIX_SIZE
            ):  # another device's frame, which the caller reports
                break
            if not self._invalid_byte_count:
                yield None
            self._invalid_byte_count += max(next_start - start, size if has_header and is_complete else 0)
            if self._invalid_byte_count > _MAX_INVALID_BYTES:
                raise FrameError(f"no frame has a valid checksum; the stream has {data[start : start + 8].hex()}")
            start = next_start
        self.remainder = data[start:]

    def _find_header(self, data: bytes, start: int) -> int:
        """Return the next SYNC that has the stream's IDCODE, or else the first position that has no whole prefix."""
        while (position := data.find(self._id_code, start + _ID_CODE_OFFSET) - _ID_CODE_OFFSET) >= 0:
            if data[position] == SYNC_BYTE:
                return position
            start = position + 1
        return len(data) - _PREFIX_SIZE + 1


class FragmentAssembler:
    """Joins the frames of a CFG-3. CONT_IDX is 0 in an only frame; otherwise it counts from 1, and ends with 65535."""

    def __init__(self) -> None:
        self._body = bytearray()
        self._next_index = 0  # 0 outside a sequence

    def add_frame(self, frame: bytes) -> bytes | None:
        """Return the body that `frame` completes. A sequence that lacks a frame is discarded."""
        index = int.from_bytes(frame[HEADER.size : HEADER.size + 2])
        if index <= 1:
            self._body, self._next_index = bytearray(), 1
        elif not self._next_index or index not in (self._next_index, _LAST_FRAGMENT):
            self._body, self._next_index = bytearray(), 0
            return None
        self._body += frame[HEADER.size + 2 : -CHECKSUM_SIZE]
        self._next_index += 1
        if len(self._body) > MAX_CONFIGURATION_BYTES:
            raise FrameError(f"a CFG-3 body exceeds the limit of {MAX_CONFIGURATION_BYTES} bytes")
        if index not in (0, _LAST_FRAGMENT):
            return None
        body, self._body, self._next_index = bytes(self._body), bytearray(), 0
        return body


def decode_configuration(frame: bytes, known: Configuration | None = None) -> Configuration:
    """Decode a CFG-2 frame whose checksum is valid."""
    return decode_configuration_body(bytes(frame[HEADER.size : -CHECKSUM_SIZE]), FrameType.CONFIGURATION_2, known)


def decode_configuration_body(body: bytes, frame_type: FrameType, known: Configuration | None) -> Configuration:
    """`body` starts with TIME_BASE. A concentrator's takes milliseconds, unless it repeats `known`."""
    digest = compute_digest(body)
    if known is not None and known.digest.value == digest:
        return known
    reader = _ConfigurationReader(body, frame_type is FrameType.CONFIGURATION_3)
    return reader.read_configuration()._replace(digest=_Digest(digest), frame_type=frame_type)


class _ConfigurationReader:
    def __init__(self, body: bytes, is_extended: bool) -> None:
        """`is_extended` selects CFG-3."""
        self._body, self._is_extended = body, is_extended
        self._offset = 0
        self._data_offset = HEADER.size  # of the next station, in a data frame

    def read_configuration(self) -> Configuration:
        label = f"a CFG-{3 if self._is_extended else 2} body of {len(self._body)} bytes"
        try:
            time_base, station_count = self._read_fields("IH")
            stations = [self._read_station() for _ in range(station_count)]
            [data_rate] = self._read_fields("h")
        except struct.error:
            raise FrameError(f"{label} is shorter than the channels that it declares") from None
        if self._offset != len(self._body):
            raise FrameError(f"{label} is longer than the {self._offset} bytes that its stations need")
        if not time_base & 0xFFFFFF:
            raise FrameError(f"{label} has TIME_BASE 0")
        return Configuration(time_base & 0xFFFFFF, stations, self._data_offset + CHECKSUM_SIZE, data_rate)

    def _read_fields(self, formats: str) -> tuple[Any, ...]:
        fields = struct.unpack_from(f">{formats}", self._body, self._offset)
        self._offset += struct.calcsize(f">{formats}")
        return fields

    def _read_name(self) -> str:
        size = self._read_fields("B")[0] if self._is_extended else _NAME_SIZE
        name: bytes = self._read_fields(f"{size}s")[0]
        return name.partition(b"\0")[0].decode(errors="replace").strip()

    def _read_station(self) -> Station:
        name = self._read_name()
        header = self._read_fields("H16x4H" if self._is_extended else "5H")  # IDCODE, FORMAT, PHNMR, ANNMR, DGNMR
        id_code, formats, phasor_count, analog_count, digital_count = header
        phasor_field_size, analog_field_size, frequency_field_size = (4 if formats & bit else 2 for bit in (2, 4, 8))
        end_offset = (
            self._data_offset + 2 + 2 * (phasor_count * phasor_field_size + frequency_field_size + digital_count)
        )
        if (end_offset := end_offset + analog_count * analog_field_size) + CHECKSUM_SIZE > _MAX_FRAME_SIZE:
            raise FrameError(f"a configuration declares data frames of over {_MAX_FRAME_SIZE} bytes")
        names = tuple([self._read_name() for _ in range(phasor_count + analog_count + 16 * digital_count)])
        if self._is_extended:
            factors = self._read_fields(f"{3 * phasor_count}f")  # PHSCALE: flags, the scale and the angle offset
            phasor_scales, angle_offsets = factors[1::3], factors[2::3]
            # ANSCALE; then DIGUNIT, the location, SVC_CLASS, WINDOW and GRP_DLY
            analog_factors = self._read_fields(f"{2 * analog_count}f{4 * digital_count + 21}x")
        else:
            units = self._read_fields(f"{phasor_count}I{4 * (analog_count + digital_count)}x")
            phasor_scales = tuple([(unit & 0xFFFFFF) * 1e-5 if phasor_field_size == 2 else 1.0 for unit in units])
            angle_offsets = analog_factors = ()
        frequency_code, _ = self._read_fields("HH")  # FNOM, CFGCNT
        station = Station(
            name=name,
            id_code=id_code,
            is_polar=bool(formats & 1),
            phasor_field_size=phasor_field_size,
            frequency_field_size=frequency_field_size,
            analog_field_size=analog_field_size,
            phasor_names=names[:phasor_count],
            phasor_scales=phasor_scales,
            angle_offsets=angle_offsets,
            analog_factors=analog_factors,
            analog_names=names[phasor_count : phasor_count + analog_count],
            nominal_frequency=50.0 if frequency_code & 1 else 60.0,
            status_offset=self._data_offset,
            frequency_offset=self._data_offset + 2 + 2 * phasor_count * phasor_field_size,
        )
        self._data_offset = end_offset
        return station
