"""Signed envelopes, by which the final receiver of forwarded messages authenticates their original sender."""

from collections.abc import Iterable

from ridethrough.transport import framing
from ridethrough.transport.messages import (
    SELF_IDENTIFYING_MESSAGES,
    Acknowledgement,
    AcknowledgementRequest,
    DataMessage,
    Envelope,
    Message,
)
from ridethrough.transport.node import ProtocolError, Signer


def create_envelope(signer: Signer, receiver: int, messages: Iterable[Message]) -> Envelope:
    buffer = bytearray()
    for message in messages:
        framing.append_frame(buffer, message)
    payload = bytes(buffer)
    return Envelope(receiver, payload, signer.sign_payload(str(receiver), payload))


def open_envelope(signer: Signer, envelope: Envelope) -> tuple[int, list[Message]]:
    """Return the sender's incarnation and its messages, after the checks that a direct link would apply to them."""
    roles, sender = signer.verify_proof(envelope.proof, str(signer.incarnation), envelope.payload)
    decoder = framing.get_role_decoder(roles) if roles else framing.SERVER_DECODER
    messages = list(framing.FrameReader(decoder, framing.MAX_FRAME_BYTES).read_messages(envelope.payload))
    for message in messages:
        if not isinstance(message, DataMessage | AcknowledgementRequest | Acknowledgement):
            raise ProtocolError(f"a message of type {type(message).__name__} may not be forwarded")
        if isinstance(message, SELF_IDENTIFYING_MESSAGES) and message.incarnation != sender:
            raise ProtocolError(f"incarnation {sender} sent a message as incarnation {message.incarnation}")
    return sender, messages
