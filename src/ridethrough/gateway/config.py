"""A gateway's configuration file."""

from typing import Annotated
from urllib.parse import urlsplit

import msgspec
from msgspec import Meta

from ridethrough.model.compiled_graph import MAX_LEAD_MS
from ridethrough.model.config import Role, ServerConfig, split_address
from ridethrough.model.connectors import MessageFormat, PmuStream, RegistryUrl, check_message_format
from ridethrough.model.field_mapping import FieldMapping
from ridethrough.model.fields import PositiveFloat, Probability

MEBIBYTE = 2**20

PositiveInt = Annotated[int, Meta(ge=1, le=2**62)]


class IngestLimits(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True, kw_only=True):
    """Limits of HTTP ingest. The rates apply to each client, which is one token at one IP address."""

    max_request_bytes: PositiveInt = 64 * MEBIBYTE
    max_bytes_per_second: PositiveInt = 1024 * MEBIBYTE  # above the capacity, so that shedding acts first
    max_requests_per_second: PositiveInt = 10_000
    request_timeout_s: PositiveFloat = 30.0


class ArchiveConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True, kw_only=True):
    data_directory: str
    outputs: tuple[Annotated[str, Meta(pattern="^[^/]+/[^/]+$")], ...] | None = None  # PIPELINE/OUTPUT; default: all
    retention_days: Annotated[float, Meta(gt=0, le=36_500)] = 30.0
    max_bytes: Annotated[int, Meta(ge=MEBIBYTE)] = 10 * 2**30


class PmuConfig(PmuStream, frozen=True, kw_only=True):
    """A device that is pinned to this gateway."""

    pipeline: str


class KafkaInput(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True, kw_only=True):
    topic: str
    pipeline: str
    format: MessageFormat = "json"
    mapping: FieldMapping | None = None
    schema_registry: RegistryUrl | None = None

    def __post_init__(self) -> None:
        check_message_format(self.format, self.mapping, self.schema_registry)


class KafkaOutput(msgspec.Struct, frozen=True, forbid_unknown_fields=True, kw_only=True):
    topic: str
    pipeline: str
    output: str


class KafkaConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True, kw_only=True):
    brokers: tuple[str, ...] = ()  # of `inputs` and `outputs`
    properties: dict[str, str | int | float | bool] = {}  # for librdkafka, also of placed connectors; may be secret
    registry_properties: dict[str, str | int | float | bool] = {}  # for a schema registry's client; may be secret
    inputs: tuple[KafkaInput, ...] = ()
    outputs: tuple[KafkaOutput, ...] = ()
    # Off: with it, no delayed request of a killed gateway can repeat a window, but a `read_uncommitted` consumer gets
    # one twice after a kill during a transaction. Set it if every consumer is `read_committed`. See journal/bugs/W18-*.
    transactional_id: Annotated[str, Meta(min_length=1, max_length=255)] | None = None  # unique to this gateway

    def __post_init__(self) -> None:
        if (self.inputs or self.outputs) and not self.brokers:
            raise ValueError("inputs and outputs need at least one entry in brokers")
        for broker in self.brokers:
            split_address(broker)
        if len({(entry.topic, entry.pipeline) for entry in self.inputs}) < len(self.inputs):
            raise ValueError("two inputs have the same topic and pipeline; remove one")

    def __repr__(self) -> str:
        return f"KafkaConfig(brokers={self.brokers!r}, properties=<redacted>)"


class WebhookConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True, kw_only=True):
    """A receiver of the alarms' changes. Both fields may be secret."""

    url: str
    headers: dict[Annotated[str, Meta(pattern=r"^[A-Za-z0-9_-]+\Z")], Annotated[str, Meta(pattern=r"^[ -~]*\Z")]] = {}

    def __post_init__(self) -> None:
        url = urlsplit(self.url)
        if url.scheme not in ("http", "https") or not url.hostname or url.port == 0 or not self.url.isprintable():
            raise ValueError("url must be of the form https://HOST/PATH or http://HOST/PATH")
        if url.username is not None and "authorization" in map(str.lower, self.headers):
            raise ValueError("url has a user name and headers has Authorization; remove one")

    def __repr__(self) -> str:
        return "WebhookConfig(<redacted>)"


class GatewayConfig(ServerConfig, frozen=True, kw_only=True):
    """`listen` is the HTTP address. `token` needs the gateway role, or else the producer and reader roles."""

    name: Annotated[str, Meta(max_length=300)] = ""  # unique among the gateways; by default its HTTP address
    cluster: str | None = None  # whose failures it shares
    capacity: PositiveInt = 5_000_000  # readings/s
    peer_listen: str | None = None  # HOST:PORT, for other gateways; by default a free port of the host of `listen`
    advertised_host: str | None = None  # at which other gateways reach it; by default the host of `peer_listen`
    allowed_lateness_ms: Annotated[int, Meta(ge=0, le=86_400_000)] | None = None  # None follows the deadline
    max_lead_ms: Annotated[int, Meta(ge=0, le=MAX_LEAD_MS // 2)] = 5000
    min_coverage: Probability = 1.0  # a result is delivered as soon as it reaches this coverage
    limits: IngestLimits = IngestLimits()
    archive: ArchiveConfig | None = None
    pmus: tuple[PmuConfig, ...] = ()
    kafka: KafkaConfig | None = None
    webhooks: tuple[WebhookConfig, ...] = ()

    def __post_init__(self) -> None:
        if self.joins_cluster and self.get_advertised_host() in ("0.0.0.0", "::"):
            raise ValueError(f"other gateways cannot connect to {self.get_advertised_host()}; set advertised_host")

    @property
    def joins_cluster(self) -> bool:
        """Whether the gateway becomes a member, which the placers give shards."""
        return bool(self.cluster or self.peer_listen) and Role.GATEWAY in self.find_roles(self.token)

    def get_peer_listen(self) -> str:
        return self.peer_listen or f"{self.listen.rpartition(':')[0]}:0"

    def get_advertised_host(self) -> str:
        return self.advertised_host or split_address(self.get_peer_listen())[0]
