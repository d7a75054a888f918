"""Every message of the frame protocol, and which role may send it to a server."""

import math
from enum import IntEnum

import msgspec

from ridethrough.model.config import Role
from ridethrough.model.summary import Summary

PROTOCOL_VERSION = 1
MIN_ACKNOWLEDGED_BYTES = 400_000
MAX_TIMER_DELAY = 0.015  # seconds, of a worker that keeps up with its input
ACTIVATION_PERIOD = 0.6  # seconds after an epoch change in which workers connect, replay and recompute
MAX_CLOCK_OFFSET = 0.4  # seconds; a worker whose wall clock differs by more is taken out of service


class Message(msgspec.Struct, frozen=True, array_like=True, tag=True, gc=False):
    """A field named `epoch` is the number of the sender's epoch, or 0 if it has none."""


class Hello(Message, frozen=True):
    """The first frame on every connection."""

    version: int
    token: str
    role: Role | None = None  # that the client needs; a token without it is refused at once


class Refusal(Message, frozen=True):
    """The last frame before a server closes a connection for a protocol or permission error."""

    reason: str


class Ping(Message, frozen=True):
    pass


class Pong(Message, frozen=True):
    accepts_compression: bool = False  # the receiver of the ping can read `Compressed`
    accepts_prefixes: bool = False  # it can read `PrefixBatch` and `SuffixBatch`
    accepts_extra_outputs: bool = False  # it serves `Subscribe.extra_outputs`


class Compressed(Message, frozen=True):
    """Another message, as encoded by `DeltaCodec`. A link expands it before its node sees it."""

    payload: bytes


class Watch(Message, frozen=True):
    """Requests every epoch after `epoch`."""

    epoch: int


class EpochUpdate(Message, frozen=True):
    epoch: int
    digest: bytes
    base_digest: bytes  # of the epoch against which `payload` is a delta; empty if it is self-contained
    payload: bytes
    layout_blobs: tuple[bytes, ...]  # those that the base epoch does not name


class CatalogRequest(Message, frozen=True):
    digest: bytes


class CatalogReply(Message, frozen=True):
    blob: bytes  # empty if this placer has not loaded that catalog


class Register(Message, frozen=True):
    """A worker's identity: its first message to a placer."""

    cluster: str
    index: int
    incarnation: int
    address: str


class Leave(Message, frozen=True):
    """A worker is shutting down and asks for its operators to be moved."""


class Heartbeat(Message, frozen=True):
    """From a worker to one of its relays."""

    incarnation: int
    wall_time: float
    interval: float = 0.1  # until the next one


class RelayReport(Message, frozen=True):
    """From a relay to every placer."""

    epoch: int
    wall_time: float
    incarnations: tuple[int, ...]  # with a recent heartbeat, and the relay's own
    needs_acknowledgement: bool = False
    extra_interval: float = 0.0  # seconds by which a relay on a busy host has extended `Epoch.report_interval`


class ReportAcknowledgement(Message, frozen=True):
    """Shows a relay that it can still receive from a placer with a majority."""


class Probe(Message, frozen=True):
    """From a placer to a worker that no relay reports."""

    sequence: int
    epoch: int
    relay_addresses: tuple[str, ...]  # of the worker's cluster in `epoch`
    accepts_extra_interval: bool = False  # the placer reads `RelayReport.extra_interval`


class ProbeReply(Message, frozen=True):
    sequence: int
    epoch: int
    wall_time: float
    timer_delay: float = 0.0  # the mean of the worker's last second


class SilentLink(Message, frozen=True):
    """The worker at `address` does not answer on the sender's data link."""

    address: str
    wall_time: float | None = None


class Overloaded(Message, frozen=True):
    """The sending worker's event loop is persistently late."""

    timer_delay: float = math.inf  # as in `ProbeReply`


class Votes(msgspec.Struct, frozen=True, array_like=True):
    """Where a placer's observations differ from its epoch, as incarnations."""

    failed: frozenset[int] = frozenset()
    joined: frozenset[int] = frozenset()


class PlacerHeartbeat(Message, frozen=True):
    index: int
    epoch: int
    term: int
    leader: int | None  # the sender itself, or a leader that it hears directly
    is_eligible: bool
    is_exposed: bool  # prefers not to lead: shares a domain with the main output, or cannot commit or admit
    is_store_leader: bool
    heard_placers: tuple[int, ...]
    votes: Votes | None  # None if unchanged


class Batch(Message, frozen=True):
    """Sealed source-windows from a producer. Arrays are little-endian."""

    schema_digest: bytes
    window: int
    sources: bytes  # int32
    counts: bytes  # int32 for each source and metric; all zero for an incomplete source
    below_rate: bytes  # one byte for each source
    readings: memoryview  # float64 rows of `Layout.column_count`, ordered by source, then metric


class PrefixBatch(Batch, frozen=True):
    """The first readings of source-windows that are not yet sealed. They are in no result without their suffix."""

    prefix_id: int


class SuffixBatch(Batch, frozen=True):
    """The remaining readings, possibly none, of sealed source-windows whose prefix was sent under `prefix_id`."""

    prefix_id: int


class BatchAcknowledgement(Message, frozen=True):
    """A worker has processed a batch of at least MIN_ACKNOWLEDGED_BYTES of readings."""

    window: int
    timer_delay: float = 0.0  # as in `ProbeReply`, or that of a pending timer if it is longer


class Stage(IntEnum):
    PARTIAL = 0
    SETTLED = 1  # every leaf or leaf group upstream has reported at least once
    COMPLETE = 2  # covers every source upstream that is not shed


class Partial(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """An operator's cumulative output. A higher `sequence` replaces the previous one."""

    operator: int
    sequence: int
    stage: Stage
    summary: Summary
    operator_count: int = 1  # above 1 for a fused group, which reports under the index of one of these operators


class Partials(Message, frozen=True):
    incarnation: int
    epoch: int
    epoch_digest: bytes
    pipeline: str
    window: int
    partials: list[Partial]


class Subscribe(Message, frozen=True):
    """Replaces the link's previous subscription."""

    pipeline: str
    output: str
    extra_outputs: tuple[str, ...] = ()
    renewed_outputs: tuple[str, ...] | None = None  # whose open windows are sent again; None for all


class Checkpoint(Message, frozen=True):
    """A classifier's baselines after `window`."""

    schema_digest: bytes
    operator_name: str
    incarnation: int  # of the worker that computed them
    window: int
    window_count: int  # learned in all
    expiry: float  # Unix seconds
    state: bytes


PERMITTED_MESSAGES: dict[Role, tuple[type[Message], ...]] = {
    Role.ADMIN: (),
    Role.PLACER: (PlacerHeartbeat, Watch),
    Role.WORKER: (
        *(Register, Leave, Heartbeat, RelayReport, ProbeReply, SilentLink, Overloaded),
        *(Watch, EpochUpdate, Partials, Compressed, Checkpoint, Ping),
    ),
    Role.PRODUCER: (Watch, CatalogRequest, Batch, PrefixBatch, SuffixBatch, SilentLink, Ping),
    Role.READER: (Watch, CatalogRequest, Subscribe, Ping),
}
SERVER_MESSAGES: tuple[type[Message], ...] = (
    Refusal,
    Pong,
    Watch,
    EpochUpdate,
    CatalogReply,
    Probe,
    ReportAcknowledgement,
    Partials,
    BatchAcknowledgement,
)
