import asyncio
import socket
from contextlib import suppress
from types import SimpleNamespace

from ridethrough.gateway.sinks.kafka import earlier_writes
from tests.polling import wait_until


async def test_a_sink_waits_until_an_orphaned_socket_has_delivered_its_data_to_the_leader(monkeypatch, caplog):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        metadata = SimpleNamespace(
            topics={"results": SimpleNamespace(partitions={0: SimpleNamespace(id=0, leader=7, isrs=[7])})},
            brokers={7: SimpleNamespace(host="localhost", port=listener.getsockname()[1])},
        )
        monkeypatch.setattr(earlier_writes, "AdminClient", lambda _: SimpleNamespace(list_topics=lambda *_: metadata))
        monkeypatch.setattr(earlier_writes, "QUEUE_DELAY_S", 0)
        with socket.create_connection(listener.getsockname()) as producer, suppress(BlockingIOError):
            while True:
                producer.send(bytes(2**20), socket.MSG_DONTWAIT)
        task = asyncio.create_task(earlier_writes.wait_for_earlier_writes("results", {0}, {}))
        await wait_until(lambda: task.done() or "may be in progress" in caplog.text)
        assert not (await asyncio.wait([task], timeout=0.1))[0]
        with listener.accept()[0] as connection:
            while connection.recv(2**20):
                pass
        await asyncio.wait_for(task, 60)
