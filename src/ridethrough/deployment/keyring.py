"""A deployment's tokens and certificate authorities, and their rotation. Performs no I/O.

A rotation has three steps, and processes that are one step apart accept each other:

    add     every process accepts the old and the new credential, and presents the old one
    switch  every process accepts both, and presents the new one
    retire  the old credential is refused
"""

from collections.abc import Mapping, Sequence
from typing import Literal, cast

import msgspec
from msgspec.structs import replace

from ridethrough.deployment.credentials import Authority, KeyPair, create_authority, generate_token
from ridethrough.model.config import Role, hash_token
from ridethrough.model.documents.messages import quote_value
from ridethrough.model.errors import InvalidInputError
from ridethrough.transport.keychain import derive_placer_key

RotationStep = Literal["add", "switch", "retire"]

TOKEN_ROLES = {role.value: role for role in Role}
_AUTHORITIES = {f"{authority}-ca": authority for authority in Authority}
CREDENTIAL_NAMES = (*TOKEN_ROLES, *_AUTHORITIES)


class Keyring(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    active: dict[str, str | KeyPair]  # by credential name
    alternate: dict[str, str | KeyPair] = {}  # also accepted: the new after `add`, the old after `switch`
    last_step: RotationStep = "retire"
    retired_names: tuple[str, ...] = ()  # that the last rotation replaced, once it is finished
    named_roles: dict[str, Role] = {}  # of the further tokens that the hosts file names

    def __post_init__(self) -> None:
        if self.active.keys() != {*CREDENTIAL_NAMES, *self.named_roles}:
            raise ValueError(f"expected the credentials {', '.join((*CREDENTIAL_NAMES, *self.named_roles))}")

    def __repr__(self) -> str:
        return f"Keyring(<redacted>, last_step={self.last_step!r})"

    def get_token(self, name: str) -> str:
        return cast(str, self.active[name])

    def get_issuer(self, authority: Authority) -> KeyPair:
        return cast(KeyPair, self.active[f"{authority}-ca"])

    def format_trust_bundle(self, authority: Authority) -> str:
        return "".join(sorted(cast(KeyPair, pair).certificate for pair in self._list_accepted(f"{authority}-ca")))

    def list_authority_ids(self) -> tuple[str, ...]:
        """Return the first Base64 line of each cluster authority's certificate, which has its random serial number."""
        pairs = self._list_accepted(f"{Authority.CLUSTER}-ca")
        return tuple(cast(KeyPair, pair).certificate.splitlines()[1] for pair in pairs)

    def compute_token_digests(self) -> dict[Role, tuple[str, ...]]:
        digests: dict[Role, list[str]] = {role: [] for role in Role}
        for name, role in (TOKEN_ROLES | self.named_roles).items():
            digests[role] += (hash_token(cast(str, token)) for token in self._list_accepted(name))
        return {role: tuple(sorted(values)) for role, values in digests.items()}

    def compute_token_names(self) -> dict[str, str]:
        """Return the name of each token that is not named for its role, by digest."""
        names = self.named_roles
        return dict(sorted((hash_token(cast(str, item)), name) for name in names for item in self._list_accepted(name)))

    def derive_placer_keys(self) -> tuple[bytes, ...]:
        return tuple(sorted(derive_placer_key(cast(str, token)) for token in self._list_accepted(Role.PLACER)))

    def set_named_tokens(self, roles: Mapping[str, Role]) -> "Keyring":
        """Return the keyring with exactly these further tokens. A new name, or a changed role, gets a new token."""
        if reserved := sorted(roles.keys() & CREDENTIAL_NAMES):
            raise InvalidInputError(f"tokens: {', '.join(reserved)} is a built-in credential; choose another name")
        kept = {*CREDENTIAL_NAMES, *(name for name, role in roles.items() if self.named_roles.get(name) == role)}
        active, alternate = (
            {name: secret for name, secret in secrets.items() if name in kept}
            for secrets in (self.active, self.alternate)
        )
        active |= _generate_credentials(sorted(roles.keys() - kept))
        return replace(self, active=active, alternate=alternate, named_roles=dict(sorted(roles.items())))

    def rotate_credentials(self, step: RotationStep, names: Sequence[str] = ()) -> "Keyring":
        """Return the keyring after `step`, or this one if it repeats the last step for the same credentials.

        `names` defaults to all credentials for `add`, and to those of that `add` for the other steps.
        """
        for name in names:
            if name not in self.active:
                raise InvalidInputError(f"unknown credential {quote_value(name)}; use {', '.join(self.active)}")
        pending = ", ".join(self.alternate)
        selected = set(names or (self.active if step == "add" else self.alternate or self.retired_names))
        if not self.alternate:
            if step == "add":
                return replace(
                    self, alternate=_generate_credentials(sorted(selected)), last_step=step, retired_names=()
                )
            if step == "retire" and selected and selected == set(self.retired_names):
                return self
            raise InvalidInputError(f"no rotation is in progress, so the next rotation step is add, not {step}")
        if selected != self.alternate.keys():
            raise InvalidInputError(
                f"a rotation of {pending} is in progress; finish it with --rotate {self.next_step}, and then rotate "
                f"{', '.join(sorted(selected))}"
            )
        if step == self.last_step:
            return self
        if step != self.next_step:
            raise InvalidInputError(
                f"the next rotation step is {self.next_step}, not {step}; first finish the roll-out of {self.last_step}"
            )
        if step == "switch":
            previous = {name: self.active[name] for name in self.alternate}
            return replace(self, active=self.active | self.alternate, alternate=previous, last_step=step)
        return replace(self, alternate={}, last_step=step, retired_names=tuple(self.alternate))

    @property
    def next_step(self) -> RotationStep:
        successors: dict[RotationStep, RotationStep] = {"add": "switch", "switch": "retire", "retire": "add"}
        return successors[self.last_step]

    def _list_accepted(self, name: str) -> list[str | KeyPair]:
        return [credentials[name] for credentials in (self.active, self.alternate) if name in credentials]


def create_keyring() -> Keyring:
    return Keyring(_generate_credentials(CREDENTIAL_NAMES))


def _generate_credentials(names: Sequence[str]) -> dict[str, str | KeyPair]:
    return {name: create_authority(_AUTHORITIES[name]) if name in _AUTHORITIES else generate_token() for name in names}
