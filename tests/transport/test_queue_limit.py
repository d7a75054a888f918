"""A link's queue limit, with a peer that does not read."""

import asyncio
import socket
import ssl
from unittest import mock

import pytest
import uvloop

from ridethrough.deployment.credentials import Authority, ensure_credentials
from ridethrough.model.config import ClientConfig, TlsConfig
from ridethrough.transport import framing, tcp
from ridethrough.transport.messages import CatalogReply
from ridethrough.transport.tls import create_server_context
from ridethrough.transport.tls_transport import TlsTransport

QUEUE_LIMIT_BYTES = 1 << 20

pytestmark = [
    pytest.mark.parametrize("uses_tls", [False, True]),
    pytest.mark.parametrize("create_loop", [asyncio.SelectorEventLoop, uvloop.Loop]),
]


class Peer(asyncio.Protocol):
    def __init__(self):
        self.data, self.closed = bytearray(), asyncio.Event()

    def data_received(self, data):
        self.data += data

    def connection_lost(self, exc):
        self.closed.set()


async def connect_link(uses_tls, tmp_path):
    """Return a link, and the transport and the protocol of its peer."""
    server_context = client_context = None
    if uses_tls:
        files = ensure_credentials(tmp_path).issue_certificate(Authority.CLUSTER, "host", ["localhost"], tmp_path)
        config = ClientConfig(placers=(), token="test-token", tls=TlsConfig(*files))
        server_context = create_server_context(config, "127.0.0.1")
        client_context = ssl.create_default_context(cafile=config.tls.ca_file)
    loop = asyncio.get_running_loop()
    server_socket, client_socket = socket.socketpair()
    client_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 16)
    link, peer = tcp.TcpLink(mock.MagicMock(loop=loop), None), Peer()
    protocol = TlsTransport(link, client_context, "localhost") if uses_tls else link
    (transport, _), _ = await asyncio.gather(
        loop.connect_accepted_socket(lambda: peer, server_socket, ssl=server_context),
        loop.create_connection(lambda: protocol, sock=client_socket),
    )
    return link, transport, peer


def test_a_link_is_aborted_above_its_queue_limit(create_loop, uses_tls, tmp_path, monkeypatch):
    async def exceed_limit():
        link, transport, peer = await connect_link(uses_tls, tmp_path)
        link.send(CatalogReply(bytes(8 * QUEUE_LIMIT_BYTES)))  # the peer cannot read before the next `await`
        with mock.patch.object(link, "transport", mock.Mock(wraps=link.transport)) as own_transport:
            link.flush()
        link.transport.abort()
        transport.abort()
        await peer.closed.wait()
        own_transport.abort.assert_called_once()

    monkeypatch.setattr(tcp, "MAX_QUEUED_BYTES", QUEUE_LIMIT_BYTES)
    monkeypatch.setattr(tcp, "MAX_BURST_BYTES", QUEUE_LIMIT_BYTES)
    with asyncio.Runner(loop_factory=create_loop) as runner:
        runner.run(exceed_limit())


def test_a_closed_link_first_sends_its_whole_queue(create_loop, uses_tls, tmp_path):
    async def send_and_close():
        link, _, peer = await connect_link(uses_tls, tmp_path)
        expected = bytearray()
        for index in range(4):
            link.send(message := CatalogReply(bytes([index]) * 2 * QUEUE_LIMIT_BYTES))
            framing.append_frame(expected, message)
        link.close()
        link.flush()
        await asyncio.wait_for(peer.closed.wait(), 60)
        assert peer.data == expected

    with asyncio.Runner(loop_factory=create_loop) as runner:
        runner.run(send_and_close())
