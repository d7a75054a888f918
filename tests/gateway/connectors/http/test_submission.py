"""Two members that each get every request, with their HTTP inputs on the sans-I/O cores."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from ridethrough.client.producer.api import Producer
from ridethrough.gateway.config import GatewayConfig
from ridethrough.gateway.connectors.http import shard_producer
from ridethrough.gateway.connectors.http.submission import HttpInput
from ridethrough.gateway.early_readings import EarlyReadingRecord
from ridethrough.gateway.formats.readings import Readings
from ridethrough.gateway.ingest import IngestContext, PipelineInput
from ridethrough.gateway.metrics import GatewayMetrics
from ridethrough.model.config import PlacerEndpoint
from tests.gateway.connectors.http.gateways import SOURCE_COUNT, START_MS, Cluster, make_operation

SOURCES = range(SOURCE_COUNT)
CONFIG = GatewayConfig(placers=(PlacerEndpoint("unused:1", ""),), token="", listen="unused:1", token_digests={})


@pytest.fixture
def cluster(tmp_path):
    cluster = Cluster(2)
    for gateway in cluster.gateways:
        gateway.calls, gateway.overload = Mock(), Mock()
        gateway.send_heartbeat = gateway.calls.send_heartbeat
        network = SimpleNamespace(read_clock=lambda: cluster.now, schedule_advance=lambda: None)
        network.flush_links = gateway.calls.flush_links
        record = EarlyReadingRecord(tmp_path / str(gateway.owner))
        context = IngestContext(CONFIG, GatewayMetrics(), lambda: cluster.now.wall, record, gateway.overload)
        pipeline = PipelineInput("grid", Producer(gateway.core, Mock(), network), context, START_MS * 10**6)
        gateway.http = HttpInput(pipeline, gateway, gateway.forwarder, network)
        gateway.stream = gateway.http.open_stream("client", False)
    for link in cluster.links:  # each pipeline has been reopened, so its sessions must restart
        cluster.reset_link(link)
    cluster.run_for(1000)
    return cluster


async def submit_body(cluster, gateway, operation):
    readings = Readings(*(column.copy() for column in operation[:4]))
    task = asyncio.create_task(gateway.http.submit_readings(readings, None, gateway.stream, operation.digest))
    for _ in range(5):
        await asyncio.sleep(0)
        cluster.deliver_events()
    return task.result()


async def test_each_member_reports_the_sources_that_their_primary_sheds(cluster):
    (primary, backup), operation = cluster.list_owners(0), make_operation(SOURCES, [1000, 1100])
    primary.http.pipeline.set_shed_sources(np.arange(SOURCE_COUNT) == 0)
    for gateway in (primary, backup):
        report = await submit_body(cluster, gateway, operation)
        assert (report.accepted, report.shed, bytes(report.refused)) == (2 * SOURCE_COUNT - 2, 2, b"[[0,2]]")
        assert report.duplicate == (gateway is backup)


@pytest.mark.parametrize("delay_ms", [600, 5000])
async def test_only_the_first_copy_of_a_request_counts_as_lag(cluster, delay_ms):
    (primary, backup), operation = cluster.list_owners(0), make_operation([0], [1000])
    await submit_body(cluster, primary, operation)
    cluster.run_for(delay_ms)
    await submit_body(cluster, backup, operation)
    assert [gateway.overload.record_batch.call_count for gateway in (primary, backup)] == [1, 0]
    await submit_body(cluster, backup, make_operation([0], [1100]))
    assert [gateway.overload.record_batch.call_count for gateway in (primary, backup)] == [2, 1]


async def test_a_long_replay_sends_heartbeats_between_its_steps_and_loses_no_reading(cluster, monkeypatch):
    monkeypatch.setattr(shard_producer, "REPLAY_STEP_READINGS", 8)
    primary, backup = cluster.list_owners(0)
    for time_ms in range(1000, 3300, 100):
        await submit_body(cluster, backup, make_operation(SOURCES, [time_ms]))
        if time_ms == 2500:
            assert not backup.calls.mock_calls
            cluster.crash_gateway(primary)
            cluster.commit(failed=[primary.owner])
        cluster.run_for(100)
    names = [name for name, _, _ in backup.calls.mock_calls]
    assert len(names) > 4 and names == ["send_heartbeat", "flush_links"] * (len(names) // 2)
    assert all(cluster.rows[2, f"sub-{source}"] == {(10, 1023)} for source in SOURCES)


@pytest.mark.parametrize("sends_heartbeats", [True, False])
def test_a_member_that_reads_no_probe_is_not_reported_while_it_sends_heartbeats(cluster, sends_heartbeats):
    busy, other = cluster.gateways
    busy.is_running = False
    for _ in range(12):
        if sends_heartbeats:
            busy.forwarder.send_heartbeats()
        cluster.run_for(100)
    assert other.unreachable == (set() if sends_heartbeats else {busy.owner})


@pytest.mark.parametrize(("step_ms", "has_http_readings"), [(20, True), (20, False), (300, True)])
def test_a_member_reports_a_silent_peer_unless_it_is_slow_itself_or_forwards_nothing(
    cluster, step_ms, has_http_readings
):
    silent, other = cluster.gateways
    silent.is_running, other.forwarder._peers.has_http_readings = False, has_http_readings
    for _ in range(1500 // step_ms):
        cluster.time_ms += step_ms
        cluster.deliver_events()
    assert other.unreachable == ({silent.owner} if has_http_readings and step_ms == 20 else set())
