"""The routes from a worker to the workers of its followers. Performs no I/O.

Streams have connections of their own, so that a snapshot never delays a partial. While such a connection does not
answer, its records go through the data plane, which reroutes them through a third worker.
"""

import math
from collections.abc import Callable, Collection, Iterator

from ridethrough.model.data.operator_state import CandidateRecord, InputRecord, StateRecord
from ridethrough.transport.delivery.endpoint import Endpoint
from ridethrough.transport.messages import Ping, StateRecords
from ridethrough.transport.node import Link, Network
from ridethrough.transport.pool import LinkPool
from ridethrough.worker.replication.stream import FRAGMENT_BYTES, STREAM_TIMEOUT

ANSWER_TIMEOUT = 2.0  # allows for one frame on a lossy link, to which an alternate route would only add traffic
MIN_ANSWERED_BYTES = 64 << 10
PROBE_INTERVAL = 1.0
MAX_DIRECT_BYTES, MAX_REROUTED_BYTES = 8 * FRAGMENT_BYTES, 2 * FRAGMENT_BYTES  # unacknowledged, to one worker
MAX_RECORDS_PER_FRAME = 64


class StreamRoutes:
    """`restart_streams(address)` is called when records to `address` may have been lost."""

    def __init__(self, incarnation: int, network: Network, restart_streams: Callable[[str], None]) -> None:
        self.endpoint: Endpoint | None = None
        self._incarnation, self._restart_streams = incarnation, restart_streams
        self._links = LinkPool(network, self._handle_open)
        self._timeouts: dict[str, float] = {}  # of the connections that owe an answer
        self._rerouted: set[str] = set()

    def set_addresses(self, addresses: Collection[str], now: float) -> None:
        self._timeouts = {address: time for address, time in self._timeouts.items() if address in addresses}
        self._rerouted.intersection_update(addresses)
        self._links.set_addresses(addresses, now)

    def get_byte_limit(self, address: str) -> int:
        return MAX_REROUTED_BYTES if address in self._rerouted else MAX_DIRECT_BYTES

    def send_records(self, address: str, records: list[StateRecord], now: float) -> None:
        for group, byte_count in _group_records(records):
            message = StateRecords(self._incarnation, group)
            if address in self._rerouted and self.endpoint is not None:
                self.endpoint.send(address, message, now, now + STREAM_TIMEOUT, byte_count=byte_count)
                continue
            self._links.send(address, message)
            if needs_answer(message):
                self._timeouts.setdefault(address, now + ANSWER_TIMEOUT)

    def record_answer(self, link: Link) -> str | int | None:
        """Return the authenticated address or incarnation of the worker that has answered on `link`."""
        if (address := self._links.get_address(link)) is None:
            return self.endpoint.get_sender(link) if self.endpoint is not None else None
        self._timeouts.pop(address, None)
        self._rerouted.discard(address)
        return address

    def handle_close(self, link: Link, now: float) -> None:
        self._links.handle_close(link, now)

    def advance(self, now: float) -> float:
        for address in [address for address, time in self._timeouts.items() if time <= now]:
            if address not in self._rerouted:
                self._rerouted.add(address)
                self._restart_streams(address)
            self._links.send(address, Ping())
            self._timeouts[address] = now + PROBE_INTERVAL
        return min(self._links.advance(now), min(self._timeouts.values(), default=math.inf))

    def _handle_open(self, address: str, link: Link) -> None:
        if address in self._rerouted:
            link.send(Ping())
        else:
            self._restart_streams(address)


def needs_answer(message: StateRecords) -> bool:
    """Candidates and small inputs alone are not acknowledged, which saves waking their sender."""
    return any(
        len(record.data) >= MIN_ANSWERED_BYTES if type(record) is InputRecord else type(record) is not CandidateRecord
        for record in message.records
    )


def _group_records(records: list[StateRecord]) -> Iterator[tuple[list[StateRecord], int]]:
    """Yield the records of each frame, and their size. Frames are small, so that answers show progress."""
    start = byte_count = 0
    for end, record in enumerate(records, 1):
        byte_count += len(getattr(record, "data", b""))
        if byte_count >= FRAGMENT_BYTES or end in (start + MAX_RECORDS_PER_FRAME, len(records)):
            yield records[start:end], byte_count
            start, byte_count = end, 0
