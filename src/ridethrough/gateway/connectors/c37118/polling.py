"""Reads many sockets into one buffer, and finds the ordinary data frames in it.

A read costs the same for one frame as for five, so sockets are polled at intervals instead of being watched by the
event loop. Whatever is not an ordinary data frame is left to the device's `PmuSession`.
"""

from binascii import crc_hqx
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ridethrough.gateway.config import MEBIBYTE
from ridethrough.gateway.connectors.c37118.frames import CHECKSUM_SEED, SYNC_BYTE, Configuration
from ridethrough.gateway.connectors.c37118.measurements import read_uint16
from ridethrough.gateway.connectors.c37118.session import CONFIGURATION_CHANGE_BIT
from ridethrough.gateway.formats.name_table import ByteArray
from ridethrough.gateway.native import load_word, receive_bytes
from ridethrough.model.arrays import BoolArray, IntArray
from ridethrough.solver.jit import compile_inline, compile_kernel

CLOSED = -1
_MAX_BYTES_PER_SOCKET = MEBIBYTE // 2  # in one poll; it allows 400 frames of the maximum size a second
_MAX_SESSION_BYTES = 2**16  # in one poll, because a session costs far more per frame
_BUFFER_BYTES = 3 * MEBIBYTE // 2
_MIN_FRAME_BYTES = 16
_MIN_FOLDED_BYTES = 1024
_MAX_DATAGRAM_BYTES = 2**16
# In one call. These bound the time for which sessions block the event loop: a concentrator's configuration takes 20 ms.
_MAX_REMAINDER_COUNT, _MAX_UNSTEADY_BYTES = 256, 2**15
# Row `n` has the checksum of each byte followed by `n` zero bytes. A checksum is the XOR of those of its bytes.
_CHECKSUM_TABLES = np.array(
    [[crc_hqx(bytes([byte]) + bytes(zero_count), 0) for byte in range(256)] for zero_count in range(8)], np.uint16
)

_SOCKET_DTYPE = np.dtype(  # by device
    [(name, "i4") for name in ("descriptor", "is_datagram", "id_code", "frame_size", "status_start", "status_end")]
)


class SocketPoller:
    def __init__(self, socket_count: int) -> None:
        self.sockets: NDArray[Any] = np.zeros(0, _SOCKET_DTYPE)
        self.is_steady: BoolArray = np.zeros(0, np.bool_)  # by device: whether its data frames can skip its session
        self.buffer = np.empty(_BUFFER_BYTES, np.uint8)
        self._status_offsets = np.zeros(0, np.uint32)  # of each station's STAT; each device has a range
        self._status_ranges: dict[int, tuple[int, int]] = {}  # the start and the capacity of each device's
        self._status_count = 0
        self._quotient = np.empty(2**16 // 8 + 16, np.int64)  # for `_fold_words`
        self._frames = np.empty((_BUFFER_BYTES // _MIN_FRAME_BYTES, 2), np.int64)
        self._remainders = np.empty((_MAX_REMAINDER_COUNT, 3), np.int64)
        self.reserve_sockets(socket_count)

    def reserve_sockets(self, count: int) -> None:
        added = np.zeros(count - len(self.sockets), _SOCKET_DTYPE)
        added["descriptor"] = CLOSED
        self.sockets, self.is_steady = np.append(self.sockets, added), np.pad(self.is_steady, (0, len(added)))
        self._columns = self.sockets.view(np.int32).reshape(count, _SOCKET_DTYPE.itemsize // 4)  # faster to assign to

    def open_socket(self, device: int, descriptor: int, id_code: int, is_datagram: bool) -> None:
        self._columns[device, :3] = descriptor, is_datagram, id_code

    def close_socket(self, device: int) -> None:
        self._columns[device, 0], self.is_steady[device] = CLOSED, False

    def configure_socket(self, device: int, configuration: Configuration) -> None:
        count, (start, capacity) = len(configuration.stations), self._status_ranges.get(device, (0, 0))
        if count > capacity:
            start, self._status_count = self._status_count, self._status_count + count
            self._status_ranges[device] = start, count
            if self._status_count > len(self._status_offsets):
                self._status_offsets = np.pad(self._status_offsets, (0, self._status_count))
        self._status_offsets[start : start + count] = [station.status_offset for station in configuration.stations]
        self._columns[device, 3:] = configuration.data_frame_size, start, start + count

    def poll_sockets(self, indices: IntArray) -> tuple[int, IntArray, IntArray]:
        """Read a prefix of the sockets `indices` into `buffer`. The results are valid until the next call.

        Return the length of that prefix; the device and offset of each verified data frame; and the socket, start and
        end of each remainder. An empty remainder means that the peer has closed the connection.
        """
        tables = self.sockets, self.is_steady, self._status_offsets, self._quotient
        count, frame_count, remainder_count = _poll_sockets(
            indices, *tables, self.buffer, self._frames, self._remainders
        )
        return count, self._frames[:frame_count], self._remainders[:remainder_count]

    def find_frames(self, device: int, start: int, end: int) -> int:
        """Return the end of the ordinary data frames with which `buffer[start:end]` begins."""
        tables = self.sockets, self._status_offsets, self._quotient
        return _find_frames(self.buffer, start, end, device, *tables, self._frames, 0)[1]


@compile_inline
def _fold_words(data: ByteArray, start: int, word_count: int, quotient: IntArray) -> int:
    """Return the checksum of `word_count` 8-byte words, with table look-ups for only the last 16.

    The polynomial P(x) = x^16 + x^12 + x^5 + 1 divides P(x)^64 = P(x^64), and dividing by that XORs whole words.
    """
    for index in range(16):
        quotient[index] = quotient[word_count + index] = 0
    quotient[0] = CHECKSUM_SEED
    checksum = 0
    for index in range(word_count):
        word = load_word(data, start + 8 * index)
        word ^= quotient[np.uint64(index)] ^ quotient[np.uint64(index + 5)] ^ quotient[np.uint64(index + 12)]
        if index + 16 < word_count:
            quotient[np.uint64(index + 16)] = word
        else:
            for shift in range(0, 64, 8):
                checksum = _CHECKSUM_TABLES[0, (checksum >> 8 ^ word >> shift) & 255] ^ (checksum & 255) << 8
    return checksum


@compile_inline
def _compute_checksum(data: ByteArray, start: int, end: int, quotient: IntArray) -> int:
    """Take eight bytes in each step, of which only the first two depend on the previous step."""
    checksum = CHECKSUM_SEED
    if end - start >= _MIN_FOLDED_BYTES:
        checksum, start = _fold_words(data, start, (end - start) // 8, quotient), end - (end - start) % 8
    while start + 8 <= end:
        word, checksum = checksum ^ read_uint16(data, start), 0
        for index in range(2, 8):
            checksum ^= _CHECKSUM_TABLES[7 - index, data[np.uint64(start + index)]]
        checksum ^= _CHECKSUM_TABLES[7, np.uint64(word >> 8)] ^ _CHECKSUM_TABLES[6, word & 255]
        start += 8
    for position in range(start, end):
        checksum = _CHECKSUM_TABLES[0, np.uint64(checksum >> 8 ^ data[np.uint64(position)])] ^ (checksum & 255) << 8
    return checksum


@compile_inline
def _is_ordinary_frame(
    data: ByteArray, offset: int, device: Any, status_offsets: NDArray[Any], quotient: IntArray
) -> bool:
    size = device["frame_size"]
    if read_uint16(data, offset) >> 4 != SYNC_BYTE << 4 or read_uint16(data, offset + 2) != size:
        return False
    high_bits = 0
    for index in range(device["status_start"], device["status_end"]):
        high_bits |= data[np.uint64(offset + status_offsets[np.uint64(index)])]
    return bool(
        not high_bits << 8 & CONFIGURATION_CHANGE_BIT
        and _compute_checksum(data, offset, offset + size, quotient) == 0
        and read_uint16(data, offset + 4) == device["id_code"]
    )


@compile_kernel
def _find_frames(
    buffer: ByteArray,
    start: int,
    end: int,
    index: int,
    sockets: NDArray[Any],
    status_offsets: NDArray[Any],
    quotient: IntArray,
    frames: IntArray,
    frame_count: int,
) -> tuple[int, int]:
    size = sockets[index]["frame_size"]
    while start < start + size <= end and _is_ordinary_frame(buffer, start, sockets[index], status_offsets, quotient):
        frames[frame_count, 0], frames[frame_count, 1] = index, start
        frame_count, start = frame_count + 1, start + size
    return frame_count, start


@compile_kernel
def _poll_sockets(
    indices: IntArray,
    sockets: NDArray[Any],
    is_steady: BoolArray,
    status_offsets: NDArray[Any],
    quotient: IntArray,
    buffer: ByteArray,
    frames: IntArray,
    remainders: IntArray,
) -> tuple[int, int, int]:
    count = frame_count = remainder_count = end = unsteady_bytes = 0
    while count < len(indices) and end + _MAX_BYTES_PER_SOCKET <= len(buffer) and remainder_count < len(remainders):
        index, start = indices[count], end
        entry, count = sockets[index], count + 1
        if entry["descriptor"] == CLOSED:
            continue
        limit = _MAX_BYTES_PER_SOCKET
        if not is_steady[index]:
            limit = min(limit, _MAX_SESSION_BYTES + 256 * entry["frame_size"])
        size = receive_bytes(entry["descriptor"], buffer, end, limit)
        end += max(size, 0)
        while entry["is_datagram"] and size >= 0:  # a read returns one datagram, which may be empty
            has_room = size > 0 and end + _MAX_DATAGRAM_BYTES <= start + _MAX_BYTES_PER_SOCKET and end < start + limit
            size = receive_bytes(entry["descriptor"], buffer, end, _MAX_DATAGRAM_BYTES) if has_room else -1
            end += max(size, 0)
        if is_steady[index]:
            frame_count, start = _find_frames(
                buffer, start, end, index, sockets, status_offsets, quotient, frames, frame_count
            )
        if start < end or size == 0:
            remainders[remainder_count, 0] = index
            remainders[remainder_count, 1], remainders[remainder_count, 2] = start, end
            remainder_count += 1
            if not is_steady[index]:  # mapping costs by station, and a backlog of frames adds little to that
                unsteady_bytes += entry["frame_size"] or end - start
            if unsteady_bytes >= _MAX_UNSTEADY_BYTES:
                break
    return count, frame_count, remainder_count
