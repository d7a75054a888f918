"""Messages that distribute epochs and catalogs."""

from ridethrough.transport.messages.base import Message


class Watch(Message, frozen=True):
    """Requests every epoch after `epoch`."""

    epoch: int


class EpochUpdate(Message, frozen=True):
    epoch: int
    digest: bytes
    base_digest: bytes  # of the epoch against which `payload` is a delta; empty if it is self-contained
    payload: bytes
    graph_blobs: tuple[bytes, ...]  # those that the base epoch does not name
    signature: bytes = b""  # a placer's, of `epoch` and `digest`; links add and verify it


class CatalogRequest(Message, frozen=True):
    digest: bytes


class CatalogReply(Message, frozen=True):
    blob: bytes  # empty if this placer has not loaded that catalog
