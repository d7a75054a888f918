"""Messages that open, authenticate, test and close a connection."""

from datetime import datetime
from typing import Annotated

import msgspec

from ridethrough.model.config import Role
from ridethrough.transport.messages.base import Message

PROTOCOL_VERSION = 4


class Certificate(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A placer's statement that the holder of a key has presented the token with this digest."""

    token_digest: str
    signature: bytes


class Proof(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Authenticates one payload to one receiver. See `Keychain`."""

    public_key: bytes
    signature: bytes
    certificate: Certificate | None  # None until a placer has answered


class Hello(Message, frozen=True):
    """The first frame on every connection. It and `Refusal` keep their leading fields in every protocol version."""

    version: int
    token: str  # empty unless the server is a placer, or both ends are workers
    role: Role | None = None  # that the client needs; a token without it is refused at once
    proof: Proof | None = None
    certificate_expiry: Annotated[datetime, msgspec.Meta(tz=True)] | None = None  # of the sender's TLS certificates


class Grant(Message, frozen=True):
    """A placer's answer to a `Hello` with a proof. The link consumes it."""

    placer_keys: Annotated[tuple[bytes, ...], msgspec.Meta(min_length=1)]  # the first has signed `certificate`
    certificate: Certificate
    token_digests: dict[Role, tuple[str, ...]] | None = None  # of the placer's file; only for a server


class Refusal(Message, frozen=True):
    """The last frame before a server closes a connection for a protocol or permission error."""

    reason: str


class Ping(Message, frozen=True):
    pass


class Pong(Message, frozen=True):
    pass


class Compressed(Message, frozen=True):
    """Another message, as encoded by `compress_message`. A link expands it before its node sees it."""

    payload: bytes
