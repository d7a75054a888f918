import msgspec
import pytest

from ridethrough.model.compiled_graph import compile_graph
from ridethrough.model.documents.validation import validate_pipeline
from ridethrough.model.errors import InvalidInputError
from ridethrough.model.graph import build_graph
from ridethrough.model.pipeline import ALARM_OUTPUT, Output
from tests.model.test_analytics import make_document, parse_document

ALARM = {"name": "overload", "output": "root", "metric": "power", "statistic": "total", "above": 100}


def make_alarm_document(*alarms):
    document = make_document()
    document["outputs"] = [{"operator": "root", "weight": 2}, {"operator": "zone-1", "weight": 0}]
    del document["analytics"]
    return document | {"alarms": list(alarms)}


def test_all_alarms_become_one_output_that_needs_no_source_means():
    pipeline = parse_document(
        make_alarm_document(ALARM, ALARM | {"name": "b", "output": "zone-1"}, ALARM | {"name": "c"})
    )
    assert pipeline.outputs[2:] == (Output(ALARM_OUTPUT, 2),)
    assert [operator.inputs for operator in pipeline.operators[10:]] == [("root", "zone-1")]
    assert not compile_graph(build_graph(pipeline)).needs_source_means.any()
    validate_pipeline(pipeline)
    assert parse_document(msgspec.to_builtins(pipeline)) == pipeline


def test_an_alarm_on_an_output_without_weight_is_not_shed_first():
    assert parse_document(make_alarm_document(ALARM | {"output": "zone-1"})).outputs[-1].weight == 2


def test_an_alarm_may_read_an_analytic():
    assert parse_document(make_document() | {"alarms": [ALARM | {"output": "load"}]}).operators[-1].inputs == ("load",)


def test_removing_the_alarms_of_a_fetched_pipeline_restores_its_encoding():
    fetched, original = msgspec.to_builtins(parse_document(make_alarm_document(ALARM))), make_alarm_document()
    del fetched["alarms"], original["alarms"]
    encoded = msgspec.json.encode(parse_document(fetched))
    assert encoded == msgspec.json.encode(parse_document(original))
    assert b"alarms" not in encoded


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({"output": "rot"}, 'output: unknown output "rot"; did you mean "root"?'),
        ({"output": "zone-0"}, 'output: "zone-0" is not an output; add it to "outputs"'),
        ({"metric": "powr"}, 'metric: unknown metric "powr"; did you mean "power"?'),
        ({"metric": None}, 'missing key "metric"'),
        ({"statistic": "maen"}, 'statistic: unknown statistic "maen"; did you mean "mean"?'),
        ({"above": None}, 'missing key "below" or "above"'),
        ({"below": 101}, "every value is below 101 or above 100"),
        ({"name": "first"}, "duplicate name"),
        ({"name": "a b"}, "invalid name"),
        ({"for_ms": -1}, "for_ms"),
        ({"min_coverage": 50}, "min_coverage"),
        ({"for_sm": 1}, 'did you mean "for_ms"?'),
    ],
)
def test_an_invalid_alarm_is_refused_with_its_location(changes, expected):
    with pytest.raises(InvalidInputError, match=r"p\.json: alarms\[1\]") as error:
        parse_document(make_alarm_document(ALARM | {"name": "first"}, ALARM | changes))
    assert expected in str(error.value)
