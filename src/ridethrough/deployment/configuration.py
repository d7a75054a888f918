"""Builds the configuration of each process and client of a deployment. Performs no I/O."""

import posixpath
from collections.abc import Sequence
from typing import Any

import msgspec

from ridethrough.deployment.credentials import Authority, CertificateFiles
from ridethrough.deployment.gateway_settings import build_gateway_config
from ridethrough.deployment.hosts import HostsFile, Process, format_address, is_ip_address
from ridethrough.deployment.keyring import Keyring
from ridethrough.deployment.systemd import get_state_directory
from ridethrough.gateway.config import GatewayConfig
from ridethrough.model.config import ClientConfig, PlacerEndpoint, TlsConfig
from ridethrough.model.errors import InvalidInputError
from ridethrough.placer.config import PlacerConfig
from ridethrough.store.etcd.config import EtcdConfig, EtcdMember, EtcdTls
from ridethrough.worker.config import WorkerConfig

# File names in a process's directory.
CERTIFICATE_FILES = {
    Authority.CLUSTER: CertificateFiles("ca.crt", "node.crt", "node.key"),
    Authority.ETCD: CertificateFiles("etcd-ca.crt", "etcd.crt", "etcd.key"),
}
INVENTORY_FILE = "inventory.json"
RESTORE_FILE = "restore.backup"


class ConfigBuilder:
    def __init__(self, hosts_file: HostsFile, placers: Sequence[Process], keyring: Keyring) -> None:
        self._hosts_file, self._placers, self._keyring = hosts_file, placers, keyring
        self._token_digests = keyring.compute_token_digests()
        self._token_names = keyring.compute_token_names()
        self._gateway_names: set[str] = set()
        self._endpoints = tuple(
            PlacerEndpoint(format_address(placer.host, placer.ports["placer"]), _format_url(placer, "placer_http"))
            for placer in placers
        )

    def create_client_config(self, token_name: str) -> ClientConfig:
        tls = TlsConfig(CERTIFICATE_FILES[Authority.CLUSTER].ca_file)
        return ClientConfig(placers=self._endpoints, token=self._keyring.get_token(token_name), tls=tls)

    def create_worker_config(self, process: Process) -> WorkerConfig:
        assert process.cluster is not None
        return WorkerConfig(
            **self._create_server_fields(process),
            cluster=process.cluster,
            index=process.index,
            advertised_host=process.host,
            metrics_listen=self._format_listen_address(process, "worker_metrics"),
        )

    def create_placer_config(self, process: Process, has_backup: bool) -> PlacerConfig:
        return PlacerConfig(
            **self._create_server_fields(process),
            index=process.index,
            placer_keys=self._keyring.derive_placer_keys(),
            placer_indices=tuple(placer.index for placer in self._placers),
            http_listen=self._format_listen_address(process, "placer_http"),
            data_directory=get_state_directory(process),
            inventory_file=INVENTORY_FILE,
            restore_file=RESTORE_FILE if has_backup else None,
            cluster=process.cluster,
            etcd=self._create_etcd_config(process),  # a single placer starts etcd when it gets a peer
            settings=self._hosts_file.placer_settings,
        )

    def create_gateway_config(self, process: Process, settings: dict[str, Any]) -> GatewayConfig:
        fields = self._create_server_fields(process) | {
            "follows_placer_tokens": True,
            "cluster": process.cluster,
            "peer_listen": self._format_listen_address(process, "gateway_peer"),
            "advertised_host": process.host,
        }
        address = format_address(process.host, process.ports["gateway"])
        config = build_gateway_config(address, settings, fields)
        if config.name in self._gateway_names:  # several gateways may share a settings file
            config = msgspec.structs.replace(config, name=address)
        self._gateway_names.add(config.name)
        if config.archive is None:
            return config
        state_directory = get_state_directory(process)
        directory = posixpath.normpath(posixpath.join(state_directory, config.archive.data_directory))
        if posixpath.commonpath([state_directory, directory]) != state_directory:
            raise InvalidInputError(f"archive.data_directory must be inside {state_directory}, or relative to it")
        archive = msgspec.structs.replace(config.archive, data_directory=directory)
        return msgspec.structs.replace(config, archive=archive)

    def _create_server_fields(self, process: Process) -> dict[str, Any]:
        return {
            "placers": self._endpoints,
            "token": self._keyring.get_token(process.kind),
            "tls": TlsConfig(*CERTIFICATE_FILES[Authority.CLUSTER]),
            "listen": self._format_listen_address(process, process.kind),
            "token_digests": self._token_digests,
            "token_names": self._token_names,
        }

    def _create_etcd_config(self, process: Process) -> EtcdConfig:
        members = [
            EtcdMember(f"placer-{placer.index}", _format_url(placer, "etcd_peer"), _format_url(placer, "etcd_client"))
            for placer in self._placers
        ]
        return EtcdConfig(
            members,
            self._placers.index(process),
            tls=EtcdTls(*CERTIFICATE_FILES[Authority.ETCD]),
            listen_peer_url=f"https://{self._format_listen_address(process, 'etcd_peer')}",
            listen_client_url=f"https://{self._format_listen_address(process, 'etcd_client')}",
            executable=self._hosts_file.etcd_executable,
            election_timeout_ms=self._hosts_file.etcd_election_timeout_ms,
        )

    def _format_listen_address(self, process: Process, port_name: str) -> str:
        # A host's own name often resolves to a loopback address there, so a name cannot select the interface.
        own_host = "127.0.0.1" if process.host == "localhost" else process.host
        host = self._hosts_file.listen_host or (own_host if is_ip_address(own_host) else "0.0.0.0")
        return format_address(host, process.ports[port_name])


def _format_url(process: Process, port_name: str) -> str:
    return f"https://{format_address(process.host, process.ports[port_name])}"
