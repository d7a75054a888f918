import re
import tomllib
from pathlib import Path

import pytest

import ridethrough

PROJECT_DIRECTORY = Path(__file__).parents[1]


@pytest.mark.parametrize("name", ridethrough.__all__)
def test_each_public_name_can_be_imported(name):
    assert getattr(ridethrough, name).__name__ == name


def test_the_latest_changes_have_a_version_of_their_own():
    """pip skips a wheel whose version is installed."""
    version = tomllib.loads((PROJECT_DIRECTORY / "pyproject.toml").read_text())["project"]["version"]
    latest, *earlier = re.findall(r"^## (.+)", (PROJECT_DIRECTORY / "CHANGELOG.md").read_text(), re.MULTILINE)
    assert version == latest and version not in earlier
    assert f"ridethrough-{version}-py3" in (PROJECT_DIRECTORY / "docs/deployment.md").read_text()
