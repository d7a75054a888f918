"""Recognizes bytes that have arrived before. SHA-256 would take as long as decoding them."""

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

_CIPHER, _NONCE = AESGCM(bytes(range(16))), bytes(12)
_MAX_STEP_BYTES = 2**30  # the library refuses 2 GiB


def compute_fingerprint(data: bytes | memoryview) -> bytes:
    """Return 16 bytes: the GMAC of `data`, with a key that every gateway shares.

    Two inputs collide by chance with a probability below 2^-100. A sender can construct a collision, but that gains
    it nothing: its token may send any reading of any source.
    """
    if len(data) > _MAX_STEP_BYTES:
        view = memoryview(data)
        data = compute_fingerprint(view[:_MAX_STEP_BYTES]) + compute_fingerprint(view[_MAX_STEP_BYTES:])
    return _CIPHER.encrypt(_NONCE, b"", data)
