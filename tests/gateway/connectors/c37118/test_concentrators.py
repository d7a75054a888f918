"""Configuration changes, absent stations and redundant streams of phasor data concentrators."""

import asyncio
import itertools
import random
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from ridethrough.gateway.connectors.c37118.fields import build_field_table
from ridethrough.gateway.connectors.c37118.frames import Command, decode_configuration
from ridethrough.gateway.connectors.c37118.measurements import FrameDecoder
from ridethrough.gateway.connectors.c37118.session import PmuSession
from ridethrough.gateway.connectors.c37118.standby import StandbyMonitor
from ridethrough.gateway.metrics import GatewayMetrics
from tests.gateway.connectors.c37118.devices import STREAM_ID, encode_data, encode_frame, make_block, make_configuration
from tests.gateway.connectors.c37118.test_c37118 import (
    CONFIG,
    CONFIGURATION_FRAME,
    NAMES,
    PERIOD_NS,
    SCHEMA,
    START_NS,
    TWO_STATIONS,
    decode_frame,
)

CHANGE, ABSENT = 0x0400, 0x8000
OLD_UNIT, NEW_UNIT = 500_000, 1_000_000


def encode_reply(unit):
    return encode_frame(make_configuration(NAMES[:2], phasor_unit=unit))


def encode_134_kilovolts(unit, *statuses):
    return encode_data(TWO_STATIONS, [make_block(status, (134_000 * 10**5 // unit, 0)) for status in statuses])


def answer_requests(session, unit):
    while session.output.commands:
        if session.output.commands.pop(0) == Command.SEND_CONFIGURATION_2:
            session.receive_data(encode_reply(unit))


def start_streaming(*statuses):
    answer_requests(session := PmuSession(STREAM_ID), OLD_UNIT)
    if statuses:
        session.receive_data(encode_134_kilovolts(OLD_UNIT, *statuses))
        answer_requests(session, OLD_UNIT)
    return session


def list_kilovolts(session):
    decoded = (decode_frame(*pair).readings for pair in session.output.frames)
    return [round(value) for part in decoded for value in part.values[part.metrics == SCHEMA.metrics["kilovolts"]]]


def send_new_frames(session, status=0):
    for _ in range(3):
        session.receive_data(encode_134_kilovolts(NEW_UNIT, status, status))
        answer_requests(session, NEW_UNIT)


@pytest.mark.parametrize("status", [CHANGE, 0], ids=["2005", "2011"])
def test_a_change_before_the_first_data_frame_is_noticed(status):
    send_new_frames(session := start_streaming(), status)
    assert set(list_kilovolts(session)) == {134}


def test_a_change_while_its_station_is_absent_is_noticed():
    session = start_streaming(CHANGE, 0)
    session.receive_data(encode_134_kilovolts(OLD_UNIT, ABSENT, 0))
    answer_requests(session, OLD_UNIT)
    send_new_frames(session)
    assert list_kilovolts(session) == [134] * 9


def test_a_reply_that_was_requested_before_a_change_does_not_describe_the_frames_after_it():
    session = start_streaming(CHANGE, 0)
    session.receive_data(encode_134_kilovolts(OLD_UNIT, CHANGE, 0))
    session.output.commands.pop()
    session.receive_data(encode_134_kilovolts(NEW_UNIT, 0, 0) + encode_reply(OLD_UNIT))
    send_new_frames(session)
    assert list_kilovolts(session) == [134] * 12


def test_flagged_stations_that_are_absent_in_turn_cost_no_frame():
    session, patterns = start_streaming(0, 0), [(CHANGE, CHANGE), (ABSENT, CHANGE), (CHANGE, ABSENT), (CHANGE, CHANGE)]
    for _ in range(5):
        session.receive_data(b"".join(encode_134_kilovolts(OLD_UNIT, *statuses) for statuses in patterns))
        session.receive_data(encode_reply(OLD_UNIT))
    assert (len(session.output.frames), session.output.dropped) == (21, {})


def test_an_unconfirmed_configuration_is_used_after_half_a_second_and_a_late_correction_is_a_gap():
    session = start_streaming()
    session.receive_data(encode_134_kilovolts(OLD_UNIT, 0, 0) * 25)
    assert not session.output.frames
    session.receive_data(encode_134_kilovolts(OLD_UNIT, 0, 0) * 2)
    assert len(session.output.frames) == 27 and session.is_steady
    answer_requests(session, NEW_UNIT)
    send_new_frames(session)
    assert session.output.dropped == {"configuration": 1} and session.is_steady


def test_a_request_whose_reply_was_corrupted_is_repeated_and_costs_no_frame():
    session = start_streaming(0, 0)
    session.receive_data(encode_134_kilovolts(OLD_UNIT, CHANGE, 0) + encode_reply(OLD_UNIT).replace(b"VA", b"VB"))
    session.output.commands.clear()
    session.repeat_request()
    answer_requests(session, OLD_UNIT)
    assert list_kilovolts(session) == [134] * 4


def track_station(frames, get_arrival_number=lambda number: 150):
    """`frames` has a device, a frame number and the first station's STAT. Return its gaps and watermarks."""
    decoder, configuration, gaps, watermarks = FrameDecoder(2), decode_configuration(CONFIGURATION_FRAME), [], []
    for device in range(2):
        decoder.configure_device(device, CONFIG, configuration, build_field_table(configuration, CONFIG, SCHEMA).rows)
    for device, number, status in frames:
        frame = encode_data(TWO_STATIONS, [make_block(status)] * 2, timestamp_ns=START_NS + number * PERIOD_NS)
        now_ns = START_NS + get_arrival_number(number) * PERIOD_NS
        decoded = decode_frame(frame, configuration, decoder=decoder, device=device, now_ns=now_ns)
        gaps += [number] * (0 in decoded.gaps[:, 0])
        watermarks += [(device, number)] * (0 in decoded.watermarks[:, 0])
    return gaps, watermarks


@pytest.mark.parametrize(("absent_number", "sealing_device"), [(None, 0), (48, 1), (49, 1)])
def test_a_faster_concentrator_does_not_seal_an_instant_that_only_a_slower_one_has(absent_number, sealing_device):
    frames = [(0, number, ABSENT * (number == absent_number)) for number in range(60)]
    frames += [(1, number, 0) for number in range(60)]
    frames.sort(key=lambda frame: frame[1] + 3 * frame[0])
    assert track_station(frames) == ([0], [(sealing_device, 49)])


@pytest.mark.parametrize(
    ("absent_numbers", "expected"),
    [(range(5, 45), ([0, 45], [(0, 49)])), (range(10, 55), ([0, 55], [])), (range(47, 50), ([0], [(0, 49)]))],
)
def test_a_station_that_reconnects_behind_its_concentrator_has_a_gap(absent_numbers, expected):
    assert track_station([(0, number, ABSENT * (number in absent_numbers)) for number in range(60)]) == expected


@pytest.mark.parametrize(("station_ids", "refused_count"), [([STREAM_ID], 1), ([1], 7), ([STREAM_ID, 2], 14)])
def test_only_a_station_s_own_time_quality_estimates_its_error(station_ids, refused_count):
    source = make_configuration(NAMES[: len(station_ids)])
    configuration = decode_configuration(encode_frame(source))
    stations = [entry._replace(id_code=code) for entry, code in zip(configuration.stations, station_ids, strict=True)]
    frame = encode_data(source, [make_block(0x2030)] * len(stations), time_quality=4)
    assert (
        decode_frame(frame, configuration._replace(stations=stations)).unusable_counts["time_quality"] == refused_count
    )


@pytest.mark.parametrize(
    ("sources", "expected_sources", "problem_count"),
    [
        ({"3": "sub-3", "31": "sub-9", "1": "sub-1"}, [-1, 9, -1], 2),
        ({"2": "sub-2", "31": "sub-9", "id:1": "sub-3", "id:3": "sub-1"}, [3, -1, 1], 1),
        ({"name:3": "sub-3", "31": "sub-9", "name:1": "sub-1"}, [3, 9, 1], 0),
    ],
)
def test_a_key_that_is_both_a_name_and_an_idcode_maps_no_station(sources, expected_sources, problem_count):
    configuration = decode_configuration(encode_frame(make_configuration(["3", "31", "1"])))  # IDCODEs 1 to 3
    config = replace(CONFIG, sources=sources, channels={"rocof": CONFIG.channels["rocof"]})
    rows, problems = build_field_table(configuration, config, SCHEMA)
    assert rows["source"].tolist() == expected_sources
    assert sum("ambiguous" in problem for problem in problems) == problem_count


@pytest.mark.parametrize("lead_count", [5, 200])
@pytest.mark.parametrize(("numbers", "expected_gaps"), [(range(60), [0]), ([*range(10), *range(40, 60)], [0, 40])])
def test_a_steady_clock_lead_with_jitter_neither_causes_nor_hides_a_gap(lead_count, numbers, expected_gaps):
    def get_arrival_number(number):
        return (29 if 25 <= number < 29 else number) - lead_count

    assert track_station([(0, number, 0) for number in numbers], get_arrival_number) == (expected_gaps, [(0, 49)])


@pytest.mark.parametrize(("covered_source", "min_s", "max_s"), [(0, 2, 10), (1, 60, 70)], ids=["shared", "exclusive"])
async def test_one_covered_source_does_not_keep_a_gateway_from_its_device(monkeypatch, covered_source, min_s, max_s):
    now_ns, sleep, decoder = START_NS, asyncio.sleep, FrameDecoder(2)
    for device, names in enumerate((NAMES[:3], NAMES[:1])):
        configuration = decode_configuration(encode_frame(make_configuration(names)))
        decoder.configure_device(device, CONFIG, configuration, build_field_table(configuration, CONFIG, SCHEMA).rows)

    async def advance_clock(delay_s):
        nonlocal now_ns
        now_ns += int(delay_s * 1e9)
        assert now_ns < START_NS + max_s * 10**9
        await sleep(0)

    async def generate_results(pipeline, output):
        while True:
            yield SimpleNamespace(source_names=NAMES, covered=BitMap([covered_source]), window_end_ms=now_ns // 10**6)
            await sleep(0)

    graph = SimpleNamespace(window_ms=1000, deadline_ms=1000, outputs={"root": 0}, first_consumers=[-1])
    pipeline = SimpleNamespace(
        name="grid", graph=graph, source_values=np.ones(16), get_schema=lambda: SCHEMA, read_time_ns=lambda: now_ns
    )
    monkeypatch.setattr(asyncio, "sleep", advance_clock)
    monitor = StandbyMonitor(pipeline, generate_results, lambda: True, GatewayMetrics())
    await monitor.wait_until_uncovered(decoder.list_sources(0), decoder.list_exclusive_sources(0), 60)
    assert now_ns > START_NS + min_s * 10**9


def test_a_stream_of_one_frame_per_second_seals_each_window_with_its_frame():
    decoder, configuration = FrameDecoder(1), decode_configuration(CONFIGURATION_FRAME)._replace(data_rate=1)
    for second in range(2):
        frame = encode_data(TWO_STATIONS, [make_block()] * 2, timestamp_ns=START_NS + second * 10**9)
        watermarks = decode_frame(frame, configuration, decoder=decoder).watermarks
    assert watermarks.tolist() == [[source, START_NS + 2 * 10**9] for source in range(2)]


@pytest.mark.parametrize(("wrong_count", "last_gap"), [(3, 0), (30, 40)])
def test_frames_with_a_wrong_time_uncover_no_later_window(wrong_count, last_gap):
    decoder, configuration, gap_ends = FrameDecoder(1), decode_configuration(CONFIGURATION_FRAME), []
    for number in range(100):
        now_ns = START_NS + number * PERIOD_NS
        timestamp_ns = now_ns + 4 * 10**9 * (10 <= number < 10 + wrong_count)
        frame = encode_data(TWO_STATIONS, [make_block()] * 2, timestamp_ns=timestamp_ns)
        gap_ends += decode_frame(frame, configuration, decoder=decoder, now_ns=now_ns).gaps[:, 1].tolist()
    assert max(gap_ends) == START_NS + last_gap * PERIOD_NS


@pytest.mark.parametrize("seed", range(20))
def test_the_fast_path_for_regular_fields_changes_no_output(seed):
    """PMU_TQ 1 states an error of 100 ns, which is usable but takes the general path."""
    outputs = []
    for time_quality in (0, 1 << 6):
        generator, decoder, output = random.Random(seed), FrameDecoder(2), []
        configuration = decode_configuration(CONFIGURATION_FRAME)
        for device in range(2):
            decoder.configure_device(
                device, CONFIG, configuration, build_field_table(configuration, CONFIG, SCHEMA).rows
            )
        delay, required = generator.choice([0, 3, 1000]), np.ones((len(SCHEMA.sources), len(SCHEMA.metrics)), np.bool_)
        for step, device in itertools.product(range(120), range(2)):
            if generator.random() < 0.02:
                decoder.interrupt_device(device)
            if (number := step - device * delay) < 0 or generator.random() < 0.03:
                continue
            blocks = [make_block(time_quality | 0x8000 * (generator.random() < 0.03)) for _ in range(2)]
            frame = encode_data(TWO_STATIONS, blocks, timestamp_ns=START_NS + number * PERIOD_NS)
            now_ns, data = START_NS + step * PERIOD_NS, np.frombuffer(bytearray(frame), np.uint8)
            times = now_ns - 10**9, now_ns, now_ns + 10**9
            decoded = decoder.decode_frames(data, np.array([[device, 0]]), required, 25 * PERIOD_NS, times)
            output.append([item.tolist() for item in (*decoded.readings[:4], decoded.gaps, decoded.watermarks)])
        outputs.append(output)
    assert outputs[0] == outputs[1] and any(row[0] for row in outputs[0])
