"""A link's queue limit, with a peer that does not read."""

import asyncio
import socket
import ssl
from unittest import mock

import pytest

from ridethrough.deployment.credentials import Authority, ensure_credentials
from ridethrough.model.config import ClientConfig, TlsConfig
from ridethrough.transport import tcp
from ridethrough.transport.tls import create_server_context

QUEUE_LIMIT_BYTES = 1 << 20
UNCOUNTED_BUFFER = pytest.mark.xfail(reason="L23: the buffer below TLS is omitted", raises=AssertionError, strict=True)


@pytest.mark.parametrize("uses_tls", [False, pytest.param(True, marks=UNCOUNTED_BUFFER)])
async def test_a_link_is_aborted_above_its_queue_limit(uses_tls, tmp_path, monkeypatch):
    monkeypatch.setattr(tcp, "MAX_QUEUED_BYTES", QUEUE_LIMIT_BYTES)
    monkeypatch.setattr(tcp, "MAX_BURST_BYTES", QUEUE_LIMIT_BYTES)
    server_context, client_options = None, {}
    if uses_tls:
        files = ensure_credentials(tmp_path).issue_certificate(Authority.CLUSTER, "host", ["localhost"], tmp_path)
        config = ClientConfig(placers=(), token="test-token", tls=TlsConfig(*files))
        server_context = create_server_context(config, "127.0.0.1")
        client_options = {"ssl": ssl.create_default_context(cafile=config.tls.ca_file), "server_hostname": "localhost"}
    loop = asyncio.get_running_loop()
    server_socket, client_socket = socket.socketpair()
    client_socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 16)
    (peer, _), (transport, _) = await asyncio.gather(
        loop.connect_accepted_socket(asyncio.Protocol, server_socket, ssl=server_context),
        loop.create_connection(asyncio.Protocol, sock=client_socket, **client_options),
    )
    link = tcp.TcpLink(mock.MagicMock(), None)
    link.transport = transport
    transport.write(bytes(8 * QUEUE_LIMIT_BYTES))  # the peer cannot read before the next `await`
    link.flush()
    is_aborted = transport.is_closing()
    if not is_aborted:
        transport.abort()
    peer.abort()
    await asyncio.sleep(0)
    assert is_aborted
