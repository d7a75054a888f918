"""HTTP requests that meet a start, an update or shedding, on the in-memory data plane."""

import asyncio
import errno
from types import SimpleNamespace

import numpy as np
import pytest

from ridethrough.client.producer import api
from ridethrough.client.producer.api import Producer
from ridethrough.gateway.config import GatewayConfig
from ridethrough.gateway.connectors.http import submission
from ridethrough.gateway.connectors.http.forwarder import Forwarder
from ridethrough.gateway.connectors.http.submission import HttpInput
from ridethrough.gateway.early_readings import EarlyReadingRecord, compute_slots
from ridethrough.gateway.formats.json_lines import decode_json_lines
from ridethrough.gateway.ingest import IngestContext, PipelineInput
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.gateway.overload import OverloadController
from ridethrough.model.config import PlacerEndpoint
from ridethrough.model.errors import InvalidInputError
from tests.client.producer.test_api import START_NS, MemoryClient
from tests.client.test_updates import make_version, start_plane
from tests.gateway.connectors.http.gateways import make_lone_membership
from tests.gateway.encoding import encode_json
from tests.gateway.pipelines import make_rows


@pytest.fixture
def plane():
    plane = start_plane(make_version("ab"))
    plane.run_until(0.5)
    return plane


@pytest.fixture(params=[False, True], ids=["exclusive", "redundant"])
def is_redundant(request, plane):
    """The wait for a claim advances the virtual clock."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(api, "asyncio", clock := SimpleNamespace(sleep=MemoryClient(plane).advance_clock))
        patch.setattr(submission, "asyncio", SimpleNamespace(**vars(asyncio) | vars(clock)))
        yield request.param


@pytest.fixture
def pipeline(plane, tmp_path, is_redundant):
    return open_pipeline(plane, tmp_path, is_redundant)


def open_pipeline(plane, tmp_path, is_redundant):
    config = GatewayConfig(placers=(PlacerEndpoint("unused:1", ""),), token="", listen="unused:1", token_digests={})
    record, client = EarlyReadingRecord(tmp_path / "early"), MemoryClient(plane)
    context = IngestContext(config, GatewayMetrics(), lambda: plane.now.wall, record, OverloadController(0, 0))
    pipeline = PipelineInput("grid", Producer(plane.producers[0], client, client), context, START_NS + 500_000_000)
    membership = make_lone_membership(pipeline.producer.view.record)
    pipeline.http = HttpInput(pipeline, membership, Forwarder(membership), client)
    pipeline.open_stream = lambda client_key: pipeline.http.open_stream(client_key, is_redundant)
    return pipeline


async def post_readings(pipeline, offset_ms, names, watermark_ms=None, client="first", after_decoding=lambda: None):
    body = encode_json(make_rows(START_NS + offset_ms * 10**6, dict.fromkeys(names, 1)))
    watermark_ns = START_NS + (offset_ms // 1000 * 1000 if watermark_ms is None else watermark_ms) * 10**6
    version = (schema := pipeline.get_request_schema(watermark_ns)).version
    readings = await decode_json_lines(body, schema)
    after_decoding()
    return await pipeline.http.submit_readings(readings, watermark_ns, pipeline.open_stream(client), body, version)


@pytest.mark.parametrize("event", ["add", "restore", "shed"])
async def test_a_watermark_covers_no_window_that_was_open_at_the_start_or_during_a_gap(plane, pipeline, event):
    names = "ac" if event == "add" else "ab"
    for offset_ms in range(600, 3200, 200):
        plane.run_until(offset_ms / 1000 + 0.01)
        if offset_ms in (1200, 1600) and event == "shed":
            pipeline.set_shed_sources(np.array([False, offset_ms == 1200]))
            plane.update_pipeline(make_version("ab", deadline_ms=4000))
        elif offset_ms in (1200, 1600):
            plane.update_pipeline(make_version(names if offset_ms == 1600 else "a"))
        await post_readings(pipeline, offset_ms, names, client="first" if offset_ms < 1600 else "second")
    plane.run_until(7)
    assert [(result.coverage, result.metrics["value"].count) for result in plane.results] == [(0.5, 5), (1, 10)]


@pytest.mark.parametrize("event", ["add", "shed"])
@pytest.mark.parametrize(("lead_ms", "first_window"), [(0, 2), (2000, 4)])
async def test_a_gap_extends_only_by_the_lead_of_the_source_s_own_sender(plane, pipeline, event, lead_ms, first_window):
    name = "c" if event == "add" else "b"
    for offset_ms in range(600, 7400, 200):
        plane.run_until(offset_ms / 1000 + 0.01)
        if offset_ms in (1200, 1600) and event == "shed":
            pipeline.set_shed_sources(np.array([False, offset_ms == 1200]))
        elif offset_ms == 1600:
            plane.update_pipeline(make_version("abc"))
        await post_readings(pipeline, offset_ms + 4000, "a", client="leading")
        await post_readings(pipeline, offset_ms + lead_ms, name)
    plane.run_until(14)
    results = [result for result in plane.results if "abc".index(name) in result.covered]
    starts = [result.window_start_ms - START_NS // 10**6 for result in results]
    assert [start_ms // 1000 for start_ms in starts if 200 + lead_ms < start_ms < 7000] == list(range(first_window, 7))


@pytest.mark.parametrize(("fault", "first_window"), [("full", 1), ("read_only", 3), ("unreadable", 6)])
async def test_a_faulty_state_directory_blocks_no_input(
    plane, tmp_path, monkeypatch, is_redundant, fault, first_window
):
    def raise_error(*_):
        raise OSError(errno.EIO, "injected")

    if fault == "full":
        (tmp_path / "early").touch()
    else:
        record = EarlyReadingRecord(tmp_path / "early")
        record.record_timestamps(compute_slots("grid", "ab"), np.full(2, START_NS + 2_100_000_000))
    monkeypatch.setattr("os.posix_fallocate", raise_error)
    if fault == "unreadable":
        monkeypatch.setattr("pathlib.Path.read_bytes", raise_error)
    pipeline = open_pipeline(plane, tmp_path, is_redundant)
    monkeypatch.undo()
    for offset_ms in range(600, 7400, 200):
        plane.run_until(offset_ms / 1000 + 0.01)
        await post_readings(pipeline, offset_ms, "ab")
    plane.run_until(12)
    assert [(result.window_start_ms - START_NS // 10**6) // 1000 for result in plane.results] == list(
        range(first_window, 7)
    )


async def test_a_report_includes_a_source_that_is_removed_during_its_request(plane, pipeline):
    report = await post_readings(pipeline, 400, "ab", after_decoding=lambda: plane.update_pipeline(make_version("a")))
    assert (report.accepted, report.unknown, report.unknown_names) == (1, 1, ("b",))


@pytest.mark.parametrize("is_adopted", [False, True], ids=["while_it_waits", "while_it_is_decoded"])
async def test_a_source_that_is_added_during_a_request_covers_no_window_of_its_refused_reading(
    plane, pipeline, is_adopted
):
    def add_source():
        plane.update_pipeline(make_version("abc"))
        if is_adopted:
            pipeline.get_schema()

    assert (await post_readings(pipeline, 2000, "abc", after_decoding=add_source)).unknown == 1
    for offset_ms, watermark_ms in ((2100, 3000), (3000, 4000)):
        await post_readings(pipeline, 1000, "c", 1000)
        await post_readings(pipeline, offset_ms, "abc", watermark_ms)
    plane.run_until(6)
    assert [(len(result.covered), result.metrics["value"].count) for result in list(plane.results)[-2:]] == [
        (2, 4),
        (3, 3),
    ]


async def test_a_repeated_body_gets_its_first_report_until_the_log_is_full(plane, pipeline):
    await post_readings(pipeline, 1000, "a", 2000)
    plane.run_at(3600)
    report = await post_readings(pipeline, 1000, "a", 2000)
    assert (report.accepted, report.late, report.duplicate) == (1, 0, True)
    pipeline.http.request_log.max_bytes = 500
    await post_readings(pipeline, 3_600_000, "a")
    assert (await post_readings(pipeline, 1000, "a", 2000)).late == 1


async def test_a_repeated_body_applies_the_readings_that_have_become_valid(plane, pipeline):
    assert (await post_readings(pipeline, 400, "ac")).unknown == 1
    plane.update_pipeline(make_version("ac"))
    reports = [await post_readings(pipeline, 400, "ac") for _ in range(2)]
    assert [(item.accepted, item.repeated, item.duplicate) for item in reports] == [(1, 1, False), (1, 1, True)]


async def test_a_watermark_applies_to_a_source_whose_rows_in_a_large_body_have_expired(plane, pipeline):
    await post_readings(pipeline, 1000, "ab")
    plane.run_until(2)
    assert (await post_readings(pipeline, -60_000, ["a", "b", *map(str, range(500))], 2000)).late >= 2
    assert plane.wait_for_result(1).coverage == 1


def test_a_padded_watermark_in_another_unit_is_refused_before_its_readings_are_applied(pipeline):
    with pytest.raises(InvalidInputError, match="looks like Unix milliseconds"):
        pipeline.parse_watermark(f"{START_NS // 10**6:019d}")
