import json
import shutil
import subprocess
import sys
from pathlib import Path

import jsonschema
import msgspec
import pytest
import yaml

from ridethrough.model.documents.loading import load_inventory, load_pipeline
from ridethrough.model.reports.status import HistoryEntry

REPOSITORY = Path(__file__).parents[2]


@pytest.fixture(autouse=True)
def example_directory(tmp_path, monkeypatch):
    shutil.copytree(REPOSITORY / "examples" / "small-grid", tmp_path, dirs_exist_ok=True)
    shutil.copy(REPOSITORY / "examples" / "costs.yaml", tmp_path)
    monkeypatch.chdir(tmp_path)


def run_command(arguments, expected_status=0):
    process = subprocess.run([sys.executable, "-m", "ridethrough", *arguments.split()], capture_output=True, text=True)
    assert process.returncode == expected_status, process.stderr
    assert "Traceback" not in process.stderr
    return process


def read_probabilities(path):
    inventory = load_inventory(path)
    return {entry.name: entry.failure_probability for entry in (*inventory.failure_domains, *inventory.clusters)}


def test_example_files_are_valid():
    output = run_command("validate -p pipeline.yaml -i inventory.yaml -s scenario.yaml").stdout
    assert output.count(": valid;") == 3 and "sources 24, operators 11" in output


@pytest.mark.parametrize(
    ("kind", "old", "new"),
    [("scenario", "power-a", "power-x"), ("pipeline", "root, kind", "root, allowed: [power-x], kind")],
)
def test_validate_checks_names_against_the_inventory(kind, old, new):
    path = Path(f"{kind}.yaml")
    path.write_text(path.read_text().replace(old, new))
    message = run_command(f"validate -i inventory.yaml --{kind} {path}", 2).stderr
    assert message.startswith(f"error: {path}: ") and 'unknown cluster or domain "power-x"' in message


def test_example_pipeline_is_what_its_csv_builds():
    output = run_command("build-pipeline substations.csv --anomaly-level district --cost-model costs.yaml").stdout
    assert yaml.safe_load(output) == yaml.safe_load(Path("pipeline.yaml").read_text())


def test_demands_are_measured_without_a_cost_model():
    run_command("build-pipeline substations.csv --metric power --metric frequency -o built.json")
    pipeline = load_pipeline("built.json")
    assert pipeline.metrics == ("power", "frequency") and pipeline.sources == load_pipeline("pipeline.yaml").sources
    assert all(1 < operator.demand < 1_000_000 for operator in pipeline.operators)


def test_metrics_come_from_the_table_unless_they_are_given():
    Path("mixed.csv").write_text("name,metrics\npmu,mw hz\nscada,mw\n")
    run_command("build-pipeline mixed.csv --cost-model costs.yaml -o mixed.json")
    assert load_pipeline("mixed.json").metrics == ("mw", "hz")
    assert (
        'unknown metric "hz"' in run_command("build-pipeline mixed.csv --cost-model costs.yaml --metric mw", 2).stderr
    )


def test_an_attribute_column_can_divide_an_analytic():
    Path("buses.csv").write_text("name,Nominal kV,Owner\nnorth,138,West Co\nsouth,13.8,\n")
    result = run_command("build-pipeline buses.csv --cost-model costs.yaml --attribute nominal_kv --attribute owner")
    assert "Attributes: nominal_kv, owner" in result.stderr
    analytic = "analytics: [{name: low, kind: bottom_k, over: root, k: 1, divide_by: nominal_kv}]\n"
    Path("buses.yaml").write_text(result.stdout + analytic)
    assert load_pipeline("buses.yaml").operators[-1].parameters["divisors"] == [138, 13.8]


def test_saved_cost_model_makes_builds_reproducible():
    run_command("measure-costs -o measured.yaml")
    command = "build-pipeline substations.csv --cost-model measured.yaml"
    assert run_command(command).stdout == run_command(command).stdout != ""


def test_example_outages_are_attributed_to_domains():
    run_command("estimate-probabilities inventory.yaml outages.csv --since 2025-01-01 --until 2026-01-01 -o new.yaml")
    probabilities = read_probabilities("new.yaml")
    assert probabilities["power-b"] == pytest.approx(3 * probabilities["power-a"], rel=0.01)
    assert probabilities["site-south"] == pytest.approx(2 * probabilities["site-north"], rel=0.01)
    assert probabilities["central-1"] == pytest.approx(probabilities["north-1"], rel=0.01)
    assert max(probabilities, key=probabilities.get) == "south-1"


def test_probabilities_are_estimated_from_the_history_format():
    entries = [
        HistoryEntry(
            epoch=index,
            digest="",
            previous_digest="",
            cause="failure",
            detected_ms=None,
            committed_ms=index * 864_000_000,
            down_clusters=names,
            moved_count=0,
            shed_count=0,
        )
        for index, names in enumerate([[], ["north-1", "south-2"], []], 1)
    ]
    Path("history.json").write_bytes(msgspec.json.encode(entries))
    run_command("estimate-probabilities inventory.yaml history.json -o new.json")
    probabilities = read_probabilities("new.json")
    assert probabilities["power-a"] > 1.9 * probabilities["power-b"]


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        ("validate", "no file to validate"),
        ("build-pipeline substations.csv -o substations.csv", "would overwrite the input"),
        ("build-pipeline outages.csv -o pipeline.yaml", 'no column is named "substation"'),
        ("build-pipeline substations.csv --column value", "expected ROLE=HEADER"),
        (
            "estimate-probabilities inventory.yaml outages.csv --since 2030-01-01 -o inventory.yaml",
            "observation period",
        ),
    ],
)
def test_invalid_input_exits_2_and_changes_no_file(arguments, expected):
    before = {path: path.read_bytes() for path in Path().iterdir()}
    assert expected in run_command(arguments, 2).stderr
    assert {path: path.read_bytes() for path in Path().iterdir()} == before


@pytest.mark.parametrize("kind", ["pipeline", "inventory", "scenario", "connectors"])
def test_published_schema_is_current_and_checks_the_example(kind):
    text = (REPOSITORY / "schemas" / f"{kind}.schema.json").read_text()
    assert run_command(f"schema {kind}").stdout == text, f"run: ridethrough schema {kind} > schemas/{kind}.schema.json"
    content = yaml.safe_load(Path(f"{kind}.yaml").read_text())
    jsonschema.validate(content, json.loads(text))
    with pytest.raises(jsonschema.ValidationError):
        jsonschema.validate(content | {"unknown": 1}, json.loads(text))


def test_an_angle_metric_is_declared_as_a_metric_and_as_an_angle():
    for options, expected in (("", ("angle",)), ("--metric hz", ("hz", "angle")), ("--metric angle", ("angle",))):
        run_command(f"build-pipeline substations.csv --cost-model costs.yaml {options} --angle-metric angle -o a.json")
        pipeline = load_pipeline("a.json")
        assert (pipeline.metrics, pipeline.angle_metrics) == (expected, ("angle",))


def test_a_restricted_level_is_allowed_only_on_the_locations_of_its_groups():
    Path("zones.csv").write_text("name,zone,note\nFirst One,Power A,\nsecond,POWER_B,\n")
    arguments = "build-pipeline zones.csv --cost-model costs.yaml --restrict-level zone --inventory inventory.yaml"
    report = run_command(f"{arguments} -o zones.json").stderr
    assert [item.allowed for item in load_pipeline("zones.json").operators] == [("power-a",), ("power-b",), None]
    assert "domains: power-a, power-b" in report and 'such as "First One" to "First-One"' in report
    Path("zones.csv").write_text("name,zone\nfirst,Power A\nsecond,Power X\n")
    assert 'the group "Power X" matches 0 clusters or domains' in run_command(arguments, 2).stderr
