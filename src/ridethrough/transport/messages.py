"""Every message of the frame protocol, and which role may send it to a server."""

from datetime import datetime
from enum import IntEnum
from typing import Annotated, Literal

import msgspec
from pyroaring import BitMap

from ridethrough.model.compiled_graph import MAX_LEAD_MS
from ridethrough.model.config import Role
from ridethrough.model.data.operator_state import StateAcknowledgement, StateRecord
from ridethrough.model.data.summary import Summary
from ridethrough.model.epoch.membership import GatewayMember
from ridethrough.model.epoch.owners import Fence, InputKey
from ridethrough.model.placers import StoreReport
from ridethrough.model.reports.operator_report import OperatorReport

PROTOCOL_VERSION = 3
MAX_TIMER_DELAY = 0.015  # seconds, of a worker that keeps up with its input
ACTIVATION_PERIOD = 0.6  # seconds after an epoch change in which workers connect, replay and recompute
LINK_REPORT_INTERVAL = 0.5  # seconds
LATE_DELIVERY_DELAY = 0.15  # seconds until an acknowledgement, above which a `LinkReport` names the receiver
PATH_PROBE_TIMEOUT = 1.0
MAX_PATH_PROBE_BYTES = 1 << 20

Bounds = tuple[float, float]  # the least and the greatest possible value
OwnerId = Annotated[int, msgspec.Meta(gt=0)]


class Message(msgspec.Struct, frozen=True, array_like=True, tag=True, gc=False):
    """A field named `epoch` is the number of the sender's epoch, or 0 if it has none."""


class DataMessage(Message, frozen=True):
    """Sent through an `Endpoint`, so it may arrive repeatedly, out of order and through a forwarder."""


class DeliveryMessage(Message, frozen=True):
    """Sent and handled by an `Endpoint` itself."""


class Certificate(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A placer's statement that the holder of a key has presented the token with this digest."""

    token_digest: str
    signature: bytes


class Proof(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Authenticates one payload to one receiver. See `Keychain`."""

    public_key: bytes
    signature: bytes
    certificate: Certificate | None  # None until a placer has answered


class Hello(Message, frozen=True):
    """The first frame on every connection. It and `Refusal` keep their leading fields in every protocol version."""

    version: int
    token: str  # empty unless the server is a placer, or both ends are workers
    role: Role | None = None  # that the client needs; a token without it is refused at once
    proof: Proof | None = None
    certificate_expiry: Annotated[datetime, msgspec.Meta(tz=True)] | None = None  # of the sender's TLS certificates


class Grant(Message, frozen=True):
    """A placer's answer to a `Hello` with a proof. The link consumes it."""

    placer_keys: Annotated[tuple[bytes, ...], msgspec.Meta(min_length=1)]  # the first has signed `certificate`
    certificate: Certificate
    token_digests: dict[Role, tuple[str, ...]] | None = None  # of the placer's file; only for a server


class Refusal(Message, frozen=True):
    """The last frame before a server closes a connection for a protocol or permission error."""

    reason: str


class Ping(Message, frozen=True):
    pass


class Pong(Message, frozen=True):
    pass


class Compressed(Message, frozen=True):
    """Another message, as encoded by `DeltaCodec`. A link expands it before its node sees it."""

    payload: bytes


class Attach(DeliveryMessage, frozen=True):
    """The first message on a data link. The server forwards the envelopes for `incarnation` to this link."""

    incarnation: int


class AcknowledgementRequest(DeliveryMessage, frozen=True):
    """Follows the data messages of one transmission, on the same link or in the same envelope."""

    sequence: int


class Acknowledgement(DeliveryMessage, frozen=True):
    sequence: int


class Envelope(DeliveryMessage, frozen=True):
    """Frames for the incarnation `receiver`. A forwarder passes it on unchanged."""

    receiver: int
    payload: bytes
    proof: Proof


class LinkReport(Message, frozen=True):
    """From a worker or a client to every placer, while any of its data links is detoured or late."""

    peer_count: int  # of the workers to which it sends
    detoured: tuple[int, ...]  # the incarnations that it reaches only through a forwarder
    delays: dict[int, float]  # by incarnation: the longest wait in seconds for an acknowledgement by any route
    client_kind: Literal["producer", "subscriber"] = "producer"  # ignored in a worker's report


class WorkerLinkReport(LinkReport, frozen=True):
    """A worker's token may send only this type, so that further connections do not count as further witnesses."""


class Watch(Message, frozen=True):
    """Requests every epoch after `epoch`."""

    epoch: int


class EpochUpdate(Message, frozen=True):
    epoch: int
    digest: bytes
    base_digest: bytes  # of the epoch against which `payload` is a delta; empty if it is self-contained
    payload: bytes
    graph_blobs: tuple[bytes, ...]  # those that the base epoch does not name
    signature: bytes = b""  # a placer's, of `epoch` and `digest`; links add and verify it


class CatalogRequest(Message, frozen=True):
    digest: bytes


class CatalogReply(Message, frozen=True):
    blob: bytes  # empty if this placer has not loaded that catalog


class Register(Message, frozen=True):
    """A worker's identity: its first message to a placer."""

    cluster: str
    index: Annotated[int, msgspec.Meta(ge=0, lt=2**31)]
    incarnation: int
    address: Annotated[str, msgspec.Meta(max_length=262)]  # the longest DNS name and port

    @property
    def name(self) -> str:
        return f"{self.cluster}/{self.index}"


class Leave(Message, frozen=True):
    """A worker is shutting down and asks for its operators to be moved."""


class Heartbeat(Message, frozen=True):
    """From a worker to one of its relays."""

    incarnation: int
    interval: float = 0.1  # until the next one


class RelayReport(Message, frozen=True):
    """From a relay to every placer."""

    epoch: int
    incarnations: tuple[int, ...]  # with a recent heartbeat, and the relay's own
    needs_acknowledgement: bool = False


class ReportAcknowledgement(Message, frozen=True):
    """Shows a relay that it can still receive from a placer with a majority."""


class Probe(Message, frozen=True):
    """From a placer to a worker that no relay reports."""

    sequence: int
    epoch: int
    relay_addresses: tuple[str, ...]  # of the worker's cluster in `epoch`


class ProbeReply(Message, frozen=True):
    sequence: int
    epoch: int
    timer_delay: Annotated[float, msgspec.Meta(ge=0, le=1e9)] = 0.0  # the median of the worker's last timers
    byte_rate: Annotated[int, msgspec.Meta(ge=0)] = 0  # per second, sent and received, when it last had operators


class PathProbeRequest(Message, frozen=True):
    """From a placer to a worker, which sends a `PathProbe` to `address` on a new link."""

    target: int
    address: str
    byte_count: Annotated[int, msgspec.Meta(ge=0, le=MAX_PATH_PROBE_BYTES)]


class PathProbe(Message, frozen=True):
    """The worker whose incarnation is `target` sends it back."""

    target: int
    payload: bytes


class PathProbeResult(Message, frozen=True):
    target: int
    has_passed: bool


class OperatorReports(Message, frozen=True):
    """From a worker to one of its relays, which forwards it to every placer. It replaces the previous one."""

    incarnation: int
    epoch: int
    operators: tuple[OperatorReport, ...]


class TimeRequest(Message, frozen=True):
    request_time: float  # on the sender's monotonic clock
    host_offset: Bounds | None  # the sender's wall clock minus the placer's monotonic clock


class TimeReply(Message, frozen=True):
    request_time: float | None  # None if the placer announces a change of `fleet_offset`
    placer_time: float  # on its monotonic clock
    fleet_offset: Bounds | None  # fleet time minus that clock, if the placer knows it


class Votes(msgspec.Struct, frozen=True, array_like=True):
    """Where a placer's observations differ from its epoch, as incarnations."""

    failed: frozenset[int] = frozenset()
    joined: frozenset[int] = frozenset()
    late: frozenset[int] = frozenset()  # have recently answered a probe late
    slow: frozenset[int] = frozenset()  # keep doing so
    failed_gateways: frozenset[int] = frozenset()
    joined_gateways: frozenset[int] = frozenset()


class Diagnosis(Message, frozen=True):
    """From the leader to its peers, so that each of them can report it. The fields are those of `Status`."""

    withheld: tuple[str, ...]
    refused_workers: dict[str, str]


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
    store: StoreReport | None = None
    is_verified: bool = False  # as in `StoreEvidence`, like the next
    min_number: int = 0
    member_placers: tuple[int, ...] = ()
    configured_placers: tuple[int, ...] = ()  # in the sender's file
    cluster: str | None = None  # that hosts the sender
    can_repair: bool = False  # it has heard the workers, and reaches the store


class Claim(Message, frozen=True):
    """From an owner to every placer, until an epoch grants it. Without sources, it only registers the owner."""

    owner: OwnerId
    pipeline: str
    catalog_digest: bytes
    generation: int  # of the sender's `Ownership`; if that is outdated, the claim takes no source from another owner
    input: InputKey
    sources: BitMap
    max_lead_ms: Annotated[int, msgspec.Meta(ge=0, le=MAX_LEAD_MS)] = 0


class ClaimAcknowledgement(Message, frozen=True):
    """The leader's answer to a registration or a `Release`. It grants nothing after `epoch` without a fence request."""

    epoch: int
    is_release: bool = False


class ClaimRefusal(Message, frozen=True):
    catalog_digest: bytes
    input: InputKey
    sources: BitMap
    reason: str


class Release(Message, frozen=True):
    """A closing owner gives up all of its sources."""

    owner: OwnerId
    pipeline: str
    catalog_digest: bytes
    fences: tuple[Fence, ...]
    keeps_sources: bool = False  # for the next process with the same `owner`


class FenceRequest(Message, frozen=True):
    """From the leader to the pipeline's other registered owners, before it grants `sources` to a claimant."""

    sequence: int
    catalog_digest: bytes
    generation: int  # the receiver accepts no reading of `sources` until its `Ownership` has another one
    input: InputKey
    sources: BitMap


class FenceReply(Message, frozen=True):
    sequence: int
    retained: BitMap  # sources that have readings of another input in an open window, so the claim is refused
    fences: tuple[Fence, ...]


class LeafFenceRequest(DataMessage, frozen=True):
    """From an owner whose predecessor has not answered, to a leaf's worker. It answers once it has `epoch`."""

    epoch: int
    schema_digest: bytes
    sources: BitMap


class LeafFenceReply(DataMessage, frozen=True):
    epoch: int  # of the request
    schema_digest: bytes
    sources: BitMap  # of the request
    fences: tuple[Fence, ...]  # the windows for which the worker has counted an earlier owner's copy


class GatewayHeartbeat(Message, frozen=True):
    """From a gateway to every placer. The first one registers it."""

    member: GatewayMember


class GatewayRefusal(Message, frozen=True):
    reason: str  # why it cannot become a member


class GatewayProbe(Message, frozen=True):
    """From a member gateway to each other, which sends it back."""

    is_reply: bool = False


class ForwardedReadings(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Little-endian columns of equal length, and a watermark that follows them."""

    sources: bytes  # int32, indices into the catalog
    metrics: bytes  # int32, or empty if the pipeline has one metric
    timestamps: bytes  # int64
    values: bytes  # float64
    watermark_ns: int
    watermark_sources: BitMap | None
    digest: bytes  # of the request's body


class Forward(Message, frozen=True):
    """HTTP readings between gateways: to the primary of their shards, or from a primary to a backup.

    The receiver handles it once it has `epoch`.
    """

    sequence: int
    pipeline: str
    schema_digest: bytes
    epoch: int
    readings: ForwardedReadings
    generation: int = 0  # of the shards, from their primary; 0 from any other gateway
    fences: tuple[Fence, ...] = ()  # from the primary: what it has sealed, and what the backup lacks
    is_snapshot: bool = False  # the first frame of a session, whose `fences` name all of its sources


class ForwardReply(Message, frozen=True):
    sequence: int
    pipeline: str
    outcomes: bytes = b""  # uint8 for each reading, or empty if all were accepted
    refusal_epoch: int = 0  # the receiver's epoch, if the frame's owners or pipeline version are outdated in it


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
    operator_count: int = 1  # above 1 for a fused group, which reports under the index of one of these operators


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


_ENDPOINT_MESSAGES = (Attach, AcknowledgementRequest, Acknowledgement, Envelope)
_SUBSCRIBER_MESSAGES = (TimeRequest, Watch, CatalogRequest, Subscribe, Ping, LinkReport, *_ENDPOINT_MESSAGES)
PERMITTED_MESSAGES: dict[Role, tuple[type[Message], ...]] = {
    Role.ADMIN: (),
    Role.PLACER: (Diagnosis, PlacerHeartbeat, EpochUpdate, *_SUBSCRIBER_MESSAGES),  # its dashboard subscribes
    Role.WORKER: (
        *(TimeRequest, CatalogRequest, PathProbe, PathProbeResult, WorkerLinkReport),
        *_ENDPOINT_MESSAGES,
        *(Register, Leave, Heartbeat, RelayReport, ProbeReply, OperatorReports),
        *(Watch, EpochUpdate, Partials, Compressed, StateRecords, StateAcknowledgements, Ping),
    ),
    Role.PRODUCER: (
        *(TimeRequest, Watch, CatalogRequest, Batch, Ping, LinkReport),
        *(Claim, Release, FenceReply, LeafFenceRequest),
        *_ENDPOINT_MESSAGES,
    ),
    Role.READER: _SUBSCRIBER_MESSAGES,
    Role.GATEWAY: (TimeRequest, Watch, Ping, GatewayHeartbeat, GatewayProbe, Forward),
}
# A server accepts these only if their `incarnation` is the sender's own.
SELF_IDENTIFYING_MESSAGES = (Attach, Register, Heartbeat, Partials, StateRecords)
SERVER_MESSAGES: tuple[type[Message], ...] = (
    Refusal,
    Grant,
    AcknowledgementRequest,
    Acknowledgement,
    Envelope,
    Pong,
    Watch,
    EpochUpdate,
    CatalogReply,
    Probe,
    TimeReply,
    PathProbeRequest,
    PathProbe,
    ReportAcknowledgement,
    StateAcknowledgements,
    Partials,
    ClaimAcknowledgement,
    ClaimRefusal,
    FenceRequest,
    LeafFenceReply,
    GatewayRefusal,
    GatewayProbe,
    ForwardReply,
)
