"""The connector file schema: the inputs that the placers assign to the member gateways."""

from typing import Annotated, Literal

import msgspec
from msgspec import Meta

from ridethrough.model.config import split_address
from ridethrough.model.field_mapping import FieldMapping
from ridethrough.model.fields import Name, PositiveFloat
from ridethrough.model.pipeline import MAX_RATE

MAX_CONNECTOR_COUNT = 200_000
MAX_REPLICA_COUNT = 4
MAX_TOPIC_SHARD_COUNT = 256

Quantity = Literal["frequency", "rocof", "magnitude", "angle", "analog"]
ConfigurationChoice = Literal["auto", "cfg2", "cfg3"]
ChannelPosition = Annotated[int, Meta(ge=1, le=65535)]
Scale = Annotated[float, Meta(ge=-1e100, le=1e100)]
MessageFormat = Literal["json", "arrow", "avro", "protobuf"]
RegistryUrl = Annotated[str, Meta(pattern=r"^https?://[^@,\s]+$", max_length=1000)]  # without credentials
Names = Annotated[tuple[str, ...], Meta(min_length=1)]
ReplicaCount = Annotated[int, Meta(ge=1, le=MAX_REPLICA_COUNT)]
Rate = Annotated[float, Meta(ge=0, le=MAX_RATE)]


class StationChannel(
    msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True, kw_only=True, gc=False
):
    """Replaces a channel's `name` and `position`, its `scale`, or all three, for one station."""

    name: str | None = None
    position: ChannelPosition | None = None
    scale: Scale | None = None


class PmuChannel(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True, kw_only=True, gc=False):
    """The field of each station's data block that supplies one metric."""

    quantity: Quantity
    name: str | None = None  # CHNAM of a phasor or an analog value
    position: ChannelPosition | None = None  # among the station's phasors or analog values; `name` must then match it
    scale: Scale = 1.0
    stations: dict[str, StationChannel] = {}  # by the keys that `PmuStream.sources` takes

    def __post_init__(self) -> None:
        is_selected = self.name is not None or self.position is not None
        is_selected |= any(item.name is not None or item.position is not None for item in self.stations.values())
        if self.needs_selection != is_selected:
            verb = "needs a" if self.needs_selection else "takes no"
            raise ValueError(f"quantity {self.quantity!r} {verb} channel name or position")

    @property
    def needs_selection(self) -> bool:
        return self.quantity not in ("frequency", "rocof")


class PmuStream(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True, kw_only=True):
    """One IEEE C37.118.2 stream, from a PMU or a phasor data concentrator."""

    address: str
    id_code: Annotated[int, Meta(ge=1, le=65534)]
    transport: Literal["tcp", "udp"] = "tcp"
    configuration: ConfigurationChoice = "auto"  # `auto` requests CFG-3 only from a device that sends no CFG-2
    channels: Annotated[dict[str, PmuChannel], Meta(min_length=1)]  # by metric
    sources: dict[str, str] = {}  # station IDCODE or name to source; by default the station name is the source
    max_time_error_s: PositiveFloat = 0.01
    timeout_s: PositiveFloat = 5.0  # for which a data frame may be overdue before the gateway reconnects

    def __post_init__(self) -> None:
        split_address(self.address)


class PmuConnector(PmuStream, frozen=True, kw_only=True, tag_field="kind", tag="c37118"):
    """A device, of which each of `replicas` gateways has one connection."""

    name: Name
    pipelines: Names
    replicas: ReplicaCount = 2
    allowed: Names | None = None  # the clusters or domains whose gateways can reach it
    rate: Rate | None = None  # readings/s; by default it is estimated from the rates of the pipelines' sources


class KafkaConnector(
    msgspec.Struct,
    frozen=True,
    forbid_unknown_fields=True,
    omit_defaults=True,
    kw_only=True,
    tag_field="kind",
    tag="kafka",
):
    """A topic, whose partitions are divided into `shards`. Credentials stay in each gateway's `kafka.properties`."""

    name: Name
    brokers: Names
    topic: Annotated[str, Meta(min_length=1, max_length=249)]
    format: MessageFormat = "json"
    mapping: FieldMapping | None = None
    schema_registry: RegistryUrl | None = None
    pipelines: Names
    shards: Annotated[int, Meta(ge=1, le=MAX_TOPIC_SHARD_COUNT)] = 24
    replicas: ReplicaCount = 2
    allowed: Names | None = None
    rate: Rate | None = None

    def __post_init__(self) -> None:
        for broker in self.brokers:
            split_address(broker)
        check_message_format(self.format, self.mapping, self.schema_registry)


class HttpConnector(
    msgspec.Struct,
    frozen=True,
    forbid_unknown_fields=True,
    omit_defaults=True,
    kw_only=True,
    tag_field="kind",
    tag="http",
):
    """The field names of the JSON requests for `pipelines`. It has no shards, because every gateway serves HTTP."""

    name: Name
    mapping: FieldMapping | None = None
    pipelines: Names


ShardedConnector = PmuConnector | KafkaConnector
Connector = PmuConnector | KafkaConnector | HttpConnector


class ConnectorDocument(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The inputs that the placers assign to the member gateways."""

    connectors: Annotated[tuple[Connector, ...], Meta(max_length=MAX_CONNECTOR_COUNT)]


def get_kind(connector: Connector) -> str:
    return str(connector.__struct_config__.tag)


def check_message_format(message_format: MessageFormat, mapping: FieldMapping | None, registry: str | None) -> None:
    if mapping is not None and message_format == "arrow":
        raise ValueError(f"a mapping needs the format 'json', 'avro' or 'protobuf', not {message_format!r}")
    if (registry is not None) != (message_format in ("avro", "protobuf")):
        raise ValueError(f"the format {message_format!r} {'takes no' if registry else 'needs a'} schema_registry")
