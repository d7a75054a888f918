"""A placer's decoded pipeline has no source names, and gives the same graph and change report as the whole one."""

import dataclasses
import weakref
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from ridethrough.model.encoding import decompress
from ridethrough.model.graph import build_graph
from ridethrough.model.inventory import Cluster, Inventory
from ridethrough.model.pipeline import Operator, Output, Pipeline, Source
from ridethrough.placer.api.reports import _list_changed_definitions
from ridethrough.placer.epochs.specification import Specification, compile_pipeline, encode_document

# The names and parameters repeat the keys at which the stored document is cut.
PIPELINE = Pipeline(
    name="sources",
    window_ms=1000,
    deadline_ms=500,
    metrics=("value", "sources", "operators"),
    sources=(Source("operators", 2.5), Source("b", rate=50.0), Source("c", 0.0), Source("d")),
    operators=(
        Operator("root", "custom", 3, inputs=("left", "right"), parameters={"a": 1, "sources": [], "operators": []}),
        Operator("left", "aggregate", 1, sources=("d", "operators"), allowed=("east",)),
        Operator("right", "aggregate", 2, sources=("b", "c")),
    ),
    outputs=(Output("root"), Output("left", 0.5)),
)
ROOT, LEFT, RIGHT = PIPELINE.operators
INVENTORY = Inventory(clusters=(Cluster(name="east", machines=1, capacity=10, failure_probability=0.1),))


def test_the_decoded_graph_lacks_only_the_source_names():
    version, expected = compile_pipeline(PIPELINE), build_graph(PIPELINE)
    operators = tuple(replace(operator, sources=()) for operator in PIPELINE.operators)
    assert version.graph.pipeline == replace(PIPELINE, sources=(), operators=operators)
    for field in dataclasses.fields(expected)[1:]:
        np.testing.assert_array_equal(getattr(version.graph, field.name), getattr(expected, field.name), strict=True)
    assert decompress(version.pipeline_blob.data) == msgspec.json.encode(PIPELINE)


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({}, []),
        ({"deadline_ms": 600}, ["p: deadline_ms"]),
        ({"sources": (*PIPELINE.sources[:3], Source("d", 3.0))}, ["p: sources"]),
        ({"operators": (replace(ROOT, demand=4), LEFT, RIGHT)}, ["p/root"]),
        (
            {"operators": (ROOT, replace(LEFT, sources=("operators",)), replace(RIGHT, sources=("b", "c", "d")))},
            ["p/left", "p/right"],
        ),
    ],
)
def test_an_update_reports_exactly_the_changed_definitions(fields, expected):
    before, after = (
        Specification(encode_document(INVENTORY), {"p": compile_pipeline(pipeline)}, ())
        for pipeline in (PIPELINE, replace(PIPELINE, **fields))
    )
    assert _list_changed_definitions(before, after) == expected


def test_concurrent_loads_share_one_version_that_is_freed_with_its_last_user():
    with ThreadPoolExecutor(2) as executor:
        first, second = executor.map(compile_pipeline, [replace(PIPELINE, name="shared")] * 2)
    assert first is second
    reference = weakref.ref(first)
    del first, second
    assert reference() is None
