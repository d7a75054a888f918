"""One host's trace, as it is saved beside that host's histories."""

from pathlib import Path

import msgspec
import numpy as np
import zstandard

from ridethrough.model.arrays import IntArray
from ridethrough.model.encoding import decode_blob, encode_blob
from ridethrough.model.errors import InvalidInputError
from ridethrough.testbed.cpu_usage import HostUsage
from ridethrough.testbed.trace.clock_offsets import ClockSample
from ridethrough.testbed.trace.events import EVENT_WIDTH, read_events

TRACE_SUFFIX = ".trace"


class HostTrace(msgspec.Struct, frozen=True):
    host_index: int
    has_subscriber: bool
    clock: ClockSample | None  # against the last host; None if it did not answer
    usage: HostUsage | None  # before the first fault
    memory_bytes: dict[str, int]  # proportional set sizes at the end, by process kind
    event_deltas: dict[str, IntArray]  # by node name: each column's differences, which compress well

    def decode_events(self) -> dict[str, IntArray]:
        return {name: deltas.reshape(EVENT_WIDTH, -1).cumsum(axis=1).T for name, deltas in self.event_deltas.items()}


def read_event_deltas(paths: dict[str, Path]) -> dict[str, IntArray]:
    """`paths` has the event log of each node. A node that has never run has no file."""
    events = {name: read_events(path) for name, path in paths.items() if path.exists()}
    return {name: np.diff(rows, axis=0, prepend=0).T.ravel() for name, rows in events.items() if len(rows)}


def write_trace(path: Path, trace: HostTrace) -> None:
    path.with_suffix(".tmp").write_bytes(encode_blob(trace))
    path.with_suffix(".tmp").replace(path)


def read_traces(history_directory: Path) -> list[HostTrace]:
    traces = []
    for path in sorted(history_directory.rglob(f"*{TRACE_SUFFIX}")):
        try:
            traces.append(decode_blob(path.read_bytes(), HostTrace))
        except (zstandard.ZstdError, msgspec.DecodeError) as error:
            raise InvalidInputError(f"{path}: {error}") from None
    return traces
