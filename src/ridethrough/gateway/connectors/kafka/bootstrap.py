"""Asks a bootstrap broker for the advertised hosts. A librdkafka client would connect to them before it answers."""

import io
import socket
import struct
from urllib.parse import urlsplit

from confluent_kafka import KafkaError, KafkaException

_DEFAULT_PORT = 9092
_MAX_RESPONSE_BYTES = 2**20
_CLIENT_ID = b"ridethrough-gateway"
# Metadata (API key 3), version 4, which brokers accept since Kafka 0.11; it names no topic and creates none.
_REQUEST = struct.pack(">hhih", 3, 4, 0, len(_CLIENT_ID)) + _CLIENT_ID + struct.pack(">i?", 0, False)


def fetch_advertised_hosts(bootstrap_servers: str, timeout_s: float) -> set[str]:
    """Return the hosts that the first answering server lists. Blocks, and raises KafkaException."""
    errors = []
    for address in bootstrap_servers.split(","):
        try:
            url = urlsplit(f"//{address.strip().rpartition('://')[2]}")
            with socket.create_connection((url.hostname, url.port or _DEFAULT_PORT), timeout_s) as connection:
                connection.sendall(len(_REQUEST).to_bytes(4) + _REQUEST)
                with connection.makefile("rb") as stream:
                    return _parse_hosts(stream.read(min(int.from_bytes(stream.read(4)), _MAX_RESPONSE_BYTES)))
        except (OSError, ValueError, struct.error) as error:
            errors.append(f"{address}: {error}")
    raise KafkaException(KafkaError(KafkaError._TRANSPORT, f"no broker sent metadata: {'; '.join(errors)}"))


def _parse_hosts(response: bytes) -> set[str]:
    stream, hosts = io.BytesIO(response), set()
    _correlation_id, _throttle_time_ms, broker_count = struct.unpack(">iii", stream.read(12))
    for _ in range(broker_count):
        _node_id, host_length = struct.unpack(">ih", stream.read(6))
        hosts.add(stream.read(host_length).decode())
        _port, rack_length = struct.unpack(">ih", stream.read(6))
        stream.read(max(rack_length, 0))
    if not hosts:
        raise ValueError("the response lists no broker")
    return hosts
