import pytest

from ridethrough.model.documents.loading import load_connectors
from ridethrough.model.errors import InvalidInputError

TEXT = """connectors:
  - {name: 001, kind: kafka, brokers: ["k:9093"], topic: 2024, pipelines: [grid], mapping: {metrics: {value: 1}}}
  - name: harbor
    kind: c37118
    address: "10.1.0.7:4712"
    id_code: 7734
    pipelines: [grid]
    channels: {frequency: {quantity: frequency}, power: {quantity: analog, name: 01}}
    sources: {7: 0042}
    allowed: [north]
  - {name: web, kind: http, pipelines: [grid]}
"""
COPY = """  - {name: copy, kind: c37118, address: "10.1.0.7:4712", id_code: 7734, pipelines: [other],
     channels: {rocof: {quantity: rocof}}}
"""


def load_text(tmp_path, text):
    (path := tmp_path / "connectors.yaml").write_text(text)
    return load_connectors(path).connectors


def test_names_that_look_like_numbers_stay_text(tmp_path):
    topic, device, _ = load_text(tmp_path, TEXT)
    assert (topic.name, topic.topic, topic.mapping.metrics) == ("001", "2024", {"value": "1"})
    assert (device.channels["power"].name, device.sources, device.id_code) == ("01", {"7": "0042"}, 7734)


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("kind: c37118", "kind: pmu", r'\[1\] "harbor": kind: expected one of c37118, kafka, http, got "pmu"'),
        ("    kind: c37118\n", "", r'\[1\] "harbor": missing key "kind"'),
        ("id_code:", "idcode:", 'unknown key "idcode"; did you mean "id_code"'),
        ("7734", "0", "id_code: expected an integer >= 1"),
        ("quantity: analog", "quantity: analogue", "channels: power: quantity: expected one of"),
        (", name: 01", "", "channels: power: quantity 'analog' needs a channel name"),
        (":4712", "", '"harbor": address .* HOST:PORT'),
        ("[north]", "", "allowed: expected a list of length >= 1"),
        ("name: web", "name: harbor", "duplicate name"),
        ("  - {name: web", COPY + "  - {name: web", '"harbor" has the same address and id_code'),
        ("http, pipelines: [grid]", "http, pipelines: [grid, grid]", "listed twice"),
        (TEXT, "connectors:\n", "connectors: expected a list"),
    ],
)
def test_an_error_names_the_connector_and_the_cause(tmp_path, old, new, message):
    with pytest.raises(InvalidInputError, match=message):
        load_text(tmp_path, TEXT.replace(old, new))
