import asyncio
import contextlib

import pytest

from ridethrough.client.connection import Client
from ridethrough.model.config import ClientConfig, PlacerEndpoint
from ridethrough.model.placers import Placer, PlacerSet
from ridethrough.transport.feed import encode_update
from ridethrough.transport.node import Instant
from ridethrough.transport.tcp import TcpNetwork
from tests.epochs import RecordingLink, make_state, replace_epoch_fields


async def test_a_new_subscription_starts_from_the_placers_that_the_client_has_learned(monkeypatch):
    addresses = {}  # by network

    def record_connection(network, address):
        addresses.setdefault(network, []).append(address)
        return RecordingLink()

    monkeypatch.setattr(TcpNetwork, "connect", record_connection)
    old, new = (Placer(index, f"127.0.0.1:{index + 1}", f"http://127.0.0.1:{index + 11}") for index in range(2))
    update = encode_update(replace_epoch_fields(make_state().record, placers=PlacerSet((new,), (old,))), None)
    config = ClientConfig(placers=(PlacerEndpoint(old.address, old.url),), token="token")
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback((client := Client(config)).close)
        stack.enter_context(client.prepare_subscriptions("grid"))
        await asyncio.sleep(0)
        next(iter(addresses)).node.handle_message(RecordingLink(), update, Instant(0, 0))
        stack.enter_context(client.prepare_subscriptions("other"))
        await asyncio.sleep(0)
        assert (list(addresses.values())[1], client.admin._urls) == ([new.address], [new.url])


@pytest.mark.parametrize("new_index", [0, 1], ids=["rebuilt_site", "kept_site"])
async def test_a_client_stops_using_a_placer_that_a_restore_has_replaced(monkeypatch, new_index):
    """The replaced placer's epochs after its restart have higher numbers than the restored store's."""
    addresses = {}  # by network

    def record_connection(network, address):
        addresses.setdefault(network, []).append(address)
        return RecordingLink()

    monkeypatch.setattr(TcpNetwork, "connect", record_connection)
    old, new = Placer(0, "127.0.0.1:1", "http://127.0.0.1:11"), Placer(new_index, "127.0.0.1:2", "http://127.0.0.1:12")
    config = ClientConfig(placers=(PlacerEndpoint(old.address, old.url),), token="token")
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback((client := Client(config)).close)
        stack.enter_context(client.prepare_subscriptions("grid"))
        await asyncio.sleep(0)
        network = next(iter(addresses))
        for number, placer in ((5, old), (2000, new), (2001, new)):
            record = replace_epoch_fields(make_state().record, number=number, placers=PlacerSet((placer,)))
            network.node.handle_message(RecordingLink(), encode_update(record, None), Instant(0, 0))
        assert network.keychain.placer_addresses == {new.address}
        stack.enter_context(client.prepare_subscriptions("other"))
        await asyncio.sleep(0)
        assert (list(addresses.values())[1], client.admin._urls) == ([new.address], [new.url])
