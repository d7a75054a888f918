"""etcd settings, as they appear in a placer's TOML file. Defaults are omitted, because TOML has no null."""

import re
from urllib.parse import urlsplit

import msgspec

from ridethrough.model.errors import InvalidInputError


class EtcdTls(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """PEM files for mutual TLS with clients and peers.

    Any certificate that `ca_file` signed has full access, so that authority must sign placers' certificates only.
    The certificate needs both the serverAuth and the clientAuth usage, and the hosts of the member's URLs.
    """

    ca_file: str
    certificate_file: str = ""  # optional for external etcd only
    key_file: str = ""


class EtcdMember(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A member's advertised URLs. A supervised member learns the others' from their placers."""

    name: str
    peer_url: str
    client_url: str


class EtcdConfig(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """The etcd cluster, as seen by the placer that runs `members[index]`."""

    members: list[EtcdMember]
    index: int
    tls: EtcdTls | None = None
    # Where to bind, if not at the advertised URL. A unix:// or unixs:// peer URL is relative to the data directory.
    listen_peer_url: str | None = None
    listen_client_url: str | None = None
    # A lost Raft leader blocks commits for about this long. See journal/store-failover.md.
    election_timeout_ms: int = 100
    heartbeat_interval_ms: int = 20
    # True if the cluster is operated separately: only `client_url`, `tls` and the next three are used.
    external: bool = False
    key_prefix: str = ""
    user: str | None = None
    password_file: str | None = None
    executable: str = "etcd"
    quota_bytes: int = 2 << 30
    cold_start_timeout_ms: int | None = None  # has no effect; files of release 0.1 may set it

    def __post_init__(self) -> None:
        if not 0 <= self.index < len(self.members):
            raise InvalidInputError(f"etcd index {self.index} is out of range for {len(self.members)} members")
        if (self.user is None) != (self.password_file is None):
            raise InvalidInputError("etcd user and password_file must be set together")
        if not self.external and (self.user or self.key_prefix):
            raise InvalidInputError("etcd user and key_prefix need external = true")
        if not self.external and self.tls and not (self.tls.certificate_file and self.tls.key_file):
            raise InvalidInputError("etcd tls needs certificate_file and key_file, unless external = true")
        if not 0 < 5 * self.heartbeat_interval_ms <= self.election_timeout_ms:
            raise InvalidInputError(
                f"etcd heartbeat_interval_ms ({self.heartbeat_interval_ms}) must be positive and at most a fifth of "
                f"election_timeout_ms ({self.election_timeout_ms})"
            )
        for url in (self.listen_client_url, *self.endpoints):
            self._validate_url(url, ["http"])
        if not self.external:
            for url in (self.listen_peer_url, *(member.peer_url for member in self.members)):
                self._validate_url(url, ["http", "unix"])

    @property
    def local_member(self) -> EtcdMember:
        return self.members[self.index]

    @property
    def endpoints(self) -> list[str]:
        """The client URLs, starting with the local member's."""
        return [member.client_url for member in (*self.members[self.index :], *self.members[: self.index])]

    def _validate_url(self, url: str | None, plaintext_schemes: list[str]) -> None:
        if url is None:
            return
        # etcd ignores its certificates on a plaintext URL, which would leave that port open to anyone.
        schemes = [f"{scheme}s" for scheme in plaintext_schemes] if self.tls else plaintext_schemes
        parts = urlsplit(url)
        if parts.scheme not in schemes or parts.port is None:
            raise InvalidInputError(
                f"etcd URL {url!r} must be SCHEME://HOST:PORT with scheme {' or '.join(schemes)} "
                f"when tls is {'set' if self.tls else 'not set'}"
            )
        is_loopback = re.fullmatch(r"localhost|::1|127(\.\d+){3}", parts.hostname or "")
        if parts.scheme == "http" and not is_loopback:
            raise InvalidInputError(f"etcd URL {url!r} is not on loopback, so tls must be set")
