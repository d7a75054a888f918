"""Applies partitions to a placer's HTTP traffic: its calls to etcd and to other placers, and its admin API."""

import aiohttp
from aiohttp import web
from aiohttp.typedefs import Handler, Middleware

from ridethrough.testbed.faults.table import FaultTable
from ridethrough.testbed.hosting.topology import EXTERNAL_CLIENT_ID

_SOURCE_HEADER = "X-Testbed-Node"


def create_client_middleware(table: FaultTable, node_id: int, node_ids: dict[str, int]) -> aiohttp.ClientMiddlewareType:
    async def hold_request(
        request: aiohttp.ClientRequest, handler: aiohttp.ClientHandlerType
    ) -> aiohttp.ClientResponse:
        peer_id = node_ids.get(f"{request.url.host}:{request.url.port}", EXTERNAL_CLIENT_ID)
        request.headers[_SOURCE_HEADER] = str(node_id)
        await table.wait_until_reachable(node_id, peer_id)
        try:
            response = await handler(request)
        except (aiohttp.ClientError, OSError):
            await table.wait_until_reachable(peer_id, node_id)
            raise
        try:
            await table.wait_until_reachable(peer_id, node_id)
        except BaseException:
            response.close()
            raise
        return response

    return hold_request


def create_server_middleware(table: FaultTable, node_id: int) -> Middleware:
    @web.middleware
    async def hold_request(request: web.Request, handler: Handler) -> web.StreamResponse:
        source = request.headers.get(_SOURCE_HEADER, "")[:9]
        peer_id = int(source) if source.isdecimal() else EXTERNAL_CLIENT_ID
        await table.wait_until_reachable(peer_id, node_id)
        if request.transport is None:
            raise web.HTTPRequestTimeout(text="the client disconnected during a partition")
        try:
            return await handler(request)
        finally:
            await table.wait_until_reachable(node_id, peer_id)

    return hold_request
