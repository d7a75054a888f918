"""One node's Ed25519 keys. Performs no I/O and reads no clock.

Workers run users' code, so nothing that a worker receives may be usable at another node:

- A token goes only to placers. The exception is the worker role's, which every worker already has.
- Each node has a random key. A placer answers `Hello` with a `Grant`, which certifies that key for the token's digest.
  A `Proof` is a signature by that key, for one receiver and one payload.
- A placer's signing key is derived from its token, so it outlives any restart, restore or change of members. It signs
  each epoch that it sends, and an epoch from any other node needs such a signature.
- A worker accepts the tokens that a majority of the placers accept, because its own file may have missed a rotation.
- A server whose own token a majority of the placers refuse cannot learn their tokens, so its HTTP port accepts none.
"""

import hashlib
import hmac
import logging
from collections import Counter
from collections.abc import Collection
from functools import lru_cache
from typing import NamedTuple

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from msgspec.structs import replace

from ridethrough.model.config import ClientConfig, Role, ServerConfig, hash_token
from ridethrough.model.encoding import ENCODER
from ridethrough.transport.messages import PROTOCOL_VERSION, Certificate, EpochUpdate, Grant, Hello, Proof
from ridethrough.transport.node import ProtocolError

logger = logging.getLogger(__name__)

_PLACER_AUDIENCE = "placers"  # they trust each other, and a client may know one under any name
# `Refusal` has no error code, so these reasons are part of the protocol.
INVALID_TOKEN_REASON = "the token is not valid for this cluster"
RETIRED_TOKEN_REASON = "the token is no longer valid for this cluster"


class Sender(NamedTuple):
    roles: frozenset[Role]  # empty on a client, which has no token digests
    incarnation: int  # 0 without a proof


def _derive_signing_key(placer_token: str) -> Ed25519PrivateKey:
    # The token is the message: HMAC replaces a long key with its SHA-256 digest, which every worker has.
    return Ed25519PrivateKey.from_private_bytes(hmac.digest(b"placer signing key", placer_token.encode(), "sha256"))


def derive_placer_key(placer_token: str) -> bytes:
    """Return the public key that verifies the signatures of a placer with `placer_token`."""
    return _derive_signing_key(placer_token).public_key().public_bytes_raw()


def _derive_incarnation(public_key: bytes) -> int:
    return (int.from_bytes(hashlib.sha256(public_key).digest()[:8]) >> 2) + 1


@lru_cache(maxsize=256)  # an epoch arrives from several relays, and a certificate with every proof
@lru_cache(maxsize=16)  # a client gets each epoch from several relays for each of its pipelines
def _is_signed(public_key: bytes, signature: bytes, statement: tuple[object, ...]) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(public_key).verify(signature, ENCODER.encode(statement))
    except (InvalidSignature, ValueError):
        return False
    return True


def _list_tokens(token_digests: dict[Role, tuple[str, ...]]) -> set[tuple[Role, str]]:
    return {(role, digest) for role, digests in token_digests.items() for digest in digests}


def get_token_digest(hello: Hello) -> str:
    """Return the digest of the token that a verified `hello` presents, directly or through its certificate."""
    certificate = hello.proof.certificate if hello.proof and not hello.token else None
    return certificate.token_digest if certificate else hash_token(hello.token)


class Keychain:
    """`role` is the one that this node needs. With `Role.PLACER`, it signs epochs and certificates."""

    def __init__(self, config: ClientConfig, role: Role | None = None, identity: str | None = None) -> None:
        """Keychains with the same secret `identity` have the same incarnation."""
        self._config = config
        self._role = role
        self._private_key = Ed25519PrivateKey.generate()
        if identity is not None:
            self._private_key = Ed25519PrivateKey.from_private_bytes(hashlib.sha256(identity.encode()).digest())
        self._public_key = self._private_key.public_key().public_bytes_raw()
        self._signing_key = _derive_signing_key(config.token) if role is Role.PLACER else None
        self._configured_keys = config.placer_keys if isinstance(config, ServerConfig) else ()
        if self._signing_key is not None:
            self._configured_keys = tuple(dict.fromkeys((derive_placer_key(config.token), *self._configured_keys)))
        self._grants: dict[str, Grant] = {}  # by placer address, oldest first
        self._granted_keys: set[bytes] = set()  # without those that a majority of the placers have retired
        self._granted_tokens: dict[str, set[tuple[Role, str]]] = {}  # roles and digests, by placer address
        self._refusing_addresses: set[str] = set()  # of the placers whose latest answer refused this node's token
        self._file_digests = config.token_digests if isinstance(config, ServerConfig) else {}
        self._certificate: Certificate | None = None
        if self._signing_key is not None:  # a single placer gets no `Grant`
            self._certificate = self._create_certificate(self._public_key, hash_token(config.token))
        self._epoch_signature = (b"", b"")  # the last digest that was signed, and its signature
        self._sign = lru_cache(maxsize=256)(self._private_key.sign)  # each attempt to connect repeats a statement
        self._is_worker = isinstance(config, ServerConfig) and config.find_roles(config.token) == {Role.WORKER}
        self._follows_placers = isinstance(config, ServerConfig) and (
            self._is_worker or role is Role.PLACER or config.follows_placer_tokens
        )
        self.incarnation = _derive_incarnation(self._public_key)
        self.address = ""  # under which other nodes connect to this one
        self.placer_addresses = {placer.address for placer in config.placers}

    def replace_credentials(self, config: ClientConfig) -> None:
        """Adopt the tokens and keys of a node that is no placer. Its open links keep the earlier token's grants."""
        self._config = config
        if isinstance(config, ServerConfig):
            self._configured_keys, self._file_digests = config.placer_keys, config.token_digests
            self._update_accepted_tokens()

    def sign_payload(self, audience: str, payload: bytes) -> Proof:
        """Return a proof that is valid only for `payload` and the receiver that calls itself `audience`."""
        statement = ("payload", audience, hashlib.sha256(payload).digest())
        return Proof(self._public_key, self._sign(ENCODER.encode(statement)), self._certificate)

    def verify_proof(self, proof: Proof, audience: str, payload: bytes) -> Sender:
        incarnation, certificate = self._verify_signer(proof, audience, payload), proof.certificate
        if certificate is None or not isinstance(self._config, ServerConfig):
            return Sender(frozenset(), incarnation)
        statement = ("certificate", proof.public_key, certificate.token_digest)
        self._verify_placer_signature(certificate.signature, statement)
        roles = self._config.find_digest_roles(certificate.token_digest)
        is_server = Role.WORKER in roles and self._role in (Role.PRODUCER, Role.READER, Role.GATEWAY)  # on a gateway
        return Sender(frozenset() if is_server else roles, incarnation)

    def verify_client(self, proof: Proof, audience: str, payload: bytes) -> Sender:
        """A gateway's file may list only the tokens of its own clients, so most of the grants decide the roles."""
        incarnation = self.verify_proof(proof, audience, payload).incarnation
        if proof.certificate is None or not isinstance(self._config, ServerConfig):
            return Sender(frozenset(), incarnation)
        configs = (replace(self._config, token_digests=grant.token_digests or {}) for grant in self._grants.values())
        counts = Counter(
            role for config in configs for role in config.find_digest_roles(proof.certificate.token_digest)
        )
        return Sender(frozenset(role for role, count in counts.items() if 2 * count > len(self._grants)), incarnation)

    def create_hello(self, address: str) -> Hello:
        is_placer = address in self.placer_addresses
        token = self._config.token if is_placer or self._is_worker else ""
        proof = self.sign_payload(_PLACER_AUDIENCE if is_placer else address, b"")
        return Hello(PROTOCOL_VERSION, token, self._role, proof)

    def verify_hello(self, hello: Hello) -> Sender:
        assert isinstance(self._config, ServerConfig)
        if hello.version != PROTOCOL_VERSION:
            raise ProtocolError(
                f"protocol version {hello.version} is not supported; expected {PROTOCOL_VERSION}. "
                "Run the same release of ridethrough on every client and server of a fleet"
            )
        roles, incarnation = self._config.find_roles(hello.token), 0
        audience = self.address if self._signing_key is None else _PLACER_AUDIENCE
        if hello.proof is not None and roles:
            incarnation = self._verify_signer(hello.proof, audience, b"")
        elif hello.proof is not None and not hello.token:
            roles, incarnation = self.verify_proof(hello.proof, audience, b"")
        if not roles:
            raise ProtocolError(INVALID_TOKEN_REASON)
        for role in (hello.role, Role.GATEWAY if self._role is Role.GATEWAY else None):
            if role is not None and role not in roles:
                raise ProtocolError(f"the token does not have the {role} role")
        return Sender(roles, incarnation)

    def create_grant(self, hello: Hello) -> Grant | None:
        """Return a placer's answer to a verified `hello`, or None on any other node."""
        if self._signing_key is None or hello.proof is None:
            return None
        digest = hash_token(hello.token)
        assert isinstance(self._config, ServerConfig)
        roles = self.find_roles(digest)
        is_server = bool(roles & {Role.WORKER, Role.PLACER}) or roles >= {Role.PRODUCER, Role.READER}
        # The file's digests, because a vote on tokens that were themselves adopted could never change again.
        token_digests = self._file_digests if is_server else None
        return Grant(self._configured_keys, self._create_certificate(hello.proof.public_key, digest), token_digests)

    def get_config(self) -> ServerConfig:
        """Return the configuration with the `token_digests` that HTTP accepts now.

        Links ignore `is_token_refused`: placers that refused each other for that reason could never recover.
        """
        assert isinstance(self._config, ServerConfig)
        return replace(self._config, token_digests={}) if self.is_token_refused else self._config

    @property
    def is_token_refused(self) -> bool:
        """Whether this node follows the placers' tokens, and a majority of them last refused its own."""
        placer_count = len(self.placer_addresses) + (self._role is Role.PLACER)  # a placer's set omits itself
        return 2 * len(self._refusing_addresses & self.placer_addresses) > placer_count

    @property
    def has_token_majority(self) -> bool:
        """Whether a majority of the placers have given the same answer: a refusal, or one set of tokens."""
        answer_counts = Counter(frozenset(tokens) for tokens in self._granted_tokens.values())
        return self.is_token_refused or 2 * max(answer_counts.values(), default=0) > len(self.placer_addresses)

    def record_refusal(self, address: str | None, reason: str) -> None:
        """Record a `Refusal` from `address`. It counts until that placer's next `Grant`."""
        if self._follows_placers and reason in (INVALID_TOKEN_REASON, RETIRED_TOKEN_REASON):
            self._refusing_addresses |= self.placer_addresses & {address}

    def record_unknown_authority(self, address: str) -> None:
        """A placer's certificate from an unknown authority shows a missed rotation, and prevents any `Refusal`."""
        self.record_refusal(address, INVALID_TOKEN_REASON)

    def copy_token_votes(self, previous: "Keychain") -> None:
        """Adopt the placers' answers to `previous`, so that a reconnection does not restore the file's tokens."""
        self._granted_tokens = previous._granted_tokens.copy()
        self._refusing_addresses = previous._refusing_addresses.copy()
        self._config = previous._config

    def find_roles(self, token_digest: str) -> frozenset[Role]:
        assert isinstance(self._config, ServerConfig)
        return self._config.find_digest_roles(token_digest)

    def accept_grant(self, address: str | None, grant: Grant, connected_addresses: Collection[str | None]) -> None:
        """Also forget the keys of placers outside `connected_addresses`: a rotation may have retired them."""
        if address is None or address not in self.placer_addresses:
            raise ProtocolError(f"{address} is not a placer, so it may not send keys")
        self._refusing_addresses.discard(address)
        others = {key: item for key, item in self._grants.items() if key in connected_addresses and key != address}
        grants = self._grants = others | {address: grant}
        vote_counts = Counter(key for item in grants.values() for key in item.placer_keys)
        min_count = len(grants) - len(self.placer_addresses) // 2
        self._granted_keys = {key for key, count in vote_counts.items() if count >= min_count}
        digest = hash_token(self._config.token)  # an earlier token's certificate is about to be refused
        best = max(
            grants.values(),
            key=lambda item: (vote_counts[item.placer_keys[0]], item.certificate.token_digest == digest),
        )
        self._certificate = best.certificate
        if grant.token_digests is not None and self._follows_placers:
            self._granted_tokens[address] = _list_tokens(grant.token_digests)
            self._update_accepted_tokens()

    def sign_epoch(self, update: EpochUpdate) -> bytes:
        """Return this placer's signature, or on any other node the one that `update` arrived with."""
        if self._signing_key is None:
            return update.signature
        if self._epoch_signature[0] != update.digest:
            statement = ENCODER.encode(("epoch", update.epoch, update.digest))
            self._epoch_signature = (update.digest, self._signing_key.sign(statement))
        return self._epoch_signature[1]

    def verify_epoch(self, update: EpochUpdate, address: str | None) -> None:
        """`address` is that of the link's server, or None on an accepted link. `EpochFeed` checks the digest."""
        if address not in self.placer_addresses:
            self._verify_placer_signature(update.signature, ("epoch", update.epoch, update.digest))
        elif address in self._grants and self._grants[address].placer_keys[0] not in self._granted_keys:
            raise ProtocolError(f"most placers have retired the token of placer {address}; install its current files")

    def _create_certificate(self, public_key: bytes, token_digest: str) -> Certificate:
        assert self._signing_key is not None
        statement = ENCODER.encode(("certificate", public_key, token_digest))
        return Certificate(token_digest, self._signing_key.sign(statement))

    def _update_accepted_tokens(self) -> None:
        """Follow the configuration file, except for the tokens about which a majority of the placers contradict it."""
        assert isinstance(self._config, ServerConfig)
        configured = _list_tokens(self._file_digests)
        granted = [tokens for address, tokens in self._granted_tokens.items() if address in self.placer_addresses]
        vote_counts = Counter(token for tokens in granted for token in tokens ^ configured)
        overruled = {token for token, count in vote_counts.items() if 2 * count > len(self.placer_addresses)}
        if (accepted := configured ^ overruled) == _list_tokens(self._config.token_digests):
            return
        digests = {role: tuple(sorted(digest for key, digest in accepted if key is role)) for role in Role}
        self._config = replace(self._config, token_digests=digests)
        if overruled:
            logger.warning(
                "token_digests differs from that of the placers, which is used instead; install the current files",
                extra={"roles": sorted({role.value for role, _ in overruled})},
            )

    def _verify_signer(self, proof: Proof, audience: str, payload: bytes) -> int:
        if not _is_signed(proof.public_key, proof.signature, ("payload", audience, hashlib.sha256(payload).digest())):
            raise ProtocolError(f"the sender's signature is not valid for the receiver {audience}")
        return _derive_incarnation(proof.public_key)

    def _verify_placer_signature(self, signature: bytes, statement: tuple[object, ...]) -> None:
        keys = set(self._configured_keys).union(self._granted_keys)
        if not keys:
            raise ProtocolError(
                f"the {statement[0]} cannot be verified yet: no placer has sent its keys to the receiver"
            )
        if not any(_is_signed(key, signature, statement) for key in keys):
            raise ProtocolError(f"the {statement[0]} is not signed by a placer of this cluster")
