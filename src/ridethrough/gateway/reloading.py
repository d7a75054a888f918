"""Decides what a running gateway adopts from its file at SIGHUP, and keeps that for a restarted output process."""

import fcntl
import os
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec
from msgspec.structs import replace

from ridethrough.gateway.config import GatewayConfig, KafkaConfig
from ridethrough.model.config import split_address
from ridethrough.model.encoding import compute_digest
from ridethrough.model.errors import InvalidInputError
from ridethrough.transport.tls import create_server_context, load_client_certificates

RELOADED_KEYS = ("token", "token_digests", "token_names", "placer_keys", "tls", "archive", "kafka", "pmus", "webhooks")


class ReloadRequest(msgspec.Struct, frozen=True):
    config: GatewayConfig
    has_new_kafka_credentials: bool


def merge_config(current: GatewayConfig, loaded: GatewayConfig) -> tuple[GatewayConfig, list[str]]:
    """Return `current` with the RELOADED_KEYS of `loaded`, and the other keys that differ. Raise InvalidInputError."""
    try:
        merged = replace(current, **{key: getattr(loaded, key) for key in RELOADED_KEYS})
    except ValueError as error:
        raise InvalidInputError(str(error)) from None
    if merged.joins_cluster != current.joins_cluster:
        raise InvalidInputError("token gains or loses the gateway role in token_digests, which needs a restart")
    if (merged.tls is None) != (current.tls is None):
        raise InvalidInputError("adding or removing the [tls] table needs a restart")
    load_client_certificates(merged)
    create_server_context(merged, split_address(merged.listen)[0])
    return merged, [key for key in loaded.__struct_fields__ if getattr(loaded, key) != getattr(merged, key)]


def compute_credential_digest(config: KafkaConfig | None) -> bytes:
    """Identify the clients' properties, and the content of the certificate, key and keytab files that they name."""
    tables = (config.properties, config.registry_properties) if config else ({}, {})
    contents = []
    for key, value in sorted(item for table in tables for item in table.items() if isinstance(item[1], str)):
        if key.endswith((".location", ".keytab")):
            with suppress(OSError):  # such as a directory of certificates
                contents.append(Path(str(value)).read_bytes())
    return compute_digest(msgspec.json.encode((tables, contents), order="sorted"))


class SharedConfig:
    """An anonymous file with the current configuration. Create it before the output process's supervisor is forked."""

    def __init__(self, config: GatewayConfig) -> None:
        self._descriptor = os.memfd_create("gateway-config")
        self.write_config(config)

    def write_config(self, config: GatewayConfig) -> None:
        with self._lock_file():
            os.ftruncate(self._descriptor, os.pwrite(self._descriptor, msgspec.json.encode(config), 0))

    def read_config(self) -> GatewayConfig:
        with self._lock_file():
            data = os.pread(self._descriptor, os.fstat(self._descriptor).st_size, 0)
        return msgspec.json.decode(data, type=GatewayConfig)

    @contextmanager
    def _lock_file(self) -> Iterator[None]:
        fcntl.lockf(self._descriptor, fcntl.LOCK_EX)  # unlike flock, it excludes a process that inherited the file
        try:
            yield
        finally:
            fcntl.lockf(self._descriptor, fcntl.LOCK_UN)
