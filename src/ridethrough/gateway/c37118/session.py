"""The client side of one connection to a PMU or a phasor data concentrator. Performs no I/O and reads no clock."""

from collections import Counter
from typing import NamedTuple

from ridethrough.gateway.c37118.frames import (
    Command,
    Configuration,
    FragmentJoiner,
    FrameError,
    FrameSplitter,
    FrameType,
    decode_configuration,
    get_frame_type,
    has_valid_checksum,
)

CONFIGURATION_CHANGE_BIT = 0x0400
_MAX_HELD_FRAMES = 256


class SessionOutput(NamedTuple):
    commands: list[Command]  # to send to the device
    frames: list[tuple[bytes, Configuration]]  # verified data frames, each with the configuration that describes it
    dropped: Counter[str]  # frames, by reason


class PmuSession:
    """Pairs each data frame with its configuration. The caller drains `output` after each call.

    A configuration can change without a change of frame size, for example in a scale factor. The 2005 edition
    signals that by setting STAT bit 10, and the 2011 edition by clearing it. So the frames after either transition are
    held, and belong to the next configuration that the device sends. A further change while the bit is set has no
    signal. So those frames are held too, and used only if the configurations before and after them are equal.
    """

    def __init__(self, id_code: int, configuration_frame: int = 2) -> None:
        self._request = Command.SEND_CONFIGURATION_2 if configuration_frame == 2 else Command.SEND_CONFIGURATION_3
        self.output = SessionOutput([self._request], [], Counter())
        self.configuration: Configuration | None = None
        self._id_code = id_code.to_bytes(2)
        self._splitter = FrameSplitter()
        self._joiner = FragmentJoiner()
        self._is_requested = True
        self._is_changed = True  # the held frames belong to the next configuration
        self._held_frames: list[bytes] = []
        self._change_mask = 0  # STAT bit 10 of every station, for a frame that is read as one integer
        self._change_bits = 0

    @property
    def is_steady(self) -> bool:
        """Whether the caller may itself decode the next data frames that have the configured size and no bit 10."""
        return not (self._is_changed or self._change_bits or self._splitter.remainder)

    @property
    def missing_byte_count(self) -> int:
        """The bytes that complete a partly received frame, or 0 if its size is not known."""
        remainder = self._splitter.remainder
        return int.from_bytes(remainder[2:4]) - len(remainder) if len(remainder) >= 4 else 0

    def receive_data(self, data: bytes, is_datagrams: bool = False) -> None:
        """Raise FrameError if the connection must be closed. `output` then has the frames before the error."""
        for frame in (FrameSplitter() if is_datagrams else self._splitter).split_frames(data):
            if not has_valid_checksum(frame):
                self.output.dropped["checksum"] += 1
            elif frame[4:6] != self._id_code:
                received, expected = int.from_bytes(frame[4:6]), int.from_bytes(self._id_code)
                raise FrameError(f"the device has IDCODE {received}, but id_code is {expected}")
            elif (frame_type := get_frame_type(frame)) == FrameType.DATA:
                self._handle_data_frame(frame)
            elif frame_type == FrameType.CONFIGURATION_2 and self._request == Command.SEND_CONFIGURATION_2:
                self._handle_configuration(decode_configuration(frame))
            elif frame_type == FrameType.CONFIGURATION_3 and self._request == Command.SEND_CONFIGURATION_3:
                self._handle_configuration(self._joiner.add_frame(frame))

    def _handle_configuration(self, configuration: Configuration | None) -> None:
        if configuration is None:
            return
        if self.configuration is None:
            self.output.commands.append(Command.START_DATA)
        self._change_mask = sum(
            CONFIGURATION_CHANGE_BIT << 8 * (configuration.data_frame_size - station.status_offset - 2)
            for station in configuration.stations
        )
        if self._held_frames:
            self._change_bits = int.from_bytes(self._held_frames[-1]) & self._change_mask
        self._release_frames(configuration if self._is_changed or configuration == self.configuration else None)
        self.configuration, self._is_changed, self._is_requested = configuration, False, False

    def _release_frames(self, configuration: Configuration | None) -> None:
        for frame in self._held_frames:
            if configuration is not None and len(frame) == configuration.data_frame_size:
                self.output.frames.append((frame, configuration))
            else:
                self.output.dropped["configuration"] += 1
        self._held_frames.clear()

    def _handle_data_frame(self, frame: bytes) -> None:
        if self.configuration is not None and not self._is_changed:
            change_bits = int.from_bytes(frame) & self._change_mask
            has_size = len(frame) == self.configuration.data_frame_size
            if not has_size or change_bits != self._change_bits:
                # A change sets the bit for a minute, so the frames just before it clears had none.
                self._release_frames(self.configuration if has_size and not change_bits else None)
                self._is_changed = True
            elif not change_bits:
                self.output.frames.append((frame, self.configuration))
                return
        if not self._is_requested:
            self._is_requested = True
            self.output.commands.append(self._request)
        if len(self._held_frames) < _MAX_HELD_FRAMES:
            self._held_frames.append(frame)
        else:
            self.output.dropped["configuration"] += 1
