"""Messages of the member gateways, to the placers and to each other."""

import msgspec
from pyroaring import BitMap

from ridethrough.model.epoch.membership import GatewayMember
from ridethrough.model.epoch.owners import Fence
from ridethrough.transport.messages.base import Message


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
