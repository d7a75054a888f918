import pytest

from ridethrough.importers.devices import ImportDefaults, read_devices
from ridethrough.model.connectors import PmuChannel
from ridethrough.model.documents.loading import load_connectors
from ridethrough.model.documents.writing import write_document
from ridethrough.model.errors import InvalidInputError

CLEAN = """name,address,port,id_code,transport,channels,replicas,allowed
harbor,10.1.0.7,4712,7734,tcp,frequency|power=analog:MW 1,1,north|c1
007,pmu.example,,12,udp,,,
"""


def import_text(tmp_path, text, encoding="utf-8", pipelines=("grid",)):
    (path := tmp_path / "devices.csv").write_bytes(text.encode(encoding))
    return read_devices(path, ImportDefaults(pipelines), {}).document


@pytest.mark.parametrize("suffix", [".yaml", ".json"])
def test_a_table_becomes_a_valid_connector_file(tmp_path, suffix):
    harbor, other = (document := import_text(tmp_path, CLEAN)).connectors
    assert (harbor.address, harbor.id_code, harbor.replicas, harbor.allowed) == (
        "10.1.0.7:4712",
        7734,
        1,
        ("north", "c1"),
    )
    assert harbor.channels["power"] == PmuChannel(quantity="analog", name="MW 1")
    assert (other.name, other.address, other.replicas, list(other.channels)) == (
        "007",
        "pmu.example:4713",
        2,
        ["frequency"],
    )
    write_document(document, path := tmp_path / f"connectors{suffix}")
    assert load_connectors(path) == document


@pytest.mark.parametrize(
    "text",
    [
        "\ufeff" + CLEAN.replace("\n", "\r\n"),
        CLEAN.replace(",", ";").replace("4712", "4712,0"),
        CLEAN.replace(",", "\t").replace("udp", " UDP "),
        "PMU list\n\n" + CLEAN.replace("name,address", "PMU Name,IP Address").replace("id_code", "IDCODE") + ",,,\n",
        CLEAN.replace("7734", "7734.0").replace("north|c1", '"north, c1"'),
        CLEAN.replace("10.1.0.7,4712", "10.1.0.7:4712,"),
    ],
)
def test_a_table_as_a_spreadsheet_saves_it_gives_the_same_connectors(tmp_path, text):
    assert import_text(tmp_path, text) == import_text(tmp_path, CLEAN)


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("7734", "65535", "line 2: id_code .* out of range"),
        ("7734", "77.5", "not a whole number"),
        ("10.1.0.7", "10.001.000.007", "no IPv4 address"),
        ("10.1.0.7", "10.1.0.7:4713", "another port"),
        ("pmu.example", "tcp://pmu", "line 3: address"),
        ("pmu.example", "#N/A", "line 3: address"),
        ("udp", "serial", "neither tcp nor udp"),
        ("007", "harbor", "repeats the device of line 2"),
        ("analog:MW 1", "analog", "line 2: .*needs a channel name"),
        ("id_code", "number", "no column is named"),
    ],
)
def test_a_bad_cell_is_refused_with_its_line(tmp_path, old, new, message):
    with pytest.raises(InvalidInputError, match=message):
        import_text(tmp_path, CLEAN.replace(old, new))


def test_a_missing_pipeline_and_another_encoding_are_refused(tmp_path):
    with pytest.raises(InvalidInputError, match="pass --pipeline"):
        import_text(tmp_path, CLEAN, pipelines=())
    with pytest.raises(InvalidInputError, match="UTF-8"):
        import_text(tmp_path, CLEAN, "utf-16")
