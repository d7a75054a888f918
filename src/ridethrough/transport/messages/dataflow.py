"""Messages that carry rows, partial results and operator states."""

from enum import IntEnum

import msgspec
from pyroaring import BitMap

from ridethrough.model.data.operator_state import StateAcknowledgement, StateRecord
from ridethrough.model.data.summary import Summary
from ridethrough.transport.messages.base import DataMessage


class RawReadings(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The readings of a batch's rows that have HAS_RAW, ordered by row, metric and time. Arrays are little-endian."""

    values: bytes  # float64
    offsets: bytes  # in the window, in nanoseconds: the Zstandard frame of their int64 differences


class Batch(DataMessage, frozen=True):
    """Sealed source-windows from a producer. One without rows shows that the producer can reach the worker."""

    incarnation: int
    schema_digest: bytes
    window: int
    rows: bytes  # of `operators.moments.get_row_type`
    raw: RawReadings | None = None
    is_packed: bool = False  # whether `rows` is the output of `transport.batches.pack_rows`
    owner: int = 0
    epoch: int = 0  # in which `owner` has the rows' sources; a worker with that or a later one checks this
    empty_sources: BitMap | None = None  # whose `window` is sealed without a reading
    incomplete_sources: BitMap | None = None  # without a row, but with invalid values or with only some metrics


class Stage(IntEnum):
    PARTIAL = 0
    SETTLED = 1  # every leaf or leaf group upstream has reported at least once
    COMPLETE = 2  # each source upstream that is not shed is covered, or all of its owners have reported it


class Partial(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """An operator's cumulative output. A higher `sequence` replaces the previous one."""

    operator: int
    sequence: int
    stage: Stage
    summary: Summary


class Partials(DataMessage, frozen=True):
    incarnation: int
    epoch: int
    epoch_digest: bytes
    pipeline: str
    window: int
    partials: list[Partial]


class Subscribe(DataMessage, frozen=True):
    """Replaces the sender's subscription with a lower `sequence`."""

    sequence: int
    pipeline: str
    outputs: tuple[str, ...]
    renewed_outputs: tuple[str, ...] = ()  # those of `outputs` whose open windows are sent again


class StateRecords(DataMessage, frozen=True):
    """From a worker to the standby or learner of some of its operators."""

    incarnation: int
    records: list[StateRecord]


class StateAcknowledgements(DataMessage, frozen=True):
    acknowledgements: list[StateAcknowledgement]
