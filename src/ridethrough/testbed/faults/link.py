"""Frame-protocol links that behave as TCP does across a network that drops packets.

Bytes, end of file and refused connections are held until the heal. A link that holds anything for the transport's
`TCP_USER_TIMEOUT` fails, and what it held is lost. Each end enforces both directions, so that a client with ordinary
links is cut off too. A connecting node identifies itself in a preamble.
"""

import asyncio
import math
import socket
import struct
import time
from typing import ClassVar

from ridethrough.model.scenario import Traffic
from ridethrough.testbed.faults.table import HEAL_POLL_INTERVAL, FaultTable
from ridethrough.testbed.hosting.topology import EXTERNAL_CLIENT_ID
from ridethrough.transport import messages
from ridethrough.transport.tcp import UNACKNOWLEDGED_TIMEOUT_MS, TcpLink, TcpNetwork

_PREAMBLE_MARKER = b"\xff" * 4  # not a valid frame length
_PREAMBLE = struct.Struct("<4si")
_MESSAGE_TRAFFIC: dict[type[messages.Message], Traffic] = {
    **dict.fromkeys(
        (messages.Heartbeat, messages.RelayReport, messages.Probe, messages.ProbeReply, messages.PlacerHeartbeat),
        Traffic.HEARTBEATS,
    ),
    messages.PathProbe: Traffic.DATA,
    **dict.fromkeys(
        (messages.ReportAcknowledgement, messages.HeartbeatRequest, messages.GatewayHeartbeat), Traffic.HEARTBEATS
    ),
    **dict.fromkeys((messages.Forward, messages.ForwardReply, messages.GatewayProbe), Traffic.DATA),
    **dict.fromkeys((messages.PartitionReport, messages.LeaseRequest), Traffic.DATA),
    **dict.fromkeys((messages.DataMessage, messages.DeliveryMessage, messages.Ping, messages.Pong), Traffic.DATA),
}


def _classify_message(message: messages.Message) -> Traffic | None:
    return next((_MESSAGE_TRAFFIC[base] for base in type(message).__mro__ if base in _MESSAGE_TRAFFIC), None)


class PartitionableLink(TcpLink):
    """`create_link_type` sets the class variables."""

    table: ClassVar[FaultTable]
    node_id: ClassVar[int]
    node_ids: ClassVar[dict[str, int]]  # by address

    def __init__(self, network: TcpNetwork, address: str | None) -> None:
        self.peer_id = self.node_ids.get(address or "", EXTERNAL_CLIENT_ID)
        self._preamble: bytes | None = b"" if address is None else None  # None once the peer is identified
        self._held_input: list[bytes] = []
        self._held_messages: list[messages.Message] = []
        self._is_close_held = False
        self._poll_timer: asyncio.TimerHandle | None = None
        self._hold_deadline: float | None = None
        super().__init__(network, address)
        if address in self.node_ids:  # a server that the testbed did not start expects no preamble
            self._output[:0] = _PREAMBLE.pack(_PREAMBLE_MARKER, self.node_id)

    async def connect_socket(self, host: str, port: int) -> socket.socket:
        await self.table.wait_until_reachable(self.node_id, self.peer_id)
        return await super().connect_socket(host, port)

    def send(self, message: messages.Message) -> None:
        if (self._held_messages or self.table.has_partitions()) and _classify_message(message) is not None:
            self._held_messages.append(message)
            self._release_messages()
        else:
            super().send(message)

    def measure_progress_age(self) -> float | None:
        """A network that drops packets in either direction lets no acknowledgement of TCP arrive."""
        ends = (self.node_id, self.peer_id), (self.peer_id, self.node_id)
        if self.table.has_partitions() and any(
            {Traffic.ALL, Traffic.DATA}.intersection(self.table.find_dropped_traffic(*pair)) for pair in ends
        ):
            return math.inf
        return super().measure_progress_age()

    def flush(self) -> None:
        if not (self.table.has_partitions() and self._is_cut(self.node_id, self.peer_id)):
            super().flush()
        elif self.transport is not None and (self._output or self.is_closed):
            self._schedule_poll()

    def data_received(self, data: bytes) -> None:
        if self._preamble is not None:
            data = self._preamble = self._preamble + data
            if len(data) < _PREAMBLE.size and _PREAMBLE_MARKER.startswith(data[: len(_PREAMBLE_MARKER)]):
                return
            self._preamble = None
            if data.startswith(_PREAMBLE_MARKER):
                self.peer_id, data = _PREAMBLE.unpack_from(data)[1], data[_PREAMBLE.size :]
        if self._held_input or (self.table.has_partitions() and self._is_cut(self.peer_id, self.node_id)):
            self._held_input.append(data)
            self._schedule_poll()
        else:
            super().data_received(data)

    def connection_lost(self, exc: Exception | None) -> None:
        is_local_event = self.is_closed or isinstance(exc, TimeoutError)
        if not is_local_event and (self._held_input or self._is_cut(self.peer_id, self.node_id)):
            self._is_close_held = True
            self._schedule_poll()
        else:
            self._discard_held_traffic()
            super().connection_lost(exc)

    def _is_cut(self, source: int, destination: int) -> bool:
        if not self.table.has_partitions():
            return False
        traffic = self.table.find_dropped_traffic(source, destination)
        return Traffic.ALL in traffic or (Traffic.DATA in traffic and self.peer_id == EXTERNAL_CLIENT_ID)

    def _release_messages(self) -> None:
        dropped = self.table.find_dropped_traffic(self.node_id, self.peer_id)
        pending, self._held_messages = self._held_messages, []
        for message in pending:
            if _classify_message(message) in dropped:
                self._held_messages.append(message)
                self._schedule_poll()
            else:
                super().send(message)

    def _schedule_poll(self) -> None:
        if self._poll_timer is None:
            self._poll_timer = self.network.loop.call_later(HEAL_POLL_INTERVAL, self._poll_partition)
            self._hold_deadline = self._hold_deadline or time.monotonic() + UNACKNOWLEDGED_TIMEOUT_MS / 1000

    def _poll_partition(self) -> None:
        self._poll_timer = None
        self._release_messages()
        self.flush()
        held_input, self._held_input = self._held_input, []
        for data in held_input:
            self.data_received(data)
        if self._is_close_held:
            self.connection_lost(None)
        if self._poll_timer is None:
            self._hold_deadline = None
        elif self._hold_deadline is not None and time.monotonic() >= self._hold_deadline:
            if self.transport is not None:
                self.transport.abort()
            self.connection_lost(TimeoutError())

    def _discard_held_traffic(self) -> None:
        self._held_input, self._held_messages, self._is_close_held = [], [], False


def create_link_type(table: FaultTable, node_id: int, node_ids: dict[str, int]) -> type[TcpLink]:
    """Return the link type of the node `node_id`. `node_ids` maps each listening address to its node."""
    return type("NodeLink", (PartitionableLink,), {"table": table, "node_id": node_id, "node_ids": node_ids})
