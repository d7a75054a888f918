import cmath
import itertools
import math
import socket
import struct
from binascii import crc_hqx
from contextlib import ExitStack, suppress

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from synchrophasor.frame import CommonFrame, HeaderFrame

from ridethrough.gateway.config import PmuConfig
from ridethrough.gateway.connectors.c37118.fields import build_field_table
from ridethrough.gateway.connectors.c37118.frames import (
    Command,
    FrameError,
    FrameType,
    decode_configuration,
    encode_command,
)
from ridethrough.gateway.connectors.c37118.frames import encode_frame as encode_raw_frame
from ridethrough.gateway.connectors.c37118.measurements import FrameDecoder
from ridethrough.gateway.connectors.c37118.polling import SocketPoller
from ridethrough.gateway.connectors.c37118.session import PmuSession
from ridethrough.gateway.formats.readings import Schema
from ridethrough.model.connectors import PmuChannel
from tests.gateway.connectors.c37118.devices import STREAM_ID, encode_data, encode_frame, make_block, make_configuration

CHANNELS = {
    "frequency": PmuChannel(quantity="frequency"),
    "rocof": PmuChannel(quantity="rocof"),
    "kilovolts": PmuChannel(quantity="magnitude", name="VA", scale=1e-3),
    "angle": PmuChannel(quantity="angle", name="VA"),
    "amperes": PmuChannel(quantity="magnitude", name="IA"),
    "power": PmuChannel(quantity="analog", name="MW"),
    "reactive": PmuChannel(quantity="analog", name="MVAR"),
}
CONFIG = PmuConfig(address="127.0.0.1:1", id_code=STREAM_ID, pipeline="grid", channels=CHANNELS)
NAMES = [f"sub-{index}" for index in range(16)]
SCHEMA = Schema(angle_metrics=["angle"])
SCHEMA.update_names(NAMES, list(CHANNELS))
ALL_FORMATS = list(itertools.product([False, True], repeat=4))
TWO_STATIONS = make_configuration(NAMES[:2])
CONFIGURATION_FRAME = encode_frame(TWO_STATIONS)
DATA_FRAME = encode_data(TWO_STATIONS, [make_block(), make_block()])


START_NS = 1_800_000_000 * 10**9
PERIOD_NS = 20_000_000


def decode_frame(frame, configuration, config=CONFIG, decoder=None, device=0, now_ns=START_NS + 3 * 10**9):
    decoder = decoder or FrameDecoder(1)
    decoder.configure_device(device, config, configuration, build_field_table(configuration, config, SCHEMA).rows)
    data, required = np.frombuffer(bytearray(frame), np.uint8), np.ones((len(NAMES), len(CHANNELS)), np.bool_)
    return decoder.decode_frames(data, np.array([[device, 0]]), required, 10**9, (0, now_ns, now_ns + 5 * 10**9))


def decode_output(session):
    """Return the values by source and metric, the distinct timestamps, and the counts of unusable readings."""
    values, timestamps, counts = {}, set(), {"invalid": 0, "time_quality": 0}
    for frame, configuration in session.output.frames:
        readings, unusable_counts, _, _ = decode_frame(frame, configuration)
        for source, metric, value in zip(readings.sources, readings.metrics, readings.values.tolist(), strict=True):
            values.setdefault(NAMES[source], {})[SCHEMA.metric_names[metric]] = value
        timestamps.update(readings.timestamps.tolist())
        counts = {outcome: count + unusable_counts[outcome] for outcome, count in counts.items()}
    session.output.frames.clear()
    return values, timestamps, counts


def start_session(*frames):
    """The first of `frames` is the configuration. The device confirms it after a first data frame, which is omitted."""
    session = PmuSession(STREAM_ID)
    session.receive_data(frames[0])
    body = bytes(session.configuration.data_frame_size - 16)
    session.receive_data(encode_raw_frame(FrameType.DATA, STREAM_ID, 0, 0, body) + frames[0])
    assert session.output.frames.pop() and session.output.commands.pop() == Command.SEND_CONFIGURATION_2
    session.receive_data(b"".join(frames[1:]))
    return session


def repair_frame(frame):
    """Give a modified frame a valid FRAMESIZE and checksum, so that the decoder must judge its content."""
    content = bytes(frame[:2]) + len(frame).to_bytes(2) + bytes(frame[4:-2])
    return content + crc_hqx(content, 0xFFFF).to_bytes(2)


@pytest.mark.parametrize(("command", "name"), [(Command.START_DATA, "start"), (Command.SEND_CONFIGURATION_2, "cfg2")])
def test_the_independent_implementation_understands_commands(command, name):
    frame = CommonFrame.convert2frame(encode_command(command, STREAM_ID, 1_800_000_000.5))
    assert (frame.get_command(), frame.get_id_code(), frame.get_soc()) == (name, STREAM_ID, 1_800_000_000)


@pytest.mark.parametrize("nominal_frequency", [50, 60])
def test_all_sixteen_data_formats_in_one_frame_give_engineering_units(nominal_frequency):
    configuration = make_configuration(NAMES, ALL_FORMATS, nominal_frequency=nominal_frequency)
    blocks, expected = [], {}
    for index, (is_polar, has_float_phasors, _, has_float_frequency) in enumerate(ALL_FORMATS):
        if is_polar:
            phasor, voltage = cmath.rect(40_000 + index, -2.5), (40_000 + index, -2.5 if has_float_phasors else -25_000)
        else:
            phasor, voltage = complex(-7318, 12676 + index), (-7318, 12676 + index)
        # The other implementation refuses a float FREQ above 32.767, although the standard makes it absolute.
        frequency, rocof = (16.75, -0.25) if has_float_frequency else (-125, -25)
        blocks.append(make_block(voltage=voltage, frequency=frequency, rocof=rocof, power=-index))
        expected[NAMES[index]] = pytest.approx(
            {
                "frequency": 16.75 if has_float_frequency else nominal_frequency - 0.125,
                "rocof": -0.25,
                "kilovolts": abs(phasor) * (1 if has_float_phasors else 9.15527) / 1000,
                "angle": cmath.phase(phasor),
                "amperes": 1092 * (1 if has_float_phasors else 0.45776),
                "power": -index,
                "reactive": 7,
            },
            rel=1e-12,
        )
    session = start_session(encode_frame(configuration), encode_data(configuration, blocks))
    assert decode_output(session) == (expected, {1_800_000_000_020_000_000}, {"invalid": 0, "time_quality": 0})


@pytest.mark.parametrize(
    ("status", "invalid_count", "untimed_count"),
    [
        (0x4000, 7, 0),  # PMU error
        (0x8000, 7, 0),  # test mode or absent data
        (0xC000, 7, 0),
        (0x1000, 0, 7),  # sorted by arrival
        (0x2000, 0, 7),  # synchronization lost, with no estimate
        (0x2000 | 5 << 6, 0, 1),  # synchronization lost, but within 1 ms: only the angle is unusable
        (6 << 6, 0, 0),  # within 10 ms
        (7 << 6, 0, 7),
        (0x0A05, 0, 0),  # triggered and modified
    ],
)
def test_status_flags_refuse_only_their_own_station(status, invalid_count, untimed_count):
    session = start_session(CONFIGURATION_FRAME, encode_data(TWO_STATIONS, [make_block(), make_block(status)]))
    values, _, counts = decode_output(session)
    assert counts == {"invalid": invalid_count, "time_quality": untimed_count}
    assert values["sub-0"].keys() == CHANNELS.keys()
    assert ("angle" in values.get("sub-1", {})) == (invalid_count + untimed_count == 0)


@pytest.mark.parametrize(("code", "untimed_count"), [(0, 0), (8, 0), (9, 7), (15, 7)])
def test_a_frame_whose_clock_error_exceeds_the_limit_is_refused(code, untimed_count):
    source = make_configuration(NAMES[:1])
    configuration = decode_configuration(encode_frame(source))
    configuration = configuration._replace(stations=[configuration.stations[0]._replace(id_code=STREAM_ID)])
    frame = encode_data(source, [make_block()], time_quality=code)
    assert decode_frame(frame, configuration).unusable_counts["time_quality"] == untimed_count


@pytest.mark.parametrize(("status", "untimed_count"), [(0, 0), (1 << 6, 0), (7 << 6, 7), (0x2000, 7), (0x1000, 7)])
def test_a_concentrator_s_failed_clock_refuses_no_synchronized_station(status, untimed_count):
    frame = encode_data(TWO_STATIONS, [make_block(), make_block(status)], time_quality=15)
    assert decode_output(start_session(CONFIGURATION_FRAME, frame))[2]["time_quality"] == untimed_count


@pytest.mark.parametrize("data_format", ALL_FORMATS)
def test_absent_data_markers_are_never_readings(data_format):
    _, has_float_phasors, has_float_analogs, has_float_frequency = data_format
    markers = {False: b"\x80\x00", True: struct.pack(">f", math.nan)}
    fields = markers[has_float_phasors] * 4 + markers[has_float_frequency] * 2 + markers[has_float_analogs] * 2
    frame = repair_frame(DATA_FRAME[:16] + fields + bytes(4))
    session = start_session(encode_frame(make_configuration(NAMES[:1], [data_format])), frame)
    assert decode_output(session) == ({}, set(), {"invalid": 7, "time_quality": 0})


@pytest.mark.parametrize(("old_status", "new_status"), [(0x0400, 0), (0, 0x0400)], ids=["2011", "2005"])
def test_frames_after_a_change_of_scale_wait_for_the_new_configuration(old_status, new_status):
    changed = make_configuration(NAMES[:2], phasor_unit=100_000)
    session = start_session(CONFIGURATION_FRAME, encode_data(TWO_STATIONS, [make_block(), make_block(old_status)]))
    if old_status:  # the session confirms the configuration while the bit is set
        assert (session.output.frames, session.output.commands.pop()) == ([], Command.SEND_CONFIGURATION_2)
        session.receive_data(CONFIGURATION_FRAME)
    assert decode_output(session)[0]["sub-1"]["kilovolts"] == pytest.approx(133.987, abs=1e-3)
    session.receive_data(encode_data(changed, [make_block(), make_block(new_status)]) * 3)
    assert not session.output.frames
    session.receive_data(encode_frame(changed))
    assert session.output.commands == [Command.SEND_CONFIGURATION_2, Command.START_DATA, Command.SEND_CONFIGURATION_2]
    assert len(session.output.frames) == 3
    assert decode_output(session)[0]["sub-1"]["kilovolts"] == pytest.approx(14.635)


def test_a_change_of_frame_size_requests_the_configuration():
    changed = make_configuration(NAMES[2:5])
    session = start_session(CONFIGURATION_FRAME, encode_data(changed, [make_block()] * 3))
    assert session.output.commands[2:] == [Command.SEND_CONFIGURATION_2]
    session.receive_data(encode_frame(changed))
    assert list(decode_output(session)[0]) == NAMES[2:5]


def test_a_bad_checksum_or_a_header_frame_does_not_end_the_stream():
    corrupted = DATA_FRAME[:20] + b"\xff" + DATA_FRAME[21:]
    session = start_session(CONFIGURATION_FRAME, corrupted, encode_frame(HeaderFrame(STREAM_ID, "text")), DATA_FRAME)
    assert ([frame for frame, _ in session.output.frames], session.output.dropped) == ([DATA_FRAME], {"checksum": 1})


@pytest.mark.parametrize("read_size", [1, 7, 10_000])
def test_a_stream_is_resynchronized_after_a_partial_frame(read_size):
    false_header = b"\xaa\x01\xff\xff"
    for start in range(1, len(DATA_FRAME)):
        for damage in (
            DATA_FRAME[start:],
            DATA_FRAME[: max(start, 6)],
            false_header + DATA_FRAME[start + 6 :] + bytes(2),
        ):
            session, stream = start_session(CONFIGURATION_FRAME), damage + DATA_FRAME * 2
            for offset in range(0, len(stream), read_size):
                session.receive_data(stream[offset : offset + read_size])
            assert [frame for frame, _ in session.output.frames] == [DATA_FRAME] * 2
            assert session.output.dropped == {"checksum": 1} and session.is_steady


def test_a_stream_without_any_valid_frame_is_an_error():
    with pytest.raises(FrameError, match="no frame has a valid checksum"):
        PmuSession(STREAM_ID).receive_data((b"\xaa\x01\x80\x00" + STREAM_ID.to_bytes(2)) * 10_000)


@pytest.mark.parametrize(
    ("data", "expected"), [(b"", []), (DATA_FRAME, [Command.STOP_DATA])], ids=["silent", "streaming"]
)
def test_a_streaming_device_that_does_not_answer_is_stopped_and_started_again(data, expected):
    session = PmuSession(STREAM_ID)
    session.receive_data(data)
    session.repeat_request()
    session.receive_data(CONFIGURATION_FRAME)
    request = Command.SEND_CONFIGURATION_2
    assert session.output.commands == [request, *expected, request, Command.START_DATA]


def test_another_device_at_the_address_is_an_error():
    with pytest.raises(FrameError, match="IDCODE 9, but id_code is 7734"):
        start_session(encode_frame(make_configuration(NAMES[:1], id_code=9)))


def test_stations_map_by_id_or_name_and_each_unmapped_channel_is_named():
    configuration = decode_configuration(
        encode_frame(make_configuration(["North 400 kV", "x", "other", "sub-3", "sub-3"]))
    )
    channels = {
        "frequency": CHANNELS["frequency"],
        "power": PmuChannel(quantity="analog", name="P"),
        "volts": CHANNELS["kilovolts"],
    }
    config = PmuConfig(
        address="127.0.0.1:1",
        id_code=1,
        pipeline="grid",
        channels=channels,
        sources={"North 400 kV": "sub-5", "2": "sub-6"},
    )
    table = build_field_table(configuration, config, SCHEMA)
    frame = encode_data(make_configuration(NAMES[:5]), [make_block()] * 5)
    assert decode_frame(frame, configuration, config).readings.sources.tolist() == [5, 6]
    assert table.problems[:5] == [
        'the pipeline has no metric "volts"',
        'station 1 "North 400 kV" has 0 analog channels named "P"',
        'station 2 "x" has 0 analog channels named "P"',
        'station 3 "other": the pipeline has no source "other"',
        'station 4 "sub-3": another station also maps to source "sub-3"',
    ]


def test_a_second_change_while_the_change_bit_is_set_decodes_no_frame_with_the_wrong_scale():
    session, kilovolts = start_session(CONFIGURATION_FRAME, DATA_FRAME), []
    for unit, voltage in [(500_000, 26_800), (1_000_000, 13_400)]:
        changed = make_configuration(NAMES[:2], phasor_unit=unit)
        for _ in range(3):
            session.output.commands.clear()
            session.receive_data(encode_data(changed, [make_block(0x0400, (voltage, 0))] * 2))
            assert session.output.commands == [Command.SEND_CONFIGURATION_2]
            session.receive_data(encode_frame(changed))
            kilovolts.append(decode_output(session)[0].get("sub-0", {}).get("kilovolts"))
    assert kilovolts == pytest.approx([134, 134, 134, None, 134, 134])
    assert session.output.dropped == {"configuration": 1}


def test_an_angle_channel_is_refused_for_a_metric_without_circular_statistics():
    config = PmuConfig(address="127.0.0.1:1", id_code=1, pipeline="grid", channels={"power": CHANNELS["angle"]})
    configuration = decode_configuration(CONFIGURATION_FRAME)
    [problem] = build_field_table(configuration, config, SCHEMA).problems
    assert "angle_metrics" in problem
    assert not len(decode_frame(DATA_FRAME, configuration, config).readings.values)


@pytest.mark.parametrize("rate", [12, 30, 60, 120])
def test_an_instant_has_one_timestamp_under_every_time_base(rate):
    for index in range(rate):
        timestamps = set()
        for time_base, convert in itertools.product([rate, 1000, 10**6, 2**20, 2**24 - 1], [round, math.floor]):
            configuration = decode_configuration(CONFIGURATION_FRAME)._replace(time_base=time_base, data_rate=rate)
            frame = DATA_FRAME[:10] + convert(index * time_base / rate).to_bytes(4) + DATA_FRAME[14:]
            timestamps.update(decode_frame(frame, configuration).readings.timestamps.tolist())
        assert timestamps == {START_NS + index * 10**9 // rate}


def track_frames(decoder, numbers, device=0, config=CONFIG, status=0, rate=50):
    """Return the gaps and watermarks of source 0 as frame numbers."""
    configuration, gaps, watermarks = decode_configuration(CONFIGURATION_FRAME)._replace(data_rate=rate), set(), set()
    for number in numbers:
        frame = encode_data(TWO_STATIONS, [make_block(status)] * 2, timestamp_ns=START_NS + number * 10**9 // rate)
        decoded = decode_frame(frame, configuration, config, decoder, device)
        for times, rows in [(gaps, decoded.gaps), (watermarks, decoded.watermarks)]:
            times.update(round((time_ns - START_NS) * rate / 10**9) for source, time_ns in rows.tolist() if source == 0)
    return gaps, watermarks


@pytest.mark.parametrize(
    ("numbers", "expected"),
    [
        (range(99), ({0}, {50})),
        (range(100), ({0}, {50, 100})),
        ([*range(10), 348, 349, *range(10, 49)], ({0}, set())),  # two frames 4 s ahead of the clock
        ([*range(10), *range(15, 50)], ({0}, {50})),
        ([*range(10), *range(16, 50)], ({0, 16}, {50})),
        ([*range(48), 49], ({0}, set())),  # frame 48 may still arrive
    ],
)
def test_a_stream_declares_its_gaps_and_advances_its_watermark(numbers, expected):
    assert track_frames(FrameDecoder(1), numbers) == expected


@pytest.mark.parametrize(("backup_numbers", "expected_gaps"), [((), {11}), (range(11), set()), (range(8), set())])
def test_a_reconnection_is_a_gap_unless_another_device_bridged_it(backup_numbers, expected_gaps):
    decoder = FrameDecoder(2)
    track_frames(decoder, range(10))
    track_frames(decoder, backup_numbers, device=1)
    decoder.devices["is_interrupted"][0] = True
    assert track_frames(decoder, range(11, 20))[0] == expected_gaps


@pytest.mark.parametrize("rate", [5, 10, 12, 15, 25, 30, 60])
def test_a_run_of_missing_frames_is_a_gap_exactly_if_it_exceeds_a_tenth_of_the_window(rate):
    for missing_count in range(1, rate // 10 + 2):
        gaps, _ = track_frames(FrameDecoder(1), [0, 1, missing_count + 2], rate=rate)
        assert gaps == ({0, missing_count + 2} if 10 * missing_count > rate else {0})


@pytest.mark.parametrize(
    ("usable_count", "invalid_numbers"), [(5, ()), (27, ()), (5, range(5, 30)), (28, range(28, 30))]
)
def test_a_backup_that_is_silent_or_invalid_bridges_no_reconnection(usable_count, invalid_numbers):
    decoder = FrameDecoder(2)
    track_frames(decoder, range(30))
    track_frames(decoder, range(usable_count), device=1)
    track_frames(decoder, invalid_numbers, device=1, status=0x8000)
    decoder.interrupt_device(0)
    assert track_frames(decoder, range(32, 50)) == ({32}, set())


@pytest.mark.parametrize("resumed_number", [32, 48, 49, 50, 51, 52])
@pytest.mark.parametrize("omitted_offset", [None, 1, 2])
def test_a_lagging_backup_must_send_every_frame_that_a_reconnection_cost(resumed_number, omitted_offset):
    """The backup lags by four frames. The gap must precede the reading that seals the window."""
    decoder, gaps = FrameDecoder(2), set()
    for number in range(resumed_number + 20):
        if number == resumed_number - 2:
            decoder.interrupt_device(0)
        if not resumed_number - 2 <= number < resumed_number:
            gaps |= track_frames(decoder, [number])[0]
        if number >= 4 and resumed_number - (number - 4) != omitted_offset:
            gaps |= track_frames(decoder, [number - 4], device=1)[0]
        if number == 55 and omitted_offset and resumed_number - omitted_offset < 50:
            assert resumed_number in gaps
    assert gaps == ({0, resumed_number} if omitted_offset else {0})


def test_an_invalid_backup_ends_no_window_whose_last_frames_a_reconnection_cost():
    decoder = FrameDecoder(2)
    track_frames(decoder, range(47))
    track_frames(decoder, range(5), device=1)
    decoder.interrupt_device(0)
    assert track_frames(decoder, range(5, 50), device=1, status=0x8000) == (set(), set())


def track_slow_frames(decoder, seconds, device, arrival_s=3):
    """Like `track_frames` for a device with one frame per second, and in seconds."""
    configuration = decode_configuration(CONFIGURATION_FRAME)._replace(data_rate=1)
    gaps, watermarks = set(), set()
    for second in seconds:
        frame = encode_data(TWO_STATIONS, [make_block()] * 2, timestamp_ns=START_NS + second * 10**9)
        decoded = decode_frame(frame, configuration, CONFIG, decoder, device, START_NS + max(second, arrival_s) * 10**9)
        for times, rows in [(gaps, decoded.gaps), (watermarks, decoded.watermarks)]:
            times.update((time_ns - START_NS) // 10**9 for source, time_ns in rows.tolist() if source == 0)
    return gaps, watermarks


def test_a_device_that_reconnects_at_a_lower_rate_declares_its_gap_and_advances_its_watermark():
    decoder = FrameDecoder(1)
    track_frames(decoder, range(120))
    decoder.interrupt_device(0)
    assert track_slow_frames(decoder, range(3, 6), 0) == ({3}, {4, 5, 6})


@pytest.mark.parametrize(("is_closed", "expected"), [(True, ({4}, {5, 6, 7})), (False, ({5}, {6, 7}))])
def test_a_slower_backup_advances_the_watermark_only_after_the_faster_device_has_stopped(is_closed, expected):
    decoder = FrameDecoder(2)
    track_frames(decoder, range(170))
    assert track_slow_frames(decoder, range(4), 1) == (set(), set())
    if is_closed:
        decoder.interrupt_device(0)
    assert track_slow_frames(decoder, range(4, 7), 1) == expected


@pytest.mark.parametrize("event", ["pause", "update"])
def test_a_slower_device_that_is_read_first_after_a_pause_or_an_update_causes_no_gap(event):
    decoder = FrameDecoder(2)
    track_frames(decoder, range(150))
    track_slow_frames(decoder, range(3), 1)
    if event == "update":
        configuration = decode_configuration(CONFIGURATION_FRAME)
        rows = build_field_table(configuration, CONFIG, SCHEMA).rows
        decoder.configure_device(0, CONFIG, configuration, rows[: len(rows) // 2])
    seconds, arrival_s = (range(3, 6), 5) if event == "pause" else ([3], 3)
    assert track_slow_frames(decoder, seconds, 1, arrival_s) == (set(), set())


def test_the_watermark_waits_for_every_device_that_has_a_metric_of_the_source():
    decoder, items = FrameDecoder(2), list(CHANNELS.items())
    for device, (channels, expected) in enumerate([(items[:3], set()), (items[3:], {50})]):
        config = PmuConfig(address="127.0.0.1:1", id_code=1, pipeline="grid", channels=dict(channels))
        assert track_frames(decoder, range(60), device, config)[1] == expected


@pytest.mark.parametrize(
    "tail",
    [
        DATA_FRAME[:-1],
        DATA_FRAME[:20] + b"\xff" + DATA_FRAME[21:] + DATA_FRAME,
        repair_frame(DATA_FRAME[:4] + bytes(2) + DATA_FRAME[6:]),
        encode_data(TWO_STATIONS, [make_block(), make_block(0x0400)]),
        CONFIGURATION_FRAME,
    ],
    ids=["partial", "checksum", "id_code", "change_bit", "configuration"],
)
def test_polling_leaves_everything_but_ordinary_data_frames_to_the_session(tail):
    poller, (device, gateway) = SocketPoller(1), socket.socketpair()
    poller.configure_socket(0, decode_configuration(CONFIGURATION_FRAME))
    with device, gateway:
        poller.open_socket(0, gateway.fileno(), STREAM_ID, is_datagram=False)
        poller.is_steady[0] = True
        device.sendall(DATA_FRAME * 2 + tail)
        _, frames, [(_, start, end)] = poller.poll_sockets(np.arange(1))
    assert (frames.tolist(), poller.buffer[start:end].tobytes()) == ([[0, 0], [0, len(DATA_FRAME)]], tail)


@pytest.mark.parametrize(("is_configured", "expected_count"), [(True, 20), (False, 8)])
def test_a_batch_is_limited_by_new_configurations_and_not_by_backlogs(is_configured, expected_count):
    poller = SocketPoller(20)
    with ExitStack() as stack:
        for index in range(20):
            device, gateway = map(stack.enter_context, socket.socketpair())
            poller.open_socket(index, gateway.fileno(), STREAM_ID, is_datagram=False)
            if is_configured:
                poller.configure_socket(index, decode_configuration(CONFIGURATION_FRAME))
            device.sendall((DATA_FRAME * 4096)[:4096])
        count, _, remainders = poller.poll_sockets(np.arange(20))
    assert count == len(remainders) == expected_count


@settings(derandomize=True, deadline=None, database=None)
@given(st.lists(st.integers(0, len(CONFIGURATION_FRAME) + 3 * len(DATA_FRAME))))
def test_segmentation_does_not_change_the_frames(boundaries):
    stream = CONFIGURATION_FRAME + DATA_FRAME * 3 + CONFIGURATION_FRAME
    session = PmuSession(STREAM_ID)
    for start, end in itertools.pairwise([0, *sorted(boundaries), len(stream)]):
        session.receive_data(stream[start:end])
    assert [frame for frame, _ in session.output.frames] == [DATA_FRAME] * 3


@st.composite
def draw_corrupted_frame(draw):
    frame = bytearray(draw(st.sampled_from([CONFIGURATION_FRAME, DATA_FRAME, DATA_FRAME])))
    for _ in range(draw(st.integers(0, 3))):
        start = draw(st.integers(6, 48) | st.integers(0, len(frame)))
        replacement = draw(st.binary(max_size=8))
        frame[start : start + draw(st.sampled_from([len(replacement)] * 5 + [0, 4]))] = replacement
    return repair_frame(frame)


@settings(derandomize=True, deadline=None, database=None, max_examples=1000)
@given(st.lists(draw_corrupted_frame(), max_size=5), st.binary(max_size=40))
@pytest.mark.filterwarnings("error")
def test_corrupted_frames_raise_only_frame_errors_and_give_only_finite_values(frames, trailer):
    session = start_session(CONFIGURATION_FRAME, DATA_FRAME)
    with suppress(FrameError):
        session.receive_data(b"".join(frames) + trailer)
    values, timestamps, _ = decode_output(session)
    assert all(math.isfinite(value) for station in values.values() for value in station.values())
    assert all(0 <= timestamp < 2**32 * 10**9 for timestamp in timestamps)


@pytest.mark.parametrize("size", [1023, *range(1024, 1032), 65_535])
def test_polling_verifies_the_checksum_of_a_large_frame(size):
    generator, poller = np.random.default_rng(size), SocketPoller(1)
    poller.sockets[["id_code", "frame_size"]] = STREAM_ID, size
    poller.buffer[:size] = list(encode_raw_frame(FrameType.DATA, STREAM_ID, 0, 0, generator.bytes(size - 16)))
    assert poller.find_frames(0, 0, size) == size
    for position in [1, *range(size - 140, size), *generator.integers(size, size=50)]:
        poller.buffer[position] ^= 1
        assert poller.find_frames(0, 0, size) == 0
        poller.buffer[position] ^= 1


def test_a_backlog_of_verified_frames_awaits_the_confirmation_of_the_first_configuration():
    session = PmuSession(STREAM_ID)
    session.receive_data(CONFIGURATION_FRAME)
    session.output.commands.clear()
    session.receive_verified_frames(DATA_FRAME * 60)
    session.receive_verified_frames(DATA_FRAME * 20)
    assert (session.output.frames, session.output.commands) == ([], [Command.SEND_CONFIGURATION_2])
    session.receive_data(CONFIGURATION_FRAME)
    session.receive_verified_frames(DATA_FRAME)
    assert b"".join(run for run, _ in session.output.frames) == DATA_FRAME * 81 and session.is_steady
    session.receive_data(DATA_FRAME[:-1])
    assert not session.accepts_verified_frames


@pytest.mark.parametrize("phasor_unit", [915527, 1])
@pytest.mark.parametrize("tail", [b"", encode_data(TWO_STATIONS, [make_block(0x0400)] * 2)], ids=["none", "change_bit"])
def test_verified_frames_give_the_output_of_unverified_ones(phasor_unit, tail):
    outputs, reply = [], encode_frame(make_configuration(NAMES[:2], phasor_unit=phasor_unit))
    for receive_frames in (PmuSession.receive_data, PmuSession.receive_verified_frames):
        (session := PmuSession(STREAM_ID)).receive_data(CONFIGURATION_FRAME)
        receive_frames(session, DATA_FRAME * 5)
        session.receive_data(tail + reply + DATA_FRAME)
        commands, frames, dropped = session.output
        outputs.append((commands, b"".join(run for run, _ in frames), dropped, session.is_steady))
    assert outputs[0] == outputs[1]
