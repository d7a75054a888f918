"""Every kind but `estimate`, from its entry in a pipeline to its output, with the encodings of a worker."""

import math
import random

import numpy as np
import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from ridethrough.model import analytics
from ridethrough.model.analytics import expand_analytics
from ridethrough.model.data.summary import Annotation, Summary
from ridethrough.model.documents.validation import validate_pipeline
from ridethrough.model.pipeline import Analytic, Operator, Output, Pipeline, Source
from ridethrough.operators.execution import Executor, load_kind
from ridethrough.operators.inputs import encode_input, unite_summaries
from ridethrough.operators.interface import OperatorContext
from ridethrough.operators.testing import OperatorHarness
from ridethrough.transport.messages import Stage
from ridethrough.worker.operator_host.windows import Evaluation, Submission
from tests.analytics import PayloadChecker, list_source_names

METRICS = ("angle", "voltage")
QUANTILES = (0.5, 0, 0.001, 0.07, 0.333, 0.99, 1)
RATE = Analytic("result", "rate_of_change", "root", "voltage", span_ms=1000)
ENTRIES = [
    Analytic("result", "top_k", "root", "voltage", k=1),
    Analytic("result", "top_k", "root", "angle", k=1000),
    Analytic("result", "bottom_k", "root", "voltage", "nominal", k=10),
    Analytic("result", "count_outside", "root", "voltage", min=-1, max=2),
    Analytic("result", "count_outside", "root", "voltage", "nominal", min=0),
    Analytic("result", "count_outside", "root", "angle", max=3),
    Analytic("result", "quantiles", "root", "voltage", "nominal", quantiles=QUANTILES),
    Analytic("result", "quantiles", "root", "angle", quantiles=QUANTILES),
    Analytic("result", "difference", ("leaf-2", "leaf-0"), "voltage"),
    Analytic("result", "difference", ("leaf-0", "leaf-1"), "angle"),
    Analytic("result", "difference", ("leaf-1", "root"), "voltage"),
    Analytic("result", "difference", ("leaf-1", "leaf-2"), "angle"),
    replace(RATE, divide_by="nominal"),
    replace(RATE, metric="angle", span_ms=1500),
]


def build_pipeline(analytic, names):
    """Every fifth source lacks the voltage and the attribute. A leaf's sources are not consecutive."""
    sources = [
        Source(name, metrics=("angle",)) if index % 5 == 4 else Source(name, attributes={"nominal": index % 3 - 0.5})
        for index, name in enumerate(names)
    ]
    leaves = [Operator(f"leaf-{index}", "aggregate", 1, tuple(names[index::3])) for index in range(3)]
    pipeline = Pipeline(
        name="grid",
        window_ms=500,
        deadline_ms=500,
        metrics=METRICS,
        angle_metrics=("angle",),
        sources=tuple(sources),
        operators=(*leaves, Operator("root", "aggregate", 1, inputs=tuple(leaf.name for leaf in leaves))),
        outputs=(Output("root"),),
        analytics=(analytic,),
    )
    validate_pipeline(pipeline)
    return expand_analytics(pipeline)


class GeneratedOperators:
    def __init__(self, pipeline, states=None):
        self.pipeline, self.names = pipeline, tuple(source.name for source in pipeline.sources)
        self._indices, self._executors = {name: index for index, name in enumerate(self.names)}, []
        for operator in pipeline.operators[4:]:
            context = OperatorContext(
                operator.name, operator.parameters, self.names, METRICS, 500, ("angle",), operator.inputs
            )
            self._executors.append((operator, executor := Executor(load_kind(operator.kind), context)))
            if states and executor.is_stateful:
                executor.operator.restore_state(states[operator.name])

    def encode_states(self):
        return {
            item.name: executor.operator.encode_state() for item, executor in self._executors if executor.is_stateful
        }

    def run_window(self, window, rows, rows_by_operator=None):
        """`rows` has an angle and a voltage, which may be NaN, for each covered source."""
        summaries = {item.name: self._summarize_rows(item.name, rows) for item in self.pipeline.operators[:4]}
        summaries |= {name: self._summarize_rows(name, item) for name, item in (rows_by_operator or {}).items()}
        for operator, executor in self._executors:
            summary = unite_summaries([summaries[name] for name in operator.inputs], keep_source_means=False)
            if inputs := {name: summaries[name] for name in operator.inputs if summaries[name].covered}:
                data = encode_input(window, summary.covered, inputs, ())
                submission = Submission(1, None, Stage.COMPLETE, summary, lambda stage, output: None)
                submission.publish_evaluation(Evaluation(None, executor.evaluate_window(data), None), False)
                summary = submission.last_output
                if executor.is_stateful:
                    executor.commit_window(data)
            summaries[operator.name] = summary
        return summaries["result"]

    def _summarize_rows(self, operator, rows):
        names = [name for name in list_source_names(self.pipeline, operator) if name in rows]
        indices, table = [self._indices[name] for name in names], np.reshape([rows[name] for name in names], (-1, 2))
        angles, voltages = table[:, 0], table[~np.isnan(table[:, 1]), 1]
        moments = (
            (len(angles), 0, 0, 0, 0, 0, np.cos(angles).sum(), np.sin(angles).sum()),
            (len(voltages), voltages.sum(), voltages.min(initial=9), voltages.max(initial=-9), 0, 0, 0),
        )
        moments = tuple(tuple(map(float, row)) for row in moments)
        return Summary(BitMap(indices), BitMap(), moments, np.column_stack([indices, table]).astype(float).tobytes())


def draw_rows(generator, pipeline):
    """The angles lie around ±π. In some windows most voltages are equal, or a whole leaf is silent."""
    digit_count, silent_share = generator.choice([0, 1, 9]), generator.choice([0, 0, 0.2, 0.9])
    silent_leaf = generator.randrange(9)
    return {
        source.name: (
            math.remainder(math.pi + generator.gauss(index % 3 - 0.7, 0.5), math.tau),
            math.nan if source.metrics else round(generator.gauss(index % 3, 2), digit_count),
        )
        for index, source in enumerate(pipeline.sources)
        if generator.random() >= silent_share and index % 3 != silent_leaf
    }


@pytest.mark.parametrize("is_partitioned", [False, True])
@pytest.mark.parametrize(("source_count", "window_count"), [(6, 80), (2500, 10)])
@pytest.mark.parametrize("analytic", ENTRIES, ids=lambda item: f"{item.kind}-{item.metric}")
def test_a_kind_equals_an_independent_computation(monkeypatch, analytic, source_count, window_count, is_partitioned):
    if is_partitioned:
        monkeypatch.setattr(analytics, "MAX_PARTITION_VALUES", source_count)
    generator, column, history = random.Random(source_count), METRICS.index(analytic.metric), {}
    pipeline = build_pipeline(analytic, [f"s{number}" for number in generator.sample(range(9999), source_count)])
    assert len(pipeline.operators) == (8 if is_partitioned and analytic.kind != "difference" else 5)
    operators = GeneratedOperators(pipeline)

    def get_means(window):
        return {name: row[column] for name, row in history[window].items() if not math.isnan(row[column])}

    checker = PayloadChecker(pipeline, analytic, get_means)
    scope = {name for root in analytic.roots for name in list_source_names(pipeline, root)}
    for window in (window for window in range(window_count) if window % 7 != 6):
        history[window] = draw_rows(generator, pipeline)
        output, expected = operators.run_window(window, history[window]), scope & history[window].keys()
        if analytic.span_ms:
            expected &= history.get(window - analytic.span_ms // 500, {}).keys()
        assert {operators.names[index] for index in output.covered} == expected
        checker.check_payload(window, expected, output.payload)
        if window % 4 == 3:
            operators = GeneratedOperators(pipeline, operators.encode_states())


@pytest.mark.parametrize(
    ("lagging", "names", "expected"), [("root", "abc", [0, 2]), ("leaf-1", "", [0, 2, 3]), ("leaf-1", "e", [0, 2, 3])]
)
def test_a_difference_does_not_cover_shared_sources_on_which_its_inputs_disagree(lagging, names, expected):
    operators, rows = GeneratedOperators(build_pipeline(ENTRIES[10], list("abcde"))), dict.fromkeys("abcde", (0, 1))
    output = operators.run_window(0, rows, {lagging: {name: rows[name] for name in names}})
    assert (list(output.covered), output.payload) == (expected, {"value": None})


def test_a_rate_of_change_explains_the_sources_that_it_excludes():
    operators, rows = GeneratedOperators(build_pipeline(RATE, list("abc"))), dict.fromkeys("abc", (0, 1))
    first = operators.run_window(0, {"a": (0, 0.5), "c": (0, 0)})
    assert first.warming_up and not first.covered and first.payload is None
    operators.run_window(1, rows)
    narrowed, complete = operators.run_window(2, rows), operators.run_window(3, rows)
    assert narrowed.payload == {"per_second": 0.75} and not narrowed.warming_up
    assert list(narrowed.annotations) == [Annotation.INCOMPLETE * 3 + 1]
    assert not narrowed.moments, "they would include the excluded source"
    assert complete.moments[1][:2] == (3, 3) and not complete.annotations


def test_a_rate_of_change_keeps_each_sources_history_through_an_update():
    operators = GeneratedOperators(build_pipeline(RATE, list("abc")))
    operators.run_window(0, {"a": (0, 1), "b": (0, 2), "c": (0, 4)})
    states, rows = operators.encode_states(), {"d": (0, 9), "c": (0, 7), "a": (0, 2)}
    output = GeneratedOperators(build_pipeline(RATE, list("dca")), states).run_window(2, rows)
    assert (list(output.covered), output.payload) == ([1, 2], {"per_second": 2})
    assert (
        GeneratedOperators(build_pipeline(replace(RATE, metric="angle"), list("dca")), states)
        .run_window(2, rows)
        .warming_up
    )


def test_a_rate_of_change_holds_one_span_and_evaluates_equally_on_a_standby():
    parameters = {"metric": "value", "span_ms": 3000, "source_runs": [0, 2]}
    harness = OperatorHarness("analytics:rate_of_change", "ab", parameters, inputs={"leaf": "ab"})
    sizes = []
    for window in range(100, 120):
        harness.window = window
        output = harness.run_window({"a": window, "b": 3 * window})
        sizes.append(len(harness.operator.encode_state()))
    assert output.payload == {"per_second": 2} and sizes[1] < sizes[2] == sizes[-1]


def test_the_quantiles_of_one_partition_are_exact():
    names = [f"s{index}" for index in range(100)]
    parameters = {"metric": "value", "quantiles": list(QUANTILES), "source_runs": [0, 100]}
    harness = OperatorHarness("analytics:quantiles", names, parameters, inputs={"leaf": names})
    assert harness.run_window({name: 100 - i for i, name in enumerate(names)}).payload == [50, 1, 1, 7, 34, 99, 100]


@pytest.mark.parametrize(
    ("analytic", "payload"),
    [
        (replace(ENTRIES[0], k=2), [{"source": "b", "value": 5}, {"source": "a", "value": 5}]),
        (ENTRIES[3], {"count": 3, "sources": ["a", "b", "c"]}),
        (replace(ENTRIES[7], quantiles=(0.3,)), [5]),
        (ENTRIES[8], {"value": 3}),
        (RATE, {"per_second": 1}),
    ],
)
def test_the_checker_rejects_a_wrong_payload(analytic, payload):
    checker = PayloadChecker(build_pipeline(analytic, list("abc")), analytic, lambda _: {"a": 5, "b": 5, "c": 2})
    with pytest.raises(AssertionError):
        checker.check_payload(9, set("abc"), payload)
