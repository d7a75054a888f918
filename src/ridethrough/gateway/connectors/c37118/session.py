"""The client side of one connection to a PMU or a phasor data concentrator. Performs no I/O and reads no clock."""

from collections import defaultdict
from typing import NamedTuple

from ridethrough.gateway.connectors.c37118.frames import (
    Command,
    Configuration,
    FragmentAssembler,
    FrameError,
    FrameSplitter,
    FrameType,
    decode_configuration,
    decode_configuration_body,
    get_frame_type,
)
from ridethrough.model.connectors import ConfigurationChoice

CONFIGURATION_CHANGE_BIT = 0x0400
_MAX_HELD_FRAMES = 256
_REQUESTS = {
    FrameType.CONFIGURATION_2: Command.SEND_CONFIGURATION_2,
    FrameType.CONFIGURATION_3: Command.SEND_CONFIGURATION_3,
}
_FRAME_TYPES = {"auto": tuple(_REQUESTS), "cfg2": (FrameType.CONFIGURATION_2,), "cfg3": (FrameType.CONFIGURATION_3,)}
_MAX_REPEAT_COUNT = 1  # of the first request, before the other type of configuration is requested too


class SessionOutput(NamedTuple):
    commands: list[Command]  # to send to the device
    frames: list[tuple[bytes, Configuration]]  # a verified data frame, or a run of them, and its configuration
    dropped: defaultdict[str, int]  # frames, by reason


class PmuSession:
    """Pairs each data frame with its configuration. The caller drains `output` after each call.

    A configuration can change without a change of frame size, for example in a scale factor. The 2005 edition
    signals that by setting STAT bit 10, and the 2011 edition by clearing it. So the frames after either transition are
    held, and belong to the next configuration that the device sends. A further change while the bit is set has no
    signal, nor has one before a connection's first data frame. So those frames are held too, and used only if the
    configurations before and after them are equal.

    CFG-2 and CFG-3 of one device can differ in names and scales, so a connection uses only the type that answers first.
    """

    def __init__(
        self, id_code: int, previous: Configuration | None = None, choice: ConfigurationChoice = "auto"
    ) -> None:
        """`previous` is that of the device's last connection. Its type is requested first, and it saves decoding."""
        self._permitted_types = _FRAME_TYPES[choice]
        is_permitted = previous is not None and previous.frame_type in self._permitted_types
        self._frame_types = (previous.frame_type,) if previous and is_permitted else self._permitted_types[:1]
        self._repeat_count = 0
        self._assembler = FragmentAssembler()
        self._previous = previous
        self.output = SessionOutput([_REQUESTS[self._frame_types[0]]], [], defaultdict(int))
        self.configuration: Configuration | None = None
        self._id_code = id_code.to_bytes(2)
        self._splitter = FrameSplitter(id_code)
        self._is_requested = True
        self._is_changed = True  # the held frames belong to the next configuration
        self._held_frames: list[bytes] = []
        self._held_run = b""  # instead of `_held_frames`, for as long as all have come from `receive_verified_frames`
        self._change_mask = 0  # STAT bit 10 of every station, for a frame that is read as one integer
        self._change_bits = 0  # a station without valid data keeps a set bit, because a concentrator fills its STAT
        self._has_streamed = False  # a data frame has been released
        self._is_confirmed = False  # a configuration has followed a data frame
        self._backlog_count = 0  # further held frames that had arrived when the confirmation was requested
        self._needs_gap = False  # released frames may have had another configuration
        # The count of the held frames before a transition that the pending reply may predate.
        self._transition_index: int | None = None

    @property
    def is_steady(self) -> bool:
        """Whether the caller may itself decode the next data frames that have the configured size and no bit 10."""
        is_pending = self._held_frames or self._change_bits or self._needs_gap
        return self._has_streamed and not (is_pending or self._splitter.remainder)

    @property
    def accepts_verified_frames(self) -> bool:
        """Whether the caller may pass the next frames to `receive_verified_frames`, if they qualify."""
        is_pending = self._is_changed or self._change_bits or self._needs_gap or self._transition_index is not None
        return not (is_pending or self._splitter.remainder or self._held_frames)

    @property
    def missing_byte_count(self) -> int:
        """The bytes that complete a partly received frame, or 0 if its size is not known."""
        remainder = self._splitter.remainder
        return int.from_bytes(remainder[2:4]) - len(remainder) if len(remainder) >= 4 else 0

    def receive_data(self, data: bytes) -> None:
        """Raise FrameError if the connection must be closed. `output` then has the frames before the error."""
        for frame in self._splitter.split_frames(data):
            if frame is None:
                self.output.dropped["checksum"] += 1
            elif frame[4:6] != self._id_code:
                received, expected = int.from_bytes(frame[4:6]), int.from_bytes(self._id_code)
                raise FrameError(f"the device has IDCODE {received}, but id_code is {expected}")
            elif (frame_type := get_frame_type(frame)) == FrameType.DATA:
                self._handle_data_frame(frame)
            elif frame_type in self._frame_types and (configuration := self._decode_configuration(frame)):
                self._frame_types = (configuration.frame_type,)
                self._handle_configuration(configuration)

    def _decode_configuration(self, frame: bytes) -> Configuration | None:
        known = self.configuration or self._previous
        if get_frame_type(frame) == FrameType.CONFIGURATION_2:
            return decode_configuration(frame, known)
        body = self._assembler.add_frame(frame)
        return None if body is None else decode_configuration_body(body, FrameType.CONFIGURATION_3, known)

    def receive_verified_frames(self, data: bytes) -> None:
        """Like `receive_data`, but for data frames with a valid checksum, the configured size and no bit 10."""
        assert self.configuration is not None
        size = self.configuration.data_frame_size
        if not (self._has_streamed or self._held_run):
            self._backlog_count = len(data) // size - 1
            self._request_configuration()
        self._held_run += data
        if len(self._held_run) > self._get_max_held_count() * size:
            self._end_run(is_confirmed=True)

    def repeat_request(self) -> None:
        """Ask again for data, and for an outstanding configuration, whose reply may have had a wrong checksum.

        A device behind a serial line keeps streaming across connections, and may answer only while it is stopped.
        """
        if self.configuration is not None:
            self.output.commands.append(Command.START_DATA)
        elif self._held_frames:
            self.output.commands.append(Command.STOP_DATA)
        self._repeat_count += 1
        if self.configuration is None and self._repeat_count > _MAX_REPEAT_COUNT:
            self._frame_types = self._permitted_types
        if self._is_requested:
            self.output.commands.extend(_REQUESTS[item] for item in self._frame_types)

    def _end_run(self, is_confirmed: bool) -> None:
        """Output the held run, or else split it into held frames."""
        if self._held_run and self.configuration is not None:
            run, size, self._held_run = self._held_run, self.configuration.data_frame_size, b""
            if is_confirmed:
                self._has_streamed = True
                self.output.frames.append((run, self.configuration))
            else:
                self._held_frames += [run[start : start + size] for start in range(0, len(run), size)]

    def _handle_configuration(self, configuration: Configuration) -> None:
        self._end_run(is_confirmed=configuration == self.configuration)
        if self.configuration is None:
            self.output.commands.append(Command.START_DATA)
        self._is_requested, is_equal = False, configuration == self.configuration
        transition_index, self._transition_index = self._transition_index, None
        if is_equal and transition_index is not None:
            self._release_frames(configuration, transition_index)
            self._is_changed = self._is_changed and not transition_index
            self._request_configuration()
            return
        if not is_equal:
            self._adopt_change_mask(configuration)
            self._needs_gap |= self._has_streamed and not self._is_confirmed
        has_new_size = self.configuration is None or self.configuration.data_frame_size != configuration.data_frame_size
        self._release_frames(configuration if is_equal or has_new_size or self._is_changed else None)
        self.configuration, self._is_changed, self._is_confirmed = configuration, False, self._has_streamed

    def _adopt_change_mask(self, configuration: Configuration) -> None:
        content = bytearray(configuration.data_frame_size)
        for station in configuration.stations:
            content[station.status_offset] = CONFIGURATION_CHANGE_BIT >> 8
        mask = int.from_bytes(content)
        if mask != self._change_mask:
            self._change_mask = mask
            self._change_bits = int.from_bytes(self._held_frames[-1]) & mask if self._held_frames else 0

    def _request_configuration(self) -> None:
        if not self._is_requested:
            self._is_requested = True
            self.output.commands.append(_REQUESTS[self._frame_types[0]])

    def _release_frames(self, configuration: Configuration | None, count: int | None = None) -> None:
        """Output the first `count` held frames, by default all. Drop those that `configuration` does not describe."""
        for frame in self._held_frames[:count]:
            self._has_streamed = True
            if configuration is not None and len(frame) == configuration.data_frame_size:
                self.output.frames.append((frame, configuration))
            else:
                self.output.dropped["configuration"] += 1
        del self._held_frames[:count]

    def _handle_data_frame(self, frame: bytes) -> None:
        self._end_run(is_confirmed=False)
        configuration = self.configuration
        is_flagged = configuration is None or self._track_change_bits(frame, configuration)
        if self._needs_gap or len(self._held_frames) >= _MAX_HELD_FRAMES:  # a dropped frame uncovers the open windows
            self.output.dropped["configuration"] += 1
            self._needs_gap = False
            return
        self._held_frames.append(frame)
        is_pending = is_flagged or self._is_changed or self._transition_index is not None
        if not is_pending and len(self._held_frames) == self._get_max_held_count() + 1:
            self._release_frames(configuration)
        else:
            self._request_configuration()

    def _get_max_held_count(self) -> int:
        """A device that answers no request while it streams gets half a second to confirm its configuration."""
        if self._has_streamed or self.configuration is None:
            return 0
        return min(self._backlog_count + min(max(self.configuration.data_rate // 2, 1), 100), _MAX_HELD_FRAMES - 1)

    def _track_change_bits(self, frame: bytes, configuration: Configuration) -> bool:
        """Record a transition of STAT bit 10. Return whether `frame` has that bit or an unexpected size."""
        if len(frame) != configuration.data_frame_size:
            return True
        content = int.from_bytes(frame)
        error_bits = content >> 4 | content >> 5  # STAT bits 14 and 15, in the position of bit 10
        change_bits = content & self._change_mask | self._change_bits & error_bits
        if change_bits != self._change_bits:
            if not (change_bits or self._is_changed) and self._transition_index is None and self._is_confirmed:
                # A change sets the bit for a minute, so the frames just before it clears had none.
                self._release_frames(configuration)
            self._change_bits, self._is_changed = change_bits, not self._held_frames
            if self._is_requested and self._transition_index is None:
                self._transition_index = len(self._held_frames)
        return bool(content & self._change_mask)
