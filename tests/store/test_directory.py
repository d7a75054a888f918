import shutil

import pytest

from ridethrough.store import wal
from ridethrough.store.config import EtcdConfig, EtcdMember
from ridethrough.store.directory import DiskState, MemberDirectory, mark_bootstrap
from ridethrough.store.resume import randomize_term

CONFIG = EtcdConfig([EtcdMember(f"placer-{n}", f"unix://peer-{n}:0", f"http://127.0.0.1:237{n}") for n in range(3)], 0)


@pytest.fixture
def directory(tmp_path, monkeypatch):
    monkeypatch.setattr(wal, "SEGMENT_BYTES", 4096)
    directory = MemberDirectory(tmp_path / "member")
    mark_bootstrap(directory.path)
    directory.bootstrap_if_marked(CONFIG)
    return directory


def test_bootstrap_mark_is_consumed(directory):
    assert directory.inspect_disk() == DiskState((1, 3), True)
    shutil.rmtree(directory.etcd_path)
    directory.bootstrap_if_marked(CONFIG)
    assert directory.inspect_disk() == DiskState(None, False)


def test_seal_survives_a_rename_but_not_a_copy(directory, tmp_path):
    assert MemberDirectory(shutil.copytree(directory.path, tmp_path / "copy")).inspect_disk() == DiskState(
        (1, 3), False
    )
    assert MemberDirectory(directory.path.rename(tmp_path / "renamed")).inspect_disk() == DiskState((1, 3), True)


def test_corrupt_entry_breaks_the_seal_and_ends_the_log(directory):
    (path,) = directory.etcd_path.rglob("*.wal")
    path.write_bytes(path.read_bytes().replace(b"placer-1", b"placer-9"))
    assert directory.inspect_disk() == DiskState((1, 1), False)


def test_torn_last_record_keeps_the_seal(directory):
    (path,) = directory.etcd_path.rglob("*.wal")
    path.write_bytes(path.read_bytes().rstrip(b"\0")[:-3] + bytes(100))
    assert directory.inspect_disk() == DiskState((1, 3), True)


def test_rejoin_keeps_the_data_of_another_cluster_only(directory):
    for member_id in (1, 2):
        directory.reset_log(member_id, cluster_id=7)
    (kept_path,) = directory.path.glob("etcd-data-*")
    assert wal.read_log_summary(kept_path / "member/wal").position == (1, 3)
    assert directory.inspect_disk() == DiskState(None, False)


def test_raised_term_replaces_a_torn_record_and_keeps_the_entries(directory):
    end = directory.read_log().end
    with end.path.open("r+b") as file:
        file.seek(end.offset)
        file.write((1024).to_bytes(8, "little") + b"\x01" * 100)
    randomize_term(directory)
    assert directory.inspect_disk() == DiskState((1, 3), True)
    state = directory.read_log().hard_state
    assert state.term > 1
    assert state.commit_index == 3


def test_term_of_a_corrupt_log_is_not_raised(directory):
    """A record written at the corrupt offset would make the log look intact."""
    (path,) = directory.etcd_path.rglob("*.wal")
    content = path.read_bytes().replace(b"placer-1", b"placer-9")
    path.write_bytes(content)
    randomize_term(directory)
    assert path.read_bytes() == content


def append_records(directory, records):
    """Append ("entry" or "snapshot", term, index) records to the log."""
    end = directory.read_log().end
    messages = [
        (wal._ENTRY_RECORD, wal._encode_message(0, term, index))
        if kind == "entry"
        else (wal._SNAPSHOT_RECORD, wal._encode_message(index, term))
        for kind, term, index in records
    ]
    with end.path.open("r+b") as file:
        file.seek(end.offset)
        file.write(wal._encode_frames(messages, end.crc))


@pytest.mark.parametrize(
    ("last_record", "expected_ranges"),
    [
        (("entry", 3, 7), [(1, 1, 3), (2, 4, 6), (3, 7, 7)]),
        (("entry", 3, 5), [(1, 1, 3), (2, 4, 4), (3, 5, 5)]),
        (("entry", 3, 4), [(1, 1, 3), (3, 4, 4)]),
        (("snapshot", 2, 5), [(1, 1, 3), (2, 4, 6)]),
        (("snapshot", 3, 5), [(3, 5, 5)]),
        (("snapshot", 3, 900), [(3, 900, 900)]),
    ],
)
def test_history_omits_overwritten_entries(directory, last_record, expected_ranges):
    append_records(directory, [("entry", 2, 4), ("entry", 2, 5), ("entry", 2, 6), last_record])
    assert list(directory.inspect_disk().history.term_ranges) == expected_ranges


def test_only_a_founder_adopts_a_cluster_id_and_it_keeps_its_vote(directory):
    randomize_term(directory)
    previous = directory.read_log()
    directory.adopt_cluster_id(7)
    assert directory.read_log()._replace(end=None) == previous._replace(cluster_id=7, end=None)
    assert directory.inspect_disk().is_sealed
    append_records(directory, [("entry", 2, 4)])
    directory.adopt_cluster_id(8)
    assert directory.read_log().cluster_id == 7


def test_founder_with_a_torn_last_record_adopts_a_cluster_id(directory):
    previous = directory.read_log()
    with previous.end.path.open("r+b") as file:
        file.seek(previous.end.offset)
        file.write((1024).to_bytes(8, "little") + b"\x01" * 100)
    directory.adopt_cluster_id(7)
    assert directory.read_log()._replace(end=None) == previous._replace(cluster_id=7, end=None)
