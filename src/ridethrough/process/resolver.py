"""Resolves host names so that a lookup that hangs delays only the connections to that name.

`getaddrinfo` cannot be cancelled. In a shared thread pool, abandoned lookups would delay every other one, and so would
an application's own jobs. So each name has at most one pending lookup, in a thread of its own.
"""

import asyncio
import contextlib
import os
import socket
import threading
import time
from concurrent.futures import Future
from typing import Any, NamedTuple

UNREAD_RESULT_LIFETIME = 10.0  # seconds; a lookup that outlasts its callers' timeouts serves their next attempt


class SocketAddress(NamedTuple):
    family: socket.AddressFamily
    address: tuple[Any, ...]  # the argument of `socket.connect`


class _LookupResult(NamedTuple):
    addresses: list[SocketAddress]
    expiry: float  # monotonic


_lookups: dict[str, Future[_LookupResult]] = {}  # by host, until a caller has read the outcome
os.register_at_fork(after_in_child=_lookups.clear)


async def resolve_host(host: str, port: int) -> list[SocketAddress]:
    """Return the addresses of `host` in order of preference, or raise `OSError`. A numeric `host` needs no thread."""
    try:
        addresses = _list_addresses(host, socket.AI_NUMERICHOST)
    except OSError:
        lookup = _lookups.get(host)
        if lookup is None or _is_obsolete(lookup):
            lookup = _lookups[host] = _start_lookup(host)
        try:
            addresses = (await asyncio.wrap_future(lookup)).addresses
        finally:
            if lookup.done() and _lookups.get(host) is lookup:
                with contextlib.suppress(KeyError):  # another thread's event loop may have read it too
                    del _lookups[host]
    return [SocketAddress(family, (address[0], port, *address[2:])) for family, address in addresses]


def _list_addresses(host: str, flags: int = 0) -> list[SocketAddress]:
    try:
        entries = socket.getaddrinfo(host, 0, type=socket.SOCK_STREAM, flags=flags)
    except ValueError as error:
        raise OSError(f"host {host!r} is not a valid name: {error}") from None
    return [SocketAddress(family, address) for family, _, _, _, address in entries]


def _is_obsolete(lookup: Future[_LookupResult]) -> bool:
    return lookup.done() and (lookup.exception() is not None or time.monotonic() > lookup.result().expiry)


def _start_lookup(host: str) -> Future[_LookupResult]:
    def run_lookup() -> None:
        try:
            lookup.set_result(_LookupResult(_list_addresses(host), time.monotonic() + UNREAD_RESULT_LIFETIME))
        except Exception as error:
            lookup.set_exception(error)

    lookup: Future[_LookupResult] = Future()
    lookup.set_running_or_notify_cancel()  # so that one caller's timeout does not cancel it for the others
    try:
        threading.Thread(target=run_lookup, name=f"resolve:{host}", daemon=True).start()
    except RuntimeError as error:
        raise OSError(f"cannot resolve host {host!r}: {error}") from None
    return lookup
