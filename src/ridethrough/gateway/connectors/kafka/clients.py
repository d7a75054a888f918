"""Creates librdkafka clients whose timeouts suit deadlines of about a second."""

import ipaddress
import logging
import socket
from collections.abc import Callable
from itertools import chain
from typing import Any

import psutil
from confluent_kafka import Consumer, KafkaError, KafkaException, Producer

from ridethrough.gateway.config import MEBIBYTE, KafkaConfig
from ridethrough.gateway.connectors.kafka.local_plugin import REFUSAL_TEXT, create_plugin
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.model.config import split_address
from ridethrough.model.errors import InvalidInputError
from ridethrough.transport.tls import is_loopback

logger = logging.getLogger(__name__)

PROTOCOL = "kafka"
REQUEST_TIMEOUT_S = 2.0
METADATA_INTERVAL_S = 1.0
MAX_FETCH_BYTES = 8 * MEBIBYTE  # of a partition; each response ends with a partial batch, which is fetched again
_REMOTE_HOST_REMEDY = "set security.protocol in kafka.properties"


def build_properties(config: KafkaConfig, allow_plaintext: bool, metrics: GatewayMetrics) -> dict[str, Any]:
    """Return the librdkafka properties that consumers and producers share."""

    def handle_error(error: KafkaError) -> None:
        metrics.errors.labels(PROTOCOL).inc()
        remedy = {"remedy": _REMOTE_HOST_REMEDY} if is_confined and REFUSAL_TEXT in error.str() else {}
        logger.warning("Kafka client error", extra={"error": error.str(), **remedy})

    is_confined = not (allow_plaintext or "security.protocol" in config.properties) and all(
        is_loopback(split_address(broker)[0]) for broker in config.brokers
    )
    protocol = {} if is_confined else {"security.protocol": "plaintext" if allow_plaintext else "ssl"}
    properties = {
        "bootstrap.servers": ",".join(config.brokers),
        "client.id": "ridethrough-gateway",
        **protocol,
        "reconnect.backoff.max.ms": 1000,
        # With the defaults of these three, a client waits a minute for a paused broker that has been replaced.
        "socket.timeout.ms": 3000,
        "socket.connection.setup.timeout.ms": 3000,
        "topic.metadata.refresh.interval.ms": 2000,
        "metadata.max.age.ms": 900_000,  # it would otherwise follow the refresh interval
        **config.properties,
        "error_cb": handle_error,
        "logger": logger,
    }
    if is_confined:  # without `security.protocol`, librdkafka uses plaintext
        own_paths = properties.get("plugin.library.paths")
        properties["plugin.library.paths"] = f"{own_paths};{create_plugin()}" if own_paths else create_plugin()
    return properties


def create_consumer(properties: dict[str, Any], checks_crcs: bool = True) -> Consumer:
    defaults = {
        "group.id": "ridethrough-gateway",  # the library needs one, although the group is never joined
        "fetch.wait.max.ms": 20,
        "fetch.queue.backoff.ms": 10,  # the default pause of 1 s after a burst would exceed a deadline
        "max.partition.fetch.bytes": MAX_FETCH_BYTES,
        "fetch.error.backoff.ms": 50,
    }
    # A silent offset reset would hide a gap. A broker does not verify the checksum of a batch that it serves.
    required = {"enable.auto.commit": False, "auto.offset.reset": "error", "check.crcs": checks_crcs}
    try:
        return Consumer({**defaults, **properties, **required})
    except KafkaException as error:
        raise InvalidInputError(f"kafka.properties: {error.args[0].str()}") from None


def create_producer(properties: dict[str, Any]) -> Producer:
    defaults = {
        "enable.idempotence": True,
        "request.timeout.ms": 3000,
        # A result that names 40,000 missing sources is near 1 MB. A broker applies its limit after compression.
        "compression.type": "zstd",
        "message.max.bytes": 64 * MEBIBYTE,
    }
    try:
        return Producer({**defaults, **properties})
    except KafkaException as error:
        raise InvalidInputError(f"kafka.properties: {error.args[0].str()}") from None


def check_properties(create_client: Callable[[dict[str, Any]], object], properties: dict[str, Any]) -> None:
    """Raise InvalidInputError for an invalid property, without connecting to a broker."""
    create_client(properties | {"bootstrap.servers": ""})


def _is_local_host(host: str) -> bool:
    """A broker advertises its machine's name by default. librdkafka may connect to any address of that name."""
    try:
        addresses = {ipaddress.ip_address(entry[4][0]) for entry in socket.getaddrinfo(host, None)}
        if remote := {str(address) for address in addresses if not (address.is_loopback or address.is_unspecified)}:
            remote -= {entry.address.partition("%")[0] for entry in chain(*psutil.net_if_addrs().values())}
    except (OSError, UnicodeError):
        return False
    return not remote


def list_partitions(consumer: Consumer, topic: str, properties: dict[str, Any]) -> dict[int, int]:
    """Return the broker that leads each partition, or -1. Blocks, and raises KafkaException."""
    cluster = consumer.list_topics(topic, REQUEST_TIMEOUT_S)
    for entry in () if "security.protocol" in properties else cluster.brokers.values():
        if not _is_local_host(str(entry.host)):  # the plugin refuses the connection; this error names the cause
            reason = f"a broker advertises the remote host {entry.host!r}; {_REMOTE_HOST_REMEDY}"
            raise KafkaException(KafkaError(KafkaError._INVALID_ARG, reason))
    metadata = cluster.topics[topic]
    if metadata.error is not None:
        raise KafkaException(metadata.error)
    return {index: entry.leader for index, entry in metadata.partitions.items()}
