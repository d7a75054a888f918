"""Writes a deployment directory: `secrets.json`, and the files that follow from it for each host and client role.

Every file is rendered before the first is written, so invalid input changes nothing. `secrets.json` is written first
and atomically, so an interrupted run can be repeated.
"""

import contextlib
import datetime
import fcntl
import itertools
import os
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec
from cryptography.exceptions import InvalidSignature

from ridethrough.deployment.configuration import CERTIFICATE_FILES, INVENTORY_FILE, RESTORE_FILE, ConfigBuilder
from ridethrough.deployment.credentials import Authority, KeyPair, sign_certificate, write_private_file
from ridethrough.deployment.gateway_settings import read_gateway_settings
from ridethrough.deployment.hosts import (
    HostsFile,
    Ports,
    Process,
    format_address,
    keep_identities,
    list_quorum_risks,
    plan_processes,
)
from ridethrough.deployment.keyring import Keyring, RotationStep, create_keyring
from ridethrough.deployment.systemd import GENERATED_NOTICE, render_service_files
from ridethrough.model.config import ClientConfig, Role, load_config, split_address
from ridethrough.model.documents.loading import load_document, load_inventory, read_file
from ridethrough.model.documents.messages import prefix_errors
from ridethrough.model.errors import InvalidInputError, RidethroughError
from ridethrough.model.inventory import Inventory
from ridethrough.model.placers import Placer
from ridethrough.store.backup import decode_backup

SECRETS_FILE = "secrets.json"
RENEWAL_MARGIN = datetime.timedelta(days=180)


class DirectoryState(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The content of `secrets.json`."""

    keyring: Keyring
    placer_hosts: tuple[str, ...] = ()
    generated_files: tuple[str, ...] = ()  # no other file is ever deleted
    placer_indices: tuple[int, ...] = ()  # of `placer_hosts`; by default their positions
    known_placers: tuple[Placer, ...] = ()  # also the removed ones, which `placers apply` may still have to call
    worker_hosts: dict[str, list[str]] = {}  # by cluster and index; "" where a machine was retired
    unreported_files: tuple[str, ...] = ()  # that an interrupted run may have changed
    removed_placer_indices: tuple[int, ...] = ()  # that the running cluster never accepts again
    site_ids: tuple[str, ...] = ()  # `Keyring.list_authority_ids` of the first run; a rotation keeps them


@dataclass(frozen=True, kw_only=True)
class ConfigureOptions:
    rotation_step: RotationStep | None = None
    credential_names: Sequence[str] = ()  # to rotate; by default all
    renew_certificates: bool = False
    backup_path: Path | None = None  # that placers load into an empty store
    allow_port_change: bool = False


class ConfigureReport(msgspec.Struct, frozen=True):
    hosts: list[str]
    placer_hosts: list[str]
    changed_hosts: list[str]
    removed_hosts: list[str]
    have_clients_changed: bool
    next_rotation_step: RotationStep | None
    rotated_credentials: list[str]  # to which this run applied a step
    certificate_expiry: datetime.date  # the earliest
    quorum_risks: list[str]  # clusters and domains whose failure leaves no placer majority


def configure_deployment(
    inventory_path: Path, hosts_path: Path, output_directory: Path, options: ConfigureOptions | None = None
) -> ConfigureReport:
    """Create or update `output_directory`. A second run with the same input changes no file."""
    options = options or ConfigureOptions()
    inventory, hosts_file = load_inventory(inventory_path), load_document(hosts_path, HostsFile)
    with _lock_directory(output_directory):
        previous = read_state(output_directory)
        with prefix_errors(hosts_path):
            if not options.allow_port_change:
                _check_placer_ports(output_directory, hosts_file.ports)
            named_roles = {name: Role(role) for name, role in hosts_file.tokens.items()}
            keyring = unrotated = previous.keyring.set_named_tokens(named_roles)
        if options.rotation_step is not None:
            keyring = keyring.rotate_credentials(options.rotation_step, options.credential_names)
        with prefix_errors(hosts_path):
            processes = plan_processes(inventory, hosts_file, previous.placer_hosts)
            indices = dict(zip(previous.placer_hosts, previous.placer_indices or itertools.count(), strict=False))
            next_index = 1 + max([-1, *indices.values(), *(placer.index for placer in previous.known_placers)])
            worker_hosts = previous.worker_hosts or _tabulate_workers(_read_workers(output_directory))
            usable_indices = _select_placer_indices(previous, indices, options.backup_path is not None)
            processes = keep_identities(processes, usable_indices, next_index, worker_hosts)
            placers = [process for process in processes if process.kind == "placer"]
            placer_hosts = [placer.host for placer in placers]
        state = _update_state(previous, keyring, processes, indices, hosts_file)
        if options.backup_path is not None:  # a restore replaces the members without `placers apply`
            removed = tuple(item.index for item in state.known_placers if item.index not in state.placer_indices)
            state = msgspec.structs.replace(state, removed_placer_indices=removed)
        renderer = _Renderer(output_directory, hosts_file, placers, state, options)
        renderer.add_hosts(processes, inventory, hosts_path.parent)
        renderer.add_clients()
        changed_files = _write_files(output_directory, renderer.files, state)
    hosts = dict.fromkeys(process.host for process in processes)
    # Only a new store reads the inventory file, so a running placer does not need the update.
    changed_hosts = {
        name.split("/")[1] for name in changed_files if name.startswith("hosts/") and not name.endswith(INVENTORY_FILE)
    }
    return ConfigureReport(
        hosts=list(hosts),
        placer_hosts=placer_hosts,
        changed_hosts=[host for host in hosts if host in changed_hosts],
        removed_hosts=sorted(changed_hosts - hosts.keys()),
        have_clients_changed=any(name.startswith("clients/") for name in changed_files),
        next_rotation_step=keyring.next_step if keyring.alternate else None,
        rotated_credentials=[] if keyring is unrotated else sorted(keyring.alternate or keyring.retired_names),
        certificate_expiry=renderer.certificate_expiry,
        quorum_risks=list_quorum_risks(inventory, placers),
    )


def _check_placer_ports(directory: Path, ports: Ports) -> None:
    """Refuse a change after which hosts with the new files and hosts with the old ones cannot connect."""
    try:
        endpoint = load_config(directory / "clients/admin/client.toml", ClientConfig).placers[0]
    except InvalidInputError:  # no run has finished
        return
    for name, address in (("placer", endpoint.address), ("placer_http", endpoint.url)):
        if (previous_port := split_address(address)[1]) != (port := getattr(ports, name)):
            raise InvalidInputError(
                f"ports.{name} changes from {previous_port} to {port}, which a roll-out cannot apply; "
                "pass --allow-port-change, and install every host and client at once"
            )


def _select_placer_indices(previous: DirectoryState, indices: dict[str, int], is_restore: bool) -> dict[str, int]:
    """Return the index that each host keeps as a placer. `indices` are those of the previous run.

    That run may never have been applied, so a host that it dropped keeps its index until the cluster has removed it.
    """
    earlier = {} if is_restore else {split_address(item.address)[0]: item.index for item in previous.known_placers}
    return {host: index for host, index in (earlier | indices).items() if index not in previous.removed_placer_indices}


def _update_state(
    previous: DirectoryState,
    keyring: Keyring,
    processes: Sequence[Process],
    previous_indices: dict[str, int],
    hosts_file: HostsFile,
) -> DirectoryState:
    indices = {process.host: process.index for process in processes if process.kind == "placer"}
    known, ports = {placer.index: placer for placer in previous.known_placers}, hosts_file.ports
    for host, index in (previous_indices | indices).items():
        known[index] = Placer(
            index, format_address(host, ports.placer), f"https://{format_address(host, ports.placer_http)}"
        )
    worker_hosts = _tabulate_workers(
        (item.cluster, item.index, item.host) for item in processes if item.kind == "worker" and item.cluster
    )
    return msgspec.structs.replace(
        previous,
        keyring=keyring,
        placer_hosts=tuple(indices),
        placer_indices=tuple(indices.values()),
        known_placers=tuple(known.values()),
        worker_hosts=worker_hosts,
        site_ids=previous.site_ids or previous.keyring.list_authority_ids(),
    )


def record_removed_placers(directory: Path, indices: Iterable[int]) -> None:
    with _lock_directory(directory):
        state = read_state(directory)
        removed = tuple(sorted({*state.removed_placer_indices, *indices}))
        if removed != state.removed_placer_indices:
            content = msgspec.json.encode(msgspec.structs.replace(state, removed_placer_indices=removed))
            write_private_file(directory / SECRETS_FILE, content, sync=True)


def _tabulate_workers(workers: Iterable[tuple[str, int, str]]) -> dict[str, list[str]]:
    table: dict[str, list[str]] = {}
    for cluster, index, host in sorted(workers):
        hosts = table.setdefault(cluster, [])
        hosts += [""] * (index - len(hosts)) + [host]
    return table


def _read_workers(directory: Path) -> Iterator[tuple[str, int, str]]:
    """Release 0.1 recorded each worker's cluster and index only in its configuration file."""
    for path in directory.glob("hosts/*/worker*/config.toml"):
        with contextlib.suppress(ValueError, KeyError):
            config = msgspec.toml.decode(path.read_bytes())
            yield config["cluster"], config["index"], path.parents[1].name


class _Renderer:
    def __init__(
        self,
        output_directory: Path,
        hosts_file: HostsFile,
        placers: Sequence[Process],
        state: DirectoryState,
        options: ConfigureOptions,
    ) -> None:
        self.files: dict[str, bytes] = {}  # by path within `output_directory`
        self.certificate_expiry = datetime.date.max
        self._output_directory, self._hosts_file = output_directory, hosts_file
        self._state, self._keyring, self._options = state, state.keyring, options
        self._builder = ConfigBuilder(hosts_file, placers, state.keyring)
        self._backup = None
        if options.backup_path is not None:
            with prefix_errors(options.backup_path):
                self._backup = read_file(options.backup_path)
                decode_backup(self._backup)
        self.files["placers.txt"] = "".join(f"{placer.host}\n" for placer in placers).encode()

    def add_clients(self) -> None:
        for name in (Role.ADMIN, Role.PRODUCER, Role.READER, *self._keyring.named_roles):
            directory = f"clients/{name}"
            self._add_config(f"{directory}/client.toml", self._builder.create_client_config(name))
            self._add_trust_bundle(directory, Authority.CLUSTER)
            token = self._keyring.get_token(name)
            self.files[f"{directory}/token"] = token.encode()
            # `curl -H @FILE` keeps the token out of the process's arguments.
            self.files[f"{directory}/header"] = f"Authorization: Bearer {token}\n".encode()

    def add_hosts(self, processes: Sequence[Process], inventory: Inventory, base_directory: Path) -> None:
        host_processes: dict[str, list[Process]] = defaultdict(list)
        for process in processes:
            host_processes[process.host].append(process)
            self._add_process(process, inventory, base_directory)
        for host, members in host_processes.items():
            known_placers = self._state.known_placers if host in self._state.placer_hosts else ()
            indices = [placer.index for placer in known_placers if split_address(placer.address)[0] == host]
            for name, text in render_service_files(
                members, self._hosts_file.executable, self._hosts_file.ports, self._state.site_ids, indices
            ).items():
                self.files[f"hosts/{host}/{name}"] = text.encode()
            if workers := [f"worker:{item.cluster}/{item.index}" for item in members if item.kind == "worker"]:
                self.files[f"hosts/{host}/workers.txt"] = f"{','.join(workers)}\n".encode()
        self.files["hosts.txt"] = "".join(f"{host}\n" for host in host_processes).encode()

    def _add_process(self, process: Process, inventory: Inventory, base_directory: Path) -> None:
        directory = f"hosts/{process.host}/{process.name}"
        config: ClientConfig
        match process.kind:
            case "worker":
                config = self._builder.create_worker_config(process)
            case "gateway":
                settings_file = self._hosts_file.gateways[process.index].settings_file
                settings = read_gateway_settings(base_directory / settings_file) if settings_file else {}
                with prefix_errors(settings_file):
                    config = self._builder.create_gateway_config(process, settings)
            case "placer":
                config = self._builder.create_placer_config(process, self._backup is not None)
                self.files[f"{directory}/{INVENTORY_FILE}"] = msgspec.json.encode(inventory)
                if self._backup is not None:
                    self.files[f"{directory}/{RESTORE_FILE}"] = self._backup
                self._add_certificate(directory, process, Authority.ETCD)
        self._add_config(f"{directory}/config.toml", config)
        self._add_certificate(directory, process, Authority.CLUSTER)

    def _add_config(self, name: str, config: ClientConfig) -> None:
        self.files[name] = GENERATED_NOTICE.encode() + msgspec.toml.encode(config)

    def _add_trust_bundle(self, directory: str, authority: Authority) -> None:
        name = f"{directory}/{CERTIFICATE_FILES[authority].ca_file}"
        self.files[name] = self._keyring.format_trust_bundle(authority).encode()

    def _add_certificate(self, directory: str, process: Process, authority: Authority) -> None:
        self._add_trust_bundle(directory, authority)
        _, certificate_name, key_name = (f"{directory}/{name}" for name in CERTIFICATE_FILES[authority])
        issuer, pair = self._keyring.get_issuer(authority), None
        if not self._options.renew_certificates:
            pair = _read_valid_pair(
                self._output_directory / certificate_name, self._output_directory / key_name, issuer
            )
        pair = pair or sign_certificate(issuer, f"{process.name} {process.host}", [process.host])
        self.files |= {certificate_name: pair.certificate.encode(), key_name: pair.key.encode()}
        expiries = (item.parse_certificate().not_valid_after_utc.date() for item in (pair, issuer))
        self.certificate_expiry = min(self.certificate_expiry, *expiries)


def _read_valid_pair(certificate_path: Path, key_path: Path, issuer: KeyPair) -> KeyPair | None:
    """Return None if the pair is absent, damaged, from another issuer or within `RENEWAL_MARGIN` of its expiry."""
    try:
        pair = KeyPair(certificate_path.read_text(), key_path.read_text())
        certificate = pair.parse_certificate()
        certificate.verify_directly_issued_by(issuer.parse_certificate())
        has_matching_key = certificate.public_key() == pair.parse_key().public_key()
    except (FileNotFoundError, ValueError, InvalidSignature):
        return None
    is_current = certificate.not_valid_after_utc > datetime.datetime.now(datetime.UTC) + RENEWAL_MARGIN
    return pair if has_matching_key and is_current else None


@contextlib.contextmanager
def _lock_directory(directory: Path) -> Iterator[None]:
    try:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        descriptor = os.open(directory, os.O_RDONLY)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            yield
        finally:
            os.close(descriptor)
    except OSError as error:
        raise RidethroughError(f"{error.filename or directory}: {error.strerror}") from None


def read_state(directory: Path) -> DirectoryState:
    path = directory / SECRETS_FILE
    if not path.exists():
        if any(not entry.name.startswith(".") for entry in directory.iterdir()):
            raise InvalidInputError(
                f"{directory} is not empty and has no {SECRETS_FILE}; restore that file, or use a new directory"
            )
        return DirectoryState(create_keyring())
    try:
        return msgspec.json.decode(path.read_bytes(), type=DirectoryState)
    except msgspec.DecodeError as error:  # unlike `load_document`, msgspec quotes no string value
        raise InvalidInputError(f"{path}: {error}") from None


def _write_files(directory: Path, files: dict[str, bytes], state: DirectoryState) -> list[str]:
    """Write `files`, delete the rest of `state.generated_files`, and return the names of those that changed."""

    def is_changed(name: str, content: bytes) -> bool:
        path = directory / name
        return not path.exists() or path.read_bytes() != content

    def write_state(generated_names: Iterable[str], unreported_names: Iterable[str]) -> None:
        fields = {"generated_files": tuple(generated_names), "unreported_files": tuple(unreported_names)}
        if is_changed(SECRETS_FILE, content := msgspec.json.encode(msgspec.structs.replace(state, **fields))):
            write_private_file(directory / SECRETS_FILE, content, sync=True)

    stale_names = [name for name in state.generated_files if name not in files]
    outdated_names = [name for name, content in files.items() if is_changed(name, content)]
    changed_names = list(dict.fromkeys([*state.unreported_files, *outdated_names, *stale_names]))
    write_state([*files, *stale_names], changed_names)
    if not (directory / ".gitignore").exists():
        write_private_file(directory / ".gitignore", b"*\n", sync=False)
    for name in outdated_names:
        write_private_file(directory / name, files[name], sync=False)
    for name in stale_names:
        (directory / name).unlink(missing_ok=True)
        with contextlib.suppress(OSError):  # not empty
            os.removedirs((directory / name).parent)
    write_state(files, ())
    return changed_names
