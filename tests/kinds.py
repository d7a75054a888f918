"""Installs users' operator kinds for a test's process and for the processes that it starts."""

import shutil


def install_kinds(directory, monkeypatch, entry_points, version="1.0"):
    """Register `entry_points`, whose modules are in `directory`, in place of an earlier version."""
    for previous in directory.glob("user_kinds-*.dist-info"):
        shutil.rmtree(previous)
    metadata_directory = directory / f"user_kinds-{version}.dist-info"
    metadata_directory.mkdir()
    (metadata_directory / "METADATA").write_text(f"Metadata-Version: 2.1\nName: user-kinds\nVersion: {version}\n")
    lines = [f"{kind} = {target}\n" for kind, target in entry_points.items()]
    (metadata_directory / "entry_points.txt").write_text("[ridethrough.operators]\n" + "".join(lines))
    monkeypatch.setenv("PYTHONPATH", str(directory))
    monkeypatch.syspath_prepend(directory)
