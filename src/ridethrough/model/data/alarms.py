"""The payload of a pipeline's alarm operator, and how a subscriber reads it. See journal/alarms.md."""

from typing import Literal

import msgspec
from msgspec.structs import replace

AlarmState = Literal["active", "clear", "unknown"]


class AlarmChange(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Both times are None for the initial state."""

    alarm: str
    state: AlarmState = "unknown"
    window_end_ms: int | None = None  # of the window that caused the change
    since_ms: int | None = None  # earlier than `window_end_ms` if the state resumes after `unknown`


class AlarmStatus(msgspec.Struct, frozen=True):
    state: AlarmState = "unknown"
    since_ms: int | None = None


class AlarmReport(msgspec.Struct, frozen=True):
    end_ms: int  # of the report's window
    expiry_ms: int  # without a later report by this time, results are missing
    current: list[AlarmChange]  # the latest change of each alarm
    gap_ends_ms: list[int]  # for each of `current`, the end of the first window after its last usable one
    changes: list[AlarmChange]  # the recent ones; each alarm's are in order
    lag_ms: int = 0  # `current` is the state after the window that ends this long before `end_ms`

    def apply_expiry(self, now_ms: float) -> "AlarmReport":
        """Return the report as of `now_ms`. An operator without input sends nothing, so readers add that change."""
        if now_ms < self.expiry_ms:
            return self
        current = [
            change if change.state == "unknown" else AlarmChange(change.alarm, "unknown", end_ms, end_ms)
            for change, end_ms in zip(self.current, self.gap_ends_ms, strict=True)
        ]
        return replace(self, current=current)


def decode_report(payload: object) -> AlarmReport:
    return msgspec.convert(payload, AlarmReport)
