"""The base types of all messages."""

import msgspec


class Message(msgspec.Struct, frozen=True, array_like=True, tag=True, gc=False):
    """A field named `epoch` is the number of the sender's epoch, or 0 if it has none."""


class DataMessage(Message, frozen=True):
    """Sent through an `Endpoint`, so it may arrive repeatedly, out of order and through a forwarder."""


class DeliveryMessage(Message, frozen=True):
    """Sent and handled by an `Endpoint` itself."""
