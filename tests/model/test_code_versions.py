import re
import sys

import pytest

from ridethrough.model.code_versions import find_code_versions
from tests.kinds import install_kinds


@pytest.mark.parametrize("module", ["versioned", "versioned.kinds.model"])
def test_a_code_version_follows_the_package_and_the_module_without_importing_either(module, tmp_path, monkeypatch):
    path = tmp_path / f"{module.replace('.', '/')}.py"
    path.parent.mkdir(parents=True, exist_ok=True)
    for directory in path.relative_to(tmp_path).parents[:-1]:
        (tmp_path / directory / "__init__.py").write_text("raise ImportError")
    versions = []
    for package_version, text in (("1.0", "first"), ("1.0", "first"), ("1.0", "second"), ("2.0", "second")):
        path.write_text(text)
        install_kinds(tmp_path, monkeypatch, {"model": f"{module}:Model", "unused": "json:loads"}, package_version)
        [(kind, version)] = find_code_versions(["model", "anomaly", "aggregate", "absent"]).items()
        assert kind == "model" and re.fullmatch(rf"{package_version}\+[0-9a-f]{{8}}", version)
        versions.append(version)
    assert versions[0] == versions[1] and len(set(versions)) == 3 and "versioned" not in sys.modules


def test_a_kind_whose_module_is_missing_has_a_version(tmp_path, monkeypatch):
    install_kinds(tmp_path, monkeypatch, {"model": "absent.module:Model"})
    assert find_code_versions(["model"])["model"].startswith("1.0+")
