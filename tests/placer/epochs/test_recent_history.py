"""Only placers can read the requesters of the history entries that an epoch carries."""

import re

import zstandard
from msgspec.structs import replace

from ridethrough.model.config import hash_token
from ridethrough.model.encoding import RUN_LENGTH_ENCODER
from ridethrough.model.epoch import decode_record
from ridethrough.placer.detection.membership import MembershipChange
from ridethrough.placer.epochs.history_gaps import HistoryMerger
from ridethrough.placer.epochs.recent_history import RequesterCipher, encode_entry, list_carried_entries
from tests.placer.api.test_changes import Placer
from tests.placer.epochs import test_history_gaps
from tests.placer.epochs.test_history_gaps import commit_changes

placer, store, copy_store = test_history_gaps.placer, test_history_gaps.store, test_history_gaps.copy_store
REQUESTER, UNKNOWN = ("alice", "192.0.2.1"), ("unknown", "unknown")


def list_requesters(entries):
    return [(change.token_name, change.address) for entry in entries for change in entry.changes]


def extract_plaintext(record):
    """Return the epoch's bytes and the content of every Zstandard frame in its carried entries."""
    frames = [
        data[match.start() :]
        for data in record.epoch.recent_history
        for match in re.finditer(re.escape(zstandard.FRAME_HEADER), data)
    ]
    return b"".join([record.data, *(zstandard.ZstdDecompressor().decompressobj().decompress(item) for item in frames)])


async def test_an_epoch_reveals_its_requesters_only_with_the_placer_token(placer):
    await commit_changes(placer, 2)
    record = placer.controller.state.record
    plaintext = extract_plaintext(record)
    assert b"request_id" in plaintext and b"alice" not in plaintext and b"192.0.2.1" not in plaintext
    assert list_requesters(list_carried_entries(record, RequesterCipher("placer-token"))) == [REQUESTER] * 3
    assert list_requesters(list_carried_entries(record, RequesterCipher(hash_token("placer-token")))) == [UNKNOWN] * 3


async def test_ciphertexts_reveal_neither_equal_requesters_nor_their_length(placer):
    await commit_changes(placer, 2)
    *_, first, second = await placer.controller.log.read_history(10)
    renamed = replace(second, changes=(replace(second.changes[0], token_name="a-much-longer-name"),))
    ciphertexts = [RequesterCipher("placer-token").encrypt_requesters(entry) for entry in (first, second, renamed)]
    assert len(set(ciphertexts)) == 3 and len(set(map(len, ciphertexts))) == 1


async def test_a_recovery_after_a_token_rotation_takes_the_requesters_from_a_replica(placer, store, copy_store):
    rolled_back = await copy_store(store, "rolled-back")
    await commit_changes(placer, 2)
    recovered = Placer(rolled_back, token="rotated-token").controller
    await recovered.load_record(placer.controller.state.record)
    await recovered.load_current_state()
    assert list_requesters(await recovered.log.read_history(10)) == [REQUESTER, UNKNOWN, UNKNOWN]
    await HistoryMerger(store, rolled_back).merge_gaps(2)
    assert list_requesters(await recovered.log.read_history(10)) == [REQUESTER] * 3


async def test_plaintext_entries_of_an_earlier_release_are_recovered_and_not_carried_on(placer, store, copy_store):
    rolled_back = await copy_store(store, "rolled-back")
    await commit_changes(placer, 2)
    record, entries = placer.controller.state.record, await placer.controller.log.read_history(10)
    epoch = replace(record.epoch, recent_history=tuple(map(encode_entry, entries)))
    old_record = decode_record(RUN_LENGTH_ENCODER.encode(epoch), {}, record)
    assert b"alice" in extract_plaintext(old_record)
    upgraded = Placer(rolled_back).controller
    await upgraded.load_record(old_record)
    await upgraded.apply_membership(MembershipChange())
    assert b"alice" not in extract_plaintext(upgraded.state.record)
    assert len(list_carried_entries(upgraded.state.record)) == len(entries) + 1
    assert list_requesters(await upgraded.log.read_history(10)) == [REQUESTER] * 3
