"""Tries to fence a killed gateway's delayed Produce request without transactions, with hand-encoded requests.

Run it as `python -m experiments.kafka_sequence_fence`. It prints the windows in the topic for each kind of successor.
journal/bugs/W18-kafka-window-twice.md says why the sink cannot do this.
"""

import socket
import struct
import time

from tests.gateway.connectors.kafka.brokers import KafkaCluster
from tests.gateway.connectors.kafka.test_log_faults import compute_crc32c

PRODUCER_ID = 1_000_000
SUCCESSORS = {  # the producer id, the epoch and the sequence number of its first batch
    "new id": (PRODUCER_ID + 1, 0, 0),
    "same id, next epoch": (PRODUCER_ID, 1, 0),
    "same id and epoch, next sequence": (PRODUCER_ID, 0, 1),
}


def append_window(address, topic, window, producer):
    """Send one Produce request of version 3, and return its error code."""
    record = bytes([0, 0, 0, 1, 2]) + b"%d" % window + bytes(1)  # no key, a value of one byte, and no header
    time_ms = time.time_ns() // 10**6
    content = struct.pack(">hiqqqhii", 0, 0, time_ms, time_ms, *producer, 1) + bytes([2 * len(record)]) + record
    batch = struct.pack(">qiibI", 0, len(content) + 9, -1, 2, compute_crc32c(content)) + content
    request = struct.pack(f">hhihhhiih{len(topic)}s", 0, 3, 0, -1, -1, -1, 5000, 1, len(topic), topic.encode())
    request += struct.pack(">iii", 1, 0, len(batch)) + batch
    host, port = address.split(":")
    with socket.create_connection((host, int(port))) as connection, connection.makefile("rb") as stream:
        connection.sendall(len(request).to_bytes(4) + request)
        return struct.unpack_from(">h", stream.read(int.from_bytes(stream.read(4))), 18 + len(topic))[0]


def main():
    with KafkaCluster() as kafka:
        for index, (name, successor) in enumerate(SUCCESSORS.items()):
            for is_delayed_first in (False, True):  # either way, it arrives after the successor has read the topic
                kafka.create_topic(topic := f"fence-{index}-{is_delayed_first}")
                while append_window(kafka.addresses[0], topic, 0, (PRODUCER_ID, 0, 0)):
                    time.sleep(0.1)  # until the broker leads the partition
                producers = [successor, (PRODUCER_ID, 0, 1)][:: -1 if is_delayed_first else 1]
                error_codes = [append_window(kafka.addresses[0], topic, 1, producer) for producer in producers]
                windows = [int(message.value()) for message in kafka.read_messages(topic)]
                print(f"{name}, {is_delayed_first=}: {windows=}, {error_codes=}")


if __name__ == "__main__":
    main()
