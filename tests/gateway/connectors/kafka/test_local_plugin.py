"""A loopback broker that advertises a remote host. This file is also the program that runs in a network namespace.

The namespace has only a loopback interface, so a connection attempt to another host fails with ENETUNREACH.
"""

import errno
import fcntl
import logging.handlers
import os
import socket
import socketserver
import struct
import subprocess
import sys
import threading
import time

import pytest

from ridethrough.gateway.config import KafkaConfig
from ridethrough.gateway.connectors.kafka.clients import build_properties, create_producer
from ridethrough.gateway.metrics import GatewayMetrics

TIMEOUT_S = 120
REMOTE_HOST = "192.0.2.7"
METADATA, API_VERSIONS = 3, 18
SIOCSIFFLAGS, IFF_UP = 0x8914, 1


class MetadataHandler(socketserver.StreamRequestHandler):
    """Answers as broker 0. The last of the server's `hosts` leads the topic `results`."""

    def handle(self):
        while size := int.from_bytes(self.rfile.read(4)):
            api_key, _, correlation_id = struct.unpack_from(">hhi", self.rfile.read(size))
            if api_key == API_VERSIONS:  # version 3; it offers only version 0 of Metadata
                body = struct.pack(">hbhhhbib", 0, 2, METADATA, 0, 0, 0, 0, 0)
            else:
                hosts, port = self.server.hosts, self.server.server_address[1]
                body = len(hosts).to_bytes(4)
                for index, host in enumerate(hosts):
                    body += struct.pack(f">ih{len(host)}si", index, len(host), host.encode(), port)
                body += struct.pack(">ihh7sihiiii", 1, 0, 7, b"results", 1, 0, 0, len(hosts) - 1, 0, 0)
            self.wfile.write(struct.pack(">ii", len(body) + 4, correlation_id) + body)


def print_connection_error(is_advertised_later, allow_plaintext):
    """Print the first logged error that names REMOTE_HOST, with its remedy."""
    with socket.socket() as control:
        fcntl.ioctl(control, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))
    server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), MetadataHandler)
    server.daemon_threads, server.hosts = True, ["127.0.0.1"] if is_advertised_later else ["127.0.0.1", REMOTE_HOST]
    threading.Thread(target=server.serve_forever, daemon=True).start()
    logging.getLogger("ridethrough").addHandler(log := logging.handlers.BufferingHandler(10**6))
    properties = {"enable.idempotence": False, "enable.sparse.connections": False}  # it connects to every broker
    config = KafkaConfig(brokers=(f"127.0.0.1:{server.server_address[1]}",), properties=properties)
    producer = create_producer(build_properties(config, allow_plaintext, GatewayMetrics()))
    for hosts in server.hosts, ["127.0.0.1", REMOTE_HOST]:
        server.hosts = hosts
        assert len(producer.list_topics("results", TIMEOUT_S).brokers) == len(hosts)
    deadline = time.monotonic() + TIMEOUT_S
    while not (records := [record for record in log.buffer if REMOTE_HOST in getattr(record, "error", "")]):
        assert time.monotonic() < deadline, [vars(record) for record in log.buffer]
        producer.poll(0.05)
    print(records[0].error, getattr(records[0], "remedy", ""))


@pytest.mark.parametrize(
    ("is_advertised_later", "allow_plaintext", "error_number"),
    [(False, False, errno.EADDRNOTAVAIL), (True, False, errno.EADDRNOTAVAIL), (True, True, errno.ENETUNREACH)],
)
def test_plaintext_by_default_starts_no_connection_to_an_advertised_remote_host(
    is_advertised_later, allow_plaintext, error_number
):
    command = ["unshare", "--net", "--map-root-user"]  # a container's root may lack CAP_NET_ADMIN
    if subprocess.run([*command, "true"], check=False).returncode:
        pytest.skip("a remote host needs a user and a network namespace")
    command += [sys.executable, __file__, str(is_advertised_later), str(allow_plaintext)]
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    assert os.strerror(error_number) in output and ("set security.protocol" in output) != allow_plaintext


if __name__ == "__main__":
    print_connection_error(*(argument == "True" for argument in sys.argv[1:]))
