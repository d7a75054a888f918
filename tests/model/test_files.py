import os

import pytest

from ridethrough.model.files import replace_file


def test_replacement_is_private_even_if_the_previous_file_was_not(tmp_path):
    path = tmp_path / "client.toml"
    path.touch(mode=0o644)
    replace_file(path, b"token")
    assert (path.read_bytes(), path.stat().st_mode & 0o777) == (b"token", 0o600)


def test_the_rename_is_synced(tmp_path, monkeypatch):
    path, calls = tmp_path / "grid.backup", []
    monkeypatch.setattr(os, "fsync", lambda descriptor: calls.append((os.fstat(descriptor).st_ino, path.exists())))
    replace_file(path, b"backup")
    assert calls == [(path.stat().st_ino, False), (tmp_path.stat().st_ino, True)]


def test_failed_replacement_leaves_no_temporary_file(tmp_path):
    path = tmp_path / "directory"
    path.mkdir()
    with pytest.raises(IsADirectoryError):
        replace_file(path, b"token")
    assert list(tmp_path.iterdir()) == [path]
