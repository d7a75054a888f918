"""The records in which a primary streams an operator's inputs and state to a follower: its standby or its learner."""

from typing import Any

import msgspec

from ridethrough.model.data.summary import Anomaly


class Position(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Identifies a state: equal positions have the same initial state and the same committed inputs."""

    digest: bytes
    start_window: int  # the first window that the state could have contained
    last_window: int
    window_count: int = 0
    missing_count: int = 0  # of the windows between its first and its last


class OperatorOutput(msgspec.Struct, frozen=True, array_like=True):
    payload: Any = None
    anomalies: tuple[Anomaly, ...] = ()
    warming_up: bool = False
    # Serialized bitmaps, if the output covers less than its input: the sources that it lacks, and their annotations.
    exclusions: tuple[bytes, bytes] | None = None


class _Sequenced(msgspec.Struct, frozen=True, array_like=True, gc=False, kw_only=True):
    sequence: int = 0  # 0 for a `StartRecord`; the stream's other records count from 1
    resumable_term: int = 0  # of the sender's log
    offered_start_window: int | None = None  # of the log that a `StartRecord` offers on behalf of a former replica
    resumable_replicas: tuple[tuple[int, int], ...] = ()  # of the sender's log, in a `SynchronizedRecord`
    definitions: tuple[bytes, ...] = ()  # in a `SynchronizedRecord`: those of the log that the receiver may lack


class Record(_Sequenced, frozen=True):
    stream: int  # unique among the sending worker's streams


class StartRecord(Record, frozen=True, tag=0):
    """Opens a stream and requests the follower's position."""

    pipeline: str
    operator: str
    term: int
    follower_start: int  # the first epoch of the follower's assignment


class FragmentRecord(Record, frozen=True, tag=1):
    """Leading bytes of the `data` of the next input or snapshot, so that no size reaches the frame limit."""

    data: memoryview


class InputRecord(Record, frozen=True, tag=2):
    """The best input of `window` so far."""

    window: int
    definition_digest: bytes
    key: bytes
    source_count: int
    data: memoryview


class CommitRecord(Record, frozen=True, tag=3):
    """Appends the last input of `window` to the log, or the follower's own input `key` if that is given."""

    window: int
    key: bytes = b""


class SnapshotRecord(Record, frozen=True, tag=4):
    """Before `SynchronizedRecord` it starts a new log. Afterward it replaces the entries up to `position`."""

    position: Position
    data: memoryview


class SynchronizedRecord(Record, frozen=True, tag=5):
    """The follower has received the whole log that the primary had when the stream opened."""


class EvaluationRecord(Record, frozen=True, tag=6):
    """The outcome of a slow evaluation. Without `output`, the primary is alive and still evaluating."""

    window: int
    key: bytes
    position: Position | None = None
    output: OperatorOutput | None = None


class CandidateRecord(Record, frozen=True, tag=7):
    """The primary's best input of `window` is incomplete or absent. A standby that has a better one returns it."""

    window: int
    source_count: int


StateRecord = (
    StartRecord
    | FragmentRecord
    | InputRecord
    | CommitRecord
    | SnapshotRecord
    | SynchronizedRecord
    | EvaluationRecord
    | CandidateRecord
)


class StateAcknowledgement(msgspec.Struct, frozen=True, array_like=True, gc=False):
    stream: int
    bulk_bytes: int  # received in this stream: its initial log, and fragments
    is_synchronized: bool
    position: Position | None  # of the end of the follower's log
    has_gap: bool = False  # a record is missing, so the primary must open a new stream
    is_declined: bool = False  # the receiver has no use for an offered log
    # For each open window that the standby has evaluated for the standby epoch: how many windows of this log it used.
    evaluated_counts: tuple[tuple[int, int], ...] = ()
    input_keys: tuple[tuple[int, bytes], ...] = ()  # the window and key of its own inputs, which a commit may name
    better_input: InputRecord | None = None  # one of its own, which covers more than the primary's
