"""A cluster's secrets: one token for each role, and two certificate authorities.

etcd grants full access to any certificate that its authority signed, so that authority is separate from the one that
signs the workers' certificates.
"""

import datetime
import ipaddress
import secrets
from collections.abc import Iterable
from enum import StrEnum
from pathlib import Path
from typing import NamedTuple

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from ridethrough.model.config import Role, hash_token
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.files import replace_file

AUTHORITY_LIFETIME = datetime.timedelta(days=3650)
CERTIFICATE_LIFETIME = datetime.timedelta(days=825)
_CLOCK_SKEW_MARGIN = datetime.timedelta(days=1)
_TOKENS_FILE_NAME = "tokens.json"
_MAX_COMMON_NAME_LENGTH = 64


class Authority(StrEnum):
    CLUSTER = "cluster"  # signs the frame protocol's and the admin API's certificates
    ETCD = "etcd"


class KeyPair(msgspec.Struct, frozen=True):
    """PEM texts."""

    certificate: str
    key: str

    def __repr__(self) -> str:
        return "KeyPair(<redacted>)"

    def parse_certificate(self) -> x509.Certificate:
        return x509.load_pem_x509_certificate(self.certificate.encode())

    def parse_key(self) -> ec.EllipticCurvePrivateKey:
        key = serialization.load_pem_private_key(self.key.encode(), password=None)
        if not isinstance(key, ec.EllipticCurvePrivateKey):
            raise InvalidInputError(f"expected an elliptic-curve private key, got {type(key).__name__}")
        return key


class CertificateFiles(NamedTuple):
    """Absolute paths, in the field order of `TlsConfig` and `EtcdTls`."""

    ca_file: str
    certificate_file: str
    key_file: str


class Credentials:
    """The secrets in a directory that `ensure_credentials` has written."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory.absolute()
        path = directory / _TOKENS_FILE_NAME
        try:
            self.tokens = msgspec.json.decode(path.read_bytes(), type=dict[Role, str])
        except OSError as error:
            raise InvalidInputError(f"{path}: cannot read the credentials: {error.strerror}") from None
        except msgspec.DecodeError as error:
            raise InvalidInputError(f"{path}: {error}") from None
        if Role.GATEWAY not in self.tokens:  # release 0.2 derived it
            self.tokens[Role.GATEWAY] = hash_token(self.tokens[Role.PRODUCER] + self.tokens[Role.READER])

    def compute_token_digests(self) -> dict[Role, tuple[str, ...]]:
        return {role: (hash_token(token),) for role, token in self.tokens.items()}

    def get_ca_path(self, authority: Authority) -> Path:
        return self.directory / f"{authority}-ca.crt"

    def issue_certificate(
        self, authority: Authority, name: str, hosts: Iterable[str], output_directory: Path
    ) -> CertificateFiles:
        """Write `name`.crt and `name`.key, valid for server and client authentication of `hosts`."""
        ca_path = self.get_ca_path(authority)
        issuer = KeyPair(ca_path.read_text(), ca_path.with_suffix(".key").read_text())
        key_pair = sign_certificate(issuer, name, hosts)
        return CertificateFiles(str(ca_path), *_write_key_pair(output_directory.absolute(), name, key_pair))


def ensure_credentials(directory: Path) -> Credentials:
    """Return the credentials in `directory`, after generating them if it has none."""
    if not (directory / _TOKENS_FILE_NAME).exists():
        for authority in Authority:
            _write_key_pair(directory, f"{authority}-ca", create_authority(authority))
        # The tokens are written last, so an interrupted generation is repeated.
        tokens = {role: generate_token() for role in Role}
        write_private_file(directory / _TOKENS_FILE_NAME, msgspec.json.encode(tokens))
    return Credentials(directory)


def create_authority(authority: Authority) -> KeyPair:
    name = f"ridethrough {authority} authority {secrets.token_hex(4)}"
    key = ec.generate_private_key(ec.SECP256R1())
    builder = _create_builder(name, key, is_authority=True).issuer_name(_create_name(name))
    return _encode_key_pair(builder.sign(key, hashes.SHA256()), key)


def sign_certificate(issuer: KeyPair, name: str, hosts: Iterable[str]) -> KeyPair:
    """Return a new key and its certificate, valid for server and client authentication of `hosts`."""
    issuer_key, key = issuer.parse_key(), ec.generate_private_key(ec.SECP256R1())
    usages = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
    certificate = (
        _create_builder(name, key, is_authority=False)
        .issuer_name(issuer.parse_certificate().subject)
        .add_extension(x509.AuthorityKeyIdentifier.from_issuer_public_key(issuer_key.public_key()), critical=False)
        .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
        .add_extension(x509.SubjectAlternativeName(map(_parse_host, dict.fromkeys(hosts))), critical=False)
        .sign(issuer_key, hashes.SHA256())
    )
    return _encode_key_pair(certificate, key)


def generate_token() -> str:
    return secrets.token_hex(32)


def write_private_file(path: Path, content: bytes, *, sync: bool = True) -> None:
    """Atomically replace `path` with a file that only the owner can read."""
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    replace_file(path, content, sync=sync)


def _create_name(common_name: str) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, common_name[:_MAX_COMMON_NAME_LENGTH])])


def _create_builder(name: str, key: ec.EllipticCurvePrivateKey, *, is_authority: bool) -> x509.CertificateBuilder:
    now = datetime.datetime.now(datetime.UTC)
    key_usage = x509.KeyUsage(
        digital_signature=True,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(_create_name(name))
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - _CLOCK_SKEW_MARGIN)
        .not_valid_after(now + (AUTHORITY_LIFETIME if is_authority else CERTIFICATE_LIFETIME))
        .add_extension(x509.BasicConstraints(ca=is_authority, path_length=0 if is_authority else None), critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
    )


def _parse_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)


def _encode_key_pair(certificate: x509.Certificate, key: ec.EllipticCurvePrivateKey) -> KeyPair:
    encoding = serialization.Encoding.PEM
    key_bytes = key.private_bytes(encoding, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    return KeyPair(certificate.public_bytes(encoding).decode(), key_bytes.decode())


def _write_key_pair(directory: Path, name: str, key_pair: KeyPair) -> tuple[str, str]:
    certificate_path, key_path = directory / f"{name}.crt", directory / f"{name}.key"
    write_private_file(certificate_path, key_pair.certificate.encode())
    write_private_file(key_path, key_pair.key.encode())
    return str(certificate_path), str(key_path)
