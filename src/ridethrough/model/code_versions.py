"""Identifies the installed code of a user's operator kind without importing it. See journal/operator-code-versions.md.

A *code version* is the package's version and a digest of the module that the entry point names, as in `1.0+9f2c41d7`.
"""

import importlib
import importlib.util
from collections.abc import Collection
from importlib.machinery import PathFinder
from pathlib import Path

from ridethrough.model.encoding import compute_digest
from ridethrough.model.pipeline import AGGREGATE_KIND, ANALYTIC_KIND_PREFIX, ANOMALY_KIND, OPERATOR_ENTRY_POINT_GROUP

MODULE_DIGEST_BYTES = 4


def _read_module(name: str) -> bytes:
    """Return no bytes for a module without a file. `find_spec` would import the parents of a dotted name."""
    package, *parts = name.split(".")
    spec = importlib.util.find_spec(package)
    for part in parts:
        spec = PathFinder.find_spec(part, list(spec.submodule_search_locations or ())) if spec else None
    return Path(spec.origin).read_bytes() if spec and spec.origin and Path(spec.origin).is_file() else b""


def find_code_versions(kinds: Collection[str]) -> dict[str, str]:
    """Return the code version of each of `kinds` that a package registers, in ascending order of kind."""
    kinds = {kind for kind in kinds if not kind.startswith(ANALYTIC_KIND_PREFIX)} - {AGGREGATE_KIND, ANOMALY_KIND}
    if not kinds:
        return {}
    from importlib.metadata import entry_points  # deferred: importing it and scanning take tens of milliseconds

    importlib.invalidate_caches()  # a package may have been installed since this process started
    versions: dict[str, str] = {}
    for entry_point in entry_points(group=OPERATOR_ENTRY_POINT_GROUP):
        if entry_point.name in kinds and entry_point.name not in versions:
            package_version = entry_point.dist.metadata.json.get("version", "0") if entry_point.dist else "0"
            digest = compute_digest(_read_module(entry_point.module))[:MODULE_DIGEST_BYTES]
            versions[entry_point.name] = f"{package_version}+{digest.hex()}"
    return dict(sorted(versions.items()))
