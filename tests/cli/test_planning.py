import json
import sys
from functools import partial

import msgspec
import pytest

from ridethrough.cli.main import main
from tests.solver.instances import make_clusters, make_layers, make_star

ASSIGNMENTS = {"leaf-0": "c0", "leaf-1": "c1", "root": "c0"}
EXPECTED_LOSS = 1 - 0.998 * 0.99 * (0.75 + 0.25 * 0.996 * 0.99)


@pytest.fixture
def run_command(tmp_path, monkeypatch, capsys):
    """Return a function that writes the input files, runs a command on them, and returns its status and output."""
    monkeypatch.chdir(tmp_path)

    def run(command, *arguments, **documents):
        defaults = {
            "pipeline": make_star([5, 5], [3, 1]),
            "inventory": make_clusters([6, 6]),
            "placement": {"assignments": ASSIGNMENTS},
        }
        for name, document in (defaults | documents).items():
            (tmp_path / f"{name}.json").write_bytes(msgspec.json.encode(document))
        monkeypatch.setattr(sys, "argv", ["ridethrough", command, "pipeline.json", "inventory.json", *arguments])
        with pytest.raises(SystemExit) as exit_info:
            main()
        return exit_info.value.code, *capsys.readouterr()

    return run


@pytest.mark.parametrize("solver", ["auto", "greedy", "tree", "exact"])
def test_plan_prints_only_json_that_evaluate_reads(run_command, solver):
    status, output, _ = run_command("plan", "--solver", solver, "--time-limit", "60", "--json")
    placement = json.loads(output)
    assert (status, placement["assignments"], placement["shed"]) == (0, ASSIGNMENTS, [])
    assert 0 < placement["lower_bound"] <= placement["expected_loss"] == pytest.approx(EXPECTED_LOSS)
    assert placement["solve_seconds"] > 0
    status, output, _ = run_command("evaluate", "placement.json", "--json", placement=placement)
    report = json.loads(output)
    assert (status, report["expected_loss"]) == (0, placement["expected_loss"])
    assert [row["name"] for row in report["what_if"]] == ["d0", "c0", "d1", "c1"]


def test_repair_sheds_but_a_new_deployment_is_refused(run_command):
    status, output, _ = run_command(
        "plan", "--previous", "placement.json", "--failed", "d0", "--solver", "greedy", "--json"
    )
    placement = json.loads(output)
    assert (status, placement["assignments"], placement["shed"]) == (0, {"leaf-0": "c1", "root": "c1"}, ["leaf-1"])
    status, output, error = run_command("plan", "--failed", "d0", "--json")
    assert (status, output) == (3, "")
    assert "add 5 capacity" in error


def test_tables_for_people(run_command):
    assert "Expected loss 1.543%, lower bound" in run_command("plan")[1]
    assert "Shed 1 operators: leaf-1" in run_command("plan", "--previous", "placement.json", "--failed", "c0")[1]
    assert "25.0%" in run_command("evaluate", "placement.json")[1]


def test_estimate_is_labelled(run_command):
    documents = {"pipeline": make_layers(3, 20), "inventory": make_clusters([40, 40])}
    assert "estimate" in run_command("plan", "--solver", "greedy", **documents)[1]
    assert json.loads(run_command("plan", "--solver", "greedy", "--json", **documents)[1])["expected_loss_is_estimate"]


def test_evaluate_reports_violated_constraints(run_command):
    pipeline = make_star([5, 5], allowed=[None, ("d1",)])
    placement = {"assignments": dict.fromkeys(ASSIGNMENTS, "c0")}
    status, output, _ = run_command("evaluate", "placement.json", "--json", pipeline=pipeline, placement=placement)
    assert status == 1
    assert json.loads(output)["violations"] == [
        'operator "leaf-1" is not allowed on cluster "c0"',
        'cluster "c0" has load 11 and capacity 6',
    ]


@pytest.mark.parametrize(
    ("placement", "expected"),
    [
        ({"assignments": ASSIGNMENTS | {"other": "c0"}}, 'has no operator "other"'),
        ({"assignments": ASSIGNMENTS | {"root": "c9"}}, 'has no cluster "c9"'),
        ({"assignments": ASSIGNMENTS, "shed": ["root"]}, '"root" must be in exactly one'),
        ({"assignments": {"root": "c0"}}, '"leaf-0" must be in exactly one'),
        ({"assignment": ASSIGNMENTS}, "assignment"),
    ],
)
def test_invalid_placement_names_the_file_and_the_cause(run_command, placement, expected):
    status, _, error = run_command("evaluate", "placement.json", placement=placement)
    assert status == 2
    assert "placement.json" in error and expected in error


@pytest.mark.parametrize(
    "arguments",
    [("--failed", "c9"), ("--time-limit", "nan"), ("--time-limit", "-1")],
)
def test_invalid_option_is_named(run_command, arguments):
    status, _, error = run_command("plan", *arguments)
    assert status == 2
    assert arguments[0] in error


@pytest.mark.parametrize("arguments", [("plan",), ("evaluate", "placement.json")])
def test_unknown_name_in_allowed_is_refused_as_deploy_refuses_it(run_command, arguments):
    pipeline = msgspec.to_builtins(make_star([5, 5], [3, 1]))
    pipeline["operators"][0]["allowed"] = ["c0", "c9"]
    status, _, error = run_command(*arguments, pipeline=pipeline)
    assert status == 2
    assert 'unknown cluster or domain "c9"' in error


def evaluate_failures(run_command, *arguments, **documents):
    status, output, _ = run_command("evaluate", "placement.json", "--json", *arguments, **documents)
    assert status == 0
    report = json.loads(output)
    return report, {row["name"]: row for row in report["what_if"]}


def test_evaluate_repairs_nothing_onto_a_failed_domain(run_command):
    inventory = make_clusters([6, 6, 6], 3)
    assert evaluate_failures(run_command, inventory=inventory)[1]["d1"]["shed_operator_count"] == 0
    report, rows = evaluate_failures(run_command, "--failed", "d2", inventory=inventory)
    assert (rows["d1"]["shed_operator_count"], report["repaired_operator_count"]) == (1, 0)
    assert report["shortfall_probability"]["after_repair"] > 0.02
    assert "c2" not in [gain["cluster"] for gain in report["machine_gains"]]


def test_evaluate_first_repairs_a_placement_that_uses_a_failed_domain(run_command):
    inventory = make_clusters([6, 6, 6], 3)
    report, rows = evaluate_failures(run_command, "--failed", "d1", inventory=inventory)
    assert (report["repaired_operator_count"], rows["d1"]["operator_count"]) == (1, 0)
    assert rows["d2"]["shed_operator_count"] == 1
    assert (
        "After the repair of 1" in run_command("evaluate", "placement.json", "--failed", "d1", inventory=inventory)[1]
    )


def test_evaluate_counts_no_placer_or_gateway_of_a_failed_domain(run_command):
    hosts = ["--placer", "c0", "--placer", "c1", "--placer", "c2", "--gateway", "c1,c2"]
    for failed, expected in (([], (False, 0)), (["--failed", "d2"], (True, 1))):
        row = evaluate_failures(run_command, *hosts, *failed, inventory=make_clusters([6, 6, 6], 3))[1]["d1"]
        assert (row["loses_placer_majority"], row["gateway_share"]) == expected


def test_evaluate_refuses_an_unknown_failed_name(run_command):
    status, _, error = run_command("evaluate", "placement.json", "--failed", "c9")
    assert status == 2 and '--failed "c9"' in error


def run_with_two_pipelines(tmp_path, monkeypatch, capsys, command, *arguments, names=("first", "second"), **documents):
    for name in names:
        documents[name] = msgspec.structs.replace(make_star([5, 5], [3, 1]), name=name)
    for name, document in ({"inventory": make_clusters([12, 12, 6], 3)} | documents).items():
        (tmp_path / f"{name}.json").write_bytes(msgspec.json.encode(document))
    monkeypatch.chdir(tmp_path)
    paths = [f"{name}.json" for name in (*names, "inventory")]
    monkeypatch.setattr(sys, "argv", ["ridethrough", command, *paths, *arguments])
    with pytest.raises(SystemExit) as exit_info:
        main()
    return exit_info.value.code, *capsys.readouterr()


@pytest.fixture
def run_shared(tmp_path, monkeypatch, capsys):
    return partial(run_with_two_pipelines, tmp_path, monkeypatch, capsys)


def test_several_pipelines_share_the_capacity(run_shared):
    placement = json.loads(run_shared("plan", "--json")[1])
    assert len(placement["assignments"]) == 6 and placement["assignments"].keys() >= {"first/root", "second/leaf-1"}
    assert placement["expected_loss"] == pytest.approx(sum(placement["expected_losses"].values()) / 2)
    status, output, _ = run_shared("evaluate", "placement.json", "--json", placement=placement)
    report = json.loads(output)
    assert status == 0 and report["expected_loss"] == pytest.approx(placement["expected_loss"])
    assert {name: item["expected_loss"] for name, item in report["pipelines"].items()} == placement["expected_losses"]
    # Either pipeline alone would fit on the other two clusters.
    repair = json.loads(run_shared("plan", "--previous", "placement.json", "--failed", "c0", "--json")[1])
    row = next(row for row in report["what_if"] if row["name"] == "c0")
    assert len(repair["shed"]) == row["shed_operator_count"] == 1
    assert run_shared("plan", "--failed", "c0")[0] == 3
    assert "second: Expected loss" in run_shared("plan")[1]
    assert "second: Expected loss" in run_shared("evaluate", "placement.json")[1]
    assert 'have the name "first"' in run_shared("plan", names=("first", "first"))[2]


def test_a_status_counts_its_drained_clusters_and_needs_every_pipeline(run_shared):
    pipelines = {
        name: {"assignments": dict.fromkeys(ASSIGNMENTS, cluster)}
        for name, cluster in (("second", "c1"), ("first", "c0"))
    }
    for state, expected_count in (("up", 1), ("drained", 2)):
        document = {"epoch": 7, "pipelines": pipelines, "clusters": {"c0": {"state": "up"}, "c2": {"state": state}}}
        report = json.loads(run_shared("evaluate", "status.json", "--json", status=document)[1])
        row = next(row for row in report["what_if"] if row["name"] == "c0")
        assert (row["operator_count"], row["shed_operator_count"]) == (3, expected_count)
    status, _, error = run_shared("evaluate", "status.json", names=("first",))
    assert status == 2 and "name one file for each deployed pipeline" in error
