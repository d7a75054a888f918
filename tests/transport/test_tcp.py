import asyncio
import math
import socket

import pytest

from ridethrough.deployment.credentials import Authority, ensure_credentials
from ridethrough.model.config import ClientConfig, TlsConfig
from ridethrough.model.data.operator_state import FragmentRecord
from ridethrough.transport import tcp
from ridethrough.transport.messages import Ping, StateRecords
from ridethrough.transport.node import NodeFailure
from ridethrough.transport.tls import create_server_context
from tests.transport.test_compression import connect_networks

HOST = "127.0.0.1"


class CloseRecorder:
    def __init__(self):
        self.closed = asyncio.Event()

    def handle_close(self, link, now):
        self.closed.set()

    def advance(self, now):
        return math.inf


@pytest.fixture
async def network(tmp_path):
    files = ensure_credentials(tmp_path).issue_certificate(Authority.CLUSTER, "host", ["localhost"], tmp_path)
    network = tcp.TcpNetwork(ClientConfig(placers=(), token="test-token", tls=TlsConfig(*files)))
    network.start(CloseRecorder())
    yield network
    network.stop()


@pytest.fixture
def listener():
    with socket.create_server((HOST, 0)) as listener:
        yield listener


async def start_tls_server(network, listener, streams):
    context = create_server_context(network.config, HOST)
    return await asyncio.start_server(lambda *pair: streams.put_nowait(pair), sock=listener, ssl=context)


async def test_queued_handshake_outlasts_the_connect_timeout(network, listener, monkeypatch):
    monkeypatch.setattr(tcp, "CONNECT_TIMEOUT", 1.0)
    network.connect(f"localhost:{listener.getsockname()[1]}")
    await asyncio.sleep(1.2)
    assert not network.node.closed.is_set()
    streams = asyncio.Queue()
    async with await start_tls_server(network, listener, streams), asyncio.timeout(30):
        reader, writer = await streams.get()
        await reader.readuntil(b"Hello")
        writer.close()


async def test_unanswered_handshake_closes_the_link(network, listener, monkeypatch):
    monkeypatch.setattr(tcp, "HANDSHAKE_TIMEOUT", 0.1)
    link = network.connect(f"localhost:{listener.getsockname()[1]}")
    await asyncio.wait_for(network.node.closed.wait(), 30)
    assert link not in network.links


async def test_certificate_of_another_host_closes_the_link(network, listener):
    streams = asyncio.Queue()
    async with await start_tls_server(network, listener, streams), asyncio.timeout(30):
        network.connect(f"{HOST}:{listener.getsockname()[1]}")
        await network.node.closed.wait()
    assert streams.empty()


async def test_a_burst_above_the_queue_limit_reaches_a_peer_that_reads():
    server, client, link = await connect_networks()
    state = bytes(tcp.MAX_QUEUED_BYTES // 16)
    for index in range(20):
        link.send(StateRecords(client.keychain.incarnation, [FragmentRecord(index, memoryview(state))]))
    async with asyncio.timeout(60):
        assert [(await server.node.messages.get()).records[0].stream for _ in range(20)] == list(range(20))
    client.stop()
    server.stop()


@pytest.mark.parametrize("error_type", [asyncio.CancelledError, GeneratorExit])
async def test_a_base_exception_of_the_node_is_reported_as_its_failure(network, error_type):
    def raise_error(now):
        raise error_type

    network.node.advance = raise_error
    network.schedule_advance()
    with pytest.raises(NodeFailure, match=error_type.__name__):
        await asyncio.wait_for(network.failure, 10)


async def test_a_node_failure_in_a_message_handler_stops_the_node():
    def raise_failure(link, message, now):
        raise NodeFailure("inconsistent")

    server, client, link = await connect_networks()
    server.node.handle_message = raise_failure
    link.send(Ping())
    with pytest.raises(NodeFailure, match="inconsistent"):
        await asyncio.wait_for(server.failure, 10)
    client.stop()


async def test_a_link_reports_progress_only_while_its_output_is_in_transit():
    server, client, link = await connect_networks()
    async with asyncio.timeout(30):
        while link.transport is None or link.measure_progress_age() is not None:
            await asyncio.sleep(0.01)
    link.send(StateRecords(client.keychain.incarnation, [FragmentRecord(0, memoryview(bytes(32 << 20)))]))
    link.flush()
    assert link.measure_progress_age() < 30
    client.stop()
    server.stop()


async def test_a_link_whose_host_has_answered_is_not_stalled_during_its_tls_handshake(network, listener):
    link = network.connect(f"{HOST}:{listener.getsockname()[1]}")
    assert link.measure_progress_age() == math.inf
    listener.setblocking(False)
    async with asyncio.timeout(30):
        connection, _ = await network.loop.sock_accept(listener)
        with connection:
            assert await network.loop.sock_recv(connection, 1)  # of the ClientHello
            assert link.measure_progress_age() is None
        await network.node.closed.wait()
    assert link.measure_progress_age() == math.inf
