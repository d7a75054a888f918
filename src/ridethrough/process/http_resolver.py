"""Adapts `resolve_host` to aiohttp. It is a separate module because workers do not import aiohttp."""

import socket

from aiohttp.abc import AbstractResolver, ResolveResult

from ridethrough.process.resolver import resolve_host


class HttpResolver(AbstractResolver):
    async def resolve(
        self, host: str, port: int = 0, family: socket.AddressFamily = socket.AF_UNSPEC
    ) -> list[ResolveResult]:
        return [
            ResolveResult(
                hostname=host,
                host=socket.getnameinfo(item.address, socket.NI_NUMERICHOST | socket.NI_NUMERICSERV)[0],
                port=port,
                family=item.family,
                proto=socket.IPPROTO_TCP,
                flags=socket.AI_NUMERICHOST | socket.AI_NUMERICSERV,
            )
            for item in await resolve_host(host, port)
            if family in (socket.AF_UNSPEC, item.family)
        ]

    async def close(self) -> None:
        """The lookups belong to the process, so there is nothing to release."""
