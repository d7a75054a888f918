"""Fetches the connector document that the epoch names. Only a member gateway's role may."""

import asyncio
import itertools
import time
from collections.abc import Callable
from contextlib import suppress

import msgspec

from ridethrough.gateway.membership import Membership
from ridethrough.model.connectors import ConnectorDocument
from ridethrough.model.encoding import compute_digest, decompress
from ridethrough.transport.messages import ConnectorReply, ConnectorRequest

_REPLY_TIMEOUT_S = 0.5
_MISS_DELAY_S = 0.01  # a placer other than the committer loads the document within milliseconds
_MAX_WAIT_S = 2.0  # from an epoch with another document, for which HTTP requests wait for its mapping


class ConnectorDefinitions:
    """`document` is the latest one that was fetched."""

    def __init__(self, membership: Membership, on_change: Callable[[], None]) -> None:
        self.digest, self.document = b"", ConnectorDocument(())
        self._membership, self._on_change = membership, on_change
        self._required_digest, self._required_time = b"", 0.0
        self._is_current, self._is_outdated = asyncio.Event(), asyncio.Event()
        self._is_current.set()
        self._replies: asyncio.Queue[ConnectorReply] = asyncio.Queue()
        membership.on_connector_reply = self._replies.put_nowait

    def require_digest(self, digest: bytes) -> None:
        if digest != self._required_digest:
            self._required_digest, self._required_time = digest, time.monotonic()
            self._update_events()

    async def wait_until_current(self) -> bool:
        """Return False if the epoch has connectors, and no document has been fetched yet."""
        if not self._is_current.is_set():
            with suppress(TimeoutError):
                await asyncio.wait_for(self._is_current.wait(), self._required_time + _MAX_WAIT_S - time.monotonic())
        return bool(self.digest) or not self._required_digest

    async def run(self) -> None:
        """Ask the placers in turn, until cancelled."""
        for attempt in itertools.count():
            await self._is_outdated.wait()
            if not (digest := self._required_digest):
                self._adopt_document(digest, ConnectorDocument(()))
            elif compute_digest(blob := await self._request_blob(digest, attempt)) == digest:
                text = await asyncio.to_thread(decompress, blob)
                self._adopt_document(digest, await asyncio.to_thread(msgspec.json.decode, text, type=ConnectorDocument))
            else:
                await asyncio.sleep(_MISS_DELAY_S)

    async def _request_blob(self, digest: bytes, attempt: int) -> bytes:
        """A late reply to an earlier request counts too."""
        if self._replies.empty() and (links := list(self._membership.placer_links.list_links())):
            links[attempt % len(links)].send(ConnectorRequest(digest))
        try:
            return (await asyncio.wait_for(self._replies.get(), _REPLY_TIMEOUT_S)).blob
        except TimeoutError:
            return b""

    def _adopt_document(self, digest: bytes, document: ConnectorDocument) -> None:
        self.digest, self.document = digest, document
        self._on_change()
        self._update_events()

    def _update_events(self) -> None:
        events = self._is_current, self._is_outdated
        events[self.digest != self._required_digest].set()
        events[self.digest == self._required_digest].clear()
