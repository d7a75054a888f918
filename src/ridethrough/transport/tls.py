"""TLS contexts, and the rule that plaintext stays on loopback."""

import contextlib
import ipaddress
import ssl
from datetime import datetime
from functools import lru_cache
from pathlib import Path
from typing import NamedTuple

from ridethrough.model.config import ClientConfig
from ridethrough.model.errors import InvalidInputError

# A failover opens hundreds of links at once. A handshake takes 1.3 ms of CPU time with P-256, the certificates' curve,
# and 7 ms on a host that prefers P-384. See journal/separate-machines.md.
KEY_EXCHANGE_GROUP = "prime256v1"
# From this version on, selecting a group would disable the default post-quantum key exchange.
_HYBRID_OPENSSL_VERSION = (3, 5)
# X509_V_ERR_ CERT_SIGNATURE_FAILURE (another authority of the same name), SELF_SIGNED_CERT_IN_CHAIN,
# UNABLE_TO_GET_ISSUER_CERT_LOCALLY and UNABLE_TO_VERIFY_LEAF_SIGNATURE. An expired certificate has another code.
_UNKNOWN_AUTHORITY_CODES = (7, 19, 20, 21)


@lru_cache(maxsize=1024)
def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def check_encryption(config: ClientConfig, host: str) -> None:
    if config.tls is None and not config.allow_plaintext and not is_loopback(host):
        raise InvalidInputError(f"host {host!r} is not a loopback address, so the configuration needs a [tls] table")


def create_client_context(config: ClientConfig) -> ssl.SSLContext | None:
    if config.tls is None:
        return None
    try:
        context = ssl.create_default_context(cafile=config.tls.ca_file)
    except OSError as error:
        raise InvalidInputError(f"tls.ca_file {config.tls.ca_file}: {error}") from None
    if ssl.OPENSSL_VERSION_INFO < _HYBRID_OPENSSL_VERSION:
        context.set_ecdh_curve(KEY_EXCHANGE_GROUP)
    return context


def has_unknown_authority(error: Exception) -> bool:
    """Whether a handshake failed because no authority in `tls.ca_file` signed the server's certificate."""
    return isinstance(error, ssl.SSLCertVerificationError) and error.verify_code in _UNKNOWN_AUTHORITY_CODES


def read_certificate_expiry(ca_file: str, certificate_file: str) -> datetime:
    """Return when the first certificate in `certificate_file`, or its issuer in `ca_file`, expires."""
    from cryptography import x509  # a client never needs it

    try:
        chain, authorities = (
            x509.load_pem_x509_certificates(Path(name).read_bytes()) for name in (certificate_file, ca_file)
        )
    except (OSError, ValueError) as error:
        raise InvalidInputError(f"tls.certificate_file {certificate_file} or tls.ca_file {ca_file}: {error}") from None
    expiries = [item.not_valid_after_utc for item in chain]
    issuer_expiries = (item.not_valid_after_utc for item in authorities if item.subject == chain[-1].issuer)
    return min(*expiries, max(issuer_expiries, default=expiries[0]))


class ClientCertificates(NamedTuple):
    context: ssl.SSLContext | None
    expiry: datetime | None  # of a server's own certificate


def load_client_certificates(config: ClientConfig) -> ClientCertificates:
    context, tls = create_client_context(config), config.tls
    expiry = read_certificate_expiry(tls.ca_file, tls.certificate_file) if tls and tls.certificate_file else None
    return ClientCertificates(context, expiry)


def create_server_context(config: ClientConfig, host: str) -> ssl.SSLContext | None:
    """Return the context for a server that listens on `host`, or None for permitted plaintext."""
    check_encryption(config, host)
    if config.tls is None:
        return None
    if config.tls.certificate_file is None:
        raise InvalidInputError("a server's [tls] table needs certificate_file and key_file")
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.num_tickets = 0  # no client resumes sessions
    try:
        context.load_cert_chain(config.tls.certificate_file, config.tls.key_file)
    except OSError as error:
        raise InvalidInputError(f"tls.certificate_file {config.tls.certificate_file}: {error}") from None
    return context


def initialize_libraries(config: ClientConfig) -> None:
    """Load what TLS needs on first use, about 8 MB, so that the processes that the caller forks share it."""
    if config.tls is not None and config.tls.certificate_file is not None:
        read_certificate_expiry(config.tls.ca_file, config.tls.certificate_file)
        buffers = ssl.MemoryBIO(), ssl.MemoryBIO()
        client_context, server_context = create_client_context(config), create_server_context(config, "localhost")
        assert client_context is not None and server_context is not None
        client = client_context.wrap_bio(*buffers, server_hostname="localhost")
        for session in (client, server_context.wrap_bio(buffers[1], buffers[0], server_side=True), client):
            with contextlib.suppress(ssl.SSLError):  # the certificate need not name this host
                session.do_handshake()
