"""Messages that carry subscriptions, partial results and operator states."""

from enum import IntEnum

import msgspec

from ridethrough.model.data.operator_state import StateAcknowledgement, StateRecord
from ridethrough.model.data.summary import Summary
from ridethrough.transport.messages.base import DataMessage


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
