"""Configuration files that every process and client shares."""

import hashlib
import tomllib
from enum import StrEnum
from os import PathLike
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from ridethrough.model.errors import InvalidInputError
from ridethrough.model.files import replace_file

ConfigT = TypeVar("ConfigT")


class Role(StrEnum):
    ADMIN = "admin"
    PLACER = "placer"
    WORKER = "worker"
    PRODUCER = "producer"
    READER = "reader"
    GATEWAY = "gateway"


class TlsConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A client needs only `ca_file`. A server's certificate must name the host of its advertised address."""

    ca_file: str
    certificate_file: str | None = None
    key_file: str | None = None


class PlacerEndpoint(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    address: str  # HOST:PORT of the frame protocol
    url: str  # base URL of the admin API


class ClientConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True, kw_only=True):
    placers: tuple[PlacerEndpoint, ...]
    token: str
    tls: TlsConfig | None = None
    # Off: without `tls`, only loopback addresses are used. Turning it on saves one round trip per new connection but
    # exposes tokens and readings, so use it only on a network that is already encrypted. See journal/transport.md.
    allow_plaintext: bool = False

    def __repr__(self) -> str:
        return f"{type(self).__name__}(placers={self.placers!r}, token=<redacted>)"


class ServerConfig(ClientConfig, frozen=True, kw_only=True):
    listen: str  # HOST:PORT; port 0 selects a free port
    token_digests: dict[Role, tuple[str, ...]]  # accepted tokens, from `hash_token`; several during a rotation
    token_names: dict[str, str] = {}  # by digest, for the audit trail; the default is the token's role
    follows_placer_tokens: bool = False  # for a gateway; placers and workers always follow a majority of the placers
    placer_keys: tuple[bytes, ...] = ()  # that verify epochs, besides the answering placers' own; for a rotation

    def find_roles(self, token: str) -> frozenset[Role]:
        return self.find_digest_roles(hash_token(token)) if token.strip() else frozenset()

    def find_token_name(self, token: str) -> str | None:
        digest = hash_token(token)
        roles = (role.value for role in Role if digest in self.token_digests.get(role, ()))
        return self.token_names.get(digest) or next(roles, None)

    def find_digest_roles(self, digest: str) -> frozenset[Role]:
        """Return the roles of the token with `digest`. An admin or a gateway may also produce and read."""
        roles = {role for role, digests in self.token_digests.items() if digest in digests}
        if roles & {Role.ADMIN, Role.GATEWAY}:
            roles |= {Role.PRODUCER, Role.READER}
        return frozenset(roles)


def hash_token(token: str) -> str:
    return hashlib.sha256(token.encode(errors="replace")).hexdigest()


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not host or not port.isdecimal() or int(port) > 65535:
        raise InvalidInputError(f"address {address!r} is not of the form HOST:PORT")
    return host.strip("[]"), int(port)


def load_config(path: str | PathLike[str], config_type: type[ConfigT]) -> ConfigT:
    """Read a TOML file. Values of keys that end in `_file` or `_directory` are relative to the file."""
    path = Path(path)
    try:
        table = tomllib.loads(path.read_text(encoding="utf-8-sig"))
        _resolve_paths(table, path.absolute().parent)
        config = msgspec.convert(table, config_type)
        if isinstance(config, ClientConfig):
            _check_tokens(config)
        return config
    except OSError as error:
        raise InvalidInputError(f"{path}: {error.strerror}") from None
    except (ValueError, msgspec.ValidationError) as error:
        raise InvalidInputError(f"{path}: {error}") from None


def _check_tokens(config: ClientConfig) -> None:
    if not config.token.strip() or not config.token.isprintable():
        raise ValueError("token is empty or has a control character, such as a line ending")
    for role, digests in config.token_digests.items() if isinstance(config, ServerConfig) else ():
        if hash_token("") in digests or hash_token("\n") in digests:
            raise ValueError(f"token_digests.{role} has the digest of an empty token; compute it with the token set")


def _resolve_paths(table: dict[str, Any], base_directory: Path) -> None:
    for key, value in table.items():
        if isinstance(value, dict):
            _resolve_paths(value, base_directory)
        elif isinstance(value, str) and key.endswith(("_file", "_directory")):
            table[key] = str(base_directory / value)


def write_config(path: Path, config: ClientConfig) -> None:
    """Write `config` as TOML that only the owner can read."""
    replace_file(path, msgspec.toml.encode(config), sync=False)
