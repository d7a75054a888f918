"""Which role may send each message to a server, and which messages a server sends."""

from ridethrough.model.config import Role
from ridethrough.transport.messages.base import Message
from ridethrough.transport.messages.claims import (
    Claim,
    ClaimAcknowledgement,
    ClaimRefusal,
    FenceReply,
    FenceRequest,
    LeafFenceReply,
    LeafFenceRequest,
    LeaseRequest,
    OwnerConflict,
    Release,
)
from ridethrough.transport.messages.connection import Compressed, Grant, Ping, Pong, Refusal
from ridethrough.transport.messages.dataflow import Partials, StateAcknowledgements, StateRecords, Subscribe
from ridethrough.transport.messages.delivery import (
    Acknowledgement,
    AcknowledgementRequest,
    Attach,
    Envelope,
    LinkReport,
    WorkerLinkReport,
)
from ridethrough.transport.messages.epochs import CatalogReply, CatalogRequest, EpochUpdate, Watch
from ridethrough.transport.messages.fleet_time import TimeReply, TimeRequest
from ridethrough.transport.messages.gateways import (
    ConnectorReply,
    ConnectorRequest,
    Forward,
    ForwardReply,
    GatewayHeartbeat,
    GatewayProbe,
    GatewayRefusal,
    InputReport,
    PartitionReport,
)
from ridethrough.transport.messages.liveness import (
    Dismissal,
    Heartbeat,
    HeartbeatRequest,
    Leave,
    OperatorReports,
    PathProbe,
    PathProbeRequest,
    PathProbeResult,
    Probe,
    ProbeReply,
    Recall,
    Register,
    RelayReport,
    ReportAcknowledgement,
)
from ridethrough.transport.messages.placers import Diagnosis, PlacerHeartbeat
from ridethrough.transport.messages.table_frames import RecordFrame, RowFrame

_ENDPOINT_MESSAGES = (Attach, AcknowledgementRequest, Acknowledgement, Envelope)
_SUBSCRIBER_MESSAGES = (TimeRequest, Watch, CatalogRequest, Subscribe, Ping, LinkReport, *_ENDPOINT_MESSAGES)
PERMITTED_MESSAGES: dict[Role, tuple[type[Message], ...]] = {
    Role.ADMIN: (),
    Role.PLACER: (
        *(Diagnosis, PlacerHeartbeat, EpochUpdate, Probe, PathProbeRequest, Dismissal),
        *_SUBSCRIBER_MESSAGES,  # its dashboard subscribes
    ),
    Role.WORKER: (
        *(TimeRequest, CatalogRequest, PathProbe, PathProbeResult, WorkerLinkReport),
        *_ENDPOINT_MESSAGES,
        *(Register, Leave, Heartbeat, HeartbeatRequest, RelayReport, ProbeReply, OperatorReports),
        *(Watch, EpochUpdate, RecordFrame, Partials, Compressed, StateRecords, StateAcknowledgements, Ping),
    ),
    Role.PRODUCER: (
        *(TimeRequest, Watch, CatalogRequest, RowFrame, Compressed, Ping, LinkReport),
        *(Claim, Release, FenceReply, LeafFenceRequest, LeaseRequest),
        *_ENDPOINT_MESSAGES,
    ),
    Role.READER: _SUBSCRIBER_MESSAGES,
    Role.GATEWAY: (
        *(TimeRequest, Watch, Ping, GatewayHeartbeat, GatewayProbe, Forward, PartitionReport),
        *(ConnectorRequest, InputReport, LeaseRequest, Compressed),
    ),
}
# A server accepts these only if their `incarnation` is the sender's own.
SELF_IDENTIFYING_MESSAGES = (Attach, Register, Heartbeat, RecordFrame, Partials, StateRecords)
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
    ProbeReply,
    Dismissal,
    Recall,
    TimeReply,
    PathProbeRequest,
    PathProbe,
    Heartbeat,
    ReportAcknowledgement,
    StateAcknowledgements,
    RecordFrame,
    Partials,
    ClaimAcknowledgement,
    ClaimRefusal,
    FenceRequest,
    OwnerConflict,
    Release,
    LeafFenceReply,
    ConnectorReply,
    GatewayRefusal,
    GatewayProbe,
    ForwardReply,
)
