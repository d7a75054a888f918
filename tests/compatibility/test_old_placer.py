"""A 0.1 placer that missed the upgrade still has etcd's credentials, and extends any epoch that it loads."""

import msgspec
import pytest

from ridethrough.placer.epochs.log import EpochLog
from ridethrough.store.sqlite import SqliteStore
from tests.placer.api.test_changes import Placer, make_inventory


class FirstFormatEpoch(msgspec.Struct):
    """Some fields of `Epoch` at 2e1f414, with their types."""

    format_version: int
    number: int
    checkpoint_slots: dict[int, int] = {}


async def test_release_0_1_cannot_decode_a_committed_epoch(tmp_path):
    store = SqliteStore(tmp_path / "store.sqlite")
    await Placer(store).controller.create_first_epoch(make_inventory(0.01))
    record = await EpochLog(store).read_verified_record()
    await store.close()
    with pytest.raises(msgspec.ValidationError, match="checkpoint_slots"):
        msgspec.msgpack.decode(record.data, type=FirstFormatEpoch)
