"""CFG-3 frames, and the selection of channels by station and position."""

import math
import struct

import msgspec
import pytest
from msgspec.structs import replace

from ridethrough.gateway.connectors.c37118.devices import DeviceDefinition
from ridethrough.gateway.connectors.c37118.fields import build_field_table
from ridethrough.gateway.connectors.c37118.frames import HEADER, Command, FrameError, FrameType, encode_frame
from ridethrough.gateway.connectors.c37118.session import PmuSession
from ridethrough.gateway.formats.readings import Schema
from ridethrough.importers.devices import parse_channels
from ridethrough.model.connectors import PmuChannel, PmuStream, StationChannel
from tests.gateway.connectors.c37118.devices import STREAM_ID, Device, encode_data, make_block, make_configuration
from tests.gateway.connectors.c37118.harness import make_input, run_adapter
from tests.gateway.connectors.c37118.test_c37118 import (
    ALL_FORMATS,
    CONFIG,
    CONFIGURATION_FRAME,
    DATA_FRAME,
    NAMES,
    SCHEMA,
    decode_frame,
)
from tests.polling import wait_until

LONG_NAME = "Umspannwerk Zürich Ost, Feld 12"
PHASOR_SCALE, ANGLE_OFFSET, ANALOG_SCALE, ANALOG_BIAS = 2.5, 0.25, 0.5, -3.0


def encode_name(name):
    return bytes([len(name.encode())]) + name.encode()


def encode_body(names, formats=0, analog_names=("MW", "MVAR"), phasor_scale=PHASOR_SCALE):
    """Return a CFG-3 body for the data frames of `make_configuration`. The `synchrophasor` package lacks CFG-3."""
    body = struct.pack(">IH", 1_000_000, len(names))
    for index, name in enumerate(names):
        body += encode_name(name) + struct.pack(">H16s4H", index + 1, b"global identity!", formats, 2, 2, 1)
        body += b"".join(map(encode_name, ["VA", "IA", *analog_names, "BREAKER", *[""] * 15]))
        body += struct.pack(">IffIff", 0x0400, phasor_scale, ANGLE_OFFSET, 0x0C00, 1.0, 0.0)
        body += struct.pack(">4fHH", ANALOG_SCALE, ANALOG_BIAS, 1.0, 0.0, 0, 0xFFFF)
        body += struct.pack(">3fc2iHH", 47.4, 8.5, math.inf, b"M", 100_000, 50_000, 1, 7)
    return body + struct.pack(">h", 50)


def encode_fragments(body, size=60_000):
    parts = [body[start : start + size] for start in range(0, len(body), size)]
    indices = [*range(1, len(parts)), 0xFFFF] if len(parts) > 1 else [0]
    pairs = zip(indices, parts, strict=True)
    return [encode_frame(FrameType.CONFIGURATION_3, STREAM_ID, 0, 0, index.to_bytes(2) + part) for index, part in pairs]


def read_configuration(*frames):
    session = PmuSession(STREAM_ID, choice="cfg3")
    session.receive_data(b"".join(frames))
    return session.configuration


def decode_values(frame, configuration, config=CONFIG):
    readings = decode_frame(frame, configuration, config).readings
    columns = readings.sources.tolist(), readings.metrics.tolist(), readings.values.tolist()
    return {(NAMES[source], SCHEMA.metric_names[metric]): value for source, metric, value in zip(*columns, strict=True)}


@pytest.mark.parametrize("formats", ALL_FORMATS)
def test_the_scales_and_offsets_of_cfg3_apply_to_every_data_format(formats):
    is_polar, has_float_phasors = formats[:2]
    voltage = (3, 4) if not is_polar else (5, math.atan2(4, 3) if has_float_phasors else 9273)
    frame = encode_data(make_configuration(NAMES[:1], [formats]), [make_block(voltage=voltage)])
    bits = sum(is_set << bit for bit, is_set in enumerate(formats))
    values = decode_values(frame, read_configuration(*encode_fragments(encode_body(NAMES[:1], bits))))
    expected = {
        "kilovolts": 5 * PHASOR_SCALE / 1000,
        "angle": math.atan2(4, 3) - ANGLE_OFFSET,
        "amperes": 1092,
        "power": 100 * ANALOG_SCALE + ANALOG_BIAS,
        "reactive": 7,
    }
    assert {metric: values["sub-0", metric] for metric in expected} == pytest.approx(expected, rel=1e-4)


def test_fragments_are_joined_and_a_sequence_with_a_gap_is_discarded():
    body = encode_body([LONG_NAME, "sub-1"])
    whole, fragments = read_configuration(*encode_fragments(body)), encode_fragments(body, 50)
    assert [(item.name, item.nominal_frequency) for item in whole.stations] == [(LONG_NAME, 50), ("sub-1", 50)]
    assert whole.data_frame_size == len(DATA_FRAME)
    assert read_configuration(*fragments[:3], DATA_FRAME, *fragments[3:]) == whole
    assert read_configuration(*fragments[:3], *fragments) == whole
    assert read_configuration(*fragments[1:]) is read_configuration(fragments[0], *fragments[2:]) is None
    with pytest.raises(FrameError, match=r"CFG-3 body of .* is shorter"):
        read_configuration(*fragments[:-2], fragments[-1])
    with pytest.raises(FrameError, match="exceeds the limit"):
        read_configuration(*encode_fragments(bytes(9_000_000)))
    with pytest.raises(FrameError, match="data frames of over 65535 bytes"):
        read_configuration(*encode_fragments(encode_body(["a"] * 4000)))


def test_auto_prefers_cfg2_and_keeps_the_type_that_has_answered():
    session, [extended] = PmuSession(STREAM_ID), encode_fragments(encode_body(NAMES[:2]))
    session.receive_data(extended)
    assert session.configuration is None
    session.repeat_request()
    session.repeat_request()
    assert session.output.commands == [Command.SEND_CONFIGURATION_2] * 3 + [Command.SEND_CONFIGURATION_3]
    session.receive_data(extended + CONFIGURATION_FRAME + DATA_FRAME)
    assert session.configuration.frame_type is FrameType.CONFIGURATION_3
    assert session.output.commands[4:] == [Command.START_DATA, Command.SEND_CONFIGURATION_3]
    assert PmuSession(STREAM_ID, session.configuration).output.commands == [Command.SEND_CONFIGURATION_3]
    pinned = PmuSession(STREAM_ID, session.configuration, "cfg2")
    for _ in range(3):
        pinned.repeat_request()
    assert set(pinned.output.commands) == {Command.SEND_CONFIGURATION_2}


class ExtendedDevice(Device):
    """Answers only the request for CFG-3."""

    def answer_command(self, command, writer):
        for frame in encode_fragments(encode_body([LONG_NAME, "b"]), 100) if command == "cfg3" else ():
            writer.write(frame)


async def test_a_device_without_cfg2_is_read_by_its_long_station_name():
    pipeline, device = (
        make_input([LONG_NAME, "b"]),
        ExtendedDevice(make_configuration("ab"), lambda _: [make_block()] * 2),
    )
    async with device, run_adapter(pipeline) as adapter:
        channels = {"value": PmuChannel(quantity="frequency")}
        stream = PmuStream(address=device.address, id_code=STREAM_ID, channels=channels, timeout_s=60)
        adapter.set_devices({(True, 0, "new"): DeviceDefinition(stream, ("grid",))})
        await wait_until(lambda: all(pipeline.timestamps.values()))


REPEATED = read_configuration(*encode_fragments(encode_body(NAMES[:2], analog_names=("P", "P"))))


def select_power(**fields):
    return replace(CONFIG, channels={"power": msgspec.convert({"quantity": "analog", **fields}, PmuChannel)})


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"position": 2}, [7, 7]),
        ({"position": 1, "name": "P", "scale": 2}, [94, 94]),
        ({"position": 2, "stations": {"id:2": {"position": 1}}}, [7, 47]),
        ({"position": 2, "scale": 2, "stations": {"sub-0": {"scale": 10}}}, [70, 14]),
        ({"name": "absent", "stations": {"1": {"position": 1}, "name:sub-1": {"position": 2}}}, [47, 7]),
    ],
)
def test_a_repeated_channel_name_is_selected_by_position_and_by_station(fields, expected):
    assert list(decode_values(DATA_FRAME, REPEATED, select_power(**fields)).values()) == expected


def test_each_station_may_have_its_own_channel_name():
    channel = PmuChannel(quantity="magnitude", name="VA", stations={"sub-1": StationChannel(name="IA")})
    values = decode_values(DATA_FRAME, REPEATED, replace(CONFIG, channels={"amperes": channel}))
    assert list(values.values()) == [14635 * PHASOR_SCALE, 1092]


@pytest.mark.parametrize(
    ("fields", "problem"),
    [
        ({"name": "P"}, 'has 2 analog channels named "P"; select one by position'),
        ({"position": 3}, "has 2 analog channels, and so none at position 3"),
        ({"position": 1, "name": "Q"}, 'has "P" at position 1, not "Q"'),
        ({"stations": {"id:1": {"position": 1}}}, "has no entry in the stations"),
    ],
)
def test_a_selection_that_matches_no_single_channel_is_reported(fields, problem):
    problems = build_field_table(REPEATED, select_power(**fields), SCHEMA).problems
    assert problem in problems[-1]


def test_a_scale_of_zero_gives_no_reading_and_two_names_of_one_source_conflict():
    configuration = read_configuration(*encode_fragments(encode_body(NAMES[:1], phasor_scale=0.0)))
    assert ("sub-0", "kilovolts") not in decode_values(DATA_FRAME[: HEADER.size + 22], configuration)
    assert "declares the scale 0" in build_field_table(configuration, CONFIG, SCHEMA).problems[0]
    schema = Schema()
    schema.update_names(NAMES[:1], ["power"], (), {"sub-1": 0})
    assert "another station also maps" in build_field_table(REPEATED, select_power(position=1), schema).problems[0]


def test_the_importer_reads_a_position():
    assert parse_channels(["power=analog:#3"]) == {"power": PmuChannel(quantity="analog", position=3)}
