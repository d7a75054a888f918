"""Joins an `ssl.SSLObject` to a plain transport, for the links of the frame protocol.

The event loop's own TLS transport reserves 256 KiB for each connection and again for each read, and ends every read
with an exception. A worker has dozens of links that carry one small record at a time. See journal/delivery.md.
"""

import asyncio
import operator
import ssl
from collections.abc import Callable
from functools import partial
from typing import Any, cast

RECORD_BYTES = 1 << 14  # the largest plaintext of a TLS record; a `MemoryBIO` never shrinks, so it gets no more at once
CLOSE_TIMEOUT = 30.0  # seconds for the peer to read the remaining output and close its end


class TlsTransport(asyncio.Protocol, asyncio.Transport):
    """The protocol of a plain transport, and the transport of `protocol` once `handshake` has completed.

    `server_hostname` is None on the accepting end. The frames have lengths, so a close needs no `close_notify` alert.
    `schedule_step` runs each step of the handshake, and may defer it.
    """

    _transport: asyncio.Transport

    def __init__(
        self,
        protocol: asyncio.Protocol,
        context: ssl.SSLContext,
        server_hostname: str | None = None,
        schedule_step: Callable[[Callable[[], None]], None] = operator.call,
    ) -> None:
        self.handshake: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._protocol, self._schedule_step = protocol, schedule_step
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._session = context.wrap_bio(self._incoming, self._outgoing, server_hostname is None, server_hostname)
        self._is_established = self._is_closing = False
        self._close_timer: asyncio.TimerHandle | None = None

    async def wait_for_handshake(self) -> None:
        """Raise `OSError` if it fails. That and a cancellation close the connection."""
        try:
            await self.handshake
        except BaseException:
            self._transport.close()
            raise

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._schedule_step(self._continue_handshake)

    def data_received(self, data: bytes) -> None:
        if data and not self._is_established and not self._is_closing:
            self._incoming.write(data)
            self._schedule_step(partial(self.data_received, b""))
            return
        if len(data) > RECORD_BYTES:
            parts = [self._decrypt(data[start : start + RECORD_BYTES]) for start in range(0, len(data), RECORD_BYTES)]
            plaintext = b"".join(parts)
        else:
            plaintext = self._decrypt(data)
        if plaintext and not self._is_closing:
            self._protocol.data_received(plaintext)

    def connection_lost(self, exc: Exception | None) -> None:
        self._is_closing = True
        if self._close_timer is not None:
            self._close_timer.cancel()
        if self._is_established:
            self._protocol.connection_lost(exc)
        elif not self.handshake.done():
            self.handshake.set_exception(exc or ConnectionResetError("the peer closed during the TLS handshake"))

    def pause_writing(self) -> None:
        self._protocol.pause_writing()

    def resume_writing(self) -> None:
        self._protocol.resume_writing()

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if len(data) <= RECORD_BYTES:
            self._session.write(data)
            self._transport.write(self._outgoing.read())
            return
        view, records = memoryview(data), []
        for start in range(0, len(view), RECORD_BYTES):
            self._session.write(view[start : start + RECORD_BYTES])
            records.append(self._outgoing.read())
        self._transport.write(b"".join(records))

    def close(self) -> None:
        """Wait for the peer's close. With unread input, the kernel would reset the connection and drop the output."""
        if not self.is_closing():
            self._is_closing = True
            self._close_timer = asyncio.get_running_loop().call_later(CLOSE_TIMEOUT, self.abort)
            try:
                self._transport.write_eof()
            except OSError:  # the peer has reset the connection
                self.abort()

    def abort(self) -> None:
        self._is_closing = True
        self._transport.abort()

    def is_closing(self) -> bool:
        return self._is_closing or self._transport.is_closing()

    def get_write_buffer_size(self) -> int:
        return self._transport.get_write_buffer_size()

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        return self._transport.get_extra_info(name, default)

    def _continue_handshake(self) -> None:
        if self.handshake.done() or self._transport.is_closing():  # it has failed or was cancelled
            return
        try:
            self._session.do_handshake()
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLError as error:
            self.handshake.set_exception(error)
        else:
            self._is_established = True
        self._transport.write(self._outgoing.read())  # also an alert that names the failure
        if self._is_established:
            self.handshake.set_result(None)
            self._protocol.connection_made(self)

    def _decrypt(self, data: bytes) -> bytes:
        if self._is_closing:
            return b""
        self._incoming.write(data)
        if not self._is_established:
            self._continue_handshake()
        plaintext = b""
        try:
            while self._is_established and self._incoming.pending:  # each call consumes one record
                if not (record := self._session.read(RECORD_BYTES)):  # the peer's `close_notify`
                    self._transport.close()
                    break
                plaintext += record
        except ssl.SSLWantReadError:  # the rest of a record is in transit
            pass
        except ssl.SSLError:
            self.abort()
        return plaintext
