"""The archive on a real file system with little free space. This file is also the program that runs on it."""

import os
import random
import subprocess
import sys

import pytest

from ridethrough.gateway.config import MEBIBYTE, ArchiveConfig
from ridethrough.gateway.sinks.archive import ArchiveWriter, EncodedResult
from ridethrough.model.errors import RidethroughError


def write_growing_batches(directory):
    """Double each batch until the log fills the disk, and then reopen the archive, as the sink does."""
    generator, start_ms = random.Random(1), 0
    for _ in range(10):
        writer, row_count = ArchiveWriter(ArchiveConfig(data_directory=directory, max_bytes=MEBIBYTE)), 1
        with pytest.raises(RidethroughError, match=r"disk is full|No space"):
            while True:
                starts = range(start_ms, start_ms := start_ms + row_count)
                rows = [
                    EncodedResult("grid", "root", start, start + 1, 1, generator.randbytes(9000)) for start in starts
                ]
                writer.append_results(rows, 0)
                row_count *= 2
        writer.close()
        assert row_count > 1, "the archive no longer accepts a single result"


def test_a_write_ahead_log_that_has_filled_the_disk_does_not_block_the_archive(tmp_path):
    script = 'mount -t tmpfs -o size=4m tmpfs "$0" && exec "$@"'
    command = ["unshare", "--mount", *(["--map-root-user"] if os.geteuid() else []), "sh", "-c", script, tmp_path]
    if subprocess.run([*command, "true"], check=False).returncode:
        (pytest.fail if os.environ.get("CI") == "true" else pytest.skip)("a tmpfs needs a mount namespace")
    subprocess.run([*command, sys.executable, __file__, tmp_path], check=True)


if __name__ == "__main__":
    write_growing_batches(sys.argv[1])
