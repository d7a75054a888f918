"""Applies partitions to etcd's peer traffic.

Members advertise Unix socket URLs that are relative to their working directories. In each member's directory those
names link to sockets of this proxy, so the socket identifies both ends of a connection. TLS passes through unchanged.
"""

import asyncio
import contextlib
from collections.abc import Iterable
from functools import partial
from typing import NamedTuple

from ridethrough.model.config import split_address
from ridethrough.testbed.faults.latency import DelayQueue, write_if_open
from ridethrough.testbed.faults.table import FaultTable

_READ_SIZE = 1 << 18
_CONNECT_TIMEOUT = 2.0  # above etcd's dial timeout; it bounds the connections that accumulate during a partition


class Route(NamedTuple):
    socket_path: str
    source_id: int
    destination_id: int
    destination_address: str


async def serve_routes(table: FaultTable, routes: Iterable[Route], delay: float, shutdown: asyncio.Event) -> None:
    """`delay` is the one-way time in seconds."""
    queue = DelayQueue(delay)
    servers = [
        await asyncio.start_unix_server(partial(_forward_connection, table, queue, route), route.socket_path)
        for route in routes
    ]
    await shutdown.wait()
    for server in servers:
        server.close()


async def _forward_connection(
    table: FaultTable, queue: DelayQueue, route: Route, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
) -> None:
    with contextlib.closing(writer):
        try:
            async with asyncio.timeout(_CONNECT_TIMEOUT):
                await table.wait_until_reachable(route.source_id, route.destination_id)
                await table.wait_until_reachable(route.destination_id, route.source_id)
                peer_reader, peer_writer = await asyncio.open_connection(*split_address(route.destination_address))
        except OSError:
            return
        await asyncio.gather(
            _copy_stream(table, queue, route.source_id, route.destination_id, reader, peer_writer),
            _copy_stream(table, queue, route.destination_id, route.source_id, peer_reader, writer),
        )


async def _copy_stream(
    table: FaultTable,
    queue: DelayQueue,
    source_id: int,
    destination_id: int,
    reader: asyncio.StreamReader,
    writer: asyncio.StreamWriter,
) -> None:
    with contextlib.closing(writer):
        with contextlib.suppress(OSError):
            while data := await reader.read(_READ_SIZE):
                await table.wait_until_reachable(source_id, destination_id)
                if writer.is_closing():
                    return
                queue.add_callback(partial(write_if_open, writer, data))
                await writer.drain()
        await table.wait_until_reachable(source_id, destination_id)
