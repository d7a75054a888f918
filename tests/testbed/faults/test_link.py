import asyncio
import math
import time
from types import SimpleNamespace

import pytest

from ridethrough.model.config import Role, ServerConfig, hash_token
from ridethrough.model.scenario import Direction, Traffic
from ridethrough.testbed.faults.latency import create_delayed_link_type
from ridethrough.testbed.faults.link import create_link_type
from ridethrough.testbed.faults.table import FaultState, FaultTable, Partition
from ridethrough.transport.messages import Heartbeat, Ping, Pong, RowFrame, Watch
from ridethrough.transport.tcp import TcpLink, TcpNetwork

SERVER_ID, CLIENT_ID = 0, 1
SILENCE_SECONDS = 0.2
ROUND_TRIP = 0.1


class RecordingNode:
    def __init__(self):
        self.events = asyncio.Queue()
        self.link = None

    def handle_message(self, link, message, now):
        self.link = link
        self.events.put_nowait(message)

    def handle_close(self, link, now):
        self.events.put_nowait("closed")

    def advance(self, now):
        return math.inf

    async def receive_event(self):
        return await asyncio.wait_for(self.events.get(), 10)

    async def assert_silence(self):
        await asyncio.sleep(SILENCE_SECONDS)
        assert self.events.empty()


@pytest.fixture
async def pair(request, tmp_path):
    table, node_ids = FaultTable(tmp_path / "faults.json"), {}
    config = ServerConfig(placers=(), token="t", listen="", token_digests={Role.WORKER: (hash_token("t"),)})
    is_external = getattr(request, "param", "node") == "external"
    server_network, client_network = TcpNetwork(config), TcpNetwork(config)
    server_network.link_type = create_link_type(table, SERVER_ID, node_ids)
    client_network.link_type = TcpLink if is_external else create_link_type(table, CLIENT_ID, node_ids)
    if getattr(request, "param", None) == "delayed":
        for network in (server_network, client_network):
            network.link_type = create_delayed_link_type(network.link_type, ROUND_TRIP, ())
    address = f"127.0.0.1:{await server_network.listen('127.0.0.1:0')}"
    node_ids[address] = SERVER_ID
    server, client = RecordingNode(), RecordingNode()
    server_network.start(server)
    client_network.start(client)
    link = client_network.connect(address)
    link.send(Ping())
    assert await server.receive_event() == Ping()

    def start_partition(group=(SERVER_ID,), **fields):
        table.publish_state(FaultState([Partition({"group": frozenset(group)}, **fields)]))

    yield SimpleNamespace(
        server=server,
        client=client,
        link=link,
        start_partition=start_partition,
        heal_partition=lambda: table.publish_state(FaultState()),
        open_link=lambda: client_network.connect(address),
        stop_server=server_network.stop,
    )
    table.publish_state(FaultState())
    for network in (client_network, server_network):
        network.stop()


@pytest.mark.parametrize("pair", ["node", "external", "delayed"], indirect=True)
async def test_messages_are_held_in_both_directions_and_arrive_in_order_after_the_heal(pair):
    pair.start_partition()
    for epoch in range(3):
        pair.link.send(Watch(epoch))
    pair.server.link.send(Pong())
    await asyncio.gather(pair.server.assert_silence(), pair.client.assert_silence())
    pair.heal_partition()
    pair.link.send(Watch(3))
    assert [await pair.server.receive_event() for _ in range(4)] == [Watch(epoch) for epoch in range(4)]
    assert await pair.client.receive_event() == Pong()


@pytest.mark.parametrize("pair", ["node", "external"], indirect=True)
async def test_new_connection_completes_after_the_heal(pair):
    pair.start_partition()
    pair.open_link().send(Watch(1))
    await pair.server.assert_silence()
    pair.heal_partition()
    assert await pair.server.receive_event() == Watch(1)


async def test_members_of_a_group_reach_each_other(pair):
    pair.start_partition(group=(SERVER_ID, CLIENT_ID))
    pair.open_link().send(Watch(1))
    assert await pair.server.receive_event() == Watch(1)


async def test_crash_behind_a_partition_is_invisible_until_the_heal(pair):
    pair.start_partition()
    pair.server.link.transport.abort()
    pair.stop_server()
    pair.open_link()
    await pair.client.assert_silence()
    pair.heal_partition()
    assert [await pair.client.receive_event() for _ in range(2)] == ["closed", "closed"]


async def test_long_partition_fails_the_link_and_loses_its_messages(pair):
    pair.start_partition()
    pair.link.send(Watch(1))
    assert await pair.client.receive_event() == "closed"
    pair.heal_partition()
    assert await pair.server.receive_event() == "closed"


async def test_one_way_partition_delivers_the_other_direction(pair):
    pair.start_partition(direction=Direction.INBOUND)
    pair.link.send(Ping())
    pair.server.link.send(Pong())
    assert await pair.client.receive_event() == Pong()
    await pair.server.assert_silence()


async def test_a_data_partition_holds_batches(pair):
    pair.start_partition(traffic=Traffic.DATA)
    pair.link.send(RowFrame(1, 1, b"", 0, b""))
    await pair.server.assert_silence()


@pytest.mark.parametrize(("traffic", "held_index"), [(Traffic.HEARTBEATS, 0), (Traffic.DATA, 1)])
async def test_traffic_class_is_held_alone(pair, traffic, held_index):
    messages = [Heartbeat(pair.link.network.keychain.incarnation), Ping()]
    pair.start_partition(traffic=traffic)
    for message in messages:
        pair.link.send(message)
    assert await pair.server.receive_event() == messages[1 - held_index]
    await pair.server.assert_silence()
    pair.heal_partition()
    assert await pair.server.receive_event() == messages[held_index]


@pytest.mark.parametrize("pair", ["delayed"], indirect=True)
async def test_a_delayed_link_takes_the_round_trip_and_closes_after_its_messages(pair):
    start_time = time.monotonic()
    pair.link.send(Watch(1))
    assert await pair.server.receive_event() == Watch(1)
    pair.server.link.send(Pong())
    pair.server.link.close()
    assert await pair.client.receive_event() == Pong()
    assert time.monotonic() - start_time > 0.95 * ROUND_TRIP
    assert await pair.client.receive_event() == "closed"
