"""Waits until the Produce requests of a producer that has ended are either visible to a consumer or discarded.

Such a request can outlive its process in three places: in an orphaned socket, whose data the kernel retransmits; in the
leader's log above the high watermark, while an in-sync follower is down; and in the queue of a proxy or a broker.
journal/bugs/W18-kafka-window-twice.md says why a transactional id does not fence the producer by default.
"""

import asyncio
import ipaddress
import logging
import socket
import sys
import time
from collections.abc import Callable, Collection
from contextlib import suppress
from typing import Any

from confluent_kafka import KafkaException
from confluent_kafka.admin import AdminClient, ConfigResource, ResourceType  # type: ignore[attr-defined]

from ridethrough.gateway.connectors.kafka.clients import REQUEST_TIMEOUT_S

logger = logging.getLogger(__name__)

QUEUE_DELAY_S = 2.0
_ORPHAN_TIMEOUT_S = 120.0  # Linux retransmits an orphan's data for about 100 s
_FOLLOWER_TIMEOUT_S = 20.0  # a controller removes a silent broker from the in-sync replicas after 9 s, or 18 s
_POLL_INTERVAL_S = 0.5
_CLOSING_STATES = ("04", "09", "0B")  # FIN_WAIT1, LAST_ACK and CLOSING


async def wait_for_earlier_writes(topic: str, partitions: Collection[int], properties: dict[str, Any]) -> None:
    """Call this once the leaders of `partitions` have answered a request. Raise KafkaException."""
    client = AdminClient(properties)

    def list_replicas() -> tuple[set[tuple[str, int]], set[int]]:
        """Return the leaders' addresses and the in-sync followers' ids."""
        metadata = client.list_topics(topic, REQUEST_TIMEOUT_S)
        entries = [entry for entry in metadata.topics[topic].partitions.values() if entry.id in partitions]
        leaders = [metadata.brokers[entry.leader] for entry in entries if entry.leader in metadata.brokers]
        followers = {broker for entry in entries for broker in entry.isrs if broker != entry.leader}
        return {(str(leader.host), leader.port) for leader in leaders}, followers

    addresses = await asyncio.to_thread(lambda: _resolve_addresses(list_replicas()[0]))
    if orphans := await asyncio.to_thread(list_orphaned_sockets, addresses):
        await _wait_while(
            lambda: bool(orphans & list_orphaned_sockets(addresses)), _ORPHAN_TIMEOUT_S, "an orphaned socket"
        )
    await _wait_while(lambda: _has_silent_broker(client, list_replicas()[1]), _FOLLOWER_TIMEOUT_S, "a silent follower")
    await asyncio.sleep(QUEUE_DELAY_S)


async def _wait_while(is_blocked: Callable[[], bool], timeout_s: float, cause: str) -> None:
    deadline = time.monotonic() + timeout_s
    if not await asyncio.to_thread(is_blocked):
        return
    logger.warning("an earlier Kafka write may be in progress; waiting", extra={"cause": cause, "timeout_s": timeout_s})
    while time.monotonic() < deadline and await asyncio.to_thread(is_blocked):
        await asyncio.sleep(_POLL_INTERVAL_S)


def _has_silent_broker(client: AdminClient, brokers: Collection[int]) -> bool:
    """DescribeConfigs goes to the broker that it names. A refusal, which has a positive code, is an answer."""
    futures = [
        future
        for broker in brokers
        for future in client.describe_configs(
            [ConfigResource(ResourceType.BROKER, str(broker))], request_timeout=REQUEST_TIMEOUT_S
        ).values()
    ]
    errors = [future.exception() for future in futures]
    return any(isinstance(error, KafkaException) and error.args[0].code() < 0 for error in errors)


def _resolve_addresses(addresses: Collection[tuple[str, int]]) -> set[tuple[str, int]]:
    resolved: set[tuple[str, int]] = set()
    for host, port in addresses:
        with suppress(OSError, UnicodeError):
            resolved.update((str(entry[4][0]), port) for entry in socket.getaddrinfo(host, port))
    return resolved


def list_orphaned_sockets(addresses: Collection[tuple[str, int]]) -> set[tuple[str, str]]:
    """Return the endpoints of this host's closed TCP sockets that have unacknowledged data for one of `addresses`."""
    orphans = set()
    for name in ("tcp", "tcp6"):
        with suppress(OSError), open(f"/proc/self/net/{name}", encoding="ascii") as table:
            for line in table:
                _, local, remote, state, queue_sizes, _ = line.split(maxsplit=5)
                # The FIN counts as one byte.
                if state in _CLOSING_STATES and int(queue_sizes[:8], 16) > 1 and _parse_endpoint(remote) in addresses:
                    orphans.add((local, remote))
    return orphans


def _parse_endpoint(text: str) -> tuple[str, int]:
    """The kernel prints an address as 32-bit words in the host's byte order."""
    words, _, port = text.partition(":")
    packed = b"".join(int(words[start : start + 8], 16).to_bytes(4, sys.byteorder) for start in range(0, len(words), 8))
    return str(ipaddress.ip_address(packed)), int(port, 16)
