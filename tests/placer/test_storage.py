"""What a starting placer concludes from its disk."""

import contextlib
import sqlite3
from unittest.mock import MagicMock

import msgspec
import pytest

from ridethrough.model.config import PlacerEndpoint
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.placers import PlacerSet, StoreReport
from ridethrough.placer.config import PlacerConfig
from ridethrough.placer.core import PlacerCore
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.placer.epochs.log import EpochLog
from ridethrough.placer.server import AsyncioRuntime
from ridethrough.placer.storage import PlacerStorage
from ridethrough.process.tasks import race_coroutines
from ridethrough.store.base import StoreUnavailableError, format_history_key
from ridethrough.store.etcd.config import EtcdConfig, EtcdMember
from ridethrough.store.replica import STORE_FILE
from ridethrough.store.sqlite import SqliteStore
from tests.placer.api.test_changes import Placer, make_inventory
from tests.polling import wait_until


@contextlib.asynccontextmanager
async def start_placer(directory, member_count, statement="SELECT 1", knows_others=True, index=0):
    """The file names three placers, and the replica `member_count`. `statement` is applied to the replica."""
    (directory / "inventory.json").write_bytes(msgspec.json.encode(inventory := make_inventory(0.01)))
    config = PlacerConfig(
        placers=tuple(PlacerEndpoint(f"127.0.0.1:{port}", "") for port in (1, 2, 3)),
        token="unused",
        listen="127.0.0.1:1",
        token_digests={},
        index=index,
        http_listen="",
        data_directory=str(directory),
        inventory_file=str(directory / "inventory.json"),
        etcd=EtcdConfig([EtcdMember("unused", "http://127.0.0.1:1", "http://127.0.0.1:2")], 0, executable="absent"),
    )
    controller = Placer(replica := SqliteStore(directory / STORE_FILE)).controller
    await controller.create_first_epoch(inventory)
    members = config.get_placer_set().members
    await controller.apply_membership(
        MembershipChange(placers=PlacerSet(members[:member_count], members[member_count:] if knows_others else ()))
    )
    await replica.close()
    with contextlib.closing(sqlite3.connect(directory / STORE_FILE)) as connection, connection:
        connection.execute(statement)
    storage = PlacerStorage(config)
    core = PlacerCore(config, MagicMock(), storage.store, AsyncioRuntime(1), storage.initialize_store)
    try:
        await storage.attach_core(core)
        yield storage, core
    finally:
        await storage.close()


async def test_the_last_remaining_placer_ignores_the_removed_ones_in_its_file(tmp_path):
    async with start_placer(tmp_path, 1) as (_, core):
        assert core.members.current.indices == (0,)


async def test_a_single_placer_awaits_those_in_its_file_that_its_disk_may_precede(tmp_path):
    async with start_placer(tmp_path, 1, knows_others=False) as (_, core):
        assert core.members.current.indices == (0, 1, 2)


async def test_a_replica_that_predates_its_placer_supplies_no_epoch_and_no_members(tmp_path):
    async with start_placer(tmp_path, 2, knows_others=False, index=2) as (_, core):
        assert (core.members.current.indices, core.feed.number, core.evidence.report.saved_epoch) == ((0, 1, 2), 0, 0)
        assert (tmp_path / STORE_FILE).exists()


@pytest.mark.parametrize(("member_count", "expected_history"), [(3, []), (1, [2])])
async def test_a_damaged_value_is_neither_served_nor_copied(tmp_path, member_count, expected_history):
    statement = f"UPDATE entries SET value = x'00' WHERE key = '{format_history_key(1)}'"
    async with start_placer(tmp_path, member_count, statement) as (storage, _):
        assert [entry.epoch for entry in await EpochLog(storage._replica).read_history(10)] == expected_history
        assert (tmp_path / f"{STORE_FILE}.corrupt").exists() is (member_count > 1)


async def test_a_single_placer_has_no_usable_store_while_its_disk_is_full(tmp_path):
    async def limit_pages(page_count):
        statement = f"PRAGMA max_page_count = {page_count}"
        await storage.store._submit_transaction(lambda connection: connection.execute(statement).close())

    async def fill_disk():
        await limit_pages(1)
        with pytest.raises(StoreUnavailableError, match="full"):
            await storage.store.put("key", bytes(100_000))
        await wait_until(lambda: not core.evidence.report.has_quorum)
        await limit_pages(10_000)
        await wait_until(lambda: core.evidence.report.has_quorum)

    async with start_placer(tmp_path, 1) as (storage, core):
        await race_coroutines(fill_disk(), storage.run(core))


async def test_a_single_placer_gets_no_peer_while_its_file_names_only_itself(tmp_path):
    async with start_placer(tmp_path, 1, knows_others=False) as (storage, core):
        epoch = (await EpochLog(storage._replica).read_verified_record()).epoch
        target = core.members.configured.members
        core.evidence.set_report(StoreReport("sqlite", peer_url="http://127.0.0.1:1"))
        assert isinstance(core.members.select_step(epoch, target, 0.0), str)
        core.members.configured = PlacerSet(target[:1])
        assert isinstance(core.members.select_step(epoch, target[1:], 0.0), str)
        with pytest.raises(InvalidInputError, match="install its new files"):
            core.members.select_step(epoch, target, 0.0)


@pytest.mark.parametrize(
    ("version", "expected"), [(5, "placers: add 1"), (6, "etcd 3.6 cannot run with"), (0, "not found a supported etcd")]
)
async def test_a_placer_is_added_only_if_its_etcd_can_join(tmp_path, version, expected):
    async with start_placer(tmp_path, 1, knows_others=False) as (storage, core):
        epoch = (await EpochLog(storage._replica).read_verified_record()).epoch
        reports = [
            StoreReport("sqlite", has_quorum=True, peer_url="http://127.0.0.1:1", etcd_minor_version=4),
            StoreReport("stopped", etcd_minor_version=version),
        ]
        core.evidence.set_report(reports[0])
        core.evidence.is_verified = True
        for index, report in enumerate(reports):
            heartbeat = MagicMock(index=index, store=report, member_placers=(0,))
            core.members.record_heartbeat(heartbeat, 0.0)
        step = core.members.select_step(epoch, core.members.configured.members[:2], 0.0)
        assert expected in (step if isinstance(step, str) else step.cause)


@pytest.mark.parametrize(
    ("has_mark", "was_empty", "expected"), [(True, False, False), (True, True, True), (False, False, True)]
)
async def test_a_placer_is_not_ready_if_external_etcd_prevents_its_restore(tmp_path, has_mark, was_empty, expected):
    controller = Placer(store := SqliteStore(tmp_path / STORE_FILE)).controller
    evidence = controller.evidence
    evidence.is_verified = False
    evidence.set_report(StoreReport("external", has_quorum=True, is_bootstrapped=has_mark, is_restoring=True))
    if was_empty:
        await controller.load_head()
    await Placer(store).controller.create_first_epoch(make_inventory(0.01))
    await controller.load_head()
    await store.close()
    evidence.update_evidence(controller.state.epoch, 1, AsyncioRuntime(1).read_clock())
    assert evidence.is_verified is evidence.permits_commits is expected
    assert expected or "set a new `key_prefix`" in controller.describe_wait()
