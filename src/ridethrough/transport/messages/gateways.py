"""Messages of the member gateways, to the placers and to each other."""

import math

import msgspec
from pyroaring import BitMap

from ridethrough.model.epoch.connectors import ShardReport
from ridethrough.model.epoch.membership import GatewayMember
from ridethrough.model.epoch.owners import Fence
from ridethrough.transport.messages.base import Message


class GatewayHeartbeat(Message, frozen=True):
    """From a gateway to every placer. The first one registers it."""

    member: GatewayMember
    expected_gap: float = 0.0  # seconds for which it may soon be silent, because it loads a pipeline's sources
    deadline: float = math.inf  # seconds; the shortest among the pipelines whose HTTP requests wait for their owners


class GatewayRefusal(Message, frozen=True):
    reason: str  # why it cannot become a member


class InputReport(Message, frozen=True):
    """From a member gateway to every placer, periodically. No text has an address."""

    incarnation: int
    connector_digest: bytes  # of the document that `shards` refers to
    shards: dict[int, ShardReport]  # by ID
    connector_problems: dict[str, str]  # by name; only the first ones
    problems: tuple[str, ...]  # of the gateway's inputs, as in its health check


class ConnectorRequest(Message, frozen=True):
    digest: bytes


class ConnectorReply(Message, frozen=True):
    blob: bytes  # empty if this placer has not loaded that document


class GatewayProbe(Message, frozen=True):
    """From a member gateway to each other, which sends it back."""

    is_reply: bool = False
    send_time: float = -math.inf  # on the prober's monotonic clock; a reply repeats it
    incarnation: int = 0  # in a reply: of its sender
    shard_epoch: int = 0  # in a reply: the last epoch known to its sender that changed a shard's owners


class SeenSources(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What a `PartitionReport` adds about one pipeline. Sources are indices into its catalog."""

    catalog_digest: bytes
    partitions: dict[int, BitMap]  # sources that have had readings in each partition
    watermarks: list[tuple[int, BitMap]]  # timestamps, for sources that may be in another shard


class PartitionReport(Message, frozen=True):
    """Between the owners of one Kafka connector's shards. It continues the sender's report with the previous number."""

    connector: bytes  # a digest of its settings
    sender: int
    generation: int  # of `groups` and the seen sources
    sequence: int
    is_full: bool  # it continues no report
    groups: list[int]  # the lowest partition of each partition's group
    pipelines: dict[str, SeenSources]
    positions: dict[int, int]  # by partition: the offset before which every source has been reported
    is_waiting: bool  # for the receiver's positions
    needs_full_report: bool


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


PeerMessage = GatewayProbe | Forward | ForwardReply | PartitionReport  # between two gateways, directly or in a tunnel
