import json

import msgspec
import pytest
import yaml

from ridethrough.model.documents.loading import (
    MAX_DOCUMENT_BYTES,
    load_document,
    load_inventory,
    load_pipeline,
    load_scenario,
)
from ridethrough.model.documents.writing import format_yaml, write_document
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.inventory import Cluster, FailureDomain, Inventory
from ridethrough.model.pipeline import Operator, Pipeline
from tests.model.documents.samples import make_pipeline_content

CLUSTER_FIELDS = "machines: 2, capacity: 100, failure_probability: 0.01"


def write_file(directory, name, content):
    path = directory / name
    path.write_bytes(content if isinstance(content, bytes) else content.encode())
    return path


@pytest.mark.parametrize("encoding", ["utf-8", "utf-8-sig", "utf-16"])
@pytest.mark.parametrize("newline", ["\n", "\r\n"])
@pytest.mark.parametrize(("name", "module"), [("p.yaml", yaml), ("p.JSON", json), ("p", json)])
def test_format_encoding_and_line_ends_do_not_change_the_result(tmp_path, encoding, newline, name, module):
    content = make_pipeline_content()
    text = yaml.safe_dump(content) if module is yaml else json.dumps(content, indent="\t")
    path = write_file(tmp_path, name, text.replace("\n", newline).encode(encoding))
    assert load_pipeline(path) == msgspec.convert(content, Pipeline)


@pytest.mark.parametrize("name", ["NO", "on", "true", "001", "1e3", "1.10", "0x1F", "1_000", "2025-01-01", "NULL"])
def test_unquoted_yaml_name_keeps_its_spelling(tmp_path, name):
    text = f"clusters: [{{name: {name}, {CLUSTER_FIELDS}, domains: [{name}]}}]"
    [cluster] = load_document(write_file(tmp_path, "inventory.yaml", text), Inventory).clusters
    assert (cluster.name, cluster.domains) == (name, (name,))


def test_yaml_numbers_are_decimal(tmp_path):
    text = "clusters: [{name: a, machines: 010, capacity: 8_000, failure_probability: 25e-2}]"
    inventory = load_inventory(write_file(tmp_path, "inventory.yaml", text))
    assert inventory.clusters == (Cluster(name="a", machines=10, capacity=8000, failure_probability=0.25),)


def test_yaml_parameters_are_typed_by_spelling(tmp_path):
    text = "{name: a, kind: b, demand: 1, parameters: {name: 1, country: NO, a: '2', b: true, c: ~, d: .5, e: !!str 3}}"
    operator = load_document(write_file(tmp_path, "operator.yaml", text), Operator)
    assert operator.parameters == {"name": 1, "country": "NO", "a": "2", "b": True, "c": None, "d": 0.5, "e": "3"}


def test_anchors_and_merge_keys_are_expanded(tmp_path):
    text = f"""
    failure_domains: [{{name: &domain 007, failure_probability: 0}}]
    clusters:
      - &defaults {{name: a, {CLUSTER_FIELDS}, domains: [*domain]}}
      - {{name: b, <<: *defaults, capacity: *domain}}
    """
    first, second = load_inventory(write_file(tmp_path, "inventory.yaml", text)).clusters
    assert first.domains == ("007",)
    assert second == msgspec.structs.replace(first, name="b", capacity=7)


INVALID_FILES = [
    ("a.yaml", "name: a\nname: b", 'line 2, column 1: duplicate key "name"'),
    (
        "a.json",
        '{"sources": [{"name": "s", "rate": 1, "rate": 2}]}',
        'duplicate key "rate" in the object whose "name" is "s"',
    ),
    ("a.yaml", "name: [a\nb: c", "line 2, column 2: invalid YAML"),
    ("a.json", '{\n"name" 1}', "line 2, column 8: invalid JSON"),
    ("a.json", '{"name": "a",}', "trailing comma"),
    ("a.json", '{"name": ', "the document ends here"),
    ("a.yaml", "# comment", "the document is empty"),
    ("a.json", "", "the document is empty"),
    ("a.yaml", "- a", "expected a mapping with the keys name"),
    ("a.yaml", "name: a\n---\nname: b", "line 2, column 1: a second YAML document"),
    ("a.yaml", "name: !!python/object/apply:os.getcwd []", "is not supported"),
    ("a.yaml", "[a]: b", "a mapping key must be a string"),
    ("a.yaml", "<<: 1", '"<<" takes a mapping'),
    ("a.yaml", "sources: &loop [*loop]", 'the alias "loop"'),
    ("a.yaml", b"name: caf\xe9 x", "save the file as UTF-8"),
    ("a.json", b'{"name": "caf\xe9"}', "save the file as UTF-8"),
    ("a.yaml", "[" * 1_000_000, "nesting"),
    ("a.yaml", "- " * 1_000_000, "nesting exceeds the limit of 32"),
    ("a.json", "[" * 1_000_000, "nesting exceeds the limit of 32"),
    ("a.json", '{"window_ms": ' + "9" * 100_000 + "}", "an integer has too many digits"),
    ("a.yaml", "window_ms: " + "9" * 100_000, "window_ms: expected an integer"),
]


@pytest.mark.parametrize(("name", "content", "expected"), INVALID_FILES, ids=[case[2] for case in INVALID_FILES])
def test_malformed_file_error_names_file_and_cause(tmp_path, name, content, expected):
    path = write_file(tmp_path, name, content)
    with pytest.raises(InvalidInputError) as raised:
        load_pipeline(path)
    message = str(raised.value)
    assert message.startswith(f"{path}: ") and expected in message and len(message) < 500


def test_exponential_alias_expansion_is_refused(tmp_path):
    levels = [f"  - &a{level + 1} [{', '.join([f'*a{level}'] * 9)}]" for level in range(20)]
    path = write_file(tmp_path, "scenario.yaml", "\n".join(["duration_s: 1", "notes:", "  - &a0 []", *levels]))
    with pytest.raises(InvalidInputError, match="aliases expand to more than the limit"):
        load_scenario(path)


def test_nesting_through_aliases_is_refused(tmp_path):
    levels = [f"  - &a{level + 1} [*a{level}]" for level in range(40)]
    path = write_file(tmp_path, "scenario.yaml", "\n".join(["duration_s: 1", "notes:", "  - &a0 []", *levels]))
    with pytest.raises(InvalidInputError, match="nesting exceeds the limit"):
        load_scenario(path)


def test_oversized_file_is_refused(tmp_path):
    with (tmp_path / "large.json").open("wb") as file:
        file.truncate(MAX_DOCUMENT_BYTES + 1)
    with pytest.raises(InvalidInputError, match="exceeds the limit of 256 MiB"):
        load_pipeline(tmp_path / "large.json")


@pytest.mark.parametrize(("name", "expected"), [("absent.yaml", "No such file"), (".", "Is a directory")])
def test_unreadable_path_is_invalid_input(tmp_path, name, expected):
    with pytest.raises(InvalidInputError, match=expected):
        load_inventory(tmp_path / name)


@pytest.mark.parametrize("name", ["inventory.yaml", "inventory.json"])
def test_written_document_reads_back_equal_here_and_in_pyyaml(tmp_path, name):
    kinds = ["", "a: b, [c]", "caf\xe9 \U0001f50c\n", "~", "long text " * 30]
    inventory = Inventory(
        failure_domains=tuple(
            FailureDomain(name=f"d{index}", kind=kind, failure_probability=1.0) for index, kind in enumerate(kinds)
        ),
        clusters=tuple(
            Cluster(name=name, machines=1, capacity=10**12, failure_probability=1e-7, domains=("d0", "d1"))
            for name in ("NO", "null", "001", "25e-2", "y", "2025-01-01", "plain-1.a")
        ),
    )
    write_document(inventory, tmp_path / name)
    assert load_inventory(tmp_path / name) == inventory
    assert msgspec.convert(yaml.safe_load(format_yaml(inventory)), Inventory) == inventory


def test_a_blank_allowed_list_is_refused_instead_of_allowing_every_cluster(tmp_path):
    text = """
name: grid
window_ms: 1000
deadline_ms: 1000
sources: [{name: s}]
outputs: [{operator: leaf}]
operators:
  - name: leaf
    kind: aggregate
    demand: 1
    sources: [s]
    allowed: %s
    #  - north
"""
    assert load_pipeline(write_file(tmp_path, "pipeline.yaml", text % "null")).operators[0].allowed is None
    with pytest.raises(InvalidInputError, match='"leaf": allowed: the list is empty'):
        load_pipeline(write_file(tmp_path, "pipeline.yaml", text % ""))
