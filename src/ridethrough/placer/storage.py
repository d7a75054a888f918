"""Opens a placer's store, and connects its state with the placer's core."""

import asyncio
import logging
from collections.abc import Coroutine
from functools import partial
from pathlib import Path
from typing import Any, NoReturn, cast

from msgspec.structs import replace

from ridethrough.model.documents.loading import load_inventory, read_file
from ridethrough.model.encoding import compute_digest
from ridethrough.model.epoch import EpochRecord
from ridethrough.model.errors import InvalidInputError, RidethroughError
from ridethrough.model.inventory import Inventory
from ridethrough.model.placers import PlacerSet, StoreReport
from ridethrough.placer.config import PlacerConfig
from ridethrough.placer.core import PlacerCore
from ridethrough.placer.epochs.controller import Controller
from ridethrough.placer.epochs.history_gaps import HistoryMerger
from ridethrough.placer.epochs.log import EpochLog
from ridethrough.process.tasks import race_coroutines
from ridethrough.store.base import HEAD_KEY, Store, StoreUnavailableError, decode_epoch_number
from ridethrough.store.etcd.client import EtcdStore
from ridethrough.store.etcd.supervisor import EtcdSupervisor
from ridethrough.store.replica import BOOTSTRAP_FILE, STORE_FILE, has_first_format
from ridethrough.store.sqlite import CorruptFileError, SqliteStore

logger = logging.getLogger(__name__)

POLL_INTERVAL = 0.05
SLOW_POLL_INTERVAL = 1.0
WRITE_CHECK_INTERVAL = 0.25
HISTORY_MERGE_INTERVAL = 2.0
STORE_LEADERSHIP_DELAY = 2.0  # a placer leads for this long before it moves etcd's leadership to itself


async def initialize_empty_store(controller: Controller, inventory: Inventory, backup: bytes | None) -> None:
    """Commit the first epoch of an empty store, unless it may be empty because disks are lost or absent."""
    if backup is not None and controller.evidence.permits_restore:
        await controller.restore_backup(backup)
    elif controller.evidence.permits_first_epoch(controller.has_heard_workers):
        await controller.create_first_epoch(inventory)


class _StoreProxy:
    def __init__(self, target: Store) -> None:
        self.target = target

    def __getattr__(self, name: str) -> Any:
        return getattr(self.target, name)


class PlacerStorage:
    """A single placer's replica is the store itself, until that placer gets a peer."""

    def __init__(self, config: PlacerConfig) -> None:
        self._config, self._directory = config, Path(config.data_directory)
        self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._inventory = load_inventory(config.inventory_file)
        self._backup = None if config.restore_file is None else read_file(config.restore_file)
        self._backup_digest = b"" if self._backup is None else compute_digest(self._backup)
        self._replica = SqliteStore(self._directory / STORE_FILE)
        self._proxy = _StoreProxy(self._replica)
        self.store = cast(Store, self._proxy)
        self.supervisor: EtcdSupervisor | None = None
        if (etcd := config.etcd) is not None and etcd.external:
            password = read_file(etcd.password_file).decode().rstrip("\r\n") if etcd.password_file else ""
            login = (etcd.user, password) if etcd.user else None
            self._proxy.target = EtcdStore(etcd.endpoints, tls=etcd.tls, key_prefix=etcd.key_prefix, login=login)
        elif etcd is not None:
            self.supervisor = EtcdSupervisor(etcd, config.index, self._directory, self._replica)

    @property
    def _is_embedded(self) -> bool:
        return self._proxy.target is self._replica

    async def close(self) -> None:
        await self.store.close()
        await self._replica.close()

    async def initialize_store(self, controller: Controller) -> None:
        # A single placer with a later index starts empty to succeed another, and must not found a second store.
        is_successor = self.supervisor is not None and self._is_embedded and self._config.index > 0
        if not is_successor or controller.evidence.is_bootstrapped:
            await initialize_empty_store(controller, self._inventory, self._backup)

    async def attach_core(self, core: PlacerCore) -> None:
        """Give `core` the state of the disk, before it sends a heartbeat."""
        is_external = not self._is_embedded
        record = None if is_external else await self._read_replica()
        placers = (record.epoch.placers if record else PlacerSet()).merge_configured(core.members.configured)
        is_named = self._config.index in (*placers.indices, *placers.removed_indices)
        if self.supervisor and not is_named and len(self._config.placers) > 1:
            # An earlier placer of this host left it. Its members would replace those of peers that have no epoch yet.
            logger.warning("the replica predates placer %d, and will be renamed to *.obsolete", self._config.index)
            self.supervisor.discard_replica = partial(self._replica.rename_files, ".obsolete")
            record, placers = None, core.members.configured
        has_mark = (self._directory / BOOTSTRAP_FILE).exists()
        core.evidence.set_report(
            StoreReport(
                "external" if is_external else "sqlite",
                has_quorum=not is_external,
                is_bootstrapped=record is None and has_mark,
                is_restoring=record is None and self._backup is not None,
                backup_digest=self._backup_digest if has_mark or is_external else b"",
            )
        )
        has_peers = placers.indices != (self._config.index,)
        if self.supervisor and (has_peers or (record is None and has_first_format(self._directory))):
            await self._select_etcd(core, self.supervisor)
        elif has_peers and not is_external:
            raise InvalidInputError(
                f"the store in {self._directory} belongs to placers {list(placers.indices)}, and this is placer "
                f"{self._config.index} without an [etcd] table; use its previous file, or restore a backup"
            )
        # A single placer whose file names unknown ones may have been rolled back to before they joined. It awaits them.
        unknown_indices = set(core.members.configured.indices) - {*placers.indices, *placers.removed_indices}
        if record is not None and (has_peers or not unknown_indices):
            core.publish_record(record)  # it names the placers

    async def run(self, core: PlacerCore) -> None:
        services: list[Coroutine[Any, Any, None]] = [self._consume_bootstrap_mark(core)]
        if self.supervisor:
            services.append(self._run_etcd(core, self.supervisor))
        elif not self._is_embedded:
            services.append(self._poll_external_store(core))
        if self._is_embedded:
            services.append(self._poll_embedded_store(core))
        await race_coroutines(*services)

    async def _run_etcd(self, core: PlacerCore, supervisor: EtcdSupervisor) -> None:
        while self._is_embedded:
            if core.members.current.indices != (self._config.index,):
                await self._select_etcd(core, supervisor)
            elif core.evidence.report.peer_url:
                await asyncio.sleep(POLL_INTERVAL)
            else:
                try:
                    await supervisor.check_version()
                    report = supervisor.report  # its `peer_url` permits a change of the placers
                    self._update_report(core, peer_url=report.peer_url, etcd_minor_version=report.etcd_minor_version)
                except RidethroughError:
                    await asyncio.sleep(SLOW_POLL_INTERVAL)
        await race_coroutines(
            _exchange_reports(core, supervisor),
            _follow_leadership(core, supervisor),
            self._merge_history(core),
            supervisor.run(),
        )

    async def _merge_history(self, core: PlacerCore) -> NoReturn:
        merger = HistoryMerger(self._replica, self.store)
        while True:
            await asyncio.sleep(HISTORY_MERGE_INTERVAL)
            if core.can_commit and core.evidence.is_verified:
                try:
                    await merger.merge_gaps(core.evidence.report.generation)
                except RidethroughError as error:
                    logger.info("the replica's history was not merged with the store's: %s", error)

    async def _select_etcd(self, core: PlacerCore, supervisor: EtcdSupervisor) -> None:
        self._proxy.target = supervisor.store
        saved_epoch, report = decode_epoch_number(await self._replica.get(HEAD_KEY)), core.evidence.report
        supervisor.on_report, core.evidence.request_copies = core.evidence.set_report, supervisor.request_copies
        supervisor.update_report(
            saved_epoch=0 if supervisor.discard_replica else saved_epoch,
            is_bootstrapped=report.is_bootstrapped,
            is_restoring=report.is_bootstrapped and report.is_restoring,
            backup_digest=report.backup_digest,
        )

    def _update_report(self, core: PlacerCore, **fields: Any) -> None:
        if self.supervisor and not self._is_embedded:
            self.supervisor.update_report(**fields)
        else:
            core.evidence.set_report(replace(core.evidence.report, **fields))

    async def _read_replica(self) -> EpochRecord | None:
        """Set a corrupt replica aside if other placers can supply its content, as for an empty disk."""
        try:
            await self._replica.check_integrity()
            record = await EpochLog(self._replica).read_verified_record()
            if damaged_keys := await self._replica.list_damaged_keys():
                if record is None or len(record.epoch.placers.members) > 1:
                    raise CorruptFileError(f"{self._directory / STORE_FILE}: key {damaged_keys[0]} is damaged")
                # The only copy: its latest epoch is intact, and later than any backup.
                logger.warning("deleting damaged keys that the latest epoch does not need: %s", damaged_keys)
                await self._replica.delete_keys(damaged_keys)
            return record
        except RidethroughError as error:
            is_transient = isinstance(error, StoreUnavailableError) and not isinstance(error, CorruptFileError)
            if is_transient or len(self._config.placers) == 1:
                raise
            logger.warning("the replica is corrupt, and is kept with the suffix .corrupt: %s", error)
            await self._replica.rename_files(".corrupt")
            return None

    async def _consume_bootstrap_mark(self, core: PlacerCore) -> None:
        """A placer that waits with an empty disk may be bootstrapped while it runs."""
        while not core.has_caught_up:
            is_empty = core.controller.state is None and not core.evidence.report.saved_epoch
            if is_empty and (self._directory / BOOTSTRAP_FILE).exists():
                self._update_report(
                    core, is_bootstrapped=True, is_restoring=self._backup is not None, backup_digest=self._backup_digest
                )
            await asyncio.sleep(POLL_INTERVAL)
        (self._directory / BOOTSTRAP_FILE).unlink(missing_ok=True)
        self._update_report(core, is_bootstrapped=False, is_restoring=False, backup_digest=b"")
        await asyncio.Event().wait()

    async def _poll_embedded_store(self, core: PlacerCore) -> None:
        is_writable = True
        while self._is_embedded:
            self._update_report(core, has_quorum=is_writable)
            await asyncio.sleep(WRITE_CHECK_INTERVAL)
            try:
                await self._replica.check_writable()
                is_writable = True
            except StoreUnavailableError as error:
                if is_writable:
                    logger.warning("the store is not writable: %s", error)
                is_writable = False
        await asyncio.Event().wait()

    async def _poll_external_store(self, core: PlacerCore) -> NoReturn:
        previous_error = None
        while True:
            message = None
            try:
                await self.store.get(HEAD_KEY)
                await self.store.compare_and_swap(HEAD_KEY, b"never", b"never")  # needs write access and free space
            except StoreUnavailableError as error:
                message = str(error)
            if message and not previous_error:
                logger.warning("external etcd is unusable: %s", message)
            self._update_report(core, has_quorum=message is None)
            previous_error = message
            await asyncio.sleep(SLOW_POLL_INTERVAL)


async def _exchange_reports(core: PlacerCore, supervisor: EtcdSupervisor) -> NoReturn:
    published = None
    while True:
        if published != (core.feed.number, core.members.current):
            published = (core.feed.number, core.members.current)
            supervisor.set_placers(core.members.current, core.feed.number)
        for index, peer in core.election.peers.items():
            if peer.heartbeat.store and core.config.index in peer.heartbeat.heard_placers:
                supervisor.record_report(index, peer.heartbeat.store)
        core.is_store_leader = supervisor.status is not None and supervisor.status.is_leader
        await asyncio.sleep(POLL_INTERVAL)


async def _follow_leadership(core: PlacerCore, supervisor: EtcdSupervisor) -> NoReturn:
    """Keep etcd's leader beside the leading placer: a commit saves a hop, and both avoid the root's domains."""
    while True:
        was_leader = core.election.is_leader
        await asyncio.sleep(STORE_LEADERSHIP_DELAY)
        if was_leader and core.election.is_leader:
            await supervisor.acquire_leadership()
