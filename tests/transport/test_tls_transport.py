"""Two ends that are joined in memory, so that a test chooses where the byte stream is split."""

import asyncio
import random
import ssl
from unittest import mock

import pytest

from ridethrough.deployment.credentials import Authority, ensure_credentials
from ridethrough.model.config import ClientConfig, TlsConfig
from ridethrough.transport.tls import create_client_context, create_server_context
from ridethrough.transport.tls_transport import TlsTransport


class End:
    def __init__(self, context, hostname=None, **options):
        self.output, self.received, self.protocol = bytearray(), bytearray(), mock.Mock(asyncio.Protocol)
        self.protocol.data_received.side_effect = self.received.extend
        self.socket = mock.Mock(asyncio.Transport, write=self.output.extend, is_closing=lambda: False)
        self.tls = TlsTransport(self.protocol, context, hostname, **options)
        self.tls.connection_made(self.socket)

    def transfer_output(self, receiver, segment_bytes=1 << 20):
        data = bytes(self.output)
        self.output.clear()
        for start in range(0, len(data), segment_bytes):
            receiver.tls.data_received(data[start : start + segment_bytes])


def create_ends(directory, hostname="localhost", **client_options):
    files = ensure_credentials(directory).issue_certificate(Authority.CLUSTER, "host", ["localhost"], directory)
    config = ClientConfig(placers=(), token="test-token", tls=TlsConfig(*files))
    client = End(create_client_context(config), hostname, **client_options)
    return client, End(create_server_context(config, "localhost"))


def connect_ends(directory, hostname="localhost"):
    """The client's last handshake message is still in its output."""
    client, server = create_ends(directory, hostname)
    client.transfer_output(server)
    server.transfer_output(client)
    return client, server


@pytest.mark.parametrize("segment_bytes", [1, 1460, 16_384, 16_406, 1 << 20])
async def test_every_byte_arrives_without_further_input_however_the_stream_is_split(tmp_path, segment_bytes):
    (client, server), expected = connect_ends(tmp_path), b""
    for sizes in ((5, 7), (16_384,), (16_385, 1, 70_000)):  # the first ones follow the handshake in one segment
        for size in sizes:
            client.tls.write(data := random.Random(size).randbytes(size))
            expected += data
        assert expected[-64:] not in client.output
        client.transfer_output(server, segment_bytes)
        assert server.received == expected


async def test_a_deferred_handshake_makes_progress_only_in_its_steps_and_keeps_the_order_of_the_input(tmp_path):
    steps = []
    client, server = create_ends(tmp_path, schedule_step=steps.append)
    assert not client.output
    steps.pop()()
    client.transfer_output(server)
    server.transfer_output(client, 500)
    assert len(steps) > 1 and not client.output
    steps.pop(0)()
    await client.tls.wait_for_handshake()
    client.transfer_output(server)
    server.tls.write(b"frame")
    server.transfer_output(client)
    for step in steps:
        step()
    assert client.received == b"frame" and client.protocol.connection_made.call_count == 1


async def test_an_altered_record_aborts_the_connection(tmp_path):
    client, server = connect_ends(tmp_path)
    client.tls.write(b"frame")
    client.output[-1] ^= 1
    client.transfer_output(server)
    assert not server.received and server.socket.abort.called


async def test_a_certificate_for_another_host_fails_both_ends_before_any_data(tmp_path):
    client, server = connect_ends(tmp_path, "other.example")
    client.transfer_output(server)
    for end, error_type in ((client, ssl.SSLCertVerificationError), (server, ssl.SSLError)):
        with pytest.raises(error_type):
            await end.tls.wait_for_handshake()
        assert end.socket.close.called and not end.protocol.connection_made.called
