import socket

import pytest
from msgspec.structs import replace

from ridethrough.model.errors import InvalidInputError
from ridethrough.testbed.history.report import FaultReport, WindowPoint
from ridethrough.testbed.trace import clock_offsets
from ridethrough.testbed.trace.clock_offsets import ClockSample, measure_clock, serve_time
from ridethrough.testbed.trace.events import EventKind, EventLog
from ridethrough.testbed.trace.files import HostTrace, read_event_deltas, read_traces, write_trace
from ridethrough.testbed.trace.phases import RepairEpoch, compute_phases
from tests.testbed.helpers import make_small_workload

PIPELINE = replace(make_small_workload()[0], window_ms=100, deadline_ms=250)
WINDOWS = range(18_000_000_000, 18_000_000_030)
FAULT_TIME = 1_800_000_003.5
# By host: its clock minus the last host's, and when its nodes send and receive, in ms after a window's end.
HOSTS = (
    (0.030, {"producer:0": [(EventKind.ROWS_SENT, 1), (EventKind.ROWS_SENT, 2)]}),
    (-0.020, {"worker:a/0": [(EventKind.ROWS_RECEIVED, 12), (EventKind.RECORDS_SENT, 14)]}),
    (0.005, {"worker:b/0": [(EventKind.ROWS_RECEIVED, 13), (EventKind.RECORDS_SENT, 24)]}),
    (0.0, {"worker:c/0": [(EventKind.RECORDS_RECEIVED, 34), (EventKind.RECORDS_SENT, 36)]}),
)
REFERENCE_OFFSET = HOSTS[0][0]


@pytest.fixture
def traces(tmp_path):
    for host_index, (offset, nodes) in enumerate(HOSTS):
        paths, skew = {name: tmp_path / name.replace("/", "-") for name in nodes}, offset - REFERENCE_OFFSET
        for name, events in nodes.items():
            log = EventLog(paths[name])
            for window in WINDOWS:
                for kind, delay_ms in events:
                    log.record_message(kind, window, 4, (window + 1) / 10 + delay_ms / 1000 + skew)
            for delay in (0.1 * host_index, 0.9):  # a second relay's copy of the epoch does not count
                log.record_epoch(EventKind.EPOCH_RECEIVED, 5, FAULT_TIME + delay + skew)
        trace = HostTrace(host_index, host_index == 3, ClockSample(0.02, offset), None, {}, read_event_deltas(paths))
        write_trace(tmp_path / f"{host_index}.trace", trace)
    return read_traces(tmp_path)


def list_rows(phases):
    return [(item.node_count, item.half_ms, item.last_ms, item.limit_ms) for item in phases]


def test_a_window_s_phases_are_on_the_producers_clock(traces):
    series = [WindowPoint((window + 1) * 100, 1.0, 1.0, 16.0, 4) for window in WINDOWS]
    phases = compute_phases(traces, PIPELINE, series, [])
    assert list_rows(phases.window) == [
        (1, 2, 2, 1),
        (2, 12.5, 13, 11),
        (2, 19, 24, 12),
        (1, 36, 36, 33),
        (1, 46, 46, 44),
    ]
    assert phases.frames_per_window == 5
    assert phases.clock_offsets_ms == {"min": -50, "max": 0, "subscriber": -30}
    assert [(item.name, item.window_share, item.input_ms) for item in phases.stragglers] == [("host 2", 1, 13)]


def test_a_repair_s_phases_count_from_the_fault(traces):
    fault = FaultReport(FAULT_TIME, "crash", "root:power", 0.0, recovery_seconds=0.4, commit_seconds=0.1)
    repair = RepairEpoch(5, round(FAULT_TIME * 1000) + 50)
    (report,) = compute_phases(traces, PIPELINE, [], [(fault, repair, FAULT_TIME + 4)]).faults
    assert list_rows(report.phases) == [(1, 50, 50, 40), (3, 200, 300, 70), (1, 430, 430, 114)]


def test_a_corrupt_trace_is_named(tmp_path):
    (tmp_path / "host.trace").write_bytes(b"text")
    with pytest.raises(InvalidInputError, match=r"host\.trace"):
        read_traces(tmp_path)


async def test_the_offset_from_a_server_s_clock_is_within_half_a_round_trip(monkeypatch):
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
        probe.bind(("127.0.0.1", 0))
        port = probe.getsockname()[1]
    read_time = clock_offsets.read_true_time

    def read_skewed_time():
        return read_time() + 5 * clock_offsets.threading.current_thread().name.endswith("(answer_requests)")

    monkeypatch.setattr(clock_offsets, "read_true_time", read_skewed_time)
    with serve_time("127.0.0.1", port):
        sample = await measure_clock("127.0.0.1", port)
    assert abs(sample.offset + 5) <= sample.round_trip / 2 + 1e-6
